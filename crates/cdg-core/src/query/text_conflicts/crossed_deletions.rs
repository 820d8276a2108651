//! Finds a line that was inserted twice, concurrently or as a copy, and of which each side of a merge has deleted another
//! copy. Each side has meant to keep one, but the union has none.

use cdg_graph::{Clock, DeltaId};
use cdg_text::Weave;
use rustc_hash::FxHashMap;

use super::excerpts::compute_visible_range;
use crate::Result;
use crate::index::Index;
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, are_concurrent};

/// Lists the offsets of such copies in `lines`, a part of the text at `clock`, the union of `sides`.
pub(super) fn find_crossed_deletions(
    weave: &mut Weave,
    index: &Index,
    clock: Clock,
    sides: MergeSides,
    lines: &Lines<'_>,
) -> Result<Vec<u32>> {
    // For each side, the offset, the insertion and the content of the text that only the other has deleted.
    let graph = &index.graph;
    let mut deleted = [Vec::new(), Vec::new()];
    let range = lines.get_range(&(0..lines.get_count()));
    weave.visit_range_fragments(graph, clock, range, |fragment| {
        let Some(insertion) = (fragment.span.origin).filter(|_| !fragment.deleters.is_empty())
        else {
            return;
        };
        for (side, clock) in [sides.target, sides.source].into_iter().enumerate() {
            let get_count = |actor| graph.get_included_count(clock, actor);
            let (visible, start) = (
                compute_visible_range(&fragment, get_count),
                fragment.content_start,
            );
            if !visible.is_empty() {
                let content = start + visible.start..start + visible.end;
                deleted[side].push((fragment.offset, insertion, content));
            }
        }
    })?;
    // A copy stands for its original too.
    let find_original = |id| {
        let origin = index.get_attribution(id)?.origin.as_ref()?;
        origin.thread.is_none().then_some(origin.character.delta)
    };
    let are_twins = |pair: [DeltaId; 2]| {
        let roots = pair.map(|id| find_original(id).unwrap_or(id));
        (pair[0] != pair[1] && roots[0] == roots[1])
            || are_concurrent(graph, pair)
            || are_concurrent(graph, roots)
    };
    let mut insertions = Vec::from_iter(deleted.iter().flatten().map(|&(_, id, _)| id));
    insertions.sort_by_cached_key(|&id| graph.get_depth(id));
    let is_sequential = (insertions.windows(2)).all(|pair| graph.is_ancestor(pair[0], pair[1]))
        && insertions.iter().all(|&id| find_original(id).is_none());
    if is_sequential || deleted.iter().any(Vec::is_empty) {
        return Ok(Vec::new());
    }
    let mut copies = FxHashMap::<String, [Vec<(u32, DeltaId)>; 2]>::default();
    for (side, ranges) in deleted.iter().enumerate() {
        for text in
            ranges.chunk_by(|left, right| (left.0, left.1.actor) == (right.0, right.1.actor))
        {
            let content = weave.read_content(text.iter().map(|(.., range)| range.clone()))?;
            let (offset, insertion, _) = text[0];
            for line in content.lines().filter(|line| !line.trim().is_empty()) {
                copies.entry(line.into()).or_default()[side].push((offset, insertion));
            }
        }
    }
    let mut offsets = Vec::new();
    for (line, [first, second]) in copies {
        let mut pairs =
            (first.iter()).flat_map(|left| second.iter().map(move |right| [left, right]));
        if let Some(pair) = pairs.find(|pair| are_twins(pair.map(|&(_, id)| id)))
            && !lines.text.lines().any(|other| other == line)
        {
            offsets.extend(pair.map(|&(offset, _)| offset));
        }
    }
    Ok(offsets)
}
