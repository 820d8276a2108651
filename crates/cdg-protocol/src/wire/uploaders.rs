//! The names of the users who uploaded runs.
//!
//! ```text
//! uploader = varint(number) [bytes(name), if the number is new]
//! ```

use std::sync::Arc;

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::MAX_CHUNK_RUN_COUNT;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::framing::{write_list, write_str};

/// The authenticated uploader of each run of a chunk, run-length encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Uploaders(SmallVec<[(Arc<str>, u32); 1]>);

impl Uploaders {
    pub(crate) fn push_runs(&mut self, uploader: &Arc<str>, run_count: u32) {
        match self.0.last_mut() {
            Some((last_uploader, count)) if last_uploader == uploader => *count += run_count,
            _ => self.0.push((uploader.clone(), run_count)),
        }
    }

    /// Yields the uploader of each run in order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Arc<str>> {
        self.0
            .iter()
            .flat_map(|(uploader, count)| std::iter::repeat_n(uploader, *count as usize))
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let mut encoder = NameEncoder::default();
        write_list(output, &self.0, |output, (uploader, count)| {
            encoder.write_name(output, uploader);
            write_varint(output, (*count).into());
        });
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut decoder = NameDecoder::default();
        let read_span =
            |reader: &mut Reader<'_>| Ok((decoder.read_name(reader)?, reader.read_u32()?));
        reader
            .read_list("uploader count", MAX_CHUNK_RUN_COUNT, read_span)
            .map(Self)
    }
}

/// Writes each user name once. Its size is bounded by the number of users with a token.
#[derive(Default)]
pub(super) struct NameEncoder(FxHashMap<Arc<str>, u64>);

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
pub(super) struct NameDecoder(Vec<Arc<str>>);

impl NameDecoder {
    pub fn read_name(&mut self, reader: &mut Reader<'_>) -> Result<Arc<str>, DecodeError> {
        let number = reader.read_u32()? as usize;
        if number == self.0.len() {
            self.0.push(reader.read_str()?.into());
        }
        self.0
            .get(number)
            .cloned()
            .ok_or(DecodeError::Invalid("unknown uploader number"))
    }
}
