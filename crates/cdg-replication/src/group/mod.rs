//! One Raft group on one node, built on the `raft` library.
//!
//! Every node has a [`Group`] for every group. Where it holds no replica, the log is empty and only
//! the term and the newest replica set remain: the forwarding record that sends a recovering
//! replica with an old disk to the current voters.
//!
//! Inputs only modify the Raft instance. [`Group::flush`] then turns all accumulated changes into
//! log records, messages and outputs.

mod balance;
mod election;
mod leader;
mod log;
mod persistence;
mod recovery;
mod route;
mod transfer;

use std::sync::Arc;

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeType, ConfChangeV2, HardState, Message as RaftMessage, MessageType,
};
use raft::{INVALID_ID, Raft, StateRole};

use self::election::ElectionTimer;
use self::leader::Leadership;
pub(crate) use self::log::ReplicaLog;
use self::persistence::Persistence;
use self::recovery::Recovery;
use self::route::Route;
use self::transfer::Transfer;
pub(crate) use self::transfer::{TransferProgress, TransferScheduler};
use crate::context::Context;
use crate::format::record::{Change, StoredGroup};
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{GroupId, NodeId, Output, ShardLoad};

pub(crate) struct Group {
    id: GroupId,
    raft: Raft<ReplicaLog>,
    /// The newest committed replica set. It is also the configuration of `raft`.
    replicas: Arc<ReplicaSet>,
    persistence: Persistence,
    recovery: Recovery,
    election_timer: ElectionTimer,
    /// Follows `raft.state` at each flush.
    leadership: Option<Leadership>,
    /// The incoming shard transfer.
    transfer: Option<Transfer>,
    /// After a transfer, the applied state matches no single index until it reaches this one.
    consistent_index: u64,
    /// The last announcement from another node.
    route: Option<Route>,
    /// Number of times that the applied state was erased since the node opened.
    discard_count: u64,
    /// From the driver on the leader, and from announcements elsewhere.
    pub load: ShardLoad,
}

impl Group {
    pub fn open(context: &mut Context, id: GroupId, stored: StoredGroup) -> Self {
        if stored.is_discarded {
            context.emit_for_shard(id, Output::ClearShard { shard: id });
        }
        if let Some(membership) = &stored.replicas.membership {
            context.set_membership(membership);
        }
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
            replicas: Arc::new(stored.replicas),
            recovery: Recovery::default(),
            election_timer: ElectionTimer::default(),
            leadership: None,
            transfer: stored.transfer.map(Transfer::new),
            consistent_index: stored.consistent_index,
            route: None,
            discard_count: 0,
            load: ShardLoad::default(),
        };
        group.update_role(context);
        group
    }

    pub fn get_replicas(&self) -> &ReplicaSet {
        &self.replicas
    }

    pub fn is_replica(&self) -> bool {
        self.replicas.contains(self.raft.id)
    }

    /// `move_budget` is the number of replica moves that this node may still start.
    pub fn handle_tick(&mut self, context: &mut Context, move_budget: &mut usize) {
        self.tick_recovery(context);
        self.resign_without_quorum(context);
        if self.raft.state == StateRole::Leader {
            self.raft.tick();
            self.balance_replicas(context, move_budget);
            self.tick_leader(context);
        } else {
            self.tick_election(context);
        }
    }

    pub fn handle_raft_message(&mut self, context: &mut Context, mut message: RaftMessage) {
        if !self.admit_message(context, &message) {
            return;
        }
        let is_from_leader = message.term >= self.raft.term
            && matches!(
                message.msg_type,
                MessageType::MsgAppend | MessageType::MsgHeartbeat
            );
        if is_from_leader && message.msg_type == MessageType::MsgAppend {
            self.discard_if_diverged(context, message.term, LogPosition::from(&message));
        }
        let last_index = self.raft.raft_log.last_index();
        let previous_vote = (self.raft.term, self.raft.vote);
        match message.msg_type {
            MessageType::MsgAppend if must_refuse_append(context, &message) => {}
            // The leader counts entries that this replica has discarded. The library would panic.
            MessageType::MsgHeartbeat if message.commit > last_index => {
                if self.transfer.is_none() {
                    self.send_query(context, message.from);
                }
                message.commit = 0;
                self.step(message);
            }
            MessageType::MsgHeartbeatResponse => self.handle_heartbeat_response(message),
            MessageType::MsgRequestPreVote => self.handle_pre_vote_request(context, message),
            // No correct peer sends these two, and the library does not check them.
            MessageType::MsgAppendResponse
                if message.term == self.raft.term && message.index > last_index => {}
            MessageType::MsgRequestVoteResponse if self.raft.raft_log.persisted < last_index => {}
            _ => self.step(message),
        }
        if is_from_leader {
            self.election_timer.handle_leader_contact();
        } else if (self.raft.term, self.raft.vote) != previous_vote {
            self.election_timer.handle_vote();
        }
    }

    /// Handles the first packet from a new process of `peer`, whose disk may be old.
    pub fn handle_peer_restarted(&mut self, context: &mut Context, peer: NodeId) {
        self.raft.msgs.retain(|message| message.to != peer);
        self.handle_peer_disconnected(peer);
        self.reset_progress(peer);
        self.query_restarted_peer(context, peer);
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
    }

    /// Switches to the committed set `replicas`, unless the current set is at least as new.
    fn adopt_replicas(&mut self, context: &mut Context, replicas: &Arc<ReplicaSet>) {
        if replicas.position <= self.replicas.position {
            return;
        }
        let remains_leader = self.raft.state == StateRole::Leader
            && replicas.voters.contains(&self.raft.id)
            && self.get_last_position() >= replicas.position;
        if self.raft.state != StateRole::Follower && !remains_leader {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        // The library changes one voter at a time and refuses an empty set, so additions go first.
        let voters = replicas
            .voters
            .iter()
            .map(|&node| (ConfChangeType::AddNode, node));
        let learners = replicas
            .learners
            .iter()
            .map(|&node| (ConfChangeType::AddLearnerNode, node));
        let removed = self
            .replicas
            .list_nodes()
            .filter(|&node| !replicas.contains(node));
        let removals = removed.map(|node| (ConfChangeType::RemoveNode, node));
        for (change_type, node_id) in voters.chain(learners).chain(removals) {
            let single = ConfChangeSingle {
                change_type,
                node_id,
                ..ConfChangeSingle::default()
            };
            let change = ConfChangeV2 {
                changes: vec![single].into(),
                ..ConfChangeV2::default()
            };
            self.raft
                .apply_conf_change(&change)
                .expect("a single change that keeps a voter is valid");
        }
        let ReplicaSet {
            position,
            voters,
            learners,
            ..
        } = &**replicas;
        tracing::debug!(
            group = self.id,
            ?position,
            ?voters,
            ?learners,
            "adopted a replica set"
        );
        self.replicas = replicas.clone();
        self.record_change(context, Change::Replicas(replicas));
        if let Some(membership) = &replicas.membership {
            context.set_membership(membership);
        }
        self.request_announcement();
        self.update_role(context);
    }

    /// Starts or restarts recovery as a replica, or erases the state of a removed replica.
    fn update_role(&mut self, context: &mut Context) {
        if !self.is_replica() {
            self.recovery = Recovery::default();
            self.discard_state(context);
            self.raft.leader_id = INVALID_ID;
        } else if self.get_floor().is_none() || self.recovery.is_querying() {
            self.start_recovery(context);
        }
    }

    fn step(&mut self, message: RaftMessage) {
        self.raft
            .step(message)
            .expect("only proposals fail, and they bypass step");
    }

    fn get_position(&self, index: u64) -> LogPosition {
        let term = self
            .raft
            .raft_log
            .term(index)
            .expect("index is within the log");
        LogPosition { term, index }
    }

    fn get_last_position(&self) -> LogPosition {
        self.get_position(self.raft.raft_log.last_index())
    }
}

/// Bounds memory when the disk is full or slow. The leader sends the entries again later.
fn must_refuse_append(context: &Context, message: &RaftMessage) -> bool {
    let is_log_stalled = context.get_unsynced_bytes() / 2 > context.config.max_pending_bytes;
    (context.is_store_stalled || is_log_stalled)
        && message.entries.iter().any(|entry| !entry.data.is_empty())
}
