//! The state of the model.

use arrayvec::ArrayVec;

pub const MAX_NODE_COUNT: usize = 6;
const MAX_LOG_LENGTH: usize = 16;
/// A bit for each node.
pub type NodeMask = u8;

pub fn list_nodes(mask: NodeMask) -> impl Iterator<Item = usize> {
    (0..MAX_NODE_COUNT).filter(move |&node| contains(mask, node))
}

pub fn contains(mask: NodeMask, node: usize) -> bool {
    mask >> node & 1 == 1
}

pub fn has_majority(mask: NodeMask, group: NodeMask) -> bool {
    2 * (mask & group).count_ones() > group.count_ones()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Members {
    pub voters: NodeMask,
    pub witnesses: NodeMask,
}

impl Members {
    pub const fn new(voters: NodeMask, witnesses: NodeMask) -> Self {
        Self { voters, witnesses }
    }

    pub fn get_all(self) -> NodeMask {
        self.voters | self.witnesses
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: u8,
    pub index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaSet {
    pub position: Position,
    pub members: Members,
    /// The number of the case's sets that have been used.
    pub plan_index: u8,
    /// The preceding set had the same members.
    pub is_stable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub set: Option<ReplicaSet>,
}

pub type Log = ArrayVec<Entry, MAX_LOG_LENGTH>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate {
        votes: NodeMask,
    },
    Leader {
        matched: [u8; MAX_NODE_COUNT],
        commit_index: u8,
        /// The pending read: its acknowledgements, and the committed length at its start.
        read: Option<(NodeMask, u8)>,
    },
}

/// The reports of one round of recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reports {
    pub senders: NodeMask,
    pub term: u8,
    pub voter_position: Position,
    pub witness_position: Position,
    /// Whether the log of a learner reaches the committed set.
    pub has_complete_learner: bool,
    /// A bit for the `plan_index` of each reported proposal.
    pub proposals: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub node: u8,
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    pub set: ReplicaSet,
    /// `None` while recovering. The restart marker preserves it.
    pub floor: Option<Position>,
    pub reports: Reports,
    pub role: Role,
    /// It knows the incarnation that started on the bad disk.
    pub knows_replacement: bool,
    /// The voters that a forced recovery has chosen, until the next set is committed.
    pub forced_voters: NodeMask,
    /// It started on an empty disk, and has not recovered since.
    pub is_empty: bool,
}

impl Process {
    pub fn get_last_position(&self) -> Position {
        Position {
            term: self.log.last().map_or(0, |entry| entry.term),
            index: self.log.len() as u8,
        }
    }

    pub fn get_proposed_set(&self) -> Option<ReplicaSet> {
        let last = self.log.iter().rev().find_map(|entry| entry.set);
        last.filter(|set| set.position > self.set.position)
    }

    pub fn get_proposed_two_voter_set(&self) -> Option<ReplicaSet> {
        let proposed = self.get_proposed_set();
        proposed.filter(|set| set.members.voters.count_ones() == 2)
    }

    /// The members whose majorities this process needs as a candidate or leader.
    pub fn get_quorum_members(&self, uses_excluding_proposal: bool) -> Members {
        if self.forced_voters != 0 {
            return Members::new(self.forced_voters, 0);
        }
        let proposed = self.get_proposed_two_voter_set().filter(|set| {
            contains(set.members.voters, self.node.into())
                || self.set.members.voters.count_ones() != 2
                || uses_excluding_proposal
        });
        proposed.unwrap_or(self.set).members
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Indexed by node. One more process is a replaced machine that still runs.
    pub processes: ArrayVec<Process, { MAX_NODE_COUNT + 1 }>,
    pub committed: Log,
    /// The entries of `committed` that a client may have seen. An epoch serves once it has committed a set.
    pub served_length: u8,
    /// A bit for each term that has had a leader.
    pub elected_terms: u32,
    pub bad_node: Option<u8>,
    /// Whether that node lost its disk after the forced recovery.
    pub is_loss_after_force: bool,
    pub election_count: u8,
    pub write_count: u8,
    pub reboot_count: u8,
    pub is_forced: bool,
}

impl State {
    /// Node 0 leads term 0, and all logs are equal.
    pub fn new(node_count: usize, set: ReplicaSet) -> Self {
        let create_process = |node| Process {
            node,
            term: 0,
            has_voted: true,
            log: Log::new(),
            set,
            floor: Some(Position::default()),
            reports: Reports::default(),
            role: match node {
                0 => create_leader(),
                _ => Role::Follower,
            },
            knows_replacement: false,
            forced_voters: 0,
            is_empty: false,
        };
        Self {
            processes: (0..node_count as u8).map(create_process).collect(),
            committed: Log::new(),
            served_length: 0,
            elected_terms: 1,
            bad_node: None,
            is_loss_after_force: false,
            election_count: 0,
            write_count: 0,
            reboot_count: 0,
            is_forced: false,
        }
    }
}

pub fn create_leader() -> Role {
    Role::Leader {
        matched: [0; MAX_NODE_COUNT],
        commit_index: 0,
        read: None,
    }
}
