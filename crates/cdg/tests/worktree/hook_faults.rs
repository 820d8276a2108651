//! Hooks beside paused processes and damaged state.

use std::fs::{self, File};
use std::path::PathBuf;

use cdg_testkit::run_command;
use serde_json::json;

use crate::fixture::Checkout;

fn find_state_file(checkout: &Checkout, pattern: &str) -> PathBuf {
    let mut command = checkout.create_command("find", &format!(".git/cdg -path */{pattern}"));
    checkout
        .root
        .join(run_command(&mut command).unwrap().lines().next().unwrap())
}

fn run_two_turns(checkout: &Checkout) {
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.send_event("Stop");
    agent.submit_prompt("Add a footer");
    agent.run_shell("t2", "echo footer >> tax.py");
}

#[track_caller]
fn assert_two_turns(checkout: &Checkout) {
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Raise the rate"]
    );
    assert_eq!(
        checkout.list_causes("tax.py:5:1"),
        ["tool: Bash", "user: Add a footer"]
    );
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

fn hold_scan_lock(checkout: &Checkout) -> File {
    let lock = File::open(find_state_file(checkout, "scan.lock")).unwrap();
    lock.lock().unwrap();
    lock
}

#[test]
fn hooks_return_and_keep_their_links_while_a_paused_process_holds_the_lock() {
    let checkout = Checkout::create_thread();
    let lock = hold_scan_lock(&checkout);
    run_two_turns(&checkout);
    drop(lock);
    assert_two_turns(&checkout);
}

#[test]
fn damage_to_the_capture_log_loses_no_event() {
    for percent in [0, 20, 50, 80, 99] {
        let checkout = Checkout::create_thread();
        // Recording empties the log.
        checkout.start_agent("claude").send_event("Stop");
        checkout.run_cdg("status");
        run_two_turns(&checkout);
        let path = find_state_file(&checkout, "capture.sqlite-wal");
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.len() * percent / 100;
        bytes[offset] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_two_turns(&checkout);
    }
}

#[test]
fn damage_to_the_only_copy_of_an_event_is_reported() {
    let checkout = Checkout::create_thread();
    let lock = hold_scan_lock(&checkout);
    checkout
        .start_agent("claude")
        .submit_prompt("Raise the rate");
    drop(lock);
    fs::write(find_state_file(&checkout, "events/*"), "damaged").unwrap();
    assert!(
        checkout
            .run_cdg("status --clear-warnings")
            .contains("a hook event was damaged")
    );
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

#[test]
fn a_failure_that_cannot_be_logged_is_reported() {
    let checkout = Checkout::create_thread();
    let log_path = find_state_file(&checkout, "location.json").with_file_name("hook-failures.log");
    fs::create_dir(&log_path).unwrap();
    checkout.run_hook("claude", b"{");
    assert!(checkout.run_cdg("status").contains("could not log why"));

    let marker_path = log_path.with_extension("unlogged");
    fs::remove_file(&marker_path).unwrap();
    fs::create_dir(&marker_path).unwrap();
    assert!(checkout.run_failing("hook claude").contains("invalid JSON"));
}
