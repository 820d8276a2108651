//! Loading a thread from its shard, on first use or because it has unfinished background work.

use std::collections::BTreeMap;

use cdg_delta::binary::Reader;
use cdg_delta::{Chunk, DecodeError};
use cdg_wire::{
    DeltaRanges, MAX_ITEM_COUNT, Refusal, Restoration, ShardId, StateHashReport, ThreadName,
    ThreadSummary, read_ranges,
};

use super::catalog::{self, ThreadStatus};
use super::deletion::{create_deletion_refusal, read_first_actors};
use super::entry::{Content, ItemNumber};
use super::index::LogIndex;
use super::items::ItemState;
use super::jobs::JobClass;
use super::keys::{ThreadKey, WORK_BOUNDS, parse_thread_name};
use super::log_reader::LogReader;
use super::migration::has_format_1_entries;
use super::redaction_records::Redactions;
use super::thread::Thread;
use super::{Host, ThreadId};
use crate::store::{ReadError, ShardReader, WriteBatch};

/// The small keys of a thread.
#[derive(Default)]
pub(super) struct Records {
    pub redactions: Redactions,
    pub items: Vec<(ItemNumber, ItemState)>,
    missing_transcripts: BTreeMap<u64, DeltaRanges>,
    restorations: BTreeMap<u64, Restoration>,
    state_hashes: BTreeMap<u8, StateHashReport>,
    summary: Option<ThreadSummary>,
    pub blob_erasure_offsets: Vec<u64>,
}

impl Records {
    /// Removes the records of the entries from `end_offset` on, and returns their deletion. A backup
    /// may hold those of an entry that was appended after it had read the log.
    pub fn truncate(&mut self, thread: &ThreadName, end_offset: u64) -> WriteBatch {
        let missing = self.missing_transcripts.split_off(&end_offset).into_keys();
        let mut batch = WriteBatch::default();
        for offset in missing.chain(self.restorations.split_off(&end_offset).into_keys()) {
            for kind in ThreadKey::ENTRY_RECORDS {
                batch.delete(kind.build(thread, offset));
            }
        }
        batch
    }
}

pub(super) fn read_records(log: &mut LogReader<'_>) -> Result<Records, ReadError> {
    let (mut records, mut redactions) = (Records::default(), Vec::new());
    let start = ThreadKey::MissingTranscript.build(&log.name, 0);
    let end = ThreadKey::Item.build(&log.name, u64::MAX);
    log.scan_keys(&start, &end, |key, value| {
        let [kind, number @ ..] = *key.last_chunk::<9>().ok_or(DecodeError::Truncated)?;
        let (number, reader) = (u64::from_be_bytes(number), &mut Reader::new(&value));
        if kind == ThreadKey::MissingTranscript as u8 {
            records
                .missing_transcripts
                .insert(number, read_ranges(reader)?);
        } else if kind == ThreadKey::Redaction as u8 {
            redactions.push((number, !value.is_empty()));
        } else if kind == ThreadKey::Restoration as u8 {
            records
                .restorations
                .insert(number, Restoration::decode(reader)?);
        } else if kind == ThreadKey::StateHash as u8 {
            let (key, hash) = (reader.read_array()?, reader.read_array()?);
            records
                .state_hashes
                .insert(key[0], StateHashReport { key, hash });
        } else {
            records.items.push((number, ItemState::decode(reader)?));
        }
        Ok(true)
    })?;
    for (offset, is_pending) in redactions {
        let ranges = is_pending
            .then(|| log.read_redacted_ranges(offset))
            .transpose()?;
        records.redactions.add_entry(offset, ranges);
        let key = ThreadKey::BlobErasure.build_work_key(&log.name, offset);
        let work = log.reader.get(log.shard, &key)?;
        records.blob_erasure_offsets.extend(work.and(Some(offset)));
    }
    Ok(records)
}

/// Returns no index if the thread must be migrated first. A follower gets an empty one.
fn read_thread(
    log: &mut LogReader<'_>,
    is_leader: bool,
) -> Result<(Option<LogIndex>, Records), Refusal> {
    let summary = match catalog::read_status(log.reader, log.shard, &log.name)? {
        ThreadStatus::Deleted => {
            let actors = read_first_actors(log)?;
            return Err(create_deletion_refusal(&log.name, &actors));
        }
        ThreadStatus::Present(summary) => Some(summary),
        ThreadStatus::Absent => None,
    };
    let index = match summary {
        Some(_) if has_format_1_entries(log)? => None,
        Some(_) if is_leader => Some(LogIndex::load(log)?),
        _ => Some(LogIndex::default()),
    };
    let mut records = Records {
        summary,
        ..read_records(log)?
    };
    if is_leader && index.is_some() {
        mark_unreferenced_items(log, &mut records.items)?;
    }
    Ok((index, records))
}

/// Marks each finished item that no entry names as part of an interrupted rewrite. A backup holds
/// such an item if a rewrite ran after it had read the log.
fn mark_unreferenced_items(
    log: &mut LogReader<'_>,
    items: &mut [(ItemNumber, ItemState)],
) -> Result<(), ReadError> {
    let mut unreferenced = BTreeMap::new();
    for (number, state) in items {
        if let ItemState::Finished { entry_offset } = *state {
            let content = log
                .read_entries(entry_offset, 0)?
                .pop()
                .map(|entry| entry.chunk.content);
            if !matches!(content, Some(Content::Pieces(named)) if named == *number) {
                unreferenced.insert(*number, state);
            }
        }
    }
    // An enclosing entry is not the first one at its offset.
    if !unreferenced.is_empty() {
        log.scan_entries(0, |entry| {
            if let Content::Pieces(number) = entry.chunk.content {
                unreferenced.remove(&number);
            }
            !unreferenced.is_empty()
        })?;
    }
    unreferenced
        .into_values()
        .for_each(|state| *state = ItemState::Rewriting);
    Ok(())
}

impl Host {
    /// Returns the thread `name`, and starts to load it if it is not in memory.
    pub(super) fn find_or_load_thread(
        &mut self,
        shard: ShardId,
        name: &ThreadName,
    ) -> Result<ThreadId, Refusal> {
        if let Some(id) = self.threads.find_id(shard, name) {
            return Ok(id);
        }
        if self.shards[shard as usize].deleted_threads.contains(name) {
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason: format!("the deletion of thread {name} is not committed yet"),
            });
        }
        let id = self.threads.insert(Thread::new(shard, name.clone()));
        self.load_thread(id);
        Ok(id)
    }

    pub(super) fn load_thread(&mut self, id: ThreadId) {
        let shard = self.threads[id].shard as usize;
        let is_leader = self.shards[shard].is_leader;
        let run = move |log: &mut LogReader<'_>| read_thread(log, is_leader);
        self.spawn_log_job(id, JobClass::Read, run, move |host, result| match result {
            Ok((Some(index), records)) => host.install_thread(id, index, records, is_leader),
            Ok((None, records)) if is_leader => {
                host.threads[id].items.skip_numbers(&records.items);
                host.migrate_thread(id);
            }
            Ok((None, _)) => host.unload_thread(id, &host.shards[shard].create_redirect()),
            Err(refusal) => host.unload_thread(id, &refusal),
        });
    }

    fn install_thread(
        &mut self,
        id: ThreadId,
        index: LogIndex,
        mut records: Records,
        is_leader: bool,
    ) {
        let thread = &mut self.threads[id];
        let mut cleanup = records.truncate(&thread.name, index.end.offset);
        for (offset, record) in records.restorations {
            thread.restorations.replace_record(offset, Some(record));
        }
        (thread.index, thread.redactions) = (index, records.redactions);
        (thread.missing_transcripts, thread.state_hashes) =
            (records.missing_transcripts, records.state_hashes);
        let continuations = thread.load_continuations.take();
        if is_leader {
            // The previous host may have stopped before it recorded the log's size.
            let lacks_size = (records.summary.as_ref())
                .is_some_and(|summary| summary.byte_count < thread.index.end_position);
            thread.catalog = records.summary.map(Into::into);
            if let Some(record) = thread.catalog.as_mut().filter(|_| lacks_size) {
                record.record_migration(&mut cleanup, thread.index.end_position, 0);
            }
            thread.rewrite.has_redaction_work = true;
            self.install_items(id, records.items, &mut cleanup);
            if !cleanup.operations.is_empty() {
                self.propose_write(id, cleanup, None);
            }
            self.start_next_rewrite(id);
            for offset in records.blob_erasure_offsets {
                self.start_blob_erasure(id, offset);
            }
        }
        for continuation in continuations.into_iter().flatten() {
            continuation(self);
        }
        self.release_thread(id);
        self.start_migration_steps();
    }

    pub(super) fn release_thread(&mut self, id: ThreadId) {
        self.threads
            .release_thread(id, self.config.thread_cache_bytes);
    }

    /// Removes a thread from memory, and closes its sessions with `refusal`. It must have no
    /// proposed writes, unless it is deleted or its shard's leadership is lost.
    pub(super) fn unload_thread(&mut self, id: ThreadId, refusal: &Refusal) {
        self.cache.remove_thread(id);
        for connection in self
            .threads
            .remove(id)
            .into_iter()
            .flat_map(|thread| thread.sessions)
        {
            self.refuse_connection(connection, refusal.clone());
        }
    }

    /// Loads the threads, from the key `start` on, whose work an earlier host left unfinished.
    pub(super) fn resume_background_work(&mut self, shard: ShardId, start: Vec<u8>) {
        let run = move |reader: &mut dyn ShardReader| {
            let mut keys = Vec::new();
            let result = reader.scan(
                shard,
                WORK_BOUNDS.0.max(&start),
                WORK_BOUNDS.1,
                &mut |key, _| {
                    keys.push(key.to_vec());
                    keys.len() < MAX_ITEM_COUNT
                },
            );
            // After a failed read the node stops leading, and the next host repeats the scan.
            result.map_or(Vec::new(), |()| keys)
        };
        self.spawn_job(shard, None, JobClass::Read, run, move |host, keys| {
            if !host.shards[shard as usize].is_leader {
                return;
            }
            for name in keys.iter().filter_map(|key| parse_thread_name(key)) {
                // The only error is a deletion, which ends the thread's work.
                let _ = host.find_or_load_thread(shard, &name);
            }
            if let Some(last_key) = keys.get(MAX_ITEM_COUNT - 1) {
                host.resume_background_work(shard, [last_key, &[0][..]].concat());
            }
        });
    }
}

/// Reads the chunks of the committed log of `thread` in order, as a download would receive them.
pub fn read_thread_chunks(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<Vec<Chunk>, ReadError> {
    let mut log = LogReader::new(reader, shard, thread);
    log.redactions = read_records(&mut log)?.redactions;
    log.read_all_chunks()
}
