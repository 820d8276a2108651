//! The agent-independent form of a hook, as the spool stores it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use cdg_delta::Role;
use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::agents::notification::Notification;
use crate::agents::{Agent, Behavior};
use crate::disk::scan::Scope;

/// The `unrecorded_path` of an edit call whose agent has not said which file it has chosen.
pub const UNKNOWN_TARGET_MARKER: &str = "//unknown";

/// One sequence of turns: a session's main conversation, or one of its subagents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    pub agent: Agent,
    pub session: String,
    pub subagent: Option<String>,
    /// The author of its work, if that is not the name of `agent`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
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

/// The changes that a scan has left out because of another program, with the modification time of each
/// file in milliseconds, or `None` for a removal.
pub type DeferredChanges = BTreeMap<String, Option<u64>>;

/// The text of the prompt, tool call or reply is stored beside the event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HookEvent {
    pub conversation: Conversation,
    pub turn: Option<String>,
    pub transcript: Option<PathBuf>,
    pub kind: EventKind,
    /// The message that started the conversation's program.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent_message: Option<DeltaId>,
    /// Another program has run the hook of the conversation's agent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_foreign: bool,
    /// The model that wrote the call or the reply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// The ID of the call that has started the conversation's subagent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spawning_call: Option<String>,
    /// The hook could not scan, so a later entry may hold changes that precede the event.
    #[serde(default)]
    pub is_unscanned: bool,
    /// When the hook's scan started. The events of hooks that timed out during it precede this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scan_start_ms: Option<u64>,
    /// The files that were being written, so that the scan left them out.
    #[serde(default)]
    pub unsettled_paths: Vec<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub deferred_changes: DeferredChanges,
    /// The IDs of the session's background tasks that are still running, if the agent lists them.
    pub running_tasks: Option<Vec<String>>,
    /// The root of the agent's current working directory, if the event is spooled in another one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent_root: Option<PathBuf>,
    /// The session has ended, but the agent continues its background tasks in another, as after `/clear`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_tasks: bool,
    /// The prompts that the agent will submit to itself, if it lists them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scheduled_prompts: Option<Vec<ScheduledPrompt>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduledPrompt {
    pub digest: String,
    /// It is 0 if the agent gives no time.
    pub due_time_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Prompt,
    /// The agent prompted itself with the output of a task or of another agent. It has no text.
    Notification(Notification),
    ToolStart(ToolCall),
    ToolEnd(ToolCall),
    SubagentStart,
    /// The turn or the subagent ended, normally or not.
    Stop,
    SessionEnd,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ToolCall {
    pub id: String,
    /// The shell call that the agent replaced by this patch. Only that one is in the transcript.
    pub outer_call: Option<String>,
    pub effect: ToolEffect,
    /// The files that the call is known to write.
    pub paths: Vec<String>,
    pub edits: Vec<StatedEdit>,
    /// The subagent that the call started or resumed, or its run of a workflow.
    pub spawned_subagent: Option<String>,
    /// The task that continues after the closing hook. It is empty if the agent gives no ID.
    pub background_task: Option<String>,
    /// The digest of the prompt that the call schedules.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scheduled_prompt: Option<String>,
    /// An ignored or filtered file that the call writes. Its input may hold that file's content.
    pub unrecorded_path: Option<String>,
    /// The closing hook has not inspected every ignored file.
    pub has_unsearched_files: bool,
    /// `cdg run` has started the command, and reports no private input. It is the cause only where no
    /// other call may be, because it can be an agent whose hooks report those calls.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_enclosing: bool,
    /// The IDs of the enclosing calls inside which this one runs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub outer_commands: Vec<String>,
    /// The text of the command shows that it cannot write a file.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_read_only: bool,
    /// The text of the command shows that it cannot both write and remove a file.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub leaves_written_files: bool,
    /// The call may have written a private file and removed it again, where nothing observed it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_hide_private_file: bool,
    /// The input names a private file, which any of its parameters may quote.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub names_private_file: bool,
    /// How many lines of the call's text, after the tool's name, hold a shell's command.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub command_line_count: Option<usize>,
    /// The agent's current directory. It is absolute if it is outside the root.
    pub directory: String,
    /// The roots of the other working directories that have a proxy of this shell call.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub proxy_roots: Vec<PathBuf>,
    /// In a proxy, the files and directories that the call names. It is a candidate for no change elsewhere.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy_paths: Option<Vec<String>>,
}

impl ToolCall {
    /// Omits the files that a shell call reports without naming them, such as a formatter's.
    pub fn list_written_paths(&self) -> Vec<String> {
        let mut paths = self.paths.clone();
        paths.retain(|path| {
            self.effect != ToolEffect::WritesAnyPath
                || self.edits.iter().any(|edit| edit.path == *path)
        });
        paths
    }
}

/// A replacement that a call's input states.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatedEdit {
    pub path: String,
    /// `None` if the call replaces the whole file.
    pub old_text: Option<String>,
    pub new_text: String,
    /// Set for a patch, whose `old_text` and `new_text` have only its removed and added lines.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch: Option<PatchSection>,
}

/// The part of a patch that concerns one file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PatchSection {
    pub action: PatchAction,
    /// Set if the patch renames the file.
    pub old_path: Option<String>,
    /// The chunks of an update, with their context.
    pub body: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PatchAction {
    Add,
    Update,
    Delete,
}

impl StatedEdit {
    /// Lists the fields that hold content of the file.
    pub fn list_texts_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let body = self.patch.iter_mut().map(|section| &mut section.body);
        body.chain(&mut self.old_text).chain([&mut self.new_text])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToolEffect {
    ReadsOnly,
    SpawnsSubagent,
    WritesNamedPaths,
    /// A shell command or an unknown tool.
    #[default]
    WritesAnyPath,
}

impl HookEvent {
    pub fn get_behavior(&self) -> &'static Behavior {
        self.conversation.agent.get_behavior()
    }

    /// Returns the files whose state must be captured at this event.
    pub fn get_scope(&self) -> Option<Scope> {
        match &self.kind {
            EventKind::ToolStart(call) | EventKind::ToolEnd(call) => match call.effect {
                ToolEffect::ReadsOnly | ToolEffect::SpawnsSubagent => None,
                ToolEffect::WritesNamedPaths => Some(Scope::from_paths(&call.paths)),
                ToolEffect::WritesAnyPath => Some(Scope::Changed),
            },
            EventKind::SubagentStart => None,
            _ => Some(Scope::Changed),
        }
    }

    /// Returns whether every change that precedes the event is in an earlier spool entry.
    pub fn is_fully_scanned(&self) -> bool {
        !self.is_unscanned && matches!(self.get_scope(), Some(Scope::Changed))
    }

    /// Returns an event without content, with the same conversation, turn and transcript.
    pub fn copy_context(&self) -> Self {
        Self {
            parent_message: self.parent_message,
            model: self.model.clone(),
            ..Self::from_context(
                self.conversation.clone(),
                self.turn.clone(),
                self.transcript.clone(),
            )
        }
    }

    pub fn from_context(
        conversation: Conversation,
        turn: Option<String>,
        transcript: Option<PathBuf>,
    ) -> Self {
        Self {
            conversation,
            turn,
            transcript,
            kind: EventKind::Stop,
            parent_message: None,
            is_foreign: false,
            model: None,
            spawning_call: None,
            is_unscanned: false,
            scan_start_ms: None,
            unsettled_paths: Vec::new(),
            deferred_changes: DeferredChanges::new(),
            running_tasks: None,
            agent_root: None,
            keeps_tasks: false,
            scheduled_prompts: None,
        }
    }

    /// Returns whether the event comes from, reports or lists the subagent or background task `task`.
    pub fn names_task(&self, task: &str) -> bool {
        let reported_task = match &self.kind {
            EventKind::Notification(notification) => notification.task.as_ref(),
            _ => None,
        };
        (self.running_tasks.iter().flatten())
            .chain(&self.conversation.subagent)
            .chain(reported_task)
            .any(|other| other == task)
    }

    /// Returns the external ID of the message of `call`.
    pub fn format_call_key(&self, call: &ToolCall) -> String {
        self.conversation.format_external_id(Role::Tool, &call.id)
    }

    /// Returns whether the turn `turn` of `conversation` is over.
    pub fn ends_turn(&self, conversation: &Conversation, turn: Option<&str>) -> bool {
        match self.kind {
            // A prompt that the user sends during a turn has that turn's ID.
            EventKind::Prompt if turn.is_some() && turn == self.turn.as_deref() => false,
            EventKind::Prompt | EventKind::Stop => self.conversation == *conversation,
            EventKind::SessionEnd if self.keeps_tasks => self.conversation == *conversation,
            EventKind::SessionEnd => self.conversation.has_same_session(conversation),
            _ => false,
        }
    }
}
