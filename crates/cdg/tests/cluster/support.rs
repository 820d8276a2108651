//! Fixtures shared by the cluster tests.

use std::path::Path;
use std::process::{Child, Command};

use cdg_testkit::{
    Cluster, ClusterOptions, Endpoint, Error, RpcProcess, run_command, run_json_command,
    spawn_server,
};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_cdg");
pub const THREAD: &str = "project/thread";

/// Starts three nodes with few shards, which keeps concurrent tests cheap.
pub fn start_cluster() -> Cluster {
    Cluster::start_with_arguments(BINARY, &["--shards", "8"]).unwrap()
}

pub fn start_tls_cluster() -> Cluster {
    Cluster::start_with_arguments(BINARY, &["--shards", "8", "--tls"]).unwrap()
}

pub fn open_cluster(directory: &Path, node_count: usize) -> Result<Cluster, Error> {
    let data_directory = Some(directory.to_owned());
    Cluster::start_with(
        BINARY,
        ClusterOptions {
            node_count,
            data_directory,
            ..ClusterOptions::default()
        },
    )
}

/// A `cdg rpc` process with a store of its own.
pub struct Client {
    pub process: RpcProcess,
    pub store: TempDir,
}

impl Client {
    pub fn start(endpoint: &Endpoint, thread: &str) -> Self {
        Self::open_store(TempDir::new().unwrap(), endpoint, thread)
    }

    pub fn open_store(store: TempDir, endpoint: &Endpoint, thread: &str) -> Self {
        Self {
            process: RpcProcess::start(BINARY, store.path(), thread, Some(endpoint)).unwrap(),
            store,
        }
    }

    pub fn call(&mut self, method: &str, params: Value) -> Value {
        self.process.call(method, params).unwrap()
    }

    pub fn append_message(&mut self, text: &str) -> &mut Self {
        self.call("append_message", json!({"role": "user", "text": text}));
        self
    }

    pub fn sync_thread(&mut self) -> Result<Value, Error> {
        self.process.call("sync", json!({"timeout_ms": 100_000}))
    }

    #[track_caller]
    pub fn expect_sync_error(&mut self, expected_kind: &str) -> String {
        let error = self.sync_thread().unwrap_err();
        assert_eq!(error.get_rpc_kind(), Some(expected_kind), "{error}");
        error.to_string()
    }

    pub fn list_messages(&mut self) -> Vec<String> {
        list_field(&self.call("list_messages", json!({}))["messages"], "text")
    }

    pub fn is_connected(&mut self) -> bool {
        self.call("get_status", json!({}))["connected"] == true
    }
}

/// Appends a message after the thread's existing ones, through a new replica.
pub fn upload_message(endpoint: &Endpoint, thread: &str, text: &str) {
    let mut client = Client::start(endpoint, thread);
    client.sync_thread().unwrap();
    client.append_message(text).sync_thread().unwrap();
}

/// Returns the message texts that a new replica receives.
pub fn download_messages(endpoint: &Endpoint, thread: &str) -> Vec<String> {
    let mut client = Client::start(endpoint, thread);
    client.sync_thread().unwrap();
    client.list_messages()
}

pub fn list_field(objects: &Value, field: &str) -> Vec<String> {
    objects
        .as_array()
        .unwrap()
        .iter()
        .map(|object| object[field].as_str().unwrap().to_owned())
        .collect()
}

/// Returns a `cdg` command with the space-separated `arguments`.
pub fn create_command(endpoint: &Endpoint, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    endpoint.apply_to(command.args(arguments.split(' ')));
    command
}

#[track_caller]
pub fn expect_command_error(command: &mut Command, expected_text: &str) {
    let Err(Error::CommandFailed { stderr, .. }) = run_command(command) else {
        panic!("the command did not fail");
    };
    assert!(stderr.contains(expected_text), "{stderr}");
}

/// Returns the cluster's endpoint with a new token.
pub fn create_token(cluster: &Cluster, arguments: &str) -> Endpoint {
    let endpoint = cluster.get_endpoint();
    let token = run_command(&mut create_command(
        &endpoint,
        &format!("token create {arguments}"),
    ))
    .unwrap();
    endpoint.with_token(token.trim())
}

pub fn list_threads(endpoint: &Endpoint) -> Vec<String> {
    list_field(
        &run_json_command(&mut create_command(endpoint, "threads --json")).unwrap()["threads"],
        "name",
    )
}

/// Returns text that compresses to half of its size.
pub fn generate_text(byte_count: usize) -> String {
    let mut bytes = vec![0; byte_count / 2];
    rand::fill(&mut bytes[..]);
    hex::encode(bytes)
}

/// A `cdg serve` process outside `cdg cluster up`. Dropping it sends SIGKILL.
pub struct StandaloneNode(Child);

impl StandaloneNode {
    pub fn start(node_directory: &Path) -> Self {
        let mut command = Command::new(BINARY);
        command
            .args(["serve", "--config"])
            .arg(node_directory.join("cdg.toml"));
        Self::start_command(command, &node_directory.join("node.log"))
    }

    pub fn start_command(mut command: Command, log_path: &Path) -> Self {
        command.stderr(std::fs::File::create(log_path).unwrap());
        Self(spawn_server(command).unwrap())
    }
}

impl Drop for StandaloneNode {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
