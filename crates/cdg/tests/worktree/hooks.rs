//! Links from edits to tool calls, assistant text and prompts.

use std::time::Duration;

use serde_json::{Value, json};

use crate::fixture::Checkout;

pub fn write_transcript(checkout: &Checkout, path: &str, records: &[Value]) {
    let lines: Vec<String> = records.iter().map(|record| format!("{record}\n")).collect();
    checkout.write_file(&format!("../{path}"), lines.concat());
}

pub fn create_claude_reply(text: &str, call_id: &str) -> [Value; 2] {
    let blocks = [
        json!({ "type": "text", "text": text }),
        json!({ "type": "tool_use", "id": call_id, "input": {} }),
    ];
    blocks.map(|block| json!({ "type": "assistant", "message": { "id": "m", "role": "assistant", "content": [block] } }))
}

#[test]
fn each_edit_links_to_its_own_call_and_prompt_without_a_watcher() {
    let checkout = Checkout::create_thread();
    let first_turn = checkout.start_agent("claude").with_field("prompt_id", "p1");
    first_turn.submit_prompt("Raise the rate");
    checkout.replace_text("tax.py", "price)", "amount)");
    first_turn.run_edit("t1", "tax.py", "7", "9");
    first_turn
        .with_field("last_assistant_message", "Raised.")
        .send_event("Stop");
    let second_turn = first_turn.with_field("prompt_id", "p2");
    second_turn.submit_prompt("Add a footer");
    second_turn.run_shell("t2", "echo footer >> tax.py");

    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Raise the rate"]
    );
    assert_eq!(
        checkout.list_causes("tax.py:5:1"),
        ["tool: Bash", "user: Add a footer"]
    );
    checkout.assert_unexplained("tax.py:3:13");
    let blame = checkout.get_blame("tax.py:1:8");
    assert_eq!(
        (&blame["author"], &blame["inferred"]),
        (&json!("claude"), &json!(false))
    );
    assert_eq!(blame["messages"][1]["author"], "joelle");
    assert!(
        checkout
            .run_cdg("blame tax.py:5:1")
            .contains("Cause:  inferred")
    );
    assert!(
        checkout
            .run_cdg("log --oneline")
            .contains("assistant claude: Raised.")
    );
}

#[test]
fn repeated_hooks_record_one_message() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude").with_field("prompt_id", "p1");
    let run_turn = || {
        agent.submit_prompt("Raise the rate");
        agent.run_edit("t1", "tax.py", "7", "9");
        agent
            .with_field("last_assistant_message", "Raised.")
            .send_event("Stop");
        checkout.get_delta_count()
    };
    assert_eq!(run_turn(), run_turn());
}

#[test]
fn a_write_that_the_watcher_sees_before_the_closing_hook_links_to_the_call() {
    let checkout = Checkout::create_thread();
    let watcher = checkout.start_watcher();
    let agent = checkout.start_agent("claude");
    let calls = [
        ("7", "8", "Edit", agent.with_edit("t1", "tax.py", "7", "8")),
        ("8", "9", "Bash", agent.with_shell("t2", "make")),
    ];
    for (old, new, tool, call) in calls {
        let initial_count = checkout.get_delta_count();
        call.run_call(|| {
            checkout.replace_text("tax.py", old, new);
            std::thread::sleep(Duration::from_secs(3));
        });
        watcher.wait_for_event("recorded");
        assert_eq!(
            checkout.list_causes("tax.py:1:8"),
            [format!("tool: {tool}")]
        );
        // The call's message and one splice. Its input is added when it has completed.
        assert_eq!(checkout.get_delta_count(), initial_count + 3);
    }
}

#[test]
fn blame_before_the_closing_hook_links_only_the_change_that_the_call_describes() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .with_edit("t1", "tax.py", "RATE = 7", "RATE = 9")
        .run_call(|| {
            checkout.replace_text("tax.py", "7", "9");
            checkout.write_file("notes.txt", "typed\n");
            checkout.assert_candidate("tax.py:1:8", "Edit");
        });
    assert_eq!(checkout.get_blame("tax.py:1:8")["inferred"], true);
    assert_eq!(checkout.list_causes("tax.py:1:8"), ["tool: Edit"]);
    checkout.assert_unexplained("notes.txt:1:1");
}

#[test]
fn an_opening_hook_that_never_closes_claims_no_typing() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent
        .with_edit("t1", "tax.py", "RATE = 7", "RATE = 9")
        .send_event("PreToolUse");
    agent
        .with_shell("t2", "black tax.py")
        .send_event("PreToolUse");
    checkout.replace_text("tax.py", "7", "seventy");
    checkout.assert_unexplained("tax.py:1:8");

    checkout.replace_text("tax.py", "seventy", "9");
    agent.submit_prompt("I made the change myself");
    agent.run_edit("t3", "tax.py", "add_tax", "apply_tax");
    checkout.assert_unexplained("tax.py:1:8");
}

#[test]
fn typing_during_a_permission_prompt_is_not_part_of_the_edit() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .with_edit("t1", "tax.py", "7", "9")
        .run_call(|| {
            checkout.replace_text("tax.py", "add_tax", "typed");
            assert_eq!(
                checkout.run_json("status")["pending_paths"],
                json!(["tax.py"])
            );
            checkout.replace_text("tax.py", "7", "9");
        });
    checkout.assert_unexplained("tax.py:3:5");
    assert_eq!(checkout.list_causes("tax.py:1:8"), ["tool: Edit"]);
}

#[test]
fn a_closing_hook_alone_gives_an_inferred_link() {
    let checkout = Checkout::create_thread();
    checkout.replace_text("tax.py", "7", "9");
    checkout
        .start_agent("claude")
        .with_shell("t1", "make")
        .send_event("PostToolUseFailure");
    assert_eq!(checkout.list_causes("tax.py:1:8"), ["tool: Bash"]);
    assert_eq!(checkout.get_blame("tax.py:1:8")["inferred"], true);
}

#[test]
fn concurrent_hooks_keep_their_own_edits() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    std::thread::scope(|scope| {
        for index in 0..8 {
            let (checkout, path) = (&checkout, format!("new/{index}.txt"));
            let call = agent.with_call(
                &path,
                "Write",
                json!({ "file_path": path, "content": "text" }),
            );
            scope.spawn(move || call.run_call(|| checkout.write_file(&path, "text")));
        }
    });
    for index in 0..8 {
        let blame = checkout.get_blame(&format!("new/{index}.txt:1:1"));
        assert_eq!(
            blame["messages"][0]["text"],
            format!("Write\nfile_path: new/{index}.txt\ncontent: text")
        );
    }
}

#[test]
fn the_transcript_adds_assistant_text_and_links_parallel_subagents() {
    let checkout = Checkout::create_thread();
    let prompt = json!({ "type": "user", "message": { "role": "user", "content": "Fix the tax" } });
    let records = [
        &[prompt, json!({ "type": "hologram" })][..],
        &create_claude_reply("Delegating.", "spawn2"),
    ];
    write_transcript(&checkout, "session.jsonl", &records.concat());
    write_transcript(
        &checkout,
        "session/subagents/agent-a2.jsonl",
        &create_claude_reply("Changing it.", "t1"),
    );
    write_transcript(
        &checkout,
        "session/subagents/agent-a2.meta.json",
        &[json!({ "toolUseId": "spawn2" })],
    );

    let agent = checkout.start_agent("claude");
    agent
        .with_call("spawn1", "Task", json!({ "prompt": "Other work" }))
        .send_event("PreToolUse");
    agent
        .with_call("spawn2", "Agent", json!({ "prompt": "Raise it" }))
        .send_event("PreToolUse");
    let subagent = agent.with_field("agent_id", "a2");
    subagent.send_event("SubagentStart");
    subagent.run_edit("t1", "tax.py", "7", "9");

    let expected = [
        "tool: Edit",
        "assistant: Changing it.",
        "tool: Agent",
        "assistant: Delegating.",
        "user: Fix the tax",
    ];
    assert_eq!(checkout.list_causes("tax.py:1:8"), expected);
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

#[test]
fn a_codex_patch_in_a_subagent_links_to_the_prompt() {
    let checkout = Checkout::create_thread();
    let item = json!({ "type": "AgentMessage", "id": "i1", "content": [{ "type": "Text", "text": "Delegating." }] });
    let records = [
        json!({ "type": "session_meta", "payload": { "id": "s1" } }),
        json!({ "type": "event_msg", "payload": { "type": "item_completed", "item": item } }),
        json!({ "type": "response_item", "payload": { "type": "function_call", "call_id": "c1" } }),
    ];
    write_transcript(&checkout, "session.jsonl", &records);
    let agent = checkout.start_agent("codex").with_field("turn_id", "turn1");
    agent.submit_prompt("Move the tax module");
    let patch = "*** Begin Patch\n*** Update File: tax.py\n*** Move to: billing/tax.py\n@@\n-RATE = 7\n+RATE = 9\n*** End Patch";
    let spawn = agent.with_call("c1", "spawn_agent", json!({ "message": "Move it" }));
    spawn
        .with_field("tool_response", r#"{"agent_id":"a1"}"#)
        .run_call(|| {});
    let subagent = agent
        .with_field("agent_id", "a1")
        .with_field("turn_id", "turn2");
    subagent
        .with_call("c2", "apply_patch", json!({ "command": patch }))
        .run_call(|| {
            checkout.replace_text("tax.py", "7", "9");
            checkout.rename_file("tax.py", "billing/tax.py");
        });

    let expected = [
        "tool: apply_patch",
        "tool: spawn_agent",
        "assistant: Delegating.",
        "user: Move the tax module",
    ];
    assert_eq!(checkout.list_causes("billing/tax.py:1:8"), expected);
    assert_eq!(checkout.get_blame("billing/tax.py:1:1")["author"], "git");
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

#[test]
fn invalid_payloads_are_silent_and_show_in_status() {
    let checkout = Checkout::create_repository();
    checkout
        .start_agent("claude")
        .submit_prompt("Outside any thread");
    checkout.init_thread();
    checkout.start_agent("claude").send_event("FutureEvent");
    checkout.run_hook(
        "claude",
        br#"{"hook_event_name":"UserPromptSubmit","prompt":"\ud83d\ude00 cut \ud83d"}"#,
    );
    assert_eq!(
        checkout.run_json("log")["messages"][0]["text"],
        "😀 cut \u{fffd}"
    );
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));

    for input in [&b""[..], b"{\"hook_event", b"\xff", b"[1]", b"{}"] {
        checkout.run_hook("codex --unknown-option", input);
    }
    assert!(
        checkout
            .run_cdg("status --clear-warnings")
            .contains("codex hook failed: invalid JSON")
    );
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

#[test]
fn install_is_idempotent_and_keeps_other_settings() {
    let checkout = Checkout::create_thread();
    let path = ".claude/settings.local.json";
    let original =
        json!({ "model": "m", "hooks": { "Stop": [{ "hooks": [{ "command": "notify" }] }] } });
    checkout.write_file(path, original.to_string());
    checkout.run_cdg("hook install");
    checkout.run_cdg("hook install claude");
    let read_settings = || checkout.read_file(path).parse::<Value>().unwrap();
    assert_eq!(
        read_settings()["hooks"]["Stop"].as_array().unwrap().len(),
        2
    );
    assert!(
        checkout
            .read_file(".codex/hooks.json")
            .contains("hook codex")
    );
    checkout.run_cdg("hook uninstall");
    assert_eq!(read_settings(), original);

    checkout.write_file(path, "{ invalid");
    assert!(
        checkout
            .run_failing("hook install")
            .contains("settings.local.json")
    );
    assert_eq!(checkout.read_file(path), "{ invalid");
}

#[test]
fn an_edit_through_a_symlink_links_the_change_of_its_target() {
    let checkout = Checkout::create_thread();
    std::os::unix::fs::symlink("tax.py", checkout.root.join("alias.py")).unwrap();
    checkout
        .start_agent("claude")
        .run_edit("t1", "alias.py", "7", "9");
    assert_eq!(checkout.list_causes("tax.py:1:8"), ["tool: Edit"]);
}

#[test]
fn an_edit_in_another_nested_repository_is_reported() {
    let checkout = Checkout::create_thread();
    checkout.run_git("clone -q . vendor/a");
    checkout
        .start_agent("claude")
        .run_edit("t1", "vendor/a/tax.py", "7", "9");
    assert!(
        checkout
            .run_cdg("status")
            .contains("nested checkout vendor/a")
    );
}

#[test]
fn shell_calls_beside_a_watcher_claim_exactly_their_own_changes() {
    let checkout = Checkout::create_thread();
    checkout.write_file("a/b/log.txt", "start\n");
    checkout.run_cdg("status");
    let _watcher = checkout.start_watcher();
    let agent = checkout.start_agent("claude");
    let mut expected = Vec::new();
    for (round, (setup, directory)) in [
        ("true", "a/b"),
        ("mv a c", "c/b"),
        ("rm -r c; mkdir -p c/b", "c/b"),
    ]
    .into_iter()
    .enumerate()
    {
        // After two full scans, hooks rely on the watcher. The result must be the same either way.
        std::thread::sleep(std::time::Duration::from_secs(3));
        for index in 0..4 {
            let (marker, path) = (
                format!("call{round}{index}"),
                format!("{directory}/{round}{index}.txt"),
            );
            let setup = if index == 0 { setup } else { "true" };
            checkout.replace_text("tax.py", "RATE", "typed\nRATE");
            agent.run_shell(&marker, &format!("{setup}; echo {marker} > {path}"));
            expected.push((marker, path));
        }
        for (marker, path) in expected.drain(..) {
            let blame = checkout.get_blame(&format!("{path}:1:1"));
            assert!(
                blame["messages"][0]["text"]
                    .as_str()
                    .unwrap()
                    .contains(&marker),
                "{blame}"
            );
        }
    }
    (1..=12).for_each(|line| checkout.assert_unexplained(&format!("tax.py:{line}:1")));
}

#[test]
fn large_spooled_values_are_recorded_and_then_deleted() {
    let checkout = Checkout::create_thread();
    let content = "value = 1\n".repeat(200_000);
    let input = json!({ "file_path": checkout.root.join("large.py"), "content": content });
    checkout
        .start_agent("claude")
        .with_call("t1", "Write", input)
        .run_call(|| checkout.write_file("large.py", &content));
    let list_spool_files = || {
        cdg_testkit::run_command(&mut checkout.create_command("find", ".git/cdg -name spool-*"))
            .unwrap()
    };
    assert_ne!(list_spool_files(), "");
    assert_eq!(checkout.run_cdg("show HEAD:large.py"), content);
    assert!(
        checkout.get_blame("large.py:1:1")["messages"][0]["text"]
            .as_str()
            .unwrap()
            .ends_with(&content)
    );
    assert_eq!(list_spool_files(), "");
}

#[test]
fn an_edit_in_a_fork_is_recorded_there_and_its_turn_ends_there() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("fork");
    let prompt = json!({ "type": "user", "uuid": "u1", "message": { "role": "user", "content": "Raise the rate" } });
    let records = [&[prompt][..], &create_claude_reply("Raising.", "t1")].concat();
    write_transcript(&checkout, "session.jsonl", &records);
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    agent.run_edit("t1", "../fork/tax.py", "7", "9");
    agent.send_event("Stop");
    fork.replace_text("tax.py", "add_tax", "own_tax");
    assert_eq!(
        fork.list_causes("tax.py:1:8"),
        ["tool: Edit", "assistant: Raising.", "user: Raise the rate"]
    );
    fork.assert_unexplained("tax.py:3:5");
}
