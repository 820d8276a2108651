//! The result of a scan.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use cdg_delta::BlobId;

use super::ignored_inventory::IgnoredInventory;
use crate::admission::scan_time::ScanTime;
use crate::admission::state::{AdmissionState, HiddenLines, SeenFiles};
use crate::disk::content::FileChange;
use crate::disk::index::DirectoryRecord;
use crate::git::{GitSnapshot, UnscannedCommits};

/// What the admission rule has decided in a scan. It is saved together with the scan.
#[derive(Default)]
pub(super) struct AdmissionUpdate {
    pub state: AdmissionState,
    /// `None` if the scan has listed no directory.
    pub seen_files: Option<SeenFiles>,
    /// The files that this scan has put on the list.
    pub listed_paths: BTreeSet<String>,
    /// The admitted files whose text existed before the previous scan.
    pub older_paths: Vec<String>,
    /// The ignored or listed paths to which a recorded file has moved.
    pub moved_paths: Vec<String>,
    /// The admitted files that wait for a later scan.
    pub delayed_paths: BTreeSet<String>,
    pub removed_digests: Vec<u64>,
    pub has_new_rules: bool,
    pub has_private_removal: bool,
}

impl AdmissionUpdate {
    /// Reverses the decision to list the file at `path`.
    pub fn admit_listed_file(&mut self, path: &str) {
        self.listed_paths.remove(path);
        self.state.listed_paths.remove(path);
        if let Some(seen) = &mut self.seen_files {
            let identity = (seen.private_entries.remove(path)).and_then(|entry| entry.identity);
            seen.public_files.insert(path.to_owned(), identity);
        }
    }
}

/// A scan, and the repository at the previous scan and at this one.
#[derive(Default)]
pub struct DiskState {
    /// In stored form, sorted by path.
    pub changes: Vec<FileChange>,
    /// The files that are being written, and that a later scan must read again.
    pub unsettled_paths: BTreeSet<String>,
    /// The changes in `unsettled_paths` that wait for git, or for a program that may be removing files.
    pub deferred_paths: BTreeSet<String>,
    /// The sorted removals in `unsettled_paths` whose program may be removing the whole directory.
    pub deferred_removals: Vec<String>,
    /// Files and directories whose text stays out of the thread, and that may have changed.
    pub ignored_paths: Vec<String>,
    pub(super) admission: AdmissionUpdate,
    /// The state before the scan. `None` if it is unchanged, or the scan did not cover every changed file.
    pub(super) ignored_inventory: Option<IgnoredInventory>,
    /// When the scan started, if it covered every changed file.
    pub(super) start_time: Option<ScanTime>,
    /// Whether a program may have been writing files meanwhile.
    pub may_have_writer: bool,
    /// The changed files that git hides, by `skip-worktree` or `assume-unchanged`.
    pub(super) hidden_files: BTreeMap<String, HiddenLines>,
    /// The files that were read or found absent.
    pub(super) inspected_paths: Vec<String>,
    pub(super) created_paths: HashSet<String>,
    /// The files that have their recorded bytes on disk, and only a new stored form.
    pub(super) reconverted_paths: HashSet<String>,
    /// The hash of each changed file's content at the previous scan.
    pub(super) old_blobs: BTreeMap<String, BlobId>,
    /// When a name last changed in a directory that was listed.
    pub rename_time_ms: u64,
    pub(super) records: HashMap<String, DirectoryRecord>,
    pub(super) skipped: Vec<(String, String)>,
    /// Whether a path was skipped for an error that another process or a later scan may not get.
    pub has_transient_error: bool,
    /// Whether the scan covered every changed file.
    pub(super) is_complete: bool,
    /// Whether it also covered the unchanged files.
    pub(super) is_exhaustive: bool,
    /// `None` in a new database.
    pub(super) old_git: Option<GitSnapshot>,
    pub(super) new_git: GitSnapshot,
    /// The sorted paths that had no index entry, and whose submodule git no longer has.
    pub(super) former_submodule_paths: Vec<String>,
    /// `None` if the scan has not examined them. Each has whether its removal is confirmed.
    pub(super) departed_submodules: Option<BTreeMap<String, bool>>,
    /// By the path of their submodule, which is empty for the outermost repository.
    pub(super) unscanned_commits: BTreeMap<String, UnscannedCommits>,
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

    /// Also counts the files that are being written, and those that the scan has put on the list.
    pub fn has_any_change(&self) -> bool {
        !(self.changes.is_empty()
            && self.unsettled_paths.is_empty()
            && self.admission.listed_paths.is_empty())
    }

    /// Returns whether a file was created or removed.
    pub fn has_tree_changes(&self) -> bool {
        !self.created_paths.is_empty() || self.changes.iter().any(|change| change.content.is_none())
    }
}
