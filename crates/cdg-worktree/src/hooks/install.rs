//! Adds cdg's hooks to an agent's project or user settings, and keeps everything else in the file.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::agents::{Agent, HookFormat};
use crate::capture::Capture;
use crate::capture::index_editor::IndexEditor;
use crate::error::{Error, IoContext, Result};
use crate::git::Repository;
use crate::json::{decode_json, write_json_file};
use crate::layout::{Layout, resolve_path};
use crate::state_files::replace_file;

/// Marks the hooks in a user's settings, which run in every repository.
pub const USER_HOOK_OPTION: &str = "--if-enabled";
const FAILURE_GUARD: &str = " || true";

/// Makes `agent` run `program hook AGENT` in the project at `root`. Returns the settings file.
pub fn install_hooks(root: &Path, agent: Agent, program: &Path) -> Result<PathBuf> {
    let path = update_settings(
        root.join(get_settings_path(agent)),
        agent,
        Some(&format_command(agent, program, false)),
        false,
    )?;
    if let Some(repository) = Repository::open(root) {
        add_exclude_rule(&repository, &format!("/{}", get_settings_path(agent)))?;
    }
    Ok(path)
}

/// Removes what [`install_hooks`] added. Returns the settings file.
pub fn uninstall_hooks(root: &Path, agent: Agent) -> Result<PathBuf> {
    update_settings(root.join(get_settings_path(agent)), agent, None, false)
}

/// Makes `agent` run `program` in every repository or, with `None`, removes those hooks.
pub fn install_user_hooks(agent: Agent, program: Option<&Path>) -> Result<()> {
    let command = program.map(|program| format_command(agent, program, true));
    update_settings(
        get_user_settings_path(agent)?,
        agent,
        command.as_deref(),
        true,
    )
    .map(drop)
}

/// Lists the agent's settings files for the project at `root`, and for the user.
pub fn list_settings_paths(root: &Path, agent: Agent) -> impl Iterator<Item = PathBuf> {
    let project_path = root.join(get_settings_path(agent));
    [project_path]
        .into_iter()
        .chain(get_user_settings_path(agent))
}

/// Removes cdg's handlers of the events that `agent` does not support from its settings for `root`.
pub fn repair_settings(root: &Path, agent: Agent) -> Result<()> {
    let unsupported_events = agent.get_installation().unsupported_events;
    if unsupported_events.is_empty() {
        return Ok(());
    }
    let repair_file = |path: PathBuf| {
        let mut settings = read_settings(&path)?;
        let Some(hooks) = settings.get_mut("hooks").and_then(Value::as_object_mut) else {
            return Ok(());
        };
        let original = hooks.clone();
        hooks.retain(|event, groups| match groups.as_array_mut() {
            Some(groups) if unsupported_events.contains(&&**event) && !groups.is_empty() => {
                remove_handlers(groups, |line| parse_program(line, agent).is_some());
                !groups.is_empty()
            }
            _ => true,
        });
        if *hooks == original {
            return Ok(());
        }
        write_settings(&path, &settings)
    };
    let results = Vec::from_iter(list_settings_paths(root, agent).map(repair_file));
    results.into_iter().collect()
}

/// Returns a cdg executable that the settings at `path` run, and that does not exist.
pub fn find_missing_program(path: &Path, agent: Agent) -> Result<Option<PathBuf>> {
    let mut programs = list_programs(path, agent)?.into_iter();
    Ok(programs.find(|program| program.is_absolute() && !program.exists()))
}

/// Returns whether `agent` has cdg's hooks in its user settings, or in those of the project at `root`.
pub fn has_hooks(root: &Path, agent: Agent) -> bool {
    list_settings_paths(root, agent)
        .any(|path| list_programs(&path, agent).is_ok_and(|found| !found.is_empty()))
}

/// Returns whether `agent` runs an existing cdg from its user settings, and another hook of the project at `root`.
pub fn has_duplicate_hooks(root: &Path, agent: Agent) -> bool {
    let project_path = root.join(get_settings_path(agent));
    let has_program = |path: &Path| {
        list_programs(path, agent)
            .is_ok_and(|programs| programs.iter().any(|program| program.exists()))
    };
    get_user_settings_path(agent)
        .is_ok_and(|path| path != project_path && has_program(&project_path) && has_program(&path))
}

/// Lists the cdg executables that the file at `path` runs.
fn list_programs(path: &Path, agent: Agent) -> Result<Vec<PathBuf>> {
    if let HookFormat::OwnFile(_) = agent.get_installation().hook_format {
        let text = read_text(path)?;
        let parse_string = |(start, _)| {
            let mut strings =
                serde_json::Deserializer::from_str(&text[start..]).into_iter::<String>();
            parse_program(&strings.next()?.ok()?, agent)
        };
        return Ok(text.match_indices("\"'").filter_map(parse_string).collect());
    }
    let settings = read_settings(path)?;
    let events = settings["hooks"].as_object().into_iter().flatten();
    let groups = events.filter_map(|(_, groups)| groups.as_array()).flatten();
    let handlers = groups
        .filter_map(|group| group["hooks"].as_array())
        .flatten();
    Ok(Vec::from_iter(handlers.filter_map(|handler| {
        parse_program(handler["command"].as_str()?, agent)
    })))
}

/// Returns the path by which this program was started. A symlink is not resolved, because an upgrade
/// may remove its target.
pub fn find_program_path() -> Result<PathBuf> {
    let program = std::env::current_exe().add_context("find", "cdg")?;
    let (target, name) = (
        resolve_path(&program)?,
        PathBuf::from(std::env::args_os().next().unwrap_or_default()),
    );
    let directories = match name.components().count() {
        1 => Vec::from_iter(std::env::split_paths(
            &std::env::var_os("PATH").unwrap_or_default(),
        )),
        _ => vec![PathBuf::new()],
    };
    let found = (directories.iter())
        .filter_map(|directory| std::path::absolute(directory.join(&name)).ok())
        .filter(|path| path.ends_with("cdg") && path.iter().all(|name| name != ".."))
        .find(|path| path.canonicalize().is_ok_and(|path| path == target));
    Ok(found.unwrap_or(program))
}

/// For an agent whose hooks have a file of their own, `hooks` is the text of that file.
pub fn read_user_settings(agent: Agent) -> Result<Value> {
    let path = get_user_settings_path(agent)?;
    match agent.get_installation().hook_format {
        HookFormat::Settings(_) => read_settings(&path),
        HookFormat::OwnFile(_) => Ok(json!({ "hooks": read_text(&path)? })),
    }
}

fn get_user_settings_path(agent: Agent) -> Result<PathBuf> {
    Ok((agent.get_user_directory()?).join(agent.get_installation().user_settings_name))
}

fn format_command(agent: Agent, program: &Path, is_user_scope: bool) -> String {
    let escaped = program.to_string_lossy().replace('\'', r"'\''");
    let mut command = format!("'{escaped}' hook {}", agent.get_name());
    if is_user_scope {
        command += &format!(" {USER_HOOK_OPTION}");
    }
    if agent.get_installation().denies_on_failure {
        command += FAILURE_GUARD;
    }
    command
}

/// Returns the executable of the command `line`, if that is one of cdg's hooks.
fn parse_program(line: &str, agent: Agent) -> Option<PathBuf> {
    let line = line
        .trim_end_matches(FAILURE_GUARD)
        .trim_end_matches(USER_HOOK_OPTION)
        .trim_end();
    let quoted = line.strip_suffix(&format!(" hook {}", agent.get_name()))?;
    let program = PathBuf::from(quoted.trim_matches('\'').replace(r"'\''", "'"));
    program.ends_with("cdg").then_some(program)
}

/// Removes the handlers of one event whose command `should_remove` accepts.
fn remove_handlers(groups: &mut Vec<Value>, should_remove: impl Fn(&str) -> bool) {
    groups.retain_mut(|group| {
        let handlers = group.get_mut("hooks").and_then(Value::as_array_mut);
        handlers.is_none_or(|handlers| {
            handlers.retain(|handler| !handler["command"].as_str().is_some_and(&should_remove));
            !handlers.is_empty()
        })
    });
}

/// A settings file can be a symlink into a dotfiles repository.
fn resolve_settings_path(path: &Path) -> Result<PathBuf> {
    if leaves_through_recorded_symlink(path)? {
        let reason = "a symlink of the thread leads it out of the working directory";
        return Err(Error::InvalidSettings {
            path: path.to_owned(),
            reason,
        });
    }
    resolve_path(path)
}

fn write_settings(path: &Path, settings: &Value) -> Result<()> {
    write_json_file(&resolve_settings_path(path)?, settings)
}

/// `None` removes the file.
fn update_own_file(path: &Path, text: Option<String>) -> Result<()> {
    match text {
        text if text.as_deref().unwrap_or_default() == read_text(path)? => Ok(()),
        Some(text) => replace_file(&resolve_settings_path(path)?, text.as_bytes()),
        None => resolve_settings_path(path)
            .and_then(|_| fs::remove_file(path).add_context("remove", path)),
    }
}

fn get_settings_path(agent: Agent) -> &'static str {
    agent.get_installation().project_settings_path
}

fn read_text(path: &Path) -> Result<String> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
        result => result.add_context("read", path),
    }
}

fn read_settings(path: &Path) -> Result<Value> {
    match read_text(path)?.trim_start_matches('\u{feff}').trim() {
        "" => Ok(json!({})),
        text => decode_json(text.as_bytes(), path.display()),
    }
}

fn update_settings(
    path: PathBuf,
    agent: Agent,
    command: Option<&str>,
    is_user_scope: bool,
) -> Result<PathBuf> {
    let events = match agent.get_installation().hook_format {
        HookFormat::Settings(events) => events,
        HookFormat::OwnFile(format_file) => {
            return update_own_file(&path, command.map(format_file)).map(|()| path);
        }
    };
    // The agent may accept more than JSON, such as comments.
    if command.is_none()
        && agent.get_installation().is_optional
        && !read_text(&path)?.contains(" hook ")
    {
        return Ok(path);
    }
    let original = read_settings(&path)?;
    let mut settings = original.clone();
    if replace_handlers(&mut settings, agent, events, command, is_user_scope).is_none() {
        let reason = "\"hooks\" must be an object that maps each event to an array";
        return Err(Error::InvalidSettings { path, reason });
    }
    if settings != original {
        write_settings(&path, &settings)?;
    }
    Ok(path)
}

/// `path` is two or three levels below the root. Anyone who can write to the thread can have made such a symlink.
fn leaves_through_recorded_symlink(path: &Path) -> Result<bool> {
    let mut layouts = path.ancestors().skip(2).take(2).map(Layout::load);
    let Some(layout) = layouts.find_map(Result::transpose).transpose()? else {
        return Ok(false);
    };
    let (Ok(relative), false) = (
        path.strip_prefix(layout.get_root()),
        resolve_path(path)?.starts_with(layout.get_root()),
    ) else {
        return Ok(false);
    };
    let capture = Capture::open(layout)?;
    let mut index = IndexEditor::new(capture.get_database());
    relative
        .ancestors()
        .try_fold(false, |is_recorded, ancestor| {
            Ok(is_recorded || index.get_entry(&ancestor.to_string_lossy())?.is_some())
        })
}

/// Returns `None` if `settings` does not have the documented structure.
fn replace_handlers(
    settings: &mut Value,
    agent: Agent,
    events: &[(&str, u32)],
    command: Option<&str>,
    is_user_scope: bool,
) -> Option<()> {
    let settings = settings.as_object_mut()?;
    let hooks = settings
        .entry("hooks")
        .or_insert(json!({}))
        .as_object_mut()?;
    // In a repository at the home directory, one file has the hooks of the project and of the user.
    let is_replaced = |line: &str| {
        Some(line) == command
            || (parse_program(line, agent).is_some()
                && (is_user_scope
                    || !line
                        .trim_end_matches(FAILURE_GUARD)
                        .ends_with(USER_HOOK_OPTION)))
    };
    // Gemini CLI has had switches beside the events.
    for groups in hooks.values_mut().filter(|value| !value.is_boolean()) {
        remove_handlers(groups.as_array_mut()?, is_replaced);
    }
    if let Some(command) = command {
        for (event, timeout) in events {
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
