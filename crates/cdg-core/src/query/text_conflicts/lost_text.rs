//! Finds text of which a merge and a concurrent writer have each deleted another copy, so that none is left.
//!
//! That is a conflict. No side of a later merge shows the text, so that merge revives one copy.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::{CharacterId, FileId};
use cdg_graph::{Clock, DeltaId};
use cdg_text::{Fragment, Weave};
use rustc_hash::FxHashMap;

use super::later_edits::{list_edits, list_revivals};
use crate::Result;
use crate::index::{FileRecord, Index};
use crate::query::characters::visit_indexed_fragments;
use crate::query::copies::list_crossed_deletions;
use crate::query::join_ranges;
use crate::query::merge_sides::{are_concurrent, has_common_descendant};

/// A character that only merges have deleted.
struct DeletedCopy {
    position: u32,
    /// The number of visible characters before it.
    offset: u32,
    content_index: u32,
    deletions: Vec<DeltaId>,
}

/// Lists each character of `fragment` that a delta has inserted, by its index, with its origin or its own ID.
fn list_roots(
    index: &Index,
    fragment: &Fragment<'_>,
    first_index: u32,
) -> impl Iterator<Item = (u32, CharacterId)> {
    let span = fragment.span;
    (0..span.length).filter_map(move |distance| {
        let (delta, offset) = match span.is_typed {
            true => (span.origin?.advance_by(distance), 0),
            false => (span.origin?, first_index + distance),
        };
        let origin = index
            .get_attribution(delta)
            .and_then(|found| found.origin.as_ref());
        let mut root = origin.map_or(CharacterId { delta, offset: 0 }, |origin| origin.character);
        root.offset = root.offset.saturating_add(offset);
        Some((distance, root))
    })
}

/// Returns whether a merge in `clock` has edited `file`.
fn has_editing_merge(index: &Index, file: &FileRecord, clock: Clock) -> bool {
    (file.merge_writes.list_editing_records().iter()).any(|&id| index.graph.includes(clock, id))
}

/// Lists, for each character that only git and merges have deleted in all its copies, those that only merges
/// have deleted, if they are `is_selected`.
fn list_lost_characters(
    index: &Index,
    (record, weave): (&FileRecord, &mut Weave),
    clock: Clock,
    is_selected: impl Fn(&[DeletedCopy]) -> bool,
) -> Result<Vec<Vec<DeletedCopy>>> {
    let (graph, mut position) = (&index.graph, 0);
    let (mut copies, mut merge_writes) = (FxHashMap::<_, Vec<_>>::default(), FxHashMap::default());
    visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
        let is_by_merge = |id| {
            *(merge_writes.entry(id)).or_insert_with(|| record.is_merge_write(graph, clock, id))
        };
        if !fragment.deleters.is_empty() && list_edits(&fragment, 0).1.all(is_by_merge) {
            for (distance, root) in list_roots(index, &fragment, first_index) {
                copies.entry(root).or_default().push(DeletedCopy {
                    position: position + distance,
                    offset: fragment.offset,
                    content_index: fragment.content_start + distance,
                    deletions: list_edits(&fragment, distance).1.collect(),
                });
            }
        }
        position += fragment.span.length;
    })?;
    copies.retain(|_, copies| is_selected(copies));
    if !copies.is_empty() {
        visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
            let is_by_user = |id| !index.is_rewrite(record.id, clock, id);
            if fragment.deleters.is_empty() || list_edits(&fragment, 0).1.any(is_by_user) {
                for (_, root) in list_roots(index, &fragment, first_index) {
                    copies.remove(&root);
                }
            }
        })?;
    }
    Ok(copies.into_values().collect())
}

/// Pairs each deletion of the first of `copies` with each deletion of another.
fn list_deletion_pairs(copies: &[DeletedCopy]) -> impl Iterator<Item = [DeltaId; 2]> {
    let others = copies[1..].iter().flat_map(|copy| &copy.deletions);
    others.flat_map(|&other| copies[0].deletions.iter().map(move |&first| [first, other]))
}

/// Lists the offsets at which concurrent merges have deleted all copies of a text, with their deletions.
pub(super) fn list_lost_copies(
    index: &Index,
    file: (&FileRecord, &mut Weave),
    clock: Clock,
) -> Result<BTreeSet<(u32, [DeltaId; 2])>> {
    let characters = list_lost_characters(index, file, clock, |copies| copies.len() > 1)?;
    let pairs = characters.iter().flat_map(|copies| {
        let pairs = list_deletion_pairs(copies).filter(|&pair| are_concurrent(&index.graph, pair));
        pairs.map(|pair| (copies[0].offset, pair))
    });
    Ok(pairs.collect())
}

/// Lists the offsets of text that a merge has revived while git concurrently replaced it by a copy, if no copy is
/// visible. Each has the revival, and a concurrent deletion of that copy, which may have been meant for a duplicate.
pub(super) fn list_lost_revivals(
    index: &Index,
    weave: &mut Weave,
    clock: Clock,
) -> Result<BTreeSet<(u32, [DeltaId; 2])>> {
    let (graph, mut revivals) = (&index.graph, FxHashMap::<_, Vec<_>>::default());
    visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
        for revival in list_revivals(&fragment).filter(|_| !fragment.deleters.is_empty()) {
            let is_by_git = |id| are_concurrent(graph, [revival, id]) && index.is_git_write(id);
            for (distance, root) in list_roots(index, &fragment, first_index) {
                if list_edits(&fragment, distance).1.all(is_by_git) {
                    revivals
                        .entry(root)
                        .or_default()
                        .push((fragment.offset, revival));
                }
            }
        }
    })?;
    let mut deletions = Vec::new();
    if !revivals.is_empty() {
        visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
            for (distance, root) in list_roots(index, &fragment, first_index) {
                if fragment.deleters.is_empty() {
                    revivals.remove(&root);
                } else if revivals.contains_key(&root) {
                    deletions.extend(list_edits(&fragment, distance).1.map(|id| (root, id)));
                }
            }
        })?;
    }
    let pairs = deletions.into_iter().flat_map(|(root, deletion)| {
        (revivals.get(&root).into_iter().flatten())
            .map(move |&(offset, revival)| (offset, [revival, deletion]))
    });
    let mut pairs = BTreeSet::from_iter(pairs);
    pairs.retain(|&(_, pair)| are_concurrent(graph, pair) && !index.is_git_write(pair[1]));
    Ok(pairs)
}

/// Returns the sorted positions of the first copy of each such character of `file` at `clock`, and their text.
/// Positions count deleted characters too.
pub(super) fn find_lost_text(
    index: &Index,
    (file, weave): (FileId, &mut Weave),
    clock: Clock,
) -> Result<(Vec<Range<u32>>, String)> {
    let (graph, record) = (&index.graph, index.files.find_record(file));
    let Some(record) = record.filter(|record| has_editing_merge(index, record, clock)) else {
        return Ok(Default::default());
    };
    let resolutions = Vec::from_iter(
        record
            .resolutions
            .list_writes(graph, clock)
            .iter()
            .map(|(id, ())| *id),
    );
    let is_open = |pair: [DeltaId; 2]| {
        are_concurrent(graph, pair) && !has_common_descendant(graph, &pair, &resolutions)
    };
    // Equal insertions have no common origin.
    let mut crossings = list_crossed_deletions(index, (record, weave), clock)?;
    crossings.retain(|crossing| is_open(crossing.deletions));
    let mut lost_content = Vec::from_iter(
        crossings
            .into_iter()
            .filter_map(|crossing| crossing.lost_content),
    );
    join_ranges(&mut lost_content);
    let characters = list_lost_characters(index, (record, weave), clock, |copies| {
        let content_index = copies[0].content_index;
        let next_range =
            lost_content.get(lost_content.partition_point(|range| range.end <= content_index));
        next_range.is_some_and(|range| range.start <= content_index)
            || list_deletion_pairs(copies).any(is_open)
    })?;
    let mut first_copies = Vec::from_iter(characters.iter().map(|copies| &copies[0]));
    first_copies.sort_unstable_by_key(|copy| copy.position);
    let content = first_copies
        .iter()
        .map(|copy| copy.content_index..copy.content_index + 1);
    let mut positions = Vec::from_iter(
        first_copies
            .iter()
            .map(|copy| copy.position..copy.position + 1),
    );
    join_ranges(&mut positions);
    Ok((positions, weave.read_content(content)?))
}
