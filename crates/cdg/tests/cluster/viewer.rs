//! The web viewer as served by the nodes.

use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, HttpResponse, Signal, fetch_http, is_process_running, post_json,
    run_command, search_files, send_signal, wait_until,
};
use serde_json::json;

use crate::support::{
    BINARY, Client, THREAD, create_command, create_token, generate_text, list_threads,
    start_cluster, upload_message,
};

pub fn query_messages(cluster: &Cluster, index: usize, token: &str, thread: &str) -> HttpResponse {
    let address = cluster.get_node(index).http_address;
    let send_query = |query| post_json(&address, "/api/query", token, &query).unwrap();
    let response = send_query(json!({"thread": thread, "method": "get_status", "branch": "main"}));
    if response.status != 200 {
        return response;
    }
    let status: serde_json::Value = serde_json::from_str(&response.body).unwrap();
    send_query(json!({
        "thread": thread, "method": "list_messages", "version": status["head"],
        "before_count": 24, "after_count": 0,
    }))
}

#[test]
fn every_node_shows_only_readable_threads() {
    let cluster = start_cluster();
    upload_message(&cluster.get_endpoint(), THREAD, "readable text");
    upload_message(
        &cluster.get_endpoint(),
        "payroll/export",
        "confidential text",
    );
    let token = create_token(&cluster, "--user alice --role project=read").token;
    for index in 0..3 {
        let address = cluster.get_node(index).http_address;
        assert_eq!(fetch_http(&address, "/").unwrap().status, 200);
        let threads = post_json(&address, "/api/threads", &token, &json!({}))
            .unwrap()
            .body;
        assert!(
            threads.contains(THREAD) && !threads.contains("payroll"),
            "{threads}"
        );
        let response = query_messages(&cluster, index, &token, THREAD);
        assert!(response.body.contains("readable text"), "{response:?}");

        // The role is checked even when another user has already opened the thread.
        assert_eq!(
            query_messages(
                &cluster,
                index,
                &cluster.get_endpoint().token,
                "payroll/export"
            )
            .status,
            200
        );
        assert_eq!(
            query_messages(&cluster, index, &token, "payroll/export").status,
            401
        );
        assert_eq!(query_messages(&cluster, index, "", THREAD).status, 401);
    }
    query_messages(&cluster, 0, &token, "project/absent");
    assert_eq!(
        list_threads(&cluster.get_endpoint()),
        ["payroll/export", THREAD]
    );

    run_command(&mut create_command(
        &cluster.get_endpoint(),
        "token revoke --user alice",
    ))
    .unwrap();
    assert_eq!(query_messages(&cluster, 0, &token, THREAD).status, 401);
}

#[test]
fn viewer_follows_uploads_and_erases_its_copy_of_a_deleted_thread() {
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    let query_thread = || query_messages(&cluster, 0, &endpoint.token, THREAD);
    for text in ["first upload", "second upload"] {
        upload_message(&endpoint, THREAD, text);
        wait_until("the viewer shows the message", DEFAULT_TIMEOUT, || {
            query_thread().body.contains(text).then_some(())
        })
        .unwrap();
    }

    run_command(&mut create_command(
        &endpoint,
        &format!("threads delete {THREAD} --yes"),
    ))
    .unwrap();
    let directory = cluster.get_node(0).data_dir.join("viewer");
    wait_until("the viewer's replica is deleted", DEFAULT_TIMEOUT, || {
        (directory.read_dir().unwrap().count() == 0).then_some(())
    })
    .unwrap();
    assert_eq!(query_thread().status, 404);
}

fn wait_for_text(cluster: &Cluster, thread: &str, expected_text: &str) {
    wait_until("the viewer shows the message", DEFAULT_TIMEOUT, || {
        let response = query_messages(cluster, 0, &cluster.get_endpoint().token, thread);
        response.body.contains(expected_text).then_some(())
    })
    .unwrap();
}

fn list_worker_pids(cluster: &Cluster) -> Vec<u32> {
    let log = std::fs::read_to_string(cluster.get_node(0).log_file).unwrap();
    let records = log.lines().map(serde_json::from_str::<serde_json::Value>);
    records
        .filter_map(|record| Some(record.ok()?["worker_pid"].as_u64()? as u32))
        .collect()
}

#[test]
fn crashed_viewer_process_is_replaced_and_ends_with_its_node() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    upload_message(&cluster.get_endpoint(), THREAD, "before the crash");
    wait_for_text(&cluster, THREAD, "before the crash");
    let pid = list_worker_pids(&cluster)[0];
    assert!(send_signal(pid, Signal::Kill));

    upload_message(&cluster.get_endpoint(), THREAD, "after the crash");
    wait_for_text(&cluster, THREAD, "after the crash");
    assert!(!is_process_running(pid));
    let directory = cluster.get_node(0).data_dir.join("viewer");
    let count_stores = || directory.read_dir().unwrap().count();
    assert_eq!(count_stores(), 1);

    cluster.kill_node(0).unwrap();
    wait_until("the worker deletes its store", DEFAULT_TIMEOUT, || {
        (count_stores() == 0).then_some(())
    })
    .unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn thread_beyond_the_memory_limit_fails_alone() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    cluster
        .edit_config(0, |text| {
            format!("{text}[limits]\nviewer_memory_mib = 96\n")
        })
        .unwrap();
    // Thread stacks count against the limit, and their default number follows the core count.
    cluster
        .restart_node_with(0, |command| _ = command.env("RAYON_NUM_THREADS", "2"))
        .unwrap();
    cluster.wait_until_node_ready(0).unwrap();
    let endpoint = cluster.get_endpoint();
    upload_message(&endpoint, "project/large", &"x".repeat(60 << 20));

    let response = query_messages(&cluster, 0, &endpoint.token, "project/large");
    assert_eq!(response.status, 503, "{response:?}");
    assert!(response.body.contains("viewer_memory_mib"), "{response:?}");
    upload_message(&endpoint, THREAD, "small thread");
    wait_for_text(&cluster, THREAD, "small thread");
}

#[test]
fn redaction_reaches_an_open_viewer_and_its_store() {
    const SECRET: &str = "correct-horse-battery";
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let mut client = Client::start(&endpoint, THREAD);
    client.append_message(SECRET).sync_thread().unwrap();
    wait_for_text(&cluster, THREAD, SECRET);
    let node = cluster.get_node(0);
    let is_stored = || !search_files(&node.data_dir.join("viewer"), &[SECRET]).is_empty();
    assert!(is_stored());

    let mut command = create_command(&endpoint, &format!("redact --text {SECRET} --store"));
    run_command(command.arg(client.store.path())).unwrap();
    wait_until(
        "the viewer's store erases the text",
        DEFAULT_TIMEOUT,
        || (!is_stored()).then_some(()),
    )
    .unwrap();
    wait_for_text(&cluster, THREAD, &"*".repeat(SECRET.len()));
    assert!(search_files(&node.log_file, &[SECRET]).is_empty());
}

#[test]
fn viewer_syncs_after_a_rotation_of_the_cluster_secret() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    upload_message(&endpoint, THREAD, "before the rotation");
    for options in ["--cluster-dir", "--finish --cluster-dir"] {
        let mut command = create_command(
            &endpoint,
            &format!("cluster rotate-secret --timeout 100s {options}"),
        );
        run_command(command.arg(cluster.get_data_directory())).unwrap();
        cluster.stop_node(0).unwrap();
        cluster.restart_node(0).unwrap();
        cluster.wait_until_node_ready(0).unwrap();
    }
    wait_for_text(&cluster, THREAD, "before the rotation");
}

fn wait_for_erasures(cluster: &Cluster, node_count: usize) {
    let is_erased = |index| cluster.get_metric(index, "cdg_pending_erasures") == Some(0);
    wait_until("no erasure is pending", DEFAULT_TIMEOUT, || {
        (0..node_count).all(is_erased).then_some(())
    })
    .unwrap();
}

#[test]
fn erasure_is_pending_while_a_paused_viewer_holds_the_text() {
    const SECRET: &str = "correct-horse-battery";
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (endpoint, directory) = (cluster.get_endpoint(), cluster.get_node(0).data_dir);
    upload_message(&endpoint, THREAD, SECRET);
    wait_for_text(&cluster, THREAD, SECRET);
    wait_for_erasures(&cluster, 1);
    let pid = list_worker_pids(&cluster)[0];
    assert!(send_signal(pid, Signal::Stop));
    let pending_count = cluster.get_metric(0, "cdg_pending_erasures");
    run_command(&mut create_command(
        &endpoint,
        &format!("threads delete {THREAD} --yes"),
    ))
    .unwrap();
    assert!(send_signal(pid, Signal::Continue));
    assert!(pending_count > Some(0));
    wait_for_erasures(&cluster, 1);
    assert!(search_files(&directory, &[SECRET]).is_empty());
}

#[test]
fn no_file_holds_redacted_text_once_no_node_has_a_pending_erasure() {
    const SECRET: &str = "correct-horse-battery";
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    let mut client = Client::start(&endpoint, THREAD);
    client.append_message(SECRET).sync_thread().unwrap();
    wait_for_text(&cluster, THREAD, SECRET);
    client.call(
        "append_message",
        json!({"role": "tool", "text": generate_text(20 << 20) + SECRET}),
    );
    client.sync_thread().unwrap();
    let mut command = create_command(&endpoint, &format!("redact --text {SECRET} --store"));
    run_command(command.arg(client.store.path())).unwrap();
    wait_for_erasures(&cluster, 3);
    (0..3).for_each(|index| cluster.pause_node(index));
    let matches =
        [0, 1, 2].map(|index| search_files(&cluster.get_node(index).data_dir, &[SECRET]).len());
    (0..3).for_each(|index| cluster.resume_node(index));
    assert_eq!(matches, [0; 3]);
}
