//! The storage keys of a shard. Names contain no zero byte, so a thread's keys are contiguous.
//!
//! ```text
//! 'n' thread                        catalog record
//! 't' thread 0 'c'                  checkpoint of the actor index
//! 't' thread 0 'e' end_offset       log entry (big-endian offset)
//! 't' thread 0 'h' slot             reported state hash
//! 'b' project 0 'm' blob_id         marker: the blob is stored or was redacted
//! 'b' project 0 'r' blob_id         empty: the blob was redacted
//! 'b' project 0 'v' blob_id         compressed blob
//! 'z'                               erasure version
//! ```
//!
//! Checkpoints and markers sort before the data that they describe, so a backup that scans a
//! changing shard in ascending order never holds one without its data.

use cdg_delta::BlobId;

use crate::ThreadName;
use crate::store::{WriteBatch, WriteOperation};

/// Its value changes with every erasure in the shard. A backup compares it before and after a scan,
/// so that it never holds a redaction together with the text that the redaction replaced.
pub const ERASURE_VERSION_KEY: &[u8] = b"z";

/// Adds the erasure version to a purging batch. The keys that the batch puts identify the erasure.
pub fn write_erasure_version(batch: &mut WriteBatch) {
    let mut hasher = blake3::Hasher::new();
    for operation in &batch.operations {
        if let WriteOperation::Put { key, .. } = operation {
            hasher.update(key);
        }
    }
    batch.put(ERASURE_VERSION_KEY, hasher.finalize().as_bytes().to_vec());
}

pub fn build_catalog_key(name: &str) -> Vec<u8> {
    [b"n", name.as_bytes()].concat()
}

fn build_thread_key(thread: &ThreadName, kind: u8, suffix: &[u8]) -> Vec<u8> {
    [b"t", thread.as_str().as_bytes(), &[0, kind], suffix].concat()
}

/// Returns the bounds of all of a thread's keys except its catalog record.
pub fn build_thread_bounds(thread: &ThreadName) -> (Vec<u8>, Vec<u8>) {
    (
        build_thread_key(thread, 0, &[]),
        build_thread_key(thread, u8::MAX, &[]),
    )
}

pub fn build_checkpoint_key(thread: &ThreadName) -> Vec<u8> {
    build_thread_key(thread, b'c', &[])
}

pub fn build_entry_key(thread: &ThreadName, end_offset: u64) -> Vec<u8> {
    build_thread_key(thread, b'e', &end_offset.to_be_bytes())
}

pub fn build_state_hash_key(thread: &ThreadName, slot: u8) -> Vec<u8> {
    build_thread_key(thread, b'h', &[slot])
}

pub fn build_blob_key(project: &str, id: &BlobId) -> Vec<u8> {
    [b"b", project.as_bytes(), b"\0v", &id.0].concat()
}

pub fn build_blob_marker_key(project: &str, id: &BlobId) -> Vec<u8> {
    [b"b", project.as_bytes(), b"\0m", &id.0].concat()
}

pub fn build_redacted_blob_key(project: &str, id: &BlobId) -> Vec<u8> {
    [b"b", project.as_bytes(), b"\0r", &id.0].concat()
}
