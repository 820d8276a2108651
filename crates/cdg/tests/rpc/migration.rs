//! The migration of a format 1 store survives kills, a full disk and concurrent opens.

use std::time::Duration;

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
