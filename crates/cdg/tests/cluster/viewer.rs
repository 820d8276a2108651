//! The web viewer as served by the nodes.

use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, HttpResponse, fetch_http, post_json, run_command, wait_until,
};
use serde_json::json;

use crate::support::{
    THREAD, create_command, create_token, list_threads, start_cluster, upload_message,
};

fn query_messages(cluster: &Cluster, index: usize, token: &str, thread: &str) -> HttpResponse {
    let address = cluster.get_node(index).http_address;
    let send_query = |query| post_json(&address, "/api/query", token, &query).unwrap();
    let response = send_query(json!({"thread": thread, "method": "get_status", "branch": "main"}));
    if response.status != 200 {
        return response;
    }
    let status: serde_json::Value = serde_json::from_str(&response.body).unwrap();
    send_query(json!({"thread": thread, "method": "list_messages", "version": status["head"]}))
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
        let threads = post_json(&address, "/api/threads", &token, &json!({"prefix": ""}))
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
