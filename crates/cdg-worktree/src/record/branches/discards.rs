//! Marks the changes that git may have made without a label, while no other follower is known.
//!
//! Invariant: such a change reaches no other directory's files without a decision. An owner that knows
//! of a follower holds it. It cannot know of one that has joined since its last download, or that may
//! not write. So otherwise it writes the change with a tagged actor, before which a follower stops, as
//! it does before a git record. The mark is part of each delta, so no order of uploads can lose it.

use cdg_client::holds::list_changed_paths;
use cdg_core::has_actor_tag;
use cdg_graph::{DeltaId, Frontier};

use crate::error::Result;
use crate::record::{Recorder, read_content};

/// The tag of the actors that write a discard. It is part of the stored format.
const DISCARD_ACTOR_TAG: u64 = 0x9d1c_5ca2_d7b3_6e41;

/// The changes of one save that has a possible discard.
pub(in crate::record) struct Discard {
    pub first_delta: DeltaId,
    pub last_delta: DeltaId,
    /// The version before it.
    pub parents: Frontier,
}

impl Recorder<'_> {
    /// Marks the deltas that `write` stores as a possible discard.
    pub(in crate::record) fn write_discard<T>(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.state.branches.accepted = self.join_versions([&self.state.branches.accepted.clone()]);
        self.write_with_tag(DISCARD_ACTOR_TAG, write)
    }

    /// Makes `write` use actors of its own, which carry `tag`.
    pub(in crate::record) fn write_with_tag<T>(
        &mut self,
        tag: u64,
        write: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.replica.set_actor_tag(Some(tag));
        let result = write(self);
        self.replica.set_actor_tag(self.state.actor_tag);
        result
    }

    /// Lists the discards of the current branch that `head` has and that this directory has not accepted, and whose result
    /// differs from this directory's files, ancestors first.
    pub(in crate::record) fn list_foreign_discards(
        &mut self,
        head: &Frontier,
    ) -> Result<Vec<Discard>> {
        let branch = self.replica.get_branch().to_owned();
        let known = &Frontier::from_iter(
            self.state
                .base
                .iter()
                .chain(self.state.branches.accepted.iter())
                .copied(),
        );
        let (document, mut discards) = (self.replica.get_document(), Vec::new());
        let actors = document.get_graph().list_actors().map(|(actor, _)| actor);
        let actors =
            Vec::from_iter(actors.filter(|&actor| has_actor_tag(actor, DISCARD_ACTOR_TAG)));
        for actor in actors {
            let first_delta = DeltaId::new(actor, 0);
            let mut is_in_version = |version| document.contains_version(version, &[first_delta]);
            if is_in_version(known)? || !is_in_version(head)? {
                continue;
            }
            let header = document.get_run_structure(first_delta)?;
            if *header.branch != *branch {
                continue;
            }
            let last_delta = DeltaId::new(actor, document.get_graph().get_actor_length(actor) - 1);
            // A discard of changes that have not arrived here leaves these files as they are.
            for path in list_changed_paths(document, &header.parents, &[last_delta])? {
                let shown = read_content(document, self.state.get_base(&path), &path)?;
                if shown != read_content(document, &[last_delta], &path)? {
                    discards.push(Discard {
                        first_delta,
                        last_delta,
                        parents: header.parents,
                    });
                    break;
                }
            }
        }
        discards.sort_by_key(|discard| document.get_graph().get_depth(discard.first_delta));
        Ok(discards)
    }
}
