//! The documented behaviour of each offline method.

use cdg_testkit::DEFAULT_TIMEOUT;

use super::*;

#[test]
fn a_new_store_is_empty_and_disconnected() {
    let (_directory, mut replica) = create_replica(None);
    let expected = json!({"branch": "main", "version": [], "delta_count": 0,
        "unacknowledged_count": 0, "connected": false, "sync_error": null,
        "hash_mismatch_count": 0, "pending_transcript_bytes": 0});
    assert_eq!(replica.get_status(), expected);
    assert_eq!(
        replica.request("list_files", json!({})),
        json!({"paths": [], "version": []})
    );
    assert_eq!(replica.request("disconnect", Value::Null), json!({}));
    assert_ne!(
        replica.request("rotate_actor", json!({})),
        replica.request("rotate_actor", json!({}))
    );
    replica.close().unwrap();
}

#[test]
fn messages_are_streamed_linked_and_paged() {
    let (_directory, mut replica) = create_replica(None);
    let prompt = replica.append_prompt("question");
    let result = replica.request(
        "append_message",
        json!({"role": "assistant", "text": "one", "parent": prompt}),
    );
    let reply = &result["message"];
    assert_eq!(result["version"], json!([reply]));
    replica.request("extend_message", json!({"message": reply, "text": " two"}));
    replica.append_prompt("");

    let message = replica.request("get_message", json!({"message": reply}));
    assert_eq!(
        select_fields(&json!([message]), &["role", "text", "parent"]),
        json!([["assistant", "one two", prompt]])
    );
    assert!(message["author"].is_string() && message["time"].is_u64());
    let mut list_texts = |parameters| {
        select_fields(
            &replica.request("list_messages", parameters)["messages"],
            &["text"],
        )
    };
    assert_eq!(
        list_texts(json!({})),
        json!([["question"], ["one two"], [""]])
    );
    assert_eq!(
        list_texts(json!({"after": prompt, "limit": 1})),
        json!([["one two"]])
    );
    assert_eq!(
        list_texts(json!({"version": [reply]})),
        json!([["question"], ["one"]])
    );
}

#[test]
fn each_splice_is_one_delta_that_traces_to_its_cause() {
    let (_directory, mut replica) = create_replica(None);
    let created = replica.create_file("abc");
    let prompt = replica.append_prompt("edit");
    let delta_count = replica.get_status()["delta_count"].as_u64().unwrap();
    let edit = replica.request(
        "edit_file",
        json!({"path": PATH, "splices": [[1, 1, "XY"], [3, 0, "Z"]], "cause": prompt}),
    );
    assert_eq!(replica.read_text(), "aXYZc");
    assert_eq!(replica.request("stat_file", json!({"path": PATH})), edit);
    assert_eq!(replica.get_status()["delta_count"], delta_count + 2);

    let spans = replica.request("blame_file", json!({"path": PATH, "offset": 2}))["spans"].take();
    assert_eq!(
        select_fields(&spans, &["offset", "length"]),
        json!([[2, 1], [3, 1], [4, 1]])
    );
    assert_eq!(
        (&spans[1]["delta"], &spans[1]["message"]),
        (&edit["version"][0], &prompt)
    );
    assert_eq!(spans[2]["delta"], created[0]);
    let default_cause = replica.request("get_message", json!({"message": spans[2]["message"]}));
    assert_eq!(default_cause["role"], "system");
    assert!(
        default_cause["text"]
            .as_str()
            .unwrap()
            .contains(default_cause["author"].as_str().unwrap())
    );
    let changes = replica.request("list_changes", json!({"message": prompt}));
    assert_eq!(
        changes["spans"],
        json!([{"path": PATH, "offset": 1, "length": 3}])
    );
}

#[test]
fn an_edit_at_a_version_uses_its_paths_and_offsets() {
    let (_directory, mut replica) = create_replica(None);
    let version = replica.create_file("ab");
    replica.splice_text(0, 0, "123");
    replica.request("rename_file", json!({"path": PATH, "to": "src/b.txt"}));
    let edit = replica.request(
        "edit_file",
        json!({"path": PATH, "splices": [[1, 0, "-"]], "version": version}),
    );
    assert_eq!(edit["length"], 3);

    let result = replica.request("read_files", json!({}));
    assert_eq!(result["files"], json!({"src/b.txt": "123a-b"}));
    let tips: Vec<String> = serde_json::from_value(result["version"].clone()).unwrap();
    assert!(tips.len() == 2 && tips.is_sorted());
    replica.request("remove_file", json!({"path": "src/b.txt"}));
    assert_eq!(replica.request("list_files", json!({}))["paths"], json!([]));
    let past = replica.request("read_file", json!({"path": PATH, "version": version}));
    assert_eq!(past, json!({"text": "ab", "version": version}));
}

#[test]
fn units_apply_to_parameters_and_results() {
    for (unit, width) in [(None, 1), (Some("utf16"), 2), (Some("utf8"), 4)] {
        let (_directory, mut replica) = create_replica(None);
        replica.create_file("😀\r\n");
        let edit = replica.request(
            "edit_file",
            json!({"path": PATH, "splices": [[width, 0, "😎"]], "unit": unit}),
        );
        assert_eq!(edit["length"], 2 * width + 2);
        assert_eq!(replica.read_text(), "😀😎\r\n");
        let spans = replica.request(
            "blame_file",
            json!({"path": PATH, "offset": width, "unit": unit}),
        );
        assert_eq!(
            select_fields(&spans["spans"], &["offset", "length"]),
            json!([[width, width], [2 * width, 2]])
        );
    }
}

#[test]
fn a_comment_follows_its_text_until_that_is_deleted() {
    let (_directory, mut replica) = create_replica(None);
    replica.create_file("one two three");
    let added = replica.request(
        "add_comment",
        json!({"path": PATH, "offset": 4, "length": 3, "text": "note"}),
    );
    for ((offset, delete_count, text), expected_range) in
        [((0, 0, "> "), [6, 3]), ((5, 5, ""), [5, 0])]
    {
        replica.splice_text(offset, delete_count, text);
        let comments = replica.request("list_comments", json!({"path": PATH}));
        let expected = json!([[
            added["comment"],
            "note",
            expected_range[0],
            expected_range[1]
        ]]);
        assert_eq!(
            select_fields(
                &comments["comments"],
                &["comment", "text", "offset", "length"]
            ),
            expected
        );
    }
}

#[test]
fn a_subagent_forks_the_same_store_and_is_merged_once() {
    let (directory, mut parent) = create_replica(None);
    parent.create_file("n=1");
    let mut subagent = start_replica(directory.path(), None);
    subagent.request("create_branch", json!({"branch": "fork"}));
    subagent.splice_text(2, 1, "2");
    assert_eq!(subagent.get_status()["branch"], "fork");
    assert_eq!(parent.read_text(), "n=1");
    parent.splice_text(2, 1, "3");

    let merge = parent.request("merge_branch", json!({"branch": "fork"}));
    assert_eq!(
        select_fields(&merge["conflicts"], &["kind", "path", "offset", "length"]),
        json!([["overlap", PATH, 0, 4]])
    );
    assert_eq!(
        parent.request("list_conflicts", json!({}))["conflicts"],
        merge["conflicts"]
    );
    assert_eq!(
        parent.request("merge_branch", json!({"branch": "fork"}))["version"],
        merge["version"]
    );
    assert_eq!(
        subagent.request("switch_branch", json!({"branch": "main"}))["version"],
        merge["version"]
    );
    assert_eq!(subagent.get_state_hash(), parent.get_state_hash());
    parent.request("resolve_conflicts", json!({"path": PATH}));
    assert_eq!(
        subagent.request("list_conflicts", json!({}))["conflicts"],
        json!([])
    );
}

#[test]
fn a_merge_lists_at_most_100_conflicts() {
    let (_directory, mut replica) = create_replica(None);
    let version = replica.create_file(&String::from_iter(
        (100..250).map(|index| format!("n=1\n{index}\n")),
    ));
    let build_edit = |digit: &str| {
        let splices: Value = (0..150)
            .map(|index| json!([8 * index + 2, 1, digit]))
            .collect();
        json!({"path": PATH, "splices": splices})
    };
    replica.request("edit_file", build_edit("2"));
    replica.request(
        "create_branch",
        json!({"branch": "fork", "version": version}),
    );
    replica.request("edit_file", build_edit("3"));
    let count_conflicts = |result: Value| result["conflicts"].as_array().unwrap().len();
    assert_eq!(
        count_conflicts(replica.request("merge_branch", json!({"branch": "main"}))),
        100
    );
    assert_eq!(
        count_conflicts(replica.request("list_conflicts", json!({}))),
        150
    );
}

#[test]
fn notifications_describe_each_change_of_the_head() {
    let (directory, mut subscriber) = create_replica(None);
    subscriber.request("subscribe", json!({}));
    let mut writer = start_replica(directory.path(), None);
    let steps = [
        (
            "create_file",
            json!({"path": "a", "text": "xy"}),
            json!(["a", null, false, [[0, 0, "xy"]]]),
        ),
        (
            "edit_file",
            json!({"path": "a", "splices": [[1, 0, "-"]]}),
            json!(["a", "a", false, [[1, 0, "-"]]]),
        ),
        (
            "rename_file",
            json!({"path": "a", "to": "b"}),
            json!(["b", "a", false, []]),
        ),
        (
            "remove_file",
            json!({"path": "b"}),
            json!(["b", "b", true, []]),
        ),
    ];
    for (method, parameters, expected) in steps {
        let result = writer.request(method, parameters);
        let notification = subscriber.wait_for_notification(DEFAULT_TIMEOUT).unwrap();
        assert_eq!(notification["method"], "version_changed");
        let change = &notification["params"];
        assert_eq!(
            (&change["branch"], &change["version"]),
            (&json!("main"), &result["version"])
        );
        assert_eq!(
            select_fields(
                &change["files"],
                &["path", "old_path", "removed", "splices"]
            ),
            json!([expected])
        );
    }
}

#[test]
fn large_messages_files_and_batches_round_trip() {
    let (directory, mut replica) = create_replica(None);
    let text = "\u{feff}\"é\\\0😀\u{2028}\r".repeat(900_000);
    let message = replica.append_prompt(&text);
    replica.create_file(&text);
    let splices: Value = (0..100_000).map(|offset| json!([offset, 0, "k"])).collect();
    replica.request("edit_file", json!({"path": PATH, "splices": splices}));
    replica.close().unwrap();

    let mut replica = start_replica(directory.path(), None);
    assert!(replica.request("get_message", json!({"message": message}))["text"] == text);
    assert!(replica.read_text() == "k".repeat(100_000) + &text);
    assert_eq!(
        replica.request("blame_file", json!({"path": PATH}))["spans"]
            .as_array()
            .unwrap()
            .len(),
        100_001
    );
}

#[test]
fn lists_have_pages() {
    let (_directory, mut replica) = create_replica(None);
    let (message, mut comments) = (replica.append_prompt("Create"), Vec::new());
    for name in ["a", "b", "c"] {
        replica.request(
            "create_file",
            json!({"path": name, "text": name, "cause": message}),
        );
        let comment = json!({"path": name, "offset": 0, "length": 1, "text": name});
        comments.push(replica.request("add_comment", comment)["comment"].take());
        replica.request("create_branch", json!({"branch": name, "switch": false}));
    }
    for (method, field, expected) in [
        ("list_files", "paths", json!(["b"])),
        ("read_files", "files", json!({"b": "b"})),
        ("list_branches", "branches", json!(["b"])),
    ] {
        assert_eq!(
            replica.request(method, json!({"after": "a", "limit": 1}))[field],
            expected
        );
    }
    let changes = replica.request(
        "list_changes",
        json!({"message": message, "skip": 1, "limit": 1}),
    );
    assert_eq!(
        changes["spans"],
        json!([{"path": "b", "offset": 0, "length": 1}])
    );
    let page = replica.request("list_comments", json!({"after": comments[0], "limit": 1}));
    assert_eq!(
        page["comments"],
        replica.request("list_comments", json!({"path": "b"}))["comments"]
    );
}
