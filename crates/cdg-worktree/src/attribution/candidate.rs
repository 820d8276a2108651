//! A tool call that may have made a change.

use std::collections::BTreeSet;

use cdg_delta::Certainty;
use cdg_graph::DeltaId;

use crate::capture::spool::CallInput;
use crate::cause::Cause;
use crate::disk::is_within_path;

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
    pub author: String,
    pub execution: Execution,
    pub completion: Completion,
    pub is_shell: bool,
    /// See [`crate::hooks::event::ToolCall::is_enclosing`].
    pub is_enclosing: bool,
    /// Whether a later scan during the call shows one of its edits being applied.
    pub has_later_write: bool,
    pub paths: Vec<String>,
    /// For a call of another working directory, the files and directories that it names in this one.
    pub proxy_paths: Option<Vec<String>>,
    /// The paths whose changes were deferred, and precede the call.
    pub earlier_paths: BTreeSet<String>,
    /// For a call that had ended before the previous scan, the paths whose changes were deferred then.
    pub deferred_paths: Option<BTreeSet<String>>,
    pub input: CallInput,
}

impl Candidate {
    /// Returns whether the file at `path` may have changed while the call was running.
    pub fn overlaps_change(&self, path: &str) -> bool {
        !self.earlier_paths.contains(path)
            && (self.deferred_paths.as_ref()).is_none_or(|paths| paths.contains(path))
    }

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
        Cause::new(self.message, certainty, &self.author)
            .with_candidates(is_pending.then_some(self.message).into_iter())
    }
}
