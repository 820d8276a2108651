//! The agent-independent form of a hook, as the spool stores it.

use std::path::PathBuf;

use cdg_delta::Role;
use serde::{Deserialize, Serialize};

use crate::disk::scan::Scope;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Agent {
    Claude,
    Codex,
}

impl Agent {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Claude => "claude",
            Self::Codex => "codex",
        }
    }
}

/// One sequence of turns: a session's main conversation, or one of its subagents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    pub agent: Agent,
    pub session: String,
    pub subagent: Option<String>,
}

impl Conversation {
    pub fn has_same_session(&self, other: &Conversation) -> bool {
        self.agent == other.agent && self.session == other.session
    }

    /// Returns the ID that makes recording a message of this session idempotent.
    pub fn format_external_id(&self, role: Role, id: &str) -> String {
        format!(
            "{}:{}:{}:{id}",
            self.agent.get_name(),
            self.session,
            role as u8
        )
    }
}

/// The text of the prompt, tool call or reply is stored beside the event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HookEvent {
    pub conversation: Conversation,
    pub turn: Option<String>,
    pub transcript: Option<PathBuf>,
    pub kind: EventKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Prompt,
    ToolStart(ToolCall),
    ToolEnd(ToolCall),
    SubagentStart,
    /// The turn or the subagent ended, normally or not.
    Stop,
    SessionEnd,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToolCall {
    pub id: String,
    pub effect: ToolEffect,
    /// The files that the call is known to write.
    pub paths: Vec<String>,
    /// The subagent that the call started, known when it ends.
    pub spawned_subagent: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToolEffect {
    ReadsOnly,
    SpawnsSubagent,
    WritesNamedPaths,
    /// A shell command or an unknown tool.
    WritesAnyPath,
}

impl HookEvent {
    /// Returns the files whose state must be captured at this event.
    pub fn get_scope(&self) -> Option<Scope> {
        match &self.kind {
            EventKind::ToolStart(call) | EventKind::ToolEnd(call) => match call.effect {
                ToolEffect::ReadsOnly | ToolEffect::SpawnsSubagent => None,
                ToolEffect::WritesNamedPaths => Some(Scope::from_paths(&call.paths)),
                ToolEffect::WritesAnyPath => Some(Scope::Changed),
            },
            EventKind::Prompt => Some(Scope::Changed),
            EventKind::SubagentStart | EventKind::Stop | EventKind::SessionEnd => None,
        }
    }

    /// Returns whether the tool calls that are open in `conversation` can no longer end.
    pub fn abandons_calls(&self, conversation: &Conversation, turn: Option<&str>) -> bool {
        match self.kind {
            // A prompt that the user sends during a turn has that turn's ID.
            EventKind::Prompt if turn.is_some() && turn == self.turn.as_deref() => false,
            EventKind::Prompt | EventKind::Stop => self.conversation == *conversation,
            EventKind::SessionEnd => self.conversation.has_same_session(conversation),
            _ => false,
        }
    }
}
