//! The upload path: admission, validation and proposal.
//!
//! A session's uploads, pieces, digests and fills are *steps*. They run in order, and each gets one
//! reply in that order, because later ones may depend on earlier ones. A step that needs a job blocks
//! only its own session.

use std::mem;
use std::sync::Arc;

use cdg_delta::Chunk;
use cdg_wire::{
    AccessRole, BlobReceipt, DeltaRange, Refusal, ServerFrame, Upload, UploaderRecord, Uploaders,
    ValidUpload, count_deltas, list_blobs,
};

use super::catalog::CatalogRecord;
use super::commit::write_new_entry;
use super::completion::ConfirmedRead;
use super::entry::{Content, ENTRY_OVERHEAD_BYTES, StoredChunk};
use super::items::StagedItem;
use super::jobs::JobClass;
use super::keys::ThreadKey;
use super::log_reader::LogReader;
use super::pieces::ChunkSource;
use super::redaction_records::write_redaction_record;
use super::sessions::SessionContext;
use super::thread::Append;
use super::upload_state::{UploadProofs, UploadStep};
use super::{ConnectionId, Host, SessionKind, ThreadId};
use crate::store::WriteBatch;

pub(super) const OVERLOAD_RETRY_DELAY_MS: u32 = 100;

/// A valid upload on its way into the log.
pub(super) struct Candidate {
    pub upload: ValidUpload,
    /// The stored pieces that hold exactly `upload`'s chunk.
    pub item: Option<StagedItem>,
    /// Whether no delta of the client's upload has been removed as a duplicate.
    pub is_whole: bool,
    /// Whether the log's redactions have been applied to it.
    pub is_redacted: bool,
    former_uploaders: Vec<(DeltaRange, UploaderRecord)>,
    has_blob_receipt: bool,
}

impl Candidate {
    /// Returns the candidate of deltas that the host has created.
    pub fn new(upload: ValidUpload) -> Self {
        Self {
            upload,
            item: None,
            is_whole: true,
            is_redacted: false,
            former_uploaders: Vec::new(),
            has_blob_receipt: true,
        }
    }
}

impl Host {
    /// Returns whether a large write is admitted. The remaining capacity is for live edits.
    pub(super) fn has_bulk_capacity(&self) -> bool {
        self.accepts_new_data() && self.pending_bytes < self.config.max_pending_bytes / 4 * 3
    }

    fn accepts_new_data(&self) -> bool {
        self.overload_reason.or(self.upload_refusal).is_none()
    }

    pub(super) fn handle_upload(
        &mut self,
        connection: ConnectionId,
        upload: Upload,
    ) -> Result<(), Refusal> {
        let state = &mut self
            .get_session(connection, SessionKind::Host)?
            .session
            .upload;
        let proofs = mem::take(&mut state.next_proofs);
        self.admit_step(connection, UploadStep::Upload(upload, proofs))
    }

    /// Authorizes `step` and checks the node's capacity, before any work is spent on it.
    pub(super) fn admit_step(
        &mut self,
        connection: ConnectionId,
        step: UploadStep,
    ) -> Result<(), Refusal> {
        let (now_ms, max_pending_bytes) = (self.now_ms, self.config.max_pending_bytes);
        let has_memory = self.pending_bytes < max_pending_bytes;
        let shard = self
            .get_session(connection, SessionKind::Host)?
            .thread
            .shard;
        let has_capacity = match &step {
            UploadStep::Digest(_) => has_memory,
            UploadStep::Upload(Upload::Valid(upload), _)
                if !upload.summary.redactions.is_empty() =>
            {
                has_memory
            }
            UploadStep::Upload(Upload::Valid(upload), _) if upload.live_runs.is_some() => {
                has_memory && self.accepts_new_data() && self.has_disk_space(shard)
            }
            _ => self.has_bulk_capacity() && self.has_disk_space(shard),
        };
        let SessionContext {
            identity,
            session,
            thread,
            outbox,
            ..
        } = self.get_session(connection, SessionKind::Host)?;
        if !session.has_write_role && !matches!(step, UploadStep::Digest(_)) {
            identity.check_role(thread.name.get_project(), AccessRole::Write)?;
        }
        let state = &mut session.upload;
        if state.is_refused {
            return Ok(());
        }
        if !has_capacity || thread.pending_bytes >= max_pending_bytes / 2 {
            state.is_refused = true;
            outbox.metrics.refusal_count += 1;
            let frame = ServerFrame::UploadsRefused {
                accepted_count: state.accepted_count,
                delay_ms: OVERLOAD_RETRY_DELAY_MS,
            };
            outbox.send_frame(connection, frame);
            return Ok(());
        }
        let byte_count = step.get_memory_bytes();
        state.accepted_count += 1;
        thread.negotiation.renew_lease(connection, now_ms);
        if !matches!(step, UploadStep::Digest(_)) {
            outbox.metrics.upload_count += u64::from(matches!(step, UploadStep::Upload(..)));
            outbox.metrics.uploaded_bytes += (byte_count - ENTRY_OVERHEAD_BYTES) as u64;
        }
        state.queue.push_back(step);
        state.queued_bytes += byte_count;
        thread.pending_bytes += byte_count;
        self.pending_bytes += byte_count;
        self.run_queued_steps(connection)
    }

    fn run_queued_steps(&mut self, connection: ConnectionId) -> Result<(), Refusal> {
        while let Some(step) = self.pop_step(connection) {
            self.run_step(connection, step)?;
        }
        Ok(())
    }

    /// Ends the running step unless it is blocked, and returns the next one.
    fn pop_step(&mut self, connection: ConnectionId) -> Option<UploadStep> {
        let context = self.find_session(connection)?;
        let state = Some(&mut context.session.upload).filter(|state| !state.is_blocked)?;
        let step = state.queue.pop_front();
        let next_bytes = step.as_ref().map_or(0, UploadStep::get_memory_bytes);
        let byte_count = mem::replace(&mut state.running_bytes, next_bytes);
        state.queued_bytes -= byte_count;
        context.thread.pending_bytes -= byte_count;
        self.pending_bytes -= byte_count;
        step
    }

    fn run_step(&mut self, connection: ConnectionId, step: UploadStep) -> Result<(), Refusal> {
        match step {
            UploadStep::Upload(Upload::Valid(upload), proofs) => {
                self.accept_upload(connection, *upload, None, proofs)
            }
            UploadStep::Upload(upload, proofs) => self.validate_upload(connection, upload, proofs),
            UploadStep::Piece {
                hash,
                offset,
                bytes,
            } if bytes.is_empty() => self.wait_for_upload_slot(connection, move |host| {
                host.store_piece(connection, hash, offset as usize, bytes)
            }),
            UploadStep::Piece {
                hash,
                offset,
                bytes,
            } => self.store_piece(connection, hash, offset as usize, bytes),
            UploadStep::Fill { offset, upload } => self.start_fill(connection, offset, upload),
            UploadStep::Digest(digest) => self.check_digest(connection, digest),
        }
    }

    /// Makes the session's later steps wait for [`Self::resume_step`].
    pub(super) fn block_steps(
        &mut self,
        connection: ConnectionId,
    ) -> Result<SessionContext<'_>, Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        context.session.upload.is_blocked = true;
        Ok(context)
    }

    /// Continues the blocked step with `resume`. Unless that blocks again, the later steps follow.
    pub(super) fn resume_step(
        &mut self,
        connection: ConnectionId,
        resume: impl FnOnce(&mut Host) -> Result<(), Refusal>,
    ) {
        self.continue_session(connection, |host| {
            host.get_session(connection, SessionKind::Host)?
                .session
                .upload
                .is_blocked = false;
            resume(host)?;
            host.run_queued_steps(connection)
        });
    }

    /// Continues the running step with `resume` once jobs can read the thread's proposed writes.
    pub(super) fn wait_for_commit(
        &mut self,
        connection: ConnectionId,
        resume: impl FnOnce(&mut Host) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        if self
            .get_session(connection, SessionKind::Host)?
            .thread
            .pending
            .is_empty()
        {
            return resume(self);
        }
        let id = self.block_steps(connection)?.session.thread;
        self.run_after_commit(id, move |host| host.resume_step(connection, resume));
        Ok(())
    }

    /// Continues the running step with the result of a job.
    pub(super) fn wait_for_job<T: Send + 'static>(
        &mut self,
        connection: ConnectionId,
        class: JobClass,
        run: impl FnOnce(&mut LogReader<'_>) -> T + Send + 'static,
        resume: impl FnOnce(&mut Host, T) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        let id = self.block_steps(connection)?.session.thread;
        self.spawn_log_job(id, class, run, move |host, result| {
            host.resume_step(connection, |host| resume(host, result));
        });
        Ok(())
    }

    /// Drops the running step and all later ones. `create_frame` gets the number of earlier steps.
    pub(super) fn refuse_step(
        &mut self,
        connection: ConnectionId,
        create_frame: fn(u64) -> ServerFrame,
    ) -> Result<(), Refusal> {
        let dropped_count = std::iter::from_fn(|| self.pop_step(connection)).count() as u64 + 1;
        let context = self.get_session(connection, SessionKind::Host)?;
        let state = &mut context.session.upload;
        (state.accepted_count, state.is_refused) = (state.accepted_count - dropped_count, true);
        context
            .outbox
            .send_frame(connection, create_frame(state.accepted_count));
        Ok(())
    }

    /// Refuses the running step so that the client offers its deltas again at once.
    pub(super) fn restart_negotiation(&mut self, connection: ConnectionId) -> Result<(), Refusal> {
        self.refuse_step(connection, |accepted_count| ServerFrame::UploadsRefused {
            accepted_count,
            delay_ms: 0,
        })
    }

    /// Acknowledges the running step after the pending writes, which may hold its deltas.
    pub(super) fn acknowledge_step(&mut self, connection: ConnectionId) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        let frame = ServerFrame::Acknowledged {
            cursor: context.thread.index.end,
            is_appended: false,
        };
        self.send_after_commit(connection, frame)
    }

    pub(super) fn send_after_commit(
        &mut self,
        connection: ConnectionId,
        frame: ServerFrame,
    ) -> Result<(), Refusal> {
        let id = self
            .get_session(connection, SessionKind::Host)?
            .session
            .thread;
        self.run_after_commit(id, move |host| {
            if host.connections.contains_key(&connection) {
                host.outbox.send_frame(connection, frame);
            }
        });
        Ok(())
    }

    /// Passes `resume` the chunk of `upload`, in a form that a job can read.
    pub(super) fn resolve_upload(
        &mut self,
        connection: ConnectionId,
        upload: Upload,
        resume: impl FnOnce(&mut Host, ChunkSource) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        let hash = match upload {
            Upload::Runs(runs) => return resume(self, ChunkSource::Inline(Chunk::encode(&runs))),
            Upload::Chunk(chunk) => return resume(self, ChunkSource::Inline(chunk)),
            Upload::Valid(upload) => return resume(self, ChunkSource::Inline(upload.chunk)),
            Upload::Pieces(hash) => hash,
        };
        self.release_upload_slot(connection);
        let Some(item) = self
            .get_session(connection, SessionKind::Host)?
            .thread
            .items
            .find_item(hash)
        else {
            return self.restart_negotiation(connection);
        };
        self.wait_for_commit(connection, move |host| {
            resume(host, ChunkSource::Staged(item))
        })
    }

    fn validate_upload(
        &mut self,
        connection: ConnectionId,
        upload: Upload,
        proofs: UploadProofs,
    ) -> Result<(), Refusal> {
        self.resolve_upload(connection, upload, move |host, source| {
            let (class, item) = (source.get_job_class(), source.get_item());
            let run = move |log: &mut LogReader<'_>| -> Result<_, Refusal> {
                Ok(source
                    .read_chunk(log)?
                    .map(ValidUpload::from_chunk)
                    .transpose()?)
            };
            host.wait_for_job(connection, class, run, move |host, result| match result {
                Ok(Some(upload)) => host.accept_upload(connection, upload, item, proofs),
                result => {
                    host.discard_item(connection, item)?;
                    result.and_then(|_| host.restart_negotiation(connection))
                }
            })
        })
    }

    fn accept_upload(
        &mut self,
        connection: ConnectionId,
        upload: ValidUpload,
        item: Option<StagedItem>,
        proofs: UploadProofs,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        let mut former_uploaders = proofs.former_uploaders.list_records(&upload.summary.ranges);
        for (_, record) in &mut former_uploaders {
            *record = record.to_restored(&context.identity.user);
        }
        let (key, project) = (
            &context.config.receipt_keys,
            context.thread.name.get_project(),
        );
        let blobs = list_blobs(&upload.summary);
        let receipts = blobs
            .iter()
            .map(|&(kind, id)| BlobReceipt::compute(key, project, kind, id));
        let candidate = Candidate {
            has_blob_receipt: blobs.is_empty()
                || proofs.blob_receipt.has_equal_code(receipts.collect()),
            item,
            former_uploaders,
            ..Candidate::new(upload)
        };
        self.submit_candidate(connection, candidate)
    }

    /// Appends `candidate`, after a job has removed its known deltas and redacted text, if it has any.
    pub(super) fn submit_candidate(
        &mut self,
        connection: ConnectionId,
        candidate: Candidate,
    ) -> Result<(), Refusal> {
        let SessionContext {
            identity,
            session,
            thread,
            ..
        } = self.get_session(connection, SessionKind::Host)?;
        let summary = &candidate.upload.summary;
        if candidate
            .item
            .is_some_and(|item| thread.items.find_item(item.hash) != Some(item))
        {
            return self.restart_negotiation(connection);
        }
        // Pieces are stored already, so the background rewrite redacts them.
        let needs_redaction = !candidate.is_redacted
            && candidate.item.is_none()
            && !thread
                .redactions
                .list_pending_ranges(&summary.ranges)
                .is_empty();
        if needs_redaction
            || summary
                .ranges
                .iter()
                .any(|range| range.start < thread.index.get_length(range.actor))
        {
            return self.reconcile_candidate(connection, candidate);
        }
        if !candidate.has_blob_receipt {
            return Err(Refusal::Invalid(
                "the upload names a blob without a valid receipt".into(),
            ));
        }
        if let Some(id) = summary
            .dependencies
            .iter()
            .find(|id| id.sequence >= thread.index.get_length(id.actor))
        {
            // A deposed leader lacks dependencies that the client has from a follower or from
            // another process, so only a confirmed leader may refuse.
            let refusal = Refusal::Invalid(format!(
                "the upload depends on delta {id}, which the thread lacks"
            ));
            let shard = self.block_steps(connection)?.thread.shard;
            return self.queue_read(shard, connection, ConfirmedRead::Refusal(refusal));
        }
        let (id, user, is_whole) = (session.thread, identity.user.clone(), candidate.is_whole);
        if !summary.redactions.is_empty() {
            self.erase_unfinished_items(id, |item, _| Some(item) != candidate.item);
        }
        self.append_candidate(id, candidate, user, is_whole.then_some(connection));
        if is_whole {
            Ok(())
        } else {
            self.acknowledge_step(connection)
        }
    }

    /// Proposes `candidate` as the next entry. Its commit acknowledges the upload of `connection`.
    pub(super) fn append_candidate(
        &mut self,
        id: ThreadId,
        candidate: Candidate,
        user: Arc<str>,
        connection: Option<ConnectionId>,
    ) {
        let unix_ms = self.get_unix_ms();
        let (thread, upload, mut batch) = (
            &mut self.threads[id],
            candidate.upload,
            WriteBatch::default(),
        );
        let mut chunk = StoredChunk::with_summary(&upload.chunk, &upload.summary);
        let (ranges, redactions) = (upload.summary.ranges, upload.summary.redactions);
        self.outbox.metrics.uploaded_delta_count += count_deltas(&ranges);
        *self.uploaded_bytes.entry(user.clone()).or_default() +=
            upload.chunk.as_bytes().len() as u64;
        if let Some(item) = candidate.item {
            chunk.content = Content::Pieces(item.number);
            thread
                .items
                .finish_item(&mut batch, &thread.name, item, thread.index.end.offset);
        }
        let user = UploaderRecord::new(user);
        let uploaders = Uploaders::from_records(&ranges, candidate.former_uploaders, &user);
        let entry = thread.index.append_entry(ranges, uploaders, chunk);
        (thread.catalog)
            .get_or_insert_with(|| {
                CatalogRecord::new(thread.name.clone(), &user.user, upload.time_ms)
            })
            .record_upload(&mut batch, entry.end_position, unix_ms);
        write_new_entry(&mut batch, &thread.name, &entry);
        let redacted_ranges = write_redaction_record(&mut batch, &thread.name, &entry, &redactions);
        if thread
            .index
            .is_checkpoint_due(self.config.checkpoint_interval_bytes)
        {
            batch.put(
                ThreadKey::Checkpoint.build(&thread.name, 0),
                thread.index.take_checkpoint(),
            );
        }
        let append = Append {
            entry,
            live_runs: upload.live_runs,
            redacted_ranges,
            connection,
        };
        self.propose_write(id, batch, Some(append));
    }
}
