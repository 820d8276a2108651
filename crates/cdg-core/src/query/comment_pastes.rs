//! The evidence in the history that the deleted text of a comment was pasted elsewhere.

use cdg_delta::{FileId, Operation};
use cdg_graph::DeltaId;
use rustc_hash::FxHashSet;

use super::comment_copies::map_range;
use crate::index::Index;
use crate::{Document, Result, Source};

/// Returns whether `insertion` descends from `deletion`, and each file change between them has the cause of either.
fn is_next_change(index: &Index, deletion: DeltaId, insertion: DeltaId) -> bool {
    let (graph, ids) = (&index.graph, [deletion, insertion]);
    let [from, to] = ids.map(|id| graph.get_delta_clock(id).expect("the delta was ingested"));
    let causes = ids.map(|id| index.runs.find_record(id).map(|run| run.message));
    let mut is_next = graph.includes(to, deletion);
    graph.diff_clocks(from, to, |actor, start, end| {
        is_next = is_next
            && (index.runs.list_actor_runs(actor, start..end))
                .all(|run| run.file.is_none() || causes.contains(&Some(run.message)));
    });
    is_next
}

impl<S: Source> Document<S> {
    /// Lists the files with a delta that is in `to` and not in `from`, or returns `None` if they are more than `limit`.
    /// It reads no tree, and stops at `limit`.
    pub fn list_files_edited_since(
        &mut self,
        from: &[DeltaId],
        to: &[DeltaId],
        limit: usize,
    ) -> Result<Option<Vec<FileId>>> {
        let (from, to) = (self.get_clock(from)?, self.get_clock(to)?);
        let (index, mut files) = (&self.index, FxHashSet::default());
        index.graph.diff_clocks(from, to, |actor, start, end| {
            for run in index.runs.list_actor_runs(actor, start.min(end)..end) {
                if files.len() > limit {
                    break;
                }
                files.extend(run.file.map(|file| index.files[file].id));
            }
        });
        Ok((files.len() <= limit).then(|| Vec::from_iter(files)))
    }

    /// Returns whether `insertion` directly follows a delta of `version` that deleted text of `comment`, or its file.
    pub fn is_after_comment_deletion(
        &mut self,
        version: &[DeltaId],
        comment: DeltaId,
        insertion: DeltaId,
    ) -> Result<bool> {
        self.index.check_delta(insertion)?;
        let header = self.get_run_structure(comment)?;
        let Operation::Comment {
            file,
            offset,
            length,
            ..
        } = header.operation
        else {
            return Ok(false);
        };
        let (start_clock, clock) = (self.get_clock(&header.parents)?, self.check_out(version)?);
        let state = self.tree.find_last_state(file, &self.index);
        let Some(state) = state.filter(|state| state.entry.blob.is_none() && length > 0) else {
            return Ok(false);
        };
        self.map_weave(&state, &[clock], |index, weave, _| {
            let (graph, anchor) = (&index.graph, offset..offset.saturating_add(length));
            let removals = (index.files.find_record(file).into_iter())
                .flat_map(|record| record.removals.list_writes(graph, clock));
            let mut deletions = Vec::from_iter(removals.map(|(id, ())| *id));
            if let Some(range) = map_range(weave, graph, (start_clock, &anchor), clock)? {
                weave.visit_range_fragments(graph, clock, range, |fragment| {
                    deletions.extend(fragment.deleters.iter().map(|deleter| deleter.id));
                })?;
            }
            Ok(deletions.into_iter().any(|deletion| {
                !graph.includes(start_clock, deletion) && is_next_change(index, deletion, insertion)
            }))
        })
    }
}
