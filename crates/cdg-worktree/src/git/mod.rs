//! Reads and writes a git repository through the user's own `git` program, which supports every
//! repository format and configuration that the user has. No command here uses the network.

mod baseline;
mod conversion;
mod export;
mod failed_checkouts;
mod history;
mod index_entries;
mod labels;
mod lfs;
mod merged_blobs;
mod migration;
mod objects;
mod scratch;
mod settings;
mod snapshot;
mod submodules;
mod unmerged_lines;
mod unreachable;

use std::fs;
use std::io::Write;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;

use parking_lot::Mutex;

pub(crate) use baseline::{
    BaselineFile, CommittedFiles, GitBaseline, GitBlob, PathBlobs, UnscannedCommits,
    UnstagedRemovals,
};
pub(crate) use conversion::{Conversion, ConversionReport};
pub(crate) use export::CommitBuilder;
pub(crate) use history::{Movement, MovementKind};
pub(crate) use labels::{DiskFile, GitLabels};
pub(crate) use objects::{TreeEntry, compute_object_id};
pub(crate) use settings::Settings;
pub(crate) use snapshot::{DETACHED_HEAD, GitSnapshot, RepositoryChange};
pub(crate) use submodules::is_in_submodule;
pub(crate) use unmerged_lines::UnmergedLines;

use crate::disk::handle::Metadata;
use crate::error::{Error, IoContext, Result};

pub const ATTRIBUTES_FILE_NAME: &str = ".gitattributes";

#[derive(Clone, Default)]
pub struct Repository {
    root: PathBuf,
    git_directory: PathBuf,
    /// `root` is not a checkout of this repository, but follows its rules.
    is_borrowed: bool,
    /// Replaces the repository's index.
    index_path: Option<PathBuf>,
    /// Receives new objects instead of the repository.
    object_directory: Option<PathBuf>,
    /// `KEY=VALUE` items that override git's configuration.
    overrides: Vec<String>,
    /// Relative to the root of the outermost repository, for which it is empty.
    submodule_path: String,
    /// The last result of [`Self::list_submodules`], after the fingerprint of its sources.
    submodule_cache: Arc<Mutex<(u64, Vec<submodules::Submodule>)>>,
}

impl Repository {
    /// Returns the repository whose top-level directory is exactly `root`. Starts no process.
    pub fn open(root: &Path) -> Option<Self> {
        let mut git_directory = root.join(".git");
        if !fs::metadata(&git_directory).ok()?.is_dir() {
            // In a linked worktree or a submodule, `.git` is a file that names the directory.
            let text = fs::read_to_string(&git_directory).ok()?;
            git_directory = root.join(text.strip_prefix("gitdir:")?.trim());
        } else if matches!(git_directory.join("HEAD").try_exists(), Ok(false)) {
            // Git skips it too. A sandbox may create an empty one as a mount point.
            return None;
        }
        Some(Self {
            root: root.to_owned(),
            git_directory,
            ..Self::default()
        })
    }

    pub(crate) fn has_file(&self, path: &str) -> bool {
        self.root.join(path).symlink_metadata().is_ok()
    }

    /// Applies the repository in `git_directory` to the files in `root`.
    pub(crate) fn borrow(git_directory: &Path, root: &Path) -> Self {
        Self {
            root: root.to_owned(),
            git_directory: git_directory.to_owned(),
            is_borrowed: true,
            ..Self::default()
        }
    }

    pub(crate) fn is_borrowed(&self) -> bool {
        self.is_borrowed
    }

    pub(crate) fn get_git_directory(&self) -> &Path {
        &self.git_directory
    }

    /// Returns the path of `info/exclude`, which linked worktrees share.
    pub(crate) fn get_exclude_path(&self) -> PathBuf {
        self.get_common_directory().join("info/exclude")
    }

    /// Returns the path of `info/attributes`, which linked worktrees share.
    fn get_attributes_path(&self) -> PathBuf {
        self.get_common_directory().join("info/attributes")
    }

    pub(crate) fn get_common_directory(&self) -> PathBuf {
        get_common_directory(&self.git_directory)
    }

    /// Returns whether both are worktrees of one repository.
    pub(crate) fn shares_objects_with(&self, other: &Repository) -> bool {
        let [own, other] =
            [self, other].map(|repository| repository.get_common_directory().canonicalize().ok());
        own.is_some() && own == other
    }

    /// Returns the commit that `revision` names, or `None` if there is none, as for an unborn `HEAD`.
    pub fn resolve_commit(&self, revision: &str) -> Result<Option<String>> {
        let revision = format!("{revision}^{{commit}}");
        self.query(&[
            "rev-parse",
            "--quiet",
            "--verify",
            "--end-of-options",
            &revision,
        ])
    }

    /// Runs a command that prints one line, or exits with status 1 if there is no answer.
    fn query(&self, arguments: &[&str]) -> Result<Option<String>> {
        let output = self.capture_output(arguments, b"")?;
        if output.status.code() == Some(1) {
            return Ok(None);
        }
        let line = check_status(arguments, output)?;
        Ok(Some(String::from_utf8_lossy(&line).trim().to_owned()))
    }

    fn run(&self, arguments: &[&str], input: &[u8]) -> Result<Vec<u8>> {
        check_status(arguments, self.capture_output(arguments, input)?)
    }

    fn capture_output(&self, arguments: &[&str], input: &[u8]) -> Result<Output> {
        let child = self.create_command(arguments).spawn();
        wait_for_output(child.add_context("run", "git")?, input)
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("git");
        command.args(self.overrides.iter().flat_map(|setting| ["-c", setting]));
        // A filter inherits the environment, and may wait for the answers of its own git commands.
        if self.index_path.is_none() {
            command.env("GIT_FLUSH", "0");
        }
        for (name, path) in [
            ("GIT_DIR", self.is_borrowed.then_some(&self.git_directory)),
            ("GIT_WORK_TREE", self.is_borrowed.then_some(&self.root)),
            ("GIT_INDEX_FILE", self.index_path.as_ref()),
            ("GIT_OBJECT_DIRECTORY", self.object_directory.as_ref()),
        ] {
            match path {
                Some(path) => command.env(name, path),
                None => command.env_remove(name),
            };
        }
        command
            .arg("-C")
            .arg(&self.root)
            .args(arguments)
            .env("GIT_LITERAL_PATHSPECS", "1")
            .env("GIT_NO_LAZY_FETCH", "1")
            .env("GIT_OPTIONAL_LOCKS", "0")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }
}

fn wait_for_output(mut child: Child, input: &[u8]) -> Result<Output> {
    let stdin = child.stdin.take().filter(|_| !input.is_empty());
    std::thread::scope(|scope| {
        if let Some(mut stdin) = stdin {
            // The write fails only if git exits early, which its status reports.
            scope.spawn(move || stdin.write_all(input).ok());
        }
        child.wait_with_output().add_context("run", "git")
    })
}

/// Returns the directory that all worktrees of a repository share.
pub(crate) fn get_common_directory(git_directory: &Path) -> PathBuf {
    let common = fs::read_to_string(git_directory.join("commondir")).unwrap_or_default();
    git_directory.join(common.trim())
}

/// Returns a value that changes when one of the files is written, created or removed.
fn compute_fingerprint(paths: impl IntoIterator<Item = PathBuf>) -> u64 {
    let found = paths
        .into_iter()
        .filter_map(|path| Metadata::read(&path).ok());
    found.fold(1, |sum, metadata| {
        sum.rotate_left(1) ^ metadata.get_fingerprint().0
    })
}

/// Builds the input of a command that is run with `-z`.
fn join_fields<'a>(fields: impl IntoIterator<Item = &'a str>) -> Vec<u8> {
    String::from_iter(fields.into_iter().flat_map(|field| [field, "\0"])).into_bytes()
}

fn check_status(arguments: &[&str], output: Output) -> Result<Vec<u8>> {
    if output.status.success() {
        return Ok(output.stdout);
    }
    let stderr = String::from_utf8_lossy(&output.stderr);
    Err(create_error(
        arguments[0],
        format!("{} ({})", stderr.trim(), output.status),
    ))
}

fn create_error(subcommand: &str, message: impl Into<String>) -> Error {
    Error::Git {
        subcommand: subcommand.to_owned(),
        message: message.into(),
    }
}

/// Splits the output of a command that was run with `-z`. A field that is not UTF-8 is `None`.
fn split_fields(output: &[u8]) -> Vec<Option<&str>> {
    let fields = output.split_inclusive(|byte| *byte == 0);
    fields
        .map(|field| std::str::from_utf8(&field[..field.len() - 1]).ok())
        .collect()
}

fn quote_path(path: &str) -> String {
    let escaped = path
        .replace('\\', "\\\\")
        .replace('"', "\\\"")
        .replace('\n', "\\n");
    format!("\"{escaped}\"")
}
