//! The audit log.

use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint, run_command, run_json_command, wait_until};
use serde_json::Value;

use crate::support::{
    Client, THREAD, create_command, create_token, download_messages, expect_command_error,
    start_cluster, upload_message,
};
use crate::viewer::query_messages;

/// Returns the sorted, distinct events as "USER ACTION THREAD".
fn list_events(endpoint: &Endpoint, options: &str) -> Vec<String> {
    let arguments = format!("audit --json --timeout 100s {options}");
    let output = run_command(&mut create_command(endpoint, arguments.trim())).unwrap();
    let mut events = Vec::from_iter(output.lines().map(|line| {
        let event: Value = serde_json::from_str(line).unwrap();
        ["user", "action", "thread"]
            .map(|name| event[name].as_str().unwrap_or("*"))
            .join(" ")
    }));
    // A test that crosses the end of an hour has some events twice.
    events.sort();
    events.dedup();
    events
}

#[test]
fn each_kind_of_access_has_an_event_that_only_administrators_of_its_project_see() {
    let cluster = start_cluster();
    let admin = cluster.get_endpoint();
    let [alice, bob, carol, lead] = [
        "alice --role web=write",
        "bob --role web=read",
        "carol --role docs=write",
        "lead --role web=admin",
    ]
    .map(|options| create_token(&cluster, &format!("--user {options}")));
    let mut writer = Client::start(&alice, "web/login");
    writer.append_message("retry with key-0123456789abcdef");
    writer.sync_thread().unwrap();
    upload_message(&carol, "docs/guide", "explain");
    Client::start(&carol, "web/login").expect_sync_error("unauthorized");
    for node in 0..3 {
        assert_eq!(
            query_messages(&cluster, node, &bob.token, "web/login").status,
            200
        );
    }
    wait_until("the thread is indexed", DEFAULT_TIMEOUT, || {
        let result = run_json_command(&mut create_command(&bob, "search retry --json")).unwrap();
        result["prompts"].get(0).cloned()
    })
    .unwrap();
    run_command(
        create_command(&alice, "redact --text key-0123456789abcdef --store")
            .arg(writer.store.path()),
    )
    .unwrap();
    let directory = tempfile::tempdir().unwrap();
    run_command(create_command(&admin, "backup").arg(directory.path().join("backup"))).unwrap();
    run_command(&mut create_command(
        &lead,
        "threads delete web/login --yes --timeout 100s",
    ))
    .unwrap();

    let expected = [
        "admin backup *",
        "alice download web/login",
        "alice redact web/login",
        "alice write web/login",
        "bob search web/login",
        "bob view web/login",
        "lead delete web/login",
    ];
    assert_eq!(
        list_events(&admin, "--thread web/login --since 1d"),
        expected
    );
    let mut expected = Vec::from(expected);
    expected.insert(2, "alice redact web");
    assert_eq!(list_events(&lead, ""), expected);
    assert_eq!(
        list_events(&admin, "--user carol"),
        ["carol download docs/guide", "carol write docs/guide"]
    );
    assert_eq!(list_events(&admin, "--until 2h"), [""; 0]);
    for (endpoint, arguments, expected) in [
        (&alice, "audit", "lacks the admin role"),
        (&lead, "audit --thread docs/guide", "lacks the admin role"),
        (&admin, "audit --since 1d --until 2d", "later than --until"),
        (&admin, "audit --since yesterday", "expected a time"),
    ] {
        expect_command_error(&mut create_command(endpoint, arguments), expected);
    }
}

#[test]
fn the_events_of_a_thread_survive_the_loss_of_any_node() {
    for node in 0..3 {
        let cluster = start_cluster();
        let alice = create_token(&cluster, "--user alice --role project=write");
        let bob = create_token(&cluster, "--user bob --role project=read");
        upload_message(&alice, THREAD, "first");
        download_messages(&bob, THREAD);
        cluster.kill_node(node).unwrap();
        assert_eq!(
            list_events(&cluster.get_endpoint(), &format!("--thread {THREAD}")),
            ["alice download", "alice write", "bob download"]
                .map(|event| format!("{event} {THREAD}"))
        );
    }
}
