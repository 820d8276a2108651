//! The steps of the protocol, its faults, and the invariants that each step checks.

use crate::cases::{Case, Mutation};
use crate::state::{
    Entry, Log, Members, NodeMask, Position, Process, ReplicaSet, Reports, Role, State, contains,
    create_leader, has_majority, list_nodes,
};

/// The first term of a forced recovery. It exceeds every term before it.
const EPOCH_TERM: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    TwoLeadersInOneTerm,
    LostEntry,
    StaleRead,
    /// With intact disks, the loss of one node leaves a witness ahead of all other voters.
    BlockedElection,
    /// All nodes run on intact disks after a forced recovery, and none can win an election.
    NoElectableNode,
}

/// `actor` and `peer` index [`State::processes`].
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Campaign {
        actor: usize,
    },
    RequestVote {
        actor: usize,
        peer: usize,
    },
    Write {
        actor: usize,
    },
    ProposeSet {
        actor: usize,
    },
    Sync {
        actor: usize,
    },
    Append {
        actor: usize,
        peer: usize,
        length: u8,
        is_reply_lost: bool,
    },
    Commit {
        actor: usize,
    },
    StartRead {
        actor: usize,
    },
    Heartbeat {
        actor: usize,
        peer: usize,
    },
    Announce {
        actor: usize,
        peer: usize,
    },
    Query {
        actor: usize,
        peer: usize,
    },
    /// A restart with the marker.
    Resume {
        actor: usize,
    },
    Reboot {
        actor: usize,
    },
    /// A start on a disk with `length` entries. An old disk also has the initial set. After the forced
    /// recovery, the machine does not reboot, so its marker keeps the epoch.
    RollBack {
        actor: usize,
        length: u8,
        is_replaced: bool,
    },
    /// A start on an empty disk after the forced recovery.
    EmptyDisk {
        actor: usize,
    },
    Force {
        running: NodeMask,
    },
}

impl Step {
    pub fn is_fault(self) -> bool {
        matches!(
            self,
            Self::Campaign { .. }
                | Self::Resume { .. }
                | Self::Reboot { .. }
                | Self::RollBack { .. }
                | Self::EmptyDisk { .. }
                | Self::Force { .. }
        )
    }
}

/// `Ok(None)` if the step is not enabled.
type StepResult = Result<Option<()>, Violation>;

fn has_quorum(mask: NodeMask, members: Members) -> bool {
    has_majority(mask, members.voters) && has_majority(mask, members.get_all())
}

fn get_quorum_members(case: &Case, process: &Process) -> Members {
    process.get_quorum_members(case.is_mutated(Mutation::ExcludedVoterUsesProposal))
}

/// The nodes that have acknowledged `index`.
fn find_holders(matched: &[u8], index: u8) -> NodeMask {
    (0..matched.len())
        .filter(|&node| matched[node] >= index)
        .fold(0, |mask, node| mask | 1 << node)
}

/// Lists a superset of the enabled steps.
pub fn list_steps(case: &Case, state: &State) -> Vec<Step> {
    let mut steps = Vec::new();
    for (actor, process) in state.processes.iter().enumerate() {
        let peers =
            (0..state.processes.len()).filter(|&peer| state.processes[peer].node != process.node);
        let log_length = process.log.len() as u8;
        match process.role {
            Role::Follower if process.floor.is_none() => {
                steps.extend(peers.clone().map(|peer| Step::Query { actor, peer }));
            }
            Role::Follower => {}
            Role::Candidate { .. } => {
                steps.extend(peers.clone().map(|peer| Step::RequestVote { actor, peer }));
            }
            Role::Leader { read, matched, .. } => {
                steps.extend([
                    Step::ProposeSet { actor },
                    Step::Sync { actor },
                    Step::Commit { actor },
                ]);
                steps.extend(
                    (state.write_count < case.max_write_count).then_some(Step::Write { actor }),
                );
                steps.extend(
                    (case.has_reads && read.is_none()).then_some(Step::StartRead { actor }),
                );
                for peer in peers.clone() {
                    steps.extend(read.map(|_| Step::Heartbeat { actor, peer }));
                    let other = &state.processes[peer];
                    // A leader need not use a reply, so its loss matters only if it has incarnations.
                    let has_news = other.knows_replacement && !process.knows_replacement;
                    for length in matched[usize::from(other.node)] + 1..=log_length {
                        let create_step = |is_reply_lost| Step::Append {
                            actor,
                            peer,
                            length,
                            is_reply_lost,
                        };
                        steps.push(create_step(false));
                        steps.extend(has_news.then_some(create_step(true)));
                    }
                }
            }
        }
        let is_behind = |&peer: &usize| state.processes[peer].set.position < process.set.position;
        steps.extend(
            peers
                .filter(is_behind)
                .map(|peer| Step::Announce { actor, peer }),
        );
        if process.role != Role::Follower
            || process.forced_voters != 0
            || case.is_mutated(Mutation::MarkerOmitsFloor)
        {
            steps.push(Step::Resume { actor });
        }
        if state.election_count < case.max_election_count && supports_leader(case, process, process)
        {
            steps.push(Step::Campaign { actor });
        }
        if state.reboot_count < case.max_reboot_count && actor < case.count_nodes() {
            steps.push(Step::Reboot { actor });
        }
        if case.has_bad_disk && state.bad_node.is_none() {
            steps.extend(state.is_forced.then_some(Step::EmptyDisk { actor }));
            for length in 0..=log_length {
                steps.push(Step::RollBack {
                    actor,
                    length,
                    is_replaced: case.has_replaced_machine && !state.is_forced,
                });
            }
        }
    }
    if case.has_forced_recovery && !state.is_forced && state.processes.len() == case.count_nodes() {
        let voters = case.get_replicas();
        let masks = (1..voters).filter(|mask| mask & !voters == 0);
        steps.extend(masks.map(|running| Step::Force { running }));
    }
    steps
}

/// Returns the next state, or `None` if `step` is not enabled or changes nothing.
pub fn apply_step(case: &Case, state: &State, step: Step) -> Result<Option<State>, Violation> {
    let mut transition = Transition {
        case,
        state: state.clone(),
    };
    if transition.run_step(step)?.is_none() || transition.state == *state {
        return Ok(None);
    }
    transition.check_availability()?;
    transition.check_electability()?;
    Ok(Some(transition.state))
}

struct Transition<'a> {
    case: &'a Case,
    state: State,
}

impl Transition<'_> {
    fn run_step(&mut self, step: Step) -> StepResult {
        Ok(match step {
            Step::Campaign { actor } => self.campaign(actor),
            Step::RequestVote { actor, peer } => match self.request_vote(actor, peer) {
                Some(()) => return self.count_votes(actor),
                None => None,
            },
            Step::Write { actor } => self.write_entry(actor),
            Step::ProposeSet { actor } => self.propose_set(actor),
            Step::Sync { actor } => self.sync_log(actor),
            Step::Append {
                actor,
                peer,
                length,
                is_reply_lost,
            } => self.append_entries(actor, peer, length, is_reply_lost),
            Step::Commit { actor } => return self.commit_entries(actor),
            Step::StartRead { actor } => self.start_read(actor),
            Step::Heartbeat { actor, peer } => match self.send_heartbeat(actor, peer) {
                Some(()) => return self.confirm_read(actor),
                None => None,
            },
            Step::Announce { actor, peer } => {
                let set = self.state.processes[actor].set;
                self.send_packet(actor, peer)
                    .map(|()| self.adopt_set(peer, set))
            }
            Step::Query { actor, peer } => self.query_peer(actor, peer),
            Step::Resume { actor } => {
                self.resume_process(actor);
                Some(())
            }
            Step::Reboot { actor } => {
                self.state.reboot_count += 1;
                self.resume_process(actor);
                self.state.processes[actor].floor = None;
                Some(())
            }
            Step::RollBack {
                actor,
                length,
                is_replaced,
            } => {
                self.roll_back_disk(actor, length, is_replaced);
                Some(())
            }
            Step::EmptyDisk { actor } => {
                self.roll_back_disk(actor, 0, false);
                let process = &mut self.state.processes[actor];
                process.term = 0;
                process.is_empty = !self.case.is_mutated(Mutation::EmptyDiskSkipsReplica);
                Some(())
            }
            Step::Force { running } => self.force_recovery(running),
        })
    }

    /// Passes the incarnations, and returns `None` if the packet is refused for them.
    fn send_packet(&mut self, sender: usize, receiver: usize) -> Option<()> {
        let is_replaced = |index| index == self.case.count_nodes();
        let [is_known, was_known] =
            [sender, receiver].map(|index| self.state.processes[index].knows_replacement);
        if is_replaced(sender) || is_replaced(receiver) {
            let is_accepted = self.case.is_mutated(Mutation::MarkerRaisesIncarnation);
            return (is_accepted || !(is_known || was_known)).then_some(());
        }
        if !is_known || was_known {
            // A packet for the earlier process does not reach its replacement.
            return (is_known || self.state.bad_node != Some(receiver as u8)).then_some(());
        }
        let (node, process) = (self.state.bad_node?, &mut self.state.processes[receiver]);
        process.knows_replacement = true;
        if contains(process.reports.senders, node.into()) {
            process.reports = Reports::default();
        }
        match &mut process.role {
            Role::Candidate { votes } if !self.case.is_mutated(Mutation::CandidateKeepsVotes) => {
                *votes &= !(1 << node);
            }
            Role::Leader { matched, read, .. } => {
                matched[usize::from(node)] = 0;
                if let Some((acknowledgements, _)) = read
                    && !self.case.is_mutated(Mutation::ReadKeepsAcknowledgements)
                {
                    *acknowledgements &= !(1 << node);
                }
            }
            _ => {}
        }
        Some(())
    }

    /// Delivers a Raft request to a recovered `peer`, which adopts its term.
    fn send_request(&mut self, actor: usize, peer: usize) -> Option<()> {
        self.send_packet(actor, peer)?;
        let sender = &self.state.processes[actor];
        let is_supported = supports_leader(self.case, &self.state.processes[peer], sender);
        let (term, receiver) = (sender.term, &mut self.state.processes[peer]);
        if receiver.floor.is_none() || receiver.term > term || !is_supported {
            return None;
        }
        if receiver.term < term {
            (receiver.term, receiver.has_voted, receiver.role) = (term, false, Role::Follower);
        }
        Some(())
    }

    fn campaign(&mut self, actor: usize) -> Option<()> {
        let process = &mut self.state.processes[actor];
        if !supports_leader(self.case, process, process)
            || process.get_last_position() < process.floor?
            || matches!(process.role, Role::Leader { .. })
        {
            return None;
        }
        (process.term, process.has_voted) = (process.term + 1, true);
        process.role = Role::Candidate {
            votes: 1 << process.node,
        };
        self.state.election_count += 1;
        Some(())
    }

    fn request_vote(&mut self, actor: usize, peer: usize) -> Option<()> {
        let position = self.state.processes[actor].get_last_position();
        self.send_request(actor, peer)?;
        let voter = &mut self.state.processes[peer];
        if voter.has_voted || position < voter.get_last_position().max(voter.floor?) {
            return None;
        }
        voter.has_voted = true;
        let node = voter.node;
        self.send_packet(peer, actor)?;
        if let Role::Candidate { votes } = &mut self.state.processes[actor].role {
            *votes |= 1 << node;
        }
        Some(())
    }

    fn count_votes(&mut self, actor: usize) -> StepResult {
        let process = &mut self.state.processes[actor];
        if !matches!(process.role, Role::Candidate { votes } if has_quorum(votes, get_quorum_members(self.case, process)))
        {
            return Ok(Some(()));
        }
        if self.state.elected_terms >> process.term & 1 == 1 {
            return Err(Violation::TwoLeadersInOneTerm);
        }
        self.state.elected_terms |= 1 << process.term;
        process.role = create_leader();
        process.log.push(Entry {
            term: process.term,
            set: None,
        });
        Ok(Some(()))
    }

    /// Whether `actor` leads, and has committed an entry of its term.
    fn is_serving(&self, actor: usize) -> bool {
        let process = &self.state.processes[actor];
        matches!(process.role, Role::Leader { commit_index, .. } if commit_index > 0 || process.term == 0)
    }

    fn write_entry(&mut self, actor: usize) -> Option<()> {
        let process = &mut self.state.processes[actor];
        process.log.push(Entry {
            term: process.term,
            set: None,
        });
        self.state.write_count += 1;
        Some(())
    }

    fn propose_set(&mut self, actor: usize) -> Option<()> {
        let is_serving = self.is_serving(actor);
        let process = &mut self.state.processes[actor];
        if !is_serving || process.get_proposed_set().is_some() {
            return None;
        }
        let (members, plan_index) = match process.forced_voters {
            // The first leader of an epoch publishes its history, in a set with the same members.
            0 if process.term >= EPOCH_TERM && process.set.position.term < EPOCH_TERM => {
                (process.set.members, process.set.plan_index)
            }
            0 => {
                let plan_index = process.set.plan_index + 1;
                (*self.case.sets.get(usize::from(plan_index))?, plan_index)
            }
            voters => (Members::new(voters, 0), self.case.sets.len() as u8),
        };
        if !contains(members.voters, process.node.into()) {
            return None;
        }
        let (term, index) = (process.term, process.log.len() as u8 + 1);
        let set = Some(ReplicaSet {
            position: Position { term, index },
            members,
            plan_index,
            is_stable: members == process.set.members,
        });
        process.log.push(Entry { term, set });
        Some(())
    }

    fn sync_log(&mut self, actor: usize) -> Option<()> {
        let process = &mut self.state.processes[actor];
        if let Role::Leader { matched, .. } = &mut process.role {
            matched[usize::from(process.node)] = process.log.len() as u8;
        }
        Some(())
    }

    fn append_entries(
        &mut self,
        actor: usize,
        peer: usize,
        length: u8,
        is_reply_lost: bool,
    ) -> Option<()> {
        let leader = self.state.processes[actor].clone();
        let node = usize::from(self.state.processes[peer].node);
        let Role::Leader { matched, .. } = leader.role else {
            return None;
        };
        let members = get_quorum_members(self.case, &leader);
        let is_witness = self
            .case
            .sets
            .iter()
            .any(|set| contains(set.witnesses, node));
        let is_released = has_majority(find_holders(&matched, length), members.voters)
            || self.case.is_mutated(Mutation::WitnessRunsAhead);
        if matched[node] >= length
            || (is_witness && !(is_released && contains(members.witnesses, node)))
        {
            return None;
        }
        self.send_request(actor, peer)?;
        let follower = &mut self.state.processes[peer];
        if is_witness && !contains(follower.set.members.witnesses, node) {
            return None;
        }
        let entries = &leader.log[..length.into()];
        follower.role = Role::Follower;
        if !follower.log.starts_with(entries) {
            follower.log = entries.iter().copied().collect();
        }
        self.adopt_superseded_set(peer);
        let is_counted = is_witness
            || !contains(leader.set.members.voters, node)
            || contains(self.state.processes[peer].set.members.voters, node);
        if !is_reply_lost && is_counted && contains(members.get_all(), node) {
            self.send_packet(peer, actor)?;
            if let Role::Leader { matched, .. } = &mut self.state.processes[actor].role {
                matched[node] = length;
            }
        }
        Some(())
    }

    /// A set with a successor in the log is committed.
    fn adopt_superseded_set(&mut self, actor: usize) {
        let log = &self.state.processes[actor].log;
        let set = log.iter().rev().filter_map(|entry| entry.set).nth(1);
        if let Some(set) = set {
            self.adopt_set(actor, set);
        }
    }

    fn adopt_set(&mut self, actor: usize, set: ReplicaSet) {
        let process = &mut self.state.processes[actor];
        if set.position <= process.set.position {
            return;
        }
        let node = process.node.into();
        let remains_leader = matches!(process.role, Role::Leader { .. })
            && contains(set.members.voters, node)
            && process.get_last_position() >= set.position;
        if !remains_leader {
            process.role = Role::Follower;
        }
        // A demoted voter keeps its log, and a removed node erases it.
        if contains(process.set.members.get_all() & !set.members.get_all(), node)
            && set.members.voters.count_ones() > 2
        {
            (process.log, process.floor) = (Log::new(), None);
        }
        if !remains_leader || set.position.term >= EPOCH_TERM {
            process.forced_voters = 0;
        }
        (process.set, process.reports) = (set, Reports::default());
        process.floor = process.floor.map(|floor| floor.max(set.position));
    }

    fn commit_entries(&mut self, actor: usize) -> StepResult {
        let process = &mut self.state.processes[actor];
        let members = get_quorum_members(self.case, process);
        let Role::Leader {
            matched,
            commit_index,
            ..
        } = &mut process.role
        else {
            return Ok(None);
        };
        let Some(index) = (*commit_index + 1..=process.log.len() as u8).rfind(|&index| {
            process.log[usize::from(index) - 1].term == process.term
                && has_quorum(find_holders(matched, index), members)
        }) else {
            return Ok(None);
        };
        *commit_index = index;
        let entries = &process.log[..index.into()];
        if !self.state.committed.starts_with(entries) {
            let required_length = match self.state.is_loss_after_force {
                true => self.state.served_length.into(),
                false => self.state.committed.len(),
            };
            if !entries.starts_with(&self.state.committed[..required_length]) {
                return Err(Violation::LostEntry);
            }
            self.state.committed = entries.iter().copied().collect();
        }
        let has_forced_set =
            (entries.iter()).any(|entry| entry.term >= EPOCH_TERM && entry.set.is_some());
        if process.term < EPOCH_TERM || has_forced_set {
            self.state.served_length = self.state.served_length.max(index);
        }
        if let Some(set) = entries.iter().rev().find_map(|entry| entry.set) {
            self.adopt_set(actor, set);
        }
        Ok(Some(()))
    }

    /// Only a read that would return stale data is started.
    fn start_read(&mut self, actor: usize) -> Option<()> {
        let (is_serving, committed_length) =
            (self.is_serving(actor), self.state.committed.len() as u8);
        let process = &mut self.state.processes[actor];
        match &mut process.role {
            Role::Leader {
                commit_index, read, ..
            } if is_serving && *commit_index < committed_length => {
                *read = Some((1 << process.node, committed_length));
                Some(())
            }
            _ => None,
        }
    }

    fn send_heartbeat(&mut self, actor: usize, peer: usize) -> Option<()> {
        self.send_request(actor, peer)?;
        self.send_packet(peer, actor)?;
        let Process { node, set, .. } = self.state.processes[peer];
        if let Role::Leader {
            read: Some((acknowledgements, _)),
            ..
        } = &mut self.state.processes[actor].role
        {
            *acknowledgements |= set.members.get_all() & 1 << node;
        }
        Some(())
    }

    fn confirm_read(&self, actor: usize) -> StepResult {
        let process = &self.state.processes[actor];
        match process.role {
            Role::Leader {
                commit_index,
                read: Some((acknowledgements, length)),
                ..
            } if has_quorum(acknowledgements, get_quorum_members(self.case, process))
                && commit_index < length =>
            {
                Err(Violation::StaleRead)
            }
            _ => Ok(Some(())),
        }
    }

    fn query_peer(&mut self, actor: usize, peer: usize) -> Option<()> {
        self.send_packet(actor, peer)?;
        self.adopt_set(peer, self.state.processes[actor].set);
        self.send_packet(peer, actor)?;
        self.adopt_set(actor, self.state.processes[peer].set);
        let reporter = self.state.processes[peer].clone();
        let (node, position) = (usize::from(reporter.node), get_reported_position(&reporter));
        let process = &mut self.state.processes[actor];
        let (members, reports) = (process.set.members, &mut process.reports);
        reports.senders |= 1 << node;
        reports.term = reports.term.max(reporter.term);
        let is_proposed_partner = (reporter.get_proposed_two_voter_set())
            .is_some_and(|set| set.members.voters == 1 << node | 1 << process.node)
            && !self.case.is_mutated(Mutation::FloorIgnoresProposedVoter);
        if contains(members.voters, node) || is_proposed_partner {
            reports.voter_position = reports.voter_position.max(position);
        } else if contains(members.witnesses, node) {
            reports.witness_position = reports.witness_position.max(position);
        } else if members.voters.count_ones() == 2 && self.state.is_loss_after_force {
            reports.has_complete_learner |= position >= process.set.position;
        }
        if let Some(set) = reporter.get_proposed_set() {
            reports.proposals |= 1 << set.plan_index.min(7);
        }
        if let Some(floor) = compute_floor(self.case, process) {
            let term = process
                .term
                .max(process.reports.term)
                .max(process.set.position.term);
            (process.term, process.has_voted) = (term, true);
            (process.floor, process.reports) = (Some(floor), Reports::default());
            process.is_empty = false;
        }
        Some(())
    }

    /// Drops what a process holds only in memory, except the floor.
    fn resume_process(&mut self, actor: usize) {
        let process = &mut self.state.processes[actor];
        if let Role::Leader { matched, .. } = process.role
            && process
                .log
                .last()
                .is_some_and(|entry| entry.term == process.term)
            && usize::from(matched[usize::from(process.node)]) < process.log.len()
        {
            process.log.pop();
        }
        (process.role, process.reports, process.forced_voters) =
            (Role::Follower, Reports::default(), 0);
        if self.case.is_mutated(Mutation::MarkerOmitsFloor) {
            process.floor = process.floor.map(|_| Position::default());
        }
    }

    fn roll_back_disk(&mut self, actor: usize, length: u8, is_replaced: bool) {
        if is_replaced {
            self.state
                .processes
                .push(self.state.processes[actor].clone());
        }
        self.state.bad_node = Some(actor as u8);
        self.state.is_loss_after_force = self.state.is_forced;
        let process = &mut self.state.processes[actor];
        process.log.truncate(length.into());
        let has_marked_epoch =
            process.term >= EPOCH_TERM && !self.case.is_mutated(Mutation::MarkerOmitsEpoch);
        *process = Process {
            term: (process.get_last_position().term).max(EPOCH_TERM * u8::from(has_marked_epoch)),
            forced_voters: 0,
            has_voted: false,
            set: self.case.get_initial_set(),
            floor: process
                .floor
                .filter(|_| self.case.is_mutated(Mutation::MarkerIgnoresDisk)),
            reports: Reports::default(),
            role: Role::Follower,
            knows_replacement: true,
            ..process.clone()
        };
        self.adopt_superseded_set(actor);
    }

    /// The `running` nodes exchange reports and choose the voters. The others are stopped, and may
    /// resume at any later step.
    fn force_recovery(&mut self, running: NodeMask) -> Option<()> {
        let processes = &self.state.processes;
        let sets = list_nodes(running).map(|node| processes[node].set);
        let set = sets.max_by_key(|set| set.position)?;
        let mut voters = running & set.members.voters;
        let is_minority =
            !has_majority(voters, set.members.voters) && set.members.voters.count_ones() != 2;
        if voters == 0 || voters == set.members.voters || is_minority {
            return None;
        }
        if voters.count_ones() == 1 {
            voters |= 1 << list_nodes(running & !voters).next()?;
        }
        let mut proposals =
            list_nodes(voters).filter_map(|node| processes[node].get_proposed_set());
        let spare_count = (voters.count_ones() - 1) / 2;
        let misses_quorum = proposals.any(|ReplicaSet { members, .. }| {
            2 * (members.voters & voters)
                .count_ones()
                .saturating_sub(spare_count)
                < members.voters.count_ones()
        });
        if voters != running
            || (misses_quorum && !self.case.is_mutated(Mutation::ForcingIgnoresProposals))
        {
            return None;
        }
        let positions = list_nodes(voters).map(|node| get_reported_position(&processes[node]));
        let floor = positions.max()?;
        if let Some(bad_node) = self.state.bad_node {
            // With a bad disk, the operator accepts the loss of what no running node has.
            if !contains(running, bad_node.into()) {
                return None;
            }
            let lengths = list_nodes(voters).map(|node| {
                let pairs = processes[node].log.iter().zip(&self.state.committed);
                (
                    get_reported_position(&processes[node]),
                    pairs.take_while(|(first, second)| first == second).count(),
                )
            });
            let (_, length) = lengths.max()?;
            self.state.committed.truncate(length);
            self.state.served_length = length as u8;
        }
        self.state.is_forced = true;
        for node in 0..self.case.count_nodes() {
            if !contains(voters, node) {
                self.resume_process(node);
                continue;
            }
            self.adopt_set(node, set);
            let process = &mut self.state.processes[node];
            (process.term, process.has_voted, process.role) = (EPOCH_TERM, true, Role::Follower);
            (process.floor, process.reports, process.forced_voters) =
                (Some(floor), Reports::default(), voters);
            process.knows_replacement = self.state.bad_node.is_some();
        }
        Some(())
    }

    /// Checks the state in which every node runs and knows the newest committed set. Floors are
    /// ignored, because a node without a leader replaces its floor by the voters' highest position.
    fn check_electability(&self) -> Result<(), Violation> {
        if !self.case.requires_electable_node
            || self.state.bad_node.is_some()
            || !self.state.is_forced
        {
            return Ok(());
        }
        let (case, state) = (self.case, self.state.clone());
        let sets = state.processes.iter().map(|process| process.set);
        let set = sets.max_by_key(|set| set.position).expect("nodes exist");
        let mut settled = Transition { case, state };
        for node in 0..case.count_nodes() {
            settled.adopt_set(node, set);
            if contains(set.members.voters, node)
                && !case.is_mutated(Mutation::VoterKeepsForcedVoters)
            {
                // For safety, this rule is a `Step::Resume`.
                settled.state.processes[node].forced_voters = 0;
            }
        }
        let processes = &settled.state.processes;
        let is_electable = |candidate: &Process| {
            let is_supporter = |voter: &&Process| {
                supports_leader(case, voter, candidate)
                    && voter.get_last_position() <= candidate.get_last_position()
            };
            let supporters = processes.iter().filter(is_supporter);
            let votes = supporters.fold(0, |mask, voter| mask | 1 << voter.node);
            is_supporter(&candidate) && has_quorum(votes, get_quorum_members(case, candidate))
        };
        match processes.iter().any(is_electable) {
            true => Ok(()),
            false => Err(Violation::NoElectableNode),
        }
    }

    fn check_availability(&self) -> Result<(), Violation> {
        if self.state.bad_node.is_some() || self.state.is_forced || self.case.sets.len() > 1 {
            return Ok(());
        }
        let Members { voters, witnesses } = self.case.sets[0];
        let find_longest = |mask| {
            list_nodes(mask)
                .map(|node| self.state.processes[node].get_last_position())
                .max()
        };
        match list_nodes(voters)
            .any(|dead| find_longest(voters & !(1 << dead)) < find_longest(witnesses))
        {
            true => Err(Violation::BlockedElection),
            false => Ok(()),
        }
    }
}

/// Whether `process` supports `leader`, which may be itself, as a candidate or leader.
fn supports_leader(case: &Case, process: &Process, leader: &Process) -> bool {
    let pair = 1 << process.node | 1 << leader.node;
    let is_proposed = (leader.get_proposed_two_voter_set())
        .is_some_and(|set| set.members.voters & pair == pair)
        && leader.set.position == process.set.position
        && !case.is_mutated(Mutation::ProposedVoterCannotLead);
    is_proposed
        || contains(
            process.set.members.voters | process.forced_voters,
            leader.node.into(),
        )
}

/// The end of the synced or committed log.
fn get_reported_position(process: &Process) -> Position {
    let mut synced = process.clone();
    if let Role::Leader {
        matched,
        commit_index,
        ..
    } = process.role
        && process
            .log
            .last()
            .is_some_and(|entry| entry.term == process.term)
        && usize::from(matched[usize::from(process.node)].max(commit_index)) < process.log.len()
    {
        synced.log.pop();
    }
    synced.get_last_position()
}

/// Returns the floor if the reports of `process` end its recovery.
fn compute_floor(case: &Case, process: &Process) -> Option<Position> {
    let (reports, set) = (process.reports, process.set);
    let count_reports = |mask: NodeMask| (mask & reports.senders).count_ones();
    let proposed = (0..case.sets.len()).filter(|index| reports.proposals >> index & 1 == 1);
    let mut voter_sets = proposed
        .map(|index| case.sets[index].voters)
        .chain([set.members.voters]);
    let may_lack_forced_set = contains(set.members.voters, process.node.into())
        && (process.is_empty || (process.term >= EPOCH_TERM && set.position.term < EPOCH_TERM));
    let learners = match set.members.voters.count_ones() {
        2 if may_lack_forced_set => case.get_replicas() & !set.members.voters,
        _ => 0,
    };
    let is_only_learner_complete = reports.has_complete_learner
        && reports.voter_position.max(process.get_last_position()) < set.position
        && !case.is_mutated(Mutation::RecoveryIgnoresLearner);
    if learners & !reports.senders != 0 || is_only_learner_complete {
        return None;
    }
    if voter_sets.all(|voters| {
        let other_count = (voters & !(1 << process.node)).count_ones();
        count_reports(voters) >= other_count.min(voters.count_ones() / 2 + 1)
    }) {
        return Some(reports.voter_position);
    }
    let all = set.members.get_all();
    let is_complete = set.members.witnesses != 0
        && !may_lack_forced_set
        && (set.is_stable || case.is_mutated(Mutation::RecoveryIgnoresStability))
        && (reports.proposals == 0 || case.is_mutated(Mutation::RecoveryIgnoresProposals))
        && count_reports(all) >= all.count_ones().div_ceil(2);
    is_complete.then_some(reports.voter_position.max(reports.witness_position))
}

#[cfg(test)]
mod tests;
