//! Git worktrees inside a working directory, such as Claude Code's `.claude/worktrees/NAME`.
//!
//! The first hook in one makes it a fork, on a branch with the directory's name. Its state is kept
//! in the parent's, so the parent can still record its spool after `git worktree remove`.

use std::fs::{self, File};
use std::path::Path;

use crate::capture::database::Database;
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::hooks::event::ToolEffect;
use crate::layout::{Layout, LockKind};
use crate::record::Timeouts;
use crate::setup::load_commit;
use crate::worktree::Worktree;

/// Returns the working directory that records `path`: a git worktree inside the checkout that
/// `layout` belongs to, that checkout, or else `layout`.
pub fn select_layout(layout: &Layout, path: &Path) -> Result<Layout> {
    let outer_directory = layout.get_root().parent().filter(|_| layout.is_nested());
    let parent = outer_directory.and_then(|directory| Layout::discover(directory).ok());
    let parent = parent.as_ref().unwrap_or(layout);
    if !path.starts_with(parent.get_root()) {
        return Ok(layout.clone());
    }
    let mut directories = path
        .ancestors()
        .take_while(|directory| *directory != parent.get_root());
    let found = directories.find_map(|root| Some((root, Repository::open(root)?)));
    let Some((root, repository)) = found.filter(|(_, repository)| {
        Repository::open(parent.get_root())
            .is_some_and(|outer| outer.shares_objects_with(repository))
    }) else {
        return Ok(parent.clone());
    };
    let load_current = || -> Result<_> {
        let is_current =
            |found: &Layout| !found.is_nested() || found.get_thread() == parent.get_thread();
        Ok(Layout::load(root)?.filter(is_current))
    };
    if let Some(layout) = load_current()? {
        return Ok(layout);
    }
    let _lock = parent.acquire_lock(LockKind::Nested)?;
    match load_current()? {
        Some(layout) => Ok(layout),
        None => create_fork(Worktree::open(parent.clone())?, root, &repository),
    }
}

/// Forks from the thread's first import, because a git worktree lacks the parent's uncommitted
/// edits. If its `HEAD` is another commit, the first scan imports the difference.
fn create_fork(mut parent: Worktree, root: &Path, repository: &Repository) -> Result<Layout> {
    let mut recorder = parent.open_recorder()?;
    recorder.drain_spool(Timeouts::SETTLED)?;
    let parent_state = recorder.get_state().clone();
    drop(recorder);
    let import = parent.list_tree_imports()?.into_iter().next();
    let version = import
        .as_ref()
        .map_or(parent_state.base, |(delta, _)| (*delta).into());

    let name = root.file_name().unwrap_or_default().to_string_lossy();
    let branches = parent.get_document().list_branches();
    let mut names =
        std::iter::once(name.to_string()).chain((2..).map(|number| format!("{name}-{number}")));
    let branch = names
        .find(|name| !branches.contains(&name.as_str().into()))
        .expect("the sequence of names is unbounded");
    let marker = parent
        .replica
        .create_branch(&branch, Some(&version), None)?;

    let layout = parent.get_layout().prepare_nested(root, &branch)?;
    let commit = import.map(|(_, commit)| commit);
    let mut worktree =
        open_seeded_worktree(&parent, layout.clone(), repository, commit.as_deref())?;
    worktree.open_recorder()?.update_state(|state| {
        state.base = marker;
        // These link a subagent's messages to the call that started it.
        state.prompts = parent_state.prompts;
        state.subagents = parent_state.subagents;
        state.open_calls = parent_state.open_calls;
        state
            .open_calls
            .retain(|open_call| open_call.call.effect == ToolEffect::SpawnsSubagent);
    })?;
    worktree.get_store().flush()?;
    layout.activate_nested()?;
    Ok(layout)
}

/// Opens the new working directory `layout` with the files of `commit` in its index.
fn open_seeded_worktree(
    parent: &Worktree,
    layout: Layout,
    repository: &Repository,
    commit: Option<&str>,
) -> Result<Worktree> {
    let seed_path = commit
        .map(|commit| parent.get_layout().get_seed_database_path(commit))
        .filter(|path| path.exists() && !repository.has_sparse_patterns());
    if let Some(seed_path) = &seed_path {
        let path = layout.get_database_path();
        fs::copy(seed_path, &path)
            .and_then(|_| File::open(&path)?.sync_all())
            .add_context("create", &path)?;
    }
    let worktree = Worktree::from_store(layout, parent.get_store().clone())?;
    worktree.capture.inherit_ignore_rules(&parent.capture)?;
    if let (Some(commit), None) = (commit, seed_path) {
        load_commit(&worktree, repository, commit)?;
    }
    worktree.capture.confirm_seeded_head()?;
    Ok(worktree)
}

impl Worktree {
    /// Records the spools of the nested git worktrees, and deletes the state of removed ones.
    pub(crate) fn drain_nested_spools(&mut self, timeouts: Timeouts) -> Result<()> {
        let layouts = self.get_layout().list_nested()?;
        if layouts.is_empty() {
            return Ok(());
        }
        let _lock = self.get_layout().acquire_lock(LockKind::Nested)?;
        for layout in layouts
            .iter()
            .filter(|layout| layout.get_state_directory().exists())
        {
            let current = Layout::load(layout.get_root())?;
            let is_removed = current.is_none_or(|current| current.get_id() != layout.get_id());
            if Database::open(&layout.get_database_path())?.get_entry_count()? > 0 {
                let mut worktree = Worktree::from_store(layout.clone(), self.get_store().clone())?;
                let timeouts = if is_removed { Timeouts::NONE } else { timeouts };
                worktree.open_recorder()?.drain_spool(timeouts)?;
            }
            if is_removed {
                let directory = layout.get_state_directory();
                fs::remove_dir_all(directory).add_context("remove", directory)?;
            }
        }
        self.replica.refresh()?;
        Ok(())
    }
}
