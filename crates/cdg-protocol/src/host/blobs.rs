//! Reads and writes of a project's blobs.

use cdg_delta::{BlobId, ManifestEntry, decode_manifest_part};
use rustc_hash::FxHashSet;

use super::keys::{build_blob_key, build_blob_marker_key, build_redacted_blob_key};
use super::requests::Outcome;
use crate::ShardId;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{
    BlobContent, BlobKind, BlobReceipt, EncodedBlob, MAX_ITEM_COUNT, Response,
    TARGET_BLOB_BATCH_BYTES,
};

/// The parts of about a million files.
const MAX_COMPLETE_PART_COUNT: usize = 4096;

const STORED_MARKER: u8 = 0;
const REDACTED_MARKER: u8 = 1;

/// Reads the blobs of one project. Markers answer existence checks without reading contents.
pub struct BlobReader<'a> {
    reader: &'a mut dyn ShardReader,
    shard: ShardId,
    project: &'a str,
}

impl<'a> BlobReader<'a> {
    pub fn new(reader: &'a mut dyn ShardReader, shard: ShardId, project: &'a str) -> Self {
        Self {
            reader,
            shard,
            project,
        }
    }

    fn read_marker(&mut self, id: &BlobId) -> Result<Option<u8>, ReadError> {
        let marker = self
            .reader
            .get(self.shard, &build_blob_marker_key(self.project, id))?;
        Ok(marker.and_then(|marker| marker.first().copied()))
    }

    fn has_marker(&mut self, id: &BlobId) -> Result<bool, ReadError> {
        Ok(self.read_marker(id)?.is_some())
    }

    pub fn find_missing(&mut self, ids: Vec<BlobId>) -> Result<Outcome, ReadError> {
        let mut missing = Vec::new();
        for id in ids {
            if !self.has_marker(&id)? {
                missing.push(id);
            }
        }
        let byte_count = size_of_val(&missing[..]);
        Ok(Outcome::Reply(Response::MissingBlobs(missing), byte_count))
    }

    /// Adds to `batch` those of `blobs` that are neither stored nor redacted.
    pub fn write_missing(
        &mut self,
        batch: &mut WriteBatch,
        blobs: Vec<EncodedBlob>,
    ) -> Result<(), ReadError> {
        for blob in blobs {
            if !self.has_marker(&blob.id)? {
                batch.put(build_blob_key(self.project, &blob.id), blob.compressed);
                batch.put(
                    build_blob_marker_key(self.project, &blob.id),
                    vec![STORED_MARKER],
                );
            }
        }
        Ok(())
    }

    /// Answers a prefix of `ids`. `complete_parts` caches the checks of manifest parts.
    pub fn issue_receipts(
        &mut self,
        key: &[u8; 32],
        kind: BlobKind,
        ids: &[BlobId],
        complete_parts: &mut FxHashSet<BlobReceipt>,
    ) -> Result<Outcome, ReadError> {
        if complete_parts.len() >= MAX_COMPLETE_PART_COUNT {
            complete_parts.clear();
        }
        let (mut receipts, mut file_count) = (Vec::new(), 0);
        for id in ids {
            let receipt = BlobReceipt::compute(key, self.project, kind, *id);
            let mut is_complete = self.has_marker(id)?;
            if is_complete && kind == BlobKind::ManifestPart && !complete_parts.contains(&receipt) {
                for entry in self.read_manifest_part(id)? {
                    file_count += 1;
                    is_complete = is_complete && self.has_marker(&entry.blob)?;
                }
                complete_parts.extend(is_complete.then_some(receipt));
            }
            receipts.push(is_complete.then_some(receipt));
            if file_count >= MAX_ITEM_COUNT {
                break;
            }
        }
        let byte_count = size_of_val(&receipts[..]);
        Ok(Outcome::Reply(Response::Receipts(receipts), byte_count))
    }

    /// A redacted or invalid part lists no files.
    fn read_manifest_part(&mut self, id: &BlobId) -> Result<Vec<ManifestEntry>, ReadError> {
        let key = build_blob_key(self.project, id);
        let Some(compressed) = self.reader.get(self.shard, &key)? else {
            return Ok(Vec::new());
        };
        Ok(decode_manifest_part(&EncodedBlob::decompress(&compressed)?).unwrap_or_default())
    }

    pub fn list_redacted(&mut self, start: &BlobId) -> Result<Outcome, ReadError> {
        let start = build_redacted_blob_key(self.project, start);
        let mut end = build_redacted_blob_key(self.project, &BlobId([u8::MAX; 32]));
        end.push(0);
        let mut ids = Vec::new();
        self.reader.scan(self.shard, &start, &end, &mut |key, _| {
            ids.extend(key.last_chunk().copied().map(BlobId));
            ids.len() < MAX_ITEM_COUNT
        })?;
        let byte_count = size_of_val(&ids[..]);
        Ok(Outcome::Reply(Response::RedactedBlobs(ids), byte_count))
    }

    pub fn read_contents(&mut self, ids: &[BlobId]) -> Result<Outcome, ReadError> {
        let (mut contents, mut byte_count) = (Vec::new(), 0);
        for id in ids {
            contents.push(
                match self
                    .reader
                    .get(self.shard, &build_blob_key(self.project, id))?
                {
                    Some(compressed) => {
                        byte_count += compressed.len();
                        BlobContent::Compressed(compressed)
                    }
                    None if self.read_marker(id)? == Some(REDACTED_MARKER) => BlobContent::Redacted,
                    None => BlobContent::Missing,
                },
            );
            if byte_count >= TARGET_BLOB_BATCH_BYTES {
                break;
            }
        }
        Ok(Outcome::Reply(Response::Blobs(contents), byte_count))
    }
}

/// Adds to `batch` the erasure of the blobs `ids`, with markers that refuse later uploads of them.
pub fn write_blob_erasure(batch: &mut WriteBatch, project: &str, ids: &[BlobId]) {
    batch.purge = true;
    for id in ids {
        batch.delete(build_blob_key(project, id));
        batch.put(build_blob_marker_key(project, id), vec![REDACTED_MARKER]);
        batch.put(build_redacted_blob_key(project, id), Vec::new());
    }
}
