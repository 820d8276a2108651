//! The causal graph.
//!
//! An actor's deltas form a chain, so the ancestors of a version are a prefix of each actor's
//! deltas. The graph cuts each chain into segments at the deltas that have a parent in another
//! chain, and stores one shared label of prefix lengths for each segment. An ancestry query is a
//! binary search and a few loads; nothing walks the graph.

mod append;
mod bounds;

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::append::LastMerge;
use self::bounds::ActorBounds;
use crate::clock::{Clock, Prefix};
use crate::labels::{ActorSet, Label, LabelArena};
use crate::replay_order::GroupGraph;
use crate::{ActorId, DeltaId, Frontier, PagedList, PagedVec};

const MAX_JOINED_CLOCK_COUNT: usize = 256;
/// Arrival order suits items of which each descends from the one this far before it.
const MAX_UNORDERED_DISTANCE: usize = 32;
/// In arrival order, `n` items can cost `n * n` retreats. Ordering one group costs this many.
const RETREATS_PER_ORDERED_GROUP: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GraphError {
    #[error("delta {0} is unknown")]
    UnknownDelta(DeltaId),
    #[error("delta {id} is out of order: the actor's next sequence number is {expected}")]
    OutOfOrder { id: DeltaId, expected: u32 },
    #[error("run {id} has the invalid delta count {count}")]
    InvalidCount { id: DeltaId, count: u32 },
}

/// What the index knows about one delta.
#[derive(Clone, Copy)]
struct Location {
    clock: Clock,
    group: u32,
    depth: u64,
}

#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
struct Segment {
    start_sequence: u32,
    label: Label,
    /// The chain's own actor with a count of 0, if the segment has no single peer.
    peer: Prefix,
    start_depth: u64,
    group: u32,
    /// Meaningless if `start_depth` is 0.
    latest_parent_group: u32,
}

impl Segment {
    /// Returns the clock of the first `count` deltas of the chain, whose actor is `actor`.
    #[inline]
    fn get_clock(&self, actor: u32, count: u32) -> Clock {
        Clock {
            own: Prefix { actor, count },
            peer: self.peer,
            label: self.label,
        }
    }

    #[inline]
    fn locate_sequence(&self, actor: u32, sequence: u32) -> Location {
        Location {
            clock: self.get_clock(actor, sequence + 1),
            group: self.group,
            depth: self.get_depth(sequence),
        }
    }

    #[inline]
    fn get_depth(&self, sequence: u32) -> u64 {
        self.start_depth + u64::from(sequence - self.start_sequence)
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Chain {
    length: u32,
    /// Whether the last delta has no children.
    is_tip: bool,
    is_tip_candidate: bool,
    segments: PagedVec<Segment>,
}

impl Chain {
    /// As [`Self::find_segment`], but first tries the indexes at and after `hint`.
    #[inline]
    fn find_segment_from(&self, hint: usize, sequence: u32) -> usize {
        let is_started = |index: usize| {
            self.segments
                .get(index)
                .is_some_and(|segment| segment.start_sequence <= sequence)
        };
        let index = hint + usize::from(is_started(hint + 1));
        if is_started(index) && !is_started(index + 1) {
            index
        } else {
            self.find_segment(sequence)
        }
    }

    /// Returns the index of the segment that contains `sequence`.
    #[inline]
    fn find_segment(&self, sequence: u32) -> usize {
        // Most lookups are for recent deltas.
        if let Some([first, recent @ ..]) = self.segments.get_recent().last_chunk::<8>()
            && first.start_sequence <= sequence
        {
            let later = recent
                .iter()
                .filter(|segment| segment.start_sequence > sequence);
            return self.segments.len() - 1 - later.count();
        }
        self.segments
            .partition_point(|segment| segment.start_sequence <= sequence)
            - 1
    }
}

/// An append-only causal graph.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Graph {
    chains: Vec<Chain>,
    /// One for each chain.
    bounds: Vec<ActorBounds>,
    /// One for each chain. A difference of two versions reads many, which fit in the CPU cache apart from the chains.
    actors: Vec<ActorId>,
    actor_numbers: FxHashMap<ActorId, u32>,
    labels: LabelArena,
    groups: GroupGraph,
    /// A superset of the chains with `is_tip`, pruned when it doubles.
    tip_candidates: Vec<u32>,
    pruned_tip_count: usize,
    #[serde(skip)]
    last_merge: LastMerge,
    /// Recently requested versions with several tips. Without it, each read would add label nodes.
    #[serde(skip)]
    joined_clocks: FxHashMap<Box<[DeltaId]>, Clock>,
    delta_count: u64,
}

impl Graph {
    #[inline]
    fn find_segment(&self, id: DeltaId) -> Option<(u32, &Segment)> {
        let number = *self.actor_numbers.get(&id.actor)?;
        let chain = &self.chains[number as usize];
        (id.sequence < chain.length)
            .then(|| (number, &chain.segments[chain.find_segment(id.sequence)]))
    }

    #[inline]
    fn locate_delta(&self, id: DeltaId) -> Option<Location> {
        let (number, segment) = self.find_segment(id)?;
        Some(segment.locate_sequence(number, id.sequence))
    }

    /// Returns the number of known deltas of `actor`.
    #[inline]
    pub fn get_actor_length(&self, actor: ActorId) -> u32 {
        self.actor_numbers
            .get(&actor)
            .map_or(0, |&number| self.chains[number as usize].length)
    }

    /// Returns the position of `actor` in the order of arrival.
    pub fn get_actor_number(&self, actor: ActorId) -> Option<u32> {
        self.actor_numbers.get(&actor).copied()
    }

    /// Lists each actor with its number of deltas, in order of arrival.
    pub fn list_actors(
        &self,
    ) -> impl ExactSizeIterator<Item = (ActorId, u32)> + DoubleEndedIterator + '_ {
        std::iter::zip(&self.actors, &self.chains).map(|(&actor, chain)| (actor, chain.length))
    }

    #[inline]
    pub fn contains(&self, id: DeltaId) -> bool {
        id.sequence < self.get_actor_length(id.actor)
    }

    pub fn get_delta_count(&self) -> u64 {
        self.delta_count
    }

    /// Visits the lists that grow with the number of merges.
    pub fn visit_paged_lists(&mut self, visit: &mut impl FnMut(&mut dyn PagedList)) {
        visit(&mut self.labels.nodes);
        visit(&mut self.groups.parents);
        visit(&mut self.groups.parent_ends);
        self.chains
            .iter_mut()
            .for_each(|chain| visit(&mut chain.segments));
    }

    /// Returns the approximate heap size without compression.
    pub fn get_memory_bytes(&self) -> usize {
        let chain_bytes = self
            .chains
            .iter()
            .map(|chain| size_of::<Chain>() + chain.segments.len() * size_of::<Segment>());
        self.labels.get_memory_bytes() + self.groups.get_memory_bytes() + chain_bytes.sum::<usize>()
    }

    /// Returns the deltas that have no children.
    pub fn get_frontier(&self) -> Frontier {
        let chains = self
            .tip_candidates
            .iter()
            .map(|&number| (self.actors[number as usize], &self.chains[number as usize]));
        chains
            .filter(|(_, chain)| chain.is_tip)
            .map(|(actor, chain)| DeltaId::new(actor, chain.length - 1))
            .collect()
    }

    /// Returns true only if `clock` includes every delta. It tests at most `max_tip_count` tips.
    pub fn is_latest(&self, clock: Clock, max_tip_count: usize) -> bool {
        let is_included = |&number: &u32| {
            clock.get_count(&self.labels, number) == self.chains[number as usize].length
        };
        self.tip_candidates.len() <= max_tip_count && self.tip_candidates.iter().all(is_included)
    }

    /// Returns the number of edges on the longest path from a root to `id`.
    #[inline]
    pub fn get_depth(&self, id: DeltaId) -> Option<u64> {
        self.locate_delta(id).map(|location| location.depth)
    }

    /// Returns whether `ancestor` is `descendant` or precedes it. Unknown deltas give `false`.
    pub fn is_ancestor(&self, ancestor: DeltaId, descendant: DeltaId) -> bool {
        self.compare_bounds(ancestor, descendant)
            .unwrap_or_else(|| {
                self.get_delta_clock(descendant)
                    .is_some_and(|clock| self.includes(clock, ancestor))
            })
    }

    /// Returns the clock of `version`, which may contain ancestors of its other IDs.
    pub fn get_clock(&mut self, version: &[DeltaId]) -> Result<Clock, GraphError> {
        let locate_delta =
            |&id: &DeltaId| self.locate_delta(id).ok_or(GraphError::UnknownDelta(id));
        match version {
            [] => return Ok(Clock::default()),
            [id] => return Ok(locate_delta(id)?.clock),
            _ => {}
        }
        if let Some(&clock) = self.joined_clocks.get(version) {
            return Ok(clock);
        }
        let locations: SmallVec<[_; 8]> =
            version.iter().map(locate_delta).collect::<Result<_, _>>()?;
        let clock = match locations[..] {
            [first, second] => self.join_clocks(first.clock, second.clock),
            _ => Clock::join_all(&mut self.labels, locations.iter().map(|tip| tip.clock)),
        };
        if self.joined_clocks.len() == MAX_JOINED_CLOCK_COUNT {
            self.joined_clocks.clear();
        }
        self.joined_clocks.insert(version.into(), clock);
        Ok(clock)
    }

    /// Returns the clock of the union of two versions.
    pub fn join_clocks(&mut self, first: Clock, second: Clock) -> Clock {
        Clock::join_pair(
            &mut self.labels,
            [first, second],
            [first.own.actor, second.own.actor],
        )
    }

    /// Returns the clock of the version `[id]`.
    #[inline]
    pub fn get_delta_clock(&self, id: DeltaId) -> Option<Clock> {
        self.locate_delta(id).map(|location| location.clock)
    }

    /// Returns the clock of the parents of `id`.
    #[inline]
    pub fn get_parent_clock(&self, id: DeltaId) -> Option<Clock> {
        let (number, segment) = self.find_segment(id)?;
        Some(segment.get_clock(number, id.sequence))
    }

    /// As [`Self::get_parent_clock`]. It takes constant time for ascending deltas of one actor, if the
    /// caller keeps `hint` between them.
    #[inline]
    pub fn get_parent_clock_near(&self, id: DeltaId, hint: &mut u32) -> Option<Clock> {
        let number = *self.actor_numbers.get(&id.actor)?;
        let chain =
            Some(&self.chains[number as usize]).filter(|chain| id.sequence < chain.length)?;
        *hint = chain.find_segment_from(*hint as usize, id.sequence) as u32;
        Some(chain.segments[*hint as usize].get_clock(number, id.sequence))
    }

    /// Reorders `items`, in which ancestors come first, so that branches stay together. `get_clock`
    /// returns the result of [`Self::get_parent_clock`] for an item's first delta.
    pub fn sort_for_replay<T: Copy>(&self, items: &mut [T], get_clock: impl Fn(&T) -> Clock) {
        let is_narrow = |window: &[T]| {
            let Prefix { actor, count } = get_clock(&window[0]).own;
            get_clock(&window[MAX_UNORDERED_DISTANCE]).get_count(&self.labels, actor) > count
        };
        if items.windows(MAX_UNORDERED_DISTANCE + 1).all(is_narrow) {
            return;
        }
        // Sequence numbers ascend within an actor, so each search starts where the actor's last one ended.
        let mut hints = [0; 64];
        let mut entries = Vec::from_iter(items.iter().map(|item| {
            let Prefix { actor, count } = get_clock(item).own;
            let (chain, segment) = (
                &self.chains[actor as usize],
                &mut hints[actor as usize % 64],
            );
            *segment = chain.find_segment_from(*segment, count);
            (chain.segments[*segment].group, *item)
        }));
        let group_count = entries.chunk_by(|left, right| left.0 == right.0).count();
        let groups = entries.iter().map(|&(group, _)| group);
        let (first, last) = (
            groups.clone().fold(u32::MAX, u32::min),
            groups.fold(0, u32::max),
        );
        if group_count.pow(2)
            > RETREATS_PER_ORDERED_GROUP * (self.groups.parent_ends.len() - first as usize)
        {
            let order = self.groups.get_order(first, last);
            entries
                .iter_mut()
                .for_each(|(key, _)| *key = order.get_rank(*key));
        }
        entries.sort_by_key(|&(key, _)| key);
        items
            .iter_mut()
            .zip(entries)
            .for_each(|(item, entry)| *item = entry.1);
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
            .map_or(0, |&number| clock.get_count(&self.labels, number))
    }

    /// Calls `visit(actor, from_count, to_count)` once for each actor whose included counts differ.
    #[inline]
    pub fn diff_clocks(&self, from: Clock, to: Clock, mut visit: impl FnMut(ActorId, u32, u32)) {
        from.diff(&self.labels, to, None, |actor, from_count, to_count| {
            visit(self.actors[actor as usize], from_count, to_count)
        });
    }

    /// As [`Self::diff_clocks`], but may omit the actors that are not in `actors`.
    #[inline]
    pub fn diff_clocks_within(
        &self,
        from: Clock,
        to: Clock,
        actors: &ActorSet,
        mut visit: impl FnMut(ActorId, u32, u32),
    ) {
        from.diff(
            &self.labels,
            to,
            Some(actors),
            |actor, from_count, to_count| visit(self.actors[actor as usize], from_count, to_count),
        );
    }

    /// Adds `actor` to `actors`, and returns whether the graph knows it. Otherwise nothing changes.
    pub fn add_to_set(&self, actors: &mut ActorSet, actor: ActorId) -> bool {
        self.get_actor_number(actor)
            .map(|number| actors.insert(number))
            .is_some()
    }

    /// Drops each of `ids` that is an ancestor of another one. Unknown IDs are kept.
    pub fn reduce_frontier(&self, ids: &[DeltaId]) -> Frontier {
        let mut candidates: SmallVec<[_; 4]> =
            ids.iter().map(|&id| (self.find_segment(id), id)).collect();
        candidates.sort_unstable_by_key(|&(_, id)| Reverse(id));
        candidates.dedup_by(|earlier, later| later.0.is_some() && later.1.actor == earlier.1.actor);
        candidates.sort_unstable_by_key(|(found, id)| {
            Reverse(found.map(|(_, segment)| segment.get_depth(id.sequence)))
        });
        let (mut kept_clocks, mut latest_parent_group) = (SmallVec::<[Clock; 4]>::new(), 0);
        candidates.retain(|&mut (found, id)| {
            let Some((actor, segment)) = found else {
                return true;
            };
            let chain = &self.chains[actor as usize];
            let is_kept = (chain.is_tip && chain.length == id.sequence + 1)
                || segment.group > latest_parent_group
                || kept_clocks
                    .iter()
                    .rev()
                    .all(|kept| kept.get_count(&self.labels, actor) <= id.sequence);
            if is_kept {
                kept_clocks.push(segment.get_clock(actor, id.sequence + 1));
                latest_parent_group = segment.latest_parent_group.max(latest_parent_group);
            }
            is_kept
        });
        candidates.into_iter().map(|(_, id)| id).collect()
    }
}
