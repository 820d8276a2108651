//! Peak memory of replicas whose history is much larger than their files.

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use super::*;

fn read_peak_mib(replica: &RpcProcess) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", replica.get_pid())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:"));
    let kib = line.unwrap().split_whitespace().nth(1).unwrap();
    kib.parse::<u64>().unwrap() >> 10
}

#[test]
fn a_joiner_of_500_rewrites_of_a_large_file_stays_under_256_mib() {
    const FILE_LENGTH: usize = 2_000_000;
    const REWRITE_COUNT: usize = 500;
    let create_text = |round: usize| format!("{round:>49}\n").repeat(FILE_LENGTH / 50);
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (_source, mut writer) = create_replica(Some(&endpoint));
    writer.append_prompt("Regenerate the file");
    let first_version = writer.create_file(&create_text(0));
    for round in 1..=REWRITE_COUNT {
        writer.splice_text(0, FILE_LENGTH, &create_text(round));
    }
    writer.sync();

    let (directory, mut joiner) = create_replica(Some(&endpoint));
    joiner.sync();
    let has_large_snapshot = || {
        let mut entries = fs::read_dir(directory.path().join("snapshots")).ok()?;
        entries.find_map(|entry| (entry.ok()?.metadata().ok()?.len() > 1 << 20).then_some(()))
    };
    wait_until(
        "the idle joiner writes a snapshot",
        DEFAULT_TIMEOUT,
        has_large_snapshot,
    )
    .unwrap();
    assert!(joiner.read_text() == create_text(REWRITE_COUNT));
    let old_file = joiner.request("read_file", json!({"path": PATH, "version": first_version}));
    assert!(old_file["text"] == create_text(0));
    let peak_mib = read_peak_mib(&joiner);
    assert!(peak_mib < 256, "peak memory is {peak_mib} MiB");
}
