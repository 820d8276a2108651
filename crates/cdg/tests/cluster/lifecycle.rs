//! `cdg cluster up`, `cdg cluster status` and `cdg demo`.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use cdg_testkit::{
    Cluster, ClusterDescription, ClusterOptions, DEFAULT_TIMEOUT, Signal, is_process_running,
    reserve_ports, run_command, send_signal, spawn_server, wait_until,
};

use crate::support::{
    BINARY, THREAD, download_messages, expect_command_error, list_field, open_cluster,
    start_cluster, upload_message,
};

#[test]
fn demo_verifies_its_replicas_and_exits() {
    let output = run_command(Command::new(BINARY).args(["demo", "--exit"])).unwrap();
    assert!(output.contains("All 5 replicas agree."), "{output}");
    assert!(
        output.contains("The caches got") && !output.contains("served 0.0"),
        "{output}"
    );
}

#[test]
fn supervisor_outlives_a_node_and_stops_the_others_on_sigterm() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(30).unwrap());
    let mut command = Command::new(BINARY);
    command.current_dir(&directory).args([
        "cluster",
        "up",
        "--nodes",
        "3",
        "--data-dir",
        "relative",
    ]);
    command.args(["--base-port", &ports.get_base().to_string()]);
    let mut supervisor = spawn_server(command).unwrap();

    let path = directory.path().join("relative/cluster.json");
    let content = wait_until("cluster.json exists", DEFAULT_TIMEOUT, || {
        std::fs::read(&path).ok()
    })
    .unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let nodes = serde_json::from_slice::<ClusterDescription>(&content)
        .unwrap()
        .nodes;
    assert!(
        nodes
            .iter()
            .all(|node| node.data_dir.is_absolute() && node.data_dir.is_dir())
    );

    send_signal(nodes[0].pid, Signal::Kill);
    wait_until("the node is reaped", DEFAULT_TIMEOUT, || {
        (!is_process_running(nodes[0].pid)).then_some(())
    })
    .unwrap();
    send_signal(nodes[1].pid, Signal::Stop);
    assert!(supervisor.try_wait().unwrap().is_none());

    send_signal(supervisor.id(), Signal::Terminate);
    assert!(supervisor.wait().unwrap().success());
    assert!(!nodes.iter().any(|node| is_process_running(node.pid)));
}

#[test]
fn directory_reopens_on_other_ports_after_every_node_was_killed() {
    for node_count in [1, 3] {
        let directory = tempfile::tempdir().unwrap();
        let cluster = open_cluster(directory.path(), node_count).unwrap();
        upload_message(&cluster.get_endpoint(), THREAD, "before");
        let error = open_cluster(directory.path(), node_count).err().unwrap();
        assert!(
            error.to_string().contains("another process is using"),
            "{error}"
        );
        drop(cluster);

        let error = open_cluster(directory.path(), 2).err().unwrap();
        assert!(
            error
                .to_string()
                .contains(&format!("a cluster of {node_count} nodes")),
            "{error}"
        );
        let cluster = open_cluster(directory.path(), node_count).unwrap();
        upload_message(&cluster.get_endpoint(), THREAD, "after");
        assert_eq!(
            download_messages(&cluster.get_endpoint(), THREAD),
            ["before", "after"]
        );
    }
}

#[test]
fn occupied_port_fails_the_start_and_is_named() {
    let ports = reserve_ports(30).unwrap();
    let address = format!("127.0.0.1:{}", ports.get_base() + 11);
    let _listener = TcpListener::bind(&address).unwrap();
    let options = ClusterOptions {
        base_port: Some(ports.get_base()),
        ..ClusterOptions::default()
    };
    let error = Cluster::start_with(BINARY, options).err().unwrap();
    assert!(
        error
            .to_string()
            .contains(&format!("failed to listen on {address}")),
        "{error}"
    );
}

#[test]
fn status_names_the_replicas_and_reflects_a_dead_node() {
    let cluster = Cluster::start(BINARY, 5).unwrap();
    cluster.wait_until_healthy().unwrap();
    let status = cluster.get_status(Some(THREAD)).unwrap();
    assert_eq!(
        list_field(&status["nodes"], "address"),
        cluster.get_endpoint().addresses
    );
    assert_eq!(status["shards"].as_array().unwrap().len(), 256);
    let replicas = status["replicas"].as_array().unwrap();
    assert!(
        replicas.len() == 3 && replicas.contains(&status["host"]),
        "{replicas:?}"
    );

    cluster.kill_node(0).unwrap();
    wait_until("the status is unhealthy", DEFAULT_TIMEOUT, || {
        (cluster.get_status(None).ok()?["healthy"] == false).then_some(())
    })
    .unwrap();
    cluster.restart_node(0).unwrap();
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn serve_rejects_a_used_data_directory_and_unknown_settings() {
    let cluster = start_cluster();
    let mut command = Command::new(BINARY);
    command.args(&cluster.get_node(0).command[1..]);
    expect_command_error(&mut command, "failed to open");
    cluster
        .edit_config(0, |text| text + "[limits]\nmax_conections = 1\n")
        .unwrap();
    expect_command_error(&mut command, "unknown field `max_conections`");
}
