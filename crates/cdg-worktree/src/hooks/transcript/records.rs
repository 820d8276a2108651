//! Parses one line of a Claude Code transcript or a Codex rollout.
//!
//! Neither format is a stable interface. A record type that is not listed here is reported in
//! `cdg status`, so that a format change is noticed.

use std::borrow::Cow;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::hooks::Agent;

const SKIPPED_CLAUDE_TYPES: [&str; 10] = [
    "system",
    "attachment",
    "progress",
    "summary",
    "custom-title",
    "ai-title",
    "file-history-snapshot",
    "queue-operation",
    "last-prompt",
    "permission-mode",
];

const SKIPPED_CODEX_TYPES: [&str; 10] = [
    "session_meta",
    "turn_context",
    "compacted",
    "inter_agent_communication",
    "inter_agent_communication_metadata",
    "token_usage_record",
    "world_state",
    "retained_context",
    "security_risk_score",
    "realtime_item",
];

#[derive(Debug, PartialEq)]
pub enum Record {
    Prompt(String),
    /// Assistant text, which may be empty, followed by the IDs of tool calls.
    Output {
        text: String,
        calls: Vec<String>,
    },
    ToolResult,
    Skipped,
    /// Holds a description for the warning.
    Unknown(String),
}

/// The fields that are read from any object of either format. Large values stay unparsed.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Object<'a> {
    #[serde(borrow, rename = "type")]
    kind: Cow<'a, str>,
    role: Option<String>,
    id: Option<String>,
    call_id: Option<String>,
    text: Option<String>,
    #[serde(borrow)]
    message: Option<&'a RawValue>,
    #[serde(borrow)]
    content: Option<&'a RawValue>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    #[serde(borrow)]
    item: Option<&'a RawValue>,
    #[serde(rename = "isMeta")]
    is_meta: Option<bool>,
    #[serde(rename = "isCompactSummary")]
    is_compact_summary: Option<bool>,
}

pub fn parse_record(agent: Agent, line: &[u8]) -> Record {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    if line.trim_ascii().is_empty() {
        return Record::Skipped;
    }
    let record = serde_json::from_slice(line)
        .ok()
        .and_then(|object| match agent {
            Agent::Claude => parse_claude_record(&object),
            Agent::Codex => parse_codex_record(&object),
        });
    record.unwrap_or_else(|| Record::Unknown("a malformed record".to_owned()))
}

fn parse_claude_record(record: &Object<'_>) -> Option<Record> {
    if !matches!(&*record.kind, "user" | "assistant") {
        return Some(classify_other(&record.kind, &SKIPPED_CLAUDE_TYPES));
    }
    let blocks = parse_blocks(parse_field::<Object<'_>>(record.message)?.content)?;
    let is_generated = record.is_meta == Some(true) || record.is_compact_summary == Some(true);
    Some(if record.kind == "assistant" {
        let calls = blocks.iter().filter(|block| block.kind == "tool_use");
        let calls = calls.filter_map(|block| block.id.clone()).collect();
        Record::Output {
            text: join_text(blocks),
            calls,
        }
    } else if blocks.iter().any(|block| block.kind == "tool_result") {
        Record::ToolResult
    } else if is_generated {
        Record::Skipped
    } else {
        Record::Prompt(join_text(blocks))
    })
}

fn parse_codex_record(record: &Object<'_>) -> Option<Record> {
    if !matches!(&*record.kind, "response_item" | "event_msg") {
        return Some(classify_other(&record.kind, &SKIPPED_CODEX_TYPES));
    }
    let mut item: Object<'_> = parse_field(record.payload)?;
    if item.kind == "item_completed" {
        item = parse_field(item.item)?;
    }
    let create_output = |text, call: Option<String>| Record::Output {
        text,
        calls: Vec::from_iter(call),
    };
    let read_content = || parse_blocks(item.content).map(join_text);
    // A user-role `message` is skipped: it repeats the prompt, or is injected context.
    let is_assistant = item.role.as_deref() == Some("assistant");
    Some(match &*item.kind {
        "user_message" => Record::Prompt(parse_field(item.message)?),
        "UserMessage" => Record::Prompt(read_content()?),
        "agent_message" => create_output(parse_field(item.message)?, None),
        "AgentMessage" => create_output(read_content()?, None),
        "message" if is_assistant => create_output(read_content()?, None),
        "function_call" | "custom_tool_call" => create_output(String::new(), item.call_id),
        "function_call_output" | "custom_tool_call_output" => Record::ToolResult,
        _ => Record::Skipped,
    })
}

fn classify_other(kind: &str, skipped_types: &[&str]) -> Record {
    if skipped_types.contains(&kind) {
        return Record::Skipped;
    }
    let kind: String = kind.chars().take(64).collect();
    Record::Unknown(format!("a record of unknown type {kind:?}"))
}

fn parse_field<'a, T: Deserialize<'a>>(field: Option<&'a RawValue>) -> Option<T> {
    serde_json::from_str(field?.get()).ok()
}

/// `content` is a list of blocks, or a string that stands for one text block.
fn parse_blocks(content: Option<&RawValue>) -> Option<Vec<Object<'_>>> {
    if content?.get().starts_with('"') {
        return Some(vec![Object {
            text: parse_field(content),
            ..Object::default()
        }]);
    }
    parse_field(content)
}

fn join_text(blocks: Vec<Object<'_>>) -> String {
    let texts: Vec<String> = blocks.into_iter().filter_map(|block| block.text).collect();
    texts.join("\n")
}
