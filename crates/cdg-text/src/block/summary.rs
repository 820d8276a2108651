//! Block summaries, which give the visible length of a block at most versions without its pieces.
//!
//! A summary has an *entry* for each stretch with a stamp in the block: the range of the stamps'
//! indexes, and the characters that the stretch inserted minus those that it was the first to
//! delete. The visible length is the sum over the included entries, unless the version
//!
//! - includes only part of an entry's range, or
//! - includes a later deletion of a character without its first deletion.
//!
//! Both happen only in the blocks that were edited near the tips of the version.
//!
//! ```text
//! summary = varint(entry count) entry* pair*
//! entry   = u32(stretch) u16(first index) u16(last index) i32(4 * length change + flags)
//! pair    = u16(entry) u16(required entry)
//! ```
//!
//! Entries are numbered from 1, and 0 stands for no stretch. A version with the first entry of a
//! pair must also have the second. An entry with too many pairs has a flag instead, and then requires
//! all entries with the other flag.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};

use crate::piece::Stamp;
use crate::stretches::NO_STRETCH;

const MAX_ENTRY_PAIR_COUNT: usize = if cfg!(test) { 2 } else { 8 };
const ENTRY_BYTES: usize = 12;
const PAIR_BYTES: usize = 4;
const REQUIRES_FLAGGED: i32 = 1;
const IS_REQUIRED: i32 = 2;

const OUT_OF_RANGE: DecodeError = DecodeError::Invalid("summary entry is out of range");

/// What an entry records of some stamps.
#[derive(Clone, Copy)]
pub struct StampTotals {
    /// As two `u16`, the indexes would be stored separately and loaded together, which stalls the CPU.
    pub first_index: u32,
    pub last_index: u32,
    pub length_change: i32,
}

impl StampTotals {
    pub const EMPTY: Self = Self {
        first_index: u32::MAX,
        last_index: 0,
        length_change: 0,
    };

    /// Describes the stamp of `length` characters, each of which changes the visible length by `sign`.
    #[inline(always)]
    pub fn from_stamp(stamp: Stamp, length: u16, sign: i32) -> Self {
        let end_index = stamp.shift_by(length - 1).index;
        Self {
            first_index: stamp.index.min(end_index).into(),
            last_index: stamp.index.max(end_index).into(),
            length_change: sign * i32::from(length),
        }
    }

    #[inline(always)]
    pub fn add_totals(&mut self, other: Self) {
        self.first_index = self.first_index.min(other.first_index);
        self.last_index = self.last_index.max(other.last_index);
        self.length_change += other.length_change;
    }
}

#[derive(Clone, Copy)]
struct Entry {
    stretch: u32,
    totals: StampTotals,
    flags: i32,
    required_count: u32,
    required_entries: [u16; MAX_ENTRY_PAIR_COUNT],
}

impl Entry {
    fn new(stretch: u32) -> Self {
        Self {
            stretch,
            totals: StampTotals::EMPTY,
            flags: 0,
            required_count: 0,
            required_entries: [0; MAX_ENTRY_PAIR_COUNT],
        }
    }
}

pub struct SummaryWriter {
    /// The entry of each stretch, or 0.
    entry_numbers: Vec<u32>,
    entries: Vec<Entry>,
}

impl SummaryWriter {
    pub fn new(stretch_count: usize) -> Self {
        Self {
            entry_numbers: vec![0; stretch_count],
            entries: vec![Entry::new(NO_STRETCH)],
        }
    }

    /// Returns the entry of `stretch`, which is added if it is new.
    #[inline(always)]
    pub fn ensure_entry(&mut self, stretch: u32) -> u32 {
        let number = self.entry_numbers[stretch as usize];
        // One comparison, because about every second row has no deletion.
        if number < u32::from(stretch != NO_STRETCH) {
            return self.add_entry(stretch);
        }
        number
    }

    #[inline(never)]
    fn add_entry(&mut self, stretch: u32) -> u32 {
        let number = self.entries.len() as u32;
        self.entry_numbers[stretch as usize] = number;
        self.entries.push(Entry::new(stretch));
        number
    }

    pub fn get_stretch(&self, entry: u32) -> u32 {
        self.entries[entry as usize].stretch
    }

    #[inline(always)]
    pub fn add_totals(&mut self, entry: u32, totals: StampTotals) {
        self.entries[entry as usize].totals.add_totals(totals);
    }

    /// Adds a stamp as in [`StampTotals::from_stamp`], and returns its entry.
    #[inline(always)]
    pub fn add_stamp(&mut self, stamp: Stamp, length: u16, sign: i32) -> u32 {
        let entry = self.ensure_entry(stamp.stretch);
        self.add_totals(entry, StampTotals::from_stamp(stamp, length, sign));
        entry
    }

    /// Records that a version with the entry `number` must have the entry `required`.
    #[inline(always)]
    pub fn add_pair(&mut self, number: u32, required: u32) {
        let entry = &mut self.entries[number as usize];
        if entry.flags & REQUIRES_FLAGGED == 0 {
            let is_encodable = number.max(required) <= u16::MAX.into();
            let known = entry.required_entries.iter();
            if is_encodable
                & known.fold(false, |is_known, &other| {
                    is_known | (other == required as u16)
                })
            {
                return;
            }
            let slot = entry
                .required_entries
                .get_mut(entry.required_count as usize);
            if let Some(slot) = slot.filter(|_| is_encodable) {
                *slot = required as u16;
                return entry.required_count += 1;
            }
            entry.flags |= REQUIRES_FLAGGED;
            let count = std::mem::take(&mut entry.required_count) as usize;
            for other in entry.required_entries.into_iter().take(count) {
                self.entries[usize::from(other)].flags |= IS_REQUIRED;
            }
        }
        self.entries[required as usize].flags |= IS_REQUIRED;
    }

    /// Appends the summary to `output`, and starts that of the next block.
    pub fn write_summary(&mut self, output: &mut Vec<u8>) {
        write_varint(output, self.entries.len() as u64 - 1);
        for Entry {
            stretch,
            totals,
            flags,
            ..
        } in &self.entries[1..]
        {
            self.entry_numbers[*stretch as usize] = 0;
            let words = [
                stretch.to_le_bytes(),
                (totals.first_index | totals.last_index << 16).to_le_bytes(),
                (totals.length_change << 2 | flags).to_le_bytes(),
            ];
            output.extend_from_slice(words.as_flattened());
        }
        for (entry, number) in self.entries.drain(1..).zip(1u32..) {
            for &required in &entry.required_entries[..entry.required_count as usize] {
                output.extend((number | u32::from(required) << 16).to_le_bytes());
            }
        }
    }
}

#[inline(always)]
fn read_word(entry: &[u8; ENTRY_BYTES], index: usize) -> u32 {
    u32::from_le_bytes(entry.as_chunks().0[index])
}

/// An encoded summary.
pub struct Summary<'a> {
    entries: &'a [[u8; ENTRY_BYTES]],
    pairs: &'a [[u8; PAIR_BYTES]],
}

impl<'a> Summary<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let entry_count = reader.read_count()?;
        Ok(Self {
            entries: reader.read_slice(entry_count * ENTRY_BYTES)?.as_chunks().0,
            pairs: reader.get_remaining().as_chunks().0,
        })
    }

    /// Lists the stretch of each entry from 1 on.
    pub fn list_stretches(&self) -> impl Iterator<Item = u32> + use<'a> {
        self.entries.iter().map(|entry| read_word(entry, 0))
    }

    /// Returns false only if no character of the block is inserted at the version `counts`.
    pub fn has_inserted(&self, counts: &[u16]) -> bool {
        self.entries.iter().any(|entry| {
            let count = counts.get(read_word(entry, 0) as usize);
            count.is_some_and(|&count| count > read_word(entry, 1) as u16)
        })
    }

    /// Returns the visible length at the version `counts`, or `None` if that needs the pieces. Sets
    /// `inclusions` to whether the version has each entry.
    pub fn compute_length(
        &self,
        counts: &[u16],
        inclusions: &mut Vec<bool>,
    ) -> Result<Option<u32>, DecodeError> {
        let (mut length, mut is_exact) = (0i32, true);
        let (mut included_flags, mut excluded_flags) = (0, 0);
        inclusions.resize(1 + self.entries.len(), false);
        for (entry, is_included) in self.entries.iter().zip(&mut inclusions[1..]) {
            let Some(&count) = counts.get(read_word(entry, 0) as usize) else {
                return Err(OUT_OF_RANGE);
            };
            let (indexes, change) = (read_word(entry, 1), read_word(entry, 2) as i32);
            *is_included = count > (indexes >> 16) as u16;
            is_exact &= *is_included | (count <= indexes as u16);
            let included_change = change & -i32::from(*is_included);
            length = length.wrapping_add(included_change >> 2);
            included_flags |= included_change;
            excluded_flags |= change ^ included_change;
        }
        is_exact &= included_flags & REQUIRES_FLAGGED == 0 || excluded_flags & IS_REQUIRED == 0;
        for &pair in self.pairs {
            let pair = u32::from_le_bytes(pair) as usize;
            let (Some(is_included), Some(has_required)) =
                (inclusions.get(pair & 0xffff), inclusions.get(pair >> 16))
            else {
                return Err(OUT_OF_RANGE);
            };
            is_exact &= !is_included | has_required;
        }
        Ok(is_exact.then_some(length as u32))
    }
}
