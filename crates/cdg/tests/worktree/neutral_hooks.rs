//! The neutral hook format, and the settings of the agents that use it. `scripts/test-agents` runs those agents.

use serde_json::{Value, json};

use crate::fixture::Checkout;

/// Returns the hook's output and errors, and then its exit status.
fn send_event(checkout: &Checkout, fields: Value) -> String {
    let mut event = json!({ "version": 1, "agent": "robot", "session": "s" });
    (event.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
    checkout.run_steps(&format!(
        "cdg hook generic 2>&1 <<'END' && echo 0 || echo $?\n{event}\nEND"
    ))
}

fn run_call(checkout: &Checkout, mut fields: Value, script: &str) {
    for event in ["tool_start", "tool_end"] {
        fields["event"] = event.into();
        assert_eq!(send_event(checkout, fields.clone()).trim(), "0");
        checkout.run_shell(if event == "tool_start" {
            script
        } else {
            "true"
        });
    }
}

#[test]
fn neutral_events_link_edits_to_their_prompts_and_models() {
    let checkout = Checkout::create_thread();
    let command = "echo LIMIT >> limits.py";
    for model in ["small", "large"] {
        send_event(
            &checkout,
            json!({ "event": "prompt", "text": format!("use {model}") }),
        );
        let call = json!({ "tool": "sh", "kind": "shell", "input": { "command": command } });
        run_call(&checkout, json!({ "call": call, "model": model }), command);
        send_event(
            &checkout,
            json!({ "event": "turn_end", "text": "Done.", "model": model }),
        );
    }
    send_event(&checkout, json!({ "event": "prompt", "text": "delegate" }));
    for id in ["first", "second"] {
        let call = json!({ "id": id, "tool": id, "kind": "subagent" });
        send_event(&checkout, json!({ "event": "tool_start", "call": call }));
    }
    send_event(
        &checkout,
        json!({ "event": "prompt", "text": "raise", "subagent": "a", "parent_call": "second" }),
    );
    let input = json!({ "file_path": "tax.py", "old_string": "7", "new_string": "9" });
    let call = json!({ "id": "c", "tool": "swap", "kind": "edit", "input": input });
    run_call(
        &checkout,
        json!({ "call": call, "subagent": "a" }),
        "sed -i s/7/9/ tax.py",
    );

    for (line, model) in [(1, "small"), (2, "large")] {
        let blame = checkout.get_blame(&format!("limits.py:{line}:1"));
        assert_eq!(
            [&blame["author"], &blame["messages"][0]["model"]],
            ["robot", model]
        );
        assert_eq!(blame["messages"][1]["text"], format!("use {model}"));
    }
    assert_eq!(checkout.get_blame("tax.py:1:8")["certainty"], "exact");
    assert_eq!(checkout.list_causes("tax.py:1:8")[0], "tool: swap");
    let messages = checkout.get_blame("tax.py:1:8")["messages"].take();
    assert_eq!(
        [1, 2, 3].map(|index| &messages[index]["text"]),
        ["raise", "second", "delegate"]
    );
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

#[test]
fn an_invalid_neutral_event_is_refused_with_its_reason() {
    let checkout = Checkout::create_thread();
    for (fields, expected) in [
        (
            json!({ "event": "turn_end", "version": 2 }),
            "`version` is 2",
        ),
        (json!({ "event": "turn_end", "agent": "git" }), "`agent`"),
        (json!({ "event": "finish" }), "unknown variant `finish`"),
        (json!({ "event": "prompt" }), "needs `text`"),
        (json!({ "event": "tool_end" }), "needs `call`"),
    ] {
        let output = send_event(&checkout, fields);
        assert!(
            output.contains(expected) && output.trim().ends_with('1'),
            "{output}"
        );
    }
}

#[test]
fn only_the_agents_that_the_user_has_get_hooks() {
    let checkout = Checkout::create_thread();
    let list_files =
        || checkout.run_shell("cd; grep -rl ' hook ' .copilot .gemini .config/opencode || true");
    checkout.run_steps("cdg hook install; cdg enable; test ! -e .github -a ! -e ~/.gemini");
    checkout.run_steps(
        "mkdir -p ~/.copilot ~/.gemini; echo '// comment' > ~/.gemini/settings.json; cdg enable",
    );
    assert_eq!(list_files().trim(), ".copilot/hooks/cdg.json");
    assert!(
        checkout
            .run_cdg("status")
            .contains("the gemini hooks cannot be installed")
    );
    checkout.run_steps("cdg disable; cdg hook install opencode; test -e .opencode/plugins/cdg.js");
    checkout.run_steps("cdg hook uninstall; test ! -e .opencode/plugins/cdg.js");
    assert_eq!(list_files(), "");
}
