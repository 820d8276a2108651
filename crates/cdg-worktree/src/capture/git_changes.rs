//! Separates the files that git wrote from the other changes of a scan.
//!
//! Git wrote a file if the file was replaced, git has run since, and the repository already had
//! that content for that path. Content that was first committed since the last scan is an edit,
//! unless a running git command or the changes of other commits explain it.
//! A file that was edited after git wrote it is recognized by the closest such content.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use cdg_delta::{BlobId, FileMode, GitRecord};
use serde::{Deserialize, Serialize};

use super::Capture;
use super::discards::DiscardEvidence;
use super::disk_state::DiskState;
use super::running_commands::RunningCommands;
use super::scanning::GIT_STATE_KEY;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::git::{
    DETACHED_HEAD, GitBaseline, GitState, PathBlobs, Repository, TreeEntry, compute_object_id,
};
use crate::renames::match_renames;
use crate::similarity::{is_unrelated, measure_distance};

/// [`GitState::staged_blobs`] at the last scan.
const STAGED_BLOBS_KEY: &str = "git_staged_blobs";
/// How many of git's contents for a path are compared with an edited file.
const MAX_SOURCE_COUNT: usize = 12;
/// How many of git's contents for a path may be the base or the other side of a committed merge.
const MAX_MERGE_SIDE_COUNT: usize = 32;
const SOURCE_BATCH_FILE_COUNT: usize = 64;
/// How many checked-out files that are not on disk are compared with new files. A sparse checkout has many.
const MAX_ABSENT_FILE_COUNT: usize = 256;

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
    /// The files that no movement of `HEAD` explains, and that have an edit in the next spool entry.
    /// Git has written one only if that edit starts from its content here, not from the recorded one.
    /// It has removed one only if that entry does not move it.
    pub edited_paths: BTreeSet<String>,
    /// Those of them that only a command which leaves git's index unchanged may have written.
    pub unindexed_paths: BTreeSet<String>,
    /// The files that git may have written before the next spool entry moved them, with their new paths.
    pub moved_paths: BTreeMap<String, String>,
    /// Whether a command that discards or replaces changes is known to have run.
    pub has_reset: bool,
    /// Whether the last movement of `HEAD` is a reset, and there is no new stash.
    pub ends_with_reset: bool,
    /// By path, the lines of edits that git stashed, or committed and replaced, before a scan saw them.
    pub unscanned_edits: BTreeMap<String, Vec<String>>,
    /// The changes in the next spool entry by which git may have discarded uncommitted work.
    pub possible_discards: BTreeMap<String, DiscardEvidence>,
    /// For those paths, the objects in git's index at the last scan. A later one may hold the change itself.
    pub staged_objects: BTreeMap<String, String>,
}

impl GitChange {
    /// Describes a change that wrote no file.
    pub fn new(old: &GitState, new: &GitState) -> Self {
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
}

impl Capture {
    pub(super) fn save_git_state(&self, state: &GitState) -> Result<()> {
        if let Some(blobs) = &state.staged_blobs {
            self.database.set_value(STAGED_BLOBS_KEY, blobs)?;
        }
        self.database.set_value(GIT_STATE_KEY, state)
    }

    /// Returns `None` outside a git checkout. Call it before git's state of this scan is saved.
    pub(super) fn load_git_baseline(&self, state: &DiskState) -> Result<Option<GitBaseline>> {
        if self.get_checkout().is_none() {
            return Ok(None);
        }
        let mut blobs: PathBlobs = (self.database.get_value(STAGED_BLOBS_KEY)?).unwrap_or_default();
        let changes = state.changes.iter();
        Ok(Some(GitBaseline {
            commit: (state.old_git.as_ref().unwrap_or(&state.new_git).head).clone(),
            staged_blobs: (changes.filter_map(|change| blobs.remove_entry(&change.path))).collect(),
        }))
    }
}

/// Moves the changes that git has made from `state` to the result.
///
/// A file that was checked out and then edited is in both: the result has the commit's content,
/// and the remaining change has the disk's.
pub fn extract_git_change(
    repository: &Repository,
    state: &mut DiskState,
    commands: &RunningCommands,
    was_cleaned: bool,
) -> Result<Option<(GitChange, Vec<FileChange>)>> {
    let renamed_paths = list_renamed_paths(repository, state);
    let DiskState {
        old_git: Some(ref old),
        new_git: ref new,
        ref mut changes,
        ref created_paths,
        ref reconverted_paths,
        ref paths_before_git,
        ref old_blobs,
        ..
    } = *state
    else {
        return Ok(None);
    };
    let mut change = GitChange::new(old, new);
    let has_new_branch = change.left_git_branch.is_some();
    if let Some(branch) = new.branch.as_ref().filter(|_| has_new_branch) {
        change.former_git_branches = repository.list_former_names(branch)?.into();
        // After a checkout, the branch that `HEAD` has left may have reused a former name.
        let movements = repository.list_movements(old, new)?;
        if movements
            .iter()
            .all(|movement| !movement.is_logged_checkout)
        {
            (change.left_git_branch).take_if(|name| change.former_git_branches.contains(name));
        }
    }
    let is_candidate = |change: &&FileChange| match change.content {
        _ if renamed_paths.contains(&change.path) => false,
        Some(_) if reconverted_paths.contains(&change.path) => false,
        Some(_) if paths_before_git.contains(&change.path) => false,
        Some(_) => {
            repository.is_created_since(&change.path, old)
                && (old != new || repository.has_run_since_write(&change.path))
        }
        None => old != new || was_cleaned,
    };
    let mut candidates = Vec::from_iter(changes.iter().filter(is_candidate));
    // A state of format 1 has no time, so a file that only `chmod` has changed counts as replaced.
    if old.branch.is_none() {
        let paths = candidates.iter().filter_map(|change| {
            let blob = IndexEntry::new(change.content.as_ref()?).blob;
            (old_blobs.get(&change.path) == Some(&blob)).then_some(change.path.as_str())
        });
        let entries = index_entries(repository.list_index_entries(&paths.collect())?);
        candidates.retain(|change| {
            let mode = change.content.as_ref().map(|content| content.mode);
            (entries.get(&change.path)).is_none_or(|entry| entry.mode == mode)
        });
    }
    let (mut has_reset, mut checked_out_entries) = (false, Entries::new());
    let (files, matches_commit) = match &new.head {
        _ if candidates.is_empty() => (Vec::new(), true),
        Some(head) => {
            let mut evidence = Evidence::collect(repository, [old, new], head, &candidates)?;
            evidence.has_reset |= was_cleaned;
            if !evidence.has_logged_checkout {
                candidates.retain(|change| {
                    // A program that names the file may only read it.
                    let is_staged_edit = commands.has_staged_edit(&change.path)
                        && (commands.has_replacement()
                            || !has_staged_content(repository, old, change));
                    !is_staged_edit && !evidence.is_undone_by_call(change, commands)
                });
            }
            let created = Vec::from_iter(
                changes
                    .iter()
                    .filter(|change| created_paths.contains(&change.path)),
            );
            let selection = evidence.select_files(
                &candidates,
                commands,
                created_paths,
                &created,
                &mut change.moved_paths,
            )?;
            evidence.drop_unwritten_resets(&candidates, commands, old_blobs)?;
            (has_reset, checked_out_entries) = (evidence.has_reset, evidence.checked_out_entries);
            selection
        }
        // `git switch --orphan` removes the tracked files.
        None => {
            let removals = candidates
                .into_iter()
                .filter(|change| old.head.is_some() && change.content.is_none());
            (removals.cloned().collect(), false)
        }
    };
    if files.is_empty() && !has_new_branch {
        return Ok(None);
    }
    let contents: HashMap<_, _> = files
        .iter()
        .map(|file| (&file.path, &file.content))
        .collect();
    let may_be_moved = |change: &FileChange| {
        change.content.is_none() && !checked_out_entries.contains_key(&change.path)
    };
    let has_creation = changes.iter().any(|change| {
        created_paths.contains(&change.path) && contents.get(&change.path) != Some(&&change.content)
    });
    changes.retain(|change| {
        contents.get(&change.path) != Some(&&change.content)
            || (has_creation && may_be_moved(change))
    });
    // The index proves that git created a file, if it has that write with the content before the edit.
    let is_created_by_git = |path: &String, source: &FileContent| {
        created_paths.contains(path)
            && (repository.find_indexed_object(path))
                .is_some_and(|object| object == compute_object_id(&source.bytes, object.len()))
            && repository.is_indexed_since(path, old)
    };
    let edits = changes.iter().filter(|change| {
        !checked_out_entries.contains_key(&change.path)
            && match (contents.get(&change.path), &change.content) {
                (Some(Some(source)), Some(saved)) => {
                    !is_unrelated(source, saved) && !is_created_by_git(&change.path, source)
                }
                (source, _) => source == Some(&&change.content),
            }
    });
    let edited_paths = BTreeSet::from_iter(edits.map(|change| change.path.clone()));
    let replaced_paths = (edited_paths.iter())
        .filter(|path| contents[path].is_some() && !commands.has_checkout_of(path));
    let unindexed_paths = repository.select_unwritten_paths(
        replaced_paths.map(String::as_str).collect(),
        old,
        old_blobs,
    )?;
    let change = GitChange {
        unindexed_paths,
        matches_commit,
        edited_paths,
        has_reset,
        ends_with_reset: old.stashes == new.stashes
            && (repository.list_movements(old, new)?.last())
                .is_some_and(|last| last.has_only_resets),
        ..change
    };
    Ok(Some((change, files)))
}

/// Returns whether `change` is known to have the content that git's index had in `old`, as after `git restore`.
fn has_staged_content(repository: &Repository, old: &GitState, change: &FileChange) -> bool {
    change.content.as_ref().is_some_and(|content| {
        let objects = repository.list_staged_objects(&[change.path.as_str()].into(), old);
        (objects.unwrap_or_default().values())
            .any(|object| *object == compute_object_id(&content.bytes, object.len()))
    })
}

/// Lists the old and new paths of the recorded files that were renamed, or whose mode was changed in place.
/// Git does neither, although such a file may be newer than git's last scanned state.
pub(super) fn list_renamed_paths(repository: &Repository, state: &DiskState) -> HashSet<String> {
    let (mut old_paths, mut paths) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
    for (path, blob) in &state.old_blobs {
        old_paths.entry(blob).or_default().push(path);
    }
    let is_restored = |path: &String| {
        let index = (state.changes).binary_search_by_key(&path, |change| &change.path);
        (index.ok().zip(state.old_git.as_ref()))
            .is_some_and(|(index, old)| has_staged_content(repository, old, &state.changes[index]))
    };
    for FileChange { path, content } in &state.changes {
        if let Some(content) = content
            && repository.may_be_renamed(path)
            && repository.is_created_before(path, state.known_file_time_ms)
            && let Some(sources) = old_paths.get(&IndexEntry::new(content).blob)
        {
            paths.insert(path.clone());
            // Git may have removed all but one of several equal files.
            if let [source] = sources[..]
                && !is_restored(source)
            {
                paths.insert(source.clone());
            }
        }
    }
    paths
}

/// Lists what git has written since the last scan into the recorded files that are now being written.
/// No later edit may be recorded before that, because it may move the directory to another branch.
pub fn list_overwritten_files(
    repository: &Repository,
    state: &DiskState,
    paths: &BTreeSet<&str>,
    commands: &RunningCommands,
) -> Result<Vec<FileChange>> {
    let Some(old) = (state.old_git.as_ref()).filter(|old| **old != state.new_git) else {
        return Ok(Vec::new());
    };
    let mut entries = repository.list_index_entries(paths)?;
    let indexed_paths = repository.select_indexed_paths(paths, old)?;
    entries.retain(|entry| indexed_paths.contains(entry.path.as_str()));
    let mut entries = index_entries(entries);
    // `git stash pop` resets the index after its merge.
    if entries.len() < paths.len()
        && repository.has_merged_since(old)
        && let Some(tree) = repository.get_merge_tree()?
    {
        for entry in repository.diff_commits(state.new_git.head.as_deref(), &tree)? {
            if paths.contains(entry.path.as_str()) {
                entries.entry(entry.path.clone()).or_insert(entry);
            }
        }
    }
    let entries = Vec::from_iter(entries.into_values());
    let contents = repository.read_files(&entries)?.into_iter().zip(entries);
    let changes = contents.filter_map(|(content, TreeEntry { path, .. })| {
        content.is_some().then_some(FileChange { path, content })
    });
    let mut written = DiskState {
        changes: changes.collect(),
        old_git: Some(old.clone()),
        new_git: state.new_git.clone(),
        ..DiskState::default()
    };
    let extracted = extract_git_change(repository, &mut written, commands, false)?;
    let mut files = extracted.map(|(_, files)| files).unwrap_or_default();
    // The index also has the edits that git has added.
    files.retain(|file| {
        paths.contains(file.path.as_str())
            && written.changes.iter().all(|edit| edit.path != file.path)
    });
    Ok(files)
}

type Entries = BTreeMap<String, TreeEntry>;

fn index_entries(entries: Vec<TreeEntry>) -> Entries {
    entries
        .into_iter()
        .map(|entry| (entry.path.clone(), entry))
        .collect()
}

struct Evidence<'a> {
    repository: &'a Repository,
    old: &'a GitState,
    /// Whether git's index or `HEAD` has changed.
    has_new_state: bool,
    head: &'a str,
    head_entries: Entries,
    /// How the tree of the last merge differs from `head`.
    merged_entries: Entries,
    /// What the checkouts since the last scan wrote last.
    checked_out_entries: Entries,
    /// Those of its paths that no movement other than a reset has changed.
    reset_paths: HashSet<String>,
    /// What the stashes since the last scan have saved, with their untracked files.
    stashed_entries: Entries,
    /// What the commits since the last scan changed.
    committed_entries: Entries,
    new_commits: Vec<String>,
    /// Whether a command ran that can remove files which no commit has, such as a stash or a reset.
    has_reset: bool,
    /// Whether the reflog names a command that writes files.
    has_logged_checkout: bool,
}

impl<'a> Evidence<'a> {
    fn collect(
        repository: &'a Repository,
        [old, new]: [&'a GitState; 2],
        head: &'a str,
        candidates: &[&FileChange],
    ) -> Result<Self> {
        let paths = Vec::from_iter(candidates.iter().map(|change| change.path.as_str()));
        let merged_entries = repository
            .get_merge_tree()?
            .map(|tree| repository.diff_commits(Some(head), &tree));
        let mut evidence = Self {
            repository,
            old,
            has_new_state: old != new,
            head,
            head_entries: index_entries(repository.list_tree(head, &paths)?),
            merged_entries: index_entries(merged_entries.transpose()?.unwrap_or_default()),
            checked_out_entries: Entries::new(),
            reset_paths: HashSet::new(),
            stashed_entries: Entries::new(),
            committed_entries: Entries::new(),
            new_commits: Vec::new(),
            has_logged_checkout: false,
            has_reset: new
                .stashes
                .first()
                .is_some_and(|stash| !old.stashes.contains(stash)),
        };
        for movement in repository.list_movements(old, new)? {
            let mut entries =
                index_entries(repository.diff_commits(movement.from.as_deref(), &movement.to)?);
            evidence.has_reset |= movement.writes_files;
            evidence.has_logged_checkout |= movement.is_logged_checkout;
            match movement.writes_files {
                true => {
                    for path in entries.keys() {
                        if !movement.has_only_resets {
                            evidence.reset_paths.remove(path);
                        } else if !evidence.checked_out_entries.contains_key(path) {
                            evidence.reset_paths.insert(path.clone());
                        }
                    }
                    evidence.checked_out_entries.append(&mut entries)
                }
                false => {
                    evidence.committed_entries.append(&mut entries);
                    evidence.new_commits.extend(movement.new_commits);
                }
            }
        }
        let stashes = new.stashes.iter().filter(|_| old.branch.is_some());
        for stash in stashes.take_while(|stash| !old.stashes.contains(stash)) {
            let parents = repository.list_parents(stash)?;
            let mut entries =
                repository.diff_commits(parents.first().map(String::as_str), stash)?;
            if let Some(untracked) = parents.get(2) {
                entries.append(&mut repository.list_tree(untracked, &paths)?);
            }
            evidence.stashed_entries.append(&mut index_entries(entries));
        }
        Ok(evidence)
    }

    /// Returns whether a call's `sed -i` explains that `change` has content which git has.
    fn is_undone_by_call(&self, change: &FileChange, commands: &RunningCommands) -> bool {
        commands.has_final_replacement(&change.path)
            && self
                .compute_object(change)
                .is_some_and(|object| self.repository.has_object(&object))
    }

    /// Forgets that a reset checked out an edited one of `candidates`, unless git's index has a later write.
    /// The edit's lines then decide whether the reset was a hard one.
    fn drop_unwritten_resets(
        &mut self,
        candidates: &[&FileChange],
        commands: &RunningCommands,
        old_blobs: &BTreeMap<String, BlobId>,
    ) -> Result<()> {
        let edits = candidates.iter().filter(|change| {
            self.reset_paths.contains(&change.path)
                && !commands.has_overwriting_command(&change.path)
                && (self.compute_object(change))
                    .is_some_and(|object| object != self.checked_out_entries[&change.path].object)
        });
        let paths = BTreeSet::from_iter(edits.map(|change| change.path.as_str()));
        let indexed_paths = self.repository.select_indexed_paths(&paths, self.old)?;
        let unwritten_paths =
            self.repository
                .select_unwritten_paths(indexed_paths.clone(), self.old, old_blobs)?;
        let is_soft = commands.has_only_soft_resets();
        for path in paths {
            if is_soft || !indexed_paths.contains(path) || unwritten_paths.contains(path) {
                self.checked_out_entries.remove(path);
            }
        }
        Ok(())
    }

    /// Returns what a new stash has left of each file that one of `edits` has replaced by unrelated content.
    /// It omits a file that has returned, and moved to one of `new_files`.
    fn list_stashed_files(
        &self,
        edits: &[&FileChange],
        new_files: &[&FileChange],
    ) -> Result<Vec<FileChange>> {
        let (edits, entries): (Vec<&FileChange>, Vec<_>) = (edits.iter())
            .filter_map(|edit| Some((*edit, self.stashed_entries.get(&edit.path)?.clone())))
            .unzip();
        let contents = edits.into_iter().zip(self.repository.read_files(&entries)?);
        let mut paths = BTreeSet::from_iter(contents.filter_map(|(edit, stashed)| {
            let (stashed, saved) = (stashed?, edit.content.as_ref()?);
            let others = new_files.iter().filter_map(|file| file.content.as_ref());
            (others.chain([saved]))
                .all(|content| stashed.bytes != content.bytes && is_unrelated(&stashed, content))
                .then(|| edit.path.clone())
        }));
        // `git stash --keep-index` leaves the staged content, and `git stash apply` merges it again.
        for entry in self
            .repository
            .list_index_entries(&paths.iter().map(String::as_str).collect())?
        {
            if entry.object == self.stashed_entries[&entry.path].object {
                paths.remove(&entry.path);
            }
        }
        if self.repository.has_merged_since(self.old) {
            paths.retain(|path| {
                self.merged_entries.get(path).and_then(get_object)
                    != get_object(&self.stashed_entries[path])
            });
        }
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let files = self.repository.read_paths(self.head, &paths)?.into_iter();
        Ok(files
            .map(|(path, content)| FileChange { path, content })
            .collect())
    }

    /// Returns git's files, and whether all of them match `head`. It fills `moved_paths`.
    /// `new_files` also has the files that were moved to their paths, which are no `candidates`.
    fn select_files(
        &self,
        candidates: &[&FileChange],
        commands: &RunningCommands,
        created_paths: &HashSet<String>,
        new_files: &[&FileChange],
        moved_paths: &mut BTreeMap<String, String>,
    ) -> Result<(Vec<FileChange>, bool)> {
        let (mut files, mut undecided) = (Vec::new(), Vec::new());
        for &change in candidates {
            let (path, object) = (&change.path, self.compute_object(change));
            let has_content = |entries: &Entries| {
                entries
                    .get(path)
                    .is_some_and(|entry| get_object(entry) == object.as_ref())
            };
            let is_restored = || match &object {
                Some(object) => {
                    self.repository.has_run_since_write(path)
                        && (has_content(&self.head_entries)
                            || (!created_paths.contains(path)
                                && self.repository.had_loose_object(object, path)))
                }
                None => self.has_reset && !self.head_entries.contains_key(path),
            };
            let is_written_by_command = || {
                let is_written = match &object {
                    Some(object) => {
                        commands.has_checkout_of(path)
                            && has_content(&self.committed_entries)
                            && self.repository.is_stored_after_write(object, path) != Some(true)
                    }
                    None => {
                        (commands.has_checkout_of(path) || commands.has_uncommitted_merge())
                            && !commands.has_removal(path)
                            && !commands.has_move()
                    }
                };
                is_written && !commands.has_file_argument(path)
            };
            if has_content(&self.checked_out_entries)
                || is_written_by_command()
                || has_content(&self.merged_entries)
                || (!has_content(&self.committed_entries) && is_restored())
            {
                files.push(change.clone());
            } else {
                undecided.push((change, object));
            }
        }
        let known_objects = self.list_known_objects(&undecided)?;
        let mut merged_paths = self.list_committed_merges(&undecided, commands)?;
        merged_paths.extend(self.list_merged_removals(&undecided, commands)?);
        let created = undecided
            .iter()
            .filter(|(change, _)| self.has_new_state && created_paths.contains(&change.path));
        let created_files: HashMap<_, _> = created
            .filter_map(|(change, object)| Some((object.clone()?, *change)))
            .collect();
        let old_paths = undecided
            .iter()
            .map(|(change, _)| change.path.as_str())
            .filter(|path| !created_files.is_empty() && !created_paths.contains(*path));
        let recent_objects = self.list_recent_objects(&Vec::from_iter(old_paths.clone()), &[])?;
        let committed_paths = old_paths.filter(|path| {
            self.committed_entries
                .get(*path)
                .and_then(get_object)
                .is_some()
        });
        let unmerged_objects = self.list_unmerged_objects(&Vec::from_iter(committed_paths))?;
        let find_moved_file = |path: &String| {
            let trees = [&self.head_entries, &self.merged_entries].into_iter();
            let objects = trees
                .filter_map(|tree| get_object(tree.get(path)?))
                .chain(recent_objects.get(path).into_iter().flatten());
            // Content that was just committed is an edit, unless another branch has it. A commit of
            // the move may have followed.
            let is_edit = |object| {
                self.committed_entries.get(path).is_some_and(|entry| {
                    get_object(entry).is_none_or(|committed| committed == object)
                }) && (unmerged_objects.get(path)).is_none_or(|objects| !objects.contains(object))
            };
            objects
                .filter(|object| !is_edit(*object))
                .find_map(|object| created_files.get(object))
        };
        let (mut edits, mut removed_entries, mut removals) = (Vec::new(), Vec::new(), Vec::new());
        for (change, object) in undecided {
            if object
                .zip(known_objects.get(&change.path))
                .is_some_and(|(object, known)| known.contains(&object))
                || merged_paths.contains(&change.path)
                || self.is_conflict_result(change)?
            {
                files.push(change.clone());
            } else if let Some(moved) = find_moved_file(&change.path) {
                // The file was renamed after git wrote it.
                files.push(FileChange {
                    path: change.path.clone(),
                    content: moved.content.clone(),
                });
            } else if self.has_new_state && change.content.is_some() {
                edits.push(change);
            } else if change.content.is_none() {
                match self.checked_out_entries.get(&change.path) {
                    Some(entry) => removed_entries.push(entry.clone()),
                    None => removals.push(change),
                }
            }
        }
        // These files were removed, or edited and renamed, after a checkout wrote them.
        let contents = self.repository.read_files(&removed_entries)?;
        for (TreeEntry { path, .. }, content) in removed_entries.into_iter().zip(contents) {
            files.extend(content.is_some().then_some(FileChange { path, content }));
        }
        files.append(&mut self.find_sources(&edits, created_paths)?);
        if self.has_new_state {
            let written_paths = HashSet::<_>::from_iter(files.iter().map(|file| &file.path));
            // A file without a source may have taken the path of one that was moved.
            removals.extend(edits.iter().filter(|edit| {
                !written_paths.contains(&edit.path) && !created_paths.contains(&edit.path)
            }));
            let targets = new_files
                .iter()
                .filter(|file| !written_paths.contains(&file.path));
            let targets = Vec::from_iter(
                targets.filter_map(|file| Some((file.path.clone(), file.content.clone()?))),
            );
            let unseen = self
                .checked_out_entries
                .values()
                .chain(self.merged_entries.values())
                .filter(|entry| !written_paths.contains(&entry.path));
            let mut sources = self.find_move_sources(&removals, unseen, &targets, moved_paths)?;
            files.append(&mut sources);
        }
        let written_paths = HashSet::<_>::from_iter(files.iter().map(|file| &file.path));
        let mut stashed_files = self.list_stashed_files(&edits, new_files)?;
        stashed_files.retain(|file| !written_paths.contains(&file.path));
        files.append(&mut stashed_files);
        let matches_head = files.iter().all(|file| {
            let entry = self.head_entries.get(&file.path);
            entry.and_then(|entry| entry.mode) == file.content.as_ref().map(|content| content.mode)
                && entry.and_then(get_object) == self.compute_object(file).as_ref()
        });
        Ok((files, matches_head))
    }

    /// Returns what git wrote into the files that were then moved to `targets`. The old path of each is
    /// in `removals`, or in `unseen_entries` if git added it after the last scan.
    fn find_move_sources<'e>(
        &self,
        removals: &[&FileChange],
        unseen_entries: impl Iterator<Item = &'e TreeEntry>,
        targets: &[(String, FileContent)],
        moved_paths: &mut BTreeMap<String, String>,
    ) -> Result<Vec<FileChange>> {
        if targets.is_empty() {
            return Ok(Vec::new());
        }
        let replacements = HashMap::<_, _>::from_iter(
            removals
                .iter()
                .map(|change| (change.path.as_str(), change.content.as_ref())),
        );
        let old_entries = self.list_old_entries(&Vec::from_iter(replacements.keys().copied()));
        let absent_entries = unseen_entries.filter(|entry| {
            entry.mode.is_some()
                && !replacements.contains_key(entry.path.as_str())
                && !self.repository.has_file(&entry.path)
        });
        let entries = Vec::from_iter(
            old_entries
                .values()
                .cloned()
                .chain(absent_entries.take(MAX_ABSENT_FILE_COUNT).cloned()),
        );
        let contents = entries.iter().zip(self.repository.read_files(&entries)?);
        let mut removed = Vec::from_iter(
            contents.filter_map(|(entry, content)| Some((entry.path.clone(), content?))),
        );
        removed.retain(|(path, old)| {
            (replacements.get(path.as_str()).copied().flatten())
                .is_none_or(|new| is_unrelated(old, new))
        });
        let (mut sources, mut edits) = (Vec::new(), Vec::new());
        for (from, to) in match_renames(&Vec::from_iter(&removed), &Vec::from_iter(targets)) {
            let ((old_path, source), (new_path, saved)) =
                (removed[from].clone(), targets[to].clone());
            if old_entries.contains_key(&old_path) {
                moved_paths.insert(old_path.clone(), new_path);
                edits.push(FileChange {
                    path: old_path,
                    content: Some(saved),
                });
            } else {
                sources.push(FileChange {
                    path: new_path,
                    content: Some(source),
                });
            }
        }
        sources.append(&mut self.find_sources(&Vec::from_iter(&edits), &HashSet::new())?);
        Ok(sources)
    }

    /// Lists `paths` in the commit that `HEAD` had at the last scan.
    fn list_old_entries(&self, paths: &[&str]) -> Entries {
        let old_head = self.old.head.as_ref().filter(|_| !paths.is_empty());
        // The commit may have been garbage collected.
        let entries = old_head.and_then(|head| self.repository.list_tree(head, paths).ok());
        index_entries(entries.unwrap_or_default())
    }

    /// A rebase leaves no tree of the conflict that applying its stash causes.
    fn is_conflict_result(&self, change: &FileChange) -> Result<bool> {
        let text = change
            .content
            .as_ref()
            .and_then(|content| content.as_text());
        Ok(self.has_reset
            && text.is_some_and(|text| text.contains("\n>>>>>>> "))
            && self.repository.has_run_since_write(&change.path)
            && self.repository.is_unmerged(&change.path)?)
    }

    /// Returns, for each of `edits`, the closest content that git had for its path before the edit.
    fn find_sources(
        &self,
        edits: &[&FileChange],
        created_paths: &HashSet<String>,
    ) -> Result<Vec<FileChange>> {
        let paths = Vec::from_iter(edits.iter().map(|edit| edit.path.as_str()));
        let old_entries = self.list_old_entries(&paths);
        // An editor that saves a file after its remote move also recreates it from the commit's content.
        let may_be_stale_save = |entry: &TreeEntry| {
            !self.has_reset
                && created_paths.contains(&entry.path)
                && old_entries.get(&entry.path).and_then(get_object) == Some(&entry.object)
        };
        let mut recent_objects = self.list_recent_objects(&paths, &self.new_commits)?;
        let mut restored_objects =
            (self.repository).list_restored_objects(&paths.iter().copied().collect(), self.old)?;
        let mut sources = Vec::new();
        for batch in edits.chunks(SOURCE_BATCH_FILE_COUNT) {
            let (mut entries, mut saved_contents) = (Vec::new(), Vec::new());
            for (path, saved) in batch
                .iter()
                .filter_map(|edit| Some((&edit.path, edit.content.as_ref()?)))
            {
                let is_checked_out = self.checked_out_entries.contains_key(path);
                let trees = [
                    &self.merged_entries,
                    if is_checked_out {
                        &self.checked_out_entries
                    } else {
                        &old_entries
                    },
                ];
                let mut objects = Vec::from_iter(
                    trees
                        .into_iter()
                        .filter_map(|tree| get_object(tree.get(path)?).cloned()),
                );
                if !is_checked_out && saved.as_text().is_some() {
                    objects.extend(restored_objects.remove(path));
                    objects.extend(recent_objects.remove(path).unwrap_or_default());
                }
                let mut seen = HashSet::new();
                for object in objects
                    .into_iter()
                    .filter(|object| seen.insert(object.clone()))
                    .take(MAX_SOURCE_COUNT)
                {
                    entries.push(TreeEntry {
                        path: path.clone(),
                        mode: Some(saved.mode),
                        object,
                    });
                    saved_contents.push(saved);
                }
            }
            let contents = entries
                .iter()
                .zip(saved_contents)
                .zip(self.repository.read_files(&entries)?);
            let mut ranked = Vec::from_iter(contents.filter(|((entry, saved), content)| {
                content.as_ref().is_some_and(|content| {
                    self.checked_out_entries.contains_key(&entry.path)
                        || !is_unrelated(content, saved)
                })
            }));
            ranked.sort_by_cached_key(|((entry, saved), content)| {
                (&entry.path, measure_distance(content.as_ref(), saved))
            });
            ranked.dedup_by_key(|((entry, _), _)| &entry.path);
            sources.extend(
                ranked
                    .into_iter()
                    // The file may have been touched, or edited and reverted, after git wrote it.
                    .filter(|((entry, saved), content)| {
                        (content.as_ref() != Some(saved) && !may_be_stale_save(entry))
                            || self.repository.is_indexed_since(&entry.path, self.old)
                    })
                    .map(|((entry, _), content)| FileChange {
                        path: entry.path.clone(),
                        content,
                    }),
            );
        }
        Ok(sources)
    }

    /// Lists the files whose new commit has the result of a three-way merge, as after `git revert -n`.
    /// It then adds and removes the same lines as the change between two of git's other contents.
    fn list_committed_merges(
        &self,
        changes: &[(&FileChange, Option<String>)],
        commands: &RunningCommands,
    ) -> Result<HashSet<String>> {
        if commands.has_commit_without_merge() {
            return Ok(HashSet::new());
        }
        let has_merge = commands.has_uncommitted_merge();
        // A packed object has no time that tells a merge from an edit.
        let mut is_packed_merge = has_merge;
        if (changes.iter().filter_map(|(_, object)| object.as_ref()))
            .any(|object| self.repository.read_storage_time(object).is_none())
        {
            for commit in &self.new_commits {
                is_packed_merge = is_packed_merge || self.repository.has_replay_message(commit)?;
            }
        }
        let committed = BTreeMap::from_iter(changes.iter().filter_map(|(change, object)| {
            let (path, object) = (change.path.as_str(), object.as_ref()?);
            (self.committed_entries.get(path).and_then(get_object) == Some(object)
                && !(self.repository.is_stored_after_write(object, path))
                    .unwrap_or(!is_packed_merge)
                && !commands.has_file_argument(path))
            .then_some((path, object))
        }));
        let paths = Vec::from_iter(committed.keys().copied());
        let mut merged_paths = HashSet::new();
        for (path, objects) in self.list_recent_objects(&paths, &[])? {
            // Each pair is the old and the new object of one commit.
            let object = committed[path.as_str()];
            let Some(pair) = objects.chunks_exact(2).find(|pair| pair[1] == *object) else {
                continue;
            };
            // A revert of the last change gives the content that preceded it.
            if has_merge && objects.iter().filter(|other| *other == object).count() > 1 {
                merged_paths.insert(path);
                continue;
            }
            let mut seen = HashSet::new();
            let objects = (pair.iter().chain(&objects)).filter(|object| seen.insert(*object));
            let entries =
                Vec::from_iter(objects.take(MAX_MERGE_SIDE_COUNT).map(|object| TreeEntry {
                    path: path.clone(),
                    mode: Some(FileMode::Regular),
                    object: object.clone(),
                }));
            let contents = self.repository.read_files(&entries)?.into_iter();
            let sums = Vec::from_iter(contents.map(|content| Some(sum_line_hashes(&content?))));
            if let [Some(old), Some(new), others @ ..] = &sums[..]
                && old != new
                && others
                    .iter()
                    .flatten()
                    .any(|base| others.contains(&Some(base.wrapping_add(*new).wrapping_sub(*old))))
            {
                merged_paths.insert(path);
            }
        }
        Ok(merged_paths)
    }

    /// Lists the newly committed removals that a merge explains: the new commits revert all of the
    /// commit that added the file, or repeat all of a commit of another branch that removes it.
    fn list_merged_removals(
        &self,
        changes: &[(&FileChange, Option<String>)],
        commands: &RunningCommands,
    ) -> Result<Vec<String>> {
        let removals = changes.iter().filter(|(change, object)| {
            object.is_none()
                && (self.committed_entries.get(&change.path))
                    .is_some_and(|entry| entry.mode.is_none())
                && !commands.has_file_argument(&change.path)
        });
        let paths = BTreeSet::from_iter(removals.map(|(change, _)| change.path.as_str()));
        if paths.is_empty()
            || commands.has_commit_without_merge()
            || paths.iter().any(|path| commands.has_removal(path))
        {
            return Ok(Vec::new());
        }
        let mut merged_paths = Vec::new();
        for commit in &self.new_commits {
            merged_paths.extend(self.repository.list_replayed_removals(
                commit,
                &self.new_commits,
                &paths,
                self.old,
            )?);
        }
        Ok(merged_paths)
    }

    /// Searches the recent commits and the stashes. For content that was just committed, it searches
    /// only other branches, which is where a squash merge takes content from.
    fn list_known_objects(
        &self,
        changes: &[(&FileChange, Option<String>)],
    ) -> Result<HashMap<String, Vec<String>>> {
        let written = changes.iter().filter(|(change, object)| {
            object.is_some() && self.repository.has_run_since_write(&change.path)
        });
        let (mut committed_paths, mut other_paths) = (Vec::new(), Vec::new());
        for (FileChange { path, .. }, object) in written {
            match self.committed_entries.get(path).and_then(get_object) == object.as_ref() {
                true => committed_paths.push(path.as_str()),
                false => other_paths.push(path.as_str()),
            }
        }

        let mut objects = self.list_recent_objects(&other_paths, &[])?;
        objects.extend(self.list_unmerged_objects(&committed_paths)?);
        Ok(objects)
    }

    /// Lists the objects of `paths` in the recent commits that `head` does not contain.
    fn list_unmerged_objects(&self, paths: &[&str]) -> Result<HashMap<String, Vec<String>>> {
        (self.repository).list_recent_objects(&["--not", self.head], &[], paths)
    }

    fn list_recent_objects(
        &self,
        paths: &[&str],
        excluded_commits: &[String],
    ) -> Result<HashMap<String, Vec<String>>> {
        let stashes = Vec::from_iter(self.old.stashes.iter().map(String::as_str));
        self.repository
            .list_recent_objects(&stashes, excluded_commits, paths)
    }

    fn compute_object(&self, change: &FileChange) -> Option<String> {
        Some(compute_object_id(
            &change.content.as_ref()?.bytes,
            self.head.len(),
        ))
    }
}

fn get_object(entry: &TreeEntry) -> Option<&String> {
    entry.mode.map(|_| &entry.object)
}

/// Two changes that add and remove the same lines change this sum by the same amount.
fn sum_line_hashes(content: &FileContent) -> u64 {
    let lines = content.bytes.split_inclusive(|byte| *byte == b'\n');
    lines.fold(0, |sum, line| {
        let mut hasher = DefaultHasher::new();
        line.hash(&mut hasher);
        sum.wrapping_add(hasher.finish())
    })
}
