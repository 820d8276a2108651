//! Tells the owner of a branch which other directories follow it.
//!
//! A guest's held branch with [`ANNOUNCEMENT_NUMBER`] has only messages. The last one withdraws the
//! announcement if it is a reply. An owner that misses a follower still marks its discards, so a late
//! or lost message costs a departure or a needless hold, and never a file.

use std::collections::BTreeSet;

use cdg_client::holds::{format_held_branch, parse_held_branch, parse_hold_directory};
use cdg_client::{Document, Transaction};
use cdg_delta::Role;
use cdg_graph::DeltaId;

use crate::clock::get_time_ms;
use crate::error::{Error, Result};
use crate::record::Recorder;

pub(super) const ANNOUNCEMENT_NUMBER: u32 = 0;

pub(super) fn is_announcement_branch(name: &str) -> bool {
    parse_hold_directory(name).is_some_and(|directory| {
        name.starts_with(&format_held_branch(directory, ANNOUNCEMENT_NUMBER, ""))
    })
}

/// Returns the last message of the branch `name`, and whether that is a withdrawal. It is `None`
/// if that branch does not exist, or another program has written to it.
fn read_announcement(document: &mut Document, name: &str) -> Result<Option<(DeltaId, bool)>> {
    match document.get_head(name).as_deref() {
        // Only a message is its own cause.
        Ok(&[tip]) if document.get_cause(tip)?.0 == tip => {
            Ok(Some((tip, document.get_message_parent(tip)?.is_some())))
        }
        _ => Ok(None),
    }
}

fn is_withdrawn(document: &mut Document, name: &str) -> Result<bool> {
    Ok(matches!(
        read_announcement(document, name)?,
        Some((_, true))
    ))
}

impl Recorder<'_> {
    /// Tells the owner of the branch that this directory follows it, and those of the branches that it has
    /// left that it no longer does. Returns whether any of that was new.
    pub fn announce_directory(&mut self) -> Result<bool> {
        let branch = self.replica.get_branch();
        let name = format_held_branch(self.get_directory_id(), ANNOUNCEMENT_NUMBER, branch);
        let text = format!("A directory of {} follows {branch}.", self.author);
        let is_guest = !self.is_owner() && !self.state.branches.is_deferred();
        let has_withdrawn = self.withdraw_announcements(is_guest.then_some(&name))?;
        let announce = |transaction: &mut Transaction<'_>| {
            transaction.create_message(Role::System, &text, None, None)
        };
        if !is_guest {
            return Ok(has_withdrawn);
        } else if self.replica.get_document().get_head(&name).is_err() {
            let head = self.replica.get_head()?;
            (self.replica).write_fork_batch(&name, &head, get_time_ms(), |transaction, _| {
                Ok::<_, Error>(announce(transaction)?)
            })?;
        } else if is_withdrawn(self.replica.get_document(), &name)? {
            (self.replica).use_branch(&name, |replica| replica.write(announce))?;
        } else {
            return Ok(has_withdrawn);
        }
        self.replica.get_store().flush()?;
        Ok(true)
    }

    /// Withdraws this directory's announcements, except the one on `kept_branch`. Returns whether it had any.
    pub fn withdraw_announcements(&mut self, kept_branch: Option<&str>) -> Result<bool> {
        let prefix = format_held_branch(self.get_directory_id(), ANNOUNCEMENT_NUMBER, "");
        let text = format!("A directory of {} has left this branch.", self.author);
        let mut has_withdrawn = false;
        for name in self.replica.get_document().list_branches() {
            if name.starts_with(&prefix)
                && Some(&*name) != kept_branch
                && let Some((announcement, false)) =
                    read_announcement(self.replica.get_document(), &name)?
            {
                self.replica.use_branch(&name, |replica| {
                    replica.write(|transaction| {
                        transaction.create_message(Role::System, &text, Some(announcement), None)
                    })
                })?;
                self.replica.get_store().flush()?;
                has_withdrawn = true;
            }
        }
        Ok(has_withdrawn)
    }

    /// Returns whether another directory is known to follow the branch.
    pub(super) fn has_other_follower(&mut self) -> Result<bool> {
        if !self.is_owner() {
            return Ok(true);
        }
        let names = self.replica.get_document().list_branches();
        let branch = self.replica.get_branch().to_owned();
        let directories = (names.iter()).filter_map(|name| parse_held_branch(name, &branch));
        for directory in BTreeSet::from_iter(directories) {
            let announcement = format_held_branch(directory, ANNOUNCEMENT_NUMBER, &branch);
            if directory != self.get_directory_id()
                && !is_withdrawn(self.replica.get_document(), &announcement)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
