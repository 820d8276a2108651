//! Random faults, within the fault model: at most one old, empty or damaged disk at a time.
//!
//! Each seed enables a random subset of the faults, because a rare combination is more likely when
//! few other faults compete with it.

use std::collections::BTreeMap;
use std::time::Duration;

use cdg_node::{MembershipChange, NodeId};
use cdg_replication::Condition;
use cdg_storage::SimulatedDisk;
use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;

use crate::Violation;
use crate::cluster::{
    CacheCondition, Cluster, Conditions, LinkState, PacketFaults, ShardContent, StopMode,
    format_address,
};
use crate::workload::{Replica, StoreHandle, Workload};

const MAX_NODE_ID: NodeId = 7;
const FAILOVER_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    PacketLoss,
    PacketDuplication,
    PacketDelay,
    /// A node's packets are delivered again later, possibly to other processes.
    PacketReplay,
    Partition,
    OneWayPartition,
    LinkCut,
    Pause,
    ClockJump,
    ClockDrift,
    StoppedClock,
    /// Leaves a deposed leader that never resigns, and that clients can still reach.
    PartitionWithStoppedClock,
    Kill,
    Reboot,
    /// One node stops for long enough that the others must serve, and another one restarts meanwhile.
    RestartBesideDeadNode,
    Shutdown,
    PowerLoss,
    PowerLossDuringStart,
    ClusterPowerLoss,
    SlowDisk,
    StalledDisk,
    FullDisk,
    FailedSync,
    BitFlip,
    WipedDisk,
    RolledBackDisk,
    /// A second machine takes the node's address, with an empty or a copied disk.
    ReplacedMachine,
    /// The address moves between the two machines of a node.
    MovedAddress,
    AddNode,
    AddWitness,
    DrainNode,
    RemoveNode,
    ForceRecover,
    BackUp,
    Restore,
    ClientPartition,
    ClientConnectionReset,
    ClientKill,
    ClientClockJump,
    ClientFullDisk,
    ClientStoreCopy,
    ClientStoreRollback,
    /// A new process starts on the store of another one.
    ClientStoreSharing,
    CacheKill,
    CachePause,
    SlowCache,
    /// A cache changes its blocks, or only sends heartbeats.
    LyingCache,
}

impl Fault {
    fn is_disk_loss(self) -> bool {
        matches!(
            self,
            Self::BitFlip
                | Self::WipedDisk
                | Self::RolledBackDisk
                | Self::ReplacedMachine
                | Self::MovedAddress
        )
    }
}

/// The scheduled end of a fault.
enum Repair {
    Start(NodeId),
    Restart(NodeId),
    OpenLink(NodeId, NodeId),
    ResetConditions(NodeId),
    ResetPacketFaults,
    ReplayPackets,
    FreeDisk(NodeId),
    DestroyDetachedMachine(NodeId),
    ResetClient(usize),
    ResetCache(usize),
}

/// The one disk that may lack acknowledged data.
struct LostDisk {
    node: NodeId,
    /// A flipped bit that the node has not read yet does not show in its health.
    has_latent_damage: bool,
    /// Until this time, a process that has not noticed its replacement may report a stale status.
    replacement_end_time: Option<Duration>,
}

pub(crate) struct FaultInjector {
    /// How often each fault took effect.
    pub counts: BTreeMap<Fault, u64>,
    enabled_faults: Vec<Fault>,
    repairs: Vec<(Duration, Repair)>,
    /// When the fault that is being injected ends.
    end_time: Duration,
    lost_disk: Option<LostDisk>,
    disk_copies: BTreeMap<NodeId, SimulatedDisk>,
    store_copies: BTreeMap<usize, StoreHandle>,
    /// Indexed by shard.
    backup: Vec<ShardContent>,
    last_node_id: NodeId,
}

impl FaultInjector {
    pub fn new(cluster: &mut Cluster) -> Self {
        let node_count = cluster.get_options().node_count;
        let has_caches = cluster.get_options().caches.cache_count > 0;
        let random = cluster.get_random();
        let probability = random.random_range(0.15..0.9);
        // A forced recovery with a lost disk is documented to lose data, as is the loss of the
        // disk of a single-node cluster.
        let allows_disk_loss = node_count > 1 && random.random_ratio(5, 6);
        // A restore has only the founders, each on one intact machine.
        let allows_restore = random.random_ratio(1, 5);
        let mut enabled_faults = Fault::value_variants().to_vec();
        enabled_faults.retain(|&fault| {
            let is_excluded = match fault {
                Fault::BackUp | Fault::Restore => true,
                Fault::CacheKill | Fault::CachePause | Fault::SlowCache | Fault::LyingCache => {
                    !has_caches
                }
                Fault::AddNode | Fault::AddWitness | Fault::DrainNode | Fault::RemoveNode => {
                    allows_restore
                }
                Fault::ForceRecover => allows_restore || allows_disk_loss,
                _ => fault.is_disk_loss() && (allows_restore || !allows_disk_loss),
            };
            !is_excluded && random.random_bool(probability)
        });
        if allows_restore {
            enabled_faults
                .extend([Fault::BackUp, Fault::Restore].repeat(1 + enabled_faults.len() / 8));
        }
        Self {
            counts: BTreeMap::new(),
            enabled_faults,
            repairs: Vec::new(),
            end_time: Duration::ZERO,
            lost_disk: None,
            disk_copies: BTreeMap::new(),
            store_copies: BTreeMap::new(),
            backup: vec![ShardContent::new(); cluster.get_options().shard_count as usize],
            last_node_id: node_count,
        }
    }

    pub fn get_next_repair_time(&self) -> Option<Duration> {
        self.repairs.iter().map(|(time, _)| *time).min()
    }

    /// Ends the faults that last until at most `time`.
    pub fn run_repairs(
        &mut self,
        cluster: &mut Cluster,
        workload: &mut Workload,
        time: Duration,
    ) -> Result<(), Violation> {
        for (_, repair) in self
            .repairs
            .extract_if(.., |(end_time, _)| *end_time <= time)
        {
            match repair {
                Repair::Start(node) => cluster.start_node(node),
                Repair::Restart(node) => {
                    cluster.stop_node(node, StopMode::Kill);
                    cluster.start_node(node);
                }
                Repair::OpenLink(sender, receiver) => {
                    cluster.set_link(sender, receiver, LinkState::Open)
                }
                Repair::ResetConditions(node) => {
                    cluster
                        .update_conditions(node, |conditions| *conditions = Conditions::default());
                }
                Repair::ResetPacketFaults => *cluster.get_packet_faults() = PacketFaults::default(),
                Repair::ReplayPackets => cluster.deliver_captured_packets(),
                Repair::FreeDisk(node) => {
                    cluster.inject_disk_error(node, |disk| disk.set_full(false))
                }
                Repair::DestroyDetachedMachine(node) => {
                    if cluster.get_random().random() {
                        move_address(cluster, node);
                    }
                    cluster.destroy_detached_machine(node);
                }
                Repair::ResetCache(index) => {
                    cluster.set_cache_condition(index, CacheCondition::Healthy)
                }
                Repair::ResetClient(index) => {
                    workload.update_replica(cluster, index, |replica, cluster| {
                        replica.is_disk_full = false;
                        replica.set_offline(cluster, false);
                    })?
                }
            }
        }
        Ok(())
    }

    pub fn inject_random_fault(
        &mut self,
        cluster: &mut Cluster,
        workload: &mut Workload,
    ) -> Result<(), Violation> {
        let Some(&fault) = self.enabled_faults.choose(cluster.get_random()) else {
            return Ok(());
        };
        self.update_lost_disk(cluster);
        let node = match &self.lost_disk {
            Some(lost_disk) if fault.is_disk_loss() => lost_disk.node,
            _ => choose_node(cluster),
        };
        let random = cluster.get_random();
        let replica_index = random.random_range(0..workload.get_replica_count());
        let max_duration_ms = [20, 500, 3000, 8000][random.random_range(0..4)];
        let duration = Duration::from_millis(random.random_range(0..max_duration_ms));
        self.end_time = cluster.get_time() + duration;
        tracing::info!(?fault, node, replica_index, time = ?cluster.get_time(), ?duration, "injecting");

        let took_effect = self.inject_network_fault(cluster, fault, node)
            || self.inject_process_fault(cluster, fault, node)
            || self.inject_disk_fault(cluster, fault, node)
            || self.inject_administration(cluster, fault, node)
            || self.inject_cache_fault(cluster, fault)
            || self.inject_client_fault(cluster, workload, fault, replica_index)?;
        *self.counts.entry(fault).or_default() += u64::from(took_effect);

        // Copies for later rollbacks.
        if self.enabled_faults.contains(&Fault::RolledBackDisk) {
            let node = choose_node(cluster);
            self.disk_copies.insert(node, cluster.copy_disk(node));
        }
        if self.enabled_faults.contains(&Fault::ClientStoreRollback) {
            self.store_copies.insert(
                replica_index,
                workload.get_store(replica_index).create_copy(),
            );
        }
        Ok(())
    }

    fn schedule_repair(&mut self, repair: Repair) {
        self.repairs.push((self.end_time, repair));
    }

    /// Another disk may be lost as soon as the affected node reports a healthy cluster, so this
    /// also tests that the report is never premature.
    fn update_lost_disk(&mut self, cluster: &mut Cluster) {
        self.lost_disk.take_if(|lost_disk| {
            if let Some(end_time) = lost_disk.replacement_end_time {
                return cluster.get_time() > end_time && cluster.get_healthy_status().is_some();
            }
            let node = cluster.get_node(lost_disk.node);
            !lost_disk.has_latent_damage && node.is_some_and(|node| node.get_status().is_healthy)
        });
    }

    // Each `inject_*` function returns whether `fault` is of its kind and took effect.

    fn inject_network_fault(&mut self, cluster: &mut Cluster, fault: Fault, node: NodeId) -> bool {
        let probability = cluster.get_random().random_range(0.02..0.5);
        match fault {
            Fault::PacketReplay => {
                let peer = choose_node(cluster);
                cluster.set_link(node, peer, LinkState::Mirrored);
                self.schedule_repair(Repair::OpenLink(node, peer));
                self.schedule_repair(Repair::ReplayPackets);
                return peer != node;
            }
            Fault::PacketLoss => cluster.get_packet_faults().loss = probability,
            Fault::PacketDuplication => cluster.get_packet_faults().duplication = probability,
            Fault::PacketDelay => cluster.get_packet_faults().long_delay = probability,
            Fault::Partition | Fault::OneWayPartition | Fault::LinkCut => {
                return self.cut_links(cluster, fault, node);
            }
            _ => return false,
        }
        self.schedule_repair(Repair::ResetPacketFaults);
        true
    }

    fn inject_cache_fault(&mut self, cluster: &mut Cluster, fault: Fault) -> bool {
        let condition = match fault {
            Fault::CacheKill => CacheCondition::Dead,
            Fault::CachePause => CacheCondition::Paused,
            Fault::SlowCache => CacheCondition::Slow(cluster.get_random().random_range(100..5000)),
            Fault::LyingCache if cluster.get_random().random() => CacheCondition::Corrupting,
            Fault::LyingCache => CacheCondition::Withholding,
            _ => return false,
        };
        let cache_count = cluster.get_options().caches.cache_count;
        let index = cluster.get_random().random_range(0..cache_count);
        cluster.set_cache_condition(index, condition);
        // A cache that stays faulty must not keep any sync from finishing.
        if cluster.get_random().random_ratio(3, 4) {
            self.schedule_repair(Repair::ResetCache(index));
        }
        true
    }

    fn cut_links(&mut self, cluster: &mut Cluster, fault: Fault, node: NodeId) -> bool {
        let mut others = cluster.list_nodes();
        others.retain(|&other| other != node);
        others.shuffle(cluster.get_random());
        let mut sides = [vec![node], others];
        if fault == Fault::LinkCut {
            sides[1].truncate(1);
        } else if sides[1].len() > 2 && cluster.get_random().random() {
            let other = sides[1].pop();
            sides[0].extend(other);
        }
        sides.shuffle(cluster.get_random());
        for _ in 0..if fault == Fault::OneWayPartition {
            1
        } else {
            2
        } {
            for &sender in &sides[0] {
                for &receiver in &sides[1] {
                    cluster.set_link(sender, receiver, LinkState::Cut);
                    self.schedule_repair(Repair::OpenLink(sender, receiver));
                }
            }
            sides.reverse();
        }
        sides.iter().all(|side| !side.is_empty())
    }

    fn inject_process_fault(&mut self, cluster: &mut Cluster, fault: Fault, node: NodeId) -> bool {
        let offset = draw_clock_jump(cluster);
        let Some(running_node) = cluster.get_node(node) else {
            return false;
        };
        match fault {
            Fault::Pause => {
                self.set_conditions(cluster, node, |conditions| conditions.is_paused = true)
            }
            Fault::ClockJump => cluster.advance_clock(node, offset),
            Fault::ClockDrift => self.set_conditions(cluster, node, |conditions| {
                conditions.clock_drift_factor = 9
            }),
            Fault::StoppedClock | Fault::PartitionWithStoppedClock => {
                if fault == Fault::PartitionWithStoppedClock {
                    self.end_time += FAILOVER_TIME;
                    self.cut_links(cluster, Fault::Partition, node);
                }
                self.set_conditions(cluster, node, |conditions| {
                    conditions.is_clock_stopped = true
                });
            }
            Fault::SlowDisk => self.set_conditions(cluster, node, |conditions| {
                conditions.extra_disk_latency = Duration::from_secs(2);
            }),
            Fault::StalledDisk => self.set_conditions(cluster, node, |conditions| {
                conditions.is_disk_stalled = true
            }),
            Fault::Kill => self.stop_node(cluster, node, StopMode::Kill),
            Fault::Reboot => self.stop_node(cluster, node, StopMode::Reboot),
            Fault::RestartBesideDeadNode => {
                let (other, mode) = (choose_node(cluster), choose_stop_mode(cluster));
                self.stop_node(cluster, other, mode);
                self.end_time += FAILOVER_TIME;
                let mode = choose_stop_mode(cluster);
                self.stop_node(cluster, node, mode);
            }
            Fault::Shutdown => {
                running_node.begin_shutdown();
                self.schedule_repair(Repair::Restart(node));
            }
            Fault::PowerLoss => self.stop_node(cluster, node, StopMode::PowerLoss),
            Fault::PowerLossDuringStart => {
                cluster.stop_node(node, StopMode::Kill);
                let operation_count = cluster.get_random().random_range(0..12);
                cluster.inject_disk_error(node, |disk| disk.fail_after(operation_count));
                cluster.start_node(node);
                self.stop_node(cluster, node, StopMode::PowerLoss);
            }
            Fault::ClusterPowerLoss => {
                for node in cluster.list_nodes() {
                    self.end_time +=
                        Duration::from_millis(cluster.get_random().random_range(0..200));
                    self.stop_node(cluster, node, StopMode::PowerLoss);
                }
            }
            _ => return false,
        }
        true
    }

    fn stop_node(&mut self, cluster: &mut Cluster, node: NodeId, mode: StopMode) {
        cluster.stop_node(node, mode);
        self.schedule_repair(Repair::Start(node));
    }

    fn set_conditions(&mut self, cluster: &mut Cluster, node: NodeId, update: fn(&mut Conditions)) {
        cluster.update_conditions(node, update);
        self.schedule_repair(Repair::ResetConditions(node));
    }

    fn inject_disk_fault(&mut self, cluster: &mut Cluster, fault: Fault, node: NodeId) -> bool {
        let is_replaced = self
            .lost_disk
            .as_ref()
            .is_some_and(|disk| disk.replacement_end_time.is_some());
        match fault {
            Fault::MovedAddress => {
                // The loss matters most while the other copy is unavailable.
                let other = choose_node(cluster);
                return move_address(cluster, node)
                    && self.cut_links(cluster, Fault::Partition, other);
            }
            _ if is_replaced && fault.is_disk_loss() => return false,
            Fault::ReplacedMachine if self.lost_disk.is_none() => {
                self.replace_machine(cluster, node)
            }
            Fault::FullDisk => {
                cluster.inject_disk_error(node, |disk| disk.set_full(true));
                self.schedule_repair(Repair::FreeDisk(node));
            }
            Fault::FailedSync => cluster.inject_disk_error(node, SimulatedDisk::fail_next_sync),
            Fault::BitFlip => {
                self.lost_disk = Some(LostDisk {
                    node,
                    has_latent_damage: true,
                    replacement_end_time: None,
                });
                return cluster.flip_bit(node);
            }
            Fault::WipedDisk => {
                // The copy could bring back a flipped bit.
                self.disk_copies.remove(&node);
                self.lost_disk = None;
                self.replace_disk(cluster, node, SimulatedDisk::default());
            }
            Fault::RolledBackDisk => match self.disk_copies.remove(&node) {
                Some(disk) => self.replace_disk(cluster, node, disk),
                None => return false,
            },
            _ => return false,
        }
        true
    }

    fn replace_machine(&mut self, cluster: &mut Cluster, node: NodeId) {
        let is_copied = cluster.get_random().random();
        cluster.replace_machine(
            node,
            if is_copied {
                cluster.copy_disk(node)
            } else {
                SimulatedDisk::default()
            },
        );
        self.end_time += 2 * FAILOVER_TIME;
        self.schedule_repair(Repair::DestroyDetachedMachine(node));
        let replacement_end_time = Some(self.end_time + FAILOVER_TIME);
        self.lost_disk = Some(LostDisk {
            node,
            has_latent_damage: false,
            replacement_end_time,
        });
    }

    fn replace_disk(&mut self, cluster: &mut Cluster, node: NodeId, disk: SimulatedDisk) {
        self.lost_disk.get_or_insert(LostDisk {
            node,
            has_latent_damage: false,
            replacement_end_time: None,
        });
        let mode = choose_stop_mode(cluster);
        cluster.stop_node(node, mode);
        cluster.replace_disk(node, disk);
        self.schedule_repair(Repair::Start(node));
        // The loss matters most while the other copy is unavailable.
        if cluster.get_random().random() {
            let other = choose_node(cluster);
            self.end_time += FAILOVER_TIME;
            self.stop_node(cluster, other, StopMode::Kill);
        }
    }

    fn inject_administration(
        &mut self,
        cluster: &mut Cluster,
        fault: Fault,
        mut node: NodeId,
    ) -> bool {
        let contact = choose_node(cluster);
        if matches!(fault, Fault::AddNode | Fault::AddWitness)
            && self.last_node_id < MAX_NODE_ID
            && cluster.get_random().random()
        {
            self.last_node_id += 1;
            node = self.last_node_id;
            cluster.add_machine(node);
            cluster.start_node(node);
        }

        let address = format_address(node);
        let zone = ["a", "b", "c"]
            .get(cluster.get_random().random_range(0..6))
            .map(|&zone| zone.to_owned());
        let change = match fault {
            Fault::AddNode => MembershipChange::Add {
                node,
                address,
                zone,
            },
            Fault::AddWitness => MembershipChange::AddWitness {
                node,
                address,
                zone,
            },
            Fault::DrainNode => MembershipChange::Drain { node },
            Fault::RemoveNode => MembershipChange::Remove { node },
            Fault::ForceRecover => return cluster.force_recovery(contact),
            Fault::BackUp => {
                return read_leaders(cluster)
                    .map(|shards| self.backup = shards)
                    .is_some();
            }
            _ => return false,
        };
        cluster.change_membership(&change).is_ok()
    }

    fn inject_client_fault(
        &mut self,
        cluster: &mut Cluster,
        workload: &mut Workload,
        fault: Fault,
        index: usize,
    ) -> Result<bool, Violation> {
        let update: fn(&mut Replica, &mut Cluster) = match fault {
            Fault::ClientPartition => |replica, cluster| replica.set_offline(cluster, true),
            Fault::ClientConnectionReset => Replica::reset_connections,
            Fault::ClientClockJump => {
                |replica, cluster| replica.clock_offset += draw_clock_jump(cluster)
            }
            Fault::ClientFullDisk => |replica, _| replica.is_disk_full = true,
            Fault::Restore => {
                for node in cluster.list_nodes() {
                    self.schedule_repair(Repair::Start(node));
                }
                return workload
                    .restore_backup(cluster, &self.backup)
                    .map(|()| true);
            }
            _ => {
                let other = workload.get_store((index + 1) % workload.get_replica_count());
                let store = match fault {
                    Fault::ClientKill => Some(workload.get_store(index)),
                    Fault::ClientStoreCopy => Some(other.create_copy()),
                    Fault::ClientStoreSharing => Some(other),
                    Fault::ClientStoreRollback => self.store_copies.remove(&index),
                    _ => None,
                };
                return Ok(store
                    .map(|store| workload.restart_replica(cluster, index, store))
                    .is_some());
            }
        };
        self.schedule_repair(Repair::ResetClient(index));
        workload
            .update_replica(cluster, index, update)
            .map(|()| true)
    }
}

/// Repairs reach only the machine with the address, so this ends the faults of the returning one.
fn move_address(cluster: &mut Cluster, node: NodeId) -> bool {
    if !cluster.swap_machines(node) {
        return false;
    }
    cluster.inject_disk_error(node, |disk| disk.set_full(false));
    cluster.update_conditions(node, |conditions| *conditions = Conditions::default());
    let metrics = cluster
        .get_node(node)
        .map(|node| node.get_metrics().replication);
    if metrics.is_some_and(|metrics| metrics.conditions.contains(Condition::ShuttingDown)) {
        cluster.stop_node(node, StopMode::Kill);
    }
    cluster.start_node(node);
    true
}

/// Returns the content of each shard on its leader, if the cluster is healthy.
fn read_leaders(cluster: &mut Cluster) -> Option<Vec<ShardContent>> {
    let shards = cluster.get_healthy_status()?.shards.into_iter();
    shards
        .map(|shard| cluster.read_shard(shard.leader?, shard.shard))
        .collect()
}

fn choose_node(cluster: &mut Cluster) -> NodeId {
    *cluster
        .list_nodes()
        .choose(cluster.get_random())
        .expect("a cluster has a node")
}

pub(crate) fn choose_stop_mode(cluster: &mut Cluster) -> StopMode {
    let modes = [StopMode::Kill, StopMode::Reboot, StopMode::PowerLoss];
    *modes
        .choose(cluster.get_random())
        .expect("modes is not empty")
}

/// Nodes and clients read only a monotonic clock, which jumps forward after a suspension.
fn draw_clock_jump(cluster: &mut Cluster) -> Duration {
    Duration::from_millis(1 << cluster.get_random().random_range(7..27))
}
