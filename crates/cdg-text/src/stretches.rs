//! Stretches, and the selected version.
//!
//! A stretch is a short range of one actor's sequence numbers. A version includes a prefix of each
//! stretch, so it is one count for each, and testing a delta is one array load. Each stretch lists
//! the leaves that it touched: those are the leaves to recount when its count changes.
//!
//! A *derived stretch* has the deltas of its source, as the deletions that one revival cancels. Its
//! count is that of the source, or 0 in a version with that revival.

use cdg_graph::{ActorId, ActorSet, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Is in no version. Marks a piece without a deletion.
pub const NO_STRETCH: u32 = 0;
/// Is in every version. Inserts the base text.
pub const BASE_STRETCH: u32 = 1;
pub const RESERVED_STRETCH_COUNT: usize = 2;

pub const MAX_STRETCH_LENGTH: u32 = if cfg!(test) { 12 } else { u16::MAX as u32 };

/// New deltas continue their actor's stretch if that has touched one leaf, or one more for this many
/// stretches of the file. Live co-editing selects a version at almost every run boundary, so those
/// stretches should be small, but their number must grow more slowly than the history.
const STRETCHES_PER_CONTINUED_LEAF: usize = if cfg!(test) { 16 } else { 4096 };
/// Up to this many actors are looked up one by one, instead of from the difference of two versions.
const MAX_SCANNED_ACTOR_COUNT: usize = if cfg!(test) { 4 } else { 16 };

/// The persistent part of a stretch.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub start: DeltaId,
    pub length: u16,
}

/// What determines the count of a derived stretch. Both stretches have lower numbers than it.
#[derive(Clone, Copy)]
pub struct Derivation {
    pub source: u32,
    pub revival_stretch: u32,
    pub revival_index: u16,
}

impl Derivation {
    fn has_revival(self, counts: &[u16]) -> bool {
        self.revival_index < counts[self.revival_stretch as usize]
    }

    fn compute_count(self, counts: &[u16], length: u16) -> u16 {
        u16::from(!self.has_revival(counts)) * counts[self.source as usize].min(length)
    }
}

/// A leaf that has stamps of a stretch.
#[derive(Clone, Copy)]
pub struct Touch {
    pub leaf: u32,
    /// The pieces with those stamps, until the leaf is edited.
    pub piece_mask: u32,
}

/// A stretch whose count has changed.
pub struct CountChange<'a> {
    pub stretch: u32,
    pub touches: &'a [Touch],
    /// Whether the count has fallen.
    pub is_retreat: bool,
}

#[derive(Default)]
struct ActorStretches {
    /// In ascending sequence order.
    stretches: SmallVec<[u32; 4]>,
    /// For each selection, the number of `stretches` that start inside its version.
    started_counts: [u32; 2],
}

#[derive(Default)]
pub struct Stretches {
    /// Whether a stored piece may belong to the base text.
    has_base_text: bool,
    stretches: Vec<Stretch>,
    /// For each stretch, the number of its deltas in the selected version.
    pub counts: Vec<u16>,
    touches: Vec<SmallVec<[Touch; 2]>>,
    actors: FxHashMap<ActorId, ActorStretches>,
    /// The keys of `actors`, except those in `new_actors`, which the graph may not know yet.
    actor_set: ActorSet,
    new_actors: SmallVec<[ActorId; 2]>,
    clock: Clock,
    /// The tree's other selection. `alternate_counts` is empty if there is none.
    alternate_counts: Vec<u16>,
    alternate_clock: Clock,
    is_swapped: bool,
    /// By derived stretch.
    derivations: FxHashMap<u32, Derivation>,
    /// For a stretch, the derived stretches whose counts depend on its count.
    dependents: FxHashMap<u32, SmallVec<[u32; 2]>>,
}

impl Stretches {
    pub fn new(has_base_text: bool) -> Self {
        Self {
            has_base_text,
            stretches: vec![
                Stretch {
                    start: DeltaId::new(ActorId(0), 0),
                    length: 1
                };
                RESERVED_STRETCH_COUNT
            ],
            counts: vec![0, 1],
            touches: vec![SmallVec::new(); RESERVED_STRETCH_COUNT],
            ..Self::default()
        }
    }

    /// Returns the stretches that a stored stamp may name.
    pub fn get_valid_range(&self) -> std::ops::Range<u32> {
        BASE_STRETCH + u32::from(!self.has_base_text)..self.counts.len() as u32
    }

    pub fn list_stretches(&self) -> &[Stretch] {
        &self.stretches
    }

    pub fn list_actors(&self) -> impl Iterator<Item = ActorId> {
        self.actors.keys().copied()
    }

    pub fn get_memory_bytes(&self) -> usize {
        64 * (self.stretches.len() + self.actors.len() + self.derivations.len())
    }

    #[inline]
    pub fn get_delta(&self, stretch: u32, index: u16) -> DeltaId {
        self.stretches[stretch as usize]
            .start
            .advance_by(index.into())
    }

    /// Returns the actor's latest stretch.
    #[inline]
    fn find_last_stretch(&self, actor: ActorId) -> Option<u32> {
        self.actors.get(&actor)?.stretches.last().copied()
    }

    /// Returns the sequence number after the actor's last merged delta.
    #[inline]
    pub fn get_end_sequence(&self, actor: ActorId) -> u32 {
        let stretch = self
            .find_last_stretch(actor)
            .map(|stretch| self.stretches[stretch as usize]);
        stretch.map_or(0, |stretch| {
            stretch.start.sequence + u32::from(stretch.length)
        })
    }

    fn push_stretch(&mut self, stretch: Stretch) -> u32 {
        let number = self.stretches.len() as u32;
        self.stretches.push(stretch);
        self.counts.push(0);
        self.touches.push(SmallVec::new());
        if !self.alternate_counts.is_empty() {
            self.alternate_counts.push(0);
        }
        number
    }

    /// Adds a derived stretch, which is counted in both selections.
    pub fn add_derived_stretch(&mut self, derivation: Derivation) -> u32 {
        let stretch = self.stretches[derivation.source as usize];
        let number = self.push_stretch(stretch);
        for counts in [&mut self.counts, &mut self.alternate_counts] {
            if !counts.is_empty() {
                counts[number as usize] = derivation.compute_count(counts, stretch.length);
            }
        }
        for dependency in [derivation.source, derivation.revival_stretch] {
            self.dependents.entry(dependency).or_default().push(number);
        }
        self.derivations.insert(number, derivation);
        number
    }

    pub fn has_derived_stretches(&self) -> bool {
        !self.derivations.is_empty()
    }

    pub fn find_derivation(&self, stretch: u32) -> Option<Derivation> {
        self.derivations.get(&stretch).copied()
    }

    /// Lists the revivals in the selected version that cancel the deletions of `stretch`.
    pub fn list_revivals(&self, mut stretch: u32) -> SmallVec<[DeltaId; 1]> {
        let mut revivals = SmallVec::new();
        while let Some(derivation) = self.find_derivation(stretch) {
            if derivation.has_revival(&self.counts) {
                revivals.push(self.get_delta(derivation.revival_stretch, derivation.revival_index));
            }
            stretch = derivation.source;
        }
        revivals
    }

    /// Adds a stretch outside the selected version.
    pub fn add_stretch(&mut self, stretch: Stretch) -> u32 {
        let number = self.push_stretch(stretch);
        let stretches = &mut self
            .actors
            .entry(stretch.start.actor)
            .or_default()
            .stretches;
        self.new_actors
            .extend(stretches.is_empty().then_some(stretch.start.actor));
        stretches.push(number);
        number
    }

    /// Adds `count` deltas from `id`, whose parents are the selected version, to that version. Returns
    /// their stretch and the index of the first.
    #[inline]
    pub fn append_deltas(&mut self, id: DeltaId, count: u32) -> (u32, u16) {
        let is_continued = |&number: &u32| {
            id.sequence + count - self.stretches[number as usize].start.sequence
                <= MAX_STRETCH_LENGTH
                && self.touches[number as usize].len()
                    <= 1 + self.stretches.len() / STRETCHES_PER_CONTINUED_LEAF
        };
        let number = self
            .find_last_stretch(id.actor)
            .filter(is_continued)
            .unwrap_or_else(|| {
                self.actors.entry(id.actor).or_default().started_counts
                    [usize::from(self.is_swapped)] += 1;
                self.add_stretch(Stretch {
                    start: id,
                    length: 0,
                })
            });
        let stretch = &mut self.stretches[number as usize];
        let index = id.sequence - stretch.start.sequence;
        stretch.length = (index + count) as u16;
        (self.counts[number as usize], self.clock) = (stretch.length, self.clock.advance_by(count));
        (number, index as u16)
    }

    /// Returns about the number of stretches below `end` that `clock` has. A binary search is monotonic in
    /// its predicate, so the result for a version is never less than that for one of its ancestors.
    pub fn estimate_included_count(&self, graph: &Graph, clock: Clock, end: u32) -> usize {
        let stretches = self
            .stretches
            .get(RESERVED_STRETCH_COUNT..self.stretches.len().min(end as usize));
        let stretches = stretches.unwrap_or_default();
        let (mut start, mut end) = (0, stretches.len());
        while start < end {
            let middle = start.midpoint(end);
            (start, end) = match graph.includes(clock, stretches[middle].start) {
                true => (middle + 1, end),
                false => (start, middle),
            };
        }
        start
    }

    pub fn get_clock(&self) -> Clock {
        self.clock
    }

    pub fn get_alternate_counts(&self) -> &[u16] {
        &self.alternate_counts
    }

    /// Makes the alternate selection equal to the current one.
    pub fn copy_selection(&mut self) {
        self.alternate_counts.clone_from(&self.counts);
        self.alternate_clock = self.clock;
        for actor in self.actors.values_mut() {
            actor.started_counts = [actor.started_counts[usize::from(self.is_swapped)]; 2];
        }
    }

    #[inline]
    pub fn swap_selections(&mut self) {
        std::mem::swap(&mut self.counts, &mut self.alternate_counts);
        std::mem::swap(&mut self.clock, &mut self.alternate_clock);
        self.is_swapped = !self.is_swapped;
    }

    pub fn clear_touches(&mut self) {
        self.touches.fill(SmallVec::new());
    }

    #[inline]
    pub fn record_touch(&mut self, stretch: u32, leaf: u32, piece_mask: u32) {
        if stretch > BASE_STRETCH {
            let touches = &mut self.touches[stretch as usize];
            match touches.last_mut() {
                Some(touch) if touch.leaf == leaf => touch.piece_mask |= piece_mask,
                _ => touches.push(Touch { leaf, piece_mask }),
            }
        }
    }

    /// Selects the version `clock`, and passes each changed stretch to `invalidate`.
    #[inline]
    pub fn select_version(
        &mut self,
        graph: &Graph,
        clock: Clock,
        mut invalidate: impl FnMut(CountChange<'_>),
    ) {
        match self.has_derived_stretches() {
            true => self.select_with_derived_stretches(graph, clock, &mut invalidate),
            false => self.update_actor_counts(graph, clock, invalidate),
        }
    }

    #[inline(never)]
    fn select_with_derived_stretches(
        &mut self,
        graph: &Graph,
        clock: Clock,
        invalidate: &mut dyn FnMut(CountChange<'_>),
    ) {
        let mut changed = Vec::new();
        self.update_actor_counts(graph, clock, |change| {
            changed.push(change.stretch);
            invalidate(change);
        });
        while let Some(stretch) = changed.pop() {
            for &number in self.dependents.get(&stretch).into_iter().flatten() {
                let length = self.stretches[number as usize].length;
                let count = self.derivations[&number].compute_count(&self.counts, length);
                let previous_count = std::mem::replace(&mut self.counts[number as usize], count);
                if count != previous_count {
                    changed.push(number);
                    invalidate(CountChange {
                        stretch: number,
                        touches: &self.touches[number as usize],
                        is_retreat: count < previous_count,
                    });
                }
            }
        }
    }

    #[inline]
    fn update_actor_counts(
        &mut self,
        graph: &Graph,
        clock: Clock,
        mut invalidate: impl FnMut(CountChange<'_>),
    ) {
        let previous_clock = std::mem::replace(&mut self.clock, clock);
        if previous_clock == clock {
            return;
        }
        let mut update_actor = |actor: &mut ActorStretches, included_count: u32| {
            // Updates one stretch, and returns whether it starts inside the version.
            let mut update_stretch = |number: u32| {
                let stretch = self.stretches[number as usize];
                let count = included_count
                    .saturating_sub(stretch.start.sequence)
                    .min(stretch.length.into()) as u16;
                let previous_count = std::mem::replace(&mut self.counts[number as usize], count);
                if count != previous_count {
                    invalidate(CountChange {
                        stretch: number,
                        touches: &self.touches[number as usize],
                        is_retreat: count < previous_count,
                    });
                }
                stretch.start.sequence < included_count
            };
            let started_count = &mut actor.started_counts[usize::from(self.is_swapped)];
            let (before, after) = actor.stretches.split_at(*started_count as usize);
            let retreated = before
                .iter()
                .rev()
                .take_while(|&&number| !update_stretch(number));
            *started_count -= retreated.count() as u32;
            *started_count += after
                .iter()
                .take_while(|&&number| update_stretch(number))
                .count() as u32;
        };
        // The difference from the empty version has every actor of the thread, not only of this file.
        if !clock.is_near(previous_clock)
            && (self.actors.len() <= MAX_SCANNED_ACTOR_COUNT || previous_clock == Clock::default())
        {
            for (&id, actor) in &mut self.actors {
                update_actor(actor, graph.get_included_count(clock, id));
            }
        } else {
            if !clock.is_near(previous_clock) {
                self.new_actors
                    .retain(|actor| !graph.add_to_set(&mut self.actor_set, *actor));
            }
            graph.diff_clocks_within(
                previous_clock,
                clock,
                &self.actor_set,
                |id, _, included_count| {
                    if let Some(actor) = self.actors.get_mut(&id) {
                        update_actor(actor, included_count);
                    }
                },
            );
        }
    }
}
