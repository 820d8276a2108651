//! The store as the durable state of the sync state machine.
//!
//! Progress is not fsynced. A power loss can only drop the latest commits as a whole, cursor
//! included, and the next sync then repeats them.
//!
//! A save is fsynced before it is uploaded. Otherwise the host could return its deltas after a power
//! loss, without the request ID or the metadata that keeps the writer from saving them again.

use bytes::Bytes;
use cdg_core::ErrorKind;
use cdg_delta::{BlobId, BlobRange, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::{Payload, PendingTranscript, Progress, ReplicaStore, SyncState};
use cdg_wire::{ClusterId, DeltaRange, RunSummary, UploaderRecord};

use super::chunks::report_corrupt_chunk;
use super::commit::PreparedBatch;
use super::disk::remove_if_shared;
use super::outline::ChunkOutline;
use super::{Batch, LeaseKind, Store, StoreError, Upload};

pub(super) const STATE_KEY: &str = "sync/state";
/// In a repository's blob store: the state of its threads that have never synced. It names the
/// repository's cluster, so that they refuse any other.
const INITIAL_STATE_KEY: &str = "sync/initial_state";

/// Exists once the store has cleared its download cursor to learn missing uploaders.
const UPLOADER_REQUEST_KEY: &str = "sync/uploaders_requested";

/// Each of these keys ends with the ID of a removed fingerprint, which is also its value.
const REMOVAL_KEY_PREFIX: &str = "removed_fingerprint/";

/// A [`NameCheckId`], from a reset until the host is known to hold this thread under its name.
const UNCONFIRMED_NAME_KEY: &str = "sync/unconfirmed_name";

/// Identifies the reset after which a store's name must be checked.
#[derive(Clone, PartialEq)]
pub struct NameCheckId(Vec<u8>);

pub(super) const PARTIAL_DOWNLOAD_FILE: &str = "partial-download";
pub(super) const PARTIAL_UPLOAD_FILE: &str = "partial-upload";

type Result<T> = std::result::Result<T, cdg_sync::StoreError>;

impl From<StoreError> for cdg_sync::StoreError {
    fn from(error: StoreError) -> Self {
        match error.get_kind() {
            ErrorKind::Corrupt | ErrorKind::InvalidArgument => Self::Corrupt(error.to_string()),
            _ => Self::Storage(error.to_string()),
        }
    }
}

impl Store {
    /// Reads the headers of the runs that name a blob.
    pub(super) fn read_blob_headers(&self) -> super::error::Result<Vec<RunHeader>> {
        self.shared.log.retry_read(|| {
            let (entries, mut headers) = (self.lock_state()?.chunks.clone(), Vec::new());
            for entry in entries {
                let summary = RunSummary::from_chunk(&entry.read_chunk(&self.shared.files, false)?)
                    .map_err(|error| report_corrupt_chunk(&entry, error))?;
                headers.extend(summary.blob_headers);
                headers.extend(summary.redactions.into_iter().map(|run| run.header));
            }
            Ok(headers)
        })
    }

    /// Writes the file `name`. Removes it if that fails, or if `bytes` is `None`.
    fn replace_cache_file(&self, name: &str, bytes: Option<&[u8]>) {
        let path = self.get_directory().join(name);
        let write_file =
            |bytes| remove_if_shared(&path).and_then(|()| std::fs::write(&path, bytes));
        if bytes.is_none_or(|bytes| write_file(bytes).is_err()) {
            std::fs::remove_file(path).ok();
        }
    }

    /// Commits `batch` together with the sync state as `update` changes it, and returns the number
    /// of new deltas. Starts again when another process changes the state in between.
    fn commit_with_state(
        &self,
        mut batch: PreparedBatch,
        update: impl Fn(&mut SyncState) -> Result<()>,
    ) -> Result<u64> {
        self.wait_for_write_lease();
        loop {
            let stored = self.get_metadata(STATE_KEY)?;
            let mut state = decode_state(stored.as_deref())?;
            update(&mut state)?;
            batch.swap_metadata(STATE_KEY, stored, state.to_bytes());
            match batch.commit(None) {
                Err(StoreError::MetadataChanged(_)) => {}
                result => {
                    let new_delta_count = result?.new_delta_count;
                    self.update_initial_state(&state)?;
                    return Ok(new_delta_count);
                }
            }
        }
    }

    fn commit_with_cleared_downloads(&self, batch: Batch) -> Result<()> {
        self.commit_with_state(self.prepare_batch(batch)?, |state| {
            state.clear_downloads();
            Ok(())
        })?;
        Ok(())
    }

    /// Format 1 recorded no uploader for the store's own uploads, and only the log names it. Makes the
    /// next sync download the log again, once, if a delta before the cursor lacks its uploader.
    fn request_missing_uploaders(&self) -> Result<()> {
        let downloaded_count = self.read_own_state()?.get_downloaded_count();
        if self.lock_state()?.users.count_deltas() >= downloaded_count
            || self.get_metadata(UPLOADER_REQUEST_KEY)?.is_some()
        {
            return Ok(());
        }
        self.commit_with_cleared_downloads(Batch {
            metadata: vec![(UPLOADER_REQUEST_KEY.into(), Some(vec![1]))],
            ..Batch::default()
        })
    }

    fn read_own_state(&self) -> super::error::Result<SyncState> {
        let state = self
            .get_metadata(STATE_KEY)?
            .map(|bytes| SyncState::from_bytes(&bytes));
        let state = state.unwrap_or(Ok(SyncState::default()));
        state.map_err(|error| StoreError::new_corrupt("sync state", error))
    }

    /// Returns whether the store has synced in format 1 and not since, and so lacks its cluster's ID.
    pub fn awaits_cluster_id(&self) -> super::error::Result<bool> {
        Ok(self.read_own_state()?.is_from_format_1())
    }

    /// Returns whether the store may have the only copy of a delta, a blob or message text.
    pub fn has_unconfirmed_data(&self) -> super::error::Result<bool> {
        Ok(self.get_counts()?.unacknowledged_count > 0
            || self.read_own_state()?.has_unoffered_content())
    }

    /// Binds the unsynced threads that share this store's blobs to its cluster. Format 2 did not.
    pub fn share_cluster(&self) -> super::error::Result<()> {
        self.update_initial_state(&self.read_own_state()?)
    }

    /// Returns a handle whose sync stops when the cluster has lost the store's log, because an unrelated
    /// thread may have taken the name. It continues after [`Self::confirm_name`].
    pub fn with_name_check(mut self) -> Self {
        self.checks_name = true;
        self
    }

    /// Returns a handle that may sync, because the host had no thread of this name during `check`. Its
    /// first acknowledgement confirms the name. A download before that stops the sync.
    pub fn with_free_name(mut self, check: NameCheckId) -> Self {
        self.free_name_check = Some(check);
        self
    }

    pub fn get_pending_name_check(&self) -> super::error::Result<Option<NameCheckId>> {
        Ok(self.get_metadata(UNCONFIRMED_NAME_KEY)?.map(NameCheckId))
    }

    pub fn confirm_name(&self) -> super::error::Result<()> {
        self.set_metadata_unsynced(UNCONFIRMED_NAME_KEY, None)
    }

    /// Returns the thread name that another handle has given the store, if it differs.
    fn find_new_name(&self) -> super::error::Result<Option<String>> {
        let state = self.lock_state()?;
        let name = state.identity.as_ref().map(|identity| &identity.thread);
        Ok(name.filter(|name| *name != self.get_thread()).cloned())
    }

    /// Fails unless this handle may sync under its thread name.
    fn check_name(&mut self) -> Result<()> {
        // In this order, because a rename precedes the removal of the pending check.
        let is_unchecked = |check| self.checks_name && Some(check) != self.free_name_check;
        let is_due =
            self.get_pending_name_check()?.is_some_and(is_unchecked) || self.is_name_check_due;
        match (self.find_new_name()?, self.name_resolver.clone()) {
            (None, _) if !is_due => Ok(()),
            (_, None) => Err(cdg_sync::StoreError::UnconfirmedName),
            (Some(new_name), _) => Err(self.create_rename_error(&new_name)),
            (None, Some(resolver)) => self.poll_name_check(resolver),
        }
    }

    fn set_metadata_unsynced(&self, key: &str, value: Option<Vec<u8>>) -> super::error::Result<()> {
        let batch = Batch {
            metadata: vec![(key.into(), value)],
            ..Batch::default()
        };
        self.commit_unsynced(batch).map(drop)
    }

    fn update_initial_state(&self, state: &SyncState) -> super::error::Result<()> {
        if let Some(blob_store) = &self.shared.blob_store
            && let Some(bytes) = state.create_initial_state().map(|state| state.to_bytes())
            && blob_store.get_metadata(INITIAL_STATE_KEY)?.as_deref() != Some(&bytes)
        {
            blob_store.set_metadata_unsynced(INITIAL_STATE_KEY, Some(bytes))?;
        }
        Ok(())
    }
}

fn decode_state(bytes: Option<&[u8]>) -> Result<SyncState> {
    let state = bytes.map_or_else(|| Ok(SyncState::default()), SyncState::from_bytes);
    Ok(state.map_err(|error| StoreError::new_corrupt("sync state", error))?)
}

impl ReplicaStore for Store {
    fn get_sync_state(&mut self) -> Result<SyncState> {
        if let Err(error) = self.request_missing_uploaders() {
            // A store on a full or read-only disk must still upload.
            tracing::debug!(%error, "failed to clear the download cursor");
        }
        let stored = match (self.get_metadata(STATE_KEY)?, &self.shared.blob_store) {
            (None, Some(blob_store)) => blob_store.get_metadata(INITIAL_STATE_KEY)?,
            (stored, _) => stored,
        };
        // In this order, because a reset follows the creation of the pending check.
        self.check_name()?;
        decode_state(stored.as_deref())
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
    ) -> Result<Vec<Payload>> {
        let chunks = self.read_unsent_chunks(get_sent_length, max_bytes)?;
        if !chunks.is_empty() {
            self.shared.log.flush_saves()?;
        }
        Ok(chunks.into_iter().map(Payload::Chunk).collect())
    }

    fn read_unacknowledged_redactions(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>> {
        let runs = self.read_unsent_redactions(get_sent_length)?;
        if !runs.is_empty() {
            self.shared.log.flush_saves()?;
        }
        Ok(runs)
    }

    fn read_payload(&mut self, id: DeltaId) -> Result<Option<Payload>> {
        match self.find_chunk(id, true) {
            Err(StoreError::UnknownDelta(_)) => Ok(None),
            chunk => Ok(Some(Payload::Chunk(chunk?))),
        }
    }

    fn list_uploaders(&mut self, range: DeltaRange) -> Result<Vec<(DeltaRange, UploaderRecord)>> {
        let state = self.lock_state()?;
        let spans = state.users.list_spans(range.into());
        let records = spans.map(|(range, users)| {
            let (user, restored_by) = (users.uploader.clone(), users.restorer.clone());
            (range.into(), UploaderRecord { user, restored_by })
        });
        Ok(records.collect())
    }

    fn list_pending_transcripts(&mut self) -> Result<Vec<PendingTranscript>> {
        Ok(Store::list_pending_transcripts(self)?)
    }

    fn acquire_download_lease(&mut self) -> bool {
        self.download_lease.take_if(|lease| !lease.renew());
        if self.download_lease.is_none() {
            // Without a lease file, downloading twice is better than not at all.
            let Ok(lease) = self.try_acquire_lease(LeaseKind::Download) else {
                return true;
            };
            self.download_lease = lease.map(Into::into);
        }
        self.download_lease.is_some()
    }

    fn mark_download_progress(&mut self) {
        self.download_lease
            .iter()
            .for_each(|lease| lease.mark_progress());
    }

    fn has_download_progress(&mut self) -> bool {
        self.has_lease_progress(LeaseKind::Download)
    }

    fn release_download_lease(&mut self) {
        self.download_lease = None;
    }

    fn commit_progress(&mut self, progress: &Progress) -> Result<u64> {
        if self.free_name_check.is_some() && self.get_pending_name_check()? == self.free_name_check
        {
            if progress.acknowledged.iter().any(|&(_, length)| length > 0) {
                self.confirm_name()?;
            } else if !progress.downloads.is_empty() {
                self.is_name_check_due = self.name_resolver.is_some();
                return Err(match self.is_name_check_due {
                    true => cdg_sync::StoreError::Stale,
                    false => cdg_sync::StoreError::UnconfirmedName,
                });
            }
        }
        let downloads = progress.downloads.iter();
        let uploaders = (progress.uploaders.iter())
            .chain(downloads.clone().flat_map(|download| &download.uploaders));
        let uploads = uploaders.map(|(range, record)| Upload {
            actor: range.actor,
            sequences: range.start..range.end,
            uploader: record.user.clone(),
            restorer: record.restored_by.clone(),
        });
        let mut batch = Batch {
            transcripts: progress.transcripts.clone(),
            should_divide_pending_chunks: progress.state.get_log_timeline() != 0,
            uploads: uploads.collect(),
            ..Batch::default()
        };
        for &(actor, length) in &progress.acknowledged {
            batch
                .acknowledged
                .extend(length.checked_sub(1).map(|last| DeltaId::new(actor, last)));
        }
        let mut batch = self.prepare_batch(batch)?;
        batch.outlines = Vec::from_iter(downloads.map(|download| {
            ChunkOutline::new(download.payload.to_chunk(), download.summary.clone())
        }));
        self.commit_with_state(batch, |state| {
            state
                .merge(&progress.state)
                .then_some(())
                .ok_or(cdg_sync::StoreError::Stale)
        })
    }

    fn reset_progress(&mut self, cluster: ClusterId) -> Result<()> {
        // The computed cursor of format 1 can fail to match although nothing is lost.
        if self.checks_name && !self.awaits_cluster_id()? {
            let check_id = rand::random::<[u8; 16]>().to_vec();
            self.set_metadata_unsynced(UNCONFIRMED_NAME_KEY, Some(check_id))?;
        }
        let batch = Batch {
            should_reset_acknowledgements: true,
            ..Batch::default()
        };
        self.commit_with_state(self.prepare_batch(batch)?, |state| {
            state.reset(cluster);
            Ok(())
        })?;
        Ok(())
    }

    fn clear_downloads(&mut self) -> Result<()> {
        self.commit_with_cleared_downloads(Batch::default())
    }

    fn list_blob_headers(&mut self) -> Result<Vec<RunHeader>> {
        Ok(self.read_blob_headers()?)
    }

    fn replace_partial_download(&mut self, bytes: Option<&[u8]>) {
        self.replace_cache_file(PARTIAL_DOWNLOAD_FILE, bytes);
    }

    fn replace_partial_upload(&mut self, bytes: Option<&[u8]>) {
        self.replace_cache_file(PARTIAL_UPLOAD_FILE, bytes);
    }

    fn read_partial_upload(&mut self) -> Option<Vec<u8>> {
        std::fs::read(self.get_directory().join(PARTIAL_UPLOAD_FILE)).ok()
    }

    fn read_partial_download(&mut self) -> Option<Bytes> {
        cdg_buffer::read_file(&self.get_directory().join(PARTIAL_DOWNLOAD_FILE)).ok()
    }

    fn contains_blob(&mut self, id: &BlobId) -> Result<bool> {
        Ok(self.has_blob(*id)?)
    }

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>> {
        Ok(Store::read_blob(self, *id)?)
    }

    fn finish_erasure(&mut self) -> Result<()> {
        Ok(Store::finish_erasure(self)?)
    }

    fn has_blobs(&mut self) -> Result<bool> {
        Ok(Store::has_blobs(self)?)
    }

    fn list_blob_ranges(&mut self, id: &BlobId) -> Result<Vec<BlobRange>> {
        Ok(Store::list_blob_ranges(self, *id)?)
    }

    fn list_foreign_erasures(&mut self) -> Result<(Vec<BlobId>, Vec<BlobRange>)> {
        // A blob store from 0.3 may be shared with another project, so its erasures do not count.
        let state = self.lock_state()?;
        let mut targets = state.redactions.list_blob_targets();
        (targets.blobs).retain(|blob| !state.redactions.named_blobs.contains(blob));
        (targets.blob_ranges).retain(|range| !state.redactions.named_blob_ranges.contains(range));
        Ok((targets.blobs, targets.blob_ranges))
    }

    fn list_removal_ids(&mut self) -> Result<Option<Vec<BlobId>>> {
        let entries = self.list_metadata(REMOVAL_KEY_PREFIX)?;
        let ids = entries.iter().filter_map(|(_, value)| value.first_chunk());
        Ok(Some(ids.copied().map(BlobId).collect()))
    }

    fn save_removal_ids(&mut self, ids: &[BlobId]) -> Result<()> {
        let mut batch = Batch::default();
        for id in ids {
            let key = format!("{REMOVAL_KEY_PREFIX}{id}");
            if self.get_metadata(&key)?.is_none() {
                batch.metadata.push((key, Some(id.0.to_vec())));
            }
        }
        if !batch.metadata.is_empty() {
            self.commit_unsynced(batch)?;
        }
        Ok(())
    }

    fn erase_blobs(&mut self, ids: &[BlobId], ranges: &[BlobRange]) -> Result<()> {
        let mut batch = Batch {
            erased_blob_ranges: ranges.to_vec(),
            ..Batch::default()
        };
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
        self.note_unverified_blobs(&batch.blobs)?;
        self.commit_unsynced(batch)?;
        Ok(())
    }

    fn list_unverified_blobs(&mut self) -> Result<Vec<BlobId>> {
        Ok(Vec::from_iter(self.read_unverified_blobs()?))
    }

    fn replace_unverified_blob(&mut self, id: BlobId, content: Bytes) -> Result<()> {
        Ok(self.replace_blob(id, &content)?)
    }
}
