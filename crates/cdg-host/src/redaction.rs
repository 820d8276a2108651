//! Redaction is a record, then a background rewrite.
//!
//! The commit of a redaction changes no other entry. Its ranges are *pending* from then on: every
//! read applies them, and a rewrite applies them to the stored entries in bounded steps. A range
//! whose delta is not in the log yet stays pending until that delta arrives.

use std::sync::Arc;

use cdg_delta::TextRange;
use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::{DeltaRange, ShardId};

use super::archive::RecallBudget;
use super::archive::pointer::find_object_number;
use super::archive::recall::Recalls;
use super::entry::{ENTRY_OVERHEAD_BYTES, Entry};
use super::index::LogIndex;
use super::keys::{WORK_BOUNDS, parse_thread_name};
use super::loading::read_records;
use super::log_reader::{Locator, LogReader};
use super::redaction_records::Redactions;
use super::rewrite::LogWriter;
use crate::store::{ReadError, ShardReader, WriteBatch};

/// Counts the threads of `shard` whose committed redactions have not erased all stored text or blobs.
pub fn count_unfinished_redactions(
    reader: &mut dyn ShardReader,
    shard: ShardId,
) -> Result<usize, ReadError> {
    let (mut threads, mut thread_count) = (Vec::new(), 0);
    reader.scan(shard, WORK_BOUNDS.0, WORK_BOUNDS.1, &mut |key, _| {
        threads.extend(parse_thread_name(key));
        true
    })?;
    threads.dedup();
    for thread in threads {
        let log = &mut LogReader::new(reader, shard, &thread);
        let records = read_records(log)?;
        // A range stays pending while its delta is not in the log, but then no text is stored.
        let has_stored_text = records.redactions.has_pending_ranges()
            && !records
                .redactions
                .list_targets(&LogIndex::load(log)?)
                .is_empty();
        thread_count += usize::from(has_stored_text || !records.blob_erasure_offsets.is_empty());
    }
    Ok(thread_count)
}

/// Applies all pending ranges to the entries of `locator`, until their decoded size reaches
/// `max_bytes`. Returns the deltas of the entries that it has covered, in ascending order.
pub(crate) fn rewrite_entries(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    locator: &Locator,
    max_bytes: usize,
    budget: Arc<RecallBudget>,
) -> Result<Vec<DeltaRange>, ReadError> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    let recalls = &mut Recalls::read(log, budget)?;
    log.find_entries(locator, |log, entry| {
        byte_count += rewrite_entry(log, writer, recalls, entry.clone())? + ENTRY_OVERHEAD_BYTES;
        entries.push(entry);
        Ok(byte_count < max_bytes)
    })?;
    for entry in find_enclosing_entries(log, &entries)? {
        rewrite_entry(log, writer, recalls, entry)?;
    }
    let mut ranges = Vec::from_iter(entries.into_iter().flat_map(|entry| entry.ranges));
    ranges.sort_unstable();
    Ok(ranges)
}

/// Returns the decoded size of `entry`, plus the size of the objects that it has recalled.
fn rewrite_entry(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    recalls: &mut Recalls,
    entry: Entry,
) -> Result<usize, ReadError> {
    let recalled_bytes = recalls.recall_objects(log, writer, &entry)?;
    if find_object_number(&entry).is_some() {
        return Ok(recalled_bytes);
    }
    let chunk = log.read_stored_chunk(&entry)?;
    if let Some(redacted) = chunk.redact(&log.redactions.list_pending_ranges(&entry.ranges))? {
        writer.replace_chunk(log, entry, &redacted, WriteBatch::default())?;
    }
    Ok(recalled_bytes + chunk.get_decoded_bytes())
}

/// Finds the later entries that repeat deltas of `entries`, which are in log order. A restored
/// backup can have them within the span of one join, also after their small entries were joined again.
fn find_enclosing_entries(
    log: &mut LogReader<'_>,
    entries: &[Entry],
) -> Result<Vec<Entry>, ReadError> {
    let (mut enclosing, mut offset, mut position) = (Vec::new(), 0, 0);
    for entry in entries {
        let max_position = entry.end_position + TARGET_CHUNK_BYTES as u64;
        if position > max_position {
            continue;
        }
        offset = offset.max(entry.end.offset);
        log.scan_entries(offset, |later| {
            let is_enclosing = later.start.offset < offset;
            (offset, position) = (later.end.offset, later.end_position);
            enclosing.extend(is_enclosing.then_some(later));
            position <= max_position
        })?;
    }
    Ok(enclosing)
}

/// The most deltas that one step looks for.
const MAX_STEP_TARGET_COUNT: usize = 256;

impl Redactions {
    /// Lists the first committed deltas that pending ranges name.
    pub(super) fn list_targets(&self, index: &LogIndex) -> Vec<DeltaRange> {
        let (mut targets, mut next_id) = (Vec::new(), Some(DeltaId::new(ActorId(0), 0)));
        while targets.len() < MAX_STEP_TARGET_COUNT
            && let Some((TextRange { delta, .. }, _)) =
                next_id.and_then(|id| self.list_ranges_from(id).next())
        {
            next_id = if index.is_committed(delta) {
                targets.push(DeltaRange {
                    actor: delta.actor,
                    start: delta.sequence,
                    end: delta.sequence + 1,
                });
                Some(delta.advance_by(1))
            } else {
                delta
                    .actor
                    .0
                    .checked_add(1)
                    .map(|actor| DeltaId::new(ActorId(actor), 0))
            };
        }
        targets
    }
}
