//! What messages changed, including the changes that left no text.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::Certainty;
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::index::{Index, RunNumber, RunRecord};
use crate::{Document, FileDiff, Result, Source, Unit};

/// Consecutive file changes with one cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MessageEdit {
    pub message: DeltaId,
    pub certainty: Certainty,
    pub from: Frontier,
    pub to: Frontier,
    /// The difference between `from` and `to`.
    pub files: Vec<FileDiff>,
}

/// A merge's conflict records and its other writes only borrow a cause.
fn is_cause_borrowed(index: &Index, clock: Clock, run: &RunRecord) -> bool {
    run.file.is_some_and(|file| {
        let (file, id) = (&index.files[file], run.get_id());
        file.conflict_records.iter().any(|(other, _)| *other == id)
            || (run.certainty != Certainty::Exact && file.is_merge_write(&index.graph, clock, id))
    })
}

impl<S: Source> Document<S> {
    /// Lists the edits in `version` of `message` and of its descendants, by causal depth and ID.
    pub fn list_message_edits(
        &mut self,
        version: &[DeltaId],
        message: DeltaId,
        unit: Unit,
    ) -> Result<Vec<MessageEdit>> {
        let mut edits = self.list_message_edit_versions(version, message)?;
        for edit in &mut edits {
            edit.files = self.diff_versions(&edit.from, &edit.to, unit)?;
        }
        edits.retain(|edit| !edit.files.is_empty());
        Ok(edits)
    }

    /// As [`Self::list_message_edits`], with empty `files`. It merges no text.
    pub fn list_message_edit_versions(
        &mut self,
        version: &[DeltaId],
        message: DeltaId,
    ) -> Result<Vec<MessageEdit>> {
        self.index.check_message(message)?;
        let clock = self.get_clock(version)?;
        let records = self.index.runs.list_dependent_records(&[message], true);
        let records = records.filter(|run| run.file.is_some());
        let mut runs = Vec::from_iter(records.filter_map(|run| {
            Some((
                run.get_id(),
                self.index.get_last_included_id(run, clock)?,
                run.message,
            ))
        }));
        self.index.sort_by_chunk(&mut runs, |&(.., cause)| cause);
        let (mut is_descendant, mut selected_runs) =
            (FxHashMap::from_iter([(message, true)]), Vec::new());
        for run @ (_, _, cause) in runs {
            let (mut chain, mut ancestor) = (Vec::new(), Some(cause));
            while let Some(id) = ancestor.filter(|id| !is_descendant.contains_key(id)) {
                chain.push(id);
                ancestor = self.get_message_parent(id)?;
            }
            let is_selected = ancestor.is_some_and(|id| is_descendant[&id]);
            is_descendant.extend(chain.into_iter().map(|id| (id, is_selected)));
            selected_runs.extend(is_selected.then_some(run));
        }
        selected_runs.sort_unstable();
        let mut edits = Vec::<MessageEdit>::new();
        for (id, last_id, message) in selected_runs {
            let from = self
                .get_run_structure(id)?
                .slice(id.sequence..id.sequence + 1)
                .parents;
            let certainty = self.index.get_link_certainty(id);
            match edits.last_mut() {
                Some(edit)
                    if (edit.message, edit.certainty) == (message, certainty)
                        && edit.to == from =>
                {
                    edit.to = last_id.into()
                }
                _ => edits.push(MessageEdit {
                    certainty,
                    message,
                    from,
                    to: last_id.into(),
                    files: Vec::new(),
                }),
            }
        }
        edits.sort_by_cached_key(|edit| self.index.get_order_key(edit.to[0]));
        Ok(edits)
    }

    /// Returns whether a merge in `version` wrote `delta`, so that its cause has not made it.
    pub fn has_borrowed_cause(&mut self, version: &[DeltaId], delta: DeltaId) -> Result<bool> {
        let clock = self.get_clock(version)?;
        let run = self.index.runs.find_record(delta);
        Ok(run.is_some_and(|run| is_cause_borrowed(&self.index, clock, run)))
    }

    /// Maps each of `messages`, or every message, to the files that it changed in `version`. A file has its
    /// path in `version`, or its last path if it is removed, and the least certain cause of those changes.
    pub fn list_changed_paths(
        &mut self,
        version: &[DeltaId],
        messages: Option<&[DeltaId]>,
    ) -> Result<FxHashMap<DeltaId, BTreeMap<Arc<str>, Certainty>>> {
        let clock = self.check_out(version)?;
        let (index, mut file_paths) = (&self.index, FxHashMap::default());
        let mut paths = FxHashMap::<_, BTreeMap<_, _>>::default();
        let records: Box<dyn Iterator<Item = _>> = match messages {
            Some(messages) => {
                let causes = FxHashSet::from_iter(messages);
                let records = index.runs.list_dependent_records(messages, false);
                Box::new(records.filter(move |run| causes.contains(&run.message)))
            }
            None => Box::new(
                index
                    .runs
                    .list_records(RunNumber::default())
                    .map(|(_, run)| run),
            ),
        };
        for run in records {
            if let Some(file) = run
                .file
                .filter(|_| index.graph.includes(clock, run.get_id()))
                && !is_cause_borrowed(index, clock, run)
            {
                let find_path = || {
                    Some(
                        self.tree
                            .find_last_state(index.files[file].id, index)?
                            .entry
                            .path,
                    )
                };
                let certainties = paths.entry(run.message).or_default();
                if let Some(path) = file_paths.entry(file).or_insert_with(find_path) {
                    let certainty = certainties.entry(path.clone()).or_insert(Certainty::Exact);
                    *certainty = index.get_link_certainty(run.get_id()).max(*certainty);
                }
            }
        }
        Ok(paths)
    }
}
