//! Finds a line of which concurrent writers have each deleted another copy, without a merge that has checked them.
//!
//! Each has seen both copies and kept one, but the union has none. The conflict is at the second copy, so that
//! it depends only on the text before it.

use cdg_graph::{DeltaId, Graph};
use cdg_text::Weave;
use rustc_hash::FxHashMap;

use super::edit_map::{EditMap, EditSpan};
use super::overlap_finder::Race;
use crate::Result;
use crate::index::Index;
use crate::query::lines::Lines;
use crate::query::merge_sides::are_concurrent;

const MAX_LINE_DISTANCE: usize = 128;
/// Up to this many characters apart, equal lines count as copies whatever their history.
const MAX_REPETITION_DISTANCE: u32 = 128;
/// How many of the nearest deleted copies of a line are compared with it.
const MAX_COMPARED_COPY_COUNT: usize = 8;

/// The first character of a deleted line, or of a part of it that one actor has inserted.
#[derive(Clone, Copy)]
struct DeletedLine<'a> {
    span: &'a EditSpan,
    index: u32,
    is_whole: bool,
}

impl DeletedLine<'_> {
    fn get_position(self) -> u32 {
        self.span.positions.start + self.index
    }

    fn list_deletions(self, edits: &EditMap) -> Vec<DeltaId> {
        let spans = edits.list_slots(self.span.slot..=self.span.slot).iter();
        let spans = spans
            .filter(|span| span.is_deletion() && span.positions.contains(&self.get_position()));
        Vec::from_iter(spans.map(|span| span.get_id(self.get_position() - span.positions.start)))
    }
}

/// Groups the deletions that may be those of whole lines into runs: those of consecutive deltas in one line, in text
/// order. They are at the start or the end of a line, unless a concurrent edit has joined that line to another.
fn list_deletion_runs<'a>(graph: &Graph, edits: &'a EditMap) -> Vec<Vec<&'a EditSpan>> {
    let spans = edits.list_spans().iter().filter(|span| {
        span.is_at_line_boundary
            || (span.is_deletion() && edits.get_line_tips(graph, span.slot / 2).len() > 1)
    });
    let mut spans = Vec::from_iter(spans);
    let get_start = |span: &EditSpan| (span.slot / 2, span.get_earliest_id());
    spans.sort_by_key(|span| get_start(span));
    let (mut runs, mut end) = (Vec::<Vec<&EditSpan>>::new(), None);
    for span in spans {
        match runs.last_mut() {
            Some(run) if Some(get_start(span)) <= end => run.push(span),
            _ => runs.push(vec![span]),
        }
        end = end.max(Some((span.slot / 2, span.get_latest_id().advance_by(1))));
    }
    runs.retain(|run| run.len() > 1 || run[0].positions.len() > 1);
    (runs.iter_mut()).for_each(|run| run.sort_by_key(|span| span.positions.start));
    runs
}

/// Splits `text`, the content of `spans`, at its line breaks. Omits the lines without a letter or a digit.
fn split_deleted_lines<'a, 'b>(
    mut spans: &[&'a EditSpan],
    text: &'b str,
    is_whole: bool,
) -> impl Iterator<Item = (&'b str, DeletedLine<'a>)> {
    let mut index = 0;
    text.split('\n').filter_map(move |line| {
        let entry = line.contains(char::is_alphanumeric).then(|| {
            while index >= spans[0].positions.len() as u32 {
                index -= spans[0].positions.len() as u32;
                spans = &spans[1..];
            }
            let span = spans[0];
            (
                line.trim_end(),
                DeletedLine {
                    span,
                    index,
                    is_whole,
                },
            )
        });
        index += line.chars().count() as u32 + 1;
        entry
    })
}

/// Removes the content of `spans` from the start of `content`, and returns it.
fn take_content<'a>(content: &mut &'a str, spans: &[&EditSpan]) -> &'a str {
    let length = spans.iter().map(|span| span.positions.len()).sum();
    let text;
    (text, *content) =
        cdg_delta::split_at_scalar(content, length).expect("the content has every span");
    text
}

/// Returns the deletions of the two `copies` if all of one are concurrent with all of the other, and one of each
/// has seen the other copy or its original. Git's deletion is no decision, so it counts only against merges that have relied on its copy.
/// Also returns whether the copies are twins, of which each writer has kept the other.
fn find_crossing(
    index: &Index,
    (edits, lines): (&EditMap, &Lines<'_>),
    copies: [DeletedLine<'_>; 2],
    is_merge_edit: &dyn Fn(DeltaId) -> bool,
) -> Option<([DeltaId; 2], bool)> {
    let graph = &index.graph;
    let insertions = copies.map(|copy| copy.span.get_deleted_insertion(copy.index));
    let [first_start, second_start] = copies.map(|copy| lines.get_start(copy.span.slot / 2));
    let are_twins =
        || (insertions[0].zip(insertions[1])).is_some_and(|pair| index.are_twins(pair.into()));
    let are_copies = match copies.map(|copy| copy.is_whole) {
        [true, true] => second_start - first_start <= MAX_REPETITION_DISTANCE || are_twins(),
        [false, false] => false,
        _ => are_twins(),
    };
    if !are_copies {
        return None;
    }
    let deletions = copies.map(|copy| copy.list_deletions(edits));
    let [first, second] = [0, 1].map(|side| {
        let is_crossed = |&id: &DeltaId| match index.is_git_write(id) {
            true => deletions[1 - side]
                .iter()
                .all(|&other| is_merge_edit(other)),
            false => insertions[1 - side]
                .is_none_or(|other| graph.is_ancestor(index.find_original(other), id)),
        };
        deletions[side].iter().copied().filter(is_crossed).min()
    });
    let pair = [first?, second?];
    let has_kept_twin =
        |side: usize| insertions[1 - side].is_none_or(|other| graph.is_ancestor(other, pair[side]));
    Some((pair, are_twins() && has_kept_twin(0) && has_kept_twin(1))).filter(|_| {
        (deletions[0].iter())
            .all(|&left| (deletions[1].iter()).all(|&right| are_concurrent(graph, [left, right])))
    })
}

/// `edits` are those of `lines`, the start of the text of `weave`.
pub(super) fn list_lost_lines(
    index: &Index,
    weave: &Weave,
    edits: &EditMap,
    lines: &Lines<'_>,
    is_merge_edit: &dyn Fn(DeltaId) -> bool,
) -> Result<Vec<Race>> {
    let runs = list_deletion_runs(&index.graph, edits);
    let content = weave.read_content(runs.iter().flatten().map(|span| span.get_content_range()))?;
    let (mut remaining_text, mut copies) = (&content[..], FxHashMap::<_, Vec<_>>::default());
    let texts = (runs.iter()).map(|run| (run, take_content(&mut remaining_text, run)));
    let texts = Vec::from_iter(texts.filter(|(_, text)| text.contains('\n')));
    for &(run, text) in &texts {
        for (line, copy) in split_deleted_lines(run, text, true) {
            copies.entry(line).or_default().push(copy);
        }
    }
    // A copy that another actor has extended is still a copy.
    let get_inserter = |span: &EditSpan| span.get_deleted_insertion(0).map(|id| id.actor);
    for (run, mut text) in texts {
        let parts = run.chunk_by(|left, right| get_inserter(left) == get_inserter(right));
        for spans in parts.filter(|spans| spans.len() < run.len()) {
            for (part, copy) in split_deleted_lines(spans, take_content(&mut text, spans), false) {
                if let Some(copies) = copies.get_mut(part) {
                    copies.push(copy);
                }
            }
        }
    }
    let mut races = Vec::new();
    for (text, mut copies) in copies.into_iter().filter(|(_, copies)| copies.len() > 1) {
        copies.sort_by_key(|copy| copy.get_position());
        copies.dedup_by_key(|copy| copy.get_position());
        for (count, &second) in copies.iter().enumerate() {
            let line = second.span.slot / 2;
            let start = line.saturating_sub(MAX_LINE_DISTANCE);
            let earlier = copies[..count].iter().rev().take(MAX_COMPARED_COPY_COUNT);
            let mut earlier = earlier.take_while(|first| first.span.slot / 2 >= start);
            if let Some((sides, has_kept_twins)) = earlier.find_map(|&first| {
                find_crossing(index, (edits, lines), [first, second], is_merge_edit)
            }) && (start..=line).all(|other| lines.get_line(other).trim_end() != text)
            {
                races.push(Race {
                    range: lines.get_range(&(line..line + second.span.slot % 2)),
                    sides,
                    // A check gives git's result for a line that a user has repeated, or that one side lacks.
                    is_checkable: !has_kept_twins,
                });
            }
        }
    }
    Ok(races)
}
