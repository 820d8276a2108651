//! The cluster that a benchmark runs against, and the stores that sync with it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_client::{Batch, Replica, Store};
use cdg_delta::Chunk;
use cdg_sync::SyncReport;
use cdg_testkit::{Cluster, ClusterOptions, Endpoint};
use serde_json::{Value, json};

use crate::scratch::{ScratchDirectory, get_directory_bytes};
use crate::system;

pub const AUTHOR: &str = "bench";
/// The timeout of any one step, far above the slowest expected time.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct TargetArguments {
    /// Comma-separated addresses of a running cluster, with CDG_TOKEN set [default: start a local
    /// cluster]. CDG_SERVER is ignored, so that no cluster is loaded by accident
    #[arg(long)]
    server: Option<String>,
    /// Nodes of the local cluster
    #[arg(long, default_value_t = 3, conflicts_with = "server")]
    nodes: usize,
    #[command(flatten)]
    pub program: ProgramArgument,
}

#[derive(clap::Args)]
pub struct ProgramArgument {
    /// The cdg program [default: the one beside cdg-bench]
    #[arg(long)]
    cdg: Option<PathBuf>,
}

pub struct Target {
    /// For child processes.
    pub endpoint: Endpoint,
    /// For clients in this process.
    pub config: ServerConfig,
    /// `None` with `--server`. Declared before `scratch`, so the nodes stop before their files go.
    pub cluster: Option<Cluster>,
    pub scratch: ScratchDirectory,
}

impl ProgramArgument {
    pub fn find_cdg_program(&self) -> Result<PathBuf> {
        let path = self
            .cdg
            .clone()
            .unwrap_or(std::env::current_exe()?.with_file_name("cdg"));
        ensure!(
            path.is_file(),
            "{} does not exist: build cdg or pass --cdg",
            path.display()
        );
        Ok(path)
    }
}

impl TargetArguments {
    pub fn start_target(&self) -> Result<Target> {
        system::raise_descriptor_limit();
        let scratch = ScratchDirectory::new()?;
        if let Some(server) = &self.server {
            let config = ServerConfig::from_environment(Some(server))?;
            let endpoint = Endpoint {
                addresses: config.servers.clone(),
                token: config.token.clone(),
                environment: std::env::vars()
                    .filter(|(name, _)| {
                        [
                            "CDG_CA_FILE",
                            "CDG_PLAINTEXT",
                            "CDG_ADDRESS_MAP",
                            "CDG_CACHE",
                        ]
                        .contains(&name.as_str())
                    })
                    .collect(),
            };
            return Ok(Target {
                endpoint,
                config,
                cluster: None,
                scratch,
            });
        }
        let options = ClusterOptions {
            node_count: self.nodes,
            data_directory: Some(scratch.join("cluster")),
            base_port: None,
            extra_arguments: Vec::new(),
        };
        let cluster = Cluster::start_with(self.program.find_cdg_program()?, options)?;
        cluster.wait_until_healthy()?;
        let mut endpoint = cluster.get_endpoint();
        if let Ok(address) = std::env::var("CDG_CACHE") {
            endpoint = endpoint.with_variable("CDG_CACHE", &address);
        }
        let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
        Ok(Target {
            endpoint,
            config,
            cluster: Some(cluster),
            scratch,
        })
    }
}

impl Target {
    /// Returns a command that sees only the benchmark's cluster and its own home directory.
    pub fn create_command(&self, program: impl AsRef<std::ffi::OsStr>) -> std::process::Command {
        let mut command = std::process::Command::new(program);
        let is_inherited = |name: &std::ffi::OsStr| {
            name == "PATH" || name == "TMPDIR" || name == "RAYON_NUM_THREADS"
        };
        command
            .env_clear()
            .envs(std::env::vars_os().filter(|(name, _)| is_inherited(name)))
            .env("HOME", self.scratch.join(""));
        command.envs(
            ["USER", "EMAIL", "GIT_AUTHOR_NAME", "GIT_COMMITTER_NAME"].map(|name| (name, AUTHOR)),
        );
        command.current_dir(self.scratch.join(""));
        self.endpoint.apply_to(&mut command);
        command
    }

    /// Syncs `store` once over a new connection.
    pub fn sync_store(&self, store: &Store) -> Result<SyncReport> {
        Ok(start_driver(self.config.clone(), store)?.sync(STEP_TIMEOUT)?)
    }

    /// Returns the resource use of each local node since it started.
    pub fn describe_nodes(&self) -> Result<Value> {
        let Some(cluster) = &self.cluster else {
            return Ok(Value::Null);
        };
        let describe_node = |index| {
            let node = cluster.get_node(index);
            Ok(json!({
                "peak_memory_mib": system::get_peak_memory_mib(node.pid),
                "cpu_s": system::get_process_cpu_seconds(node.pid),
                "descriptor_count": system::get_descriptor_count(node.pid),
                "disk_bytes": get_directory_bytes(&node.data_dir)?,
            }))
        };
        (0..cluster.get_node_count()).map(describe_node).collect()
    }
}

pub fn start_driver(config: ServerConfig, store: &Store) -> Result<SyncDriver> {
    Ok(SyncDriver::start(
        config,
        store.get_thread().parse()?,
        store.clone(),
    )?)
}

/// Returns a thread name that no earlier run used. Machines that share `start_at` agree on it.
pub fn create_thread_name(benchmark: &str, start_at: Option<u64>) -> String {
    let suffix = start_at.unwrap_or_else(|| rand::random::<u32>().into());
    format!("bench/{benchmark}-{suffix:010}")
}

/// Saves `chunks` as local, unacknowledged deltas of the store in `directory`.
pub fn save_chunks(directory: &Path, thread: &str, chunks: &[Chunk]) -> Result<Store> {
    let store = Store::open(directory, thread)?;
    store.commit(Batch {
        chunks: chunks.to_vec(),
        ..Batch::default()
    })?;
    Ok(store)
}

/// As [`save_chunks`], with one commit for each run, which leaves the store as real saves do.
pub fn save_runs_singly(directory: &Path, thread: &str, chunks: &[Chunk]) -> Result<Store> {
    let store = Store::open(directory, thread)?;
    for chunk in chunks {
        for run in chunk.decode_runs()? {
            store.commit_unsynced(Batch {
                chunks: vec![Chunk::encode(&[run])],
                ..Batch::default()
            })?;
        }
    }
    store.flush()?;
    Ok(store)
}

/// Builds the snapshots that a replica builds when it is idle.
pub fn save_snapshots(store: Store) -> Result<()> {
    Ok(Replica::from_store(store, AUTHOR)?.save_snapshots()?)
}

/// Returns the time until the Unix time `start_at`, or else just enough to notify every worker.
pub fn get_start_delay(start_at: Option<u64>) -> Result<Duration> {
    let Some(start_at) = start_at else {
        return Ok(Duration::from_millis(200));
    };
    let now = std::time::UNIX_EPOCH.elapsed()?;
    Duration::from_secs(start_at)
        .checked_sub(now)
        .with_context(|| {
            format!(
                "preparation ended at {}, after --start-at {start_at}",
                now.as_secs()
            )
        })
}
