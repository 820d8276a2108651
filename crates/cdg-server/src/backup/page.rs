//! The file of a page: its entries, or their differences from another page.
//!
//! ```text
//! file = entries | 0xff base_digest changes
//! ```
//!
//! Both `entries` and `changes` are encoded [`WriteBatch`]es. The entries are puts in key order.

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_host::store::{WriteBatch, WriteOperation};

use crate::admin::PageDigest;

const CHANGES_TAG: u8 = 0xff;
pub(super) const HEADER_BYTES: usize = 1 + size_of::<PageDigest>();

pub(super) fn list_entries(page: &WriteBatch) -> impl Iterator<Item = (&Bytes, &Bytes)> {
    page.operations
        .iter()
        .filter_map(|operation| match operation {
            WriteOperation::Put { key, value } => Some((key, value)),
            _ => None,
        })
}

/// Returns the page that `batches` leave, in this order.
pub(super) fn apply_changes<'a>(batches: impl IntoIterator<Item = &'a WriteBatch>) -> WriteBatch {
    let mut entries = BTreeMap::new();
    for operation in batches.into_iter().flat_map(|batch| &batch.operations) {
        match operation {
            WriteOperation::Put { key, .. } => drop(entries.insert(key, operation)),
            WriteOperation::Delete { key } => drop(entries.remove(key)),
            WriteOperation::DeleteRange { start, end } => {
                entries.retain(|&key, _| !(start..end).contains(&key))
            }
        }
    }
    WriteBatch {
        operations: entries.into_values().cloned().collect(),
        purge: false,
    }
}

/// Returns a file with the differences of `page` from `base`, which has `base_digest`.
pub(super) fn encode_changes(
    page: &WriteBatch,
    base: &WriteBatch,
    base_digest: PageDigest,
) -> Vec<u8> {
    let mut added = BTreeMap::from_iter(list_entries(page));
    let mut keys = Vec::new();
    for (key, value) in list_entries(base) {
        keys.push((key, added.contains_key(key)));
        if added.get(key) == Some(&value) {
            added.remove(key);
        }
    }
    let mut changes = WriteBatch::default();
    for removed in keys.split(|&(_, is_kept)| is_kept) {
        if let (Some((first, _)), Some((last, _))) = (removed.first(), removed.last()) {
            changes.delete_range((*first).clone(), cdg_storage::get_successor(last));
        }
    }
    for (key, value) in added {
        changes.put(key.clone(), value.clone());
    }
    [&[CHANGES_TAG], &base_digest.0[..], &changes.encode()].concat()
}

/// Returns the base that the first [`HEADER_BYTES`] of a file name.
pub(super) fn decode_base(file: &[u8]) -> Option<PageDigest> {
    Some(PageDigest(
        *file.strip_prefix(&[CHANGES_TAG])?.first_chunk()?,
    ))
}

/// Returns the entries or the changes in `file`.
pub(super) fn decode_batch(file: &Bytes) -> Result<WriteBatch, DecodeError> {
    WriteBatch::decode(&file.slice(decode_base(file).map_or(0, |_| HEADER_BYTES)..))
}
