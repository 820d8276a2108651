//! The keys that record the redactions of a project's blobs, and the removals of its fingerprints.

use std::collections::BTreeSet;

use cdg_delta::BlobId;
use cdg_wire::blobs::REMOVAL_ID_PREFIX;
use cdg_wire::{BlobRedaction, ShardId};

use crate::store::{ReadError, ShardReader, WriteBatch};

pub(super) fn build_key(project: &str, kind: u8, suffix: &[u8]) -> Vec<u8> {
    [b"B", project.as_bytes(), &[0, kind], suffix].concat()
}

/// Returns the key and the value that record `redaction`.
pub(super) fn encode_redaction(project: &str, redaction: &BlobRedaction) -> (Vec<u8>, Vec<u8>) {
    let mut value = Vec::new();
    redaction.encode(&mut value);
    let suffix = [&redaction.blob.0, &blake3::hash(&value).as_bytes()[..16]].concat();
    (build_key(project, b'r', &suffix), value)
}

/// Records the removal of a fingerprint among the redactions of `project`, which replicas list.
pub fn write_removal_id(batch: &mut WriteBatch, project: &str, id: BlobId) {
    let (key, value) = encode_redaction(project, &BlobRedaction::new_erasure(id));
    batch.put(key, value);
}

/// Reads the IDs that [`write_removal_id`] has recorded, or that a replica has restored.
pub fn read_removal_ids(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
) -> Result<BTreeSet<BlobId>, ReadError> {
    let start = build_key(project, b'r', &REMOVAL_ID_PREFIX);
    let mut ids = BTreeSet::new();
    reader.scan(
        shard,
        &start,
        &build_key(project, b'r' + 1, &[]),
        &mut |_, value| {
            ids.extend(value.first_chunk().copied().map(BlobId));
            true
        },
    )?;
    Ok(ids)
}

/// Returns whether `key` holds a redaction of a blob. Such keys are never deleted.
pub fn is_blob_erasure_key(key: &[u8]) -> bool {
    key.starts_with(b"B") && key.iter().skip_while(|&&byte| byte != 0).nth(1) == Some(&b'r')
}
