//! The loop of `cdg watch`: records saves, syncs, and writes remote changes to disk.

pub mod change_log;
#[cfg(target_os = "linux")]
mod inotify;
mod notifier;

use std::time::{Duration, Instant};

use cdg_client::StateHashReporter;
use cdg_client::sync::{ServerConfig, SyncDriver};

use crate::disk::scan::{Scan, Scope};
use crate::error::{Error, Result};
use crate::git::Repository;
use crate::layout::{Layout, LockKind};
use crate::record::{BlockedFile, Timeouts};
use crate::worktree::{Worktree, start_sync_driver};
use notifier::Notifier;

const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// A scan starts when notifications pause for this long, or are `MAX_DEBOUNCE_DELAY` old.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(20);
const MAX_DEBOUNCE_DELAY: Duration = Duration::from_millis(500);
/// How long a file must stay absent, empty or new before that is recorded. Editors pass through
/// such states while they save.
const SETTLE_DELAY: Duration = Duration::from_secs(1);
/// How long a scan waits for a git command to finish.
const GIT_TIMEOUT: Duration = Duration::from_secs(30);
const RESCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The time between full scans, as a multiple of their duration. Hooks wait while one runs.
const FULL_SCAN_INTERVAL_FACTOR: u32 = 500;
/// How often the spools of nested git worktrees are recorded.
const NESTED_DRAIN_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failed step.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub enum WatchEvent<'a> {
    Started(&'a Layout),
    Recorded(&'a [String]),
    Updated(&'a [String]),
    Blocked(&'a BlockedFile),
    Connected,
    /// Local recording continues, and the watcher retries.
    Failed(&'a str),
}

/// Runs until the process ends or the directory is removed. It follows `cdg init` to a new thread.
/// Every step is crash-safe, so it needs no signal handler.
pub fn watch_worktree(
    mut layout: Layout,
    server: Option<&ServerConfig>,
    report: &mut dyn FnMut(WatchEvent<'_>),
) -> Result<std::convert::Infallible> {
    let mut lock = layout.try_acquire_lock(LockKind::Watch)?;
    if lock.is_none() {
        // `cdg status` holds the lock for a moment to test it.
        std::thread::sleep(MAX_DEBOUNCE_DELAY);
        lock = layout.try_acquire_lock(LockKind::Watch)?;
    }
    let _lock = lock.ok_or_else(|| Error::AlreadyWatched(layout.get_root().to_owned()))?;
    loop {
        let root = layout.get_root().to_owned();
        let mut watcher = Watcher::start(layout.clone(), server, report)?;
        let mut current = Some(layout.clone());
        while current.as_ref() == Some(&layout) {
            watcher.run_tick();
            current = Layout::load(&root)?;
        }
        if let Some(driver) = &watcher.driver {
            // `cdg sync` uploads whatever this leaves behind.
            driver.sync(RETRY_DELAY).ok();
        }
        layout = current.ok_or(Error::NotInitialized(root))?;
    }
}

struct Watcher<'a> {
    worktree: Worktree,
    repository: Option<Repository>,
    driver: Option<SyncDriver>,
    hash_reporter: StateHashReporter,
    notifier: Option<Notifier>,
    report: &'a mut dyn FnMut(WatchEvent<'_>),
    next_rescan_time: Instant,
    /// From this time, a rescan inspects every file instead of relying on the change log.
    next_full_scan_time: Instant,
    /// Every directory that existed at this sequence number of the change log has a watch.
    watched_sequence: u64,
    next_nested_drain_time: Instant,
    /// When a scan first found the unsettled state that is still not recorded.
    unsettled_since: Option<Instant>,
    /// The store's end position when the disk last matched the head.
    checked_out_position: Option<u64>,
    blocked_files: Vec<BlockedFile>,
    is_connected: bool,
    last_failure: Option<String>,
}

impl<'a> Watcher<'a> {
    fn start(
        layout: Layout,
        server: Option<&ServerConfig>,
        report: &'a mut dyn FnMut(WatchEvent<'_>),
    ) -> Result<Self> {
        let worktree = Worktree::open(layout.clone())?;
        let driver = server
            .map(|server| start_sync_driver(worktree.get_store(), server))
            .transpose()?;
        driver.iter().for_each(|driver| driver.set_live(true));
        let notifier = Notifier::start(&layout);
        report(WatchEvent::Started(&layout));
        let notifier = notifier
            .inspect_err(|error| report_polling(report, error))
            .ok();
        Ok(Self {
            hash_reporter: StateHashReporter::new(worktree.get_store().clone()),
            worktree,
            repository: Repository::open(layout.get_root()),
            driver,
            notifier,
            report,
            next_rescan_time: Instant::now(),
            next_full_scan_time: Instant::now(),
            watched_sequence: 0,
            next_nested_drain_time: Instant::now(),
            unsettled_since: None,
            checked_out_position: None,
            blocked_files: Vec::new(),
            is_connected: false,
            last_failure: None,
        })
    }

    fn run_tick(&mut self) {
        let result = self
            .scan_disk()
            .and_then(|()| self.drain_spool())
            .and_then(|()| self.check_out_head());
        if let Err(error) = result {
            self.report_failure(error.format_chain());
            self.next_rescan_time = Instant::now();
            std::thread::sleep(RETRY_DELAY);
        }
        if let Some(driver) = &self.driver {
            self.hash_reporter.run_due_work(driver);
        }
        self.report_connection();
        std::thread::sleep(TICK_INTERVAL);
    }

    fn scan_disk(&mut self) -> Result<()> {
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
        let repository = self.repository.as_ref();
        let is_kept = self.worktree.capture.observe_disk(&scope, |scan| {
            unsettled_duration >= get_required_delay(scan, repository)
        })?;
        self.unsettled_since = (!is_kept).then(|| now - unsettled_duration);
        if is_full_scan {
            self.next_full_scan_time = now + now.elapsed() * FULL_SCAN_INTERVAL_FACTOR;
        }
        let has_new_directories = self.watch_directories(is_full_scan && is_kept)?;
        if let (true, Some(notifier)) = (is_kept, &self.notifier) {
            let mut change_log = notifier.lock_change_log();
            change_log.remove_paths(sequence, |path| scope.contains("", path));
            if is_full_scan {
                change_log.close_gap(std::mem::replace(&mut self.watched_sequence, sequence));
            }
        }
        if !is_kept || self.notifier.is_none() {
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
        if is_kept && (is_rescan || (!self.blocked_files.is_empty() && self.has_spool_entries()?)) {
            self.checked_out_position = None;
        }
        Ok(())
    }

    /// Returns the change log's sequence number, and whether it has a gap.
    fn get_change_log_status(&self) -> (u64, bool) {
        let change_log = self.notifier.as_ref().map(Notifier::lock_change_log);
        change_log.map_or((0, true), |log| (log.get_sequence(), log.has_gap()))
    }

    fn watch_directories(&mut self, should_renew: bool) -> Result<bool> {
        let Some(notifier) = &mut self.notifier else {
            return Ok(false);
        };
        let directories = self.worktree.capture.get_database().list_directories()?;
        notifier
            .watch_directories(directories, should_renew)
            .or_else(|error| {
                report_polling(self.report, &error);
                self.notifier = None;
                Ok(false)
            })
    }

    fn has_spool_entries(&self) -> Result<bool> {
        Ok(self.worktree.capture.get_database().get_entry_count()? > 0)
    }

    fn drain_spool(&mut self) -> Result<()> {
        if self.has_spool_entries()? {
            let paths = self
                .worktree
                .open_recorder()?
                .drain_spool(Timeouts::BACKGROUND)?;
            self.driver.iter().for_each(SyncDriver::notify_saved);
            if !paths.is_empty() {
                (self.report)(WatchEvent::Recorded(&paths));
            }
        }
        if Instant::now() >= self.next_nested_drain_time {
            self.worktree.drain_nested_spools(Timeouts::BACKGROUND)?;
            self.next_nested_drain_time = Instant::now() + NESTED_DRAIN_INTERVAL;
        }
        Ok(())
    }

    fn check_out_head(&mut self) -> Result<()> {
        let position = Some(self.worktree.get_store().get_end_position()?);
        // An unsettled scan may hold the files of an interrupted checkout, which come first.
        if position == self.checked_out_position
            || self.unsettled_since.is_some()
            || !self.worktree.list_spooled_paths()?.is_empty()
        {
            return Ok(());
        }
        let result = self.worktree.open_recorder()?.check_out_head()?;
        if !result.updated_paths.is_empty() {
            (self.report)(WatchEvent::Updated(&result.updated_paths));
        }
        for file in result
            .blocked_files
            .iter()
            .filter(|file| !self.blocked_files.contains(file))
        {
            (self.report)(WatchEvent::Blocked(file));
        }
        let was_postponed = result.has_unrecorded_changes && result.blocked_files.is_empty();
        self.checked_out_position = position.filter(|_| !was_postponed);
        if result.has_unrecorded_changes {
            self.next_rescan_time = self.next_rescan_time.min(Instant::now() + RETRY_DELAY);
        }
        self.blocked_files = result.blocked_files;
        self.worktree.get_document().save_snapshots()?;
        Ok(())
    }

    fn report_connection(&mut self) {
        let Some(status) = self.driver.as_ref().map(SyncDriver::get_status) else {
            return;
        };
        let was_connected = std::mem::replace(&mut self.is_connected, status.is_connected);
        if status.is_connected && !was_connected {
            self.last_failure = None;
            (self.report)(WatchEvent::Connected);
        } else if let (false, Some(error), None) =
            (status.is_connected, status.last_error, &self.last_failure)
        {
            self.report_failure(format!("not connected: {error}"));
        }
    }

    fn report_failure(&mut self, message: String) {
        if self.last_failure.as_ref() != Some(&message) {
            (self.report)(WatchEvent::Failed(&message));
            self.last_failure = Some(message);
        }
    }
}

/// Returns how long the state that `scan` found must have lasted before it is recorded.
fn get_required_delay(scan: &Scan, repository: Option<&Repository>) -> Duration {
    let mut contents = scan
        .changes
        .iter()
        .filter_map(|change| change.content.as_ref());
    if !scan.changes.is_empty() && repository.is_some_and(Repository::is_busy) {
        GIT_TIMEOUT
    } else if scan.has_tree_changes || contents.any(|content| content.bytes.is_empty()) {
        SETTLE_DELAY
    } else {
        Duration::ZERO
    }
}

fn report_polling(report: &mut dyn FnMut(WatchEvent<'_>), error: &notify::Error) {
    report(WatchEvent::Failed(&format!(
        "file notifications are unavailable ({error}); scanning once a second"
    )));
}
