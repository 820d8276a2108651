//! Files over 64 MiB, which no process keeps in heap memory.

use cdg_delta::limits::MAX_BLOB_BYTES;

use crate::fixture::Checkout;
use crate::syncing::start_host;

const FILE_MIB: u32 = 400;
/// Below the size of the file.
const DATA_LIMIT_MIB: u32 = 384;

fn run_with_memory_limit(checkout: &Checkout, script: &str) -> String {
    // Each thread's stack counts toward the limit.
    checkout.run_steps(&format!(
        "export RAYON_NUM_THREADS=2; ulimit -d {}; {script}",
        DATA_LIMIT_MIB << 10
    ))
}

#[test]
fn a_large_file_is_recorded_synced_and_changed_within_a_memory_limit() {
    let (_cluster, owner) = start_host();
    let script =
        format!("yes row | head -c {FILE_MIB}M > data.csv; cdg sync; cdg clone shop/tax ../guest");
    run_with_memory_limit(&owner, &script);
    let guest = owner.get_sibling("guest");
    run_with_memory_limit(&guest, "cmp data.csv ../shop/data.csv; cdg sync");
    run_with_memory_limit(&owner, "echo last >> data.csv; cdg sync");
    run_with_memory_limit(&guest, "cdg sync; cmp data.csv ../shop/data.csv");
}

#[test]
fn a_committed_large_file_is_imported_and_exported() {
    let checkout = Checkout::create_repository();
    checkout.run_shell("yes row | head -c 70M > data.csv");
    checkout.commit_all();
    assert_eq!(checkout.init_thread()["imported_count"], 2);
    let fork = checkout.create_fork("fork");
    fork.run_steps("echo last >> data.csv; cdg export git -b large --repository ../shop");
    checkout.run_shell("git show large:data.csv | cmp - ../fork/data.csv");
}

#[test]
fn a_file_over_the_limit_is_listed() {
    let checkout = Checkout::create_thread();
    checkout.run_shell(&format!("truncate -s {} data.bin", MAX_BLOB_BYTES + 1));
    let status = checkout.run_cdg("status");
    assert!(status.contains("data.bin is not recorded: "), "{status}");
    assert!(status.contains(&MAX_BLOB_BYTES.to_string()), "{status}");
}
