//! Adds runs to the graph.

use smallvec::SmallVec;

use super::{Chain, Graph, GraphError, Location, Segment};
use crate::clock::{Clock, Prefix};
use crate::{ActorId, DeltaId};

/// The last run with three or more parents. Live writers and forks often share such a frontier.
#[derive(Default)]
pub(super) struct LastMerge {
    parents: Vec<DeltaId>,
    segment: Segment,
}

impl Graph {
    /// Adds `count` consecutive deltas from `id`, which must be its actor's next delta. The
    /// actor's previous delta is a parent even if `parents` omits it. An error changes nothing.
    #[inline]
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
        let number = known_number.unwrap_or(self.chains.len() as u32);
        let mut other_parents = parents
            .iter()
            .filter(|parent| !precedes_in_chain(**parent, id));
        let segment = match (other_parents.next(), other_parents.next()) {
            (None, _) => known_number.is_none().then(|| Segment {
                group: self.groups.add_group([]),
                peer: Prefix {
                    actor: number,
                    count: 0,
                },
                ..Segment::default()
            }),
            (Some(&parent), None) => match self.continue_pair(number, parent) {
                None => Some(self.create_pair_segment(number, id, parent)?),
                segment => segment,
            },
            _ => Some(self.create_merge_segment(number, id, parents)?),
        };
        if let (None, Some(segment)) = (known_number, segment) {
            self.add_chain(id.actor);
            self.add_bounds(segment.get_clock(number, 0));
        }
        self.extend_bounds(number, length);
        let chain = &mut self.chains[number as usize];
        if let Some(segment) = segment {
            chain.segments.push(segment);
        }
        (chain.length, chain.is_tip) = (length, true);
        if !chain.is_tip_candidate {
            self.add_tip_candidate(number);
        }
        self.delta_count += u64::from(count);
        Ok(())
    }

    /// Does what [`Self::create_pair_segment`] does, if the two actors last merged each other and
    /// share their label and group.
    #[inline]
    fn continue_pair(&mut self, number: u32, parent: DeltaId) -> Option<Segment> {
        let chain = self.chains.get(number as usize)?;
        let (previous, start_sequence) = (*chain.segments.last()?, chain.length);
        let peer = &mut self.chains[previous.peer.actor as usize];
        if self.actors[previous.peer.actor as usize] != parent.actor
            || parent.sequence >= peer.length
        {
            return None;
        }
        let segment = peer.segments[peer.find_segment(parent.sequence)];
        if (segment.peer.actor, segment.label, segment.group)
            != (number, previous.label, previous.group)
        {
            return None;
        }
        peer.is_tip &= peer.length != parent.sequence + 1;
        Some(Segment {
            start_sequence,
            peer: Prefix {
                count: previous.peer.count.max(parent.sequence + 1),
                ..previous.peer
            },
            start_depth: previous
                .get_depth(start_sequence)
                .max(segment.get_depth(parent.sequence) + 1),
            latest_parent_group: previous.group,
            ..previous
        })
    }

    /// Starts a segment at `id`, of the actor `number`, that has one `parent` in another chain.
    #[inline(never)]
    fn create_pair_segment(
        &mut self,
        number: u32,
        id: DeltaId,
        parent: DeltaId,
    ) -> Result<Segment, GraphError> {
        let parent = self
            .locate_delta(parent)
            .ok_or(GraphError::UnknownDelta(parent))?;
        let previous = self.locate_previous(number, id).unwrap_or(parent);
        let peer = parent.clock.own.actor;
        self.record_child(parent);
        let clock = Clock::join_pair(
            &mut self.labels,
            [previous.clock, parent.clock],
            [number, peer],
        );
        let peer_segments = &self.chains[peer as usize].segments;
        let peer_segment = peer_segments.last().expect("a chain has a segment");
        let group = if previous.clock.peer.actor == peer && peer_segment.peer.actor == number {
            self.groups.share_group(previous.group, peer_segment.group)
        } else {
            self.groups.add_group([previous.group, parent.group])
        };
        Ok(Segment {
            start_sequence: id.sequence,
            label: clock.label,
            peer: clock.peer,
            start_depth: previous.depth.max(parent.depth) + 1,
            group,
            latest_parent_group: previous.group.max(parent.group),
        })
    }

    /// Starts a segment at `id`, of the actor `number`, that has several parents in other chains.
    #[inline(never)]
    fn create_merge_segment(
        &mut self,
        number: u32,
        id: DeltaId,
        parents: &[DeltaId],
    ) -> Result<Segment, GraphError> {
        let (start_sequence, peer) = (
            id.sequence,
            Prefix {
                actor: number,
                count: 0,
            },
        );
        let has_implicit_parent =
            id.sequence > 0 && !parents.contains(&DeltaId::new(id.actor, id.sequence - 1));
        if !has_implicit_parent && self.last_merge.parents == parents {
            // One edge orders the new group after all that the earlier one follows.
            let group = self.groups.add_group([self.last_merge.segment.group]);
            return Ok(Segment {
                start_sequence,
                peer,
                group,
                ..self.last_merge.segment
            });
        }
        let mut locations = SmallVec::<[Location; 32]>::from_iter(self.locate_previous(number, id));
        for &parent in parents
            .iter()
            .filter(|parent| !precedes_in_chain(**parent, id))
        {
            locations.push(
                self.locate_delta(parent)
                    .ok_or(GraphError::UnknownDelta(parent))?,
            );
        }
        locations
            .iter()
            .for_each(|&parent| self.record_child(parent));
        let clocks = locations.iter().map(|parent| parent.clock);
        let groups = locations.iter().map(|parent| parent.group);
        let segment = Segment {
            start_sequence,
            label: Clock::join_all(&mut self.labels, clocks).label,
            peer,
            start_depth: locations
                .iter()
                .map(|parent| parent.depth + 1)
                .fold(0, u64::max),
            latest_parent_group: groups.clone().fold(0, u32::max),
            group: self.groups.add_group(groups),
        };
        if !has_implicit_parent {
            parents.clone_into(&mut self.last_merge.parents);
            self.last_merge.segment = segment;
        }
        Ok(segment)
    }

    /// Locates the delta before `id`, the next delta of the actor `number`.
    #[inline]
    fn locate_previous(&self, number: u32, id: DeltaId) -> Option<Location> {
        let segment = self.chains.get(number as usize)?.segments.last()?;
        Some(segment.locate_sequence(number, id.sequence - 1))
    }

    #[inline]
    fn record_child(&mut self, parent: Location) {
        let chain = &mut self.chains[parent.clock.own.actor as usize];
        chain.is_tip &= chain.length != parent.clock.own.count;
    }

    #[inline(never)]
    fn add_chain(&mut self, actor: ActorId) {
        self.actor_numbers.insert(actor, self.chains.len() as u32);
        self.actors.push(actor);
        self.chains.push(Chain {
            length: 0,
            is_tip: false,
            is_tip_candidate: false,
            segments: Default::default(),
        });
    }

    #[inline(never)]
    fn add_tip_candidate(&mut self, number: u32) {
        self.chains[number as usize].is_tip_candidate = true;
        self.tip_candidates.push(number);
        if self.tip_candidates.len() > 2 * self.pruned_tip_count + 64 {
            self.tip_candidates.retain(|&number| {
                let chain = &mut self.chains[number as usize];
                chain.is_tip_candidate = chain.is_tip;
                chain.is_tip
            });
            self.pruned_tip_count = self.tip_candidates.len();
        }
    }
}

#[inline]
fn precedes_in_chain(parent: DeltaId, id: DeltaId) -> bool {
    parent.actor == id.actor && parent.sequence < id.sequence
}
