//! The agent-independent form of one line of a transcript, and what the agents' parsers share.
//!
//! No format is a stable interface, and all gain record types in most releases. Those are
//! skipped. A message that cannot be parsed is reported in `cdg status`.

use std::borrow::Cow;

use serde::Deserialize;
use serde_json::value::RawValue;

use super::notification::parse_notification;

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
        model: Option<String>,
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

/// The fields that are read from any object of any format. Large values stay unparsed.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Object<'a> {
    #[serde(borrow, rename = "type")]
    pub kind: Cow<'a, str>,
    pub role: Option<String>,
    pub id: Option<String>,
    pub call_id: Option<String>,
    pub tool_use_id: Option<String>,
    pub is_error: Option<bool>,
    pub text: Option<String>,
    pub agent_thread_id: Option<String>,
    pub started_at_ms: Option<i64>,
    #[serde(borrow)]
    pub timestamp: Option<&'a RawValue>,
    #[serde(borrow)]
    pub model: Option<&'a RawValue>,
    #[serde(borrow)]
    pub status: Option<&'a RawValue>,
    #[serde(borrow)]
    pub message: Option<&'a RawValue>,
    #[serde(borrow)]
    pub content: Option<&'a RawValue>,
    #[serde(borrow)]
    pub payload: Option<&'a RawValue>,
    #[serde(borrow)]
    pub item: Option<&'a RawValue>,
    #[serde(borrow)]
    pub attachment: Option<&'a RawValue>,
    #[serde(borrow, rename = "userFeedback")]
    pub user_feedback: Option<&'a RawValue>,
    #[serde(borrow, rename = "permissionDecision")]
    pub permission_decision: Option<&'a RawValue>,
    #[serde(borrow, rename = "promptId")]
    pub prompt_id: Option<&'a RawValue>,
    #[serde(rename = "isMeta")]
    pub is_meta: Option<bool>,
    #[serde(rename = "isCompactSummary")]
    pub is_compact_summary: Option<bool>,
}

/// `parse_known_kind` gets the record's type and `line`, and returns `None` if that is malformed.
pub fn parse_record(
    line: &[u8],
    parse_known_kind: impl FnOnce(&str, &[u8]) -> Option<Record>,
) -> Record {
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
    let header = serde_json::from_slice::<Header>(line).ok();
    (header.and_then(|header| parse_known_kind(&header.kind, line))).unwrap_or(Record::Malformed)
}

pub(super) fn parse_time_ms(record: &Object<'_>) -> Option<i64> {
    let time: jiff::Timestamp = parse_field::<&str>(record.timestamp)?.parse().ok()?;
    Some(time.as_millisecond())
}

pub(super) fn create_prompt(record: &Object<'_>, text: String) -> Record {
    if text.trim_start().starts_with("<bash-input>") {
        return Record::ShellCommand;
    }
    let time_ms = parse_time_ms(record);
    parse_notification(&text).map_or(Record::Prompt { text, time_ms }, |_| Record::Boundary)
}

pub(super) fn parse_field<'a, T: Deserialize<'a>>(field: Option<&'a RawValue>) -> Option<T> {
    serde_json::from_str(field?.get()).ok()
}

/// `content` is a list of blocks, or a string that stands for one text block.
pub(super) fn parse_blocks(content: Option<&RawValue>) -> Option<Vec<Object<'_>>> {
    if content?.get().starts_with('"') {
        return Some(vec![Object {
            text: parse_field(content),
            ..Object::default()
        }]);
    }
    parse_field(content)
}

pub(super) fn join_text(blocks: Vec<Object<'_>>) -> String {
    let texts: Vec<String> = blocks.into_iter().filter_map(|block| block.text).collect();
    texts.join("\n")
}
