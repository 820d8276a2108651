//! Short runs of the fault harness. The `cdg-faults` program does longer ones with new seeds.

use cdg_faults::checker::Summary;
use cdg_faults::{RunOptions, check_merges, record_local_cluster};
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
            options.check_run(record_local_cluster(options, FAULT_COUNT))
        });
    }
}

#[test]
fn reads_of_large_forks_match_the_model() {
    run_seed(1, |options| check_merges(options, MERGE_ROUND_COUNT));
}
