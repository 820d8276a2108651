//! One Raft group on one node, built on the `raft` library.
//!
//! Every node has a [`Group`] for every group. Where it holds no replica, the log is empty and only
//! the term and the newest replica set remain: the forwarding record that sends a recovering
//! replica with an old disk to the current voters.
//!
//! Inputs only modify the Raft instance. [`Group::flush`] then turns all accumulated changes into
//! log records, messages and outputs.

mod balance;
mod configuration;
mod divergence;
mod election;
mod erasure;
mod forced_quorum;
mod journal;
mod lanes;
mod leader;
mod log;
mod persistence;
mod recovery;
mod route;
mod transfer;
mod transfer_source;
mod witness;
mod witness_choice;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raft::eraftpb::{HardState, Message as RaftMessage, MessageType};
use raft::{INVALID_ID, Raft, StateRole};

use self::election::ElectionTimer;
use self::journal::Journal;
use self::leader::Leadership;
pub(crate) use self::log::ReplicaLog;
use self::persistence::Persistence;
use self::recovery::Recovery;
use self::route::Route;
use self::transfer::Transfer;
use crate::context::Context;
use crate::format::Roles;
pub(crate) use crate::format::group_base::JournalRange;
pub(crate) use crate::format::group_base::{ConsistencyBound, TransferProgress, TransferTarget};
use crate::format::packet::{Envelope, Message};
use crate::format::record::StoredGroup;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Condition, GroupId, NodeId, Output, ShardLoad};

/// An unsynced entry is in memory up to four times: in the group's log, its log record, a
/// checkpoint and that checkpoint's manifest.
const MAX_FOLLOWER_UNSYNCED_BYTES: usize = 48 << 20;

pub(crate) struct Group {
    id: GroupId,
    raft: Raft<ReplicaLog>,
    /// The newest committed replica set.
    replicas: Arc<ReplicaSet>,
    /// The position of the set with which `raft` is configured; zero if it must be configured again.
    quorum_position: LogPosition,
    /// Replaces the voters and witnesses of `replicas`, until a forced recovery has committed it.
    forced_voters: Option<Vec<NodeId>>,
    /// A learner whose log proposes it and this node as the voters, and the position of its committed set.
    proposed_voter: Option<(NodeId, LogPosition)>,
    persistence: Persistence,
    recovery: Recovery,
    /// The peers whose last message had a divergent history.
    diverged_peers: BTreeSet<NodeId>,
    election_timer: ElectionTimer,
    /// Follows `raft.state` at each flush.
    leadership: Option<Leadership>,
    /// The incoming shard transfer.
    transfer: Option<Transfer>,
    consistency: ConsistencyBound,
    journal: Journal,
    /// For each peer, the request whose chunk the driver is reading.
    chunk_reads: BTreeMap<NodeId, u64>,
    /// The last announcement from another node.
    route: Option<Route>,
    /// Increases whenever a part of the applied state or of the journal is lost.
    state_version: u64,
    /// From the driver on the leader, and from announcements elsewhere.
    pub load: ShardLoad,
}

impl Group {
    pub fn open(context: &mut Context, id: GroupId, stored: StoredGroup) -> Self {
        if stored.is_discarded {
            context.emit_for_shard(id, Output::ClearShard { shard: id });
        }
        context.update_membership(&stored.replicas);
        let hard_state = HardState {
            term: stored.term,
            vote: stored.vote,
            commit: stored.commit_index,
            ..HardState::default()
        };
        let mut group = Self {
            id,
            persistence: Persistence::new(&hard_state, stored.log.get_last_position()),
            raft: stored
                .log
                .into_raft(context.config.node_id, hard_state, &stored.replicas),
            quorum_position: LogPosition::default(),
            forced_voters: None,
            proposed_voter: None,
            replicas: Arc::new(stored.replicas),
            recovery: Recovery::new(context.resume.get_floor(id)),
            diverged_peers: BTreeSet::new(),
            election_timer: ElectionTimer::default(),
            leadership: None,
            transfer: stored.transfer.map(Transfer::new),
            consistency: stored.consistency,
            journal: Journal::new(stored.journal),
            chunk_reads: BTreeMap::new(),
            route: None,
            state_version: 0,
            load: ShardLoad::default(),
        };
        if stored.is_discarded {
            group.clear_journal(context);
        }
        group.restore_epoch(context);
        group.update_quorum();
        group.update_role(context);
        group
    }

    pub fn get_replicas(&self) -> &ReplicaSet {
        &self.replicas
    }

    pub fn is_replica(&self) -> bool {
        self.replicas.contains(self.raft.id)
    }

    /// Whether this node is a replica or a witness.
    pub fn is_member(&self) -> bool {
        self.replicas.has_member(self.raft.id)
    }

    /// `move_budget` is the number of replica moves that this node may still start.
    pub fn handle_tick(&mut self, context: &mut Context, move_budget: &mut usize) {
        self.tick_recovery(context);
        if !self.is_member() {
            return;
        }
        self.tick_transfer(context);
        self.resign_without_quorum(context);
        if self.raft.state == StateRole::Leader {
            self.raft.tick();
            self.balance_replicas(context, move_budget);
            self.tick_leader(context);
            self.journal_refused_entries(context);
        } else {
            self.tick_election(context);
        }
    }

    pub fn handle_raft_message(
        &mut self,
        context: &mut Context,
        mut message: RaftMessage,
        roles: Roles,
    ) {
        if !self.admit_message(context, &message, roles) {
            return;
        }
        let is_from_leader = message.term >= self.raft.term
            && matches!(
                message.msg_type,
                MessageType::MsgAppend | MessageType::MsgHeartbeat
            );
        let is_uncounted = !roles.is_from_voter && self.requires_synced_promotion(message.from);
        let (last_index, was_leader) = (
            self.raft.raft_log.last_index(),
            self.raft.state == StateRole::Leader,
        );
        let previous_vote = (self.raft.term, self.raft.vote);
        match message.msg_type {
            MessageType::MsgAppend if is_from_leader => self.handle_append(context, message),
            // The leader counts entries that this replica has discarded. The library would panic.
            MessageType::MsgHeartbeat if message.commit > last_index => {
                if self.get_transfer_target().is_none() {
                    self.send_query(context, message.from);
                }
                message.commit = 0;
                self.step(message);
            }
            MessageType::MsgHeartbeatResponse => {
                if is_uncounted {
                    message.context.clear();
                }
                self.handle_heartbeat_response(message);
            }
            MessageType::MsgRequestPreVote => self.handle_pre_vote_request(context, message),
            MessageType::MsgAppendResponse if message.term == self.raft.term => {
                // No correct peer exceeds `last_index`, and the library does not check that.
                if message.index <= last_index && (message.reject || !is_uncounted) {
                    self.handle_append_response(message);
                }
            }
            // No correct peer sends this, and the library does not check it.
            MessageType::MsgRequestVoteResponse if self.raft.raft_log.persisted < last_index => {}
            _ => self.step(message),
        }
        if !was_leader && self.raft.state == StateRole::Leader {
            self.abandon_transfer_target();
            self.add_recovery_id(context);
        }
        if is_from_leader {
            self.election_timer.handle_leader_contact();
        } else if (self.raft.term, self.raft.vote) != previous_vote {
            self.election_timer.handle_vote();
        }
    }

    /// Forgets what earlier processes of `peer` have said. The new one's disk may be old.
    pub fn handle_peer_restarted(&mut self, peer: NodeId) {
        self.raft.msgs.retain(|message| message.to != peer);
        self.handle_peer_disconnected(peer);
        self.reset_progress(peer);
        self.discard_votes(peer);
        self.recovery.remove_report(peer);
        self.chunk_reads.remove(&peer);
    }

    pub fn handle_new_session(&mut self, context: &mut Context, peer: NodeId) {
        self.query_new_peer(context, peer);
        self.request_announcement();
    }

    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.invalidate_route(peer);
        if self.raft.state == StateRole::Follower && self.raft.leader_id == peer {
            self.raft.leader_id = INVALID_ID;
            self.election_timer.expire();
        }
    }

    /// Turns the changes since the last flush into log records, messages and outputs.
    pub fn flush(&mut self, context: &mut Context) {
        self.record_changes(context);
        loop {
            let commit_index = self.raft.raft_log.committed;
            let Some(replicas) = self.raft.mut_store().take_committed_set(commit_index) else {
                break;
            };
            self.adopt_replicas(context, &Arc::new(replicas));
        }
        // Leadership ends before entries of another leader are applied, and starts after them.
        self.update_leadership(context);
        self.apply_entries(context);
        self.flush_leader(context);
        self.send_messages(context);
        self.publish_floor(context);
    }

    pub fn send_message(&self, context: &mut Context, peer: NodeId, message: Message) {
        context.peers.send(peer, &self.create_envelope(message));
    }

    /// Whether too few voters have disk space for a majority without a reserve being used.
    pub fn lacks_disk_space(&self, context: &Context) -> bool {
        let (peers, voters) = (&context.peers, &self.replicas.voters);
        let is_low = |node: &NodeId| peers.has_any_condition(*node, Condition::LowDiskSpace);
        let usable = voters
            .iter()
            .filter(|node| peers.is_reachable(**node) && !is_low(node));
        voters.iter().any(is_low) && usable.count() < raft::majority(voters.len())
    }

    /// A replica with a full disk takes no data while the others can commit without it. It needs
    /// the remaining space for erasures.
    fn must_preserve_disk_space(&self, context: &Context, replica: NodeId) -> bool {
        let (peers, voters) = (&context.peers, &self.replicas.voters);
        let is_full = |node| peers.has_any_condition(node, Condition::FullDisk);
        let usable = voters
            .iter()
            .filter(|&&node| peers.is_reachable(node) && !is_full(node));
        is_full(replica) && usable.count() >= raft::majority(voters.len())
    }

    fn create_envelope(&self, message: Message) -> Envelope {
        Envelope {
            group: self.id,
            history: self.get_history(),
            message,
        }
    }

    fn handle_append(&mut self, context: &mut Context, message: RaftMessage) {
        self.discard_lost_entries(context, message.term, LogPosition::from(&message));
        // This bounds memory when the disk is full or slow. The leader sends the entries again.
        let unsynced_bytes = context.get_unsynced_bytes();
        let is_log_stalled = unsynced_bytes > MAX_FOLLOWER_UNSYNCED_BYTES
            || unsynced_bytes / 2 > context.config.max_pending_bytes;
        let refuses_data = context.is_store_stalled
            || is_log_stalled
            || self.must_preserve_disk_space(context, self.raft.id);
        let mut entries = message.entries.iter();
        if self.is_replacing_log() || (refuses_data && entries.any(|entry| !entry.data.is_empty()))
        {
            return;
        }
        let log = &self.raft.raft_log;
        if message.index < log.committed || log.match_term(message.index, message.log_term) {
            self.abandon_transfer_target();
        }
        let has_control_entry = message
            .entries
            .iter()
            .any(|entry| !entry.context.is_empty());
        self.save_overwritten_entries(context, &message);
        self.step(message);
        if has_control_entry {
            // The next message must be compared with the new history.
            self.record_changes(context);
        }
    }

    fn step(&mut self, message: RaftMessage) {
        let message_count = self.raft.msgs.len();
        self.raft
            .step(message)
            .expect("only proposals fail, and they bypass step");
        self.shrink_probes(message_count);
    }

    fn get_position(&self, index: u64) -> LogPosition {
        let term = self
            .raft
            .raft_log
            .term(index)
            .expect("index is within the log");
        LogPosition { term, index }
    }

    pub fn get_last_write_term(&self) -> u64 {
        let log = &self.raft.raft_log;
        let last_write = (log.unstable_entries().iter()).rfind(|entry| !entry.data.is_empty());
        last_write.map_or_else(|| log.store.get_last_write_term(), |entry| entry.term)
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_position(self.raft.raft_log.last_index())
    }
}
