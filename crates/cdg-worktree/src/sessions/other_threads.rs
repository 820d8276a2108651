//! Copies the messages of a running turn from the threads that its directory has left.

use cdg_delta::{REDACTION_PLACEHOLDER, Role};
use cdg_graph::DeltaId;

use super::state::{CallPhase, InputStatus, OpenCall, Sessions};
use super::writer::SessionWriter;
use crate::clock::get_time_ms;
use crate::digest::compute_digest;
use crate::error::{Error, Result};
use crate::hooks::event::ToolEffect;
use crate::other_threads::OtherThreads;

impl OpenCall {
    fn format_external_id(&self) -> String {
        self.conversation
            .format_external_id(Role::Tool, &self.call.id)
    }
}

impl SessionWriter<'_, '_> {
    pub fn inherit_sessions(&mut self, previous: &Sessions, previous_thread: &str) -> Result<()> {
        let prompts = previous.prompts.iter().map(|prompt| prompt.message);
        let messages = prompts
            .chain(previous.subagents.iter().map(|(_, message)| *message))
            .chain(previous.tasks.iter().map(|(_, message)| *message))
            .chain(previous.open_calls.iter().map(|open| open.message));
        let foreign_messages = messages
            .map(|message| {
                (
                    message,
                    previous
                        .find_thread(message)
                        .unwrap_or(previous_thread)
                        .to_owned(),
                )
            })
            .filter(|(_, thread)| thread != self.capture.get_layout().get_thread());
        *self.sessions = Sessions {
            open_calls: Default::default(),
            resumptions: Default::default(),
            pending_links: std::mem::take(&mut self.sessions.pending_links),
            foreign_messages: foreign_messages.collect(),
            ..previous.clone()
        };
        for mut open in previous.open_calls.iter().cloned() {
            let is_pending = open.input == InputStatus::Pending;
            if is_pending && previous.find_thread(open.message).is_none() {
                open.earlier_messages
                    .push((open.message, previous_thread.to_owned()));
            }
            let is_running = matches!(
                open.phase,
                CallPhase::Running | CallPhase::Background | CallPhase::Detached
            );
            // A shell call can outlast many threads, so it is copied only when it may be a cause.
            let is_shell = open.call.effect == ToolEffect::WritesAnyPath;
            if is_pending || (is_running && (is_shell || self.localize_call(&mut open)?)) {
                self.sessions.open_calls.push_back(open);
            }
        }
        Ok(())
    }

    /// Gives `open` a message in this thread. Returns `false` if its own thread has left the disk.
    pub fn localize_call(&mut self, open: &mut OpenCall) -> Result<bool> {
        let message = self.copy_message(open.message, Some(open.format_external_id()))?;
        open.message = message.unwrap_or(open.message);
        Ok(message.is_some())
    }

    /// Appends `input` to the message of `open` in each thread that has one.
    pub(super) fn extend_call_messages(&mut self, open: &mut OpenCall, input: &str) -> Result<()> {
        let author = self.sessions.get_author(&open.conversation);
        let local_message = match self.sessions.find_thread(open.message) {
            Some(_) => self
                .transaction
                .find_external_message(&open.format_external_id())?,
            None => Some(open.message),
        };
        for (message, thread) in std::mem::take(&mut open.earlier_messages) {
            // A damaged thread must not stop the recording of this one.
            if Some(message) != local_message
                && thread != self.capture.get_layout().get_thread()
                && let Err(error) = self.extend_foreign_message(&thread, message, author, input)
            {
                let warning = format!(
                    "cannot record a call's input in {thread}: {}",
                    error.format_chain()
                );
                self.capture.get_database().add_warning(&warning, 1)?;
            }
        }
        self.transaction.set_author(author);
        local_message.map_or(Ok(()), |message| self.extend_message(message, input))
    }

    fn extend_foreign_message(
        &self,
        thread: &str,
        message: DeltaId,
        author: &str,
        input: &str,
    ) -> Result<()> {
        let mut threads = OtherThreads::new(self.capture.get_layout());
        let Some(replica) = threads.find_replica(thread, message)? else {
            return Ok(());
        };
        // An interrupted recorder has written the input already, or the message was redacted.
        if (replica.get_document().get_message(message)?.text)
            .contains(['\n', REDACTION_PLACEHOLDER])
        {
            return Ok(());
        }
        let branch = replica.get_document().get_run_header(message)?.branch;
        replica.switch_branch(&branch)?;
        replica.write_batch_at(None, get_time_ms(), |transaction, _| {
            transaction.set_author(author);
            let mut writer = SessionWriter {
                transaction,
                sessions: &mut Sessions::default(),
                capture: self.capture,
                user: self.user,
                quarantine_digests: self.quarantine_digests,
            };
            writer.extend_message(message, input)
        })?;
        replica.get_store().flush().map_err(Error::from)
    }

    /// Returns `message` or, if it is in another thread, its copy in this one.
    pub fn localize_message(&mut self, message: Option<DeltaId>) -> Result<Option<DeltaId>> {
        message.map_or(Ok(None), |message| self.copy_message(message, None))
    }

    /// Returns `None` if the other thread has left the disk.
    fn copy_message(
        &mut self,
        message: DeltaId,
        external_id: Option<String>,
    ) -> Result<Option<DeltaId>> {
        match self.sessions.find_thread(message).map(str::to_owned) {
            Some(thread) => self.copy_foreign_message(&thread, message, external_id),
            None => Ok(Some(message)),
        }
    }

    pub fn copy_foreign_message(
        &mut self,
        thread: &str,
        message: DeltaId,
        external_id: Option<String>,
    ) -> Result<Option<DeltaId>> {
        let mut threads = OtherThreads::new(self.capture.get_layout());
        let Some(replica) = threads.find_replica(thread, message)? else {
            return Ok(None);
        };
        let mut copy = None;
        for original in replica
            .get_document()
            .list_message_chain(message)?
            .iter()
            .rev()
        {
            let external_id = external_id.clone().filter(|_| original.message == message);
            // An original and its copy in a third thread must get the same copy here.
            let parent = copy
                .map(|parent: DeltaId| parent.to_string())
                .unwrap_or_default();
            let external_id = external_id
                .unwrap_or_else(|| format!("copy:{parent}:{}", compute_digest(&original.text)));
            self.transaction.set_author(&original.author);
            if let Some(existing) = self.transaction.find_external_message(&external_id)? {
                copy = Some(existing);
                continue;
            }
            // The input of a call must stay an extension, which shows that the call has completed.
            let name_length = (original.text.find('\n')).filter(|_| original.role == Role::Tool);
            let (first, rest) =
                (original.text).split_at(name_length.unwrap_or(original.text.len()));
            let message = self.append_chunks(
                original.role,
                first,
                copy,
                Some(&external_id),
                original.role == Role::User,
            )?;
            self.extend_message(message, rest)?;
            copy = Some(message);
        }
        Ok(copy)
    }
}
