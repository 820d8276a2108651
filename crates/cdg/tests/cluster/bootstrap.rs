//! Nodes that start from empty volumes and one shared directory, as in `deploy/kubernetes.yaml`.

use std::fs;
use std::process::Command;

use cdg_testkit::{DEFAULT_TIMEOUT, reserve_ports, run_command, run_json_command, wait_until};

use crate::support::{BINARY, StandaloneNode, expect_command_error};

#[test]
fn only_the_command_creates_a_cluster_on_empty_volumes() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(9).unwrap());
    let root = directory.path();
    let addresses = [0, 3, 6].map(|offset| format!("127.0.0.1:{}", ports.get_base() + offset));
    let create_command = |arguments: &str| {
        let mut command = Command::new(BINARY);
        let token = fs::read_to_string(root.join("secret/admin.token")).unwrap_or_default();
        command.current_dir(root).args(arguments.split(' '));
        command.envs([("CDG_SERVER", addresses.join(",")), ("CDG_TOKEN", token)]);
        command
    };
    for name in ["secret", "other"] {
        let nodes = addresses.join(" --node ");
        run_command(&mut create_command(&format!(
            "cluster init --shards 8 --output-dir {name} --node {nodes}"
        )))
        .unwrap();
        (1..=3).for_each(|id| fs::remove_dir_all(root.join(format!("{name}/node-{id}"))).unwrap());
    }
    let create_node_command = |secret: &str, volume: usize, address: &str| {
        create_command(&format!(
            "serve --cluster-dir {secret} --node-dir volume-{volume} --address {address}"
        ))
    };
    let get_log_path = |index: usize| root.join(format!("{index}.log"));
    let start_node = |index: usize| {
        StandaloneNode::start_command(
            create_node_command("secret", index, &addresses[index]),
            &get_log_path(index),
        )
    };
    let start_waiting_nodes = || {
        let nodes = [0, 1, 2].map(start_node);
        for index in 0..3 {
            let is_waiting = || {
                fs::read_to_string(get_log_path(index))
                    .ok()?
                    .find("has no data")
            };
            wait_until("the node waits", DEFAULT_TIMEOUT, is_waiting).unwrap();
        }
        expect_command_error(&mut create_command("threads --timeout 2s"), "error");
        nodes
    };
    let wait_until_healthy = || {
        let check_health = || run_command(&mut create_command("cluster status --check")).ok();
        wait_until("the cluster is healthy", DEFAULT_TIMEOUT, check_health).unwrap();
    };
    let erase_volume = |index: usize| {
        let erase = || fs::remove_dir_all(root.join(format!("volume-{index}"))).ok();
        wait_until("the node's workers have exited", DEFAULT_TIMEOUT, erase).unwrap();
    };

    let mut nodes = start_waiting_nodes().map(Some);
    run_command(&mut create_command("cluster bootstrap --node-dir volume-1")).unwrap();
    wait_until_healthy();
    run_command(&mut create_command(
        "token create --user alice --role web=read",
    ))
    .unwrap();
    expect_command_error(
        &mut create_command("cluster bootstrap --node-dir volume-0"),
        "has data",
    );
    for (secret, volume, address, expected) in [
        ("secret", 0, "127.0.0.1:1", "has no member"),
        ("secret", 0, &addresses[1], "belongs to node 1"),
        ("other", 0, &addresses[0], "belongs to node 1"),
    ] {
        expect_command_error(&mut create_node_command(secret, volume, address), expected);
    }

    for index in [1, 0] {
        nodes[index] = None;
        erase_volume(index);
        nodes[index] = Some(start_node(index));
        wait_until_healthy();
    }
    let tokens = run_json_command(&mut create_command("token list --json")).unwrap();
    assert_eq!(tokens["tokens"][0]["user"], "alice");

    drop(nodes);
    (0..3).for_each(erase_volume);
    start_waiting_nodes();
}
