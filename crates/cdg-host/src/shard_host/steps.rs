//! The admission and the order of a session's uploads.
//!
//! A session's uploads, pieces, digests and backfills are *steps*. They run in order, and each gets one
//! reply in that order, because later ones may depend on earlier ones. A step that needs a job blocks
//! only its own session.

use std::mem;

use bytes::Bytes;
use cdg_wire::{AccessRole, Refusal, ServerFrame, Upload};

use super::ShardHost;
use super::events::ThreadJobOutput;
use super::thread::CommitWaiter;
use super::upload_state::{ChunkPurpose, StepEvent, UploadProofs, UploadStep};
use crate::admission::{Admission, Grant, OVERLOAD_RETRY_DELAY_MS, Stage, Waiter, WriteClass};
use crate::context::Context;
use crate::entry::ENTRY_OVERHEAD_BYTES;
use crate::jobs::JobClass;
use crate::log_reader::LogReader;
use crate::pieces::UploadedChunk;
use crate::{ConnectionId, ThreadId};

/// The most pieces that an announced chunk counts as, which is what a client sends without a reply.
const MAX_ANNOUNCED_PIECE_COUNT: usize = 8;
/// The size of a chunk whose announcement has none, in pieces.
const DEFAULT_ANNOUNCED_PIECE_COUNT: usize = 3;

impl ShardHost {
    /// Returns the proofs that the next upload of `connection` will have.
    pub fn get_next_proofs(
        &mut self,
        connection: ConnectionId,
    ) -> Result<&mut UploadProofs, Refusal> {
        Ok(&mut self.get_session(connection)?.0.upload.next_proofs)
    }

    /// Authorizes `step` and checks the node's capacity, before any work is spent on it.
    pub fn admit_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        step: UploadStep,
    ) -> Result<(), Refusal> {
        let (session, thread) = self.get_session(connection)?;
        if !session.has_write_role && !matches!(step, UploadStep::Digest(_)) {
            session
                .identity
                .check_thread_role(&thread.name, AccessRole::Write)?;
        }
        let (state, outbox) = (&mut session.upload, &mut context.outbox);
        if !matches!(step, UploadStep::Piece { .. }) {
            context.admission.release_grant(state.transfer_grant.take());
        }
        if state.is_refused {
            return Ok(());
        }
        if !context
            .admission
            .has_capacity(step.get_class(), thread.shard)
            || !(thread.is_writable() || matches!(step, UploadStep::Digest(_)))
            || thread.pending_bytes >= context.config.max_pending_bytes / 2
        {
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
        thread.negotiation.renew_lease(connection, context.now_ms);
        if !matches!(step, UploadStep::Digest(_)) {
            outbox.metrics.upload_count += u64::from(matches!(step, UploadStep::Upload(..)));
            outbox.metrics.uploaded_bytes += (byte_count - ENTRY_OVERHEAD_BYTES) as u64;
        }
        state.queue.push_back(step);
        state.queued_bytes += byte_count;
        thread.pending_bytes += byte_count;
        context.admission.pending_bytes += byte_count;
        self.run_queued_steps(context, connection)
    }

    fn run_queued_steps(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
    ) -> Result<(), Refusal> {
        while let Some(step) = self.pop_step(context, connection) {
            self.start_step(context, connection, step)?;
        }
        Ok(())
    }

    /// Runs `step`, or blocks it until the admission controller has capacity for it.
    fn start_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        step: UploadStep,
    ) -> Result<(), Refusal> {
        let piece_bytes = context.config.piece_bytes;
        let (stage, byte_count) = match (&step, step.get_class()) {
            (UploadStep::Announcement { byte_count: 0, .. }, _) => {
                (Stage::Transfer, DEFAULT_ANNOUNCED_PIECE_COUNT * piece_bytes)
            }
            (&UploadStep::Announcement { byte_count, .. }, _) => (
                Stage::Transfer,
                byte_count.min(MAX_ANNOUNCED_PIECE_COUNT * piece_bytes),
            ),
            (_, WriteClass::Bulk) => (Stage::Commit, step.get_memory_bytes()),
            (_, WriteClass::Live | WriteClass::Essential) => {
                return self.run_step(context, connection, step);
            }
        };
        let (session, _) = self.get_session(connection)?;
        let state = &mut session.upload;
        match context.admission.request_bytes(
            stage,
            session.thread,
            Waiter::Step(connection),
            byte_count,
        ) {
            Admission::Exempt => {}
            Admission::Granted(grant) => {
                context.admission.release_grant(state.replace_grant(grant))
            }
            Admission::Queued => {
                (state.is_blocked, state.waiting_step) = (true, Some(step.into()));
                return Ok(());
            }
        }
        self.run_step(context, connection, step)
    }

    /// Runs the step of `connection` that has waited for `grant`, if the session is still open.
    pub fn resume_admitted_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        grant: Grant,
    ) {
        let Some((session, _)) = self.find_session(connection) else {
            return context.admission.release_grant(Some(grant));
        };
        context
            .admission
            .release_grant(session.upload.replace_grant(grant));
        let step = session
            .upload
            .waiting_step
            .take()
            .expect("a session waits for one grant at a time");
        self.resume_step(context, connection, StepEvent::Admitted(step));
    }

    /// Ends the running step unless it is blocked, and returns the next one.
    fn pop_step(&mut self, context: &mut Context, connection: ConnectionId) -> Option<UploadStep> {
        let (session, thread) = self.find_session(connection)?;
        let state = Some(&mut session.upload).filter(|state| !state.is_blocked)?;
        let step = state.queue.pop_front();
        let next_bytes = step.as_ref().map_or(0, UploadStep::get_memory_bytes);
        let byte_count = mem::replace(&mut state.running_bytes, next_bytes);
        state.queued_bytes -= byte_count;
        thread.pending_bytes -= byte_count;
        context.admission.pending_bytes -= byte_count;
        if let Some(grant) = state.commit_grant.take() {
            let id = session.thread;
            self.run_after_commit(context, id, CommitWaiter::Release(grant));
        }
        step
    }

    fn run_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        step: UploadStep,
    ) -> Result<(), Refusal> {
        match step {
            UploadStep::Upload(Upload::Valid(upload), proofs) => {
                self.accept_upload(context, connection, *upload, None, proofs)
            }
            UploadStep::Upload(upload, proofs) => {
                self.resolve_upload(context, connection, upload, ChunkPurpose::Append(proofs))
            }
            UploadStep::Backfill { offset, upload } => {
                self.resolve_upload(context, connection, upload, ChunkPurpose::Backfill(offset))
            }
            UploadStep::Announcement { hash, .. } => {
                self.store_piece(context, connection, hash, 0, Bytes::new())
            }
            UploadStep::Piece {
                hash,
                offset,
                bytes,
            } => self.store_piece(context, connection, hash, offset as usize, bytes),
            UploadStep::Digest(digest) => {
                context.admission.remove_backlog(connection);
                self.check_digest(context, connection, digest)
            }
        }
    }

    /// Continues the running step, which is not blocked.
    pub(super) fn continue_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        event: StepEvent,
    ) -> Result<(), Refusal> {
        match event {
            StepEvent::Admitted(step) => self.run_step(context, connection, *step),
            StepEvent::ChunkReadable(chunk, ChunkPurpose::Append(proofs)) => {
                self.start_validation(context, connection, chunk, proofs)
            }
            StepEvent::FollowerAnswered(item, proofs, confirmation) => self.validate_chunk(
                connection,
                UploadedChunk::Staged(item),
                proofs,
                confirmation,
            ),
            StepEvent::ChunkReadable(chunk, ChunkPurpose::Backfill(offset)) => {
                self.check_backfill(context, connection, offset, chunk)
            }
            StepEvent::Validated {
                item,
                proofs,
                result: Ok(Some(upload)),
                ..
            } => self.accept_upload(context, connection, *upload, item, proofs),
            StepEvent::Validated { item, result, .. } => {
                self.discard_item(context, connection, item)?;
                result.and_then(|_| self.restart_negotiation(context, connection))
            }
            StepEvent::SecretsSearched {
                upload,
                fingerprint_version,
                result,
            } => {
                self.finish_secret_check(context, connection, upload, fingerprint_version, result?)
            }
            StepEvent::RedactionsCommitted(upload, redactions) => {
                self.append_redactions(context, connection, upload, redactions)
            }
            StepEvent::DigestChecked { hash, is_match } => {
                self.answer_digest(context, connection, hash, is_match?)
            }
            StepEvent::DuplicatesReadable(candidate) => {
                self.start_reconciliation(connection, *candidate)
            }
            StepEvent::DuplicatesRemoved(reconciliation) => {
                self.finish_reconciliation(context, connection, *reconciliation)
            }
            StepEvent::Backfilled {
                offset,
                item,
                offered_ranges,
            } => {
                self.discard_item(context, connection, item)?;
                self.answer_backfill(context, connection, offset, offered_ranges?)
            }
        }
    }

    /// Makes the session's later steps wait for [`Self::resume_step`]. Returns its thread.
    pub(super) fn block_steps(&mut self, connection: ConnectionId) -> Result<ThreadId, Refusal> {
        let (session, _) = self.get_session(connection)?;
        session.upload.is_blocked = true;
        Ok(session.thread)
    }

    /// Continues the blocked step, if its session is still open. Unless it blocks again, the later
    /// steps follow.
    pub(super) fn resume_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        event: StepEvent,
    ) {
        if let Some((session, _)) = self.find_session(connection) {
            session.upload.is_blocked = false;
            let result = self
                .continue_step(context, connection, event)
                .and_then(|()| self.run_queued_steps(context, connection));
            self.close_on_refusal(context, connection, result);
        }
    }

    /// Continues the running step with `event` once jobs can read the thread's proposed writes.
    pub(super) fn wait_for_commit(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        event: StepEvent,
    ) -> Result<(), Refusal> {
        if self.get_session(connection)?.1.pending.is_empty() {
            return self.continue_step(context, connection, event);
        }
        let id = self.block_steps(connection)?;
        self.run_after_commit(context, id, CommitWaiter::Step(connection, event));
        Ok(())
    }

    /// Continues the running step with the event that the job `task` returns.
    pub(super) fn wait_for_job(
        &mut self,
        connection: ConnectionId,
        class: JobClass,
        task: impl FnOnce(&mut LogReader<'_>) -> StepEvent + Send + 'static,
    ) -> Result<(), Refusal> {
        let id = self.block_steps(connection)?;
        self.spawn_job(id, class, move |log| {
            ThreadJobOutput::Step(connection, task(log))
        });
        Ok(())
    }

    /// Drops the running step and all later ones. `create_frame` gets the number of earlier steps.
    pub(super) fn refuse_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        create_frame: fn(u64) -> ServerFrame,
    ) -> Result<(), Refusal> {
        let dropped_count =
            std::iter::from_fn(|| self.pop_step(context, connection)).count() as u64 + 1;
        let state = &mut self.get_session(connection)?.0.upload;
        (state.accepted_count, state.is_refused) = (state.accepted_count - dropped_count, true);
        context
            .outbox
            .send_frame(connection, create_frame(state.accepted_count));
        Ok(())
    }

    /// Refuses the running step so that the client offers its deltas again at once.
    pub(super) fn restart_negotiation(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
    ) -> Result<(), Refusal> {
        self.refuse_step(context, connection, |accepted_count| {
            ServerFrame::UploadsRefused {
                accepted_count,
                delay_ms: 0,
            }
        })
    }

    /// Acknowledges the running step after the pending writes, which may hold its deltas.
    pub(super) fn acknowledge_step(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
    ) -> Result<(), Refusal> {
        let (session, thread) = self.get_session(connection)?;
        let frame = ServerFrame::Acknowledged {
            cursor: thread.index.end,
            is_appended: false,
        };
        let id = session.thread;
        self.run_after_commit(context, id, CommitWaiter::Reply(connection, frame));
        Ok(())
    }
}
