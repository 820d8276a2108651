//! Node-wide state that every group reads or writes: outputs, peers and the shared log.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::format::packet::Message;
use crate::format::record::{Change, write_change};
use crate::membership::Membership;
use crate::output::take_bytes;
use crate::peers::Peers;
use crate::{Config, GroupId, Metrics, NodeId, Output};

const TARGET_RECORD_BYTES: usize = 4 << 20;

/// A message that may be sent only once the record `sequence` is fsynced.
struct DeferredMessage {
    sequence: u64,
    peer: NodeId,
    group: GroupId,
    message: Message,
}

pub(crate) struct Context {
    pub config: Config,
    pub peers: Peers,
    pub outputs: VecDeque<Output>,
    /// The newest committed membership; empty until a node without data has learned it.
    pub membership: Arc<Membership>,
    /// Ticks since the node opened.
    pub tick: u64,
    /// Until this tick, recovery does not wait for unreachable nodes.
    pub forced_recovery_end_tick: u64,
    /// Bytes that this node has proposed as a serving leader and not yet applied.
    pub unapplied_bytes: usize,
    pub is_store_stalled: bool,
    /// Ticks since the disk was last idle or made progress.
    pub stalled_ticks: u64,
    pub is_shutting_down: bool,
    /// Planned handovers that may still start before the next tick.
    pub handover_budget: usize,
    /// Only the counters are maintained here.
    pub metrics: Metrics,
    record: Vec<u8>,
    persisted_sequence: u64,
    /// Sizes of the emitted records after `persisted_sequence`.
    unsynced_sizes: VecDeque<usize>,
    unsynced_bytes: usize,
    deferred_messages: VecDeque<DeferredMessage>,
}

impl Context {
    pub fn new(config: Config, start_nonce: u64) -> Self {
        Self {
            peers: Peers::new(&config, start_nonce),
            config,
            outputs: VecDeque::new(),
            membership: Arc::default(),
            tick: 0,
            forced_recovery_end_tick: 0,
            unapplied_bytes: 0,
            is_store_stalled: false,
            stalled_ticks: 0,
            is_shutting_down: false,
            handover_budget: usize::MAX,
            metrics: Metrics::default(),
            record: Vec::new(),
            persisted_sequence: 0,
            unsynced_sizes: VecDeque::new(),
            unsynced_bytes: 0,
            deferred_messages: VecDeque::new(),
        }
    }

    pub fn set_membership(&mut self, membership: &Arc<Membership>) {
        for (&node, member) in &membership.members {
            self.peers.add_peer(node, &member.address);
        }
        self.membership = membership.clone();
    }

    /// Queues an output about `group`, unless that is the membership group, which has no applied
    /// state outside this crate.
    pub fn emit_for_shard(&mut self, group: GroupId, output: Output) {
        if group < self.config.shard_count {
            self.outputs.push_back(output);
        }
    }

    /// Adds `change` to the node log, and returns the sequence number of its record.
    pub fn record_change(&mut self, group: GroupId, change: Change) -> u64 {
        let sequence = self.get_next_sequence();
        write_change(&mut self.record, group, change);
        if self.record.len() >= TARGET_RECORD_BYTES {
            self.flush_record();
        }
        sequence
    }

    pub fn get_persisted_sequence(&self) -> u64 {
        self.persisted_sequence
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Sends `message` once the record `sequence` is fsynced.
    pub fn send_after_sync(
        &mut self,
        sequence: u64,
        peer: NodeId,
        group: GroupId,
        message: Message,
    ) {
        if sequence <= self.persisted_sequence {
            self.peers.send(peer, group, &message);
        } else {
            self.deferred_messages.push_back(DeferredMessage {
                sequence,
                peer,
                group,
                message,
            });
        }
    }

    pub fn drop_deferred_messages(&mut self, peer: NodeId) {
        self.deferred_messages
            .retain(|deferred| deferred.peer != peer);
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        while self.persisted_sequence < sequence {
            let size = self.unsynced_sizes.pop_front();
            self.unsynced_bytes -= size.expect("sequence exceeds that of the last emitted record");
            self.persisted_sequence += 1;
        }
        while let Some(deferred) = self
            .deferred_messages
            .pop_front_if(|next| next.sequence <= sequence)
        {
            self.peers
                .send(deferred.peer, deferred.group, &deferred.message);
        }
    }

    /// Emits the record and the packets that are under construction.
    pub fn flush(&mut self) {
        self.flush_record();
        self.peers.flush_packets(&mut self.outputs);
    }

    fn get_next_sequence(&self) -> u64 {
        self.persisted_sequence + self.unsynced_sizes.len() as u64 + 1
    }

    fn flush_record(&mut self) {
        if self.record.is_empty() {
            return;
        }
        let (sequence, record) = (self.get_next_sequence(), take_bytes(&mut self.record));
        self.unsynced_sizes.push_back(record.len());
        self.unsynced_bytes += record.len();
        self.outputs.push_back(Output::Persist { sequence, record });
    }
}
