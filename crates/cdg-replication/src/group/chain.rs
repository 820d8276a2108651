//! Chain replication of a backlog: the leader sends each large entry once, and one follower passes it on.
//!
//! A storm is limited by its host's link, which receives one copy and would send two. In a chain, the
//! leader still creates every append for the *tail*, but sends it to the *middle* follower, without the
//! payload that the middle already has. The middle restores the packet and forwards it. To Raft that is
//! only a longer network path, on which loss and reordering are safe.
//!
//! All of the group's appends for the tail take that path, so that they stay in order. Heartbeats and
//! responses stay direct. See `journal/storm-acknowledgements.md`.

use bytes::Bytes;
use cdg_wire::Version;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{GetEntriesContext, Progress, ProgressState};

use super::Group;
use crate::context::Context;
use crate::format::Roles;
use crate::format::packet::{ChainedAppend, Message};
use crate::replica_set::LogPosition;
use crate::{Lane, NodeId, Output};

/// After a chain has failed, the leader sends both copies for this long.
const RETRY_DELAY_TICKS: u64 = 100;
/// Followers whose round trips differ by less than this are equally near.
const ROUND_TRIP_STEP_MS: u64 = 10;

pub(super) struct Chain {
    middle: NodeId,
    tail: NodeId,
    /// At the previous two ticks, the older first.
    samples: [ChainSample; 2],
}

#[derive(Clone, Copy, Default)]
struct ChainSample {
    last_index: u64,
    tail_index: u64,
}

impl Group {
    /// Returns the progress of `node` if it takes a stream of appends.
    fn get_replicating_progress(&self, context: &Context, node: NodeId) -> Option<&Progress> {
        let progress = self.raft.prs().get(node)?;
        let is_usable = progress.state == ProgressState::Replicate
            && self.replicas.voters.contains(&node)
            && context.peers.can_lead(node);
        is_usable.then_some(progress)
    }

    /// Starts a chain for an entry of `payload_bytes`, if it belongs to a backlog and two followers are fit.
    pub(super) fn start_chain(&mut self, context: &Context, payload_bytes: usize) {
        let is_due = payload_bytes >= context.config.min_chained_entry_bytes
            && context.peers.has_backlog()
            && context.get_version() >= Version::V4
            && (self.leadership.as_ref()).is_some_and(|leadership| {
                leadership.chain.is_none() && leadership.next_chain_tick <= context.tick
            });
        if !is_due {
            return;
        }
        let (leader, peers) = (self.raft.id, &context.peers);
        let mut followers = self.replicas.voters.clone();
        followers.retain(|&node| {
            node != leader && self.get_replicating_progress(context, node).is_some()
        });
        // Commits need only the nearest one. Between equals, different leaders choose different nodes.
        followers.sort_by_key(|&node| {
            let round_trip_ms = peers.get_round_trip_ms(node).unwrap_or(0);
            (
                round_trip_ms / ROUND_TRIP_STEP_MS,
                node.wrapping_sub(leader),
            )
        });
        if let (&[middle, tail], Some(leadership)) = (&followers[..], &mut self.leadership)
            && !(peers.list_unreachable_from(tail, &context.membership)).contains(&middle)
        {
            let samples = Default::default();
            leadership.chain = Some(Chain {
                middle,
                tail,
                samples,
            });
        }
    }

    /// Ends the chain once its backlog is replicated, or if it has stalled for two ticks.
    pub(super) fn tick_chain(&mut self, context: &Context) {
        let Some(chain) = self
            .leadership
            .as_ref()
            .and_then(|leadership| leadership.chain.as_ref())
        else {
            return;
        };
        let sample = ChainSample {
            last_index: self.raft.raft_log.last_index(),
            tail_index: self.get_matched_index(chain.tail),
        };
        let [older, newer] = chain.samples;
        if self.raft.raft_log.committed < older.last_index {
            return self.abort_chain(context, "the commit index lags by two ticks");
        }
        if sample.tail_index == older.tail_index && sample.tail_index < older.last_index {
            return self.abort_chain(context, "the tail has acknowledged nothing for two ticks");
        }
        let slot = &mut self.leadership.as_mut().expect("it has a chain").chain;
        match slot {
            Some(chain) if context.peers.has_backlog() || sample.tail_index < newer.last_index => {
                chain.samples = [newer, sample]
            }
            _ => *slot = None,
        }
    }

    /// Aborts the chain if one of its followers no longer takes a stream of appends.
    pub(super) fn check_chain(&mut self, context: &Context) {
        let chain = self
            .leadership
            .as_ref()
            .and_then(|leadership| leadership.chain.as_ref());
        let is_failed = |node| self.get_replicating_progress(context, node).is_none();
        if chain.is_some_and(|chain| is_failed(chain.middle) || is_failed(chain.tail)) {
            self.abort_chain(context, "a follower has rejected an append or cannot lead");
        }
    }

    /// Sends the tail what it has not acknowledged again, directly.
    fn abort_chain(&mut self, context: &Context, reason: &str) {
        if let Some(leadership) = &mut self.leadership
            && let Some(chain) = leadership.chain.take()
        {
            leadership.next_chain_tick = context.tick + RETRY_DELAY_TICKS;
            let Chain { middle, tail, .. } = chain;
            let tail_progress = self.raft.prs().get(tail);
            tracing::info!(
                group = self.id,
                middle,
                tail,
                reason,
                tail_state = ?tail_progress.map(|progress| progress.state),
                tail_index = tail_progress.map(|progress| progress.matched),
                tail_next_index = tail_progress.map(|progress| progress.next_idx),
                last_index = self.raft.raft_log.last_index(),
                "chain replication aborted"
            );
            if let Some(progress) = self.raft.mut_prs().get_mut(tail)
                && progress.state == ProgressState::Replicate
            {
                progress.become_probe();
            }
        }
    }

    /// Returns the middle follower if `message` must pass through it.
    pub(super) fn find_chain_middle(&self, message: &RaftMessage) -> Option<NodeId> {
        let chain = self.leadership.as_ref()?.chain.as_ref()?;
        (message.to == chain.tail && message.msg_type == MessageType::MsgAppend)
            .then_some(chain.middle)
    }

    /// Sends the append `message` through `middle`, whose own appends must have been sent before.
    pub(super) fn send_chained_append(
        &self,
        context: &mut Context,
        middle: NodeId,
        message: RaftMessage,
        roles: Roles,
    ) {
        let (tail, next_index) = (
            message.to,
            self.raft
                .prs()
                .get(middle)
                .map_or(0, |progress| progress.next_idx),
        );
        let payload = match message.entries.as_slice() {
            [entry]
                if entry.data.len() >= context.config.min_chained_entry_bytes
                    && entry.index < next_index =>
            {
                Some((LogPosition::from(entry), entry.data.len()))
            }
            _ => None,
        };
        let envelope = self.create_envelope(Message::Raft { message, roles });
        let omitted_bytes = payload.map_or(0, |(_, byte_count)| byte_count);
        if let Some(prefix) = context
            .peers
            .encode_packet_prefix(tail, &envelope, omitted_bytes)
        {
            context.metrics.chained_bytes += omitted_bytes as u64;
            let append = ChainedAppend {
                tail,
                prefix,
                payload,
            };
            self.send_message(context, middle, Message::ChainedAppend(append));
        }
    }

    /// Forwards the leader's packet, unless this replica lacks its payload.
    pub fn handle_chained_append(&self, context: &mut Context, append: ChainedAppend) {
        let payload = (append.payload)
            .map(|(position, byte_count)| self.find_payload(position, byte_count).ok_or(()));
        if let Ok(payload) = payload.transpose()
            && append.tail != self.raft.id
            && context.peers.is_reachable(append.tail)
        {
            context.outputs.push_back(Output::Send {
                peer: append.tail,
                lane: Lane::Log,
                packet: [append.prefix].into_iter().chain(payload).collect(),
            });
        }
    }

    fn find_payload(&self, position: LogPosition, byte_count: usize) -> Option<Bytes> {
        let (log, index) = (&self.raft.raft_log, position.index);
        (log.first_index()..=log.last_index())
            .contains(&index)
            .then_some(())?;
        let entry = log
            .slice(index, index + 1, None, GetEntriesContext::empty(false))
            .ok()?
            .pop()?;
        (entry.term == position.term && entry.data.len() == byte_count).then_some(entry.data)
    }
}
