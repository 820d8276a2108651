//! The public state machine: dispatches inputs to groups and makes the node-wide decisions.

mod coordinator;

use std::cmp::Reverse;
use std::mem;

use bytes::Bytes;

use crate::config::{MAX_STALLED_TICKS, SUSPICION_TICKS};
use crate::context::Context;
use crate::format::checkpoint::{CheckpointWriter, read_checkpoint};
use crate::format::packet::{Message, PacketReader};
use crate::format::record::{StoredGroup, replay_record};
use crate::group::{Group, TransferProgress, TransferScheduler};
use crate::peers::Admission;
use crate::status::{compute_metrics, compute_status};
use crate::{
    Checkpoint, ChunkRequest, ClusterStatus, Config, GroupId, MAX_PAYLOAD_BYTES, MembershipChange,
    MembershipError, Metrics, NodeId, NotLeader, OpenError, Output, PacketError, ShardId,
    ShardLoad,
};

/// Replica moves that one leader node drives at once.
const MAX_CONCURRENT_MOVES: usize = 16;
/// How long one `force_recover` call stays in effect.
const FORCED_RECOVERY_TICKS: u64 = 50;
/// Entries that a reachable replica needs may exceed the retention budget by this factor.
const CATCH_UP_RETENTION_FACTOR: usize = 4;

/// An insertion-ordered set of groups.
struct GroupSet {
    ids: Vec<GroupId>,
    is_member: Vec<bool>,
}

impl GroupSet {
    fn new(group_count: usize) -> Self {
        Self {
            ids: Vec::new(),
            is_member: vec![false; group_count],
        }
    }

    fn insert(&mut self, id: GroupId) {
        if !mem::replace(&mut self.is_member[id as usize], true) {
            self.ids.push(id);
        }
    }

    fn retain(&mut self, mut predicate: impl FnMut(GroupId) -> bool) {
        self.ids.retain(|&id| {
            self.is_member[id as usize] = predicate(id);
            self.is_member[id as usize]
        });
    }
}

/// All Raft groups of one node.
///
/// The driver passes a batch of inputs (`handle_*`, [`Self::propose`], [`Self::request_read`]),
/// then calls [`Self::poll_output`] until it returns `None`. Each batch shares one log record, one
/// packet for each peer and lane, and one ReadIndex round for each shard.
pub struct Replication {
    context: Context,
    /// The shards, then the membership group.
    groups: Vec<Group>,
    /// Groups with inputs since their last flush.
    dirty_groups: GroupSet,
    unsynced_groups: GroupSet,
    transfer_scheduler: TransferScheduler,
    needs_transfer_scheduling: bool,
    last_checkpoint_id: u64,
    max_handovers_per_tick: usize,
    stable_ticks: u64,
}

impl Replication {
    /// Restores a node from its last `checkpoint` and all later `records`, which must be fsynced.
    /// The applied state must be exactly that of the checkpoint; later entries are applied again.
    ///
    /// A node whose directory is empty, or was discarded as corrupt, passes neither and is filled
    /// by its peers. `start_nonce` must be random, and new for every call.
    pub fn open(
        config: Config,
        start_nonce: u64,
        checkpoint: Option<Bytes>,
        records: impl IntoIterator<Item = Bytes>,
    ) -> Result<Self, OpenError> {
        config.validate()?;
        let group_count = config.shard_count as usize + 1;
        let mut stored: Vec<_> = (0..group_count).map(|_| StoredGroup::default()).collect();
        if let Some(checkpoint) = checkpoint {
            read_checkpoint(&config, &mut stored, &checkpoint)?;
        }
        for record in records {
            replay_record(&mut stored, &record)?;
        }
        let mut context = Context::new(config, start_nonce);
        let groups = (0..)
            .zip(stored)
            .map(|(id, stored)| Group::open(&mut context, id, stored));
        let mut replication = Self {
            groups: groups.collect(),
            dirty_groups: GroupSet::new(group_count),
            unsynced_groups: GroupSet::new(group_count),
            transfer_scheduler: TransferScheduler::new(&context.config),
            needs_transfer_scheduling: false,
            last_checkpoint_id: 0,
            max_handovers_per_tick: usize::MAX,
            stable_ticks: 0,
            context,
        };
        replication.update_groups(|_, _| {});
        Ok(replication)
    }

    /// Call every [`crate::TICK_INTERVAL_MS`]. Skip missed ticks: a node that was starved of CPU
    /// must not conclude that its peers were silent.
    pub fn handle_tick(&mut self) {
        let context = &mut self.context;
        context.tick += 1;
        context.handover_budget = self.max_handovers_per_tick;
        let is_waiting_for_disk = context.get_unsynced_bytes() > 0 || context.is_store_stalled;
        context.stalled_ticks = if is_waiting_for_disk {
            context.stalled_ticks + 1
        } else {
            0
        };
        context.peers.accepts_leadership =
            !context.is_shutting_down && context.stalled_ticks < MAX_STALLED_TICKS;
        context.peers.handle_tick(&context.membership);

        let moving_groups = self
            .groups
            .iter()
            .filter(|group| group.is_moving_replica(context));
        let mut move_budget = MAX_CONCURRENT_MOVES.saturating_sub(moving_groups.count());
        for (id, group) in (0..).zip(&mut self.groups) {
            if group.is_replica() {
                group.handle_tick(context, &mut move_budget);
                self.dirty_groups.insert(id);
            }
        }
        self.transfer_scheduler.handle_tick(context);
        self.needs_transfer_scheduling = true;
        self.update_member_states();
        self.balance_load();
        self.enforce_retention_budget();
    }

    /// Handles a packet that a peer emitted in [`Output::Send`], on any lane.
    pub fn handle_packet(&mut self, packet: Bytes) -> Result<(), PacketError> {
        let (header, mut reader) = PacketReader::open(&self.context.config, &packet)?;
        let peer = header.sender;
        match self.context.peers.admit_packet(&header) {
            Admission::Rejected => return Ok(()),
            Admission::Accepted => {}
            Admission::NewSession => {
                self.context.drop_deferred_messages(peer);
                self.update_groups(|group, context| group.handle_peer_restarted(context, peer));
            }
        }
        while let Some((id, message)) = reader.read_message()? {
            self.handle_message(peer, id, message);
        }
        Ok(())
    }

    /// Call when the control connection to `peer` is closed or refused. The groups that it led
    /// then elect a leader without waiting for the election timeout.
    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.context.peers.mark_disconnected(peer);
        for group in &mut self.groups {
            group.handle_peer_disconnected(peer);
        }
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.context.peers.is_reachable(node)
    }

    /// Whether `node` has missed heartbeats, so that its groups may soon elect other leaders.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.context.peers.get_silent_ticks(node) >= SUSPICION_TICKS
    }

    /// The nodes that should be the voters of `shard`, in the order in which they campaign.
    pub fn get_target(&self, shard: ShardId) -> &[NodeId] {
        self.context.membership.get_target(shard)
    }

    /// Call when all records up to `sequence` are fsynced.
    pub fn handle_persisted(&mut self, sequence: u64) {
        self.context.handle_persisted(sequence);
        if !self.context.is_store_stalled {
            self.context.stalled_ticks = 0;
        }
        self.unsynced_groups.retain(|id| {
            let group = &mut self.groups[id as usize];
            group.handle_persisted(sequence);
            self.dirty_groups.insert(id);
            group.has_unsynced_changes(&self.context)
        });
    }

    /// Answers [`Output::ReadChunk`]. `next_cursor` is `None` at the end of the shard.
    pub fn handle_chunk_read(
        &mut self,
        request: ChunkRequest,
        payload: Bytes,
        next_cursor: Option<Bytes>,
    ) {
        let group = &self.groups[request.shard as usize];
        group.send_chunk(&mut self.context, &request, payload, next_cursor);
    }

    /// Appends `payload`, of 1 to [`MAX_PAYLOAD_BYTES`] bytes, and returns its log index. It
    /// succeeds from [`Output::LeadershipGained`] until [`Output::LeadershipLost`] is due.
    pub fn propose(&mut self, shard: ShardId, payload: Bytes) -> Result<u64, NotLeader> {
        assert!(
            (1..=MAX_PAYLOAD_BYTES).contains(&payload.len()),
            "invalid payload length"
        );
        self.dirty_groups.insert(shard);
        let index = self.groups[shard as usize].propose(&mut self.context, payload);
        index.ok_or_else(|| NotLeader {
            leader: self.get_leader(shard),
        })
    }

    /// Starts a linearizable read, which ends with [`Output::ReadConfirmed`] or
    /// [`Output::LeadershipLost`].
    pub fn request_read(&mut self, shard: ShardId, read_id: u64) -> Result<(), NotLeader> {
        self.dirty_groups.insert(shard);
        let result = self.groups[shard as usize].request_read(read_id);
        result.ok_or_else(|| NotLeader {
            leader: self.get_leader(shard),
        })
    }

    /// Whether this node has a recovered replica of `shard` whose applied state is exactly the
    /// result of a prefix of the committed log. The prefix may be stale.
    pub fn is_readable(&self, shard: ShardId) -> bool {
        self.groups[shard as usize].is_readable()
    }

    /// Whether the driver should refuse new writes.
    pub fn is_overloaded(&self) -> bool {
        let pending_bytes = self
            .context
            .unapplied_bytes
            .max(self.context.get_unsynced_bytes());
        self.context.is_store_stalled || pending_bytes > self.context.config.max_pending_bytes
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if self.context.outputs.is_empty() {
            self.flush();
        }
        self.context.outputs.pop_front()
    }

    /// Describes the state after all outputs so far. Call it only when [`Self::poll_output`] has
    /// returned `None` and there has been no input since.
    pub fn create_checkpoint(&mut self) -> Checkpoint {
        let is_drained = self.dirty_groups.ids.is_empty() && self.context.outputs.is_empty();
        assert!(
            is_drained,
            "create_checkpoint requires that poll_output has returned None"
        );
        self.last_checkpoint_id += 1;
        let mut writer = CheckpointWriter::new(&self.context.config);
        for group in &mut self.groups {
            group.write_checkpoint(&mut writer, self.last_checkpoint_id);
        }
        Checkpoint {
            id: self.last_checkpoint_id,
            bytes: writer.finish(),
        }
    }

    /// Call when checkpoint `id` and the applied state that it describes are durable.
    pub fn handle_checkpoint_persisted(&mut self, id: u64) {
        self.update_groups(|group, context| group.handle_checkpoint_persisted(context, id));
    }

    /// While the store is stalled, the node accepts no entries and requests no transfer chunks.
    pub fn set_store_stalled(&mut self, is_stalled: bool) {
        self.context.is_store_stalled = is_stalled;
    }

    /// The redirect target for `shard`, also on a node that holds no replica of it.
    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.groups[shard as usize].get_leader(&self.context)
    }

    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        self.context.peers.get_address(node)
    }

    pub fn get_cluster_id(&self) -> [u8; 16] {
        self.context.config.cluster_id.to_le_bytes()
    }

    /// Zero until the first restore or forced recovery. Each of those, in any shard, gives it a new
    /// random value. `None` until this node knows every group.
    pub fn get_timeline(&self) -> Option<u64> {
        let is_known = |group: &Group| !group.get_replicas().voters.is_empty();
        self.groups
            .iter()
            .all(is_known)
            .then_some(self.context.config.restore_id)
    }

    pub fn get_status(&self) -> ClusterStatus {
        compute_status(&self.context, &self.groups)
    }

    pub fn get_metrics(&self) -> Metrics {
        compute_metrics(&self.context, &self.groups)
    }

    /// Validates `change` and passes it to the leader of the membership group. Delivery is best
    /// effort and changes are idempotent: repeat the call until [`Self::get_status`] shows it.
    pub fn change_membership(&mut self, change: MembershipChange) -> Result<(), MembershipError> {
        if self.context.membership.members.is_empty() {
            return Err(MembershipError::Unavailable);
        }
        let mut membership = (*self.context.membership).clone();
        membership.apply_change(&change)?;
        let id = self.context.config.shard_count;
        match self.get_leader(id).ok_or(MembershipError::Unavailable)? {
            leader if leader == self.context.config.node_id => self.propose_membership(membership),
            leader => self
                .context
                .peers
                .send(leader, id, &Message::ChangeMembership(change)),
        }
        Ok(())
    }

    /// Lets the replicas on all reachable nodes finish recovery without the unreachable nodes.
    /// If a recovering disk is old or empty, entries held only by an unreachable node are lost.
    pub fn force_recover(&mut self) {
        let id = self.context.config.shard_count;
        self.context.peers.broadcast(id, &Message::ForceRecover);
        self.handle_message(self.context.config.node_id, id, Message::ForceRecover);
    }

    /// Hands over all leaderships. Keep the node running until [`Self::is_handover_complete`].
    pub fn begin_shutdown(&mut self) {
        self.context.is_shutting_down = true;
        self.context.peers.accepts_leadership = false;
        self.update_groups(|group, context| group.balance_leader(context));
    }

    /// Limits the rate of handovers for balancing and shutdown, because each one makes the clients
    /// of its shard reconnect. There is no limit by default.
    pub fn set_handover_limit(&mut self, max_handovers_per_tick: usize) {
        self.max_handovers_per_tick = max_handovers_per_tick.max(1);
    }

    /// Reports the load of `shard`. It is ignored unless this node serves the shard.
    pub fn set_shard_load(&mut self, shard: ShardId, load: ShardLoad) {
        let group = &mut self.groups[shard as usize];
        if group.is_serving() {
            group.load = load;
        }
    }

    /// Whether this node leads no group that another node could lead.
    pub fn is_handover_complete(&self) -> bool {
        !self
            .groups
            .iter()
            .any(|group| group.can_hand_over(&self.context))
    }

    fn update_groups(&mut self, mut update: impl FnMut(&mut Group, &mut Context)) {
        for (id, group) in (0..).zip(&mut self.groups) {
            update(group, &mut self.context);
            self.dirty_groups.insert(id);
        }
    }

    fn handle_message(&mut self, peer: NodeId, id: GroupId, message: Message) {
        self.dirty_groups.insert(id);
        let (context, group) = (&mut self.context, &mut self.groups[id as usize]);
        match message {
            Message::Raft(mut message) => {
                (message.from, message.to) = (peer, context.config.node_id);
                group.handle_raft_message(context, message);
            }
            Message::Query(replicas) => group.handle_query(context, peer, &replicas),
            Message::Report(report) => group.handle_report(context, peer, report),
            Message::Announcement(announcement) => {
                group.handle_announcement(context, peer, announcement)
            }
            Message::TransferOffer(offer) => {
                group.handle_transfer_offer(context, peer, &offer);
                self.needs_transfer_scheduling = true;
            }
            Message::ChunkRequest {
                request_id,
                position,
                cursor,
            } => {
                group.handle_chunk_request(
                    context,
                    peer,
                    request_id,
                    TransferProgress { position, cursor },
                );
            }
            Message::Chunk(chunk) => {
                group.handle_chunk(context, peer, chunk);
                self.needs_transfer_scheduling = true;
            }
            Message::ChangeMembership(change) => {
                let mut membership = (*context.membership).clone();
                // The sender reports a refusal itself, once it has the same membership.
                if membership.apply_change(&change).is_ok() {
                    self.propose_membership(membership);
                }
            }
            Message::ForceRecover => {
                context.forced_recovery_end_tick = context.tick + FORCED_RECOVERY_TICKS
            }
        }
    }

    fn flush(&mut self) {
        self.dirty_groups.retain(|id| {
            let group = &mut self.groups[id as usize];
            group.flush(&mut self.context);
            if group.has_unsynced_changes(&self.context) {
                self.unsynced_groups.insert(id);
            }
            false
        });
        if mem::take(&mut self.needs_transfer_scheduling) {
            self.transfer_scheduler
                .request_chunks(&mut self.context, &mut self.groups);
        }
        self.context.flush();
    }

    /// Evicts first the entries that no reachable replica needs, then any. Each affected shard costs
    /// a transfer, so the shards that are affected already go first, then the largest logs.
    fn enforce_retention_budget(&mut self) {
        let budget = self.context.config.max_retained_bytes;
        let mut total_bytes: usize = self.groups.iter().map(Group::get_retained_bytes).sum();
        if total_bytes <= budget {
            return;
        }
        let mut groups: Vec<&mut Group> = self.groups.iter_mut().collect();
        groups.sort_by_key(|group| {
            Reverse((group.has_evicted_entries(), group.get_retained_bytes()))
        });
        let catch_up_budget = budget.saturating_mul(CATCH_UP_RETENTION_FACTOR);
        for (limit, protects_reachable) in [(budget, true), (catch_up_budget, false)] {
            for group in &mut groups {
                if total_bytes <= limit {
                    break;
                }
                let is_protected =
                    |node| protects_reachable && self.context.peers.is_reachable(node);
                total_bytes -= group.get_retained_bytes();
                group.evict_entries(group.get_replicated_index(is_protected).unwrap_or(u64::MAX));
                total_bytes += group.get_retained_bytes();
            }
        }
    }
}
