//! The JSON object that an agent writes to a hook's standard input. The known agents use the
//! same field names, except for the turn's ID.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use cdg_client::find_parent_message;
use cdg_delta::Role;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::call_ids::CallIds;
use super::event::{
    Conversation, EventKind, HookEvent, ScheduledPrompt, ToolCall, ToolEffect,
    UNKNOWN_TARGET_MARKER,
};
use super::foreign_payloads::{Fields, convert_payload, has_own_names, has_own_transcript};
use super::masking::mask_credentials;
use super::shell_commands::{is_read_only, leaves_written_files};
use super::shell_paths::{
    expand_path, find_command_directory, is_special_path, list_directories, list_path_candidates,
};
use super::tools;
use crate::agents::Agent;
use crate::agents::neutral::{CallTarget, NeutralEvent, NeutralKind, ToolKind};
use crate::agents::notification::{compute_schedule_digest, parse_notification};
use crate::digest::compute_digest;
use crate::error::{Error, Result};
use crate::json::{decode_json, replace_lone_surrogates};
use crate::layout::{Layout, resolve_path};

/// A longer ID is replaced by its hash, so that an external ID stays within its limit.
const MAX_ID_BYTES: usize = 200;
const MAX_SHELL_PATH_COUNT: usize = 64;

#[derive(Clone, Default, Deserialize)]
pub struct Payload {
    pub hook_event_name: String,
    pub session_id: Option<String>,
    pub cwd: Option<PathBuf>,
    transcript_path: Option<PathBuf>,
    prompt_id: Option<String>,
    turn_id: Option<String>,
    agent_id: Option<String>,
    prompt: Option<String>,
    last_assistant_message: Option<String>,
    tool_name: Option<String>,
    tool_use_id: Option<String>,
    parent_tool_use_id: Option<String>,
    #[serde(default)]
    background_tasks: Value,
    #[serde(default)]
    session_crons: Value,
    #[serde(default)]
    reason: Value,
    #[serde(default)]
    tool_input: Value,
    tool_response: Option<Box<RawValue>>,
    /// Another program has run the agent's hook.
    #[serde(skip)]
    pub is_foreign: bool,
    #[serde(default)]
    model: Value,
    /// The call's paths are relative to this directory, which is relative to `cwd`.
    #[serde(skip)]
    call_directory: Option<PathBuf>,
    #[serde(skip)]
    neutral: Option<NeutralFields>,
}

/// What only a neutral event has. The payload's `tool_name` is then that of the equivalent tool.
#[derive(Clone)]
struct NeutralFields {
    author: String,
    tool: String,
    parent_call: Option<String>,
    /// The input as the opening hook had it, if the agent has since corrected its path.
    stated_input: Option<Value>,
    is_target_unknown: bool,
}

impl Payload {
    pub fn parse(agent: Agent, input: &[u8]) -> Result<Self> {
        let input = input.strip_prefix("\u{feff}".as_bytes()).unwrap_or(input);
        Self::decode(agent, input).or_else(|_| Self::decode(agent, &replace_lone_surrogates(input)))
    }

    fn decode(agent: Agent, input: &[u8]) -> Result<Self> {
        const NAME: &str = "the hook payload";
        if let Some(convert_payload) = agent.get_adapter().get_payload_converter() {
            let event =
                convert_payload(decode_json(input, NAME)?).map_err(|error| error.to_string());
            let payload =
                event.and_then(|event| event.map_or(Ok(Self::default()), Self::from_neutral_event));
            return payload.map_err(Error::InvalidHookEvent);
        }
        let fields: Fields<'_> = decode_json(input, NAME)?;
        if has_own_transcript(agent, &fields) {
            return decode_json(input, NAME);
        }
        let is_foreign = !has_own_names(agent, &fields);
        let mut payload: Self = match is_foreign {
            true => decode_json(&convert_payload(&fields), NAME)?,
            false => decode_json(input, NAME)?,
        };
        // An edit call whose file is unknown has another program's parameters.
        let name = payload.tool_name.as_deref().unwrap_or_default();
        payload.is_foreign = is_foreign || payload.get_effect() != tools::classify_tool(name);
        Ok(payload)
    }

    fn from_neutral_event(event: NeutralEvent) -> Result<Self, String> {
        event.check_fields()?;
        let name = match event.event {
            NeutralKind::Prompt => "UserPromptSubmit",
            NeutralKind::ToolStart => "PreToolUse",
            NeutralKind::ToolEnd => "PostToolUse",
            NeutralKind::ToolFailure => "PostToolUseFailure",
            NeutralKind::TurnEnd if event.subagent.is_some() => "SubagentStop",
            NeutralKind::TurnEnd => "Stop",
            NeutralKind::SessionEnd => "SessionEnd",
        };
        let mut call = event.call.unwrap_or_default();
        let mut is_target_unknown = matches!(call.target, CallTarget::Unknown);
        // Until its closing hook names the file, the call may write any.
        if is_target_unknown && event.event == NeutralKind::ToolStart {
            (call.kind, is_target_unknown) = (ToolKind::Other, false);
        }
        let mut stated_input = None;
        if let CallTarget::Corrected(path) = &call.target
            && call.input.is_object()
            && call.input["file_path"] != **path
        {
            stated_input = Some(call.input.clone());
            call.input["file_path"] = path.as_str().into();
        }
        Ok(Self {
            hook_event_name: name.to_owned(),
            session_id: Some(event.session),
            cwd: event.cwd,
            agent_id: event.subagent,
            prompt: event.text.clone(),
            last_assistant_message: event.text,
            tool_name: Some(call.kind.get_equivalent_tool().to_owned()),
            tool_use_id: call.id,
            tool_input: call.input,
            call_directory: call.directory,
            model: event.model.into(),
            neutral: Some(NeutralFields {
                author: event.agent,
                tool: call.tool,
                parent_call: event.parent_call,
                stated_input,
                is_target_unknown,
            }),
            ..Self::default()
        })
    }

    /// Returns a neutral payload with the IDs that its agent has omitted, or `None` for another payload.
    pub fn complete_ids(&self, layout: &Layout) -> Result<Option<Self>> {
        let Some(mut neutral) = self.neutral.clone() else {
            return Ok(None);
        };
        let (mut payload, event) = (self.clone(), self.hook_event_name.as_str());
        let ids = CallIds::locate(layout, &format!("{}:{:?}", neutral.author, self.session_id));
        match event {
            "UserPromptSubmit" if self.agent_id.is_some() => {
                let prompt = self.prompt.as_deref().unwrap_or_default();
                neutral.parent_call = neutral.parent_call.or_else(|| ids.find_task_call(prompt));
            }
            "Stop" | "SessionEnd" => ids.clear_session(),
            "PreToolUse" | "PostToolUse" | "PostToolUseFailure" => {
                let is_opening = event == "PreToolUse";
                if self.tool_use_id.is_none() {
                    let description = format!(
                        "{:?} {}",
                        self.agent_id,
                        tools::format_call(
                            &neutral.tool,
                            neutral.stated_input.as_ref().unwrap_or(&self.tool_input)
                        )
                    );
                    payload.tool_use_id = Some(ids.assign_id(&description, is_opening)?);
                    // The call may be that of a subagent which the agent does not name, and which has another model.
                    if self.agent_id.is_none() && ids.has_running_task() {
                        payload.model = Value::Null;
                    }
                }
                if let (ToolEffect::SpawnsSubagent, Some(prompt), Some(id)) = (
                    self.get_effect(),
                    self.tool_input["prompt"].as_str(),
                    &payload.tool_use_id,
                ) {
                    match is_opening {
                        true => ids.start_task(prompt, id)?,
                        false => ids.end_task(prompt),
                    }
                }
            }
            _ => {}
        }
        payload.neutral = Some(neutral);
        Ok(Some(payload))
    }

    /// Returns the event and its message text, or `None` for an event that is not recorded.
    /// `is_unrecorded` says whether the content of the file at an absolute path must stay local.
    pub fn create_event(
        &self,
        agent: Agent,
        root: &Path,
        is_unrecorded: &dyn Fn(&Path) -> bool,
    ) -> Option<(HookEvent, Cow<'_, str>)> {
        let (kind, text) = match self.hook_event_name.as_str() {
            "UserPromptSubmit" => match self.prompt.as_deref().and_then(parse_notification) {
                Some(notification) => (EventKind::Notification(notification), None),
                None => (EventKind::Prompt, self.prompt.as_deref().map(Cow::from)),
            },
            "PreToolUse" => {
                let (call, text) = self.describe_call(root, is_unrecorded);
                (EventKind::ToolStart(call), Some(text.into()))
            }
            "PostToolUse" | "PostToolUseFailure" => {
                let (call, text) = self.describe_call(root, is_unrecorded);
                (EventKind::ToolEnd(call), Some(text.into()))
            }
            "SubagentStart" => (EventKind::SubagentStart, None),
            "Stop" | "SubagentStop" | "StopFailure" | "Interrupt" => (
                EventKind::Stop,
                self.last_assistant_message.as_deref().map(Cow::from),
            ),
            "SessionEnd" => (EventKind::SessionEnd, None),
            _ => return None,
        };
        let event = HookEvent {
            conversation: self.get_conversation(agent),
            turn: self.find_turn(),
            transcript: self
                .transcript_path
                .as_deref()
                .map(|path| self.make_absolute(path)),
            kind,
            parent_message: find_parent_message().ok().flatten(),
            is_unscanned: false,
            agent_root: None,
            is_foreign: self.is_foreign,
            model: self.model.as_str().map(str::to_owned),
            spawning_call: (self.neutral.as_ref())
                .and_then(|neutral| normalize_id(&neutral.parent_call)),
            keeps_tasks: self.hook_event_name == "SessionEnd"
                && (agent.get_behavior().continued_end_reasons.iter())
                    .any(|reason| self.reason == *reason),
            scheduled_prompts: self.session_crons.as_array().map(|items| {
                let prompts = items.iter().filter_map(|item| {
                    Some(ScheduledPrompt {
                        digest: read_schedule_digest(item)?,
                        due_time_ms: item["next_fire_at"].as_u64().unwrap_or_default(),
                    })
                });
                prompts.collect()
            }),
            scan_start_ms: None,
            unsettled_paths: Vec::new(),
            deferred_changes: Default::default(),
            running_tasks: self.background_tasks.as_array().map(|tasks| {
                let ids = tasks.iter().filter_map(|task| task["id"].as_str());
                ids.map(str::to_owned).collect()
            }),
        };
        Some((event, text.unwrap_or_default()))
    }

    pub fn is_prompt_without_turn(&self) -> bool {
        self.hook_event_name == "UserPromptSubmit" && self.find_turn().is_none()
    }

    fn find_turn(&self) -> Option<String> {
        normalize_id(&self.prompt_id).or_else(|| normalize_id(&self.turn_id))
    }

    pub fn get_conversation(&self, agent: Agent) -> Conversation {
        Conversation {
            agent,
            session: normalize_id(&self.session_id).unwrap_or_default(),
            subagent: normalize_id(&self.agent_id),
            author: self.neutral.as_ref().map(|neutral| neutral.author.clone()),
        }
    }

    /// An edit call that names no file in a known way may write any.
    pub fn get_effect(&self) -> ToolEffect {
        let name = self.tool_name.as_deref().unwrap_or_default();
        match tools::classify_tool(name) {
            ToolEffect::WritesNamedPaths
                if tools::list_named_paths(name, &self.tool_input).is_empty() =>
            {
                ToolEffect::WritesAnyPath
            }
            effect => effect,
        }
    }

    /// For a closing hook, returns the external ID of its call's message.
    pub fn format_closed_call_key(&self, agent: Agent) -> Option<String> {
        let id = normalize_id(&self.tool_use_id)?;
        (self.hook_event_name.starts_with("PostToolUse")).then(|| {
            self.get_conversation(agent)
                .format_external_id(Role::Tool, &id)
        })
    }

    pub fn copy_without_reply(&self) -> Self {
        Self {
            last_assistant_message: None,
            ..self.clone()
        }
    }

    /// For the opening hook of a shell call, lists the directories that the command changes to.
    pub fn list_entered_directories(&self) -> Vec<PathBuf> {
        if self.hook_event_name != "PreToolUse" || self.get_effect() != ToolEffect::WritesAnyPath {
            return Vec::new();
        }
        let command = tools::get_command(&self.tool_input);
        let start_index = usize::from(self.call_directory.is_none());
        list_directories(self.make_absolute(Path::new(".")), command).split_off(start_index)
    }

    /// For the opening hook of a shell call, lists the directories that it enters, and the paths that it names
    /// with a directory or in one of those. It lists none if the command cannot write.
    pub fn list_shell_paths(&self) -> Vec<PathBuf> {
        if self.hook_event_name != "PreToolUse"
            || self.get_effect() != ToolEffect::WritesAnyPath
            || self.get_shell_command().is_some_and(is_read_only)
        {
            return Vec::new();
        }
        let (words, directories) = (
            list_path_candidates(tools::get_command(&self.tool_input)),
            self.list_entered_directories(),
        );
        let has_directory = |word: &&PathBuf| word.iter().nth(1).is_some();
        let entered_paths = directories.iter().flat_map(|directory| {
            let paths = words.iter().map(|word| (word, directory.join(word)));
            paths
                .filter(|(word, path)| {
                    has_directory(word) || word.extension().is_some() || path.is_file()
                })
                .map(|(_, path)| path)
        });
        let named_paths = (words.iter().filter(has_directory)).map(|word| self.make_absolute(word));
        (directories.iter().cloned())
            .chain(named_paths)
            .chain(entered_paths)
            .take(MAX_SHELL_PATH_COUNT)
            .filter_map(|path| resolve_path(&path).ok())
            .filter(|path| path.parent().is_some_and(Path::is_dir))
            .collect()
    }

    fn get_shell_command(&self) -> Option<&str> {
        (self.tool_input["command"].as_str()).filter(|_| self.tool_name.as_deref() == Some("Bash"))
    }

    pub fn names_file_in(&self, root: &Path) -> bool {
        let paths = tools::list_named_paths(
            self.tool_name.as_deref().unwrap_or_default(),
            &self.tool_input,
        );
        (paths.iter()).any(|path| {
            resolve_path(&self.make_absolute(Path::new(path)))
                .is_ok_and(|path| path.starts_with(root))
        })
    }

    /// Returns the first file that the call names, or else the agent's current directory.
    pub fn resolve_target_path(&self) -> Result<PathBuf> {
        let name = self.tool_name.as_deref().unwrap_or_default();
        let named_paths = tools::list_named_paths(name, &self.tool_input);
        resolve_path(&match named_paths.first() {
            Some(path) => self.make_absolute(Path::new(path)),
            None => self.join_current_directory(Path::new(".")),
        })
    }

    fn describe_call(
        &self,
        root: &Path,
        is_unrecorded: &dyn Fn(&Path) -> bool,
    ) -> (ToolCall, String) {
        let (name, input) = (
            self.tool_name.as_deref().unwrap_or("unknown tool"),
            &self.tool_input,
        );
        let effect = self.get_effect();
        let named_paths = tools::list_named_paths(name, input);
        let response = self.tool_response.as_deref();
        let response = response.filter(|_| effect != ToolEffect::WritesNamedPaths);
        let response = response.and_then(tools::parse_response).unwrap_or_default();
        // A tool writes through a symlink, so the file that changes is its target.
        let resolve_target = |path: &Path| resolve_path(&self.make_absolute(path)).ok();
        let convert_path = |path: &str| {
            let absolute = resolve_target(Path::new(path))?;
            Some(
                absolute
                    .strip_prefix(root)
                    .ok()?
                    .to_string_lossy()
                    .into_owned(),
            )
        };
        let is_private = |path: &Path| {
            !is_special_path(path)
                && resolve_target(path).is_none_or(|path| !path.is_dir() && is_unrecorded(&path))
        };

        let mut targets = tools::list_shell_targets(input);
        if effect == ToolEffect::WritesAnyPath {
            targets.extend(tools::list_path_parameters("", input));
        }
        let base = find_command_directory(
            self.make_absolute(Path::new(".")),
            tools::get_command(input),
        )
        .unwrap_or_default();
        // After a `cd`, a target that starts with `..` need not be outside the root.
        let expand_target = |target: &str| match expand_path(target) {
            path if path.starts_with("..") => base.join(path),
            path => path,
        };
        let unrecorded_path = (named_paths.iter().find(|path| is_private(Path::new(path))))
            .or_else(|| targets.iter().find(|path| is_private(&expand_target(path))))
            .or((self.neutral.as_ref())
                .is_some_and(|neutral| neutral.is_target_unknown)
                .then_some(&UNKNOWN_TARGET_MARKER));
        let shown_name = self.neutral.as_ref().map_or(name, |neutral| &neutral.tool);
        let text = match unrecorded_path {
            Some(_) => shown_name.to_owned(),
            None => tools::format_call(shown_name, input),
        };
        let addressee = input["to"].as_str().map(str::to_owned);
        let subagent = match name {
            "Skill" => response.agent_id,
            "Workflow" => response.run_id,
            _ => (response.agent_id.or(addressee)).filter(|_| effect == ToolEffect::SpawnsSubagent),
        };
        let is_background = input["run_in_background"] == true;
        let task = response
            .background_task_id
            .or(is_background.then(String::new));
        let command = self.get_shell_command();
        let mut call = ToolCall {
            is_read_only: command.is_some_and(is_read_only),
            leaves_written_files: command.is_some_and(leaves_written_files),
            command_line_count: command.map(tools::count_formatted_lines),
            id: normalize_id(&self.tool_use_id).unwrap_or_else(|| compute_digest(&text)),
            outer_call: normalize_id(&self.parent_tool_use_id).filter(|_| name == "apply_patch"),
            effect,
            spawned_subagent: normalize_id(&subagent),
            scheduled_prompt: matches!(name, "CronCreate" | "ScheduleWakeup")
                .then(|| read_schedule_digest(input))
                .flatten(),
            unrecorded_path: unrecorded_path.map(|path| (*path).to_owned()),
            directory: convert_path(".")
                .or_else(|| {
                    Some(
                        resolve_target(Path::new("."))?
                            .to_string_lossy()
                            .into_owned(),
                    )
                })
                .unwrap_or_default(),
            ..ToolCall::default()
        };
        if self.hook_event_name != "PostToolUseFailure" {
            let reported_paths = response
                .bash_edit_diff
                .iter()
                .flat_map(|diff| &diff.changed_files);
            let paths = named_paths
                .iter()
                .copied()
                .chain(reported_paths.map(String::as_str));
            call.paths = paths.filter_map(convert_path).collect();
            call.background_task = task.filter(|_| effect == ToolEffect::WritesAnyPath);
            call.edits = tools::list_stated_edits(name, input);
            call.edits.retain_mut(|edit| {
                if let Some(section) = &mut edit.patch {
                    section.old_path = section.old_path.as_deref().and_then(convert_path);
                }
                let path = convert_path(&edit.path);
                let path = path
                    .filter(|path| unrecorded_path.is_none() || !is_unrecorded(&root.join(path)));
                path.map(|path| edit.path = path).is_some()
            });
        }
        (call, text)
    }

    fn make_absolute(&self, path: &Path) -> PathBuf {
        match (path.strip_prefix("~"), std::env::home_dir()) {
            (Ok(relative), Some(home)) => home.join(relative),
            _ => self.join_current_directory(
                &self.call_directory.clone().unwrap_or_default().join(path),
            ),
        }
    }

    fn join_current_directory(&self, path: &Path) -> PathBuf {
        let path = self.cwd.clone().unwrap_or_default().join(path);
        std::path::absolute(&path).unwrap_or(path)
    }
}

fn read_schedule_digest(object: &Value) -> Option<String> {
    let prompt = object["prompt"].as_str()?;
    Some(compute_schedule_digest(&mask_credentials(prompt)))
}

fn normalize_id(id: &Option<String>) -> Option<String> {
    let id = id.as_ref().filter(|id| !id.is_empty())?;
    Some(if id.len() > MAX_ID_BYTES {
        compute_digest(id)
    } else {
        id.clone()
    })
}
