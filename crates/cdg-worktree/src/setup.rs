//! Creates working directories: from a git commit, from a host, or as a fork of another.
//!
//! A directory becomes visible to other commands only at its last step, so a failed or
//! interrupted `init` or `clone` can be run again.

use std::fs;
use std::path::Path;

use cdg_client::{Batch, Store};
use cdg_core::MAIN_BRANCH;
use cdg_delta::ManifestEntry;
use cdg_graph::{DeltaId, Frontier};
use rayon::prelude::*;

use crate::clock::get_time_ms;
use crate::disk::index::IndexEntry;
use crate::disk::is_reserved_name;
use crate::error::{Error, IoContext, Result};
use crate::git::{Repository, TreeEntry};
use crate::layout::{Layout, STATE_DIRECTORY_NAME, resolve_path};
use crate::record::{CheckoutReport, append_import_message};
use crate::worktree::{Worktree, parse_thread_name};

/// The files that one `git cat-file` process reads and one store commit saves.
const IMPORT_BATCH_FILE_COUNT: usize = 2000;

#[derive(serde::Serialize)]
pub struct InitOutcome {
    /// `false` if the directory has returned to a thread that it was on before.
    pub is_new: bool,
    /// `None` in a repository without commits.
    pub commit: Option<String>,
    pub imported_count: usize,
    /// The files that differ from the commit.
    pub changed_count: usize,
}

/// Starts `thread` from `HEAD` of the git checkout that contains `start`. If the checkout is on
/// another thread, that thread first receives its pending changes.
pub fn init_worktree(start: &Path, thread: &str) -> Result<(Worktree, InitOutcome)> {
    parse_thread_name(thread)?;
    let start = resolve_path(start)?;
    let found = start
        .ancestors()
        .find_map(|root| Some((root, Repository::open(root)?)));
    let (root, repository) = found.ok_or_else(|| Error::NotGitCheckout(start.clone()))?;
    if let Some(nested) = Layout::load(root)?.filter(Layout::is_nested) {
        Worktree::open(nested.clone())?.record_changes()?;
        nested.deactivate_nested()?;
    }
    let previous = Layout::load(root)?.filter(|layout| layout.get_thread() != thread);
    let mut previous = previous.map(Worktree::open).transpose()?;
    let mut worktree = create_worktree(root, thread, MAIN_BRANCH)?;
    if let Some(previous) = &mut previous {
        previous.record_changes()?;
        worktree.capture.inherit_ignore_rules(&previous.capture)?;
    }

    let is_new = worktree.get_head()?.is_empty();
    let commit = repository.resolve_commit("HEAD")?;
    let mut imported_count = 0;
    if let (true, Some(commit)) = (is_new, &commit) {
        let manifest = load_commit(&worktree, &repository, commit)?;
        imported_count = manifest.len();
        worktree
            .open_recorder()?
            .write_at_base(get_time_ms(), |transaction, _| {
                append_import_message(transaction, commit, &[])?.apply_to(transaction)?;
                Ok(transaction.import_tree(commit, manifest)?)
            })?;
    }
    worktree.get_layout().activate()?;
    let changed_count = worktree.record_changes()?.len();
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

/// Makes `root` a working directory of an existing thread. `root` is absent, empty, or a git
/// checkout of the commit that the thread starts from. `download` fills the store.
pub fn clone_thread(
    root: &Path,
    thread: &str,
    branch: &str,
    download: impl FnOnce(&Store) -> Result<()>,
) -> Result<(Worktree, CheckoutReport)> {
    parse_thread_name(thread)?;
    let root = resolve_path(root)?;
    let repository = Repository::open(&root);
    check_unused_directory(&root, repository.is_some())?;
    let is_new_directory = !root.exists();
    let layout = Layout::prepare(&root, thread, branch, None)?;
    let open_downloaded = || {
        let store = Store::open(&layout.get_store_directory(), thread)?;
        download(&store)?;
        if store.get_end_position()? == 0 {
            return Err(Error::EmptyThread(thread.to_owned()));
        }
        let mut worktree = Worktree::from_store(layout.clone(), store)?;
        if let Some(repository) = &repository
            && let Some(commit) = repository.resolve_commit("HEAD")?
        {
            let import = find_first_import(&mut worktree, &commit)?;
            load_commit(&worktree, repository, &commit)?;
            worktree
                .open_recorder()?
                .update_state(|state| state.base = import.into())?;
        }
        Ok(worktree)
    };
    let worktree = open_downloaded().inspect_err(|_| {
        let created = if is_new_directory {
            root.clone()
        } else {
            layout.get_thread_directory()
        };
        // The first error is the one to report.
        fs::remove_dir_all(created).ok();
    })?;
    activate_worktree(worktree)
}

/// Forks `branch` from `version` and checks it out in `root`, which then shares `parent`'s store.
pub fn fork_worktree(
    parent: &mut Worktree,
    root: &Path,
    branch: &str,
    version: &Frontier,
) -> Result<(Worktree, CheckoutReport)> {
    let root = resolve_path(root)?;
    check_unused_directory(&root, false)?;
    let parent_layout = parent.get_layout().clone();
    parent.replica.create_branch(branch, Some(version), None)?;
    parent.replica.switch_branch(parent_layout.get_branch())?;
    parent.get_store().flush()?;
    let store_directory = resolve_path(&parent_layout.get_store_directory())?;
    let layout = Layout::prepare(
        &root,
        parent_layout.get_thread(),
        branch,
        Some(store_directory),
    )?;
    let worktree = Worktree::from_store(layout, parent.get_store().clone())?;
    worktree.capture.inherit_ignore_rules(&parent.capture)?;
    activate_worktree(worktree)
}

fn create_worktree(root: &Path, thread: &str, branch: &str) -> Result<Worktree> {
    let layout = Layout::prepare(root, thread, branch, None)?;
    let store = Store::open(&layout.get_store_directory(), thread)?;
    Worktree::from_store(layout, store)
}

fn activate_worktree(mut worktree: Worktree) -> Result<(Worktree, CheckoutReport)> {
    worktree.get_layout().activate()?;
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

/// Returns the delta at which the thread's files are exactly those of `commit`.
fn find_first_import(worktree: &mut Worktree, commit: &str) -> Result<DeltaId> {
    let imports = worktree.list_tree_imports()?;
    let found = imports.iter().find(|(_, imported)| imported == commit);
    found
        .map(|(delta, _)| *delta)
        .ok_or_else(|| Error::CommitMismatch {
            expected: imports
                .first()
                .map_or("(none)", |(_, commit)| commit)
                .to_owned(),
            actual: commit.to_owned(),
        })
}

/// Stores the blobs of `commit`, fills the file index with its files, and returns its manifest.
pub(crate) fn load_commit(
    worktree: &Worktree,
    repository: &Repository,
    commit: &str,
) -> Result<Vec<ManifestEntry>> {
    let mut entries = repository.list_tree(commit, &[])?;
    entries.retain(|entry| {
        cdg_delta::validate_path(&entry.path).is_ok()
            && !entry.path.split('/').any(is_reserved_name)
    });
    entries.sort_unstable_by(|left, right| left.path.cmp(&right.path));
    let store = worktree.get_store();
    let (batches, (converted_paths, sparse_paths)) = rayon::join(
        || {
            let batches = entries.par_chunks(IMPORT_BATCH_FILE_COUNT);
            batches
                .map(|batch| store_files(store, repository, batch))
                .collect::<Result<Vec<_>>>()
        },
        || {
            rayon::join(
                || repository.list_converted_paths(&entries),
                || repository.list_sparse_paths(),
            )
        },
    );
    let (converted_paths, sparse_paths) = (converted_paths?, sparse_paths?);
    let (mut manifest, mut index_entries) = (Vec::new(), Vec::new());
    for (file, mut entry) in batches?.into_iter().flatten() {
        entry.converts_crlf &= converted_paths.contains(&*file.path);
        if !sparse_paths.contains(&*file.path) {
            index_entries.push((file.path.to_string(), entry));
        }
        manifest.push(file);
    }
    worktree.capture.seed_index(commit, &index_entries)?;
    let layout = worktree.get_layout();
    if sparse_paths.is_empty() && !layout.is_nested() {
        worktree
            .capture
            .get_database()
            .save_copy(&layout.get_seed_database_path(commit))?;
    }
    Ok(manifest)
}

fn store_files(
    store: &Store,
    repository: &Repository,
    entries: &[TreeEntry],
) -> Result<Vec<(ManifestEntry, IndexEntry)>> {
    let (mut batch, mut files) = (Batch::default(), Vec::new());
    for (tree_entry, content) in entries.iter().zip(repository.read_files(entries)?) {
        let Some(content) = content else { continue };
        let entry = IndexEntry {
            is_forced: true,
            converts_crlf: content.is_convertible(),
            ..IndexEntry::new(&content)
        };
        let file = ManifestEntry {
            path: tree_entry.path.as_str().into(),
            mode: content.mode,
            blob: entry.blob,
            scalar_count: content.as_text().map(|text| text.chars().count() as u32),
        };
        files.push((file, entry));
        batch.blobs.push((entry.blob, content.bytes));
    }
    store.commit_unsynced(batch)?;
    Ok(files)
}
