//! Lists the tool calls that may have made the changes of one spool entry.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::UNKNOWN_AUTHOR;

use super::Recorder;
pub(super) use crate::attribution::Attribution;
use crate::attribution::{Candidate, Completion, Execution, count_edit_texts};
use crate::capture::spool::{CallInput, Observation, SpoolEntry};
use crate::cause::Cause;
use crate::command_locks::CommandLock;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::hooks::event::{DeferredChanges, EventKind, ToolEffect};
use crate::sessions::{CallPhase, InputStatus, OpenCall};

/// Changes with no known cause share one `system` message for each interval of this length.
const SYSTEM_MESSAGE_INTERVAL_MS: u64 = 15 * 60 * 1000;

/// Returns the execution and the paths of `open`, by looking ahead in the spool. Its age is no evidence:
/// a permission dialog or a suspended machine can delay a call for hours.
fn follow_call<'a>(open: &'a OpenCall, later: &'a [SpoolEntry]) -> (Execution, &'a [String]) {
    let execution = match open.phase {
        CallPhase::Running | CallPhase::Detached => {
            match open.find_end(later).map(|event| &event.kind) {
                Some(EventKind::ToolEnd(call)) => return (Execution::Confirmed, &call.paths),
                None if open.call.is_enclosing => Execution::Confirmed,
                None if open.phase == CallPhase::Running && !open.is_superseded => Execution::Open,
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

/// Splits the paths of `changes` that are in the sorted `changed_paths` of `entry` into those whose file is
/// still the same, and those that have changed again.
fn partition_deferred_paths(
    changes: &DeferredChanges,
    entry: &SpoolEntry,
    changed_paths: &[String],
) -> (BTreeSet<String>, BTreeSet<String>) {
    let Observation::Changes {
        modification_times_ms,
        ..
    } = &entry.observation
    else {
        return Default::default();
    };
    (changes.keys())
        .filter(|path| changed_paths.binary_search(path).is_ok())
        .cloned()
        .partition(|path| changes[path] == modification_times_ms.get(path).copied())
}

impl Recorder<'_> {
    /// Returns an attribution without candidates.
    pub(super) fn create_attribution(&self, time_ms: u64) -> Attribution {
        let (user, directory) = (self.author, self.get_source_name());
        let create_cause = |author: &str, reason: &str| {
            let text = format!("Changed on disk in the working directory of {user}, {reason}.");
            let interval = time_ms / SYSTEM_MESSAGE_INTERVAL_MS;
            let external_id = format!("disk:{directory}:{interval}:{}", compute_digest(&text));
            Cause::create_unknown(author, &text, &external_id)
        };
        Attribution {
            candidates: Vec::new(),
            write_time_ms: None,
            marked_files: Default::default(),
            unexplained: create_cause(user, "by no recorded tool call"),
            ambiguous: create_cause(UNKNOWN_AUTHOR, "possibly by a tool call"),
        }
    }

    /// `precedes_hook` says that the hook after `entry` found its changes.
    pub(super) fn prepare_attribution(
        &mut self,
        entry: &SpoolEntry,
        precedes_hook: bool,
        later: &[SpoolEntry],
    ) -> Result<Attribution> {
        if let (true, Some(next)) = (precedes_hook, later.first())
            && let Some(event) = next.get_event()
            && let EventKind::ToolEnd(call) = &event.kind
        {
            self.record_unopened_call(next, event, call)?;
        }
        let foreign_messages = self.localize_calls(entry)?;
        let mut candidates = self.list_candidates(entry, later)?;
        candidates.retain(|candidate| !foreign_messages.contains(&candidate.message));
        Ok(Attribution {
            candidates,
            marked_files: self.capture.load_marked_files()?,
            ..self.create_attribution(entry.time_ms)
        })
    }

    /// Returns whether an edit call that names one of `paths` has no closing hook yet.
    pub(super) fn has_open_edit(
        &self,
        paths: &[String],
        entry: &SpoolEntry,
        later: &[SpoolEntry],
    ) -> bool {
        self.state.sessions.open_calls.iter().any(|open| {
            open.call.effect == ToolEffect::WritesNamedPaths
                && open.call.paths.iter().any(|path| paths.contains(path))
                && !open.is_expired(entry.time_ms)
                && follow_call(open, later).0 == Execution::Open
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
        if open.call.is_enclosing
            && open.find_end(later).is_none()
            && matches!(open.phase, CallPhase::Running)
        {
            return Ok(
                match CommandLock::is_held(self.capture.get_layout(), &open.call.id)? {
                    true => Completion::Completed,
                    false => Completion::Abandoned,
                },
            );
        }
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

    fn list_candidates(&self, entry: &SpoolEntry, later: &[SpoolEntry]) -> Result<Vec<Candidate>> {
        let changed_paths = self
            .capture
            .get_database()
            .list_changed_paths(entry.sequence)?;
        let (mut candidates, mut outer_messages) = (Vec::new(), Vec::new());
        for open in &self.state.sessions.open_calls {
            if open.call.effect == ToolEffect::SpawnsSubagent || open.is_expired(entry.time_ms) {
                continue;
            }
            if is_replaced_proxy(open, later) {
                continue;
            }
            let partition_paths =
                |changes| partition_deferred_paths(changes, entry, &changed_paths);
            let earlier_paths = partition_paths(&open.earlier_changes).0;
            let (deferred_paths, has_later_change) =
                match open.deferred_changes.as_ref().map(partition_paths) {
                    Some((same, rewritten)) => (Some(&same | &rewritten), !rewritten.is_empty()),
                    None => (None, matches!(open.phase, CallPhase::Unscanned { .. })),
                };
            if deferred_paths.as_ref().is_some_and(BTreeSet::is_empty) {
                continue;
            }
            let (mut execution, paths) = follow_call(open, later);
            let completion = self.get_completion(open, entry.time_ms, later)?;
            if completion == Completion::Abandoned {
                execution = Execution::Doubtful;
            }
            if completion == Completion::Completed {
                let calls = self.state.sessions.open_calls.iter();
                let outer_calls =
                    calls.filter(|other| open.call.outer_commands.contains(&other.call.id));
                outer_messages.extend(outer_calls.map(|other| other.message));
            }
            let is_shell = open.call.effect == ToolEffect::WritesAnyPath;
            let has_earlier_change = open.is_start_unscanned
                || open.unsettled_paths.iter().any(|path| {
                    changed_paths.binary_search(path).is_ok() && !earlier_paths.contains(path)
                });
            let input = self.capture.get_database().read_call_input(open.nonce)?;
            if is_shell && (has_earlier_change || open.call.is_read_only || has_later_change) {
                execution = Execution::Doubtful;
            }

            candidates.push(Candidate {
                message: open.message,
                author: self
                    .state
                    .sessions
                    .get_author(&open.conversation)
                    .to_owned(),
                execution,
                completion,
                is_shell,
                is_enclosing: open.call.is_enclosing,
                has_later_write: self.has_later_write(open, &input, entry, later)?,
                paths: paths.to_vec(),
                proxy_paths: open.call.proxy_paths.clone(),
                earlier_paths,
                deferred_paths,
                input,
            });
        }
        candidates.retain(|candidate| !outer_messages.contains(&candidate.message));
        Ok(candidates)
    }
}
