//! The loop of `cdg watch`. One process records and updates every working directory of a
//! repository, and syncs every thread.

pub mod change_log;
mod connection;
mod directory;
mod download;
#[cfg(target_os = "linux")]
mod inotify;
mod notifier;
pub(crate) mod removals;
pub(crate) mod replacement;

use std::collections::{HashMap, HashSet};

use std::time::{Duration, Instant};

use cdg_client::sync::ServerConfig;
use cdg_delta::BlobId;

use crate::automatic::Recording;
use crate::error::{Error, Result};
use crate::hold_status::{HoldStatus, ReplacementStatus};
use crate::layout::Layout;
use crate::locks::lock_file;
use crate::record::{BlockedFile, BranchStatus};
use crate::threads::LocalThread;
use connection::Connection;
use directory::DirectoryWatcher;
use replacement::{BlockedMarker, request_exit};

const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// How often the watcher looks for new directories, and for those that have changed threads.
const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How often it opens the stores that no directory is on, unless a directory has just left one.
const THREAD_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// How often it syncs those that have nothing to upload, to receive their redactions.
const THREAD_SYNC_INTERVAL: Duration = Duration::from_secs(300);
/// Bounds the connections for such stores.
const MAX_UPLOAD_COUNT: usize = 8;
/// How long a file must stay absent, empty or new before that is recorded. Editors pass through
/// such states while they save.
const SETTLE_DELAY: Duration = Duration::from_secs(1);
/// How long a watcher waits for the exit of the one that it replaces.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after a failed step.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub enum WatchEvent<'a> {
    /// Another watcher covers the repository. This one takes over when that one ends.
    Waiting,
    Started(&'a Layout),
    Recorded(&'a Layout, &'a [String]),
    Updated(&'a Layout, &'a [String]),
    Conflicted(&'a Layout, &'a [String]),
    /// A hold that was not open at the previous checkout.
    Held(&'a Layout, &'a HoldStatus),
    /// A hold that has been accepted, dropped or superseded, or whose difference has vanished.
    HoldEnded(&'a Layout, &'a HoldStatus),
    Replaced(&'a Layout, &'a ReplacementStatus),
    Blocked(&'a Layout, &'a BlockedFile),
    /// A file that was not quarantined at the previous checkout.
    Quarantined(&'a Layout, &'a str),
    BranchChanged(&'a Layout, &'a BranchStatus),
    /// The host had an unrelated thread with the requested name.
    Renamed(&'a LocalThread),
    Connected(&'a LocalThread),
    /// The bytes of message text that the store still lacks, at most once a second and finally 0.
    TranscriptProgress(&'a LocalThread, u64),
    /// Local recording continues, and the watcher retries.
    Failed(&'a str),
}

type Reporter<'a> = &'a mut dyn FnMut(WatchEvent<'_>);

/// Watches the repository of `layout` until the process ends or its last directory is removed.
/// `servers` is as in [`ServerConfig::find`], and a new login takes effect at once.
/// With `idle_timeout`, it also returns after that long with nothing to do, or at once if another
/// watcher is running or replaces it, or the repository is disabled. Every step is crash-safe,
/// so it needs no signal handler.
pub fn watch_repository(
    layout: &Layout,
    servers: Option<&str>,
    idle_timeout: Option<Duration>,
    report: Reporter<'_>,
) -> Result<()> {
    let mut lock = layout.try_acquire_watcher_lock()?;
    let is_replacement = lock.is_none() && request_exit(layout, servers);
    let start_time = Instant::now();
    while lock.is_none() {
        // Hooks and `cdg status` hold the lock for a moment to test it.
        std::thread::sleep(DIRECTORY_CHECK_INTERVAL);
        lock = layout.try_acquire_watcher_lock()?;
        if !is_replacement || start_time.elapsed() >= REPLACEMENT_TIMEOUT {
            break;
        }
    }
    let _lock = match lock {
        Some(lock) => lock,
        None if idle_timeout.is_some() => return Ok(()),
        None => {
            report(WatchEvent::Waiting);
            report(WatchEvent::Started(layout));
            lock_file(&layout.get_watcher_lock_path())?
        }
    };
    let mut marker = BlockedMarker::new(layout);
    // `cdg status` reports a failure.
    for agent in crate::agents::Agent::ALL {
        crate::hooks::repair_settings(layout.get_root(), agent).ok();
    }
    if let Err(error) = layout.collect_blobs() {
        report(WatchEvent::Failed(&error.format_chain()));
    }
    let mut watcher = RepositoryWatcher {
        layout,
        server: ServerConfig::find(servers)?,
        server_digest: None,
        directories: Vec::new(),
        connections: HashMap::new(),
        downloading_threads: HashSet::new(),
        connection_times: HashMap::new(),
        next_thread_check_time: Instant::now(),
        failure: FailureFilter::default(),
    };
    let (mut next_check_time, mut active_time) = (Instant::now(), Instant::now());
    while idle_timeout.is_none_or(|timeout| active_time.elapsed() < timeout) {
        if Instant::now() >= next_check_time {
            let mut layouts = Layout::list_active(layout.get_repository_directory())?;
            if layouts.is_empty() {
                return Err(Error::NotInitialized(layout.get_root().to_owned()));
            }
            if idle_timeout.is_some()
                && matches!(
                    Recording::load(layout.get_repository_directory())?,
                    Some(Recording::Disabled)
                )
            {
                break;
            }
            if marker.is_exit_requested() {
                break;
            }
            layouts.sort_by_key(|other| other.get_root() != layout.get_root());
            watcher.update_server(servers);
            let is_blocked =
                idle_timeout.is_some() && watcher.connections.values().any(Connection::is_blocked);
            marker.set_digest(watcher.server_digest.filter(|_| is_blocked));
            watcher.update_directories(&layouts, report);
            next_check_time = Instant::now() + DIRECTORY_CHECK_INTERVAL;
        }
        if watcher.run_tick(report) {
            active_time = Instant::now();
        }
        if !(watcher.directories.iter()).any(DirectoryWatcher::has_merges_to_prepare) {
            std::thread::sleep(TICK_INTERVAL);
        }
    }
    Ok(())
}

/// Reports a failure once, however often it repeats.
#[derive(Default)]
struct FailureFilter(Option<String>);

impl FailureFilter {
    fn report_failure(&mut self, message: String, report: Reporter<'_>) {
        if self.0.as_ref() != Some(&message) {
            report(WatchEvent::Failed(self.0.insert(message)));
        }
    }

    fn check_result<T>(&mut self, result: Result<T>, report: Reporter<'_>) -> Option<T> {
        result
            .map_err(|error| self.report_failure(error.format_chain(), report))
            .ok()
    }
}

struct RepositoryWatcher<'a> {
    /// The directory in which the watcher started.
    layout: &'a Layout,
    server: Option<ServerConfig>,
    server_digest: Option<BlobId>,
    directories: Vec<DirectoryWatcher>,
    /// By thread key.
    connections: HashMap<String, Connection>,
    /// When each thread was last connected, by its key.
    connection_times: HashMap<String, Instant>,
    /// The keys of the threads that are connected only to download. They get one attempt, and do
    /// not keep the watcher from being idle.
    downloading_threads: HashSet<String>,
    next_thread_check_time: Instant,
    failure: FailureFilter,
}

impl RepositoryWatcher<'_> {
    fn update_server(&mut self, servers: Option<&str>) {
        if let Ok(Some(new)) = ServerConfig::find(servers)
            && let digest = new.compute_digest()
            && self.server_digest.replace(digest) != Some(digest)
        {
            (self.server, self.next_thread_check_time) = (Some(new), Instant::now());
            self.connections.clear();
        }
    }

    fn update_directories(&mut self, layouts: &[Layout], report: Reporter<'_>) {
        let old_count = self.directories.len();
        self.directories.retain(|directory| {
            layouts.contains(directory.get_layout()) && directory.has_current_database()
        });
        if self.directories.len() < old_count {
            self.next_thread_check_time = Instant::now();
        }
        for layout in layouts {
            if self
                .directories
                .iter()
                .all(|directory| directory.get_layout() != layout)
            {
                let result = DirectoryWatcher::start(layout.clone(), self.server.as_ref(), report);
                self.directories
                    .extend(self.failure.check_result(result, report));
            }
            (self.downloading_threads).remove(layout.get_local_thread().get_key());
            self.connect_thread(layout.get_local_thread());
        }
    }

    fn connect_thread(&mut self, thread: &LocalThread) {
        if let Some(server) = &self.server {
            (self.connection_times).insert(thread.get_key().to_owned(), Instant::now());
            self.connections
                .entry(thread.get_key().to_owned())
                .or_insert_with(|| Connection::new(thread, server));
        }
    }

    /// Returns whether anything was recorded or written, or remains to be uploaded.
    fn run_tick(&mut self, report: Reporter<'_>) -> bool {
        let mut is_active = false;
        for directory in &mut self.directories {
            let connection = self
                .connections
                .get(directory.get_layout().get_local_thread().get_key());
            is_active |= directory.run_tick(connection.and_then(Connection::get_driver), report);
        }
        let mut needs_thread_check = Instant::now() >= self.next_thread_check_time;
        let mut finished_threads = Vec::new();
        self.connections.retain(|key, connection| {
            if self.downloading_threads.contains(key) {
                needs_thread_check |= connection.run_tick(&mut |_| {}) || connection.has_failed();
                finished_threads.extend(
                    (connection.is_thread_deleted()).then(|| connection.get_thread().clone()),
                );
                return connection.is_uploading() && !connection.has_failed();
            }
            // After a reconnection, the cluster may be on a new timeline.
            needs_thread_check |= connection.run_tick(report);
            let is_uploading = connection.is_uploading();
            let is_needed = is_uploading || has_directory_on_thread(&self.directories, key);
            is_active |= is_uploading && !connection.is_thread_deleted();
            finished_threads.extend((!is_needed).then(|| connection.get_thread().clone()));
            is_needed
        });
        if needs_thread_check || !finished_threads.is_empty() {
            self.next_thread_check_time = Instant::now() + THREAD_CHECK_INTERVAL;
            self.failure.check_result(
                Layout::retire_inactive(self.layout.get_repository_directory()),
                report,
            );
            let result = self.check_threads(&finished_threads);
            self.failure.check_result(result, report);
            (self.failure).check_result(self.layout.erase_redacted_copies(), report);
        }
        is_active
    }

    /// Connects the threads that need a sync. An idle one is synced once more, and then deleted, as is one that the host has deleted.
    fn check_threads(&mut self, synced_threads: &[LocalThread]) -> Result<()> {
        let unsynced = LocalThread::list_unsynced(self.layout.get_repository_directory())?;
        for thread in self.layout.list_threads()? {
            let is_idle = self.layout.is_thread_idle(&thread)?;
            let healthy_count = self
                .connections
                .values()
                .filter(|connection| !connection.has_failed())
                .count();
            let is_unsynced = unsynced.iter().any(|unsynced| unsynced.thread == thread);
            let needs_upload = is_idle || is_unsynced;
            let key = thread.get_key();
            let is_due = (self.connection_times.get(key))
                .is_none_or(|time| time.elapsed() >= THREAD_SYNC_INTERVAL);
            if needs_upload {
                self.downloading_threads.remove(key);
            }
            // The marker of an earlier refusal does not suffice: a restore may have undone the deletion.
            let has_answer = synced_threads.contains(&thread)
                || (self.connections.get(key)).is_some_and(Connection::is_thread_deleted);
            let is_obsolete = match thread.is_deleted() {
                true => !is_unsynced && !has_directory_on_thread(&self.directories, key),
                false => is_idle,
            };
            if has_answer && is_obsolete {
                self.connections.remove(key);
                match is_idle {
                    true => self.layout.prune_thread(&thread, false)?,
                    false => self.layout.prune_deleted_thread(&thread)?,
                };
            } else if (is_unsynced || is_due)
                && healthy_count < self.directories.len() + MAX_UPLOAD_COUNT
            {
                self.downloading_threads
                    .extend((!needs_upload).then(|| key.to_owned()));
                self.connect_thread(&thread);
            }
        }
        Ok(())
    }
}

fn has_directory_on_thread(directories: &[DirectoryWatcher], key: &str) -> bool {
    (directories.iter()).any(|directory| directory.get_layout().get_local_thread().get_key() == key)
}
