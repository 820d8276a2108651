//! The three-way check of the text files that both sides of a merge changed.
//!
//! Text that only one side changed merges as that side has it. So the check reads only *windows*: the
//! lines around the changes of the side with fewer deltas.

use std::ops::Range;

use cdg_delta::{Certainty, FileId};
use cdg_graph::{Clock, DeltaId, Frontier, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use super::character_map::CharacterMap;
use super::crossed_deletions::list_line_deletions;
use super::duplicates::{Insertions, find_duplicates, remove_duplicates};
use super::edit_map::EditMap;
use super::excerpts::{
    Excerpt, MergedText, Replacement, apply_replacements, compute_visible_range,
    select_replacements,
};
use super::later_edits::list_revivals;
use super::line_counts::LineEvidence;
use super::merge_edits::MergeEdit;
use super::mismatches::{Decision, MergeTexts, SharedLine, TextHistory};
use super::overlap_finder::{Overlap, find_nearest_effects, list_merge_edits};
use super::repairs::{Repair, list_repairs, list_restoring_repairs};
use super::windows::Window;
use crate::index::Index;
use crate::query::join_ranges;
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, are_concurrent, intersect_clocks};
use crate::tree::FileState;
use crate::{Document, MAIN_BRANCH, Result, Source};

/// Up to this ratio of the sides' deltas, listing the larger side's edits costs less than reading around the smaller's.
const MAX_BALANCED_RATIO: u64 = 32;

pub(crate) struct FileCheck {
    pub state: FileState,
    /// The second copies of equal changes, sorted.
    pub duplicates: Vec<Range<u32>>,
    /// Sorted. Unless the file is merged by path, they only restore text in conflicts.
    pub repairs: Vec<Repair>,
    /// The deltas that delete `duplicates` and make `repairs`. It is empty without `repairs`.
    pub edits: Vec<MergeEdit>,
    /// The conflicting lines of the merged text without `duplicates`, after `repairs`.
    pub regions: Vec<Range<u32>>,
    /// The same conflicts in the text that still has `duplicates`.
    pub(in crate::query) overlaps: Vec<Overlap>,
}

impl FileCheck {
    /// Lists the replacements that its writes make, each in the text after the preceding ones.
    pub(in crate::query) fn list_splices(&self) -> Vec<(Range<u32>, &str)> {
        let mut splices = Vec::new();
        if self.repairs.is_empty() {
            splices.extend(
                self.duplicates
                    .iter()
                    .rev()
                    .map(|range| (range.clone(), "")),
            );
        }
        for edit in &self.edits {
            match edit {
                MergeEdit::Delete(range) => splices.push((range.clone(), "")),
                MergeEdit::Revive(revival, text) => {
                    splices.push((revival.offset..revival.offset, text))
                }
                MergeEdit::Copy { offset, parts, .. } => splices.extend(
                    parts
                        .iter()
                        .rev()
                        .map(|(text, _)| (*offset..*offset, &**text)),
                ),
            }
        }
        splices
    }

    /// Adds a conflict, unless the check already changes or lists some of its text.
    pub(in crate::query) fn add_overlap(&mut self, overlap: Overlap) {
        let touches = |range: &Range<u32>, other: &Range<u32>| {
            range.start <= other.end && other.start <= range.end
        };
        let mut listed_ranges = self
            .duplicates
            .iter()
            .chain(self.overlaps.iter().map(|other| &other.range));
        let earlier_duplicates = self
            .duplicates
            .iter()
            .filter(|range| range.end < overlap.range.start);
        let start = overlap.range.start
            - earlier_duplicates
                .map(|range| range.len() as u32)
                .sum::<u32>();
        let range = start..start + overlap.range.len() as u32;
        if listed_ranges.any(|other| touches(other, &overlap.range))
            || self
                .repairs
                .iter()
                .any(|repair| touches(&repair.range, &range))
        {
            return;
        }
        let earlier_repairs = self
            .repairs
            .iter()
            .filter(|repair| repair.range.end < start);
        let start =
            (i64::from(start) + earlier_repairs.map(Repair::get_length_change).sum::<i64>()) as u32;
        let index = self.regions.partition_point(|region| region.start < start);
        self.regions
            .insert(index, start..start + range.len() as u32);
        self.overlaps.insert(index, overlap);
    }

    /// Returns how far its repairs so far, and duplicates of `deleted_count` characters, move the following text.
    fn compute_shift(&self, deleted_count: u32) -> i64 {
        self.repairs
            .iter()
            .map(Repair::get_length_change)
            .sum::<i64>()
            - i64::from(deleted_count)
    }

    pub(in crate::query) fn new(state: FileState) -> Self {
        Self {
            state,
            duplicates: Vec::new(),
            repairs: Vec::new(),
            edits: Vec::new(),
            regions: Vec::new(),
            overlaps: Vec::new(),
        }
    }
}

struct FileChecker<'a> {
    text: MergedText<'a>,
    index: &'a Index,
    graph: &'a Graph,
    versions: &'a [Frontier; 2],
    sides: MergeSides,
    /// The intersection of `sides`.
    base: Clock,
    /// The sorted offsets of the lines of which each side has deleted another copy.
    crossings: Vec<u32>,
    /// Replaces the whole text at `base`. A mismatch that is no conflict is then repaired.
    base_text: Option<&'a str>,
    file: FileId,
    /// It is read for the first window in which a conflict can get text back.
    characters: Option<CharacterMap>,
    /// It is set if git or a merge has edited the file.
    evidence: Option<&'a LineEvidence>,
    /// As for [`find_duplicates`].
    is_git_copy: &'a dyn Fn(DeltaId) -> bool,
    /// Returns whether git or a merge wrote a delta, which may thus replace text by a copy.
    is_rewrite: &'a dyn Fn(DeltaId) -> bool,
}

/// Converts an offset in a text without `deletions` to one in the text that still has them.
fn restore_offset(mut offset: u32, deletions: &[Replacement]) -> u32 {
    for Replacement { range, .. } in deletions {
        if range.start < offset {
            offset += range.len() as u32;
        }
    }
    offset
}

impl FileChecker<'_> {
    /// `smaller` and `larger` are the two sides. `is_balanced` is as for [`MergedText::find_crossed_deletions`].
    fn check_file(
        &mut self,
        state: &FileState,
        [smaller, larger]: [Clock; 2],
        is_balanced: bool,
    ) -> Result<FileCheck> {
        // Line counts apply to a whole file.
        let mut changes = match self.evidence {
            Some(_) => std::iter::once(0..self.text.length).collect(),
            None => self.list_changes(smaller, larger)?,
        };
        let ancestors = [self.base, self.sides.target, self.sides.source];
        let (mut windows, mut excerpts) = self.text.read_windows(&changes, ancestors)?;
        // The larger side shows what the smaller one has deleted.
        let larger_index = 1 + usize::from(larger == self.sides.source);
        let deletions = list_line_deletions(&excerpts, larger_index);
        self.crossings = (self.text).find_crossed_deletions(
            self.index,
            [self.base, smaller, larger],
            [&changes, &deletions],
            is_balanced,
        )?;
        if !self.crossings.is_empty() {
            changes.extend(self.crossings.iter().map(|&offset| offset..offset));
            join_ranges(&mut changes);
            (windows, excerpts) = self.text.read_windows(&changes, ancestors)?;
        }
        let (mut check, mut deleted_count) = (FileCheck::new(state.clone()), 0);
        for windows in windows.chunk_by(|left, right| left.excerpt_index == right.excerpt_index) {
            let excerpt = &excerpts[windows[0].excerpt_index];
            let excerpt_lines = Lines::with_start(&excerpt.text, excerpt.range.start);
            for Window { range, proof, .. } in windows {
                let part = proof.as_ref().unwrap_or(range);
                let lines = Lines::with_start(excerpt_lines.get_text(part.clone()), part.start);
                match proof {
                    Some(_) => self.add_conflict(range, &lines, deleted_count, &mut check)?,
                    None => self.check_window(excerpt, &lines, &mut deleted_count, &mut check)?,
                }
            }
        }
        Ok(check)
    }

    /// Lists the sorted ranges of the merged text at which `side` differs from the base.
    fn list_changes(&mut self, side: Clock, other_side: Clock) -> Result<Vec<Range<u32>>> {
        let (graph, base, mut changes) = (self.graph, self.base, Vec::new());
        for range in self.text.list_edited_ranges(other_side)? {
            self.text.visit_fragments(range, |fragment| {
                let [old, new] = [base, side].map(|clock| {
                    compute_visible_range(&fragment, |actor| graph.get_included_count(clock, actor))
                });
                if old != new {
                    let [start, end] = [old.end.min(new.end), old.end.max(new.end)];
                    changes.push(match fragment.deleters {
                        [] => fragment.offset + start..fragment.offset + end,
                        _ => fragment.offset..fragment.offset,
                    });
                }
            })?;
        }
        join_ranges(&mut changes);
        Ok(changes)
    }

    fn build_edit_map(&mut self, lines: &Lines<'_>) -> Result<EditMap> {
        let MergedText {
            weave,
            graph,
            clock,
            base,
            ..
        } = &mut self.text;
        EditMap::build(weave, graph, (*clock, base), lines)
    }

    /// Returns the conflict of `range` of `lines`, whose edits are `edits`.
    fn create_overlap(&self, edits: &EditMap, lines: &Lines<'_>, range: Range<u32>) -> Overlap {
        let (effects, _) = find_nearest_effects(
            self.graph,
            edits,
            lines,
            &lines.find_lines(&range),
            (self.sides, None),
        );
        let sides = list_merge_edits(self.graph, effects, self.versions);
        Overlap::new(self.graph, edits, lines, range, sides)
    }

    /// Adds the conflict `range` to `check`, and names its sides by their edits of `lines`. Duplicates of
    /// `deleted_count` characters precede it.
    fn add_conflict(
        &mut self,
        range: &Range<u32>,
        lines: &Lines<'_>,
        deleted_count: u32,
        check: &mut FileCheck,
    ) -> Result<()> {
        let edits = self.build_edit_map(lines)?;
        let overlap = self.create_overlap(&edits, lines, lines.get_range(&(0..lines.get_count())));
        let start = (i64::from(range.start) + check.compute_shift(deleted_count)) as u32;
        check.regions.push(start..start + range.len() as u32);
        let range = range.clone();
        check.overlaps.push(Overlap { range, ..overlap });
        Ok(())
    }

    /// Adds the duplicates and the conflicts of `window` to `check`, and the length of the duplicates to
    /// `deleted_count`.
    fn check_window(
        &mut self,
        excerpt: &Excerpt,
        lines: &Lines<'_>,
        deleted_count: &mut u32,
        check: &mut FileCheck,
    ) -> Result<()> {
        let (graph, window) = (self.graph, lines.get_range(&(0..lines.get_count())));
        let replacements = [0, 1, 2].map(|index| {
            let mut selected = select_replacements(&excerpt.replacements[index], &window);
            // A replacement at the end belongs to the next line.
            if window.end < self.text.length
                && selected
                    .last()
                    .is_some_and(|last| last.range.start == window.end)
            {
                selected.split_off_last();
            }
            selected
        });
        let [base, target, source] =
            replacements.map(|list| apply_replacements(lines, &window, list));
        let is_base_unchanged = self.base_text == Some(&base);
        let base = self.base_text.unwrap_or(&base);
        let end = window.end + u32::from(window.end == self.text.length);
        let [first, end] =
            [window.start, end].map(|end| self.crossings.partition_point(|&offset| offset < end));
        let crossings = self.crossings[first..end].to_vec();
        if ((source == base && target == lines.text) || (target == base && source == lines.text))
            && self.evidence.is_none()
            && crossings.is_empty()
        {
            return Ok(());
        }
        let [_, side_replacements @ ..] = replacements;
        let is_git_copy = self.is_git_copy;
        let list_insertions = |range| self.list_insertions(range);
        let duplicates = find_duplicates(
            lines,
            [&target, &source],
            side_replacements,
            graph,
            is_git_copy,
            list_insertions,
        )?;
        let deletions = Vec::from_iter(duplicates.iter().map(|range| Replacement {
            range: range.clone(),
            text: String::new(),
        }));
        let text = apply_replacements(lines, &window, &deletions);
        let result_lines = Lines::with_start(&text, window.start);
        // The duplicates at both ends belong to the range.
        let get_union_range = |lines: &Range<usize>| {
            let Range { start, end } = result_lines.get_range(lines);
            restore_offset(start, &deletions)..restore_offset(end + 1, &deletions) - 1
        };
        let texts = MergeTexts::new(base, [&target, &source], &text);
        let crossed_lines = Vec::from_iter(
            crossings
                .into_iter()
                .map(|offset| result_lines.find_line(remove_duplicates(offset, &duplicates))),
        );
        let [target_replacements, source_replacements] = side_replacements;
        let (evidence, mut history) = (
            self.evidence,
            WindowHistory {
                checker: self,
                lines,
                versions: [
                    (&text, &deletions),
                    (&target, target_replacements),
                    (&source, source_replacements),
                ],
                get_union_range: &get_union_range,
                is_base_unchanged,
            },
        );
        let mismatches = texts.find_mismatches(evidence, &crossed_lines, &mut history)?;
        if !mismatches.is_empty() {
            let edits = self.build_edit_map(lines)?;
            let side_lines = [&target, &source].map(|text| Lines::new(text));
            let mut shift = check.compute_shift(*deleted_count);
            // With `evidence`, the window is the whole file, as the missing lines require.
            if self.characters.is_none() && (evidence.is_some() || self.has_lost_text(&window)?) {
                let file = (self.file, &mut *self.text.weave);
                self.characters = Some(CharacterMap::read(
                    self.index,
                    file,
                    self.sides,
                    self.text.clock,
                )?);
            }
            for mismatch in mismatches {
                let Range { start, end } = result_lines.get_range(&mismatch.lines);
                let (start, range) = (i64::from(start) + shift, get_union_range(&mismatch.lines));
                let repairs = match (&mismatch.decision, &self.characters) {
                    (Decision::Repair(expected), _) => {
                        list_repairs(&result_lines, mismatch.lines, expected, &side_lines)
                    }
                    (Decision::Conflict { missing_lines }, Some(characters)) => {
                        let missing = (&missing_lines[..], &side_lines);
                        list_restoring_repairs(
                            characters,
                            missing,
                            range.clone(),
                            [&check.duplicates, &duplicates],
                        )
                    }
                    _ => Vec::new(),
                };
                shift += repairs.iter().map(Repair::get_length_change).sum::<i64>();
                check.repairs.extend(repairs);
                if let Decision::Conflict { .. } = mismatch.decision {
                    (check.regions).push(start as u32..(i64::from(end) + shift) as u32);
                    (check.overlaps).push(self.create_overlap(&edits, lines, range));
                }
            }
        }
        *deleted_count += duplicates
            .iter()
            .map(|range| range.len() as u32)
            .sum::<u32>();
        check.duplicates.extend(duplicates);
        Ok(())
    }

    /// Returns whether `range` may have text of which a merge and a concurrent writer have each deleted another
    /// copy: only merges have deleted one, and it is beside a concurrent deletion.
    fn has_lost_text(&mut self, range: &Range<u32>) -> Result<bool> {
        let (graph, clock, record) = (
            self.graph,
            self.text.clock,
            self.index.files.find_record(self.file),
        );
        let Some(record) =
            record.filter(|record| !record.merge_writes.list_editing_records().is_empty())
        else {
            return Ok(false);
        };
        let (mut merge_deletions, mut deletions) = (Vec::new(), Vec::new());
        (self.text.weave).visit_range_fragments(graph, clock, range.clone(), |fragment| {
            let ids = fragment.deleters.iter().map(|deleter| deleter.id);
            if ids
                .clone()
                .all(|id| record.is_merge_write(graph, clock, id))
            {
                merge_deletions.extend(ids.clone());
            }
            deletions.extend(ids);
        })?;
        Ok(merge_deletions.iter().any(|&id| {
            record.has_restored_text
                || deletions
                    .iter()
                    .any(|&other| are_concurrent(graph, [id, other]))
        }))
    }

    /// Returns whether a rewrite that the base lacks has edited text in `range`.
    fn has_rewrite(&mut self, range: Range<u32>) -> Result<bool> {
        let (graph, mut is_found) = (self.graph, false);
        self.text.visit_fragments(range, |fragment| {
            let deletions = fragment.deleters.iter().map(|deleter| deleter.id);
            let revivals = list_revivals(&fragment);
            is_found = is_found
                || (deletions.chain(revivals).chain(fragment.span.origin))
                    .any(|id| !graph.includes(self.base, id) && (self.is_rewrite)(id));
        })?;
        Ok(is_found)
    }

    fn list_insertions(&mut self, range: Range<u32>) -> Result<Insertions> {
        let (mut insertions, mut end) = (Insertions::new(), range.start);
        (self.text.weave).visit_spans(self.graph, self.text.clock, range, |span| {
            end += span.length;
            if let Some(delta) = span.origin {
                insertions
                    .entry(delta)
                    .or_default()
                    .push(end - span.length..end);
            }
        })?;
        insertions.values_mut().for_each(join_ranges);
        Ok(insertions)
    }
}

struct WindowHistory<'a, 'b> {
    checker: &'a mut FileChecker<'b>,
    lines: &'a Lines<'a>,
    /// As for [`list_shared_lines`].
    versions: [(&'a str, &'a [Replacement]); 3],
    get_union_range: &'a dyn Fn(&Range<usize>) -> Range<u32>,
    /// Whether the three-way base is the text of the common ancestors.
    is_base_unchanged: bool,
}

impl TextHistory for WindowHistory<'_, '_> {
    fn list_shared_lines(&self) -> Vec<SharedLine> {
        list_shared_lines(self.lines, self.versions)
    }

    fn has_replaced_text(&mut self, lines: &Range<usize>, side: usize) -> Result<bool> {
        let range = (self.get_union_range)(lines);
        let FileChecker {
            text,
            graph,
            sides,
            is_rewrite,
            ..
        } = self.checker;
        let (side_clock, mut is_found) = ([sides.target, sides.source][side], false);
        let duplicates = self.versions[0].1;
        text.visit_fragments(range, |fragment| {
            let get_count = |actor| graph.get_included_count(side_clock, actor);
            let (start, end) = (fragment.offset, fragment.offset + fragment.span.length);
            let is_replaced = || match fragment.deleters {
                [] => (select_replacements(duplicates, &(start..end)).iter())
                    .any(|duplicate| duplicate.range.start < end && start < duplicate.range.end),
                deleters => deleters.iter().any(|deleter| is_rewrite(deleter.id)),
            };
            is_found = is_found
                || (!compute_visible_range(&fragment, get_count).is_empty() && is_replaced());
        })?;
        Ok(is_found)
    }

    /// Where no text is a copy, the IDs prove that the line diff has matched the wrong lines.
    fn can_repair(&mut self, lines: &Range<usize>, is_misaligned: bool) -> Result<bool> {
        Ok(self.checker.base_text.is_some()
            && (!(is_misaligned && self.is_base_unchanged)
                || self.checker.has_rewrite((self.get_union_range)(lines))?))
    }
}

/// Lists those of `lines` that are unchanged, whole lines in all `versions`: the text without duplicates,
/// the target and the source. Each has the replacements that turn `lines` into it.
fn list_shared_lines(lines: &Lines<'_>, versions: [(&str, &[Replacement]); 3]) -> Vec<SharedLine> {
    let [merged, target, source] = versions.map(|(text, replacements)| {
        let version_lines = Lines::with_start(text, lines.get_start(0));
        let (mut replacements, mut shift) = (replacements.iter().peekable(), 0u32);
        (0..lines.get_count()).map(move |line| {
            let Range { start, end } = lines.get_range(&(line..line + 1));
            while let Some(earlier) = replacements.next_if(|next| next.range.end <= start) {
                shift = shift
                    .wrapping_add(earlier.text.chars().count() as u32)
                    .wrapping_sub(earlier.range.len() as u32);
            }
            if start == end || (replacements.peek()).is_some_and(|next| next.range.start < end) {
                return None;
            }
            let range = start.wrapping_add(shift)..end.wrapping_add(shift);
            let index = version_lines.find_line(range.start);
            (version_lines.get_range(&(index..index + 1)) == range).then_some(index)
        })
    });
    let indexes = merged.zip(target.zip(source));
    let shared_lines = indexes.filter_map(|(merged, (target, source))| {
        Some(SharedLine {
            merged: merged?,
            sides: [target?, source?],
        })
    });
    shared_lines.collect()
}

/// A merge's writes have an inferred cause, which may be git's.
fn has_exact_cause(index: &Index, delta: DeltaId, causes: &FxHashSet<DeltaId>) -> bool {
    causes.contains(&index.get_cause(delta)) && index.get_certainty(delta) == Certainty::Exact
}

impl<S: Source> Document<S> {
    /// Lists the causes of git's changes on other branches than `main` that only one of `sides` has.
    fn list_git_copy_causes(&mut self, sides: MergeSides) -> Result<FxHashSet<DeltaId>> {
        let (graph, mut causes) = (&self.index.graph, FxHashSet::default());
        let ids = (self.index.git_records.iter().map(|(id, _)| *id))
            .filter(|&id| graph.includes(sides.target, id) != graph.includes(sides.source, id));
        for id in Vec::from_iter(ids) {
            if *self.get_run_structure(id)?.branch != *MAIN_BRANCH {
                causes.insert(self.index.get_cause(id));
            }
        }
        Ok(causes)
    }

    /// As [`Self::check_text_files`], for all of one file, with `base_text` as the three-way base.
    pub(in crate::query) fn check_text_with_base(
        &mut self,
        state: &FileState,
        versions: &[Frontier; 2],
        sides: MergeSides,
        clock: Clock,
        (base_text, evidence): (&str, &LineEvidence),
    ) -> Result<FileCheck> {
        let base = intersect_clocks(&mut self.index.graph, &[sides.source, sides.target])?;
        let git_causes = self.list_git_copy_causes(sides)?;
        self.map_weave(state, &[clock], |index, weave, _| {
            let mut checker = FileChecker {
                text: MergedText::new(weave, &index.graph, clock, base)?,
                index,
                graph: &index.graph,
                versions,
                sides,
                base,
                crossings: Vec::new(),
                base_text: Some(base_text),
                file: state.entry.file,
                characters: None,
                is_git_copy: &|delta| has_exact_cause(index, delta, &git_causes),
                is_rewrite: &|delta| index.is_rewrite(state.entry.file, clock, delta),
                evidence: Some(evidence),
            };
            checker.check_file(state, [sides.source, sides.target], false)
        })
    }

    /// Checks those of `states` whose text both `sides` changed. `sides` are the clocks of `versions`,
    /// and `clock` is their union. `doubts` has the files that a merge has edited.
    pub(in crate::query) fn check_text_files(
        &mut self,
        mut states: Vec<FileState>,
        doubts: &FxHashMap<FileId, LineEvidence>,
        versions: &[Frontier; 2],
        sides: MergeSides,
        clock: Clock,
    ) -> Result<Vec<FileCheck>> {
        let index = &self.index;
        let has_splices = |state: &FileState, side, other_side| {
            let runs = index
                .files
                .find_record(state.entry.file)
                .into_iter()
                .flat_map(|record| record.splice_runs.iter().rev());
            let mut ids =
                runs.filter_map(|&run| index.get_last_included_id(&index.runs[run], side));
            ids.any(|id| !index.graph.includes(other_side, id))
        };
        states.retain(|state| {
            self.may_have_overlaps(state)
                && has_splices(state, sides.source, sides.target)
                && has_splices(state, sides.target, sides.source)
        });
        if states.is_empty() {
            return Ok(Vec::new());
        }
        // The deltas that only the source has, and those of the target.
        let mut counts = [0; 2];
        (self.index.graph).diff_clocks(
            sides.target,
            sides.source,
            |_, target_count, source_count| {
                counts[usize::from(target_count > source_count)] +=
                    u64::from(target_count.abs_diff(source_count))
            },
        );
        let sorted_sides = sides.get_clocks(usize::from(counts[0] <= counts[1]));
        let is_balanced = counts[0].max(counts[1]) <= MAX_BALANCED_RATIO * counts[0].min(counts[1]);
        let base = intersect_clocks(&mut self.index.graph, &sorted_sides)?;
        let git_causes = self.list_git_copy_causes(sides)?;
        self.map_text_files(states, clock, |reader| {
            let (state, index) = (reader.state, reader.index);
            let mut checker = FileChecker {
                text: MergedText::new(reader.get_weave(), &index.graph, clock, base)?,
                index,
                graph: &index.graph,
                versions,
                sides,
                base,
                crossings: Vec::new(),
                base_text: None,
                file: state.entry.file,
                characters: None,
                is_git_copy: &|delta| has_exact_cause(index, delta, &git_causes),
                is_rewrite: &|delta| index.is_rewrite(state.entry.file, clock, delta),
                evidence: doubts.get(&state.entry.file),
            };
            checker.check_file(state, sorted_sides, is_balanced)
        })
    }
}
