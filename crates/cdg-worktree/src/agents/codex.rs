//! Codex.

use std::path::Path;
use std::time::SystemTime;

use super::adapter::{AgentAdapter, Behavior, HookFormat, Installation, ProjectSource};
use super::records::{
    Object, Record, create_prompt, join_text, parse_blocks, parse_field, parse_time_ms,
};
use super::transcript_files::{list_transcripts, read_first_records};
use crate::state_files::list_names;

pub struct Codex;

impl AgentAdapter for Codex {
    fn get_name(&self) -> &'static str {
        "codex"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        Some(&Installation {
            project_settings_path: ".codex/hooks.json",
            user_directory_variable: ("CODEX_HOME", ""),
            user_directory_name: ".codex",
            user_settings_name: "hooks.json",
            transcript_directory_name: "sessions",
            worktree_directory: None,
            // Codex allows the last two events at most 3 s.
            hook_format: HookFormat::Settings(&[
                ("UserPromptSubmit", 30),
                ("PreToolUse", 30),
                ("PostToolUse", 30),
                ("SubagentStart", 30),
                ("SubagentStop", 30),
                ("Stop", 30),
                ("SessionEnd", 3),
                ("Interrupt", 3),
            ]),
            denies_on_failure: false,
            is_optional: false,
            unsupported_events: &[],
            activation_advice: Some(
                "Codex skips the hooks until you trust them with its /hooks command.",
            ),
            missing_hook_advice: "Codex skips hooks that are not trusted with its /hooks command",
        })
    }

    fn get_behavior(&self) -> &'static Behavior {
        &Behavior {
            project_source: ProjectSource::CurrentDirectory,
            continued_end_reasons: &[],
            queues_prompts: false,
            has_internal_subagents: false,
            has_independent_subagents: true,
            serializes_writing_calls: false,
            detaches_commands: true,
        }
    }

    fn has_payload_field(&self, name: &str) -> bool {
        name == "trigger"
    }

    fn parse_record(&self, kind: &str, line: &[u8]) -> Option<Record> {
        match kind {
            "response_item" | "event_msg" => parse_item(&serde_json::from_slice(line).ok()?),
            "compacted" => Some(Record::Boundary),
            _ => Some(Record::Skipped),
        }
    }

    fn find_last_session(
        &self,
        transcript_directory: &Path,
        _root: &Path,
        start_time: SystemTime,
        is_in_checkout: &dyn Fn(&Path) -> bool,
    ) -> Option<String> {
        let mut directory = transcript_directory.to_owned();
        for _level in ["year", "month", "day"] {
            directory.push(list_names(&directory).ok()?.pop()?);
        }
        (list_transcripts(&directory, start_time).iter()).find_map(|path| {
            let header = &read_first_records(path).next()?["payload"];
            // The source of a subagent is an object.
            (is_in_checkout(header["cwd"].as_str()?.as_ref()) && !header["source"].is_object())
                .then(|| header["id"].as_str().map(str::to_owned))?
        })
    }
}

fn parse_item(record: &Object<'_>) -> Option<Record> {
    let mut item: Object<'_> = parse_field(record.payload)?;
    let start_time_ms = item.started_at_ms;
    if item.kind == "item_completed" {
        item = parse_field(item.item)?;
    }
    let create_output = |text, call: Option<String>| Record::Output {
        response: None,
        model: None,
        text,
        calls: Vec::from_iter(call),
        time_ms: parse_time_ms(record),
    };
    let read_content = || parse_blocks(item.content).map(join_text);
    // A user-role `message` is skipped: it repeats the prompt, or is injected context.
    let is_assistant = item.role.as_deref() == Some("assistant");
    Some(match &*item.kind {
        "user_message" => create_prompt(record, parse_field(item.message)?),
        "UserMessage" => create_prompt(record, read_content()?),
        // As a response item, it is a message between agents.
        "agent_message" if record.kind == "event_msg" => {
            create_output(parse_field(item.message)?, None)
        }
        "AgentMessage" => create_output(read_content()?, None),
        "message" if is_assistant => create_output(read_content()?, None),
        "function_call" | "custom_tool_call" => create_output(String::new(), item.call_id),
        "function_call_output" | "custom_tool_call_output" => Record::ToolResult,
        "FileChange" | "CommandExecution" | "McpToolCall" => Record::Completion {
            call: item.id?,
            start_time_ms,
            has_run: parse_field::<&str>(item.status) != Some("declined"),
        },
        "SubAgentActivity" => Record::Delegation {
            call: item.id?,
            subagent: item.agent_thread_id?,
        },
        "task_started" | "turn_aborted" => Record::Boundary,
        _ => Record::Skipped,
    })
}
