//! The store as the durable state of the sync state machine.
//!
//! Nothing here is fsynced. A power loss can only drop the latest commits as a whole, cursor
//! included, and the next sync then repeats them.

use bytes::Bytes;
use cdg_core::ErrorKind;
use cdg_delta::{BlobId, Chunk, Run};
use cdg_graph::{ActorId, DeltaId};
use cdg_protocol::DeltaRange;
use cdg_protocol::client::{self, Progress, ReplicaStore, SyncState};

use super::{Batch, Store, StoreError, Upload};

const STATE_KEY: &str = "sync/state";

type Result<T> = std::result::Result<T, client::StoreError>;

impl From<StoreError> for client::StoreError {
    fn from(error: StoreError) -> Self {
        match error.get_kind() {
            ErrorKind::Corrupt | ErrorKind::InvalidArgument => Self::Corrupt(error.to_string()),
            _ => Self::Storage(error.to_string()),
        }
    }
}

impl Store {
    /// Commits `batch` together with the sync state as `update` changes it, and returns the number
    /// of new deltas. Starts again when another process changes the state in between.
    fn commit_with_state(
        &self,
        batch: Batch,
        update: impl Fn(&mut SyncState) -> Result<()>,
    ) -> Result<u64> {
        let mut batch = self.prepare_batch(batch)?;
        loop {
            let stored = self.get_metadata(STATE_KEY)?;
            let mut state = decode_state(stored.as_deref())?;
            update(&mut state)?;
            batch.swap_metadata(STATE_KEY, stored, state.to_bytes());
            match batch.commit(None) {
                Err(StoreError::MetadataChanged(_)) => {}
                result => return Ok(result?.new_delta_count),
            }
        }
    }
}

fn decode_state(bytes: Option<&[u8]>) -> Result<SyncState> {
    let state = bytes.map_or_else(|| Ok(SyncState::default()), SyncState::from_bytes);
    Ok(state.map_err(|error| StoreError::new_corrupt("sync state", error))?)
}

impl ReplicaStore for Store {
    fn get_sync_state(&mut self) -> Result<SyncState> {
        decode_state(self.get_metadata(STATE_KEY)?.as_deref())
    }

    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>> {
        let actors = self.list_unacknowledged_actors()?.into_iter();
        Ok(actors
            .map(|(actor, state)| DeltaRange {
                actor,
                start: state.acknowledged_length,
                end: state.length,
            })
            .collect())
    }

    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Chunk>> {
        Ok(self.read_unsent_chunks(get_sent_length, max_bytes)?)
    }

    fn read_unacknowledged_redactions(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>> {
        Ok(self.read_unsent_redactions(get_sent_length)?)
    }

    fn commit_progress(&mut self, progress: Progress) -> Result<u64> {
        let mut batch = Batch::default();
        for download in progress.downloads {
            batch.chunks.push(download.payload.into_chunk().0);
            for (DeltaRange { actor, start, end }, uploader) in download.uploaders {
                batch.uploads.push(Upload {
                    actor,
                    sequences: start..end,
                    uploader,
                    restorer: None,
                });
            }
        }
        for (actor, length) in progress.acknowledged {
            batch
                .acknowledged
                .extend(length.checked_sub(1).map(|last| DeltaId::new(actor, last)));
        }
        self.commit_with_state(batch, |state| {
            state
                .merge(&progress.state)
                .then_some(())
                .ok_or(client::StoreError::Stale)
        })
    }

    fn reset_progress(&mut self) -> Result<()> {
        let batch = Batch {
            should_reset_acknowledgements: true,
            ..Batch::default()
        };
        self.commit_with_state(batch, |state| {
            state.reset();
            Ok(())
        })?;
        Ok(())
    }

    fn contains_blob(&mut self, id: &BlobId) -> Result<bool> {
        Ok(self.has_blob(*id)?)
    }

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>> {
        Ok(Store::read_blob(self, *id)?)
    }

    fn has_blobs(&mut self) -> Result<bool> {
        Ok(Store::has_blobs(self)?)
    }

    fn erase_blobs(&mut self, ids: &[BlobId]) -> Result<()> {
        let mut batch = Batch::default();
        for &id in ids {
            if self.has_blob(id)? && !self.is_blob_redacted(id)? {
                batch.erased_blobs.push(id);
            }
        }
        self.commit_unsynced(batch)?;
        Ok(())
    }

    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<()> {
        let mut batch = Batch::default();
        for (id, content) in blobs {
            match content {
                Some(content) => batch.blobs.push((id, content)),
                None => batch.redacted_blobs.push(id),
            }
        }
        self.commit_unsynced(batch)?;
        Ok(())
    }
}
