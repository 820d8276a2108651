//! The life cycle of a tool call, and the decision whether its message may hold its input.

use super::messages::open_transcript;
use super::state::{CallPhase, InputStatus, OpenCall};
use super::writer::SessionWriter;
use crate::capture::spool::SpoolEntry;
use crate::capture::{ASSUMED_CALL_DURATION_MS, Capture};
use crate::clock::get_time_ms;
use crate::error::Result;
use crate::hooks::event::{EventKind, HookEvent, ToolCall, ToolEffect, UNKNOWN_TARGET_MARKER};
use crate::hooks::proxies::PROXY_MARKER;
use crate::hooks::transcript::Transcript;

const LOST_INPUT_NOTE: &str = "\nInput omitted: the spool no longer holds it.";
/// Stands for the `unrecorded_path` of a call that may still be running, where no hook will report its end.
const UNOBSERVED_MARKER: &str = "//unobserved";

impl OpenCall {
    /// Returns the first event in `later` that closes this call or ends its turn.
    pub fn find_end<'a>(&self, later: &'a [SpoolEntry]) -> Option<&'a HookEvent> {
        let mut events = later.iter().filter_map(SpoolEntry::get_event);
        events.find(|event| match &event.kind {
            EventKind::ToolEnd(call) => self.matches_call(event, &call.id),
            _ => event.ends_turn(&self.conversation, self.turn.as_deref()),
        })
    }

    /// Returns the call as a closing hook would describe it now.
    pub fn inspect_files(&self, capture: &Capture) -> Result<ToolCall> {
        let mut call = self.call.clone();
        if call.unrecorded_path.is_none() && call.effect == ToolEffect::WritesAnyPath {
            capture.inspect_call(&mut call, self.start_time_ms, &self.read_input(capture)?)?;
        }
        Ok(call)
    }

    /// Returns what local commands show after the tool's name.
    pub fn format_pending_input(&self, capture: &Capture) -> Result<String> {
        let (call, text) = (self.inspect_files(capture)?, self.read_input(capture)?);
        let path = call.unrecorded_path.as_deref();
        match call.names_private_file {
            true => format_final_input(capture, &call, &text, path),
            false => Ok(split_call_text(&text, path).1),
        }
    }

    fn read_input(&self, capture: &Capture) -> Result<String> {
        Ok(capture.get_database().read_call_input(self.nonce)?.text)
    }

    fn is_task_ended_by(&self, event: &HookEvent) -> bool {
        let task = self.call.background_task.as_deref().unwrap_or_default();
        match (&event.kind, &event.running_tasks) {
            (EventKind::Notification(notification), _) => {
                let names_task = notification.task.as_deref() == Some(task)
                    || notification.call.as_ref() == Some(&self.call.id);
                notification.has_ended && names_task
            }
            (EventKind::Stop, Some(tasks)) if event.conversation.subagent.is_none() => !tasks
                .iter()
                .any(|running| task.is_empty() || running == task),
            (kind, _) => matches!(kind, EventKind::SessionEnd) && !event.keeps_tasks,
        }
    }

    /// Returns whether `event` shows that no session of this directory may take over this orphaned call.
    fn is_abandoned_by(&self, event: &HookEvent) -> bool {
        self.is_orphaned
            && event.conversation.agent == self.conversation.agent
            && event.conversation.subagent.is_none()
            && matches!(event.kind, EventKind::Stop | EventKind::SessionEnd)
            && (!event.keeps_tasks || event.agent_root.is_some())
    }

    fn open_transcript<'a>(&self, capture: &'a Capture) -> Result<Option<Transcript<'a>>> {
        let event =
            HookEvent::from_context(self.conversation.clone(), None, self.transcript.clone());
        open_transcript(capture.get_database(), &event)
    }

    /// Returns whether the transcript shows that the call had failed by `time_ms`.
    pub fn has_failed(&self, capture: &Capture, time_ms: u64) -> Result<bool> {
        self.open_transcript(capture)?
            .map_or(Ok(false), |transcript| {
                transcript.has_failed(&self.call.id, time_ms)
            })
    }

    /// For a command whose turn has ended without its closing hook, returns whether the transcript shows
    /// that it has run to its end, or still may.
    pub fn may_complete_without_hook(&self, capture: &Capture) -> Result<bool> {
        Ok(match self.open_transcript(capture)? {
            Some(transcript) if self.call.effect == ToolEffect::WritesAnyPath => {
                transcript.is_running(&self.call.id)? || transcript.has_completed(&self.call.id)?
            }
            _ => false,
        })
    }
}

/// Returns what follows the tool's name in the message of a `call` that has completed.
fn format_final_input(
    capture: &Capture,
    call: &ToolCall,
    text: &str,
    unrecorded_path: Option<&str>,
) -> Result<String> {
    let is_reduced = call.may_hide_private_file || call.names_private_file;
    Ok(match (unrecorded_path, is_reduced) {
        (None, true) => split_call_text(&capture.omit_unpublished_words(call, text)?, None).1,
        _ => split_call_text(text, unrecorded_path).1,
    })
}

/// The text before and after the path, in the note that replaces the input of a call.
const UNRECORDED_NOTE: [&str; 2] = ["\nInput omitted: ", " is ignored or outside the thread."];

/// Returns the unrecorded file that the call with the message `text` writes.
pub fn parse_unrecorded_path(text: &str) -> Option<&str> {
    let input = &text[text.find('\n')?..];
    (input.strip_prefix(UNRECORDED_NOTE[0])?).strip_suffix(UNRECORDED_NOTE[1])
}

/// Splits the text of a call into the tool's name and its input or, if the call writes
/// `unrecorded_path`, a note.
fn split_call_text(text: &str, unrecorded_path: Option<&str>) -> (String, String) {
    let (name, input) = text.split_at(text.find('\n').unwrap_or(text.len()));
    let format_note = |path| match path {
        PROXY_MARKER => {
            "\nInput omitted: the call started in another working directory.".to_owned()
        }
        UNKNOWN_TARGET_MARKER => "\nInput omitted: the file of the call is unknown.".to_owned(),
        UNOBSERVED_MARKER => "\nInput omitted: the call outlived its session.".to_owned(),
        _ => format!("{}{path}{}", UNRECORDED_NOTE[0], UNRECORDED_NOTE[1]),
    };
    (
        name.to_owned(),
        unrecorded_path.map_or_else(|| input.to_owned(), format_note),
    )
}

impl SessionWriter<'_, '_> {
    /// `event` is the opening hook or, if that is missing, the closing hook.
    pub fn start_call(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        call: &ToolCall,
        text: &str,
        later: &[SpoolEntry],
    ) -> Result<()> {
        if self
            .sessions
            .open_calls
            .iter()
            .any(|open| open.matches_call(event, &call.id))
        {
            return Ok(());
        }
        let closing = [entry].into_iter().chain(later).find_map(|entry| {
            let other = entry
                .get_event()
                .filter(|other| other.conversation == event.conversation)?;
            match &other.kind {
                EventKind::ToolEnd(end) if end.id == call.id => Some((other, end, entry.time_ms)),
                _ => None,
            }
        });
        let mut unrecorded_path = call.unrecorded_path.clone();
        if let (None, Some((_, end, end_time_ms))) = (&unrecorded_path, closing) {
            let start_time_ms = match event.kind {
                EventKind::ToolEnd(_) => end_time_ms.saturating_sub(ASSUMED_CALL_DURATION_MS),
                _ => entry.time_ms,
            };
            unrecorded_path =
                self.capture
                    .find_unrecorded_write(end, [start_time_ms, end_time_ms], text)?;
        }
        let recorded_message = self.find_call_message(event, &call.id)?;
        let is_writing = matches!(
            call.effect,
            ToolEffect::WritesAnyPath | ToolEffect::WritesNamedPaths
        );
        let is_final = !is_writing
            || call.is_enclosing
            || recorded_message.is_some()
            || closing.is_some_and(|(event, end, _)| {
                call.effect == ToolEffect::WritesNamedPaths
                    || unrecorded_path.is_some()
                    || (!event.is_unscanned && end.background_task.is_none())
            });
        let message = match recorded_message {
            Some(message) => message,
            None => {
                let (mut message_text, input) = split_call_text(text, None);
                if call.is_enclosing {
                    message_text += &input;
                } else if is_final {
                    let end = closing.map_or(call, |(_, end, _)| end);
                    message_text +=
                        &format_final_input(self.capture, end, text, unrecorded_path.as_deref())?;
                }
                self.write_call(event, call, &message_text, entry.time_ms)?
            }
        };
        let open_call = OpenCall {
            conversation: event.conversation.clone(),
            turn: event.turn.clone(),
            call: ToolCall {
                edits: Vec::new(),
                ..call.clone()
            },
            message,
            start_time_ms: entry.time_ms,
            is_start_unscanned: event.is_unscanned,
            unsettled_paths: event.unsettled_paths.clone(),
            earlier_changes: match event.kind {
                EventKind::ToolEnd(_) => Default::default(),
                _ => event.deferred_changes.clone(),
            },
            deferred_changes: None,
            nonce: event.get_scope().map(|_| entry.nonce),
            phase: CallPhase::Running,
            is_superseded: false,
            is_orphaned: false,
            transcript: event.transcript.clone(),
            earlier_messages: Vec::new(),
            input: if is_final {
                InputStatus::Final
            } else {
                InputStatus::Pending
            },
        };
        self.note_delegation(event, call, message, entry.time_ms)?;
        if call.effect != ToolEffect::ReadsOnly {
            self.sessions.open_calls.push_back(open_call);
        }
        Ok(())
    }

    pub fn end_call(
        &mut self,
        entry: &SpoolEntry,
        event: &HookEvent,
        call: &ToolCall,
        text: &str,
    ) -> Result<()> {
        self.start_call(entry, event, call, text, &[])?;
        let open_calls = &mut self.sessions.open_calls;
        if event.get_behavior().serializes_writing_calls
            && call.effect != ToolEffect::SpawnsSubagent
            && let Some(index) =
                (open_calls.iter()).position(|open| open.matches_call(event, &call.id))
        {
            for open in open_calls.range_mut(..index) {
                open.is_superseded |= open.conversation == event.conversation;
            }
        }
        self.update_calls(|writer, open| {
            if call
                .outer_call
                .as_ref()
                .is_some_and(|id| open.matches_call(event, id))
            {
                writer.write_inspected_input(open, call, entry.time_ms)?;
                return Ok(false);
            }
            if !open.matches_call(event, &call.id) {
                return Ok(true);
            }
            writer.note_delegation(event, call, open.message, entry.time_ms)?;
            open.call = ToolCall {
                edits: Vec::new(),
                unrecorded_path: (open.call.unrecorded_path.take())
                    .or(call.unrecorded_path.clone()),
                may_hide_private_file: open.call.may_hide_private_file
                    || call.may_hide_private_file,
                names_private_file: open.call.names_private_file || call.names_private_file,
                proxy_paths: open.call.proxy_paths.take(),
                ..call.clone()
            };
            if call.effect == ToolEffect::WritesNamedPaths {
                writer.write_inspected_input(open, call, entry.time_ms)?;
            }
            let has_deferred_changes = !event.is_unscanned
                && call.background_task.is_none()
                && open.claim_deferred_changes(event);
            let is_unscanned = event.is_unscanned || has_deferred_changes;
            let may_write = is_unscanned || call.effect == ToolEffect::WritesAnyPath;
            // A redaction may have changed the input of the opening hook.
            if open.input == InputStatus::Final || open.read_input(writer.capture)?.is_empty() {
                open.nonce = may_write.then_some(entry.nonce);
            }
            open.phase = match call.effect {
                ToolEffect::ReadsOnly | ToolEffect::SpawnsSubagent => return Ok(false),
                _ if call.background_task.is_some() => CallPhase::Background,
                _ if is_unscanned => CallPhase::Unscanned {
                    has_completed: true,
                    scan_time_ms: None,
                    end_time_ms: entry.time_ms,
                },
                ToolEffect::WritesNamedPaths => CallPhase::Finishing {
                    end_time_ms: entry.time_ms,
                },
                ToolEffect::WritesAnyPath => {
                    writer.write_inspected_input(open, call, entry.time_ms)?;
                    return Ok(false);
                }
            };
            if open.call.unrecorded_path.is_some() || has_deferred_changes {
                writer.write_inspected_input(open, call, entry.time_ms)?;
            }
            Ok(true)
        })
    }

    /// Closes the calls that `event` shows to be over, although it is not their closing hook.
    pub fn close_calls(&mut self, event: &HookEvent, time_ms: u64) -> Result<()> {
        let transcript = open_transcript(self.capture.get_database(), event)?;
        self.update_calls(|_, open| {
            if let Some(changes) = &mut open.deferred_changes {
                if event.is_fully_scanned() {
                    changes.retain(|path, _| event.deferred_changes.contains_key(path));
                }
                return Ok(!changes.is_empty());
            }
            let ends_turn = event.ends_turn(&open.conversation, open.turn.as_deref());
            let is_over = match open.phase {
                CallPhase::Unscanned { end_time_ms, .. } => {
                    return Ok(!event.is_fully_scanned()
                        || !event.unsettled_paths.is_empty()
                        || (event.scan_start_ms).is_some_and(|start_ms| start_ms < end_time_ms));
                }
                CallPhase::Finishing { .. } => {
                    return Ok(!ends_turn && open.conversation != event.conversation);
                }
                CallPhase::Background => {
                    open.conversation.has_same_session(&event.conversation)
                        && open.is_task_ended_by(event)
                }
                CallPhase::Running | CallPhase::Detached => ends_turn,
            };
            open.is_orphaned |= !is_over
                && event.keeps_tasks
                && open.conversation.has_same_session(&event.conversation);
            if open.is_abandoned_by(event) {
                (open.call.unrecorded_path).get_or_insert_with(|| UNOBSERVED_MARKER.to_owned());
            } else if !is_over {
                return Ok(!open.is_expired(time_ms));
            }
            if let Some(transcript) = &transcript
                && open.call.effect == ToolEffect::WritesAnyPath
                && !matches!(event.kind, EventKind::SessionEnd)
                && transcript.is_running(&open.call.id)?
            {
                open.phase = CallPhase::Detached;
                return Ok(true);
            }
            let has_completed = match &transcript {
                Some(transcript) if open.call.effect == ToolEffect::WritesAnyPath => {
                    transcript.has_completed(&open.call.id)?
                }
                _ => false,
            };
            open.phase = CallPhase::Unscanned {
                has_completed: has_completed || open.has_completed(),
                scan_time_ms: None,
                end_time_ms: time_ms,
            };
            Ok(event.is_unscanned || open.claim_deferred_changes(event))
        })
    }

    /// Calls `update` with each open call, and closes those for which it returns `false`.
    pub fn update_calls(
        &mut self,
        update: impl Fn(&mut Self, &mut OpenCall) -> Result<bool>,
    ) -> Result<()> {
        for mut open in std::mem::take(&mut self.sessions.open_calls) {
            if update(self, &mut open)? {
                self.sessions.open_calls.push_back(open);
            } else if open.input == InputStatus::Pending && open.has_completed() {
                open.call.background_task = None;
                let call = open.inspect_files(self.capture)?;
                self.write_inspected_input(&mut open, &call, get_time_ms())?;
            }
        }
        Ok(())
    }

    /// The files of `call` were inspected at `end_time_ms`.
    fn write_inspected_input(
        &mut self,
        open: &mut OpenCall,
        call: &ToolCall,
        end_time_ms: u64,
    ) -> Result<()> {
        if open.input == InputStatus::Final {
            return Ok(());
        }
        let text = open.read_input(self.capture)?;
        let path =
            self.capture
                .find_unrecorded_write(call, [open.start_time_ms, end_time_ms], &text)?;
        let path = path.or(open.call.unrecorded_path.clone());
        open.call.names_private_file |= call.names_private_file;
        open.call.may_hide_private_file |= call.may_hide_private_file;
        let mut input = match text.is_empty() {
            true => LOST_INPUT_NOTE.to_owned(),
            false => format_final_input(self.capture, &open.call, &text, path.as_deref())?,
        };
        // A call without parameters needs an extension too.
        if input.is_empty() {
            input.push('\n');
        }
        open.input = InputStatus::Final;
        self.extend_call_messages(open, &input)
    }
}
