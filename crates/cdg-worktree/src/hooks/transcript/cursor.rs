//! Follows the records of a transcript, and pairs each tool call with the texts that led to it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{CallContext, TextLocation};
use crate::agents::records::Record;
use crate::digest::compute_digest;

/// Bounds the assistant text blocks that are linked to one tool call.
const MAX_REPLY_BLOCK_COUNT: usize = 32;
/// A script's call that finishes after this many later calls is linked to its prompt only.
const MAX_RECENT_CALL_COUNT: usize = 32;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Cursor {
    pub inode: u64,
    pub offset: u64,
    pub context: CallContext,
    /// The model response that `context.reply` is from, if the transcript names it.
    response: Option<String>,
    has_tool_result: bool,
    /// The time and context of the latest calls.
    recent_calls: VecDeque<(i64, CallContext)>,
}

/// When the model has received a prompt.
#[derive(Clone, Copy)]
pub enum PromptPosition {
    TurnStart,
    WithinTurn,
}

#[derive(Default)]
pub struct IndexUpdates {
    pub calls: Vec<(String, CallContext)>,
    /// Each finished call, with the context of the script that may have made it.
    pub completions: Vec<(String, CallContext)>,
    /// Those of `completions` that the person has declined.
    pub declined_calls: Vec<String>,
    /// `(subagent, call)`.
    pub delegations: Vec<(String, String)>,
    /// Each call with an error as its result, and the time of that result.
    pub failures: Vec<(String, i64)>,
    /// Each prompt that the model has received, and the time of its record.
    pub prompts: Vec<(PromptPosition, String, i64)>,
    pub malformed_count: u32,
}

impl Cursor {
    /// Reads `record`, whose line has `length` bytes.
    pub fn advance(&mut self, record: Record, length: usize, updates: &mut IndexUpdates) {
        let offset = self.offset;
        self.offset += length as u64;
        let locate_text = |text: &str| TextLocation {
            offset,
            length,
            digest: compute_digest(text),
        };
        match record {
            Record::Prompt { text, time_ms } => {
                self.context.prompt = Some(locate_text(&text));
                self.context.queued_prompt = None;
                self.context.reply.clear();
                let time_ms = time_ms.unwrap_or(i64::MAX);
                (updates.prompts).push((PromptPosition::TurnStart, text, time_ms));
            }
            Record::QueuedPrompt { text, time_ms } => {
                self.context.queued_prompt = Some(locate_text(&text));
                let time_ms = time_ms.unwrap_or(i64::MAX);
                (updates.prompts).push((PromptPosition::WithinTurn, text, time_ms));
            }
            Record::Output {
                response,
                model,
                text,
                calls,
                time_ms,
            } => {
                self.context.model = model;
                self.add_output(
                    response,
                    (!text.trim().is_empty()).then(|| locate_text(&text)),
                );
                for call in calls {
                    updates.calls.push((call, self.context.clone()));
                    self.recent_calls
                        .extend(time_ms.map(|time_ms| (time_ms, self.context.clone())));
                    if self.recent_calls.len() > MAX_RECENT_CALL_COUNT {
                        self.recent_calls.pop_front();
                    }
                }
            }
            Record::Completion {
                call,
                start_time_ms,
                has_run,
            } => {
                (updates.declined_calls).extend((!has_run).then(|| call.clone()));
                let mut scripts = self.recent_calls.iter();
                let script = scripts.rfind(|(time_ms, _)| Some(*time_ms) <= start_time_ms);
                let context = script.map(|(_, context)| context.clone());
                updates
                    .completions
                    .push((call, context.unwrap_or_default()));
            }
            Record::Delegation { call, subagent } => updates.delegations.push((subagent, call)),
            Record::ToolResult => self.has_tool_result = true,
            Record::ShellCommand => self.context = CallContext::default(),
            Record::AnnotatedResult {
                failed_calls,
                time_ms,
                instruction,
            } => {
                if let Some((text, turn)) = instruction {
                    self.context.instruction = Some((locate_text(&text), turn));
                    self.context.queued_prompt = None;
                }
                self.has_tool_result = true;
                let time_ms = time_ms.unwrap_or_default();
                (updates.failures).extend(failed_calls.into_iter().map(|call| (call, time_ms)));
            }
            Record::Boundary => self.context.reply.clear(),
            Record::Skipped => {}
            Record::Malformed => updates.malformed_count += 1,
        }
    }

    fn add_output(&mut self, response: Option<String>, text: Option<TextLocation>) {
        // A call can finish while the model is still writing the later calls of its response.
        let follows_result =
            std::mem::take(&mut self.has_tool_result) && (response.is_none() || text.is_some());
        let reply = &mut self.context.reply;
        if follows_result || response != self.response {
            reply.clear();
        }
        self.response = response;
        // Codex writes each reply twice: as a response item and as an event.
        let text = text.filter(|text| reply.last().is_none_or(|last| last.digest != text.digest));
        reply.extend(text);
        reply.drain(..reply.len().saturating_sub(MAX_REPLY_BLOCK_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::agents::Agent;

    /// Returns each call with the indexes of the records that hold its assistant text.
    fn list_replies(agent: Agent, records: &[Value]) -> Value {
        let (mut cursor, mut updates) = (Cursor::default(), IndexUpdates::default());
        for record in records {
            cursor.advance(
                agent.parse_record(record.to_string().as_bytes()),
                1,
                &mut updates,
            );
        }
        assert_eq!(updates.malformed_count, 0);
        let calls = updates.calls.into_iter().chain(updates.completions);
        calls
            .map(|(call, context)| {
                (
                    call,
                    Vec::from_iter(context.reply.iter().map(|text| text.offset)),
                )
            })
            .collect()
    }

    #[test]
    fn the_calls_of_one_response_share_its_text() {
        let create_output = |id: &str, block: Value| json!({ "type": "assistant", "message": { "id": id, "content": [block] } });
        let create_call = |id: &str| json!({ "type": "tool_use", "id": id });
        let records = [
            create_output("m1", json!({ "type": "text", "text": "Two calls." })),
            create_output("m1", create_call("first")),
            json!({ "type": "user", "message": { "content": [{ "type": "tool_result" }] } }),
            json!({ "type": "later-addition", "id": 1, "text": [] }),
            create_output("m1", create_call("second")),
            create_output("m2", create_call("third")),
        ];
        assert_eq!(
            list_replies(Agent::Claude, &records),
            json!({ "first": [0], "second": [0], "third": [] })
        );
    }

    #[test]
    fn the_command_of_a_script_has_the_text_before_that_script() {
        let create_item = |second: u32, payload: Value| json!({ "type": "response_item", "timestamp": format!("1970-01-01T00:00:0{second}Z"), "payload": payload });
        let create_text =
            |text: &str| json!({ "type": "message", "role": "assistant", "content": text });
        let create_script = |id: &str| json!({ "type": "custom_tool_call", "call_id": id });
        let item = json!({ "type": "CommandExecution", "id": "command" });
        let records = [
            create_item(1, create_text("A slow command.")),
            create_item(2, create_script("first")),
            create_item(3, create_text("A summary.")),
            json!({ "type": "compacted" }),
            create_item(4, json!({ "type": "agent_message", "content": [] })),
            create_item(5, create_script("second")),
            json!({ "type": "event_msg", "payload": { "type": "item_completed", "started_at_ms": 2500, "item": item } }),
        ];
        assert_eq!(
            list_replies(Agent::Codex, &records),
            json!({ "first": [0], "command": [0], "second": [] })
        );
    }
}
