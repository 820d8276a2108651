//! The public state machine: dispatches inputs to groups and makes the node-wide decisions.

mod catch_up;
mod coordinator;
mod disk_space;
mod dispatch;
mod version;

use std::mem;
use std::time::Duration;

use bytes::Bytes;

use self::catch_up::TransferScheduler;
use self::disk_space::DiskReports;
use crate::config::{MAX_STALLED_TICKS, SUSPICION_TICKS};
use crate::context::{Context, ForcedRecovery};
use crate::format::checkpoint::{CheckpointWriter, read_checkpoint};
use crate::format::packet::Message;
use crate::format::record::{StoredNode, replay_record};
use crate::group::Group;
use crate::latency::{NodeLatency, SlownessDetector};
use crate::status::{compute_metrics, compute_status, compute_timeline};
use crate::{
    Checkpoint, ChunkRequest, ClusterStatus, Condition, Config, GroupId, KeyRange,
    MAX_PAYLOAD_BYTES, Metrics, NodeId, NotLeader, OpenError, Output, ProposalError, ShardId,
    ShardLoad, TransferRange,
};

/// Replica moves that one leader node drives at once.
const MAX_CONCURRENT_MOVES: usize = 16;
/// How long one `force_recover` call stays in effect.
const FORCED_RECOVERY_TICKS: u64 = 50;
/// How long a shutdown waits for the demotion of a dead voter. It covers one election.
const SHUTDOWN_DEMOTION_TICKS: u64 = 40;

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
    disk_reports: DiskReports,
    /// Ticks since every voter of this node was last recovered.
    recovery_ticks: u64,
    last_membership_read: u64,
    slowness_detector: SlownessDetector,
    /// The last tick before the shutdown, or in which it still had leaderships to hand over.
    handover_tick: u64,
    is_superseded: bool,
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
        let mut stored = StoredNode::new(group_count);
        if let Some(checkpoint) = checkpoint {
            read_checkpoint(&config, &mut stored, &checkpoint)?;
        }
        for record in records {
            replay_record(&mut stored, &record)?;
        }
        let mut context = Context::new(config, start_nonce, stored.incarnations);
        if stored.has_format1_data {
            context.outputs.push_back(Output::CheckpointRequired);
        }
        let groups = (0..)
            .zip(stored.groups)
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
            disk_reports: DiskReports::default(),
            recovery_ticks: 0,
            last_membership_read: 0,
            slowness_detector: SlownessDetector::default(),
            handover_tick: 0,
            is_superseded: false,
            context,
        };
        replication.update_groups(|_, _| {});
        Ok(replication)
    }

    /// Call before each batch of outputs, with a monotonic time. Only latencies depend on it.
    pub fn set_time(&mut self, now: Duration) {
        self.context.time_ms = now.as_millis() as u64;
        self.slowness_detector.record_turn(self.context.time_ms);
        while let Some(id) = self.context.poll_scheduled_flush() {
            self.dirty_groups.insert(id);
        }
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
        context
            .forced_recovery
            .take_if(|forced| context.tick >= forced.end_tick);
        if !context.has_any_condition(Condition::ShuttingDown)
            || self.groups.iter().any(|group| group.can_hand_over(context))
        {
            self.handover_tick = context.tick;
        }
        self.update_conditions();
        self.update_lagging_nodes();

        let context = &mut self.context;
        let moving_groups = self
            .groups
            .iter()
            .filter(|group| group.is_moving_replica(context));
        let mut move_budget = MAX_CONCURRENT_MOVES.saturating_sub(moving_groups.count());
        for (id, group) in (0..).zip(&mut self.groups) {
            group.query_unknown_replicas(context);
            if group.is_member() || group.has_diverged_peers() {
                group.handle_tick(context, &mut move_budget);
                self.dirty_groups.insert(id);
            }
        }
        self.transfer_scheduler.handle_tick(context);
        self.needs_transfer_scheduling = true;
        self.update_members();
        self.balance_disk_space();
        self.balance_load();
        self.enforce_retention_budget();
    }

    /// Call when the control connection to `peer` is closed or refused. The groups that it led
    /// then elect a leader without waiting for the election timeout.
    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.context.peers.mark_disconnected(peer);
        for group in &mut self.groups {
            group.handle_peer_disconnected(peer);
        }
    }

    pub fn list_voters(&self, shard: ShardId) -> Vec<NodeId> {
        self.groups[shard as usize].get_replicas().voters.clone()
    }

    /// Whether `node` has missed heartbeats, so that its groups may soon elect other leaders.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.context.peers.get_silent_ticks(node) >= SUSPICION_TICKS
    }

    /// Whether `node` is unreachable, slow or otherwise unfit to lead, so that clients should avoid it.
    pub fn is_degraded(&self, node: NodeId) -> bool {
        !self.context.peers.can_lead(node)
    }

    pub fn has_condition(&self, condition: Condition) -> bool {
        self.context.has_any_condition(condition)
    }

    /// Sets a condition that only the driver can observe: disk space or the certificate.
    pub fn set_condition(&mut self, condition: Condition, is_present: bool) {
        self.context.peers.set_condition(condition, is_present);
    }

    /// Lists the shards that this node leads, and whose further uploads would use up a disk reserve.
    pub fn list_shards_without_space(&self) -> impl Iterator<Item = ShardId> {
        let context = &self.context;
        let is_low = |&node: &NodeId| {
            context
                .peers
                .has_any_condition(node, Condition::LowDiskSpace)
        };
        let has_low_node = context.membership.members.keys().any(is_low);
        let shards = has_low_node.then_some(0..context.config.shard_count);
        shards.into_iter().flatten().filter(|&shard| {
            let group = &self.groups[shard as usize];
            group.is_serving() && group.lacks_disk_space(context)
        })
    }

    /// Counts the shards with an erasure that this node, or a follower of it, may not have applied.
    pub fn count_unapplied_erasures(&self) -> usize {
        let shards = &self.groups[..self.context.config.shard_count as usize];
        shards
            .iter()
            .filter(|group| group.may_lack_erasures(&self.context))
            .count()
    }

    /// Stops serving `shard` until its damaged `keys` have been copied from a peer.
    pub fn repair_keys(&mut self, shard: ShardId, keys: KeyRange) {
        self.dirty_groups.insert(shard);
        self.groups[shard as usize].repair_keys(&mut self.context, keys);
        self.set_condition(Condition::DamagedData, true);
    }

    /// Call when the journal of `shard` is damaged.
    pub fn discard_journal(&mut self, shard: ShardId) {
        self.groups[shard as usize].clear_journal(&mut self.context);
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

    /// Answers [`Output::ReadChunk`] with a payload and the part of the range after it, or with `None`
    /// if the read has failed.
    pub fn handle_chunk_read(
        &mut self,
        request: ChunkRequest,
        chunk: Option<(Bytes, Option<TransferRange>)>,
    ) {
        self.groups[request.shard as usize].send_chunk(&mut self.context, &request, chunk);
    }

    /// Appends `payload`, of 1 to [`MAX_PAYLOAD_BYTES`] bytes, and returns its log index. It
    /// succeeds from [`Output::LeadershipGained`] until [`Output::LeadershipLost`] is due.
    ///
    /// Later proposals may depend on a refused one, so an invalid length also ends the serving period.
    pub fn propose(&mut self, shard: ShardId, payload: Bytes) -> Result<u64, ProposalError> {
        self.dirty_groups.insert(shard);
        let group = &mut self.groups[shard as usize];
        if !(1..=MAX_PAYLOAD_BYTES).contains(&payload.len()) {
            let error = ProposalError::InvalidLength(payload.len());
            tracing::error!(shard, %error, "refused a proposal");
            group.end_serving_period(&mut self.context);
            return Err(error);
        }
        let index = group.propose(&mut self.context, payload);
        index.ok_or_else(|| {
            NotLeader {
                leader: self.get_leader(shard),
            }
            .into()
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

    /// On the leader of `shard`, this is the term of its proposals.
    pub fn get_last_term(&self, shard: ShardId) -> u64 {
        self.groups[shard as usize].get_last_position().term
    }

    /// No payload that this node has applied or logged for `shard` has a later term. After a restart or a
    /// transfer, the result may exceed the term of the last payload.
    pub fn get_last_write_term(&self, shard: ShardId) -> u64 {
        self.groups[shard as usize].get_last_write_term()
    }

    pub fn get_last_index(&self, shard: ShardId) -> u64 {
        self.groups[shard as usize].get_last_position().index
    }

    pub fn is_replica(&self, shard: ShardId) -> bool {
        self.groups[shard as usize].is_replica()
    }

    /// Sets whether uploads wait for this node. The followers that get their entries learn it, so that
    /// their downloads do not delay the replication.
    pub fn set_backlog(&mut self, has_backlog: bool) {
        self.context.peers.set_backlog(has_backlog);
    }

    /// Whether a leader is replicating a backlog of uploads to this node.
    pub fn is_receiving_backlog(&self) -> bool {
        self.context.peers.is_receiving_backlog()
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
        self.context.transfer_end_tick = None;
        let (id, context) = (self.last_checkpoint_id, &self.context);
        let mut writer = CheckpointWriter::new(&context.config, context.peers.get_incarnations());
        let groups = self.groups.iter_mut();
        let journal_appends = groups
            .filter_map(|group| group.write_checkpoint(context, &mut writer, id))
            .collect();
        Checkpoint {
            id,
            parts: writer.finish(),
            journal_appends,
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

    /// Without spare disk space, the node does not copy the replicas of a lost node.
    pub fn set_spare_disk_space(&mut self, has_spare_space: bool) {
        let had_spare_space = mem::replace(&mut self.context.has_spare_disk_space, has_spare_space);
        self.needs_transfer_scheduling |= has_spare_space && !had_spare_space;
    }

    /// Pauses incoming transfers, so that they never make the store stall live writes.
    pub fn set_transfers_paused(&mut self, is_paused: bool) {
        let was_paused = mem::replace(&mut self.transfer_scheduler.is_paused, is_paused);
        self.needs_transfer_scheduling |= was_paused;
    }

    /// The redirect target for `shard`, also on a node that holds no replica of it.
    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.groups[shard as usize].get_leader(&self.context)
    }

    /// The last index of `shard` that `node` has stored, as far as this node knows as the leader.
    pub fn get_matched_index(&self, shard: ShardId, node: NodeId) -> u64 {
        self.groups[shard as usize].get_matched_index(node)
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
        compute_timeline(&self.context, &self.groups)
    }

    pub fn get_status(&self) -> ClusterStatus {
        compute_status(&self.context, &self.groups)
    }

    pub fn get_metrics(&self) -> Metrics {
        compute_metrics(&self.context, &self.groups)
    }

    /// Lets the replicas on all reachable nodes finish recovery without the unreachable nodes.
    /// If a recovering disk is old or empty, entries held only by an unreachable node are lost.
    ///
    /// Repeat the call with one random `command_id` until every group serves. It forces each
    /// replica at most once.
    pub fn force_recover(&mut self, command_id: u64) {
        self.context
            .peers
            .broadcast(&Message::ForceRecover { command_id }.into());
        self.allow_forced_recovery(command_id);
    }

    /// Hands over all leaderships. Keep the node running until [`Self::is_handover_complete`].
    pub fn begin_shutdown(&mut self) {
        self.set_condition(Condition::ShuttingDown, true);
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

    /// Whether this node leads no group that another node could lead, and its restart will not wait
    /// for a dead voter.
    pub fn is_handover_complete(&self) -> bool {
        let context = &self.context;
        let may_wait = context.tick < self.handover_tick + SHUTDOWN_DEMOTION_TICKS;
        !self.groups.iter().any(|group| {
            group.can_hand_over(context) || (may_wait && group.awaits_demotion(context))
        })
    }

    fn allow_forced_recovery(&mut self, command_id: u64) {
        let end_tick = self.context.tick + FORCED_RECOVERY_TICKS;
        if self
            .context
            .forced_recovery
            .take()
            .is_none_or(|forced| forced.command_id != command_id)
        {
            self.update_groups(Group::refresh_reports);
        }
        self.context.forced_recovery = Some(ForcedRecovery {
            command_id,
            end_tick,
        });
    }

    /// Updates the conditions that this crate observes, and sends the measurements to the peers.
    fn update_conditions(&mut self) {
        let (context, detector) = (&mut self.context, &mut self.slowness_detector);
        let sample = NodeLatency {
            sync_ms: context.take_sync_latency_ms(),
            round_trip_ms: context.peers.get_min_round_trip_ms(),
        };
        let peers = &mut context.peers;
        let causes = detector.handle_tick(context.time_ms, sample, &peers.list_latencies());
        for condition in Condition::SLOW {
            peers.set_condition(condition, causes.contains(condition));
        }
        peers.set_condition(
            Condition::StalledDisk,
            context.stalled_ticks >= MAX_STALLED_TICKS,
        );
        peers.set_condition(
            Condition::DivergedHistory,
            self.groups.iter().any(Group::has_diverged_peers),
        );
        peers.set_condition(
            Condition::DamagedData,
            self.groups.iter().any(Group::is_damaged),
        );
        let is_recovering = self.groups.iter().any(Group::is_recovering_voter);
        self.recovery_ticks = if is_recovering {
            self.recovery_ticks + 1
        } else {
            0
        };
        peers.set_condition(
            Condition::BlockedRecovery,
            self.recovery_ticks >= SUSPICION_TICKS,
        );
        let latency = detector.create_report(sample);
        peers.handle_tick(&context.membership, context.time_ms, latency);
    }

    fn update_groups(&mut self, mut update: impl FnMut(&mut Group, &mut Context)) {
        for (id, group) in (0..).zip(&mut self.groups) {
            update(group, &mut self.context);
            self.dirty_groups.insert(id);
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
}
