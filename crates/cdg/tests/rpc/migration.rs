//! The migration of a format 1 store survives kills, a full disk and concurrent opens, and leaves a
//! read-only store unchanged.

use std::time::Duration;

use cdg_testkit::{DEFAULT_TIMEOUT, Signal, send_signal, wait_until};

use super::*;

fn copy_fixture() -> TempDir {
    copy_store(
        concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/fixtures/formats/0.1/store"
        )
        .as_ref(),
    )
}

fn read_state(mut replica: RpcProcess) -> [Value; 2] {
    [replica.get_status(), replica.get_state_hash()]
}

/// Runs `interrupt` with rising arguments on new copies of the fixture, until it lets the migration end.
fn check_interruptions(interrupt: impl Fn(&Path, u32)) {
    let expected = read_state(start_replica(copy_fixture().path(), None));
    for step in 0.. {
        let directory = copy_fixture();
        interrupt(directory.path(), step);
        let has_ended = !directory.path().join("pack").exists();
        for replica in [(); 2].map(|()| start_replica(directory.path(), None)) {
            assert_eq!(read_state(replica), expected, "step {step}");
        }
        assert!(!directory.path().join("pack").exists());
        if has_ended {
            return;
        }
    }
}

#[test]
fn a_killed_migration_resumes() {
    check_interruptions(|store, step| {
        let replica = start_replica(store, None);
        std::thread::sleep(Duration::from_millis(2).mul_f64(1.1f64.powi(step as i32)));
        replica.kill();
    });
}

#[test]
fn a_migration_resumes_after_a_full_disk() {
    check_interruptions(|store, step| {
        let mut command = Command::new("sh");
        command.args([
            "-c",
            &format!("ulimit -S -f {} && exec \"$@\"", 16 * step),
            "sh",
            BINARY,
        ]);
        let output = command
            .args(["rpc", "--thread", THREAD, "--store"])
            .arg(store)
            .output()
            .unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    });
}

#[test]
fn a_read_only_store_is_read_without_a_change() {
    let expected = read_state(start_replica(copy_fixture().path(), None));
    let directory = copy_fixture();
    let run_shell = |script: &str| {
        cdg_testkit::run_command(
            Command::new("sh")
                .args(["-ec", script])
                .current_dir(&directory),
        )
        .unwrap()
    };
    let list_checksums = || run_shell("find . -type f -exec cksum {} + | sort");
    let checksums = list_checksums();
    run_shell("chmod -R a-w .");
    let mut command = Command::new("env");
    if run_shell("id -u").trim() == "0" {
        // Permissions apply to root only without this capability.
        command.args(["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override"]);
    }
    command
        .args([BINARY, "rpc", "--thread", THREAD, "--store"])
        .arg(directory.path());
    let mut replica = RpcProcess::start_command(&mut command).unwrap();
    let result = replica.call("append_message", json!({"role": "user", "text": "new"}));
    assert!(result.unwrap_err().to_string().contains("read-only"));
    assert_eq!(read_state(replica), expected);
    assert_eq!(list_checksums(), checksums);
    run_shell("chmod -R u+w .");
}

#[test]
fn another_process_finishes_a_paused_migration() {
    let (directory, mut paused) = loop {
        let directory = copy_fixture();
        let replica = start_replica(directory.path(), None);
        let has_name = |suffix: &str| {
            let mut entries = fs::read_dir(&directory).unwrap();
            entries.any(|entry| {
                entry
                    .unwrap()
                    .file_name()
                    .to_string_lossy()
                    .ends_with(suffix)
            })
        };
        while !has_name("migration") && !has_name(".log") {}
        assert!(send_signal(replica.get_pid(), Signal::Stop));
        if !has_name(".log") {
            break (directory, replica);
        }
    };
    let mut second = start_replica(directory.path(), None);
    let probe = || (!directory.path().join("pack").exists()).then_some(());
    wait_until("the migration ends", DEFAULT_TIMEOUT, probe).unwrap();
    second.append_prompt("after the migration");
    assert!(send_signal(paused.get_pid(), Signal::Continue));
    assert_eq!(paused.get_state_hash(), second.get_state_hash());
    assert!(!directory.path().join("migration").exists());
    assert_eq!(
        read_state(start_replica(directory.path(), None)),
        read_state(second)
    );
    cdg_testkit::run_command(&mut create_command("verify", directory.path())).unwrap();
}
