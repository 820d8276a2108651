//! Saved deltas survive kills, full disks and damaged caches.

use std::time::Duration;

use cdg_testkit::{Signal, run_json_command, send_signal};

use super::*;

fn verify_store(store: &Path) -> Value {
    run_json_command(create_command("verify", store).arg("--json")).unwrap()
}

fn generate_incompressible_text(length: usize) -> String {
    rand::distr::SampleString::sample_string(&rand::distr::Alphanumeric, &mut rand::rng(), length)
}

/// Inserts unique lines until the process is killed, and returns those that were confirmed.
fn write_until_killed(store: &Path, label: &str, kill_delay: Duration) -> Vec<String> {
    let mut replica = start_replica(store, None);
    replica.get_status();
    let pid = replica.get_pid();
    let large_text = generate_incompressible_text(100_000);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(kill_delay);
            assert!(send_signal(pid, Signal::Kill));
        });
        let write_line = |index| {
            if index % 8 == 7 {
                replica
                    .call(
                        "append_message",
                        json!({"role": "tool", "text": large_text}),
                    )
                    .ok()?;
            }
            let line = format!("<{label} {index}>");
            let splices = json!([[0, 0, "\n"], [0, 0, line]]);
            replica
                .call("edit_file", json!({"path": PATH, "splices": splices}))
                .ok()
                .map(|_| line)
        };
        (0..).map_while(write_line).collect()
    })
}

#[test]
fn killing_processes_that_share_a_store_loses_nothing_saved() {
    let (directory, mut replica) = create_replica(None);
    replica.create_file("");
    replica.kill();
    let store = directory.path();
    let run_writer = |writer_index: u64| -> Vec<String> {
        let run_round = |round: u64| {
            write_until_killed(
                store,
                &format!("{writer_index} {round}"),
                Duration::from_millis(7 * round + writer_index),
            )
        };
        (0..15).flat_map(run_round).collect()
    };
    let saved_lines: Vec<String> = std::thread::scope(|scope| {
        let writers =
            [0, 1, 2, 3].map(|writer_index| scope.spawn(move || run_writer(writer_index)));
        writers
            .into_iter()
            .flat_map(|writer| writer.join().unwrap())
            .collect()
    });

    let text = start_replica(store, None).read_text();
    let lines: std::collections::HashSet<&str> = text.lines().collect();
    assert!(!saved_lines.is_empty());
    assert!(saved_lines.iter().all(|line| lines.contains(line.as_str())));
    assert!(!lines.contains(""), "a request was applied in part");
    assert_eq!(
        lines.len(),
        text.lines().count(),
        "a request was applied twice"
    );
    assert_eq!(verify_store(store)["has_state_mismatch"], false);
}

#[cfg(target_os = "linux")]
pub fn limit_file_size(replica: &RpcProcess, byte_count: u64) {
    let (pid, limits) = (
        replica.get_pid().cast_signed(),
        (byte_count, rlimit::INFINITY),
    );
    rlimit::prlimit(pid, rlimit::Resource::FSIZE, Some(limits), None).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_refuses_writes_until_space_returns() {
    let (directory, mut replica) = create_replica(None);
    replica.create_file("");
    limit_file_size(&replica, 64 * 1024);
    let mut expected = String::new();
    // Large insertions exceed the limit in a data file, and small ones in the log.
    for length in [100_000, 10] {
        let error = loop {
            let text = generate_incompressible_text(length);
            match replica.call(
                "edit_file",
                json!({"path": PATH, "splices": [[0, 0, text]]}),
            ) {
                Ok(_) => expected.insert_str(0, &text),
                Err(error) => break error,
            }
        };
        assert_eq!(error.get_rpc_kind(), Some("storage"));
        assert!(replica.read_text() == expected);
    }

    limit_file_size(&replica, rlimit::INFINITY);
    let text = generate_incompressible_text(100_000);
    replica.splice_text(0, 0, &text);
    replica.kill();
    assert!(start_replica(directory.path(), None).read_text() == text + &expected);
    verify_store(directory.path());
}

#[test]
fn verify_rebuilds_damaged_snapshots_and_reports_damaged_history() {
    let (directory, mut replica) = create_replica(None);
    let store = directory.path();
    replica.create_file(&generate_incompressible_text(100_000));
    let splices: Value = (0..50_000).map(|offset| json!([offset, 1, "k"])).collect();
    replica.request("edit_file", json!({"path": PATH, "splices": splices}));
    let state = replica.get_state_hash();
    replica.close().unwrap();
    let flip_bit = |path: &Path| {
        let mut bytes = fs::read(path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    };

    for entry in fs::read_dir(store.join("snapshots")).unwrap() {
        flip_bit(&entry.unwrap().path());
    }
    assert_eq!(
        start_replica(copy_store(store).path(), None).get_state_hash(),
        state
    );
    let report = verify_store(store);
    assert!(
        report["damaged_snapshot_count"] != 0 && report["hash"] == state["hash"],
        "{report}"
    );
    let report = verify_store(store);
    assert!(
        report["snapshot_count"] != 0 && report["damaged_snapshot_count"] == 0,
        "{report}"
    );

    for entry in fs::read_dir(store.join("data")).unwrap() {
        flip_bit(&entry.unwrap().path());
    }
    let output = create_command("verify", store).output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("corrupt")
    );
    fs::remove_dir_all(store.join("snapshots")).unwrap();
    let error = start_replica(store, None)
        .call("read_file", json!({"path": PATH}))
        .unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("corrupt"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_store_opens_for_reading_on_a_full_disk() {
    for has_log in [false, true] {
        let (directory, mut replica) = create_replica(None);
        replica.create_file("saved");
        if has_log {
            replica.kill()
        } else {
            replica.close().unwrap()
        }
        let mut command = Command::new("sh");
        command.args(["-c", "ulimit -S -f 0 && exec \"$@\"", "sh", BINARY]);
        command
            .args(["rpc", "--thread", THREAD, "--store"])
            .arg(directory.path());
        let mut replica = RpcProcess::start_command(&mut command).unwrap();
        assert_eq!(replica.read_text(), "saved");
        let error = replica
            .call("remove_file", json!({"path": PATH}))
            .unwrap_err();
        assert_eq!(error.get_rpc_kind(), Some("storage"));
        start_replica(directory.path(), None).splice_text(5, 0, " twice");
        assert_eq!(replica.read_text(), "saved twice");

        limit_file_size(&replica, rlimit::INFINITY);
        replica.splice_text(6, 5, "again");
        replica.kill();
        assert_eq!(
            start_replica(directory.path(), None).read_text(),
            "saved again"
        );
    }
}

#[test]
fn a_process_that_reads_the_files_of_its_open_store_loses_no_later_save() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = cdg_client::Replica::open(directory.path(), THREAD, "ann").unwrap();
    for path in ["before", "after"] {
        replica
            .write(|transaction| transaction.create_file(path, "", Default::default()))
            .unwrap();
        assert!(!cdg_testkit::search_files(directory.path(), &[path]).is_empty());
        start_replica(directory.path(), None).close().unwrap();
    }
    std::mem::forget(replica);
    let files = start_replica(directory.path(), None).request("list_files", json!({}));
    assert_eq!(files["paths"], json!(["after", "before"]));
}
