//! Short runs of the fault harness. `cdg-faults run` does longer ones with new seeds.

use cdg_faults::{RunOptions, record_local_cluster};
use tempfile::TempDir;

const FAULT_COUNT: usize = 4;

#[test]
fn recorded_histories_satisfy_the_promises() {
    for seed in 1..=3 {
        let directory = TempDir::with_prefix("cdg-faults-").unwrap();
        let options = RunOptions {
            binary: env!("CARGO_BIN_EXE_cdg").into(),
            directory: directory.path().to_owned(),
            seed,
        };
        match options.check_run(record_local_cluster(&options, FAULT_COUNT)) {
            Ok(summary) => println!("seed {seed}: {summary:?}"),
            Err(error) => panic!("seed {seed} failed in {:?}: {error:#}", directory.keep()),
        }
    }
}
