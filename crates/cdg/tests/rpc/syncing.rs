//! `sync`, `connect` and `disconnect` against a real cluster.

use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_client::{Replica, Store};
use cdg_core::Unit;
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, LinkState, Network, wait_until};

use super::*;

#[test]
fn a_copied_store_edited_on_both_sides_keeps_both_edits() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (directory, mut original) = create_replica(Some(&endpoint));
    original.create_file("synced");
    original.sync();
    original.splice_text(6, 0, " unsynced");
    let copy_directory = copy_store(directory.path());
    let mut copy = start_replica(copy_directory.path(), Some(&endpoint));
    original.splice_text(0, 0, "original ");
    copy.splice_text(15, 0, " copy");

    assert_eq!(original.sync()["uploaded_count"], 2);
    assert_eq!(copy.sync()["downloaded_count"], 1);
    original.sync();
    assert_eq!(original.read_text(), "original synced unsynced copy");
    assert_eq!(original.get_state_hash(), copy.get_state_hash());
    assert_eq!(original.get_status(), copy.get_status());
    assert_eq!(copy.get_status()["unacknowledged_count"], 0);
}

#[test]
fn a_pending_sync_blocks_no_request() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let network = Network::start(&cluster.get_endpoint()).unwrap();
    network.set_state(LinkState::Refusing);
    let (_directory, mut replica) = create_replica(Some(&network.get_endpoint()));
    replica.create_file("offline");
    let error = replica.call("sync", json!({"timeout_ms": 50})).unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("unavailable"));

    let sync = replica
        .send_request("sync", json!({"timeout_ms": u64::MAX}))
        .unwrap();
    replica.splice_text(0, 0, "still ");
    assert_eq!(replica.read_text(), "still offline");
    network.set_state(LinkState::Connected);
    let report = replica.wait_for_response(sync).unwrap();
    assert!(
        ["uploaded_count", "bytes_sent", "bytes_received"]
            .iter()
            .all(|field| report[field].as_u64() > Some(0)),
        "{report}"
    );
    assert_eq!(replica.get_status()["connected"], false);

    let (_directory, mut unauthorized_replica) =
        create_replica(Some(&cluster.get_endpoint().with_token("wrong")));
    assert_eq!(
        unauthorized_replica
            .call("sync", json!({}))
            .unwrap_err()
            .get_rpc_kind(),
        Some("unauthorized")
    );
}

#[test]
fn live_sync_relays_the_saves_of_every_process_on_the_store() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (directory, mut writer) = create_replica(Some(&endpoint));
    let (_directory, mut reader) = create_replica(Some(&endpoint));
    reader.request("subscribe", json!({}));
    for replica in [&mut writer, &mut reader] {
        replica.request("connect", json!({}));
        let probe = || (replica.get_status()["connected"] == true).then_some(());
        wait_until("the replica connects", DEFAULT_TIMEOUT, probe).unwrap();
    }
    let mut wait_for_version = |version: Value| {
        while reader.wait_for_notification(DEFAULT_TIMEOUT).unwrap()["params"]["version"] != version
        {
        }
    };
    wait_for_version(writer.create_file("live"));
    wait_for_version(start_replica(directory.path(), None).splice_text(4, 0, " subagent"));

    writer.request("disconnect", json!({}));
    assert_eq!(writer.get_status()["connected"], false);
    writer.splice_text(0, 0, "private ");
    reader.sync();
    assert_eq!(reader.read_text(), "live subagent");
}

#[test]
fn a_quiescent_replica_detects_divergence_without_a_request() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (directory, mut writer) = create_replica(None);
    writer.create_file("text");
    let mut diverged = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
    let driver = SyncDriver::start(
        config,
        THREAD.parse().unwrap(),
        diverged.get_store().clone(),
    )
    .unwrap();
    driver.sync(DEFAULT_TIMEOUT).unwrap();
    let head = diverged.get_head().unwrap();
    let mut report = diverged.compute_state_hash(&head).unwrap().1.unwrap();
    report.hash[0] ^= 1;
    driver.report_state_hash(report);
    driver.sync(DEFAULT_TIMEOUT).unwrap();

    let (_directory, mut reader) = create_replica(Some(&endpoint));
    reader.request("connect", json!({}));
    let probe = || (reader.get_status()["hash_mismatch_count"] == 1).then_some(());
    wait_until("the mismatch is reported", DEFAULT_TIMEOUT, probe).unwrap();
}

#[test]
fn a_large_download_leaves_snapshots_in_a_killed_or_busy_process() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (directory, mut writer) = create_replica(Some(&endpoint));
    writer.create_file("");
    let mut replica = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let splices: Vec<_> = (0..1_000_000).map(|offset| (offset, 0, "k")).collect();
    replica
        .write(|transaction| transaction.edit_file(PATH, &splices, Unit::Scalar))
        .unwrap();
    writer.sync();
    let head = replica.get_head().unwrap();
    let file = replica.get_document().list_files(&head).unwrap()[0].file;

    let (directory, mut reader) = create_replica(Some(&endpoint));
    reader.sync();
    reader.kill();
    let store = Store::open_existing(directory.path()).unwrap();
    assert!(store.read_snapshot(&file.to_string()).is_some());
    assert_eq!(
        start_replica(directory.path(), None).get_state_hash(),
        writer.get_state_hash()
    );

    let (directory, mut reader) = create_replica(Some(&endpoint));
    reader.request("connect", json!({}));
    let store = Store::open_existing(directory.path()).unwrap();
    let probe = || {
        reader.get_status();
        store.read_snapshot(&file.to_string())
    };
    wait_until("the snapshot exists", DEFAULT_TIMEOUT, probe).unwrap();
}

#[test]
fn the_end_of_input_waits_for_live_uploads_or_reports_them() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint().with_variable("CDG_AUTHOR", "joelle");
    let (directory, mut replica) = create_replica(Some(&endpoint));
    replica.request("connect", json!({}));
    let message = replica.append_prompt("result");
    replica.close().unwrap();
    let (_directory, mut reader) = create_replica(Some(&endpoint));
    reader.sync();
    assert_eq!(
        reader.request("get_message", json!({"message": message}))["relayed_by"],
        "admin"
    );

    assert_eq!(
        start_replica(directory.path(), None).request("list_messages", json!({})),
        reader.request("list_messages", json!({}))
    );

    cluster.kill_node(0).unwrap();
    for should_disconnect in [true, false] {
        let mut replica = start_replica(directory.path(), Some(&endpoint));
        replica.request("connect", json!({}));
        replica.append_prompt("offline");
        if should_disconnect {
            replica.request("disconnect", json!({}));
        }
        assert_eq!(replica.close().is_ok(), should_disconnect);
    }
}
