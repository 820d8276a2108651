//! Git worktrees inside a working directory, such as Claude Code's `.claude/worktrees/NAME`.
//!
//! The first hook in one makes it a fork, on a branch with the directory's name. A hook never
//! waits for the recorder, so if that is busy, the branch is created when the spool is first recorded.

mod start_version;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use self::start_version::SharedCommit;
use crate::agents::Agent;
use crate::capture::Capture;
use crate::clock::get_time_ms;
use crate::disk::STATE_DIRECTORY_NAME;
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::hooks::event::{EventKind, HookEvent};
use crate::layout::{Directory, Layout, LeaseKind, acquire_setup_lease};
use crate::locks::run_with_timeout;
use crate::overlays::find_overlays;
use crate::record::{Overlays, Recorder, Timeouts, append_import_message};
use crate::setup::load_commit;
use crate::worktree::Worktree;

type SetupStep<'a> = &'a (dyn Fn(&Capture) -> Result<()> + Sync);

/// Returns the working directory that records `path`: a git worktree inside the checkout that
/// `layout` belongs to, that checkout, another directory on its thread, or else `layout`.
///
/// `call_start_ms` is the start of the call that has just ended, if that was in another directory.
/// `before_setup` is called with the root of a worktree whose state must be created.
pub fn select_layout(
    layout: &Layout,
    path: &Path,
    call_start_ms: Option<u64>,
    before_setup: &dyn Fn(&Path) -> Result<()>,
) -> Result<Layout> {
    let outer_directory = layout.get_root().parent().filter(|_| layout.is_nested());
    let parent = outer_directory.and_then(|directory| Layout::discover(directory).ok());
    let parent = parent.as_ref().unwrap_or(layout);
    if !path.starts_with(parent.get_root()) && !parent.owns_agent_worktree(path)? {
        let others = Layout::list_active(layout.get_repository_directory())?.into_iter();
        let other = others
            .filter(|other| other.is_related_to(layout) && path.starts_with(other.get_root()))
            .max_by_key(|other| other.get_root().as_os_str().len());
        return match other {
            Some(other) => select_layout(&other, path, call_start_ms, before_setup),
            None => Ok(layout.clone()),
        };
    }
    // A fork inside the checkout has no git repository.
    if let Some(fork) = parent.find_related(path)
        && Repository::open(fork.get_root()).is_none()
    {
        return Ok(fork);
    }
    let mut directories = path
        .ancestors()
        .take_while(|directory| *directory != parent.get_root());
    // A submodule shares no objects, and belongs to the worktree that contains it.
    let found = directories.find_map(|root| {
        let repository = Repository::open(root)?;
        let outer = Repository::open(parent.get_root())?;
        (outer.shares_objects_with(&repository)).then_some((root, repository))
    });
    let Some((root, repository)) = found else {
        return Ok(parent.clone());
    };
    let load_current = || -> Result<_> {
        let is_current = |found: &Layout| !found.is_nested() || found.is_linked_to(parent);
        Ok(Layout::load(root)?.filter(is_current))
    };
    if let Some(layout) = load_current()? {
        return Ok(layout);
    }
    before_setup(root)?;
    let _lease = acquire_setup_lease(parent.get_repository_directory())?;
    match load_current()? {
        Some(layout) => Ok(layout),
        None => create_fork(parent, root, &repository, call_start_ms),
    }
}

impl Layout {
    /// Returns whether `path` is in an agent's worktree that has no thread, or is a fork of this
    /// checkout. Those of a conversation in a linked worktree are in the main checkout too.
    pub(crate) fn owns_agent_worktree(&self, path: &Path) -> Result<bool> {
        let is_root = |root: &&Path| {
            let mut directories =
                (Agent::ALL.iter()).filter_map(|agent| agent.get_installation().worktree_directory);
            (root.parent()).is_some_and(|parent| directories.any(|name| parent.ends_with(name)))
        };
        let Some(root) = path.ancestors().find(is_root) else {
            return Ok(false);
        };
        let repositories = Repository::open(self.get_root()).zip(Repository::open(root));
        if !repositories.is_some_and(|(own, other)| own.shares_objects_with(&other)) {
            return Ok(false);
        }
        Ok(match Layout::load(root)? {
            Some(layout) => {
                (layout.find_parent()?).is_some_and(|parent| parent.get_root() == self.get_root())
            }
            None => true,
        })
    }

    /// Returns whether a call of an agent in `other` may be recorded in this directory, with its prompt.
    pub(crate) fn is_related_to(&self, other: &Layout) -> bool {
        let [project, other_project] =
            [self, other].map(|layout| layout.get_thread().split('/').next());
        self.get_root() != other.get_root()
            && self.get_repository_directory() == other.get_repository_directory()
            && (self.is_linked_to(other) || (!self.is_nested() && project == other_project))
    }

    /// Returns the related directory whose scans cover `path`.
    pub(crate) fn find_related(&self, path: &Path) -> Option<Layout> {
        let is_root = |root: &&Path| {
            [".git", STATE_DIRECTORY_NAME]
                .iter()
                .any(|name| root.join(name).exists())
        };
        let root = path
            .ancestors()
            .find(is_root)
            .filter(|root| *root != self.get_root())?;
        let directory = Directory::find(root).ok()??;
        let other = directory
            .load_layout(&directory.get_state_directory())
            .ok()??;
        other.is_related_to(self).then_some(other)
    }
}

/// The branch starts at the [`SharedCommit`], and the first scan records how `HEAD` differs from that.
fn create_fork(
    parent: &Layout,
    root: &Path,
    repository: &Repository,
    call_start_ms: Option<u64>,
) -> Result<Layout> {
    let previous = Layout::load(root)?;
    // Set if the call has created the worktree.
    let call_start_time = (call_start_ms
        .map(|start_ms| UNIX_EPOCH + Duration::from_millis(start_ms)))
    .filter(|start_time| {
        let creation_time = root.metadata().and_then(|metadata| metadata.created());
        creation_time.is_ok_and(|time| time >= *start_time)
    });
    let name = root.file_name().unwrap_or_default().to_string_lossy();
    let layout = Directory::prepare(root)?.join_thread(
        parent.get_local_thread().clone(),
        &name,
        Some(parent),
    )?;
    let (seed_path, path) = (parent.get_seed_database_path(), layout.get_database_path());
    let (is_new, is_indexed) = (!path.exists(), path.exists() || seed_path.exists());
    if is_new && seed_path.exists() {
        let staged_path = path.with_extension("new");
        fs::copy(seed_path, &staged_path)
            .and_then(|_| File::open(&staged_path)?.sync_all())
            .and_then(|()| fs::rename(&staged_path, &path))
            .add_context("create", &path)?;
    }
    let capture = Capture::open(layout.clone())?;
    if !is_indexed || capture.get_database().get_directory_count()? == 0 {
        let commit = Worktree::open(parent.clone())?
            .find_first_import()?
            .map(|(_, commit)| commit);
        load_commit(&capture, None, repository, commit.as_deref(), None)?;
    }
    if is_new && let Some(parent_repository) = parent.open_repository() {
        SharedCommit::seed_index(&capture, [repository, &parent_repository])?;
    }
    let note_untracked_files = |capture: &Capture| {
        if call_start_time.is_some() {
            // Only a copy of one of the parent's files can predate the thread.
            return capture.inherit_listed_paths(&Capture::open(parent.clone())?, call_start_time);
        }
        let previous = previous.clone().map(Capture::open).transpose()?;
        capture.note_untracked_files(previous.as_ref())
    };
    // Each step waits for its own git processes, and the agent waits for all of them.
    let steps: [SetupStep<'_>; 3] = [
        &note_untracked_files,
        &|capture| capture.refresh_rules().map(drop),
        &Capture::confirm_seeded_head,
    ];
    std::thread::scope(|scope| {
        let layout = &layout;
        let threads = steps.map(|step| scope.spawn(move || step(&Capture::open(layout.clone())?)));
        capture.inherit_ignore_rules(&Capture::open(parent.clone())?)?;
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("the step has not panicked"))
    })?;
    if let Some(previous) = previous.map(Capture::open).transpose()? {
        capture.inherit_ignore_rules(&previous)?;
        capture.inherit_marked_files(&previous)?;
    }
    layout.activate()?;
    if run_with_timeout(Duration::ZERO, || parent.acquire_lease(LeaseKind::Record)).is_ok() {
        Worktree::open(layout.clone())?.start_nested_branch()?;
    }
    Ok(layout)
}

impl Worktree {
    /// Records the parent's calls that have resumed a subagent, which the later events here lead to.
    pub(crate) fn record_parent_resumptions(&mut self) -> Result<()> {
        let Some(layout) = self.get_layout().find_parent()? else {
            return Ok(());
        };
        let entries = Capture::open(layout.clone())?
            .get_database()
            .list_entries()?;
        let is_resumption = |event: &HookEvent| matches!(&event.kind, EventKind::ToolStart(call) if call.spawned_subagent.is_some());
        for call in (entries.iter()).filter(|entry| entry.get_event().is_some_and(is_resumption)) {
            // The parent's git may have merged the edits that precede the call.
            (self.open_recorder()?)
                .drain_entries(Timeouts::SETTLED, |entry| entry.time_ms < call.time_ms)?;
            let mut parent = Worktree::from_store(layout.clone(), self.get_store().clone())?;
            parent.prepare_recording()?;
            (parent.open_recorder()?)
                .drain_entries(Timeouts::NONE, |entry| entry.sequence <= call.sequence)?;
        }
        Ok(())
    }

    /// Creates the branch of a nested git worktree that has none yet.
    pub(crate) fn start_nested_branch(&mut self) -> Result<()> {
        let layout = self.get_layout().clone();
        if !layout.is_nested() || self.load_state()?.has_joined() || self.is_copy()? {
            return Ok(());
        }
        let (shared_commit, mut parent_state) = (SharedCommit::load(&self.capture)?, None);
        let mut version = None;
        if let Some(parent) = layout.find_parent()? {
            let mut parent = Worktree::from_store(parent, self.get_store().clone())?;
            parent.drain_spool(Timeouts::SETTLED)?;
            if let Some(shared_commit) = &shared_commit {
                version = shared_commit.find_version(&mut parent)?;
            }
            parent_state = Some(parent.load_state()?);
        }
        let import = self.find_first_import()?.map(|(delta, _)| delta);
        let version = version.unwrap_or_else(|| import.into_iter().collect());
        let record = shared_commit.map(|shared_commit| shared_commit.create_record());
        let mut overlaid_paths = BTreeSet::new();
        if let Some((record, repository)) = record.as_ref().zip(layout.open_repository()) {
            let commit = (&repository, &*record.commit);
            overlaid_paths
                .extend(find_overlays(self.get_document(), &version, commit)?.into_keys());
        }
        let mut recorder = Recorder::open(&self.capture, &mut self.replica, &self.author)?;
        if !recorder.get_state().has_joined() {
            recorder.start_branch(layout.get_first_branch(), version)?;
            recorder.write_at_base(get_time_ms(), |transaction, state| {
                if let Some(parent) = &parent_state {
                    state.inherit_conversations(parent);
                }
                if let Some(record) = &record {
                    let message = append_import_message(transaction, &record.commit)?;
                    let start = transaction.add_git_record(record.clone(), Some(message))?;
                    state.overlays = Overlays::new(start, overlaid_paths.clone());
                }
                Ok(())
            })?;
            recorder.save_checkpoint(true)?;
        }
        Ok(())
    }
}
