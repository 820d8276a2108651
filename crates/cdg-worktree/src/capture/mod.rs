//! The first stage of recording: copies changed files and hook events, in order, to the spool.
//!
//! The spool keeps each intermediate state of a file, so two tool calls that edit one file stay
//! distinct although no watcher runs. The `record` module turns the spool into deltas.

mod admission_migration;
pub mod checksum;
mod commits;
pub mod database;
pub(crate) mod disk_state;
pub mod event_files;
mod existing_files;
mod file_rules;
mod filter_migration;
mod filtered_files;
mod fork_rules;
pub mod git_changes;
pub(crate) mod hidden_edits;
mod ignored_inventory;
pub mod index_editor;
mod large_values;
pub mod markers;
mod migration;
mod moves;
mod named_files;
mod private_copies;
mod private_files;
mod provenance;
mod recorded_text;
mod removed_files;
pub(crate) mod restarts;
mod saved_commits;
pub mod scanning;
mod sketches;
pub mod spool;
mod submodules;
mod temporary_copies;
mod unfinished_changes;
mod unimported_files;
mod unrecorded_writes;
mod unscanned_calls;
mod unscanned_edits;

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::Serialize;

use crate::clock::{convert_to_ms, get_time_ms};
use crate::diff::mentions_name;
use crate::disk::durability::sync_files;
use crate::disk::handle::{DirectoryHandle, Metadata};
use crate::disk::scan::Scope;
use crate::disk::split_path;
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::hooks::event::{DeferredChanges, EventKind, HookEvent, ToolEffect};
use crate::hooks::failures::{clear_failures, list_failures};
use crate::layout::{Layout, LeaseKind};
use database::Database;
use disk_state::DiskState;
use event_files::EventId;
use restarts::{MOUNT_KEY, Mount};
use spool::Observation;
use unrecorded_writes::IgnoredChanges;

/// How long a call without an opening hook is assumed to have run.
pub const ASSUMED_CALL_DURATION_MS: u64 = 600_000;

/// Something that was not captured.
#[derive(Serialize)]
pub struct Warning {
    pub message: String,
    pub count: u32,
}

pub struct Capture {
    layout: Layout,
    database: Database,
    /// The repository whose rules apply. A fork borrows that of its parent.
    repository: Option<Repository>,
    ignored_changes: RefCell<IgnoredChanges>,
}

impl Capture {
    pub fn open(layout: Layout) -> Result<Self> {
        existing_files::create_scan_time(&layout)?;
        Ok(Self::from_database(
            Database::open(&layout.get_database_path())?,
            layout,
        ))
    }

    /// See [`Database::open_exclusive`].
    pub(crate) fn open_exclusive(layout: Layout) -> Result<Self> {
        let database = Database::open_exclusive(&layout.get_database_path())?;
        Ok(Self::from_database(database, layout))
    }

    /// For a directory that cannot be written: the index and the spool are empty, and in memory.
    pub fn open_empty(layout: Layout) -> Result<Self> {
        Ok(Self::from_database(Database::open_in_memory()?, layout))
    }

    fn from_database(database: Database, layout: Layout) -> Self {
        Self {
            database,
            repository: layout.open_repository(),
            ignored_changes: RefCell::default(),
            layout,
        }
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn get_database(&self) -> &Database {
        &self.database
    }

    /// Returns the repository, if this directory is a git checkout.
    pub fn get_checkout(&self) -> Option<&Repository> {
        self.repository
            .as_ref()
            .filter(|repository| !repository.is_borrowed())
    }

    /// Spools the changes in `scope`, unless `should_keep` rejects them. Returns its answer.
    pub fn observe_disk(
        &mut self,
        scope: &Scope,
        should_keep: impl FnOnce(&mut DiskState) -> bool,
    ) -> Result<bool> {
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        let mut state = self.scan_disk(scope, None)?;
        let is_kept = should_keep(&mut state);
        if is_kept {
            self.save_disk_state(state, None::<fn() -> _>)?;
        }
        Ok(is_kept)
    }

    /// Spools the changes that precede `event`, and then the event.
    pub fn observe_hook(&self, id: EventId, event: &mut HookEvent, text: &str) -> Result<()> {
        let database = &self.database;
        let Some(scope) = event.get_scope() else {
            return database.run_transaction(|| {
                database.append_unspooled_events()?;
                database.append_event(id, event, text)
            });
        };
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        event.scan_start_ms = Some(get_time_ms());
        let EventKind::ToolEnd(call) = &event.kind else {
            let state = self.scan_disk(&scope, None)?;
            event
                .unsettled_paths
                .extend(state.unsettled_paths.iter().cloned());
            event.deferred_changes = self.read_deferred_changes(&state);
            return self.save_disk_state(state, Some(|| database.append_event(id, event, text)));
        };
        let (state, call_key) = (
            self.scan_disk(&scope, Some(&call.list_written_paths()))?,
            event.format_call_key(call),
        );
        event.is_unscanned = (state.unsettled_paths.difference(&state.deferred_paths))
            .any(|path| call.paths.contains(path) || mentions_name(text, split_path(path).1));
        event.deferred_changes = self.read_deferred_changes(&state);
        let append_event = || {
            if let EventKind::ToolEnd(call) = &mut event.kind
                && call.effect == ToolEffect::WritesAnyPath
                && call.unrecorded_path.is_none()
            {
                let start_time_ms = database.find_start_time(&call_key)?;
                let start_time_ms = start_time_ms
                    .unwrap_or(id.get_time_ms().saturating_sub(ASSUMED_CALL_DURATION_MS));
                self.inspect_ended_call(call, start_time_ms, text)?;
            }
            database.append_event(id, event, text)
        };
        self.save_disk_state(state, Some(append_event))
    }

    /// `append_event` appends the hook whose scan `state` is from.
    fn save_disk_state(
        &self,
        mut state: DiskState,
        append_event: Option<impl FnOnce() -> Result<()>>,
    ) -> Result<()> {
        let (database, time_ms) = (&self.database, get_time_ms());
        let mount = Mount::read(self.layout.get_root());
        let restart_time_ms = self.find_restart_time_ms(&mount)?;
        let emptied_paths = self.extract_emptied_files(&mut state, restart_time_ms)?;
        let mut moves = self.find_proven_moves(&mut state)?;
        self.add_removed_submodule_files(&mut state)?;
        let commits = self.list_new_commits(&state)?;
        let git_change = self.extract_git_change(&mut state, &moves)?;
        self.find_duplicated_paths(&state, &mut moves)?;
        let git_files = git_change.as_ref().map_or(&[][..], |(_, files)| files);
        let saved_commits = self.list_saved_commits(&state, git_files)?;
        (state.inspected_paths).retain(|path| !state.unsettled_paths.contains(path));
        sync_files(&self.open_root()?, &state.inspected_paths)
            .add_context("sync the changed files in", self.layout.get_root())?;
        let scan_time = self.compute_scan_time(&state)?;
        database.run_transaction(|| {
            database.append_unspooled_events()?;
            database.add_ignored_paths(&state.ignored_paths)?;
            self.note_directory_changes(&state.records.keys().map(String::as_str).collect())?;
            if state.is_exhaustive {
                database.set_value(MOUNT_KEY, &mount)?;
            }
            if !emptied_paths.is_empty() {
                let observation = Observation::Changes {
                    precedes_hook: false,
                    old_blobs: BTreeMap::new(),
                    emptied_paths,
                    write_time_ms: None,
                    moves: Default::default(),
                    git_baseline: None,
                    is_after_restart: true,
                    reconverted_paths: Default::default(),
                    modification_times_ms: BTreeMap::new(),
                };
                database.append_entry(time_ms, &observation, &[])?;
            }
            self.spool_commits(time_ms, commits.before_git_change)?;
            for (commit, files) in saved_commits {
                database.append_entry(time_ms, &Observation::SavedCommit(commit), &files)?;
            }
            if let Some((change, files)) = git_change {
                database.append_entry(time_ms, &Observation::Git(change), &files)?;
            }
            if !state.changes.is_empty() {
                let observation = Observation::Changes {
                    precedes_hook: append_event.is_some(),
                    old_blobs: std::mem::take(&mut state.old_blobs),
                    emptied_paths: Vec::new(),
                    write_time_ms: self
                        .find_write_time(&state)
                        .map(|write_ms| write_ms.min(time_ms)),
                    moves,
                    git_baseline: self.load_git_baseline(&state)?,
                    is_after_restart: restart_time_ms.is_some(),
                    reconverted_paths: state.reconverted_paths.iter().cloned().collect(),
                    modification_times_ms: self.read_modification_times(&state),
                };
                database.append_entry(time_ms, &observation, &state.changes)?;
            }
            append_event.map_or(Ok(()), |append_event| append_event())?;
            self.spool_commits(time_ms, commits.after_changes)?;
            self.save_index(state)
        })?;
        self.save_scan_time(scan_time)
    }

    fn read_modification_times(&self, state: &DiskState) -> BTreeMap<String, u64> {
        BTreeMap::from_iter(state.changes.iter().filter_map(|change| {
            Some((
                change.path.clone(),
                self.read_modification_time(&change.path)?,
            ))
        }))
    }

    fn read_deferred_changes(&self, state: &DiskState) -> DeferredChanges {
        let paths = state.deferred_paths.iter();
        (paths.map(|path| (path.clone(), self.read_modification_time(path)))).collect()
    }

    fn read_modification_time(&self, path: &str) -> Option<u64> {
        let metadata = self.layout.get_root().join(path).symlink_metadata();
        Some(convert_to_ms(metadata.ok()?.modified().ok()?))
    }

    /// If `HEAD` has moved since the last scan, returns when the first of the changed files was written.
    /// The project index links a commit only to edits that precede it.
    fn find_write_time(&self, state: &DiskState) -> Option<u64> {
        let old = (state.old_git.as_ref()).filter(|old| old.head != state.new_git.head)?;
        let repository = self.get_checkout()?;
        let paths = state.changes.iter().map(|change| &change.path);
        // The files of a moved directory keep their times.
        let written_paths = paths.filter(|path| {
            !state.created_paths.contains(*path) || repository.is_created_since(path, old)
        });
        written_paths
            .filter_map(|path| Metadata::read(&self.layout.get_root().join(path)).ok())
            .map(|metadata| metadata.get_change_time_ms())
            .min()
    }

    /// Call this when scans stop for long. The directory's changes meanwhile have no known time.
    pub(crate) fn remove_scan_times(&self) -> Result<()> {
        self.database.remove_value(MOUNT_KEY)
    }

    pub fn open_root(&self) -> Result<DirectoryHandle> {
        let root = self.layout.get_root();
        DirectoryHandle::open_root(root).add_context("open", root)
    }

    pub fn list_warnings(&self) -> Result<Vec<Warning>> {
        let mut counts = BTreeMap::from_iter(self.database.list_warnings()?);
        for message in list_failures(&self.layout) {
            *counts.entry(message).or_default() += 1;
        }
        Ok(counts
            .into_iter()
            .map(|(message, count)| Warning { message, count })
            .collect())
    }

    /// Takes over the warnings of the directory's `previous` thread.
    pub(crate) fn inherit_warnings(&self, previous: &Capture) -> Result<()> {
        for (message, count) in previous.database.list_warnings()? {
            self.database.add_warning(&message, count)?;
        }
        previous.database.clear_warnings()
    }

    pub fn clear_warnings(&self) -> Result<()> {
        clear_failures(&self.layout)?;
        self.database.clear_warnings()
    }
}
