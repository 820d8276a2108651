//! A TLS cluster on loopback, set up with the operator's commands, with a proxy on every link.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cdg_testkit::{
    DEFAULT_TIMEOUT, Endpoint, LinkState, ObjectStorage, PortRange, Proxy, Signal,
    remove_restart_marker, reserve_ports, run_command, run_json_command, send_signal, spawn_server,
    wait_until,
};
use serde_json::Value;

use crate::files::remove_directory;

/// The number of node addresses. A node that is added takes the lowest free one.
pub const SLOT_COUNT: usize = 5;
const PORTS_PER_SLOT: usize = 3;
/// Nodes dial each other's client port and peer port.
const DIALED_PORT_OFFSETS: [usize; 2] = [0, 1];
pub const COMMAND_TIMEOUT: &str = "100s";
/// Limits that the workload exceeds.
const LOW_LIMITS: &str = "
[limits]
max_connections = 10
max_frames_per_second = 30
receive_buffer_mib = 1
backlog_mib = 1
download_buffer_mib = 1
entry_cache_mib = 1
";

/// The catalog's activity time lags while a thread has sessions, so this also archives threads in use.
const EAGER_ARCHIVING: &str = "idle_seconds = 1\nmin_object_bytes = 1\ndeletion_delay_seconds = 20";
const NO_ARCHIVING: &str =
    "idle_seconds = 1\nmin_object_bytes = 4000000000\ndeletion_delay_seconds = 1";
const BACKUP_INTERVAL: Duration = Duration::from_secs(3);

struct Node {
    id: usize,
    process: Option<Child>,
}

/// A running administrative command. Dropping it kills the process.
pub struct OperatorCommand {
    description: String,
    process: Child,
}

impl OperatorCommand {
    pub fn wait_for_success(mut self) -> Result<()> {
        let status = wait_until(
            &format!("{} exits", self.description),
            DEFAULT_TIMEOUT,
            || self.process.try_wait().ok()?,
        )?;
        ensure!(
            status.success(),
            "{} failed; see operator.log",
            self.description
        );
        Ok(())
    }
}

impl Drop for OperatorCommand {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Nodes are addressed by slot. Dropping the deployment kills them.
pub struct Deployment {
    binary: PathBuf,
    directory: PathBuf,
    ports: PortRange,
    admin_token: String,
    has_low_limits: bool,
    storage: Option<ObjectStorage>,
    nodes: BTreeMap<usize, Node>,
    /// Keyed by source slot, destination slot and port offset.
    links: BTreeMap<(usize, usize, usize), Proxy>,
}

impl Deployment {
    pub fn start(
        binary: &Path,
        directory: &Path,
        node_count: usize,
        shard_count: u32,
        has_low_limits: bool,
        storage: Option<ObjectStorage>,
    ) -> Result<Self> {
        let mut deployment = Self {
            binary: binary.to_owned(),
            directory: directory.to_owned(),
            ports: reserve_ports((SLOT_COUNT * PORTS_PER_SLOT) as u16)?,
            admin_token: String::new(),
            has_low_limits,
            storage,
            nodes: BTreeMap::new(),
            links: BTreeMap::new(),
        };
        for source in 0..SLOT_COUNT {
            for destination in (0..SLOT_COUNT).filter(|&slot| slot != source) {
                for offset in DIALED_PORT_OFFSETS {
                    let proxy = Proxy::start(&deployment.get_address(destination, offset))?;
                    deployment
                        .links
                        .insert((source, destination, offset), proxy);
                }
            }
        }
        fs::create_dir_all(deployment.get_cluster_directory())?;
        deployment.write_archive_settings(EAGER_ARCHIVING)?;
        let mut command = Command::new(binary);
        command.args(["cluster", "init", "--shards", &shard_count.to_string()]);
        deployment.create_nodes(command, node_count)?;
        Ok(deployment)
    }

    /// Replaces the stopped cluster by one that is restored from the latest backup.
    pub fn restore_backup(&mut self, node_count: usize) -> Result<()> {
        self.set_bucket_link(LinkState::Connected);
        let previous_directory = self.directory.join("previous-cluster");
        remove_directory(&previous_directory)?;
        fs::rename(self.get_cluster_directory(), &previous_directory)?;
        let mut command = Command::new(&self.binary);
        command
            .args(["cluster", "restore", "--backup"])
            .arg(self.directory.join("backup"));
        command.arg("--previous-dir").arg(previous_directory);
        self.create_nodes(command, node_count)?;
        self.clear_faults()?;
        let command = self.create_command(&["token", "enable", "--all"]);
        (self.start_operator_command(command, COMMAND_TIMEOUT)?).wait_for_success()
    }

    pub fn begin_backup(&self, timeout: &str) -> Result<OperatorCommand> {
        let mut command = self.create_command(&["backup"]);
        command.arg(self.directory.join("backup"));
        self.start_operator_command(command, timeout)
    }

    fn create_nodes(&mut self, mut command: Command, node_count: usize) -> Result<()> {
        command
            .arg("--output-dir")
            .arg(self.get_cluster_directory());
        command.args((0..node_count).map(|slot| format!("--node={}", self.get_address(slot, 0))));
        run_command(&mut command)?;
        let token = fs::read_to_string(self.get_cluster_directory().join("admin.token"))?;
        self.admin_token = token.trim().to_owned();
        self.nodes.clear();
        (0..node_count).try_for_each(|slot| self.install_node(slot, slot + 1))
    }

    /// Routes the connections of a newly provisioned node through the proxies, and starts it.
    fn install_node(&mut self, slot: usize, id: usize) -> Result<()> {
        self.nodes.insert(slot, Node { id, process: None });
        let path = self.get_node_directory(slot).join("cdg.toml");
        let mut config = fs::read_to_string(&path)? + "\n[address_map]\n";
        for (&(_, destination, offset), proxy) in self.links.range((slot, 0, 0)..(slot + 1, 0, 0)) {
            config += &format!(
                "{:?} = {:?}\n",
                self.get_address(destination, offset),
                proxy.get_address()
            );
        }
        if self.has_low_limits {
            config += LOW_LIMITS;
        }
        fs::write(path, config)?;
        self.start_node(slot)
    }

    pub fn add_node(&mut self, slot: usize) -> Result<()> {
        self.activate_node(slot)?;
        self.install_new_member(slot)
    }

    pub fn add_witness(&mut self, slot: usize) -> Result<()> {
        self.start_cluster_command(&["add-node", "--witness", &self.get_address(slot, 0)])?
            .wait_for_success()?;
        self.install_new_member(slot)
    }

    fn install_new_member(&mut self, slot: usize) -> Result<()> {
        let address = self.get_address(slot, 0);
        let id = wait_until("the status lists the new node", DEFAULT_TIMEOUT, || {
            let status = self.get_status(&[])?;
            let nodes = status["nodes"].as_array()?;
            nodes.iter().find(|node| node["address"] == address)?["id"].as_u64()
        })?;
        self.install_node(slot, id as usize)
    }

    /// Starts to remove a running or stopped node.
    pub fn begin_removal(&self, slot: usize) -> Result<OperatorCommand> {
        self.start_cluster_command(&["remove-node", &self.nodes[&slot].id.to_string()])
    }

    /// Erases the node as soon as its `removal` returns.
    pub fn finish_removal(&mut self, slot: usize, removal: OperatorCommand) -> Result<()> {
        removal.wait_for_success()?;
        self.stop_node(slot, Signal::Kill)?;
        remove_directory(&self.get_node_directory(slot))?;
        self.nodes.remove(&slot);
        Ok(())
    }

    /// Starts to move all replicas off a node that stays a member.
    pub fn begin_drain(&self, slot: usize) -> Result<OperatorCommand> {
        self.start_cluster_command(&["remove-node", &self.nodes[&slot].id.to_string(), "--drain"])
    }

    /// Adds the address of `slot`, or returns its drained node to service.
    pub fn activate_node(&self, slot: usize) -> Result<()> {
        self.start_cluster_command(&["add-node", &self.get_address(slot, 0)])?
            .wait_for_success()
    }

    /// Runs one step of `rotate-secret`, and gives its file to every node.
    pub fn rotate_secret(&self, options: &[&str]) -> Result<()> {
        self.start_cluster_command(&[&["rotate-secret"], options].concat())?
            .wait_for_success()?;
        for slot in self.list_slots() {
            let [source, destination] =
                [self.get_cluster_directory(), self.get_node_directory(slot)]
                    .map(|directory| directory.join("secret.toml"));
            fs::copy(source, destination)?;
        }
        Ok(())
    }

    pub fn begin_forced_recovery(&self) -> Result<OperatorCommand> {
        let command = self.create_command(&["cluster", "force-recover", "--accept-data-loss"]);
        self.start_operator_command(command, COMMAND_TIMEOUT)
    }

    fn start_cluster_command(&self, arguments: &[&str]) -> Result<OperatorCommand> {
        let mut command = self.create_command(&[&["cluster"], arguments].concat());
        command
            .arg("--cluster-dir")
            .arg(self.get_cluster_directory());
        self.start_operator_command(command, COMMAND_TIMEOUT)
    }

    fn start_operator_command(
        &self,
        mut command: Command,
        timeout: &str,
    ) -> Result<OperatorCommand> {
        command
            .args(["--timeout", timeout])
            .stderr(self.open_log("operator")?);
        let description = format!("{:?}", Vec::from_iter(command.get_args()));
        Ok(OperatorCommand {
            description,
            process: spawn_server(command)?,
        })
    }

    /// Starts the node unless it has a process.
    pub fn start_node(&mut self, slot: usize) -> Result<()> {
        if self.nodes[&slot].process.is_none() {
            let mut command = Command::new(&self.binary);
            command
                .args(["serve", "--config"])
                .arg(self.get_node_directory(slot).join("cdg.toml"));
            command
                .env_clear()
                .stderr(self.open_log(&format!("slot-{slot}"))?);
            *self.get_process(slot) = Some(spawn_server(command)?);
        }
        Ok(())
    }

    /// Fails if the node has exited by itself.
    pub fn stop_node(&mut self, slot: usize, signal: Signal) -> Result<()> {
        self.check_process(slot)?;
        self.signal_node(slot, signal);
        self.signal_node(slot, Signal::Continue);
        if let Some(child) = self.get_process(slot) {
            wait_until("the node exits", DEFAULT_TIMEOUT, || {
                child.try_wait().ok()?
            })?;
        }
        *self.get_process(slot) = None;
        Ok(())
    }

    /// Kills the node and removes its restart marker.
    pub fn power_off_node(&mut self, slot: usize) -> Result<()> {
        self.stop_node(slot, Signal::Kill)?;
        Ok(remove_restart_marker(&self.get_data_directory(slot))?)
    }

    pub fn power_off_all_nodes(&mut self) -> Result<()> {
        self.kill_all_nodes()?;
        (self.list_slots().into_iter()).try_for_each(|slot| self.power_off_node(slot))
    }

    /// Pauses all nodes first, so that none of them outlives another.
    pub fn kill_all_nodes(&mut self) -> Result<()> {
        let slots = self.list_slots();
        slots
            .iter()
            .for_each(|&slot| self.signal_node(slot, Signal::Stop));
        slots
            .iter()
            .try_for_each(|&slot| self.stop_node(slot, Signal::Kill))
    }

    pub fn signal_node(&self, slot: usize, signal: Signal) {
        if let Some(child) = &self.nodes[&slot].process {
            send_signal(child.id(), signal);
        }
    }

    fn check_process(&mut self, slot: usize) -> Result<()> {
        let process = self.get_process(slot);
        if let Some(status) = process.as_mut().map(Child::try_wait).transpose()?.flatten() {
            *process = None;
            bail!("a node exited by itself with {status}; see slot-{slot}.log");
        }
        Ok(())
    }

    /// Sets the state of the links for which `is_affected(source, destination)` holds.
    pub fn set_links(&self, state: LinkState, is_affected: impl Fn(usize, usize) -> bool) {
        for (&(source, destination, _), proxy) in &self.links {
            if is_affected(source, destination) {
                proxy.set_state(state);
            }
        }
    }

    /// Sets the state of both directions between the slots `ends`.
    pub fn set_link(&self, state: LinkState, ends: [usize; 2]) {
        self.set_links(state, |from, to| ends.contains(&from) && ends.contains(&to));
    }

    pub fn has_bucket(&self) -> bool {
        self.storage.is_some()
    }

    pub fn set_bucket_link(&self, state: LinkState) {
        if let Some(storage) = &self.storage {
            storage.set_state(state);
        }
    }

    fn write_archive_settings(&self, options: &str) -> Result<()> {
        let Some(storage) = &self.storage else {
            return Ok(());
        };
        let nodes = (self.list_slots().into_iter()).map(|slot| self.get_node_directory(slot));
        for directory in nodes.chain([self.get_cluster_directory()]) {
            fs::write(
                directory.join("archive.new"),
                storage.format_settings(options),
            )?;
            fs::rename(
                directory.join("archive.new"),
                directory.join("archive.toml"),
            )?;
        }
        Ok(())
    }

    /// Stops archiving, and waits until the cluster's prefix has exactly the objects that have pointers.
    /// Returns their number.
    pub fn finish_archiving(&self) -> Result<usize> {
        let Some(storage) = &self.storage else {
            return Ok(0);
        };
        self.write_archive_settings(NO_ARCHIVING)?;
        let record = fs::read_to_string(self.get_cluster_directory().join("cluster.toml"))?;
        let [cluster_id, restore_id] = ["cluster_id", "restore_id"].map(|key| {
            let line = record.lines().find(|line| line.starts_with(key));
            line.and_then(|line| line.split('"').nth(1))
                .unwrap_or_default()
        });
        let (prefix, mut counts) = (format!("{cluster_id}-{restore_id}/"), None);
        // A backup counts the pointers, and the first one fails unless their objects exist.
        let mut backup = self.create_command(&["backup", "--json", "--timeout", COMMAND_TIMEOUT]);
        backup.arg(self.directory.join("final-backup"));
        let result = wait_until("the bucket matches the pointers", DEFAULT_TIMEOUT, || {
            // A backup pauses the passes of the nodes.
            std::thread::sleep(BACKUP_INTERVAL);
            let pointer_count = run_json_command(&mut backup).ok()?["object_count"].as_u64()?;
            let names = storage.list_objects().ok()?;
            let object_count = names
                .iter()
                .filter(|name| name.starts_with(&prefix))
                .count();
            counts = Some((object_count, pointer_count));
            (object_count as u64 == pointer_count).then_some(object_count)
        });
        result.with_context(|| format!("the numbers of objects and pointers are {counts:?}"))
    }

    /// Reconnects all links, and starts or resumes all nodes.
    pub fn clear_faults(&mut self) -> Result<()> {
        self.set_bucket_link(LinkState::Connected);
        self.set_links(LinkState::Connected, |_, _| true);
        for slot in self.list_slots() {
            self.signal_node(slot, Signal::Continue);
            self.start_node(slot)?;
        }
        Ok(())
    }

    /// Clears all faults and waits until the cluster reports that it is healthy.
    pub fn recover_cluster(&mut self) -> Result<()> {
        self.clear_faults()?;
        let mut status = Value::Null;
        let result = wait_until("the cluster is healthy", DEFAULT_TIMEOUT, || {
            if let Err(error) = self
                .list_slots()
                .into_iter()
                .try_for_each(|slot| self.check_process(slot))
            {
                return Some(Err(error));
            }
            status = self.get_status(&[])?;
            (status["healthy"] == true).then_some(Ok(()))
        });
        result.with_context(|| format!("the last status was {status}"))?
    }

    pub fn find_host(&self, thread: &str) -> Option<usize> {
        let status = self.get_status(&["--thread", thread])?;
        self.list_slots()
            .into_iter()
            .find(|&slot| status["host"] == self.get_address(slot, 0))
    }

    fn get_status(&self, arguments: &[&str]) -> Option<Value> {
        let mut command = self.create_command(&["cluster", "status", "--json", "--timeout", "1s"]);
        run_json_command(command.args(arguments)).ok()
    }

    pub fn list_slots(&self) -> Vec<usize> {
        self.nodes.keys().copied().collect()
    }

    /// Returns the administrator's settings, with the addresses of all slots.
    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint {
            addresses: (0..SLOT_COUNT)
                .map(|slot| self.get_address(slot, 0))
                .collect(),
            token: self.admin_token.clone(),
            ..Endpoint::default()
        }
    }

    pub fn get_node_directory(&self, slot: usize) -> PathBuf {
        self.get_cluster_directory()
            .join(format!("node-{}", self.nodes[&slot].id))
    }

    pub fn get_data_directory(&self, slot: usize) -> PathBuf {
        self.get_node_directory(slot).join("data")
    }

    pub fn get_cluster_directory(&self) -> PathBuf {
        self.directory.join("cluster")
    }

    fn get_address(&self, slot: usize, port_offset: usize) -> String {
        let port = usize::from(self.ports.get_base()) + slot * PORTS_PER_SLOT + port_offset;
        format!("127.0.0.1:{port}")
    }

    fn get_process(&mut self, slot: usize) -> &mut Option<Child> {
        &mut self
            .nodes
            .get_mut(&slot)
            .expect("the slot has a node")
            .process
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        self.get_endpoint().apply_to(command.args(arguments));
        command
    }

    fn open_log(&self, name: &str) -> std::io::Result<File> {
        File::options()
            .create(true)
            .append(true)
            .open(self.directory.join(format!("{name}.log")))
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for child in self
            .nodes
            .values_mut()
            .filter_map(|node| node.process.as_mut())
        {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
