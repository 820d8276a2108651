//! Records the spool's hook events as [messages](crate::sessions).

mod other_directories;
mod threads;

use cdg_graph::DeltaId;

use super::Recorder;
use super::state::RecorderState;
use crate::capture::spool::SpoolEntry;
use crate::clock::get_time_ms;
use crate::error::{Error, Result};
use crate::hooks::event::{EventKind, HookEvent, ToolCall};
use crate::sessions::{CallPhase, OpenCall, SessionWriter};

/// How long a call waits for its transcript or for the call that started its subagent.
const LINK_EXPIRY_MS: u64 = 3600 * 1000;

impl Recorder<'_> {
    /// `later` holds the spool entries after `entry`.
    pub(super) fn record_event(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        later: &[SpoolEntry],
    ) -> Result<()> {
        let text = self.capture.get_database().read_text(entry.sequence)?;
        if matches!(event.kind, EventKind::Prompt) {
            self.complete_base()?;
        }
        self.record_deferred_git_branch(entry.time_ms)?;
        let resumption = self.find_parent_resumption(event, entry.time_ms)?;
        // A damaged directory must not stop the recording of this one. The transcript has the prompt too.
        let agent_sessions = self.load_agent_sessions(event).unwrap_or_default();
        let previous_nonce = self.state.recorded_nonce.replace(entry.nonce);
        let result = self.write_sessions(entry.time_ms, |writer| {
            if let Some((sessions, thread)) = &agent_sessions {
                writer.adopt_turn(event, sessions, thread, entry.time_ms);
            }
            writer.remove_superseded_prompts(event, entry.time_ms)?;
            if let Some(message) = resumption {
                (writer.sessions).add_subagent(event.conversation.clone(), message);
            }
            writer.sessions.note_foreign_session(event);
            writer.sessions.adopt_orphaned_calls(event);
            writer.sessions.update_scheduled_prompts(event);
            writer.close_calls(event, entry.time_ms)?;
            writer.sessions.end_turns(event);
            match &event.kind {
                EventKind::Prompt => writer.write_prompt(entry, event, &text),
                // It has only ended a proxy.
                EventKind::Notification(_) if event.agent_root.is_some() => Ok(()),
                EventKind::Notification(notification) => {
                    writer.continue_turn(event, notification.task.as_deref(), entry.time_ms)
                }
                EventKind::ToolStart(call) => writer.start_call(entry, event, call, &text, later),
                EventKind::ToolEnd(call) => writer.end_call(entry, event, call, &text),
                EventKind::SubagentStart => writer.find_ancestors(event).map(drop),
                EventKind::Stop => writer.write_final_reply(event, &text),
                EventKind::SessionEnd => Ok(()),
            }
        });
        result.inspect_err(|_| self.state.recorded_nonce = previous_nonce)
    }

    /// Names, for search, a git branch on which the thread gets messages before any edit.
    fn record_deferred_git_branch(&mut self, time_ms: u64) -> Result<()> {
        let record = self.state.branches.get_deferred_record().cloned();
        let Some(record) = record.filter(|record| record.git_branch.is_some()) else {
            return Ok(());
        };
        let records = (self.replica.get_document()).list_git_records(&self.state.base)?;
        if (records.iter()).any(|(_, other)| other.git_branch == record.git_branch) {
            return Ok(());
        }
        self.write_at_base(time_ms, |transaction, _| {
            Ok(transaction.add_git_record(record, None).map(drop)?)
        })
    }

    /// In a nested worktree, returns the parent's last call before `time_ms` that has resumed the
    /// subagent of `event`.
    fn find_parent_resumption(&self, event: &HookEvent, time_ms: u64) -> Result<Option<DeltaId>> {
        if event.conversation.subagent.is_none() {
            return Ok(None);
        }
        let Some(parent) = self.capture.get_layout().find_parent()? else {
            return Ok(None);
        };
        let state = RecorderState::load(self.replica.get_store(), &parent)?;
        let resumptions =
            (state.sessions.resumptions.iter()).chain(&self.state.sessions.resumptions);
        let latest = resumptions
            .filter(|other| other.subagent == event.conversation && other.time_ms <= time_ms)
            .max_by_key(|other| other.time_ms);
        Ok(latest.map(|resumption| resumption.message))
    }

    /// Records the message of a call whose opening hook is missing, ahead of its closing hook.
    pub(super) fn record_unopened_call(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        call: &ToolCall,
    ) -> Result<()> {
        let mut open_calls = self.state.sessions.open_calls.iter();
        if open_calls.any(|open| open.matches_call(event, &call.id)) {
            return Ok(());
        }
        let text = self.capture.get_database().read_text(entry.sequence)?;
        self.write_sessions(entry.time_ms, |writer| {
            writer.remove_superseded_prompts(event, entry.time_ms)?;
            writer.sessions.note_foreign_session(event);
            writer.sessions.adopt_orphaned_calls(event);
            writer.start_call(entry, event, call, &text, &[])
        })
    }

    /// Uses the evidence that arrives without a hook: transcripts, scans and the passing of time.
    /// Call it when the spool is empty.
    pub(super) fn settle_sessions(&mut self) -> Result<()> {
        let (sessions, time_ms) = (&self.state.sessions, get_time_ms());
        let is_unscanned = |open: &OpenCall| {
            matches!(
                open.phase,
                CallPhase::Unscanned {
                    scan_time_ms: None,
                    ..
                }
            )
        };
        let is_link_expired = |start_ms: u64| time_ms > start_ms + LINK_EXPIRY_MS;
        let mut open_calls = sessions.open_calls.iter();
        let mut has_work = open_calls.any(|open| is_unscanned(open) || open.is_expired(time_ms));
        let mut failed_messages = Vec::new();
        for open in &sessions.open_calls {
            // A closing hook precedes its call's result, so it would be in the spool by now.
            if open.phase == CallPhase::Running
                && open.has_failed(self.capture, time_ms)?
                && self.capture.get_database().list_entries()?.is_empty()
            {
                failed_messages.push(open.message);
                has_work = true;
            }
        }
        for link in &sessions.pending_links {
            has_work = has_work
                || is_link_expired(link.time_ms)
                || link.has_new_evidence(self.capture.get_database(), sessions)?;
        }
        if !has_work {
            return Ok(());
        }
        self.write_sessions(time_ms, |writer| {
            for mut link in std::mem::take(&mut writer.sessions.pending_links) {
                writer.complete_link(&mut link)?;
                if !link.ancestors.is_complete() && !is_link_expired(link.time_ms) {
                    writer.sessions.pending_links.push_back(link);
                }
            }
            writer.update_calls(|_, open| {
                if failed_messages.contains(&open.message) {
                    open.phase = CallPhase::Unscanned {
                        has_completed: false,
                        scan_time_ms: None,
                        end_time_ms: time_ms,
                    };
                }
                if let CallPhase::Unscanned {
                    scan_time_ms: scan_time_ms @ None,
                    ..
                } = &mut open.phase
                {
                    *scan_time_ms = Some(time_ms);
                }
                Ok(!open.is_expired(time_ms))
            })
        })?;
        Ok(self.replica.get_store().flush()?)
    }

    fn write_sessions(
        &mut self,
        time_ms: u64,
        write: impl Fn(&mut SessionWriter<'_, '_>) -> Result<()>,
    ) -> Result<()> {
        let (capture, user) = (self.capture, self.author);
        let mut quarantine_digests = self.load_message_digests()?;
        loop {
            let result = self.write_at_base(time_ms, |transaction, state| {
                write(&mut SessionWriter {
                    transaction,
                    sessions: &mut state.sessions,
                    quarantine_digests: &quarantine_digests,
                    capture,
                    user,
                })
            });
            if !matches!(result, Err(Error::UncheckedFragments)) {
                return result;
            }
            self.check_pending_fragments(&mut quarantine_digests)?;
        }
    }
}
