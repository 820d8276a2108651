//! The state of a repository at a scan. Two snapshots tell what git has done between them.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::submodules::{MODULES_FILE_NAME, Submodule, is_in_submodule};
use super::{PathBlobs, Repository, compute_fingerprint};
use crate::clock::{convert_to_ms, get_time_ms};
use crate::error::Result;
use crate::platform::may_have_writer;

/// Releases up to 0.3.1 stored no format, which reads as 0.
const FORMAT_VERSION: u32 = 1;

/// Files in the git directory of which at least one changes when git writes to the working tree.
const ACTIVITY_FILES: [&str; 4] = ["HEAD", "index", "logs/HEAD", "reftable/tables.list"];

/// A checkout writes the files, then the index, and moves `HEAD` within about this time.
const HEAD_UPDATE_DELAY: Duration = Duration::from_millis(500);
/// An older lock that no process has open belongs to a crashed command, or to one that waits for an editor.
const MAX_LOCK_AGE: Duration = Duration::from_secs(30);
/// A command that has changed files renames the complete `index.lock` within this time.
const INDEX_COMMIT_DELAY: Duration = Duration::from_secs(2);
/// File timestamps lag the system clock by up to one timer tick.
const TIMESTAMP_LAG: Duration = Duration::from_millis(20);

/// How many listed stashes a snapshot has, and how many dropped ones it keeps from the previous one.
const MAX_STASH_COUNT: usize = 20;

/// The name in [`GitSnapshot::branch`] while `HEAD` is detached.
pub const DETACHED_HEAD: &str = "HEAD";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GitSnapshot {
    format: u32,
    fingerprint: u64,
    /// When a scan first saw this state, or when the git command that was running then had started.
    time_ms: u64,
    pub head: Option<String>,
    /// `None` if it is unknown.
    pub branch: Option<String>,
    /// Newest first.
    pub stashes: Vec<String>,
    /// The latest stashes that git no longer lists, newest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    dropped_stashes: Vec<String>,
    pub(super) reflog_position: Vec<String>,
    /// `AUTO_MERGE`: what the last merge, rebase step, cherry-pick or `git stash apply` wrote,
    /// with its conflict markers.
    merge_tree: Option<String>,
    /// Whether `MERGE_HEAD` exists.
    pub(super) is_merging: bool,
    /// When git wrote its index. An entry with a later change time is from a later index.
    pub(super) index_time: Option<SystemTime>,
    /// Where the index differs from `head`. It can be large, so only a newly read snapshot has it.
    #[serde(skip)]
    pub staged_blobs: Option<PathBlobs>,
    /// `None` if they are unknown.
    submodules: Option<Vec<SubmoduleSnapshot>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SubmoduleSnapshot {
    submodule: Submodule,
    /// The default if the submodule is not open.
    snapshot: GitSnapshot,
    staged_blobs: PathBlobs,
}

/// The outermost repository or an open submodule, at the previous scan and at this one.
pub struct RepositoryChange<'a> {
    pub repository: Repository,
    pub old: &'a GitSnapshot,
    pub new: &'a GitSnapshot,
}

impl RepositoryChange<'_> {
    /// Converts a path of the outermost repository. Returns `None` unless this repository has it itself.
    pub fn select_path<'p>(&self, path: &'p str, outermost: &GitSnapshot) -> Option<&'p str> {
        let mut paths = outermost.list_submodules().map(|submodule| &submodule.path);
        let innermost = paths.rfind(|directory| is_in_submodule(path, [*directory]));
        (innermost.map_or("", String::as_str) == self.repository.submodule_path)
            .then(|| self.repository.strip_prefix(path))?
    }
}

impl GitSnapshot {
    /// The state of a checkout of `commit` that no scan has seen.
    pub fn from_commit(commit: Option<&str>) -> Self {
        Self {
            head: commit.map(str::to_owned),
            ..Self::default()
        }
    }

    pub(crate) fn list_submodules(&self) -> impl DoubleEndedIterator<Item = &Submodule> {
        self.submodules
            .iter()
            .flatten()
            .map(|known| &known.submodule)
    }

    fn find_submodule(&self, path: &str) -> Option<&SubmoduleSnapshot> {
        (self.submodules.iter().flatten()).find(|known| known.submodule.path == path)
    }

    /// Returns the tree of the last merge, if that is known to have followed `previous`.
    pub(crate) fn get_new_merge_tree(&self, previous: &Self) -> Option<&str> {
        let is_new = previous.format == FORMAT_VERSION && self.merge_tree != previous.merge_tree;
        self.merge_tree.as_deref().filter(|_| is_new)
    }

    /// Lists the stashes that are known to have followed `previous`, newest first.
    pub(crate) fn list_new_stashes(&self, previous: &Self) -> &[String] {
        // Dropping a stash can uncover an older one at the end of the list.
        let is_new =
            |stash: &&String| previous.branch.is_some() && !previous.stashes.contains(stash);
        &self.stashes[..self.stashes.iter().take_while(is_new).count()]
    }

    /// As [`Self::list_new_stashes`], followed by those that have also been dropped since `previous`.
    pub(crate) fn list_created_stashes(&self, previous: &Self) -> Vec<&String> {
        let dropped_stashes = self.dropped_stashes.iter().filter(|stash| {
            !previous.stashes.contains(stash) && !previous.dropped_stashes.contains(stash)
        });
        Vec::from_iter(
            self.list_new_stashes(previous)
                .iter()
                .chain(dropped_stashes),
        )
    }
}

impl Repository {
    fn get_activity_fingerprint<'a>(
        &self,
        submodules: impl IntoIterator<Item = &'a Submodule>,
    ) -> u64 {
        self.combine_fingerprints(submodules, |repository| {
            compute_fingerprint(ACTIVITY_FILES.map(|name| repository.git_directory.join(name)))
        })
    }

    /// Starts no process.
    pub(crate) fn matches_snapshot(&self, snapshot: &GitSnapshot) -> bool {
        snapshot.format == FORMAT_VERSION
            && (snapshot.submodules.is_some() || !self.has_file(MODULES_FILE_NAME))
            && self.get_activity_fingerprint(snapshot.list_submodules()) == snapshot.fingerprint
    }

    /// Lists this repository, and then each open submodule whose state at `old` is known.
    pub(crate) fn list_repository_changes<'a>(
        &self,
        [old, new]: [&'a GitSnapshot; 2],
    ) -> Vec<RepositoryChange<'a>> {
        static NOT_CHECKED_OUT: LazyLock<GitSnapshot> = LazyLock::new(GitSnapshot::default);
        let submodules = new.submodules.iter().flatten().filter_map(|current| {
            old.submodules.as_ref()?;
            let previous = old.find_submodule(&current.submodule.path);
            Some(RepositoryChange {
                repository: current.submodule.open(self)?,
                old: previous.map_or(&*NOT_CHECKED_OUT, |previous| &previous.snapshot),
                new: &current.snapshot,
            })
        });
        let repository = self.clone();
        Vec::from_iter(
            [RepositoryChange {
                repository,
                old,
                new,
            }]
            .into_iter()
            .chain(submodules),
        )
    }

    fn refresh_submodule(
        &self,
        submodule: Submodule,
        known: &GitSnapshot,
    ) -> Result<SubmoduleSnapshot> {
        let (mut snapshot, mut staged_blobs) = Default::default();
        if let Some(repository) = submodule.open(self) {
            if let Some(known) = known.find_submodule(&submodule.path) {
                (snapshot, staged_blobs) = (known.snapshot.clone(), known.staged_blobs.clone());
            }
            snapshot = repository.refresh_snapshot(&snapshot)?;
            if let Some(blobs) = snapshot.staged_blobs.take() {
                let blobs = blobs.into_iter();
                staged_blobs = blobs
                    .map(|(path, blob)| (repository.add_prefix(&path), blob))
                    .collect();
            }
        }
        Ok(SubmoduleSnapshot {
            submodule,
            snapshot,
            staged_blobs,
        })
    }

    /// Runs git only if the repository has changed since `known`.
    pub(crate) fn refresh_snapshot(&self, known: &GitSnapshot) -> Result<GitSnapshot> {
        let time_ms = get_time_ms();
        if self.matches_snapshot(known) {
            return Ok(known.clone());
        }
        let time_ms = time_ms.min(self.find_write_start_ms(0).unwrap_or(time_ms));
        if known.format < FORMAT_VERSION {
            self.remove_time_markers();
        }
        let submodules = self.list_submodules()?;
        let fingerprint = self.get_activity_fingerprint(&submodules);
        let submodules =
            (submodules.into_iter()).map(|submodule| self.refresh_submodule(submodule, known));
        let submodules = submodules.collect::<Result<Vec<_>>>()?;
        let [head, merge_tree, merge_head, stash] = self.resolve_objects([
            "HEAD^{commit}",
            "AUTO_MERGE^{tree}",
            "MERGE_HEAD",
            "refs/stash",
        ])?;
        let stashes = match stash {
            Some(_) => self.query(&[
                "stash",
                "list",
                &format!("-n{MAX_STASH_COUNT}"),
                "--no-show-signature",
                "--format=%H",
            ])?,
            None => None,
        };
        let stashes = Vec::from_iter(stashes.unwrap_or_default().lines().map(str::to_owned));
        let mut staged_blobs = self.list_staged_blobs(head.as_deref())?;
        staged_blobs.extend(
            submodules
                .iter()
                .flat_map(|inner| inner.staged_blobs.clone()),
        );
        Ok(GitSnapshot {
            format: FORMAT_VERSION,
            fingerprint,
            time_ms,
            branch: Some(self.get_branch()?),
            dropped_stashes: self.list_dropped_stashes(known, &stashes)?,
            stashes,
            reflog_position: match head {
                Some(_) => self.read_reflog_position()?,
                None => Vec::new(),
            },
            merge_tree,
            is_merging: merge_head.is_some(),
            index_time: get_modification_time(&self.git_directory.join("index")),
            staged_blobs: Some(staged_blobs),
            submodules: Some(submodules),
            head,
        })
    }

    /// Lists the stashes that `known` has, or that have followed it, apart from `listed_stashes`.
    fn list_dropped_stashes(
        &self,
        known: &GitSnapshot,
        listed_stashes: &[String],
    ) -> Result<Vec<String>> {
        if known.branch.is_none() {
            return Ok(Vec::new());
        }
        let since = UNIX_EPOCH + Duration::from_millis(known.time_ms).saturating_sub(TIMESTAMP_LAG);
        let earlier_stashes = known.dropped_stashes.iter().take(MAX_STASH_COUNT);
        let earlier_stashes = Vec::from_iter(known.stashes.iter().chain(earlier_stashes).cloned());
        let mut stashes = self.list_created_stashes(since)?;
        stashes.retain(|stash| !earlier_stashes.contains(stash));
        stashes.extend(earlier_stashes);
        stashes.retain(|stash| !listed_stashes.contains(stash));
        Ok(stashes)
    }

    /// Returns the ID of each of `revisions` that exists.
    fn resolve_objects<const N: usize>(&self, revisions: [&str; N]) -> Result<[Option<String>; N]> {
        let input = revisions.join("\n") + "\n";
        let output = self.run(
            &["cat-file", "--batch-check=%(objectname)"],
            input.as_bytes(),
        )?;
        let output = String::from_utf8_lossy(&output);
        let mut lines = output.lines();
        // The line of an absent object is "REVISION missing".
        Ok(revisions.map(|_| (lines.next().filter(|line| !line.contains(' '))).map(str::to_owned)))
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

    fn is_newer_than(&self, name: &str, age: Duration) -> bool {
        get_modification_time(&self.git_directory.join(name))
            .is_some_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed < age))
    }

    pub(crate) fn is_index_locked(&self) -> bool {
        self.is_newer_than("index.lock", MAX_LOCK_AGE) || self.find_write_start_ms(0).is_some()
    }

    /// If a git command that has yet to commit its index may have changed a file at `change_time_ms`,
    /// returns when it took `index.lock`. Git keeps that open while it changes files, however long that
    /// takes. It fills and closes it after the last one, and before `git commit` starts hooks or an editor.
    fn find_write_start_ms(&self, change_time_ms: u64) -> Option<u64> {
        let path = self.git_directory.join("index.lock");
        let lock = path.metadata().ok()?;
        let (is_empty, write_time) = (lock.len() == 0, lock.modified().ok()?);
        let is_running = (is_empty || convert_to_ms(write_time) >= change_time_ms)
            && (self.is_newer_than("index.lock", INDEX_COMMIT_DELAY) || may_have_writer(&path));
        let start_time = (lock.created().ok()).or(is_empty.then_some(write_time));
        is_running.then(|| start_time.map_or(0, convert_to_ms))
    }

    /// As [`Self::find_write_start_ms`], for this repository and the submodules of `snapshot`.
    pub(crate) fn find_running_write(
        &self,
        snapshot: &GitSnapshot,
        change_time_ms: u64,
    ) -> Option<u64> {
        let submodules = (snapshot.list_submodules()).filter_map(|submodule| submodule.open(self));
        submodules
            .filter_map(|inner| inner.find_write_start_ms(change_time_ms))
            .chain(self.find_write_start_ms(change_time_ms))
            .min()
    }

    /// Returns whether a git command may be in the middle of writing the working tree.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_index_locked()
            || self.is_newer_than("HEAD.lock", MAX_LOCK_AGE)
            || self.is_newer_than("index", HEAD_UPDATE_DELAY)
            // The scan reports an error.
            || self.open_submodules().is_ok_and(|inner| inner.iter().any(Self::is_busy))
    }

    /// Git replaces a file instead of writing into it, so it has not written one that is older than
    /// `snapshot`. Returns `true` if the file system does not record creation times.
    pub(crate) fn is_created_since(&self, path: &str, snapshot: &GitSnapshot) -> bool {
        let metadata = self.root.join(path).symlink_metadata();
        (metadata.and_then(|metadata| metadata.created()).ok()).is_none_or(|time| {
            time + TIMESTAMP_LAG >= UNIX_EPOCH + Duration::from_millis(snapshot.time_ms)
        })
    }

    /// Returns whether a git command may have taken or released a lock at a time that `is_recent`. One that fails
    /// leaves no other trace of the files that it has removed.
    pub(crate) fn has_run_recently(&self, is_recent: impl FnOnce(SystemTime) -> bool) -> bool {
        get_modification_time(&self.git_directory).is_none_or(is_recent)
            || self.git_directory.join("index.lock").exists()
    }

    /// Git holds `index.lock` while it writes files, and releasing it modifies the git directory.
    pub(crate) fn has_run_since_write(&self, path: &str) -> bool {
        get_modification_time(&self.root.join(path)) <= get_modification_time(&self.git_directory)
            || self.is_index_locked()
    }
}

fn get_modification_time(path: &Path) -> Option<SystemTime> {
    path.symlink_metadata().ok()?.modified().ok()
}
