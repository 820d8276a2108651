//! A local cluster under `cdg cluster up`, with process and disk faults.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;

use crate::endpoint::clear_client_environment;
use crate::{
    DEFAULT_TIMEOUT, Endpoint, Error, PortRange, Result, RpcProcess, Signal, fetch_http,
    is_process_running, reserve_ports, run_json_command, send_signal, spawn_server, wait_until,
};

const PORTS_PER_NODE: usize = 10;

/// The content of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub token: String,
    /// The certificate authority that clients must trust, when the cluster uses TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    pub nodes: Vec<NodeDescription>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    pub address: String,
    pub peer_address: String,
    pub http_address: String,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    pub command: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub node_count: usize,
    /// Defaults to a temporary directory that is deleted with the cluster.
    pub data_directory: Option<PathBuf>,
    /// Defaults to a reserved range of free ports.
    pub base_port: Option<u16>,
    /// Appended to the `cdg cluster up` command line.
    pub extra_arguments: Vec<String>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: 3,
            data_directory: None,
            base_port: None,
            extra_arguments: Vec::new(),
        }
    }
}

enum NodeProcess {
    /// A child of `cdg cluster up`, which reaps it.
    Supervised,
    Restarted(Child),
    Exited,
}

struct Node {
    description: NodeDescription,
    process: NodeProcess,
}

impl Node {
    fn is_running(&mut self) -> bool {
        let is_running = match &mut self.process {
            NodeProcess::Supervised => is_process_running(self.description.pid),
            NodeProcess::Restarted(child) => matches!(child.try_wait(), Ok(None)),
            NodeProcess::Exited => false,
        };
        if !is_running {
            // The kernel may reuse the PID, so it must never be signalled again.
            self.process = NodeProcess::Exited;
        }
        is_running
    }

    fn send_signal(&mut self, signal: Signal) {
        if self.is_running() {
            send_signal(self.description.pid, signal);
        }
    }

    fn terminate_with(&mut self, signal: Signal) -> Result<()> {
        self.send_signal(signal);
        self.send_signal(Signal::Continue);
        wait_until("the node exits", DEFAULT_TIMEOUT, || {
            (!self.is_running()).then_some(())
        })
    }
}

/// A running `cdg cluster up`. Nodes are addressed by their index in `cluster.json`.
///
/// Dropping the cluster kills every node. During a panic, it also prints the end of their logs.
pub struct Cluster {
    binary: PathBuf,
    supervisor: Child,
    endpoint: Endpoint,
    nodes: Vec<Mutex<Node>>,
    data_directory: PathBuf,
    scratch_directory: TempDir,
    _ports: Option<PortRange>,
}

impl Cluster {
    /// Starts `node_count` nodes in a temporary directory and waits until they accept writes.
    pub fn start(binary: impl AsRef<Path>, node_count: usize) -> Result<Self> {
        Self::start_with(
            binary,
            ClusterOptions {
                node_count,
                ..ClusterOptions::default()
            },
        )
    }

    /// Starts three nodes, with further arguments for `cdg cluster up`.
    pub fn start_with_arguments(binary: impl AsRef<Path>, arguments: &[&str]) -> Result<Self> {
        let extra_arguments = arguments.iter().map(ToString::to_string).collect();
        Self::start_with(
            binary,
            ClusterOptions {
                extra_arguments,
                ..ClusterOptions::default()
            },
        )
    }

    pub fn start_with(binary: impl AsRef<Path>, options: ClusterOptions) -> Result<Self> {
        let scratch_directory =
            TempDir::with_prefix("cdg-").map_err(Error::wrap_io("create a temporary directory"))?;
        let data_directory = options
            .data_directory
            .unwrap_or_else(|| scratch_directory.path().join("cluster"));
        let (base_port, ports) = match options.base_port {
            Some(base_port) => (base_port, None),
            None => {
                let ports = reserve_ports((options.node_count * PORTS_PER_NODE) as u16)?;
                (ports.get_base(), Some(ports))
            }
        };
        // A file from an earlier run would be mistaken for this run's readiness signal.
        let _ = fs::remove_file(data_directory.join("cluster.json"));

        let log_path = scratch_directory.path().join("supervisor.log");
        let mut command = Command::new(binary.as_ref());
        clear_client_environment(&mut command);
        command
            .args(["cluster", "up", "--nodes", &options.node_count.to_string()])
            .args(["--base-port", &base_port.to_string(), "--data-dir"])
            .arg(&data_directory)
            .args(&options.extra_arguments)
            .stderr(open_log(&log_path)?);
        let supervisor = spawn_server(command)?;
        let mut cluster = Self {
            binary: binary.as_ref().to_owned(),
            supervisor,
            endpoint: Endpoint::default(),
            nodes: Vec::new(),
            data_directory,
            scratch_directory,
            _ports: ports,
        };
        cluster.load_description(&log_path)?;
        Ok(cluster)
    }

    fn load_description(&mut self, log_path: &Path) -> Result<()> {
        let path = self.data_directory.join("cluster.json");
        let content = wait_until("cluster.json exists", DEFAULT_TIMEOUT, || {
            if let Ok(Some(status)) = self.supervisor.try_wait() {
                return Some(Err(Error::CommandFailed {
                    command: "cdg cluster up".to_owned(),
                    status,
                    stderr: fs::read_to_string(log_path).unwrap_or_default(),
                }));
            }
            fs::read(&path).ok().map(Ok)
        })??;
        let cluster: ClusterDescription = serde_json::from_slice(&content)?;
        self.endpoint.token = cluster.token;
        if let Some(ca_file) = cluster.ca_file {
            self.endpoint
                .environment
                .insert("CDG_CA_FILE".to_owned(), ca_file.display().to_string());
        }
        for description in cluster.nodes {
            self.endpoint.addresses.push(description.address.clone());
            self.nodes.push(Mutex::new(Node {
                description,
                process: NodeProcess::Supervised,
            }));
        }
        Ok(())
    }

    pub fn get_endpoint(&self) -> Endpoint {
        self.endpoint.clone()
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }

    /// Returns a path in a temporary directory that is deleted with the cluster.
    pub fn get_scratch_path(&self, name: &str) -> PathBuf {
        self.scratch_directory.path().join(name)
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node(&self, index: usize) -> NodeDescription {
        self.nodes[index].lock().description.clone()
    }

    /// Returns a `cdg` command with this cluster's addresses and administrator token.
    pub fn create_command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        self.endpoint.apply_to(&mut command);
        command
    }

    /// Starts `cdg rpc` for this cluster, with its store at the scratch path `store_name`.
    pub fn start_replica(&self, store_name: &str, thread: &str) -> Result<RpcProcess> {
        let store = self.get_scratch_path(store_name);
        RpcProcess::start(&self.binary, &store, thread, Some(&self.endpoint))
    }

    /// Sends SIGKILL and waits until the node has exited.
    pub fn kill_node(&self, index: usize) -> Result<()> {
        self.nodes[index].lock().terminate_with(Signal::Kill)
    }

    /// Sends SIGTERM and waits until the node has exited.
    pub fn stop_node(&self, index: usize) -> Result<()> {
        self.nodes[index].lock().terminate_with(Signal::Terminate)
    }

    pub fn pause_node(&self, index: usize) {
        self.nodes[index].lock().send_signal(Signal::Stop);
    }

    pub fn resume_node(&self, index: usize) {
        self.nodes[index].lock().send_signal(Signal::Continue);
    }

    /// Kills the node if it is running, then runs its `command` with an empty environment.
    pub fn restart_node(&self, index: usize) -> Result<()> {
        self.restart_node_with(index, |_| {})
    }

    /// Like [`Self::restart_node`], but the node loses its restart marker.
    pub fn reboot_node(&self, index: usize) -> Result<()> {
        self.kill_node(index)?;
        crate::remove_restart_marker(&self.get_node(index).data_dir)?;
        self.restart_node(index)
    }

    /// Like [`Self::restart_node`], but `configure` may first modify the command.
    pub fn restart_node_with(
        &self,
        index: usize,
        configure: impl FnOnce(&mut Command),
    ) -> Result<()> {
        let mut node = self.nodes[index].lock();
        node.terminate_with(Signal::Kill)?;
        let mut command = Command::new(&node.description.command[0]);
        command
            .args(&node.description.command[1..])
            .env_clear()
            .current_dir("/")
            .stderr(open_log(&node.description.log_file)?);
        configure(&mut command);
        let child = spawn_server(command)?;
        node.description.pid = child.id();
        node.process = NodeProcess::Restarted(child);
        Ok(())
    }

    /// Kills the node and empties its data directory.
    pub fn wipe_node(&self, index: usize) -> Result<()> {
        self.kill_node(index)?;
        let directory = self.get_node(index).data_dir;
        fs::remove_dir_all(&directory)
            .and_then(|()| fs::create_dir(&directory))
            .map_err(Error::wrap_io("empty a node's data directory"))
    }

    /// Replaces the text of the node's TOML file. The change takes effect at its next start.
    pub fn edit_config(&self, index: usize, edit: impl FnOnce(String) -> String) -> Result<()> {
        let path = self.get_node(index).config_file;
        fs::read_to_string(&path)
            .and_then(|text| fs::write(&path, edit(text)))
            .map_err(Error::wrap_io("edit a node's configuration"))
    }

    /// Returns one Prometheus sample of the node, or `None` when it does not answer.
    pub fn get_metric(&self, index: usize, name: &str) -> Option<u64> {
        let response = fetch_http(&self.get_node(index).http_address, "/metrics").ok()?;
        response
            .body
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    pub fn wait_until_node_ready(&self, index: usize) -> Result<()> {
        let address = self.get_node(index).http_address;
        wait_until("the node is ready", DEFAULT_TIMEOUT, || {
            (fetch_http(&address, "/readyz").ok()?.status == 200).then_some(())
        })
    }

    /// Returns the output of `cdg cluster status --json`.
    pub fn get_status(&self, thread: Option<&str>) -> Result<Value> {
        let mut command = self.create_command();
        command.args(["cluster", "status", "--json"]);
        if let Some(thread) = thread {
            command.args(["--thread", thread]);
        }
        run_json_command(&mut command)
    }

    /// Waits until `thread` has a host, and returns that node's index.
    pub fn find_host(&self, thread: &str) -> Result<usize> {
        wait_until("the thread has a host", DEFAULT_TIMEOUT, || {
            let status = self.get_status(Some(thread)).ok()?;
            self.endpoint
                .addresses
                .iter()
                .position(|address| status["host"] == *address)
        })
    }

    pub fn wait_until_healthy(&self) -> Result<()> {
        wait_until("the cluster is healthy", DEFAULT_TIMEOUT, || {
            (self.get_status(None).ok()?["healthy"] == true).then_some(())
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            let node = node.get_mut();
            let _ = node.terminate_with(Signal::Kill);
            if std::thread::panicking() {
                print_log_tail(&node.description.log_file);
            }
        }
        if matches!(self.supervisor.try_wait(), Ok(None)) {
            send_signal(self.supervisor.id(), Signal::Terminate);
            let _ = self.supervisor.wait();
        }
    }
}

fn open_log(path: &Path) -> Result<File> {
    File::options()
        .create(true)
        .append(true)
        .open(path)
        .map_err(Error::wrap_io("open a log file"))
}

fn print_log_tail(path: &Path) {
    const LINE_COUNT: usize = 30;
    let log = fs::read_to_string(path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let tail = &lines[lines.len().saturating_sub(LINE_COUNT)..];
    eprintln!("--- {}\n{}", path.display(), tail.join("\n"));
}
