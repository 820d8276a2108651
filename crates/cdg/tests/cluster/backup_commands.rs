//! Backs up and restores a test's cluster.

use std::path::Path;
use std::process::Command;

use cdg_testkit::{Cluster, run_command, run_json_command};
use serde_json::Value;

use crate::support::{BINARY, create_command, open_cluster};

pub fn back_up_cluster(cluster: &Cluster, directory: &Path) -> Value {
    run_json_command(
        create_command(&cluster.get_endpoint(), "backup --json --timeout 100s").arg(directory),
    )
    .unwrap()
}

pub fn restore_cluster(
    lost_cluster: &Cluster,
    backup_directory: &Path,
    node_count: usize,
) -> Cluster {
    (0..3).for_each(|index| lost_cluster.wipe_node(index).unwrap());
    let directory = lost_cluster.get_scratch_path("restored");
    let mut command = Command::new(BINARY);
    command
        .args(["cluster", "restore", "--backup"])
        .arg(backup_directory)
        .arg("--output-dir")
        .arg(&directory);
    command
        .arg("--previous-dir")
        .arg(lost_cluster.get_data_directory());
    // `cdg cluster up` moves the nodes to reserved ports before it starts them.
    run_command(command.args((1..=node_count).map(|index| format!("--node=127.0.0.1:{index}0"))))
        .unwrap();
    open_cluster(&directory, node_count).unwrap()
}
