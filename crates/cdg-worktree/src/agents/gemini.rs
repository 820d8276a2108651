//! Gemini CLI.

use std::path::Path;

use serde_json::Value;

use super::adapter::{AgentAdapter, Behavior, HookFormat, Installation, PayloadConverter};
use super::neutral::{CallTarget, NeutralCall, NeutralEvent, NeutralKind, ToolKind, read_text};
use super::transcript_files::list_last_records;

const ATTACHMENT_HEADERS: [&str; 2] = [
    "\n--- Content from referenced files ---",
    "\n--- Content from referenced context ---",
];

pub struct Gemini;

impl AgentAdapter for Gemini {
    fn get_name(&self) -> &'static str {
        "gemini"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        Some(&Installation {
            project_settings_path: ".gemini/settings.json",
            user_directory_variable: ("GEMINI_CLI_HOME", ".gemini"),
            user_directory_name: ".gemini",
            user_settings_name: "settings.json",
            transcript_directory_name: "tmp",
            // Its timeouts are in milliseconds.
            hook_format: HookFormat::Settings(&[
                ("BeforeAgent", 30_000),
                ("BeforeTool", 30_000),
                ("AfterTool", 30_000),
                ("AfterAgent", 30_000),
                ("SessionEnd", 3000),
            ]),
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
}

fn convert_payload(payload: Value) -> serde_json::Result<Option<NeutralEvent>> {
    let (kind, text) = match payload["hook_event_name"].as_str() {
        Some("BeforeAgent") => (NeutralKind::Prompt, &payload["prompt"]),
        Some("BeforeTool") => (NeutralKind::ToolStart, &Value::Null),
        Some("AfterTool") if payload["tool_response"]["error"].is_null() => {
            (NeutralKind::ToolEnd, &Value::Null)
        }
        Some("AfterTool") => (NeutralKind::ToolFailure, &Value::Null),
        Some("AfterAgent") => (NeutralKind::TurnEnd, &payload["prompt_response"]),
        Some("SessionEnd") => (NeutralKind::SessionEnd, &Value::Null),
        _ => return Ok(None),
    };
    let mut event = NeutralEvent::new("gemini", kind, &payload["session_id"], &payload["cwd"]);
    event.text = read_text(text);
    if let (NeutralKind::Prompt, Some(prompt)) = (kind, &mut event.text) {
        remove_attachments(prompt);
    }
    event.call =
        (payload["tool_name"].as_str()).map(|tool| convert_call(tool, &payload["tool_input"]));
    if let Some(call) = &mut event.call
        && matches!(call.kind, ToolKind::Edit | ToolKind::Write)
    {
        call.target = find_target(&payload, kind);
    }
    if matches!(kind, NeutralKind::ToolStart | NeutralKind::TurnEnd) {
        // A response is written before its calls run.
        let path = Path::new(payload["transcript_path"].as_str().unwrap_or_default());
        let response = list_last_records(path).find(|record| record["type"] == "gemini");
        event.model = response.and_then(|record| read_text(&record["model"]));
    }
    Ok(Some(event))
}

/// Gemini CLI appends the content of each `@PATH` to the prompt, although that file may be private.
fn remove_attachments(prompt: &mut String) {
    let starts = ATTACHMENT_HEADERS
        .iter()
        .filter_map(|header| prompt.find(header));
    prompt.truncate(starts.min().unwrap_or(prompt.len()));
}

/// Gemini CLI also accepts the end of a path, a leading `@` and percent escapes. Only the result of a
/// successful call names the file that it has chosen.
fn find_target(payload: &Value, kind: NeutralKind) -> CallTarget {
    let input = &payload["tool_input"];
    let [directory, stated_path, old_text] =
        [&payload["cwd"], &input["file_path"], &input["old_string"]]
            .map(|value| value.as_str().unwrap_or_default());
    let is_literal_creation = kind == NeutralKind::ToolStart
        && old_text.is_empty()
        && !stated_path.starts_with('@')
        && !stated_path.contains('%');
    match read_text(&payload["tool_response"]["returnDisplay"]["filePath"]) {
        Some(path) => CallTarget::Corrected(path),
        None if is_literal_creation || Path::new(directory).join(stated_path).is_file() => {
            CallTarget::Stated
        }
        None => CallTarget::Unknown,
    }
}

fn convert_call(tool: &str, input: &Value) -> NeutralCall {
    let kind = match tool {
        "replace" => ToolKind::Edit,
        "write_file" => ToolKind::Write,
        "run_shell_command" => ToolKind::Shell,
        "invoke_agent" => ToolKind::Subagent,
        "read_file"
        | "read_many_files"
        | "list_directory"
        | "grep_search"
        | "glob"
        | "web_fetch"
        | "google_web_search"
        | "write_todos"
        | "update_topic"
        | "ask_user"
        | "activate_skill"
        | "enter_plan_mode"
        | "exit_plan_mode"
        | "complete_task"
        | "list_background_processes"
        | "read_background_output" => ToolKind::Read,
        _ => ToolKind::Other,
    };
    NeutralCall::new(tool, kind, input, &[("is_background", "run_in_background")])
        .with_directory_parameter("dir_path")
}
