//! A cluster that keeps running after a restore has replaced it.

use std::process::Command;

use cdg_client::Store;
use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, Endpoint, run_command, wait_until};
use serde_json::json;

use crate::backup::back_up_cluster;
use crate::support::{
    BINARY, Client, THREAD, create_command, download_messages, expect_command_error, open_cluster,
    start_cluster, upload_message,
};

/// Returns a cluster and two successive restores of it. They share the first one's backup directory.
fn start_restores() -> Vec<Cluster> {
    let mut clusters = vec![start_cluster()];
    let backup = clusters[0].get_scratch_path("backup");
    upload_message(&clusters[0].get_endpoint(), THREAD, "first");
    for index in 0..2 {
        let previous = &clusters[index];
        back_up_cluster(previous, &backup);
        let (directory, mut command) =
            (previous.get_scratch_path("restored"), Command::new(BINARY));
        command
            .args(["cluster", "restore", "--node=127.0.0.1:10", "--backup"])
            .arg(&backup);
        command
            .arg("--previous-dir")
            .arg(previous.get_data_directory());
        run_command(command.arg("--output-dir").arg(&directory)).unwrap();
        clusters.push(open_cluster(&directory, 1).unwrap());
    }
    clusters
}

fn reopen_store(client: Client, endpoint: &Endpoint) -> Client {
    client.process.close().unwrap();
    Client::open_store(client.store, endpoint, THREAD)
}

#[test]
fn rpc_store_adopts_an_earlier_cluster() {
    let clusters = start_restores();
    let mut client = Client::start(&clusters[1].get_endpoint(), THREAD);
    client.sync_thread().unwrap();
    client.append_message("drill").sync_thread().unwrap();
    let endpoint = clusters[0].get_endpoint();
    client = reopen_store(client, &endpoint);
    client
        .process
        .call("sync", json!({"timeout_ms": 1000, "adopt_cluster": false}))
        .unwrap_err();
    client.call(
        "sync",
        json!({"timeout_ms": 100_000, "adopt_cluster": true}),
    );
    client = reopen_store(client, &endpoint);
    client.append_message("later").sync_thread().unwrap();
    assert_eq!(
        download_messages(&endpoint, THREAD),
        ["first", "drill", "later"]
    );
}

#[test]
fn store_returns_to_an_earlier_cluster_only_by_adopting_it() {
    let clusters = start_restores();
    let mut client = Client::start(&clusters[2].get_endpoint(), THREAD);
    client.sync_thread().unwrap();
    // The store's cursor matches the log of the first cluster, and then not that of the second.
    for earlier in &clusters[..2] {
        let mut endpoint = earlier.get_endpoint();
        client = reopen_store(client, &endpoint);
        wait_until("the store refuses the cluster", DEFAULT_TIMEOUT, || {
            let error = client
                .process
                .call("sync", json!({"timeout_ms": 1000}))
                .unwrap_err();
            error
                .to_string()
                .contains("a restore has replaced")
                .then_some(())
        })
        .unwrap();
        endpoint.addresses.push(clusters[2].get_node(0).address);
        client = reopen_store(client, &endpoint);
        client.append_message("later").sync_thread().unwrap();
    }
    let expected = ["first", "later", "later"];
    assert_eq!(
        download_messages(&clusters[2].get_endpoint(), THREAD),
        expected
    );

    let endpoint = clusters[0].get_endpoint();
    client = reopen_store(client, &endpoint);
    let config = ServerConfig::new(&endpoint.addresses[0], &endpoint.token);
    let store = Store::open_existing(client.store.path()).unwrap();
    let driver = SyncDriver::start(config, THREAD.parse().unwrap(), store).unwrap();
    driver.adopt_cluster();
    driver.sync(DEFAULT_TIMEOUT).unwrap();
    drop(driver);
    client.sync_thread().unwrap();
    assert_eq!(download_messages(&endpoint, THREAD), expected);
}

#[test]
fn backup_directory_is_not_pruned_for_an_earlier_cluster() {
    let clusters = start_restores();
    let backup = clusters[0].get_scratch_path("backup");
    back_up_cluster(&clusters[2], &backup);
    for earlier in &clusters[..2] {
        let mut command = create_command(&earlier.get_endpoint(), "backup --keep 1 --timeout 100s");
        expect_command_error(command.arg(&backup), "a restore has replaced");
    }
    assert_eq!(backup.join("generations").read_dir().unwrap().count(), 3);
}
