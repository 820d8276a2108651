//! Short runs of the fault harness. The `cdg-faults` program does longer ones with new seeds.

use cdg_faults::checker::Summary;
use cdg_faults::{
    RunOptions, SharedRole, SingleFault, check_merges, record_local_cluster, record_single_faults,
};
use tempfile::TempDir;

const FAULT_COUNT: usize = 4;
const MERGE_ROUND_COUNT: usize = 2;

fn run_seed(seed: u64, run: impl FnOnce(&RunOptions) -> anyhow::Result<Summary>) {
    let directory = TempDir::with_prefix("cdg-faults-").unwrap();
    let options = RunOptions {
        binary: env!("CARGO_BIN_EXE_cdg").into(),
        directory: directory.path().to_owned(),
        seed,
    };
    match run(&options) {
        Ok(summary) => println!("seed {seed}: {summary:?}"),
        Err(error) => panic!("seed {seed} failed in {:?}: {error:#}", directory.keep()),
    }
}

#[test]
fn recorded_histories_satisfy_the_promises() {
    for seed in 1..=3 {
        run_seed(seed, |options| {
            options.check_run(record_local_cluster(
                options,
                FAULT_COUNT,
                SharedRole::Admin,
                None,
            ))
        });
    }
}

#[test]
fn a_restore_under_users_without_the_admin_role_satisfies_the_promises() {
    const SEED_WITH_RESTORES: u64 = 100;
    run_seed(SEED_WITH_RESTORES, |options| {
        let result = record_local_cluster(options, FAULT_COUNT, SharedRole::Write, None);
        options.check_run(result)
    });
}

fn hold_fault(fault: SingleFault) {
    run_seed(1, |options| {
        options.check_run(record_single_faults(options, fault))
    });
}

#[test]
fn users_make_progress_while_a_node_is_dead() {
    hold_fault(SingleFault::KillNode);
}

#[test]
fn users_make_progress_after_a_restart_beside_a_dead_node() {
    hold_fault(SingleFault::RestartBesideDeadNode);
}

#[test]
fn users_make_progress_after_a_reboot_beside_a_dead_node() {
    hold_fault(SingleFault::RebootBesideDeadNode);
}

#[test]
fn users_make_progress_while_a_node_is_paused() {
    hold_fault(SingleFault::PauseNode);
}

#[test]
fn users_make_progress_while_a_link_is_cut() {
    hold_fault(SingleFault::CutNodeLink);
}

#[test]
fn reads_of_large_forks_match_the_model() {
    run_seed(1, |options| check_merges(options, MERGE_ROUND_COUNT));
}
