//! Writes a commit without touching the index or the working tree. `git fast-import` builds its tree,
//! and `git commit-tree` gives it the configured author, committer and signature.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::process::{Child, ChildStdin};

use bytes::Bytes;

use super::scratch::create_private_directory;
use super::{Repository, check_status, create_error, join_fields, quote_path, split_fields};
use crate::disk::content::{FileContent, encode_mode};
use crate::disk::list_ancestors;
use crate::error::{IoContext, Result};

// With `--done`, git discards a stream that ends early.
const ARGUMENTS: [&str; 3] = ["fast-import", "--quiet", "--done"];

/// The branch of the commit that carries the tree. It is reset before git would save it.
const SCRATCH_REFERENCE: &str = "refs/cdg/export";

pub struct CommitBuilder {
    repository: Repository,
    reference: String,
    /// The commit that `reference` must still have, or `None` if it must not exist.
    tip: Option<String>,
    parent: Option<String>,
    process: Child,
    input: BufWriter<ChildStdin>,
    /// The first failed write. It means that git has exited, and `finish` reports why.
    write_result: io::Result<()>,
}

impl CommitBuilder {
    /// Starts a commit on `branch`, which is at `tip`. Its tree is initially that of `parent`.
    pub fn start(
        repository: &Repository,
        branch: &str,
        tip: Option<&str>,
        parent: Option<&str>,
    ) -> Result<Self> {
        let reference = format!("refs/heads/{branch}");
        if repository
            .query(&["check-ref-format", &reference])?
            .is_none()
        {
            let message = format!("{branch:?} is not a valid branch name");
            return Err(create_error("check-ref-format", message));
        }
        let worktrees = repository.query(&["worktree", "list", "--porcelain"])?;
        let mut lines = worktrees.iter().flat_map(|output| output.lines());
        if lines.any(|line| line.strip_prefix("branch ") == Some(&reference)) {
            let message = format!("branch {branch:?} is checked out; use `git commit` instead");
            return Err(create_error(ARGUMENTS[0], message));
        }
        if repository.is_rebasing(&reference)? {
            let message =
                format!("branch {branch:?} is being rebased; finish or abort the rebase first");
            return Err(create_error(ARGUMENTS[0], message));
        }
        let committer = repository
            .query(&["var", "GIT_COMMITTER_IDENT"])?
            .unwrap_or_default();
        let mut repository = repository.clone();
        // Otherwise a rename that changes only the case would keep the old name. The message is UTF-8.
        let overrides = ["core.ignoreCase=false", "i18n.commitEncoding=UTF-8"];
        repository.overrides.extend(overrides.map(str::to_owned));
        let mut process = repository
            .create_command(&ARGUMENTS)
            .spawn()
            .add_context("run", "git")?;
        let mut builder = Self {
            input: BufWriter::new(process.stdin.take().expect("stdin is piped")),
            process,
            repository,
            reference,
            tip: tip.map(str::to_owned),
            parent: parent.map(str::to_owned),
            write_result: Ok(()),
        };
        builder.write_line(format!(
            "commit {SCRATCH_REFERENCE}\nmark :1\ncommitter {committer}"
        ));
        builder.write_data(b"");
        if let Some(parent) = parent {
            builder.write_line(format!("from {parent}"));
        }
        Ok(builder)
    }

    pub fn add_file(&mut self, path: &str, content: &FileContent) {
        self.write_line(format!(
            "M {:o} inline {}",
            encode_mode(content.mode),
            quote_path(path)
        ));
        self.write_data(&content.bytes);
    }

    pub fn remove_file(&mut self, path: &str) {
        self.write_line(format!("D {}", quote_path(path)));
    }

    /// Updates the branch and returns the new commit.
    pub fn finish(mut self, message: &str) -> Result<String> {
        self.write_line(format!("\nget-mark :1\nreset {SCRATCH_REFERENCE}\n\ndone"));
        let write_result = self.write_result.and_then(|()| self.input.flush());
        drop(self.input);
        let output = self.process.wait_with_output().add_context("run", "git")?;
        let commit = check_status(&ARGUMENTS, output)?;
        write_result.add_context("write to", "git")?;
        let (repository, carrier) = (self.repository, String::from_utf8_lossy(&commit));
        let tree = format!("{}^{{tree}}", carrier.trim());
        let commit = repository.commit_tree(&tree, self.parent.as_deref(), message)?;
        let tip = self.tip.unwrap_or_default();
        repository.run(
            &[
                "update-ref",
                "-m",
                "cdg export",
                &self.reference,
                &commit,
                &tip,
            ],
            b"",
        )?;
        Ok(commit)
    }

    fn write_data(&mut self, bytes: &[u8]) {
        self.write_line(format!("data {}", bytes.len()));
        self.write_line(bytes);
    }

    fn write_line(&mut self, line: impl AsRef<[u8]>) {
        if self.write_result.is_ok() {
            let result = self.input.write_all(line.as_ref());
            self.write_result = result.and_then(|()| self.input.write_all(b"\n"));
        }
    }
}

impl Repository {
    /// Unlike `git commit`, `git commit-tree` does not read `commit.gpgSign`.
    fn commit_tree(&self, tree: &str, parent: Option<&str>, message: &str) -> Result<String> {
        let mut arguments = vec!["commit-tree", tree];
        arguments.extend(parent.into_iter().flat_map(|parent| ["-p", parent]));
        let is_signed = self.query(&["config", "--type=bool", "commit.gpgSign"])?;
        arguments.extend((is_signed.as_deref() == Some("true")).then_some("--gpg-sign"));
        // Git refuses a NUL in a message.
        let output = self.run(&arguments, message.replace('\0', "\u{fffd}").as_bytes())?;
        Ok(String::from_utf8_lossy(&output).trim().to_owned())
    }

    /// Returns whether a worktree is rebasing the branch `reference`, which an abort would reset.
    fn is_rebasing(&self, reference: &str) -> Result<bool> {
        let common_directory = self.get_common_directory();
        let parent = common_directory.join("worktrees");
        let names = crate::state_files::list_names(&parent)?.into_iter();
        for directory in names
            .map(|name| parent.join(name))
            .chain([common_directory])
        {
            for path in ["rebase-merge/head-name", "rebase-apply/head-name"]
                .map(|name| directory.join(name))
            {
                match std::fs::read(&path) {
                    Ok(name) if name.trim_ascii_end() == reference.as_bytes() => return Ok(true),
                    Err(error)
                        if !matches!(
                            error.kind(),
                            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
                        ) =>
                    {
                        return Err(error).add_context("read", path);
                    }
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    /// Merges the changes from `base` to `first` and to `second`. Returns `None` if they conflict.
    pub(crate) fn merge_contents(
        &self,
        base: &[u8],
        first: &[u8],
        second: &[u8],
    ) -> Result<Option<Bytes>> {
        let directory = create_private_directory()
            .add_context("create a directory in", std::env::temp_dir())?;
        let mut paths = Vec::new();
        for (index, bytes) in [first, base, second].into_iter().enumerate() {
            let path = directory.path().join(index.to_string());
            std::fs::write(&path, bytes).add_context("write", &path)?;
            paths.push(path.display().to_string());
        }
        let output = self.capture_output(
            &["merge-file", "--stdout", &paths[0], &paths[1], &paths[2]],
            b"",
        )?;
        Ok(output.status.success().then(|| output.stdout.into()))
    }

    /// Returns the `git rev-list` arguments for the history of `tip` without that of `excluded_commits`.
    pub(crate) fn format_range<'a>(
        &self,
        tip: &str,
        excluded_commits: impl Iterator<Item = &'a String>,
    ) -> Result<Vec<String>> {
        let mut range = vec![tip.to_owned()];
        for commit in excluded_commits {
            range.extend(
                self.query_merge_base(commit, tip)?
                    .map(|base| format!("^{base}")),
            );
        }
        Ok(range)
    }

    /// Lists the commit of `HEAD`, and then those of its latest reflog entries.
    pub(crate) fn list_recent_heads(&self) -> Result<Vec<String>> {
        let mut commits = Vec::from_iter(self.resolve_commit("HEAD")?);
        if !commits.is_empty() {
            let output = self.query(&["rev-list", "--walk-reflogs", "-n100", "HEAD", "--"])?;
            commits.extend(output.unwrap_or_default().lines().map(str::to_owned));
        }
        Ok(commits)
    }

    /// Lists those of `paths` that `git add` refuses without `--force`, each with the file and the pattern
    /// of its rule. With `includes_tracked`, the index is not read.
    pub(crate) fn list_ignore_matches(
        &self,
        paths: &BTreeSet<String>,
        includes_tracked: bool,
    ) -> Result<Vec<[String; 3]>> {
        // Git fails on a path below a symlink or in a submodule. The prefix disables pathspec magic.
        let is_boundary = |directory| {
            let directory = self.root.join(directory);
            directory.is_symlink() || directory.join(".git").exists()
        };
        let paths = (paths.iter()).filter(|path| !list_ancestors(path).skip(1).any(is_boundary));
        let paths = Vec::from_iter(paths.map(|path| format!("./{path}")));
        let arguments = [
            "--no-literal-pathspecs",
            "check-ignore",
            "--verbose",
            if includes_tracked {
                "--no-index"
            } else {
                "--index"
            },
            "--stdin",
            "-z",
        ];
        let output =
            self.capture_output(&arguments, &join_fields(paths.iter().map(String::as_str)))?;
        if output.status.code() == Some(1) {
            return Ok(Vec::new());
        }
        let output = check_status(&arguments[1..], output)?;
        let fields = split_fields(&output);
        let matches = fields
            .as_chunks()
            .0
            .iter()
            .filter_map(|&[source, _, pattern, path]| {
                let pattern = pattern.filter(|pattern| !pattern.starts_with('!'))?;
                Some([path?.strip_prefix("./")?, source?, pattern].map(str::to_owned))
            });
        Ok(matches.collect())
    }

    /// Lists the paths that differ between two commits.
    pub(crate) fn list_changed_paths(&self, from: &str, to: &str) -> Result<BTreeSet<String>> {
        self.list_paths(&[
            "diff-tree",
            "-r",
            "-z",
            "--name-only",
            "--no-renames",
            from,
            to,
        ])
    }

    /// Maps the old path of each file that git detects as renamed between two commits to its new path.
    pub(crate) fn map_renames(&self, from: &str, to: &str) -> Result<BTreeMap<String, String>> {
        let options = [
            "diff-tree",
            "-r",
            "-z",
            "--name-status",
            "-M",
            "--diff-filter=R",
        ];
        let output = self.run(&[&options[..], &[from, to]].concat(), b"")?;
        let output = String::from_utf8_lossy(&output);
        let fields = Vec::from_iter(output.split_terminator('\0'));
        let renames = fields.chunks_exact(3);
        Ok(renames
            .map(|fields| (fields[1].to_owned(), fields[2].to_owned()))
            .collect())
    }

    /// Lists the files, symlinks and submodules of `commit`.
    pub(crate) fn list_tree_paths(&self, commit: &str) -> Result<BTreeSet<String>> {
        self.list_paths(&["ls-tree", "-r", "-z", "--name-only", commit])
    }

    /// A path that is not UTF-8 gets replacement characters.
    fn list_paths(&self, arguments: &[&str]) -> Result<BTreeSet<String>> {
        let output = self.run(arguments, b"")?;
        let output = String::from_utf8_lossy(&output);
        Ok(output.split_terminator('\0').map(str::to_owned).collect())
    }

    /// Another replica supplies `name`, so it must not be taken for a revision expression.
    pub(crate) fn resolve_recorded_commit(&self, name: &str) -> Result<Option<String>> {
        match name.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            true => self.resolve_commit(name),
            false => Ok(None),
        }
    }

    /// Lists `tip` and its ancestors, without `base` and its ancestors, oldest first.
    pub(crate) fn list_commits(&self, base: Option<&str>, tip: &str) -> Result<Vec<String>> {
        let range = base.map_or(tip.to_owned(), |base| format!("{base}..{tip}"));
        let arguments = [
            "rev-list",
            "--topo-order",
            "--reverse",
            "--end-of-options",
            &range,
            "--",
        ];
        let output = self.query(&arguments)?.unwrap_or_default();
        Ok(output.lines().map(str::to_owned).collect())
    }

    /// Lists the latest commits of `range` that change `path`, newest first.
    pub(crate) fn list_path_commits(&self, range: &[String], path: &str) -> Result<Vec<String>> {
        let mut arguments = vec!["rev-list", "--topo-order", "-n100"];
        arguments.extend(range.iter().map(String::as_str).chain(["--", path]));
        let output = self.query(&arguments)?.unwrap_or_default();
        Ok(output.lines().map(str::to_owned).collect())
    }

    /// Lists `(commit, value)` for the trailer `key` in `commit` and its latest ancestors, newest first.
    pub(crate) fn list_trailers(&self, commit: &str, key: &str) -> Result<Vec<(String, String)>> {
        let format = format!("--format=%H %(trailers:key={key},valueonly,unfold,separator=%x20)");
        let output = self
            .query(&[
                "log",
                "-n1000",
                "--no-show-signature",
                &format,
                commit,
                "--",
            ])?
            .unwrap_or_default();
        Ok(output
            .lines()
            .filter_map(|line| line.split_once(' '))
            .flat_map(|(commit, values)| {
                values
                    .split_whitespace()
                    .map(|value| (commit.to_owned(), value.to_owned()))
            })
            .collect())
    }

    /// Returns `None` if a commit is unknown or the two have no common ancestor.
    pub(crate) fn find_merge_base(&self, first: &str, second: &str) -> Option<String> {
        self.query_merge_base(first, second).ok()?
    }

    /// Returns `None` if the two commits have no common ancestor.
    pub(crate) fn query_merge_base(&self, first: &str, second: &str) -> Result<Option<String>> {
        self.query(&["merge-base", "--end-of-options", first, second])
    }

    /// A commit is its own ancestor.
    pub(crate) fn is_ancestor(&self, ancestor: &str, commit: &str) -> Result<bool> {
        let arguments = [
            "merge-base",
            "--is-ancestor",
            "--end-of-options",
            ancestor,
            commit,
        ];
        Ok(self.query(&arguments)?.is_some())
    }
}
