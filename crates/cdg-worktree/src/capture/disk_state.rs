//! The result of a scan.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use cdg_delta::BlobId;

use crate::disk::content::FileChange;
use crate::disk::index::DirectoryRecord;
use crate::git::{AccessTimes, GitState, RemovalTime};

/// A scan, and the repository at the previous scan and at this one.
#[derive(Default)]
pub struct DiskState {
    /// In stored form, sorted by path.
    pub changes: Vec<FileChange>,
    /// The files that are being written, and that a later scan must read again.
    pub unsettled_paths: BTreeSet<String>,
    /// Files and directories whose text stays out of the thread, and that may have changed.
    pub ignored_paths: Vec<String>,
    /// Those of them that the scan left out by name.
    pub(super) excluded_paths: Vec<String>,
    /// The changed files that git hides, by `skip-worktree` or `assume-unchanged`.
    pub(super) hidden_paths: Vec<String>,
    /// The files that were read or found absent.
    pub(super) inspected_paths: Vec<String>,
    pub(super) created_paths: HashSet<String>,
    /// The files that have their recorded bytes on disk, and only a new stored form.
    pub(super) reconverted_paths: HashSet<String>,
    /// The changed files that were created before git can have written any since the previous scan.
    pub(super) paths_before_git: HashSet<String>,
    /// The hash of each changed file's content at the previous scan.
    pub(super) old_blobs: BTreeMap<String, BlobId>,
    /// A time after the creation of every file that was recorded or received.
    pub(super) known_file_time_ms: u64,
    /// When a name last changed in a directory that was listed.
    pub rename_time_ms: u64,
    /// Set if git read its ignore rules before the last removal.
    pub(super) removal_times: Option<(AccessTimes, RemovalTime)>,
    /// When the user's last git command started, or 0 if that is unknown.
    pub(super) command_time_ms: u64,
    /// Whether that command had ended before the last removal.
    pub(super) is_removal_after_git: bool,
    /// The files that the closing tool call names.
    pub(super) written_paths: Vec<String>,
    pub(super) records: HashMap<String, DirectoryRecord>,
    pub(super) skipped: Vec<(String, String)>,
    /// Whether the scan covered every changed file.
    pub(super) is_complete: bool,
    /// Whether it also covered the unchanged files.
    pub(super) is_exhaustive: bool,
    /// `None` in a new database.
    pub(super) old_git: Option<GitState>,
    pub(super) new_git: GitState,
    /// The files that have been unsettled since git ran, and the repository before that.
    pub(super) unsettled_git: (BTreeSet<String>, GitState),
}

impl DiskState {
    pub fn get_creation_count(&self) -> usize {
        self.created_paths.len()
    }

    /// Returns whether the scan found the last recorded file or directory of the root removed.
    pub fn is_root_emptied(&self) -> bool {
        (self.records.get(""))
            .is_some_and(|record| record.files.is_empty() && record.subdirectories.is_empty())
    }

    /// Returns whether git has changed its index or `HEAD` since the previous scan.
    pub fn has_git_activity(&self) -> bool {
        self.old_git
            .as_ref()
            .is_some_and(|old| *old != self.new_git)
    }

    /// Returns whether a file was created or removed.
    pub fn has_tree_changes(&self) -> bool {
        !self.created_paths.is_empty() || self.changes.iter().any(|change| change.content.is_none())
    }
}
