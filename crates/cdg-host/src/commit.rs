//! A thread's writes, from their proposal to their commit.

use cdg_wire::{Restoration, ServerFrame, ThreadName, write_ranges};

use super::completion::Completion;
use super::entry::Entry;
use super::keys::ThreadKey;
use super::thread::{Append, PendingWrite};
use super::{Host, ThreadId};
use crate::store::WriteBatch;

/// Adds to `batch` a new `entry` and its records.
pub(super) fn write_new_entry(batch: &mut WriteBatch, thread: &ThreadName, entry: &Entry) {
    batch.put(
        ThreadKey::Entry.build(thread, entry.end.offset),
        entry.encode(),
    );
    write_entry_records(batch, thread, entry);
}

/// Adds to `batch` those of [`ThreadKey::ENTRY_RECORDS`] that `entry` has.
pub(super) fn write_entry_records(batch: &mut WriteBatch, thread: &ThreadName, entry: &Entry) {
    if let Some(record) = Restoration::new(&entry.ranges, &entry.uploaders) {
        batch.put(
            ThreadKey::Restoration.build(thread, entry.start.offset),
            record.encode(),
        );
    }
    if !entry.chunk.has_transcript {
        let mut value = Vec::new();
        write_ranges(&mut value, &entry.ranges);
        batch.put(
            ThreadKey::MissingTranscript.build(thread, entry.start.offset),
            value,
        );
    }
}

impl Host {
    pub(super) fn propose_write(
        &mut self,
        id: ThreadId,
        batch: WriteBatch,
        append: Option<Append>,
    ) {
        self.threads.mark_active(id);
        let thread = &mut self.threads[id];
        thread.pending.push_back(PendingWrite {
            append,
            continuations: Vec::new(),
        });
        let shard = thread.shard;
        self.propose_batch(shard, batch, Completion::Thread(id));
    }

    /// Runs `continuation` once the thread's proposed writes are committed, unless it is unloaded.
    pub(super) fn run_after_commit(
        &mut self,
        id: ThreadId,
        continuation: impl FnOnce(&mut Host) + Send + 'static,
    ) {
        match self.threads[id].pending.back_mut() {
            Some(write) => write.continuations.push(Box::new(continuation)),
            None => continuation(self),
        }
    }

    /// Completes the oldest pending write of a thread, whose proposal counted `byte_count` bytes.
    pub(super) fn commit_write(&mut self, id: ThreadId, byte_count: usize) {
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
            self.commit_append(id, append);
        }
        for continuation in write.continuations {
            continuation(self);
        }
        self.answer_offers(id);
        self.release_thread(id);
    }

    fn commit_append(&mut self, id: ThreadId, append: Append) {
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
            self.start_next_rewrite(id);
        }
        if is_redaction {
            self.invalidate_cache(id);
            self.start_blob_erasure(id, entry.start.offset);
        }
        if let Some(context) = append
            .connection
            .and_then(|connection| self.find_session(connection))
        {
            context.session.download.skip_own_entry(&entry);
            let frame = ServerFrame::Acknowledged {
                cursor: entry.end,
                is_appended: true,
            };
            context.outbox.send_frame(context.connection, frame);
        }
        self.record_restored_entry(id, &entry);
        self.broadcast_entry(id, entry, append.live_runs, !is_redacted);
        self.schedule_join(id);
    }
}
