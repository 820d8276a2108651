//! Line numbers in the ancestors of a version, without selecting them.

use std::ops::Range;

use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use cdg_text::{CancelledDeletion, Weave};
use rustc_hash::FxHashMap;

use super::excerpts::has_effective_deletion;
use crate::Result;
use crate::query::lines::Lines;

/// The line breaks that a version has inserted into the start of a file, deleted ones included.
#[derive(Default)]
pub(super) struct LineBreaks {
    /// The offset of each, and its range of `deltas`: the insertion, then the deletions.
    breaks: Vec<(u32, Range<usize>)>,
    /// An index into `actors` and a sequence number. Base text has no insertion.
    deltas: Vec<Option<(u32, u32)>>,
    actors: Vec<ActorId>,
    /// Of the revived line breaks, by the index of their insertion in `deltas`.
    cancelled_deletions: FxHashMap<usize, Box<[CancelledDeletion]>>,
}

impl LineBreaks {
    /// Reads the line breaks before the offset `end` of the version `clock`.
    pub fn read(weave: &mut Weave, graph: &Graph, clock: Clock, end: u32) -> Result<Self> {
        let mut ranges = Vec::new();
        weave.visit_range_fragments(graph, clock, 0..end, |fragment| {
            ranges.push(fragment.content_start..fragment.content_start + fragment.span.length)
        })?;
        let text = weave.read_content(ranges.into_iter())?;
        let lines = Lines::new(&text);
        let mut positions = (1..lines.get_count())
            .map(|line| lines.get_start(line) - 1)
            .peekable();
        let (mut result, mut actor_indexes, mut start) = (Self::default(), FxHashMap::default(), 0);
        weave.visit_range_fragments(graph, clock, 0..end, |fragment| {
            let span = fragment.span;
            while let Some(position) = positions.next_if(|&position| position < start + span.length)
            {
                let (index, first_delta) = (position - start, result.deltas.len());
                let insertion = span
                    .origin
                    .map(|id| id.advance_by(index * u32::from(span.is_typed)));
                let deletions = fragment.deleters.iter().map(|deleter| {
                    let distance = index.wrapping_mul(deleter.step as u32);
                    Some(DeltaId::new(
                        deleter.id.actor,
                        deleter.id.sequence.wrapping_add(distance),
                    ))
                });
                for id in std::iter::once(insertion).chain(deletions) {
                    result.deltas.push(id.map(|id| {
                        let actor_index = actor_indexes.entry(id.actor).or_insert_with(|| {
                            result.actors.push(id.actor);
                            result.actors.len() as u32 - 1
                        });
                        (*actor_index, id.sequence)
                    }));
                }
                if let deletions @ [_, ..] = fragment.cancelled_deletions {
                    (result.cancelled_deletions).insert(first_delta, deletions.into());
                }
                let offset = fragment.offset + index * u32::from(fragment.deleters.is_empty());
                result
                    .breaks
                    .push((offset, first_delta..result.deltas.len()));
            }
            start += span.length;
        })?;
        Ok(result)
    }

    /// Counts those before `offset` that `ancestor` shows.
    pub fn count_before(&self, graph: &Graph, ancestor: Clock, offset: u32) -> usize {
        let mut counts = vec![None; self.actors.len()];
        let mut is_included = |(actor_index, sequence): (u32, u32)| {
            let get_count =
                || graph.get_included_count(ancestor, self.actors[actor_index as usize]);
            sequence < *counts[actor_index as usize].get_or_insert_with(get_count)
        };
        let earlier = self.breaks.iter().take_while(|(start, _)| *start < offset);
        let visible = earlier.filter(|(_, deltas)| {
            let cancelled = self.cancelled_deletions.get(&deltas.start);
            let get_count = |actor| graph.get_included_count(ancestor, actor);
            let deltas = &self.deltas[deltas.clone()];
            deltas[0].is_none_or(&mut is_included)
                && cancelled.is_none_or(|deletions| !has_effective_deletion(deletions, get_count))
                && !deltas[1..].iter().flatten().any(|&id| is_included(id))
        });
        visible.count()
    }
}
