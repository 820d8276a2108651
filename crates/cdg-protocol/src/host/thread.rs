//! A thread in memory: validation of uploads against committed and proposed entries.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use cdg_delta::{REDACTION_PLACEHOLDER, Run, TextRange};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::index::LogIndex;
use super::keys::{build_checkpoint_key, build_entry_key};
use super::log::{Entry, ThreadLog};
use super::offers::Negotiation;
use super::{ConnectionId, catalog};
use crate::Refusal;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{Upload, Uploaders};

/// A proposed change to the log.
#[derive(Default)]
pub struct PendingWrite {
    pub append: Option<Append>,
    /// New versions of earlier entries, redacted or repacked.
    pub rewritten: Vec<Entry>,
    /// The sessions whose duplicate uploads are acknowledged when this write commits.
    pub duplicate_uploaders: SmallVec<[ConnectionId; 2]>,
}

pub struct Append {
    pub entry: Entry,
    pub live_runs: Option<Arc<Vec<Run>>>,
    pub connection: ConnectionId,
}

/// On a follower, only `log` and `sessions` are used.
pub struct Thread {
    pub log: ThreadLog,
    pub index: LogIndex,
    /// In proposal order.
    pub pending: VecDeque<PendingWrite>,
    pub pending_bytes: usize,
    pub sessions: BTreeSet<ConnectionId>,
    pub subscribers: BTreeSet<ConnectionId>,
    pub negotiation: Negotiation,
}

impl Thread {
    pub fn new(log: ThreadLog, index: LogIndex) -> Self {
        Self {
            log,
            index,
            pending: VecDeque::new(),
            pending_bytes: 0,
            sessions: BTreeSet::new(),
            subscribers: BTreeSet::new(),
            negotiation: Negotiation::default(),
        }
    }

    /// Returns the runs of `upload` that the log lacks, or `None` if it has them all. Refuses an
    /// upload that gives a known ID different content.
    pub fn validate_upload(
        &mut self,
        reader: &mut dyn ShardReader,
        mut upload: Upload,
    ) -> Result<Option<Upload>, Refusal> {
        if upload
            .ranges
            .iter()
            .any(|range| range.start < self.index.get_length(range.actor))
        {
            let is_known =
                |run: &Run| run.header.id.sequence < self.index.get_length(run.header.id.actor);
            let (known_runs, new_runs): (Vec<_>, Vec<_>) =
                upload.chunk.decode_runs()?.into_iter().partition(is_known);
            self.compare_duplicates(reader, &known_runs)?;
            if new_runs.is_empty() {
                return Ok(None);
            }
            upload = Upload::from_runs(new_runs)?;
        }
        Ok(Some(upload))
    }

    /// Refuses an upload that depends on a delta outside the log.
    pub fn check_dependencies(&self, upload: &Upload) -> Result<(), Refusal> {
        match upload
            .dependencies
            .iter()
            .find(|id| id.sequence >= self.index.get_length(id.actor))
        {
            Some(id) => Err(Refusal::Invalid(format!(
                "the upload depends on delta {id}, which the thread lacks"
            ))),
            None => Ok(()),
        }
    }

    fn compare_duplicates(
        &mut self,
        reader: &mut dyn ShardReader,
        runs: &[Run],
    ) -> Result<(), Refusal> {
        let mut unchecked: FxHashMap<_, _> = runs.iter().map(|run| (run.header.id, run)).collect();
        let refuse_delta =
            |id| Refusal::Invalid(format!("delta {id} already exists with different content"));
        for id in runs.iter().map(|run| run.header.id) {
            if !unchecked.contains_key(&id) {
                continue;
            }
            let entry = self.find_entry(reader, id)?;
            for stored in entry.chunk.decode_runs().map_err(ReadError::from)? {
                if unchecked
                    .remove(&stored.header.id)
                    .is_some_and(|run| !is_same_run(run, &stored))
                {
                    return Err(refuse_delta(stored.header.id));
                }
            }
            if unchecked.contains_key(&id) {
                return Err(refuse_delta(id));
            }
        }
        Ok(())
    }

    /// Returns the newest version, proposed or committed, of the entry that holds the known `id`.
    fn find_entry(
        &mut self,
        reader: &mut dyn ShardReader,
        id: DeltaId,
    ) -> Result<Entry, ReadError> {
        let contains_id = |entry: &Entry| entry.ranges.iter().any(|range| range.contains(id));
        let mut proposed = self.pending.iter().rev().flat_map(|write| {
            write
                .rewritten
                .iter()
                .chain(write.append.iter().map(|append| &append.entry))
        });
        if let Some(entry) = proposed.find(|entry| contains_id(entry)) {
            return Ok(entry.clone());
        }
        let mut offset = self.index.find_search_offset(id).unwrap_or(u64::MAX);
        while let Some(entry) = self.log.read_entry(reader, offset)? {
            if contains_id(&entry) {
                return Ok(Entry::clone(&entry));
            }
            offset = entry.end.offset;
        }
        Err(ReadError(format!(
            "the log of thread {} lacks the indexed delta {id}",
            self.log.name
        )))
    }

    /// Assigns the next log offsets to a validated `upload`, and returns the batch to propose.
    /// On an error the thread is unchanged.
    pub fn append_upload(
        &mut self,
        reader: &mut dyn ShardReader,
        upload: Upload,
        connection: ConnectionId,
        uploader: &Arc<str>,
        checkpoint_interval_bytes: u64,
    ) -> Result<WriteBatch, ReadError> {
        let mut batch = WriteBatch {
            purge: !upload.redactions.is_empty(),
            ..WriteBatch::default()
        };
        let mut entry = Entry {
            start: self.index.end,
            end: self.index.end.append_suffix(upload.suffix),
            end_position: self.index.end_position + upload.get_byte_count() as u64,
            ranges: upload.ranges,
            uploaders: Uploaders::default(),
            chunk: upload.chunk,
        };
        entry
            .uploaders
            .push_runs(uploader, upload.suffix.offset as u32);
        let rewritten = self.redact_entries(reader, &mut entry, upload.redactions)?;

        let name = &self.log.name;
        if entry.start.offset == 0 {
            catalog::write_creation(&mut batch, name, uploader, upload.time_ms);
        }
        // The disk may still hold the small entries that a redacted entry was repacked from.
        for entry in rewritten
            .iter()
            .filter(|entry| entry.start.offset + 1 < entry.end.offset)
        {
            batch.delete_range(
                build_entry_key(name, entry.start.offset + 1),
                build_entry_key(name, entry.end.offset),
            );
        }
        for entry in rewritten.iter().chain([&entry]) {
            batch.put(build_entry_key(name, entry.end.offset), entry.encode());
        }
        self.index.append_entry(&entry);
        self.index.redaction_count += upload.redaction_count;
        if upload.redaction_count > 0 || self.index.is_checkpoint_due(checkpoint_interval_bytes) {
            batch.put(build_checkpoint_key(name), self.index.take_checkpoint());
        }
        let append = Some(Append {
            entry,
            live_runs: upload.live_runs,
            connection,
        });
        self.pending.push_back(PendingWrite {
            append,
            rewritten,
            ..PendingWrite::default()
        });
        Ok(batch)
    }

    /// Applies `ranges` to `new_entry`, and returns the earlier entries that they change.
    fn redact_entries(
        &mut self,
        reader: &mut dyn ShardReader,
        new_entry: &mut Entry,
        mut ranges: Vec<TextRange>,
    ) -> Result<Vec<Entry>, ReadError> {
        redact_entry(new_entry, &mut ranges)?;
        let mut rewritten = Vec::new();
        while let Some(range) = ranges.first() {
            let entry = self.find_entry(reader, range.run)?;
            let mut entry = self.log.find_enclosing_entry(reader, entry)?;
            if redact_entry(&mut entry, &mut ranges)? {
                rewritten.push(entry);
            }
        }
        Ok(rewritten)
    }
}

/// Applies and removes those of `ranges` that lie in `entry`. Returns whether `entry` changed.
fn redact_entry(entry: &mut Entry, ranges: &mut Vec<TextRange>) -> Result<bool, ReadError> {
    let is_in_entry =
        |text: &mut TextRange| entry.ranges.iter().any(|range| range.contains(text.run));
    let entry_ranges: Vec<_> = ranges.extract_if(.., is_in_entry).collect();
    if !entry_ranges.is_empty()
        && let Some(chunk) = entry.chunk.redact(&entry_ranges)?
    {
        entry.chunk = chunk;
        return Ok(true);
    }
    Ok(false)
}

/// Compares two runs, except where either holds a redaction placeholder.
fn is_same_run(left: &Run, right: &Run) -> bool {
    fn list_splice_shapes(run: &Run) -> impl Iterator<Item = (u32, u32, usize)> {
        run.body.list_splices().map(|splice| {
            (
                splice.offset,
                splice.delete_count,
                splice.text.chars().count(),
            )
        })
    }
    let (left_text, right_text) = (left.body.get_text().chars(), right.body.get_text().chars());
    left == right
        || left.header == right.header
            && list_splice_shapes(left).eq(list_splice_shapes(right))
            && left_text.clone().count() == right_text.clone().count()
            && left_text.zip(right_text).all(|(left, right)| {
                left == right || [left, right].contains(&REDACTION_PLACEHOLDER)
            })
}
