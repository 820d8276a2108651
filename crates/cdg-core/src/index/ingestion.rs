//! Adds validated runs to the index.
//!
//! No header is built for the two frequent cases: an actor's consecutive messages, which the graph
//! and the branch learn as one range, and splices that repeat a template.

use std::iter::Peekable;

use cdg_delta::{
    BlobId, BlobRange, Operation, RunHeader, RunSeries, SeriesKind, SeriesTable, TextRange,
};
use cdg_graph::DeltaId;
use smallvec::{SmallVec, smallvec};

use super::{CommentRecord, FileTable, ImportRecord, Index, RunKind, RunNumber, RunRecord};
use crate::Result;

/// A record of this many deltas is not extended. Records are loaded in the order of their numbers,
/// so those of concurrent writers must not span many chunks.
const MAX_EXTENDED_DELTA_COUNT: u32 = 2048;

/// A template of splices that was ingested.
#[derive(Clone, Copy)]
struct ResolvedTemplate<'a> {
    header: &'a RunHeader,
    record: RunRecord,
    /// The last delta of the later runs. The branch learns only this one.
    last_id: Option<DeltaId>,
}

/// Returns whether `id` has no parent by another actor.
#[inline]
fn is_sequential(id: DeltaId, parents: &[DeltaId]) -> bool {
    parents.iter().all(|parent| parent.actor == id.actor)
}

impl Index {
    /// Adds the deltas of `table` that are not known. An error changes nothing.
    pub fn add_series(&mut self, table: &SeriesTable) -> Result<()> {
        let has_known_deltas = self.validate_series(table)?;
        let mut templates: SmallVec<[Option<ResolvedTemplate<'_>>; 4]> =
            smallvec![None; table.get_template_count()];
        let (mut rows, mut sequences) = (table.iter().peekable(), Vec::new());
        while let Some(series) = rows.next() {
            let (id, template) = (series.id, &mut templates[series.template_index]);
            if has_known_deltas && self.graph.contains(id) {
                let new_sequences =
                    self.graph.get_actor_length(id.actor)..id.sequence + series.get_delta_count();
                if new_sequences.is_empty() {
                    continue;
                }
                if series.messages.is_empty() {
                    self.add_run(&series.get_header().slice(new_sequences));
                } else {
                    let mut headers = Vec::new();
                    series.visit_headers(|header| headers.push(header));
                    self.add_series(&SeriesTable::from_iter(headers))?;
                }
            } else if let SeriesKind::Message(_) = series.kind {
                self.add_messages(series, &mut rows, &mut sequences);
            } else if let Some(template) = template {
                self.add_repeated_splices(series, template.record);
                template.last_id = Some(series.get_last_id());
            } else {
                let record = self.add_run(&series.get_header());
                let record = record.filter(|record| record.kind == RunKind::Splices);
                *template = record.map(|record| ResolvedTemplate {
                    header: series.template,
                    record,
                    last_id: None,
                });
            }
        }
        for template in templates.into_iter().flatten() {
            if let Some(id) = template.last_id {
                self.branches
                    .add_deltas(&self.graph, &template.header.branch, (id, 1), None);
            }
        }
        Ok(())
    }

    fn add_to_graph(&mut self, header: &RunHeader, deltas: (DeltaId, u32), parents: &[DeltaId]) {
        self.graph
            .add_run(deltas.0, deltas.1, parents)
            .expect("the run was validated");
        self.branches
            .add_deltas(&self.graph, &header.branch, deltas, Some(parents));
    }

    /// Adds the message `first`, and the messages and their chunks that directly follow it in `rows`.
    fn add_messages<'a>(
        &mut self,
        first: RunSeries<'a>,
        rows: &mut Peekable<impl Iterator<Item = RunSeries<'a>>>,
        sequences: &mut Vec<u32>,
    ) {
        sequences.clear();
        // Returns the last message so far.
        let mut add_row = |row: RunSeries<'_>| {
            self.runs.add_cause(row.cause, row.id.actor);
            for message in row.messages {
                self.runs.add_cause(message.cause, row.id.actor);
            }
            match (row.kind, row.messages) {
                (SeriesKind::Message(_), []) => sequences.push(row.id.sequence),
                (_, group) => sequences.extend(group.iter().map(|message| message.sequence)),
            }
            DeltaId::new(row.id.actor, sequences[sequences.len() - 1])
        };
        let (mut message, mut end) = (add_row(first), first.get_last_id().advance_by(1));
        while let Some(next) = rows.next_if(|next| {
            let is_transcript = match next.kind {
                SeriesKind::Message(_) => true,
                SeriesKind::MessageChunks => next.cause == message,
                SeriesKind::Other => false,
            };
            is_transcript
                && (next.id, next.template_index) == (end, first.template_index)
                && is_sequential(next.id, next.parents)
        }) {
            message = add_row(next);
            end.sequence += next.get_delta_count();
        }
        let deltas = (first.id, end.sequence - first.id.sequence);
        self.add_to_graph(first.template, deltas, first.parents);
        self.runs.add_messages(message.actor, sequences);
    }

    /// Adds `series`, whose template gave `record`, to all but its branch.
    #[inline]
    fn add_repeated_splices(&mut self, series: RunSeries<'_>, mut record: RunRecord) {
        (record.sequence, record.delta_count) = (series.id.sequence, series.get_delta_count());
        self.graph
            .add_run(series.id, record.delta_count, series.parents)
            .expect("the run was validated");
        let run = self.add_record(record, is_sequential(series.id, series.parents));
        self.files.add_splices(&self.graph, &record, run);
    }

    /// Adds `record`. With `can_extend`, it extends its actor's last record if they are alike.
    #[inline]
    fn add_record(&mut self, record: RunRecord, can_extend: bool) -> RunNumber {
        let get_fields = |run: &RunRecord| (run.kind, run.message, run.file, run.certainty);
        if can_extend
            && record.kind != RunKind::Other
            && let Some(number) = self.runs.find_last_record(record.actor)
            && let last = &self.runs[number]
            && last.get_end_sequence() == record.sequence
            && last.delta_count < MAX_EXTENDED_DELTA_COUNT
            && get_fields(last) == get_fields(&record)
            && !self.attributions.contains_key(&last.get_id())
            && !self.revivals.contains_key(&last.get_id())
        {
            self.runs.extend_record(number, record.delta_count);
            return number;
        }
        self.runs.add_record(record)
    }

    /// Adds a run that is not a message, and returns its record if it needs one.
    fn add_run(&mut self, header: &RunHeader) -> Option<RunRecord> {
        let (id, delta_count) = (header.id, header.get_delta_count());
        self.add_to_graph(header, (id, delta_count), &header.parents);
        // A cause that is not a message stands for its own cause, so every delta traces to a message.
        let message = if header.cause == id || self.runs.is_last_message(header.cause) {
            header.cause
        } else {
            self.get_cause(header.cause)
        };
        self.runs.add_cause(message, id.actor);
        let kind = match header.operation {
            Operation::Splices { .. } => RunKind::Splices,
            Operation::Revive { revival, .. } => {
                self.revivals.insert(id, revival);
                RunKind::Splices
            }
            Operation::ExtendMessage {
                message: target, ..
            } if target == message => {
                if message.actor == id.actor
                    && self.runs.find_next_start(message).is_none()
                    && self.runs.find_record(message).is_none()
                {
                    return None;
                }
                RunKind::MessageChunks
            }
            _ => RunKind::Other,
        };
        let record = RunRecord {
            actor: id.actor,
            sequence: id.sequence,
            delta_count,
            message,
            file: FileTable::get_changed_file(header).map(|file| self.files.intern_file(file)),
            kind,
            certainty: header.certainty,
        };
        let can_extend = header.attribution.is_none()
            && !self.revivals.contains_key(&id)
            && is_sequential(id, &header.parents);
        let run = self.add_record(record, can_extend);
        self.attributions.extend(
            header
                .attribution
                .clone()
                .map(|attribution| (id, attribution)),
        );
        self.files
            .add_run(&self.graph, header, &record, run, &self.runs);
        if self.runs[run].get_id() == id {
            self.add_operation(header, run);
        }
        Some(record)
    }

    /// Adds the new record `run` to the list for its operation.
    fn add_operation(&mut self, header: &RunHeader, run: RunNumber) {
        match &header.operation {
            // An operation on a delta that is not a message has no effect.
            Operation::ExtendMessage { message, .. } if self.check_message(*message).is_ok() => {
                self.later_chunks.entry(*message).or_default().push(run)
            }
            Operation::SetMessageParent { message } if self.check_message(*message).is_ok() => {
                self.runs.add_cause(self.runs[run].message, message.actor);
                self.parent_writes.entry(*message).or_default().push(run)
            }
            Operation::Import { commit, manifest } => self.imports.push(ImportRecord {
                id: header.id,
                commit: commit.clone(),
                manifest: manifest.clone(),
            }),
            Operation::Git(record) => self.git_records.push((header.id, record.clone())),
            &Operation::Comment {
                file,
                offset,
                length,
            } => {
                let comments = self.comments.entry(file).or_default();
                comments.push(CommentRecord {
                    run,
                    offset,
                    length,
                });
            }
            Operation::Fork | Operation::Merge { .. } => self.markers.push(run),
            Operation::Redact {
                ranges,
                blobs,
                blob_ranges,
            } => self.add_redaction(header.id, ranges, blobs, blob_ranges),
            _ => {}
        }
    }

    fn add_redaction(
        &mut self,
        id: DeltaId,
        ranges: &[TextRange],
        blobs: &[BlobId],
        blob_ranges: &[BlobRange],
    ) {
        let redactions = &mut self.redactions;
        redactions.ids.insert(id);
        redactions.blobs.extend(blobs);
        for &range in blob_ranges {
            redactions
                .blob_ranges
                .entry(range.blob)
                .or_default()
                .push(range);
        }
        for &range in ranges {
            redactions
                .ranges
                .entry(range.delta)
                .or_default()
                .push(range);
            if let Some(file) = self.runs.find_record(range.delta).and_then(|run| run.file) {
                redactions
                    .files
                    .entry(self.files[file].id)
                    .or_default()
                    .insert(id);
            }
        }
    }
}
