//! The commands that list, accept and drop holds.

use cdg_client::Store;
use cdg_graph::Frontier;

use crate::error::Result;
use crate::layout::Layout;
use crate::record::state::RecorderState;
use crate::worktree::Worktree;
use cdg_client::holds::{Hold, close_hold, list_holds};

impl Layout {
    /// Lists the paths at which this directory shows a hold, as of its last recording or checkout.
    pub fn list_held_paths(&self, store: &Store) -> Result<Vec<String>> {
        let holds = RecorderState::load(store, self)?.holds.into_iter();
        Ok(holds.flat_map(|hold| hold.paths).collect())
    }
}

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

    pub fn is_own_hold(&self, hold: &Hold) -> Result<bool> {
        let holds = self.load_state()?.holds;
        Ok(holds.iter().any(|own| own.branch == hold.branch))
    }

    /// Returns the revision `WORKTREE`: the head with this directory's open holds.
    pub fn get_worktree_version(&mut self) -> Result<Frontier> {
        let mut tips = self.get_head()?.to_vec();
        let own_holds = self.load_state()?.holds;
        for hold in self.list_holds()? {
            if own_holds.iter().any(|own| own.branch == hold.branch) {
                tips.extend(hold.tip.iter());
            }
        }
        Ok(self.get_document().get_graph().reduce_frontier(&tips))
    }

    /// Merges `hold` into the branch. The result reaches the disk at [`Self::update_files`].
    pub fn accept_hold(&mut self, hold: &Hold) -> Result<()> {
        self.write_at(None, |transaction| {
            Ok(transaction.merge_branch(&hold.branch).map(drop)?)
        })
    }

    /// Ends `hold` without its changes. Its directory writes the branch's files at its next checkout.
    pub fn drop_hold(&mut self, hold: &Hold) -> Result<()> {
        let text = format!("Dropped by {}.", self.author);
        close_hold(&mut self.replica, &hold.branch, &text)?;
        Ok(self.get_store().flush()?)
    }
}
