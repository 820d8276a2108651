//! Process tests of `cdg rpc`, `cdg verify` and `cdg redact`.

mod bad_input;
mod checkpoints;
mod concurrency;
mod durability;
mod files_first;
mod formats;
mod framing;
#[cfg(target_os = "linux")]
mod full_disk;
mod large_saves;
#[cfg(target_os = "linux")]
mod memory;
mod methods;
mod migration;
mod redaction;
mod retries;
mod syncing;

use std::fs;
use std::path::Path;
use std::process::Command;

use cdg_testkit::{Endpoint, RpcProcess};
use serde_json::{Value, json};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_cdg");
const THREAD: &str = "project/thread";
const PATH: &str = "a.txt";

/// Returns an offline `cdg SUBCOMMAND --store STORE`.
fn create_command(subcommand: &str, store: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command
        .args([subcommand, "--store"])
        .arg(store)
        .env_remove("CDG_SERVER");
    command
}

fn start_replica(store: &Path, endpoint: Option<&Endpoint>) -> RpcProcess {
    RpcProcess::start(BINARY, store, THREAD, endpoint).unwrap()
}

/// Starts a replica on a new store.
fn create_replica(endpoint: Option<&Endpoint>) -> (TempDir, RpcProcess) {
    let directory = tempfile::tempdir().unwrap();
    let replica = start_replica(directory.path(), endpoint);
    (directory, replica)
}

fn copy_store(source: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    cdg_testkit::run_command(
        Command::new("cp")
            .arg("-R")
            .arg(source.join("."))
            .arg(copy.path()),
    )
    .unwrap();
    copy
}

/// Requests that are expected to succeed. Those without a path concern [`PATH`].
trait Requests {
    fn request(&mut self, method: &str, parameters: Value) -> Value;

    /// Returns the new version.
    fn create_file(&mut self, text: &str) -> Value {
        self.request("create_file", json!({"path": PATH, "text": text}))["version"].take()
    }

    /// Returns the new version.
    fn splice_text(&mut self, offset: usize, delete_count: usize, text: &str) -> Value {
        self.request(
            "edit_file",
            json!({"path": PATH, "splices": [[offset, delete_count, text]]}),
        )["version"]
            .take()
    }

    fn read_text(&mut self) -> String {
        self.request("read_file", json!({"path": PATH}))["text"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    /// Returns the message's ID.
    fn append_prompt(&mut self, text: &str) -> Value {
        self.request("append_message", json!({"role": "user", "text": text}))["message"].take()
    }

    fn get_status(&mut self) -> Value {
        self.request("get_status", json!({}))
    }

    fn get_state_hash(&mut self) -> Value {
        self.request("get_state_hash", json!({}))
    }

    fn sync(&mut self) -> Value {
        self.request("sync", json!({"timeout_ms": 120_000}))
    }
}

impl Requests for RpcProcess {
    #[track_caller]
    fn request(&mut self, method: &str, parameters: Value) -> Value {
        self.call(method, parameters).expect(method)
    }
}

/// Returns, for each object in `array`, the array of the values of `fields`.
fn select_fields(array: &Value, fields: &[&str]) -> Value {
    let select = |object: &Value| {
        fields
            .iter()
            .map(|field| object[field].clone())
            .collect::<Value>()
    };
    array.as_array().unwrap().iter().map(select).collect()
}
