//! Continues the running turns when the directory changes to another thread.
//!
//! A prompt is copied only when a later message needs it as an ancestor, so a finished session
//! leaves nothing in the new thread.

use std::cell::Cell;
use std::time::{Duration, UNIX_EPOCH};

use cdg_graph::DeltaId;

use crate::capture::spool::SpoolEntry;
use crate::clock::get_time_ms;
use crate::disk::handle::Metadata;
use crate::error::Result;
use crate::layout::Layout;
use crate::record::state::RecorderState;
use crate::record::unscanned_edits::inherit_unscanned_edits;
use crate::record::{Cause, Recorder, Timeouts};
use crate::sessions::{CallPhase, InputStatus};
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
            Vec::from_iter(messages.filter(|message| sessions.find_thread(*message).is_some()));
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
