//! Lists the tool calls that may have made the changes of one spool entry.

use std::collections::BTreeMap;

use cdg_delta::Certainty;
use cdg_graph::DeltaId;

use super::statement::count_edit_texts;
use crate::capture::spool::{CallInput, SpoolEntry};
use crate::disk::is_within_path;
use crate::error::Result;
use crate::hooks::event::{EventKind, ToolEffect};
use crate::record::sessions::{CallPhase, InputStatus, OpenCall};
use crate::record::{Cause, Recorder};

/// After this time, a call without a closing hook more probably belongs to a killed agent.
const MAX_RUNNING_TIME_MS: u64 = 15 * 60 * 1000;

/// What the hooks say about whether a call ran when the change was made.
#[derive(Clone, Copy, PartialEq)]
pub enum Execution {
    /// A closing hook shows that it ran.
    Confirmed,
    /// It is running, or waiting for the user's permission.
    Open,
    /// It has no closing hook: it was denied, interrupted or left running. Or it is a
    /// shell call that only reads, or the scan covers time before or after it.
    Doubtful,
    /// An edit call that had ended. The agent's other hooks may have been running.
    Finished,
}

/// Whether a call has run to its end. One that has not may have been denied.
#[derive(Clone, Copy, PartialEq)]
pub enum Completion {
    Completed,
    /// It may still complete. Readers show a link to it as unknown until then.
    Pending,
    /// It is over, and has not completed. It is never more than a candidate.
    Abandoned,
}

pub struct Candidate {
    pub message: DeltaId,
    pub author: &'static str,
    pub execution: Execution,
    pub completion: Completion,
    pub is_shell: bool,
    /// Whether a later scan during the call shows one of its edits being applied.
    pub has_later_write: bool,
    pub paths: Vec<String>,
    /// For a call of another working directory, the files and directories that it names in this one.
    pub proxy_paths: Option<Vec<String>>,
    pub input: CallInput,
}

impl Candidate {
    /// Returns whether the call may write the file at `path` without naming it.
    pub fn may_write(&self, path: &str) -> bool {
        let contains_path = |named: &String| is_within_path(path, named);
        self.is_shell
            && (self.proxy_paths.as_ref()).is_none_or(|paths| paths.iter().any(contains_path))
    }

    /// The closing hook of an edit call that has failed names no path.
    pub fn has_succeeded(&self) -> bool {
        self.execution == Execution::Confirmed && !self.paths.is_empty()
    }

    pub fn create_cause(&self, certainty: Certainty) -> Cause {
        let is_pending = self.completion == Completion::Pending;
        Cause::new(self.message, certainty, self.author)
            .with_candidates(is_pending.then_some(self.message).into_iter())
    }
}

/// Returns the execution and the paths of `open` at `time_ms`, by looking ahead in the spool.
fn follow_call<'a>(
    open: &'a OpenCall,
    time_ms: u64,
    later: &'a [SpoolEntry],
) -> (Execution, &'a [String]) {
    let execution = match open.phase {
        CallPhase::Running | CallPhase::Detached => {
            match open.find_end(later).map(|event| &event.kind) {
                Some(EventKind::ToolEnd(call)) => return (Execution::Confirmed, &call.paths),
                None if open.phase == CallPhase::Running
                    && !open.is_superseded
                    && time_ms < open.start_time_ms + MAX_RUNNING_TIME_MS =>
                {
                    Execution::Open
                }
                _ => Execution::Doubtful,
            }
        }
        CallPhase::Unscanned {
            has_completed: false,
            ..
        } => Execution::Doubtful,
        CallPhase::Background | CallPhase::Unscanned { .. } => Execution::Confirmed,
        CallPhase::Finishing { .. } => Execution::Finished,
    };
    (execution, &open.call.paths)
}

/// Returns whether `open` is a proxy whose call ends in this directory, and so has its own message here.
fn is_replaced_proxy(open: &OpenCall, later: &[SpoolEntry]) -> bool {
    let next = later.first().and_then(SpoolEntry::get_event);
    open.call.proxy_paths.is_some()
        && next.is_some_and(|event| {
            matches!(&event.kind, EventKind::ToolEnd(call) if open.call.outer_call.as_ref() == Some(&call.id))
        })
}

impl Recorder<'_> {
    /// Returns whether an edit call that names one of `paths` has no closing hook yet.
    pub(in crate::record) fn has_open_edit(
        &self,
        paths: &[String],
        entry: &SpoolEntry,
        later: &[SpoolEntry],
    ) -> bool {
        self.state.sessions.open_calls.iter().any(|open| {
            open.call.effect == ToolEffect::WritesNamedPaths
                && open.call.paths.iter().any(|path| paths.contains(path))
                && follow_call(open, entry.time_ms, later).0 == Execution::Open
        })
    }

    /// Returns whether the texts of the edits of `input` change in a file of `entry` before `open` ends.
    fn has_later_write(
        &self,
        open: &OpenCall,
        input: &CallInput,
        entry: &SpoolEntry,
        later: &[SpoolEntry],
    ) -> Result<bool> {
        let Some(end) = open.find_end(later).filter(|_| !input.edits.is_empty()) else {
            return Ok(false);
        };
        let count_texts = |entry: &SpoolEntry| -> Result<BTreeMap<String, Vec<usize>>> {
            let changes = self.capture.get_database().read_changes(entry.sequence)?;
            let counts = changes.into_iter().filter_map(|change| {
                let edits =
                    Vec::from_iter(input.edits.iter().filter(|edit| edit.path == change.path));
                let content = change.content.filter(|_| !edits.is_empty())?;
                Some((change.path, count_edit_texts(&edits, content.as_text()?)))
            });
            Ok(counts.collect())
        };
        let is_before_end = |other: &&SpoolEntry| {
            other
                .get_event()
                .is_none_or(|event| !std::ptr::eq(event, end))
        };
        for other in later.iter().take_while(is_before_end) {
            for (path, counts) in count_texts(other)? {
                if (count_texts(entry)?.get(&path)).is_some_and(|earlier| *earlier != counts) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn get_completion(
        &self,
        open: &OpenCall,
        time_ms: u64,
        later: &[SpoolEntry],
    ) -> Result<Completion> {
        let may_complete = match (open.phase, open.find_end(later).map(|event| &event.kind)) {
            _ if open.has_completed() => return Ok(Completion::Completed),
            (_, Some(EventKind::ToolEnd(_))) => return Ok(Completion::Completed),
            (CallPhase::Unscanned { .. }, _) => false,
            (_, Some(_)) => open.may_complete_without_hook(self.capture)?,
            (_, None) => !open.has_failed(self.capture, time_ms)?,
        };
        // Release 0.3 wrote some inputs at the opening hook, so no extension will follow.
        Ok(match may_complete && open.input == InputStatus::Pending {
            true => Completion::Pending,
            false => Completion::Abandoned,
        })
    }

    pub(super) fn list_candidates(
        &self,
        entry: &SpoolEntry,
        later: &[SpoolEntry],
    ) -> Result<Vec<Candidate>> {
        let changed_paths = self
            .capture
            .get_database()
            .list_changed_paths(entry.sequence)?;
        let mut candidates = Vec::new();
        for open in &self.state.sessions.open_calls {
            if open.call.effect == ToolEffect::SpawnsSubagent || open.is_expired(entry.time_ms) {
                continue;
            }
            if is_replaced_proxy(open, later) {
                continue;
            }
            let (mut execution, paths) = follow_call(open, entry.time_ms, later);
            let completion = self.get_completion(open, entry.time_ms, later)?;
            if completion == Completion::Abandoned {
                execution = Execution::Doubtful;
            }
            let is_shell = open.call.effect == ToolEffect::WritesAnyPath;
            let has_earlier_change = open.is_start_unscanned
                || open
                    .unsettled_paths
                    .iter()
                    .any(|path| changed_paths.binary_search(path).is_ok());
            let input = self.capture.get_database().read_call_input(open.nonce)?;
            if is_shell
                && (has_earlier_change
                    || open.call.is_read_only
                    || matches!(open.phase, CallPhase::Unscanned { .. }))
            {
                execution = Execution::Doubtful;
            }

            candidates.push(Candidate {
                message: open.message,
                author: self.state.sessions.get_author(&open.conversation),
                execution,
                completion,
                is_shell,
                has_later_write: self.has_later_write(open, &input, entry, later)?,
                paths: paths.to_vec(),
                proxy_paths: open.call.proxy_paths.clone(),
                input,
            });
        }
        Ok(candidates)
    }
}
