//! Reads and writes a git repository through the user's own `git` program, which supports every
//! repository format and configuration that the user has. No command here uses the network.

mod export;
mod history;
mod objects;

use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

pub(crate) use export::CommitBuilder;
pub(crate) use history::abbreviate_commit;
pub(crate) use objects::TreeEntry;

use crate::error::{Error, IoContext, Result};

#[derive(Clone)]
pub struct Repository {
    root: PathBuf,
    git_directory: PathBuf,
}

impl Repository {
    /// Returns the repository whose top-level directory is exactly `root`. Starts no process.
    pub fn open(root: &Path) -> Option<Self> {
        let mut git_directory = root.join(".git");
        if !fs::metadata(&git_directory).ok()?.is_dir() {
            // In a linked worktree or a submodule, `.git` is a file that names the directory.
            let text = fs::read_to_string(&git_directory).ok()?;
            git_directory = root.join(text.strip_prefix("gitdir:")?.trim());
        }
        Some(Self {
            root: root.to_owned(),
            git_directory,
        })
    }

    pub(crate) fn get_git_directory(&self) -> &Path {
        &self.git_directory
    }

    /// Returns the path of `info/exclude`, which linked worktrees share.
    pub(crate) fn get_exclude_path(&self) -> PathBuf {
        self.get_common_directory().join("info/exclude")
    }

    fn get_common_directory(&self) -> PathBuf {
        let common = fs::read_to_string(self.git_directory.join("commondir")).unwrap_or_default();
        self.git_directory.join(common.trim())
    }

    /// Returns whether both are worktrees of one repository.
    pub(crate) fn shares_objects_with(&self, other: &Repository) -> bool {
        let [own, other] =
            [self, other].map(|repository| repository.get_common_directory().canonicalize().ok());
        own.is_some() && own == other
    }

    /// Lists the ignore files outside the tree, lowest priority first.
    pub(crate) fn list_exclude_files(&self, default_file: Option<PathBuf>) -> Vec<PathBuf> {
        let output = self
            .run(&["config", "--path", "core.excludesFile"], b"")
            .ok();
        let configured = output.map(|path| OsString::from_vec(path.trim_ascii().to_vec()));
        let user_file = configured.map(|path| self.root.join(path)).or(default_file);
        user_file
            .into_iter()
            .chain([self.get_exclude_path()])
            .collect()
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
        let mut child = self
            .create_command(arguments)
            .spawn()
            .add_context("run", "git")?;
        let stdin = child.stdin.take().filter(|_| !input.is_empty());
        std::thread::scope(|scope| {
            if let Some(mut stdin) = stdin {
                // The write fails only if git exits early, which its status reports.
                scope.spawn(move || stdin.write_all(input).ok());
            }
            child.wait_with_output().add_context("run", "git")
        })
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("git");
        command
            .arg("-C")
            .arg(&self.root)
            .args(arguments)
            .env("GIT_LITERAL_PATHSPECS", "1")
            .env("GIT_NO_LAZY_FETCH", "1")
            .env("GIT_OPTIONAL_LOCKS", "0")
            .env("GIT_FLUSH", "0")
            .env_remove("GIT_DIR")
            .env_remove("GIT_INDEX_FILE")
            .env_remove("GIT_WORK_TREE")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }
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
