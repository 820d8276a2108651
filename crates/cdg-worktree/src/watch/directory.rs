//! The watcher's work in one directory: it records saves, and writes remote changes to disk.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use cdg_client::Maintenance;
use cdg_client::sync::{ServerConfig, SyncDriver};

use super::connection::sync_store;
use super::download::{DownloadTracker, MIN_LARGE_DOWNLOAD_DELTA_COUNT};
use super::notifier::Notifier;
use super::removals::RemovalTracker;
use super::{FailureFilter, RETRY_DELAY, Reporter, SETTLE_DELAY, TICK_INTERVAL, WatchEvent};
use crate::capture::disk_state::DiskState;
use crate::disk::scan::Scope;
use crate::error::Result;
use crate::git::Repository;
use crate::hold_status::{HoldStatus, ReplacementStatus};
use crate::layout::Layout;
use crate::locks::retry_after_revocation;
use crate::record::{BlockedFile, BranchStatus, Timeouts, index_tracked_path_messages};
use crate::worktree::Worktree;

/// A scan starts when notifications pause for this long, or are `MAX_DEBOUNCE_DELAY` old.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(20);
const MAX_DEBOUNCE_DELAY: Duration = Duration::from_millis(500);
/// How long a scan waits for a git command to finish. It then records only what git has not written.
const GIT_TIMEOUT: Duration = Duration::from_secs(30);
const RESCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The time between full scans, as a multiple of their duration. Hooks wait while one runs.
const FULL_SCAN_INTERVAL_FACTOR: u32 = 500;
/// The commands that follow the checkout of a large download get this long before the watcher indexes its
/// messages and merges other files. See `journal/storm-watcher.md`.
const FOLLOW_UP_DELAY: Duration = Duration::from_secs(2);

pub struct DirectoryWatcher {
    worktree: Worktree,
    repository: Option<Repository>,
    notifier: Option<Notifier>,
    next_rescan_time: Instant,
    /// From this time, a rescan inspects every file instead of relying on the change log.
    next_full_scan_time: Instant,
    /// Every directory that existed at this sequence number of the change log has a watch.
    watched_sequence: u64,

    /// When a scan first found the unsettled state that is still not recorded.
    unsettled_since: Option<Instant>,
    removals: RemovalTracker,
    /// The store's delta count when the disk last matched the head.
    checked_out_delta_count: Option<u64>,
    download: DownloadTracker,
    /// The store's delta count at the last checkout, whatever its result.
    last_checkout_delta_count: u64,
    /// When the work that the checkout of a large download has left is due.
    follow_up_time: Option<Instant>,
    blocked_files: Vec<BlockedFile>,
    holds: Vec<HoldStatus>,
    quarantined_paths: Vec<String>,
    branch: Option<BranchStatus>,
    announced_branch: Option<String>,
    /// No step runs before this time, because the last one failed.
    retry_time: Instant,
    failure: FailureFilter,
    maintenance: Maintenance,
    has_merges_to_prepare: bool,
    /// When the store last changed.
    active_time: Instant,
}

impl DirectoryWatcher {
    pub fn start(
        layout: Layout,
        server: Option<&ServerConfig>,
        report: Reporter<'_>,
    ) -> Result<Self> {
        let (mut worktree, mut failure) =
            (Worktree::open(layout.clone())?, FailureFilter::default());
        if let Some(server) = server
            && worktree.is_copy()?
        {
            failure.check_result(
                worktree.sync_thread(|store| sync_store(store, server)),
                report,
            );
        }
        retry_after_revocation(|| worktree.prepare_recording())?;
        let notifier = Notifier::start(&layout);
        report(WatchEvent::Started(&layout));
        Ok(Self {
            last_checkout_delta_count: worktree.get_store().get_delta_count()?,
            worktree,
            repository: Repository::open(layout.get_root()),
            notifier: notifier
                .inspect_err(|error| report_polling(report, error))
                .ok(),
            next_rescan_time: Instant::now(),
            next_full_scan_time: Instant::now(),
            watched_sequence: 0,
            unsettled_since: None,
            removals: RemovalTracker::default(),
            checked_out_delta_count: None,
            download: DownloadTracker::default(),
            follow_up_time: None,
            blocked_files: Vec::new(),
            holds: Vec::new(),
            quarantined_paths: Vec::new(),
            branch: None,
            announced_branch: None,
            retry_time: Instant::now(),
            failure,
            maintenance: Maintenance::default(),
            has_merges_to_prepare: false,
            active_time: Instant::now(),
        })
    }

    pub fn get_layout(&self) -> &Layout {
        self.worktree.get_layout()
    }

    /// Returns `false` after `capture.sqlite` was deleted. Hooks then write to a new one.
    pub fn has_current_database(&self) -> bool {
        self.worktree.capture.get_database().check_file().is_ok()
    }

    /// Returns whether the next tick has work at once.
    pub fn has_merges_to_prepare(&self) -> bool {
        self.has_merges_to_prepare
    }

    /// Returns whether the store has changed, or a checkout has left work.
    pub fn run_tick(&mut self, driver: Option<&SyncDriver>, report: Reporter<'_>) -> bool {
        self.has_merges_to_prepare = false;
        if Instant::now() < self.retry_time || !self.get_layout().get_root().exists() {
            return false;
        }
        let old_delta_count = self.checked_out_delta_count;
        let result = retry_after_revocation(|| {
            self.scan_disk(report)?;
            self.drain_spool(driver, report)?;
            self.download.update_progress(driver);
            if !self.download.is_pending() {
                self.check_out_head(report)?;
            }
            self.run_follow_up()?;
            self.announce_directory(driver)
        });
        if self.failure.check_result(result, report).is_none() {
            self.retry_time = Instant::now() + RETRY_DELAY;
            self.next_rescan_time = self.retry_time;
        }
        let is_active = self.checked_out_delta_count != old_delta_count;
        if is_active {
            self.active_time = Instant::now();
        }
        // Snapshots before the files would delay those, and be outdated by the next batch.
        if self.download.is_pending() {
            // The checkout reports an error of the store.
            self.has_merges_to_prepare = self.prepare_merges().unwrap_or(false);
        } else if self.follow_up_time.is_none() {
            let idle_time = self.active_time.elapsed();
            (self.maintenance).run_due_work(&mut self.worktree.replica, driver, idle_time);
        }
        is_active || self.follow_up_time.is_some()
    }

    /// Prepares the merges of a download for up to one tick. Returns whether work remains.
    fn prepare_merges(&mut self) -> Result<bool> {
        let (replica, start_time) = (&mut self.worktree.replica, Instant::now());
        while replica.prepare_merges()? {
            if start_time.elapsed() >= TICK_INTERVAL {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn run_follow_up(&mut self) -> Result<()> {
        if (self.follow_up_time.take_if(|time| Instant::now() >= *time)).is_none() {
            return Ok(());
        }
        self.checked_out_delta_count = None;
        // The next checkout would otherwise do this while it holds the lease.
        if self.get_layout().open_repository().is_none() {
            index_tracked_path_messages(self.worktree.get_document())?;
        }
        Ok(())
    }

    fn scan_disk(&mut self, report: Reporter<'_>) -> Result<()> {
        let now = Instant::now();
        let is_rescan = now >= self.next_rescan_time;
        let mut scope = is_rescan.then_some(Scope::All);
        if let Some(mut hints) = self.notifier.as_ref().map(Notifier::lock_hints) {
            let due = hints.take_if(|hints| {
                now >= (hints.last_time + DEBOUNCE_DELAY).min(hints.first_time + MAX_DEBOUNCE_DELAY)
            });
            scope = scope
                .or(due.map(|hints| hints.get_scope()))
                .filter(|_| hints.is_none());
        }
        let Some(scope) = scope else {
            return Ok(());
        };

        let unsettled_duration = now - self.unsettled_since.unwrap_or(now);
        let (sequence, has_gap) = self.get_change_log_status();
        let is_full_scan = is_rescan && (has_gap || now >= self.next_full_scan_time);
        let scope = match scope {
            _ if is_full_scan => Scope::All,
            Scope::Paths(_) if self.unsettled_since.is_none() => scope,
            _ => Scope::Changed,
        };
        let (repository, root) = (
            self.repository.as_ref(),
            self.get_layout().get_root().to_owned(),
        );
        let (mut has_unsettled_paths, mut has_transient_error) = (false, false);
        let is_kept = self.worktree.capture.observe_disk(&scope, |scan| {
            // Unlike a hook or a command, the watcher does not run between two programs.
            scan.may_have_writer = true;
            has_unsettled_paths = !scan.unsettled_paths.is_empty();
            has_transient_error = scan.has_transient_error;
            !self.removals.is_removal_running(&root, scan)
                && unsettled_duration >= get_required_delay(scan, repository)
        })?;
        self.unsettled_since = (!is_kept).then(|| now - unsettled_duration);
        if is_full_scan {
            self.next_full_scan_time = now + now.elapsed() * FULL_SCAN_INTERVAL_FACTOR;
        }
        let has_new_directories = self.watch_directories(is_full_scan && is_kept, report)?;
        // Hooks trust the change log, so it keeps the paths that this scan may have failed to read.
        if let (true, Some(notifier)) = (is_kept && !has_transient_error, &self.notifier) {
            let mut change_log = notifier.lock_change_log();
            change_log.remove_paths(sequence, |path| scope.contains("", path));
            if is_full_scan {
                change_log.close_gap(std::mem::replace(&mut self.watched_sequence, sequence));
            }
        }
        if !is_kept || has_unsettled_paths || self.notifier.is_none() {
            self.next_rescan_time = now + SETTLE_DELAY;
        } else if has_new_directories {
            // Their files may have changed between the scan and the start of the watch.
            self.next_rescan_time = now;
        } else if is_rescan {
            self.next_rescan_time = now + RESCAN_INTERVAL;
        }
        if cfg!(target_os = "linux") && self.get_change_log_status().1 {
            self.next_rescan_time = self.next_rescan_time.min(Instant::now() + SETTLE_DELAY);
        }
        // A checkout retries the blocked files and collects the displaced ones.
        if is_kept && is_rescan {
            self.checked_out_delta_count = None;
        }
        Ok(())
    }

    /// Returns the change log's sequence number, and whether it has a gap.
    fn get_change_log_status(&self) -> (u64, bool) {
        let change_log = self.notifier.as_ref().map(Notifier::lock_change_log);
        change_log.map_or((0, true), |log| (log.get_sequence(), log.has_gap()))
    }

    fn watch_directories(&mut self, should_renew: bool, report: Reporter<'_>) -> Result<bool> {
        let Some(notifier) = &mut self.notifier else {
            return Ok(false);
        };
        let directories = self.worktree.capture.get_database().list_directories()?;
        notifier
            .watch_directories(directories, should_renew)
            .or_else(|error| {
                report_polling(report, &error);
                self.notifier = None;
                Ok(false)
            })
    }

    fn drain_spool(&mut self, driver: Option<&SyncDriver>, report: Reporter<'_>) -> Result<()> {
        let entry_count = self.worktree.capture.get_database().get_entry_count()?;
        if entry_count == 0 {
            return Ok(());
        }
        let paths = self
            .worktree
            .open_recorder()?
            .drain_spool(Timeouts::SETTLED)?;
        driver.into_iter().for_each(SyncDriver::notify_saved);
        if !paths.is_empty() {
            report(WatchEvent::Recorded(self.get_layout(), &paths));
        }
        // A closing hook or a change of branch can release files without adding a delta.
        if self.worktree.capture.get_database().get_entry_count()? != entry_count {
            self.checked_out_delta_count = None;
        }
        Ok(())
    }

    fn announce_directory(&mut self, driver: Option<&SyncDriver>) -> Result<()> {
        if self.announced_branch.as_deref() != Some(self.worktree.get_branch())
            && driver.is_some_and(|driver| driver.get_status().has_write_role)
        {
            self.worktree.announce_directory()?;
            self.announced_branch = Some(self.worktree.get_branch().to_owned());
        }
        Ok(())
    }

    fn check_out_head(&mut self, report: Reporter<'_>) -> Result<()> {
        let stored_count = self.worktree.get_store().get_delta_count()?;
        let delta_count = Some(stored_count);
        // An unsettled scan may hold the files of an interrupted checkout, which come first.
        if delta_count == self.checked_out_delta_count || self.unsettled_since.is_some() {
            return Ok(());
        }
        let is_large =
            stored_count >= self.last_checkout_delta_count + MIN_LARGE_DOWNLOAD_DELTA_COUNT;
        let mut recorder = self.worktree.open_recorder()?;
        let mut result = match is_large || self.follow_up_time.is_some() {
            true => recorder.check_out_files()?,
            false => recorder.check_out_head(false)?,
        };
        let branch = recorder.get_branch_status();
        drop(recorder);
        self.last_checkout_delta_count = stored_count;
        if is_large {
            // Each command would otherwise index and merge the download again. A failure costs only that.
            self.worktree.replica.save_loaded_snapshots().ok();
            (self.follow_up_time).get_or_insert(Instant::now() + FOLLOW_UP_DELAY);
        }
        let layout = self.worktree.get_layout();
        if self
            .branch
            .replace(branch.clone())
            .map_or(branch.departure.is_some(), |old| old != branch)
        {
            report(WatchEvent::BranchChanged(layout, &branch));
        }
        if !result.updated_paths.is_empty() {
            report(WatchEvent::Updated(layout, &result.updated_paths));
        }
        if let Some(target) = &result.unchecked_target {
            let version = self.worktree.add_own_holds(target)?;
            let selected = BTreeSet::from_iter(result.updated_paths.iter().map(String::as_str));
            let paths = (self.worktree.get_document())
                .list_conflicted_paths(&version, |path| selected.contains(path))?;
            result.conflicted_paths = paths.iter().map(ToString::to_string).collect();
        }
        let layout = self.worktree.get_layout();
        if !result.conflicted_paths.is_empty() {
            report(WatchEvent::Conflicted(layout, &result.conflicted_paths));
        }
        for content in &result.replacements {
            let status = ReplacementStatus::new(content, layout, layout.get_root());
            report(WatchEvent::Replaced(layout, &status));
        }
        for file in result
            .blocked_files
            .iter()
            .filter(|file| !self.blocked_files.contains(file))
        {
            report(WatchEvent::Blocked(layout, file));
        }
        let was_postponed = result.has_unrecorded_changes && result.blocked_files.is_empty();
        self.checked_out_delta_count = delta_count.filter(|_| !was_postponed);
        if result.has_unrecorded_changes {
            self.next_rescan_time = self.next_rescan_time.min(Instant::now() + RETRY_DELAY);
        }
        self.blocked_files = result.blocked_files;
        self.report_quarantined_files(report)?;
        self.report_holds(report)
    }

    fn report_quarantined_files(&mut self, report: Reporter<'_>) -> Result<()> {
        let paths = self.worktree.list_quarantined_paths()?;
        for path in (paths.iter()).filter(|path| !self.quarantined_paths.contains(path)) {
            report(WatchEvent::Quarantined(self.get_layout(), path));
        }
        self.quarantined_paths = paths;
        Ok(())
    }

    fn report_holds(&mut self, report: Reporter<'_>) -> Result<()> {
        let layout = self.get_layout().clone();
        let holds = self.worktree.describe_holds(layout.get_root())?;
        let [old_ids, new_ids] = [&self.holds, &holds]
            .map(|holds| BTreeSet::from_iter(holds.iter().map(|status| &status.id)));
        for status in (self.holds.iter()).filter(|status| !new_ids.contains(&status.id)) {
            report(WatchEvent::HoldEnded(&layout, status));
        }
        for status in holds.iter().filter(|status| !old_ids.contains(&status.id)) {
            report(WatchEvent::Held(&layout, status));
        }
        self.holds = holds;
        Ok(())
    }
}

/// Returns how long the state that `scan` found must have lasted before it is recorded.
fn get_required_delay(scan: &DiskState, repository: Option<&Repository>) -> Duration {
    let mut contents = scan
        .changes
        .iter()
        .filter_map(|change| change.content.as_ref());
    if scan.has_any_change() && repository.is_some_and(Repository::is_busy) {
        GIT_TIMEOUT
    } else if scan.has_tree_changes() || contents.any(|content| content.bytes.is_empty()) {
        SETTLE_DELAY
    } else {
        Duration::ZERO
    }
}

fn report_polling(report: Reporter<'_>, error: &notify::Error) {
    report(WatchEvent::Failed(&format!(
        "file notifications are unavailable ({error}); scanning once a second"
    )));
}
