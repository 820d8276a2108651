//! Validates series and adds them to the index.
//!
//! Only the first new series of each template looks up its cause, file and branch.

use std::hint::select_unpredictable;

use cdg_delta::{Operation, RunHeader, RunSeries, SeriesTable};
use cdg_graph::{ActorId, DeltaId, Graph};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::{FileNumber, FileTable, Index, MessageNumber};
use crate::{Error, Result};

/// What the later series of a template have in common with its first.
#[derive(Clone, Copy)]
struct ResolvedTemplate<'a> {
    header: &'a RunHeader,
    message: MessageNumber,
    file: Option<FileNumber>,
    /// The last delta of the later series. The branch learns only this one.
    last_id: Option<DeltaId>,
}

/// The number of deltas that each actor has after the series validated so far.
#[derive(Default)]
struct PendingLengths {
    indexes: FxHashMap<ActorId, usize>,
    /// The first ID that each actor lacks.
    ends: SmallVec<[DeltaId; 4]>,
    /// The indexes of the last two distinct actors. Most parents are theirs, and need no lookup.
    recent_indexes: [usize; 2],
}

impl PendingLengths {
    #[inline]
    fn is_missing(&self, graph: &Graph, id: DeltaId) -> bool {
        let previous = self
            .ends
            .get(self.recent_indexes[1])
            .filter(|end| end.actor == id.actor);
        match previous.or_else(|| Some(&self.ends[*self.indexes.get(&id.actor)?])) {
            Some(end) => id.sequence >= end.sequence,
            None => !graph.contains(id),
        }
    }

    /// Returns the index of `actor` in `ends`.
    fn add_actor(&mut self, graph: &Graph, actor: ActorId) -> usize {
        *self.indexes.entry(actor).or_insert_with(|| {
            self.ends
                .push(DeltaId::new(actor, graph.get_actor_length(actor)));
            self.ends.len() - 1
        })
    }

    #[inline]
    fn mark_recent(&mut self, index: usize) {
        let [current, previous] = self.recent_indexes;
        self.recent_indexes = [
            index,
            select_unpredictable(index == current, previous, current),
        ];
    }
}

impl Index {
    /// Adds the runs stored from `position` on. An error changes nothing.
    pub fn add_series(&mut self, mut position: u64, table: &SeriesTable) -> Result<()> {
        let has_known_series = self.validate_series(table)?;
        let mut templates: SmallVec<[Option<ResolvedTemplate<'_>>; 4]> =
            smallvec![None; table.get_template_count()];
        for series in table.iter() {
            let resolved = &mut templates[series.template_index];
            match resolved {
                _ if has_known_series && self.graph.contains(series.id) => {}
                Some(ResolvedTemplate {
                    message,
                    file: Some(file),
                    last_id,
                    ..
                }) => {
                    self.add_later_series(position, series, *message, *file);
                    *last_id = Some(series.get_last_id());
                }
                _ => *resolved = Some(self.add_first_series(position, series)),
            }
            position += u64::from(series.run_count);
        }
        for ResolvedTemplate {
            header, last_id, ..
        } in templates.into_iter().flatten()
        {
            if let Some(id) = last_id {
                self.branches
                    .add_deltas(&self.graph, &header.branch, (id, 1), None);
            }
        }
        Ok(())
    }

    /// Returns whether any series is known, or repeats an earlier one.
    fn validate_series(&self, table: &SeriesTable) -> Result<bool> {
        let mut pending = PendingLengths::default();
        // The index in `pending` for each template whose dependencies are present.
        let mut actor_indexes: SmallVec<[Option<usize>; 4]> =
            smallvec![None; table.get_template_count()];
        let (mut has_known_series, mut previous_parents) = (false, &[][..]);
        for series in table.iter() {
            let (id, known_index) = (series.id, &mut actor_indexes[series.template_index]);
            let index = known_index.unwrap_or_else(|| pending.add_actor(&self.graph, id.actor));
            pending.mark_recent(index);
            let length = pending.ends[index].sequence;
            let is_missing = |id: &DeltaId| pending.is_missing(&self.graph, *id);
            let missing_dependency = if known_index.is_some() && id.sequence == length {
                let is_checked = series.parents.len() > 2
                    && std::mem::replace(&mut previous_parents, series.parents) == series.parents;
                let parents = if is_checked { &[] } else { series.parents };
                let is_own =
                    |parent: &DeltaId| parent.actor == id.actor && parent.sequence < id.sequence;
                parents
                    .iter()
                    .copied()
                    .find(|parent| !is_own(parent) && is_missing(parent))
            } else if id.sequence >= length {
                *known_index = Some(index);
                series.get_header().list_dependencies().find(is_missing)
            } else if is_missing(&series.get_last_id())
                || self.has_different_run(&series.get_header())
            {
                return Err(Error::ConflictingRun(id));
            } else {
                has_known_series = true;
                continue;
            };
            if let Some(dependency) = missing_dependency {
                return Err(Error::MissingDependency {
                    run: id,
                    dependency,
                });
            }
            pending.ends[index].sequence = id.sequence + series.get_delta_count();
        }
        Ok(has_known_series)
    }

    /// Returns whether a known run differs from `header` in the fields that the index keeps.
    fn has_different_run(&self, header: &RunHeader) -> bool {
        self.runs.find_run(header.id).is_some_and(|run| {
            run.get_id() != header.id
                || run.delta_count != header.get_delta_count()
                || run.file.map(|file| self.files[file].id) != FileTable::get_changed_file(header)
        })
    }

    fn add_first_series<'a>(
        &mut self,
        position: u64,
        series: RunSeries<'a>,
    ) -> ResolvedTemplate<'a> {
        let header = &*series.get_header();
        let (mut id, mut run_count) = (series.id, series.run_count);
        if !self.continues_last_series(position, series, || self.get_cause(header)) {
            self.add_run(position, header);
            (id, run_count) = (id.advance_by(series.run_length), run_count - 1);
        }
        let record = self.runs.extend_last_series(run_count, series.run_length);
        if run_count > 0 {
            let delta_count = run_count * series.run_length;
            self.graph
                .add_run(id, delta_count, &[])
                .expect("the series was validated");
            self.branches
                .add_deltas(&self.graph, &header.branch, (id, delta_count), Some(&[]));
            if let Some(file) = record.file {
                self.files
                    .add_splices(&self.graph, file, (id, delta_count), None);
            }
        }
        ResolvedTemplate {
            header: series.template,
            message: record.message,
            file: record.file,
            last_id: None,
        }
    }

    /// Adds `series`, which has splices on `file` that `message` caused, to all but its branch.
    #[inline]
    fn add_later_series(
        &mut self,
        position: u64,
        series: RunSeries<'_>,
        message: MessageNumber,
        file: FileNumber,
    ) {
        let deltas = (series.id, series.get_delta_count());
        self.graph
            .add_run(deltas.0, deltas.1, series.parents)
            .expect("the series was validated");
        let run = if self.continues_last_series(position, series, || message) {
            self.runs
                .extend_last_series(series.run_count, series.run_length);
            None
        } else {
            Some(
                self.runs
                    .add_series(deltas, series.run_count, position, message, Some(file)),
            )
        };
        self.files.add_splices(&self.graph, file, deltas, run);
    }

    /// Returns whether the new `series` repeats the last one and has it as its only parent.
    #[inline]
    fn continues_last_series(
        &self,
        position: u64,
        series: RunSeries<'_>,
        get_cause: impl FnOnce() -> MessageNumber,
    ) -> bool {
        let (Some(number), &[parent]) = (self.runs.get_last_number(), series.parents) else {
            return false;
        };
        let last = &self.runs[number];
        let is_adjacent = position == last.get_end_position()
            && parent == last.get_last_id()
            && series.id == parent.advance_by(1);
        let is_repeat = || match series.template.operation {
            Operation::Splices { file, .. } => last.file.is_some_and(|last_file| {
                let record = &self.files[last_file];
                record.id == file
                    && record.splice_runs.last() == Some(&number)
                    && series.run_length == last.get_run_length()
            }),
            Operation::ExtendMessage { message, .. } => self
                .get_message_number(message)
                .is_ok_and(|message| self.messages[message].text_runs[1..].last() == Some(&number)),
            _ => false,
        };
        is_adjacent && is_repeat() && get_cause() == last.message
    }
}
