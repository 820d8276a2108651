//! GitHub Copilot CLI. Its hooks have no reply and no model, and it writes its transcript only after them.

use serde_json::{Map, Value, json};

use super::adapter::{AgentAdapter, Behavior, HookFormat, Installation, PayloadConverter};
use super::neutral::{NeutralCall, NeutralEvent, NeutralKind, ToolKind, read_text};

/// Set for every hook that Copilot CLI runs, also for those in the settings of Claude Code.
pub const COPILOT_VARIABLE: &str = "COPILOT_CLI";
/// The payloads do not name their event.
const EVENT_VARIABLE: &str = "CDG_HOOK_EVENT";
const EVENTS: [(&str, NeutralKind); 6] = [
    ("userPromptSubmitted", NeutralKind::Prompt),
    ("preToolUse", NeutralKind::ToolStart),
    ("postToolUse", NeutralKind::ToolEnd),
    ("postToolUseFailure", NeutralKind::ToolFailure),
    ("agentStop", NeutralKind::TurnEnd),
    ("sessionEnd", NeutralKind::SessionEnd),
];

pub struct Copilot;

impl AgentAdapter for Copilot {
    fn get_name(&self) -> &'static str {
        "copilot"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        Some(&Installation {
            project_settings_path: ".github/hooks/cdg.json",
            user_directory_variable: ("COPILOT_HOME", ""),
            user_directory_name: ".copilot",
            user_settings_name: "hooks/cdg.json",
            transcript_directory_name: "session-state",
            hook_format: HookFormat::OwnFile(format_hook_file),
            worktree_directory: None,
            denies_on_failure: true,
            is_optional: true,
            unsupported_events: &[],
            activation_advice: None,
            missing_hook_advice: "check that this directory is trusted, and that no setting disables hooks",
        })
    }

    fn get_behavior(&self) -> &'static Behavior {
        &Behavior::NEUTRAL
    }

    fn get_payload_converter(&self) -> Option<PayloadConverter> {
        Some(convert_payload)
    }

    fn convert_output(&self, output: Value) -> Value {
        match &output["hookSpecificOutput"]["additionalContext"] {
            Value::Null => json!({}),
            context => json!({ "additionalContext": context }),
        }
    }
}

fn format_hook_file(command: &str) -> String {
    let hooks = Map::from_iter(EVENTS.map(|(event, _)| {
        let handler = json!({ "type": "command", "bash": command, "env": { EVENT_VARIABLE: event }, "timeoutSec": 30 });
        (event.to_owned(), json!([handler]))
    }));
    format!("{:#}\n", json!({ "version": 1, "hooks": hooks }))
}

fn convert_payload(payload: Value) -> serde_json::Result<Option<NeutralEvent>> {
    let name = std::env::var(EVENT_VARIABLE).unwrap_or_default();
    let Some((_, kind)) = EVENTS.into_iter().find(|(event, _)| *event == name) else {
        return Err(serde::de::Error::custom(format!(
            "{EVENT_VARIABLE} is {name:?}, which is no event of Copilot CLI"
        )));
    };
    // A subagent has a session ID of its own.
    let session = payload
        .get("parentAgentId")
        .unwrap_or(&payload["sessionId"]);
    let mut event = NeutralEvent::new("copilot", kind, session, &payload["cwd"]);
    (event.subagent, event.text) = (
        read_text(&payload["agentId"]),
        read_text(&payload["prompt"]),
    );
    let arguments = &payload["toolArgs"];
    let embedded = arguments
        .as_str()
        .and_then(|text| serde_json::from_str(text).ok());
    let (tool, arguments) = (
        payload["toolName"].as_str(),
        embedded.as_ref().unwrap_or(arguments),
    );
    event.call = tool.map(|tool| convert_call(tool, arguments));
    Ok(Some(event))
}

fn convert_call(tool: &str, input: &Value) -> NeutralCall {
    let (kind, renames): (_, &[_]) = match tool {
        "edit" => (
            ToolKind::Edit,
            &[
                ("path", "file_path"),
                ("old_str", "old_string"),
                ("new_str", "new_string"),
            ],
        ),
        "create" => (
            ToolKind::Write,
            &[("path", "file_path"), ("file_text", "content")],
        ),
        "apply_patch" => (ToolKind::Patch, &[("input", "command")]),
        "bash" => (ToolKind::Shell, &[]),
        "task" => (ToolKind::Subagent, &[]),
        "view" | "grep" | "rg" | "glob" | "web_fetch" | "read_bash" | "list_bash"
        | "read_agent" | "list_agents" | "skill" | "sql" | "ask_user" | "report_intent" => {
            (ToolKind::Read, &[])
        }
        _ => (ToolKind::Other, &[]),
    };
    let mut call = NeutralCall::new(tool, kind, input, renames);
    if kind == ToolKind::Shell && input["mode"] == "async" {
        call.input["run_in_background"] = true.into();
    }
    call
}
