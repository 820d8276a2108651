//! What cdg must know about a coding agent.

use std::path::Path;
use std::time::SystemTime;

use super::records::Record;

pub trait AgentAdapter: Sync {
    /// Returns the argument of `cdg hook`, which is also the author of the agent's work.
    fn get_name(&self) -> &'static str;

    /// Returns `None` if cdg does not install the agent's hooks.
    fn get_installation(&self) -> Option<&'static Installation>;

    fn get_behavior(&self) -> &'static Behavior;

    /// Returns whether the agent's hook payloads can have a top-level field `name`, beyond the common ones.
    fn has_payload_field(&self, name: &str) -> bool;

    /// Returns whether one of the agent's tools can have `name`.
    fn has_tool_name(&self, name: &str) -> bool;

    /// Parses a `line` of a transcript, whose field `type` is `kind`. Returns `None` if it is malformed.
    fn parse_record(&self, kind: &str, line: &[u8]) -> Option<Record>;

    /// Returns the ID of the latest main conversation after `start_time` in the checkout at `root`.
    /// `is_in_checkout` says whether a directory belongs to that checkout.
    fn find_last_session(
        &self,
        transcript_directory: &Path,
        root: &Path,
        start_time: SystemTime,
        is_in_checkout: &dyn Fn(&Path) -> bool,
    ) -> Option<String>;
}

/// Where an agent keeps its files, and which hooks it needs.
pub struct Installation {
    /// Relative to the project's root.
    pub project_settings_path: &'static str,
    /// The environment variable that replaces `user_directory_name`.
    pub user_directory_variable: &'static str,
    /// In the home directory.
    pub user_directory_name: &'static str,
    pub user_settings_name: &'static str,
    pub transcript_directory_name: &'static str,
    /// Where the agent creates git worktrees, relative to the project's root.
    pub worktree_directory: Option<&'static str>,
    /// The hook event that it needs beyond the common ones.
    pub extra_event: &'static str,
    /// The events that an earlier release of cdg installed, and that must be removed.
    pub unsupported_events: &'static [&'static str],
    /// What the user must do after the hooks are installed.
    pub activation_advice: Option<&'static str>,
    /// What the user should check if the hooks do not run.
    pub missing_hook_advice: &'static str,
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
    /// Returns whether the ID of a task or a subagent stays valid in a later session.
    pub fn continues_tasks(&self) -> bool {
        !self.continued_end_reasons.is_empty()
    }
}
