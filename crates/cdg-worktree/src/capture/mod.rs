//! The first stage of recording: copies changed files and hook events, in order, to the spool.
//!
//! The spool keeps each intermediate state of a file, so two tool calls that edit one file stay
//! distinct although no watcher runs. The `record` module turns the spool into deltas.

pub mod database;
mod file_rules;
pub mod git_changes;
pub mod index_editor;
mod large_values;
pub mod scanning;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::clock::get_time_ms;
use crate::disk::handle::DirectoryHandle;
use crate::disk::list_ancestors;
use crate::disk::scan::Scope;
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::hooks::event::{EventKind, HookEvent};
use crate::layout::{Layout, LockKind};
use database::{Database, Observation};
use scanning::DiskState;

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
}

impl Capture {
    pub fn open(layout: Layout) -> Result<Self> {
        Ok(Self {
            database: Database::open(&layout.get_database_path())?,
            repository: layout.open_repository(),
            layout,
        })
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
        should_keep: impl FnOnce(&DiskState) -> bool,
    ) -> Result<bool> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let state = self.scan_disk(scope, None)?;
        let is_kept = should_keep(&state);
        if is_kept {
            self.save_disk_state(state, None)?;
        }
        Ok(is_kept)
    }

    /// Spools the changes that precede `event`, and then the event.
    pub fn observe_hook(&mut self, event: HookEvent, text: &str) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let scope = event.get_scope();
        let written_paths = match &event.kind {
            EventKind::ToolEnd(call) => Some(call.paths.clone()),
            _ => None,
        };
        let observation = Observation::Hook(event);
        let result = scope.map(|scope| {
            let state = self.scan_disk(&scope, written_paths.as_deref())?;
            self.save_disk_state(state, Some((&observation, text)))
        });
        // A later scan can find the files again, but nothing repeats the event.
        if !matches!(result, Some(Ok(()))) {
            self.database
                .append_entry(get_time_ms(), &observation, text, &[])?;
        }
        result.unwrap_or(Ok(()))
    }

    fn save_disk_state(
        &self,
        mut state: DiskState,
        hook: Option<(&Observation, &str)>,
    ) -> Result<()> {
        let (database, time_ms) = (&self.database, get_time_ms());
        let git_change = self.extract_git_change(&mut state)?;
        database.run_transaction(|| {
            if let Some((change, files)) = git_change {
                database.append_entry(time_ms, &Observation::Git(change), "", &files)?;
            }
            if !state.changes.is_empty() {
                let observation = Observation::Changes {
                    precedes_hook: hook.is_some(),
                };
                database.append_entry(time_ms, &observation, "", &state.changes)?;
            }
            if let Some((observation, text)) = hook {
                database.append_entry(time_ms, observation, text, &[])?;
            }
            self.save_index(state)
        })
    }

    /// Adds a warning, and returns `true`, if `path` is in a submodule or another nested checkout.
    pub fn report_nested_checkout(&self, path: &str) -> Result<bool> {
        let root = self.layout.get_root();
        let mut directories = list_ancestors(path).skip(1);
        let Some(directory) =
            directories.find(|directory| root.join(directory).join(".git").exists())
        else {
            return Ok(false);
        };
        let message = format!(
            "an agent's edits in the nested checkout {directory} are not recorded; run `cdg init` there"
        );
        self.database.add_warning(&message, 1)?;
        Ok(true)
    }

    pub fn open_root(&self) -> Result<DirectoryHandle> {
        let root = self.layout.get_root();
        DirectoryHandle::open_root(root).add_context("open", root)
    }

    pub fn list_warnings(&self) -> Result<Vec<Warning>> {
        let mut counts = BTreeMap::from_iter(self.database.list_warnings()?);
        for (path, reason) in self.list_skipped_paths()? {
            counts.insert(format!("{path} is not recorded: {reason}"), 1);
        }
        let log = std::fs::read(self.layout.get_failure_log_path()).unwrap_or_default();
        for line in String::from_utf8_lossy(&log).lines() {
            *counts.entry(line.to_owned()).or_default() += 1;
        }
        Ok(counts
            .into_iter()
            .map(|(message, count)| Warning { message, count })
            .collect())
    }

    pub fn clear_warnings(&self) -> Result<()> {
        let path = self.layout.get_failure_log_path();
        std::fs::write(&path, "").add_context("truncate", &path)?;
        self.database.clear_warnings()
    }
}
