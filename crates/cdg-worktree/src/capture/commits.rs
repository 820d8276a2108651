//! Finds the commits that were created in a checkout between two scans.

use super::Capture;
use super::disk_state::DiskState;
use super::spool::Observation;
use crate::error::Result;
use crate::git::MovementKind;

/// The new commits of one scan, oldest first.
#[derive(Default)]
pub struct NewCommits {
    /// Those that a later command, such as a checkout, has followed by writing files.
    pub before_git_change: Vec<String>,
    /// Those that may contain any change of the scan.
    pub after_changes: Vec<String>,
}

impl Capture {
    /// Starts a git process only if the reflog of `HEAD` has changed.
    pub(super) fn list_new_commits(&self, state: &DiskState) -> Result<NewCommits> {
        let mut commits = NewCommits::default();
        if let Some((repository, old)) = self.get_checkout().zip(state.old_git.as_ref()) {
            for mut movement in repository.list_movements(old, &state.new_git)? {
                if movement.kind != MovementKind::Commit {
                    (commits.before_git_change).append(&mut commits.after_changes);
                }
                commits.after_changes.append(&mut movement.new_commits);
            }
        }
        Ok(commits)
    }

    /// Call this inside the database transaction that spools the scan.
    pub(super) fn spool_commits(&self, time_ms: u64, commits: Vec<String>) -> Result<()> {
        match commits.is_empty() {
            true => Ok(()),
            false => (self.database).append_entry(time_ms, &Observation::Commits(commits), &[]),
        }
    }
}
