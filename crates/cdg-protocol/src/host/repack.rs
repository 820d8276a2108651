//! Repacking: live edits leave one small entry each, and this merges them into compressed chunks.
//! Offsets count runs and the chain hash ignores entry boundaries, so every cursor stays valid.

use std::collections::VecDeque;

use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_delta::{Chunk, Run};
use rustc_hash::FxHashSet;

use super::Host;
use super::keys::build_entry_key;
use super::log::Entry;
use super::shards::Completion;
use super::thread::{PendingWrite, Thread};
use super::thread_table::ThreadId;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{Upload, Uploaders};

/// Larger chunks already compress well.
const MAX_SMALL_CHUNK_BYTES: usize = 2048;
/// One repack takes about a millisecond, so this bounds its share of the node's thread.
const REPACK_INTERVAL_MS: u64 = 10;
/// A thread without sessions is repacked at this fraction of the usual entry count.
const IDLE_COUNT_DIVISOR: usize = 8;
/// Repacking pauses while the uncommitted writes exceed this fraction of their limit.
const BUSY_PENDING_DIVISOR: usize = 64;

#[derive(Default)]
pub(super) struct RepackQueue {
    order: VecDeque<ThreadId>,
    members: FxHashSet<ThreadId>,
    next_repack_ms: u64,
}

impl Host {
    pub(super) fn schedule_repack(&mut self, id: ThreadId) {
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        let divisor = if thread.sessions.is_empty() {
            IDLE_COUNT_DIVISOR
        } else {
            1
        };
        let run_count =
            (thread.index.committed.offset).saturating_sub(thread.index.packed_offset) as usize;
        if run_count > self.config.repack_entry_count / divisor
            && self.repack_queue.members.insert(id)
        {
            self.repack_queue.order.push_back(id);
        }
    }

    pub(super) fn repack_next_thread(&mut self, reader: &mut dyn ShardReader) {
        if self.pending_bytes > self.config.max_pending_bytes / BUSY_PENDING_DIVISOR {
            return;
        }
        while self.now_ms >= self.repack_queue.next_repack_ms
            && let Some(id) = self.repack_queue.order.pop_front()
        {
            self.repack_queue.members.remove(&id);
            let Some(thread) = self.threads.get_mut(id) else {
                continue;
            };
            self.repack_queue.next_repack_ms = self.now_ms + REPACK_INTERVAL_MS;
            let shard = thread.log.shard;
            // Repacking is optional. After a read error, the next commit schedules it again.
            let Ok(batch) = repack_entries(reader, thread, self.config.repack_entry_count) else {
                continue;
            };
            if let Some(batch) = batch {
                self.threads.mark_active(id);
                self.propose_batch(shard, batch, Completion::Thread(id));
            }
            self.schedule_repack(id);
        }
    }
}

/// Advances the packed offset of `thread` over at most `max_count` entries, and returns the batch
/// that merges them, if they are small.
fn repack_entries(
    reader: &mut dyn ShardReader,
    thread: &mut Thread,
    max_count: usize,
) -> Result<Option<WriteBatch>, ReadError> {
    // The applied entries would bring back text that a proposed redaction has replaced.
    if thread
        .pending
        .iter()
        .any(|write| !write.rewritten.is_empty())
    {
        return Ok(None);
    }
    let (entries, runs) = select_entries(reader, thread, max_count)?;
    let [first, .., last] = &entries[..] else {
        return Ok(None);
    };
    let Ok([chunk]) = <[Chunk; 1]>::try_from(Chunk::encode_all(&runs)) else {
        return Ok(None);
    };
    let Upload { chunk, ranges, .. } = Upload::from_decoded_chunk(chunk, runs)?;
    let mut uploaders = Uploaders::default();
    for uploader in entries.iter().flat_map(|entry| entry.uploaders.iter()) {
        uploaders.push_runs(uploader, 1);
    }
    let packed = Entry {
        start: first.start,
        end: last.end,
        end_position: last.end_position,
        ranges,
        uploaders,
        chunk,
    };
    let mut batch = WriteBatch::default();
    for entry in &entries[..entries.len() - 1] {
        batch.delete(build_entry_key(&thread.log.name, entry.end.offset));
    }
    batch.put(
        build_entry_key(&thread.log.name, packed.end.offset),
        packed.encode(),
    );
    thread.pending.push_back(PendingWrite {
        rewritten: vec![packed],
        ..PendingWrite::default()
    });
    Ok(Some(batch))
}

/// Returns the small entries at the packed offset with their runs, and advances that offset by at
/// least one entry.
fn select_entries(
    reader: &mut dyn ShardReader,
    thread: &mut Thread,
    max_count: usize,
) -> Result<(Vec<Entry>, Vec<Run>), ReadError> {
    let is_small = |entry: &Entry| entry.chunk.as_bytes().len() <= MAX_SMALL_CHUNK_BYTES;
    let mut candidates = Vec::new();
    thread
        .log
        .scan_entries(reader, thread.index.packed_offset, |entry| {
            let is_last = !is_small(&entry) || entry.end.offset >= thread.index.committed.offset;
            candidates.push(entry);
            !is_last && candidates.len() < max_count
        })?;
    let (mut entries, mut runs, mut body_bytes) = (Vec::new(), Vec::new(), 0);
    for entry in candidates {
        if entries.is_empty() {
            thread.index.packed_offset = entry.end.offset;
        }
        if !is_small(&entry) {
            break;
        }
        let entry_runs = entry.chunk.decode_runs()?;
        body_bytes += entry_runs
            .iter()
            .map(|run| size_of::<Run>() + run.body.get_byte_count())
            .sum::<usize>();
        if body_bytes > TARGET_CHUNK_BYTES {
            break;
        }
        thread.index.packed_offset = entry.end.offset;
        runs.extend(entry_runs);
        entries.push(entry);
    }
    Ok((entries, runs))
}
