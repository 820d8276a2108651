//! The seeded schedule of node, disk, network and membership faults.
//!
//! Process and network faults overlap freely. Disk faults stay within the fault model: a second
//! node loses data only after the cluster has reported that it is healthy.

use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_testkit::{LinkState, Signal};
use clap::ValueEnum;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::deployment::{COMMAND_TIMEOUT, Deployment, OperatorCommand, SLOT_COUNT};
use crate::files::{clear_directory, copy_directory, flip_random_bit};
use crate::history::{Action, Recorder};

pub const REPLICA_COUNT: usize = 3;
const OPTIONAL_BACKUP_TIMEOUT: &str = "3s";
const FAULT_DURATIONS_MS: [u64; 5] = [20, 200, 600, 1500, 2500];

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum NodeFault {
    KillNode,
    TerminateNode,
    KillAllNodes,
    /// Unlike a kill, this removes the restart marker.
    PowerOffNode,
    PowerOffAllNodes,
    RestartBesideDeadNode,
    PauseNode,
    IsolateNode,
    BlockNodeInput,
    BlockNodeOutput,
    CutNodeLink,
    WipeNode,
    RollBackNode,
    FlipNodeBit,
    AddNode,
    RemoveNode,
    RemoveDeadNode,
    DrainNode,
    RotateSecret,
    OverlapCommands,
    ForceRecovery,
    RestoreBackup,
}

pub struct FaultInjector<'a> {
    deployment: &'a mut Deployment,
    recorder: &'a Recorder,
    random: StdRng,
    /// The node that may hold a flipped bit which it has not detected. It takes all disk faults.
    damaged_slot: Option<usize>,
    has_backup: bool,
    /// The running backup, and its start time.
    backup: Option<(OperatorCommand, u64)>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(deployment: &'a mut Deployment, recorder: &'a Recorder, random: StdRng) -> Self {
        Self {
            deployment,
            recorder,
            random,
            damaged_slot: None,
            has_backup: false,
            backup: None,
        }
    }

    /// Injects `fault_count` faults. About half of them target the host of `thread`.
    pub fn inject_faults(&mut self, fault_count: usize, thread: &str) -> Result<()> {
        let mut faults = NodeFault::value_variants().to_vec();
        // Some states need several restores, or a restore and a forced recovery.
        if self.random.random_bool(0.3) {
            faults.extend([NodeFault::RestoreBackup; 8]);
            faults.extend([NodeFault::ForceRecovery; 2]);
        }
        for _ in 0..fault_count {
            if self.random.random_bool(0.15) {
                self.begin_backup(OPTIONAL_BACKUP_TIMEOUT)?;
            }
            if self.deployment.has_bucket() && self.random.random_bool(0.4) {
                self.cut_bucket_link();
            }
            let fault = self.choose_item(&faults);
            let mut slot = self.choose_item(&self.deployment.list_slots());
            if self.random.random() {
                slot = self.deployment.find_host(thread).unwrap_or(slot);
            }
            self.inject_fault(fault, slot)?;
            self.sleep_randomly();
            if self.random.random_bool(0.7) {
                self.deployment.clear_faults()?;
                self.sleep_randomly();
            }
            self.finish_backup();
        }
        Ok(())
    }

    /// With only the requests passing, an object is stored or deleted although its request fails.
    fn cut_bucket_link(&mut self) {
        use LinkState::*;
        let state = self.choose_item(&[Refusing, Silent, RequestsOnly]);
        self.deployment.set_bucket_link(state);
        (self.recorder).record_fault(format_args!("CutBucketLink"), format!("{state:?}"));
        self.sleep_randomly();
    }

    fn inject_fault(&mut self, fault: NodeFault, slot: usize) -> Result<()> {
        use NodeFault::*;
        let state = self.choose_item(&[LinkState::Silent, LinkState::Refusing]);
        match fault {
            KillNode => self.deployment.stop_node(slot, Signal::Kill)?,
            TerminateNode => self.deployment.stop_node(slot, Signal::Terminate)?,
            KillAllNodes => self.deployment.kill_all_nodes()?,
            PowerOffNode => self.deployment.power_off_node(slot)?,
            PowerOffAllNodes => self.deployment.power_off_all_nodes()?,
            RestartBesideDeadNode => {
                let dead_slot = self.choose_item(&self.deployment.list_slots());
                self.inject_fault(KillNode, dead_slot)?;
                self.sleep_randomly();
                let stop = self.choose_item(&[KillNode, PowerOffNode]);
                self.inject_fault(stop, slot)?;
                self.deployment.start_node(slot)?;
                self.sleep_randomly();
            }
            PauseNode => self.deployment.signal_node(slot, Signal::Stop),
            IsolateNode => self
                .deployment
                .set_links(state, |from, to| from == slot || to == slot),
            BlockNodeInput => self.deployment.set_links(state, |_, to| to == slot),
            BlockNodeOutput => self.deployment.set_links(state, |from, _| from == slot),
            CutNodeLink => {
                let mut peers = self.deployment.list_slots();
                peers.retain(|&peer| peer != slot);
                let ends = [slot, self.choose_item(&peers)];
                self.deployment.set_link(state, ends);
            }
            WipeNode | RollBackNode | FlipNodeBit => {
                return self.inject_disk_fault(fault, self.damaged_slot.unwrap_or(slot));
            }
            AddNode => return self.add_node(),
            RemoveNode | RemoveDeadNode => {
                let slot = self.damaged_slot.unwrap_or(slot);
                let removal = self.begin_removal(fault, slot)?;
                return self.deployment.finish_removal(slot, removal);
            }
            OverlapCommands => return self.overlap_commands(self.damaged_slot.unwrap_or(slot)),
            DrainNode => return self.drain_node(slot),
            RotateSecret => self.rotate_secret()?,
            ForceRecovery => {
                self.deployment.recover_cluster()?;
                let is_interrupted = self.random.random();
                return self.force_recovery(self.damaged_slot.unwrap_or(slot), is_interrupted);
            }
            RestoreBackup => self.restore_backup()?,
        }
        self.record_fault(fault, slot);
        Ok(())
    }

    fn inject_disk_fault(&mut self, fault: NodeFault, slot: usize) -> Result<()> {
        let directory = self.deployment.get_data_directory(slot);
        let old_copy = self.deployment.get_node_directory(slot).join("old-data");
        if fault == NodeFault::RollBackNode && !old_copy.exists() {
            self.deployment.stop_node(slot, Signal::Kill)?;
            copy_directory(&directory, &old_copy)?;
        }
        self.deployment.recover_cluster()?;
        // While another node is cut off, the faulty disk holds one of only two copies.
        if self.random.random() {
            let peer = self.choose_item(&self.deployment.list_slots());
            let peer_fault = self.choose_item(&[NodeFault::KillNode, NodeFault::IsolateNode]);
            self.inject_fault(peer_fault, peer)?;
        }
        self.sleep_randomly();
        if self.random.random_bool(0.3) {
            let stop = self.choose_item(&[NodeFault::KillAllNodes, NodeFault::PowerOffAllNodes]);
            self.inject_fault(stop, slot)?;
        }
        if fault != NodeFault::FlipNodeBit || self.random.random_bool(0.7) {
            self.deployment.stop_node(slot, Signal::Kill)?;
        }
        if fault == NodeFault::FlipNodeBit {
            self.damaged_slot = Some(slot);
            if let Some(location) = flip_random_bit(&directory, &mut self.random) {
                self.recorder.record_fault(fault, location);
            }
        } else {
            if fault == NodeFault::WipeNode {
                clear_directory(&directory)?;
                // The old copy may hold the flipped bit too.
                self.damaged_slot = self.damaged_slot.filter(|_| old_copy.exists());
            } else {
                copy_directory(&old_copy, &directory)?;
            }
            self.record_fault(fault, slot);
        }
        self.deployment.start_node(slot)
    }

    fn add_node(&mut self) -> Result<()> {
        let slots = self.deployment.list_slots();
        if let Some(slot) = (0..SLOT_COUNT).find(|slot| !slots.contains(slot)) {
            self.deployment.clear_faults()?;
            self.record_fault(NodeFault::AddNode, slot);
            self.deployment.add_node(slot)?;
        }
        Ok(())
    }

    /// Removes a node while other nodes fail, a node is added, a backup runs and recovery is forced.
    fn overlap_commands(&mut self, slot: usize) -> Result<()> {
        use NodeFault::*;
        let removal = self.begin_removal(OverlapCommands, slot)?;
        self.begin_backup(OPTIONAL_BACKUP_TIMEOUT)?;
        if self.random.random() {
            self.sleep_randomly();
            self.force_recovery(slot, true)?;
        }
        for fault in [KillAllNodes, TerminateNode, AddNode] {
            self.inject_temporary_fault(fault)?;
        }
        self.deployment.finish_removal(slot, removal)
    }

    /// Injects `fault` or a failure of one node, and clears it.
    fn inject_temporary_fault(&mut self, fault: NodeFault) -> Result<()> {
        use NodeFault::*;
        let fault = self.choose_item(&[fault, fault, fault, KillNode, PauseNode, IsolateNode]);
        let target = self.choose_item(&self.deployment.list_slots());
        self.inject_fault(fault, target)?;
        self.sleep_randomly();
        self.deployment.clear_faults()?;
        self.sleep_randomly();
        Ok(())
    }

    /// Returns a node to service when its drain has ended, or after killing that command.
    fn drain_node(&mut self, slot: usize) -> Result<()> {
        self.add_spare_node()?;
        self.record_fault(NodeFault::DrainNode, slot);
        let drain = self.deployment.begin_drain(slot)?;
        self.inject_temporary_fault(NodeFault::KillAllNodes)?;
        match self.random.random() {
            true => drain.wait_for_success()?,
            false => drop(drain),
        }
        self.deployment.activate_node(slot)
    }

    /// Follows the documented steps, with a fault or a new node during each round of restarts.
    fn rotate_secret(&mut self) -> Result<()> {
        for options in [&[][..], &["--finish"]] {
            self.deployment.recover_cluster()?;
            self.deployment.rotate_secret(options)?;
            let slots = self.deployment.list_slots();
            let faulty_slot = self.choose_item(&slots);
            for slot in slots {
                self.deployment.stop_node(slot, Signal::Terminate)?;
                self.deployment.start_node(slot)?;
                if slot == faulty_slot {
                    self.inject_temporary_fault(NodeFault::AddNode)?;
                }
            }
        }
        Ok(())
    }

    /// Runs two commands at once. If `is_interrupted`, the dead node returns before they have ended. The
    /// disks of the running nodes are intact, so nothing may be lost.
    fn force_recovery(&mut self, dead_slot: usize, is_interrupted: bool) -> Result<()> {
        self.deployment.power_off_all_nodes()?;
        self.record_fault(NodeFault::ForceRecovery, dead_slot);
        let mut slots = self
            .deployment
            .list_slots()
            .into_iter()
            .filter(|&slot| slot != dead_slot);
        slots.try_for_each(|slot| self.deployment.start_node(slot))?;
        let mut commands = Vec::new();
        for _ in 0..2 {
            commands.push(self.deployment.begin_forced_recovery()?);
            self.sleep_randomly();
        }
        if is_interrupted {
            self.deployment.clear_faults()?;
        }
        commands
            .into_iter()
            .try_for_each(OperatorCommand::wait_for_success)
    }

    /// Leaves a healthy cluster that can do without one of its nodes.
    fn add_spare_node(&mut self) -> Result<()> {
        if self.deployment.list_slots().len() == REPLICA_COUNT {
            self.add_node()?;
        }
        self.deployment.recover_cluster()
    }

    fn begin_removal(&mut self, fault: NodeFault, slot: usize) -> Result<OperatorCommand> {
        self.add_spare_node()?;
        if fault == NodeFault::RemoveDeadNode {
            self.deployment.stop_node(slot, Signal::Kill)?;
        }
        self.damaged_slot = None;
        self.record_fault(fault, slot);
        self.deployment.begin_removal(slot)
    }

    fn begin_backup(&mut self, timeout: &str) -> Result<()> {
        self.finish_backup();
        let start_us = self.recorder.create_timestamp();
        self.backup = Some((self.deployment.begin_backup(timeout)?, start_us));
        Ok(())
    }

    /// A backup may fail while other faults are active.
    fn finish_backup(&mut self) {
        if let Some((command, start_us)) = self.backup.take()
            && command.wait_for_success().is_ok()
        {
            self.recorder
                .record_interval(start_us, None, Action::BackUp);
            self.has_backup = true;
        }
    }

    fn restore_backup(&mut self) -> Result<()> {
        self.finish_backup();
        if !self.has_backup {
            self.deployment.recover_cluster()?;
            self.begin_backup(COMMAND_TIMEOUT)?;
            self.finish_backup();
            ensure!(
                self.has_backup,
                "a backup of the healthy cluster failed; see operator.log"
            );
            self.sleep_randomly();
        }
        self.deployment.kill_all_nodes()?;
        self.recorder.record_instant(None, Action::Restore);
        self.damaged_slot = None;
        self.deployment
            .restore_backup(self.random.random_range(REPLICA_COUNT..SLOT_COUNT))
    }

    fn record_fault(&self, fault: NodeFault, slot: usize) {
        self.recorder.record_fault(fault, format!("slot {slot}"));
    }

    fn sleep_randomly(&mut self) {
        std::thread::sleep(Duration::from_millis(self.choose_item(&FAULT_DURATIONS_MS)));
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).expect("items is not empty")
    }
}
