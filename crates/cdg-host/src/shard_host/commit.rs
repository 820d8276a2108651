//! A thread's writes, from their proposal to their commit.

use cdg_wire::ServerFrame;

use super::ShardHost;
use super::events::{CommittedEntry, LogChange, ShardEvent};
use super::thread::{Append, CommitWaiter, PendingWrite};
use crate::ThreadId;
use crate::context::Context;
use crate::shards::Completion;
use crate::store::WriteBatch;

impl ShardHost {
    pub(super) fn propose_write(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        batch: WriteBatch,
        append: Option<Append>,
    ) {
        self.threads.mark_active(id);
        let thread = &mut self.threads[id];
        assert!(thread.is_writable(), "thread {} is converted", thread.name);
        thread.pending.push_back(PendingWrite {
            append,
            waiters: Vec::new(),
        });
        thread.pending_bytes += context.propose_batch(thread.shard, batch, Completion::Thread(id));
    }

    /// Runs `waiter` once the thread's proposed writes are committed, unless it is unloaded.
    pub(super) fn run_after_commit(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        waiter: CommitWaiter,
    ) {
        match self.threads[id].pending.back_mut() {
            Some(write) => write.waiters.push(waiter),
            None => self.run_commit_waiter(context, id, waiter),
        }
    }

    fn run_commit_waiter(&mut self, context: &mut Context, id: ThreadId, waiter: CommitWaiter) {
        match waiter {
            CommitWaiter::Reply(connection, frame) if context.is_open(connection) => {
                context.outbox.send_frame(connection, frame)
            }
            CommitWaiter::Reply(..) => {}
            CommitWaiter::Release(grant) => context.admission.release_grant(Some(grant)),
            CommitWaiter::Step(connection, event) => self.resume_step(context, connection, event),
            CommitWaiter::Rewrite(rewrite) => self.continue_rewrite(context, id, rewrite),
        }
    }

    /// Completes the oldest pending write of a thread, whose proposal counted `byte_count` bytes.
    pub fn commit_write(&mut self, context: &mut Context, id: ThreadId, byte_count: usize) {
        // A deletion unloads a thread that may have pending writes.
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        let write = thread
            .pending
            .pop_front()
            .expect("each proposal of a thread has a pending write");
        thread.pending_bytes -= byte_count;
        if let Some(append) = write.append {
            self.commit_append(context, id, append);
        }
        for waiter in write.waiters {
            self.run_commit_waiter(context, id, waiter);
        }
        self.answer_offers(context, id);
        self.release_thread(context, id);
    }

    fn commit_append(&mut self, context: &mut Context, id: ThreadId, append: Append) {
        let (thread, entry) = (&mut self.threads[id], append.entry);
        thread.index.commit_entry(&entry);
        let is_redaction = append.redacted_ranges.is_some();
        if is_redaction {
            thread
                .redactions
                .add_entry(entry.start.offset, append.redacted_ranges);
        }
        let is_redacted = !thread
            .redactions
            .list_pending_ranges(&entry.ranges)
            .is_empty();
        if is_redaction || is_redacted {
            thread.rewrite.has_redaction_work = true;
            self.start_next_rewrite(context, id);
        }
        if is_redaction {
            self.invalidate_content(id);
            self.report_redaction(id, entry.start.offset);
        }
        let uploader = append
            .connection
            .filter(|&connection| context.is_open(connection));
        if let Some(connection) = uploader {
            let frame = ServerFrame::Acknowledged {
                cursor: entry.end,
                is_appended: true,
            };
            context.outbox.send_frame(connection, frame);
        }
        self.record_restored_entry(id, &entry);
        let committed = CommittedEntry {
            entry,
            live_runs: append.live_runs,
            uploader,
            is_redacted,
        };
        self.report_change(id, LogChange::Appended(committed));
        self.schedule_join(context, id);
    }

    /// Outdates everything that was read from the thread's log, also by the jobs that are running.
    pub(super) fn invalidate_content(&mut self, id: ThreadId) {
        self.threads[id].content_version += 1;
        self.report_change(id, LogChange::ContentReplaced);
    }

    pub(super) fn report_redaction(&mut self, id: ThreadId, offset: u64) {
        let thread = &self.threads[id];
        self.events.push_back(ShardEvent::RedactionCommitted {
            shard: thread.shard,
            thread: thread.name.clone(),
            offset,
        });
    }
}
