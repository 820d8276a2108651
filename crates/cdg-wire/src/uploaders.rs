//! The users who uploaded deltas.
//!
//! ```text
//! uploaders = count (name varint(2 * delta count + is_restored) [name])*
//! name      = varint(number) [bytes(name), if the number is new]
//! ```

use std::sync::Arc;

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::{MAX_CHUNK_RUN_COUNT, MAX_NAME_BYTES, check_limit};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::DeltaRange;
use crate::framing::{write_list, write_str};

/// Who gave a delta to the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UploaderRecord {
    /// The authenticated uploader. With `restored_by`, it is only that user's claim.
    pub user: Arc<str>,
    /// The authenticated user who uploaded the delta again after the cluster had lost it.
    pub restored_by: Option<Arc<str>>,
}

impl UploaderRecord {
    pub fn new(user: Arc<str>) -> Self {
        Self {
            user,
            restored_by: None,
        }
    }

    /// Returns the record of a delta that had this record, and that `user` uploads again.
    pub fn to_restored(&self, user: &Arc<str>) -> Self {
        let is_own_upload = self.user == *user && self.restored_by.is_none();
        Self {
            user: self.user.clone(),
            restored_by: (!is_own_upload).then(|| user.clone()),
        }
    }
}

/// The uploader of each delta of some ranges, in the order of those ranges and run-length encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Uploaders(SmallVec<[(UploaderRecord, u64); 1]>);

impl Uploaders {
    /// Takes the uploaders of `ranges` from the disjoint `records`, and uses `default` for the rest.
    pub fn from_records(
        ranges: &[DeltaRange],
        mut records: Vec<(DeltaRange, UploaderRecord)>,
        default: &UploaderRecord,
    ) -> Self {
        records.sort_unstable_by_key(|(range, _)| *range);
        let mut uploaders = Self::default();
        for range in ranges {
            let index = records.partition_point(|(other, _)| {
                (other.actor, other.end) <= (range.actor, range.start)
            });
            let mut remaining = *range;
            for (other, record) in &records[index..] {
                let Some(overlap) = remaining.intersect(other) else {
                    break;
                };
                uploaders.push_deltas(default, overlap.start - remaining.start);
                uploaders.push_deltas(record, overlap.end - overlap.start);
                remaining.start = overlap.end;
            }
            uploaders.push_deltas(default, remaining.end - remaining.start);
        }
        uploaders
    }

    fn push_deltas(&mut self, record: &UploaderRecord, delta_count: u32) {
        match self.0.last_mut() {
            _ if delta_count == 0 => {}
            Some((last_record, count)) if last_record == record => *count += u64::from(delta_count),
            _ => self.0.push((record.clone(), delta_count.into())),
        }
    }

    /// Reverses [`Self::from_records`].
    pub fn list_records(&self, ranges: &[DeltaRange]) -> Vec<(DeltaRange, UploaderRecord)> {
        let (mut records, mut ranges) = (Vec::new(), ranges.iter().copied().peekable());
        for (record, delta_count) in &self.0 {
            let mut remaining_count = *delta_count;
            while remaining_count > 0
                && let Some(range) = ranges.peek_mut()
            {
                let count = remaining_count.min(range.get_delta_count());
                let end = range.start + count as u32;
                records.push((DeltaRange { end, ..*range }, record.clone()));
                (range.start, remaining_count) = (end, remaining_count - count);
                ranges.next_if(|range| range.start == range.end);
            }
        }
        records
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0
            .iter()
            .map(|span| size_of_val(span) + span.0.user.len())
            .sum()
    }

    pub fn has_restorer(&self) -> bool {
        (self.0.iter()).any(|(record, _)| record.restored_by.is_some())
    }

    /// Returns the user who uploaded all the deltas, unless some were restored.
    pub fn get_only_user(&self) -> Option<&Arc<str>> {
        match &self.0[..] {
            [(record, _)] if record.restored_by.is_none() => Some(&record.user),
            _ => None,
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut encoder = NameEncoder::default();
        write_list(output, &self.0, |output, (record, count)| {
            encoder.write_name(output, &record.user);
            write_varint(output, 2 * count + u64::from(record.restored_by.is_some()));
            if let Some(user) = &record.restored_by {
                encoder.write_name(output, user);
            }
        });
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut decoder = NameDecoder::default();
        let read_span = |reader: &mut Reader<'_>| {
            let (user, code) = (decoder.read_name(reader)?, reader.read_varint()?);
            let restored_by = (code % 2 == 1)
                .then(|| decoder.read_name(reader))
                .transpose()?;
            Ok((UploaderRecord { user, restored_by }, code / 2))
        };
        reader
            .read_list("uploader count", MAX_CHUNK_RUN_COUNT, read_span)
            .map(Self)
    }
}

/// Writes each user name once. Its size is bounded by the number of users with a token.
#[derive(Default)]
pub(crate) struct NameEncoder(FxHashMap<Arc<str>, u64>);

impl NameEncoder {
    pub fn write_name(&mut self, output: &mut Vec<u8>, name: &Arc<str>) {
        if let Some(&number) = self.0.get(name) {
            return write_varint(output, number);
        }
        let number = self.0.len() as u64;
        self.0.insert(name.clone(), number);
        write_varint(output, number);
        write_str(output, name);
    }
}

#[derive(Default)]
pub struct NameDecoder(Vec<Arc<str>>);

impl NameDecoder {
    pub fn read_name(&mut self, reader: &mut Reader<'_>) -> Result<Arc<str>, DecodeError> {
        let number = reader.read_u32()? as usize;
        if number == self.0.len() {
            let name = reader.read_str()?;
            check_limit("user name length", name.len(), MAX_NAME_BYTES)?;
            self.0.push(name.into());
        }
        self.0
            .get(number)
            .cloned()
            .ok_or(DecodeError::Invalid("unknown uploader number"))
    }
}
