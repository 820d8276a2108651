//! Answers ancestry between actors that did not work at the same time, from 16 bytes for each.
//!
//! Labels answer every pair, but those of a long history do not fit in the CPU cache.

use super::Graph;
use crate::DeltaId;
use crate::clock::Clock;

/// An actor that is unmerged after this many later actors have been merged is excluded.
const MAX_MERGE_LAG: u32 = 64;
/// Bounds the work for one new actor.
const MAX_ADVANCE_COUNT: u32 = 2 * MAX_MERGE_LAG;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct ActorBounds {
    length: u32,
    /// The number of actors when the last delta arrived.
    end_actor: u32,
    /// The first delta descends from all deltas of the actors below this number, except excluded ones.
    merged_actor_count: u32,
    /// Whether the `merged_actor_count` of another actor covers this one.
    is_covered: bool,
    /// Whether the actor was covered without being merged, or wrote more after it was covered.
    is_excluded: bool,
}

impl Graph {
    /// Adds the bounds of the next actor, whose first delta has `parents`, with the clock `clock`.
    #[inline(never)]
    pub(super) fn add_bounds(&mut self, clock: Clock, parents: &[DeltaId]) {
        // Any parents give a valid start, and a wide frontier must not cost more.
        let numbers = parents
            .iter()
            .take(4)
            .map(|parent| self.actor_numbers[&parent.actor]);
        let (mut merged_actor_count, last_parent) =
            numbers.fold((0, 0), |(count, last), number| {
                (
                    self.bounds[number as usize].merged_actor_count.max(count),
                    number.max(last),
                )
            });
        let candidates = self.bounds.iter_mut().skip(merged_actor_count as usize);
        for bounds in candidates.take(MAX_ADVANCE_COUNT as usize) {
            if !bounds.is_excluded
                && clock.get_count(&self.labels, merged_actor_count) < bounds.length
            {
                if merged_actor_count + MAX_MERGE_LAG > last_parent {
                    break;
                }
                bounds.is_excluded = true;
            }
            bounds.is_covered = true;
            merged_actor_count += 1;
        }
        self.bounds.push(ActorBounds {
            length: 0,
            end_actor: 0,
            merged_actor_count,
            is_covered: false,
            is_excluded: false,
        });
    }

    #[inline]
    pub(super) fn extend_bounds(&mut self, actor: u32, length: u32) {
        let end_actor = self.bounds.len() as u32;
        let bounds = &mut self.bounds[actor as usize];
        (bounds.length, bounds.end_actor) = (length, end_actor);
        bounds.is_excluded |= bounds.is_covered;
    }

    /// As [`Self::is_ancestor`], but returns `None` if the answer needs a label.
    #[inline]
    pub(super) fn compare_bounds(&self, ancestor: DeltaId, descendant: DeltaId) -> Option<bool> {
        let ancestor_number = *self.actor_numbers.get(&ancestor.actor)?;
        let number = *self.actor_numbers.get(&descendant.actor)?;
        let [ancestor_bounds, bounds] =
            [ancestor_number, number].map(|number| self.bounds[number as usize]);
        let is_later = ancestor_number >= bounds.end_actor;
        let is_merged =
            (ancestor_number < bounds.merged_actor_count) & !ancestor_bounds.is_excluded;
        let are_known =
            (ancestor.sequence < ancestor_bounds.length) & (descendant.sequence < bounds.length);
        (is_later | is_merged).then_some(is_merged & are_known)
    }
}
