//! The log of runs.
//!
//! An entry of the log is a message, the chunks that directly follow it, or a record of the index.
//! Which adjacent saves share an entry may differ between replicas.

use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::{Attribution, Certainty, FileId, Run, RunHeader};
use cdg_graph::{ActorId, Clock, DeltaId};

use crate::cache::ChunkPart;
use crate::index::{Index, RunEntry, RunKind, RunNumber, RunRecord};
use crate::{Document, Result, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryFilter {
    All,
    /// The runs that change the file.
    File(FileId),
    /// The runs that the message caused, other than messages.
    Cause(DeltaId),
    ForksAndMerges,
}

impl Index {
    /// Lists the last deltas of entries of `clock` before `before`, latest first. `find_last` returns
    /// the sequence numbers of an actor's last entry before a sequence number.
    pub(super) fn merge_backward(
        &self,
        clock: Clock,
        before: Option<DeltaId>,
        find_last: impl Fn(ActorId, u32) -> Option<Range<u32>>,
    ) -> impl Iterator<Item = DeltaId> {
        let before_key = before.map(|before| self.get_order_key(before));
        let get_end_key = move |actor, end: u32| {
            Some(self.get_order_key(DeltaId::new(actor, end.checked_sub(1)?)))
        };
        // An item without a start is an upper bound. Most actors never reach the front.
        let mut queue = Vec::new();
        self.graph
            .diff_clocks(Clock::default(), clock, |actor, _, end| {
                let end = before_key.map_or(end, |key| {
                    end.min(1 + self.count_preceding_deltas(actor, end, key))
                });
                queue.extend(get_end_key(actor, end).map(|key| (key, None)));
            });
        let mut queue = BinaryHeap::from(queue);
        std::iter::from_fn(move || {
            loop {
                let (key @ (_, id), start) = queue.pop()?;
                let Some(start) = start else {
                    let entry = find_last(id.actor, id.sequence + 1);
                    queue.extend(entry.and_then(|entry| {
                        Some((get_end_key(id.actor, entry.end)?, Some(entry.start)))
                    }));
                    continue;
                };
                queue.extend(get_end_key(id.actor, start).map(|key| (key, None)));
                if before_key.is_none_or(|before_key| key < before_key) {
                    return Some(id);
                }
            }
        })
    }

    /// Returns the sequence numbers before `end` of the entry that holds the delta before `end`.
    fn find_last_entry(&self, actor: ActorId, end: u32) -> Range<u32> {
        match self.runs.get_entry(DeltaId::new(actor, end - 1)) {
            RunEntry::Message(message) => (message.sequence + 1).min(end - 1)..end,
            RunEntry::Record(record) => record.get_id().sequence..end,
        }
    }

    /// Lists the last delta in `clock` of each of `records`.
    fn list_last_ids<'a>(
        &self,
        clock: Clock,
        records: impl Iterator<Item = &'a RunRecord>,
    ) -> Vec<DeltaId> {
        records
            .filter_map(|run| self.get_last_included_id(run, clock))
            .collect()
    }
}

impl<S: Source> Document<S> {
    /// Lists, by name, the branches that have a delta outside `version`.
    pub fn list_unmerged_branches(&mut self, version: &[DeltaId]) -> Result<Vec<Arc<str>>> {
        let clock = self.get_clock(version)?;
        Ok(self
            .index
            .branches
            .list_unmerged_names(&self.index.graph, clock))
    }

    /// Removes the repeats of `ids`, and orders them so that reading each decodes few chunks.
    pub fn sort_for_reading(&self, ids: &mut Vec<DeltaId>) {
        self.index.sort_by_chunk(ids, |&id| id);
        ids.dedup();
    }

    /// Returns the author of each run that holds one of `deltas`, by the last ID of that run.
    pub fn load_run_authors(
        &mut self,
        deltas: impl Iterator<Item = DeltaId>,
    ) -> Result<BTreeMap<DeltaId, Arc<str>>> {
        let mut authors = Vec::new();
        self.loader
            .visit_runs(&self.index, deltas.collect(), |run| {
                authors.push((run.header.get_last_id(), run.header.author))
            })?;
        Ok(BTreeMap::from_iter(authors))
    }

    /// Returns the stored run that holds `delta`.
    pub fn get_run(&mut self, delta: DeltaId) -> Result<Run> {
        self.loader
            .load_run(&self.index, delta, ChunkPart::Transcript)
    }

    /// Returns the header of the stored run that holds `delta`, with the time of `delta`.
    pub fn get_run_header(&mut self, delta: DeltaId) -> Result<RunHeader> {
        if (self.index.runs.find_record(delta)).is_some_and(|record| record.kind == RunKind::Other)
        {
            // The run has one delta, so no text needs to be decompressed.
            return Ok(self
                .loader
                .load_run(&self.index, delta, ChunkPart::Headers)?
                .header);
        }
        let run = self.get_run(delta)?;
        let content = run
            .list_deltas()
            .nth((delta.sequence - run.header.id.sequence) as usize);
        let time_ms = content.map_or(run.header.time_ms, |content| content.time_ms);
        Ok(RunHeader {
            time_ms,
            ..run.header
        })
    }

    /// Lists the headers of the known messages in the stored chunk that holds `delta`. Reading one
    /// header decodes all of them, so a caller that needs many in random order should keep these.
    pub fn list_chunk_messages(&mut self, delta: DeltaId) -> Result<Vec<RunHeader>> {
        self.loader.load_message_headers(&self.index, delta)
    }

    /// As [`Self::get_run_header`], with the time 0 and no external ID. It needs no transcript.
    pub fn get_run_structure(&mut self, delta: DeltaId) -> Result<RunHeader> {
        let mut header = self
            .loader
            .load_run(&self.index, delta, ChunkPart::Files)?
            .header;
        header.time_ms = 0;
        if let cdg_delta::Operation::Message { external_id, .. } = &mut header.operation {
            *external_id = None;
        }
        Ok(header)
    }

    /// Returns the message that caused `delta`, how that was established, and any further evidence.
    /// It reads no chunk.
    pub fn get_cause(
        &self,
        delta: DeltaId,
    ) -> Result<(DeltaId, Certainty, Option<&Arc<Attribution>>)> {
        let index = &self.index;
        if let Some(record) = index.find_unattributed_record(delta) {
            return Ok((record.message, record.certainty, None));
        }
        index.check_delta(delta)?;
        Ok((
            index.get_cause(delta),
            index.get_link_certainty(delta),
            index.get_attribution(delta),
        ))
    }

    /// Returns whether the cause of `delta` is a tool call that has not completed. Its certainty is then
    /// unknown, that call is its only candidate, and its author is to be shown as [`cdg_delta::UNKNOWN_AUTHOR`].
    pub fn has_incomplete_cause(&self, delta: DeltaId) -> bool {
        self.index.has_incomplete_cause(delta)
    }

    /// Lists the messages that may have caused `delta`, if its cause is unknown.
    pub fn list_candidate_causes(&self, delta: DeltaId) -> &[DeltaId] {
        let attribution = (self.index.get_attribution(delta))
            .filter(|_| self.index.get_link_certainty(delta) == Certainty::Unknown);
        attribution.map_or(&[], |attribution| &attribution.candidates)
    }

    /// Lists the last delta in `version` of each matching run, by causal depth and ID.
    pub fn list_history(
        &mut self,
        version: &[DeltaId],
        filter: HistoryFilter,
    ) -> Result<Vec<DeltaId>> {
        let mut ids = self.list_recent_history(version, filter, None, usize::MAX)?;
        ids.reverse();
        Ok(ids)
    }

    /// As [`Self::list_history`], for up to `limit` runs that end before the delta `before`, latest first.
    pub fn list_recent_history(
        &mut self,
        version: &[DeltaId],
        filter: HistoryFilter,
        before: Option<DeltaId>,
        limit: usize,
    ) -> Result<Vec<DeltaId>> {
        let clock = self.get_clock(version)?;
        let index = &self.index;
        before.map_or(Ok(()), |before| index.check_delta(before))?;
        let ids = match filter {
            HistoryFilter::All => {
                let find_last = |actor, end| Some(index.find_last_entry(actor, end));
                return Ok(index
                    .merge_backward(clock, before, find_last)
                    .take(limit)
                    .collect());
            }
            HistoryFilter::File(file) => {
                let records = index
                    .runs
                    .list_records(RunNumber::default())
                    .map(|(_, run)| run);
                let has_file = |run: &&RunRecord| {
                    run.file
                        .is_some_and(|number| index.files[number].id == file)
                };
                index.list_last_ids(clock, records.filter(has_file))
            }
            HistoryFilter::Cause(message) => {
                index.check_message(message)?;
                let records = index.runs.list_dependent_records(&[message], false);
                let records =
                    records.filter(|run| run.message == message && run.get_id() != message);
                let mut ids = index.list_last_ids(clock, records);
                let first_range = index.list_message_ranges(message, Some(clock)).next();
                let chunks = first_range.filter(|&(id, count)| id == message && count > 1);
                ids.extend(chunks.map(|(id, count)| id.advance_by(count - 1)));
                ids
            }
            HistoryFilter::ForksAndMerges => {
                index.list_last_ids(clock, index.markers.iter().map(|&run| &index.runs[run]))
            }
        };
        let before_key = before.map(|before| index.get_order_key(before));
        let mut keys = Vec::from_iter(ids.into_iter().map(|id| index.get_order_key(id)));
        keys.retain(|&key| before_key.is_none_or(|before_key| key < before_key));
        keys.sort_unstable();
        Ok(keys
            .into_iter()
            .rev()
            .take(limit)
            .map(|(_, id)| id)
            .collect())
    }
}
