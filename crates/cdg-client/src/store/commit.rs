//! The store's only write: an atomic batch of chunks, blobs, acknowledgements and metadata.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Chunk, limits};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use super::data_files::{DataWriter, Payload};
use super::error::{Result, StoreError};
use super::items::Item;
use super::outline::ChunkOutline;
use super::plan::ChunkPlan;
use super::state::{Edit, State};
use super::users::Upload;
use super::{RequestKey, Store};

/// Changes that commit atomically, in the order of the fields.
#[derive(Clone, Default)]
pub struct Batch {
    /// Preconditions: the batch fails unless each key has this value, where `None` means absent.
    pub expected_metadata: Vec<(String, Option<Vec<u8>>)>,
    /// A value for [`Store::read_request`]. The batch fails if the key has one.
    pub request: Option<(RequestKey, Bytes)>,
    /// Marks every stored delta as unacknowledged, because the host has lost history.
    pub should_reset_acknowledgements: bool,
    /// Keeps the text that `chunks` have for a part of a pending chunk, because a restore may have lost the rest.
    pub should_divide_pending_chunks: bool,
    /// The caller has computed or checked each ID. Known and redacted blobs are skipped. A shared blob
    /// store keeps them even if the batch fails.
    pub blobs: Vec<(BlobId, Bytes)>,
    /// Blobs that were redacted on the server before they could be downloaded.
    pub redacted_blobs: Vec<BlobId>,
    /// Blobs, and ranges of blobs, that another thread has redacted.
    pub erased_blobs: Vec<BlobId>,
    pub erased_blob_ranges: Vec<BlobRange>,
    /// Known deltas are skipped, and a missing dependency fails the batch. A chunk may lack its
    /// transcript. Complete chunks replace each stored one that lacks it, if they have all its deltas.
    pub chunks: Vec<Chunk>,
    /// Transcript parts, each after any delta of its chunk. One that fits no pending chunk is skipped.
    pub transcripts: Vec<(DeltaId, Bytes)>,
    /// Acknowledges each of these deltas, and the earlier ones of its actor.
    pub acknowledged: Vec<DeltaId>,
    /// The downloaded ranges, in log order. Each extends its actor's acknowledged prefix, up to
    /// the first stored delta that is not known to equal the one in `chunks`.
    pub uploads: Vec<Upload>,
    /// Keys with their new values; `None` deletes the key.
    pub metadata: Vec<(String, Option<Vec<u8>>)>,
}

/// A precondition of all commits through a handle: the metadata `key` has `value`.
pub struct Fence {
    pub key: String,
    pub value: Option<Vec<u8>>,
}

/// What a commit added.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub new_delta_count: u64,
}

/// A validated batch. Its decoding and its data file serve any number of attempts to commit it.
pub(crate) struct PreparedBatch<'a> {
    store: &'a Store,
    /// Its chunks have moved to `outlines`.
    batch: Batch,
    pub(super) outlines: Vec<ChunkOutline>,
    payloads: Option<Payloads<'a>>,
}

/// The new payloads of a batch.
struct Payloads<'a> {
    plan: ChunkPlan,
    blobs: Vec<Item>,
    tombstones: Vec<BlobId>,
    writer: DataWriter<'a>,
}

impl Store {
    /// Makes the commits through this handle and its later clones depend on `fence`, until that is dropped.
    pub fn set_fence(&mut self, fence: &Arc<Fence>) {
        self.fence = Arc::downgrade(fence);
    }

    /// Applies `batch` atomically and returns after its fsync.
    pub fn commit(&self, batch: Batch) -> Result<Commit> {
        let commit = self.commit_unsynced(batch)?;
        self.flush()?;
        Ok(commit)
    }

    /// Applies `batch` atomically. It is visible at once and survives the death of the process,
    /// but survives power loss only after [`Store::flush`]. After an error nothing has changed.
    pub fn commit_unsynced(&self, batch: Batch) -> Result<Commit> {
        self.prepare_batch(batch)?.commit(None)
    }

    pub(crate) fn prepare_batch(&self, mut batch: Batch) -> Result<PreparedBatch<'_>> {
        let mut blob_sizes = batch.blobs.iter().map(|(_, content)| content.len());
        if let Some(byte_count) = blob_sizes.find(|&size| size > limits::MAX_BLOB_BYTES) {
            return Err(StoreError::BlobTooLarge(byte_count));
        }
        batch.blobs.sort_unstable_by_key(|(id, _)| id.0);
        batch.blobs.dedup_by_key(|(id, _)| *id);
        self.replace_with_originals(&batch.blobs)?;
        let outlines: Result<_, _> = batch.chunks.drain(..).map(ChunkOutline::decode).collect();
        let outlines = outlines.map_err(StoreError::InvalidChunk)?;
        if let (Some(blob_store), false) = (&self.shared.blob_store, batch.blobs.is_empty()) {
            let redactions = self.lock_state()?.redactions.clone();
            let blobs = (batch.blobs.drain(..))
                .filter_map(|(id, content)| Some((id, redactions.redact_blob(id, content)?)));
            blob_store.commit(Batch {
                blobs: blobs.collect(),
                ..Batch::default()
            })?;
        }
        Ok(PreparedBatch {
            store: self,
            batch,
            outlines,
            payloads: None,
        })
    }
}

impl<'a> PreparedBatch<'a> {
    /// Commits the batch as [`Store::commit_unsynced`] does. If the store does not have
    /// `expected_delta_count` deltas, the error is [`StoreError::Outdated`].
    pub fn commit(&mut self, expected_delta_count: Option<u64>) -> Result<Commit> {
        let store = self.store;
        (store.shared.log).retry_read(|| self.commit_with_current_files(expected_delta_count))
    }

    /// Replaces the metadata of the batch by a compare-and-swap of `key`.
    pub(super) fn swap_metadata(&mut self, key: &str, expected: Option<Vec<u8>>, value: Vec<u8>) {
        self.batch.expected_metadata = vec![(key.into(), expected)];
        self.batch.metadata = vec![(key.into(), Some(value))];
    }

    fn commit_with_current_files(&mut self, expected_delta_count: Option<u64>) -> Result<Commit> {
        let store = self.store;
        loop {
            let payloads = match self.payloads.take() {
                Some(payloads) => payloads,
                None => self.write_payloads()?,
            };
            let result = store.shared.log.commit(|state, _| {
                if expected_delta_count.is_some_and(|count| count != state.actors.delta_count) {
                    return Err(StoreError::Outdated);
                }
                self.check_preconditions(state)?;
                Ok(self.list_edits(state, &payloads))
            });
            let appended = match result {
                Ok(Some(appended)) => appended,
                Ok(None) => continue,
                Err(error) if error.may_follow_commit() => {
                    // If no commit refers to the file, the next seal removes it.
                    payloads.writer.mark_referenced();
                    return Err(error);
                }
                Err(error) => {
                    self.payloads = Some(payloads);
                    return Err(error);
                }
            };
            let Payloads { plan, writer, .. } = payloads;
            writer.mark_referenced();
            let commit = Commit {
                new_delta_count: plan.count_new_deltas(),
            };
            store.shared.listeners.notify(&commit);
            if plan.has_redactions()
                || !self.batch.erased_blobs.is_empty()
                || !self.batch.erased_blob_ranges.is_empty()
            {
                store.try_finish_erasure();
            } else if appended.is_seal_due
                && let Err(error) = store.seal()
            {
                tracing::debug!(%error, "failed to seal the log");
            }
            return Ok(commit);
        }
    }

    fn write_payloads(&self) -> Result<Payloads<'a>> {
        let store = self.store;
        let mut plan = ChunkPlan::new(
            store,
            &self.outlines,
            &self.batch.transcripts,
            self.batch.should_divide_pending_chunks,
        )?;
        let (mut blobs, mut tombstones) = (Vec::new(), Vec::new());
        for (id, content) in &self.batch.blobs {
            if !store.has_blob(*id)? {
                let content = plan.redactions.redact_blob(*id, content.clone());
                blobs.extend(content.map(|content| (id.0, Payload::Inline(content))));
            }
        }
        for &id in &self.batch.redacted_blobs {
            if !store.has_blob(id)? && blobs.binary_search_by_key(&id.0, |blob| blob.0).is_err() {
                tombstones.push(id);
            }
        }
        let files_parts = Vec::from_iter(
            plan.new_entries
                .iter()
                .map(|entry| entry.files_part.clone()),
        );
        let recent_chunks = &store.shared.recent_chunks;
        let is_recent = !self.batch.uploads.is_empty()
            && blobs.is_empty()
            && recent_chunks.accepts_commit(files_parts.iter().map(Payload::get_length).sum());
        let replacements = plan
            .replacements
            .values_mut()
            .flat_map(|(_, entries)| entries);
        let payloads: Vec<_> = (plan.new_entries.iter_mut().chain(replacements))
            .flat_map(|entry| entry.list_payloads_mut())
            .chain(blobs.iter_mut().map(|(_, payload)| payload))
            .filter(|payload| matches!(payload, Payload::Inline(_)))
            .collect();
        let byte_count: usize = payloads.iter().map(|payload| payload.get_length()).sum();
        let count_redactions = || Ok(store.shared.log.lock_state()?.redactions.get_count());
        let mut writer = store
            .shared
            .files
            .create_writer(plan.redactions.get_count(), count_redactions);
        // Few transcripts are ever read.
        let has_data_file = byte_count >= store.shared.tuning.min_data_file_bytes;
        if has_data_file && (is_recent || !self.batch.transcripts.is_empty()) {
            writer.bypass_page_cache(byte_count);
        }
        for payload in payloads {
            if has_data_file {
                writer.move_payload(payload)?;
            } else if let Payload::Inline(bytes) = payload {
                // The state must not keep a larger buffer alive.
                *bytes = Bytes::copy_from_slice(bytes);
            }
        }
        writer.sync()?;
        for (entry, files_part) in plan
            .new_entries
            .iter()
            .zip(files_parts)
            .filter(|_| is_recent)
        {
            if let (Some(extent), Payload::Inline(bytes)) =
                (entry.files_part.get_extent(), files_part)
            {
                let chunk = Chunk::from_stored_bytes(bytes).map_err(StoreError::InvalidChunk)?;
                recent_chunks.insert_chunk(extent, chunk, entry.is_pending());
            }
        }
        Ok(Payloads {
            plan,
            blobs,
            tombstones,
            writer,
        })
    }

    fn check_preconditions(&self, state: &State) -> Result<()> {
        if let Some(fence) = self.store.fence.upgrade()
            && state.metadata.get(&fence.key).map(|value| &value[..]) != fence.value.as_deref()
        {
            return Err(StoreError::Fenced);
        }
        for (key, expected) in &self.batch.expected_metadata {
            if state.metadata.get(key).map(|value| &value[..]) != expected.as_deref() {
                return Err(StoreError::MetadataChanged(key.clone()));
            }
        }
        if let Some((key, _)) = &self.batch.request
            && (state.items.find_payload(&self.store.shared.files, &key.0)?).is_some()
        {
            return Err(StoreError::RequestExists);
        }
        Ok(())
    }

    /// Returns `None` if `payloads` no longer fit `state`.
    fn list_edits(&self, state: &State, payloads: &Payloads) -> Option<Vec<Edit>> {
        let batch = &self.batch;
        let mut edits = payloads.plan.list_edits(state)?;
        if batch.should_reset_acknowledgements {
            edits.push(Edit::ResetAcknowledgements);
        }
        let mut items = payloads.blobs.clone();
        items.extend((batch.request.clone()).map(|(key, value)| (key.0, Payload::Inline(value))));
        if !items.is_empty() {
            edits.push(Edit::AddItems(items));
        }
        if !payloads.tombstones.is_empty() {
            edits.push(Edit::AddTombstones(payloads.tombstones.clone()));
        }
        let targets =
            (state.redactions).select_new_targets(&batch.erased_blobs, &batch.erased_blob_ranges);
        edits.extend(targets.map(|targets| Edit::Redact(None, targets)));
        let lengths = self.list_acknowledged_lengths(state, &payloads.plan);
        if !lengths.is_empty() {
            edits.push(Edit::Acknowledge(lengths));
        }
        let user_ranges = state.users.list_changed_ranges(&batch.uploads);
        edits.extend(user_ranges.map(|(users, ranges)| Edit::SetUsers(users, ranges)));
        let is_unchanged = |(key, value): &(String, Option<Vec<u8>>)| {
            state.metadata.get(key).map(|stored| &stored[..]) == value.as_deref()
        };
        if !batch.metadata.iter().all(is_unchanged) {
            let metadata = batch.metadata.iter().cloned();
            edits.extend(
                metadata.map(|(key, value)| Edit::SetMetadata(key, value.map(Bytes::from))),
            );
        }
        Some(edits)
    }

    /// Lists the acknowledged lengths that the batch raises.
    fn list_acknowledged_lengths(&self, state: &State, plan: &ChunkPlan) -> Vec<(ActorId, u32)> {
        let get_stored_length = |actor| match self.batch.should_reset_acknowledgements {
            true => 0,
            false => state.actors.get_state(actor).acknowledged_length,
        };
        let acknowledged =
            (self.batch.acknowledged.iter()).map(|id| (id.actor, 0..id.sequence.saturating_add(1)));
        let downloaded = self.batch.uploads.iter().map(|upload| {
            let limit = plan.first_differences.get(&upload.actor);
            let end = upload.sequences.end.min(limit.copied().unwrap_or(u32::MAX));
            (upload.actor, upload.sequences.start..end)
        });
        let mut lengths = FxHashMap::default();
        for (actor, sequences) in acknowledged.chain(downloaded) {
            let length = lengths.get(&actor).copied();
            if sequences.contains(&length.unwrap_or_else(|| get_stored_length(actor))) {
                lengths.insert(actor, sequences.end);
            }
        }
        lengths.into_iter().collect()
    }
}
