//! A cluster and a backup that release 0.1 wrote.
//!
//! The cluster had three nodes and six threads with the message "first" when it was backed up. Then
//! the last thread was deleted, a fourth node was added, the other threads got the message "second",
//! and all nodes were killed. The token and the secret protect nothing but this fixture.

use std::process::Command;

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, run_command, run_json_command, wait_until};
use tempfile::TempDir;

use crate::support::{
    BINARY, create_command, download_messages, expect_command_error, open_cluster, start_cluster,
};

fn copy_fixture() -> TempDir {
    let directory = TempDir::new().unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/cluster-0.1/.");
    run_command(
        Command::new("cp")
            .args(["-R", source])
            .arg(directory.path()),
    )
    .unwrap();
    directory
}

fn assert_messages(cluster: &Cluster, thread_count: usize, expected: &[&str]) {
    for index in 0..thread_count {
        assert_eq!(
            download_messages(&cluster.get_endpoint(), &format!("project/thread-{index}")),
            expected
        );
    }
}

#[test]
fn nodes_migrate_to_one_cluster_id_even_if_one_is_empty() {
    let directory = copy_fixture();
    std::fs::remove_dir_all(directory.path().join("cluster/node-2/data")).unwrap();
    let cluster = open_cluster(&directory.path().join("cluster"), 4).unwrap();
    cluster.wait_until_healthy().unwrap();
    assert_messages(&cluster, 5, &["first", "second"]);
    assert_eq!(
        cluster.get_status(None).unwrap()["timeline"],
        "0000000000000000"
    );
}

#[test]
fn the_project_index_covers_released_threads() {
    let directory = copy_fixture();
    let cluster = open_cluster(&directory.path().join("cluster"), 4).unwrap();
    let has_all_prompts = || {
        let result = run_json_command(
            cluster
                .create_command()
                .args(["search", "second", "--json"]),
        )
        .ok()?;
        (result["prompts"].as_array()?.len() == 5).then_some(())
    };
    wait_until("each thread is indexed", DEFAULT_TIMEOUT, has_all_prompts).unwrap();
}

#[test]
fn backup_restores_the_same_cluster_id_and_is_adopted_only_by_that_cluster() {
    let directory = copy_fixture();
    let arguments = "cluster restore --backup backup --previous-dir cluster --output-dir restored --node 127.0.0.1:10";
    run_command(
        Command::new(BINARY)
            .args(arguments.split(' '))
            .current_dir(&directory),
    )
    .unwrap();
    let restored = open_cluster(&directory.path().join("restored"), 1).unwrap();
    assert_messages(&restored, 6, &["first"]);
    let original = open_cluster(&directory.path().join("cluster"), 4).unwrap();
    let [first_id, second_id] = [&original, &restored]
        .map(|cluster| cluster.get_status(None).unwrap()["cluster_id"].take());
    assert!(first_id.is_string() && first_id == second_id);

    let create_backup = |cluster: &Cluster| {
        let mut command = create_command(&cluster.get_endpoint(), "backup backup --timeout 100s");
        command.current_dir(&directory);
        command
    };
    let unrelated = start_cluster();
    expect_command_error(&mut create_backup(&unrelated), "other threads");
    assert!(
        run_command(&mut create_backup(&original))
            .unwrap()
            .contains("generation 2")
    );
}
