//! The working directory of one command, which leaves snapshots for the next command.

use std::ops::{Deref, DerefMut};

use cdg_worktree::Worktree;

/// When dropped, it saves the snapshot of each file whose replay was costly.
pub struct CommandWorktree(Worktree);

impl From<Worktree> for CommandWorktree {
    fn from(worktree: Worktree) -> Self {
        Self(worktree)
    }
}

impl Deref for CommandWorktree {
    type Target = Worktree;

    fn deref(&self) -> &Worktree {
        &self.0
    }
}

impl DerefMut for CommandWorktree {
    fn deref_mut(&mut self) -> &mut Worktree {
        &mut self.0
    }
}

impl Drop for CommandWorktree {
    fn drop(&mut self) {
        if !std::thread::panicking()
            && let Err(error) = self.0.get_document().save_snapshots()
        {
            // A lost snapshot only costs a replay.
            tracing::debug!(%error, "failed to save snapshots");
        }
    }
}
