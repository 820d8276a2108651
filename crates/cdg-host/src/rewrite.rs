//! Rewrites: jobs that replace stored entries. Joins, redactions, fills and migration are rewrites.
//!
//! A thread runs one at a time, from its read until its last commit, so none undoes another. A
//! rewrite's writes are small and each leaves a valid log, so another host can start it again.

use std::collections::VecDeque;

use cdg_delta::Chunk;
use cdg_wire::{Refusal, ThreadName};

use super::entry::{Content, Entry, ItemNumber};
use super::items::{ItemState, write_item_erasure};
use super::jobs::JobClass;
use super::keys::{ThreadKey, build_piece_key};
use super::log_reader::LogReader;
use super::{Continuation, Host, ThreadId};
use crate::store::{ReadError, WriteBatch};

/// The number of pieces that a rewrite proposes before it waits for their commit.
const WINDOW_PIECE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RewriteState {
    pub is_running: bool,
    /// Whether a redaction may name a stored entry that it has not rewritten.
    pub has_redaction_work: bool,
    /// Each starts the rewrite of one fill.
    pub waiting_fills: VecDeque<Continuation>,
}

/// Collects the writes of a rewrite, inside its job.
pub(super) struct LogWriter {
    name: ThreadName,
    piece_bytes: usize,
    next_number: ItemNumber,
    pub batches: VecDeque<WriteBatch>,
}

impl LogWriter {
    /// Moves the chunk of `entry` into pieces if it is large. They take effect with `batch`.
    pub fn write_pieces(&mut self, entry: &mut Entry, batch: &mut WriteBatch) {
        let bytes = match &entry.chunk.content {
            Content::Inline(bytes) if bytes.len() > self.piece_bytes => bytes,
            _ => return,
        };
        let number = self.next_number;
        self.next_number += 1;
        for start in (0..bytes.len()).step_by(self.piece_bytes) {
            let (end, mut batch) = (
                bytes.len().min(start + self.piece_bytes),
                WriteBatch::default(),
            );
            if start == 0 {
                ItemState::Rewriting.write(&mut batch, &self.name, number);
            }
            batch.put(
                build_piece_key(&self.name, number, end as u32),
                bytes.slice(start..end),
            );
            self.batches.push_back(batch);
        }
        ItemState::Finished {
            entry_offset: entry.start.offset,
        }
        .write(batch, &self.name, number);
        entry.chunk.content = Content::Pieces(number);
    }

    /// Stores `entry` atomically with `batch`.
    pub fn write_entry(&mut self, mut entry: Entry, mut batch: WriteBatch) {
        self.write_pieces(&mut entry, &mut batch);
        batch.put(
            ThreadKey::Entry.build(&self.name, entry.end.offset),
            entry.encode(),
        );
        self.batches.push_back(batch);
    }

    /// Replaces the chunk of the stored `entry` atomically with `batch`, and erases its old bytes.
    pub fn replace_chunk(
        &mut self,
        log: &mut LogReader<'_>,
        entry: Entry,
        chunk: &Chunk,
        mut batch: WriteBatch,
    ) -> Result<(), ReadError> {
        batch.purge = true;
        if let Content::Pieces(number) = entry.chunk.content {
            write_item_erasure(&mut batch, &self.name, number);
        }
        // The disk may still hold the deleted entries that this one was joined from. Those that a
        // backup restored are part of the log, and stay.
        let mut offset = entry.start.offset;
        log.scan_entries(offset, |stored| {
            if offset + 1 < stored.end.offset {
                let [start, end] = [offset + 1, stored.end.offset]
                    .map(|offset| ThreadKey::Entry.build(&self.name, offset));
                batch.delete_range(start, end);
            }
            offset = stored.end.offset;
            offset < entry.end.offset
        })?;
        self.write_entry(
            Entry {
                chunk: chunk.into(),
                ..entry
            },
            batch,
        );
        Ok(())
    }
}

impl Host {
    /// Starts the thread's next redaction step or fill, unless a rewrite is running.
    pub(super) fn start_next_rewrite(&mut self, id: ThreadId) {
        while let Some(state) = self.threads.get_mut(id).map(|thread| &mut thread.rewrite)
            && !state.is_running
        {
            if std::mem::take(&mut state.has_redaction_work) {
                self.start_redaction_step(id);
            } else if let Some(start_fill) = state.waiting_fills.pop_front() {
                start_fill(self);
            } else {
                return self.schedule_join(id);
            }
        }
    }

    /// Runs the job `run`, commits its writes, and passes its result to `complete`. No rewrite of the
    /// thread may be running. After an error nothing is written.
    pub(super) fn start_rewrite<T: Send + 'static>(
        &mut self,
        id: ThreadId,
        class: JobClass,
        run: impl FnOnce(&mut LogReader<'_>, &mut LogWriter) -> Result<T, Refusal> + Send + 'static,
        complete: impl FnOnce(&mut Host, Result<T, Refusal>) + Send + 'static,
    ) {
        self.threads.mark_active(id);
        let thread = &mut self.threads[id];
        thread.rewrite.is_running = true;
        let mut writer = LogWriter {
            name: thread.name.clone(),
            piece_bytes: self.config.piece_bytes,
            next_number: thread.items.reserve_numbers(),
            batches: VecDeque::new(),
        };
        let run = move |log: &mut LogReader<'_>| match run(log, &mut writer) {
            Ok(value) => (Ok(value), writer.batches),
            Err(refusal) => (Err(refusal), VecDeque::new()),
        };
        self.spawn_log_job(id, class, run, move |host, (result, batches)| {
            let finish = move |host: &mut Host| {
                host.threads[id].rewrite.is_running = false;
                complete(host, result);
                host.start_next_rewrite(id);
                host.release_thread(id);
            };
            host.propose_in_windows(id, batches, Box::new(finish));
        });
    }

    fn propose_in_windows(
        &mut self,
        id: ThreadId,
        mut batches: VecDeque<WriteBatch>,
        finish: Continuation,
    ) {
        if batches.is_empty() {
            return finish(self);
        }
        let mut byte_count = 0;
        while byte_count < WINDOW_PIECE_COUNT * self.config.piece_bytes
            && let Some(batch) = batches.pop_front()
        {
            byte_count += batch.get_byte_count();
            self.propose_write(id, batch, None);
        }
        self.run_after_commit(id, move |host| host.propose_in_windows(id, batches, finish));
    }
}
