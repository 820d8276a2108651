//! Node-wide state that every group reads or writes: outputs, peers and the shared log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use cdg_wire::Version;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::config::ELECTION_TICKS;
use crate::format::VectoredBuffer;
use crate::format::packet::Envelope;
use crate::format::record::{Change, write_change};
use crate::incarnation::{Incarnation, IncarnationTable};
use crate::membership::Membership;
use crate::peers::Peers;
use crate::replica_set::ReplicaSet;
use crate::resume::ResumeTracker;
use crate::{Conditions, Config, GroupId, Metrics, NodeId, Output};

const TARGET_RECORD_BYTES: usize = 4 << 20;
/// Peers repeat their requests while the disk is stalled. Further replies are dropped.
const MAX_DEFERRED_MESSAGE_COUNT: usize = 1 << 17;

/// A message that may be sent only once the record `sequence` is fsynced.
struct DeferredMessage {
    sequence: u64,
    peer: NodeId,
    envelope: Envelope,
}

/// One run of the operator's command.
#[derive(Clone, Copy)]
pub(crate) struct ForcedRecovery {
    pub command_id: u64,
    pub end_tick: u64,
}

struct UnsyncedRecord {
    byte_count: usize,
    start_ms: u64,
}

pub(crate) struct Context {
    pub config: Config,
    pub peers: Peers,
    pub resume: ResumeTracker,
    pub outputs: VecDeque<Output>,
    /// The newest committed membership; empty until a node without data has learned it.
    pub membership: Arc<Membership>,
    /// The log index of `membership`.
    pub membership_index: u64,
    /// The ID of the last read of the membership that a quorum has confirmed.
    pub confirmed_membership_read: u64,
    pub random: StdRng,
    /// Monotonic. Only latencies depend on it.
    pub time_ms: u64,
    /// Ticks since the node opened.
    pub tick: u64,
    /// While this is set, recovery does not wait for unreachable nodes.
    pub forced_recovery: Option<ForcedRecovery>,
    /// Bytes that this node has proposed as a serving leader and not yet applied.
    pub unapplied_bytes: usize,
    pub is_store_stalled: bool,
    pub has_spare_disk_space: bool,
    /// Ticks since the disk was last idle or made progress.
    pub stalled_ticks: u64,

    /// Planned handovers that may still start before the next tick.
    pub handover_budget: usize,
    /// The nodes that were recently behind in a group that this node leads, each with the last such tick.
    pub lagging_nodes: BTreeMap<NodeId, u64>,
    /// When the first transfer since the last checkpoint had all its chunks.
    pub transfer_end_tick: Option<u64>,
    /// Only the counters are maintained here.
    pub metrics: Metrics,
    record: VectoredBuffer,
    persisted_sequence: u64,
    /// The record with the latest change to the table of incarnations.
    incarnation_sequence: u64,
    /// The latency of the last record that was synced during this tick.
    last_sync_ms: Option<u64>,
    /// The emitted records after `persisted_sequence`.
    unsynced_records: VecDeque<UnsyncedRecord>,
    unsynced_bytes: usize,
    deferred_messages: VecDeque<DeferredMessage>,
    /// Groups to flush, each with the earliest time.
    scheduled_flushes: BinaryHeap<Reverse<(u64, GroupId)>>,
}

impl Context {
    pub fn new(config: Config, start_nonce: u64, incarnations: IncarnationTable) -> Self {
        let stored = incarnations
            .get(&config.node_id)
            .copied()
            .unwrap_or_default();
        let resumed = ResumeTracker::resume(&config, stored);
        if resumed.is_some() {
            tracing::info!("the restart marker proves that the data directory is current");
        }
        let resume = resumed.unwrap_or_else(|| {
            let incarnation = Incarnation {
                number: stored.number.max(config.superseding_incarnation) + 1,
                nonce: start_nonce,
            };
            ResumeTracker::new(&config, incarnation)
        });
        let mut context = Self {
            resume,
            peers: Peers::new(&config, incarnations),
            config,
            outputs: VecDeque::new(),
            membership: Arc::default(),
            membership_index: 0,
            confirmed_membership_read: 0,
            random: StdRng::seed_from_u64(start_nonce),
            time_ms: 0,
            tick: 0,
            forced_recovery: None,
            unapplied_bytes: 0,
            is_store_stalled: false,
            has_spare_disk_space: true,
            stalled_ticks: 0,
            handover_budget: usize::MAX,
            lagging_nodes: BTreeMap::new(),
            transfer_end_tick: None,
            metrics: Metrics::default(),
            record: VectoredBuffer::default(),
            persisted_sequence: 0,
            incarnation_sequence: 0,
            last_sync_ms: None,
            unsynced_records: VecDeque::new(),
            unsynced_bytes: 0,
            deferred_messages: VecDeque::new(),
            scheduled_flushes: BinaryHeap::new(),
        };
        context.raise_incarnation(context.config.node_id, context.resume.get_incarnation());
        for (&node, address) in &context.config.seeds {
            context.peers.add_peer(node, address);
        }
        context
    }

    /// Stores `incarnation` if it is the highest one of `node`, and returns whether it is.
    pub fn raise_incarnation(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let is_raised = self.peers.raise_incarnation(node, incarnation);
        if is_raised {
            self.deferred_messages
                .retain(|deferred| deferred.peer != node);
            self.incarnation_sequence =
                self.record_change(0, Change::Incarnation(node, incarnation));
        }
        is_raised
    }

    /// Makes this a new process above the incarnation `number`, which must recover every group.
    pub fn restart_above(&mut self, number: u64) {
        let incarnation = Incarnation {
            number: number + 1,
            nonce: self.random.random(),
        };
        self.resume = ResumeTracker::new(&self.config, incarnation);
        self.raise_incarnation(self.config.node_id, incarnation);
    }

    /// The cluster version. Packets, records and payloads may use its formats, and no later ones.
    pub fn get_version(&self) -> Version {
        self.peers.get_version()
    }

    pub fn get_incarnation_sequence(&self) -> u64 {
        self.incarnation_sequence
    }

    /// Whether this node has one of `conditions`.
    pub fn has_any_condition(&self, conditions: impl Into<Conditions>) -> bool {
        self.peers
            .has_any_condition(self.config.node_id, conditions)
    }

    /// Whether `node` has been silent for so long that a forced recovery ignores it.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.peers.get_silent_ticks(node) >= ELECTION_TICKS
    }

    /// Flushes `group` again once the time reaches `time_ms`.
    pub fn schedule_flush(&mut self, group: GroupId, time_ms: u64) {
        self.scheduled_flushes.push(Reverse((time_ms, group)));
    }

    pub fn poll_scheduled_flush(&mut self) -> Option<GroupId> {
        let &Reverse((time_ms, group)) = self.scheduled_flushes.peek()?;
        (time_ms <= self.time_ms).then(|| self.scheduled_flushes.pop())?;
        Some(group)
    }

    /// Adopts the membership in the committed set `replicas`, if it has one.
    pub fn update_membership(&mut self, replicas: &ReplicaSet) {
        if let Some(membership) = &replicas.membership {
            for (node, member) in membership.list_peers() {
                self.peers.add_peer(node, &member.address);
            }
            self.membership = membership.clone();
            self.membership_index = replicas.position.index;
        }
    }

    /// The latency of the log since the previous call; `None` if it was idle.
    pub fn take_sync_latency_ms(&mut self) -> Option<u64> {
        let oldest = self.unsynced_records.front();
        let age_ms = oldest.map(|record| self.time_ms.saturating_sub(record.start_ms));
        self.last_sync_ms.take().max(age_ms)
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
        if self.record.get_byte_count() >= TARGET_RECORD_BYTES {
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

    /// Sends `envelope` once the record `sequence` is fsynced.
    pub fn send_after_sync(&mut self, sequence: u64, peer: NodeId, envelope: Envelope) {
        if sequence <= self.persisted_sequence {
            self.peers.send(peer, &envelope);
        } else if self.deferred_messages.len() < MAX_DEFERRED_MESSAGE_COUNT {
            self.deferred_messages.push_back(DeferredMessage {
                sequence,
                peer,
                envelope,
            });
        }
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.resume.handle_persisted();
        while self.persisted_sequence < sequence {
            let record = self.unsynced_records.pop_front();
            let record = record.expect("sequence exceeds that of the last emitted record");
            self.unsynced_bytes -= record.byte_count;
            self.last_sync_ms = Some(self.time_ms.saturating_sub(record.start_ms));
            self.persisted_sequence += 1;
        }
        while let Some(deferred) = self
            .deferred_messages
            .pop_front_if(|next| next.sequence <= sequence)
        {
            self.peers.send(deferred.peer, &deferred.envelope);
        }
    }

    /// Emits the record and the packets that are under construction.
    pub fn flush(&mut self) {
        self.flush_record();
        self.peers.flush_packets(&mut self.outputs);
        if let Some(state) = self.resume.take_change() {
            self.outputs.push_front(Output::ResumeState(state));
        }
    }

    fn get_next_sequence(&self) -> u64 {
        self.persisted_sequence + self.unsynced_records.len() as u64 + 1
    }

    fn flush_record(&mut self) {
        if self.record.is_empty() {
            return;
        }
        let (sequence, byte_count) = (self.get_next_sequence(), self.record.get_byte_count());
        self.unsynced_records.push_back(UnsyncedRecord {
            byte_count,
            start_ms: self.time_ms,
        });
        self.unsynced_bytes += byte_count;
        let record = self.record.take_parts();
        self.outputs.push_back(Output::Persist { sequence, record });
    }
}
