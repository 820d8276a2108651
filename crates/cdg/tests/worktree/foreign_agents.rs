//! Other programs that run the hooks in an agent's settings.

use serde_json::{Value, json};

use crate::fixture::Checkout;

/// Sends one turn in which a call changes the rate. `create_payload` gets the event's index.
fn run_turn(checkout: &Checkout, create_payload: impl Fn(usize) -> Value) -> Value {
    for index in 0..4 {
        let mut payload = create_payload(index);
        payload["cwd"] = json!(checkout.root);
        checkout.run_hook("claude", payload.to_string().as_bytes());
        if index == 1 {
            checkout.replace_text("tax.py", "7", "9");
        }
    }
    checkout.get_blame("tax.py:1:8")
}

/// Returns a payload of [`run_turn`] in the shape of Claude Code, with `changes` to its tool events.
fn create_payload(index: usize, changes: &Value) -> Value {
    let event = ["UserPromptSubmit", "PreToolUse", "PostToolUse", "Stop"][index];
    let mut payload = json!({ "session_id": "s", "hook_event_name": event });
    let fields = match index {
        0 => json!({ "prompt": "Raise the rate" }),
        3 => json!({ "last_assistant_message": "Done." }),
        _ => json!({
            "tool_name": "Edit",
            "tool_use_id": "t1",
            "tool_input": { "file_path": "tax.py", "old_string": "7", "new_string": "9" },
        }),
    };
    let changes = changes.as_object().filter(|_| (1..3).contains(&index));
    for (name, value) in fields.as_object().into_iter().chain(changes).flatten() {
        payload[name] = value.clone();
    }
    payload
}

#[track_caller]
fn assert_author(checkout: &Checkout, blame: &Value, author: &str) {
    assert_eq!(blame["author"], author, "{blame}");
    assert_eq!(blame["messages"][1]["text"], "Raise the rate", "{blame}");
    let log = checkout.run_json("log");
    for message in log["messages"].as_array().unwrap() {
        let is_agent = message["role"] == "tool" || message["role"] == "assistant";
        assert_eq!(message["author"] == author, is_agent, "{message}");
    }
}

#[test]
fn a_payload_that_the_agent_cannot_have_sent_has_an_unknown_author() {
    let other_input = json!({ "path": "tax.py", "old_str": "7", "new_str": "9" });
    for (changes, author, certainty) in [
        (json!({}), "claude", "exact"),
        (
            json!({ "timestamp": "2027-01-09T17:50:30Z" }),
            "unknown-agent",
            "exact",
        ),
        (
            json!({ "tool_input": other_input }),
            "unknown-agent",
            "inferred",
        ),
        (json!({ "tool_name": "edit" }), "unknown-agent", "inferred"),
    ] {
        let checkout = Checkout::create_thread();
        let blame = run_turn(&checkout, |index| create_payload(index, &changes));
        assert_author(&checkout, &blame, author);
        assert_eq!(blame["certainty"], certainty, "{changes}");
    }
}

#[test]
fn a_new_field_beside_the_agents_own_transcript_keeps_its_name() {
    let checkout = Checkout::create_thread();
    let home = checkout.run_shell("echo $HOME");
    let transcript = format!("{}/.claude/projects/shop/s.jsonl", home.trim());
    let changes = json!({ "later_addition": 1, "transcript_path": transcript });
    let blame = run_turn(&checkout, |index| create_payload(index, &changes));
    assert_author(&checkout, &blame, "claude");
}

#[test]
fn other_names_of_events_and_fields_still_link_the_edit() {
    for (events, [event, session, tool, input, result]) in [
        (
            ["beforeSubmitPrompt", "preToolUse", "postToolUse", "stop"],
            [
                "hook_event_name",
                "conversation_id",
                "tool_name",
                "tool_input",
                "tool_output",
            ],
        ),
        (
            [
                "user_prompt_submit",
                "pre_tool_use",
                "post_tool_use",
                "stop",
            ],
            [
                "hookEventName",
                "sessionId",
                "toolName",
                "toolArgs",
                "toolResult",
            ],
        ),
        (
            ["BeforeAgent", "BeforeTool", "AfterTool", "SessionEnd"],
            [
                "event",
                "session_id",
                "tool_name",
                "tool_input",
                "tool_response",
            ],
        ),
    ] {
        let checkout = Checkout::create_thread();
        let blame = run_turn(&checkout, |index| {
            let mut payload = json!({ event: events[index], session: "s" });
            match index {
                0 => payload["prompt"] = json!("Raise the rate"),
                1 | 2 => (payload[tool], payload[input]) = (json!("replace"), json!({ "to": "9" })),
                _ => {}
            }
            if index == 2 {
                payload[result] = json!("done");
            }
            payload
        });
        assert_author(&checkout, &blame, "unknown-agent");
    }
}

#[test]
fn an_unknown_agent_does_not_record_its_edit_of_a_private_file() {
    let checkout = Checkout::create_thread();
    let input = json!({ "path": ".env", "file_text": "swordfish" });
    let call = checkout
        .start_agent("claude")
        .with_call("t1", "Write", input);
    call.run_call(|| checkout.write_file(".env", "swordfish"));
    let log = checkout.run_cdg("log");
    assert!(
        log.contains("Input omitted") && !log.contains("swordfish"),
        "{log}"
    );
}
