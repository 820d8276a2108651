//! Recovery of the blobs that a shared blob store has lost.
//!
//! The sync cursor is in the store of each thread, so a sync would not download those blobs again. A
//! thread therefore marks its sync state when it lacks a blob, or when the blob store has accepted a loss.

use cdg_delta::BlobId;
use cdg_sync::SyncState;

use super::error::{Result, StoreError};
use super::state::Edit;
use super::sync_progress::STATE_KEY;
use super::{Batch, Store};

/// In a blob store: a random value that changes whenever commits may have been lost. In the store of
/// a thread: the last such value that it has seen.
const BLOB_EPOCH_KEY: &str = "blob_epoch";

fn create_epoch_batch(epoch: Option<Vec<u8>>) -> Batch {
    Batch {
        metadata: vec![(BLOB_EPOCH_KEY.into(), epoch)],
        ..Batch::default()
    }
}

impl Store {
    /// Makes each thread that uses the blobs of this store request those that it lacks.
    pub(super) fn announce_lost_blobs(&self) -> Result<()> {
        if !self.get_thread().is_empty() {
            return self.request_missing_blobs();
        }
        let epoch = self.shared.disk.generate_id().to_le_bytes();
        self.commit(create_epoch_batch(Some(epoch.into())))
            .map(drop)
    }

    /// Detects a possible loss of blobs. `had_watermark` is whether that file existed before the open.
    pub(super) fn update_blob_epoch(&self, had_watermark: bool) -> Result<()> {
        if self.get_thread().is_empty() && !had_watermark {
            self.announce_lost_blobs()?;
        } else if let Some(blob_store) = &self.shared.blob_store {
            let epoch = blob_store.get_metadata(BLOB_EPOCH_KEY)?;
            if epoch != self.get_metadata(BLOB_EPOCH_KEY)? {
                self.request_missing_blobs()?;
                self.commit_unsynced(create_epoch_batch(epoch))?;
            }
        }
        Ok(())
    }

    /// Lists the blobs that the stored deltas need, and that are neither stored nor erased.
    pub fn list_missing_blobs(&self) -> Result<Vec<BlobId>> {
        let mut ids = Vec::new();
        for id in self.list_used_blobs()? {
            ids.extend(self.request_blob_if_missing(id)?.then_some(id));
        }
        Ok(ids)
    }

    /// Returns whether the needed blob `id` is missing. The next sync then downloads it.
    pub(super) fn request_blob_if_missing(&self, id: BlobId) -> Result<bool> {
        let is_missing = !self.has_blob(id)?;
        if is_missing && let Err(error) = self.request_missing_blobs() {
            tracing::debug!(%error, "failed to request the missing blobs");
        }
        Ok(is_missing)
    }

    fn request_missing_blobs(&self) -> Result<()> {
        let result = self.shared.log.commit(|state, _| {
            let Some(bytes) = state.metadata.get(STATE_KEY) else {
                return Ok(None);
            };
            let mut state = SyncState::from_bytes(bytes)
                .map_err(|error| StoreError::new_corrupt("sync state", error))?;
            let is_changed = state.request_missing_blobs();
            Ok(is_changed.then(|| {
                vec![Edit::SetMetadata(
                    STATE_KEY.into(),
                    Some(state.to_bytes().into()),
                )]
            }))
        });
        result.map(drop)
    }
}
