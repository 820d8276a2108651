//! The neutral hook format, which `docs/guides/agents.md` defines. Any program can send it to `cdg hook generic`,
//! and the adapters of agents with another format convert their payloads to it.

use std::path::PathBuf;

use serde::Deserialize;
use serde_json::{Map, Value, json};

pub const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NeutralKind {
    Prompt,
    ToolStart,
    ToolEnd,
    ToolFailure,
    #[default]
    TurnEnd,
    SessionEnd,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToolKind {
    Edit,
    Write,
    Patch,
    Shell,
    Read,
    Subagent,
    #[default]
    Other,
}

#[derive(Default, Deserialize)]
pub struct NeutralEvent {
    pub version: u32,
    /// The author of the calls, replies and edits.
    pub agent: String,
    pub event: NeutralKind,
    pub session: String,
    pub cwd: Option<PathBuf>,
    pub subagent: Option<String>,
    /// The ID of the call that has started `subagent`.
    pub parent_call: Option<String>,
    pub model: Option<String>,
    /// The prompt, or the final reply.
    pub text: Option<String>,
    pub call: Option<NeutralCall>,
}

#[derive(Default, Deserialize)]
pub struct NeutralCall {
    pub id: Option<String>,
    pub tool: String,
    #[serde(default)]
    pub kind: ToolKind,
    #[serde(default)]
    pub input: Value,
    #[serde(skip)]
    pub target: CallTarget,
    /// The directory of a shell call that selects it by a parameter, relative to the event's `cwd`.
    #[serde(skip)]
    pub directory: Option<PathBuf>,
}

/// The file that an edit call has written, if its agent corrects the `file_path` of the input.
#[derive(Clone, Default)]
pub enum CallTarget {
    #[default]
    Stated,
    Corrected(String),
    Unknown,
}

impl ToolKind {
    /// Returns the tool of Claude Code or Codex whose calls have the same effect and parameters.
    pub fn get_equivalent_tool(self) -> &'static str {
        match self {
            Self::Edit => "Edit",
            Self::Write => "Write",
            Self::Patch => "apply_patch",
            Self::Shell => "Bash",
            Self::Read => "Read",
            Self::Subagent => "Task",
            Self::Other => "",
        }
    }
}

impl NeutralEvent {
    /// Returns the event of `agent` with the fields that all its payloads have.
    pub(super) fn new(agent: &str, event: NeutralKind, session: &Value, cwd: &Value) -> Self {
        Self {
            version: FORMAT_VERSION,
            agent: agent.to_owned(),
            event,
            session: read_text(session).unwrap_or_default(),
            cwd: cwd.as_str().map(PathBuf::from),
            ..Self::default()
        }
    }

    /// Returns what violates the format, if anything does.
    pub fn check_fields(&self) -> Result<(), String> {
        use NeutralKind::{Prompt, ToolEnd, ToolFailure, ToolStart};
        let is_valid_name =
            |name: &str| (1..=64).contains(&name.len()) && !name.contains(char::is_control);
        match self.event {
            _ if self.version != FORMAT_VERSION => Err(format!(
                "`version` is {}, but must be {FORMAT_VERSION}",
                self.version
            )),
            _ if !is_valid_name(&self.agent) || self.agent == crate::git_records::IMPORT_AUTHOR => {
                Err(format!(
                    "`agent` {:?} must have 1 to 64 bytes, without control characters, and differ from \"git\"",
                    self.agent
                ))
            }
            _ if self.session.is_empty() => Err("`session` is empty".into()),
            Prompt if self.text.is_none() => Err("a prompt needs `text`".into()),
            ToolStart | ToolEnd | ToolFailure
                if (self.call.as_ref()).is_none_or(|call| {
                    call.tool.is_empty() || call.tool.contains(char::is_control)
                }) =>
            {
                Err("a tool event needs `call`, with a `tool` without control characters".into())
            }
            _ => Ok(()),
        }
    }
}

impl NeutralCall {
    /// Each of `renames` has the agent's name of a parameter of `input`, and the neutral one.
    pub(super) fn new(tool: &str, kind: ToolKind, input: &Value, renames: &[(&str, &str)]) -> Self {
        let rename_parameter = |(name, value): (&String, &Value)| {
            let rename = renames.iter().find(|(own, _)| own == name);
            (
                rename.map_or(&**name, |(_, neutral)| neutral).to_owned(),
                value.clone(),
            )
        };
        let input = match input {
            Value::Object(input) => Map::from_iter(input.iter().map(rename_parameter)).into(),
            Value::String(patch) if kind == ToolKind::Patch => json!({ "command": patch }),
            other => other.clone(),
        };
        Self {
            id: None,
            tool: tool.to_owned(),
            kind,
            input,
            target: CallTarget::Stated,
            directory: None,
        }
    }

    pub(super) fn with_directory_parameter(mut self, name: &str) -> Self {
        let directory = self.input[name]
            .as_str()
            .filter(|_| self.kind == ToolKind::Shell);
        self.directory = directory.map(PathBuf::from);
        self
    }
}

pub(super) fn read_text(value: &Value) -> Option<String> {
    value.as_str().map(str::to_owned)
}

/// Converts a hook's output from the format of Claude Code to the neutral one.
pub(super) fn convert_output(output: &Value) -> Value {
    json!({
        "context": output["hookSpecificOutput"]["additionalContext"],
        "notice": output["systemMessage"],
    })
}
