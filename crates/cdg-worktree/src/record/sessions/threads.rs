//! Continues the running turns when the directory changes to another thread.
//!
//! A prompt is copied only when a later message needs it as an ancestor, so a finished session
//! leaves nothing in the new thread.

use std::cell::Cell;
use std::time::{Duration, UNIX_EPOCH};

use cdg_delta::{REDACTION_PLACEHOLDER, Role};
use cdg_graph::DeltaId;

use super::SessionWriter;
use super::state::{CallPhase, InputStatus, OpenCall, Sessions};
use crate::capture::spool::SpoolEntry;
use crate::clock::get_time_ms;
use crate::digest::compute_digest;
use crate::disk::handle::Metadata;
use crate::error::{Error, Result};
use crate::hooks::event::ToolEffect;
use crate::layout::Layout;
use crate::other_threads::OtherThreads;
use crate::record::state::RecorderState;
use crate::record::unscanned_edits::inherit_unscanned_edits;
use crate::record::{Cause, Recorder, Timeouts};
use crate::threads::LocalThread;
use crate::worktree::Worktree;

impl Worktree {
    /// Takes over the sessions of `previous`, which has recorded its whole spool.
    pub(crate) fn continue_conversations(&mut self, previous: &mut Worktree) -> Result<()> {
        let thread = previous.get_layout().get_thread().to_owned();
        let mut recorder = previous.open_recorder()?;
        // Hooks may have run during the import.
        recorder.drain_spool(Timeouts::NONE)?;
        recorder.index_edited_files()?;
        let mut sessions = recorder.state.sessions.clone();
        let renames = recorder.list_recent_renames()?;
        drop(recorder);
        inherit_unscanned_edits(&self.capture, &previous.capture)?;
        let mut recorder = self.open_recorder()?;
        recorder.save_earlier_renames(&renames)?;
        for open in &mut sessions.open_calls {
            if open.input == InputStatus::Pending {
                // Only the previous capture has the evidence of the call's writes so far.
                open.call = open.inspect_files(&previous.capture)?;
            }
            if let Some(nonce) = open.nonce {
                let database = recorder.capture.get_database();
                database.copy_retained_entry(previous.capture.get_database(), nonce)?;
            }
        }
        recorder.write_sessions(get_time_ms(), |writer| {
            writer.inherit_sessions(&sessions, &thread)
        })?;
        drop(recorder);
        self.get_store().flush()?;
        previous
            .open_recorder()?
            .write_sessions(get_time_ms(), |writer| {
                // The recorder of the next thread writes the pending inputs.
                writer.sessions.open_calls.clear();
                Ok(())
            })?;
        previous.capture.get_database().remove_entries(0, &[])
    }
}

impl Layout {
    /// Returns whether a turn or a call that began in `thread` continues in another thread.
    pub(crate) fn has_running_turn(&self, thread: &LocalThread) -> Result<bool> {
        let names = [Some(thread.get_name()), thread.get_requested_name()];
        for layout in Self::list_active(self.get_repository_directory())? {
            let state = RecorderState::load(&layout.get_local_thread().open_store()?, &layout)?;
            let mut needed_threads = state.sessions.list_needed_threads(get_time_ms());
            if needed_threads.any(|name| names.contains(&Some(name))) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl OpenCall {
    fn format_external_id(&self) -> String {
        self.conversation
            .format_external_id(Role::Tool, &self.call.id)
    }
}

impl Recorder<'_> {
    /// Returns `cause` with copies of its messages, which are in `thread`, unless that has left the disk.
    pub(in crate::record) fn localize_cause(
        &mut self,
        cause: &Cause,
        thread: &str,
        time_ms: u64,
    ) -> Result<Option<Cause>> {
        cause.replace_messages(|message| {
            if self.replica.get_document().get_graph().contains(message) {
                return Ok(Some(message));
            }
            let copy = Cell::new(None);
            self.write_sessions(time_ms, |writer| {
                copy.set(writer.copy_foreign_message(thread, message, None)?);
                Ok(())
            })?;
            Ok(copy.get())
        })
    }

    /// Copies the shell calls of earlier threads, if they may have changed a file of `entry`.
    /// Returns the messages of the calls that remain in other threads, and so cannot be causes.
    pub(in crate::record) fn localize_calls(&mut self, entry: &SpoolEntry) -> Result<Vec<DeltaId>> {
        let sessions = &self.state.sessions;
        let messages = sessions.open_calls.iter().map(|open| open.message);
        let foreign_messages =
            Vec::from_iter(messages.filter(|message| find_thread(sessions, *message).is_some()));
        let is_explained = |path: &String| {
            (sessions.open_calls.iter())
                .any(|open| open.phase == CallPhase::Running && open.call.paths.contains(path))
                || predates_membership(self.capture.get_layout(), path)
        };
        let database = self.capture.get_database();
        if foreign_messages.is_empty()
            || database
                .list_changed_paths(entry.sequence)?
                .iter()
                .all(is_explained)
        {
            return Ok(foreign_messages);
        }
        self.write_sessions(entry.time_ms, |writer| {
            writer.update_calls(|writer, open| {
                Ok(!open.is_expired(entry.time_ms) && writer.localize_call(open)?)
            })
        })?;
        Ok(Vec::new())
    }
}

impl SessionWriter<'_, '_> {
    fn inherit_sessions(&mut self, previous: &Sessions, previous_thread: &str) -> Result<()> {
        let prompts = previous.prompts.iter().map(|prompt| prompt.message);
        let messages = prompts
            .chain(previous.subagents.iter().map(|(_, message)| *message))
            .chain(previous.tasks.iter().map(|(_, message)| *message))
            .chain(previous.open_calls.iter().map(|open| open.message));
        let foreign_messages = messages
            .map(|message| {
                (
                    message,
                    find_thread(previous, message)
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
            if is_pending && find_thread(previous, open.message).is_none() {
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
    fn localize_call(&mut self, open: &mut OpenCall) -> Result<bool> {
        let message = self.copy_message(open.message, Some(open.format_external_id()))?;
        open.message = message.unwrap_or(open.message);
        Ok(message.is_some())
    }

    /// Appends `input` to the message of `open` in each thread that has one.
    pub(super) fn extend_call_messages(&mut self, open: &mut OpenCall, input: &str) -> Result<()> {
        let author = self.sessions.get_author(&open.conversation);
        let local_message = match find_thread(self.sessions, open.message) {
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
        match find_thread(self.sessions, message).map(str::to_owned) {
            Some(thread) => self.copy_foreign_message(&thread, message, external_id),
            None => Ok(Some(message)),
        }
    }

    fn copy_foreign_message(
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
            let message = self.append_chunks(original.role, first, copy, Some(&external_id))?;
            self.extend_message(message, rest)?;
            copy = Some(message);
        }
        Ok(copy)
    }
}

/// Returns whether `path` last changed before the directory joined the thread, as uncommitted work did.
fn predates_membership(layout: &Layout, path: &str) -> bool {
    let join_time =
        (layout.get_thread_directory().metadata()).and_then(|metadata| metadata.created());
    let path = layout.get_root().join(path);
    // A removal has changed the nearest directory that remains.
    let metadata = path.ancestors().find_map(|path| Metadata::read(path).ok());
    metadata
        .zip(join_time.ok())
        .is_some_and(|(metadata, join_time)| {
            UNIX_EPOCH + Duration::from_millis(metadata.get_change_time_ms()) <= join_time
        })
}

pub(super) fn find_thread(sessions: &Sessions, message: DeltaId) -> Option<&str> {
    let found = sessions
        .foreign_messages
        .iter()
        .find(|(id, _)| *id == message);
    found.map(|(_, thread)| thread.as_str())
}
