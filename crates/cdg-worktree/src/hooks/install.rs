//! Adds cdg's hooks to an agent's project or user settings, and keeps everything else in the file.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use super::Agent;
use crate::error::{Error, IoContext, Result};
use crate::git::Repository;
use crate::json::{decode_json, write_json_file};

const COMMON_EVENTS: [&str; 8] = [
    "UserPromptSubmit",
    "PreToolUse",
    "PostToolUse",
    "SubagentStart",
    "SubagentStop",
    "Stop",
    "Interrupt",
    "SessionEnd",
];
const CLAUDE_EVENTS: [&str; 2] = ["PostToolUseFailure", "StopFailure"];

/// Marks the hooks in a user's settings, which run in every repository.
pub const USER_HOOK_OPTION: &str = "--if-enabled";

/// Makes `agent` run `program hook AGENT` in the project at `root`. Returns the settings file.
pub fn install_hooks(root: &Path, agent: Agent, program: &Path) -> Result<PathBuf> {
    let path = update_settings(
        root.join(get_settings_path(agent)),
        agent,
        Some(&format_command(agent, program)),
    )?;
    if let Some(repository) = Repository::open(root) {
        add_exclude_rule(&repository, &format!("/{}", get_settings_path(agent)))?;
    }
    Ok(path)
}

/// Removes what [`install_hooks`] added. Returns the settings file.
pub fn uninstall_hooks(root: &Path, agent: Agent) -> Result<PathBuf> {
    update_settings(root.join(get_settings_path(agent)), agent, None)
}

/// Makes `agent` run `program` in every repository or, with `None`, removes those hooks.
pub fn install_user_hooks(agent: Agent, program: Option<&Path>) -> Result<()> {
    let command =
        program.map(|program| format!("{} {USER_HOOK_OPTION}", format_command(agent, program)));
    update_settings(get_user_settings_path(agent)?, agent, command.as_deref()).map(drop)
}

pub fn read_user_settings(agent: Agent) -> Result<Value> {
    read_settings(&get_user_settings_path(agent)?)
}

/// Returns the directory of the agent's user settings and transcripts.
pub fn get_user_directory(agent: Agent) -> Result<PathBuf> {
    let (variable, name) = match agent {
        Agent::Claude => ("CLAUDE_CONFIG_DIR", ".claude"),
        Agent::Codex => ("CODEX_HOME", ".codex"),
    };
    let configured = std::env::var_os(variable).filter(|path| !path.is_empty());
    configured
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(name)))
        .ok_or(Error::NoHomeDirectory)
}

fn get_user_settings_path(agent: Agent) -> Result<PathBuf> {
    Ok(get_user_directory(agent)?.join(match agent {
        Agent::Claude => "settings.json",
        Agent::Codex => "hooks.json",
    }))
}

fn format_command(agent: Agent, program: &Path) -> String {
    let escaped = program.to_string_lossy().replace('\'', r"'\''");
    format!("'{escaped}' hook {}", agent.get_name())
}

fn get_settings_path(agent: Agent) -> &'static str {
    match agent {
        Agent::Claude => ".claude/settings.local.json",
        Agent::Codex => ".codex/hooks.json",
    }
}

fn read_settings(path: &Path) -> Result<Value> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        result => result.add_context("read", path)?,
    };
    match text.trim_start_matches('\u{feff}').trim() {
        "" => Ok(json!({})),
        text => decode_json(text.as_bytes(), path.display()),
    }
}

fn update_settings(path: PathBuf, agent: Agent, command: Option<&str>) -> Result<PathBuf> {
    let original = read_settings(&path)?;
    let mut settings = original.clone();
    if replace_handlers(&mut settings, agent, command).is_none() {
        let reason = "\"hooks\" must be an object that maps each event to an array";
        return Err(Error::InvalidSettings { path, reason });
    }
    if settings != original {
        // A settings file can be a symlink into a dotfiles repository.
        write_json_file(&crate::layout::resolve_path(&path)?, &settings)?;
    }
    Ok(path)
}

/// Returns `None` if `settings` does not have the documented structure.
fn replace_handlers(settings: &mut Value, agent: Agent, command: Option<&str>) -> Option<()> {
    let settings = settings.as_object_mut()?;
    let hooks = settings
        .entry("hooks")
        .or_insert(json!({}))
        .as_object_mut()?;
    let suffix = format!(" hook {}", agent.get_name());
    let is_own_handler = |handler: &Value| {
        let line = handler["command"].as_str().unwrap_or_default();
        let program = line
            .trim_end_matches(USER_HOOK_OPTION)
            .trim_end()
            .strip_suffix(&suffix)
            .map(|program| program.trim_matches('\''));
        Some(line) == command || program.is_some_and(|program| Path::new(program).ends_with("cdg"))
    };
    for groups in hooks.values_mut() {
        groups.as_array_mut()?.retain_mut(|group| {
            let handlers = group.get_mut("hooks").and_then(Value::as_array_mut);
            handlers.is_none_or(|handlers| {
                handlers.retain(|handler| !is_own_handler(handler));
                !handlers.is_empty()
            })
        });
    }
    if let Some(command) = command {
        let extra_events = CLAUDE_EVENTS.iter().filter(|_| agent == Agent::Claude);
        for event in COMMON_EVENTS.iter().chain(extra_events) {
            // Codex allows these two events at most 3 s.
            let timeout = if matches!(*event, "Interrupt" | "SessionEnd") {
                3
            } else {
                30
            };
            let handler = json!({ "type": "command", "command": command, "timeout": timeout });
            let groups = hooks.entry(*event).or_insert(json!([])).as_array_mut()?;
            groups.push(json!({ "hooks": [handler] }));
        }
    }
    hooks.retain(|_, groups| *groups != json!([]));
    if hooks.is_empty() {
        settings.remove("hooks");
    }
    Some(())
}

/// Keeps a machine-specific file out of `git status`.
fn add_exclude_rule(repository: &Repository, rule: &str) -> Result<()> {
    let path = repository.get_exclude_path();
    if fs::read_to_string(&path).is_ok_and(|text| text.lines().any(|line| line == rule)) {
        return Ok(());
    }
    let append = || {
        fs::create_dir_all(path.parent().expect("the path ends in info/exclude"))?;
        writeln!(
            fs::File::options().create(true).append(true).open(&path)?,
            "\n{rule}"
        )?;
        // The file and its directory may both be new.
        (path.ancestors().take(3)).try_for_each(|path| fs::File::open(path)?.sync_all())
    };
    append().add_context("write", &path)
}
