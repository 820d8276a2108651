//! Quick searches. `docs/internals/simulator.md` has the commands for the long ones.

use cdg_quorum_model::{
    Case, Mutation, Outcome, Violation, find_case, list_cases, search_exhaustively, search_randomly,
};

#[test]
fn small_cases_have_no_violation_in_any_state() {
    for name in ["three-voters", "one-witness", "force-demoted"] {
        let case = Case {
            max_election_count: 1,
            max_reboot_count: 0,
            has_replaced_machine: false,
            ..find_case(name).unwrap()
        };
        let outcome = search_exhaustively(&case, usize::MAX);
        assert!(
            matches!(outcome, Outcome::Complete { .. }),
            "{name}: {outcome:#?}"
        );
    }
}

#[test]
fn random_walks_of_every_case_find_no_violation() {
    for case in list_cases() {
        let outcome = search_randomly(&case, 0, 200_000);
        assert!(
            matches!(outcome, Outcome::Incomplete { .. }),
            "{}: {outcome:#?}",
            case.name
        );
    }
}

#[test]
fn removed_rules_have_counterexamples() {
    for (name, mutation) in [
        ("three-voters", Mutation::MarkerIgnoresDisk),
        ("three-voters", Mutation::MarkerRaisesIncarnation),
        ("two-witnesses", Mutation::CandidateKeepsVotes),
        ("force-move", Mutation::ForcingIgnoresProposals),
        ("force-demoted", Mutation::VoterKeepsForcedVoters),
        ("force-demoted", Mutation::ProposedVoterCannotLead),
        ("add-witness", Mutation::RecoveryIgnoresStability),
    ] {
        let case = Case {
            mutation: Some(mutation),
            // Electability is checked only while all disks are intact.
            has_bad_disk: !matches!(
                mutation,
                Mutation::VoterKeepsForcedVoters | Mutation::ProposedVoterCannotLead
            ),
            ..find_case(name).unwrap()
        };
        let outcome = search_randomly(&case, 1, 10_000_000);
        assert!(
            matches!(outcome, Outcome::Violated { .. }),
            "{mutation:?}: {outcome:?}"
        );
    }
}

#[test]
fn witness_that_runs_ahead_blocks_elections() {
    let case = Case {
        mutation: Some(Mutation::WitnessRunsAhead),
        ..find_case("one-witness").unwrap()
    };
    let outcome = search_randomly(&case, 1, 1_000_000);
    assert!(
        matches!(
            outcome,
            Outcome::Violated {
                violation: Violation::BlockedElection,
                ..
            }
        ),
        "{outcome:?}"
    );
}
