//! Where a working directory keeps its configuration, store and locks.
//!
//! ```text
//! STATE/                   .git/cdg in a git checkout, out of reach of `git clean`; else .cdg
//!   config.json            the current thread and branch
//!   scan.lock, record.lock, watch.lock, nested.lock
//!   queries/               FIFOs on which the watcher answers hooks
//!   threads/HASH/
//!     config.json          kept so that `cdg init` can return to this thread
//!     capture.sqlite       file index and spool
//!     seed-HASH.sqlite     its copy from the import, with which a nested git worktree starts
//!     displaced/           files that a checkout replaced in the last few seconds
//!     nested/ID/           the STATE of a nested git worktree, whose own STATE is a symlink to it
//!     store/               absent in a fork, which uses its parent's store
//! ```

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::digest::compute_digest;
use crate::error::{Error, IoContext, Result};
use crate::git::Repository;
use crate::json::{decode_json, write_json_file};

pub(crate) const STATE_DIRECTORY_NAME: &str = ".cdg";
const CONFIG_FILE_NAME: &str = "config.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Config {
    /// Distinguishes the working directories that share a store.
    id: String,
    thread: String,
    branch: String,
    shared_store: Option<PathBuf>,
    /// The root of a nested git worktree, relative to its parent's root.
    nested_path: Option<PathBuf>,
}

#[derive(Clone, PartialEq)]
pub struct Layout {
    root: PathBuf,
    state_directory: PathBuf,
    config: Config,
}

/// Advisory file locks. A process that needs several takes them in this order.
#[derive(Clone, Copy)]
pub(crate) enum LockKind {
    /// Held by the one `cdg watch` process.
    Watch,
    /// Guards the creation and deletion of nested git worktrees' state.
    Nested,
    /// Guards the recorder's state in the store.
    Record,
    /// Guards the file index and the files on disk. Hooks take only this lock.
    Scan,
}

impl Layout {
    /// Finds the working directory that contains `start`.
    pub fn discover(start: &Path) -> Result<Self> {
        let start = resolve_path(start)?;
        for root in start.ancestors() {
            if let Some(layout) = Self::load(root)? {
                return Ok(layout);
            }
        }
        Err(Error::NotInitialized(start))
    }

    /// Loads the working directory whose root is exactly `root`.
    pub(crate) fn load(root: &Path) -> Result<Option<Self>> {
        Self::load_config(root, &get_state_directory(root))
    }

    fn load_config(root: &Path, config_directory: &Path) -> Result<Option<Self>> {
        let path = config_directory.join(CONFIG_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let bytes = fs::read(&path).add_context("read", &path)?;
        Ok(Some(Self {
            root: root.to_owned(),
            state_directory: get_state_directory(root),
            config: decode_json(&bytes, path.display())?,
        }))
    }

    /// Creates the directories for `thread`, or reuses them if `root` was on that thread before.
    /// Other processes do not find the result until [`Self::activate`].
    pub(crate) fn prepare(
        root: &Path,
        thread: &str,
        branch: &str,
        shared_store: Option<PathBuf>,
    ) -> Result<Self> {
        let layout = Self {
            root: root.to_owned(),
            state_directory: get_state_directory(root),
            config: Config {
                id: generate_id(),
                thread: thread.to_owned(),
                branch: branch.to_owned(),
                shared_store,
                nested_path: None,
            },
        };
        if let Some(existing) = Self::load_config(root, &layout.get_thread_directory())? {
            return Ok(existing);
        }
        layout.create_directories()?;
        Ok(layout)
    }

    fn create_directories(&self) -> Result<()> {
        let directory = self.get_thread_directory();
        let mut builder = fs::DirBuilder::new();
        builder.recursive(true).mode(0o700);
        builder
            .create(&directory)
            .add_context("create", &directory)?;
        let ignore_file = self.state_directory.join(".gitignore");
        fs::write(&ignore_file, "*\n").add_context("write", &ignore_file)?;
        write_json_file(&directory.join(CONFIG_FILE_NAME), &self.config)
    }

    /// As [`Self::prepare`], for the git worktree at `root` inside this directory.
    pub(crate) fn prepare_nested(&self, root: &Path, branch: &str) -> Result<Self> {
        let id = generate_id();
        let layout = Self {
            root: root.to_owned(),
            state_directory: self.get_nested_directory().join(&id),
            config: Config {
                id,
                thread: self.config.thread.clone(),
                branch: branch.to_owned(),
                shared_store: Some(resolve_path(&self.get_store_directory())?),
                nested_path: Some(self.get_thread_path(root)?.into()),
            },
        };
        layout.create_directories()?;
        layout.activate()?;
        Ok(layout)
    }

    /// Makes commands and hooks in a nested git worktree find its state.
    pub(crate) fn activate_nested(&self) -> Result<()> {
        self.deactivate_nested()?;
        let link = get_state_directory(&self.root);
        std::os::unix::fs::symlink(&self.state_directory, &link).add_context("create", &link)
    }

    pub(crate) fn deactivate_nested(&self) -> Result<()> {
        let link = get_state_directory(&self.root);
        if link.is_symlink() {
            fs::remove_file(&link).add_context("remove", &link)?;
        }
        Ok(())
    }

    pub(crate) fn is_nested(&self) -> bool {
        self.config.nested_path.is_some()
    }

    /// Lists the nested git worktrees that have state here, including removed ones.
    pub(crate) fn list_nested(&self) -> Result<Vec<Layout>> {
        let mut layouts = Vec::new();
        for entry in fs::read_dir(self.get_nested_directory())
            .into_iter()
            .flatten()
            .flatten()
        {
            if let Some(Self { config, .. }) = Self::load_config(&self.root, &entry.path())?
                && let Some(path) = &config.nested_path
            {
                layouts.push(Self {
                    root: self.root.join(path),
                    state_directory: entry.path(),
                    config,
                });
            }
        }
        Ok(layouts)
    }

    fn get_nested_directory(&self) -> PathBuf {
        self.get_thread_directory().join("nested")
    }

    pub(crate) fn get_query_directory(&self) -> PathBuf {
        self.state_directory.join("queries")
    }

    pub(crate) fn get_displaced_directory(&self) -> PathBuf {
        self.get_thread_directory().join("displaced")
    }

    pub(crate) fn get_state_directory(&self) -> &Path {
        &self.state_directory
    }

    pub(crate) fn activate(&self) -> Result<()> {
        write_json_file(&self.state_directory.join(CONFIG_FILE_NAME), &self.config)
    }

    /// Lists the threads that this directory was on before the current one.
    pub fn list_previous_threads(&self) -> Result<Vec<Layout>> {
        let directory = self.state_directory.join("threads");
        let mut layouts = Vec::new();
        for entry in fs::read_dir(&directory).add_context("list", &directory)? {
            let path = entry.add_context("list", &directory)?.path();
            layouts.extend(Self::load_config(&self.root, &path)?.filter(|other| other != self));
        }
        Ok(layouts)
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_thread(&self) -> &str {
        &self.config.thread
    }

    pub fn get_branch(&self) -> &str {
        &self.config.branch
    }

    pub(crate) fn get_id(&self) -> &str {
        &self.config.id
    }

    pub fn get_store_directory(&self) -> PathBuf {
        let shared_store = self.config.shared_store.clone();
        shared_store.unwrap_or_else(|| self.get_thread_directory().join("store"))
    }

    /// Returns whether `other` is another working directory with the same store.
    pub fn is_linked_to(&self, other: &Layout) -> bool {
        let resolve_store = |layout: &Layout| layout.get_store_directory().canonicalize().ok();
        self != other && resolve_store(self) == resolve_store(other)
    }

    pub(crate) fn get_database_path(&self) -> PathBuf {
        self.get_thread_directory().join("capture.sqlite")
    }

    pub(crate) fn get_seed_database_path(&self, commit: &str) -> PathBuf {
        self.get_thread_directory()
            .join(format!("seed-{}.sqlite", compute_digest(commit)))
    }

    /// A plain file, because a hook must be able to report that the database is unusable.
    pub(crate) fn get_failure_log_path(&self) -> PathBuf {
        self.get_thread_directory().join("hook-failures.log")
    }

    pub(crate) fn get_thread_directory(&self) -> PathBuf {
        self.state_directory
            .join("threads")
            .join(compute_digest(&self.config.thread))
    }

    /// Converts a file system path, which need not exist, to a path in the thread. The root
    /// becomes the empty string. A symlink in the last component is not followed.
    pub fn get_thread_path(&self, path: &Path) -> Result<String> {
        let absolute = std::path::absolute(path).add_context("resolve", path)?;
        let resolved = match (absolute.parent(), absolute.file_name()) {
            (Some(parent), Some(name)) => resolve_path(parent)?.join(name),
            _ => resolve_path(&absolute)?,
        };
        match resolved.strip_prefix(&self.root) {
            Ok(relative) => Ok(relative.to_string_lossy().into_owned()),
            Err(_) => Err(Error::OutsideRoot {
                path: path.to_owned(),
                root: self.root.clone(),
            }),
        }
    }

    /// Blocks until the lock is free. Dropping the file releases it.
    pub(crate) fn acquire_lock(&self, kind: LockKind) -> Result<File> {
        let path = self.get_lock_path(kind);
        let file = open_lock_file(&path)?;
        file.lock().add_context("lock", path)?;
        Ok(file)
    }

    pub(crate) fn try_acquire_lock(&self, kind: LockKind) -> Result<Option<File>> {
        let path = self.get_lock_path(kind);
        let file = open_lock_file(&path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).add_context("lock", path),
        }
    }

    /// Returns whether a `cdg watch` process is running in this directory.
    pub fn is_watched(&self) -> Result<bool> {
        Ok(self.try_acquire_lock(LockKind::Watch)?.is_none())
    }

    fn get_lock_path(&self, kind: LockKind) -> PathBuf {
        self.state_directory.join(match kind {
            LockKind::Watch => "watch.lock",
            LockKind::Nested => "nested.lock",
            LockKind::Record => "record.lock",
            LockKind::Scan => "scan.lock",
        })
    }
}

fn generate_id() -> String {
    format!("{:016x}", rand::random::<u64>())
}

fn open_lock_file(path: &Path) -> Result<File> {
    let mut options = File::options();
    options
        .create(true)
        .append(true)
        .open(path)
        .add_context("open", path)
}

fn get_state_directory(root: &Path) -> PathBuf {
    let directory = root.join(STATE_DIRECTORY_NAME);
    match Repository::open(root) {
        Some(repository) if !directory.join(CONFIG_FILE_NAME).exists() => {
            repository.get_git_directory().join("cdg")
        }
        _ => directory,
    }
}

/// Makes `path` absolute and resolves symlinks in the part of it that exists.
pub(crate) fn resolve_path(path: &Path) -> Result<PathBuf> {
    let absolute = std::path::absolute(path).add_context("resolve", path)?;
    let (mut resolved, existing_count) = absolute
        .ancestors()
        .find_map(|prefix| Some((prefix.canonicalize().ok()?, prefix.components().count())))
        .unwrap_or_default();
    for component in absolute.components().skip(existing_count) {
        if component == Component::ParentDir {
            resolved.pop();
        } else {
            resolved.push(component);
        }
    }
    Ok(resolved)
}
