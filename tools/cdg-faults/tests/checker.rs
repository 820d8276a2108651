//! The checker accepts a correct history, and rejects each falsified copy of it for the right reason.

use cdg_faults::checker::{Promise, check_history};
use cdg_faults::history::Event;
use serde_json::{Value, json};

const MESSAGE: &str = "a-00000000";
const FILE: &str = "a-00000001";
/// Inserts `xy`.
const FIRST_EDIT: &str = "a-00000002";
/// Inserts `z` between them.
const SECOND_EDIT: &str = "a-00000003";
const REDACTION: &str = "b-00000001";

const WRITER: u64 = 1;
const READER: u64 = 2;
const RESTARTED_WRITER: u64 = 3;

/// Consecutive actions, with labels by which tests modify them.
#[derive(Default)]
struct History(Vec<(&'static str, Value)>);

impl History {
    fn add_action(&mut self, label: &'static str, action: Value) -> &mut Self {
        self.0.push((label, action));
        self
    }

    fn start_process(&mut self, label: &'static str, process: u64, store: u64) -> &mut Self {
        self.add_action(
            label,
            json!({"start_process": {"process": process, "store": store, "access": "write"}}),
        )
    }

    fn add_call(
        &mut self,
        label: &'static str,
        process: u64,
        method: &str,
        params: Value,
        result: Value,
    ) -> &mut Self {
        let outcome = json!({"result": result});
        let call =
            json!({"process": process, "method": method, "params": params, "outcome": outcome});
        self.add_action(label, json!({"call": call}))
    }

    fn add_write(
        &mut self,
        method: &str,
        parents: &[&str],
        mut params: Value,
        id: &'static str,
    ) -> &mut Self {
        params["version"] = json!(parents);
        self.add_call(id, WRITER, method, params, json!({"version": [id]}))
    }

    fn add_read(
        &mut self,
        label: &'static str,
        process: u64,
        method: &str,
        version: &str,
        result: Value,
    ) -> &mut Self {
        self.add_call(
            label,
            process,
            method,
            json!({"version": [version]}),
            result,
        )
    }

    fn add_status(
        &mut self,
        label: &'static str,
        process: u64,
        head: &str,
        delta_count: usize,
    ) -> &mut Self {
        self.add_call(
            label,
            process,
            "get_status",
            json!({}),
            create_status(head, delta_count),
        )
    }

    fn add_sync(&mut self, label: &'static str, process: u64) -> &mut Self {
        self.add_call(label, process, "sync", json!({}), json!({}))
    }

    fn find_index(&self, label: &str) -> usize {
        self.0.iter().position(|(name, _)| *name == label).unwrap()
    }

    fn set_field(mut self, label: &str, pointer: &str, value: Value) -> Self {
        let index = self.find_index(label);
        *self.0[index].1.pointer_mut(pointer).unwrap() = value;
        self
    }

    fn set_result(self, label: &str, pointer: &str, value: Value) -> Self {
        self.set_field(label, &format!("/call/outcome/result{pointer}"), value)
    }

    fn set_error(self, label: &str, kind: &str) -> Self {
        self.set_field(
            label,
            "/call/outcome",
            json!({"error": {"kind": kind, "message": ""}}),
        )
    }

    fn insert_before(mut self, label: &str, action: Value) -> Self {
        self.0.insert(self.find_index(label), ("", action));
        self
    }

    fn truncate_after(mut self, label: &str) -> Self {
        self.0.truncate(self.find_index(label) + 1);
        self
    }

    fn create_events(&self) -> Vec<Event> {
        let create_event = |(index, (_, action)): (u64, &(_, Value))| Event {
            start_us: 10 * index + 1,
            end_us: 10 * index + 5,
            thread: Some("thread".to_owned()),
            action: serde_json::from_value(action.clone()).unwrap(),
        };
        (0..).zip(&self.0).map(create_event).collect()
    }

    #[track_caller]
    fn assert_accepted(self) {
        check_history(&self.create_events()).unwrap();
    }

    #[track_caller]
    fn assert_violates(self, expected: Promise) {
        let violation = check_history(&self.create_events()).unwrap_err();
        assert_eq!(violation.promise, expected, "{violation}");
    }
}

fn create_status(head: &str, delta_count: usize) -> Value {
    json!({"version": [head], "delta_count": delta_count, "unacknowledged_count": 1, "hash_mismatch_count": 0})
}

fn create_messages(text: &str) -> Value {
    json!({"messages": [{"message": MESSAGE, "text": text}]})
}

/// The writer edits a file, restarts and syncs. The reader downloads and reads it.
fn create_edit_history() -> History {
    let create_edit =
        |offset, text| json!({"path": "f", "cause": MESSAGE, "splices": [[offset, 0, text]]});
    let create_files = |text| json!({"files": {"f": text}});

    let create_span = |(offset, delta)| json!({"offset": offset, "length": 1, "delta": delta, "message": MESSAGE});
    let spans: Vec<_> = (0..)
        .zip([FIRST_EDIT, SECOND_EDIT, FIRST_EDIT])
        .map(create_span)
        .collect();
    let mut history = History::default();
    history
        .start_process("writer", WRITER, WRITER)
        .add_write("append_message", &[], json!({"text": "key"}), MESSAGE)
        .add_write("create_file", &[MESSAGE], json!({"path": "f"}), FILE)
        .add_read("", WRITER, "read_files", FILE, create_files(""))
        .add_write("edit_file", &[FILE], create_edit(0, "xy"), FIRST_EDIT)
        .add_write("edit_file", &[FIRST_EDIT], create_edit(1, "z"), SECOND_EDIT)
        .start_process("", RESTARTED_WRITER, WRITER)
        .add_status("status after restart", RESTARTED_WRITER, SECOND_EDIT, 4)
        .add_sync("upload", RESTARTED_WRITER)
        .start_process("reader", READER, READER)
        .add_sync("download", READER)
        .add_status("status after download", READER, SECOND_EDIT, 4)
        .add_call(
            "",
            READER,
            "list_branches",
            json!({}),
            json!({"branches": ["main"]}),
        )
        .add_call(
            "",
            READER,
            "switch_branch",
            json!({"branch": "main"}),
            json!({"version": [SECOND_EDIT]}),
        )
        .add_status("second status", READER, SECOND_EDIT, 4)
        .add_read(
            "files",
            READER,
            "read_files",
            SECOND_EDIT,
            create_files("xzy"),
        )
        .add_read(
            "old files",
            READER,
            "read_files",
            FIRST_EDIT,
            create_files("xy"),
        )
        .add_call(
            "blame",
            READER,
            "blame_file",
            json!({"path": "f", "version": [SECOND_EDIT]}),
            json!({"spans": spans}),
        );
    for process in [READER, RESTARTED_WRITER] {
        history
            .add_read(
                "messages",
                process,
                "list_messages",
                SECOND_EDIT,
                create_messages("key"),
            )
            .add_read(
                "hash",
                process,
                "get_state_hash",
                SECOND_EDIT,
                json!({"hash": "1"}),
            )
            .add_read(
                "",
                process,
                "list_messages",
                SECOND_EDIT,
                create_messages("key"),
            );
    }
    history
}

/// Continues [`create_edit_history`] with redactions of the message and of a blob.
fn create_history() -> History {
    let mut history = create_edit_history();
    history
        .add_call(
            "",
            RESTARTED_WRITER,
            "redact",
            json!({"message": MESSAGE}),
            json!({"version": [REDACTION]}),
        )
        .add_read(
            "early erasure",
            READER,
            "list_messages",
            SECOND_EDIT,
            create_messages("***"),
        )
        .add_sync("", READER)
        .add_status("status after redaction", READER, REDACTION, 5)
        .add_read(
            "erased messages",
            READER,
            "list_messages",
            SECOND_EDIT,
            create_messages("***"),
        )
        .add_action("search", json!({"search_nodes": []}))
        .add_action("", json!({"write_blob": {"path": "b", "hash": "2"}}))
        .add_action("", json!({"sync_blob": {"path": "b"}}))
        .add_action("clone", json!({"clone_blobs": {"b": "2"}}))
        .add_action("", json!({"redact_blob": {"path": "b"}}))
        .add_action("", json!({"sync_blob": {"path": "b"}}))
        .add_action("clone after redaction", json!({"clone_blobs": {"b": null}}));
    history.set_result(
        "status after redaction",
        "/version",
        json!([SECOND_EDIT, REDACTION]),
    )
}

/// The history ends with a download that lacks the second edit.
fn create_stale_history() -> History {
    let label = "status after download";
    create_history()
        .set_result(label, "", create_status(FIRST_EDIT, 3))
        .truncate_after(label)
}

#[test]
fn accepts_a_correct_history() {
    create_history().assert_accepted();
}

#[test]
fn rejects_the_loss_of_a_saved_delta() {
    for status in [create_status(FIRST_EDIT, 4), create_status(SECOND_EDIT, 3)] {
        create_history()
            .set_result("status after restart", "", status)
            .assert_violates(Promise::SavedDeltasSurvive);
    }
}

#[test]
fn accepts_both_outcomes_of_an_interrupted_write() {
    let create_interrupted =
        || create_history().set_field(SECOND_EDIT, "/call/outcome", json!("unknown"));
    create_interrupted().assert_accepted();
    let label = "status after restart";
    create_interrupted()
        .set_result(label, "", create_status(FIRST_EDIT, 3))
        .truncate_after(label)
        .assert_accepted();
}

#[test]
fn rejects_a_stale_sync() {
    create_stale_history().assert_violates(Promise::AcknowledgedDeltasArrive);
}

#[test]
fn accepts_a_sync_that_lacks_a_failed_or_concurrent_upload() {
    create_stale_history()
        .set_error("upload", "unavailable")
        .assert_accepted();
    let history = create_stale_history();
    let mut events = history.create_events();
    events[history.find_index("upload")].end_us =
        events[history.find_index("download")].start_us + 1;
    check_history(&events).unwrap();
}

#[test]
fn counts_a_status_without_unacknowledged_deltas_as_an_acknowledgement() {
    create_stale_history()
        .set_error("upload", "unavailable")
        .set_result("status after restart", "/unacknowledged_count", json!(0))
        .assert_violates(Promise::AcknowledgedDeltasArrive);
}

#[test]
fn a_restore_may_lose_only_what_was_acknowledged_after_its_backup_began() {
    let create_restored = |label| {
        create_stale_history()
            .insert_before(label, json!("back_up"))
            .insert_before("reader", json!("restore"))
    };
    create_restored("upload").assert_accepted();
    create_restored("reader").assert_violates(Promise::AcknowledgedDeltasArrive);
}

#[test]
fn rejects_a_delta_that_is_stored_twice() {
    create_history()
        .set_result("status after download", "/delta_count", json!(5))
        .set_result("second status", "/delta_count", json!(5))
        .assert_violates(Promise::CausalDelivery);
}

#[test]
fn rejects_a_delta_without_its_parent() {
    // The head shows the second edit, so the store must also hold the first.
    create_history()
        .set_error("upload", "unavailable")
        .set_result("status after download", "/delta_count", json!(3))
        .set_result("second status", "/delta_count", json!(3))
        .assert_violates(Promise::SavedDeltasSurvive);
}

#[test]
fn rejects_a_delta_that_no_client_wrote() {
    create_history()
        .set_result("second status", "/version", json!(["c-00000000"]))
        .assert_violates(Promise::CausalDelivery);
}

#[test]
fn rejects_dropped_repeated_and_future_characters() {
    for (label, text) in [("files", "xy"), ("files", "xzzy"), ("old files", "xzy")] {
        create_history()
            .set_result(label, "/files/f", json!(text))
            .assert_violates(Promise::CompleteState);
    }
}

#[test]
fn rejects_missing_and_altered_messages() {
    for (pointer, value) in [
        ("/messages", json!([])),
        ("/messages/0/text", json!("kez")),
        ("/messages/0/text", json!("***")),
    ] {
        create_history()
            .set_result("messages", pointer, value)
            .assert_violates(Promise::CompleteState);
    }
}

#[test]
fn rejects_different_states_at_one_version() {
    create_history()
        .set_result("files", "/files/f", json!("xyz"))
        .assert_violates(Promise::Convergence);
    create_history()
        .set_result("hash", "/hash", json!("9"))
        .assert_violates(Promise::Convergence);
}

#[test]
fn rejects_a_later_version_that_reorders_characters() {
    let mut history = create_history();
    history.add_call(
        "",
        READER,
        "read_files",
        json!({"version": [SECOND_EDIT, REDACTION]}),
        json!({"files": {"f": "zxy"}}),
    );
    history.assert_violates(Promise::Convergence);
}

#[test]
fn rejects_wrong_blame() {
    for (pointer, value) in [
        ("/spans/1/delta", json!(FIRST_EDIT)),
        ("/spans/1/message", json!(FILE)),
        ("/spans", json!([])),
    ] {
        create_history()
            .set_result("blame", pointer, value)
            .assert_violates(Promise::Provenance);
    }
}

#[test]
fn rejects_unexpected_errors() {
    create_history()
        .set_error("download", "corrupt")
        .assert_violates(Promise::Availability);
    create_history()
        .set_error(SECOND_EDIT, "unavailable")
        .assert_violates(Promise::Availability);
    create_history()
        .set_error("old files", "not_found")
        .assert_violates(Promise::SavedDeltasSurvive);
}

#[test]
fn accepts_pending_text_only_after_a_sync_of_files() {
    let mut status = create_status(SECOND_EDIT, 4);
    status["pending_transcript_bytes"] = json!(1);
    let create_histories = || {
        [
            (
                create_edit_history().set_error("messages", "unavailable"),
                Promise::Availability,
            ),
            (
                create_edit_history().set_result("second status", "", status.clone()),
                Promise::AcknowledgedDeltasArrive,
            ),
        ]
    };
    for (history, promise) in create_histories() {
        history.assert_violates(promise);
    }
    for (history, _) in create_histories() {
        history
            .set_field("download", "/call/params", json!({"until": "files"}))
            .assert_accepted();
    }
}

#[test]
fn rejects_pending_text_after_a_later_complete_sync() {
    let mut history = create_edit_history()
        .set_field("download", "/call/params", json!({"until": "files"}))
        .truncate_after("download");
    history
        .add_sync("", READER)
        .add_read("read", READER, "list_messages", SECOND_EDIT, json!({}));
    history
        .set_error("read", "unavailable")
        .assert_violates(Promise::Availability);
}

#[test]
fn accepts_lost_text_only_if_neither_the_backup_nor_a_synced_store_had_it() {
    let create_restored = || {
        let mut history = create_edit_history()
            .set_field("download", "/call/params", json!({"until": "files"}))
            .truncate_after("download");
        history
            .add_action("restore", json!("restore"))
            .add_sync("", READER)
            .add_sync("fill", RESTARTED_WRITER)
            .start_process("", 4, 4)
            .add_sync("", 4)
            .add_read("read", 4, "list_messages", SECOND_EDIT, json!({}));
        history.set_error("read", "unavailable")
    };
    create_restored().assert_violates(Promise::Availability);
    let create_unfilled = || create_restored().set_error("fill", "unavailable");
    create_unfilled().assert_accepted();
    create_unfilled()
        .insert_before("restore", json!("back_up"))
        .assert_violates(Promise::Availability);
}

#[test]
fn rejects_synced_stores_that_name_different_restorers() {
    let message = json!({"message": MESSAGE, "text": "key", "restored_by": "ann"});
    let mut history = create_edit_history();
    history.add_sync("", RESTARTED_WRITER).add_read(
        "",
        RESTARTED_WRITER,
        "list_messages",
        SECOND_EDIT,
        json!({"messages": [message]}),
    );
    history.assert_violates(Promise::Convergence);
}

#[test]
fn rejects_synced_stores_that_name_different_restorers_of_a_comment() {
    const COMMENT: &str = "a-00000004";
    let create_commented = |restorers: [&str; 2]| {
        let mut history = create_edit_history();
        history
            .add_write(
                "add_comment",
                &[SECOND_EDIT],
                json!({"text": "note"}),
                COMMENT,
            )
            .add_sync("", WRITER);
        for (process, restorer) in [WRITER, READER].into_iter().zip(restorers) {
            let comment = json!({"comment": COMMENT, "text": "note", "restored_by": restorer});
            let result = json!({"comments": [comment]});
            history
                .add_sync("", process)
                .add_read("", process, "list_comments", COMMENT, result);
        }
        history
    };
    create_commented(["ann", "ann"]).assert_accepted();
    create_commented(["ann", "bob"]).assert_violates(Promise::Convergence);
}

#[test]
fn rejects_conflicts_that_need_pending_text() {
    let mut history = create_edit_history();
    history.add_read("read", READER, "list_conflicts", SECOND_EDIT, json!({}));
    history
        .set_field("download", "/call/params", json!({"until": "files"}))
        .set_error("read", "unavailable")
        .assert_violates(Promise::Availability);
}

#[test]
fn a_damaged_store_may_report_corruption_but_not_panic() {
    let create_damaged = |kind, message| {
        create_edit_history()
            .truncate_after("blame")
            .insert_before("blame", json!({"damage_store": READER}))
            .set_error("blame", kind)
            .set_field("blame", "/call/outcome/error/message", json!(message))
    };
    create_damaged("corrupt", "").assert_accepted();
    create_damaged("process_failure", "exit status: 1").assert_accepted();
    create_damaged("process_failure", "exit status: 101").assert_violates(Promise::Availability);
    create_damaged("not_found", "").assert_violates(Promise::AcknowledgedDeltasArrive);
}

#[test]
fn rejects_a_retry_that_writes_again() {
    let create_retried = |id| {
        let mut history = create_edit_history().truncate_after(SECOND_EDIT);
        let call = &mut history.0.last_mut().unwrap().1["call"];
        call["params"]["request_id"] = json!("1");
        let params = call["params"].clone();
        history.add_call("", WRITER, "edit_file", params, json!({"version": [id]}));
        history
    };
    create_retried(SECOND_EDIT).assert_accepted();
    create_retried("a-00000004").assert_violates(Promise::CausalDelivery);
}

#[test]
fn rejects_a_writer_that_lacks_the_uploader_after_its_sync() {
    let message = json!({"message": MESSAGE, "text": "key", "relayed_by": "ann"});
    create_edit_history()
        .set_result("messages", "/messages/0", message)
        .assert_violates(Promise::Convergence);
}

#[test]
fn rejects_redacted_data_that_remains() {
    create_history()
        .set_result("erased messages", "/messages/0/text", json!("key"))
        .assert_violates(Promise::Erasure);
    create_history()
        .set_field("search", "/search_nodes", json!(["key"]))
        .assert_violates(Promise::Erasure);
    create_history()
        .set_field("clone after redaction", "/clone_blobs/b", json!("2"))
        .assert_violates(Promise::Erasure);
}

#[test]
fn rejects_a_replica_that_keeps_a_redacted_blob() {
    create_history()
        .insert_before("search", json!({"search_replicas": ["key"]}))
        .assert_violates(Promise::Erasure);
}

#[test]
fn rejects_placeholders_without_their_redaction() {
    create_history()
        .set_result("status after redaction", "", create_status(SECOND_EDIT, 4))
        .assert_violates(Promise::SavedDeltasSurvive);
}

#[test]
fn rejects_missing_and_altered_blobs() {
    create_history()
        .set_field("clone", "/clone_blobs", json!({}))
        .assert_violates(Promise::AcknowledgedDeltasArrive);
    for hash in [json!("3"), Value::Null] {
        create_history()
            .set_field("clone", "/clone_blobs/b", hash)
            .assert_violates(Promise::CompleteState);
    }
}

/// One checkout writes a line and syncs. Another one syncs, and reads it.
fn create_checkout_history() -> History {
    let blame = json!({"blame": {"revision": "1:f", "lines": [["x", "task"]]}});
    let mut history = History::default();
    for (label, checkout, action) in [
        (
            "write",
            WRITER,
            json!({"write_line": {"line": "x", "prompt": "task"}}),
        ),
        ("local read", WRITER, json!({"read_lines": ["x"]})),
        ("local blame", WRITER, blame.clone()),
        ("upload", WRITER, json!("sync")),
        ("download", READER, json!("sync")),
        ("read", READER, json!({"read_lines": ["x"]})),
        ("blame", READER, blame),
    ] {
        history.add_action(label, json!({"checkout": [checkout, action]}));
    }
    history
}

#[test]
fn rejects_wrong_lines_and_prompts_in_checkouts() {
    use Promise::*;
    create_checkout_history().assert_accepted();
    for (label, field, value, expected) in [
        ("local read", "read_lines", json!([]), SavedDeltasSurvive),
        ("read", "read_lines", json!([]), AcknowledgedDeltasArrive),
        ("read", "read_lines", json!(["x", "x"]), CompleteState),
        ("read", "read_lines", json!(["x", "y"]), CompleteState),
        ("blame", "blame/lines/0/1", json!("other task"), Provenance),
        ("blame", "blame/lines", json!([]), Convergence),
    ] {
        create_checkout_history()
            .set_field(label, &format!("/checkout/1/{field}"), value)
            .assert_violates(expected);
    }
}

#[test]
fn blame_in_a_checkout_may_fail_only_for_text_that_may_be_pending() {
    const PENDING_TEXT: &str = "the transcript of delta a-00000000 is not in the local store";
    let create_failed = |actions: &[&str], error| {
        let mut history = create_checkout_history();
        for action in actions {
            history.add_action("", json!({"checkout": [READER, action]}));
        }
        history.add_action("", json!({"checkout": [READER, {"fail_blame": error}]}));
        history
    };
    for actions in [&["interrupt_sync"][..], &["start_watcher", "sync"]] {
        create_failed(actions, PENDING_TEXT).assert_accepted();
        create_failed(actions, "database is locked").assert_violates(Promise::Availability);
    }
    for actions in [&[][..], &["start_watcher", "kill_watcher", "sync"]] {
        create_failed(actions, PENDING_TEXT).assert_violates(Promise::Availability);
    }
}

#[test]
fn a_sync_command_may_fail_only_by_its_timeout() {
    let create_failed = |error| {
        create_checkout_history().insert_before("read", json!({"fail_sync_command": error}))
    };
    create_failed("sync did not finish within 3000 ms").assert_accepted();
    create_failed("database is locked").assert_violates(Promise::Availability);
}

#[test]
fn a_clone_may_miss_a_thread_only_if_the_restored_backup_may_lack_it() {
    let create_restored = |label| {
        create_edit_history()
            .truncate_after("reader")
            .insert_before(label, json!("back_up"))
            .insert_before("reader", json!("restore"))
            .insert_before(
                "reader",
                json!({"fail_sync_command": "does not exist or has no deltas"}),
            )
    };
    create_restored("upload").assert_accepted();
    create_restored("reader").assert_violates(Promise::Availability);
}

#[test]
fn rejects_syncs_without_the_required_role() {
    for (label, access) in [("writer", "read"), ("reader", "revoked")] {
        create_history()
            .set_field(label, "/start_process/access", json!(access))
            .assert_violates(Promise::Authorization);
    }
}
