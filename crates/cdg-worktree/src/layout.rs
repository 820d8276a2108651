//! Where a repository keeps its threads, and each working directory its configuration and locks.
//!
//! All state belongs to the repository, so removing or moving a worktree or a fork loses nothing.
//!
//! ```text
//! GIT_DIR/cdg/directory.json   names a git checkout's state; elsewhere, ROOT/.cdg/directory.json
//! REPOSITORY/                  cdg in git's common directory, or the .cdg of a clone without git
//!   watcher.lock, setup.lock
//!   blobs/                     shared by all stores
//!   quarantine/                digests of quarantined text; see the `quarantine_digests` module
//!   stores/KEY/                one thread; see the `threads` module
//!   directories/ID/            one working directory
//!     location.json            where it was last seen
//!     membership.json          its current thread
//!     scan.lock, record.lock
//!     hook-failures.log        of all its threads
//!     queries/                 FIFOs on which the watcher answers hooks
//!     threads/KEY/
//!       membership.json        kept so that `cdg init` can return to this thread
//!       capture.*              file index and spool; see `locks::database`
//!       seed.sqlite            its copy from the import, with which a nested git worktree starts
//!       thread.json            names the thread, if it was pruned while the directory was absent
//!       displaced/             files that a checkout replaced in the last few seconds
//! ```

use std::fs::{self, File, TryLockError};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::disk::STATE_DIRECTORY_NAME;
use crate::error::{Error, IoContext, Result};
use crate::git::Repository;
use crate::json::{read_json_file, write_json_file};
use crate::locks::{Lease, open_lock_file, wait_for_writer};
use crate::state_files::{create_private_directory, generate_id, list_names};
use crate::threads::LocalThread;

pub(crate) const GIT_STATE_DIRECTORY_NAME: &str = "cdg";
pub(crate) const MEMBERSHIP_FILE_NAME: &str = "membership.json";
const POINTER_FILE_NAME: &str = "directory.json";
const LOCATION_FILE_NAME: &str = "location.json";
const FORMAT_VERSION: u32 = 2;

/// A path that still resolves after its start has moved alone, or together with its target.
#[derive(Serialize, Deserialize)]
struct Link {
    relative: PathBuf,
    absolute: PathBuf,
}

impl Link {
    fn new(start: &Path, target: &Path) -> Self {
        let convert = |path: &Path| path.to_string_lossy().into_owned().into();
        Self {
            relative: convert(&pathdiff::diff_paths(target, start).unwrap_or_default()),
            absolute: convert(target),
        }
    }

    fn list_targets(&self, start: &Path) -> Result<[PathBuf; 2]> {
        Ok([
            resolve_path(&start.join(&self.relative))?,
            resolve_path(&self.absolute)?,
        ])
    }
}

#[derive(Serialize, Deserialize)]
struct Pointer {
    format: u32,
    directory_id: String,
    repository: Link,
}

/// A working directory's part in one thread.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// Distinguishes the working directories that share a store.
    pub id: String,
    pub thread_key: String,
    /// The branch on which the directory joined. The recorder's state has the current one.
    pub first_branch: String,
    /// For a nested git worktree, the ID of the directory around it.
    pub parent_id: Option<String>,
    /// For a copy of a fork or worktree, the `id` of the original.
    pub original_id: Option<String>,
}

/// A working directory, whichever thread it is on.
#[derive(Clone, PartialEq)]
pub(crate) struct Directory {
    pub root: PathBuf,
    pub repository_directory: PathBuf,
    pub id: String,
}

#[derive(Clone, PartialEq)]
pub struct Layout {
    pub(crate) directory: Directory,
    state_directory: PathBuf,
    pub(crate) membership: Membership,
    pub(crate) thread: LocalThread,
}

/// A directory's leases. A process that needs both takes them in this order.
#[derive(Clone, Copy)]
pub(crate) enum LeaseKind {
    /// Spares two recorders from failing each other's commits. See [`crate::record::RecordLease`].
    Record,
    /// Guards the file index and the files on disk.
    Scan,
}

impl Directory {
    /// Returns the working directory at `root`, or a new one in the repository of `root`.
    pub fn prepare(root: &Path) -> Result<Self> {
        match Self::find(root)? {
            Some(directory) => Ok(directory),
            None => Ok(Self::new(root, &get_repository_directory(root)?)),
        }
    }

    pub fn new(root: &Path, repository_directory: &Path) -> Self {
        Self {
            root: root.to_owned(),
            repository_directory: repository_directory.to_owned(),
            id: generate_id(),
        }
    }

    /// Follows the pointer in `root`.
    pub fn find(root: &Path) -> Result<Option<Self>> {
        for directory in list_pointer_directories(root) {
            let path = directory.join(POINTER_FILE_NAME);
            let Some(pointer) = read_json_file::<Pointer>(&path)? else {
                continue;
            };
            if pointer.format != FORMAT_VERSION {
                return Err(Error::UnsupportedState {
                    path,
                    version: pointer.format,
                });
            }
            let candidates = pointer.repository.list_targets(root)?;
            let mut directories = [get_repository_directory(root)?]
                .into_iter()
                .chain(candidates)
                .map(|repository_directory| Self {
                    root: root.to_owned(),
                    repository_directory,
                    id: pointer.directory_id.clone(),
                });
            let found = directories.find(|directory| directory.get_state_directory().exists());
            return found.map(Some).ok_or(Error::MissingState {
                path,
                repository: pointer.repository.absolute,
            });
        }
        Ok(None)
    }

    /// Returns the directory `id` where it was last seen, if it is still there.
    pub(crate) fn locate(repository_directory: &Path, id: &str) -> Result<Option<Self>> {
        let path = repository_directory
            .join("directories")
            .join(id)
            .join(LOCATION_FILE_NAME);
        let Some(location) = read_json_file::<Link>(&path)? else {
            return Ok(None);
        };
        let mut found = location
            .list_targets(repository_directory)?
            .into_iter()
            .filter_map(|root| Self::find(&root).ok()?);
        Ok(
            found
                .find(|found| found.id == id && found.repository_directory == repository_directory),
        )
    }

    pub fn get_state_directory(&self) -> PathBuf {
        self.repository_directory.join("directories").join(&self.id)
    }

    pub fn has_joined(&self, thread: &LocalThread) -> bool {
        self.get_state_directory()
            .join("threads")
            .join(thread.get_key())
            .exists()
    }

    /// Links the root and the state to each other. The pointer is in `pointer_directory`.
    pub(crate) fn save_links(&self, pointer_directory: &Path) -> Result<()> {
        create_private_directory(&self.get_state_directory())?;
        write_json_file(
            &self.get_state_directory().join(LOCATION_FILE_NAME),
            &Link::new(&self.repository_directory, &self.root),
        )?;
        create_private_directory(pointer_directory)?;
        let ignore_file = pointer_directory.join(".gitignore");
        let write_ignore_file = || {
            fs::write(&ignore_file, "*\n")?;
            fs::File::open(&ignore_file)?.sync_all()
        };
        write_ignore_file().add_context("write", &ignore_file)?;
        let pointer = Pointer {
            format: FORMAT_VERSION,
            directory_id: self.id.clone(),
            repository: Link::new(&self.root, &self.repository_directory),
        };
        write_json_file(&pointer_directory.join(POINTER_FILE_NAME), &pointer)
    }

    /// Makes [`Self::prepare`] find this directory again.
    pub fn register(&self) -> Result<()> {
        let directories = list_pointer_directories(&self.root);
        let current = directories
            .iter()
            .find(|directory| directory.join(POINTER_FILE_NAME).exists());
        self.save_links(
            current
                .or(directories.last())
                .expect("the list has ROOT/.cdg"),
        )
    }

    pub(crate) fn load_layout(&self, membership_directory: &Path) -> Result<Option<Layout>> {
        let Some(membership) =
            read_json_file::<Membership>(&membership_directory.join(MEMBERSHIP_FILE_NAME))?
        else {
            return Ok(None);
        };
        let thread = LocalThread::load(&self.repository_directory, &membership.thread_key)?;
        Ok(thread.map(|thread| self.create_layout(thread, membership)))
    }

    pub fn create_layout(&self, thread: LocalThread, membership: Membership) -> Layout {
        Layout {
            directory: self.clone(),
            state_directory: self.get_state_directory(),
            membership,
            thread,
        }
    }

    /// Creates this directory's state for `thread`, or reuses it if it was on that thread before.
    /// Other processes do not find the result until [`Layout::activate`].
    pub fn join_thread(
        &self,
        thread: LocalThread,
        branch: &str,
        parent: Option<&Layout>,
    ) -> Result<Layout> {
        let membership = Membership {
            id: generate_id(),
            thread_key: thread.get_key().to_owned(),
            first_branch: branch.to_owned(),
            parent_id: parent.map(|parent| parent.directory.id.clone()),
            original_id: None,
        };
        let layout = self.create_layout(thread, membership);
        let directory = layout.get_thread_directory();
        if let Some(existing) = self.load_layout(&directory)? {
            return Ok(existing);
        }
        self.register()?;
        write_json_file(&directory.join(MEMBERSHIP_FILE_NAME), &layout.membership)?;
        Ok(layout)
    }
}

/// A working directory's state for one thread.
pub(crate) struct ListedLayout {
    pub layout: Layout,
    /// Whether the directory exists, and is on that thread.
    pub is_active: bool,
}

impl Layout {
    /// Lists the state of every directory of the repository, for every thread that it has been on.
    pub(crate) fn list_all(repository_directory: &Path) -> Result<Vec<ListedLayout>> {
        let mut layouts = Vec::new();
        for id in list_names(&repository_directory.join("directories"))? {
            let located = Directory::locate(repository_directory, &id)?;
            let is_present = located.is_some();
            let directory = located.unwrap_or_else(|| Directory {
                // Another directory may have the old root by now.
                root: repository_directory.join("absent"),
                repository_directory: repository_directory.to_owned(),
                id,
            });
            let state_directory = directory.get_state_directory();
            let current = directory.load_layout(&state_directory)?;
            for key in list_names(&state_directory.join("threads"))?
                .iter()
                .filter(|_| current.is_some())
            {
                if let Some(layout) =
                    directory.load_layout(&state_directory.join("threads").join(key))?
                {
                    layouts.push(ListedLayout {
                        is_active: is_present && current.as_ref() == Some(&layout),
                        layout,
                    });
                }
            }
        }
        Ok(layouts)
    }

    /// Lists the repository's working directories, each on its current thread.
    pub(crate) fn list_active(repository_directory: &Path) -> Result<Vec<Self>> {
        let mut layouts = Vec::new();
        for id in list_names(&repository_directory.join("directories"))? {
            if let Some(directory) = Directory::locate(repository_directory, &id)? {
                layouts.extend(directory.load_layout(&directory.get_state_directory())?);
            }
        }
        Ok(layouts)
    }

    /// Lists the threads that the repository has on disk.
    pub fn list_threads(&self) -> Result<Vec<LocalThread>> {
        LocalThread::list_all(self.get_repository_directory())
    }

    pub fn find_store_directory(&self, thread: &str) -> Option<PathBuf> {
        Some(
            LocalThread::find(self.get_repository_directory(), thread)
                .ok()??
                .get_store_directory(),
        )
    }

    /// Returns the state, for this thread, of the directory around this nested git worktree.
    pub(crate) fn find_parent(&self) -> Result<Option<Self>> {
        let Some(id) = &self.membership.parent_id else {
            return Ok(None);
        };
        let Some(parent) = Directory::locate(self.get_repository_directory(), id)? else {
            return Ok(None);
        };
        parent.load_layout(
            &parent
                .get_state_directory()
                .join("threads")
                .join(self.thread.get_key()),
        )
    }

    pub(crate) fn is_nested(&self) -> bool {
        self.membership.parent_id.is_some()
    }

    /// Makes this the directory's current thread.
    pub(crate) fn activate(&self) -> Result<()> {
        // The marker exists only if the directory returns to the thread.
        fs::remove_file(self.get_retirement_path()).ok();
        write_json_file(
            &self.state_directory.join(MEMBERSHIP_FILE_NAME),
            &self.membership,
        )
    }

    /// Returns the git repository whose rules apply to this directory.
    pub(crate) fn open_repository(&self) -> Option<Repository> {
        let (root, repository_directory) = (self.get_root(), self.get_repository_directory());
        Repository::open(root).or_else(|| {
            let git_directory = repository_directory
                .parent()
                .filter(|_| repository_directory.ends_with(GIT_STATE_DIRECTORY_NAME))?;
            // The spool of a removed worktree may still need git's objects.
            Some(Repository::borrow(
                git_directory,
                if root.exists() { root } else { git_directory },
            ))
        })
    }

    pub fn get_root(&self) -> &Path {
        &self.directory.root
    }

    pub fn get_thread(&self) -> &str {
        self.thread.get_name()
    }

    pub fn get_local_thread(&self) -> &LocalThread {
        &self.thread
    }

    pub(crate) fn get_first_branch(&self) -> &str {
        &self.membership.first_branch
    }

    pub(crate) fn get_id(&self) -> &str {
        &self.membership.id
    }

    pub(crate) fn get_original_id(&self) -> Option<&str> {
        self.membership.original_id.as_deref()
    }

    pub fn get_store_directory(&self) -> PathBuf {
        self.thread.get_store_directory()
    }

    /// Returns whether `other` is another working directory with the same store.
    pub fn is_linked_to(&self, other: &Layout) -> bool {
        self.directory != other.directory
            && self.get_store_directory() == other.get_store_directory()
    }

    /// Returns the state that all worktrees, forks and threads of the repository share.
    pub fn get_repository_directory(&self) -> &Path {
        &self.directory.repository_directory
    }

    /// Returns this directory's state for all threads.
    pub(crate) fn get_state_directory(&self) -> &Path {
        &self.state_directory
    }

    /// Returns this directory's state for its thread.
    pub(crate) fn get_thread_directory(&self) -> PathBuf {
        self.state_directory
            .join("threads")
            .join(self.thread.get_key())
    }

    pub(crate) fn get_query_directory(&self) -> PathBuf {
        self.state_directory.join("queries")
    }

    pub(crate) fn get_displaced_directory(&self) -> PathBuf {
        self.get_thread_directory().join("displaced")
    }

    pub(crate) fn get_database_path(&self) -> PathBuf {
        self.get_thread_directory().join("capture.sqlite")
    }

    pub(crate) fn get_scan_time_path(&self) -> PathBuf {
        self.get_thread_directory().join("scan_time")
    }

    pub(crate) fn get_seed_database_path(&self) -> PathBuf {
        self.get_thread_directory().join("seed.sqlite")
    }

    /// A plain file, because a hook must be able to report that the database is unusable.
    pub(crate) fn get_failure_log_path(&self) -> PathBuf {
        self.state_directory.join("hook-failures.log")
    }

    /// Converts a file system path, which need not exist, to a path in the thread. The root
    /// becomes the empty string. A symlink in the last component is not followed.
    pub fn get_thread_path(&self, path: &Path) -> Result<String> {
        let absolute = std::path::absolute(path).add_context("resolve", path)?;
        let resolved = match (absolute.parent(), absolute.file_name()) {
            (Some(parent), Some(name)) => resolve_path(parent)?.join(name),
            _ => resolve_path(&absolute)?,
        };
        match resolved.strip_prefix(self.get_root()) {
            Ok(relative) => Ok(relative.to_string_lossy().into_owned()),
            Err(_) => Err(Error::OutsideRoot {
                path: path.to_owned(),
                root: self.get_root().to_owned(),
            }),
        }
    }

    pub(crate) fn acquire_lease(&self, kind: LeaseKind) -> Result<Lease> {
        let path = self.state_directory.join(match kind {
            LeaseKind::Record => "record.lock",
            LeaseKind::Scan => "scan.lock",
        });
        let lease = match Lease::acquire(&path) {
            Err(_) if self.is_read_only() => Lease::default(),
            result => result?,
        };
        // A revoked holder may be inside a transaction that has passed its check.
        if !lease.get_generation().is_empty() {
            wait_for_writer(&self.get_database_path())?;
        }
        Ok(lease)
    }

    fn is_read_only(&self) -> bool {
        let access = rustix::fs::access(
            self.get_repository_directory(),
            rustix::fs::Access::WRITE_OK,
        );
        access == Err(rustix::io::Errno::ROFS)
    }

    /// The repository's one watcher holds this lock. No command waits for it.
    pub(crate) fn get_watcher_lock_path(&self) -> PathBuf {
        self.get_repository_directory().join("watcher.lock")
    }

    pub(crate) fn try_acquire_watcher_lock(&self) -> Result<Option<File>> {
        let path = self.get_watcher_lock_path();
        // `flock` needs no write access.
        let file = File::open(&path).or_else(|_| open_lock_file(&path))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).add_context("lock", path),
        }
    }

    /// Returns whether a watcher is running in this repository.
    pub fn is_watched(&self) -> Result<bool> {
        let path = self.get_watcher_lock_path();
        Ok(path.try_exists().add_context("read", path)?
            && self.try_acquire_watcher_lock()?.is_none())
    }
}

/// Guards the creation, migration and deletion of a repository's threads and directories. It
/// precedes [`LeaseKind::Record`].
pub(crate) fn acquire_setup_lease(repository_directory: &Path) -> Result<Lease> {
    create_private_directory(repository_directory)?;
    Lease::acquire(&repository_directory.join("setup.lock"))
}

/// Lists where the pointer of `root` may be, in order of precedence.
pub(crate) fn list_pointer_directories(root: &Path) -> Vec<PathBuf> {
    let in_git = Repository::open(root).map(|repository| {
        repository
            .get_git_directory()
            .join(GIT_STATE_DIRECTORY_NAME)
    });
    [root.join(STATE_DIRECTORY_NAME)]
        .into_iter()
        .chain(in_git)
        .collect()
}

/// Returns where the state of `root` belongs, unless it is a fork.
pub(crate) fn get_repository_directory(root: &Path) -> Result<PathBuf> {
    match Repository::open(root) {
        Some(repository) => {
            Ok(resolve_path(&repository.get_common_directory())?.join(GIT_STATE_DIRECTORY_NAME))
        }
        None => Ok(root.join(STATE_DIRECTORY_NAME)),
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
