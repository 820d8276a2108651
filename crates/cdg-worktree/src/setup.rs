//! Creates working directories: from a git commit, from a host, or as a fork of another.
//!
//! A directory becomes visible to other commands only when its state is durable. A failed or
//! interrupted `init`, `clone` or `fork` can be run again, and then continues.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use cdg_client::sync::{SyncError, SyncReport};
use cdg_client::{Batch, Document, Store};
use cdg_core::MAIN_BRANCH;
use cdg_delta::{GitRecord, ManifestEntry, Operation};
use cdg_graph::Frontier;
use rayon::prelude::*;

use crate::capture::Capture;
use crate::capture::markers::MarkerState;
use crate::clock::get_time_ms;
use crate::disk::index::IndexEntry;
use crate::disk::write::WriteError;
use crate::disk::{STATE_DIRECTORY_NAME, is_recordable_path};
use crate::error::{Error, IoContext, Result};
use crate::git::{DETACHED_HEAD, Repository, TreeEntry};
use crate::json::write_json_file;
use crate::layout::{Directory, Layout, acquire_setup_lease, resolve_path};
use crate::overlays::find_overlays;
use crate::quarantine_digests::QuarantineDigests;
use crate::record::{CheckoutReport, append_first_import_message, format_root_id};
use crate::state_files::generate_id;
use crate::threads::{LocalThread, UNCLAIMED_FILE_NAME};
use crate::worktree::{Worktree, parse_thread_name};

/// The files that one `git cat-file` process reads and one store commit saves.
const IMPORT_BATCH_FILE_COUNT: usize = 2000;

#[derive(serde::Serialize)]
pub struct InitOutcome {
    /// `false` if the repository already had the thread.
    pub is_new: bool,
    /// `None` in a repository without commits.
    pub commit: Option<String>,
    pub imported_count: usize,
    /// The files that differ from the commit.
    pub changed_count: usize,
}

/// Returns the root and the repository of the git checkout that contains `start`.
pub fn find_checkout(start: &Path) -> Result<(PathBuf, Repository)> {
    let start = resolve_path(start)?;
    let found = start
        .ancestors()
        .find_map(|root| Some((root.to_owned(), Repository::open(root)?)));
    found.ok_or(Error::NotGitCheckout(start))
}

/// Starts `thread` from `HEAD` of the git checkout that contains `start`. If the checkout is on
/// another thread, that thread first receives its pending changes.
pub fn init_worktree(start: &Path, thread: &str) -> Result<(Worktree, InitOutcome)> {
    parse_thread_name(thread)?;
    let (root, repository) = find_checkout(start)?;
    let previous = Layout::load(&root)?;
    let directory = Directory::prepare(&root)?;
    let lock = acquire_setup_lease(&directory.repository_directory)?;
    let pruned = match previous
        .as_ref()
        .filter(|layout| layout.get_thread() != thread)
    {
        Some(layout) => open_pruned_state(layout)?,
        None => None,
    };
    let previous = previous.filter(|_| pruned.is_none());
    crate::automatic::exclude_unrecorded_files(&directory.repository_directory)?;
    if let Some(layout) = previous
        .as_ref()
        .filter(|layout| layout.get_thread() != thread)
    {
        write_postponed_files(&mut Worktree::open(layout.clone())?)?;
    }
    let commit = repository.resolve_commit("HEAD")?;
    let thread = select_thread(
        &directory,
        thread,
        commit.as_deref(),
        |commit| match &previous {
            Some(layout) => has_uncommitted_edits(layout, &repository, commit),
            None => Ok(pruned.is_some()),
        },
    )?;
    let mut worktree = Worktree::open(directory.join_thread(thread, MAIN_BRANCH, None)?)?;
    let previous = previous.filter(|layout| layout != worktree.get_layout());
    let mut previous = previous.map(Worktree::open).transpose()?;
    if let Some(previous) = &mut previous {
        previous.record_changes()?;
    }

    let is_new = worktree.replica.get_head()?.is_empty();
    let mut imported_count = 0;
    let previous_capture = previous.as_ref().map(|previous| &previous.capture);
    if is_new {
        let thread = worktree.get_layout().get_local_thread();
        thread.set_inherited(previous.is_some() || pruned.is_some())?;
        imported_count = import_commit(
            &mut worktree,
            &repository,
            commit.as_deref(),
            previous_capture,
        )?;
    } else if !worktree.load_state()?.has_joined() {
        join_at_commit(&mut worktree, &repository, MAIN_BRANCH, false)?;
    }
    if let Some(previous) = &mut previous {
        worktree.continue_conversations(previous)?;
        worktree.inherit_quarantine(previous)?;
        let earlier_files = previous.open_recorder()?.list_earlier_files()?;
        let held_bases = previous.open_recorder()?.read_held_bases(&earlier_files)?;
        worktree
            .open_recorder()?
            .inherit_protection(previous.get_layout(), earlier_files)?;
        worktree.capture.inherit_ignore_rules(&previous.capture)?;
        worktree.capture.inherit_marked_files(&previous.capture)?;
        if !is_new {
            worktree
                .capture
                .note_untracked_files(Some(&previous.capture))?;
        }
        if has_only_import(&mut worktree, commit.as_deref())? {
            worktree.open_recorder()?.record_held_bases(held_bases)?;
        }
    }
    if let Some((capture, quarantined_paths)) = &pruned {
        worktree
            .open_recorder()?
            .quarantine_files(quarantined_paths)?;
        worktree.capture.inherit_ignore_rules(capture)?;
    }
    worktree.open_recorder()?.verify_index()?;
    worktree.activate()?;
    if let Some(previous) = &mut previous {
        previous.open_recorder()?.withdraw_announcements(None)?;
        worktree.inherit_notices(previous)?;
        previous.drop_index()?;
    }
    drop(lock);
    let changed_count = worktree.record_changes()?.len();
    if is_new && changed_count == 0 {
        (worktree.get_layout().get_local_thread()).set_inherited(false)?;
    }
    Ok((
        worktree,
        InitOutcome {
            is_new,
            commit,
            imported_count,
            changed_count,
        },
    ))
}

/// If the thread of `layout` was pruned while its directory was absent, and has not been downloaded
/// again, returns all that is left: the capture database, and the quarantined paths.
fn open_pruned_state(layout: &Layout) -> Result<Option<(Capture, Vec<String>)>> {
    let capture = Capture::open(layout.clone())?;
    let Some(paths) = capture.list_pruned_quarantine()? else {
        return Ok(None);
    };
    let counts = layout.get_local_thread().open_store()?.get_counts()?;
    Ok((counts.delta_count == 0).then_some((capture, paths)))
}

/// Returns whether the thread's files are still those of its import of `commit`, as after an interrupted `init`.
fn has_only_import(worktree: &mut Worktree, commit: Option<&str>) -> Result<bool> {
    let (import, imported_commit) = worktree.find_first_import()?.unzip();
    let (import, head) = (Vec::from_iter(import), worktree.replica.get_head()?);
    Ok(imported_commit.as_deref() == commit
        && (worktree.get_document().list_changed_files(&import, &head)?).is_empty())
}

/// Returns the repository's thread `name` if `directory` was on it, if an interrupted `init` left it empty,
/// or if it starts from `commit` and the directory has no edits of its previous thread. Otherwise starts one.
fn select_thread(
    directory: &Directory,
    name: &str,
    commit: Option<&str>,
    has_earlier_edits: impl Fn(&str) -> Result<bool>,
) -> Result<LocalThread> {
    let threads = LocalThread::list_all(&directory.repository_directory)?;
    let renamed = threads
        .iter()
        .filter(|thread| thread.get_requested_name() == Some(name) && directory.has_joined(thread));
    for thread in threads
        .iter()
        .filter(|thread| thread.get_name() == name)
        .chain(renamed)
    {
        if directory.has_joined(thread) || is_unused_thread(thread)? {
            return Ok(thread.clone());
        }
        if let Some(commit) = commit
            && thread.read_first_commit()?.as_deref() == Some(commit)
            && !has_earlier_edits(commit)?
        {
            return Ok(thread.clone());
        }
    }
    LocalThread::start(&directory.repository_directory, name)
}

/// Returns whether the directory of `layout` has recorded files that differ from `commit`.
fn has_uncommitted_edits(layout: &Layout, repository: &Repository, commit: &str) -> Result<bool> {
    let mut worktree = Worktree::open(layout.clone())?;
    worktree.record_changes()?;
    worktree.get_head()?;
    let version = worktree.get_worktree_version()?;
    let differences = find_overlays(worktree.get_document(), &version, (repository, commit))?;
    Ok(!differences.is_empty())
}

/// Writes the files that a checkout has skipped, since the next thread starts from the disk.
fn write_postponed_files(worktree: &mut Worktree) -> Result<()> {
    if worktree.list_blocked_files()?.is_empty() {
        return Ok(());
    }
    let reason = WriteError::InUse.to_string();
    let mut files = worktree.update_files()?.blocked_files.into_iter();
    (files.find(|file| file.reason == reason))
        .map_or(Ok(()), |file| Err(Error::UnwrittenChange(file.path)))
}

fn is_unused_thread(thread: &LocalThread) -> Result<bool> {
    let layouts = Layout::list_all(&thread.repository_directory)?;
    Ok(thread.get_directory().join(UNCLAIMED_FILE_NAME).exists()
        && layouts
            .iter()
            .all(|listed| listed.layout.get_local_thread() != thread)
        && thread.open_store()?.get_counts()?.delta_count == 0)
}

/// Returns the number of imported files.
fn import_commit(
    worktree: &mut Worktree,
    repository: &Repository,
    commit: Option<&str>,
    previous: Option<&Capture>,
) -> Result<usize> {
    let manifest = seed_checkout(
        worktree,
        Some(worktree.get_store()),
        repository,
        commit,
        previous,
    )?;
    let (file_count, root_id) = (manifest.len(), format_root_id(worktree.get_layout()));
    let mut recorder = worktree.open_recorder()?;
    recorder.join_branch(MAIN_BRANCH, Frontier::default(), true)?;
    let git_branch = Some(repository.get_branch()?).filter(|name| name != DETACHED_HEAD);
    let record = GitRecord {
        commit: commit.unwrap_or_default().into(),
        previous_commit: None,
        git_branch: git_branch.map(Into::into),
    };
    recorder.write_at_base(get_time_ms(), |transaction, _| {
        // A thread exists on the host only with a delta, so one without a commit has this record too.
        transaction.add_git_record(record, None)?;
        if let Some(commit) = commit {
            append_first_import_message(transaction, commit, root_id.as_deref())?;
            transaction.import_tree(commit, manifest.clone())?;
        }
        Ok(())
    })?;
    recorder.save_checkpoint(true)?;
    Ok(file_count)
}

/// Returns the version of the thread that has the files of `commit`, which is `HEAD` of `repository` and must
/// be the thread's first commit.
pub(crate) fn find_commit_base(
    worktree: &mut Worktree,
    repository: &Repository,
    commit: Option<&str>,
) -> Result<Frontier> {
    if let Some(path) = repository.find_outdated_submodule()? {
        return Err(Error::OutdatedSubmodule(path));
    }
    match (commit, worktree.find_first_import()?) {
        (None, _) => Ok(Frontier::default()),
        (Some(actual), Some((import, expected))) if actual == expected => Ok(import.into()),
        (Some(actual), import) => Err(Error::CommitMismatch {
            expected: import.map_or("(none)".to_owned(), |(_, commit)| commit),
            actual: actual.to_owned(),
        }),
    }
}

/// Makes a checkout of the thread's first commit follow `branch`.
fn join_at_commit(
    worktree: &mut Worktree,
    repository: &Repository,
    branch: &str,
    is_owner: bool,
) -> Result<()> {
    let commit = repository.resolve_commit("HEAD")?;
    let base = find_commit_base(worktree, repository, commit.as_deref())?;
    let mut files = seed_checkout(worktree, None, repository, commit.as_deref(), None)?;
    let imported_files = worktree.get_document().list_files(&base)?.into_iter();
    let imported_paths = BTreeSet::from_iter(imported_files.map(|file| file.path));
    files.retain(|file| !imported_paths.contains(&*file.path));
    worktree.capture.save_unimported_files(&files)?;
    let mut recorder = worktree.open_recorder()?;
    recorder.join_branch(branch, base, is_owner)?;
    // Uncommitted changes may be the thread's own, from before the directory's state was deleted.
    recorder.verify_index()
}

fn seed_checkout(
    worktree: &Worktree,
    store: Option<&Store>,
    repository: &Repository,
    commit: Option<&str>,
    previous: Option<&Capture>,
) -> Result<Vec<ManifestEntry>> {
    let capture = &worktree.capture;
    let manifest = load_commit(capture, store, repository, commit, previous)?;
    capture
        .get_database()
        .save_copy(&capture.get_layout().get_seed_database_path())?;
    capture.confirm_seeded_head()?;
    capture.note_untracked_files(previous)?;
    Ok(manifest)
}

/// Makes `root` a working directory of an existing thread. `root` is absent, empty, or a git
/// checkout of the commit that the thread starts from. `download` fills the store. If it fails,
/// the store keeps what it has received. The call can be repeated until [`Worktree::finish_setup`].
pub fn clone_thread(
    root: &Path,
    thread: &str,
    branch: &str,
    download: impl Fn(&Store) -> Result<SyncReport>,
) -> Result<(Worktree, CheckoutReport)> {
    let root = resolve_path(root)?;
    if let Some(layout) = Layout::load(&root)?
        && layout.get_thread() == thread
        && is_unfinished(&layout, branch)
    {
        return continue_setup(layout, download);
    }
    let (directory, local_thread, store) = download_thread(&root, thread, download)?;
    let mut worktree = begin_joining(&directory, local_thread, branch, store)?;
    worktree.join_existing_branch(branch, false)?;
    activate_worktree(worktree)
}

/// Repeats the last steps of an interrupted command, which has already activated `layout`.
pub(crate) fn continue_setup(
    layout: Layout,
    download: impl Fn(&Store) -> Result<SyncReport>,
) -> Result<(Worktree, CheckoutReport)> {
    let mut worktree = Worktree::open(layout)?;
    worktree.sync_thread(download)?;
    activate_worktree(worktree)
}

/// Creates the state with which `directory` joins `thread` on `branch`. It replaces the state that an
/// interrupted command has prepared, and never activated, for another branch.
pub(crate) fn begin_joining(
    directory: &Directory,
    thread: LocalThread,
    branch: &str,
    store: Store,
) -> Result<Worktree> {
    if let Some(layout) = find_prepared_layout(directory, &thread)?
        && layout.get_first_branch() != branch
    {
        let path = layout.get_thread_directory();
        fs::remove_dir_all(&path).add_context("remove", &path)?;
    }
    let worktree = Worktree::from_store(directory.join_thread(thread, branch, None)?, store)?;
    begin_setup(worktree.get_layout())?;
    Ok(worktree)
}

/// Returns the state of `directory` for `thread`, if the command that creates it has not succeeded.
pub(crate) fn find_prepared_layout(
    directory: &Directory,
    thread: &LocalThread,
) -> Result<Option<Layout>> {
    let path = (directory.get_state_directory().join("threads")).join(thread.get_key());
    Ok((directory.load_layout(&path)?).filter(|layout| get_setup_marker_path(layout).exists()))
}

/// Downloads `thread` into the repository of `root`, which must not be a working directory yet.
pub(crate) fn download_thread(
    root: &Path,
    thread: &str,
    download: impl Fn(&Store) -> Result<SyncReport>,
) -> Result<(Directory, LocalThread, Store)> {
    parse_thread_name(thread)?;
    check_unused_directory(root, Repository::open(root).is_some())?;
    let is_new_directory = !root.exists();
    let directory = Directory::prepare(root)?;
    let known = LocalThread::find(&directory.repository_directory, thread)?
        .map(|known| known.claim_name(|store| download(store).map(drop)));
    let local_thread = match known
        .transpose()?
        .filter(|known| known.get_name() == thread)
    {
        Some(known) => known,
        None => LocalThread::create(&directory.repository_directory, &generate_id(), thread)?,
    };
    let (local_thread, result) = local_thread.sync(download);
    let store = local_thread.open_store()?;
    let is_unreachable = matches!(result, Err(Error::Sync(SyncError::Unavailable { .. })));
    if !is_unreachable && store.get_counts()?.delta_count == 0 {
        // The first error is the one to report.
        fs::remove_dir_all(if is_new_directory {
            root.to_owned()
        } else {
            local_thread.get_directory()
        })
        .ok();
        return result.and(Err(Error::EmptyThread(thread.to_owned())));
    }
    result?;
    Ok((directory, local_thread, store))
}

/// Forks `branch` from `version` and checks it out in `root`, which then shares `parent`'s store.
pub fn fork_worktree(
    parent: &mut Worktree,
    root: &Path,
    branch: &str,
    version: &Frontier,
) -> Result<(Worktree, CheckoutReport)> {
    let root = resolve_path(root)?;
    let (thread, parent_branch) = (
        parent.get_layout().get_local_thread().clone(),
        parent.get_branch().to_owned(),
    );
    let unfinished = find_unfinished_fork(&root, &thread, branch);
    let (is_repeated, is_new_directory) = (unfinished.is_some(), !root.exists());
    let layout = match unfinished {
        Some(layout) => layout,
        None => {
            check_unused_directory(&root, false)?;
            Directory::new(&root, &thread.repository_directory).join_thread(thread, branch, None)?
        }
    };
    begin_setup(&layout)?;
    let mut worktree = Worktree::from_store(layout, parent.get_store().clone())?;
    if !worktree.load_state()?.has_joined() {
        let version = &match version.len() {
            ..=1 => version.clone(),
            _ => parent.open_recorder()?.deduplicate_head(version)?,
        };
        worktree.capture.inherit_ignore_rules(&parent.capture)?;
        worktree
            .capture
            .inherit_listed_paths(&parent.capture, None)?;
        if !(is_repeated && is_unused_branch(parent.get_document(), branch))
            && let Err(error) = parent.replica.create_branch(branch, Some(version), None)
        {
            // The first error is the one to report.
            fs::remove_dir_all(root.join(STATE_DIRECTORY_NAME)).ok();
            fs::remove_dir_all(worktree.get_layout().get_state_directory()).ok();
            if is_new_directory {
                fs::remove_dir(&root).ok();
            }
            return Err(error.into());
        }
        parent.replica.switch_branch(&parent_branch)?;
        worktree
            .open_recorder()?
            .join_branch(branch, Frontier::default(), true)?;
    }
    let (worktree, report) = activate_worktree(worktree)?;
    worktree.finish_setup()?;
    Ok((worktree, report))
}

/// Returns the state that an interrupted fork of `branch` has left in `root`.
fn find_unfinished_fork(root: &Path, thread: &LocalThread, branch: &str) -> Option<Layout> {
    // The check that `root` is unused reports these errors.
    let directory = Directory::find(root).ok()??;
    find_prepared_layout(&directory, thread)
        .ok()?
        .filter(|layout| layout.get_local_thread() == thread && is_unfinished(layout, branch))
}

/// Returns whether `branch` is known to have only its fork marker.
fn is_unused_branch(document: &mut Document, branch: &str) -> bool {
    let Ok(head) = document.get_head(branch) else {
        return false;
    };
    matches!(head[..], [delta] if document.get_run_structure(delta).is_ok_and(|header| header.operation == Operation::Fork))
}

/// This file exists while the `clone` or `fork` that creates the directory has not succeeded.
fn get_setup_marker_path(layout: &Layout) -> PathBuf {
    layout.get_thread_directory().join("unfinished.json")
}

fn begin_setup(layout: &Layout) -> Result<()> {
    write_json_file(&get_setup_marker_path(layout), &true)
}

pub(crate) fn is_unfinished(layout: &Layout, branch: &str) -> bool {
    layout.get_first_branch() == branch && get_setup_marker_path(layout).exists()
}

impl Worktree {
    /// Notes that the command that created this directory has succeeded, so that repeating it is an error.
    pub fn finish_setup(&self) -> Result<()> {
        let path = get_setup_marker_path(self.get_layout());
        fs::remove_file(&path).add_context("remove", &path)
    }

    /// Starts following `branch` in a directory that is empty, or a checkout of the thread's first commit.
    pub(crate) fn join_existing_branch(&mut self, branch: &str, is_owner: bool) -> Result<()> {
        match Repository::open(self.get_layout().get_root()) {
            Some(repository) => join_at_commit(self, &repository, branch, is_owner),
            None => (self.open_recorder()?).join_branch(branch, Frontier::default(), is_owner),
        }
    }

    /// Lists the files that have a conflict, and do not show it between markers.
    pub(crate) fn list_unmarked_conflicts(&mut self) -> Result<Vec<String>> {
        let (files, mut paths) = (self.capture.load_marked_files()?.0, Vec::new());
        for path in self.list_conflicted_paths()? {
            let state =
                (files.get(&path)).map(|file| self.capture.inspect_markers(&path, &file.text));
            if state
                .transpose()?
                .is_none_or(|state| state == MarkerState::Absent)
            {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// Keeps listing what needs the user's attention in the directory's `previous` thread.
    fn inherit_notices(&self, previous: &mut Worktree) -> Result<()> {
        self.capture.inherit_warnings(&previous.capture)?;
        let thread = previous.get_layout().get_thread().to_owned();
        let messages = match previous.list_unmarked_conflicts() {
            Ok(paths) => Vec::from_iter(paths.iter().map(|path| {
                format!("{path} had an unresolved conflict when this directory left thread {thread}, so it may mix both sides")
            })),
            Err(error) => vec![format!(
                "cannot list the conflicts of thread {thread}: {}",
                error.format_chain()
            )],
        };
        (messages.iter())
            .try_for_each(|message| self.capture.get_database().add_warning(message, 1))
    }

    /// Without the recorder's state, a later command would have to guess the branch and the base.
    fn activate(&self) -> Result<()> {
        self.get_store().flush()?;
        self.get_layout().activate()
    }
}

pub(crate) fn activate_worktree(mut worktree: Worktree) -> Result<(Worktree, CheckoutReport)> {
    worktree.activate()?;
    worktree.is_checkout_requested = true;
    let report = worktree.update_files()?;
    // Stores the fingerprints of the new files, so that the first hook need not read them.
    worktree.record_changes()?;
    Ok((worktree, report))
}

fn check_unused_directory(root: &Path, allows_files: bool) -> Result<()> {
    if Layout::load(root)?.is_some() {
        return Err(Error::AlreadyInitialized(root.to_owned()));
    }
    if !allows_files && root.exists() {
        let mut entries = fs::read_dir(root).add_context("list", root)?.flatten();
        if entries.any(|entry| entry.file_name() != STATE_DIRECTORY_NAME) {
            return Err(Error::DirectoryNotEmpty(root.to_owned()));
        }
    }
    Ok(())
}

/// Fills the file index with the files of `commit`, saves their blobs in `store`, and returns the manifest.
pub(crate) fn load_commit(
    capture: &Capture,
    store: Option<&Store>,
    repository: &Repository,
    commit: Option<&str>,
    previous: Option<&Capture>,
) -> Result<Vec<ManifestEntry>> {
    let mut entries = commit.map_or(Ok(Vec::new()), |commit| repository.list_tree(commit, &[]))?;
    entries.retain(|entry| is_recordable_path(&entry.path));
    let digests = QuarantineDigests::load(capture.get_layout())?;
    let batches = entries
        .par_chunks(IMPORT_BATCH_FILE_COUNT)
        .map(|batch| load_files(store, repository, batch, &digests));
    let manifest = batches.collect::<Result<Vec<_>>>()?.concat();
    let create_entry = |file: &ManifestEntry| IndexEntry {
        is_forced: true,
        ..IndexEntry::from_blob(file.blob, file.mode)
    };
    capture.seed_index(
        commit,
        &Vec::from_iter(
            manifest
                .iter()
                .map(|file| (&*file.path, create_entry(file))),
        ),
        previous,
    )?;
    Ok(manifest)
}

fn load_files(
    store: Option<&Store>,
    repository: &Repository,
    entries: &[TreeEntry],
    digests: &QuarantineDigests,
) -> Result<Vec<ManifestEntry>> {
    let (mut batch, mut files) = (Batch::default(), Vec::new());
    for (entry, content) in entries.iter().zip(repository.read_files(entries)?) {
        let Some(content) = content else { continue };
        // The first scan takes such a file for a new one, and quarantines it.
        if store.is_some() && !digests.find_ranges(&content.bytes).is_empty() {
            continue;
        }
        let blob = IndexEntry::new(&content).blob;
        files.push(ManifestEntry {
            path: entry.path.as_str().into(),
            mode: content.mode,
            blob,
            scalar_count: content.as_text().map(|text| text.chars().count() as u32),
        });
        batch.blobs.push((blob, content.bytes));
    }
    if let Some(store) = store {
        store.commit_unsynced(batch)?;
    }
    Ok(files)
}
