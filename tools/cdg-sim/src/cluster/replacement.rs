//! Two machines with one node ID: a replaced one that keeps running, and its replacement.
//!
//! Only one of them has the node's address, and receives packets and new connections. The *detached*
//! one still sends packets and serves the connections that it has.

use std::mem;
use std::sync::Arc;

use cdg_node::NodeId;
use cdg_storage::{DiskFile, SimulatedDisk};

use super::process::Process;
use super::scheduler::Input;
use super::{Cluster, create_restart_marker};

pub(super) struct DetachedMachine {
    disk: SimulatedDisk,
    restart_marker: Arc<dyn DiskFile>,
    process: Option<Process>,
}

impl Cluster {
    /// Detaches the machine of `node`, and starts another one with `disk` at its address.
    pub fn replace_machine(&mut self, node: NodeId, disk: SimulatedDisk) {
        self.get_machine(node).detached = Some(DetachedMachine {
            disk,
            restart_marker: create_restart_marker(),
            process: None,
        });
        self.swap_machines(node);
        self.start_node(node);
    }

    /// Gives the address of `node` to its detached machine. Returns whether there is one.
    pub fn swap_machines(&mut self, node: NodeId) -> bool {
        tracing::info!(node, time = ?self.get_time(), "moving the address to the other machine");
        let machine = self.get_machine(node);
        if let Some(detached) = &mut machine.detached {
            mem::swap(&mut detached.disk, &mut machine.disk);
            mem::swap(&mut detached.restart_marker, &mut machine.restart_marker);
            mem::swap(&mut detached.process, &mut machine.process);
            machine.has_power = true;
        }
        machine.detached.is_some()
    }

    pub fn destroy_detached_machine(&mut self, node: NodeId) {
        self.get_machine(node).detached = None;
    }

    /// Drops `input` unless `process_id` runs on the detached machine of `node`.
    pub(super) fn deliver_detached_input(&mut self, node: NodeId, process_id: u64, input: Input) {
        let _span = tracing::info_span!("detached", id = node, time = ?self.get_time()).entered();
        if let Some(detached) = self
            .machines
            .get_mut(&node)
            .and_then(|machine| machine.detached.as_mut())
        {
            (detached.process).take_if(|process| {
                process.id == process_id
                    && process.handle_input(&mut self.environment, input).is_err()
            });
        }
    }
}
