//! Clocks: a shared label, and the counts of two actors that override it.
//!
//! The first is the actor that wrote the version's last delta, and the second the *peer* from which
//! that actor last merged. Two actors that merge only each other therefore never need a new label.

use smallvec::SmallVec;

use crate::labels::{ActorSet, Label, LabelArena};

/// The first `count` deltas of the actor with the number `actor`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub(crate) struct Prefix {
    pub actor: u32,
    pub count: u32,
}

/// A handle to the ancestor set of a version, valid only in the graph that returned it. The
/// default is the empty version. Equal handles are equal sets; unequal handles may also be.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Clock {
    /// Overrides `peer` and `label`, whose counts for its actor are never greater.
    pub(crate) own: Prefix,
    /// Overrides `label` likewise.
    pub(crate) peer: Prefix,
    pub(crate) label: Label,
}

impl Clock {
    /// Given the parent clock of a run's first delta, returns the clock after `count` of its deltas.
    #[must_use]
    #[inline]
    pub fn advance_by(mut self, count: u32) -> Self {
        self.own.count += count;
        self
    }

    /// Returns true only if the two versions differ in at most four actors.
    #[inline]
    pub fn is_near(self, other: Self) -> bool {
        self.label == other.label
    }

    #[inline]
    pub(crate) fn get_count(&self, labels: &LabelArena, actor: u32) -> u32 {
        if actor == self.own.actor {
            self.own.count
        } else if actor == self.peer.actor {
            self.peer.count
        } else {
            labels.get_count(self.label, actor)
        }
    }

    /// Returns the union of `clocks`, with the counts of `actors` outside its label.
    #[inline]
    pub(crate) fn join_pair(labels: &mut LabelArena, clocks: [Self; 2], actors: [u32; 2]) -> Self {
        let [first, second] = clocks;
        let [own, peer] = actors.map(|actor| Prefix {
            actor,
            count: first
                .get_count(labels, actor)
                .max(second.get_count(labels, actor)),
        });
        let prefixes = [first.own, first.peer, second.own, second.peer];
        let is_labelled = |prefix: &Prefix| {
            prefix.actor != own.actor && prefix.actor != peer.actor && prefix.count > 0
        };
        let mut label = first.label;
        if label != second.label || prefixes.iter().any(is_labelled) {
            let prefixes = prefixes.into_iter().filter(is_labelled);
            let mut counts: SmallVec<[_; 4]> = prefixes
                .map(|prefix| (prefix.actor, prefix.count))
                .collect();
            label = labels.join_labels(&mut [label, second.label], &mut counts);
        }
        Self { own, peer, label }
    }

    /// Returns the union of `clocks`, with every count in its label.
    pub(crate) fn join_all(labels: &mut LabelArena, clocks: impl Iterator<Item = Self>) -> Self {
        let mut joined_labels = SmallVec::<[_; 32]>::new();
        let mut counts = SmallVec::<[_; 64]>::new();
        for Self { own, peer, label } in clocks {
            if joined_labels.last() != Some(&label) {
                joined_labels.push(label);
            }
            counts.push((own.actor, own.count));
            if peer.count > 0 {
                counts.push((peer.actor, peer.count));
            }
        }
        let label = labels.join_labels(&mut joined_labels, &mut counts);
        let own = Prefix {
            actor: 0,
            count: labels.get_count(label, 0),
        };
        Self {
            own,
            peer: Prefix::default(),
            label,
        }
    }

    /// Calls `visit(actor, from_count, to_count)` once for each actor whose counts differ. Actors
    /// outside `filter` may be omitted.
    #[inline]
    pub(crate) fn diff(
        self,
        labels: &LabelArena,
        to: Self,
        filter: Option<&ActorSet>,
        mut visit: impl FnMut(u32, u32, u32),
    ) {
        let actors = [self.own.actor, self.peer.actor, to.own.actor, to.peer.actor];
        if self.label != to.label {
            labels.diff_labels(
                self.label,
                to.label,
                0,
                filter,
                &mut |actor, from_count, to_count| {
                    if actors.iter().all(|&other| other != actor) {
                        visit(actor, from_count, to_count);
                    }
                },
            );
        }
        let distinct_count = if actors[..2] == actors[2..] { 2 } else { 4 };
        for (index, &actor) in actors[..distinct_count].iter().enumerate() {
            let (from_count, to_count) =
                (self.get_count(labels, actor), to.get_count(labels, actor));
            if from_count != to_count && actors[..index].iter().all(|&other| other != actor) {
                visit(actor, from_count, to_count);
            }
        }
    }
}
