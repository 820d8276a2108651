//! Parses one line of a Claude Code transcript or a Codex rollout.
//!
//! Neither format is a stable interface, and both gain record types in most releases. Those are
//! skipped. A message that cannot be parsed is reported in `cdg status`.

use std::borrow::Cow;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::hooks::Agent;
use crate::hooks::notification::parse_notification;

#[derive(Debug, PartialEq)]
pub enum Record {
    /// It starts a turn.
    Prompt {
        text: String,
        time_ms: Option<i64>,
    },
    /// The model receives it during a turn. Only its hook shows that a person has written it.
    QueuedPrompt {
        text: String,
        time_ms: Option<i64>,
    },
    /// A person's `!` command starts a turn. It may hold the content of an ignored file.
    ShellCommand,
    /// Assistant text, which may be empty, followed by the IDs of tool calls.
    Output {
        /// Equal for the records of one model response.
        response: Option<String>,
        text: String,
        calls: Vec<String>,
        time_ms: Option<i64>,
    },
    ToolResult,
    /// The result of calls of Claude Code that have an instruction, failed, or were denied or interrupted.
    AnnotatedResult {
        failed_calls: Vec<String>,
        time_ms: Option<i64>,
        /// What the person has typed with an approval or a denial, and the ID of the turn.
        instruction: Option<(String, String)>,
    },
    /// A command or a patch finished. A script that the model wrote may have made the call.
    Completion {
        call: String,
        start_time_ms: Option<i64>,
        /// It is `false` if the person has declined the call.
        has_run: bool,
    },
    /// `call` gave `subagent` a task.
    Delegation {
        call: String,
        subagent: String,
    },
    /// The assistant text so far leads to no later call: a turn starts, or a summary replaces it.
    Boundary,
    Skipped,
    Malformed,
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
    tool_use_id: Option<String>,
    is_error: Option<bool>,
    text: Option<String>,
    agent_thread_id: Option<String>,
    started_at_ms: Option<i64>,
    #[serde(borrow)]
    timestamp: Option<&'a RawValue>,
    #[serde(borrow)]
    status: Option<&'a RawValue>,
    #[serde(borrow)]
    message: Option<&'a RawValue>,
    #[serde(borrow)]
    content: Option<&'a RawValue>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    #[serde(borrow)]
    item: Option<&'a RawValue>,
    #[serde(borrow)]
    attachment: Option<&'a RawValue>,
    #[serde(borrow, rename = "userFeedback")]
    user_feedback: Option<&'a RawValue>,
    #[serde(borrow, rename = "permissionDecision")]
    permission_decision: Option<&'a RawValue>,
    #[serde(borrow, rename = "promptId")]
    prompt_id: Option<&'a RawValue>,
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
    /// The other fields of an unknown record may have any type.
    #[derive(Deserialize)]
    struct Header {
        #[serde(default, rename = "type")]
        kind: String,
    }
    let parse = || match (agent, &*serde_json::from_slice::<Header>(line).ok()?.kind) {
        (Agent::Claude, "user" | "assistant") => {
            parse_claude_record(&serde_json::from_slice(line).ok()?)
        }
        (Agent::Claude, "attachment") => Some(parse_queued_prompt(line).unwrap_or(Record::Skipped)),
        (Agent::Codex, "response_item" | "event_msg") => {
            parse_codex_record(&serde_json::from_slice(line).ok()?)
        }
        (Agent::Codex, "compacted") => Some(Record::Boundary),
        _ => Some(Record::Skipped),
    };
    parse().unwrap_or(Record::Malformed)
}

fn parse_claude_record(record: &Object<'_>) -> Option<Record> {
    let message: Object<'_> = parse_field(record.message)?;
    let blocks = parse_blocks(message.content)?;
    let is_generated = record.is_meta == Some(true) || record.is_compact_summary == Some(true);
    Some(if record.kind == "assistant" {
        let calls = blocks.iter().filter(|block| block.kind == "tool_use");
        let calls = calls.filter_map(|block| block.id.clone()).collect();
        Record::Output {
            response: message.id,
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

fn parse_time_ms(record: &Object<'_>) -> Option<i64> {
    let time: jiff::Timestamp = parse_field::<&str>(record.timestamp)?.parse().ok()?;
    Some(time.as_millisecond())
}

fn create_prompt(record: &Object<'_>, text: String) -> Record {
    if text.trim_start().starts_with("<bash-input>") {
        return Record::ShellCommand;
    }
    let time_ms = parse_time_ms(record);
    parse_notification(&text).map_or(Record::Prompt { text, time_ms }, |_| Record::Boundary)
}

fn parse_codex_record(record: &Object<'_>) -> Option<Record> {
    let mut item: Object<'_> = parse_field(record.payload)?;
    let start_time_ms = item.started_at_ms;
    if item.kind == "item_completed" {
        item = parse_field(item.item)?;
    }
    let create_output = |text, call: Option<String>| Record::Output {
        response: None,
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
