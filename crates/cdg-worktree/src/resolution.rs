//! The commands that list, accept and drop holds.

use std::collections::{BTreeMap, BTreeSet};

use cdg_core::{Conflict, ConflictPaths, Unit};
use cdg_graph::Frontier;

use crate::error::Result;
use crate::record::ACCEPTED_BRANCH_PREFIX;
use crate::state_files::generate_id;
use crate::worktree::Worktree;
use cdg_client::holds::{Hold, close_hold, list_changed_paths, list_holds};

impl Worktree {
    /// Lists the open holds of all directories for this directory's branch.
    pub fn list_holds(&mut self) -> Result<Vec<Hold>> {
        let branch = self.get_branch().to_owned();
        Ok(list_holds(self.replica.read()?, &branch)?)
    }

    /// Makes the owner of the branch protect its own published work, because this directory shows it.
    /// Returns whether that has saved deltas. Call it only if the host accepts this user's uploads: a
    /// reader's store could never have them acknowledged.
    pub fn announce_directory(&mut self) -> Result<bool> {
        self.open_recorder()?.announce_directory()
    }

    /// Lists the held branches of this directory's own holds.
    pub(crate) fn list_own_held_branches(&self) -> Result<BTreeSet<String>> {
        let holds = self.load_state()?.holds.into_iter();
        Ok(holds.map(|hold| hold.branch).collect())
    }

    /// Returns the revision `WORKTREE`: the head with this directory's open holds.
    pub fn get_worktree_version(&mut self) -> Result<Frontier> {
        let head = self.get_head()?;
        self.add_own_holds(&head)
    }

    /// Returns `version` of this directory's branch with the directory's open holds.
    pub fn add_own_holds(&mut self, version: &Frontier) -> Result<Frontier> {
        let (state, branch) = (self.load_state()?, self.get_branch().to_owned());
        if state.holds.is_empty() {
            return Ok(version.clone());
        }
        state.add_open_holds(self.replica.read()?, &branch, version)
    }

    /// Checks the paths of `head` with and without this directory's holds. A held correction ends a
    /// conflict only on this disk, and the branch keeps it.
    pub fn check_conflicts(&mut self, head: &Frontier) -> Result<ConflictPaths> {
        let shown = self.add_own_holds(head)?;
        let mut paths = self.get_document().check_paths(head, |_| true)?;
        if shown != *head {
            let mut shown_paths = self.get_document().check_paths(&shown, |_| true)?;
            paths.conflicted.append(&mut shown_paths.conflicted);
            paths.unchecked.append(&mut shown_paths.unchecked);
            (paths.unchecked).retain(|path| !paths.conflicted.contains(path));
        }
        Ok(paths)
    }

    /// Lists the conflicts of `head` at the paths that `is_selected` which only this directory's holds end.
    pub fn list_conflicts_ended_by_holds(
        &mut self,
        head: &Frontier,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Vec<Conflict>> {
        let shown = self.add_own_holds(head)?;
        if shown == *head {
            return Ok(Vec::new());
        }
        let document = self.get_document();
        let held_paths = list_changed_paths(document, head, &shown)?;
        let is_held = |path: &str| held_paths.contains(path) && is_selected(path);
        let mut conflicts = document.select_conflicts(head, is_held, 0, None, Unit::Scalar)?;
        let remaining = document.select_conflicts(&shown, is_held, 0, None, Unit::Scalar)?;
        let remaining = BTreeSet::from_iter(remaining.iter().map(|conflict| &*conflict.deltas));
        conflicts.retain(|conflict| !remaining.contains(&*conflict.deltas));
        Ok(conflicts)
    }

    /// Extends `conflicts`, which a merge at `target` has added to its result `merged`, by those with this
    /// directory's holds. Returns the version to which their offsets then refer.
    pub fn add_held_conflicts(
        &mut self,
        target: &Frontier,
        merged: &Frontier,
        conflicts: &mut Vec<Conflict>,
    ) -> Result<Frontier> {
        let shown = self.add_own_holds(merged)?;
        if shown == *merged {
            return Ok(shown);
        }
        let (holds, document) = (self.load_state()?.holds, self.get_document());
        let held_paths = list_changed_paths(document, merged, &shown)?;
        let is_held = |path: &str| held_paths.contains(path);
        conflicts.retain(|conflict| !is_held(&conflict.path));
        let merged_paths = list_changed_paths(document, target, merged)?;
        let mut earlier = target.to_vec();
        for hold in holds {
            // The checkout may have written the hold again, after the merge.
            if !document.contains_version(&hold.tip, merged)? {
                earlier.extend(hold.tip.iter());
            }
        }
        for conflict in document.select_conflicts(&shown, is_held, 0, None, Unit::Scalar)? {
            if (conflict.offset.is_none() || merged_paths.contains(&*conflict.path))
                && !document.contains_version(&earlier, &conflict.deltas)?
            {
                conflicts.push(conflict);
            }
        }
        Ok(shown)
    }

    /// Merges `holds` into the branch. The result reaches the disk at [`Self::update_files`].
    pub fn accept_holds<'a>(&mut self, holds: impl IntoIterator<Item = &'a Hold>) -> Result<()> {
        self.open_recorder()?.create_deferred_branch()?;
        self.is_checkout_requested = true;
        let mut groups = BTreeMap::<&str, Vec<&Hold>>::new();
        for hold in holds {
            groups.entry(&hold.directory).or_default().push(hold);
        }
        for group in groups.into_values() {
            let mut branch = group[0].branch.clone();
            // Each merge takes time for all earlier ones. One directory's holds have different files, so
            // joining them first hides no conflict.
            if group.len() > 1 {
                branch = format!("{ACCEPTED_BRANCH_PREFIX}{}", generate_id());
                let tips = Vec::from_iter(group.iter().flat_map(|hold| hold.tip.iter().copied()));
                self.replica.fork_branch(None, &branch, Some(&tips), None)?;
            }
            (self.replica).write(|transaction| transaction.merge_branch(&branch))?;
        }
        Ok(self.get_store().flush()?)
    }

    /// Ends `holds` without their changes. Their directories write the branch's files at their next checkout.
    pub fn drop_holds<'a>(&mut self, holds: impl IntoIterator<Item = &'a Hold>) -> Result<()> {
        let text = format!("Dropped by {}.", self.author);
        for hold in holds {
            close_hold(&mut self.replica, &hold.branch, &text)?;
        }
        Ok(self.get_store().flush()?)
    }
}
