//! Continues the running turns when the directory changes to another thread.
//!
//! A prompt is copied only when a later message needs it as an ancestor, so a finished session
//! leaves nothing in the new thread.

use cdg_delta::Role;
use cdg_graph::DeltaId;

use super::SessionWriter;
use super::state::{CallPhase, Sessions, push_recent};
use crate::clock::get_time_ms;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::other_threads::OtherThreads;
use crate::worktree::Worktree;

impl Worktree {
    /// Takes over the sessions of `previous`, which has recorded its whole spool.
    pub(crate) fn continue_conversations(&mut self, previous: &mut Worktree) -> Result<()> {
        let thread = previous.get_layout().get_thread().to_owned();
        let mut recorder = previous.open_recorder()?;
        recorder.index_edited_files()?;
        let sessions = recorder.state.sessions.clone();
        drop(recorder);
        self.open_recorder()?
            .write_sessions(get_time_ms(), |writer| {
                writer.inherit_sessions(&sessions, &thread)
            })?;
        self.get_store().flush()?;
        previous
            .open_recorder()?
            .write_sessions(get_time_ms(), |writer| {
                // No later hook reaches this thread, so a pending input stays withheld in it.
                writer.sessions.open_calls.clear();
                Ok(())
            })?;
        previous.capture.get_database().remove_entries(0, &[])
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
            pending_links: std::mem::take(&mut self.sessions.pending_links),
            foreign_messages: foreign_messages.collect(),
            ..previous.clone()
        };
        for mut open in previous.open_calls.iter().cloned() {
            let external_id = open
                .conversation
                .format_external_id(Role::Tool, &open.call.id);
            if matches!(
                open.phase,
                CallPhase::Running | CallPhase::Background | CallPhase::Detached
            ) && let Some(message) = self.copy_message(open.message, Some(external_id))?
            {
                (open.message, open.nonce) = (message, None);

                push_recent(&mut self.sessions.open_calls, open);
            }
        }
        Ok(())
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
        let Some(thread) = find_thread(self.sessions, message) else {
            return Ok(Some(message));
        };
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
            copy = Some(self.append_chunks(
                original.role,
                &original.text,
                copy,
                Some(&external_id),
            )?);
        }
        Ok(copy)
    }
}

fn find_thread(sessions: &Sessions, message: DeltaId) -> Option<&str> {
    let found = sessions
        .foreign_messages
        .iter()
        .find(|(id, _)| *id == message);
    found.map(|(_, thread)| thread.as_str())
}
