//! The leader's side of a group: proposals, ReadIndex and the progress of followers.
//!
//! A Raft leader *serves* once it has applied every entry that it did not propose in the current
//! serving period, and stops when it starts a handover or loses its term. The driver sees only
//! serving periods.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};
use raft::{Progress, ProgressState, StateRole};

use super::Group;
use super::log::MAX_INFLIGHT_APPENDS;
use super::route::Health;
use super::witness::WitnessTimer;
use crate::config::{ANNOUNCEMENT_TICKS, MIN_BACKLOG_ENTRY_BYTES};
use crate::context::Context;
use crate::{NodeId, Output};

/// A probe is repeated until it is answered, so it carries no entries beyond this size.
const MAX_PROBE_BYTES: usize = 1 << 10;

/// Followers serve and validate large entries, so for this long after one they learn of each commit at
/// once. Otherwise that waits for the next append or heartbeat.
const COMMIT_BROADCAST_TICKS: u64 = 5;

/// The reads that share one round of heartbeats.
struct ReadRound {
    id: u64,
    commit_index: u64,
    read_ids: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    is_serving: bool,
    /// This group's share of `Context::unapplied_bytes`.
    unapplied_bytes: usize,
    queued_read_ids: Vec<u64>,
    read_rounds: VecDeque<ReadRound>,
    last_round_id: u64,
    confirmed_round_id: u64,
    /// Followers whose heartbeat response has already triggered a retransmission in this tick.
    probed_followers: Vec<NodeId>,
    /// A replica is caught up when it has this index. It trails the commit index by one to two
    /// announcement intervals, and covers the whole log as of any replica's last restart.
    catch_up_index: u64,
    next_catch_up_index: u64,
    /// The commit index at the previous tick.
    pub recent_commit_index: u64,
    /// When the last large entry stops making the leader broadcast its commits.
    broadcast_end_tick: u64,
    /// The followers whose appends travel on [`crate::Lane::Backlog`].
    pub backlog_followers: Vec<NodeId>,
    pub next_handover_tick: u64,
    pub witness_timer: WitnessTimer,
    /// What the last announcement said; `None` when an announcement is due.
    pub announced_health: Option<Health>,
}

impl Leadership {
    pub fn release_bytes(&mut self, context: &mut Context, byte_count: usize) {
        let byte_count = byte_count.min(self.unapplied_bytes);
        self.unapplied_bytes -= byte_count;
        context.unapplied_bytes -= byte_count;
    }
}

impl Group {
    pub fn is_serving(&self) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.is_serving)
            && self.is_leadership_current()
            && self.raft.lead_transferee.is_none()
    }

    /// Appends `payload` and returns its index, or `None` when the group is not serving.
    pub fn propose(&mut self, context: &mut Context, payload: Bytes) -> Option<u64> {
        let leadership = self.get_serving_leadership()?;
        leadership.unapplied_bytes += payload.len();
        context.unapplied_bytes += payload.len();
        if payload.len() >= MIN_BACKLOG_ENTRY_BYTES {
            leadership.broadcast_end_tick = context.tick + COMMIT_BROADCAST_TICKS;
            self.raft.skip_bcast_commit(false);
        }
        self.append_entry(Entry {
            data: payload,
            ..Entry::default()
        });
        Some(self.raft.raft_log.last_index())
    }

    /// Queues a read, or returns `None` when the group is not serving.
    pub fn request_read(&mut self, read_id: u64) -> Option<()> {
        self.get_serving_leadership()?.queued_read_ids.push(read_id);
        Some(())
    }

    /// On a leader, the least fsynced index among the members that satisfy `filter`.
    pub fn get_replicated_index(&self, filter: impl Fn(NodeId) -> bool) -> Option<u64> {
        self.leadership.as_ref()?;
        let nodes = self.replicas.list_members().filter(|&node| filter(node));
        nodes.map(|node| self.get_matched_index(node)).min()
    }

    /// On a leader, the number of committed entries that its slowest replica lacks.
    pub fn get_lag(&self) -> u64 {
        let index = self.get_replicated_index(|node| self.replicas.contains(node));
        index.map_or(0, |index| {
            self.raft.raft_log.committed.saturating_sub(index)
        })
    }

    pub fn get_matched_index(&self, node: NodeId) -> u64 {
        self.raft
            .prs()
            .get(node)
            .map_or(0, |progress| progress.matched)
    }

    pub(super) fn is_caught_up(&self, context: &Context, node: NodeId) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            let index = leadership.catch_up_index.max(self.replicas.position.index);
            let index = index.min(self.raft.raft_log.last_index());
            self.get_matched_index(node) >= index && context.peers.is_reachable(node)
        })
    }

    pub(super) fn append_entry(&mut self, entry: Entry) {
        assert!(
            self.raft.append_entry(&mut [entry]),
            "max_uncommitted_size is unlimited"
        );
    }

    /// Forgets what `peer` has acknowledged, which Raft never does by itself.
    pub(super) fn reset_progress(&mut self, peer: NodeId) {
        let last_index = self.raft.raft_log.last_index();
        if self.raft.state == StateRole::Leader
            && let Some(progress) = self.raft.mut_prs().get_mut(peer)
        {
            let recent_active = progress.recent_active;
            *progress = Progress {
                recent_active,
                ..Progress::new(last_index + 1, MAX_INFLIGHT_APPENDS)
            };
            if let Some(leadership) = &mut self.leadership {
                leadership.catch_up_index = last_index;
            }
            self.limit_inflight_appends();
        }
    }

    /// Empties the large appends, from `first_message` on, to followers whose log is being probed.
    pub(super) fn shrink_probes(&mut self, first_message: usize) {
        for index in first_message..self.raft.msgs.len() {
            let message = &self.raft.msgs[index];
            let is_probing = |progress: &Progress| progress.state == ProgressState::Probe;
            if message.msg_type == MessageType::MsgAppend
                && self.raft.prs().get(message.to).is_some_and(is_probing)
                && message
                    .entries
                    .iter()
                    .map(|entry| entry.data.len())
                    .sum::<usize>()
                    > MAX_PROBE_BYTES
            {
                self.raft.msgs[index].entries = Default::default();
            }
        }
    }

    pub(super) fn handle_append_response(&mut self, message: RaftMessage) {
        // The library ends a probe only if it has advanced `matched`, which an empty one may not.
        if self.raft.state == StateRole::Leader
            && let Some(progress) = self.raft.mut_prs().get_mut(message.from)
            && progress.state == ProgressState::Probe
            && !message.reject
            && message.index > 0
            && message.index == progress.matched
        {
            progress.become_replicate();
        }
        self.step(message);
    }

    /// The library retransmits on every heartbeat response. ReadIndex makes those frequent, so
    /// this allows one retransmission for each follower and tick.
    pub(super) fn handle_heartbeat_response(&mut self, message: RaftMessage) {
        let (peer, message_count) = (message.from, self.raft.msgs.len());
        let is_probing = self
            .raft
            .prs()
            .get(peer)
            .is_some_and(|progress| progress.paused);
        self.step(message);
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let Some(sent) = self.raft.msgs.get(message_count) else {
            return;
        };
        if sent.msg_type == MessageType::MsgAppend && (is_probing || sent.entries.is_empty()) {
            if leadership.probed_followers.contains(&peer) {
                self.raft.msgs.remove(message_count);
            } else {
                leadership.probed_followers.push(peer);
            }
        }
    }

    pub(super) fn tick_leader(&mut self, context: &Context) {
        self.tick_witnesses(context);
        let health = self.compute_health(context);
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let commit_index = self.raft.raft_log.committed;
        leadership.recent_commit_index = commit_index;
        (self.raft).skip_bcast_commit(context.tick >= leadership.broadcast_end_tick);
        leadership.probed_followers.clear();
        // Groups are staggered, so that no tick does the periodic work of all of them.
        let is_periodic = (context.tick + u64::from(self.id)).is_multiple_of(ANNOUNCEMENT_TICKS);
        if is_periodic || leadership.announced_health != Some(health) {
            leadership.announced_health = None;
        }
        if !is_periodic {
            return;
        }
        let index = mem::replace(&mut leadership.next_catch_up_index, commit_index);
        leadership.catch_up_index = leadership.catch_up_index.max(index);
        // Repeats each transfer offer, which may have been lost.
        for (_, progress) in self.raft.mut_prs().iter_mut() {
            if progress.state == ProgressState::Snapshot {
                progress.snapshot_failure();
                progress.become_probe();
            }
        }
    }

    /// Drops the pending reads and tells the driver. A leader starts a new period once it has
    /// applied its whole log.
    pub fn end_serving_period(&mut self, context: &mut Context) {
        if let Some(leadership) = &mut self.leadership
            && mem::take(&mut leadership.is_serving)
        {
            leadership.queued_read_ids.clear();
            leadership.read_rounds.clear();
            leadership.release_bytes(context, usize::MAX);
            context.emit_for_shard(self.id, Output::LeadershipLost { shard: self.id });
        }
    }

    /// Ends the serving period if it is over, and makes `leadership` follow the Raft role.
    pub(super) fn update_leadership(&mut self, context: &mut Context) {
        if !self.is_serving() {
            self.end_serving_period(context);
        }
        if self.raft.state != StateRole::Leader {
            self.leadership = None;
            self.raft.read_states.clear();
        } else if !self.is_leadership_current() {
            tracing::debug!(group = self.id, position = ?self.get_last_position(), "became the leader");
            self.election_timer.handle_leader_contact();
            self.leadership = Some(Leadership {
                term: self.raft.term,
                catch_up_index: self.raft.raft_log.last_index(),
                ..Leadership::default()
            });
        }
    }

    pub(super) fn flush_leader(&mut self, context: &mut Context) {
        let log = &self.raft.raft_log;
        let is_starting = self
            .leadership
            .as_ref()
            .is_some_and(|leadership| !leadership.is_serving);
        // Replica sets publish a forced recovery to every node, before its first write or read.
        if is_starting
            && log.applied == log.last_index()
            && (self.replicas.history != self.get_history() || self.forced_voters.is_some())
        {
            let replicas = self.create_forced_set();
            self.propose_replicas(
                context,
                replicas.unwrap_or_else(|| (*self.replicas).clone()),
            );
        }
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let last_index = self.raft.raft_log.last_index();
        if !leadership.is_serving
            && self.raft.lead_transferee.is_none()
            && self.raft.raft_log.applied == last_index
        {
            leadership.is_serving = true;
            leadership.announced_health = None;
            context.metrics.leader_change_count += 1;
            context.emit_for_shard(self.id, Output::LeadershipGained { shard: self.id });
        }
        if leadership.announced_health.is_none() {
            self.announce(context);
        }
        for node in self
            .replicas
            .list_nodes()
            .filter(|&node| node != context.config.node_id)
        {
            while self.raft.prs().get(node).is_some_and(|progress| {
                progress.next_idx <= last_index && progress.matched > 0 && !progress.is_paused()
            }) {
                let message_count = self.raft.msgs.len();
                self.raft.send_append(node);
                if self.raft.msgs.len() == message_count {
                    break;
                }
            }
        }
        self.request_witness_acknowledgements(context);
        self.start_read_round();
        self.confirm_reads(context);
    }

    fn start_read_round(&mut self) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if leadership.queued_read_ids.is_empty() {
            return;
        }
        leadership.last_round_id += 1;
        let id = leadership.last_round_id;
        let read_ids = mem::take(&mut leadership.queued_read_ids);
        let commit_index = self.raft.raft_log.committed;
        leadership.read_rounds.push_back(ReadRound {
            id,
            commit_index,
            read_ids,
        });
        let entry = Entry {
            data: Bytes::copy_from_slice(&id.to_le_bytes()),
            ..Entry::default()
        };
        self.step(RaftMessage {
            msg_type: MessageType::MsgReadIndex,
            entries: vec![entry].into(),
            ..RaftMessage::default()
        });
    }

    fn confirm_reads(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        for state in self.raft.read_states.drain(..) {
            let id = state
                .request_ctx
                .try_into()
                .expect("the read context is a round ID");
            leadership.confirmed_round_id = u64::from_le_bytes(id);
        }
        let (confirmed_id, applied_index) =
            (leadership.confirmed_round_id, self.raft.raft_log.applied);
        let is_ready =
            |round: &mut ReadRound| round.id <= confirmed_id && round.commit_index <= applied_index;
        while let Some(round) = leadership.read_rounds.pop_front_if(is_ready) {
            for read_id in round.read_ids {
                if self.id == context.config.shard_count {
                    context.confirmed_membership_read = read_id;
                }
                context.emit_for_shard(
                    self.id,
                    Output::ReadConfirmed {
                        shard: self.id,
                        read_id,
                    },
                );
            }
        }
    }

    fn is_leadership_current(&self) -> bool {
        self.raft.state == StateRole::Leader
            && self
                .leadership
                .as_ref()
                .is_some_and(|leadership| leadership.term == self.raft.term)
    }

    fn get_serving_leadership(&mut self) -> Option<&mut Leadership> {
        if self.is_serving() {
            self.leadership.as_mut()
        } else {
            None
        }
    }
}
