//! What git has done since the last scan: the movements of `HEAD`, and the content that it could
//! have written.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cdg_delta::BlobId;
use serde::{Deserialize, Serialize};

use super::index_links::get_change_time;
use super::objects::MAX_PATH_ARGUMENT_COUNT;
use super::{
    PathBlobs, Repository, TreeEntry, compute_fingerprint, compute_object_id, split_fields,
};
use crate::clock::get_time_ms;
use crate::digest::compute_digest;
use crate::error::Result;

/// Files in the git directory of which at least one changes when git writes to the working tree.
const ACTIVITY_FILES: [&str; 4] = ["HEAD", "index", "logs/HEAD", "reftable/tables.list"];

/// A checkout writes the files, then the index, and moves `HEAD` within about this time.
const HEAD_UPDATE_DELAY: Duration = Duration::from_millis(500);
/// An older `index.lock` belongs to a crashed command, or to one that waits for an editor.
const MAX_LOCK_AGE: Duration = Duration::from_secs(30);
/// A command that has changed files renames the complete `index.lock` within this time.
const INDEX_COMMIT_DELAY: Duration = Duration::from_secs(2);
/// File timestamps lag the system clock by up to one timer tick.
pub(super) const TIMESTAMP_LAG: Duration = Duration::from_millis(20);

const MAX_REFLOG_ENTRIES_OPTION: &str = "-n200";
const MAX_RECENT_COMMITS_OPTION: &str = "-n300";
/// Reflog entries have no ID and can repeat, so a position is the digests of this many.
const REFLOG_POSITION_LENGTH: usize = 8;

/// How the reflog entries of the commands that write files begin.
const CHECKOUT_ACTIONS: [&str; 9] = [
    "am",
    "checkout",
    "cherry-pick",
    "clone",
    "merge",
    "pull",
    "rebase",
    "reset",
    "revert",
];

/// How the reflog entry of `git branch -m` begins. The old name follows.
const RENAME_PREFIX: &str = "Branch: renamed refs/heads/";

/// The name in [`GitState::branch`] while `HEAD` is detached.
pub const DETACHED_HEAD: &str = "HEAD";

/// The repository at the time of a scan.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GitState {
    fingerprint: u64,
    /// When a scan first saw this state.
    time_ms: u64,
    pub head: Option<String>,
    /// `None` if it is unknown.
    pub branch: Option<String>,
    pub stashes: Vec<String>,
    reflog_position: Vec<String>,
    /// That of git's index, if it has a hard link.
    pub(super) index_inode: Option<u64>,
    /// Where the index differs from `head`. It can be large, so only a newly read state has it.
    #[serde(skip)]
    pub staged_blobs: Option<PathBlobs>,
}

impl GitState {
    /// Returns when a scan first saw this state, if one has.
    pub(super) fn get_time(&self) -> Option<SystemTime> {
        (self.time_ms > 0).then(|| UNIX_EPOCH + Duration::from_millis(self.time_ms))
    }

    /// The state of a checkout of `commit` that no scan has seen.
    pub fn from_commit(commit: Option<&str>) -> Self {
        Self {
            head: commit.map(str::to_owned),
            ..Self::default()
        }
    }
}

/// Consecutive movements of `HEAD` of one kind.
#[derive(Debug, PartialEq)]
pub struct Movement {
    pub from: Option<String>,
    pub to: String,
    /// `false` for commits, `true` for checkouts, pulls, merges, rebases and resets.
    pub writes_files: bool,
    /// `false` if only a missing or unknown reflog entry, or the commit of a merge, implies `writes_files`.
    pub is_logged_checkout: bool,
    /// Whether one of the movements is the reset of a stash.
    pub has_stash_reset: bool,
    /// Whether all movements are resets, which the reflog does not tell from those that write no file.
    pub has_only_resets: bool,
    /// The commits that the movements created, oldest first.
    pub new_commits: Vec<String>,
}

impl Repository {
    fn get_activity_fingerprint(&self) -> u64 {
        compute_fingerprint(ACTIVITY_FILES.map(|name| self.git_directory.join(name)))
    }

    /// Starts no process.
    pub(crate) fn is_in_state(&self, state: &GitState) -> bool {
        self.get_activity_fingerprint() == state.fingerprint
    }

    /// Runs git only if the repository has changed since `known`.
    pub(crate) fn refresh_state(&self, known: &GitState) -> Result<GitState> {
        let time_ms = get_time_ms();
        if self.is_in_state(known) {
            return Ok(known.clone());
        }
        // A new link changes the fingerprint.
        let index_inode = self.link_index(known.index_inode);
        let fingerprint = self.get_activity_fingerprint();
        let head = self.resolve_commit("HEAD")?;
        let reflog = if head.is_some() {
            self.read_reflog(&format!("-n{REFLOG_POSITION_LENGTH}"))?
        } else {
            String::new()
        };
        let stashes = self
            .query(&["stash", "list", "-n20", "--format=%H"])?
            .unwrap_or_default();
        Ok(GitState {
            fingerprint,
            time_ms,
            staged_blobs: Some(self.list_staged_blobs(head.as_deref())?),
            head,
            branch: Some(self.get_branch()?),
            stashes: stashes.lines().map(str::to_owned).collect(),
            reflog_position: reflog.lines().map(compute_digest).collect(),
            index_inode,
        })
    }

    /// A rebase detaches `HEAD`, but stays on its branch.
    pub fn get_branch(&self) -> Result<String> {
        let read_rebased_branch =
            |name| std::fs::read_to_string(self.git_directory.join(name)).ok();
        let reference = self
            .query(&["symbolic-ref", "--quiet", "HEAD"])?
            .or_else(|| {
                ["rebase-merge/head-name", "rebase-apply/head-name"]
                    .into_iter()
                    .find_map(read_rebased_branch)
            });
        let name = reference
            .as_deref()
            .and_then(|reference| reference.trim().strip_prefix("refs/heads/"));
        Ok(name.unwrap_or(DETACHED_HEAD).to_owned())
    }

    /// Lists the names that `branch` had before `git branch -m`, newest first, unless a branch has them now.
    pub(crate) fn list_former_names(&self, branch: &str) -> Result<Vec<String>> {
        let (reference, mut names) = (format!("refs/heads/{branch}"), Vec::new());
        if self.resolve_commit(&reference)?.is_none() {
            return Ok(names);
        }
        let reflog = self.query(&[
            "log",
            "-g",
            MAX_REFLOG_ENTRIES_OPTION,
            "--no-show-signature",
            "--format=%gs",
            &reference,
            "--",
        ])?;
        let subjects = reflog.iter().flat_map(|reflog| reflog.lines());
        for name in
            subjects.filter_map(|subject| subject.strip_prefix(RENAME_PREFIX)?.split(' ').next())
        {
            if self
                .resolve_commit(&format!("refs/heads/{name}"))?
                .is_none()
            {
                names.push(name.to_owned());
            }
        }
        Ok(names)
    }

    fn read_reflog(&self, count_option: &str) -> Result<String> {
        let arguments = [
            "log",
            "-g",
            count_option,
            "--no-show-signature",
            "--date=unix",
            "--format=%H %gs %gd",
            "HEAD",
            "--",
        ];
        Ok(self.query(&arguments)?.unwrap_or_default())
    }

    fn is_newer_than(&self, name: &str, age: Duration) -> bool {
        get_modification_time(&self.git_directory.join(name))
            .is_some_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed < age))
    }

    pub(crate) fn is_index_locked(&self) -> bool {
        self.is_newer_than("index.lock", MAX_LOCK_AGE)
    }

    /// Returns whether a running git command may have made a removal at `removal_time_ms`. Git fills
    /// `index.lock` after its last change of a file, and before `git commit` starts hooks or an editor.
    pub(crate) fn may_be_removing_files(&self, removal_time_ms: u64) -> bool {
        let read_index_time = || {
            let lock = self.git_directory.join("index.lock").metadata().ok()?;
            lock.modified().ok().filter(|_| lock.len() > 0)
        };
        self.is_index_locked()
            && read_index_time().is_none_or(|time| {
                time >= UNIX_EPOCH + Duration::from_millis(removal_time_ms)
                    && self.is_newer_than("index.lock", INDEX_COMMIT_DELAY)
            })
    }

    /// Returns whether a git command may be in the middle of writing the working tree.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_index_locked()
            || self.is_newer_than("HEAD.lock", MAX_LOCK_AGE)
            || self.is_newer_than("index", HEAD_UPDATE_DELAY)
    }

    /// Git replaces a file instead of writing into it, so it has not written one that is older than `state`.
    pub(crate) fn is_created_since(&self, path: &str, state: &GitState) -> bool {
        self.is_created_after(path, state.time_ms)
    }

    /// Returns `true` if the file system does not record creation times.
    pub(crate) fn is_created_after(&self, path: &str, time_ms: u64) -> bool {
        let creation_time = self
            .root
            .join(path)
            .symlink_metadata()
            .and_then(|metadata| metadata.created());
        creation_time
            .ok()
            .is_none_or(|time| time + TIMESTAMP_LAG >= UNIX_EPOCH + Duration::from_millis(time_ms))
    }

    /// Returns `false` if the file system does not record creation times.
    pub(crate) fn is_created_before(&self, path: &str, time_ms: u64) -> bool {
        let time = self
            .root
            .join(path)
            .symlink_metadata()
            .and_then(|file| file.created());
        time.is_ok_and(|time| time < UNIX_EPOCH + Duration::from_millis(time_ms + 1))
    }

    /// Returns whether the inode of `path` has changed after its last write, as by a rename.
    pub(crate) fn may_be_renamed(&self, path: &str) -> bool {
        self.root.join(path).symlink_metadata().is_ok_and(|file| {
            (file.modified()).is_ok_and(|time| time + TIMESTAMP_LAG < get_change_time(&file))
        })
    }

    /// Git holds `index.lock` while it writes files, and releasing it modifies the git directory.
    pub(crate) fn has_run_since_write(&self, path: &str) -> bool {
        get_modification_time(&self.root.join(path)) <= get_modification_time(&self.git_directory)
            || self.is_index_locked()
    }

    /// Returns whether git's index has the metadata of a write to `path` that followed `state`.
    pub(crate) fn is_indexed_since(&self, path: &str, state: &GitState) -> bool {
        (self.select_indexed_paths(&[path].into(), state)).is_ok_and(|paths| !paths.is_empty())
    }

    /// Lists the entries that git's index had at `paths` in `state`, if they are known.
    fn list_old_index_entries(
        &self,
        paths: &BTreeSet<&str>,
        state: &GitState,
    ) -> Option<Vec<TreeEntry>> {
        match self.is_in_state(state) {
            true => self.list_index_entries(paths).ok(),
            false => self.list_linked_entries(state.index_inode?, paths),
        }
    }

    /// Selects those of `paths` that git's index is known to have lacked in `state`. It omits those with
    /// an empty entry now, as after `git add -N`, to which git can restore a file.
    pub(crate) fn select_untracked_paths<'p>(
        &self,
        mut paths: BTreeSet<&'p str>,
        state: &GitState,
    ) -> Result<BTreeSet<&'p str>> {
        let Some(old_entries) = self.list_old_index_entries(&paths, state) else {
            return Ok(BTreeSet::new());
        };
        let mut entries = self.list_index_entries(&paths)?;
        entries.retain(|entry| entry.object == compute_object_id(b"", entry.object.len()));
        for entry in entries.into_iter().chain(old_entries) {
            paths.remove(entry.path.as_str());
        }
        Ok(paths)
    }

    /// Selects those of `paths` for which [`Self::is_indexed_since`] holds.
    pub(crate) fn select_indexed_paths<'p>(
        &self,
        paths: &BTreeSet<&'p str>,
        state: &GitState,
    ) -> Result<BTreeSet<&'p str>> {
        let mut times = self.read_indexed_times(paths)?;
        times.retain(|_, time_ms| state.time_ms > 0 && *time_ms >= state.time_ms);
        Ok(times.into_keys().collect())
    }

    /// Selects those of `paths` that no command which updates git's index has written since `state`: the
    /// first such command followed the last write, or the file's entry is older or has its recorded content.
    pub(crate) fn select_unwritten_paths(
        &self,
        mut paths: BTreeSet<&str>,
        state: &GitState,
        recorded_blobs: &BTreeMap<String, BlobId>,
    ) -> Result<BTreeSet<String>> {
        let mut unwritten_paths = BTreeSet::new();
        for TreeEntry { path, object, .. } in self.list_index_entries(&paths)? {
            // The first command may itself have written the file, from an older object.
            if (state.index_inode)
                .is_some_and(|inode| self.is_index_replaced_after_write(inode, &path))
                && (self.compare_storage_time(&object, &path)).is_some_and(|order| order.is_ge())
            {
                paths.remove(path.as_str());
                unwritten_paths.insert(path);
            }
        }
        let mut times = self.read_indexed_times(&paths)?;
        let older = times
            .extract_if(|_, time_ms| *time_ms + (TIMESTAMP_LAG.as_millis() as u64) < state.time_ms);
        unwritten_paths.extend(older.map(|(path, _)| path.to_owned()));
        let entries = self.list_index_entries(&times.into_keys().collect())?;
        for (content, entry) in self.read_files(&entries)?.into_iter().zip(entries) {
            if content.is_some_and(|content| {
                recorded_blobs.get(&entry.path) == Some(&BlobId::compute(&content.bytes))
            }) {
                unwritten_paths.insert(entry.path);
            }
        }
        Ok(unwritten_paths)
    }

    /// Reads the change time in milliseconds that git's index has for each of `paths`. An entry that
    /// was reset has none.
    fn read_indexed_times<'p>(&self, paths: &BTreeSet<&'p str>) -> Result<HashMap<&'p str, u64>> {
        if paths.is_empty() {
            return Ok(HashMap::new());
        }
        let mut arguments = vec!["ls-files", "--debug", "-z", "--"];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let output = self.run(&arguments, b"")?;
        let output = String::from_utf8_lossy(&output);
        // Each entry is "PATH\0  ctime: SECONDS:NANOSECONDS\n", and further lines.
        let parse_entry = |(previous, lines): (&str, &str)| {
            let path = paths.get(previous.rsplit('\n').next()?)?;
            let (seconds, nanoseconds) = lines
                .strip_prefix("  ctime: ")?
                .lines()
                .next()?
                .split_once(':')?;
            let time_ms =
                seconds.parse::<u64>().ok()? * 1000 + nanoseconds.parse::<u64>().ok()? / 1_000_000;
            (time_ms > 0).then_some((*path, time_ms))
        };
        let fields = output.split('\0');
        Ok(fields
            .clone()
            .zip(fields.skip(1))
            .filter_map(parse_entry)
            .collect())
    }

    /// Lists the object that git's index had for each of `paths` in `state`. If that index is gone, it
    /// lists the current objects that were not first stored since.
    pub(crate) fn list_staged_objects(
        &self,
        paths: &BTreeSet<&str>,
        state: &GitState,
    ) -> Result<BTreeMap<String, String>> {
        let entries = match self.list_old_index_entries(paths, state) {
            Some(entries) => entries,
            None => {
                let mut entries = self.list_index_entries(paths)?;
                entries.retain(|entry| self.read_storage_time(&entry.object) < state.get_time());
                entries
            }
        };
        Ok(entries
            .into_iter()
            .map(|entry| (entry.path, entry.object))
            .collect())
    }

    /// Lists those of [`Self::list_staged_objects`] that git's index still has, with the metadata of a
    /// write that followed `state`, as after `git restore`.
    pub(crate) fn list_restored_objects(
        &self,
        paths: &BTreeSet<&str>,
        state: &GitState,
    ) -> Result<BTreeMap<String, String>> {
        let paths = self.select_indexed_paths(paths, state)?;
        let old_objects = self.list_staged_objects(&paths, state)?;
        let mut entries = self.list_index_entries(&paths)?;
        entries.retain(|entry| old_objects.get(&entry.path) == Some(&entry.object));
        Ok(entries
            .into_iter()
            .map(|entry| (entry.path, entry.object))
            .collect())
    }

    pub(crate) fn has_object(&self, object: &str) -> bool {
        self.run(&["cat-file", "-e", object], b"").is_ok()
    }

    /// Returns the object that git's index has for `path`.
    pub(crate) fn find_indexed_object(&self, path: &str) -> Option<String> {
        self.query(&["rev-parse", "--quiet", "--verify", &format!(":0:{path}")])
            .ok()?
    }

    /// Returns whether `object` was a loose object, as staged content is, before `path` was written.
    pub(crate) fn had_loose_object(&self, object: &str, path: &str) -> bool {
        let object_time = self.read_last_storage_time(object);
        object_time.is_some() && object_time < get_modification_time(&self.root.join(path))
    }

    /// Lists the movements of `HEAD` between two states, oldest first.
    pub(crate) fn list_movements(&self, old: &GitState, new: &GitState) -> Result<Vec<Movement>> {
        match &new.head {
            Some(head)
                if (&old.head, &old.reflog_position) != (&new.head, &new.reflog_position) =>
            {
                Ok(parse_movements(
                    &self.read_reflog(MAX_REFLOG_ENTRIES_OPTION)?,
                    old,
                    head,
                ))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Lists the objects that each of `paths` has, before or after a change, in the latest commits
    /// of all references and of `revisions`, other than `excluded_commits`, newest first.
    pub(crate) fn list_recent_objects(
        &self,
        revisions: &[&str],
        excluded_commits: &[String],
        paths: &[&str],
    ) -> Result<HashMap<String, Vec<String>>> {
        let mut objects = HashMap::<_, Vec<_>>::new();
        if paths.is_empty() {
            return Ok(objects);
        }
        let commits = self.list_recent_commits(&[&["--all"], revisions].concat())?;
        let is_included = |line: &&[u8]| {
            !excluded_commits
                .iter()
                .any(|commit| line.starts_with(commit.as_bytes()))
        };
        let commits = Vec::from_iter(
            commits
                .split_inclusive(|byte| *byte == b'\n')
                .filter(is_included),
        )
        .concat();
        let mut arguments = vec![
            "diff-tree",
            "--stdin",
            "-r",
            "-m",
            "-z",
            "--root",
            "--no-renames",
            "--no-commit-id",
            "--",
        ];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let selected_paths: HashSet<_> = paths.iter().collect();
        let output = self.diff_each_commit(&arguments, &commits)?;
        for fields in split_fields(&output).chunks_exact(2) {
            if let [Some(description), Some(path)] = fields
                && selected_paths.contains(path)
            {
                let sides = description.split(' ').skip(2).take(2);
                objects
                    .entry((*path).to_owned())
                    .or_default()
                    .extend(sides.map(str::to_owned));
            }
        }
        Ok(objects)
    }

    /// Lists the latest commits of `revisions`, one on each line.
    pub(super) fn list_recent_commits(&self, revisions: &[&str]) -> Result<Vec<u8>> {
        let arguments = ["rev-list", "--ignore-missing", MAX_RECENT_COMMITS_OPTION];
        self.run(&[&arguments, revisions, &["--"]].concat(), b"")
    }

    /// Runs `git diff-tree --stdin` with `arguments` on those of `commits` whose trees are present.
    pub(super) fn diff_each_commit(&self, arguments: &[&str], commits: &[u8]) -> Result<Vec<u8>> {
        match self.run(arguments, commits) {
            // Git stops at the first tree that it has not fetched, and has written no file from it.
            Err(_) if self.is_partial_clone()? => {
                let commits = self.select_fetched_commits(commits)?;
                Ok(self.capture_output(arguments, &commits)?.stdout)
            }
            result => result,
        }
    }

    pub(super) fn is_partial_clone(&self) -> Result<bool> {
        let pattern = r"^(extensions\.partialclone|remote\..*\.promisor)$";
        Ok(self.query(&["config", "--get-regexp", pattern])?.is_some())
    }

    /// Returns input for `git diff-tree --stdin` that compares each of `commits` whose tree is
    /// present with the next such commit. `commits` has one on each line.
    fn select_fetched_commits(&self, commits: &[u8]) -> Result<Vec<u8>> {
        let arguments = [
            "log",
            "--stdin",
            "--no-walk=unsorted",
            "--no-show-signature",
            "--format=%T %H",
        ];
        let trees = self.run(&arguments, commits)?;
        let output = self.run(&["cat-file", "--batch-check=%(objecttype) %(rest)"], &trees)?;
        let output = String::from_utf8_lossy(&output);
        let fetched = Vec::from_iter(output.lines().filter_map(|line| line.strip_prefix("tree ")));
        Ok(String::from_iter(fetched.windows(2).map(|pair| pair.join(" ") + "\n")).into_bytes())
    }

    /// Returns the tree, with its conflict markers, that the last merge, rebase step, cherry-pick
    /// or `git stash apply` wrote.
    pub(crate) fn get_merge_tree(&self) -> Result<Option<String>> {
        self.query(&["rev-parse", "--quiet", "--verify", "AUTO_MERGE^{tree}"])
    }

    /// Returns whether the merge of [`Self::get_merge_tree`] is known to have followed `state`.
    pub(crate) fn has_merged_since(&self, state: &GitState) -> bool {
        let time = get_modification_time(&self.git_directory.join("AUTO_MERGE"));
        state.time_ms > 0 && time >= Some(UNIX_EPOCH + Duration::from_millis(state.time_ms))
    }

    pub(crate) fn list_parents(&self, commit: &str) -> Result<Vec<String>> {
        let output = self.query(&["rev-parse", &format!("{commit}^@")])?;
        Ok(output
            .iter()
            .flat_map(|text| text.lines())
            .map(str::to_owned)
            .collect())
    }

    pub(crate) fn is_unmerged(&self, path: &str) -> Result<bool> {
        Ok(!self
            .run(&["ls-files", "--unmerged", "--", path], b"")?
            .is_empty())
    }

    /// Lists the entries of `to` that differ from `from`, removals included.
    pub(crate) fn diff_commits(&self, from: Option<&str>, to: &str) -> Result<Vec<TreeEntry>> {
        let Some(from) = from else {
            return self.list_tree(to, &[]);
        };
        let Ok(output) = self.run(&["diff-tree", "-r", "-z", "--no-renames", from, to], b"") else {
            // `from` has been garbage collected.
            return self.list_tree(to, &[]);
        };
        Ok(split_fields(&output)
            .chunks_exact(2)
            .filter_map(TreeEntry::parse_change)
            .collect())
    }
}

fn get_modification_time(path: &Path) -> Option<SystemTime> {
    path.symlink_metadata().ok()?.modified().ok()
}

/// `reflog` has one "COMMIT SUBJECT" line for each movement, newest first.
fn parse_movements(reflog: &str, old: &GitState, new_head: &str) -> Vec<Movement> {
    let old_head = old.head.as_deref();
    let digests = Vec::from_iter(reflog.lines().map(compute_digest));
    let mut entries = Vec::from_iter(reflog.lines().filter_map(|line| line.split_once(' ')));
    let start_index = (0..digests.len())
        .find(|index| {
            !old.reflog_position.is_empty()
                && digests[*index..]
                    .iter()
                    .take(REFLOG_POSITION_LENGTH)
                    .eq(&old.reflog_position)
        })
        .or_else(|| {
            entries
                .iter()
                .position(|(commit, _)| Some(*commit) == old_head)
        });
    match start_index {
        Some(index)
            if entries
                .first()
                .is_some_and(|(commit, _)| *commit == new_head) =>
        {
            entries.truncate(index)
        }
        None if old_head.is_none() && !entries.is_empty() => {}
        _ => entries = vec![(new_head, "")],
    }
    entries.retain(|(_, subject)| !subject.starts_with(RENAME_PREFIX));
    let (mut movements, mut previous) = (Vec::<Movement>::new(), old_head);
    for (commit, subject) in entries.into_iter().rev() {
        let writes_files = !["commit:", "commit (amend)", "commit (initial)"]
            .iter()
            .any(|prefix| subject.starts_with(prefix));
        match movements.last_mut() {
            Some(last) if last.writes_files == writes_files => commit.clone_into(&mut last.to),
            _ => movements.push(Movement {
                from: previous.map(str::to_owned),
                to: commit.to_owned(),
                writes_files,
                is_logged_checkout: false,
                has_stash_reset: false,
                has_only_resets: true,
                new_commits: Vec::new(),
            }),
        }
        if let Some(last) = movements.last_mut() {
            let command = subject.split([' ', ':']).next().unwrap_or_default();
            last.is_logged_checkout |= CHECKOUT_ACTIONS.contains(&command);
            last.has_only_resets &= command == "reset";
            last.has_stash_reset |= subject.starts_with("reset: moving to HEAD ");
        }
        let (action, description) = subject.split_once(": ").unwrap_or(("checkout", ""));
        let is_known = [
            "checkout", "reset", "clone", "(start)", "(finish)", "(abort)",
        ]
        .iter()
        .any(|name| action.ends_with(name));
        if let Some(last) = movements
            .last_mut()
            .filter(|_| !is_known && !description.starts_with("Fast-forward"))
        {
            last.new_commits.push(commit.to_owned());
        }
        previous = Some(commit);
    }
    movements
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_movement(from: &str, to: &str, writes_files: bool, new_commits: &[&str]) -> Movement {
        Movement {
            from: Some(from.to_owned()),
            to: to.to_owned(),
            writes_files,
            is_logged_checkout: writes_files,
            has_stash_reset: false,
            has_only_resets: false,
            new_commits: new_commits.iter().map(ToString::to_string).collect(),
        }
    }

    #[test]
    fn joins_adjacent_movements_of_one_kind() {
        let reflog =
            "e rebase (finish)\nd rebase (start)\nc commit: fix\nb pull: Fast-forward\na clone\n";
        let old = GitState::from_commit(Some("a"));
        let expected = [
            create_movement("a", "b", true, &[]),
            create_movement("b", "c", false, &["c"]),
            create_movement("c", "e", true, &[]),
        ];
        assert_eq!(parse_movements(reflog, &old, "e"), expected);
        assert_eq!(
            parse_movements("", &old, "e"),
            [Movement {
                is_logged_checkout: false,
                ..create_movement("a", "e", true, &[])
            }]
        );
    }

    #[test]
    fn finds_a_reset_that_repeats_the_previous_entry() {
        let old = GitState {
            reflog_position: ["a reset", "a clone"].map(compute_digest).into(),
            ..GitState::from_commit(Some("a"))
        };
        assert_eq!(parse_movements("a reset\na clone", &old, "a"), []);
        assert_eq!(
            parse_movements("a reset\na reset\na clone", &old, "a"),
            [Movement {
                has_only_resets: true,
                ..create_movement("a", "a", true, &[])
            }]
        );
    }
}
