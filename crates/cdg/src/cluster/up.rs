//! `cdg cluster up`: creates or reopens a loopback cluster and runs one process for each node.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cdg_client::sync::ServerConfig;
use cdg_server::admin::AdminClient;
use cdg_server::config::{Config, Member};
use cdg_server::files::{lock_directory, write_private_file};
use cdg_server::provision::{ClusterDirectory, ClusterSpec, NodeLocation, TlsMode};
use cdg_server::{NodeAddress, Service};
use cdg_testkit::{ClusterDescription, NodeDescription, Signal, send_signal, wait_until};

use super::create::ShardArguments;
use super::signals::StopSignal;

const DEFAULT_NODE_COUNT: usize = 3;
const DEFAULT_BASE_PORT: u16 = 7400;
const PORTS_PER_NODE: usize = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// How long to wait for all replicas and for leader balance once every shard accepts writes.
const BALANCE_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_START_TIME: Duration = Duration::from_secs(15);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of nodes [default: that of the existing cluster, or 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    nodes: Option<u8>,
    /// Directory for configuration, data and logs; an existing cluster in it is reopened
    #[arg(long, default_value = "cdg-cluster")]
    data_dir: PathBuf,
    /// First port; each node has a range of 10 [default: that of the existing cluster, or 7400]
    #[arg(long)]
    base_port: Option<u16>,
    /// Create the cluster with TLS and generated certificates
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    shards: ShardArguments,
}

struct NodeProcess {
    description: NodeDescription,
    child: Child,
}

/// The running nodes. Dropping the set stops them.
struct NodeSet(Vec<NodeProcess>);

pub fn run_local_cluster(arguments: Arguments) -> Result<()> {
    let mut stop_signal = StopSignal::install()?;
    let path = std::path::absolute(&arguments.data_dir)?;
    let _lock = lock_directory(&path)?;
    let directory = prepare_directory(&path, &arguments)?;
    let description_path = path.join("cluster.json");
    if description_path.exists() {
        fs::remove_file(&description_path).context("failed to delete the previous cluster.json")?;
    }

    let mut nodes = NodeSet(Vec::new());
    for member in directory.list_members() {
        nodes.0.push(start_node(&directory, member)?);
    }
    let description = ClusterDescription {
        token: directory.read_client_token()?,
        ca_file: directory.get_ca_path(),
        nodes: nodes
            .0
            .iter()
            .map(|node| node.description.clone())
            .collect(),
    };
    if !wait_until_writable(&description, &mut nodes, &mut stop_signal)? {
        return Ok(());
    }
    write_private_file(&description_path, serde_json::to_vec_pretty(&description)?)?;
    print_usage(&directory, &description);

    while !stop_signal.wait_for_signal(POLL_INTERVAL) {
        while let Some((node, status)) = nodes.reap_exited_node() {
            eprintln!(
                "Node {} exited ({status}). Restart it with: {}",
                node.address,
                node.command.join(" ")
            );
        }
    }
    Ok(())
}

fn prepare_directory(path: &Path, arguments: &Arguments) -> Result<ClusterDirectory> {
    let requested_count = arguments.nodes.map(usize::from);
    if !ClusterDirectory::exists(path) {
        let base_port = arguments.base_port.unwrap_or(DEFAULT_BASE_PORT);
        let addresses = list_addresses(base_port, requested_count.unwrap_or(DEFAULT_NODE_COUNT))?;
        let spec = ClusterSpec {
            nodes: addresses
                .into_iter()
                .map(|address| NodeLocation {
                    zone: None,
                    address,
                })
                .collect(),
            tls_mode: if arguments.tls {
                TlsMode::Generated
            } else {
                TlsMode::LoopbackOnly
            },
            content: arguments.shards.create_empty_content(),
        };
        return Ok(ClusterDirectory::create(path, spec)?);
    }

    let mut directory = ClusterDirectory::open(path)?;
    let (members, path) = (directory.list_members(), path.display());
    let node_count = members.len();
    ensure!(
        requested_count.is_none_or(|count| count == node_count),
        "{path} holds a cluster of {node_count} nodes; \
         change its size with `cdg cluster add-node` or `remove-node`"
    );
    ensure!(
        members.iter().all(|member| member.address.is_loopback()),
        "{path} holds a cluster for other machines; run `cdg serve` on each"
    );
    ensure!(
        !arguments.tls || directory.get_ca_path().is_some(),
        "{path} holds a cluster that was created without --tls"
    );
    if let Some(base_port) = arguments.base_port {
        directory.set_addresses(list_addresses(base_port, node_count)?)?;
    }
    Ok(directory)
}

fn list_addresses(base_port: u16, node_count: usize) -> Result<Vec<NodeAddress>> {
    let ports = (usize::from(base_port)..)
        .step_by(PORTS_PER_NODE)
        .take(node_count);
    ports
        .map(|port| Ok(format!("127.0.0.1:{port}").parse()?))
        .collect()
}

fn start_node(directory: &ClusterDirectory, member: &Member) -> Result<NodeProcess> {
    let config_file = directory.get_config_path(member.id);
    let log_file = directory.get_node_directory(member.id).join("node.log");
    let convert_path = |path: &Path| {
        path.to_str()
            .map(String::from)
            .with_context(|| format!("path {} is not UTF-8", path.display()))
    };
    let command = vec![
        convert_path(&std::env::current_exe()?)?,
        "serve".to_owned(),
        "--config".to_owned(),
        convert_path(&config_file)?,
    ];
    let data_dir = Config::load(&config_file)?.data_directory;
    let child = File::options()
        .create(true)
        .append(true)
        .open(&log_file)
        .and_then(|log| {
            Command::new(&command[0])
                .args(&command[1..])
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(log)
                .spawn()
        })
        .with_context(|| format!("failed to start node {}", member.address))?;
    let description = NodeDescription {
        address: member.address.to_string(),
        peer_address: member.address.format_service(Service::Peer),
        http_address: member.address.format_service(Service::Http),
        pid: child.id(),
        data_dir,
        config_file,
        log_file,
        command,
    };
    Ok(NodeProcess { description, child })
}

/// Waits until every node reports that every shard accepts writes. Returns false after a signal.
fn wait_until_writable(
    cluster: &ClusterDescription,
    nodes: &mut NodeSet,
    stop_signal: &mut StopSignal,
) -> Result<bool> {
    let mut writable_time = None;
    let mut notice_time = Some(Instant::now() + SLOW_START_TIME);
    for node in &cluster.nodes {
        let mut config = ServerConfig::new(&node.address, &cluster.token);
        config.ca_file = Config::load(&node.config_file)?.tls.map(|tls| tls.ca_file);
        let mut client = AdminClient::new(config, STATUS_TIMEOUT)?;
        let mut is_ready = || {
            client.get_status().is_ok_and(|status| {
                status.is_writable
                    && (status.is_healthy && status.is_balanced
                        || writable_time.get_or_insert_with(Instant::now).elapsed()
                            > BALANCE_TIMEOUT)
            })
        };
        while !is_ready() {
            if notice_time.take_if(|time| *time < Instant::now()).is_some() {
                eprintln!(
                    "The nodes are still recovering; see `cdg cluster status` and {}",
                    node.log_file.display()
                );
            }
            if stop_signal.wait_for_signal(POLL_INTERVAL) {
                return Ok(false);
            }
            if let Some((node, status)) = nodes.reap_exited_node() {
                let log = fs::read_to_string(&node.log_file).unwrap_or_default();
                bail!(
                    "node {} exited at startup ({status}): {}",
                    node.address,
                    log.lines().last().unwrap_or_default()
                );
            }
        }
    }
    Ok(true)
}

fn print_usage(directory: &ClusterDirectory, cluster: &ClusterDescription) {
    let scheme = if cluster.ca_file.is_some() {
        "https"
    } else {
        "http"
    };
    println!(
        "The cluster is ready. The viewer is at {scheme}://{}/",
        cluster.nodes[0].http_address
    );
    super::create::print_client_environment(directory);
}

impl NodeSet {
    fn reap_exited_node(&mut self) -> Option<(NodeDescription, ExitStatus)> {
        let mut nodes = self.0.iter_mut().enumerate();
        let (index, status) =
            nodes.find_map(|(index, node)| Some((index, node.child.try_wait().ok()??)))?;
        Some((self.0.remove(index).description, status))
    }
}

impl Drop for NodeSet {
    fn drop(&mut self) {
        for node in &self.0 {
            send_signal(node.child.id(), Signal::Terminate);
            send_signal(node.child.id(), Signal::Continue);
        }
        let _ = wait_until("the nodes exit", STOP_TIMEOUT, || {
            while self.reap_exited_node().is_some() {}
            self.0.is_empty().then_some(())
        });
        for node in &mut self.0 {
            let _ = node.child.kill().and_then(|()| node.child.wait());
        }
    }
}
