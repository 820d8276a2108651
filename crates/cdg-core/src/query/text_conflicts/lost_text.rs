//! Finds text of which a merge and a concurrent writer have each deleted another copy, so that none is left.
//!
//! That is a conflict. No side of a later merge shows the text, so that merge revives one copy.

use std::ops::Range;

use cdg_delta::{CharacterId, FileId};
use cdg_graph::{Clock, DeltaId};
use cdg_text::{Fragment, Weave};
use rustc_hash::FxHashMap;

use super::later_edits::list_edits;
use crate::Result;
use crate::index::Index;
use crate::query::characters::visit_indexed_fragments;
use crate::query::copies::list_crossed_deletions;
use crate::query::join_ranges;
use crate::query::merge_sides::{are_concurrent, has_common_descendant};

/// A character that only merges have deleted.
struct DeletedCopy {
    position: u32,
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
pub(super) fn has_editing_merge(index: &Index, file: FileId, clock: Clock) -> bool {
    let mut merges = (index.files.find_record(file).into_iter())
        .flat_map(|record| index.list_editing_merges(record));
    merges.any(|id| index.graph.includes(clock, id))
}

/// Returns the sorted positions of the first copy of each such character of `file` at `clock`, and their text.
/// Positions count deleted characters too.
pub(super) fn find_lost_text(
    index: &Index,
    (file, weave): (FileId, &mut Weave),
    clock: Clock,
) -> Result<(Vec<Range<u32>>, String)> {
    let (graph, mut position) = (&index.graph, 0);
    let record = index.files.find_record(file);
    let Some(record) = record.filter(|record| has_editing_merge(index, record.id, clock)) else {
        return Ok(Default::default());
    };
    let (mut copies, mut merge_writes) = (FxHashMap::<_, Vec<_>>::default(), FxHashMap::default());
    visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
        let deletions = Vec::from_iter(list_edits(&fragment, 0).1);
        let is_by_merge = |&id: &DeltaId| {
            *(merge_writes.entry(id)).or_insert_with(|| record.is_merge_write(graph, clock, id))
        };
        if !deletions.is_empty() && deletions.iter().all(is_by_merge) {
            for (distance, root) in list_roots(index, &fragment, first_index) {
                copies.entry(root).or_default().push(DeletedCopy {
                    position: position + distance,
                    content_index: fragment.content_start + distance,
                    deletions: deletions.clone(),
                });
            }
        }
        position += fragment.span.length;
    })?;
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
    copies.retain(|_, copies| {
        let (first, mut others) = (
            &copies[0],
            copies[1..].iter().flat_map(|copy| &copy.deletions),
        );
        let next_range = lost_content
            .get(lost_content.partition_point(|range| range.end <= first.content_index));
        next_range.is_some_and(|range| range.start <= first.content_index)
            || others
                .any(|&other| (first.deletions.iter()).any(|&deletion| is_open([deletion, other])))
    });
    if !copies.is_empty() {
        visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
            let is_by_user = |id| !index.is_rewrite(file, clock, id);
            if fragment.deleters.is_empty() || list_edits(&fragment, 0).1.any(is_by_user) {
                for (_, root) in list_roots(index, &fragment, first_index) {
                    copies.remove(&root);
                }
            }
        })?;
    }
    let mut first_copies = Vec::from_iter(copies.values().map(|copies| &copies[0]));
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
