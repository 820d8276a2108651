//! The causal graph.
//!
//! An actor's deltas form a chain, so the ancestors of a version are a prefix of each actor's
//! deltas. The graph cuts each chain into segments at the deltas that have a parent in another
//! chain, and stores one shared label of prefix lengths for each segment. An ancestry query is a
//! binary search and a few loads; nothing walks the graph.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::labels::{Label, LabelArena};
use crate::replay_order::SegmentGraph;
use crate::{ActorId, DeltaId, Frontier};

const MAX_JOINED_CLOCK_COUNT: usize = 256;
/// Up to this many segments replay in arrival order, which needs no traversal.
const MAX_UNORDERED_SEGMENT_COUNT: usize = 16;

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

impl Clock {
    /// Given the parent clock of a run's first delta, returns the clock after `count` of its deltas.
    #[must_use]
    pub fn advance_by(self, count: u32) -> Self {
        Self {
            count: self.count + count,
            ..self
        }
    }
}

/// The position of a delta's segment in this replica's order of arrival. Every ancestor outside the
/// segment has a rank of at most `latest_parent_rank`.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub rank: u32,
    pub latest_parent_rank: Option<u32>,
}

/// What the index knows about one delta.
#[derive(Clone, Copy)]
struct Location {
    clock: Clock,
    segment: u32,
    depth: u64,
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Segment {
    number: u32,
    start_sequence: u32,
    label: Label,
    start_depth: u64,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Chain {
    actor: ActorId,
    length: u32,
    /// Whether the last delta has no children.
    is_tip: bool,
    segments: SmallVec<[Segment; 1]>,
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
        // Most lookups are for recent deltas, so the search gallops from the end.
        let segments = &self.segments[..];
        let (mut end, mut step) = (segments.len(), 1);
        while step < end && segments[end - step].start_sequence > sequence {
            end -= step;
            step *= 8;
        }
        let start = end.saturating_sub(step);
        start + segments[start..end].partition_point(|segment| segment.start_sequence <= sequence)
            - 1
    }
}

/// An append-only causal graph.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Graph {
    chains: Vec<Chain>,
    actor_numbers: FxHashMap<ActorId, u32>,
    labels: LabelArena,
    segment_graph: SegmentGraph,
    /// A superset of the chains with `is_tip`, pruned when it doubles.
    tip_candidates: FxHashSet<u32>,
    tip_count: usize,
    /// Recently requested versions with several tips. Without it, each read would add label nodes.
    #[serde(skip)]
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
        let mut locations = SmallVec::<[Location; 8]>::new();
        for &parent in parents {
            if parent.actor != id.actor || parent.sequence >= id.sequence {
                locations.push(
                    self.locate_delta(parent)
                        .ok_or(GraphError::UnknownDelta(parent))?,
                );
            }
        }

        let number = known_number.unwrap_or_else(|| self.add_chain(id.actor));
        if known_number.is_none() || !locations.is_empty() {
            for Location { clock, .. } in &locations {
                let chain = &mut self.chains[clock.actor as usize];
                if chain.length == clock.count && std::mem::take(&mut chain.is_tip) {
                    self.tip_count -= 1;
                }
            }
            if known_number.is_some() {
                locations.push(self.locate_sequence(number, id.sequence - 1));
            }
            let segment = Segment {
                number: self
                    .segment_graph
                    .add_segment(locations.iter().map(|parent| parent.segment)),
                start_sequence: id.sequence,
                label: self.join_clocks(&locations),
                start_depth: locations
                    .iter()
                    .map(|parent| parent.depth + 1)
                    .max()
                    .unwrap_or(0),
            };
            self.chains[number as usize].segments.push(segment);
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

    fn join_clocks(&mut self, deltas: &[Location]) -> Label {
        let mut labels = SmallVec::<[_; 32]>::new();
        let mut counts = SmallVec::<[_; 32]>::new();
        for Location { clock, .. } in deltas {
            labels.push(clock.label);
            counts.push((clock.actor, clock.count));
        }
        self.labels.join_labels(&mut labels, &mut counts)
    }

    #[inline]
    fn locate_delta(&self, id: DeltaId) -> Option<Location> {
        let number = *self.actor_numbers.get(&id.actor)?;
        (id.sequence < self.chains[number as usize].length)
            .then(|| self.locate_sequence(number, id.sequence))
    }

    #[inline]
    fn locate_sequence(&self, actor: u32, sequence: u32) -> Location {
        let chain = &self.chains[actor as usize];
        let segment = chain.segments[chain.find_segment(sequence)];
        Location {
            clock: Clock {
                label: segment.label,
                actor,
                count: sequence + 1,
            },
            segment: segment.number,
            depth: segment.start_depth + u64::from(sequence - segment.start_sequence),
        }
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
        self.labels.get_memory_bytes()
            + self.segment_graph.get_memory_bytes()
            + chain_bytes.sum::<usize>()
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
        self.locate_delta(id).map(|location| location.depth)
    }

    /// Returns whether `ancestor` is `descendant` or precedes it. Unknown deltas give `false`.
    pub fn is_ancestor(&self, ancestor: DeltaId, descendant: DeltaId) -> bool {
        self.get_delta_clock(descendant)
            .is_some_and(|clock| self.includes(clock, ancestor))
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
        let label = self.join_clocks(&locations);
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
        self.locate_delta(id).map(|location| location.clock)
    }

    /// Returns the clock of the parents of `id`.
    #[inline]
    pub fn get_parent_clock(&self, id: DeltaId) -> Option<Clock> {
        self.get_delta_clock(id).map(|clock| Clock {
            count: id.sequence,
            ..clock
        })
    }

    /// Returns a key that is close for deltas whose actors last merged similar versions.
    pub fn get_fork_key(&self, id: DeltaId) -> Option<impl Ord + use<>> {
        let chain = &self.chains[self.locate_delta(id)?.clock.actor as usize];
        let segment = chain.segments[chain.find_segment(id.sequence)];
        Some((
            segment.start_depth,
            self.segment_graph
                .get_parents(segment.number as usize)
                .iter()
                .max()
                .copied(),
        ))
    }

    pub fn get_arrival(&self, id: DeltaId) -> Option<Arrival> {
        let rank = self.locate_delta(id)?.segment;
        let parents = self.segment_graph.get_parents(rank as usize);
        Some(Arrival {
            rank,
            latest_parent_rank: parents.iter().max().copied(),
        })
    }

    /// Sorts `ids` so that ancestors come first and branches stay together. Returns the index in
    /// `ids` and the parent clock of each. Unknown IDs are omitted.
    pub fn sort_for_replay(&self, ids: impl Iterator<Item = DeltaId>) -> Vec<(u32, Clock)> {
        // IDs mostly ascend within an actor, so each search starts where the actor's last one ended.
        let mut hints = [0; 256];
        let locate_entry = |(id, index): (DeltaId, u32)| {
            let actor = *self.actor_numbers.get(&id.actor)?;
            let chain =
                Some(&self.chains[actor as usize]).filter(|chain| id.sequence < chain.length)?;
            let hint = &mut hints[actor as usize % 256];
            *hint = chain.find_segment_from(*hint, id.sequence);
            let Segment { number, label, .. } = chain.segments[*hint];
            Some((
                number,
                index,
                Clock {
                    label,
                    actor,
                    count: id.sequence,
                },
            ))
        };
        let mut entries = Vec::with_capacity(ids.size_hint().0);
        entries.extend(ids.zip(0..).filter_map(locate_entry));
        if entries
            .chunk_by(|left, right| left.0 == right.0)
            .nth(MAX_UNORDERED_SEGMENT_COUNT)
            .is_some()
        {
            let (first, last) = entries.iter().fold((u32::MAX, 0), |(first, last), entry| {
                (entry.0.min(first), entry.0.max(last))
            });
            let order = self.segment_graph.get_order(first, last);
            entries
                .iter_mut()
                .for_each(|entry| entry.0 = order.get_rank(entry.0));
        }
        entries.sort_by_key(|(rank, _, clock)| u64::from(*rank) << 32 | u64::from(clock.count));
        entries
            .into_iter()
            .map(|(_, index, clock)| (index, clock))
            .collect()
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
            std::cmp::Reverse(location.map(|location| location.depth))
        });
        let mut kept_clocks = SmallVec::<[Clock; 4]>::new();
        candidates.retain(|(location, _)| {
            let Some(Location { clock, .. }) = *location else {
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
