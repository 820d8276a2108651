//! Proof that a redacted copy of a blob is genuine, although it does not hash to the blob's ID.
//!
//! When a node redacts a copy that it has verified, it records the *result ID* of the new content:
//!
//! ```text
//! result ID = RESULT_ID_PREFIX  mac(project, blob):[u8; 6]  mac(project, blob, content hash):[u8; 10]
//! ```
//!
//! Like a removal ID, it is stored as an erasure in every shard and every store, and stores send it to a
//! cluster that may have lost data. The key is that of the receipts, so no client can forge one.

use cdg_delta::BlobId;
use cdg_wire::ReceiptKeys;
use cdg_wire::blobs::RESULT_ID_PREFIX;

const BLOB_CODE_BYTES: usize = 6;
/// The length of the start that all result IDs of one blob share.
pub const BLOB_PREFIX_BYTES: usize = RESULT_ID_PREFIX.len() + BLOB_CODE_BYTES;

/// Returns the result ID under each of `keys`. The first is the one to record.
pub fn compute_result_ids(
    keys: &ReceiptKeys,
    project: &str,
    blob: BlobId,
    content_hash: BlobId,
) -> [BlobId; 2] {
    keys.map(|key| {
        let mut id = [0; 32];
        let (prefix, codes) = id.split_at_mut(RESULT_ID_PREFIX.len());
        let (blob_code, content_code) = codes.split_at_mut(BLOB_CODE_BYTES);
        prefix.copy_from_slice(&RESULT_ID_PREFIX);
        let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key("cdg blob result", &key));
        hasher
            .update(project.as_bytes())
            .update(&[0])
            .update(&blob.0);
        hasher.finalize_xof().fill(blob_code);
        hasher
            .update(&content_hash.0)
            .finalize_xof()
            .fill(content_code);
        BlobId(id)
    })
}
