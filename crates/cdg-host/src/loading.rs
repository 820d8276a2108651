//! Reads what a host keeps in memory for a thread.

use std::collections::BTreeMap;

use cdg_delta::binary::Reader;
use cdg_delta::{Chunk, DecodeError};
use cdg_wire::{
    DeltaRanges, MAX_ITEM_COUNT, Refusal, Restoration, ShardId, StateHashReport, ThreadName,
    ThreadSummary, Version, read_ranges,
};

use super::catalog::{self, ThreadStatus};
use super::deletion::{create_deletion_refusal, read_first_actors};
use super::entry::{Content, ItemNumber};
use super::fingerprints::FingerprintSet;
use super::index::LogIndex;
use super::items::ItemState;
use super::keys::{ThreadKey, WORK_BOUNDS};
use super::log_reader::LogReader;
use super::migration::has_format_1_entries;
use super::redaction_records::Redactions;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::sweep_state::Coverage;

/// The small keys of a thread.
#[derive(Default)]
pub(super) struct Records {
    pub redactions: Redactions,
    pub items: Vec<(ItemNumber, ItemState)>,
    pub missing_transcripts: BTreeMap<u64, DeltaRanges>,
    /// Only a leader reads them.
    pub lost_entries: BTreeMap<u64, DeltaRanges>,
    pub restorations: BTreeMap<u64, Restoration>,
    pub state_hashes: BTreeMap<u8, StateHashReport>,
    pub reader_version: Version,
    pub summary: Option<ThreadSummary>,
    pub blob_erasure_offsets: Vec<u64>,
    pub coverage: Coverage,
    /// Only a leader reads them.
    pub fingerprints: FingerprintSet,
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
    let end = ThreadKey::ReaderVersion.build(&log.name, u64::MAX);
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
        } else if kind == ThreadKey::ReaderVersion as u8 {
            records.reader_version = Version(reader.read_u8()?);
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
pub(crate) fn read_thread(
    log: &mut LogReader<'_>,
    is_leader: bool,
    unix_ms: u64,
) -> Result<(Option<LogIndex>, Box<Records>), Refusal> {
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
        coverage: Coverage::read(log.reader, log.shard, &log.name)?,
        ..read_records(log)?
    };
    if is_leader && index.is_some() {
        mark_unreferenced_items(log, &mut records.items)?;
        records.fingerprints = FingerprintSet::read(log.reader, log.shard, &log.name, unix_ms)?;
    }
    Ok((index, records.into()))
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

/// Lists the first [`MAX_ITEM_COUNT`] keys, from `start` on, that record unfinished background work.
pub(crate) fn list_work_keys(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    start: &[u8],
) -> Result<Vec<Vec<u8>>, ReadError> {
    let mut keys = Vec::new();
    reader.scan(
        shard,
        WORK_BOUNDS.0.max(start),
        WORK_BOUNDS.1,
        &mut |key, _| {
            keys.push(key.to_vec());
            keys.len() < MAX_ITEM_COUNT
        },
    )?;
    Ok(keys)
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
