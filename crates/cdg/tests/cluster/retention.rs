//! `cdg usage` and `cdg retention`.

use cdg_client::Replica;
use cdg_delta::FileMode;
use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint, run_command, run_json_command, wait_until};
use serde_json::{Value, json};

use crate::backup::{back_up_cluster, restore_cluster};
use crate::support::{
    Client, create_command, create_token, download_messages, expect_command_error, generate_text,
    list_field, list_threads, start_cluster, upload_message,
};

fn run_json(endpoint: &Endpoint, arguments: &str) -> Value {
    run_json_command(&mut create_command(
        endpoint,
        &format!("{arguments} --json --timeout 100s"),
    ))
    .unwrap()
}

#[test]
fn usage_sums_the_readable_threads_and_blobs_by_project_and_user() {
    let cluster = start_cluster();
    let admin = cluster.get_endpoint();
    let [alice, bob] = [
        "alice --role web=write --role docs=write",
        "bob --role web=write",
    ]
    .map(|options| create_token(&cluster, &format!("--user {options}")));
    upload_message(&alice, "web/one", &generate_text(50_000));
    upload_message(&bob, "web/two", "text");
    let mut client = Client::start(&alice, "docs/guide");
    client.append_message("first");
    let mut replica = Replica::open(client.store.path(), "docs/guide", "alice").unwrap();
    (replica.write(|transaction| {
        transaction.create_binary_file("a.bin", b"\xff"[..].into(), FileMode::Regular)
    }))
    .unwrap();
    client.sync_thread().unwrap();

    let threads = run_json(&admin, "threads")["threads"].take();
    let sizes = threads
        .as_array()
        .unwrap()
        .iter()
        .map(|thread| thread["byte_count"].as_u64().unwrap());
    let usage = run_json(&admin, "usage --blobs");
    assert_eq!(usage["total"]["byte_count"], sizes.sum::<u64>());
    let list_counts = |usage: &Value, field: &str| {
        Value::from_iter(
            usage["rows"]
                .as_array()
                .unwrap()
                .iter()
                .map(|row| json!([row["name"], row[field]])),
        )
    };
    assert_eq!(
        list_counts(&usage, "thread_count"),
        json!([["web", 2], ["docs", 1]])
    );
    assert_eq!(
        list_counts(&usage, "blob_count"),
        json!([["web", 0], ["docs", 1]])
    );
    for (endpoint, arguments, expected) in [
        (&admin, "usage --by user", json!([["alice", 2], ["bob", 1]])),
        (&admin, "usage docs --by user", json!([["alice", 1]])),
        (&bob, "usage --blobs", json!([["web", 2]])),
    ] {
        assert_eq!(
            list_counts(&run_json(endpoint, arguments), "thread_count"),
            expected
        );
    }
    expect_command_error(
        &mut create_command(&bob, "usage docs"),
        "lacks the read role",
    );
}

#[test]
fn retention_is_confirmed_audited_and_suspended_by_a_restore() {
    let cluster = start_cluster();
    let admin = cluster.get_endpoint();
    let [lead, alice] = ["lead --role web=admin", "alice --role web=write"]
        .map(|options| create_token(&cluster, &format!("--user {options}")));
    for thread in ["web/old", "web/other", "docs/old"] {
        upload_message(&admin, thread, "text");
    }
    assert_eq!(run_json(&admin, "retention")["policies"], json!([]));
    for (endpoint, arguments, expected) in [
        (&lead, "set web 6m --yes", "below one day"),
        (&lead, "set web 0s --yes", "must not be 0"),
        (&lead, "set web 365 --yes", "unit"),
        (&lead, "set web/old 365d --yes", "expected one project"),
        (&lead, "set web 365d", "--yes"),
        (&lead, "set docs 365d --yes", "lacks the"),
        (&lead, "due web", "is off"),
        (&alice, "set web 365d --yes", "lacks the admin role"),
        (&alice, "off web", "lacks the admin role"),
    ] {
        expect_command_error(
            &mut create_command(endpoint, &format!("retention {arguments}")),
            expected,
        );
    }
    let list_names = |arguments: &str| list_field(&run_json(&lead, arguments)["threads"], "name");
    assert!(list_names("retention set web 365d -n").is_empty());
    assert_eq!(
        list_names("retention set web 2s -n --allow-short-period"),
        ["web/old", "web/other"]
    );
    run_json(&lead, "retention set web 365d --yes");
    assert!(list_names("retention due web").is_empty());
    assert_eq!(list_names("retention due web --within 366d").len(), 2);
    let backup_directory = cluster.get_scratch_path("backup");
    back_up_cluster(&cluster, &backup_directory);

    run_json(&lead, "retention set web 2s --yes --allow-short-period");
    cluster
        .kill_node(cluster.find_host("web/old").unwrap())
        .unwrap();
    wait_until("the threads have expired", DEFAULT_TIMEOUT, || {
        (run_json(&admin, "usage")["total"]["thread_count"] == 1).then_some(())
    })
    .unwrap();
    assert_eq!(list_threads(&admin), ["docs/old"]);
    run_json(&lead, "retention off web");
    let output = run_command(&mut create_command(
        &admin,
        "audit --user lead --timeout 100s",
    ))
    .unwrap();
    let events = output
        .lines()
        .skip(1)
        .map(|line| Vec::from_iter(line.split_whitespace().skip(2)).join(" "));
    let mut events = Vec::from_iter(events);
    events.sort();
    let expected = [
        "expire web/old",
        "expire web/other",
        "retention 2s web",
        "retention 365d web",
        "retention off web",
    ];
    assert_eq!(events, expected);

    back_up_cluster(&cluster, &cluster.get_scratch_path("later-backup"));
    let restored = restore_cluster(&cluster, &backup_directory, 1);
    let admin = restored.get_endpoint();
    assert_eq!(
        run_json(&admin, "retention")["policies"][0]["state"],
        "suspended"
    );
    assert_eq!(download_messages(&admin, "web/old"), ["text"]);
    run_json(&admin, "retention set web 365d --yes");
    assert_eq!(
        run_json(&admin, "retention")["policies"][0]["state"],
        "active"
    );
}
