//! Applies to the sides of a conflict the edits of its lines that none of them contains, so that
//! choosing a side does not undo such an edit unseen.

use std::ops::Range;

use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::{Fragment, Weave};
use rustc_hash::FxHashMap;

use super::side_texts::read_texts;
use crate::Result;

/// The sides to which an edit belongs.
#[derive(Clone)]
enum EditScope {
    /// One flag for each side.
    Sides(Vec<bool>),
    /// It descends from all sides or from none, and belongs to those that have the text at its position.
    Position,
}

pub(super) struct ConflictSides<'a> {
    pub graph: &'a Graph,
    pub deltas: &'a [DeltaId],
    /// One for each of `deltas`.
    pub clocks: &'a [Clock],
    pub union_clock: Clock,
    /// Returns whether a three-way check wrote a delta.
    pub is_merge_edit: &'a dyn Fn(DeltaId) -> bool,
}

/// Lists the deltas that inserted and deleted the character at `index` of `fragment`.
fn list_edits<'a>(
    fragment: &Fragment<'a>,
    index: u32,
) -> (Option<DeltaId>, impl Iterator<Item = DeltaId> + use<'a>) {
    let span = fragment.span;
    let insertion = (span.origin).map(|id| id.advance_by(index * u32::from(span.is_typed)));
    let deletions = fragment.deleters.iter().map(move |deleter| {
        let DeltaId { actor, sequence } = deleter.id;
        DeltaId::new(
            actor,
            sequence.wrapping_add_signed(deleter.step * index as i32),
        )
    });
    (insertion, deletions)
}

impl ConflictSides<'_> {
    fn has_later_edit(&self, fragment: &Fragment<'_>) -> bool {
        [0, fragment.span.length - 1].into_iter().any(|index| {
            let (insertion, deletions) = list_edits(fragment, index);
            (deletions.chain(insertion))
                .any(|id| !self.graph.includes(self.union_clock, id) && !(self.is_merge_edit)(id))
        })
    }

    fn compute_scope(&self, id: DeltaId) -> EditScope {
        if self.graph.includes(self.union_clock, id) {
            let clocks = self.clocks.iter();
            return EditScope::Sides(clocks.map(|&side| self.graph.includes(side, id)).collect());
        }
        let flags = (self.deltas.iter()).map(|&side| self.graph.is_ancestor(side, id));
        let flags = Vec::from_iter(flags);
        if flags.contains(&true) && flags.contains(&false) {
            EditScope::Sides(flags)
        } else if (self.is_merge_edit)(id) {
            // Each side keeps its copy of a change that both made.
            EditScope::Sides(vec![false; flags.len()])
        } else {
            EditScope::Position
        }
    }

    /// Returns the text of each side for `range` of the version `clock`, or `None` if the sides
    /// contain all edits of `range`.
    pub fn read_edited_texts(
        &self,
        weave: &mut Weave,
        clock: Clock,
        range: Range<u32>,
    ) -> Result<Option<Vec<String>>> {
        let mut has_later_edit = false;
        weave.visit_range_fragments(self.graph, clock, range.clone(), |fragment| {
            has_later_edit = has_later_edit || self.has_later_edit(&fragment)
        })?;
        if !has_later_edit {
            return Ok(None);
        }
        let side_count = self.deltas.len();
        let mut range_lists = vec![Vec::<Range<u32>>::new(); side_count];
        let (mut scopes, mut previous_flags) = (FxHashMap::default(), vec![true; side_count]);
        let mut get_scope =
            |id| (scopes.entry(id).or_insert_with(|| self.compute_scope(id))).clone();
        weave.visit_range_fragments(self.graph, clock, range, |fragment| {
            let is_uniform = !fragment.span.is_typed
                && fragment.deleters.iter().all(|deleter| deleter.step == 0);
            let length = if is_uniform { fragment.span.length } else { 1 };
            for index in (0..fragment.span.length).step_by(length as usize) {
                let (insertion, deletions) = list_edits(&fragment, index);
                let mut flags = match insertion.map(&mut get_scope) {
                    None => vec![true; side_count],
                    Some(EditScope::Sides(flags)) => flags,
                    Some(EditScope::Position) => previous_flags.clone(),
                };
                let mut is_deleted = false;
                for scope in deletions.map(&mut get_scope) {
                    match scope {
                        EditScope::Sides(deleting_flags) => (flags.iter_mut().zip(deleting_flags))
                            .for_each(|(flag, is_deleting)| *flag &= !is_deleting),
                        EditScope::Position => is_deleted = true,
                    }
                }
                let start = fragment.content_start + index;
                for (ranges, _) in
                    (range_lists.iter_mut().zip(&flags)).filter(|(_, flag)| **flag && !is_deleted)
                {
                    match ranges.last_mut() {
                        Some(last) if last.end == start => last.end += length,
                        _ => ranges.push(start..start + length),
                    }
                }
                if flags.contains(&true) {
                    previous_flags = flags;
                }
            }
        })?;
        read_texts(weave, &range_lists).map(Some)
    }
}
