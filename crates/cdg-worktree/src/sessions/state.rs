//! What the recorder remembers about the agents' sessions between two hooks.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::agents::UNKNOWN_AGENT_NAME;
use crate::hooks::event::{
    Conversation, DeferredChanges, HookEvent, ScheduledPrompt, ToolCall, ToolEffect,
};

/// Each list, except that of open calls, drops its oldest item beyond this length.
const MAX_RECENT_COUNT: usize = 512;
/// Hooks of an earlier turn can arrive after the next prompt. Running and queued prompts do not count.
const MAX_ENDED_PROMPTS_PER_CONVERSATION: usize = 3;
/// The hooks of a killed agent never end its calls.
const CALL_EXPIRY_MS: u64 = 24 * 3600 * 1000;
/// How long after the first scan an unscanned call's files may still be found.
const SCAN_DELAY_MS: u64 = 10_000;
/// How long the agent's other hooks, such as a formatter, may run after an edit call.
const AGENT_HOOK_TIMEOUT_MS: u64 = 600_000;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Sessions {
    pub open_calls: VecDeque<OpenCall>,
    pub prompts: VecDeque<Prompt>,
    /// Each subagent and the message that gave it its latest task.
    pub subagents: VecDeque<(Conversation, DeltaId)>,
    /// The calls that gave a known subagent another task, for the recorders of nested worktrees.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub resumptions: VecDeque<Resumption>,
    /// The key of each background task, and the prompt of the turn that started it.
    pub tasks: VecDeque<(String, DeltaId)>,
    /// What the last turn end of each session has listed.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub scheduled_prompts: VecDeque<(Conversation, ScheduledPrompt)>,
    /// There may be one for each call, so the recorder stores each under its own key. Earlier releases did not.
    #[serde(skip_serializing)]
    pub pending_links: VecDeque<PendingLink>,
    /// The sessions in which another program has run the agent's hooks.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub foreign_sessions: VecDeque<String>,
    /// The thread of each message above that is not in this thread.
    pub foreign_messages: Vec<(DeltaId, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Prompt {
    pub conversation: Conversation,
    pub turn: Option<String>,
    pub message: DeltaId,
    /// It is 0 in the state of an earlier release.
    #[serde(default)]
    pub time_ms: u64,
    /// The time of the prompt, until its turn and the session's background tasks have ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub running_since_ms: Option<u64>,
    /// Of the trimmed text, if a person has written it to an agent that queues prompts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
    /// It was submitted during a turn, and the transcript has not shown that the model has received it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_queued: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Resumption {
    pub subagent: Conversation,
    pub message: DeltaId,
    pub time_ms: u64,
}

/// A call that can still be the cause of a change.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenCall {
    pub conversation: Conversation,
    pub turn: Option<String>,
    /// Its `edits` are only in the spool.
    pub call: ToolCall,
    pub message: DeltaId,
    pub start_time_ms: u64,
    /// The opening hook could not scan, so the next scan may find changes that precede the call.
    #[serde(default)]
    pub is_start_unscanned: bool,
    /// The same for single files.
    #[serde(default)]
    pub unsettled_paths: Vec<String>,
    /// The changes that were already deferred at the opening hook.
    #[serde(default, skip_serializing_if = "DeferredChanges::is_empty")]
    pub earlier_changes: DeferredChanges,
    /// Set if the call is over, and stays open only for these changes, which no scan has recorded yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deferred_changes: Option<DeferredChanges>,
    /// A later call of its conversation has ended, so this one was probably denied.
    #[serde(default)]
    pub is_superseded: bool,
    /// Its session has ended without ending it, and no other session has named it yet.
    #[serde(default)]
    pub is_orphaned: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transcript: Option<PathBuf>,
    /// The spool entry that holds the call's input. It is retained while the call is open.
    pub nonce: Option<i64>,
    #[serde(default)]
    pub phase: CallPhase,
    #[serde(default)]
    pub input: InputStatus,
    /// The call's message in each thread that the directory left while the input was pending.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_messages: Vec<(DeltaId, String)>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallPhase {
    /// Between the opening hook, which precedes the permission prompt, and the closing hook.
    #[default]
    Running,
    /// The command continues after its closing hook.
    Background,
    /// The command has outlived its turn, and no hook will report its end.
    Detached,
    /// The call is over, but its changes may be in no spool entry yet.
    Unscanned {
        has_completed: bool,
        scan_time_ms: Option<u64>,
        /// A scan that started earlier may have missed the changes.
        #[serde(default)]
        end_time_ms: u64,
    },
    /// An edit call is over, and the agent's other hooks may still be changing its files.
    Finishing { end_time_ms: u64 },
}

/// A writing call's message is extended, by its input or by a note, only when the call completes.
/// Readers take that extension for the proof that it has run.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InputStatus {
    /// The message holds only the tool's name.
    Pending,
    #[default]
    Final,
}

/// A call whose ancestors are not all known yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingLink {
    /// Names the conversation, the turn and the transcript.
    pub event: Arc<HookEvent>,
    pub time_ms: u64,
    /// The call or, once that is known, the assistant text before it.
    pub message: DeltaId,
    pub ancestors: Ancestors,
    /// The IDs of the tasks that the call has started, which have the same root.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tasks: Vec<String>,
}

#[derive(Clone, Hash, Serialize, Deserialize)]
pub struct Ancestors {
    /// The prompt, or the call that started the subagent.
    pub root: Option<DeltaId>,
    /// `root` stands in for the call that started the subagent.
    pub needs_spawning_call: bool,
    /// The ID of the call, until the transcript holds it.
    pub missing_call: Option<String>,
}

impl OpenCall {
    pub fn matches_call(&self, event: &HookEvent, call_id: &str) -> bool {
        self.call.id == call_id && self.conversation.has_same_session(&event.conversation)
    }

    /// Returns whether a closing hook or the transcript has shown that the call has run.
    pub fn has_completed(&self) -> bool {
        match self.phase {
            CallPhase::Running | CallPhase::Detached => self.call.is_enclosing,
            CallPhase::Unscanned { has_completed, .. } => has_completed,
            CallPhase::Background | CallPhase::Finishing { .. } => true,
        }
    }

    /// Sets `deferred_changes` to those that appeared between the opening hook and `event`, which ends
    /// the call. Returns whether there are any.
    pub fn claim_deferred_changes(&mut self, event: &HookEvent) -> bool {
        let mut changes = event.deferred_changes.clone();
        changes.retain(|path, time_ms| {
            self.earlier_changes.get(path) != Some(&*time_ms)
                && (self.call.effect == ToolEffect::WritesAnyPath || self.call.paths.contains(path))
        });
        self.deferred_changes = (!changes.is_empty()).then_some(changes);
        self.deferred_changes.is_some()
    }

    pub fn is_expired(&self, time_ms: u64) -> bool {
        if let Some(changes) = &self.deferred_changes {
            return changes.is_empty();
        }
        let deadline_ms = match self.phase {
            CallPhase::Unscanned { scan_time_ms, .. } => {
                scan_time_ms.map_or(u64::MAX, |time_ms| time_ms + SCAN_DELAY_MS)
            }
            CallPhase::Finishing { end_time_ms } => end_time_ms + AGENT_HOOK_TIMEOUT_MS,
            _ => self.start_time_ms + CALL_EXPIRY_MS,
        };
        time_ms > deadline_ms
    }
}

impl Sessions {
    /// Call this when the changes of the sorted `paths` are recorded.
    pub fn remove_deferred_changes(&mut self, paths: &[String]) {
        let calls = self.open_calls.iter_mut();
        for changes in calls.filter_map(|open| open.deferred_changes.as_mut()) {
            changes.retain(|path, _| paths.binary_search(path).is_err());
        }
    }

    /// One event of another program decides for the rest of its session, whose events may look like the agent's.
    pub fn note_foreign_session(&mut self, event: &HookEvent) {
        let session = &event.conversation.session;
        if event.is_foreign && !self.foreign_sessions.contains(session) {
            push_recent(&mut self.foreign_sessions, session.clone());
        }
    }

    /// Returns the author of the calls, replies and edits of `conversation`.
    pub fn get_author<'a>(&self, conversation: &'a Conversation) -> &'a str {
        match self.foreign_sessions.contains(&conversation.session) {
            true => UNKNOWN_AGENT_NAME,
            false => (conversation.author.as_deref()).unwrap_or(conversation.agent.get_name()),
        }
    }

    pub fn add_prompt(&mut self, prompt: Prompt) {
        let is_same = |other: &Prompt| other.conversation == prompt.conversation;
        let is_idle = |other: &Prompt| is_same(other) && other.running_since_ms.is_none();
        let ended_indexes = (0..self.prompts.len())
            .filter(|&index| is_idle(&self.prompts[index]) && !self.prompts[index].is_queued);
        // A prompt that is still queued after that many later turns has been withdrawn.
        if let Some(last_index) = ended_indexes.rev().nth(MAX_ENDED_PROMPTS_PER_CONVERSATION) {
            let mut old_indexes = 0..=last_index;
            (self.prompts).retain(|other| old_indexes.next().is_none() || !is_idle(other));
        }
        self.prompts.push_back(prompt);
        evict_idle(&mut self.prompts, &self.open_calls, |prompt| {
            &prompt.conversation
        });
    }

    pub fn add_subagent(&mut self, subagent: Conversation, message: DeltaId) {
        self.subagents.retain(|(other, _)| *other != subagent);
        self.subagents.push_back((subagent, message));
        evict_idle(&mut self.subagents, &self.open_calls, |(subagent, _)| {
            subagent
        });
    }

    /// Moves the orphaned calls whose task or subagent `event` names to its session.
    pub fn adopt_orphaned_calls(&mut self, event: &HookEvent) {
        let calls = self.open_calls.iter_mut();
        for open in calls
            .filter(|open| open.is_orphaned && open.conversation.agent == event.conversation.agent)
        {
            let mut tasks = (open.conversation.subagent.iter()).chain(&open.call.background_task);
            if tasks.any(|task| event.names_task(task)) {
                open.conversation
                    .session
                    .clone_from(&event.conversation.session);
                open.is_orphaned = false;
            }
        }
    }

    pub fn update_scheduled_prompts(&mut self, event: &HookEvent) {
        if let Some(prompts) = &event.scheduled_prompts
            && event.conversation.subagent.is_none()
        {
            (self.scheduled_prompts).retain(|(other, _)| *other != event.conversation);
            for prompt in prompts {
                push_recent(
                    &mut self.scheduled_prompts,
                    (event.conversation.clone(), prompt.clone()),
                );
            }
        }
    }

    /// Notes the turns that `event` ends. A background task continues its turn.
    pub fn end_turns(&mut self, event: &HookEvent) {
        if (event.running_tasks.as_ref()).is_some_and(|tasks| !tasks.is_empty()) {
            return;
        }
        for prompt in &mut self.prompts {
            if event.ends_turn(&prompt.conversation, prompt.turn.as_deref()) {
                prompt.running_since_ms = None;
            }
        }
    }

    /// Lists the other threads from which a running turn or call may still copy a message.
    pub fn list_needed_threads(&self, time_ms: u64) -> impl Iterator<Item = &str> {
        let is_needed = move |message: DeltaId| {
            self.prompts.iter().any(|prompt| {
                prompt.message == message
                    && (prompt.running_since_ms)
                        .is_some_and(|start_ms| time_ms <= start_ms + CALL_EXPIRY_MS)
            }) || (self.open_calls.iter())
                .any(|open| open.message == message && !open.is_expired(time_ms))
        };
        (self.foreign_messages.iter())
            .filter_map(move |(message, thread)| is_needed(*message).then_some(thread.as_str()))
    }

    /// Returns what links the messages of another directory with the same store to their prompts.
    pub fn fork(&self) -> Self {
        let mut sessions = self.clone();
        sessions.pending_links.clear();
        sessions.resumptions.clear();
        sessions
            .open_calls
            .retain(|open| open.call.effect == ToolEffect::SpawnsSubagent);
        sessions
    }

    /// Returns the thread of `message`, unless it is in this one.
    pub fn find_thread(&self, message: DeltaId) -> Option<&str> {
        let found = self.foreign_messages.iter().find(|(id, _)| *id == message);
        found.map(|(_, thread)| thread.as_str())
    }

    pub fn list_retained_nonces(&self) -> Vec<i64> {
        self.open_calls
            .iter()
            .filter_map(|open| open.nonce)
            .collect()
    }
}

/// Drops the items before the last [`MAX_RECENT_COUNT`], unless their conversation has an open call.
fn evict_idle<T>(
    items: &mut VecDeque<T>,
    open_calls: &VecDeque<OpenCall>,
    get_conversation: fn(&T) -> &Conversation,
) {
    let mut old_indexes = MAX_RECENT_COUNT..items.len();
    items.retain(|item| {
        old_indexes.next().is_none()
            || open_calls
                .iter()
                .any(|open| open.conversation == *get_conversation(item))
    });
}

pub fn push_recent<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() >= MAX_RECENT_COUNT {
        items.pop_front();
    }
    items.push_back(item);
}
