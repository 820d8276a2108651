//! Follows a comment from text that a merge has deleted to the copy that the merge kept.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::{Certainty, FileId};
use cdg_graph::{Clock, DeltaId, Frontier, Graph};
use cdg_text::Weave;
use rustc_hash::FxHashMap;

use super::anchors::AnchoredRange;
use super::range_mapping::{map_edited_range, map_unchanged_range};
use crate::index::{FileRecord, Index, RunKind, is_check_record};
use crate::tree::FileState;
use crate::{Document, Result, Source};

/// Ends the search among files that concurrent writes have removed in favor of each other.
const MAX_REMOVED_COPY_COUNT: usize = 64;

/// Returns the range at `clock` from the first to the last character of `range` at `start_clock`.
pub(super) fn map_range(
    weave: &mut Weave,
    graph: &Graph,
    (start_clock, range): (Clock, &Range<u32>),
    clock: Clock,
) -> Result<Option<Range<u32>>> {
    let anchors = [(start_clock, range.start), (start_clock, range.end - 1)];
    Ok(match weave.map_anchors(graph, &anchors, clock)?[..] {
        [Some((start, _)), Some((last, is_visible))] => Some(start..last + u32::from(is_visible)),
        _ => None,
    })
}

/// Returns whether `files` were created concurrently, and no user who had both renamed one before `removal`.
fn may_be_duplicates(index: &Index, files: [FileId; 2], removal: DeltaId) -> bool {
    let [FileId::Created(first), FileId::Created(second)] = files else {
        return false;
    };
    let graph = &index.graph;
    let clock = (graph.get_delta_clock(removal)).expect("the removal was ingested");
    let records = files
        .iter()
        .filter_map(|&file| index.files.find_record(file));
    let mut renames = records.flat_map(|record| record.path.list_past_writes(graph, clock));
    !graph.is_ancestor(first, second)
        && !graph.is_ancestor(second, first)
        && !renames.any(|&(rename, _)| {
            // The writes of one merge share an inferred cause.
            let is_merge_write = index.get_cause(rename) == index.get_cause(removal)
                && index.get_certainty(rename) == Certainty::Inferred;
            graph.is_ancestor(first, rename) && graph.is_ancestor(second, rename) && !is_merge_write
        })
}

/// Returns whether one of the edits that directly precede the check `record` has an origin.
fn has_copied_text(index: &Index, record: DeltaId) -> bool {
    let find_previous = |id: DeltaId| {
        let previous = DeltaId::new(id.actor, id.sequence.checked_sub(1)?);
        let run = index.runs.find_record(previous)?;
        (run.kind == RunKind::Splices).then(|| run.get_id())
    };
    std::iter::successors(find_previous(record), |&id| find_previous(id)).any(|id| {
        index
            .get_attribution(id)
            .is_some_and(|found| found.origin.is_some())
    })
}

/// If git wrote `deleter`, lists the records in `clock` of the merges of `file` in which only one side has
/// it, and which have copied text. Before format 4, that was how a merge left a deletion out.
pub(super) fn list_git_merges(
    index: &Index,
    file: &FileRecord,
    clock: Clock,
    deleter: DeltaId,
) -> impl Iterator<Item = DeltaId> {
    let (graph, is_by_git) = (&index.graph, index.is_git_write(deleter));
    let has_deleter =
        move |side: &Frontier| side.iter().any(|&tip| graph.is_ancestor(deleter, tip));
    let records = file.conflict_records.iter().filter(move |(id, record)| {
        is_by_git
            && is_check_record(record)
            && graph.includes(clock, *id)
            && has_deleter(&record.sides[0]) != has_deleter(&record.sides[1])
            && has_copied_text(index, *id)
    });
    records.map(|(id, _)| *id)
}

/// The renamed and the removed files, by each path that they have had.
pub(super) type FormerPaths = FxHashMap<Arc<str>, Vec<FileId>>;

/// The writes of a merge that deleted one copy of a text.
struct Replacement {
    /// The file of the copy that stayed.
    copy: FileState,
    /// The last of the writes.
    delta: DeltaId,
    /// The version before the merge that has the deleted copy.
    old_version: Frontier,
}

impl<S: Source> Document<S> {
    /// Returns the file and the range at `clock` of the copy that replaced all or part of the text of
    /// `comment` in `state`. The tree must be at `clock`.
    pub(super) fn find_comment_copy(
        &mut self,
        clock: Clock,
        state: &FileState,
        comment: AnchoredRange,
        former_paths: &FormerPaths,
    ) -> Result<Option<(FileState, Range<u32>)>> {
        let last_path = state.entry.path.clone();
        let (mut state, mut delta) = (state.clone(), comment.delta);
        let mut result: Option<(FileState, Range<u32>)> = None;
        let mut start_clock = comment.get_parent_clock(&self.index.graph);
        let mut range = comment.offset..comment.offset.saturating_add(comment.length);
        if comment.length == 0 {
            // An empty range follows the character before it, or else the first one.
            range = comment.offset.saturating_sub(1)..comment.offset.max(1);
        }
        // Another merge may have deleted the copy too, or a part of it.
        let mut visited_merges = Vec::new();
        while !range.is_empty()
            && let Some(replacement) = self.find_replacement(
                clock,
                &state,
                (delta, &visited_merges),
                (start_clock, &range),
                former_paths,
            )?
            && !visited_merges.contains(&replacement.delta)
        {
            visited_merges.push(replacement.delta);
            let (old_clock, merged_clock) = (
                self.get_clock(&replacement.old_version)?,
                self.get_clock(&[replacement.delta])?,
            );
            let old_texts = self.map_weave(&state, &[clock], |index, weave, _| {
                let old_range = map_range(weave, &index.graph, (start_clock, &range), old_clock)?;
                let mut texts = vec![(weave.read_text(&index.graph, start_clock)?, range.clone())];
                if let Some(old_range) = old_range.filter(|range| !range.is_empty()) {
                    texts.push((weave.read_text(&index.graph, old_clock)?, old_range));
                }
                Ok(texts)
            })?;
            let ranges = self.map_weave(&replacement.copy, &[clock], |index, weave, _| {
                let merged_text = weave.read_text(&index.graph, merged_clock)?;
                let unchanged_range = (old_texts.iter()).find_map(|(text, range)| {
                    map_unchanged_range(text, &merged_text, range.clone())
                });
                // The copy that stays may have an edit by the other side. A similar line is no copy if the range was
                // deleted before the merge, and it may be an earlier text if the merge lacks the comment.
                let Some(range) = unchanged_range.or_else(|| {
                    let (side_text, range) = old_texts.get(1)?;
                    (index.graph.includes(merged_clock, delta))
                        .then(|| map_edited_range(side_text, &merged_text, range.clone()))?
                }) else {
                    return Ok(None);
                };
                let current = map_range(weave, &index.graph, (merged_clock, &range), clock)?;
                Ok(current.map(|current| (range, current)))
            })?;
            let Some((merged_range, current)) = ranges else {
                continue;
            };
            (state, delta, start_clock) = (replacement.copy, replacement.delta, merged_clock);
            range = merged_range;
            let is_better = match &result {
                Some((other, range))
                    if !range.is_empty() && other.entry.file == state.entry.file =>
                {
                    current.start <= range.start && range.end <= current.end
                }
                Some((_, range)) if !range.is_empty() => !current.is_empty(),
                _ => !current.is_empty() || state.entry.path == last_path,
            };
            if is_better && self.tree.find_claim(state.entry.file).is_some() {
                result = Some((state.clone(), current));
            }
        }
        Ok(result)
    }

    /// Returns an empty map if all `states` are visible.
    pub(super) fn list_former_paths<'a>(
        &self,
        clock: Clock,
        mut states: impl Iterator<Item = &'a FileState>,
    ) -> FormerPaths {
        let mut paths = FormerPaths::default();
        if states.all(|state| self.tree.find_claim(state.entry.file).is_some()) {
            return paths;
        }
        for record in self.index.files.list_records() {
            if !record.removals.is_empty() || record.path.list_values().nth(1).is_some() {
                for path in record.path.list_past_values(&self.index.graph, clock) {
                    paths.entry(path.clone()).or_default().push(record.id);
                }
            }
        }
        for (file, entry) in self.tree.list_imported_files() {
            let record = self.index.files.find_record(file);
            if record.is_some_and(|record| !record.path.is_empty() || !record.removals.is_empty()) {
                paths.entry(entry.path.clone()).or_default().push(file);
            }
        }
        paths
    }

    /// Returns the removal by which a merge has replaced `state`, and the last state of the file that stayed. Without
    /// a record, that is a file which already had its path, or was created concurrently at one of its paths.
    fn find_duplicate_removal(
        &self,
        clock: Clock,
        state: &FileState,
        former_paths: &FormerPaths,
    ) -> Option<(DeltaId, FileState)> {
        let (index, graph, path) = (&self.index, &self.index.graph, &state.entry.path);
        let record = (index.files.find_record(state.entry.file))
            .filter(|record| self.tree.find_claim(record.id).is_none())?;
        let removals = record.removals.list_writes(graph, clock);
        let mut replacements = removals.iter().filter_map(|&&(removal, ())| {
            let copy = index.find_replacement(removal, clock)?;
            Some((removal, self.tree.find_last_state(copy, index)?))
        });
        if let Some(replacement) = replacements.next() {
            return Some(replacement);
        }
        // Release 0.3 records no replacement, and neither does a directory that removes a copy of its own file.
        let paths = [path]
            .into_iter()
            .chain(record.path.list_past_values(graph, clock));
        let paths = Vec::from_iter(paths);
        let mut files = Vec::from_iter(paths.iter().copied().flat_map(|path| {
            let former_files = former_paths.get(path).into_iter().flatten();
            (self.tree.paths.list_claimants(path).iter())
                .chain(former_files)
                .copied()
        }));
        files.sort_by_cached_key(|&file| {
            let claim = self.tree.find_claim(file);
            (
                claim.is_none_or(|claim| claim.entry.path != *path),
                claim.is_none(),
                file,
            )
        });
        let copies = files.into_iter().filter(|file| *file != record.id);
        copies
            .filter_map(|file| self.tree.find_last_state(file, index))
            .find_map(|copy| {
                let is_imported_at_path = (self.tree.find_imported_path(copy.entry.file))
                    .is_some_and(|imported_path| paths.contains(&imported_path));
                // A merge renames the file that it keeps only after the removal.
                let is_merge_write = |removal| {
                    (index.files.find_record(copy.entry.file))
                        .and_then(|other| other.list_writing_merges(graph, clock, removal).next())
                        .is_some()
                };
                let had_path = |removal: &DeltaId| {
                    let clock = graph
                        .get_delta_clock(*removal)
                        .expect("the removal was ingested");
                    let other = index.files.find_record(copy.entry.file);
                    let is_present = self.tree.find_claim(copy.entry.file).is_some()
                        || other.is_some_and(|other| {
                            other.removals.list_writes(graph, clock).is_empty()
                        });
                    is_present
                        && match other.and_then(|other| other.path.get_winner(graph, clock)) {
                            Some((_, former_path)) => {
                                former_path == path
                                    || may_be_duplicates(
                                        index,
                                        [record.id, copy.entry.file],
                                        *removal,
                                    )
                            }
                            None => {
                                copy.import
                                    .is_some_and(|import| graph.includes(clock, import))
                                    && (is_imported_at_path || is_merge_write(*removal))
                            }
                        }
                };
                let removal = removals.iter().map(|(id, ())| *id).find(had_path)?;
                Some((removal, copy))
            })
    }

    /// Returns the visible file that merges have kept instead of the removed file `state`.
    pub(super) fn find_remaining_copy(
        &self,
        clock: Clock,
        state: &FileState,
        former_paths: &FormerPaths,
    ) -> Option<FileState> {
        let find_next = |state: &FileState| {
            let removal = self.find_duplicate_removal(clock, state, former_paths);
            removal.map(|(_, copy)| copy)
        };
        std::iter::successors(find_next(state), find_next)
            .take(MAX_REMOVED_COPY_COUNT)
            .find(|copy| self.tree.find_claim(copy.entry.file).is_some())
    }

    /// Lists the merges that have moved edits from the renamed file `state` to a file at its former path,
    /// each as its record in `state`, its record in that file, and that file.
    pub(super) fn list_redirections(
        &self,
        clock: Clock,
        state: &FileState,
    ) -> Vec<(DeltaId, DeltaId, FileState)> {
        let (files, graph) = (&self.index.files, &self.index.graph);
        let Some(file) = files.find_record(state.entry.file) else {
            return Vec::new();
        };
        let paths = file.path.list_past_values(graph, clock).cloned();
        let imported_path = (self.tree.list_imported_files())
            .take_while(|_| !file.path.is_empty() && !file.conflict_records.is_empty())
            .find_map(|(id, entry)| (id == file.id).then(|| entry.path.clone()));
        let paths = Vec::from_iter(paths.chain(imported_path));
        if file.conflict_records.is_empty() || paths.iter().all(|path| *path == paths[0]) {
            return Vec::new();
        }
        // The file at a former path may have been renamed too.
        let others = (files.list_records().iter()).filter(|other| {
            !other.conflict_records.is_empty()
                && other.id != file.id
                && other
                    .path
                    .list_past_values(graph, clock)
                    .any(|path| paths.contains(path))
        });
        let mut redirections = Vec::new();
        for other in others {
            if let Some(copy) = self.tree.find_state(other.id)
                && self.tree.find_claim(other.id).is_some_and(|claim| {
                    !self
                        .tree
                        .paths
                        .list_claimants(&claim.entry.path)
                        .contains(&file.id)
                })
                && copy.entry.blob.is_none()
            {
                redirections.extend(file.conflict_records.iter().filter_map(|(id, record)| {
                    let (delta, _) = other.conflict_records.iter().find(|(other_id, other)| {
                        other_id.actor == id.actor
                            && other.sides == record.sides
                            && graph.includes(clock, *other_id)
                    })?;
                    let (rename, _) = file.path.get_winner(graph, graph.get_delta_clock(*id)?)?;
                    let lacks_rename =
                        |side: &Frontier| side.iter().all(|&tip| !graph.is_ancestor(*rename, tip));
                    (record.sides.iter().any(lacks_rename)).then(|| (*id, *delta, copy.clone()))
                }));
            }
        }
        redirections.sort_by_key(|(id, delta, _)| (*id, *delta));
        redirections
    }

    /// Returns whether `removal`, which no merge has recorded, removed the first of `states` as a duplicate
    /// of the second. Both then had one text, or the removal repeats the cause of the file's creation, as
    /// it does when a directory and its copy have both recorded that file.
    fn is_duplicate_removal(
        &mut self,
        states: [&FileState; 2],
        removal: DeltaId,
        clock: Clock,
    ) -> Result<bool> {
        if let FileId::Created(creation) = states[0].entry.file
            && self.index.get_cause(removal) == self.index.get_cause(creation)
            && self.index.get_certainty(removal) == Certainty::Inferred
        {
            return Ok(true);
        }
        if states[0].entry.blob.is_some() {
            return Ok(false);
        }
        let removal_clock = self.get_clock(&[removal])?;
        let [removed, kept] = states.map(|state| {
            self.map_weave(state, &[clock], |index, weave, _| {
                Ok(weave.read_text(&index.graph, removal_clock)?)
            })
        });
        Ok(removed? == kept?)
    }

    /// Finds the first merge after `previous` that removed `state`, or deleted text of `anchor`, which
    /// is a range and its version. It skips the deletions of `skipped_merges`.
    fn find_replacement(
        &mut self,
        clock: Clock,
        state: &FileState,
        (previous, skipped_merges): (DeltaId, &[DeltaId]),
        anchor: (Clock, &Range<u32>),
        former_paths: &FormerPaths,
    ) -> Result<Option<Replacement>> {
        let file = state.entry.file;
        if let Some((delta, copy)) = self.find_duplicate_removal(clock, state, former_paths) {
            // A merge copies the edits of the removed file after the removal, and before its record.
            let merges = (self.index.files.find_record(copy.entry.file).into_iter())
                .flat_map(|record| record.list_writing_merges(&self.index.graph, clock, delta));
            let merge = merges.min_by_key(|&id| self.index.get_order_key(id));
            let is_valid = copy.entry.blob.is_none()
                && (self.find_remaining_copy(clock, state, former_paths)).is_some()
                && (merge.is_some() || self.is_duplicate_removal([state, &copy], delta, clock)?);
            return Ok(is_valid.then(|| Replacement {
                copy,
                delta: merge.unwrap_or(delta),
                old_version: delta.into(),
            }));
        }
        let record = self.index.files.find_record(file);
        if record.is_none_or(|record| record.conflict_records.is_empty())
            || self.tree.find_claim(file).is_none()
            || state.entry.blob.is_some()
        {
            return Ok(None);
        }
        let redirections = self.list_redirections(clock, state);
        self.map_weave(state, &[clock], |index, weave, _| {
            let (graph, mut deleters) = (&index.graph, Vec::new());
            let record = index
                .files
                .find_record(file)
                .expect("the file has a record");
            let Some(range) = map_range(weave, graph, anchor, clock)? else {
                return Ok(None);
            };
            weave.visit_range_fragments(graph, clock, range, |fragment| {
                if (fragment.span.origin).is_none_or(|origin| graph.is_ancestor(origin, previous)) {
                    let ids = fragment.deleters.iter().map(|deleter| deleter.id);
                    deleters.extend(ids.filter(|&id| !graph.is_ancestor(id, previous)));
                }
            })?;
            let writing_merges =
                (deleters.iter()).flat_map(|&id| record.list_writing_merges(graph, clock, id));
            let git_merges =
                (deleters.iter()).flat_map(|&id| list_git_merges(index, record, clock, id));
            let is_new = |id: &DeltaId| !skipped_merges.contains(id);
            let first = (writing_merges
                .filter(is_new)
                .min_by_key(|&id| index.get_order_key(id)))
            .or_else(|| {
                git_merges
                    .filter(is_new)
                    .min_by_key(|&id| index.get_order_key(id))
            });
            let merge = record
                .conflict_records
                .iter()
                .find(|(id, _)| Some(*id) == first);
            Ok(merge.map(|(delta, merge)| {
                let has_previous =
                    |side: &&Frontier| side.iter().any(|&tip| graph.is_ancestor(previous, tip));
                let redirection = redirections.iter().find(|(id, ..)| id == delta);
                let (delta, copy) = redirection.map_or((delta, state), |(_, id, copy)| (id, copy));
                Replacement {
                    copy: copy.clone(),
                    delta: *delta,
                    old_version: merge
                        .sides
                        .iter()
                        .find(has_previous)
                        .cloned()
                        .unwrap_or(previous.into()),
                }
            }))
        })
    }
}
