//! Operations that start, stop and damage machines and links.

use std::sync::Arc;
use std::time::Duration;

use cdg_host::ConnectionId;
use cdg_node::{MembershipChange, Node, NodeBuilder, NodeConfig, NodeError, NodeId};
use cdg_replication::MembershipError;
use cdg_storage::SimulatedDisk;
use rand::Rng;

use super::process::Process;
use super::scheduler::{Event, Input};
use super::{
    Cluster, Conditions, Environment, LinkState, Machine, PacketFaults, ShardContent, SocketEvent,
    create_batch, create_restart_marker,
};

/// About the number of disk operations of a checkpoint.
const MAX_INTERRUPTED_OPERATION_COUNT: u64 = 10;
const MAX_RESTART_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopMode {
    /// The kernel closes the connections, and keeps unsynced writes in its cache.
    Kill,
    /// As `Kill`, and the restart marker is lost.
    Reboot,
    /// Connections go silent, unsynced writes are dropped or torn, and the restart marker is lost.
    PowerLoss,
}

impl Cluster {
    /// Starts `node` unless it is running.
    pub fn start_node(&mut self, node: NodeId) {
        let _span = tracing::info_span!("node", id = node, time = ?self.get_time()).entered();
        let scheduler = &mut self.environment.scheduler;
        let Some(machine @ Machine { process: None, .. }) = self.machines.get_mut(&node) else {
            return;
        };
        tracing::info!("starting");
        machine.has_power = true;
        match Node::open(
            NodeConfig {
                restart_marker: Some(machine.restart_marker.clone()),
                ..machine.config.clone()
            },
            Arc::new(machine.disk.clone()),
            scheduler.random.random(),
        ) {
            Ok(opened) => machine.process = Some(Process::start(scheduler, node, opened)),
            Err(error) => self.handle_node_error(node, &error),
        }
    }

    /// Stops `node` at a random point of its outstanding disk jobs.
    pub fn stop_node(&mut self, node: NodeId, mode: StopMode) {
        tracing::info!(node, ?mode, time = ?self.get_time(), "stopping");
        let Environment {
            scheduler, network, ..
        } = &mut self.environment;
        let Some(machine) = self.machines.get_mut(&node) else {
            return;
        };
        if let Some(process) = machine.process.take() {
            self.final_metrics.push(process.node.get_metrics());
            for connection in process
                .list_connections()
                .filter(|_| mode != StopMode::PowerLoss)
            {
                network.send_to_client(scheduler, connection, SocketEvent::Closed);
            }
            let max_count = scheduler
                .random
                .random_range(0..=MAX_INTERRUPTED_OPERATION_COUNT);
            machine
                .disk
                .fail_after(scheduler.random.random_range(0..=max_count));
            for job in process
                .jobs
                .into_values()
                .filter(|_| !process.conditions.is_disk_stalled)
            {
                drop(job.run());
            }
            machine.disk.fail_after(u64::MAX);
        }
        if mode != StopMode::Kill {
            machine.restart_marker = create_restart_marker();
        }
        if mode == StopMode::PowerLoss {
            machine.has_power = false;
            machine.disk.crash(scheduler.random.random());
            return;
        }
        for (&peer, machine) in &self.machines {
            if let (Some(process), LinkState::Open) =
                (&machine.process, network.get_link(node, peer))
            {
                let delay = scheduler.draw_delay(network.max_latency);
                process.schedule_input(scheduler, delay, Input::PeerDisconnected(node));
            }
        }
    }

    /// Submits `change` once to every node that considers itself the membership leader.
    pub fn change_membership(
        &mut self,
        change: &MembershipChange,
    ) -> Result<bool, MembershipError> {
        let processes = self
            .machines
            .values_mut()
            .filter_map(|machine| machine.process.as_mut());
        let results = processes.map(|process| {
            process
                .node
                .get_replication()
                .change_membership(change.clone())
        });
        let not_leader = Err(MembershipError::NotLeader);
        results.fold(not_leader.clone(), |last, result| {
            if result == not_leader { last } else { result }
        })
    }

    /// Sends the request of a new `force-recover` command to `node`. Returns whether it is running.
    pub fn force_recovery(&mut self, node: NodeId) -> bool {
        let command_id = self.get_random().random();
        self.get_node(node)
            .map(|node| node.get_replication().force_recover(command_id))
            .is_some()
    }

    /// Removes the machine permanently.
    pub fn destroy_machine(&mut self, node: NodeId) {
        self.stop_node(node, StopMode::PowerLoss);
        self.machines.remove(&node);
    }

    /// Stops all founders, and gives them the disks of a restore. `backup` is indexed by shard.
    /// Returns the new timeline.
    pub fn restore_backup(&mut self, backup: &[ShardContent]) -> u64 {
        let previous_id = self.get_machine(1).config.replication.restore_id;
        let restore_id =
            cdg_wire::timeline::create_timeline([previous_id], 0, self.get_random().random());
        for node in 1..=self.options.node_count {
            self.replace_disk(node, SimulatedDisk::default());
            let Machine { config, disk, .. } = self.get_machine(node);
            config.replication.restore_id = restore_id;
            let result =
                NodeBuilder::new(config, Arc::new(disk.clone()), node).and_then(|mut builder| {
                    (0..).zip(backup).try_for_each(|(shard, content)| {
                        builder.write_batch(shard, &create_batch(content))
                    })?;
                    builder.finish()
                });
            result.expect("the disk is empty");
        }
        restore_id
    }

    pub fn copy_disk(&self, node: NodeId) -> SimulatedDisk {
        self.machines[&node].disk.create_copy()
    }

    /// Kills `node` and gives it `disk`. The machine keeps its restart marker.
    pub fn replace_disk(&mut self, node: NodeId, disk: SimulatedDisk) {
        self.stop_node(node, StopMode::Kill);
        self.get_machine(node).disk = disk;
    }

    /// Returns whether the disk had any data to damage.
    pub fn flip_bit(&mut self, node: NodeId) -> bool {
        let seed = self.get_random().random();
        self.get_machine(node).disk.flip_bit(seed).is_some()
    }

    /// Calls `inject` on the disk of `node`, which may stop with an error from now on.
    pub fn inject_disk_error(&mut self, node: NodeId, inject: impl FnOnce(&SimulatedDisk)) {
        if let Some(machine) = self.machines.get_mut(&node) {
            machine.may_fail = true;
            inject(&machine.disk);
        }
    }

    pub fn update_conditions(&mut self, node: NodeId, update: impl FnOnce(&mut Conditions)) {
        self.update_process(node, |process, environment| {
            update(&mut process.conditions);
            process.retry_blocked_inputs(environment)
        });
    }

    pub fn advance_clock(&mut self, node: NodeId, offset: Duration) {
        if let Some(process) = &mut self.get_machine(node).process {
            process.clock += offset;
        }
    }

    /// Sets the direction from `sender` to `receiver` only.
    pub fn set_link(&mut self, sender: NodeId, receiver: NodeId, state: LinkState) {
        self.environment
            .network
            .links
            .insert((sender, receiver), state);
    }

    /// Sets both directions between `node` and each of `peers`.
    pub fn set_links(&mut self, node: NodeId, peers: &[NodeId], state: LinkState) {
        for &peer in peers {
            self.set_link(node, peer, state);
            self.set_link(peer, node, state);
        }
    }

    pub fn open_all_links(&mut self) {
        self.environment.network.links.clear();
    }

    /// Delivers all captured packets in order, whatever the state of their links is now.
    pub fn deliver_captured_packets(&mut self) {
        self.environment
            .network
            .deliver_captured_packets(&mut self.environment.scheduler);
    }

    pub fn get_packet_faults(&mut self) -> &mut PacketFaults {
        &mut self.environment.network.packet_faults
    }

    pub(crate) fn cut_connection(&mut self, connection: ConnectionId) {
        self.environment.network.cut_connection(connection);
        self.caches.cut_connection(connection);
    }

    pub(super) fn handle_node_error(&mut self, node: NodeId, error: &NodeError) {
        assert!(
            self.get_machine(node).may_fail,
            "node {node} failed without a disk fault: {error}"
        );
        tracing::info!(%error, "exiting");
        self.stop_node(node, StopMode::Kill);
        let scheduler = &mut self.environment.scheduler;
        let delay = scheduler.draw_delay(MAX_RESTART_DELAY);
        scheduler.schedule_event(delay, Event::Restart { node });
    }

    pub(super) fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("the machine exists")
    }
}
