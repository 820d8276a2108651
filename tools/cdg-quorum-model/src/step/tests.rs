//! Counterexamples that random walks rarely find.

use super::*;
use crate::cases::find_case;

fn create_append(actor: usize, peer: usize, length: u8) -> Step {
    Step::Append {
        actor,
        peer,
        length,
        is_reply_lost: false,
    }
}

/// Runs `steps` in the case `name`, and returns the number before the first one that is not enabled.
fn run_steps(name: &str, steps: &[Step], mutation: Option<Mutation>) -> Result<usize, Violation> {
    let case = Case {
        mutation,
        ..find_case(name).unwrap()
    };
    let mut state = case.create_initial_state();
    for (index, &step) in steps.iter().enumerate() {
        match apply_step(&case, &state, step)? {
            Some(next) => state = next,
            None => return Ok(index),
        }
    }
    Ok(steps.len())
}

#[test]
fn empty_disk_and_marked_old_disk_do_not_continue_with_the_excluded_nodes() {
    let list_forced_steps = |partner: usize, length| {
        vec![
            Step::Force {
                running: 1 | 1 << partner,
            },
            Step::Campaign { actor: 0 },
            Step::RequestVote {
                actor: 0,
                peer: partner,
            },
            create_append(0, partner, length + 1),
            Step::Sync { actor: 0 },
            Step::Commit { actor: 0 },
            Step::ProposeSet { actor: 0 },
            create_append(0, partner, length + 2),
            Step::Sync { actor: 0 },
            Step::Commit { actor: 0 },
        ]
    };
    let demotion_steps = vec![
        Step::ProposeSet { actor: 0 },
        create_append(0, 1, 1),
        Step::Sync { actor: 0 },
        Step::Commit { actor: 0 },
        Step::Announce { actor: 0, peer: 1 },
    ];
    let old_disk = Step::RollBack {
        actor: 0,
        length: 0,
        is_replaced: false,
    };
    for (name, first_steps, excluded, length) in [
        ("force-demoted", demotion_steps, &[1][..], 1),
        ("force-witness", Vec::new(), &[1, 3], 0),
    ] {
        for (fault, mutation) in [
            (
                Step::EmptyDisk { actor: 0 },
                Mutation::EmptyDiskSkipsReplica,
            ),
            (old_disk, Mutation::MarkerOmitsEpoch),
        ] {
            let mut steps = [
                first_steps.clone(),
                list_forced_steps(2, length),
                vec![fault],
            ]
            .concat();
            steps.extend(excluded.iter().map(|&peer| Step::Query { actor: 0, peer }));
            steps.push(Step::Campaign { actor: 1 });
            let vote_index = steps.len();
            let followers = [&[0], &excluded[1..]].concat();
            steps.extend(
                followers
                    .iter()
                    .map(|&peer| Step::RequestVote { actor: 1, peer }),
            );
            steps.push(Step::Sync { actor: 1 });
            steps.extend(
                followers
                    .iter()
                    .map(|&peer| create_append(1, peer, length + 1)),
            );
            steps.push(Step::Commit { actor: 1 });
            assert_eq!(run_steps(name, &steps, None), Ok(vote_index));
            assert_eq!(
                run_steps(name, &steps, Some(mutation)),
                Err(Violation::LostEntry)
            );
        }
    }
}

#[test]
fn voter_waits_while_only_the_learner_has_the_committed_set() {
    let steps = [
        Step::Write { actor: 0 },
        Step::Sync { actor: 0 },
        create_append(0, 2, 1),
        Step::Commit { actor: 0 },
        // The forced voters commit the demotion of node 2, which node 1 has not received.
        Step::ProposeSet { actor: 0 },
        Step::Sync { actor: 0 },
        Step::Force { running: 0b101 },
        Step::Campaign { actor: 0 },
        Step::RequestVote { actor: 0, peer: 2 },
        create_append(0, 2, 3),
        Step::Sync { actor: 0 },
        Step::Commit { actor: 0 },
        Step::Announce { actor: 0, peer: 2 },
        Step::EmptyDisk { actor: 0 },
        Step::Query { actor: 0, peer: 2 },
        Step::Query { actor: 0, peer: 1 },
        Step::Reboot { actor: 1 },
        Step::Query { actor: 1, peer: 0 },
        Step::Campaign { actor: 1 },
        Step::RequestVote { actor: 1, peer: 0 },
        create_append(1, 0, 1),
        Step::Sync { actor: 1 },
        Step::Commit { actor: 1 },
    ];
    // Node 0 refuses its vote.
    assert_eq!(
        run_steps("force-demoted", &steps, None),
        Ok(steps.len() - 4)
    );
    let mutation = Some(Mutation::RecoveryIgnoresLearner);
    assert_eq!(
        run_steps("force-demoted", &steps, mutation),
        Err(Violation::LostEntry)
    );
}

#[test]
fn floor_includes_the_log_of_a_forced_partner() {
    let steps = [
        Step::ProposeSet { actor: 0 },
        create_append(0, 1, 1),
        Step::Sync { actor: 0 },
        Step::Commit { actor: 0 },
        Step::Announce { actor: 0, peer: 1 },
        // Only node 0 knows that the forced set is committed.
        Step::Force { running: 0b101 },
        Step::Campaign { actor: 0 },
        Step::RequestVote { actor: 0, peer: 2 },
        create_append(0, 2, 2),
        Step::Sync { actor: 0 },
        Step::Commit { actor: 0 },
        Step::ProposeSet { actor: 0 },
        create_append(0, 2, 3),
        Step::Sync { actor: 0 },
        Step::Commit { actor: 0 },
        Step::EmptyDisk { actor: 0 },
        Step::Query { actor: 0, peer: 2 },
        Step::Query { actor: 0, peer: 1 },
        Step::Reboot { actor: 1 },
        Step::Query { actor: 1, peer: 0 },
        Step::Campaign { actor: 1 },
        Step::RequestVote { actor: 1, peer: 0 },
        create_append(1, 0, 2),
        Step::Sync { actor: 1 },
        Step::Commit { actor: 1 },
    ];
    // Node 0 refuses its vote.
    assert_eq!(
        run_steps("force-demoted", &steps, None),
        Ok(steps.len() - 4)
    );
    let mutation = Some(Mutation::FloorIgnoresProposedVoter);
    assert_eq!(
        run_steps("force-demoted", &steps, mutation),
        Err(Violation::LostEntry)
    );
}

/// See `journal/bugs/excluded_voter_keeps_a_lost_proposal.md`.
#[test]
fn node_is_electable_while_only_the_excluded_voter_has_a_proposal() {
    let steps = [
        // Node 0 demotes node 2.
        Step::ProposeSet { actor: 0 },
        create_append(0, 1, 1),
        create_append(0, 2, 1),
        Step::Sync { actor: 0 },
        Step::Commit { actor: 0 },
        // Node 2 leads, and loses a proposal that only node 1 has received.
        Step::Force { running: 0b101 },
        Step::Campaign { actor: 2 },
        Step::RequestVote { actor: 2, peer: 0 },
        create_append(2, 0, 2),
        Step::Sync { actor: 2 },
        Step::Commit { actor: 2 },
        Step::ProposeSet { actor: 2 },
        create_append(2, 1, 3),
        Step::Resume { actor: 2 },
        // Node 0 leads, and loses an entry that only node 2 has received.
        Step::Campaign { actor: 0 },
        Step::RequestVote { actor: 0, peer: 2 },
        create_append(0, 2, 3),
        Step::Resume { actor: 0 },
    ];
    assert_eq!(run_steps("force-demoted", &steps, None), Ok(steps.len()));
    let mutation = Some(Mutation::ExcludedVoterUsesProposal);
    assert_eq!(
        run_steps("force-demoted", &steps, mutation),
        Err(Violation::NoElectableNode)
    );
}
