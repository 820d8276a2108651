//! The record of a run: one JSON [`Event`] a line, in order of completion.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// A longer `text` is recorded as its hash, or as that many placeholders if it is erased. The
/// workload's files stay shorter.
const MAX_TEXT_BYTES: usize = 8192;

pub type StoreId = u64;
pub type ProcessId = u64;

/// All timestamps of a history are distinct and come from one monotonic clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub start_us: u64,
    pub end_us: u64,
    /// `None` for an event that concerns the whole cluster.
    pub thread: Option<String>,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    StartProcess {
        process: ProcessId,
        store: StoreId,
        access: Access,
        /// Identifies a user of a shared thread who is not an administrator.
        shared_writer: Option<usize>,
    },
    Call(Call),
    CopyStore {
        source: StoreId,
        destination: StoreId,
    },
    DestroyStore(StoreId),
    /// A bit of the store's history was flipped. Its calls may fail, but must not be wrong.
    DamageStore(StoreId),
    /// A binary file was written to a working directory. Its content has `hash`.
    WriteBlob {
        path: String,
        hash: String,
    },
    RedactBlob {
        path: String,
    },
    /// `cdg sync` succeeded after the latest write or redaction of `path`.
    SyncBlob {
        path: String,
    },
    /// `cdg clone` produced files with these hashes. An empty file has `None`.
    CloneBlobs(BTreeMap<String, Option<String>>),
    /// The error of a `cdg sync` or `cdg clone` in any working directory.
    FailSyncCommand(String),
    Checkout(StoreId, CheckoutAction),
    BackUp,
    /// All nodes have exited, and the latest backup replaces their data.
    Restore,
    /// The redacted texts that remain in the files of the healthy cluster's nodes.
    SearchNodes(BTreeSet<String>),
    /// The ignored texts in replicas, or the redacted ones in replicas which synced after the
    /// redaction was acknowledged.
    SearchReplicas(BTreeSet<String>),
    /// Only counted; the checker demands the same with and without it.
    Fault {
        name: String,
        target: String,
    },
}

/// What happened in one working directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckoutAction {
    /// An agent's turn inserted the unique `line`.
    WriteLine {
        line: String,
        prompt: String,
    },
    /// `cdg sync` or `cdg clone` succeeded.
    Sync,
    /// `cdg sync` failed or was killed.
    InterruptSync,
    StartWatcher,
    KillWatcher,
    /// The inserted lines of all files on disk.
    ReadLines(Vec<String>),
    /// The inserted lines of one file at one version, each with its prompt.
    Blame {
        revision: String,
        lines: Vec<(String, String)>,
    },
    /// The error of `cdg blame`, which runs without a server.
    FailBlame(String),
}

/// What the token of a process allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Write,
    Read,
    Revoked,
}

/// A `cdg rpc` request, or the command `cdg redact` or `cdg verify` on that process's store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub process: ProcessId,
    pub method: String,
    pub params: Value,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Result(Value),
    Error {
        kind: String,
        message: String,
    },
    /// The harness killed the process before it read the response.
    Unknown,
}

pub(crate) struct Recorder {
    start_time: Instant,
    last_timestamp_us: Mutex<u64>,
    file: Mutex<File>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("failed to create {path:?}"))?;
        Ok(Self {
            start_time: Instant::now(),
            last_timestamp_us: Mutex::new(0),
            file: Mutex::new(file),
        })
    }

    pub fn create_timestamp(&self) -> u64 {
        let mut last_us = self.last_timestamp_us.lock();
        *last_us = (*last_us + 1).max(self.start_time.elapsed().as_micros() as u64);
        *last_us
    }

    /// Records an action that began at `start_us` and has just ended.
    pub fn record_interval(&self, start_us: u64, thread: Option<&str>, mut action: Action) {
        let end_us = self.create_timestamp();
        if let Action::Call(call) = &mut action {
            hash_long_texts(&mut call.params);
            if let Outcome::Result(result) = &mut call.outcome {
                hash_long_texts(result);
            }
        }
        let thread = thread.map(str::to_owned);
        let event = Event {
            start_us,
            end_us,
            thread,
            action,
        };
        let mut line = serde_json::to_vec(&event).expect("events have only string keys");
        line.push(b'\n');
        self.file
            .lock()
            .write_all(&line)
            .expect("failed to append to the history file");
    }

    pub fn record_instant(&self, thread: Option<&str>, action: Action) {
        self.record_interval(self.create_timestamp(), thread, action);
    }

    pub fn record_fault(&self, fault: impl std::fmt::Debug, target: String) {
        let name = format!("{fault:?}");
        self.record_instant(None, Action::Fault { name, target });
    }
}

fn hash_long_texts(value: &mut Value) {
    if let Some(Value::String(text)) = value.get_mut("text")
        && text.len() > MAX_TEXT_BYTES
    {
        let hash = blake3::hash(text.as_bytes()).to_string();
        let is_erased = text.bytes().all(|byte| byte == b'*');
        *text = if is_erased {
            "*".repeat(hash.len())
        } else {
            hash
        };
    }
    if let Some(Value::Array(messages)) = value.get_mut("messages") {
        messages.iter_mut().for_each(hash_long_texts);
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("failed to open {path:?}"))?;
    BufReader::new(file)
        .lines()
        .zip(1..)
        .map(|(line, number)| {
            serde_json::from_str(&line?)
                .with_context(|| format!("line {number} of {path:?} is not an event"))
        })
        .collect()
}

/// Returns the elements of a JSON array, and none for any other value.
pub(crate) fn list_elements(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// Returns the content of a JSON string, and the empty string for any other value.
pub(crate) fn get_string(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

/// Returns the paths and texts of a `read_files` result.
pub(crate) fn list_file_texts(result: &Value) -> Vec<(&str, &str)> {
    let files = result["files"].as_object().into_iter().flatten();
    files
        .map(|(path, text)| (path.as_str(), get_string(text)))
        .collect()
}
