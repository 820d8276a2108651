//! Moves format 1 state, which each working directory kept for itself, into the repository's.
//!
//! ```text
//! STATE/config.json                       STATE is GIT_DIR/cdg or ROOT/.cdg
//! STATE/threads/HASH/config.json
//! STATE/threads/HASH/store/               -> REPOSITORY/stores/KEY/store/; absent in a fork
//! STATE/threads/HASH/nested/ID/           the STATE of a nested git worktree, which links to it
//! STATE/threads/HASH/                     -> REPOSITORY/directories/ID/threads/KEY/
//! ```
//!
//! Every new name derives from an old one, each step is one rename or one atomic write, and
//! `STATE/config.json` is replaced last. So an interrupted migration is completed by the next. Stores
//! and capture databases migrate their own content when they are opened.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use cdg_client::{Document, Store};
use cdg_core::MAIN_BRANCH;
use cdg_graph::Frontier;
use serde::Deserialize;

use crate::digest::compute_digest;
use crate::disk::STATE_DIRECTORY_NAME;
use crate::error::{Error, IoContext, Result};
use crate::git::{Repository, get_common_directory};
use crate::json::{decode_json, read_json_file, write_json_file};
use crate::layout::{
    Directory, GIT_STATE_DIRECTORY_NAME, Layout, MEMBERSHIP_FILE_NAME, Membership,
    acquire_setup_lease, get_repository_directory, list_pointer_directories, resolve_path,
};
use crate::locks::{Lease, lock_file_shared, retry_after_revocation};
use crate::state_files::{create_private_directory, list_names};
use crate::threads::{LocalThread, UNCLAIMED_FILE_NAME};

const CONFIG_FILE_NAME: &str = "config.json";
/// It exists in the repository's state until all of its directories are migrated.
const PENDING_FILE_NAME: &str = "migration-pending.json";
/// Replaces the configuration. A format 1 process fails with an error that quotes this string, and so
/// creates no second state in the directory.
const REFUSAL: &str = "a newer cdg has migrated this directory; upgrade cdg";

#[derive(Deserialize)]
struct Config {
    id: String,
    thread: String,
    branch: String,
    shared_store: Option<PathBuf>,
    /// The root of a nested git worktree, relative to its parent's root.
    nested_path: Option<PathBuf>,
}

/// Where a format 1 store was, and where it belongs.
struct StoreLocation {
    old_directory: PathBuf,
    repository_directory: PathBuf,
    key: String,
}

impl Config {
    fn read(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(CONFIG_FILE_NAME);
        let is_refusal = || matches!(read_json_file::<String>(&path), Ok(Some(_)));
        match read_json_file(&path) {
            Err(_) if is_refusal() => Ok(None),
            result => result,
        }
    }

    fn locate_store(&self, state_directory: &Path) -> Result<StoreLocation> {
        let old_directory = resolve_path(&match &self.shared_store {
            // Its absolute path is outdated if the repository has moved.
            Some(_) if self.nested_path.is_some() => state_directory.join("../../store"),
            Some(store) => store.clone(),
            None => state_directory
                .join("threads")
                .join(compute_digest(&self.thread))
                .join("store"),
        })?;
        let owner_state = old_directory.ancestors().nth(3).unwrap_or(&old_directory);
        let repository_directory = match owner_state.parent() {
            Some(git_directory) if !owner_state.ends_with(STATE_DIRECTORY_NAME) => {
                resolve_path(&get_common_directory(git_directory))?.join(GIT_STATE_DIRECTORY_NAME)
            }
            _ => owner_state.to_owned(),
        };
        let relative =
            pathdiff::diff_paths(&old_directory, &repository_directory).unwrap_or_default();
        Ok(StoreLocation {
            key: compute_digest(&relative.to_string_lossy()),
            old_directory,
            repository_directory,
        })
    }

    fn create_membership(&self, store: &StoreLocation, parent: Option<&Directory>) -> Membership {
        Membership {
            original_id: None,
            id: self.id.clone(),
            thread_key: store.key.clone(),
            first_branch: self.branch.clone(),
            parent_id: parent.map(|parent| parent.id.clone()),
        }
    }
}

/// If `root` has format 1 state, migrates it together with the repository's git worktrees.
/// Returns whether it has. State on a read-only file system stays as it is.
pub fn migrate_directory(root: &Path) -> Result<bool> {
    let mut was_revoked = false;
    retry_after_revocation(|| {
        let is_repeated = std::mem::replace(&mut was_revoked, true);
        Ok(migrate_pointer_directories(root)? || is_repeated)
    })
}

fn migrate_pointer_directories(root: &Path) -> Result<bool> {
    let mut has_migrated = false;
    for state_directory in list_pointer_directories(root) {
        let Some(config) = Config::read(&state_directory)? else {
            continue;
        };
        let repository_directory = config.locate_store(&state_directory)?.repository_directory;
        if !repository_directory.parent().is_some_and(Path::exists) {
            return Err(Error::MissingState {
                path: state_directory.join(CONFIG_FILE_NAME),
                repository: repository_directory,
            });
        }
        let lease = match acquire_setup_lease(&repository_directory) {
            Err(Error::Io { source, .. }) if source.kind() == ErrorKind::ReadOnlyFilesystem => {
                return Ok(false);
            }
            result => result?,
        };
        write_json_file(&repository_directory.join(PENDING_FILE_NAME), &true)?;
        let result = migrate_worktrees(&repository_directory).and_then(|()| migrate_root(root));
        lease.check().and(result)?;
        has_migrated = true;
    }
    if !has_migrated && Repository::open(root).is_some() && Directory::find(root)?.is_none() {
        // The thread that `root` is about to join may be in another worktree's format 1 state.
        // `Worktree::open` repeats this call, and reports its error.
        finish_migration(&get_repository_directory(root)?).ok();
    }
    Ok(has_migrated)
}

/// Returns whether a migrated directory has created the branch whose head is `head`, which format 1
/// does not store. A fork has. `cdg init` wrote the configuration before the import, and `cdg clone` after it.
/// Returns `None` if the directory did not join under format 1.
pub fn has_created_branch(
    layout: &Layout,
    document: &mut Document,
    head: &Frontier,
) -> Result<Option<bool>> {
    let directory = layout.get_thread_directory();
    let Some(config) = Config::read(&directory)? else {
        return Ok(None);
    };
    if config.shared_store.is_some() || config.branch != MAIN_BRANCH {
        return Ok(Some(config.shared_store.is_some()));
    }
    let path = directory.join(CONFIG_FILE_NAME);
    let join_time = path.metadata().and_then(|metadata| metadata.modified());
    let join_time = join_time.add_context("inspect", &path)?;
    for (import, _) in document.list_imports(head)? {
        let end_ms = document.get_run_header(import)?.time_ms.saturating_add(1);
        if (join_time.duration_since(UNIX_EPOCH))
            .is_ok_and(|time| time.as_millis() >= end_ms.into())
        {
            return Ok(Some(false));
        }
    }
    Ok(Some(true))
}

/// Returns a layout that reads the store of `root` in place, if [`migrate_directory`] has left it.
pub fn load_read_only_layout(root: &Path) -> Result<Option<Layout>> {
    for state_directory in list_pointer_directories(root) {
        let Some(config) = Config::read(&state_directory)? else {
            continue;
        };
        let store = config.locate_store(&state_directory)?;
        let directory = Directory {
            root: root.to_owned(),
            repository_directory: store.repository_directory.clone(),
            id: config.id.clone(),
        };
        let mut thread = LocalThread::new(&store.repository_directory, &store.key, &config.thread);
        // The migration of another directory may have moved the store.
        thread.old_store_directory =
            Some(store.old_directory.clone()).filter(|directory| directory.exists());
        let membership = config.create_membership(&store, None);
        return Ok(Some(directory.create_layout(thread, membership)));
    }
    Ok(None)
}

/// Migrates the directories that [`migrate_directory`] has left: the forks, which only the stores name,
/// all worktrees if its `root` had no state, and any others if it was interrupted. After an error, the next call tries again.
pub fn finish_migration(repository_directory: &Path) -> Result<()> {
    let pending_path = repository_directory.join(PENDING_FILE_NAME);
    if !pending_path
        .try_exists()
        .add_context("inspect", &pending_path)?
    {
        if list_unmigrated_worktrees(repository_directory)?.is_empty() {
            return Ok(());
        }
        create_private_directory(repository_directory)?;
        write_json_file(&pending_path, &true)?;
    }
    migrate_worktrees(repository_directory)?;
    let mut results = Vec::new();
    for thread in LocalThread::list_all(repository_directory)? {
        match thread.open_store().and_then(|store| {
            confirm_synced_name(&thread, &store)?;
            list_recorded_roots(&store)
        }) {
            Ok(roots) => results.extend(
                roots
                    .iter()
                    .map(|root| migrate_fork(root, repository_directory)),
            ),
            Err(error) => results.push(Err(error)),
        }
    }
    results.into_iter().collect::<Result<()>>()?;
    // Another process may have removed it. If it stays, the next call finds nothing to migrate.
    fs::remove_file(pending_path).ok();
    Ok(())
}

fn migrate_worktrees(repository_directory: &Path) -> Result<()> {
    // This is git's common directory, or the root of a clone without git.
    let parent = repository_directory
        .parent()
        .unwrap_or(repository_directory);
    if let Some(root) = parent.ancestors().nth(parent.ends_with(".git").into()) {
        migrate_root(root)?;
    }
    // A damaged worktree must not keep the others from being migrated.
    let worktrees = list_unmigrated_worktrees(repository_directory)?.into_iter();
    let results = Vec::from_iter(worktrees.map(|(root, state_directory)| {
        migrate_root(&root)?;
        // The worktree may have been moved or deleted without git.
        migrate_state(&root, &state_directory, None)
    }));
    results.into_iter().collect()
}

/// Lists the last known root and the state directory of each git worktree that has format 1 state.
fn list_unmigrated_worktrees(repository_directory: &Path) -> Result<Vec<(PathBuf, PathBuf)>> {
    let mut worktrees = Vec::new();
    let Some(common_directory) = repository_directory
        .parent()
        .filter(|_| repository_directory.ends_with(GIT_STATE_DIRECTORY_NAME))
    else {
        return Ok(worktrees);
    };
    if let Some(root) = common_directory.parent()
        && common_directory.ends_with(".git")
        && Config::read(repository_directory)?.is_some()
    {
        worktrees.push((root.to_owned(), repository_directory.to_owned()));
    }
    for name in list_names(&common_directory.join("worktrees"))? {
        let git_directory = common_directory.join("worktrees").join(name);
        let state_directory = git_directory.join(GIT_STATE_DIRECTORY_NAME);
        // A nested worktree has a link, and is migrated with its parent.
        if git_directory.is_file()
            || state_directory.is_symlink()
            || Config::read(&state_directory)?.is_none()
        {
            continue;
        }
        let link_path = git_directory.join("gitdir");
        let link = fs::read_to_string(&link_path).add_context("read", &link_path)?;
        let mut root = resolve_path(&git_directory.join(link.trim()))?;
        root.pop();
        worktrees.push((root, state_directory));
    }
    Ok(worktrees)
}

/// A thread of which the host has acknowledged a delta need not claim its name.
fn confirm_synced_name(thread: &LocalThread, store: &Store) -> Result<()> {
    let counts = store.get_counts()?;
    if counts.unacknowledged_count < counts.delta_count {
        let _lease = Lease::acquire(&thread.get_directory().join("claim.lock"))?;
        if !thread.is_claimed() {
            let marker = thread.get_directory().join(UNCLAIMED_FILE_NAME);
            fs::remove_file(&marker).add_context("remove", &marker)?;
        }
    }
    Ok(())
}

fn list_recorded_roots(store: &Store) -> Result<Vec<PathBuf>> {
    #[derive(Deserialize)]
    struct RecorderState {
        root: Option<PathBuf>,
    }
    let states = store.list_metadata("worktree/")?.into_iter();
    states
        .filter_map(|(key, bytes)| {
            decode_json(&bytes, key)
                .map(|state: RecorderState| state.root)
                .transpose()
        })
        .collect()
}

/// The store of a copied repository also lists the forks of the original.
fn migrate_fork(root: &Path, repository_directory: &Path) -> Result<()> {
    let state_directory = root.join(STATE_DIRECTORY_NAME);
    match Config::read(&state_directory)? {
        Some(config)
            if config.locate_store(&state_directory)?.repository_directory
                == repository_directory =>
        {
            migrate_root(root)
        }
        _ => Ok(()),
    }
}

fn migrate_root(root: &Path) -> Result<()> {
    let directories = list_pointer_directories(root).into_iter();
    directories
        .filter(|directory| !directory.is_symlink())
        .try_for_each(|directory| migrate_state(root, &directory, None))
}

fn migrate_state(root: &Path, state_directory: &Path, parent: Option<&Directory>) -> Result<()> {
    if Config::read(state_directory)?.is_none() {
        return Ok(());
    }
    // A format 1 watcher finishes its step, and exits when it reads the refusal.
    let _locks = [
        lock_file_shared(&state_directory.join("record.lock"))?,
        lock_file_shared(&state_directory.join("scan.lock"))?,
    ];
    retry_after_revocation(|| {
        let lease = Lease::acquire(&state_directory.join("migration.lease"))?;
        let result = move_state(root, state_directory, parent);
        lease.check().and(result)
    })
}

/// If this continues after its lease was revoked, its writes check that, and its renames have no source.
fn move_state(root: &Path, state_directory: &Path, parent: Option<&Directory>) -> Result<()> {
    // Another process may have migrated it while this one waited.
    let Some(current) = Config::read(state_directory)? else {
        return Ok(());
    };
    let current_store = current.locate_store(state_directory)?;
    let directory = Directory {
        root: root.to_owned(),
        repository_directory: current_store.repository_directory.clone(),
        id: current.id.clone(),
    };
    let threads_directory = state_directory.join("threads");
    for name in list_names(&threads_directory)? {
        migrate_thread(
            &directory,
            state_directory,
            &threads_directory.join(name),
            parent,
        )?;
    }
    write_json_file(
        &directory.get_state_directory().join(MEMBERSHIP_FILE_NAME),
        &current.create_membership(&current_store, parent),
    )?;
    let link = list_pointer_directories(root).into_iter().find(|link| {
        link.read_link()
            .is_ok_and(|target| target.ends_with(&current.id))
    });
    // The link is in the way of its replacement, so this file stands for it in between.
    let marker_path = state_directory.join("linked");
    if let Some(link) = &link {
        write_json_file(&marker_path, &true)?;
        fs::remove_file(link).add_context("remove", link)?;
    }
    if state_directory.ends_with(GIT_STATE_DIRECTORY_NAME) {
        directory.save_links(state_directory)?;
    } else if parent.is_none() || marker_path.exists() {
        // A nested worktree without a link has been removed, or has moved to another thread.
        directory.register()?;
    }
    write_json_file(&state_directory.join(CONFIG_FILE_NAME), &REFUSAL)
}

fn migrate_thread(
    directory: &Directory,
    state_directory: &Path,
    old_directory: &Path,
    parent: Option<&Directory>,
) -> Result<()> {
    let Some(config) = Config::read(old_directory)? else {
        return Ok(());
    };
    let store = config.locate_store(state_directory)?;
    // The thread may have taken another name since its first directory was migrated.
    let thread = match LocalThread::load(&store.repository_directory, &store.key)? {
        Some(thread) => thread,
        None => LocalThread::create(&store.repository_directory, &store.key, &config.thread)?,
    };
    if (store.old_directory.try_exists()).add_context("inspect", &store.old_directory)? {
        // Format 1 did not ask the host whether a name was free.
        write_json_file(&thread.get_directory().join(UNCLAIMED_FILE_NAME), &true)?;
    }
    move_directory(&store.old_directory, &thread.get_store_directory())?;
    for id in list_names(&old_directory.join("nested"))? {
        let nested_state = old_directory.join("nested").join(id);
        if let Some(path) = Config::read(&nested_state)?.and_then(|nested| nested.nested_path) {
            migrate_state(&directory.root.join(path), &nested_state, Some(directory))?;
        }
    }
    let membership = config.create_membership(&store, parent);
    write_json_file(&old_directory.join(MEMBERSHIP_FILE_NAME), &membership)?;
    for name in list_names(old_directory)?
        .iter()
        .filter(|name| name.starts_with("seed-"))
    {
        fs::remove_file(old_directory.join(name)).add_context("remove a file in", old_directory)?;
    }
    move_directory(
        old_directory,
        &directory
            .create_layout(thread, membership)
            .get_thread_directory(),
    )
}

fn move_directory(from: &Path, to: &Path) -> Result<()> {
    let parent = to
        .parent()
        .expect("the path is inside the repository's state");
    if from.try_exists().add_context("inspect", from)? {
        create_private_directory(parent)?;
        fs::rename(from, to)
            .and_then(|()| File::open(parent)?.sync_all())
            .add_context("move", from)?;
    }
    Ok(())
}
