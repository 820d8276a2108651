//! Acknowledged deltas survive the crash, pause, shutdown and disk loss of nodes.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, fetch_http, run_command, wait_until};
use serde_json::json;

use crate::raw_connection::RawConnection;
use crate::support::{
    Client, THREAD, create_command, download_messages, expect_command_error, start_cluster,
    upload_message,
};

/// Uploads messages continuously while `inject_faults` runs; every `sync` must succeed. Then deletes
/// the writer's store and expects all of the messages on a new replica. The argument of
/// `inject_faults` waits until further messages are acknowledged.
pub fn check_uploads_during(cluster: &Cluster, inject_faults: impl FnOnce(&dyn Fn()) + Send) {
    let acknowledged_count = AtomicUsize::new(0);
    let wait_for_uploads = || {
        let target_count = acknowledged_count.load(Ordering::SeqCst) + 5;
        let has_progressed =
            || (acknowledged_count.load(Ordering::SeqCst) >= target_count).then_some(());
        wait_until("uploads are acknowledged", DEFAULT_TIMEOUT, has_progressed).unwrap();
    };
    let mut expected = Vec::new();
    std::thread::scope(|scope| {
        let mut client = Client::start(&cluster.get_endpoint(), THREAD);
        let faults = scope.spawn(|| {
            wait_for_uploads();
            inject_faults(&wait_for_uploads);
            wait_for_uploads();
        });
        while !faults.is_finished() {
            let text = format!("message {}", expected.len());
            client.append_message(&text).sync_thread().unwrap();
            expected.push(text);
            acknowledged_count.fetch_add(1, Ordering::SeqCst);
        }
    });
    assert_eq!(download_messages(&cluster.get_endpoint(), THREAD), expected);
    // A writer uploads lost history again, which would hide a loss from the comparison above.
    for index in 0..cluster.get_node_count() {
        assert_eq!(
            cluster
                .get_metric(index, "cdg_cursor_mismatches_total")
                .unwrap_or(0),
            0
        );
    }
}

#[test]
fn sigkill_of_the_host_loses_nothing_acknowledged() {
    let cluster = start_cluster();
    let mut expected = Vec::new();
    for round in 0..4 {
        let host_index = cluster.find_host(THREAD).unwrap();
        expected.push(format!("round {round}"));
        // The writer's store is deleted at once, so only the cluster holds the message.
        upload_message(&cluster.get_endpoint(), THREAD, &expected[round]);
        cluster.kill_node(host_index).unwrap();
        assert_eq!(download_messages(&cluster.get_endpoint(), THREAD), expected);
        cluster.restart_node(host_index).unwrap();
        cluster.wait_until_node_ready(host_index).unwrap();
    }
}

#[test]
fn uploads_continue_when_the_host_is_paused_and_then_loses_its_disk() {
    let cluster = start_cluster();
    check_uploads_during(&cluster, |wait_for_uploads| {
        let host_index = cluster.find_host(THREAD).unwrap();
        cluster.pause_node(host_index);
        wait_for_uploads();
        cluster.resume_node(host_index);
        cluster.wait_until_healthy().unwrap();

        let host_index = cluster.find_host(THREAD).unwrap();
        cluster.wipe_node(host_index).unwrap();
        wait_for_uploads();
        cluster.restart_node(host_index).unwrap();
        cluster.wait_until_node_ready(host_index).unwrap();
        cluster.kill_node((host_index + 1) % 3).unwrap();
    });
}

#[test]
fn rolling_restart_hands_over_leadership_and_fails_no_sync() {
    let cluster = start_cluster();
    check_uploads_during(&cluster, |wait_for_uploads| {
        for index in 0..3 {
            cluster.stop_node(index).unwrap();
            let log = std::fs::read_to_string(cluster.get_node(index).log_file).unwrap();
            assert!(log.contains(r#""is_complete":true"#), "{log}");
            wait_for_uploads();
            cluster.restart_node(index).unwrap();
            cluster.wait_until_node_ready(index).unwrap();
        }
    });
}

#[test]
fn node_resumes_after_a_crash_beside_a_dead_node() {
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    upload_message(&endpoint, THREAD, "before");
    cluster.kill_node(0).unwrap();
    cluster.restart_node(1).unwrap();
    upload_message(&endpoint, THREAD, "after");
    assert_eq!(download_messages(&endpoint, THREAD), ["before", "after"]);
}

#[test]
fn force_recover_resumes_after_a_reboot_beside_a_dead_node() {
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    upload_message(&endpoint, THREAD, "before");
    cluster.kill_node(0).unwrap();
    cluster.reboot_node(1).unwrap();

    let mut client = Client::start(&endpoint, THREAD);
    let error = client
        .process
        .call("sync", json!({"timeout_ms": 2000}))
        .unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("unavailable"));
    let address = cluster.get_node(1).http_address;
    let readiness = wait_until("the node listens", DEFAULT_TIMEOUT, || {
        fetch_http(&address, "/readyz").ok()
    })
    .unwrap();
    assert_eq!(readiness.status, 503);

    let mut command = create_command(&endpoint, "cluster force-recover --timeout 100s");
    expect_command_error(&mut command, "--accept-data-loss");
    run_command(command.arg("--accept-data-loss")).unwrap();
    upload_message(&endpoint, THREAD, "after");
    assert_eq!(download_messages(&endpoint, THREAD), ["before", "after"]);
}

#[test]
fn node_that_pauses_repeatedly_closes_its_client_connections() {
    let cluster = start_cluster();
    upload_message(&cluster.get_endpoint(), THREAD, "before");
    let mut connection = RawConnection::open(&cluster);
    assert!(connection.is_served());
    let reader = std::thread::spawn(move || connection.wait_until_closed());
    while !reader.is_finished() {
        cluster.pause_node(0);
        std::thread::sleep(Duration::from_millis(800));
        cluster.resume_node(0);
        std::thread::sleep(Duration::from_millis(100));
    }
    reader.join().unwrap();
    assert_eq!(
        download_messages(&cluster.get_endpoint(), THREAD),
        ["before"]
    );
}
