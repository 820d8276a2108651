//! The chunks whose upload in pieces has begun.
//!
//! The host keeps pieces under the hash of their chunk. Later sessions and processes must therefore
//! build the same chunks, whatever has been saved since. The record is a cache: without it, an upload
//! only starts again.
//!
//! ```text
//! record = version (hash ranges)* checksum
//! ```

use cdg_delta::binary::{Reader, append_checksum, verify_checksum};
use cdg_delta::{Chunk, DecodeError};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::{
    ContentHash, DeltaRange, RunSummary, compute_content_hash, read_ranges, write_ranges,
};
use rustc_hash::FxHashMap;

use super::ReplicaStore;

const FORMAT_VERSION: u8 = 1;

struct PartialUpload {
    hash: ContentHash,
    ranges: FxHashMap<ActorId, DeltaRange>,
}

impl PartialUpload {
    fn new(hash: ContentHash, ranges: &[DeltaRange]) -> Self {
        let ranges = ranges.iter().map(|&range| (range.actor, range)).collect();
        Self { hash, ranges }
    }
}

#[derive(Default)]
pub struct PartialUploads {
    is_loaded: bool,
    is_changed: bool,
    uploads: Vec<PartialUpload>,
}

impl PartialUploads {
    /// Reads the store's record, on the first call only.
    pub fn load_record(&mut self, store: &mut dyn ReplicaStore) {
        if !std::mem::replace(&mut self.is_loaded, true)
            && let Some(bytes) = store.read_partial_upload()
        {
            self.uploads = decode_record(&bytes).unwrap_or_default();
            self.is_changed = self.uploads.is_empty();
        }
    }

    pub fn save_record(&mut self, store: &mut dyn ReplicaStore) {
        if std::mem::take(&mut self.is_changed) {
            let mut output = vec![FORMAT_VERSION];
            for upload in &self.uploads {
                output.extend_from_slice(&upload.hash);
                write_ranges(
                    &mut output,
                    &Vec::from_iter(upload.ranges.values().copied()),
                );
            }
            append_checksum(&mut output, 0);
            store.replace_partial_upload((!self.uploads.is_empty()).then_some(&output));
        }
    }

    pub fn add_chunk(&mut self, hash: ContentHash, ranges: &[DeltaRange]) {
        if !(ranges.is_empty() || self.contains_hash(hash)) {
            self.uploads.push(PartialUpload::new(hash, ranges));
            self.is_changed = true;
        }
    }

    /// `starts` has the first unacknowledged delta of each actor that has one.
    pub fn remove_acknowledged(&mut self, starts: &FxHashMap<ActorId, u32>) {
        let is_unacknowledged =
            |range: &DeltaRange| (starts.get(&range.actor)).is_some_and(|&start| start < range.end);
        let count = self.uploads.len();
        (self.uploads).retain(|upload| upload.ranges.values().any(is_unacknowledged));
        self.is_changed |= self.uploads.len() < count;
    }

    fn contains_hash(&self, hash: ContentHash) -> bool {
        self.uploads.iter().any(|upload| upload.hash == hash)
    }

    /// Returns the index of the latest chunk that holds the delta `id`.
    pub fn find_chunk(&self, id: DeltaId) -> Option<usize> {
        self.uploads.iter().rposition(|upload| {
            (upload.ranges.get(&id.actor)).is_some_and(|range| range.contains(id))
        })
    }

    /// Returns whether the `stored` chunk was sent as it is, or `None` if none of its deltas was sent.
    pub fn was_sent_unchanged(&self, stored: &Chunk) -> Result<Option<bool>, DecodeError> {
        if self.uploads.is_empty() {
            return Ok(None);
        }
        let ranges = RunSummary::from_chunk(stored)?.ranges;
        let was_sent = (ranges.iter()).any(|range| self.find_chunk(range.get_first_id()).is_some());
        Ok(was_sent.then(|| self.contains_hash(compute_content_hash(stored.as_bytes()))))
    }
}

fn decode_record(bytes: &[u8]) -> Result<Vec<PartialUpload>, DecodeError> {
    let (reader, mut uploads) = (&mut Reader::new(verify_checksum(bytes)?), Vec::new());
    reader.expect_version(FORMAT_VERSION)?;
    while !reader.is_empty() {
        uploads.push(PartialUpload::new(
            reader.read_array()?,
            &read_ranges(reader)?,
        ));
    }
    Ok(uploads)
}
