//! Adding, removing and moving nodes, and forced recovery.

use std::process::Command;

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, reserve_ports, run_command, search_files, wait_until};

use crate::failover::check_uploads_during;
use crate::support::{
    StandaloneNode, THREAD, create_command, download_messages, expect_command_error, list_field,
    start_cluster, start_tls_cluster, upload_message,
};

fn create_membership_command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = create_command(
        &cluster.get_endpoint(),
        &format!("cluster {arguments} --timeout 100s --cluster-dir"),
    );
    command.arg(cluster.get_data_directory());
    command
}

#[test]
fn node_is_replaced_under_load() {
    let cluster = start_tls_cluster();
    let (endpoint, directory) = (cluster.get_endpoint(), cluster.get_data_directory());
    let threads: Vec<_> = (0..8)
        .map(|index| format!("project/idle-{index}"))
        .collect();
    threads
        .iter()
        .for_each(|thread| upload_message(&endpoint, thread, thread));
    let ports = reserve_ports(10).unwrap();
    let new_address = format!("127.0.0.1:{}", ports.get_base());
    let create_cluster_command = |arguments: &str| create_membership_command(&cluster, arguments);

    let mut new_node = None;
    check_uploads_during(&cluster, |wait_for_uploads| {
        for _ in 0..2 {
            run_command(&mut create_cluster_command(&format!(
                "add-node {new_address}"
            )))
            .unwrap();
        }
        new_node = Some(StandaloneNode::start(&directory.join("node-4")));
        cluster.wait_until_healthy().unwrap();
        wait_for_uploads();
        run_command(&mut create_cluster_command("remove-node 1")).unwrap();
        cluster.wipe_node(0).unwrap();
        cluster.wait_until_healthy().unwrap();
    });
    let addresses = list_field(&cluster.get_status(None).unwrap()["nodes"], "address");
    assert_eq!(
        addresses,
        [&endpoint.addresses[1..], &[new_address]].concat()
    );
    expect_command_error(&mut create_cluster_command("remove-node 1"), "has no node");

    // Every remaining majority now includes the new node.
    cluster.kill_node(1).unwrap();
    for thread in &threads {
        assert_eq!(download_messages(&endpoint, thread), [thread.as_str()]);
    }
}

#[test]
fn witness_holds_no_text_and_covers_a_reboot_beside_a_dead_node() {
    const PROMPT: &str = "xq7distinctword";
    let cluster = start_tls_cluster();
    let (endpoint, directory) = (cluster.get_endpoint(), cluster.get_data_directory());
    let ports = reserve_ports(10).unwrap();
    let address = format!("127.0.0.1:{}", ports.get_base());
    let create_cluster_command =
        |arguments: String| create_membership_command(&cluster, &arguments);
    run_command(&mut create_cluster_command(format!(
        "add-node --witness {address}"
    )))
    .unwrap();
    assert_eq!(cluster.get_status(None).unwrap()["healthy"], false);
    let _witness = StandaloneNode::start(&directory.join("node-4"));
    cluster.wait_until_healthy().unwrap();
    let status = cluster.get_status(Some(THREAD)).unwrap();
    assert_eq!(status["witnesses"], serde_json::json!([address]));
    assert_eq!(status["nodes"][3]["state"], "witness");
    for arguments in [
        format!("add-node {address}"),
        "remove-node 4 --drain".to_owned(),
    ] {
        expect_command_error(&mut create_cluster_command(arguments), "remove it first");
    }

    cluster.kill_node(0).unwrap();
    upload_message(&endpoint, THREAD, PROMPT);
    cluster.reboot_node(1).unwrap();
    upload_message(&endpoint, THREAD, "after");
    assert_eq!(download_messages(&endpoint, THREAD), [PROMPT, "after"]);
    assert_eq!(
        cluster.get_status(None).unwrap()["timeline"],
        status["timeline"]
    );
    assert!(search_files(&directory.join("node-4"), &[PROMPT]).is_empty());

    cluster.restart_node(0).unwrap();
    run_command(&mut create_cluster_command("remove-node 4".to_owned())).unwrap();
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn drained_node_erases_its_threads_from_the_project_index() {
    const PROMPT: &str = "xq7distinctword";
    let cluster = start_cluster();
    upload_message(&cluster.get_endpoint(), THREAD, PROMPT);
    let directory = cluster.get_data_directory();
    let wait_for_prompt = |expects_prompt: bool| {
        wait_until("the index has the expected text", DEFAULT_TIMEOUT, || {
            let matches = search_files(&directory.join("node-1/data/index/records-3"), &[PROMPT]);
            (matches.is_empty() != expects_prompt).then_some(())
        })
        .unwrap()
    };
    wait_for_prompt(true);
    let ports = reserve_ports(10).unwrap();
    let arguments = format!("add-node 127.0.0.1:{}", ports.get_base());
    run_command(&mut create_membership_command(&cluster, &arguments)).unwrap();
    let _new_node = StandaloneNode::start(&directory.join("node-4"));
    cluster.wait_until_healthy().unwrap();
    run_command(&mut create_command(
        &cluster.get_endpoint(),
        "cluster remove-node 1 --drain --timeout 100s",
    ))
    .unwrap();
    wait_for_prompt(false);
}

#[test]
fn overlapping_commands_get_distinct_ids_and_report_what_happened() {
    let cluster = &start_cluster();
    let ports = reserve_ports(30).unwrap();
    let addresses = [0, 10, 20].map(|offset| format!("127.0.0.1:{}", ports.get_base() + offset));
    let run_membership_command = |arguments: String| {
        run_command(&mut create_membership_command(cluster, &arguments)).unwrap()
    };
    let wait_for_nodes = |condition: &dyn Fn(&serde_json::Value) -> bool| {
        wait_until("the status shows the change", DEFAULT_TIMEOUT, || {
            Some(cluster.get_status(None).ok()?["nodes"].take()).filter(condition)
        })
        .unwrap()
    };
    std::thread::scope(|scope| {
        for address in &addresses {
            scope.spawn(move || run_membership_command(format!("add-node east={address}")));
        }
    });
    let nodes = wait_for_nodes(&|nodes| nodes[5]["id"] == 6);
    for node in &nodes.as_array().unwrap()[3..] {
        let path = cluster
            .get_data_directory()
            .join(format!("node-{}/cdg.toml", node["id"]));
        let config = cdg_server::config::Config::load(&path).unwrap();
        assert_eq!(config.get_address().unwrap().to_string(), node["address"]);
        assert_eq!(node["zone"], "east");
    }

    // The new nodes never start, so node 3 keeps its replicas.
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| {
            expect_command_error(
                &mut create_membership_command(cluster, "remove-node 3"),
                "another command",
            )
        });
        wait_for_nodes(&|nodes| nodes[2]["state"] == "leaving");
        while !removal.is_finished() {
            run_membership_command(format!("add-node {}", cluster.get_node(2).address));
        }
    });
}

#[test]
fn directory_of_another_cluster_is_refused() {
    let (cluster, other) = (start_cluster(), start_cluster());
    let mut command = create_command(
        &cluster.get_endpoint(),
        "cluster remove-node 1 --cluster-dir",
    );
    expect_command_error(
        command.arg(other.get_data_directory()),
        "belongs to cluster",
    );
}

#[test]
fn node_that_starts_with_a_new_address_and_an_empty_disk_updates_the_member_list() {
    let cluster = start_cluster();
    let (node, ports) = (cluster.get_node(2), reserve_ports(10).unwrap());
    let new_address = format!("127.0.0.1:{}", ports.get_base());
    cluster.wipe_node(2).unwrap();
    let config = std::fs::read_to_string(&node.config_file).unwrap();
    std::fs::write(
        &node.config_file,
        config.replace(&node.address, &new_address),
    )
    .unwrap();
    let _process = StandaloneNode::start(node.config_file.parent().unwrap());
    wait_until(
        "the node is a member at its new address",
        DEFAULT_TIMEOUT,
        || {
            let status = cluster.get_status(None).ok()?;
            (status["healthy"] == true && status["nodes"][2]["address"] == new_address)
                .then_some(())
        },
    )
    .unwrap();
    let output = run_command(&mut create_membership_command(
        &cluster,
        &format!("add-node {new_address}"),
    ));
    assert!(output.unwrap().starts_with("Node 3 is a member"));
}

#[test]
fn forced_recovery_restores_service_on_a_new_timeline() {
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    upload_message(&endpoint, THREAD, "text");
    let before = cluster.get_status(None).unwrap();
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    (0..2).for_each(|index| cluster.reboot_node(index).unwrap());
    expect_command_error(
        &mut create_command(&endpoint, "cluster force-recover --timeout 100s"),
        "--accept-data-loss",
    );
    run_command(&mut create_command(
        &endpoint,
        "cluster force-recover --accept-data-loss --timeout 100s",
    ))
    .unwrap();
    let after = cluster.get_status(None).unwrap();
    assert!(after["cluster_id"] == before["cluster_id"] && after["timeline"] != before["timeline"]);
    assert_eq!(download_messages(&endpoint, THREAD), ["text"]);
}
