//! Adding and removing nodes.

use cdg_testkit::{reserve_ports, run_command};

use crate::failover::check_uploads_during;
use crate::support::{
    StandaloneNode, create_command, download_messages, expect_command_error, list_field,
    start_tls_cluster, upload_message,
};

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
    let create_cluster_command = |arguments: &str| {
        let mut command = create_command(
            &endpoint,
            &format!("cluster {arguments} --timeout 100s --cluster-dir"),
        );
        command.arg(directory);
        command
    };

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
