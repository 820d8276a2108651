//! The identity under which one process writes.

use std::sync::Arc;

use cdg_graph::{ActorId, Clock, DeltaId, Graph};

use crate::query::MIN_USER_ACTOR;

/// Leaves half of the sequence numbers for the transaction that crosses this count.
const MAX_ISSUED_COUNT: u32 = 1 << 30;

/// An author on a branch, and the actor that numbers their deltas.
///
/// The first actor must be random and never stored. Each later actor is a hash of the previous one,
/// so the engine needs no source of randomness.
#[derive(Debug)]
pub struct Writer {
    actor: ActorId,
    /// `actor` without its tag. The next one is derived from it.
    untagged_actor: ActorId,
    /// See [`has_actor_tag`].
    tag: Option<u64>,
    /// The value from which the next redaction's actor is derived.
    redaction_actor: ActorId,
    /// The same for merges.
    merge_actor: ActorId,
    /// The number of IDs that finished transactions have taken from `actor`, saved or not.
    pub(super) issued_count: u32,
    author: Arc<str>,
    branch: Arc<str>,
    /// The `system` message for writes without a cause, and the author that it names.
    pub(super) default_cause: Option<(DeltaId, Arc<str>)>,
}

impl Writer {
    pub fn new(actor: ActorId, author: &str, branch: &str) -> Self {
        Self {
            actor: convert_to_user_actor(actor),
            untagged_actor: convert_to_user_actor(actor),
            tag: None,
            redaction_actor: actor,
            merge_actor: actor,
            issued_count: 0,
            author: author.into(),
            branch: branch.into(),
            default_cause: None,
        }
    }

    /// Returns a writer on `branch` with the same author, tag and default cause.
    pub fn fork(&self, actor: ActorId, branch: &str) -> Self {
        let mut writer = Self::new(actor, &self.author, branch);
        writer.default_cause.clone_from(&self.default_cause);
        writer.set_tag(self.tag);
        writer
    }

    pub fn get_tag(&self) -> Option<u64> {
        self.tag
    }

    /// Continues with actors that carry `tag`, apart from those of merges and redactions.
    pub fn set_tag(&mut self, tag: Option<u64>) {
        if std::mem::replace(&mut self.tag, tag) != tag {
            self.rotate_actor();
        }
    }

    pub fn get_actor(&self) -> ActorId {
        self.actor
    }

    pub fn get_author(&self) -> &Arc<str> {
        &self.author
    }

    pub fn get_branch(&self) -> &Arc<str> {
        &self.branch
    }

    pub fn set_branch(&mut self, branch: &str) {
        if *self.branch != *branch && self.issued_count > 0 {
            self.rotate_actor();
        }
        self.branch = branch.into();
    }

    pub fn rotate_actor(&mut self) -> ActorId {
        let actor = convert_to_user_actor(derive_actor("cdg actor rotation", self.untagged_actor));
        self.untagged_actor = actor;
        self.actor = self.tag.map_or(actor, |tag| add_tag(actor, tag));
        self.issued_count = 0;
        self.actor
    }

    pub(super) fn create_redaction_actor(&mut self) -> ActorId {
        self.redaction_actor = derive_actor("cdg redaction actor", self.redaction_actor);
        self.redaction_actor
    }

    /// Returns a new actor that is lower than that of any writer, so that its register writes lose
    /// against every concurrent write by a user.
    pub(super) fn create_merge_actor(&mut self) -> ActorId {
        self.merge_actor = derive_actor("cdg merge actor", self.merge_actor);
        ActorId(self.merge_actor.0 % MIN_USER_ACTOR.0)
    }

    /// Returns the ID of a new delta whose parents are `clock`. The actor is replaced if the delta
    /// would not descend from its last one, which includes the case that the last one was not saved.
    pub(super) fn prepare_next_id(&mut self, graph: &Graph, clock: Clock) -> DeltaId {
        while graph.get_actor_length(self.actor) != self.issued_count
            || graph.get_included_count(clock, self.actor) != self.issued_count
            || self.issued_count >= MAX_ISSUED_COUNT
        {
            self.rotate_actor();
        }
        DeltaId::new(self.actor, self.issued_count)
    }
}

/// Returns whether a writer with `tag` can have used `actor`. Of other actors, one in 2^32 matches too.
///
/// Writers with one tag choose among 2^32 actors, and skip those that their graph already has.
pub fn has_actor_tag(actor: ActorId, tag: u64) -> bool {
    add_tag(actor, tag) == actor
}

/// Replaces the lower half of `actor` by a multiply-shift hash of its upper half, with the key `tag`.
fn add_tag(actor: ActorId, tag: u64) -> ActorId {
    let upper = actor.0 >> 32;
    ActorId(upper << 32 | upper.wrapping_mul(tag | 1) >> 32)
}

fn convert_to_user_actor(actor: ActorId) -> ActorId {
    ActorId(
        actor.0
            | if actor < MIN_USER_ACTOR {
                MIN_USER_ACTOR.0
            } else {
                0
            },
    )
}

fn derive_actor(context: &str, previous: ActorId) -> ActorId {
    let hash = blake3::derive_key(context, &previous.0.to_le_bytes());
    ActorId(u64::from_le_bytes(std::array::from_fn(|index| hash[index])))
}
