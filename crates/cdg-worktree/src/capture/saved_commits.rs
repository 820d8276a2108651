//! Finds the edits that git has saved, and that have left the disk before a scan saw them.
//!
//! Invariant: a scan reads every tree that git has saved from the disk since the previous one, and still
//! has: the new commits, the index, and each new stash with its index, also if it has been dropped.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::Capture;
use super::disk_state::DiskState;
use super::index_editor::IndexEditor;
use super::spool::SavedCommit;
use crate::admission::Reason;
use crate::admission::state::AdmissionState;
use crate::digest::compute_digest;
use crate::disk::content::FileChange;
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::scan::Scope;
use crate::error::Result;
use crate::git::{
    GitBlob, GitSnapshot, MovementKind, RepositoryChange, TreeEntry, compute_object_id,
};

/// A tree that git has saved from the disk.
struct SavedTree {
    commit: SavedCommit,
    /// The commit that `HEAD` had.
    parent: Option<String>,
    /// The files that differ from `parent`.
    entries: Vec<TreeEntry>,
}

impl SavedTree {
    fn from_index(id: String, parent: Option<String>, entries: Vec<TreeEntry>) -> Self {
        let commit = SavedCommit {
            id,
            is_index: true,
            ..SavedCommit::default()
        };
        Self {
            commit,
            parent,
            entries,
        }
    }
}

/// Lists the new commits that have taken files from the disk, and then the new stashes, oldest first.
/// Each says whether it is a stash.
fn list_new_commits(change: &RepositoryChange<'_>) -> Result<Vec<(String, bool)>> {
    let movements = change
        .repository
        .list_movements(change.old, change.new)?
        .into_iter();
    let movements = movements.filter(|movement| movement.kind == MovementKind::Commit);
    let commits = movements
        .flat_map(|movement| movement.new_commits)
        .map(|commit| (commit, false));
    let stashes = change
        .new
        .list_created_stashes(change.old)
        .into_iter()
        .rev();
    Ok(Vec::from_iter(
        commits.chain(stashes.map(|stash| (stash.clone(), true))),
    ))
}

impl Capture {
    /// Adds the untracked files of new stashes to the list, unless they are known to be public. When git
    /// writes them again, their birth time no longer shows whether they are new.
    pub(super) fn list_stashed_files(
        &self,
        admission: &mut AdmissionState,
        snapshots: [&GitSnapshot; 2],
    ) -> Result<()> {
        let changes = (self.get_checkout().into_iter())
            .flat_map(|repository| repository.list_repository_changes(snapshots));
        for change in changes {
            for stash in change.new.list_created_stashes(change.old) {
                for path in self.list_unknown_files(&change, stash, admission)? {
                    let message = format!(
                        "{path} is not recorded, because git stashed it before a scan; when it is on disk, `cdg add` records it"
                    );
                    self.database.add_warning(&message, 1)?;
                    admission.listed_paths.insert(path, Reason::PredatesScan);
                }
            }
        }
        Ok(())
    }

    /// Lists the untracked files of `stash` that no scan has seen, and whose content is neither committed nor recorded.
    fn list_unknown_files(
        &self,
        RepositoryChange { repository, .. }: &RepositoryChange<'_>,
        stash: &str,
        admission: &AdmissionState,
    ) -> Result<BTreeSet<String>> {
        let [head, _, untracked] = &repository.list_parents(stash)?[..] else {
            return Ok(BTreeSet::new());
        };
        let committed_entries = repository.list_tree(head, &[])?.into_iter();
        let committed_objects = BTreeSet::from_iter(committed_entries.map(|entry| entry.object));
        let (seen, mut index) = (self.load_seen_files()?, IndexEditor::new(&self.database));
        let mut entries = Vec::new();
        for entry in repository.list_tree(untracked, &[])? {
            let path = repository.add_prefix(&entry.path);
            let is_known = committed_objects.contains(&entry.object)
                || admission.listed_paths.contains_key(&path)
                || admission.named_paths.contains_key(&path)
                || seen.public_files.contains_key(&path)
                || index.get_entry(&path)?.is_some();
            entries.extend((!is_known).then_some(entry));
        }
        let mut paths = BTreeSet::from_iter(
            entries
                .iter()
                .map(|entry| repository.add_prefix(&entry.path)),
        );
        let candidates = paths.iter().map(|path| (path.clone(), false));
        for path in self.select_ignored_paths(candidates.collect())? {
            paths.remove(&path);
        }
        entries.retain(|entry| paths.contains(&repository.add_prefix(&entry.path)));
        if entries.is_empty() {
            return Ok(paths);
        }
        let mut recorded_blobs = HashSet::new();
        for bytes in self.database.read_directories(&Scope::All)?.values() {
            recorded_blobs.extend(
                DirectoryRecord::decode(bytes)?
                    .files
                    .values()
                    .map(|file| file.blob),
            );
        }
        for (content, entry) in repository.read_files(&entries)?.iter().zip(&entries) {
            if content
                .as_ref()
                .is_some_and(|content| recorded_blobs.contains(&IndexEntry::new(content).blob))
            {
                paths.remove(&repository.add_prefix(&entry.path));
            }
        }
        Ok(paths)
    }

    /// Lists each new commit and stash with those of its files that no scan has seen. `git_files` are
    /// what git has written, and the file index must still be that of the previous scan.
    pub(super) fn list_saved_commits(
        &self,
        state: &DiskState,
        git_files: &[FileChange],
    ) -> Result<Vec<(SavedCommit, Vec<FileChange>)>> {
        let mut commits = Vec::new();
        let Some((repository, old)) =
            (self.get_checkout().zip(state.old_git.as_ref())).filter(|_| state.has_git_activity())
        else {
            return Ok(commits);
        };
        for change in repository.list_repository_changes([old, &state.new_git]) {
            let mut trees = Vec::new();
            for (id, is_stash) in list_new_commits(&change)? {
                trees.append(&mut self.list_commit_trees(&change, id, is_stash)?);
            }
            // Those of the outermost repository include the submodules'.
            if let Some(blobs) = &change.new.staged_blobs {
                let entries = blobs
                    .iter()
                    .filter_map(|(path, blob)| Some(blob.as_ref()?.create_entry(path)));
                let id = compute_digest(&format!("{:?} {blobs:?}", change.new.head));
                trees.push(SavedTree::from_index(
                    id,
                    change.new.head.clone(),
                    entries.collect(),
                ));
            }
            for tree in trees {
                commits.extend(self.read_saved_tree(&change, tree, state, git_files)?);
            }
        }
        Ok(commits)
    }

    /// Returns the tree of the commit or stash `id`, after that of a stash's index.
    fn list_commit_trees(
        &self,
        RepositoryChange { repository, .. }: &RepositoryChange<'_>,
        id: String,
        is_stash: bool,
    ) -> Result<Vec<SavedTree>> {
        let (mut index, mut trees) = (IndexEditor::new(&self.database), Vec::new());
        // The parents of a stash are `HEAD`, the index and the untracked files.
        let parents = repository.list_parents(&id)?;
        let parent = parents.first().cloned();
        let mut entries = repository.diff_commits(parent.as_deref(), &id)?;
        if let Some(staged) = parents.get(1).filter(|_| is_stash) {
            let stashed_files =
                BTreeSet::from_iter(entries.iter().map(|entry| (&entry.path, &entry.object)));
            let mut staged_entries = repository.diff_commits(parent.as_deref(), staged)?;
            staged_entries.retain(|entry| !stashed_files.contains(&(&entry.path, &entry.object)));
            trees.push(SavedTree::from_index(
                staged.clone(),
                parent.clone(),
                staged_entries,
            ));
        }
        if let Some(untracked) = parents.get(2).filter(|_| is_stash) {
            // Nothing proves that another untracked file is new, and so not private.
            for entry in repository.list_tree(untracked, &[])? {
                entries.extend(
                    index
                        .get_entry(&repository.add_prefix(&entry.path))?
                        .map(|_| entry),
                );
            }
        }
        let commit = SavedCommit {
            id,
            is_stash,
            ..SavedCommit::default()
        };
        trees.push(SavedTree {
            commit,
            parent,
            entries,
        });
        Ok(trees)
    }

    /// Removes those of the index's `entries` that have no text, or that it had at the previous scan.
    fn retain_newly_staged(
        &self,
        change: &RepositoryChange<'_>,
        entries: &mut Vec<TreeEntry>,
    ) -> Result<()> {
        let (repository, staged_blobs) = (&change.repository, self.load_staged_blobs()?);
        entries.retain(|entry| {
            let staged_blob = staged_blobs.get(&repository.add_prefix(&entry.path));
            entry.mode.is_some()
                && entry.object != compute_object_id(b"", entry.object.len())
                && staged_blob != Some(&GitBlob::from_entry(entry))
        });
        if !entries.is_empty()
            && let Some(head) = change
                .old
                .head
                .as_ref()
                .filter(|_| change.old.head != change.new.head)
            && repository.resolve_commit(head)?.is_some()
        {
            let paths = Vec::from_iter(entries.iter().map(|entry| entry.path.as_str()));
            let files = repository.list_tree(head, &paths)?.into_iter();
            let objects = BTreeMap::from_iter(files.map(|entry| (entry.path, entry.object)));
            entries.retain(|entry| objects.get(&entry.path) != Some(&entry.object));
        }
        Ok(())
    }

    fn read_saved_tree(
        &self,
        change: &RepositoryChange<'_>,
        SavedTree {
            mut commit,
            parent,
            entries,
        }: SavedTree,
        state: &DiskState,
        git_files: &[FileChange],
    ) -> Result<Option<(SavedCommit, Vec<FileChange>)>> {
        let (repository, mut index) = (&change.repository, IndexEditor::new(&self.database));
        commit.paths = entries
            .iter()
            .map(|entry| repository.add_prefix(&entry.path))
            .collect();
        // The index of any other file may be staged in part, but its disk is as the previous scan saw it.
        let inspected_paths = BTreeSet::from_iter(&state.inspected_paths);
        let mut touched_entries = Vec::new();
        for entry in entries {
            let path = repository.add_prefix(&entry.path);
            if commit.is_stash
                || inspected_paths.contains(&path)
                || index.get_entry(&path)?.is_none()
            {
                touched_entries.push(entry);
            }
        }
        if commit.is_index && !touched_entries.is_empty() {
            self.retain_newly_staged(change, &mut touched_entries)?;
        }
        let files =
            self.read_unscanned_files(change, touched_entries, commit.is_stash, state, git_files)?;
        if files.is_empty() {
            return Ok(None);
        }
        if let Some(parent) = parent.as_ref().filter(|_| parent != change.old.head) {
            let paths = Vec::from_iter(
                files
                    .iter()
                    .filter_map(|file| repository.strip_prefix(&file.path)),
            );
            commit
                .parent_blobs
                .extend(files.iter().map(|file| (file.path.clone(), None)));
            for entry in repository.list_tree(parent, &paths)? {
                (commit
                    .parent_blobs
                    .entry(repository.add_prefix(&entry.path)))
                .and_modify(|blob| *blob = GitBlob::from_entry(&entry));
            }
            commit.unscanned_parent = Some(parent.clone());
        }
        Ok(Some((commit, files)))
    }

    /// Reads those of `entries` that differ from the previous scan and from this one.
    fn read_unscanned_files(
        &self,
        RepositoryChange { repository, .. }: &RepositoryChange<'_>,
        entries: Vec<TreeEntry>,
        is_stash: bool,
        state: &DiskState,
        git_files: &[FileChange],
    ) -> Result<Vec<FileChange>> {
        let [written_files, changed_files] = [git_files, &state.changes]
            .map(|files| BTreeMap::from_iter(files.iter().map(|file| (&file.path, &file.content))));
        let (mut index, mut files) = (IndexEditor::new(&self.database), Vec::new());
        for (content, entry) in repository.read_files(&entries)?.into_iter().zip(entries) {
            let path = repository.add_prefix(&entry.path);
            let is_scanned = match (index.get_entry(&path)?, &content) {
                (Some(known), Some(content)) => known.has_same_content(&IndexEntry::new(content)),
                (known, content) => known.is_none() && content.is_none(),
            };
            let is_on_disk = match (written_files.get(&path), changed_files.get(&path)) {
                // Git has stashed only some hunks, which the disk had.
                (None, Some(_)) if is_stash => true,
                (written, changed) => [written, changed].contains(&Some(&&content)),
            };
            let is_readable = content.is_some() || entry.mode.is_none();
            if is_readable && !is_scanned && !is_on_disk && !self.is_excluded(&path)? {
                files.push(FileChange { path, content });
            }
        }
        Ok(files)
    }
}
