//! Detects a clone of this directory that nothing on its machine tells from the original.
//!
//! A directory's actors carry its random tag, and the store lists those that it has written. Any other
//! actor with that tag is a clone's. Neither directory can know that it is the original, so the one
//! that downloads such a delta leaves the branch before its files change, and takes a new ID.

use crate::error::Result;
use crate::record::Recorder;

impl Recorder<'_> {
    /// Call this only once the directory is known to be no copy, which would have the original's tag.
    pub(super) fn tag_actors(&mut self) -> Result<()> {
        if self.state.actor_tag.is_none() {
            self.update_state(|state| state.actor_tag = Some(rand::random()))?;
        }
        self.replica.set_actor_tag(self.state.actor_tag);
        Ok(())
    }

    /// Returns whether the store has a delta of a clone.
    pub(in crate::record) fn has_clone(&mut self) -> Result<bool> {
        let Some(tag) = self.state.actor_tag else {
            return Ok(false);
        };
        if self.replica.has_foreign_actor(tag, &self.state.base)? {
            return Ok(true);
        }
        // A discard has a tag of its own, and only the owner of a branch writes one.
        if !self.is_owner() || self.state.branches.is_deferred() {
            return Ok(false);
        }
        let head = self.replica.get_head()?;
        Ok(!self.list_foreign_discards(&head)?.is_empty())
    }
}
