//! Runs a thread's rewrites one at a time, each from its read until its last commit.

use std::collections::VecDeque;

use bytes::Bytes;
use cdg_wire::{DeltaRange, Refusal};

use super::ShardHost;
use super::events::ThreadJobOutput;
use super::thread::{CommitWaiter, PendingRewrite, RewriteOutcome};
use super::upload_state::StepEvent;
use crate::ThreadId;
use crate::context::Context;
use crate::jobs::JobClass;
use crate::keys::ThreadKey;
use crate::log_reader::LogReader;
use crate::migration::write_format_1_erasure;
use crate::redaction::rewrite_entries;
use crate::rewrite::LogWriter;
use crate::store::WriteBatch;

/// The number of pieces that a rewrite proposes before it waits for their commit.
const WINDOW_PIECE_COUNT: usize = 4;
/// The delay before a redaction step is repeated after a failed read, as in an outage of the bucket.
const RETRY_DELAY_MS: u64 = 1000;

impl ShardHost {
    /// Call it on each tick. A new leader finds the same threads by their work keys.
    pub(super) fn retry_redactions(&mut self, context: &Context) {
        while let Some((_, shard, name)) =
            (self.redaction_retries).pop_front_if(|(due_ms, ..)| *due_ms <= context.now_ms)
        {
            if context.shards[shard].is_leader
                && let Ok(id) = self.find_or_load_thread(context, shard, &name)
                && self.threads[id].load_waiters.is_none()
            {
                self.threads[id].rewrite.has_redaction_work = true;
                self.start_next_rewrite(context, id);
            }
        }
    }

    /// Starts the thread's next redaction step or backfill, unless a rewrite is running.
    pub(super) fn start_next_rewrite(&mut self, context: &Context, id: ThreadId) {
        while let Some(state) = self.threads.get_mut(id).map(|thread| &mut thread.rewrite)
            && !state.is_running
        {
            if std::mem::take(&mut state.has_redaction_work) {
                self.start_redaction_step(context, id);
            } else if let Some(backfill) = state.waiting_backfills.pop_front() {
                self.start_backfill(context, backfill);
            } else {
                return self.schedule_join(context, id);
            }
        }
    }

    /// Runs the job `task`, commits its writes, and applies the outcome of its result. No rewrite of
    /// the thread may be running. After an error nothing is written.
    pub(super) fn start_rewrite<T>(
        &mut self,
        context: &Context,
        id: ThreadId,
        class: JobClass,
        task: impl FnOnce(&mut LogReader<'_>, &mut LogWriter) -> Result<T, Refusal> + Send + 'static,
        create_outcome: impl FnOnce(Result<T, Refusal>) -> RewriteOutcome + Send + 'static,
    ) {
        self.threads.mark_active(id);
        let thread = &mut self.threads[id];
        thread.rewrite.is_running = true;
        let first_number = thread.items.reserve_numbers();
        let mut writer = LogWriter::new(
            thread.name.clone(),
            context.config.piece_bytes,
            first_number,
        );
        self.spawn_job(id, class, move |log| {
            let result = task(log, &mut writer);
            let batches = if result.is_ok() {
                writer.batches
            } else {
                VecDeque::new()
            };
            ThreadJobOutput::Rewritten(PendingRewrite {
                batches,
                has_moved_chunks: writer.has_moved_chunks,
                _reservations: writer.reservations,
                outcome: create_outcome(result),
            })
        });
    }

    /// Proposes the next writes of `rewrite`, or ends it if all are committed.
    pub(super) fn continue_rewrite(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        mut rewrite: PendingRewrite,
    ) {
        if rewrite.batches.is_empty() {
            if rewrite.has_moved_chunks {
                self.invalidate_content(id);
            }
            return self.finish_rewrite(context, id, rewrite.outcome);
        }
        let mut byte_count = 0;
        while byte_count < WINDOW_PIECE_COUNT * context.config.piece_bytes
            && let Some(batch) = rewrite.batches.pop_front()
        {
            byte_count += batch.get_byte_count();
            self.propose_write(context, id, batch, None);
        }
        self.run_after_commit(context, id, CommitWaiter::Rewrite(rewrite));
    }

    fn finish_rewrite(&mut self, context: &mut Context, id: ThreadId, outcome: RewriteOutcome) {
        self.threads[id].rewrite.is_running = false;
        match outcome {
            RewriteOutcome::Join {
                start_offset,
                result,
            } => self.finish_join(id, start_offset, result.ok()),
            RewriteOutcome::Redaction {
                end_offset,
                rewritten_ranges,
            } => match rewritten_ranges {
                Ok(ranges) => self.finish_redaction_step(context, id, &ranges, end_offset),
                Err(_) => {
                    let (thread, due_ms) = (&self.threads[id], context.now_ms + RETRY_DELAY_MS);
                    let retries = &mut self.redaction_retries;
                    if !retries.iter().any(|(_, _, name)| *name == thread.name) {
                        retries.push_back((due_ms, thread.shard, thread.name.clone()));
                    }
                }
            },
            RewriteOutcome::ObjectCommit(on_commit) => {
                on_commit.into_iter().for_each(|call| call())
            }
            RewriteOutcome::Migration(Ok(byte_count)) => {
                context.admission.record_migrated_bytes(byte_count);
                self.load_thread(context, id);
            }
            RewriteOutcome::Migration(Err(refusal)) => self.unload_thread(context, id, &refusal),
            RewriteOutcome::Backfill {
                connection,
                offset,
                item,
                result,
            } => {
                if let Ok(Some(result)) = &result {
                    self.record_backfill(id, connection, &result.entries);
                }
                let offered_ranges =
                    result.map(|result| result.map(|result| result.offered_ranges));
                // The reply must follow the frames that the reported changes cause.
                let event = StepEvent::Backfilled {
                    offset,
                    item,
                    offered_ranges,
                };
                self.deferred_steps.push_back((connection, event));
            }
        }
        self.start_next_rewrite(context, id);
        self.release_thread(context, id);
    }

    /// Starts to rewrite some of the entries that pending ranges name, if there are any.
    fn start_redaction_step(&mut self, context: &Context, id: ThreadId) {
        let thread = &self.threads[id];
        let targets = thread.redactions.list_targets(&thread.index);
        if targets.is_empty() {
            return;
        }
        let (locator, end_offset) = (
            thread.index.create_locator(targets),
            thread.index.committed.offset,
        );
        let (max_bytes, budget) = (
            context.config.rewrite_step_bytes,
            self.recall_budget.clone(),
        );
        self.start_rewrite(
            context,
            id,
            JobClass::Large,
            move |log, writer| Ok(rewrite_entries(log, writer, &locator, max_bytes, budget)?),
            move |rewritten_ranges| RewriteOutcome::Redaction {
                end_offset,
                rewritten_ranges,
            },
        );
    }

    /// Records that the redactions before `end_offset` are applied to the `rewritten` deltas.
    fn finish_redaction_step(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        rewritten: &[DeltaRange],
        end_offset: u64,
    ) {
        let (thread, mut batch) = (&mut self.threads[id], WriteBatch::default());
        thread.rewrite.has_redaction_work = !rewritten.is_empty();
        for offset in thread.redactions.remove_ranges(rewritten, end_offset) {
            batch.put(
                ThreadKey::Redaction.build(&thread.name, offset),
                Bytes::new(),
            );
            batch.delete(ThreadKey::Redaction.build_work_key(&thread.name, offset));
        }
        if !batch.operations.is_empty() {
            write_format_1_erasure(&mut batch, &thread.name);
            self.propose_write(context, id, batch, None);
        }
    }
}
