//! Separates the files that git wrote from the other changes of a scan.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::GitRecord;
use serde::{Deserialize, Serialize};

use super::Capture;
use super::disk_state::DiskState;
use super::index_editor::IndexEditor;
use crate::admission::scan_time::ScanTime;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::disk::split_path;
use crate::error::Result;
use crate::git::{
    DETACHED_HEAD, DiskFile, GitBaseline, GitBlob, GitLabels, GitSnapshot, Movement, MovementKind,
    PathBlobs, Repository, RepositoryChange, UnscannedCommits, UnstagedRemovals, compute_object_id,
};
use crate::renames::ProvenMoves;

/// The [`GitSnapshot`] of the last complete scan.
pub(super) const GIT_SNAPSHOT_KEY: &str = "git";
/// Its [`GitSnapshot::staged_blobs`].
const STAGED_BLOBS_KEY: &str = "git_staged_blobs";

/// What git did between two scans. Its files are in the same spool entry.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct GitChange {
    /// Empty on a branch without commits.
    pub commit: String,
    pub previous_commit: Option<String>,
    pub git_branch: Option<String>,
    /// The git branch that `HEAD` has left, if any.
    pub left_git_branch: Option<String>,
    /// If `git_branch` has changed, the names that it had before `git branch -m`, newest first.
    pub former_git_branches: Box<[String]>,
    /// Whether each of the files has the content that it has in `commit`.
    pub matches_commit: bool,
    /// Whether the last movement of `HEAD` is a reset, and there is no new stash.
    pub ends_with_reset: bool,
    /// The commits that have been created, stashes and their parents included.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    new_commits: Vec<String>,
    /// By path, the lines of edits that git stashed, or committed and replaced, before a scan saw them.
    pub unscanned_edits: BTreeMap<String, Vec<String>>,
    /// Releases up to 0.3.1: the files that only resemble an edit of the same path in the next entry.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    edited_paths: BTreeSet<String>,
    /// Releases up to 0.3.1: the files that only resemble an edit of another path, with that path.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    moved_paths: BTreeMap<String, String>,
}

impl GitChange {
    /// Describes a change that wrote no file.
    pub fn new(old: &GitSnapshot, new: &GitSnapshot) -> Self {
        Self {
            commit: new.head.clone().unwrap_or_default(),
            previous_commit: old.head.clone(),
            git_branch: new.branch.clone(),
            left_git_branch: old.branch.clone().filter(|_| old.branch != new.branch),
            matches_commit: true,
            ..Self::default()
        }
    }

    pub fn create_record(&self) -> GitRecord {
        GitRecord {
            commit: self.commit.as_str().into(),
            previous_commit: self.previous_commit.as_deref().map(Into::into),
            git_branch: self
                .git_branch
                .as_deref()
                .filter(|name| *name != DETACHED_HEAD)
                .map(Into::into),
        }
    }

    /// Lists the commits that may have the files as they were before this change.
    pub fn list_source_commits(&self) -> Vec<String> {
        Vec::from_iter(
            self.previous_commit
                .iter()
                .chain(&self.new_commits)
                .cloned(),
        )
    }

    /// Returns `false` for a file that an earlier release has spooled by its similarity alone.
    pub fn is_labelled(&self, path: &str) -> bool {
        !self.edited_paths.contains(path) && !self.moved_paths.contains_key(path)
    }

    /// Tells `git branch -m` from a change of branch.
    fn follow_branch_renames(
        &mut self,
        repository: &Repository,
        movements: &[Movement],
    ) -> Result<()> {
        if let Some(branch) = self
            .git_branch
            .as_ref()
            .filter(|_| self.left_git_branch.is_some())
        {
            self.former_git_branches = repository.list_former_names(branch)?.into();
            // After a checkout, the branch that `HEAD` has left may have reused a former name.
            if movements
                .iter()
                .all(|movement| movement.kind != MovementKind::Checkout)
            {
                (self.left_git_branch).take_if(|name| self.former_git_branches.contains(name));
            }
        }
        Ok(())
    }
}

impl Capture {
    pub(super) fn save_git_snapshot(&self, snapshot: &GitSnapshot) -> Result<()> {
        if let Some(blobs) = &snapshot.staged_blobs {
            self.database.set_value(STAGED_BLOBS_KEY, blobs)?;
        }
        self.database.set_value(GIT_SNAPSHOT_KEY, snapshot)
    }

    pub(super) fn load_staged_blobs(&self) -> Result<PathBlobs> {
        Ok((self.database.get_value(STAGED_BLOBS_KEY)?).unwrap_or_default())
    }

    /// Returns `None` outside a git checkout. Call it before the snapshot of this scan is saved.
    pub(super) fn load_git_baseline(&self, state: &DiskState) -> Result<Option<GitBaseline>> {
        let Some(repository) = self.get_checkout() else {
            return Ok(None);
        };
        let (mut blobs, changes) = (self.load_staged_blobs()?, state.changes.iter());
        let (mut old_index, mut unreplaced_paths) =
            (IndexEditor::new(&self.database), BTreeSet::new());
        for FileChange { path, .. } in changes.clone() {
            let (directory, name) = split_path(path);
            let entry = (state.records.get(directory)).and_then(|record| record.files.get(name));
            if let Some(identity) = entry.and_then(|entry| entry.identity)
                && old_index.get_entry(path)?.and_then(|old| old.identity) == Some(identity)
            {
                unreplaced_paths.insert(path.clone());
            }
        }
        let mut submodule_commits = state.unscanned_commits.clone();
        Ok(Some(GitBaseline {
            unreplaced_paths,
            unstaged_removals: self.find_unstaged_removals(repository, state)?,
            may_be_rebuild: !state.created_paths.is_empty()
                && state.old_git.as_ref() == Some(&state.new_git)
                && self.layout.is_watched()?,
            commit: (state.old_git.as_ref().unwrap_or(&state.new_git).head).clone(),
            staged_blobs: (changes.filter_map(|change| blobs.remove_entry(&change.path))).collect(),
            unscanned_commits: submodule_commits.remove(""),
            submodule_commits,
        }))
    }

    /// Moves the changes that git has made from `state` to the result.
    ///
    /// A file that was checked out and then edited is in both: the result has git's blob, and the
    /// remaining change has the disk's content.
    pub(super) fn extract_git_change(
        &self,
        state: &mut DiskState,
        moves: &ProvenMoves,
    ) -> Result<Option<(GitChange, Vec<FileChange>)>> {
        let (Some(repository), Some(old)) = (self.get_checkout(), &state.old_git) else {
            return Ok(None);
        };
        let (new, mut change) = (&state.new_git, GitChange::new(old, &state.new_git));
        let (movements, has_new_branch) = (
            repository.list_movements(old, new)?,
            change.left_git_branch.is_some(),
        );
        change.follow_branch_renames(repository, &movements)?;
        change.ends_with_reset = old.stashes == new.stashes
            && (movements.last()).is_some_and(|last| last.kind == MovementKind::Reset);
        change.unscanned_edits = self.list_unscanned_edits(repository, [old, new], &movements)?;
        let mut files = Vec::new();
        if let Some(labels) = self.label_all_files(repository, state, &movements, moves)? {
            change.matches_commit = labels.matches_head;
            files = self.take_labelled_files(repository, state, &labels.blobs)?;
            change.new_commits = labels.new_commits;
        }
        let is_needed = has_new_branch || !files.is_empty() || !change.unscanned_edits.is_empty();
        Ok(is_needed.then_some((change, files)))
    }

    /// Adds the labels of the submodules to those of `repository`, whose `HEAD` has had `movements`.
    /// Notes in `state` the commits that have files without a label.
    fn label_all_files(
        &self,
        repository: &Repository,
        state: &mut DiskState,
        movements: &[Movement],
        moves: &ProvenMoves,
    ) -> Result<Option<GitLabels>> {
        let (Some(old), mut all_labels) = (&state.old_git, None) else {
            return Ok(None);
        };
        for change in repository.list_repository_changes([old, &state.new_git]) {
            let inner = &change.repository;
            let inner_movements = (inner.is_submodule())
                .then(|| inner.list_movements(change.old, change.new))
                .transpose()?;
            let movements = inner_movements.as_deref().unwrap_or(movements);
            let labels = self.label_files(&change, state, movements, moves)?;
            if let Some(labels) = labels
                .as_ref()
                .filter(|labels| !labels.unlabelled_paths.is_empty())
                && (movements.iter()).any(|movement| movement.kind == MovementKind::Commit)
            {
                let commits = (movements.iter()).flat_map(|movement| &movement.new_commits);
                let unscanned = UnscannedCommits {
                    commits: commits.chain(&change.new.head).cloned().collect(),
                    paths: labels.unlabelled_paths.clone(),
                };
                (state.unscanned_commits).insert(inner.get_submodule_path().to_owned(), unscanned);
            }
            if !inner.is_submodule() {
                all_labels = labels;
                continue;
            }
            for (path, blob) in labels.into_iter().flat_map(|labels| labels.blobs) {
                let labels = all_labels.get_or_insert_default();
                labels.blobs.insert(inner.add_prefix(&path), blob);
                labels.matches_head = false;
            }
        }
        Ok(all_labels)
    }

    /// Returns `None`, and starts no process, if git cannot have written any changed file.
    fn label_files(
        &self,
        change: &RepositoryChange<'_>,
        state: &DiskState,
        movements: &[Movement],
        moves: &ProvenMoves,
    ) -> Result<Option<GitLabels>> {
        let (repository, old, new) = (&change.repository, change.old, change.new);
        let mut files = self.list_replaced_files(change, state, moves)?;
        let may_have_moved_files = !state.created_paths.is_empty() && old != new;
        if files.is_empty() && !may_have_moved_files {
            return Ok(None);
        }
        let writes = repository.list_writes([old, new], movements)?;
        // A file that git has added may have moved to a created path before any scan saw it.
        if may_have_moved_files && !self.get_settings()?.is_sparse {
            let mut index = IndexEditor::new(&self.database);
            for path in writes.list_written_paths() {
                if index.get_entry(&repository.add_prefix(path))?.is_none()
                    && !repository.has_file(path)
                {
                    files.entry(path).or_insert(DiskFile::Absent);
                }
            }
        }
        if files.is_empty() {
            return Ok(None);
        }
        let staged_blobs = (self.load_staged_blobs()?.into_iter())
            .filter_map(|(path, blob)| Some((repository.strip_prefix(&path)?.to_owned(), blob)));
        (repository.label_paths([old, new], &staged_blobs.collect(), &writes, &files)).map(Some)
    }

    /// Returns whether `state` has a removal, and git has run in `repository` since the previous scan.
    fn has_possible_git_removal(&self, repository: &Repository, state: &DiskState) -> Result<bool> {
        Ok(state.changes.iter().any(|change| change.content.is_none())
            && (ScanTime::load(&self.layout)?).is_none_or(|scan_time| {
                repository.has_run_recently(|time| scan_time.precedes(time))
            }))
    }

    /// Returns the removals of `state` that git's index lacks, if a failed git command may have made any.
    fn find_unstaged_removals(
        &self,
        repository: &Repository,
        state: &DiskState,
    ) -> Result<Option<UnstagedRemovals>> {
        let (Some(head), true) = (
            state.new_git.head.clone(),
            self.has_possible_git_removal(repository, state)?,
        ) else {
            return Ok(None);
        };
        let removals = (state.changes.iter()).filter(|change| change.content.is_none());
        let entries = repository
            .list_index_entries(&removals.map(|change| change.path.as_str()).collect())?;
        let paths = BTreeSet::from_iter(entries.into_iter().map(|entry| entry.path));
        Ok((!paths.is_empty()).then_some(UnstagedRemovals { head, paths }))
    }

    /// Lists the changes that git can have made. It never moves a file or writes into one.
    fn list_replaced_files<'s>(
        &self,
        change: &RepositoryChange<'_>,
        state: &'s DiskState,
        moves: &ProvenMoves,
    ) -> Result<BTreeMap<&'s str, DiskFile>> {
        let (repository, old, new) = (&change.repository, change.old, change.new);
        let (mut files, has_activity) = (BTreeMap::new(), old != new);
        let Some(digit_count) = (new.head.as_ref().or(old.head.as_ref())).map(String::len) else {
            return Ok(files);
        };
        let (root, mut index) = (self.open_root()?, IndexEditor::new(&self.database));
        let mut is_replaced = |path: &String, own_path: &str| -> Result<bool> {
            if !(has_activity || repository.has_run_since_write(own_path))
                || !repository.is_created_since(own_path, old)
                || moves.old_paths.contains_key(path)
                || state.reconverted_paths.contains(path)
            {
                return Ok(false);
            }
            let identity = (root.find_file(path))
                .and_then(|(directory, _)| directory.read_identity(split_path(path).1));
            Ok(identity.is_none()
                || index.get_entry(path)?.and_then(|entry| entry.identity) != identity)
        };
        let moved_paths = BTreeSet::from_iter(moves.old_paths.values());
        let may_have_removed = has_activity || self.has_possible_git_removal(repository, state)?;
        for FileChange { path, content } in &state.changes {
            let Some(own_path) = change.select_path(path, &state.new_git) else {
                continue;
            };
            let file = match content {
                Some(content) if is_replaced(path, own_path)? => {
                    DiskFile::Blob(compute_blob(content, digit_count))
                }
                None if may_have_removed && !moved_paths.contains(path) => DiskFile::Absent,
                _ => continue,
            };
            files.insert(own_path, file);
        }
        // The evidence is gone at the next scan, and no later edit may be recorded before git's change.
        for path in state.unsettled_paths.iter().filter(|_| has_activity) {
            if let Some(own_path) = change.select_path(path, &state.new_git)
                && is_replaced(path, own_path)?
            {
                files.insert(own_path, DiskFile::Unsettled);
            }
        }
        Ok(files)
    }

    /// Returns the files of `blobs`, and makes the changes and the index of `state` start from them.
    fn take_labelled_files(
        &self,
        repository: &Repository,
        state: &mut DiskState,
        blobs: &PathBlobs,
    ) -> Result<Vec<FileChange>> {
        let is_on_disk = |change: &mut FileChange| match (blobs.get(&change.path), &change.content)
        {
            (Some(Some(blob)), Some(content)) => compute_blob(content, blob.object.len()) == *blob,
            (label, content) => label == Some(&None) && content.is_none(),
        };
        let mut files = Vec::from_iter(state.changes.extract_if(.., is_on_disk));
        let taken_paths = BTreeSet::from_iter(files.iter().map(|file| file.path.clone()));
        let (mut entries, mut earlier_files) = (Vec::new(), Vec::new());
        for (path, blob) in blobs
            .iter()
            .filter(|(path, _)| !taken_paths.contains(*path))
        {
            match blob {
                Some(blob) => entries.push(blob.create_entry(path)),
                None => earlier_files.push((path.clone(), None)),
            }
        }
        // A blob that is too large, or missing from a partial clone, is no label.
        let contents = repository.read_files(&entries)?.into_iter().zip(entries);
        earlier_files
            .extend(contents.filter_map(|(content, entry)| Some((entry.path, Some(content?)))));

        let changed_paths =
            BTreeSet::from_iter(state.changes.iter().map(|change| change.path.clone()));
        let mut index =
            IndexEditor::with_records(&self.database, std::mem::take(&mut state.records));
        for (path, content) in earlier_files {
            if state.unsettled_paths.contains(&path) {
                let is_forced = index.get_entry(&path)?.is_some_and(|old| old.is_forced);
                match content.as_ref().map(IndexEntry::new) {
                    Some(entry) => index.insert_entry(&path, IndexEntry { is_forced, ..entry })?,
                    None => index.remove_entry(&path)?,
                }
            } else if !changed_paths.contains(&path) {
                state.changes.push(FileChange {
                    path: path.clone(),
                    content: None,
                });
            }
            files.push(FileChange { path, content });
        }
        state.records = index.into_records();
        (state.changes).sort_by(|left, right| left.path.cmp(&right.path));
        for file in &files {
            state.old_blobs.remove(&file.path);
        }
        Ok(files)
    }
}

fn compute_blob(content: &FileContent, digit_count: usize) -> GitBlob {
    GitBlob::new(content.mode, compute_object_id(&content.bytes, digit_count))
}
