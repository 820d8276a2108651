//! Content-addressed blobs, in the store itself or in a blob store that several threads share.
//!
//! A blob keeps its ID when a range of it is redacted, so its extent's checksum verifies it.

use std::collections::BTreeSet;

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange};

use super::Store;
use super::error::Result;

impl Store {
    /// Lists this store, and then its shared blob store if it has one.
    fn list_blob_stores(&self) -> impl Iterator<Item = &Store> {
        std::iter::once(self).chain(&self.shared.blob_store)
    }

    fn holds_for_any_blob_store(&self, predicate: impl Fn(&Store) -> Result<bool>) -> Result<bool> {
        for store in self.list_blob_stores() {
            if predicate(store)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the blob needs no download: it is stored, or it was redacted.
    pub fn has_blob(&self, id: BlobId) -> Result<bool> {
        let is_stored = |store: &Store| Ok(store.find_item(&id.0)?.is_some());
        Ok(self.holds_for_any_blob_store(is_stored)? || self.is_blob_redacted(id)?)
    }

    /// Returns false only if no blob is stored.
    pub(super) fn has_blobs(&self) -> Result<bool> {
        self.holds_for_any_blob_store(|store| {
            let items = &store.lock_state()?.items;
            Ok(!items.recent.is_empty() || !items.tables.is_empty())
        })
    }

    /// Returns whether the blob was erased as a whole.
    pub fn is_blob_redacted(&self, id: BlobId) -> Result<bool> {
        self.holds_for_any_blob_store(|store| {
            Ok(store.lock_state()?.redactions.erased_blobs.contains(&id))
        })
    }

    /// Lists the redacted ranges of the blob, whether or not it is stored.
    pub fn list_blob_ranges(&self, id: BlobId) -> Result<Vec<BlobRange>> {
        let mut ranges = BTreeSet::new();
        for store in self.list_blob_stores() {
            let state = store.lock_state()?;
            ranges.extend(state.redactions.blob_ranges.get(&id).into_iter().flatten());
        }
        Ok(ranges.into_iter().collect())
    }

    /// Returns whether a blob or a range of one is redacted that no delta of this thread names.
    pub(crate) fn has_foreign_blob_redactions(&self) -> Result<bool> {
        let own = self.lock_state()?.redactions.clone();
        self.holds_for_any_blob_store(|store| {
            let all = store.lock_state()?.redactions.list_blob_targets();
            Ok(all.blobs.iter().any(|blob| !own.named_blobs.contains(blob))
                || all
                    .blob_ranges
                    .iter()
                    .any(|range| !own.named_blob_ranges.contains(range)))
        })
    }

    /// Returns the blob's content, or `None` when it is absent or erased.
    pub fn read_blob(&self, id: BlobId) -> Result<Option<Bytes>> {
        let mut contents = (self.list_blob_stores()).map(|store| store.read_item(&id.0));
        let mut content = contents.find_map(Result::transpose).transpose()?;
        for store in self.list_blob_stores() {
            let redactions = store.lock_state()?.redactions.clone();
            content = content.and_then(|content| redactions.redact_blob(id, content));
        }
        Ok(content)
    }
}
