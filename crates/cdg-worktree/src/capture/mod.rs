//! The first stage of recording: copies changed files and hook events, in order, to the spool.
//!
//! The spool keeps each intermediate state of a file, so two tool calls that edit one file stay
//! distinct although no watcher runs. The `record` module turns the spool into deltas.

pub mod database;
mod imports;
pub mod index_editor;
mod large_values;

use std::collections::BTreeMap;
use std::io::ErrorKind;

use serde::Serialize;

use crate::clock::get_time_ms;
use crate::disk::content::FileChange;
use crate::disk::handle::DirectoryHandle;
use crate::disk::ignore_rules::{IgnoreRules, update_ignore_texts};
use crate::disk::index::IndexEntry;
use crate::disk::scan::{Scan, Scope, scan_tree};
use crate::disk::{is_reserved_name, list_ancestors, split_path};
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::hooks::event::{EventKind, HookEvent};
use crate::layout::{Layout, LockKind};
use crate::watch::change_log::query_changed_paths;
use database::{Database, Observation};
use imports::{GitState, extract_imports};
use index_editor::IndexEditor;

const GIT_STATE_KEY: &str = "git";
const MAX_SCAN_ATTEMPT_COUNT: usize = 3;
const SKIPPED_PATHS_KEY: &str = "skipped_paths";

/// Something that was not captured.
#[derive(Serialize)]
pub struct Warning {
    pub message: String,
    pub count: u32,
}

/// A scan, and the repository at the previous scan and at this one.
struct DiskState {
    scan: Scan,
    /// Whether the scan covered every changed file.
    is_complete: bool,
    /// Whether it also covered the unchanged files.
    is_exhaustive: bool,
    old_git: GitState,
    new_git: GitState,
}

pub struct Capture {
    layout: Layout,
    database: Database,
    repository: Option<Repository>,
}

impl Capture {
    pub fn open(layout: Layout) -> Result<Self> {
        Ok(Self {
            database: Database::open(&layout.get_database_path())?,
            repository: Repository::open(layout.get_root()),
            layout,
        })
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn get_database(&self) -> &Database {
        &self.database
    }

    /// Fills the index with the files that git checked out from `head`.
    pub fn seed_index(&self, head: &str, entries: &[(String, IndexEntry)]) -> Result<()> {
        let mut index = IndexEditor::new(&self.database);
        entries
            .iter()
            .try_for_each(|(path, entry)| index.insert_entry(path, *entry))?;
        self.database.run_transaction(|| {
            let state = GitState {
                fingerprint: 0,
                head: Some(head.to_owned()),
            };
            self.database.set_value(GIT_STATE_KEY, &state)?;
            index.save()
        })
    }

    /// After [`Self::seed_index`], spares the first hook a full scan if `HEAD` is that commit.
    pub fn confirm_seeded_head(&self) -> Result<()> {
        let seeded: GitState = self.database.get_value(GIT_STATE_KEY)?.unwrap_or_default();
        let current = self.refresh_git_state(&seeded)?;
        if current.head == seeded.head {
            self.database.set_value(GIT_STATE_KEY, &current)?;
        }
        Ok(())
    }

    /// Spools the changes in `scope`, unless `should_keep` rejects them. Returns its answer.
    pub fn observe_disk(
        &mut self,
        scope: &Scope,
        should_keep: impl FnOnce(&Scan) -> bool,
    ) -> Result<bool> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let state = self.scan_disk(scope, false)?;
        let is_kept = should_keep(&state.scan);
        if is_kept {
            self.save_disk_state(state, None)?;
        }
        Ok(is_kept)
    }

    /// Spools the changes that precede `event`, and then the event.
    pub fn observe_hook(&mut self, event: HookEvent, text: &str) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let scope = event.get_scope();
        let names_moves = matches!(event.kind, EventKind::ToolEnd(_));
        let observation = Observation::Hook(event);
        let result = scope.map(|scope| {
            let state = self.scan_disk(&scope, names_moves)?;
            self.save_disk_state(state, Some((&observation, text)))
        });
        // A later scan can find the files again, but nothing repeats the event.
        if !matches!(result, Some(Ok(()))) {
            self.database
                .append_entry(get_time_ms(), &observation, text, &[])?;
        }
        result.unwrap_or(Ok(()))
    }

    /// A creation or removal may be half of a move, and git may have written any file, so both
    /// widen a partial scope. `names_moves` says that the scope has both halves of its own moves.
    fn scan_disk(&self, scope: &Scope, names_moves: bool) -> Result<DiskState> {
        let scan_scope = |scope: &Scope| {
            scan_tree(
                self.layout.get_root(),
                scope,
                &self.database.read_directories(scope)?,
            )
        };
        let old_git: GitState = self.database.get_value(GIT_STATE_KEY)?.unwrap_or_default();
        let mut new_git = self.refresh_git_state(&old_git)?;
        if matches!(scope, Scope::Paths(_)) && new_git == old_git {
            let scan = scan_scope(scope)?;
            new_git = self.refresh_git_state(&old_git)?;
            let mut paths = scan.changes.iter().map(|change| split_path(&change.path));
            let is_expected =
                names_moves && paths.all(|(directory, name)| scope.contains(directory, name));
            if (is_expected || !scan.has_tree_changes) && new_git == old_git {
                return Ok(DiskState {
                    scan,
                    is_complete: false,
                    is_exhaustive: false,
                    old_git,
                    new_git,
                });
            }
        }
        // The files and `HEAD` must be from one moment: the scan is repeated if git ran during it.
        let mut attempt_count = 1;
        loop {
            let scope = self.widen_scope(scope)?;
            let scan = scan_scope(&scope)?;
            let latest_git = self.refresh_git_state(&new_git)?;
            if latest_git == new_git || attempt_count == MAX_SCAN_ATTEMPT_COUNT {
                return Ok(DiskState {
                    scan,
                    is_complete: true,
                    is_exhaustive: matches!(scope, Scope::All),
                    old_git,
                    new_git,
                });
            }
            new_git = latest_git;
            attempt_count += 1;
        }
    }

    /// Returns a scope that has `scope` and every changed file.
    fn widen_scope(&self, scope: &Scope) -> Result<Scope> {
        if !matches!(scope, Scope::All)
            && let Some(mut changed) = query_changed_paths(&self.layout)
            && changed.watched_directory_count == self.database.get_directory_count()? as usize
        {
            if let Scope::Paths(paths) = scope {
                changed.paths.extend(paths.iter().cloned());
            }
            return Ok(Scope::from_paths(&changed.paths));
        }
        Ok(Scope::All)
    }

    /// Runs git only if the repository has changed since `known`.
    fn refresh_git_state(&self, known: &GitState) -> Result<GitState> {
        if let Some(repository) = &self.repository {
            let fingerprint = repository.get_activity_fingerprint()?;
            if fingerprint != known.fingerprint {
                return Ok(GitState {
                    fingerprint,
                    head: repository.resolve_commit("HEAD")?,
                });
            }
        }
        Ok(known.clone())
    }

    fn save_disk_state(&self, state: DiskState, hook: Option<(&Observation, &str)>) -> Result<()> {
        let DiskState {
            mut scan,
            is_complete,
            is_exhaustive,
            old_git,
            new_git,
        } = state;
        let database = &self.database;
        let mut index = IndexEditor::with_records(database, scan.records);
        let mut imports = Vec::new();
        // A new database has no earlier `HEAD` to compare with.
        if let (Some(repository), Some(head)) = (&self.repository, &new_git.head)
            && new_git != old_git
            && old_git != GitState::default()
        {
            let old_head = old_git.head.as_deref();
            imports = extract_imports(repository, old_head, head, &mut scan.changes, &mut index)?;
        }
        let time_ms = get_time_ms();
        database.run_transaction(|| {
            for import in imports {
                let observation = Observation::Import {
                    commit: import.commit,
                    earlier_commits: import.earlier_commits,
                };
                database.append_entry(time_ms, &observation, "", &import.changes)?;
            }
            if !scan.changes.is_empty() {
                let observation = Observation::Changes {
                    precedes_hook: hook.is_some(),
                };
                database.append_entry(time_ms, &observation, "", &scan.changes)?;
            }
            if let Some((observation, text)) = hook {
                database.append_entry(time_ms, observation, text, &[])?;
            }
            if is_complete {
                database.set_value(GIT_STATE_KEY, &new_git)?;
            }
            if is_exhaustive {
                database.set_value(SKIPPED_PATHS_KEY, &scan.skipped)?;
            }
            index.save()
        })
    }

    /// Returns whether a scan would skip the file at `path`, which need not exist.
    pub fn is_ignored(&self, path: &str) -> Result<bool> {
        let mut index = IndexEditor::new(&self.database);
        if index.get_entry(path)?.is_some_and(|entry| entry.is_forced) {
            return Ok(false);
        }
        let root = self.open_root()?;
        let mut rules = IgnoreRules::create_base(self.layout.get_root());
        for directory in list_ancestors(path) {
            let texts = &mut index.get_directory(directory)?.ignore_texts;
            if let Ok(Some(handle)) = root.open_descendant(directory, false) {
                update_ignore_texts(&handle, texts);
            }
            rules = rules.enter_directory(directory, texts);
        }
        Ok(path.split('/').any(is_reserved_name) || rules.is_ignored(path, false))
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

    /// Spools the file at `path` and exempts it from the ignore rules.
    pub fn force_file(&mut self, path: &str) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let root = self.open_root()?;
        let read_content = || {
            if path.split('/').any(is_reserved_name) {
                return Err(std::io::Error::other("the path is reserved"));
            }
            let (directory, name) = split_path(path);
            let handle = root
                .open_descendant(directory, false)?
                .ok_or(ErrorKind::NotFound)?;
            handle.read_file(
                name,
                &handle
                    .get_child_metadata(name)?
                    .ok_or(ErrorKind::NotFound)?,
            )
        };
        let mut content = read_content().add_context("add", path)?;
        let mut index = IndexEditor::new(&self.database);
        let converts_crlf = index
            .get_entry(path)?
            .is_some_and(|entry| entry.converts_crlf);
        if converts_crlf {
            content.convert_to_lf();
        }
        let entry = IndexEntry {
            is_forced: true,
            converts_crlf,
            ..IndexEntry::new(&content)
        };
        index.insert_entry(path, entry)?;
        self.database.run_transaction(|| {
            let change = FileChange {
                path: path.to_owned(),
                content: Some(content),
            };
            let observation = Observation::Changes {
                precedes_hook: false,
            };
            self.database
                .append_entry(get_time_ms(), &observation, "", &[change])?;
            index.save()
        })
    }

    /// Drops the ignore rules that are no longer in any `.gitignore`.
    pub fn reset_ignore_rules(&mut self) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let mut index = IndexEditor::new(&self.database);
        for path in self.database.list_directories()? {
            let record = index.get_directory(&path)?;
            record.ignore_texts.clear();
            record.fingerprint = Default::default();
        }
        self.database.run_transaction(|| index.save())
    }

    /// Adds the ignore rules that `other` has retained.
    pub fn inherit_ignore_rules(&self, other: &Capture) -> Result<()> {
        let (mut index, mut other_index) = (
            IndexEditor::new(&self.database),
            IndexEditor::new(&other.database),
        );
        for path in other.database.list_directories_with_ignore_rules()? {
            for text in &other_index.get_directory(&path)?.ignore_texts {
                let texts = &mut index.get_directory(&path)?.ignore_texts;
                if !texts.contains(text) {
                    texts.push(text.clone());
                }
            }
        }
        self.database.run_transaction(|| index.save())
    }

    pub fn open_root(&self) -> Result<DirectoryHandle> {
        let root = self.layout.get_root();
        DirectoryHandle::open_root(root).add_context("open", root)
    }

    /// Lists `(path, reason)` for the files that the last complete scan could not record.
    pub fn list_skipped_paths(&self) -> Result<Vec<(String, String)>> {
        Ok(self
            .database
            .get_value(SKIPPED_PATHS_KEY)?
            .unwrap_or_default())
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
