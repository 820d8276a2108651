//! Lists the changes of a scan by which git may have discarded work, although no object proves it:
//! git has no content for a partly restored file, and `git clean` writes nothing in its directory.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::Capture;
use super::disk_state::DiskState;
use super::git_changes::list_renamed_paths;
use super::running_commands::RunningCommands;
use crate::clock::get_time_ms;
use crate::error::Result;
use crate::git::Repository;
use crate::platform::list_git_commands;

/// The start of the user's last git command whose effects have been scanned.
pub(super) const COMMAND_TIME_KEY: &str = "git_command_time";
/// The start of the last git command of any program, and the end of the first scan after it.
const OVERLAP_TIMES_KEY: &str = "git_overlap_times";
/// When the access time of git's `info/attributes` was reset, if all earlier writes have been scanned.
const ATTRIBUTES_TIME_KEY: &str = "git_attributes_time";

/// When a scan last found changes or read a file, or a checkout last wrote a file.
const KNOWN_FILE_TIME_KEY: &str = "known_file_time";

/// Why git may have made a change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiscardEvidence {
    /// A new stash has the path, a running call has a git command that discards work, or the file
    /// was created while the last git command ran.
    KnownCommand,
    /// Some git command has run, or the file system does not show whether one has.
    UnknownCommand,
}

impl Capture {
    pub(crate) fn save_known_file_time(&self) -> Result<()> {
        self.database.set_value(KNOWN_FILE_TIME_KEY, &get_time_ms())
    }

    pub(super) fn load_known_file_time(&self) -> Result<u64> {
        Ok((self.database.get_value(KNOWN_FILE_TIME_KEY)?).unwrap_or_default())
    }

    /// Call this only if a scan has spooled every file that git has written.
    pub(super) fn reset_attributes_time(&self) -> Result<()> {
        let reset_time = self
            .get_checkout()
            .and_then(Repository::reset_attributes_time);
        self.database.set_value(ATTRIBUTES_TIME_KEY, &reset_time)
    }

    /// Returns whether git is known not to have read its attributes since [`Self::reset_attributes_time`].
    pub(super) fn has_unread_attributes(&self) -> Result<bool> {
        let reset_time = self.database.get_value(ATTRIBUTES_TIME_KEY)?.flatten();
        let times = self
            .get_checkout()
            .and_then(Repository::read_attributes_times);
        Ok(reset_time.is_some_and(|reset_time| times == Some((reset_time, UNIX_EPOCH))))
    }

    /// Computes [`DiskState::paths_before_git`].
    pub(super) fn list_paths_before_git(&self, state: &DiskState) -> Result<HashSet<String>> {
        let reset_time = self.database.get_value(ATTRIBUTES_TIME_KEY)?.flatten();
        let (Some(repository), Some(old), Some(reset_time)) =
            (self.get_checkout(), &state.old_git, reset_time)
        else {
            return Ok(HashSet::new());
        };
        let paths = state.changes.iter().map(|change| change.path.as_str());
        let paths = repository.select_paths_before_git(paths, old, reset_time);
        Ok(paths.into_iter().map(str::to_owned).collect())
    }

    /// Call this inside the transaction that spools the complete scan `state`.
    pub(super) fn save_command_time(&self, state: &DiskState) -> Result<()> {
        let root = self.layout.get_root();
        // A postponed removal needs the same evidence in a later scan.
        if (state.unsettled_paths.iter()).any(|path| root.join(path).symlink_metadata().is_err()) {
            return Ok(());
        }
        // A command that ran during this scan may have removed a file after its directory was listed.
        // If it started during a git command of cdg, it has no time of its own.
        let (old_time_ms, _) = self.load_overlap_times()?;
        if let Some(repository) = self.get_checkout()
            && let Some(time_ms) = repository.read_last_command_time_ms()
            && time_ms != old_time_ms
        {
            if RunningCommands(list_git_commands(root)).has_discarding_command() {
                return self.database.remove_value(COMMAND_TIME_KEY);
            }
            let end_time_ms = repository.read_file_system_time_ms().unwrap_or_default();
            (self.database).set_value(OVERLAP_TIMES_KEY, &(time_ms, end_time_ms))?;
        }
        (self.database).set_value(COMMAND_TIME_KEY, &state.command_time_ms)
    }

    fn load_overlap_times(&self) -> Result<(u64, u64)> {
        Ok((self.database.get_value(OVERLAP_TIMES_KEY)?).unwrap_or_default())
    }

    /// Returns the start of the user's last git command before the previous scan, unless a command
    /// that ran during that scan may have made the removals of `state`.
    pub(super) fn load_command_time(&self, state: &DiskState) -> Result<Option<u64>> {
        let is_overlapping = state.changes.iter().any(|file| file.content.is_none())
            && (1..self.load_overlap_times()?.1).contains(&state.rename_time_ms);
        Ok((self.database.get_value(COMMAND_TIME_KEY)?).filter(|_| !is_overlapping))
    }

    pub(super) fn list_possible_discards(
        &self,
        repository: &Repository,
        state: &DiskState,
        commands: &RunningCommands,
    ) -> Result<BTreeMap<String, DiscardEvidence>> {
        let (mut discards, new) = (BTreeMap::new(), &state.new_git);
        let Some(old) = state.old_git.as_ref().filter(|_| !state.changes.is_empty()) else {
            return Ok(discards);
        };
        let mut stashed_paths = HashSet::new();
        for stash in (new.stashes.iter()).take_while(|stash| !old.stashes.contains(stash)) {
            let entries = repository.diff_commits(Some(&format!("{stash}^")), stash)?;
            stashed_paths.extend(entries.into_iter().map(|entry| entry.path));
        }
        let has_times = repository.has_command_times();
        let old_time_ms = self.load_command_time(state)?;
        let has_run = old != new || old_time_ms != Some(state.command_time_ms);
        let has_git_clean = commands.has_git_clean();
        let removals = state.changes.iter().filter(|file| file.content.is_none());
        let is_later_removal = has_times
            && old_time_ms.is_some()
            && state.is_removal_after_git
            && removals.count() == 1;
        let renamed_paths = list_renamed_paths(repository, state);
        let (mut removed_paths, mut replaced_paths) = (Vec::new(), BTreeSet::new());
        for change in &state.changes {
            let (path, is_removed) = (&change.path, change.content.is_none());
            let is_stashed = old.branch.is_some() && stashed_paths.contains(path);
            let is_edit = state.written_paths.contains(path)
                || match is_removed {
                    true => commands.has_removal(path) || renamed_paths.contains(path),
                    false => {
                        state.created_paths.contains(path)
                            || state.paths_before_git.contains(path)
                            || (renamed_paths.contains(path) && repository.may_be_renamed(path))
                            || !repository.is_created_since(path, old)
                            || (!is_stashed
                                && commands.has_file_argument(path)
                                && !commands.has_restoring_command(path))
                    }
                };
            let may_have_run = || match is_removed {
                true => !has_times || (has_run && !is_later_removal),
                false if !has_times => true,
                false => {
                    has_run && !repository.is_created_after_command(path, state.command_time_ms)
                }
            };
            let is_discarding =
                || (is_removed && has_git_clean) || commands.has_overwriting_command(path);
            let is_patched = || {
                has_run
                    && has_times
                    && old.head == new.head
                    && repository.is_edited_after_command_write(path, state.command_time_ms)
                    && !repository.has_merged_since(old)
                    && !repository.is_indexed_since(path, old)
            };
            let evidence = match is_edit {
                false if is_stashed || is_discarding() || is_patched() => {
                    DiscardEvidence::KnownCommand
                }
                false if may_have_run() => DiscardEvidence::UnknownCommand,
                _ => continue,
            };
            discards.insert(path.clone(), evidence);
            removed_paths.extend(is_removed.then_some(path.as_str()));
            if !is_removed && evidence == DiscardEvidence::UnknownCommand {
                replaced_paths.insert(path.as_str());
            }
        }
        // Git restores hunks only in a file of its index.
        for path in repository.select_untracked_paths(replaced_paths, old)? {
            discards.remove(path);
        }
        // The removal of a committed file is no return to a commit, unless a call says otherwise.
        let heads = HashSet::<_>::from_iter(old.head.iter().chain(&new.head));
        for head in heads.into_iter().filter(|_| !removed_paths.is_empty()) {
            // The commit may have been garbage collected.
            for entry in repository
                .list_tree(head, &removed_paths)
                .unwrap_or_default()
            {
                if !commands.has_restore_of(&entry.path) {
                    discards.remove(&entry.path);
                }
            }
        }
        Ok(discards)
    }
}
