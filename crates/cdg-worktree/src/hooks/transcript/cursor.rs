//! Follows the records of a transcript, and pairs each tool call with the texts that led to it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::records::Record;
use super::{CallContext, TextLocation};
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
    context: CallContext,
    /// The model response that `context.reply` is from, if the transcript names it.
    response: Option<String>,
    has_tool_result: bool,
    /// The time and context of the latest calls.
    recent_calls: VecDeque<(i64, CallContext)>,
}

#[derive(Default)]
pub struct IndexUpdates {
    pub calls: Vec<(String, CallContext)>,
    /// Each finished call, with the context of the script that may have made it.
    pub completions: Vec<(String, CallContext)>,
    /// `(subagent, call)`.
    pub delegations: Vec<(String, String)>,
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
            Record::Prompt(text) => {
                self.context.prompt = Some(locate_text(&text));
                self.context.reply.clear();
            }
            Record::Output {
                response,
                text,
                calls,
                time_ms,
            } => {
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
            } => {
                let mut scripts = self.recent_calls.iter();
                let script = scripts.rfind(|(time_ms, _)| Some(*time_ms) <= start_time_ms);
                let context = script.map(|(_, context)| context.clone());
                updates
                    .completions
                    .push((call, context.unwrap_or_default()));
            }
            Record::Delegation { call, subagent } => updates.delegations.push((subagent, call)),
            Record::ToolResult => self.has_tool_result = true,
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
