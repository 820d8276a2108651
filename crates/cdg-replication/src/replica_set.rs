//! Log positions and the configuration of one Raft group.

use std::sync::Arc;

use raft::eraftpb::{Entry, Message as RaftMessage};

use crate::NodeId;
use crate::history::History;
use crate::membership::Membership;

/// Position of a log entry. The derived order is Raft's "at least as up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl LogPosition {
    /// Where the log of a new cluster starts. It is above zero so that an empty replica always
    /// receives a shard transfer, which also copies data that was restored from a backup.
    pub const INITIAL: Self = Self { term: 1, index: 1 };
}

impl From<&Entry> for LogPosition {
    fn from(entry: &Entry) -> Self {
        Self {
            term: entry.term,
            index: entry.index,
        }
    }
}

/// The previous entry of an append, or the last entry of a candidate.
impl From<&RaftMessage> for LogPosition {
    fn from(message: &RaftMessage) -> Self {
        Self {
            term: message.log_term,
            index: message.index,
        }
    }
}

/// The voters, learners and witnesses of a group, as of the log entry at `position`.
///
/// Consecutive sets differ by at most one voter. A committed set is valid however it was learned,
/// so nodes also exchange sets outside the log and keep the one with the greatest position. The
/// default value, without voters, means that the set is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReplicaSet {
    pub position: LogPosition,
    /// The history of the log at `position`.
    pub history: History,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// Nodes that hold the log without its payloads.
    pub witnesses: Vec<NodeId>,
    /// There are witnesses, and the preceding set had the same voters and witnesses. Every later entry
    /// therefore needs a majority of them, until the next set is committed.
    pub is_stable: bool,
    /// The whole state of the membership group; `None` for a shard.
    pub membership: Option<Arc<Membership>>,
}

impl ReplicaSet {
    /// The nodes that hold data: the voters and the learners.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.learners.contains(&node)
    }

    /// The nodes that receive the log: the voters, the learners and the witnesses.
    pub fn list_members(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.list_nodes().chain(self.witnesses.iter().copied())
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.contains(node) || self.witnesses.contains(&node)
    }

    /// See [`has_quorum`].
    pub fn has_quorum(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        has_quorum(&self.voters, &self.witnesses, predicate)
    }
}

/// Whether the nodes that satisfy `predicate` are a majority of `voters`, and also of `voters` and
/// `witnesses` together.
pub(crate) fn has_quorum(
    voters: &[NodeId],
    witnesses: &[NodeId],
    predicate: impl Fn(NodeId) -> bool,
) -> bool {
    let [voter_count, witness_count] =
        [voters, witnesses].map(|nodes| nodes.iter().filter(|&&node| predicate(node)).count());
    voter_count >= raft::majority(voters.len())
        && voter_count + witness_count >= raft::majority(voters.len() + witnesses.len())
}
