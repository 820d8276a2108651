//! Finds the text that a directory and its copy have both inserted.
//!
//! Two concurrent deltas record one edit if they have a source key in common, insert at one position
//! and have mostly equal lines. Their equal lines count as one line of the merge base: one copy stays,
//! and a deletion or an edit of either copy applies to it.
//!
//! Invariant: deleting duplicates never reorders the lines that one directory wrote. Where it would,
//! nothing is deleted, so the conflict that the engine has recorded stays.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cdg_client::Document;
use cdg_graph::{DeltaId, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use super::merged_file::{Fragment, MergedFile, are_concurrent};
use super::source_keys::SourceKeys;
use crate::diff::{Replacement, diff_lines, is_word_character};
use crate::error::Result;
use crate::ranges::merge_ranges;

/// Bounds the deltas of one source at one position that are compared pairwise.
const MAX_COMPARED_DELTA_COUNT: usize = 256;

#[derive(Default)]
pub struct DuplicateInsertions {
    /// The sorted ranges to delete from the merged text.
    pub deletions: Vec<Range<u64>>,
    /// The deltas that have a duplicate, visible or not.
    pub deltas: FxHashSet<DeltaId>,
}

/// A delta, and the start and the end of one line in its text.
type LineId = (DeltaId, u64, u64);
/// For two deltas, the number of lines by which the first one's position precedes the second one's.
type Rotations = FxHashMap<[DeltaId; 2], usize>;
type FragmentsByDelta<'a> = BTreeMap<DeltaId, Vec<&'a Fragment>>;

pub fn find_duplicates(
    document: &mut Document,
    file: &MergedFile,
    keys: &mut SourceKeys,
) -> Result<DuplicateInsertions> {
    let mut duplicates = DuplicateInsertions::default();
    let mut is_separator = list_separators(document.get_graph(), &file.fragments);
    let rotations = join_shifted_positions(document, file, &mut is_separator)?;
    let mut is_separator = is_separator.into_iter();
    let positions = file.fragments.split(|_| is_separator.next() == Some(true));
    for position in positions.filter(|position| position.iter().any(Fragment::is_visible)) {
        let mut fragments = FragmentsByDelta::new();
        for fragment in position {
            fragments.entry(fragment.delta).or_default().push(fragment);
        }
        let mut deltas_by_key = BTreeMap::<Arc<str>, Vec<DeltaId>>::new();
        let (graph, mut deltas) = (
            document.get_graph(),
            Vec::from_iter(fragments.keys().copied()),
        );
        deltas.sort_by_cached_key(|delta| graph.get_depth(*delta));
        if is_linear(graph, &deltas) {
            continue;
        }
        for delta in deltas {
            for key in keys.list_keys(document, delta)? {
                deltas_by_key.entry(key).or_default().push(delta);
            }
        }
        let mut classes = LineClasses::default();
        for deltas in deltas_by_key.into_values() {
            classes.add_deltas(document, deltas, &rotations)?;
        }
        let merged_lines = match classes.classes.is_empty() {
            true => Default::default(),
            false => list_deduplicated_lines(document, position)?,
        };
        let mut selections = Vec::new();
        for lines in &classes.classes {
            let mut is_visible = [false; 2];
            if merged_lines.iter().any(|lines| !lines.is_empty()) {
                let (delta, start, end) = lines[0];
                let text = read_range(document, delta, start..end)?;
                is_visible = merged_lines
                    .each_ref()
                    .map(|lines| lines.contains(text.trim()));
            }
            duplicates.deltas.extend(lines.iter().map(|line| line.0));
            let is_rotated = (lines.iter()).any(|first| {
                (lines.iter()).any(|second| rotations.contains_key(&[first.0, second.0]))
            });
            let graph = document.get_graph();
            selections.push(select_copies(
                graph, file, &fragments, lines, is_visible, is_rotated,
            ));
        }
        if keeps_order(document.get_graph(), position, &selections) {
            let copies = selections
                .into_iter()
                .flat_map(|selection| selection.redundant);
            duplicates.deletions.extend(copies.map(|(_, range)| range));
        }
    }
    duplicates.deletions = merge_ranges(duplicates.deletions);
    Ok(duplicates)
}

/// Returns, for each of `fragments`, whether it separates two positions: both sides show it, and it
/// is an ancestor of the adjacent insertions of one side. A concurrent one may be between two copies.
fn list_separators(graph: &Graph, fragments: &[Fragment]) -> Vec<bool> {
    let mut is_separator = vec![true; fragments.len()];
    for is_reversed in [false, true] {
        let mut new_deltas = Vec::<DeltaId>::new();
        for step in 0..fragments.len() {
            let index = if is_reversed {
                fragments.len() - 1 - step
            } else {
                step
            };
            let fragment = &fragments[index];
            if fragment.is_inserted != [true; 2] {
                // Whatever is concurrent with a new delta is also concurrent with its new ancestors.
                if !(new_deltas.last()).is_some_and(|last| graph.is_ancestor(*last, fragment.delta))
                {
                    new_deltas.push(fragment.delta);
                }
            } else if fragment.is_visible() {
                new_deltas.retain(|delta| !graph.is_ancestor(fragment.delta, *delta));
            }
            is_separator[index] &= fragment.is_visible() && new_deltas.is_empty();
        }
    }
    is_separator
}

/// An insertion that starts with the lines that follow it equals a rotated one after those lines, and a
/// diff may choose either. Clears `is_separator` for such lines between an insertion of each side.
fn join_shifted_positions(
    document: &mut Document,
    file: &MergedFile,
    is_separator: &mut [bool],
) -> Result<Rotations> {
    let (mut rotations, mut fragments) = (Rotations::default(), &file.fragments[..]);
    let mut groups = Vec::from_iter(
        (is_separator.chunk_by_mut(|left, right| left == right))
            .filter_map(|flags| Some((fragments.split_off(..flags.len())?, flags))),
    );
    for index in 2..groups.len() {
        let [before, shared, after] = [2, 1, 0].map(|distance| groups[index - distance].0);
        let is_from_side = |fragments: &[Fragment], side: usize| {
            (fragments.iter()).all(|fragment| !fragment.is_inserted[1 - side])
        };
        if !(0..2).any(|side| is_from_side(before, side) && is_from_side(after, 1 - side)) {
            continue;
        }
        let range = shared[0].offset as usize..after[0].offset as usize;
        let lines = String::from_iter(&file.characters[range]);
        for first in before.iter().take(MAX_COMPARED_DELTA_COUNT) {
            if lines.ends_with('\n') && read_text(document, first.delta)?.starts_with(&lines) {
                let line_count = lines.lines().count();
                let seconds = after.iter().take(MAX_COMPARED_DELTA_COUNT);
                rotations.extend(seconds.map(|second| ([first.delta, second.delta], line_count)));
                groups[index - 1].1.fill(false);
            }
        }
    }
    Ok(rotations)
}

/// Returns whether no two of `deltas`, which are sorted by causal depth, are concurrent.
fn is_linear(graph: &Graph, deltas: &[DeltaId]) -> bool {
    deltas.is_sorted_by(|left, right| graph.is_ancestor(*left, *right))
}

/// Each class holds the pairwise concurrent copies of one line.
#[derive(Default)]
struct LineClasses {
    classes: Vec<Vec<LineId>>,
    class_indexes: FxHashMap<LineId, usize>,
}

impl LineClasses {
    /// `deltas` have one source and one position, and are sorted by causal depth.
    fn add_deltas(
        &mut self,
        document: &mut Document,
        mut deltas: Vec<DeltaId>,
        rotations: &Rotations,
    ) -> Result<()> {
        deltas.drain(..deltas.len().saturating_sub(MAX_COMPARED_DELTA_COUNT));
        if is_linear(document.get_graph(), &deltas) {
            return Ok(());
        }
        let texts = deltas
            .iter()
            .map(|delta| Ok((*delta, read_text(document, *delta)?)));
        let texts: Vec<_> = texts.collect::<Result<_>>()?;
        let graph = document.get_graph();
        for (index, later) in texts.iter().enumerate() {
            let earlier_texts = texts[..index].iter();
            for earlier in earlier_texts.filter(|earlier| are_concurrent(graph, earlier.0, later.0))
            {
                for [earlier_line, line] in match_lines([earlier, later], rotations) {
                    self.add_copy(graph, earlier_line, line);
                }
            }
        }
        Ok(())
    }

    fn add_copy(&mut self, graph: &Graph, original: LineId, copy: LineId) {
        if self.class_indexes.contains_key(&copy) {
            return;
        }
        let index = *self.class_indexes.entry(original).or_insert_with(|| {
            self.classes.push(vec![original]);
            self.classes.len() - 1
        });
        let class = &mut self.classes[index];
        // One directory may insert equal lines twice, and each has its own copy.
        if class
            .iter()
            .all(|line| are_concurrent(graph, line.0, copy.0))
        {
            class.push(copy);
            self.class_indexes.insert(copy, index);
        }
    }
}

fn read_text(document: &mut Document, delta: DeltaId) -> Result<String> {
    let run = document.get_run(delta)?;
    let index = delta.sequence - run.header.id.sequence;
    let content = run.list_deltas().nth(index as usize);
    Ok(content.map_or("", |content| content.splice.text).to_owned())
}

/// `range` counts the scalars of the text that `delta` inserted.
fn read_range(document: &mut Document, delta: DeltaId, range: Range<u64>) -> Result<String> {
    let text = read_text(document, delta)?;
    Ok(text
        .chars()
        .take(range.end as usize)
        .skip(range.start as usize)
        .collect())
}

/// Lists, for each side, the trimmed lines of its own that the engine has just deleted at `position`,
/// because the other side has them too.
fn list_deduplicated_lines(
    document: &mut Document,
    position: &[Fragment],
) -> Result<[FxHashSet<String>; 2]> {
    let mut texts = [String::new(), String::new()];
    for fragment in position.iter().filter(|fragment| !fragment.is_visible()) {
        for (side, text) in texts.iter_mut().enumerate() {
            if fragment.is_visible_in(side) && !fragment.is_inserted[1 - side] {
                *text += &read_range(document, fragment.delta, fragment.delta_range.clone())?;
            }
        }
    }
    Ok(texts.map(|text| text.lines().map(|line| line.trim().to_owned()).collect()))
}

/// Pairs the equal lines of the texts of two deltas, if they are at least half of the shorter text.
fn match_lines(texts: [&(DeltaId, String); 2], rotations: &Rotations) -> Vec<[LineId; 2]> {
    let [(left_ids, left), (right_ids, right)]: [(Vec<LineId>, Vec<&str>); 2] =
        [0, 1].map(|side| {
            let (delta, text) = texts[side];
            let mut lines = Vec::from_iter(text.split_inclusive('\n').scan(0, |end, line| {
                let start = std::mem::replace(end, *end + line.chars().count() as u64);
                Some(((*delta, start, *end), line))
            }));
            lines.rotate_left(
                rotations
                    .get(&[*delta, texts[1 - side].0])
                    .copied()
                    .unwrap_or(0),
            );
            lines.into_iter().unzip()
        });
    let end = Replacement {
        old: left.len()..left.len(),
        new: right.len()..right.len(),
    };
    let shorter_count = left.len().min(right.len());
    // A diff could pair the last lines of the shorter text with later, equal ones.
    let gaps = match left[..shorter_count] == right[..shorter_count] {
        true => vec![Replacement {
            old: shorter_count..left.len(),
            new: shorter_count..right.len(),
        }],
        false => diff_lines(&left, &right),
    };
    // Different lines at one position are a conflict, which deleting the lines beside them would clear.
    let is_replacement = |gap: &Replacement| !gap.old.is_empty() && !gap.new.is_empty();
    let is_last = |gap: &Replacement| gap.old.end == left.len() && gap.new.end == right.len();
    if gaps.iter().any(is_replacement) && !gaps.iter().all(is_last) {
        return Vec::new();
    }
    let is_subsequence =
        gaps.iter().all(|gap| gap.old.is_empty()) || gaps.iter().all(|gap| gap.new.is_empty());
    let has_word = |lines: &[&str]| lines.iter().any(|line| line.contains(is_word_character));
    let is_contained = left == right || (is_subsequence && has_word(&left) && has_word(&right));
    let (mut pairs, mut left_start, mut right_start) = (Vec::new(), 0, 0);
    for gap in gaps.into_iter().chain([end]) {
        let indexes = left_start..gap.old.start;
        // Braces and blank lines alone are equal by coincidence.
        if is_contained || has_word(&left[indexes.clone()]) {
            pairs.extend(indexes.zip(right_start..));
        }
        (left_start, right_start) = (gap.old.end, gap.new.end);
    }
    if 2 * pairs.len() < shorter_count {
        return Vec::new();
    }
    let pairs = pairs.into_iter();
    pairs
        .map(|(left, right)| [left_ids[left], right_ids[right]])
        .collect()
}

/// What becomes of the copies of one line. Each is a delta with a position in the merged text.
struct Selection {
    kept: Option<(DeltaId, u64)>,
    redundant: Vec<(DeltaId, Range<u64>)>,
}

/// Returns whether each delta with redundant lines, together with what was written after it at
/// `position`, keeps its order if the kept copies stand for those lines.
fn keeps_order(graph: &Graph, position: &[Fragment], selections: &[Selection]) -> bool {
    let mut targets_by_delta = BTreeMap::<_, BTreeMap<_, _>>::new();
    for Selection { kept, redundant } in selections {
        for ((delta, range), (kept_delta, offset)) in redundant.iter().zip(kept.iter().cycle()) {
            let targets = targets_by_delta.entry([*delta, *kept_delta]).or_default();
            targets.insert(range.start, *offset);
        }
    }
    let ranges = selections.iter().flat_map(|selection| &selection.redundant);
    let deletions = merge_ranges(ranges.map(|(_, range)| range.clone()).collect());
    let find_deletion = |offset: u64| {
        let next = deletions.get(deletions.partition_point(|range| range.end <= offset));
        next.filter(|range| range.start <= offset)
    };
    (targets_by_delta.into_iter()).all(|([delta, kept_delta], mut targets)| {
        for fragment in position.iter().filter(|fragment| fragment.is_visible()) {
            if !graph.is_ancestor(delta, fragment.delta)
                || graph.is_ancestor(kept_delta, fragment.delta)
            {
                continue;
            }
            let range = fragment.offset..fragment.offset + fragment.get_length();
            let ends =
                deletions[deletions.partition_point(|other| other.end <= range.start)..].iter();
            let ends = ends
                .map(|other| other.end)
                .take_while(|end| *end < range.end);
            let starts = ends.chain([range.start]);
            let starts = starts.filter(|start| find_deletion(*start).is_none());
            targets.extend(starts.map(|start| (start, start)));
        }
        targets.into_values().is_sorted()
    })
}

/// Selects the redundant ones of the copies `lines`.
/// `is_visible` marks the sides that show the line as another insertion, as after `git stash pop`.
fn select_copies(
    graph: &Graph,
    file: &MergedFile,
    fragments: &FragmentsByDelta<'_>,
    lines: &[LineId],
    mut is_visible: [bool; 2],
    is_rotated: bool,
) -> Selection {
    let (mut intact_copies, mut edited_copy) = (BTreeMap::new(), None);
    let mut is_inserted = [false; 2];
    for &(delta, start, end) in lines {
        let parts = &fragments[&delta];
        let parts = &parts[parts.partition_point(|part| part.delta_range.end <= start)..];
        let parts = &parts[..parts.partition_point(|part| part.delta_range.start < end)];
        let (Some(first), Some(last)) = (parts.first(), parts.last()) else {
            continue;
        };
        for side in 0..2 {
            is_inserted[side] |= first.is_inserted[side];
            is_visible[side] |= parts.iter().any(|part| part.is_visible_in(side));
        }
        let range = (first.offset + start).saturating_sub(first.delta_range.start)
            ..last.offset + end - last.delta_range.start;
        let has_later_prefix = || {
            file.is_line_boundary(range.end)
                && !file.is_line_boundary(range.start)
                && graph.is_ancestor(delta, file.get_delta_at(range.start - 1))
        };
        let is_complete = first.delta_range.start <= start && end <= last.delta_range.end;
        if is_complete
            && parts.iter().all(|part| part.is_visible())
            && range.end - range.start == end - start
            && !has_later_prefix()
        {
            // The copy that follows the most text of its delta stays, and then, as in the engine, the
            // first. No later edit changes that order, so directories cannot delete each other's choice.
            let rank = (Reverse(if is_rotated { 0 } else { start }), range.start);
            intact_copies.insert(rank, (delta, range));
        } else if parts.iter().any(|part| part.is_visible()) {
            edited_copy = Some((delta, range.start));
        }
    }
    let (mut copies, mut kept) = (intact_copies.into_values(), edited_copy);
    if kept.is_none() && (0..2).all(|side| is_visible[side] || !is_inserted[side]) {
        kept = copies.next().map(|(delta, range)| (delta, range.start));
    }
    Selection {
        kept,
        redundant: copies.collect(),
    }
}
