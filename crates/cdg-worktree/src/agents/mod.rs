//! The coding agents whose hooks cdg understands. Everything that differs between them is in their
//! [`AgentAdapter`], so a new agent is one file here and one variant of [`Agent`].

mod adapter;
mod claude;
mod codex;
mod copilot;
mod gemini;
mod generic;
pub(crate) mod neutral;
pub(crate) mod notification;
mod opencode;
pub(crate) mod records;
mod transcript_files;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
pub use adapter::{AgentAdapter, Behavior, HookFormat, Installation, ProjectSource};
pub(crate) use copilot::COPILOT_VARIABLE;

/// The author of the work of another program that runs the hooks of an [`Agent`].
pub const UNKNOWN_AGENT_NAME: &str = "unknown-agent";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Agent {
    Claude,
    Codex,
    Copilot,
    Gemini,
    OpenCode,
    Generic,
}

impl Agent {
    /// The agents whose hooks cdg installs.
    pub const ALL: [Self; 5] = [
        Self::Claude,
        Self::Codex,
        Self::Copilot,
        Self::Gemini,
        Self::OpenCode,
    ];

    /// Lists the agents whose hooks are installed by default for this user.
    pub fn list_defaults() -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(|agent| {
            !agent.get_installation().is_optional
                || agent.get_user_directory().is_ok_and(|path| path.exists())
        })
    }

    pub fn get_adapter(self) -> &'static dyn AgentAdapter {
        match self {
            Self::Claude => &claude::Claude,
            Self::Codex => &codex::Codex,
            Self::Copilot => &copilot::Copilot,
            Self::Gemini => &gemini::Gemini,
            Self::OpenCode => &opencode::OpenCode,
            Self::Generic => &generic::Generic,
        }
    }

    pub fn get_name(self) -> &'static str {
        self.get_adapter().get_name()
    }

    /// Panics unless the agent is in [`Self::ALL`].
    pub fn get_installation(self) -> &'static Installation {
        self.get_adapter()
            .get_installation()
            .expect("cdg installs the agent's hooks")
    }

    pub fn get_behavior(self) -> &'static Behavior {
        self.get_adapter().get_behavior()
    }

    pub(crate) fn parse_record(self, line: &[u8]) -> records::Record {
        records::parse_record(line, |kind, line| {
            self.get_adapter().parse_record(kind, line)
        })
    }

    /// Returns the directory of the agent's user settings and transcripts.
    pub fn get_user_directory(self) -> Result<PathBuf> {
        let installation = self.get_installation();
        let (variable, suffix) = installation.user_directory_variable;
        (std::env::var_os(variable).filter(|path| !path.is_empty()))
            .map(|path| PathBuf::from(path).join(suffix))
            .or_else(|| Some(std::env::home_dir()?.join(installation.user_directory_name)))
            .ok_or(Error::NoHomeDirectory)
    }

    pub fn get_transcript_directory(self) -> Result<PathBuf> {
        let name = self.get_installation().transcript_directory_name;
        Ok(self.get_user_directory()?.join(name))
    }
}
