//! Follows a comment from text that a merge has deleted to the copy that the merge kept.

use std::ops::Range;

use cdg_graph::{Clock, DeltaId};

use super::anchors::AnchoredRange;
use super::lines::Lines;
use super::text_conflicts::three_way::{diff_lines, split_lines};
use crate::tree::FileState;
use crate::{Document, Result, Source};

/// Returns the range of `new` that corresponds to `range` of `old`, if `new` has its lines.
fn map_unchanged_range(old: &str, new: &str, range: Range<u32>) -> Option<Range<u32>> {
    let (old_lines, new_lines) = (Lines::new(old), Lines::new(new));
    if range.end > old_lines.get_start(old_lines.get_count()) {
        return None;
    }
    let lines = old_lines.find_lines(&range);
    let hunks = diff_lines(&split_lines(old), &split_lines(new));
    let line = match hunks.iter().rfind(|hunk| hunk.old.start < lines.end) {
        Some(hunk) => hunk.new.end + lines.start.checked_sub(hunk.old.end)?,
        None => lines.start,
    };
    let start = new_lines.get_start(line) + range.start - old_lines.get_start(lines.start);
    Some(start..start + range.len() as u32)
}

impl<S: Source> Document<S> {
    /// Returns the file and the range at `clock` of the copy that replaced the text of `comment`, which
    /// is deleted at `offset` of `state`. The tree must be at `clock`.
    pub(super) fn find_comment_copy(
        &mut self,
        clock: Clock,
        state: &FileState,
        comment: AnchoredRange,
        offset: u32,
    ) -> Result<Option<(FileState, Range<u32>)>> {
        let replacement = self.find_replacement(clock, state, comment.delta, offset)?;
        let Some((copy, delta)) = replacement.filter(|_| comment.length > 0) else {
            return Ok(None);
        };
        let (parents, merged) = (
            comment.get_parent_clock(&self.index.graph),
            self.get_clock(&[delta])?,
        );
        let old_text = self.map_weave(state, &[clock], |index, weave, _| {
            Ok(weave.read_text(&index.graph, parents)?)
        })?;
        let range = self.map_weave(&copy, &[clock], |index, weave, _| {
            let merged_text = weave.read_text(&index.graph, merged)?;
            let old_range = comment.offset..comment.offset.saturating_add(comment.length);
            let Some(range) = map_unchanged_range(&old_text, &merged_text, old_range) else {
                return Ok(None);
            };
            let anchors = [(merged, range.start), (merged, range.end - 1)];
            Ok(
                match weave.map_anchors(&index.graph, &anchors, clock)?[..] {
                    [Some((start, _)), Some((last, is_visible))] => {
                        Some(start..last + u32::from(is_visible))
                    }
                    _ => None,
                },
            )
        })?;
        Ok(range.map(|range| (copy, range)))
    }

    /// Returns the removal of `state` that left its path to another file, which already had it.
    pub(super) fn find_duplicate_removal(
        &self,
        clock: Clock,
        state: &FileState,
    ) -> Option<DeltaId> {
        let (graph, copy) = (
            &self.index.graph,
            self.tree.get_file(&state.entry.path).ok()?,
        );
        let removals =
            (self.index.files.find_record(state.entry.file)?.removals).list_writes(graph, clock);
        (removals.iter().map(|(id, ())| *id)).find(|&id| graph.is_ancestor(copy.path_write, id))
    }

    /// Returns the file that a merge kept instead of `state` or its text at `offset`, and the
    /// version after that merge's writes to it.
    fn find_replacement(
        &mut self,
        clock: Clock,
        state: &FileState,
        comment: DeltaId,
        offset: u32,
    ) -> Result<Option<(FileState, DeltaId)>> {
        let (index, file) = (&self.index, state.entry.file);
        let (Some(record), Ok(copy)) = (
            index.files.find_record(file),
            self.tree.get_text_file(&state.entry.path),
        ) else {
            return Ok(None);
        };
        if copy.entry.file != file {
            return Ok(self
                .find_duplicate_removal(clock, state)
                .map(|id| (copy, id)));
        }
        if record.conflict_records.is_empty() {
            return Ok(None);
        }
        let delta = self.map_weave(state, &[clock], |index, weave, _| {
            let (graph, mut merges) = (&index.graph, Vec::new());
            let record = index
                .files
                .find_record(file)
                .expect("the file has a record");
            weave.visit_range_fragments(graph, clock, offset..offset, |fragment| {
                if (fragment.span.origin).is_none_or(|origin| graph.is_ancestor(origin, comment)) {
                    let ids = fragment.deleters.iter().map(|deleter| deleter.id);
                    let later_ids = ids.filter(|&id| !graph.is_ancestor(id, comment));
                    merges.extend(later_ids.flat_map(|id| record.list_writing_merges(graph, id)));
                }
            })?;
            merges.retain(|&id| graph.includes(clock, id));
            Ok(merges.into_iter().min_by_key(|&id| index.get_order_key(id)))
        })?;
        Ok(delta.map(|delta| (copy, delta)))
    }
}
