//! Random seeds. `cargo run -p cdg-sim -- --seed SEED --verbose` replays a failure.

use cdg_sim::{Fault, run_seed, run_seeds};
use clap::ValueEnum;

#[test]
fn seeds_pass_and_reach_every_fault() {
    let summary = run_seeds(0..300);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for fault in Fault::value_variants() {
        assert!(
            summary.fault_counts.get(fault) > Some(&0),
            "{fault:?} never took effect"
        );
    }
    for (event, count) in summary.event_counts {
        assert!(count > 0, "{event} is zero");
    }
}

#[test]
fn a_seed_determines_the_whole_run() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}

/// In this run, a new node leads the membership group before it learns a shard's replica set.
#[test]
fn a_voter_of_an_unknown_replica_set_stays_a_member() {
    let seed = 84_922_078_227_405;
    let violations = run_seeds(seed..seed + 1).violations;
    assert!(violations.is_empty(), "{violations:#?}");
}

/// In these runs, one of two voters reports a divergent history and then discards it. The group is
/// a shard in the first run, and only the membership group in the second.
#[test]
fn a_voter_is_queried_again_after_a_divergent_report() {
    for seed in [127_835_524_906_759, 36_987_890_191_749] {
        let violations = run_seeds(seed..seed + 1).violations;
        assert!(violations.is_empty(), "{violations:#?}");
    }
}
