//! Finds, from headers alone, the forks that an overlay can hold.

use std::cmp::Reverse;

use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

/// The search ends when the deltas outside forks exceed those inside by this many.
const MAX_EXCESS_DELTA_COUNT: u64 = 4096;

/// One actor's runs on a file, between which it merged nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fork {
    pub start: DeltaId,
    pub parent_clock: Clock,
    end_sequence: u32,
    /// Only the deltas on this file count.
    delta_count: u32,
}

impl Fork {
    /// Returns the fork of one run, or `None` if `graph` lacks it.
    pub fn from_run(graph: &Graph, id: DeltaId, delta_count: u32) -> Option<Self> {
        Some(Self {
            start: id,
            parent_clock: graph.get_parent_clock(id)?,
            end_sequence: id.sequence + delta_count,
            delta_count,
        })
    }

    /// Appends the same actor's later fork `next`, unless the actor merged something in between.
    pub fn join(self, next: Self) -> Option<Self> {
        let distance = next.start.sequence.checked_sub(self.start.sequence)?;
        let is_continuation = self.end_sequence <= next.start.sequence
            && self.parent_clock.advance_by(distance) == next.parent_clock;
        is_continuation.then(|| Self {
            end_sequence: next.end_sequence,
            delta_count: self.delta_count + next.delta_count,
            ..self
        })
    }
}

/// Among a file's unmerged runs, the forks that none of the other runs depends on.
pub struct TipForks {
    pub(super) forks: FxHashMap<ActorId, Fork>,
    /// The number of deltas in the forks.
    pub delta_count: u64,
    /// The number of deltas in the other runs.
    pub other_delta_count: u64,
}

impl TipForks {
    /// `runs` lists the ID and the delta count of each unmerged run, descendants first. Returns
    /// `None` early if most of the latest runs are not in forks. A fork that `clock` includes only in
    /// part is left to the weave.
    pub fn find(
        graph: &Graph,
        clock: Clock,
        runs: impl Iterator<Item = (DeltaId, u32)>,
    ) -> Option<Self> {
        let mut forks = FxHashMap::<ActorId, Fork>::default();
        let (mut total_count, mut fork_count) = (0, 0);
        for (id, delta_count) in runs {
            let run = Fork::from_run(graph, id, delta_count)?;
            total_count += u64::from(delta_count);
            if let Some(fork) = forks
                .get(&id.actor)
                .map_or(Some(run), |&next| run.join(next))
            {
                forks.insert(id.actor, fork);
                fork_count += u64::from(delta_count);
            } else if total_count > 2 * fork_count + MAX_EXCESS_DELTA_COUNT {
                return None;
            }
        }
        let mut tips = remove_ancestors(graph, forks.into_values());
        tips.retain(|fork| fork.end_sequence <= graph.get_included_count(clock, fork.start.actor));
        let delta_count = tips.iter().map(|fork| u64::from(fork.delta_count)).sum();
        Some(Self {
            forks: tips.iter().map(|&fork| (fork.start.actor, fork)).collect(),
            delta_count,
            other_delta_count: total_count - delta_count,
        })
    }

    /// Returns whether the unmerged run `id` is in one of the forks.
    pub fn contains_run(&self, id: DeltaId) -> bool {
        let fork = self.forks.get(&id.actor);
        fork.is_some_and(|fork| fork.start.sequence <= id.sequence)
    }
}

/// Returns those of `forks` that are not in the parents of another one.
fn remove_ancestors(graph: &Graph, forks: impl Iterator<Item = Fork>) -> Vec<Fork> {
    let mut forks: Vec<_> = forks
        .filter_map(|fork| Some((graph.get_arrival(fork.start)?, fork)))
        .collect();
    forks.sort_unstable_by_key(|(arrival, _)| Reverse(arrival.latest_parent_rank));
    // Only forks with a parent that arrived later can be descendants. In a storm there are none.
    let is_tip = |rank: u32, id: DeltaId| {
        let mut later = forks
            .iter()
            .take_while(|(arrival, _)| arrival.latest_parent_rank >= Some(rank));
        !later.any(|(_, other)| graph.includes(other.parent_clock, id))
    };
    let tips = forks
        .iter()
        .filter(|(arrival, fork)| is_tip(arrival.rank, fork.start));
    tips.map(|&(_, fork)| fork).collect()
}
