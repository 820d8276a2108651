//! The causal graph.
//!
//! An actor's deltas form a chain, so the ancestors of a version are a prefix of each actor's
//! deltas. The graph cuts each chain into segments at the deltas that have a parent in another
//! chain, and stores one shared label of prefix lengths for each segment. An ancestry query is a
//! binary search and a few loads; nothing walks the graph.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::labels::{Label, LabelArena};
use crate::{ActorId, DeltaId, Frontier};

const MAX_JOINED_CLOCK_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GraphError {
    #[error("delta {0} is unknown")]
    UnknownDelta(DeltaId),
    #[error("delta {id} is out of order: the actor's next sequence number is {expected}")]
    OutOfOrder { id: DeltaId, expected: u32 },
    #[error("run {id} has the invalid delta count {count}")]
    InvalidCount { id: DeltaId, count: u32 },
}

/// A handle to the ancestor set of a version, valid only in the graph that returned it. The
/// default is the empty version. Equal handles are equal sets; unequal handles may also be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Clock {
    label: Label,
    /// The number of the actor whose count is `count`, whatever `label` says.
    actor: u32,
    count: u32,
}

#[derive(Clone, Copy)]
struct Segment {
    start_sequence: u32,
    label: Label,
    start_depth: u64,
}

#[derive(Clone)]
struct Chain {
    actor: ActorId,
    length: u32,
    /// Whether the last delta has no children.
    is_tip: bool,
    segments: SmallVec<[Segment; 1]>,
}

impl Chain {
    #[inline]
    fn find_segment(&self, sequence: u32) -> Segment {
        // Most lookups are for recent deltas, so the search gallops from the end.
        let segments = &self.segments[..];
        let (mut end, mut step) = (segments.len(), 1);
        while step < end && segments[end - step].start_sequence > sequence {
            end -= step;
            step *= 8;
        }
        let candidates = &segments[end.saturating_sub(step)..end];
        candidates[candidates.partition_point(|segment| segment.start_sequence <= sequence) - 1]
    }
}

/// An append-only causal graph.
#[derive(Clone, Default)]
pub struct Graph {
    chains: Vec<Chain>,
    actor_numbers: FxHashMap<ActorId, u32>,
    labels: LabelArena,
    /// A superset of the chains with `is_tip`, pruned when it doubles.
    tip_candidates: FxHashSet<u32>,
    tip_count: usize,
    /// Recently requested versions with several tips. Without it, each read would add label nodes.
    joined_clocks: FxHashMap<Box<[DeltaId]>, Clock>,
    delta_count: u64,
}

impl Graph {
    /// Adds `count` consecutive deltas from `id`, which must be its actor's next delta. The
    /// actor's previous delta is a parent even if `parents` omits it. An error changes nothing.
    pub fn add_run(
        &mut self,
        id: DeltaId,
        count: u32,
        parents: &[DeltaId],
    ) -> Result<(), GraphError> {
        let known_number = self.actor_numbers.get(&id.actor).copied();
        let expected = known_number.map_or(0, |number| self.chains[number as usize].length);
        if id.sequence != expected {
            return Err(GraphError::OutOfOrder { id, expected });
        }
        let length = id
            .sequence
            .checked_add(count)
            .filter(|_| count > 0)
            .ok_or(GraphError::InvalidCount { id, count })?;
        let mut clocks = SmallVec::<[Clock; 8]>::new();
        let mut start_depth = 0;
        for &parent in parents {
            if parent.actor != id.actor || parent.sequence >= id.sequence {
                let (clock, depth) = self
                    .locate_delta(parent)
                    .ok_or(GraphError::UnknownDelta(parent))?;
                clocks.push(clock);
                start_depth = start_depth.max(depth + 1);
            }
        }

        let number = known_number.unwrap_or_else(|| self.add_chain(id.actor));
        if known_number.is_none() || !clocks.is_empty() {
            for clock in &clocks {
                let chain = &mut self.chains[clock.actor as usize];
                if chain.length == clock.count && std::mem::take(&mut chain.is_tip) {
                    self.tip_count -= 1;
                }
            }
            if known_number.is_some() {
                let (clock, depth) = self.locate_sequence(number, id.sequence - 1);
                clocks.push(clock);
                start_depth = start_depth.max(depth + 1);
            }
            let label = self.join_clocks(&clocks);
            self.chains[number as usize].segments.push(Segment {
                start_sequence: id.sequence,
                label,
                start_depth,
            });
        }
        self.chains[number as usize].length = length;
        self.mark_tip(number);
        self.delta_count += u64::from(count);
        Ok(())
    }

    fn add_chain(&mut self, actor: ActorId) -> u32 {
        let number = self.chains.len() as u32;
        self.chains.push(Chain {
            actor,
            length: 0,
            is_tip: false,
            segments: SmallVec::new(),
        });
        self.actor_numbers.insert(actor, number);
        number
    }

    fn mark_tip(&mut self, number: u32) {
        if std::mem::replace(&mut self.chains[number as usize].is_tip, true) {
            return;
        }
        self.tip_count += 1;
        self.tip_candidates.insert(number);
        if self.tip_candidates.len() > 2 * self.tip_count + 64 {
            self.tip_candidates = self.list_tip_numbers().collect();
        }
    }

    fn list_tip_numbers(&self) -> impl Iterator<Item = u32> + '_ {
        self.tip_candidates
            .iter()
            .copied()
            .filter(|&number| self.chains[number as usize].is_tip)
    }

    fn join_clocks(&mut self, clocks: &[Clock]) -> Label {
        let mut labels: SmallVec<[_; 8]> = clocks.iter().map(|clock| clock.label).collect();
        let mut counts: SmallVec<[_; 8]> = clocks
            .iter()
            .map(|clock| (clock.actor, clock.count))
            .collect();
        self.labels.join_labels(&mut labels, &mut counts)
    }

    /// Returns the clock and the depth of `id`.
    #[inline]
    fn locate_delta(&self, id: DeltaId) -> Option<(Clock, u64)> {
        let number = *self.actor_numbers.get(&id.actor)?;
        (id.sequence < self.chains[number as usize].length)
            .then(|| self.locate_sequence(number, id.sequence))
    }

    #[inline]
    fn locate_sequence(&self, actor: u32, sequence: u32) -> (Clock, u64) {
        let segment = self.chains[actor as usize].find_segment(sequence);
        let depth = segment.start_depth + u64::from(sequence - segment.start_sequence);
        (
            Clock {
                label: segment.label,
                actor,
                count: sequence + 1,
            },
            depth,
        )
    }

    /// Returns the number of known deltas of `actor`.
    #[inline]
    pub fn get_actor_length(&self, actor: ActorId) -> u32 {
        self.actor_numbers
            .get(&actor)
            .map_or(0, |&number| self.chains[number as usize].length)
    }

    /// Lists each actor with its number of deltas, in order of arrival.
    pub fn list_actors(
        &self,
    ) -> impl ExactSizeIterator<Item = (ActorId, u32)> + DoubleEndedIterator + '_ {
        self.chains.iter().map(|chain| (chain.actor, chain.length))
    }

    #[inline]
    pub fn contains(&self, id: DeltaId) -> bool {
        id.sequence < self.get_actor_length(id.actor)
    }

    pub fn get_delta_count(&self) -> u64 {
        self.delta_count
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        let chain_bytes = self
            .chains
            .iter()
            .map(|chain| size_of::<Chain>() + size_of_val(&chain.segments[..]));
        self.labels.get_memory_bytes() + chain_bytes.sum::<usize>()
    }

    /// Returns the deltas that have no children.
    pub fn get_frontier(&self) -> Frontier {
        let chains = self
            .list_tip_numbers()
            .map(|number| &self.chains[number as usize]);
        chains
            .map(|chain| DeltaId::new(chain.actor, chain.length - 1))
            .collect()
    }

    /// Returns the number of edges on the longest path from a root to `id`.
    #[inline]
    pub fn get_depth(&self, id: DeltaId) -> Option<u64> {
        self.locate_delta(id).map(|(_, depth)| depth)
    }

    /// Returns whether `ancestor` is `descendant` or precedes it. Unknown deltas give `false`.
    pub fn is_ancestor(&self, ancestor: DeltaId, descendant: DeltaId) -> bool {
        self.get_delta_clock(descendant)
            .is_some_and(|clock| self.includes(clock, ancestor))
    }

    /// Returns the clock of `version`, which may contain ancestors of its other IDs.
    pub fn get_clock(&mut self, version: &[DeltaId]) -> Result<Clock, GraphError> {
        let get_clock =
            |&id: &DeltaId| self.get_delta_clock(id).ok_or(GraphError::UnknownDelta(id));
        if version.len() <= 1 {
            return version.first().map_or(Ok(Clock::default()), get_clock);
        }
        if let Some(&clock) = self.joined_clocks.get(version) {
            return Ok(clock);
        }
        let clocks = version
            .iter()
            .map(get_clock)
            .collect::<Result<SmallVec<[_; 8]>, _>>()?;
        let label = self.join_clocks(&clocks);
        let clock = Clock {
            label,
            actor: 0,
            count: self.labels.get_count(label, 0),
        };
        if self.joined_clocks.len() == MAX_JOINED_CLOCK_COUNT {
            self.joined_clocks.clear();
        }
        self.joined_clocks.insert(version.into(), clock);
        Ok(clock)
    }

    /// Returns the clock of the version `[id]`.
    #[inline]
    pub fn get_delta_clock(&self, id: DeltaId) -> Option<Clock> {
        self.locate_delta(id).map(|(clock, _)| clock)
    }

    /// Returns the clock of the parents of `id`.
    #[inline]
    pub fn get_parent_clock(&self, id: DeltaId) -> Option<Clock> {
        self.get_parent_clock_and_depth(id).map(|(clock, _)| clock)
    }

    /// Returns [`Self::get_parent_clock`] and [`Self::get_depth`] from one lookup.
    #[inline]
    pub fn get_parent_clock_and_depth(&self, id: DeltaId) -> Option<(Clock, u64)> {
        self.locate_delta(id).map(|(clock, depth)| {
            (
                Clock {
                    count: id.sequence,
                    ..clock
                },
                depth,
            )
        })
    }

    #[inline]
    pub fn includes(&self, clock: Clock, id: DeltaId) -> bool {
        id.sequence < self.get_included_count(clock, id.actor)
    }

    /// Returns the length of the prefix of `actor`'s deltas that the version contains.
    #[inline]
    pub fn get_included_count(&self, clock: Clock, actor: ActorId) -> u32 {
        self.actor_numbers
            .get(&actor)
            .map_or(0, |&number| self.get_count(clock, number))
    }

    #[inline]
    fn get_count(&self, clock: Clock, actor: u32) -> u32 {
        if actor == clock.actor {
            clock.count
        } else {
            self.labels.get_count(clock.label, actor)
        }
    }

    /// Calls `visit(actor, from_count, to_count)` once for each actor whose included counts differ.
    pub fn diff_clocks(&self, from: Clock, to: Clock, mut visit: impl FnMut(ActorId, u32, u32)) {
        if from.label != to.label {
            self.labels.diff_labels(
                from.label,
                to.label,
                0,
                &mut |actor, from_count, to_count| {
                    if actor != from.actor && actor != to.actor {
                        visit(self.chains[actor as usize].actor, from_count, to_count);
                    }
                },
            );
        }
        for &actor in &[from.actor, to.actor][usize::from(from.actor == to.actor)..] {
            let (from_count, to_count) = (self.get_count(from, actor), self.get_count(to, actor));
            if from_count != to_count {
                visit(self.chains[actor as usize].actor, from_count, to_count);
            }
        }
    }

    /// Drops each of `ids` that is an ancestor of another one. Unknown IDs are kept.
    pub fn reduce_frontier(&self, ids: &[DeltaId]) -> Frontier {
        let mut candidates: SmallVec<[_; 4]> =
            ids.iter().map(|&id| (self.locate_delta(id), id)).collect();
        candidates.sort_unstable_by_key(|(location, _)| {
            std::cmp::Reverse(location.map(|(_, depth)| depth))
        });
        let mut kept_clocks = SmallVec::<[Clock; 4]>::new();
        candidates.retain(|(location, _)| {
            let Some((clock, _)) = *location else {
                return true;
            };
            let chain = &self.chains[clock.actor as usize];
            let is_kept = (chain.is_tip && chain.length == clock.count)
                || kept_clocks
                    .iter()
                    .rev()
                    .all(|&kept| self.get_count(kept, clock.actor) < clock.count);
            kept_clocks.extend(is_kept.then_some(clock));
            is_kept
        });
        candidates.into_iter().map(|(_, id)| id).collect()
    }
}
