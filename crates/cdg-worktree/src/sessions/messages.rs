//! Writes prompts, replies and calls, and finds the parent of each.

use std::sync::Arc;

use cdg_client::PARENT_MESSAGE_VARIABLE;
use cdg_delta::{Certainty, Role, limits};
use cdg_graph::DeltaId;

use super::state::{Ancestors, PendingLink, Prompt, Resumption, Sessions, push_recent};
use super::writer::SessionWriter;
use crate::agents::notification::compute_schedule_digest;
use crate::capture::database::Database;
use crate::capture::spool::SpoolEntry;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::hooks::event::{Conversation, EventKind, HookEvent, ToolCall, ToolEffect};
use crate::hooks::lost_prompts::find_lost_prompt_time;
use crate::hooks::transcript::{
    CallContext, PromptPosition, Transcript, find_main_file, find_workflow_run, list_spawning_calls,
};

/// A longer message is saved as several chunks.
const MAX_MESSAGE_CHUNK_BYTES: usize = limits::MAX_RUN_BYTES / 4;
const NOTIFICATION_TEXT: &str = "A notification started this turn. Its text is not recorded.";

pub fn split_chunk(text: &str) -> (&str, &str) {
    text.split_at(text.floor_char_boundary(MAX_MESSAGE_CHUNK_BYTES))
}

/// An unreadable transcript costs only the assistant's text, so it is a warning.
pub fn open_transcript<'a>(
    database: &'a Database,
    event: &HookEvent,
) -> Result<Option<Transcript<'a>>> {
    Transcript::open(database, event).or_else(|error| {
        database.add_warning(&error.format_chain(), 1)?;
        Ok(None)
    })
}

/// Lists the key of the task `id` in the event's session, and in any later one that may continue it.
fn list_task_keys(event: &HookEvent, id: &str) -> impl Iterator<Item = String> {
    let key = compute_digest(&event.conversation.format_external_id(Role::Tool, id));
    let is_continued = event.get_behavior().continues_tasks();
    [key]
        .into_iter()
        .chain(is_continued.then(|| compute_digest(id)))
}

impl Sessions {
    /// Returns the message that started the turn in which the task `id` started.
    fn find_task(&self, event: &HookEvent, id: &str) -> Option<DeltaId> {
        list_task_keys(event, id)
            .find_map(|key| Some(self.tasks.iter().rfind(|(other, _)| *other == key)?.1))
    }

    fn add_task(&mut self, event: &HookEvent, id: &str, prompt: DeltaId) {
        for key in list_task_keys(event, id) {
            self.tasks.retain(|(other, _)| *other != key);
            push_recent(&mut self.tasks, (key, prompt));
        }
    }
}

fn create_prompt(event: &HookEvent, message: DeltaId, time_ms: u64) -> Prompt {
    Prompt {
        conversation: event.conversation.clone(),
        turn: event.turn.clone(),
        message,
        time_ms,
        running_since_ms: Some(time_ms),
        digest: None,
        is_queued: false,
    }
}

impl Prompt {
    fn may_have_turn(&self, event: &HookEvent) -> bool {
        self.turn == event.turn || self.turn.is_none() || event.turn.is_none()
    }
}

impl Ancestors {
    pub fn is_complete(&self) -> bool {
        !self.needs_spawning_call && self.missing_call.is_none()
    }
}

impl PendingLink {
    pub fn has_new_evidence(&self, database: &Database, sessions: &Sessions) -> Result<bool> {
        if let Some(call_id) = &self.ancestors.missing_call
            && let Some(transcript) = open_transcript(database, &self.event)?
            && transcript.find_context(call_id)?.is_some()
        {
            return Ok(true);
        }
        let mut subagents = sessions.subagents.iter();
        Ok(self.ancestors.needs_spawning_call
            && (subagents.any(|(subagent, _)| *subagent == self.event.conversation)
                || !list_spawning_calls(database, &self.event)?.is_empty()))
    }
}

impl SessionWriter<'_, '_> {
    /// Without a turn ID, equal prompts stay distinct by the `nonce` of their spool entries.
    pub fn write_prompt(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        text: &str,
    ) -> Result<()> {
        let task = compute_schedule_digest(text);
        if (self.sessions.scheduled_prompts.iter()).any(|(conversation, prompt)| {
            *conversation == event.conversation
                && prompt.digest == task
                && prompt.due_time_ms <= entry.time_ms
        }) {
            return self.continue_turn(event, Some(&task), entry.time_ms);
        }
        let queues_prompts = event.get_behavior().queues_prompts;
        let is_queued = queues_prompts
            && event.turn.is_some()
            && find_main_file(event).is_some_and(|path| path.is_file())
            && (self.sessions.prompts.iter()).any(|prompt| {
                prompt.conversation == event.conversation && prompt.turn == event.turn
            });
        let turn = event
            .turn
            .clone()
            .unwrap_or_else(|| entry.nonce.to_string());
        let id = format!("{turn}:{}", compute_digest(text));
        let parent = match event.conversation.subagent {
            Some(_) => self.find_spawning_message(event)?,
            None => self.find_launching_message(event)?,
        };
        let message = self.append_message(event, Role::User, text, parent, Some(&id))?;
        self.sessions.add_prompt(Prompt {
            digest: queues_prompts.then(|| compute_digest(text.trim())),
            is_queued,
            ..create_prompt(event, message, entry.time_ms)
        });
        Ok(())
    }

    /// Removes the prompts that `event` could take for its own, although a lost prompt has followed them.
    pub fn remove_superseded_prompts(&mut self, event: &HookEvent, time_ms: u64) -> Result<()> {
        if event.turn.is_some() {
            return Ok(());
        }
        let main = (event.conversation.subagent.is_some()).then(|| Conversation {
            subagent: None,
            ..event.conversation.clone()
        });
        for conversation in main.iter().chain([&event.conversation]) {
            let layout = self.capture.get_layout();
            if let Some(lost_time_ms) = find_lost_prompt_time(layout, conversation, time_ms)? {
                self.sessions.prompts.retain(|prompt| {
                    prompt.conversation != *conversation || prompt.time_ms >= lost_time_ms
                });
            }
        }
        Ok(())
    }

    /// A turn that a task's notification or a scheduled prompt starts continues the turn that started the task.
    pub fn continue_turn(
        &mut self,
        event: &HookEvent,
        task: Option<&str>,
        time_ms: u64,
    ) -> Result<()> {
        if self.find_turn_start(event)?.is_some() {
            return Ok(());
        }
        for mut link in std::mem::take(&mut self.sessions.pending_links) {
            if link.tasks.iter().any(|other| Some(&**other) == task) {
                self.complete_link(&mut link)?;
            }
            if !link.ancestors.is_complete() {
                self.sessions.pending_links.push_back(link);
            }
        }
        let message = match task.and_then(|task| self.sessions.find_task(event, task)) {
            Some(prompt) => prompt,
            None => self.append_message(
                event,
                Role::System,
                NOTIFICATION_TEXT,
                None,
                event.turn.as_deref(),
            )?,
        };
        self.sessions
            .add_prompt(create_prompt(event, message, time_ms));
        Ok(())
    }

    /// Returns whether `event` ends a subagent that the agent runs for itself, without an earlier hook.
    /// Its reply, such as the summary of a compaction, can quote tool output.
    fn is_internal_subagent(&mut self, event: &HookEvent) -> Result<bool> {
        Ok(event.get_behavior().has_internal_subagents
            && (event.conversation.subagent.as_ref())
                .is_some_and(|id| self.sessions.find_task(event, id).is_none())
            && self.find_turn_start(event)?.is_none())
    }

    /// Notes the queued prompts that the model has received in the event's turn. One that is still
    /// queued at the end of its own turn starts the next one, without a hook.
    fn note_received_prompts(&mut self, event: &HookEvent) -> Result<()> {
        let mut has_start = self.find_turn_start(event)?.is_some();
        for prompt in &mut self.sessions.prompts {
            let position = match prompt.turn == event.turn {
                true => PromptPosition::WithinTurn,
                false if has_start => continue,
                false => PromptPosition::TurnStart,
            };
            if prompt.is_queued
                && prompt.conversation == event.conversation
                && let Some(digest) = &prompt.digest
                && let Some(transcript) = open_transcript(self.capture.get_database(), event)?
                && transcript.has_prompt(position, digest, prompt.time_ms)?
            {
                (prompt.is_queued, prompt.turn) = (false, event.turn.clone());
                has_start = true;
            }
        }
        Ok(())
    }

    pub fn write_final_reply(&mut self, event: &HookEvent, text: &str) -> Result<()> {
        if !text.is_empty() && !self.is_internal_subagent(event)? {
            self.note_received_prompts(event)?;
            let parent = self.find_ancestors(event)?.root;
            let id = parent.map(|parent| format!("{parent}:{}", compute_digest(text)));
            let mut event = event.copy_context();
            if let Some(transcript) = open_transcript(self.capture.get_database(), &event)? {
                event.model = transcript.find_reply_model(text)?.or(event.model);
            }
            self.append_message(&event, Role::Assistant, text, parent, id.as_deref())?;
        }
        Ok(())
    }

    /// Notes the subagent or the background task that `call`, recorded as `message`, has started.
    pub fn note_delegation(
        &mut self,
        event: &HookEvent,
        call: &ToolCall,
        message: DeltaId,
        time_ms: u64,
    ) -> Result<()> {
        if call.spawned_subagent.is_some() {
            let mut subagent = event.conversation.clone();
            subagent.subagent.clone_from(&call.spawned_subagent);
            // Only a call that resumes a subagent names it before it has ended.
            if matches!(event.kind, EventKind::ToolStart(_)) {
                let resumption = Resumption {
                    subagent: subagent.clone(),
                    message,
                    time_ms,
                };
                push_recent(&mut self.sessions.resumptions, resumption);
            }
            self.sessions.add_subagent(subagent, message);
        }
        let tasks = [
            &call.spawned_subagent,
            &call.background_task,
            &call.scheduled_prompt,
        ];
        for task in tasks.into_iter().flatten() {
            if let Some(prompt) = self.find_call_root(event, call)? {
                self.sessions.add_task(event, task, prompt);
            }
            if let Some(link) = (self.sessions.pending_links.iter_mut())
                .rfind(|link| link.ancestors.missing_call.as_ref() == Some(&call.id))
            {
                link.tasks.push(task.clone());
            }
        }
        Ok(())
    }

    /// As [`Self::find_turn_start`], but with the prompt that the transcript has before `call`.
    fn find_call_root(&mut self, event: &HookEvent, call: &ToolCall) -> Result<Option<DeltaId>> {
        let root = self.find_turn_start(event)?;
        if let Some(transcript) = open_transcript(self.capture.get_database(), event)?
            && let Some(context) = transcript.find_context(&call.id)?
        {
            return self.find_received_prompt(event, &transcript, &context, root);
        }
        Ok(root)
    }

    /// Returns the last prompt that the model had received before the call with `context`, or else `root`.
    fn find_received_prompt(
        &mut self,
        event: &HookEvent,
        transcript: &Transcript<'_>,
        context: &CallContext,
        root: Option<DeltaId>,
    ) -> Result<Option<DeltaId>> {
        if !event.get_behavior().queues_prompts || event.turn.is_none() {
            return Ok(root);
        }
        if let (None, Some((location, turn))) = (&context.queued_prompt, &context.instruction)
            && event.turn.as_ref() == Some(turn)
            && let Some(instruction) = transcript.read_text(std::slice::from_ref(location))
        {
            let id = event
                .conversation
                .format_external_id(Role::User, &instruction.id);
            let parent = root.filter(|_| event.conversation.subagent.is_some());
            self.transaction.set_author(self.user);
            return self
                .append_chunks(Role::User, &instruction.text, parent, Some(&id), true)
                .map(Some);
        }
        for location in [&context.queued_prompt, &context.prompt] {
            let Some(received) = transcript.read_text(location.as_slice()) else {
                continue;
            };
            let digest = Some(compute_digest(received.text.trim()));
            // A prompt that is still queued at the end of its turn starts the next one, without a hook.
            if let Some(prompt) = self.sessions.prompts.iter_mut().rfind(|prompt| {
                prompt.conversation == event.conversation
                    && prompt.digest == digest
                    && (prompt.turn == event.turn || (prompt.is_queued && root.is_none()))
            }) {
                (prompt.is_queued, prompt.turn) = (false, event.turn.clone());
                let message = prompt.message;
                return Ok(self.localize_message(Some(message))?.or(root));
            }
        }
        Ok(root)
    }

    /// Writes a call under the ancestors that are known. The others are added when they become known.
    pub fn write_call(
        &mut self,
        event: &HookEvent,
        call: &ToolCall,
        text: &str,
        time_ms: u64,
    ) -> Result<DeltaId> {
        let mut ancestors = self.find_ancestors(event)?;
        let transcript_id = call.outer_call.as_ref().unwrap_or(&call.id);
        ancestors.missing_call = event.transcript.as_ref().map(|_| transcript_id.clone());
        let event = &mut event.copy_context();
        let reply = self.write_transcript_messages(event, &mut ancestors)?;
        let parent = reply.or(ancestors.root);
        let message = self.append_message(event, Role::Tool, text, parent, Some(&call.id))?;
        if !ancestors.is_complete() {
            let link = PendingLink {
                event: event.copy_context().into(),
                time_ms,
                message: reply.unwrap_or(message),
                ancestors,
                tasks: Vec::new(),
            };
            push_recent(&mut self.sessions.pending_links, link);
        }
        Ok(message)
    }

    pub fn complete_link(&mut self, link: &mut PendingLink) -> Result<()> {
        let PendingLink {
            event,
            message,
            ancestors,
            tasks,
            ..
        } = link;
        let old_root = ancestors.root;
        if ancestors.needs_spawning_call
            && let Some(spawning_message) = self.find_spawning_message(event)?
        {
            (ancestors.root, ancestors.needs_spawning_call) = (Some(spawning_message), false);
        }
        let had_model = event.model.is_some();
        let reply = self.write_transcript_messages(Arc::make_mut(event), ancestors)?;
        if let Some(parent) = reply.or(ancestors.root.filter(|root| Some(*root) != old_root)) {
            self.transaction
                .set_author(self.sessions.get_author(&event.conversation));
            self.transaction
                .set_message_parent(*message, parent, Certainty::Exact)?;
        }
        if !had_model {
            self.write_model(event, *message, reply.or(ancestors.root))?;
        }
        if let Some(root) = ancestors.root.filter(|root| Some(*root) != old_root) {
            (tasks.iter()).for_each(|task| self.sessions.add_task(event, task, root));
        }
        *message = reply.unwrap_or(*message);
        Ok(())
    }

    /// Records the model of `event`, if it has one, as that of `message`, whose parent is `parent`.
    fn write_model(
        &mut self,
        event: &HookEvent,
        message: DeltaId,
        parent: Option<DeltaId>,
    ) -> Result<()> {
        if let (Some(model), Some(parent)) = (&event.model, parent) {
            self.transaction.set_message_model(message, parent, model)?;
        }
        Ok(())
    }

    /// Records what only the transcript knows about a call, and returns the assistant text before it.
    /// `event` gets the call's model.
    fn write_transcript_messages(
        &mut self,
        event: &mut HookEvent,
        ancestors: &mut Ancestors,
    ) -> Result<Option<DeltaId>> {
        if let Some(call_id) = &ancestors.missing_call
            && let Some(transcript) = open_transcript(self.capture.get_database(), event)?
            && let Some(context) = transcript.find_context(call_id)?
        {
            ancestors.missing_call = None;
            event.model = context.model.clone().or(event.model.take());
            ancestors.root =
                self.find_received_prompt(event, &transcript, &context, ancestors.root)?;
            if ancestors.root.is_none()
                && let Some(prompt) = transcript.read_text(context.prompt.as_slice())
            {
                let parent = self.find_launching_message(event)?;
                ancestors.root = Some(self.append_message(
                    event,
                    Role::User,
                    &prompt.text,
                    parent,
                    Some(&prompt.id),
                )?);
                if let Some((subagent, root)) =
                    event.conversation.subagent.as_ref().zip(ancestors.root)
                {
                    self.sessions.add_task(event, subagent, root);
                }
            }
            if let Some(reply) = transcript.read_text(&context.reply) {
                let subagent = event.conversation.subagent.as_deref().unwrap_or_default();
                let id = format!("{subagent}:{}", reply.id);
                return self
                    .append_message(
                        event,
                        Role::Assistant,
                        &reply.text,
                        ancestors.root,
                        Some(&id),
                    )
                    .map(Some);
            }
        }
        Ok(None)
    }

    pub fn find_ancestors(&mut self, event: &HookEvent) -> Result<Ancestors> {
        let mut root = self.find_turn_start(event)?;
        let needs_spawning_call = root.is_none() && event.conversation.subagent.is_some();
        if needs_spawning_call && let Some(subagent) = &event.conversation.subagent {
            let prompts = self.sessions.prompts.iter().filter(|prompt| {
                prompt.conversation.has_same_session(&event.conversation)
                    && prompt.conversation.subagent.is_none()
                    && !prompt.is_queued
                    // `/subtask` starts a turn without a hook.
                    && (event.get_behavior().has_independent_subagents || prompt.may_have_turn(event))
            });
            let prompt = prompts.max_by_key(|prompt| prompt.turn == event.turn);
            // The hooks of a background subagent name the main conversation's current turn.
            let message =
                (self.sessions.find_task(event, subagent)).or(prompt.map(|prompt| prompt.message));
            if let Some(message) =
                message.filter(|_| !event.get_behavior().has_independent_subagents)
            {
                self.sessions.add_task(event, subagent, message);
            }
            root = self.localize_message(message)?;
        }
        if root.is_none() && event.transcript.is_none() {
            root = self.find_launching_message(event)?;
        }
        Ok(Ancestors {
            root,
            needs_spawning_call,
            missing_call: None,
        })
    }

    /// Returns the message that started the conversation's program, or warns that this thread lacks it.
    fn find_launching_message(&mut self, event: &HookEvent) -> Result<Option<DeltaId>> {
        match event.parent_message {
            Some(message) if self.transaction.check_message(message).is_err() => {
                let warning = format!(
                    "{PARENT_MESSAGE_VARIABLE} names {message}, which is no message of this thread, so a conversation is not linked to it"
                );
                self.capture.get_database().add_warning(&warning, 1)?;
                Ok(None)
            }
            message => Ok(message),
        }
    }

    /// Returns the prompt of the event's turn or, in a subagent, the call that started it.
    fn find_turn_start(&mut self, event: &HookEvent) -> Result<Option<DeltaId>> {
        let prompt = self.sessions.prompts.iter().rfind(|prompt| {
            prompt.conversation == event.conversation
                && !prompt.is_queued
                && prompt.may_have_turn(event)
        });
        match prompt {
            Some(prompt) => self.localize_message(Some(prompt.message)),
            None => self.find_spawning_message(event),
        }
    }

    pub fn find_spawning_message(&mut self, event: &HookEvent) -> Result<Option<DeltaId>> {
        let conversation = &event.conversation;
        if conversation.subagent.is_none() {
            return Ok(None);
        }
        let mut subagents = self.sessions.subagents.iter();
        let known = subagents.rfind(|(subagent, _)| subagent == conversation);
        let mut message = self.localize_message(known.map(|(_, message)| *message))?;
        if let Some(call_id) = &event.spawning_call {
            message = self.find_call_message(event, call_id)?.or(message);
        }
        // The hooks may not say which subagent a call resumes. The transcript may be ahead of
        // the spool, so the last call that has a message is the current one.
        if message.is_none() || event.get_behavior().has_independent_subagents {
            for call_id in list_spawning_calls(self.capture.get_database(), event)? {
                message = self.find_call_message(event, &call_id)?.or(message);
            }
        }
        // A subagent keeps its ID in the session that follows `/clear`. A workflow's call names only its run.
        if message.is_none() && event.get_behavior().continues_tasks() {
            let is_new = matches!(event.kind, EventKind::SubagentStart);
            let ids = [
                find_workflow_run(event),
                conversation.subagent.clone().filter(|_| !is_new),
            ];
            let known = (self.sessions.subagents.iter()).rfind(|(other, _)| {
                other.agent == conversation.agent && ids.contains(&other.subagent)
            });
            message = self.localize_message(known.map(|(_, message)| *message))?;
        }
        let message = message.or_else(|| self.find_only_spawning_call(event));
        if let Some(message) = message {
            self.sessions.add_subagent(conversation.clone(), message);
        }
        Ok(message)
    }

    /// Returns the session's open spawning call that has no subagent yet, if there is exactly one.
    fn find_only_spawning_call(&self, event: &HookEvent) -> Option<DeltaId> {
        // An internal subagent, which no call starts, raises only the stop event.
        if event.get_behavior().has_independent_subagents || matches!(event.kind, EventKind::Stop) {
            return None;
        }
        let mut calls = self.sessions.open_calls.iter().filter(|open| {
            open.call.effect == ToolEffect::SpawnsSubagent
                && open.conversation.has_same_session(&event.conversation)
                && self
                    .sessions
                    .subagents
                    .iter()
                    .all(|(_, message)| *message != open.message)
        });
        let first = calls.next()?;
        calls.next().is_none().then_some(first.message)
    }

    pub fn find_call_message(
        &mut self,
        event: &HookEvent,
        call_id: &str,
    ) -> Result<Option<DeltaId>> {
        let external_id = event.conversation.format_external_id(Role::Tool, call_id);
        Ok(self.transaction.find_external_message(&external_id)?)
    }

    /// `id` identifies the message among those of its role and session.
    fn append_message(
        &mut self,
        event: &HookEvent,
        role: Role,
        text: &str,
        parent: Option<DeltaId>,
        id: Option<&str>,
    ) -> Result<DeltaId> {
        let conversation = &event.conversation;
        let is_from_user = role == Role::User && conversation.subagent.is_none();
        self.transaction.set_author(if is_from_user {
            self.user
        } else {
            self.sessions.get_author(conversation)
        });
        let external_id = id.map(|id| conversation.format_external_id(role, id));
        let has_new_model = match &external_id {
            _ if event.model.is_none() || !matches!(role, Role::Assistant | Role::Tool) => false,
            Some(external_id) => self
                .transaction
                .find_external_message(external_id)?
                .is_none(),
            None => true,
        };
        let message =
            self.append_chunks(role, text, parent, external_id.as_deref(), is_from_user)?;
        self.write_model(event, message, parent.filter(|_| has_new_model))?;
        Ok(message)
    }

    pub fn append_chunks(
        &mut self,
        role: Role,
        text: &str,
        parent: Option<DeltaId>,
        external_id: Option<&str>,
        is_from_user: bool,
    ) -> Result<DeltaId> {
        if let Some(external_id) = external_id
            && let Some(message) = self.transaction.find_external_message(external_id)?
        {
            return Ok(message);
        }
        let text = self.quarantine_digests.mask_text(text, is_from_user)?;
        let (chunk, rest) = split_chunk(&text);
        let message = self
            .transaction
            .append_message(role, chunk, parent, external_id)?;
        self.write_chunks(message, rest)?;
        Ok(message)
    }

    pub fn extend_message(&mut self, message: DeltaId, text: &str) -> Result<()> {
        self.write_chunks(message, &self.quarantine_digests.mask_text(text, false)?)
    }

    fn write_chunks(&mut self, message: DeltaId, mut text: &str) -> Result<()> {
        while !text.is_empty() {
            let (chunk, rest) = split_chunk(text);
            self.transaction.extend_message(message, chunk)?;
            text = rest;
        }
        Ok(())
    }
}
