//! Content-addressed blobs, in the store itself or in a blob store that several threads share.
//!
//! A blob keeps its ID when a range of it is redacted, so its extent's checksum verifies it.

use std::collections::BTreeSet;
use std::path::Path;

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Operation, decode_manifest_part};

use super::data_files::Payload;
use super::error::{Result, StoreError};
use super::redactions::RedactionTargets;
use super::state::{Edit, State};
use super::{Batch, Store};

/// Holds the IDs of the blobs that were downloaded with redacted ranges.
const UNVERIFIED_BLOBS_KEY: &str = "unverified_blobs";
/// The metadata under this prefix names the cluster of a store.
const SYNC_KEY_PREFIX: &str = "sync/";

fn decode_unverified_blobs(state: &State) -> BTreeSet<BlobId> {
    let value = state.metadata.get(UNVERIFIED_BLOBS_KEY).into_iter();
    (value
        .flat_map(|bytes| bytes.as_chunks().0)
        .copied()
        .map(BlobId))
    .collect()
}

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
        let is_stored = |store: &Store| {
            Ok(store
                .remove_blob_if_damaged(id, store.find_item(&id.0))?
                .is_some())
        };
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

    /// Returns a digest of the redacted blobs and ranges that no delta of this thread names, if any.
    pub(crate) fn hash_foreign_blob_redactions(&self) -> Result<Option<blake3::Hash>> {
        let own = self.lock_state()?.redactions.clone();
        let (mut blobs, mut ranges) = (BTreeSet::new(), BTreeSet::new());
        for store in self.list_blob_stores() {
            let targets = store.lock_state()?.redactions.list_blob_targets();
            blobs.extend(targets.blobs);
            ranges.extend(targets.blob_ranges);
        }
        let (blobs, ranges) = (&blobs - &own.named_blobs, &ranges - &own.named_blob_ranges);
        let bytes = postcard::to_allocvec(&(&blobs, &ranges)).expect("targets are serializable");
        Ok((!blobs.is_empty() || !ranges.is_empty()).then(|| blake3::hash(&bytes)))
    }

    /// Returns the store that receives new blobs.
    fn get_blob_store(&self) -> &Store {
        self.shared.blob_store.as_ref().unwrap_or(self)
    }

    /// Returns the directory of the store that receives new blobs.
    pub fn get_blob_directory(&self) -> &Path {
        self.get_blob_store().get_directory()
    }

    /// Returns whether this store, or one that shares its blobs, has synced.
    pub fn has_cluster(&self) -> Result<bool> {
        self.holds_for_any_blob_store(|store| Ok(!store.list_metadata(SYNC_KEY_PREFIX)?.is_empty()))
    }

    /// Binds the unsynced threads of this blob store to the cluster of that in `blob_directory`.
    pub fn inherit_cluster(&self, blob_directory: &Path) -> Result<()> {
        for (key, value) in Self::open_existing(blob_directory)?.list_metadata(SYNC_KEY_PREFIX)? {
            self.get_blob_store().commit_unsynced(Batch {
                metadata: vec![(key, Some(value))],
                ..Batch::default()
            })?;
        }
        Ok(())
    }

    pub(super) fn read_unverified_blobs(&self) -> Result<BTreeSet<BlobId>> {
        let state = self.get_blob_store().lock_state()?;
        Ok(&decode_unverified_blobs(&state) - &state.redactions.erased_blobs)
    }

    fn update_unverified_blobs(&self, update: impl Fn(&mut BTreeSet<BlobId>)) -> Result<()> {
        let result = self.get_blob_store().shared.log.commit(|state, _| {
            let mut ids = decode_unverified_blobs(state);
            update(&mut ids);
            let value = (!ids.is_empty()).then(|| ids.iter().flat_map(|id| id.0).collect());
            Ok(Some(vec![Edit::SetMetadata(
                UNVERIFIED_BLOBS_KEY.into(),
                value,
            )]))
        });
        result.map(drop)
    }

    /// Notes those of the downloaded `blobs` that are new, and have redacted ranges.
    pub(super) fn note_unverified_blobs(&self, blobs: &[(BlobId, Bytes)]) -> Result<()> {
        let redactions = self.lock_state()?.redactions.clone();
        for &(id, _) in blobs {
            if redactions.blob_ranges.contains_key(&id) && !self.has_blob(id)? {
                self.update_unverified_blobs(|ids| ids.extend([id]))?;
            }
        }
        Ok(())
    }

    /// Replaces the unverified blobs whose originals are among `blobs`.
    pub(super) fn replace_with_originals(&self, blobs: &[(BlobId, Bytes)]) -> Result<()> {
        if blobs.is_empty() {
            return Ok(());
        }
        let unverified_ids = self.read_unverified_blobs()?;
        (blobs.iter())
            .filter(|(id, content)| unverified_ids.contains(id) && BlobId::compute(content) == *id)
            .try_for_each(|(id, content)| self.replace_blob(*id, content))
    }

    /// Makes the verified `content` that of the stored blob `id`.
    pub(super) fn replace_blob(&self, id: BlobId, content: &Bytes) -> Result<()> {
        self.finish_erasure()?;
        let store = self.get_blob_store();
        loop {
            let redactions = store.lock_state()?.redactions.clone();
            let (Some(stored), Some(content)) = (
                store.read_blob(id)?,
                redactions.redact_blob(id, content.clone()),
            ) else {
                break;
            };
            if stored == content {
                break;
            }
            // A recent item hides a sealed one with its key, and the next seal drops that one. The
            // repeated redaction causes this seal, and invalidates every cache of the old content.
            store.seal()?;
            let targets = RedactionTargets {
                blob_ranges: Vec::from_iter(store.list_blob_ranges(id)?.pop()),
                ..RedactionTargets::default()
            };
            let edits = vec![
                Edit::AddItems(vec![(id.0, Payload::Inline(content))]),
                Edit::Redact(None, targets),
            ];
            let appended = store.shared.log.commit(|state, _| {
                let is_sealed = state.items.recent.iter().all(|(key, _)| *key != id.0);
                let is_current = state.redactions.get_count() == redactions.get_count();
                Ok((is_sealed && is_current).then(|| edits.clone()))
            })?;
            if appended.is_some() {
                self.finish_erasure()?;
                break;
            }
        }
        self.update_unverified_blobs(|ids| ids.retain(|other| *other != id))
    }

    /// Lists the blobs that the deltas of this store need, including the files of its imports.
    pub fn list_used_blobs(&self) -> Result<BTreeSet<BlobId>> {
        let mut ids = BTreeSet::new();
        for header in self.read_blob_headers()? {
            ids.extend(header.list_blobs());
            let is_import = matches!(header.operation, Operation::Import { .. });
            for &part in header.list_blobs().iter().filter(|_| is_import) {
                if let Some(bytes) = self.read_blob(part)? {
                    let entries = decode_manifest_part(&bytes)
                        .map_err(|error| StoreError::new_corrupt("manifest", error))?;
                    ids.extend(entries.iter().map(|entry| entry.blob));
                }
            }
        }
        Ok(ids)
    }

    /// Creates a blob store in `directory` with the redactions of this one, and those of `ids` that it has.
    pub fn copy_blobs(&self, ids: &BTreeSet<BlobId>, directory: &Path) -> Result<()> {
        let (copy, mut edits) = (Self::open(directory, "")?, self.lock_state()?.list_edits());
        edits.retain(|edit| matches!(edit, Edit::SetRedactions(_) | Edit::SetMetadata(..)));
        copy.shared.log.commit(|_, _| Ok(Some(edits.clone())))?;
        for &id in ids {
            let blobs = Vec::from_iter(self.read_blob(id)?.map(|content| (id, content)));
            copy.commit_unsynced(Batch {
                blobs,
                ..Batch::default()
            })?;
        }
        copy.seal()?;
        copy.shared.log.flush_all_commits()
    }

    /// Returns the blob's content, or `None` when it is absent or erased.
    pub fn read_blob(&self, id: BlobId) -> Result<Option<Bytes>> {
        let mut contents = (self.list_blob_stores())
            .map(|store| store.remove_blob_if_damaged(id, store.read_item(&id.0)));
        let mut content = contents.find_map(Result::transpose).transpose()?;
        for store in self.list_blob_stores() {
            let redactions = store.lock_state()?.redactions.clone();
            content = content.and_then(|content| redactions.redact_blob(id, content));
        }
        Ok(content)
    }
}
