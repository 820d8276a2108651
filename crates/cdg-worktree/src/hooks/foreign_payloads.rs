//! Other programs run the hooks in an agent's settings too, with payloads of their own.
//!
//! A payload is the agent's only if it names a transcript in the agent's directory, or has nothing that the
//! agent does not send. Any other is converted as far as its names allow, and belongs to an unknown agent.

use std::collections::BTreeMap;

use serde_json::value::{RawValue, to_raw_value};

use crate::agents::Agent;

/// The top-level fields of a payload.
pub type Fields<'a> = BTreeMap<String, &'a RawValue>;

const COMMON_FIELDS: &str = "hook_event_name session_id cwd transcript_path permission_mode model \
    prompt prompt_id turn_id agent_id agent_type agent_transcript_path last_assistant_message \
    stop_hook_active tool_name tool_use_id parent_tool_use_id tool_input tool_response reason source";
/// Each field that is read, with its other names. Case and underscores do not matter.
const FIELD_ALIASES: [(&str, &[&str]); 7] = [
    ("hook_event_name", &["event"]),
    ("session_id", &["conversation_id"]),
    ("prompt", &["user_prompt"]),
    ("last_assistant_message", &[]),
    ("tool_name", &[]),
    ("tool_use_id", &["tool_call_id"]),
    ("tool_input", &["tool_args"]),
];
const RESULT_FIELDS: [&str; 3] = ["tool_response", "tool_result", "tool_output"];
const EVENTS: [&str; 10] = [
    "UserPromptSubmit",
    "PreToolUse",
    "PostToolUse",
    "PostToolUseFailure",
    "SubagentStart",
    "SubagentStop",
    "Stop",
    "StopFailure",
    "Interrupt",
    "SessionEnd",
];

fn is_same_name(first: &str, second: &str) -> bool {
    let list_letters = |name: &str| name.replace('_', "").to_ascii_lowercase();
    list_letters(first) == list_letters(second)
}

fn find_field<'a>(fields: &Fields<'a>, name: &str) -> Option<&'a RawValue> {
    let found = fields.iter().find(|(other, _)| is_same_name(other, name));
    found.map(|(_, value)| *value)
}

fn read_string(field: Option<&RawValue>) -> Option<String> {
    serde_json::from_str(field?.get()).ok()
}

/// Returns whether `fields` name a transcript that `agent` has written.
pub fn has_own_transcript(agent: Agent, fields: &Fields<'_>) -> bool {
    let path = read_string(fields.get("transcript_path").copied());
    (path.zip(agent.get_transcript_directory().ok()))
        .is_some_and(|(path, directory)| std::path::Path::new(&path).starts_with(directory))
}

/// Returns whether `agent` sends each of `fields`, and spells the event and the tool as they do.
pub fn has_own_names(agent: Agent, fields: &Fields<'_>) -> bool {
    let is_own_field = |name: &String| {
        COMMON_FIELDS.split(' ').any(|common| common == name)
            || agent.get_adapter().has_payload_field(name)
    };
    let event = read_string(fields.get("hook_event_name").copied());
    fields.keys().all(is_own_field)
        && event.is_none_or(|event| event.starts_with(char::is_uppercase))
        && (read_string(fields.get("tool_name").copied()))
            .is_none_or(|name| agent.get_adapter().has_tool_name(&name))
}

/// Returns the known event that `name` spells or, failing that, that the other `fields` imply.
fn convert_event_name(name: &str, fields: &Fields<'_>) -> Option<&'static str> {
    let has_field = |name: &str| find_field(fields, name).is_some();
    match EVENTS.into_iter().find(|event| is_same_name(event, name)) {
        None if has_field("tool_name") => Some(match RESULT_FIELDS.into_iter().any(has_field) {
            true => "PostToolUse",
            false => "PreToolUse",
        }),
        None if has_field("prompt") => Some("UserPromptSubmit"),
        event => event,
    }
}

/// Returns the `fields` of an unknown agent as a payload that also has the common names.
pub fn convert_payload(fields: &Fields<'_>) -> Vec<u8> {
    let mut converted = BTreeMap::from_iter(fields.iter().map(|(name, value)| (&**name, *value)));
    for (name, aliases) in FIELD_ALIASES {
        let mut names = [&name].into_iter().chain(aliases);
        converted.extend(names.find_map(|alias| Some((name, find_field(fields, alias)?))));
    }
    let name = read_string(converted.get("hook_event_name").copied()).unwrap_or_default();
    let event = convert_event_name(&name, fields).or((!name.is_empty()).then_some(&name));
    let event = event.map(|event| to_raw_value(event).expect("a string is serializable"));
    converted.extend(event.as_deref().map(|event| ("hook_event_name", event)));
    crate::json::encode_json(&converted)
}
