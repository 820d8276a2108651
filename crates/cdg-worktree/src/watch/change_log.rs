//! Lets a hook ask a running watcher which paths have changed, instead of inspecting every file.
//!
//! The hook renames a FIFO into a directory that the watcher's inotify instance also watches.
//! Inotify queues events in order, so when that event arrives, the log holds every write that
//! ended before the hook began. Without an answer, the hook scans the whole tree.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec};
use serde::{Deserialize, Serialize};

use crate::clock::get_time_ms;
use crate::json::encode_json;
use crate::layout::Layout;

const MAX_PATH_COUNT: usize = 512;
const MAX_REMOVAL_COUNT: usize = 64;
/// Fits in a pipe's buffer, so the watcher never waits for a hook.
const MAX_ANSWER_BYTES: usize = 60_000;
const ANSWER_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 50_000_000,
};

#[derive(Serialize, Deserialize)]
pub struct ChangedPaths {
    pub paths: Vec<String>,
    /// The list is complete only if the file index has no more directories than these.
    pub watched_directory_count: usize,
    /// The paths that were recently removed, recorded or not, each with a time at or after its removal.
    #[serde(default)]
    pub removals: Vec<(u64, String)>,
    /// `removals` has every removal after this time.
    #[serde(default)]
    pub removals_since_ms: Option<u64>,
}

/// The notifications that no saved scan covers yet. Each has a sequence number.
pub struct ChangeLog {
    sequence: u64,
    paths: HashMap<String, u64>,
    /// The last event after which notifications may be missing, such as a new directory.
    gap_sequence: Option<u64>,
    watched_directory_count: usize,
    removals: VecDeque<(u64, String)>,
    removals_since_ms: u64,
}

impl ChangeLog {
    pub fn new() -> Self {
        Self {
            sequence: 1,
            paths: HashMap::new(),
            gap_sequence: Some(1),
            watched_directory_count: 0,
            removals: VecDeque::new(),
            removals_since_ms: 0,
        }
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub fn has_gap(&self) -> bool {
        self.gap_sequence.is_some()
    }

    pub fn add_path(&mut self, path: &str) {
        if self.paths.len() >= MAX_PATH_COUNT {
            return self.add_gap();
        }
        self.sequence += 1;
        self.paths.insert(path.to_owned(), self.sequence);
    }

    pub fn add_removal(&mut self, path: &str) {
        self.removals.retain(|(_, other)| other != path);
        self.removals.push_back((get_time_ms(), path.to_owned()));
        if self.removals.len() > MAX_REMOVAL_COUNT
            && let Some((time_ms, _)) = self.removals.pop_front()
        {
            self.removals_since_ms = self.removals_since_ms.max(time_ms);
        }
    }

    pub fn add_gap(&mut self) {
        self.sequence += 1;
        self.gap_sequence = Some(self.sequence);
        self.paths.clear();
    }

    /// A scan that began at `sequence` and covered the paths in `is_covered` has been saved.
    pub fn remove_paths(&mut self, sequence: u64, is_covered: impl Fn(&str) -> bool) {
        self.paths
            .retain(|path, last| *last > sequence || !is_covered(path));
    }

    /// Every directory that existed at `sequence` was watched, and then scanned.
    pub fn close_gap(&mut self, sequence: u64) {
        if self.gap_sequence.take_if(|gap| *gap <= sequence).is_some() {
            self.removals_since_ms = get_time_ms();
        }
    }

    pub fn set_watched_directory_count(&mut self, count: usize) {
        self.watched_directory_count = count;
    }

    /// Writes the answer to the FIFO at `path`.
    pub fn answer_query(&self, path: &Path) -> std::io::Result<()> {
        let mut answer = encode_json(&ChangedPaths {
            paths: self.paths.keys().cloned().collect(),
            watched_directory_count: self.watched_directory_count,
            removals: self.removals.iter().cloned().collect(),
            removals_since_ms: Some(self.removals_since_ms),
        });
        if self.has_gap() || answer.len() > MAX_ANSWER_BYTES {
            answer = b"null".to_vec();
        }
        File::options()
            .write(true)
            .custom_flags(libc::O_NONBLOCK)
            .open(path)?
            .write_all(&answer)
    }
}

/// Returns `None` unless a watcher lists all changed paths. The caller holds the scan lease.
pub fn query_changed_paths(layout: &Layout) -> Option<ChangedPaths> {
    let directory = layout.get_query_directory();
    if !directory.exists() || !layout.is_watched().ok()? {
        return None;
    }
    // A unique name keeps the late answer to an earlier query from reaching this one.
    let path = directory.join(format!("{:016x}", rand::random::<u64>()));
    let staged_path = directory.with_extension("fifo");
    // A FIFO that a killed hook left behind serves as well.
    crate::platform::create_fifo(&staged_path).ok();
    let mut fifo = File::options()
        .read(true)
        .write(true)
        .open(&staged_path)
        .ok()?;
    fs::rename(&staged_path, &path).ok()?;
    let ready_count = rustix::event::poll(
        &mut [PollFd::new(&fifo, PollFlags::IN)],
        Some(&ANSWER_TIMEOUT),
    );
    fs::remove_file(&path).ok()?;
    ready_count.ok().filter(|count| *count > 0)?;
    let mut answer = vec![0; MAX_ANSWER_BYTES];
    let length = fifo.read(&mut answer).ok()?;
    serde_json::from_slice(&answer[..length]).ok()
}
