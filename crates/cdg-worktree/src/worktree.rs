//! [`Worktree`]: a working directory together with its replica.

use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_client::{Document, Replica, Store, Transaction};
use cdg_core::HistoryFilter;
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Frontier};

use crate::capture::{Capture, Warning};
use crate::clock::get_time_ms;
use crate::disk::is_within_path;
use crate::disk::scan::Scope;
use crate::error::{Error, IoContext, Result};
use crate::layout::Layout;
use crate::record::{
    BatchFilter, BlockedFile, Cause, CheckoutReport, FileUpdate, ImportKind, Recorder, Timeouts,
    list_diff_imports, list_suffixed_paths, read_content, state, write_updates,
};

/// A checkout is repeated when a file changes on disk between the scan and the write.
const MAX_CHECKOUT_ATTEMPT_COUNT: usize = 3;

pub struct Worktree {
    pub(crate) capture: Capture,
    pub(crate) replica: Replica,
    author: String,
}

impl Worktree {
    pub fn open(layout: Layout) -> Result<Self> {
        let store = Store::open_existing(&layout.get_store_directory())?;
        Self::from_store(layout, store)
    }

    pub(crate) fn from_store(layout: Layout, store: Store) -> Result<Self> {
        let author = cdg_client::get_default_author();
        let mut replica = Replica::from_store(store, &author)?;
        replica.switch_branch(layout.get_branch())?;
        replica.defer_flushes();
        Ok(Self {
            capture: Capture::open(layout)?,
            replica,
            author,
        })
    }

    pub fn get_layout(&self) -> &Layout {
        self.capture.get_layout()
    }

    pub fn get_store(&self) -> &Store {
        self.replica.get_store()
    }

    /// Returns the thread as of the last call that recorded, checked out or read the head.
    pub fn get_document(&mut self) -> &mut Document {
        self.replica.get_document()
    }

    pub fn get_head(&mut self) -> Result<Frontier> {
        Ok(self.replica.get_head()?)
    }

    /// Returns the version in which the recorded file at `path` has the content that is on disk.
    pub fn get_disk_version(&mut self, path: &str) -> Result<Frontier> {
        let version = self.open_recorder()?.get_state().get_base(path).clone();
        let mut skipped = self.capture.list_skipped_paths()?.into_iter();
        if let Some((path, reason)) = skipped.find(|(skipped_path, _)| skipped_path == path) {
            return Err(Error::NotRecorded { path, reason });
        }
        if self.get_document().find_file(&version, path)?.is_none()
            && self.capture.is_ignored(path)?
        {
            let reason = "it matches an ignore rule; `cdg add` records it".to_owned();
            return Err(Error::NotRecorded {
                path: path.to_owned(),
                reason,
            });
        }
        Ok(version)
    }

    /// Returns the fork marker of this branch, or else the thread's first import.
    pub fn get_start_version(&mut self) -> Result<Frontier> {
        let head = self.get_head()?;
        let (branch, document) = (
            self.capture.get_layout().get_branch(),
            self.replica.get_document(),
        );
        for delta in document.list_history(&head, HistoryFilter::ForksAndMerges)? {
            let header = document.get_run_header(delta)?;
            if header.operation == Operation::Fork && *header.branch == *branch {
                return Ok(delta.into());
            }
        }
        Ok(self
            .list_tree_imports()?
            .into_iter()
            .map(|(delta, _)| delta)
            .collect())
    }

    /// Lists the imports that start the thread with all files of a commit, oldest first.
    pub(crate) fn list_tree_imports(&mut self) -> Result<Vec<(DeltaId, String)>> {
        let head = self.get_head()?;
        let document = self.get_document();
        let mut imports = Vec::new();
        for (delta, _) in document.list_imports(&head)? {
            if let Operation::Import { commit, manifest } =
                document.get_run_header(delta)?.operation
                && !manifest.is_empty()
            {
                imports.push((delta, commit.to_string()));
            }
        }
        Ok(imports)
    }

    pub(crate) fn open_recorder(&mut self) -> Result<Recorder<'_>> {
        Recorder::open(&self.capture, &mut self.replica, &self.author)
    }

    /// Saves all pending hooks and disk changes as deltas. Returns the changed paths.
    pub fn record_changes(&mut self) -> Result<Vec<String>> {
        self.record_with_timeouts(Timeouts::NONE)
    }

    /// As [`Self::record_changes`], but leaves a change in the spool while a tool call that may have made
    /// it is still running.
    pub fn record_settled_changes(&mut self) -> Result<Vec<String>> {
        self.record_with_timeouts(Timeouts::SETTLED)
    }

    fn record_with_timeouts(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        std::thread::scope(|scope| {
            // Building the thread's file tree takes as long as the scan. A later read reports its error.
            scope.spawn(|| {
                let head = self.replica.get_head().ok()?;
                self.replica.get_document().find_file(&head, "").ok()
            });
            self.capture.observe_disk(&Scope::All, |_| true)
        })?;
        let mut recorder = self.open_recorder()?;
        let paths = recorder.drain_spool(timeouts)?;
        recorder.collect_displaced_files(BatchFilter::All)?;
        drop(recorder);
        self.drain_nested_spools(timeouts)?;
        Ok(paths)
    }

    /// Records the disk, and then updates it to the head of the branch.
    pub fn update_files(&mut self) -> Result<CheckoutReport> {
        let mut report = CheckoutReport::default();
        for _ in 0..MAX_CHECKOUT_ATTEMPT_COUNT {
            self.record_changes()?;
            report.append_report(self.open_recorder()?.check_out_head()?);
            if !report.has_unrecorded_changes {
                break;
            }
        }
        Ok(report)
    }

    /// Saves writes at `version`, or at the head. They reach the disk at [`Self::update_files`].
    pub fn write_at<T>(
        &mut self,
        version: Option<&[DeltaId]>,
        build: impl FnOnce(&mut Transaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let (value, _) =
            self.replica
                .write_batch_at(version, get_time_ms(), |transaction, _| build(transaction))?;
        self.get_store().flush()?;
        Ok(value)
    }

    /// Makes the files within `prefixes` equal to those of `source`, by new deltas at the head.
    /// Returns the number of changed files.
    pub fn restore_files(&mut self, source: &Frontier, prefixes: &[String]) -> Result<usize> {
        let head = self.get_head()?;
        let document = self.get_document();
        let mut updates = Vec::new();
        for diff in document.list_changed_files(&head, source)? {
            let mut entries = diff.old.iter().chain(&diff.new);
            if !entries.any(|entry| {
                prefixes
                    .iter()
                    .any(|prefix| is_within_path(&entry.path, prefix))
            }) {
                continue;
            }
            let was_blob = diff.old.as_ref().is_some_and(|entry| entry.blob.is_some());
            let mut read_side =
                |version: &Frontier, entry: Option<cdg_core::FileEntry>| -> Result<_> {
                    let Some(entry) = entry else { return Ok(None) };
                    Ok(read_content(document, version, &entry.path)?
                        .map(|content| (entry.path.to_string(), content)))
                };
            let (old, new) = (read_side(&head, diff.old)?, read_side(source, diff.new)?);
            if old != new {
                updates.push(FileUpdate {
                    old,
                    new,
                    was_blob,
                    cause: None,
                });
            }
        }
        if updates.is_empty() {
            return Ok(0);
        }
        let suffixed_paths = list_suffixed_paths(document, &head, &updates)?;
        let ids: Vec<String> = source.iter().map(ToString::to_string).collect();
        let (author, text) = (
            self.author.clone(),
            format!("Restored from version {}.", ids.join(",")),
        );
        self.write_at(Some(&head), |transaction| {
            Cause::append_system_message(transaction, &author, &text, None)?
                .apply_to(transaction)?;
            match write_updates(transaction, &updates, &suffixed_paths)?.pop() {
                Some((_, error)) => Err(error.into()),
                None => Ok(updates.len()),
            }
        })
    }

    /// Lists the other working directories that use this store, such as forks.
    pub fn list_linked_worktrees(&self) -> Result<Vec<Layout>> {
        let mut layouts = Vec::new();
        for root in state::list_roots(self.get_store())? {
            let is_linked = |other: &Layout| self.get_layout().is_linked_to(other);
            let layout = Layout::load(&root)?
                .filter(is_linked)
                .filter(|other| !layouts.contains(other));
            layouts.extend(layout);
        }
        Ok(layouts)
    }

    /// Deletes the local copy of a thread that the directory is no longer on. Returns `false`, and
    /// keeps it, if it has unacknowledged deltas or forks.
    pub fn prune_thread(mut self) -> Result<bool> {
        self.open_recorder()?.drain_spool(Timeouts::NONE)?;
        self.drain_nested_spools(Timeouts::NONE)?;
        let layout = self.get_layout().clone();
        let is_unused = Layout::load(layout.get_root())?.as_ref() != Some(&layout)
            && self.get_store().get_counts()?.unacknowledged_count == 0
            && self.list_linked_worktrees()?.is_empty();
        drop(self);
        if is_unused {
            let directory = layout.get_thread_directory();
            // After the rename, an interrupted deletion cannot leave a partial store in use.
            let trash = tempfile::tempdir_in(directory.with_file_name(""))
                .add_context("remove", &directory)?;
            std::fs::rename(&directory, trash.path().join("pruned"))
                .and_then(|()| trash.close())
                .add_context("remove", &directory)?;
        }
        Ok(is_unused)
    }

    /// Records the file at `path` from now on, even if an ignore rule matches it.
    pub fn force_file(&mut self, path: &str) -> Result<()> {
        self.capture.force_file(path)
    }

    /// Drops the ignore rules that are no longer in any `.gitignore`.
    pub fn reset_ignore_rules(&mut self) -> Result<()> {
        self.capture.reset_ignore_rules()
    }

    pub fn list_warnings(&mut self) -> Result<Vec<Warning>> {
        self.report_concurrent_imports()?;
        self.capture.list_warnings()
    }

    /// After concurrent imports of different commits, the files differ from at least one checkout's
    /// `HEAD`. Warns once for each pair.
    fn report_concurrent_imports(&mut self) -> Result<()> {
        let head = self.get_head()?;
        let (document, database) = (self.replica.get_document(), self.capture.get_database());
        let mut imports = list_diff_imports(document, &head)?;
        imports.retain(|import| import.kind == ImportKind::Checkout);
        for [earlier, later] in imports.array_windows() {
            let key = format!("reported_import/{}", later.id);
            if earlier.commits != later.commits
                && !document.get_graph().is_ancestor(earlier.id, later.id)
                && database.get_value::<bool>(&key)?.is_none()
            {
                let message = format!(
                    "commit {:.12} was imported concurrently with commit {:.12}, \
                     so the files hold the changes of both; check `git diff`",
                    later.commits[0], earlier.commits[0]
                );
                database.add_warning(&message, 1)?;
                database.set_value(&key, &true)?;
            }
        }
        Ok(())
    }

    pub fn clear_warnings(&self) -> Result<()> {
        self.capture.clear_warnings()
    }

    /// Lists the files whose changes wait in the spool for a tool call to end.
    pub fn list_spooled_paths(&self) -> Result<Vec<String>> {
        self.capture.get_database().list_spooled_paths()
    }

    /// Lists the files that have changes in the store that are not on disk.
    pub fn list_outdated_paths(&mut self) -> Result<Vec<String>> {
        let head = self.get_head()?;
        Ok(Vec::from_iter(
            self.open_recorder()?.list_outdated_paths(&head)?,
        ))
    }

    pub fn list_blocked_files(&mut self) -> Result<Vec<BlockedFile>> {
        self.open_recorder()?.list_blocked_files()
    }

    /// Persists merged files, so that later commands need not replay their history.
    pub fn save_snapshots(&mut self) -> Result<()> {
        Ok(self.replica.save_snapshots()?)
    }
}

pub(crate) fn parse_thread_name(name: &str) -> Result<cdg_protocol::ThreadName> {
    Ok(name.parse()?)
}

/// Starts a background connection for `store`. It is idle until the caller uses it.
pub fn start_sync_driver(store: &Store, server: &ServerConfig) -> Result<SyncDriver> {
    let thread = parse_thread_name(store.get_thread())?;
    Ok(SyncDriver::start(server.clone(), thread, store.clone())?)
}
