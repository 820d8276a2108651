//! [`Worktree`]: a working directory together with its replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_client::sync::{ServerConfig, SyncDriver, SyncReport};
use cdg_client::{Document, Replica, Store, TracedSpan, Transaction};
use cdg_graph::{DeltaId, Frontier};

use crate::admission::UnrecordedFile;
use crate::capture::event_files::EventFiles;
use crate::capture::{Capture, Warning};
use crate::clock::get_time_ms;
use crate::disk::scan::Scope;
use crate::disk::split_path;
use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::locks::retry_after_revocation;
use crate::migration::finish_migration;
use crate::origins::OriginSources;
use crate::record::state::RecorderState;
use crate::record::{
    BatchFilter, BlockedFile, BranchStatus, CheckoutReport, DeltaLists, Recorder, ReplacedContent,
    Timeouts, find_first_import, find_start_version,
};
use crate::watch::removals::RemovalTracker;

const RESCAN_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than an unrelated process with an open directory postpones a removal.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(6);
/// A checkout is repeated when a file changes on disk between the scan and the write.
const MAX_CHECKOUT_ATTEMPT_COUNT: usize = 3;

pub struct Worktree {
    pub(crate) capture: Capture,
    pub(crate) replica: Replica,
    pub(crate) author: String,
    /// Whether the next checkout writes changes that the user has asked for, such as a merge.
    pub(crate) is_checkout_requested: bool,
    /// The files that the last recording left out because they were being written.
    unsettled_paths: BTreeSet<String>,
    /// The changes in `unsettled_paths` that wait for git, or for a program that may be removing files.
    deferred_paths: BTreeSet<String>,
    /// Whether the command runs in another directory, so that this one may be half removed.
    is_other_directory: bool,
}

impl Worktree {
    pub fn open(layout: Layout) -> Result<Self> {
        Self::open_with_capture(layout, Capture::open)
    }

    /// As [`Self::open`], for a command that runs in another directory. Recording then fails while a
    /// program may be removing this one.
    pub fn open_other(layout: Layout) -> Result<Self> {
        Ok(Self {
            is_other_directory: true,
            ..Self::open(layout)?
        })
    }

    /// As [`Self::open`], for a command that ends soon. If the disk has no space for the shared memory
    /// file of the capture database, this locks that database against other processes instead.
    pub fn open_for_reading(layout: Layout) -> Result<Self> {
        Self::open_with_capture(layout, |layout| match Capture::open(layout.clone()) {
            Err(error) if error.is_disk_full() => Capture::open_exclusive(layout),
            result => result,
        })
    }

    fn open_with_capture(
        layout: Layout,
        open_capture: fn(Layout) -> Result<Capture>,
    ) -> Result<Self> {
        let store = layout.get_local_thread().open_store()?;
        let migration_result = finish_migration(layout.get_repository_directory());
        let worktree = Self::from_parts(layout, store, open_capture)?;
        if let Err(error) = migration_result {
            let message = format!(
                "the migration from format 1 is incomplete: {}",
                error.format_chain()
            );
            worktree.capture.get_database().add_warning(&message, 1)?;
        }
        Ok(worktree)
    }

    pub(crate) fn from_store(layout: Layout, store: Store) -> Result<Self> {
        Self::from_parts(layout, store, Capture::open)
    }

    fn from_parts(
        layout: Layout,
        store: Store,
        open_capture: fn(Layout) -> Result<Capture>,
    ) -> Result<Self> {
        let author = cdg_client::get_default_author();
        let branch = RecorderState::load(&store, &layout)?.branches.current;
        let mut replica = Replica::from_store(store, &author)?;
        // The branch of a directory that has not joined the thread may not exist yet.
        replica
            .switch_branch(branch.as_deref().unwrap_or(layout.get_first_branch()))
            .ok();
        replica.defer_flushes();
        Ok(Self {
            capture: match replica.get_store().is_read_only() {
                true => Capture::open_empty(layout)?,
                false => open_capture(layout)?,
            },
            replica,
            author,
            is_checkout_requested: false,
            unsettled_paths: BTreeSet::new(),
            deferred_paths: BTreeSet::new(),
            is_other_directory: false,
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

    pub fn get_branch(&self) -> &str {
        self.replica.get_branch()
    }

    pub fn get_branch_status(&mut self) -> Result<BranchStatus> {
        Ok(self.open_recorder()?.get_branch_status())
    }

    pub(crate) fn load_state(&self) -> Result<RecorderState> {
        RecorderState::load(self.get_store(), self.get_layout())
    }

    /// Also refreshes the document, because the state may name deltas that another process stored.
    fn load_state_and_deltas(&mut self) -> Result<RecorderState> {
        let state = self.load_state()?;
        self.replica.refresh()?;
        Ok(state)
    }

    /// Returns the head of the directory's branch. On a git branch whose files the thread does not
    /// have yet, this first creates its branch.
    pub fn get_head(&mut self) -> Result<Frontier> {
        self.record_deferred_files(|_| true)?;
        self.get_recorded_head()
    }

    /// As [`Self::get_head`], but creates no branch.
    pub fn get_recorded_head(&mut self) -> Result<Frontier> {
        let (state, head) = (self.load_state()?, self.replica.get_head()?);
        Ok(if state.branches.is_deferred() {
            state.base
        } else {
            head
        })
    }

    fn record_deferred_files(&mut self, is_needed: impl Fn(&String) -> bool) -> Result<()> {
        let state = self.load_state()?;
        // The directory's base may lack the edits of a file that has a base of its own.
        let unmerged_paths =
            (state.path_bases.keys()).filter(|_| state.branches.is_checkout_suspended());
        if !self.get_store().is_read_only()
            && state
                .branches
                .list_deferred_paths()
                .chain(unmerged_paths)
                .any(is_needed)
        {
            self.open_recorder()?.create_deferred_branch()?;
            self.get_store().flush()?;
        }
        Ok(())
    }

    /// Makes the directory follow `branch`, and writes its files.
    pub fn switch_branch(&mut self, branch: &str) -> Result<CheckoutReport> {
        self.record_changes()?;
        let head = self.get_document().get_head(branch)?;
        // A file that stayed on the old branch would bring all of its text to the new one.
        let state = self.load_state_and_deltas()?;
        let mut paths = Vec::new();
        let outdated_paths = self.open_recorder()?.list_outdated_paths(&head)?;
        for path in outdated_paths {
            let is_on_branch = self
                .get_document()
                .contains_version(&head, state.get_base(&path))?;
            paths.extend((!is_on_branch).then_some(path));
        }
        self.check_marker_edits(&paths)?;
        let mut skipped = self.capture.list_skipped_paths()?.into_iter();
        if let Some((path, reason)) = skipped.find(|(path, _)| paths.contains(path)) {
            return Err(Error::NotRecorded { path, reason });
        }
        let root = self.capture.open_root()?;
        let is_open = |path: &String| {
            self.unsettled_paths.contains(path)
                || (root.find_file(path))
                    .is_some_and(|(directory, _)| directory.is_open_for_writing(split_path(path).1))
        };
        if let Some(path) = paths.into_iter().find(is_open) {
            return Err(Error::OpenFile(path));
        }
        self.open_recorder()?.switch_branch(branch)?;
        self.is_checkout_requested = true;
        self.update_files()
    }

    /// Fails if one of the files at `paths` has an unrecorded edit between conflict markers.
    pub fn check_marker_edits(&self, paths: &[String]) -> Result<()> {
        let mut edited_paths = self.capture.list_edited_marked_paths()?.into_iter();
        (edited_paths.find(|path| paths.contains(path)))
            .map_or(Ok(()), |path| Err(Error::EditedMarkers(path)))
    }

    /// Returns whether the directory's state or store has been copied or rolled back. Download the
    /// thread before recording then, because the disk may already show deltas that the store lacks.
    pub fn is_copy(&mut self) -> Result<bool> {
        self.open_recorder()?.is_copy()
    }

    /// Runs `sync` on the store, after the thread has a name that is its own on the host.
    pub fn sync_thread(
        &mut self,
        sync: impl Fn(&Store) -> Result<SyncReport>,
    ) -> Result<SyncReport> {
        self.get_store().flush()?;
        let (thread, result) = self.get_layout().get_local_thread().sync(sync);
        if thread != *self.get_layout().get_local_thread() {
            *self = Self::open(Layout::discover(self.get_layout().get_root())?)?;
        }
        result
    }

    /// Writes both sides of the conflicts in the files at `paths` to disk, between conflict markers.
    pub fn write_conflict_markers(&mut self, paths: &[String]) -> Result<CheckoutReport> {
        self.open_recorder()?.request_markers(paths)?;
        self.is_checkout_requested = true;
        self.update_files()
    }

    /// Returns the version in which the recorded file at `path` has the content that is on disk.
    pub fn get_disk_version(&mut self, path: &str) -> Result<Frontier> {
        self.record_deferred_files(|deferred_path| deferred_path == path)?;
        if !self.get_store().is_read_only()
            && self.load_state()?.overlays.get_paths().contains(path)
        {
            self.open_recorder()?.record_overlay(path)?;
            self.get_store().flush()?;
        }
        let version = self.load_state_and_deltas()?.get_shown_version(path);
        let mut skipped = self.capture.list_skipped_paths()?.into_iter();
        if let Some((path, reason)) = skipped.find(|(skipped_path, _)| skipped_path == path) {
            return Err(Error::NotRecorded { path, reason });
        }
        let reason = match self.get_document().find_file(&version, path)? {
            Some(_) => None,
            None if let Some(reason) = self.capture.find_listed_reason(path)? => {
                Some(reason.to_string())
            }
            None => (self.capture.is_ignored(path)?)
                .then(|| "it matches an ignore rule; `cdg add` records it".to_owned()),
        };
        let path = path.to_owned();
        reason.map_or(Ok(version), |reason| {
            Err(Error::NotRecorded { path, reason })
        })
    }

    /// Returns whether the file at `path` has the bytes that were last recorded or written there.
    pub fn matches_index(&self, path: &str) -> Result<bool> {
        self.capture.matches_index(path)
    }

    /// Returns the fork marker of this branch, or else the thread's first import. A branch that a git
    /// command led to starts where the one before it did.
    pub fn get_start_version(&mut self) -> Result<Frontier> {
        let head = self.get_head()?;
        let (layout, document) = (self.capture.get_layout(), self.replica.get_document());
        let mut names =
            (document.list_branch_ancestry(&head, &[])?.into_iter()).map(|(name, _)| name);
        let branch = names
            .find(|name| !layout.is_automatic_branch(name))
            .unwrap_or_default();
        find_start_version(document, &branch, &head)
    }

    pub(crate) fn find_first_import(&mut self) -> Result<Option<(DeltaId, String)>> {
        let head = self.replica.get_head()?;
        find_first_import(self.get_document(), &head)
    }

    /// Returns the commit of the last import or git change in `version`.
    pub fn find_last_commit(&mut self, version: &[DeltaId]) -> Result<Option<Arc<str>>> {
        crate::find_last_commit(self.get_document(), version)
    }

    /// Makes the recorder's state and the file index valid. Call it before the first scan.
    pub(crate) fn verify_state(&mut self) -> Result<()> {
        self.start_nested_branch()?;
        EventFiles::adopt_deferred_after_setup(self.get_layout())?;
        self.open_recorder()?.verify_index()
    }

    /// As [`Self::verify_state`], and records the other directories' messages that this one's lead to.
    pub(crate) fn prepare_recording(&mut self) -> Result<()> {
        self.verify_state()?;
        // A damaged parent must not stop the recording of this directory.
        retry_after_revocation(|| {
            self.record_parent_resumptions()
                .and_then(|()| self.record_other_prompts())
        })
        .or_else(|error| {
            let message = format!(
                "cannot record the parent directory: {}",
                error.format_chain()
            );
            self.capture.get_database().add_warning(&message, 1)
        })
    }

    /// Records the spool, without a scan.
    pub(crate) fn drain_spool(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        self.prepare_recording()?;
        self.open_recorder()?.drain_spool(timeouts)
    }

    pub(crate) fn open_recorder(&mut self) -> Result<Recorder<'_>> {
        Recorder::open(&self.capture, &mut self.replica, &self.author)
    }

    /// Saves all pending hooks and disk changes as deltas. Returns the changed paths.
    pub fn record_changes(&mut self) -> Result<Vec<String>> {
        self.record_with_timeouts(Timeouts::NONE)
    }

    /// As [`Self::record_changes`], but waits up to `timeout` for the files that are being written.
    /// Returns those that it has not recorded.
    pub fn record_after_writes(&mut self, timeout: Duration) -> Result<&BTreeSet<String>> {
        self.record_until_settled(timeout, Timeouts::NONE, |this| &this.unsettled_paths)
    }

    /// As [`Self::record_after_writes`], but a change that another follower would make held stays in the
    /// spool while none is known. Download the thread, and then record again.
    pub fn record_before_download(&mut self, timeout: Duration) -> Result<&BTreeSet<String>> {
        self.record_until_settled(timeout, Timeouts::BEFORE_DOWNLOAD, |this| {
            &this.unsettled_paths
        })
    }

    /// As [`Self::record_changes`], but waits for the changes in [`Self::get_deferred_paths`], up to a timeout.
    pub fn record_deferred_changes(&mut self) -> Result<()> {
        (self.record_until_settled(REMOVAL_TIMEOUT, Timeouts::NONE, Self::get_deferred_paths))
            .map(drop)
    }

    /// Returns the changes that the last recording left out because git, or a program that may be
    /// removing files, was running.
    pub fn get_deferred_paths(&self) -> &BTreeSet<String> {
        &self.deferred_paths
    }

    fn record_until_settled(
        &mut self,
        timeout: Duration,
        timeouts: Timeouts,
        get_pending_paths: fn(&Self) -> &BTreeSet<String>,
    ) -> Result<&BTreeSet<String>> {
        self.record_with_timeouts(timeouts)?;
        let deadline = Instant::now() + timeout;
        while !get_pending_paths(self).is_empty() && Instant::now() < deadline {
            std::thread::sleep(RESCAN_INTERVAL);
            self.record_with_timeouts(timeouts)?;
        }
        Ok(get_pending_paths(self))
    }

    /// As [`Self::record_changes`], but leaves a change in the spool while a tool call that may have made
    /// it is still running.
    pub fn record_settled_changes(&mut self) -> Result<Vec<String>> {
        self.record_with_timeouts(Timeouts::SETTLED)
    }

    fn record_with_timeouts(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        retry_after_revocation(|| self.scan_and_record(timeouts))
    }

    fn scan_and_record(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        if self.get_store().is_read_only() {
            return Ok(Vec::new());
        }
        self.prepare_recording()?;
        std::thread::scope(|scope| {
            // Building the thread's file tree takes as long as the scan. A later read reports its error.
            scope.spawn(|| {
                let head = self.replica.get_head().ok()?;
                self.replica.get_document().find_file(&head, "").ok()
            });
            let root = self.capture.get_layout().get_root().to_owned();
            let (mut deadline, mut removals) = (None, RemovalTracker::default());
            loop {
                let (time_ms, start_time) = (get_time_ms(), Instant::now());
                let is_kept = self.capture.observe_disk(&Scope::All, |scan| {
                    self.unsettled_paths.clone_from(&scan.unsettled_paths);
                    self.deferred_paths.clone_from(&scan.deferred_paths);
                    !(self.is_other_directory
                        && removals.has_unfinished_removal(&root, scan, time_ms))
                })?;
                if is_kept {
                    return Ok(());
                }
                // A slow scan is no sign of a removal, so one that starts after the timeout decides.
                if start_time >= *deadline.get_or_insert(Instant::now() + REMOVAL_TIMEOUT) {
                    return Err(Error::RunningRemoval(root));
                }
                std::thread::sleep(RESCAN_INTERVAL);
            }
        })?;
        let mut paths = BTreeSet::from_iter(self.open_recorder()?.drain_edits(timeouts)?);
        paths.extend(self.drain_other_spools(timeouts)?);
        let mut recorder = self.open_recorder()?;
        paths.extend(recorder.drain_spool(timeouts)?);
        recorder.resolve_unmarked_files()?;
        recorder.finish_copy()?;
        recorder.activate_inheritance()?;
        recorder.collect_displaced_files(BatchFilter::All)?;
        recorder.save_checkpoint(true)?;
        Ok(Vec::from_iter(paths))
    }

    /// Records the disk, and then updates it to the head of the branch.
    pub fn update_files(&mut self) -> Result<CheckoutReport> {
        let (mut report, is_requested) = (
            CheckoutReport::default(),
            std::mem::take(&mut self.is_checkout_requested),
        );
        for _ in 0..MAX_CHECKOUT_ATTEMPT_COUNT {
            retry_after_revocation(|| {
                self.record_changes()?;
                let mut recorder = self.open_recorder()?;
                report.append_report(recorder.check_out_head(is_requested)?);
                recorder.save_checkpoint(true)
            })?;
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
        self.write_classified(version, false, build)
    }

    /// With `is_local`, the writes count as this directory's own edits, so a change that undoes them is not held.
    pub(crate) fn write_classified<T>(
        &mut self,
        version: Option<&[DeltaId]>,
        is_local: bool,
        build: impl FnOnce(&mut Transaction<'_>) -> Result<T>,
    ) -> Result<T> {
        self.open_recorder()?.create_deferred_branch()?;
        self.is_checkout_requested = true;
        let lists = DeltaLists::new(self.get_store(), self.get_layout(), &self.load_state()?);
        let (value, _) =
            (self.replica).write_batch_at(version, get_time_ms(), |transaction, batch| {
                let value = build(transaction)?;
                match is_local {
                    true => lists.add_recorded_writes(transaction, &Default::default(), batch)?,
                    false => lists.add_requested_writes(transaction, batch)?,
                }
                Ok::<_, Error>(value)
            })?;
        self.get_store().flush()?;
        Ok(value)
    }

    /// Records the file at `path` from now on, even if an ignore rule matches it. For a directory, it
    /// records the listed files inside it.
    pub fn add_path(&mut self, path: &str) -> Result<()> {
        self.capture.add_path(path)
    }

    /// Drops the ignore rules that are no longer in any `.gitignore`.
    pub fn reset_ignore_rules(&mut self) -> Result<()> {
        self.capture.reset_ignore_rules()
    }

    pub fn list_warnings(&mut self) -> Result<Vec<Warning>> {
        self.capture.list_warnings()
    }

    /// Lists what is neither recorded nor ignored, as of the last recording.
    pub fn list_unrecorded_files(&self) -> Result<Vec<UnrecordedFile>> {
        self.capture.list_unrecorded_files()
    }

    /// Lists the files whose uncommitted content another directory has replaced. The newest is first.
    pub fn list_replacements(&self) -> Result<Vec<ReplacedContent>> {
        self.capture.list_replacements()
    }

    pub fn clear_warnings(&self) -> Result<()> {
        self.capture.retain_replacements(|_| false)?;
        self.capture.clear_warnings()
    }

    /// Lists the files whose changes wait in the spool for a tool call to end.
    pub fn list_spooled_paths(&self) -> Result<Vec<String>> {
        self.capture.get_database().list_spooled_paths()
    }

    /// Lists the files that have changes in the store that are not on disk.
    pub fn list_outdated_paths(&mut self) -> Result<Vec<String>> {
        if self.load_state()?.branches.is_checkout_suspended() {
            return Ok(Vec::new());
        }
        let head = self.get_recorded_head()?;
        Ok(Vec::from_iter(
            self.open_recorder()?.list_outdated_paths(&head)?,
        ))
    }

    pub fn list_conflicted_paths(&mut self) -> Result<Vec<String>> {
        let head = self.get_recorded_head()?;
        let version = self.add_own_holds(&head)?;
        let paths = (self.get_document()).list_conflicted_paths(&version, |_| true)?;
        Ok(paths.iter().map(ToString::to_string).collect())
    }

    pub fn list_blocked_files(&mut self) -> Result<Vec<BlockedFile>> {
        if self.load_state()?.branches.is_checkout_suspended() {
            return Ok(Vec::new());
        }
        self.open_recorder()?.list_blocked_files()
    }

    /// Persists merged files, so that later commands need not replay their history.
    pub fn save_snapshots(&mut self) -> Result<()> {
        Ok(self.replica.save_snapshots()?)
    }
}

pub(crate) fn parse_thread_name(name: &str) -> Result<cdg_wire::ThreadName> {
    Ok(name.parse()?)
}

/// Starts a background connection for `store`. It is idle until the caller uses it.
pub fn start_sync_driver(store: &Store, server: &ServerConfig) -> Result<SyncDriver> {
    let thread = parse_thread_name(store.get_thread())?;
    // Later scans take any difference between the disk and the recorded text for the user's edit, so
    // a wrong view would be published. A checkout also merges at once, to list its conflicts.
    store.disable_head_views();
    Ok(SyncDriver::start(server.clone(), thread, store.clone())?)
}

impl Worktree {
    /// Traces a range of a file, in Unicode scalar values. Without `length`, it runs to the end.
    pub fn trace_text(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<TracedSpan>> {
        OriginSources::use_finder(
            &mut None,
            &self.capture,
            self.replica.get_document(),
            |finder| finder.trace_ordered_text(version, path, offset, length),
        )
    }
}
