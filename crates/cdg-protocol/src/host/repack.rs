//! Repacking: live edits leave one small entry each, and this merges them into compressed chunks.
//! Offsets count runs and the chain hash ignores entry boundaries, so every cursor stays valid.
//!
//! The host reads the entries, and the driver merges them outside the host's thread, one job at a time.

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
/// Bounds the share of the node's thread that reading and replacing entries takes.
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
    is_job_running: bool,
}

/// Merges consecutive small entries of one thread.
#[derive(Debug)]
pub struct RepackJob {
    thread: ThreadId,
    /// The thread's count when `entries` were read.
    redaction_count: u64,
    entries: Vec<Entry>,
}

/// Must be passed to [`Host::handle_repack_result`].
#[derive(Debug)]
pub struct RepackResult {
    thread: ThreadId,
    redaction_count: u64,
    start_offset: u64,
    /// The end offsets of the entries that need no further repacking.
    end_offsets: Vec<u64>,
    /// The entry that replaces them, and its encoding.
    packed: Option<(Entry, Vec<u8>)>,
}

impl RepackJob {
    pub fn run(self) -> RepackResult {
        let (entries, runs) = decode_prefix(&self.entries);
        RepackResult {
            thread: self.thread,
            redaction_count: self.redaction_count,
            start_offset: self.entries[0].start.offset,
            end_offsets: entries.iter().map(|entry| entry.end.offset).collect(),
            packed: merge_entries(entries, runs).map(|entry| {
                let encoding = entry.encode();
                (entry, encoding)
            }),
        }
    }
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

    /// Returns the next job, unless one is outstanding.
    pub fn poll_repack_job(&mut self, reader: &mut dyn ShardReader) -> Option<RepackJob> {
        let queue = &mut self.repack_queue;
        if queue.is_job_running
            || self.now_ms < queue.next_repack_ms
            || self.pending_bytes > self.config.max_pending_bytes / BUSY_PENDING_DIVISOR
        {
            return None;
        }
        let (id, thread) = loop {
            let id = queue.order.pop_front()?;
            queue.members.remove(&id);
            if let Some(thread) = self.threads.get_mut(id) {
                break (id, thread);
            }
        };
        queue.next_repack_ms = self.now_ms + REPACK_INTERVAL_MS;
        // Repacking is optional. After a read error, the next commit schedules it again.
        let entries = select_entries(reader, thread, self.config.repack_entry_count).ok()?;
        if entries.len() < 2 {
            self.schedule_repack(id);
            return None;
        }
        queue.is_job_running = true;
        Some(RepackJob {
            thread: id,
            redaction_count: thread.index.redaction_count,
            entries,
        })
    }

    pub fn handle_repack_result(&mut self, result: RepackResult) {
        self.repack_queue.is_job_running = false;
        let id = result.thread;
        // A deletion or a change of leadership unloads the thread, and its ID is never reused.
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        if thread.index.redaction_count != result.redaction_count {
            // The result would bring back redacted text.
            thread.index.packed_offset = result.start_offset;
        } else if let Some((&end_offset, replaced_offsets)) = result.end_offsets.split_last() {
            thread.index.packed_offset = end_offset;
            if let Some((packed, encoding)) = result.packed {
                let (shard, mut batch) = (thread.log.shard, WriteBatch::default());
                for &offset in replaced_offsets {
                    batch.delete(build_entry_key(&thread.log.name, offset));
                }
                batch.put(build_entry_key(&thread.log.name, end_offset), encoding);
                thread.pending.push_back(PendingWrite {
                    rewritten: vec![packed],
                    ..PendingWrite::default()
                });
                self.threads.mark_active(id);
                self.propose_batch(shard, batch, Completion::Thread(id));
            }
        }
        self.schedule_repack(id);
    }
}

/// Returns at most `max_count` small entries at the packed offset of `thread`, and advances that
/// offset by one entry.
fn select_entries(
    reader: &mut dyn ShardReader,
    thread: &mut Thread,
    max_count: usize,
) -> Result<Vec<Entry>, ReadError> {
    let mut entries = Vec::new();
    // The applied entries would bring back text that a proposed redaction has replaced.
    if thread
        .pending
        .iter()
        .any(|write| !write.rewritten.is_empty())
    {
        return Ok(entries);
    }
    let index = &mut thread.index;
    thread
        .log
        .scan_entries(reader, index.packed_offset, |entry| {
            if entries.is_empty() {
                index.packed_offset = entry.end.offset;
            }
            let is_small = entry.chunk.as_bytes().len() <= MAX_SMALL_CHUNK_BYTES;
            let has_successor = entry.end.offset < index.committed.offset;
            entries.extend(is_small.then_some(entry));
            is_small && has_successor && entries.len() < max_count
        })?;
    Ok(entries)
}

/// Returns the longest prefix of `entries` that is valid and fits in one chunk, with its runs.
fn decode_prefix(entries: &[Entry]) -> (&[Entry], Vec<Run>) {
    let (mut entry_count, mut runs, mut body_bytes) = (0, Vec::new(), 0);
    for entry_runs in entries
        .iter()
        .map_while(|entry| entry.chunk.decode_runs().ok())
    {
        body_bytes += entry_runs
            .iter()
            .map(|run| size_of::<Run>() + run.body.get_byte_count())
            .sum::<usize>();
        if body_bytes > TARGET_CHUNK_BYTES {
            break;
        }
        runs.extend(entry_runs);
        entry_count += 1;
    }
    (&entries[..entry_count], runs)
}

fn merge_entries(entries: &[Entry], runs: Vec<Run>) -> Option<Entry> {
    let [first, .., last] = entries else {
        return None;
    };
    let [chunk] = <[Chunk; 1]>::try_from(Chunk::encode_all(&runs)).ok()?;
    let Upload { chunk, ranges, .. } = Upload::from_decoded_chunk(chunk, runs).ok()?;
    let mut uploaders = Uploaders::default();
    for uploader in entries.iter().flat_map(|entry| entry.uploaders.iter()) {
        uploaders.push_runs(uploader, 1);
    }
    Some(Entry {
        start: first.start,
        end: last.end,
        end_position: last.end_position,
        ranges,
        uploaders,
        redactions: entries.iter().map(|entry| &entry.redactions).collect(),
        chunk,
    })
}
