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
//! summary = table(stretch, first index, last index - first index, zigzag(length change))
//!           table(entry of a first deletion, entry of a later deletion of the same character)
//! ```
//!
//! Entries are numbered from 1, and 0 stands for no stretch. If there are too many pairs, the second
//! table instead has each such first and each later deletion once, with 0 in the other column. Any of
//! the later ones may then belong to any of the first ones.

use cdg_delta::DecodeError;
use cdg_delta::binary::Reader;

use super::column::{list_rows, push_row, read_table, write_table};
use crate::piece::Stamp;
use crate::stretches::NO_STRETCH;

/// Testing more pairs of deletions takes longer than decoding the block.
const MAX_PAIR_COUNT: usize = if cfg!(test) { 3 } else { 256 };

const OUT_OF_RANGE: DecodeError = DecodeError::Invalid("summary entry is out of range");

#[derive(Clone, Copy)]
struct Entry {
    stretch: u32,
    /// As two `u16`, the indexes would be stored separately and loaded together, which stalls the CPU.
    first_index: u32,
    last_index: u32,
    length_change: i32,
    /// Whether the stretch is the first, and whether it is a later one, of several to delete a character.
    shared_deletions: [bool; 2],
    /// The first entry of the last pair in which this is the later one.
    paired_entry: u32,
}

impl Entry {
    fn new(stretch: u32) -> Self {
        Self {
            stretch,
            first_index: u32::MAX,
            last_index: 0,
            length_change: 0,
            shared_deletions: [false; 2],
            paired_entry: 0,
        }
    }
}

pub struct SummaryWriter {
    /// The entry of each stretch, or 0.
    entry_numbers: Vec<u32>,
    entries: Vec<Entry>,
    pairs: Vec<[u32; 2]>,
    has_excess_pairs: bool,
}

impl SummaryWriter {
    pub fn new(stretch_count: usize) -> Self {
        Self {
            entry_numbers: vec![0; stretch_count],
            entries: vec![Entry::new(NO_STRETCH)],
            pairs: Vec::new(),
            has_excess_pairs: false,
        }
    }

    /// Returns the entry of `stretch`, which is added if it is new.
    #[inline(always)]
    pub fn ensure_entry(&mut self, stretch: u32) -> u32 {
        let number = &mut self.entry_numbers[stretch as usize];
        if (*number == 0) & (stretch != NO_STRETCH) {
            *number = self.entries.len() as u32;
            self.entries.push(Entry::new(stretch));
        }
        *number
    }

    /// Adds to `entry` the stamp of `length` characters, each of which changes the visible length by `sign`.
    #[inline(always)]
    pub fn add_stamp(&mut self, entry: u32, stamp: Stamp, length: u16, sign: i32) {
        let entry = &mut self.entries[entry as usize];
        let end_index = stamp.shift_by(length - 1).index;
        entry.first_index = entry.first_index.min(stamp.index.min(end_index).into());
        entry.last_index = entry.last_index.max(stamp.index.max(end_index).into());
        entry.length_change += sign * i32::from(length);
    }

    /// As [`Self::add_stamp`], for a deletion that is not the first of its characters.
    pub fn add_later_deletion(&mut self, stamp: Stamp, length: u16) -> u32 {
        let entry = self.ensure_entry(stamp.stretch);
        self.add_stamp(entry, stamp, length, 0);
        self.entries[entry as usize].shared_deletions[1] = true;
        entry
    }

    /// Records that `later_stretches`, whose stamps are added, also deleted a character that the
    /// entry `first_entry` deleted first.
    pub fn add_pairs(&mut self, first_entry: u32, later_stretches: impl Iterator<Item = u32>) {
        self.entries[first_entry as usize].shared_deletions[0] = true;
        if self.has_excess_pairs {
            return;
        }
        for stretch in later_stretches {
            let later_entry = self.entry_numbers[stretch as usize];
            let paired_entry = &mut self.entries[later_entry as usize].paired_entry;
            if std::mem::replace(paired_entry, first_entry) != first_entry {
                self.pairs.push([first_entry, later_entry]);
            }
        }
        if self.pairs.len() > 2 * MAX_PAIR_COUNT {
            self.deduplicate_pairs();
        }
    }

    fn deduplicate_pairs(&mut self) {
        self.pairs
            .sort_unstable_by_key(|&[first, later]| u64::from(first) << 32 | u64::from(later));
        self.pairs.dedup();
        self.has_excess_pairs |= self.pairs.len() > MAX_PAIR_COUNT;
    }

    /// Encodes the summary, and starts that of the next block.
    pub fn take_summary(&mut self) -> Vec<u8> {
        let (mut output, mut entries, mut pairs) = Default::default();
        self.deduplicate_pairs();
        if std::mem::take(&mut self.has_excess_pairs) {
            self.pairs.clear();
            for (entry, number) in self.entries.iter().zip(0..) {
                self.pairs
                    .extend(entry.shared_deletions[0].then_some([number, 0]));
                self.pairs
                    .extend(entry.shared_deletions[1].then_some([0, number]));
            }
        }
        for entry in self.entries.drain(1..) {
            self.entry_numbers[entry.stretch as usize] = 0;
            let Entry {
                stretch,
                first_index,
                last_index,
                length_change,
                ..
            } = entry;
            let zigzag = (length_change << 1 ^ length_change >> 31) as u32;
            push_row(
                &mut entries,
                [stretch, first_index, last_index - first_index, zigzag],
            );
        }
        write_table(&mut output, &entries);
        self.pairs
            .drain(..)
            .for_each(|pair| push_row(&mut pairs, pair));
        write_table(&mut output, &pairs);
        output
    }
}

#[derive(Default)]
pub struct SummaryReader {
    entries: [Vec<u32>; 4],
    pairs: [Vec<u32>; 2],
    /// Whether each entry is included, after [`Self::compute_length`] returned a length.
    pub inclusions: Vec<bool>,
}

impl SummaryReader {
    /// Returns the stretch of each entry from 1 on.
    pub fn read_stretches(&mut self, summary: &[u8]) -> Result<&[u32], DecodeError> {
        read_table(&mut Reader::new(summary), &mut self.entries[..1])?;
        Ok(&self.entries[0])
    }

    /// Returns false only if no character of the block is inserted at the version `counts`.
    pub fn has_inserted(&mut self, summary: &[u8], counts: &[u16]) -> bool {
        let columns = self
            .entries
            .first_chunk_mut::<2>()
            .expect("a summary has more columns");
        read_table(&mut Reader::new(summary), columns).is_err()
            || list_rows(columns).any(|[stretch, first_index]| {
                counts
                    .get(stretch as usize)
                    .is_some_and(|&count| u32::from(count) > first_index)
            })
    }

    /// Returns the visible length at the version `counts`, or `None` if that needs the pieces.
    pub fn compute_length(
        &mut self,
        summary: &[u8],
        counts: &[u16],
    ) -> Result<Option<u32>, DecodeError> {
        let mut reader = Reader::new(summary);
        let entry_count = read_table(&mut reader, &mut self.entries)?;
        let (mut length, mut is_exact) = (0u32, true);
        self.inclusions.resize(1 + entry_count, false);
        for ([stretch, first_index, index_span, zigzag], is_included) in
            list_rows(&self.entries).zip(&mut self.inclusions[1..])
        {
            let Some(&count) = counts.get(stretch as usize) else {
                return Err(OUT_OF_RANGE);
            };
            let included_count = u32::from(count).saturating_sub(first_index);
            *is_included = included_count > index_span;
            is_exact &= *is_included | (included_count == 0);
            let change = zigzag >> 1 ^ (zigzag & 1).wrapping_neg();
            length = length.wrapping_add(u32::from(*is_included) * change);
        }
        if !is_exact {
            return Ok(None);
        }
        read_table(&mut reader, &mut self.pairs)?;
        let (mut lacks_unpaired_first, mut has_unpaired_later) = (false, false);
        for pair in list_rows(&self.pairs) {
            let [Some(has_first), Some(has_later)] =
                pair.map(|entry| self.inclusions.get(entry as usize))
            else {
                return Err(OUT_OF_RANGE);
            };
            is_exact &= has_first | !has_later | (pair[0] == 0);
            lacks_unpaired_first |= !has_first & (pair[1] == 0);
            has_unpaired_later |= has_later & (pair[0] == 0);
        }
        is_exact &= !(lacks_unpaired_first & has_unpaired_later);
        Ok(is_exact.then_some(length))
    }
}
