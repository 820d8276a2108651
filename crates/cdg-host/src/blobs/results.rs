//! Proof that a redacted copy of a blob is genuine, although it does not hash to the blob's ID.
//!
//! When a node redacts a copy that it has verified, it records the *result ID* of the new content:
//!
//! ```text
//! result ID = RESULT_ID_PREFIX  hash(project, blob):[u8; 6]  mac(project, blob, content hash):[u8; 10]
//! ```
//!
//! Like a removal ID, it is stored as an erasure in every shard and every store, and stores send it to a
//! cluster that may have lost data. No client has the key, so none can forge one. The key outlasts
//! rotations, and restores with the previous directory. A cluster that has lost it still sees that the
//! blob has a result, and then takes a redacted copy only from an administrator.
//!
//! The first result IDs had a MAC in place of the hash, and both used the key of the receipts.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::BlobId;
use cdg_wire::ReceiptKeys;
use cdg_wire::blobs::RESULT_ID_PREFIX;

const BLOB_CODE_BYTES: usize = 6;
/// The length of the start that all result IDs of one blob share.
pub const BLOB_PREFIX_BYTES: usize = RESULT_ID_PREFIX.len() + BLOB_CODE_BYTES;
const PUBLIC_KEY: [u8; 32] = [0; 32];

/// The result IDs that all shards have of some blobs, by their [query IDs](compute_query_id).
pub type CollectedResults = BTreeMap<BlobId, BTreeSet<BlobId>>;

#[derive(Clone, Copy, Default)]
pub struct ResultKeys {
    pub result_key: [u8; 32],
    pub receipt_keys: ReceiptKeys,
}

fn compute_id(
    [blob_key, content_key]: [[u8; 32]; 2],
    project: &str,
    blob: BlobId,
    content_hash: BlobId,
) -> BlobId {
    let create_hasher = |key: [u8; 32]| {
        let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key("cdg blob result", &key));
        (hasher.update(project.as_bytes()).update(&[0])).update(&blob.0);
        hasher
    };
    let mut id = [0; 32];
    let (prefix, codes) = id.split_at_mut(RESULT_ID_PREFIX.len());
    let (blob_code, content_code) = codes.split_at_mut(BLOB_CODE_BYTES);
    prefix.copy_from_slice(&RESULT_ID_PREFIX);
    create_hasher(blob_key).finalize_xof().fill(blob_code);
    (create_hasher(content_key)
        .update(&content_hash.0)
        .finalize_xof())
    .fill(content_code);
    BlobId(id)
}

/// Returns the result ID in each of its forms. The first is the one to record.
pub fn compute_result_ids(
    keys: &ResultKeys,
    project: &str,
    blob: BlobId,
    content_hash: BlobId,
) -> [BlobId; 3] {
    let [current, previous] = keys.receipt_keys.map(|key| [key; 2]);
    [[PUBLIC_KEY, keys.result_key], current, previous]
        .map(|keys| compute_id(keys, project, blob, content_hash))
}

/// Returns the ID whose list of redactions has all result IDs of `blob`.
pub fn compute_query_id(project: &str, blob: BlobId) -> BlobId {
    let mut id = compute_id([PUBLIC_KEY; 2], project, blob, blob);
    id.0[BLOB_PREFIX_BYTES..].fill(0);
    id
}

/// Returns the start of the IDs whose redactions are listed for `id`.
pub fn get_listed_prefix(id: &BlobId) -> &[u8] {
    let (prefix, content_code) = id.0.split_at(BLOB_PREFIX_BYTES);
    match prefix.starts_with(&RESULT_ID_PREFIX) && content_code.iter().all(|&byte| byte == 0) {
        true => prefix,
        false => &id.0,
    }
}
