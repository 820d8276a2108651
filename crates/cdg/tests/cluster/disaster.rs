//! Runs the commands of "Disaster recovery" in docs/guides/backup.md, as they are written there.

use std::process::Command;

use cdg_testkit::{DEFAULT_TIMEOUT, run_command, wait_until};

use crate::support::{
    Client, StandaloneNode, THREAD, create_command, create_token, download_messages, list_threads,
    start_tls_cluster,
};

const MANUAL: &str = include_str!("../../../../docs/guides/backup.md");
const DELETED_THREAD: &str = "web/obsolete";

/// Returns the lines of the section's shell blocks, without comments.
fn list_documented_commands() -> Vec<String> {
    let section = MANUAL
        .split("\n## ")
        .find(|section| section.starts_with("Disaster recovery"));
    let text = section.unwrap().replace("\\\n", "");
    let blocks = text
        .split("```")
        .filter_map(|block| block.strip_prefix("sh\n"));
    let lines = blocks
        .flat_map(str::lines)
        .map(|line| line.split('#').next().unwrap().trim());
    lines
        .filter(|line| !line.is_empty())
        .map(String::from)
        .collect()
}

#[test]
fn documented_procedure_recovers_everything_that_a_backup_or_a_replica_holds() {
    let cluster = start_tls_cluster();
    let (admin, backup_directory) = (cluster.get_endpoint(), cluster.get_scratch_path("backup"));
    let restored_directory = cluster.get_scratch_path("restored");
    let [alice, bob] = ["alice", "bob"]
        .map(|user| create_token(&cluster, &format!("--user {user} --role *=write")));
    let [mut laptop, mut obsolete] =
        [THREAD, DELETED_THREAD].map(|thread| Client::start(&alice, thread));
    laptop
        .append_message("in the backup")
        .sync_thread()
        .unwrap();
    run_command(create_command(&admin, "backup --timeout 100s").arg(&backup_directory)).unwrap();
    for client in [&mut laptop, &mut obsolete] {
        client
            .append_message("after the backup")
            .sync_thread()
            .unwrap();
    }

    let create_documented_command = |line: &str| -> Command {
        let words = line.split_whitespace().skip(1).map(|word| match word {
            "/backups/cdg" => backup_directory.to_str().unwrap(),
            "production" => cluster.get_data_directory().to_str().unwrap(),
            "restored" => restored_directory.to_str().unwrap(),
            "cdg1.example.com:7400" => &admin.addresses[0],
            "cdg2.example.com:7400" => &admin.addresses[1],
            "cdg3.example.com:7400" => &admin.addresses[2],
            word => word,
        });
        let mut command = Command::new(crate::support::BINARY);
        admin.apply_to(command.args(words));
        command
    };
    let mut nodes = Vec::new();
    for line in list_documented_commands() {
        match &*line {
            "sudo systemctl disable --now cdg" => {
                (0..3).for_each(|index| cluster.wipe_node(index).unwrap())
            }
            "sudo systemctl enable --now cdg" => {
                nodes.extend((1..=3).map(|id| {
                    StandaloneNode::start(&restored_directory.join(format!("node-{id}")))
                }));
            }
            "cdg cluster status --check" => {
                wait_until("the cluster is healthy", DEFAULT_TIMEOUT, || {
                    run_command(&mut create_documented_command(&line)).ok()
                })
                .unwrap();
            }
            _ => drop(run_command(&mut create_documented_command(&line)).unwrap()),
        }
    }

    assert_eq!(download_messages(&alice, THREAD), ["in the backup"]);
    laptop.sync_thread().unwrap();
    assert_eq!(
        download_messages(&alice, THREAD),
        ["in the backup", "after the backup"]
    );
    Client::start(&bob, THREAD).expect_sync_error("unauthorized");
    obsolete.sync_thread().unwrap_err();
    assert_eq!(list_threads(&admin), [THREAD]);
}
