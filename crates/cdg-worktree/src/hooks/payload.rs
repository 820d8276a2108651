//! The JSON object that an agent writes to a hook's standard input. Claude Code and Codex use the
//! same field names, except for the turn's ID.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::event::{Agent, Conversation, EventKind, HookEvent, ToolCall, ToolEffect};
use super::tools;
use crate::capture::Capture;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::json::decode_json;
use crate::layout::resolve_path;

/// A longer ID is replaced by its hash, so that an external ID stays within its limit.
const MAX_ID_BYTES: usize = 200;

#[derive(Deserialize)]
pub struct Payload {
    hook_event_name: String,
    session_id: Option<String>,
    pub cwd: Option<PathBuf>,
    transcript_path: Option<PathBuf>,
    prompt_id: Option<String>,
    turn_id: Option<String>,
    agent_id: Option<String>,
    prompt: Option<String>,
    last_assistant_message: Option<String>,
    tool_name: Option<String>,
    tool_use_id: Option<String>,
    #[serde(default)]
    tool_input: Value,
    tool_response: Option<Box<RawValue>>,
}

impl Payload {
    pub fn parse(input: &[u8]) -> Result<Self> {
        let input = input.strip_prefix("\u{feff}".as_bytes()).unwrap_or(input);
        decode_json(input, "the hook payload")
            .or_else(|_| decode_json(&replace_lone_surrogates(input), "the hook payload"))
    }

    /// Returns the event and its message text, or `None` for an event that is not recorded.
    pub fn create_event(
        &self,
        agent: Agent,
        capture: &Capture,
    ) -> Result<Option<(HookEvent, Cow<'_, str>)>> {
        let (kind, text) = match self.hook_event_name.as_str() {
            "UserPromptSubmit" => (EventKind::Prompt, self.prompt.as_deref().map(Cow::from)),
            "PreToolUse" => {
                let (call, text) = self.describe_call(capture)?;
                (EventKind::ToolStart(call), Some(text.into()))
            }
            "PostToolUse" | "PostToolUseFailure" => {
                let (call, text) = self.describe_call(capture)?;
                (EventKind::ToolEnd(call), Some(text.into()))
            }
            "SubagentStart" => (EventKind::SubagentStart, None),
            "Stop" | "SubagentStop" | "StopFailure" | "Interrupt" => (
                EventKind::Stop,
                self.last_assistant_message.as_deref().map(Cow::from),
            ),
            "SessionEnd" => (EventKind::SessionEnd, None),
            _ => return Ok(None),
        };
        let event = HookEvent {
            conversation: Conversation {
                agent,
                session: normalize_id(&self.session_id).unwrap_or_default(),
                subagent: normalize_id(&self.agent_id),
            },
            turn: normalize_id(&self.prompt_id).or_else(|| normalize_id(&self.turn_id)),
            transcript: self
                .transcript_path
                .as_deref()
                .map(|path| self.make_absolute(path)),
            kind,
        };
        Ok(Some((event, text.unwrap_or_default())))
    }

    /// Returns the first file that the call names, or else the agent's current directory.
    pub fn resolve_target_path(&self) -> Result<PathBuf> {
        let name = self.tool_name.as_deref().unwrap_or_default();
        let (_, named_paths) = tools::classify_call(name, &self.tool_input);
        resolve_path(&self.make_absolute(Path::new(named_paths.first().unwrap_or(&"."))))
    }

    fn describe_call(&self, capture: &Capture) -> Result<(ToolCall, String)> {
        let name = self.tool_name.as_deref().unwrap_or("unknown tool");
        let (effect, mut named_paths) = tools::classify_call(name, &self.tool_input);
        let response = self.tool_response.as_deref();
        let response = response.filter(|_| effect != ToolEffect::WritesNamedPaths);
        let response = response.and_then(tools::parse_response).unwrap_or_default();
        let convert_path = |path: &str| {
            // A tool writes through a symlink, so the file that changes is its target.
            let absolute = resolve_path(&self.make_absolute(Path::new(path))).ok()?;
            capture.get_layout().get_thread_path(&absolute).ok()
        };

        // The input of a call that writes an unrecorded file holds that file's content.
        let mut unrecorded_paths = Vec::new();
        let shell_targets = tools::list_shell_targets(&self.tool_input);
        for path in named_paths.iter().chain(&shell_targets) {
            let is_unrecorded = match convert_path(path) {
                Some(thread_path) => {
                    capture.report_nested_checkout(&thread_path)?
                        || capture.is_ignored(&thread_path)?
                }
                None => effect == ToolEffect::WritesNamedPaths,
            };
            unrecorded_paths.extend(is_unrecorded.then_some(*path));
        }
        let text = match unrecorded_paths.first() {
            Some(path) => {
                format!("{name}\nInput omitted: {path} is ignored or outside the thread.")
            }
            None => tools::format_call(name, &self.tool_input),
        };

        if self.hook_event_name == "PostToolUseFailure" {
            named_paths.clear();
        }
        let reported_paths = response
            .bash_edit_diff
            .iter()
            .flat_map(|diff| &diff.changed_files);
        let paths = named_paths
            .into_iter()
            .chain(reported_paths.map(String::as_str));
        let call = ToolCall {
            id: normalize_id(&self.tool_use_id).unwrap_or_else(|| compute_digest(&text)),
            effect,
            paths: paths.filter_map(convert_path).collect(),
            spawned_subagent: normalize_id(&response.agent_id),
        };
        Ok((call, text))
    }

    fn make_absolute(&self, path: &Path) -> PathBuf {
        match (path.strip_prefix("~"), std::env::home_dir()) {
            (Ok(relative), Some(home)) => home.join(relative),
            _ => {
                let path = self.cwd.clone().unwrap_or_default().join(path);
                std::path::absolute(&path).unwrap_or(path)
            }
        }
    }
}

fn normalize_id(id: &Option<String>) -> Option<String> {
    let id = id.as_ref().filter(|id| !id.is_empty())?;
    Some(if id.len() > MAX_ID_BYTES {
        compute_digest(id)
    } else {
        id.clone()
    })
}

/// JavaScript writes half of a surrogate pair when it truncates a string, which is not Unicode.
fn replace_lone_surrogates(input: &[u8]) -> Cow<'_, [u8]> {
    let pattern = r"(?i-u)(\\\\|\\ud[89ab]..\\ud[c-f]..)|\\ud[89a-f]..";
    let regex = regex::bytes::Regex::new(pattern).expect("the pattern is valid");
    regex.replace_all(input, |captures: &regex::bytes::Captures<'_>| {
        captures
            .get(1)
            .map_or(&br"\ufffd"[..], |valid| valid.as_bytes())
            .to_vec()
    })
}
