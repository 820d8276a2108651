//! The bounds of each search, and the rules that a search can remove.

use clap::ValueEnum;

use crate::state::{Members, NodeMask, Position, ReplicaSet, State};

/// Removes one rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mutation {
    /// A marker is accepted although the disk is behind it.
    MarkerIgnoresDisk,
    /// A marker does not restore the floor.
    MarkerOmitsFloor,
    /// A resumed process takes an incarnation that peers do not reject for a replacement.
    MarkerRaisesIncarnation,
    /// A witness receives entries that no majority of the voters has.
    WitnessRunsAhead,
    /// Witness reports count although the members have just changed.
    RecoveryIgnoresStability,
    /// Witness reports count although a report has a proposed set.
    RecoveryIgnoresProposals,
    /// A candidate keeps the vote of a superseded process.
    CandidateKeepsVotes,
    /// A read keeps the acknowledgement of a superseded process.
    ReadKeepsAcknowledgements,
    /// A quorum of the forced voters need not intersect those of a proposed set.
    ForcingIgnoresProposals,
    /// A voter keeps its forced voters although its campaigns fail and all voters run.
    VoterKeepsForcedVoters,
    /// A learner may not lead although the proposed set of two voters needs its vote.
    ProposedVoterCannotLead,
    /// A voter that a forced proposal excludes needs the quorum of that proposal.
    ExcludedVoterUsesProposal,
    /// An empty disk recovers without the report of a possible forced voter.
    EmptyDiskSkipsReplica,
    /// A marker does not record the epoch, which equals an old disk after a reboot.
    MarkerOmitsEpoch,
    /// A voter recovers although only a learner's log reaches the committed set.
    RecoveryIgnoresLearner,
    /// The floor ignores a learner whose log proposes it as the other one of two voters.
    FloorIgnoresProposedVoter,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub name: &'static str,
    /// The initial members, then those that leaders propose in order.
    pub sets: Vec<Members>,
    pub max_election_count: u8,
    pub max_write_count: u8,
    /// Restarts that lose the marker and keep the disk. Restarts with a marker are unlimited.
    pub max_reboot_count: u8,
    /// One node may start on an old or empty disk.
    pub has_bad_disk: bool,
    /// The machine that the bad disk replaces may keep running, or resume from its marker.
    pub has_replaced_machine: bool,
    pub has_reads: bool,
    pub has_forced_recovery: bool,
    /// Whether a state without an electable node is a violation.
    pub requires_electable_node: bool,
    pub mutation: Option<Mutation>,
}

impl Case {
    fn new(name: &'static str, sets: &[(NodeMask, NodeMask)]) -> Self {
        Self {
            name,
            sets: (sets.iter())
                .map(|&(voters, witnesses)| Members::new(voters, witnesses))
                .collect(),
            max_election_count: 2,
            max_write_count: 1,
            max_reboot_count: 0,
            has_bad_disk: true,
            has_replaced_machine: false,
            has_reads: false,
            has_forced_recovery: false,
            requires_electable_node: true,
            mutation: None,
        }
    }

    pub(crate) fn count_nodes(&self) -> usize {
        let nodes = self.sets.iter().fold(0, |mask, set| mask | set.get_all());
        (NodeMask::BITS - nodes.leading_zeros()) as usize
    }

    /// The nodes that vote in any set.
    pub(crate) fn get_replicas(&self) -> NodeMask {
        self.sets.iter().fold(0, |mask, set| mask | set.voters)
    }

    pub(crate) fn get_initial_set(&self) -> ReplicaSet {
        ReplicaSet {
            position: Position::default(),
            members: self.sets[0],
            plan_index: 0,
            is_stable: true,
        }
    }

    pub(crate) fn create_initial_state(&self) -> State {
        State::new(self.count_nodes(), self.get_initial_set())
    }

    pub(crate) fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

pub fn list_cases() -> Vec<Case> {
    let plain = (0b111, 0);
    let (one_witness, two_witnesses) = ((0b111, 0b1000), (0b111, 0b11000));
    let demoted = (0b011, 0);
    let with_replaced_machine = |name, sets| Case {
        has_replaced_machine: true,
        has_reads: true,
        ..Case::new(name, sets)
    };
    let with_one_election = |name, sets| Case {
        max_election_count: 1,
        ..Case::new(name, sets)
    };
    let with_forced_recovery = |name, sets| Case {
        has_forced_recovery: true,
        ..Case::new(name, sets)
    };
    vec![
        Case {
            max_reboot_count: 1,
            ..with_replaced_machine("three-voters", &[plain])
        },
        with_replaced_machine("demotion", &[plain, demoted, plain]),
        Case {
            max_reboot_count: 1,
            ..with_replaced_machine("one-witness", &[one_witness])
        },
        with_replaced_machine("two-witnesses", &[two_witnesses]),
        Case::new("add-witness", &[plain, one_witness, one_witness]),
        Case::new("remove-witness", &[one_witness, plain, demoted]),
        with_one_election(
            "replace-witness",
            &[one_witness, (0b111, 0b10000), (0b111, 0b10000)],
        ),
        with_one_election(
            "move-voter",
            &[
                one_witness,
                (0b10111, 0b1000),
                (0b10011, 0b1000),
                (0b10011, 0b1000),
            ],
        ),
        Case {
            max_reboot_count: 1,
            ..with_forced_recovery("force-demoted", &[plain, demoted])
        },
        with_forced_recovery("force-witness", &[one_witness]),
        with_forced_recovery("force-move", &[plain, (0b1111, 0), (0b1101, 0)]),
        Case {
            max_election_count: 4,
            max_write_count: 3,
            max_reboot_count: 3,
            has_forced_recovery: true,
            ..with_replaced_machine(
                "everything",
                &[
                    one_witness,
                    two_witnesses,
                    two_witnesses,
                    (0b100111, 0b11000),
                    (0b100011, 0b11000),
                    (0b100011, 0b10000),
                    (0b100011, 0b10000),
                    (0b100011, 0),
                ],
            )
        },
    ]
}

pub fn find_case(name: &str) -> Option<Case> {
    list_cases().into_iter().find(|case| case.name == name)
}
