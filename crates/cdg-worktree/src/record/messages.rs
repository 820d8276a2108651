//! Turns hook events into linked messages:
//!
//! ```text
//! prompt <- assistant text <- tool call
//!    ^                           ^  (if it starts a subagent)
//!    +-- final reply             +-- assistant text <- tool call
//! ```

use cdg_client::Transaction;
use cdg_delta::{Role, limits};
use cdg_graph::DeltaId;

use super::Recorder;
use super::state::{OpenCall, Prompt, RecorderState, push_recent};
use crate::capture::database::{Database, Observation, SpoolEntry};
use crate::digest::compute_digest;
use crate::error::Result;
use crate::hooks::event::{EventKind, HookEvent, ToolCall, ToolEffect};
use crate::hooks::transcript::{CallContext, Transcript, read_spawning_call};

/// A longer message is saved as several chunks.
const MAX_MESSAGE_CHUNK_BYTES: usize = limits::MAX_RUN_BYTES / 4;

impl OpenCall {
    pub fn matches_call(&self, event: &HookEvent, call: &ToolCall) -> bool {
        self.call.id == call.id && self.conversation.has_same_session(&event.conversation)
    }
}

impl Recorder<'_> {
    pub(super) fn record_event(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        later: &[SpoolEntry],
    ) -> Result<()> {
        self.write_messages(entry, event, later, |writer| {
            writer.state.recorded_nonce = Some(entry.nonce);
            writer.write_event()
        })
    }

    /// Records the message of a call whose opening hook is missing, ahead of its closing hook.
    pub(super) fn record_unopened_call(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        call: &ToolCall,
        later: &[SpoolEntry],
    ) -> Result<OpenCall> {
        self.write_messages(entry, event, later, |writer| writer.write_call(call))
    }

    /// Returns whether `event` starts a call that its transcript exists for but does not hold yet.
    pub(super) fn is_missing_from_transcript(&self, event: &HookEvent) -> Result<bool> {
        if let EventKind::ToolStart(call) = &event.kind
            && let Some(transcript) = open_transcript(self.capture.get_database(), event)?
        {
            return Ok(transcript.find_context(&call.id)?.is_none());
        }
        Ok(false)
    }

    fn write_messages<T>(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        later: &[SpoolEntry],
        write: impl FnOnce(&mut MessageWriter<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let (database, user) = (self.capture.get_database(), self.author);
        self.write_at_base(entry.time_ms, |transaction, state| {
            write(&mut MessageWriter {
                transaction,
                state,
                database,
                user,
                entry,
                event,
                later,
            })
        })
    }
}

/// An unreadable transcript costs only the assistant's text, so it is a warning.
fn open_transcript<'a>(
    database: &'a Database,
    event: &HookEvent,
) -> Result<Option<Transcript<'a>>> {
    Transcript::open(database, event).or_else(|error| {
        database.add_warning(&error.format_chain(), 1)?;
        Ok(None)
    })
}

struct MessageWriter<'a, 'document> {
    transaction: &'a mut Transaction<'document>,
    state: &'a mut RecorderState,
    database: &'a Database,
    user: &'a str,
    entry: &'a SpoolEntry,
    event: &'a HookEvent,
    /// The spool entries after `entry`.
    later: &'a [SpoolEntry],
}

impl MessageWriter<'_, '_> {
    fn write_event(&mut self) -> Result<()> {
        let event = self.event;
        self.state
            .open_calls
            .retain(|call| !event.abandons_calls(&call.conversation, call.turn.as_deref()));
        match &event.kind {
            EventKind::Prompt => {
                let text = self.database.read_text(self.entry.sequence)?;
                self.write_prompt(&text, event.turn.as_deref())?;
            }
            EventKind::ToolStart(call) | EventKind::ToolEnd(call) => {
                let open_call = self.write_call(call)?;
                self.state
                    .open_calls
                    .retain(|open_call| !open_call.matches_call(event, call));
                if matches!(event.kind, EventKind::ToolStart(_)) {
                    push_recent(&mut self.state.open_calls, open_call);
                } else if call.spawned_subagent.is_some() {
                    let mut subagent = event.conversation.clone();
                    subagent.subagent.clone_from(&call.spawned_subagent);
                    push_recent(&mut self.state.subagents, (subagent, open_call.message));
                }
            }
            EventKind::SubagentStart => drop(self.find_spawning_message()?),
            EventKind::Stop => self.write_final_reply()?,
            EventKind::SessionEnd => {}
        }
        Ok(())
    }

    /// `id` identifies the prompt within its session. Without one, equal prompts stay distinct.
    fn write_prompt(&mut self, text: &str, id: Option<&str>) -> Result<DeltaId> {
        let id = id.map(|id| format!("{id}:{}", compute_digest(text)));
        let parent = self.find_spawning_message()?;
        let message = self.append_message(Role::User, text, parent, id.as_deref())?;
        let (conversation, turn) = (self.event.conversation.clone(), self.event.turn.clone());
        push_recent(
            &mut self.state.prompts,
            Prompt {
                conversation,
                turn,
                message,
            },
        );
        Ok(message)
    }

    fn write_final_reply(&mut self) -> Result<()> {
        let text = self.database.read_text(self.entry.sequence)?;
        if !text.is_empty() {
            let parent = self
                .find_turn_start()?
                .or_else(|| self.find_session_prompt());
            let id = parent.map(|parent| format!("{parent}:{}", compute_digest(&text)));
            self.append_message(Role::Assistant, &text, parent, id.as_deref())?;
        }
        Ok(())
    }

    fn write_call(&mut self, call: &ToolCall) -> Result<OpenCall> {
        let message = match self.find_call_message(&call.id)? {
            Some(message) => message,
            None => {
                let parent = self.write_call_ancestors(&call.id)?;
                let text = self.database.read_text(self.entry.sequence)?;
                self.append_message(Role::Tool, &text, parent, Some(&call.id))?
            }
        };
        Ok(OpenCall {
            conversation: self.event.conversation.clone(),
            turn: self.event.turn.clone(),
            call: call.clone(),
            message,
            start_time_ms: self.entry.time_ms,
        })
    }

    /// Records what only the transcript knows about a call, and returns the call's parent.
    fn write_call_ancestors(&mut self, call_id: &str) -> Result<Option<DeltaId>> {
        let mut parent = self.find_turn_start()?;
        let Some(transcript) = open_transcript(self.database, self.event)? else {
            return Ok(parent.or_else(|| self.find_session_prompt()));
        };
        let CallContext { prompt, reply } = transcript.find_context(call_id)?.unwrap_or_default();
        if parent.is_none() {
            parent = self.find_session_prompt();
        }
        if parent.is_none()
            && let Some(prompt) = transcript.read_text(prompt.as_slice())
        {
            parent = Some(self.append_message(Role::User, &prompt.text, None, Some(&prompt.id))?);
        }
        if let Some(reply) = transcript.read_text(&reply) {
            let subagent = self
                .event
                .conversation
                .subagent
                .as_deref()
                .unwrap_or_default();
            let id = format!("{subagent}:{}", reply.id);
            parent = Some(self.append_message(Role::Assistant, &reply.text, parent, Some(&id))?);
        }
        Ok(parent)
    }

    /// Returns the prompt of the event's turn or, in a subagent, the call that started it.
    fn find_turn_start(&mut self) -> Result<Option<DeltaId>> {
        let HookEvent {
            conversation, turn, ..
        } = self.event;
        let prompt = self.state.prompts.iter().rev().find(|prompt| {
            prompt.conversation == *conversation
                && (prompt.turn == *turn || prompt.turn.is_none() || turn.is_none())
        });
        match prompt {
            Some(prompt) => Ok(Some(prompt.message)),
            None => self.find_spawning_message(),
        }
    }

    /// For a subagent whose spawning call is unknown, returns the prompt of the main conversation.
    fn find_session_prompt(&self) -> Option<DeltaId> {
        let HookEvent {
            conversation, turn, ..
        } = self.event;
        conversation.subagent.as_ref()?;
        let prompts = self.state.prompts.iter().filter(|prompt| {
            prompt.conversation.has_same_session(conversation)
                && prompt.conversation.subagent.is_none()
        });
        prompts
            .max_by_key(|prompt| prompt.turn == *turn)
            .map(|prompt| prompt.message)
    }

    fn find_spawning_message(&mut self) -> Result<Option<DeltaId>> {
        let conversation = &self.event.conversation;
        if conversation.subagent.is_none() {
            return Ok(None);
        }
        let mut known = self.state.subagents.iter().rev();
        if let Some((_, message)) = known.find(|(subagent, _)| subagent == conversation) {
            return Ok(Some(*message));
        }
        let call_id = read_spawning_call(self.event).or_else(|| self.find_spawning_call_ahead());
        let message = call_id.map_or(Ok(None), |id| self.find_call_message(&id))?;
        let message = message.or_else(|| self.find_only_spawning_call());
        if let Some(message) = message {
            push_recent(&mut self.state.subagents, (conversation.clone(), message));
        }
        Ok(message)
    }

    /// The result of a spawning call names its subagent.
    fn find_spawning_call_ahead(&self) -> Option<String> {
        let conversation = &self.event.conversation;
        self.later
            .iter()
            .find_map(|entry| match &entry.observation {
                Observation::Hook(HookEvent {
                    kind: EventKind::ToolEnd(call),
                    conversation: spawner,
                    ..
                }) if call.spawned_subagent == conversation.subagent
                    && spawner.has_same_session(conversation) =>
                {
                    Some(call.id.clone())
                }
                _ => None,
            })
    }

    /// Returns the session's open spawning call that has no subagent yet, if there is exactly one.
    fn find_only_spawning_call(&self) -> Option<DeltaId> {
        let mut calls = self.state.open_calls.iter().filter(|open_call| {
            open_call.call.effect == ToolEffect::SpawnsSubagent
                && open_call
                    .conversation
                    .has_same_session(&self.event.conversation)
                && self
                    .state
                    .subagents
                    .iter()
                    .all(|(_, message)| *message != open_call.message)
        });
        // The agent's internal subagents, which no call starts, raise only the stop event.
        let first = calls
            .next()
            .filter(|_| !matches!(self.event.kind, EventKind::Stop))?;
        calls.next().is_none().then_some(first.message)
    }

    fn find_call_message(&mut self, call_id: &str) -> Result<Option<DeltaId>> {
        let external_id = self
            .event
            .conversation
            .format_external_id(Role::Tool, call_id);
        Ok(self.transaction.find_external_message(&external_id)?)
    }

    fn append_message(
        &mut self,
        role: Role,
        text: &str,
        parent: Option<DeltaId>,
        id: Option<&str>,
    ) -> Result<DeltaId> {
        let conversation = &self.event.conversation;
        let external_id = id.map(|id| conversation.format_external_id(role, id));
        if let Some(id) = &external_id
            && let Some(message) = self.transaction.find_external_message(id)?
        {
            return Ok(message);
        }
        let is_from_user = role == Role::User && conversation.subagent.is_none();
        self.transaction.set_author(if is_from_user {
            self.user
        } else {
            conversation.agent.get_name()
        });
        let (mut chunk, mut rest) = split_chunk(text);
        let message =
            self.transaction
                .append_message(role, chunk, parent, external_id.as_deref())?;
        while !rest.is_empty() {
            (chunk, rest) = split_chunk(rest);
            self.transaction.extend_message(message, chunk)?;
        }
        Ok(message)
    }
}

fn split_chunk(text: &str) -> (&str, &str) {
    text.split_at(text.floor_char_boundary(MAX_MESSAGE_CHUNK_BYTES))
}
