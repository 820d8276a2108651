//! Retried requests, and processes or callers that share a store or a replica.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cdg_testkit::{Signal, send_signal};

use super::*;

const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(120);

/// Sends each replica its request before it reads any response. An error becomes its kind.
fn race_requests(
    replicas: &mut [RpcProcess],
    method: &str,
    get_parameters: impl Fn(usize) -> Value,
) -> Vec<Value> {
    let ids = Vec::from_iter(
        (replicas.iter_mut().enumerate())
            .map(|(index, replica)| replica.send_request(method, get_parameters(index)).unwrap()),
    );
    let responses =
        (replicas.iter_mut().zip(ids)).map(|(replica, id)| replica.wait_for_response(id));
    Vec::from_iter(
        responses.map(|response| response.unwrap_or_else(|error| json!(error.get_rpc_kind()))),
    )
}

#[test]
fn one_of_several_racing_requests_takes_each_name() {
    let directory = tempfile::tempdir().unwrap();
    let replicas = &mut [(); 4].map(|()| start_replica(directory.path(), None));
    for name in (0..40).map(|trial| trial.to_string()) {
        for (method, parameters) in [
            ("create_file", json!({"path": name, "text": ""})),
            ("create_branch", json!({"branch": name, "switch": false})),
        ] {
            let mut results = race_requests(replicas, method, |_| parameters.clone());
            results.retain(|result| result != "already_exists");
            assert!(matches!(&results[..], [Value::Object(_)]), "{results:?}");
        }
        let message = json!({"role": "tool", "text": "", "external_id": name});
        let results = race_requests(replicas, "append_message", |_| message.clone());
        assert_eq!(
            results
                .iter()
                .filter(|result| result["created"] == true)
                .count(),
            1
        );
        assert!(
            results
                .iter()
                .all(|result| result["message"] == results[0]["message"])
        );

        let edit = json!({"path": name, "splices": [[0, 0, "once"]], "request_id": name});
        let results = race_requests(replicas, "edit_file", |_| edit.clone());
        assert!(results.iter().all(|result| *result == results[0]));
        assert_eq!(
            replicas[0].request("read_file", json!({"path": name}))["text"],
            "once"
        );
    }
}

#[test]
fn a_request_id_outlives_its_process_and_is_scoped_to_its_branch() {
    let (directory, mut replica) = create_replica(None);
    let fork = json!({"branch": "fork", "request_id": "fork"});
    let create = json!({"path": PATH, "text": "a", "request_id": "create"});
    let fork_result = replica.request("create_branch", fork.clone());
    let create_result = replica.request("create_file", create.clone());
    replica.kill();
    cdg_client::Store::open_existing(directory.path())
        .unwrap()
        .seal()
        .unwrap();

    let mut replica = start_replica(directory.path(), None);
    assert_ne!(
        replica.request("create_file", create.clone()),
        create_result
    );
    assert_eq!(replica.request("create_branch", fork), fork_result);
    assert_eq!(replica.request("create_file", create), create_result);
    let error = replica.call(
        "create_file",
        json!({"path": "b", "text": "a", "request_id": "create"}),
    );
    assert_eq!(error.unwrap_err().get_rpc_kind(), Some("already_exists"));
    assert_eq!(replica.get_status()["version"], create_result["version"]);
}

#[test]
fn a_call_on_another_branch_keeps_the_current_one_and_its_actor() {
    let (_directory, mut replica) = create_replica(None);
    replica.create_file("");
    replica.request("create_branch", json!({"branch": "fork", "switch": false}));
    let mut actors = std::collections::BTreeSet::new();
    for branch in ["fork", "main", "fork", "main"] {
        let edit = json!({"path": PATH, "splices": [[0, 0, branch]], "branch": branch});
        let id = replica.request("edit_file", edit)["version"][0].take();
        actors.insert(
            id.as_str()
                .unwrap()
                .parse::<cdg_graph::DeltaId>()
                .unwrap()
                .actor,
        );
    }
    assert_eq!(actors.len(), 2);
    assert_eq!(
        replica.request("read_file", json!({"path": PATH, "branch": "fork"}))["text"],
        "forkfork"
    );
    assert_eq!(replica.read_text(), "mainmain");
    replica.request("merge_branch", json!({"branch": "main", "into": "fork"}));
    assert_eq!(
        replica.request("stat_file", json!({"path": PATH, "branch": "fork"}))["length"],
        16
    );
    let error = replica.call(
        "remove_file",
        json!({"path": PATH, "branch": "missing", "version": []}),
    );
    assert_eq!(error.unwrap_err().get_rpc_kind(), Some("not_found"));
}

#[test]
fn a_reader_resumes_at_a_version_without_missing_merged_items() {
    let (_directory, mut replica) = create_replica(None);
    let prompt = replica.append_prompt("prompt");
    replica.create_file("a");
    replica.request("create_branch", json!({"branch": "fork"}));
    replica.append_prompt("merged");
    replica.splice_text(1, 0, "b");
    replica.request(
        "add_comment",
        json!({"path": PATH, "offset": 0, "length": 1, "text": "merged"}),
    );
    replica.request("switch_branch", json!({"branch": "main"}));
    (0..5).for_each(|_| drop(replica.append_prompt("seen")));
    replica.request(
        "add_comment",
        json!({"path": PATH, "offset": 0, "length": 1, "text": "seen"}),
    );
    let since = replica.request("list_messages", json!({}))["version"].take();
    replica.request("merge_branch", json!({"branch": "fork"}));
    let head =
        replica.request("extend_message", json!({"message": prompt, "text": "!"}))["version"]
            .take();

    let page = replica.request("list_messages", json!({"since": since}));
    assert_eq!(
        select_fields(&page["messages"], &["text"]),
        json!([["prompt!"], ["merged"]])
    );
    assert_eq!(page["version"], head);
    let page = replica.request("list_comments", json!({"since": since}));
    assert_eq!(
        select_fields(&page["comments"], &["text"]),
        json!([["merged"]])
    );
    replica.request("subscribe", json!({"since": since}));
    let change = replica.wait_for_notification(NOTIFICATION_TIMEOUT).unwrap();
    assert_eq!(
        change["params"]["files"][0]["splices"],
        json!([[1, 0, "b"]])
    );
}

#[test]
fn a_notification_says_when_a_file_has_no_text() {
    let (directory, mut subscriber) = create_replica(None);
    subscriber.create_file("text");
    subscriber.request("subscribe", json!({}));
    let mut writer = cdg_client::Replica::open(directory.path(), THREAD, "ann").unwrap();
    let mut expect_change = |expected: Value| {
        let change = subscriber
            .wait_for_notification(NOTIFICATION_TIMEOUT)
            .unwrap();
        assert_eq!(
            select_fields(&change["params"]["files"], &["binary", "splices"]),
            expected
        );
    };
    writer
        .write(|transaction| transaction.set_blob(PATH, Some(vec![0xff].into())))
        .unwrap();
    expect_change(json!([[true, []]]));
    writer
        .write(|transaction| {
            transaction.set_blob(PATH, None)?;
            transaction.edit_file(PATH, &[(0, 0, "new")], Default::default())
        })
        .unwrap();
    expect_change(json!([[null, [[0, 0, "new"]]]]));
}

#[test]
fn a_busy_or_paused_process_blocks_no_write() {
    let (directory, mut replica) = create_replica(None);
    replica.create_file("");
    let mut typist = start_replica(directory.path(), None);
    let (pid, is_finished) = (typist.get_pid(), AtomicBool::new(false));
    let mut keystroke_count = 0;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::SeqCst) {
                typist.splice_text(0, 0, "k");
                keystroke_count += 1;
            }
        });
        // Building this file takes longer than the typist's save, so it needs the write lease.
        let text = "line\n".repeat(100_000);
        let results = Vec::from_iter((0..40).map(|index| {
            send_signal(pid, [Signal::Stop, Signal::Continue][index % 2]);
            replica.call(
                "create_file",
                json!({"path": index.to_string(), "text": text}),
            )
        }));
        is_finished.store(true, Ordering::SeqCst);
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    });
    assert_eq!(replica.read_text().len(), keystroke_count);
}

#[test]
fn a_closed_output_ends_a_command_without_a_message() {
    let (directory, mut replica) = create_replica(None);
    replica.create_file("");
    let request = directory.path().join("request");
    fs::write(
        &request,
        r#"{"jsonrpc":"2.0","id":1,"method":"get_status"}"#,
    )
    .unwrap();
    let mut commands = [
        create_command("verify", directory.path()),
        create_command("rpc", directory.path()),
        Command::new(BINARY),
    ];
    commands[1]
        .args(["--thread", THREAD])
        .stdin(fs::File::open(request).unwrap());
    commands[2].args(["completions", "bash"]);
    for mut command in commands {
        let (_, writer) = std::io::pipe()
            .map(|(reader, writer)| (drop(reader), writer))
            .unwrap();
        let output = command.stdout(writer).output().unwrap();
        assert!(
            output.status.code() == Some(141) && output.stderr.is_empty(),
            "{output:?}"
        );
    }
}
