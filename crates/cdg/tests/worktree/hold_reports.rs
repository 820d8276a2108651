//! Agents and editors learn of holds, and prove the changes that must not be held.

use serde_json::{Value, json};

use crate::editors::Editor;
use crate::holds::{format_lines, receive_line, resolve_holds, sync_checkouts};

#[test]
fn each_conversation_learns_of_a_hold_once_and_its_user_after_every_turn() {
    let (_cluster, guest, owner) = receive_line();
    let agent = guest.start_agent("claude");
    let call = agent.with_shell("t2", "ls");
    agent.run_shell("t1", "sed -i /remote/d list");
    sync_checkouts([&guest, &owner]);
    assert_eq!(call.read_hook_output("PreToolUse"), "");
    let output: Value = call.read_hook_output("PostToolUse").parse().unwrap();
    assert_eq!(output["hookSpecificOutput"]["hookEventName"], "PostToolUse");
    let context = output["hookSpecificOutput"]["additionalContext"].to_string();
    assert!(context.contains("`cdg resolve list`"), "{context}");
    assert_eq!(agent.read_hook_output("UserPromptSubmit"), "");
    for _ in 0..2 {
        let output: Value = agent.read_hook_output("Stop").parse().unwrap();
        assert!(output["systemMessage"].to_string().contains("list"));
    }
    let other = guest.start_agent("codex");
    assert_ne!(other.read_hook_output("UserPromptSubmit"), "");
    assert_eq!(owner.start_agent("claude").read_hook_output("Stop"), "");

    resolve_holds(&guest, false);
    assert_eq!(agent.read_hook_output("Stop"), "");
    agent.run_shell("t3", "sed -i /remote/d list");
    guest.run_cdg("status");
    assert_ne!(agent.read_hook_output("UserPromptSubmit"), "");
}

#[test]
fn an_editor_shows_the_lines_of_a_hold_until_it_ends() {
    let (_cluster, guest, owner) = receive_line();
    let mut editor = Editor::open(&guest, "list");
    guest.replace_text("list", "remote", "changed");
    sync_checkouts([&guest, &owner]);
    let mut other = Editor::open(&owner, "list");
    for (editor, severity) in [(&mut editor, 2), (&mut other, 3)] {
        let [diagnostic] = &editor.wait_for_diagnostics()[..] else {
            panic!("expected one diagnostic");
        };
        let lines = ["start", "end"].map(|end| &diagnostic["range"][end]["line"]);
        assert_eq!(
            (lines, &diagnostic["severity"]),
            ([&json!(4), &json!(5)], &json!(severity))
        );
        assert!(
            diagnostic["message"]
                .to_string()
                .contains("cdg resolve list")
        );
    }
    resolve_holds(&owner, true);
    sync_checkouts([&owner, &guest]);
    assert!(editor.wait_for_diagnostics().is_empty());
    assert!(other.wait_for_diagnostics().is_empty());
}

#[test]
fn an_editor_proves_a_change_only_if_it_precedes_the_write() {
    for is_reload in [false, true] {
        let (_cluster, guest, _owner) = receive_line();
        let mut editor = Editor::open(&guest, "list");
        let text = format_lines("a b c d e f g h");
        if is_reload {
            guest.write_file("list", &text);
        }
        let change = json!({ "contentChanges": [{ "text": text }] });
        editor.send_notification("textDocument/didChange", change);
        editor.send_request("textDocument/willSaveWaitUntil", json!({}));
        guest.write_file("list", &text);
        editor.send_notification("textDocument/didSave", json!({}));
        editor.send_request("textDocument/willSaveWaitUntil", json!({}));
        assert_eq!(guest.list_holds().len(), usize::from(is_reload));
    }
}

#[test]
fn only_an_edit_that_has_succeeded_and_states_the_old_text_is_a_proof() {
    let edit = json!({ "file_path": "list", "old_string": "remote\n", "new_string": "" });
    let patch = |lines: &str| json!({ "command": format!("*** Update File: list\n@@\n{lines}") });
    let text = format_lines("a b c d e f g h");
    for (tool, input, event, is_proof) in [
        ("Edit", edit.clone(), "PostToolUse", true),
        ("apply_patch", patch(" d\n-remote\n"), "PostToolUse", true),
        ("apply_patch", patch(" a\n-remote\n"), "PostToolUse", false),
        ("Edit", edit.clone(), "PostToolUseFailure", false),
        ("Edit", edit, "Stop", false),
        (
            "Write",
            json!({ "file_path": "list", "content": text }),
            "PostToolUse",
            false,
        ),
    ] {
        let (_cluster, guest, _owner) = receive_line();
        let call = guest.start_agent("claude").with_call("t1", tool, input);
        call.send_event("PreToolUse");
        guest.write_file("list", &text);
        call.send_event(event);
        assert_eq!(guest.list_holds().is_empty(), is_proof, "{tool} {event}");
    }
}
