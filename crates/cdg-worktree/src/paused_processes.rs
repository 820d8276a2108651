//! Invariant: a paused cdg process fails no other command.
//!
//! Nobody can take a lock from a process that a signal has stopped: it may resume in the middle of a
//! SQLite transaction or a checkout. So the process that waits lets the holder run, in short time
//! slices, until it has released the lock, and stops it again. Mutual exclusion is never broken.
//!
//! This needs Linux's `/proc`. A holder that is another program, or another user's, is never signalled.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};

/// A holder counts as paused when two checks find it in the same stop. A CPU limiter's is shorter.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
const TIME_SLICE: Duration = Duration::from_millis(20);
/// Readers and writers of a SQLite log lock bytes before this one. Every connection locks this one.
const SQLITE_CONNECTION_BYTE: u64 = 128;
/// In `/proc/PID/status`.
const STOPPED_STATE: &str = "\nState:\tT";

/// Whether a thread has waited for a lock since the last check.
static HAS_WAITED: AtomicBool = AtomicBool::new(false);

/// When a process looks for paused holders.
#[derive(Clone, Copy, PartialEq)]
pub enum PauseChecks {
    /// For a command. SQLite retries some locks without calling its busy handler.
    Always,
    /// For a process that keeps running, because each check reads the state of every process.
    WhileWaiting,
}

/// One uninterrupted stop of a process.
#[derive(Clone, Copy, PartialEq)]
pub struct Pause {
    pub process_id: u32,
    /// It increases whenever the process is resumed and stopped again.
    context_switch_count: u64,
}

/// A `lock:` line of `/proc/PID/fdinfo/FD`.
struct Lock {
    process_id: u32,
    is_flock: bool,
    is_exclusive: bool,
    inode: u64,
    start_offset: u64,
}

struct OpenFile {
    path: PathBuf,
    device: u64,
    inode: u64,
}

/// Lists the stopped processes and their ancestors.
fn list_delayed_processes() -> BTreeSet<u32> {
    let mut parent_ids = HashMap::<u32, u32>::new();
    let read_process = |directory: PathBuf| {
        let process_id: u32 = directory.file_name()?.to_str()?.parse().ok()?;
        // Unlike `stat`, `status` escapes the process's name.
        let status = fs::read_to_string(directory.join("status")).ok()?;
        let (_, rest) = status.split_once("\nPPid:")?;
        parent_ids.insert(process_id, rest.split_whitespace().next()?.parse().ok()?);
        status.contains(STOPPED_STATE).then_some(process_id)
    };
    let mut pending_ids = Vec::from_iter(list_entries("/proc".to_owned()).filter_map(read_process));
    let mut process_ids = BTreeSet::new();
    while let Some(process_id) = pending_ids.pop() {
        if process_ids.insert(process_id) {
            pending_ids.extend(parent_ids.get(&process_id));
        }
    }
    process_ids
}

/// Lists the locks of [`list_delayed_processes`]. Reading `/proc/locks` instead would stall every lock
/// operation of the system, and so make more commands slow enough to read it.
fn list_locks() -> Vec<Lock> {
    let parse_line = |line: &str| {
        let line = line.strip_prefix("lock:")?;
        let [_, kind, _, access, process_id, location, start_offset, _] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        Some(Lock {
            process_id: process_id.parse().ok()?,
            is_flock: kind == "FLOCK",
            is_exclusive: access == "WRITE",
            inode: location.rsplit(':').next()?.parse().ok()?,
            start_offset: start_offset.parse().ok()?,
        })
    };
    let files = (list_delayed_processes().into_iter())
        .flat_map(|process_id| list_entries(format!("/proc/{process_id}/fdinfo")));
    let text = String::from_iter(files.filter_map(|path| fs::read_to_string(path).ok()));
    text.lines().filter_map(parse_line).collect()
}

fn list_entries(directory: String) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path())
}

fn list_open_files(process_id: u32) -> Vec<OpenFile> {
    let files = list_entries(format!("/proc/{process_id}/fd")).filter_map(|link| {
        let metadata = link.metadata().ok()?;
        Some(OpenFile {
            path: link.read_link().ok()?,
            device: metadata.dev(),
            inode: metadata.ino(),
        })
    });
    files.collect()
}

/// Returns `None` unless a signal has stopped the process.
fn read_pause(process_id: u32) -> Option<Pause> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let (_, count) = status.split_once("\nvoluntary_ctxt_switches:")?;
    status.contains(STOPPED_STATE).then_some(Pause {
        process_id,
        context_switch_count: count.split_whitespace().next()?.parse().ok()?,
    })
}

/// Lists the stops of a process and its descendants. Ctrl-Z also stops the git that it waits for.
fn list_pauses(process_id: u32) -> Vec<Pause> {
    let mut pauses = Vec::from_iter(read_pause(process_id));
    for thread in list_entries(format!("/proc/{process_id}/task")) {
        let text = fs::read_to_string(thread.join("children")).unwrap_or_default();
        pauses.extend(
            text.split_whitespace()
                .flat_map(str::parse)
                .flat_map(list_pauses),
        );
    }
    pauses
}

fn convert_to_pid(process_id: u32) -> Option<Pid> {
    Pid::from_raw(process_id.try_into().ok()?)
}

/// Returns whether the process runs cdg, and accepts this one's signals.
pub fn is_resumable(process_id: u32) -> bool {
    let read_name = |process_id| fs::read(format!("/proc/{process_id}/comm")).ok();
    read_name(process_id)
        .is_some_and(|name| name == b"cdg\n" || Some(name) == read_name(std::process::id()))
        && convert_to_pid(process_id).is_some_and(|pid| test_kill_process(pid).is_ok())
}

/// Finds a stopped process that has an exclusive lock: the `flock` of `file` or, without one, that of
/// a database which this process has open.
pub fn find_paused_holder(file: Option<&fs::Metadata>) -> Option<Pause> {
    let mut identities = Vec::from_iter(file.map(|file| (file.dev(), file.ino())));
    if file.is_none() {
        let files = list_open_files(std::process::id());
        identities.extend(files.iter().map(|file| (file.device, file.inode)));
    }
    list_locks().into_iter().find_map(|lock| {
        let is_awaited = lock.is_exclusive && lock.is_flock == file.is_some();
        let identity = (identities.iter()).find(|(_, inode)| is_awaited && *inode == lock.inode)?;
        // The device of a lock is not that of `stat` on every file system.
        read_pause(lock.process_id).filter(|_| {
            (list_open_files(lock.process_id).iter())
                .any(|file| (file.device, file.inode) == *identity)
        })
    })
}

/// Returns whether others may wait for `lock` of the file at `path`, which is held only for one step.
fn is_blocking(lock: &Lock, path: &Path, holder_files: &[OpenFile]) -> bool {
    let has_log = || {
        let log_path = path.with_extension("sqlite-shm");
        holder_files.iter().any(|file| file.path == log_path)
    };
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("lock") => lock.is_exclusive && !path.ends_with("watcher.lock"),
        Some("sqlite-shm") => lock.is_exclusive || lock.start_offset < SQLITE_CONNECTION_BYTE,
        // Until a new database has its log, a reader blocks writers.
        Some("sqlite") => lock.is_exclusive || !has_log(),
        _ => lock.is_exclusive && path.is_dir(),
    }
}

/// Returns the state directory of the repository that has the file at `path`, or else `path`.
fn find_repository_directory(path: &Path) -> &Path {
    let is_state = |path: &&Path| path.join("stores").is_dir() && path.join("directories").is_dir();
    path.ancestors().find(is_state).unwrap_or(path)
}

/// Lists the stops that delay the release of any lock in a repository that this process uses. The
/// running holder of the lock that it needs may be waiting for one of those.
fn list_blocking_pauses() -> Vec<Pause> {
    let (mut locks, own_files) = (list_locks(), list_open_files(std::process::id()));
    locks.retain(|lock| lock.process_id != std::process::id());
    locks.sort_by_key(|lock| lock.process_id);
    let mut all_pauses = Vec::new();
    for locks in locks.chunk_by(|left, right| left.process_id == right.process_id) {
        let holder_id = locks[0].process_id;
        if !is_resumable(holder_id) {
            continue;
        }
        let files = list_open_files(holder_id);
        let is_relevant = |lock: &Lock| {
            files.iter().any(|file| {
                file.inode == lock.inode && is_blocking(lock, &file.path, &files) && {
                    let directory = find_repository_directory(&file.path);
                    own_files.iter().any(|own| own.path.starts_with(directory))
                }
            })
        };
        let pauses = list_pauses(holder_id);
        if !pauses.is_empty() && locks.iter().any(is_relevant) {
            all_pauses.extend(pauses);
        }
    }
    all_pauses
}

pub fn note_wait() {
    HAS_WAITED.store(true, Ordering::Relaxed);
}

/// Starts a process that stops the processes of `pauses` when this one ends, which closes its input.
fn start_stop_guard(pauses: &[Pause]) -> std::io::Result<Child> {
    Command::new("/bin/sh")
        .args(["-c", r#"read -r line; kill -s STOP "$@""#, "sh"])
        .args(pauses.iter().map(|pause| pause.process_id.to_string()))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        // Ctrl-C signals the whole foreground process group.
        .process_group(0)
        .spawn()
}

/// Runs until the sender of `end` is dropped.
fn resume_paused_holders(checks: PauseChecks, end: &Receiver<()>) {
    let sleep_unless_ended =
        |duration| end.recv_timeout(duration) == Err(RecvTimeoutError::Timeout);
    let send_signal = |pauses: &[Pause], signal| {
        for pid in pauses
            .iter()
            .filter_map(|pause| convert_to_pid(pause.process_id))
        {
            // The process may have ended.
            kill_process(pid, signal).ok();
        }
    };
    let (mut last_pauses, mut resumed_ids) = (Vec::new(), HashSet::new());
    let mut slice_time: Option<Instant> = None;
    loop {
        // A stop takes effect only when its process is scheduled.
        let is_resuming = slice_time.is_some_and(|time| time.elapsed() < CHECK_INTERVAL);
        if !sleep_unless_ended(if is_resuming {
            TIME_SLICE / 4
        } else {
            CHECK_INTERVAL
        }) {
            return;
        }
        let has_waited = HAS_WAITED.swap(false, Ordering::Relaxed);
        let mut pauses = match has_waited || is_resuming || checks == PauseChecks::Always {
            true => list_blocking_pauses(),
            false => Vec::new(),
        };
        let earlier_pauses = std::mem::replace(&mut last_pauses, pauses.clone());
        pauses.retain(|pause| {
            earlier_pauses.contains(pause) || resumed_ids.contains(&pause.process_id)
        });
        if !pauses.is_empty() {
            resumed_ids.extend(pauses.iter().map(|pause| pause.process_id));
            // Without the guard, only a signal that ends this process leaves the holders running.
            let guard = start_stop_guard(&pauses);
            send_signal(&pauses, Signal::CONT);
            sleep_unless_ended(TIME_SLICE);
            send_signal(&pauses, Signal::STOP);
            if let Ok(mut guard) = guard {
                guard.kill().and_then(|()| guard.wait()).ok();
            }
            slice_time = Some(Instant::now());
        }
    }
}

/// Calls `run`, during which paused cdg processes are made to release their locks.
pub fn run_resuming_holders<T>(checks: PauseChecks, run: impl FnOnce() -> T) -> T {
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        // Without the thread, `run` waits for a paused holder as for a running one.
        (std::thread::Builder::new())
            .spawn_scoped(scope, move || resume_paused_holders(checks, &receiver))
            .ok();
        let value = run();
        drop(sender);
        value
    })
}
