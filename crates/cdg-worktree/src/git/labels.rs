//! Labels the files that git has written between two snapshots, by blob ID only.
//!
//! A label is the last blob that git is known to have put at a path. If the disk has another, the
//! difference is an ordinary change. A label selects the author and the branch. It is never needed to
//! protect received text, so a file without evidence simply has none.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::SystemTime;

use super::baseline::GitBlob;
use super::history::{Movement, MovementKind, is_null_object};
use super::index_entries::IndexedFile;
use super::merged_blobs::CommittedBlob;
use super::{GitSnapshot, PathBlobs, Repository, TreeEntry};
use crate::error::Result;

/// What a scan has found at a path that git may have written.
#[derive(Clone, Debug, PartialEq)]
pub enum DiskFile {
    Absent,
    Blob(GitBlob),
    /// The file is being written, or its change waits for another file.
    Unsettled,
}

#[derive(Default)]
pub struct GitLabels {
    pub blobs: PathBlobs,
    /// Whether each of `blobs` is that of `HEAD`.
    pub matches_head: bool,
    /// The commits that have been created, stashes and their parents included.
    pub new_commits: Vec<String>,
    /// The inspected files that have no label.
    pub unlabelled_paths: BTreeSet<String>,
}

/// What the reflog, the new stashes and the last merge say that git has done.
#[derive(Default)]
pub struct GitWrites {
    /// The blobs that a command has certainly written.
    certain: PathBlobs,
    /// Those that a command may have written, such as a reset.
    possible: PathBlobs,
    /// Those that the new stashes have left, unless they took only some hunks.
    stashed: PathBlobs,
    /// Whether a stash has reset `HEAD`, and no merge has applied it again.
    has_stash_reset: bool,
    /// Those that commits have taken from the disk, oldest first.
    committed: BTreeMap<String, Vec<Option<GitBlob>>>,
    /// The commits that have been created, stashes included.
    new_commits: Vec<String>,
    has_reset: bool,
    has_checkout: bool,
}

impl GitWrites {
    fn add_commit(&mut self, blobs: PathBlobs) {
        for (path, blob) in blobs {
            self.committed.entry(path).or_default().push(blob);
        }
    }

    fn is_committed(&self, path: &str, blob: Option<&GitBlob>) -> bool {
        (self.committed.get(path).into_iter().flatten()).any(|committed| committed.as_ref() == blob)
    }

    /// Lists the files that git has certainly written.
    pub fn list_written_paths(&self) -> impl Iterator<Item = &String> {
        (self.certain.iter()).filter_map(|(path, blob)| blob.as_ref().map(|_| path))
    }
}

/// Everything that decides the label of one path. A blob is `None` if its tree lacks the path.
struct PathEvidence<'a> {
    disk: &'a DiskFile,
    /// The outer `None` means that there is no such write.
    certain_write: Option<Option<&'a GitBlob>>,
    possible_write: Option<Option<&'a GitBlob>>,
    /// Whether a new stash has been applied with a conflict, whose tree a rebase has then deleted.
    has_autostash_conflict: bool,
    /// In `HEAD` and in the index at the previous snapshot.
    previous_blobs: [Option<&'a GitBlob>; 2],
    /// The entry of git's index, if git has compared it with the file since the previous snapshot.
    indexed_blob: Option<&'a GitBlob>,
    /// What the new commits have taken from the disk, oldest first.
    committed_blobs: &'a [Option<GitBlob>],
    /// Whether a git command has run since the file was written.
    precedes_command: bool,
    /// Whether a running command holds the index, which then lacks the files that it has written.
    is_index_locked: bool,
    /// Whether a command that removes uncommitted files has run, and git no longer has the path.
    is_discarded: bool,
}

/// What the commits before the previous snapshot explain at one path.
struct PathHistory {
    /// The objects in recent commits and stashes.
    known_objects: Vec<String>,
    /// The objects in the commits that `HEAD` lacks, and the committed results of merging those.
    unmerged_objects: Vec<String>,
    /// Whether the commits that `HEAD` lacks start from the blob of the previous `HEAD`, and remove it.
    has_unmerged_removal: bool,
}

impl PathEvidence<'_> {
    /// Lists the blobs that the path has had, and that are git's if an earlier commit has them.
    fn list_observed_blobs(&self) -> impl Iterator<Item = &GitBlob> {
        let disk_blob = match self.disk {
            DiskFile::Blob(blob) if self.precedes_command => Some(blob),
            _ => None,
        };
        (disk_blob.into_iter().chain(self.indexed_blob))
            .chain(self.committed_blobs.iter().flatten())
    }

    /// Returns whether the file is absent, and the last new commit of the path, if any, has removed it.
    fn is_removal(&self) -> bool {
        *self.disk == DiskFile::Absent && self.committed_blobs.last().is_none_or(Option::is_none)
    }

    /// Lists the objects into which a command may have merged since the previous snapshot.
    fn list_own_objects(&self) -> Vec<&str> {
        let written_blobs = [self.certain_write, self.possible_write].map(Option::flatten);
        let blobs = (self.previous_blobs.into_iter().chain(written_blobs))
            .chain(self.committed_blobs.iter().map(Option::as_ref));
        Vec::from_iter(blobs.flatten().map(|blob| blob.object.as_str()))
    }

    /// `is_in_history` accepts the blobs that the repository had for this path before.
    fn select_label(&self, is_in_history: impl Fn(&GitBlob) -> bool) -> Option<Option<GitBlob>> {
        let is_previous = |blob: &GitBlob| self.previous_blobs.contains(&Some(blob));
        let is_written = |blob: Option<&GitBlob>| {
            [self.certain_write, self.possible_write].contains(&Some(blob))
        };
        // An edit that is undone has a previous blob too, and a commit has no other mode for it.
        let is_other_version = |blob: &GitBlob| {
            (self.previous_blobs.iter().flatten()).all(|previous| previous.object != blob.object)
                && is_in_history(blob)
        };
        match self.disk {
            DiskFile::Absent if is_written(None) || self.is_discarded => return Some(None),
            DiskFile::Blob(blob)
                if is_written(Some(blob))
                    || (is_previous(blob) && self.is_index_locked)
                    || (self.precedes_command
                        && (self.has_autostash_conflict || is_other_version(blob))) =>
            {
                return Some(Some(blob.clone()));
            }
            _ => {}
        }
        let restored_blob = (self.indexed_blob)
            .filter(|blob| is_previous(blob) || is_written(Some(blob)) || is_other_version(blob));
        let merged_blob =
            (self.committed_blobs.iter().flatten()).rfind(|blob| is_other_version(blob));
        let label = (restored_blob.map(Some).or(self.certain_write)).or(merged_blob.map(Some));
        label.map(Option::<&GitBlob>::cloned)
    }
}

fn map_blobs(entries: Vec<TreeEntry>) -> PathBlobs {
    let blobs = entries
        .into_iter()
        .map(|entry| (GitBlob::from_entry(&entry), entry.path));
    blobs.map(|(blob, path)| (path, blob)).collect()
}

fn find_blob<'a>(blobs: &'a PathBlobs, path: &str) -> Option<Option<&'a GitBlob>> {
    blobs.get(path).map(Option::as_ref)
}

impl Repository {
    /// `movements` are those between the two snapshots.
    pub(crate) fn list_writes(
        &self,
        [previous, current]: [&GitSnapshot; 2],
        movements: &[Movement],
    ) -> Result<GitWrites> {
        let mut writes = GitWrites::default();
        let merge_tree = current.get_new_merge_tree(previous);
        writes.has_stash_reset =
            merge_tree.is_none() && movements.iter().any(|movement| movement.has_stash_reset);
        for stash in current.list_new_stashes(previous).iter().rev() {
            // The parents are `HEAD`, the index and the untracked files.
            let parents = self.list_parents(stash)?;
            let mut blobs = match parents.first() {
                Some(head) => map_blobs(self.diff_commits(Some(stash), head)?),
                None => continue,
            };
            if let Some(untracked) = parents.get(2) {
                let entries = self.list_tree(untracked, &[])?;
                blobs.extend(entries.into_iter().map(|entry| (entry.path, None)));
            }
            writes.stashed.append(&mut blobs);
            writes
                .new_commits
                .extend(parents.into_iter().skip(1).chain([stash.clone()]));
        }
        for movement in movements {
            self.add_movement(&mut writes, movement)?;
        }
        match (&previous.head, &current.head, merge_tree) {
            // `git switch --orphan` removes the tracked files.
            (Some(head), None, _) if self.resolve_commit(head)?.is_some() => {
                let entries = self.list_tree(head, &[])?;
                (writes.possible).extend(entries.into_iter().map(|entry| (entry.path, None)));
            }
            (head, _, Some(tree)) => {
                let mut blobs = map_blobs(self.diff_commits(head.as_deref(), tree)?);
                blobs.retain(|path, blob| !writes.is_committed(path, blob.as_ref()));
                // A removal that git has stashed and applied again is the user's, such as half of a rename.
                for stash in current.list_created_stashes(previous) {
                    for entry in self.diff_commits(Some(&format!("{stash}^")), stash)? {
                        if entry.mode.is_none() && blobs.get(&entry.path) == Some(&None) {
                            blobs.remove(&entry.path);
                        }
                    }
                }
                writes.certain.append(&mut blobs);
            }
            _ => {}
        }
        Ok(writes)
    }

    fn add_movement(&self, writes: &mut GitWrites, movement: &Movement) -> Result<()> {
        let from = movement.from.as_deref();
        let diff_blobs = |from: Option<&str>, to: &str| match from == Some(to) {
            true => Ok(PathBlobs::new()),
            false => self.diff_commits(from, to).map(map_blobs),
        };
        match movement.kind {
            MovementKind::Commit => {
                let commits = movement.new_commits.iter().map(String::as_str);
                for (parent, commit) in [from]
                    .into_iter()
                    .chain(commits.clone().map(Some))
                    .zip(commits)
                {
                    writes.add_commit(diff_blobs(parent, commit)?);
                }
            }
            MovementKind::MergeCommit => {
                let mut blobs = diff_blobs(from, &movement.to)?;
                let merged = diff_blobs(from, &format!("{}^2", movement.to))?;
                (writes.certain).extend(blobs.extract_if(.., |path, _| merged.contains_key(path)));
                writes.add_commit(blobs);
            }
            MovementKind::Reset => {
                writes.has_reset = true;
                writes.possible.append(&mut diff_blobs(from, &movement.to)?);
            }
            MovementKind::Checkout => {
                writes.has_checkout = true;
                writes.certain.append(&mut diff_blobs(from, &movement.to)?);
            }
        }
        writes.new_commits.extend_from_slice(&movement.new_commits);
        Ok(())
    }

    /// Labels those of `files` that git has written. `staged_blobs` are those of `previous`.
    pub(crate) fn label_paths(
        &self,
        [previous, current]: [&GitSnapshot; 2],
        staged_blobs: &PathBlobs,
        writes: &GitWrites,
        files: &BTreeMap<&str, DiskFile>,
    ) -> Result<GitLabels> {
        let paths = BTreeSet::from_iter(files.keys().copied());
        let head_blobs = self.list_commit_blobs(current.head.as_deref(), &paths)?;
        let previous_blobs = match &previous.head {
            head if *head == current.head => head_blobs.clone(),
            // The commit may have been garbage collected.
            Some(head) => self.list_commit_blobs(self.resolve_commit(head)?.as_deref(), &paths)?,
            None => PathBlobs::new(),
        };
        let (index, is_index_locked) = (self.list_indexed_files(&paths)?, self.is_index_locked());
        let evidence = BTreeMap::from_iter(files.iter().map(|(&path, disk)| {
            let previous_blob = find_blob(&previous_blobs, path).flatten();
            let staged_blob = find_blob(staged_blobs, path);
            let indexed = index
                .get(path)
                .filter(|file| self.is_compared_since(path, file, previous.index_time));
            let stashed_blob = find_blob(&writes.stashed, path);
            // The reset of `git stash --staged` writes no file, and so stores no stat data.
            let is_hard_reset = writes.has_stash_reset
                && index
                    .get(path)
                    .is_none_or(|file| file.change_time.is_some());
            let evidence = PathEvidence {
                disk,
                certain_write: find_blob(&writes.certain, path)
                    .or(stashed_blob.filter(|_| is_hard_reset)),
                possible_write: find_blob(&writes.possible, path).or(stashed_blob),
                has_autostash_conflict: stashed_blob.is_some()
                    && current.get_new_merge_tree(previous).is_none()
                    && index.get(path).is_some_and(|file| file.is_unmerged),
                previous_blobs: [previous_blob, staged_blob.unwrap_or(previous_blob)],
                indexed_blob: indexed.map(|file| &file.blob),
                committed_blobs: writes.committed.get(path).map_or(&[], Vec::as_slice),
                precedes_command: self.has_run_since_write(path),
                is_index_locked,
                is_discarded: (writes.has_reset || (writes.has_checkout && staged_blob.is_some()))
                    && !head_blobs.contains_key(path)
                    && !index.contains_key(path)
                    && !writes.committed.contains_key(path),
            };
            (path, evidence)
        }));
        let histories = self.read_path_histories([previous, current], writes, &evidence)?;
        let blobs = PathBlobs::from_iter(evidence.iter().filter_map(|(&path, evidence)| {
            let history = &histories[path];
            if history.has_unmerged_removal && evidence.is_removal() {
                return Some((path.to_owned(), None));
            }
            let label = evidence.select_label(|blob| match writes.is_committed(path, Some(blob)) {
                true => history.unmerged_objects.contains(&blob.object),
                false => history.known_objects.contains(&blob.object),
            });
            Some((path.to_owned(), label?))
        }));
        let matches_head = current.head.is_some()
            && (blobs.iter())
                .all(|(path, blob)| blob.as_ref() == find_blob(&head_blobs, path).flatten());
        let unlabelled_paths = paths.into_iter().filter(|path| !blobs.contains_key(*path));
        Ok(GitLabels {
            unlabelled_paths: unlabelled_paths.map(str::to_owned).collect(),
            blobs,
            matches_head,
            new_commits: writes.new_commits.clone(),
        })
    }

    fn list_commit_blobs(&self, commit: Option<&str>, paths: &BTreeSet<&str>) -> Result<PathBlobs> {
        let Some(commit) = commit else {
            return Ok(PathBlobs::new());
        };
        let mut entries = self.list_tree(commit, &Vec::from_iter(paths.iter().copied()))?;
        entries.retain(|entry| paths.contains(entry.path.as_str()));
        Ok(map_blobs(entries))
    }

    /// Returns whether the stat data of `file` are those of the disk, or newer than `index_time`.
    fn is_compared_since(
        &self,
        path: &str,
        file: &IndexedFile,
        index_time: Option<SystemTime>,
    ) -> bool {
        file.change_time.is_some_and(|time| {
            index_time.is_some_and(|index_time| time > index_time)
                || self.read_change_time(path) == Some(time)
        })
    }

    /// Returns a history for each path of `evidence`, which is empty unless it can change the label.
    /// Only the commits that `HEAD` lacks explain a change that has just been committed, as after a
    /// squash merge.
    fn read_path_histories<'a>(
        &self,
        [previous, current]: [&GitSnapshot; 2],
        writes: &GitWrites,
        evidence: &BTreeMap<&'a str, PathEvidence<'_>>,
    ) -> Result<HashMap<&'a str, PathHistory>> {
        let [mut uncommitted_paths, mut committed_paths] = [BTreeSet::new(), BTreeSet::new()];
        for (&path, evidence) in evidence {
            if evidence.is_removal() && evidence.select_label(|_| false) != Some(None) {
                committed_paths.insert(path);
            }
            if evidence.select_label(|_| false) == evidence.select_label(|_| true) {
                continue;
            }
            for blob in evidence.list_observed_blobs() {
                match writes.is_committed(path, Some(blob)) {
                    true => committed_paths.insert(path),
                    false => uncommitted_paths.insert(path),
                };
            }
        }
        let stashes = Vec::from_iter(previous.stashes.iter().map(String::as_str));
        let head = current.head.as_deref();
        let unmerged = Vec::from_iter(head.into_iter().flat_map(|head| ["--not", head]));
        let list_changes = |revisions: &[&str], paths: BTreeSet<&str>| {
            self.list_recent_changes(revisions, &writes.new_commits, &Vec::from_iter(paths))
        };
        let known_changes = list_changes(&stashes, uncommitted_paths)?;
        let unmerged_changes = list_changes(&unmerged, committed_paths)?;
        let (mut histories, mut unexplained_blobs) = (HashMap::new(), Vec::new());
        for (&path, evidence) in evidence {
            let [known_changes, unmerged_changes] = [&known_changes, &unmerged_changes]
                .map(|changes| changes.get(path).map_or(&[][..], Vec::as_slice));
            let history = PathHistory {
                known_objects: known_changes.concat(),
                unmerged_objects: unmerged_changes.concat(),
                has_unmerged_removal: unmerged_changes.iter().any(|[_, new]| is_null_object(new))
                    && evidence.previous_blobs[0].is_some_and(|blob| {
                        unmerged_changes.iter().any(|[old, _]| *old == blob.object)
                    }),
            };
            for blob in evidence.committed_blobs.iter().flatten() {
                if !unmerged_changes.is_empty() && !history.unmerged_objects.contains(&blob.object)
                {
                    unexplained_blobs.push(CommittedBlob {
                        path,
                        object: &blob.object,
                        own_objects: evidence.list_own_objects(),
                        unmerged_changes,
                    });
                }
            }
            histories.insert(path, history);
        }
        for blob in self.select_merged_blobs(unexplained_blobs)? {
            if let Some(history) = histories.get_mut(blob.path) {
                history.unmerged_objects.push(blob.object.to_owned());
            }
        }
        Ok(histories)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_blob(object: &str) -> GitBlob {
        GitBlob::new(Default::default(), object.to_owned())
    }

    /// `HEAD` had the object "head", and an earlier commit has "old". Returns the object of the label.
    fn select_object(disk: &str, indexed: Option<&str>, written: Option<&str>) -> Option<String> {
        let (head, indexed, written) = (
            create_blob("head"),
            indexed.map(create_blob),
            written.map(create_blob),
        );
        let evidence = PathEvidence {
            disk: &DiskFile::Blob(create_blob(disk)),
            certain_write: written.as_ref().map(Some),
            possible_write: None,
            has_autostash_conflict: false,
            previous_blobs: [Some(&head); 2],
            indexed_blob: indexed.as_ref(),
            committed_blobs: &[],
            precedes_command: true,
            is_index_locked: false,
            is_discarded: false,
        };
        let label = evidence.select_label(|blob| ["head", "old"].contains(&blob.object.as_str()));
        Some(label?.unwrap().object)
    }

    #[test]
    fn the_blob_of_head_is_a_label_only_with_stat_data() {
        assert_eq!(select_object("head", None, None), None);
        assert_eq!(select_object("head", Some("head"), None).unwrap(), "head");
        assert_eq!(select_object("edit", Some("head"), None).unwrap(), "head");
    }

    #[test]
    fn a_staged_edit_is_no_label_unless_a_commit_has_its_blob() {
        assert_eq!(select_object("edit", Some("edit"), None), None);
        assert_eq!(select_object("old", None, None).unwrap(), "old");
        assert_eq!(select_object("edit", Some("old"), None).unwrap(), "old");
    }

    #[test]
    fn the_blob_of_a_logged_write_precedes_an_edit() {
        assert_eq!(
            select_object("edit", Some("edit"), Some("pulled")).unwrap(),
            "pulled"
        );
        assert_eq!(
            select_object("head", Some("head"), Some("pulled")).unwrap(),
            "head"
        );
    }
}
