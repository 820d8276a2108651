//! Answers ancestry between actors that did not work at the same time, from 16 bytes for each.
//!
//! Labels answer every pair, but those of a long history do not fit in the CPU cache.

use super::Graph;
use crate::DeltaId;
use crate::clock::Clock;

/// An actor that is unmerged after this many later actors have been merged is excluded.
const MAX_MERGE_LAG: u32 = 64;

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
    /// Adds the bounds of the next actor, whose first delta has the parents `clock`. They extend
    /// those of a recent actor among its ancestors, by a bounded number of steps.
    #[inline(never)]
    pub(super) fn add_bounds(&mut self, clock: Clock) {
        let number = self.bounds.len() as u32;
        let ancestor = (0..=MAX_MERGE_LAG.ilog2())
            .filter_map(|shift| number.checked_sub(1 << shift))
            .find(|&actor| clock.get_count(&self.labels, actor) > 0);
        let mut merged_actor_count =
            ancestor.map_or(0, |actor| self.bounds[actor as usize].merged_actor_count);
        let ancestor = ancestor.unwrap_or(number);
        let candidates = self.bounds.iter_mut().skip(merged_actor_count as usize);
        for bounds in candidates.take(2 * (number - ancestor) as usize) {
            if !bounds.is_excluded
                && clock.get_count(&self.labels, merged_actor_count) < bounds.length
            {
                if merged_actor_count + MAX_MERGE_LAG > ancestor {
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
