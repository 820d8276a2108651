//! What cdg must know about a coding agent.

use std::path::Path;
use std::time::SystemTime;

use serde_json::Value;

use super::neutral::NeutralEvent;
use super::records::Record;

/// Returns `None` for an event that is not recorded.
pub type PayloadConverter = fn(Value) -> serde_json::Result<Option<NeutralEvent>>;

pub trait AgentAdapter: Sync {
    /// Returns the argument of `cdg hook`, which is also the author of the agent's work.
    fn get_name(&self) -> &'static str;

    /// Returns `None` if cdg does not install the agent's hooks.
    fn get_installation(&self) -> Option<&'static Installation>;

    fn get_behavior(&self) -> &'static Behavior;

    /// Returns `None` if the agent sends payloads in the format of Claude Code.
    fn get_payload_converter(&self) -> Option<PayloadConverter> {
        None
    }

    /// Converts a hook's output from the format of Claude Code.
    fn convert_output(&self, output: Value) -> Value {
        output
    }

    /// Returns whether the agent's hook payloads can have a top-level field with this name, beyond the common ones.
    fn has_payload_field(&self, _name: &str) -> bool {
        false
    }

    /// Returns whether one of the agent's tools can have this name.
    fn has_tool_name(&self, _name: &str) -> bool {
        true
    }

    /// Parses a line of a transcript, given its field `type`. Returns `None` if it is malformed.
    fn parse_record(&self, _kind: &str, _line: &[u8]) -> Option<Record> {
        Some(Record::Skipped)
    }

    /// Returns the ID of the latest main conversation after `start_time` in the checkout at `root`.
    /// `is_in_checkout` says whether a directory belongs to that checkout.
    fn find_last_session(
        &self,
        _transcript_directory: &Path,
        _root: &Path,
        _start_time: SystemTime,
        _is_in_checkout: &dyn Fn(&Path) -> bool,
    ) -> Option<String> {
        None
    }
}

/// Where an agent keeps its files, and which hooks it needs.
pub struct Installation {
    /// Relative to the project's root.
    pub project_settings_path: &'static str,
    /// The environment variable that replaces `user_directory_name`, and the path that follows its value.
    pub user_directory_variable: (&'static str, &'static str),
    /// In the home directory.
    pub user_directory_name: &'static str,
    pub user_settings_name: &'static str,
    pub transcript_directory_name: &'static str,
    /// Where the agent creates git worktrees, relative to the project's root.
    pub worktree_directory: Option<&'static str>,
    pub hook_format: HookFormat,
    /// Whether a hook that fails, as when its program is missing, denies the prompt or the call.
    pub denies_on_failure: bool,
    /// Whether its hooks are installed by default only if its user directory exists.
    pub is_optional: bool,
    /// The events that an earlier release of cdg installed, and that must be removed.
    pub unsupported_events: &'static [&'static str],
    /// What the user must do after the hooks are installed.
    pub activation_advice: Option<&'static str>,
    /// What the user should check if the hooks do not run.
    pub missing_hook_advice: &'static str,
}

#[derive(Clone, Copy)]
pub enum HookFormat {
    /// Handlers in a JSON file with the user's other settings. Each event has the value of its `timeout`.
    Settings(&'static [(&'static str, u32)]),
    /// A file that belongs to cdg. The function returns its text for a shell command, with which a
    /// JSON string in that text must start.
    OwnFile(fn(&str) -> String),
}

/// How a hook learns the directory in which its conversation started.
#[derive(Clone, Copy, PartialEq)]
pub enum ProjectSource {
    Variable(&'static str),
    /// The hook runs there, while the payload of a call names the directory of that call.
    CurrentDirectory,
}

/// How an agent's sessions work, where that changes the links between its messages.
pub struct Behavior {
    pub project_source: ProjectSource,
    /// The reasons of `SessionEnd` after which another session continues the tasks and subagents.
    pub continued_end_reasons: &'static [&'static str],
    /// A prompt that is submitted during a turn raises its hook at once, and the model may never receive it.
    pub queues_prompts: bool,
    /// It runs subagents for itself, which raise only the stop event.
    pub has_internal_subagents: bool,
    /// A subagent has its own turn IDs, and can start after its call has ended. Only the transcript says
    /// which call has started or resumed it.
    pub has_independent_subagents: bool,
    /// The writing calls of one conversation run one at a time.
    pub serializes_writing_calls: bool,
    /// A command can outlast its turn without a closing hook. The transcript reports its end.
    pub detaches_commands: bool,
}

impl Behavior {
    /// That of an agent whose hooks are converted to neutral events.
    pub const NEUTRAL: Self = Self {
        project_source: ProjectSource::CurrentDirectory,
        continued_end_reasons: &[],
        queues_prompts: false,
        has_internal_subagents: false,
        has_independent_subagents: false,
        serializes_writing_calls: false,
        detaches_commands: false,
    };

    /// Returns whether the ID of a task or a subagent stays valid in a later session.
    pub fn continues_tasks(&self) -> bool {
        !self.continued_end_reasons.is_empty()
    }
}
