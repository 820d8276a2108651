//! Claude Code.

use std::path::Path;
use std::time::SystemTime;

use serde::Deserialize;
use serde_json::value::RawValue;

use super::adapter::{AgentAdapter, Behavior, HookFormat, Installation, ProjectSource};
use super::notification::parse_notification;
use super::records::{
    Object, Record, create_prompt, join_text, parse_blocks, parse_field, parse_time_ms,
};
use super::transcript_files::{get_modification_time, list_transcripts, read_first_records};
use crate::state_files::list_names;

const PAYLOAD_FIELDS: &str = "background_tasks session_crons session_title custom_instructions \
    effort duration_ms error error_details is_interrupt message title trigger notification_type \
    permission_suggestions";

pub struct Claude;

impl AgentAdapter for Claude {
    fn get_name(&self) -> &'static str {
        "claude"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        Some(&Installation {
            project_settings_path: ".claude/settings.local.json",
            user_directory_variable: ("CLAUDE_CONFIG_DIR", ""),
            user_directory_name: ".claude",
            user_settings_name: "settings.json",
            transcript_directory_name: "projects",
            worktree_directory: Some(".claude/worktrees"),
            hook_format: HookFormat::Settings(&[
                ("UserPromptSubmit", 30),
                ("PreToolUse", 30),
                ("PostToolUse", 30),
                ("SubagentStart", 30),
                ("SubagentStop", 30),
                ("Stop", 30),
                ("SessionEnd", 3),
                ("PostToolUseFailure", 30),
            ]),
            denies_on_failure: false,
            is_optional: false,
            // Before 2.1.101, an unknown event makes it skip a whole settings file, with its deny rules.
            unsupported_events: &["Interrupt", "StopFailure"],
            activation_advice: None,
            missing_hook_advice: "check that this directory is trusted, and that no setting disables hooks",
        })
    }

    fn get_behavior(&self) -> &'static Behavior {
        &Behavior {
            project_source: ProjectSource::Variable("CLAUDE_PROJECT_DIR"),
            continued_end_reasons: &["clear", "resume"],
            queues_prompts: true,
            has_internal_subagents: true,
            has_independent_subagents: false,
            serializes_writing_calls: true,
            detaches_commands: false,
        }
    }

    fn has_payload_field(&self, name: &str) -> bool {
        PAYLOAD_FIELDS.split(' ').any(|field| field == name)
    }

    fn has_tool_name(&self, name: &str) -> bool {
        name.starts_with(char::is_uppercase) || name.starts_with("mcp__")
    }

    fn parse_record(&self, kind: &str, line: &[u8]) -> Option<Record> {
        match kind {
            "user" | "assistant" => parse_message(&serde_json::from_slice(line).ok()?),
            "attachment" => Some(parse_queued_prompt(line).unwrap_or(Record::Skipped)),
            _ => Some(Record::Skipped),
        }
    }

    fn find_last_session(
        &self,
        transcript_directory: &Path,
        root: &Path,
        start_time: SystemTime,
        is_in_checkout: &dyn Fn(&Path) -> bool,
    ) -> Option<String> {
        // Each directory is named after the current directory of its conversations.
        let prefix = (root.to_string_lossy())
            .replace(|character: char| !character.is_ascii_alphanumeric(), "-");
        let starts_in_checkout = |path: &Path| {
            let mut records = read_first_records(path);
            records.find_map(|record| Some(is_in_checkout(record["cwd"].as_str()?.as_ref())))
        };
        let names = list_names(transcript_directory).ok()?.into_iter();
        let paths = (names.filter(|name| name.starts_with(&prefix))).filter_map(|name| {
            let paths = list_transcripts(&transcript_directory.join(&name), start_time);
            (paths.into_iter())
                .find(|path| name == prefix || starts_in_checkout(path) == Some(true))
        });
        let path = paths.max_by_key(|path| get_modification_time(path))?;
        Some(path.file_stem()?.to_str()?.to_owned())
    }
}

fn parse_message(record: &Object<'_>) -> Option<Record> {
    let message: Object<'_> = parse_field(record.message)?;
    let blocks = parse_blocks(message.content)?;
    let is_generated = record.is_meta == Some(true) || record.is_compact_summary == Some(true);
    Some(if record.kind == "assistant" {
        let calls = blocks.iter().filter(|block| block.kind == "tool_use");
        let calls = calls.filter_map(|block| block.id.clone()).collect();
        Record::Output {
            response: message.id,
            // Claude Code writes its own errors with the model `<synthetic>`.
            model: parse_field::<String>(message.model).filter(|name| !name.starts_with('<')),
            text: join_text(blocks),
            calls,
            time_ms: None,
        }
    } else if blocks.iter().any(|block| block.kind == "tool_result") {
        parse_tool_result(record, &blocks)
    } else if is_generated {
        Record::Skipped
    } else {
        create_prompt(record, join_text(blocks))
    })
}

fn parse_tool_result(record: &Object<'_>, blocks: &[Object<'_>]) -> Record {
    let failures = blocks.iter().filter(|block| block.is_error == Some(true));
    let failed_calls = Vec::from_iter(failures.filter_map(|block| block.tool_use_id.clone()));
    // The text that a person types with an approval follows the result.
    let read_approval_text = || {
        let decision = parse_field::<serde_json::Value>(record.permission_decision)?;
        let texts = blocks.iter().filter(|block| block.kind == "text");
        (decision["source"].as_str()?.starts_with("user"))
            .then(|| Vec::from_iter(texts.filter_map(|block| block.text.as_deref())).join("\n"))
            .filter(|text| parse_notification(text).is_none())
    };
    let instruction = parse_field::<String>(record.user_feedback)
        .or_else(read_approval_text)
        .filter(|text| !text.trim().is_empty())
        .zip(parse_field(record.prompt_id));
    if failed_calls.is_empty() && instruction.is_none() {
        return Record::ToolResult;
    }
    Record::AnnotatedResult {
        failed_calls,
        time_ms: parse_time_ms(record),
        instruction,
    }
}

/// Parses the attachment by which the model receives a prompt during a turn.
fn parse_queued_prompt(line: &[u8]) -> Option<Record> {
    #[derive(Deserialize)]
    struct Attachment<'a> {
        #[serde(rename = "type")]
        kind: String,
        #[serde(borrow)]
        prompt: &'a RawValue,
    }
    let record: Object<'_> = serde_json::from_slice(line).ok()?;
    let attachment = parse_field::<Attachment<'_>>(record.attachment)
        .filter(|attachment| attachment.kind == "queued_command")?;
    let text = join_text(parse_blocks(Some(attachment.prompt))?);
    parse_notification(&text)
        .is_none()
        .then_some(Record::QueuedPrompt {
            text,
            time_ms: parse_time_ms(&record),
        })
}
