//! The contents to which a git command can return a file: those of `HEAD` and of git's index.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::FileMode;
use serde::{Deserialize, Serialize};

use super::{Repository, TreeEntry, split_fields};
use crate::disk::content::{FileContent, decode_mode, encode_mode};
use crate::error::Result;

/// The files that a scan has found removed, and that git's index still has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnstagedRemovals {
    /// `HEAD` at that scan.
    pub head: String,
    pub paths: BTreeSet<String>,
}

/// Bounds the memory of [`CommittedFiles`].
const MAX_LATER_PATH_COUNT: usize = 1000;

/// A file in a git tree or in git's index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GitBlob {
    /// In git's encoding.
    mode: u32,
    pub object: String,
}

impl GitBlob {
    pub fn new(mode: FileMode, object: String) -> Self {
        let mode = encode_mode(mode);
        Self { mode, object }
    }

    /// Returns `None` for a removal or a submodule.
    pub fn from_entry(entry: &TreeEntry) -> Option<Self> {
        Some(Self::new(entry.mode?, entry.object.clone()))
    }

    pub fn create_entry(&self, path: &str) -> TreeEntry {
        TreeEntry {
            path: path.to_owned(),
            mode: decode_mode(self.mode),
            object: self.object.clone(),
        }
    }
}

/// By path. `None` stands for an absent file.
pub type PathBlobs = BTreeMap<String, Option<GitBlob>>;

/// `HEAD` and git's index before a scan's changes. The later ones may hold those changes themselves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GitBaseline {
    /// Whether the new files may end a removal that a watcher has published unasked, as in
    /// `make clean; make`. Git has then changed neither its index nor `HEAD` since the previous scan.
    #[serde(default)]
    pub may_be_rebuild: bool,
    /// `None` on a branch without commits.
    pub commit: Option<String>,
    /// The changed paths at which the index differed from `commit`.
    pub staged_blobs: PathBlobs,
    /// The changed files that have kept their inode. Git never writes into a file.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unreplaced_paths: BTreeSet<String>,
    /// `None` unless git has run since the previous scan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unstaged_removals: Option<UnstagedRemovals>,
    /// `None` unless `git commit` has run since the previous scan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unscanned_commits: Option<UnscannedCommits>,
    /// The same for each submodule, by its path. Their paths are relative to it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub submodule_commits: BTreeMap<String, UnscannedCommits>,
}

/// The commits that a scan has found together with changed files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnscannedCommits {
    /// The new commits and `HEAD`.
    pub commits: Vec<String>,
    /// The changed files that git can have written, and that have no label.
    pub paths: BTreeSet<String>,
}

/// A content is `None` if git lacks the path, or no longer has the object.
#[derive(Default)]
pub struct BaselineFile {
    pub committed: Option<FileContent>,
    pub staged: Option<FileContent>,
}

/// The files of one commit that were last read.
#[derive(Default)]
pub struct CommittedFiles {
    commit: Option<String>,
    paths: BTreeSet<String>,
    files: BTreeMap<String, Option<FileContent>>,
}

impl Repository {
    /// Lists the paths at which git's index differs from `head`, apart from unmerged ones.
    pub(super) fn list_staged_blobs(&self, head: Option<&str>) -> Result<PathBlobs> {
        let empty_tree = match head {
            Some(_) => None,
            None => self.query(&["hash-object", "-t", "tree", "--stdin"])?,
        };
        let base = head.or(empty_tree.as_deref()).unwrap_or("HEAD");
        let options = [
            "diff-index",
            "--cached",
            "-z",
            "--no-renames",
            "--diff-filter=u",
        ];
        let output = self.run(&[&options[..], &[base, "--"]].concat(), b"")?;
        let fields = split_fields(&output);
        let entries = fields.chunks_exact(2).filter_map(TreeEntry::parse_change);
        Ok(entries
            .map(|entry| (entry.path.clone(), GitBlob::from_entry(&entry)))
            .collect())
    }

    /// Reads each of `paths`, which must be among the changes that `baseline` precedes. If `cache` lacks one,
    /// it also gets those that `list_later_paths` returns, so that many scans share one read.
    pub fn read_baseline_files(
        &self,
        baseline: &GitBaseline,
        paths: &BTreeSet<String>,
        cache: &mut CommittedFiles,
        list_later_paths: impl FnOnce() -> Result<Vec<String>>,
    ) -> Result<BTreeMap<String, BaselineFile>> {
        if cache.commit != baseline.commit || !paths.is_subset(&cache.paths) {
            let later_paths = list_later_paths()?.into_iter().take(MAX_LATER_PATH_COUNT);
            let paths = BTreeSet::from_iter(paths.iter().cloned().chain(later_paths));
            let files = match &baseline.commit {
                // The commit may have been garbage collected.
                Some(commit) if self.resolve_commit(commit)?.is_some() => {
                    self.read_paths(commit, &paths)?
                }
                _ => BTreeMap::new(),
            };
            let commit = baseline.commit.clone();
            *cache = CommittedFiles {
                commit,
                paths,
                files,
            };
        }
        let entries = Vec::from_iter(paths.iter().filter_map(|path| {
            Some(
                baseline
                    .staged_blobs
                    .get(path)?
                    .as_ref()?
                    .create_entry(path),
            )
        }));
        let contents = self.read_files(&entries)?;
        let mut staged_files =
            BTreeMap::from_iter(entries.iter().map(|entry| &entry.path).zip(contents));
        let files = paths.iter().map(|path| {
            let committed = cache.files.get(path).cloned().flatten();
            let staged = match baseline.staged_blobs.contains_key(path) {
                true => staged_files.remove(path).flatten(),
                false => committed.clone(),
            };
            (path.clone(), BaselineFile { committed, staged })
        });
        Ok(files.collect())
    }
}
