//! When a replica campaigns.
//!
//! This replaces the library's randomized timer, which is not deterministic and has one timeout for
//! all cases. Only a silent leader costs the full election timeout. When there is known to be no
//! leader, after a start or a closed connection, replicas campaign within a few ticks, in placement
//! order. Pre-vote makes a mistaken campaign harmless.

use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{INVALID_ID, StateRole};

use super::Group;
use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::context::Context;
use crate::limits::REPLICATION_FACTOR;
use crate::replica_set::{LogPosition, has_quorum};
use crate::{Condition, NodeId};

/// Time for an election, which takes two fsyncs, before the next one starts.
const VOTE_TICKS: u64 = 6;
const MAX_VOTE_TICKS: u64 = 8 * VOTE_TICKS;

#[derive(Default)]
pub(super) struct ElectionTimer {
    elapsed_ticks: u64,
    timeout_ticks: u64,
    /// Terms or votes since the last contact with a leader.
    vote_count: u64,
}

impl ElectionTimer {
    pub fn handle_leader_contact(&mut self) {
        self.vote_count = 0;
        self.restart(ELECTION_TICKS);
    }

    /// Backs off after each failed election, so that one eventually outlasts slow disks.
    pub fn handle_vote(&mut self) {
        self.vote_count += 1;
        self.restart((VOTE_TICKS * self.vote_count).min(MAX_VOTE_TICKS));
    }

    pub fn expire(&mut self) {
        self.restart(0);
    }

    fn restart(&mut self, timeout_ticks: u64) {
        (self.elapsed_ticks, self.timeout_ticks) = (0, timeout_ticks);
    }
}

impl Group {
    /// After recovery, the preferred leader campaigns at once and the others wait for it.
    pub(super) fn start_election_timer(&mut self, context: &Context) {
        self.election_timer.restart(HEARTBEAT_TICKS);
        if self.get_rank(context, self.raft.id) == 0 {
            self.campaign(context);
        }
    }

    pub(super) fn tick_election(&mut self, context: &Context) {
        // The library refuses votes until this counter reaches the election timeout.
        self.raft.election_elapsed += 1;
        if self.raft.leader_id == INVALID_ID && self.has_unsynced_changes(context) {
            return;
        }
        self.election_timer.elapsed_ticks += 1;
        let ElectionTimer {
            elapsed_ticks,
            timeout_ticks,
            ..
        } = self.election_timer;
        // A slow leader may need seconds to finish its own handover.
        let timeout_ticks = match context
            .peers
            .has_any_condition(self.raft.leader_id, Condition::SLOW)
        {
            true => timeout_ticks.min(HEARTBEAT_TICKS + 1),
            false => timeout_ticks,
        };
        // A degraded node leads only if no other replica does.
        let delay_ticks = if context.peers.can_lead(self.raft.id) {
            0
        } else {
            ELECTION_TICKS
        };
        if elapsed_ticks >= timeout_ticks + delay_ticks + self.get_rank(context, self.raft.id) {
            self.raft.leader_id = INVALID_ID;
            self.abandon_forced_voters(context);
            // A replica that cannot receive votes would only make the others abandon their rounds.
            if self.receives_from_quorum(context) {
                self.campaign(context);
            }
        }
    }

    /// The library's own quorum check takes up to two election timeouts, during which a leader that
    /// can only send keeps its followers from campaigning.
    pub(super) fn resign_without_quorum(&mut self, context: &Context) {
        if self.raft.state == StateRole::Leader && !self.receives_from_quorum(context) {
            self.raft.become_follower(self.raft.term, INVALID_ID);
            // The pre-vote request tells the followers.
            self.campaign(context);
        }
    }

    pub(super) fn can_campaign(&self, context: &Context) -> bool {
        let log = &self.raft.raft_log;
        // A sole voter wins at once, and the library asserts that a new leader's log is fsynced.
        let would_lead_unsynced =
            self.replicas.voters.len() == 1 && log.persisted < log.last_index();
        !context.has_any_condition(Condition::ShuttingDown)
            && !self.is_damaged()
            && !self.is_replacing_log()
            && self.may_lead(self.raft.id)
            && log.persisted > 0
            && !would_lead_unsynced
            && self.has_reached_floor()
    }

    /// Two replicas that pre-vote at once would both succeed and then split the vote, so the one
    /// with the shorter log or the later rank abandons its round.
    pub(super) fn handle_pre_vote_request(&mut self, context: &Context, message: RaftMessage) {
        if message.from == self.raft.leader_id && message.term > self.raft.term {
            // Only a leader that has resigned campaigns.
            self.handle_peer_disconnected(message.from);
        }
        if self.raft.state == StateRole::PreCandidate && message.term > self.raft.term {
            let position = LogPosition::from(&message);
            let get_order = |node| (self.get_rank(context, node), node);
            if (position, get_order(self.raft.id))
                > (self.get_last_position(), get_order(message.from))
            {
                self.raft.become_follower(self.raft.term, INVALID_ID);
            }
        }
        self.step(message);
    }

    fn campaign(&mut self, context: &Context) {
        self.election_timer.restart(1);
        let log = &self.raft.raft_log;
        if self.can_campaign(context) && log.persisted == log.last_index() {
            self.step(RaftMessage {
                msg_type: MessageType::MsgHup,
                ..RaftMessage::default()
            });
        }
    }

    /// Forgets the votes and read acknowledgements of an earlier process of `peer`. Its successor may
    /// recover without a report of this node, and vote again.
    pub(super) fn discard_votes(&mut self, peer: NodeId) {
        if self.raft.state == StateRole::Candidate && !self.replicas.witnesses.is_empty() {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        for read in self.raft.read_only.pending_read_index.values_mut() {
            read.acks.remove(&peer);
        }
    }

    fn receives_from_quorum(&self, context: &Context) -> bool {
        has_quorum(self.get_voters(), self.get_witnesses(), |node| {
            context.peers.get_silent_ticks(node) < ELECTION_TICKS
        })
    }

    fn get_rank(&self, context: &Context, node: NodeId) -> u64 {
        let target = context.membership.get_target(self.id);
        target
            .iter()
            .position(|&other| other == node)
            .unwrap_or(REPLICATION_FACTOR) as u64
    }
}
