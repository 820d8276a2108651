//! Finds the reasons for which a repository's work is not being recorded or uploaded.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;

use super::conversations::{format_conversation_name, get_conversation_directory};
use super::{AGENTS, Recording, find_recording};

use crate::error::Result;
use crate::hooks::{
    Agent, find_missing_program, get_user_directory, list_settings_paths, read_user_settings,
    repair_settings,
};
use crate::layout::{Layout, get_repository_directory};
use crate::state_files::list_names;
use crate::threads::HostStatus;

const MAX_HEADER_BYTES: u64 = 1 << 20;

/// Lists what the user must fix for the repository that contains `start`.
pub fn list_setup_warnings(start: &Path) -> Result<Vec<String>> {
    let (layout, mut warnings) = (Layout::discover(start).ok(), Vec::new());
    if let Some(layout) = &layout
        && let Some(reason) = HostStatus::load(layout.get_repository_directory())?.refusal
    {
        warnings.push(format!(
            "the last sync was refused: {reason} (use `cdg login` for another token)"
        ));
    }
    let recording = find_recording(start)?;
    let root = (layout.as_ref().map(Layout::get_root))
        .or(recording.as_ref().map(|(root, _)| root.as_path()));
    warnings.extend(root.into_iter().flat_map(check_settings));
    let Some((root, Recording::Enabled(settings))) = recording else {
        return Ok(warnings);
    };
    let enabled_time = UNIX_EPOCH + Duration::from_millis(settings.enabled_time_ms);
    for agent in AGENTS {
        let (name, user_settings) = (agent.get_name(), read_user_settings(agent)?);
        let is_recorded = |session: &str| {
            let file_name = format_conversation_name(agent, session);
            let has_file =
                |layout: &Layout| get_conversation_directory(layout).join(&file_name).exists();
            // Claude Code moves a transcript here when it removes the conversation's worktree.
            let list_layouts = || Layout::list_all(&get_repository_directory(&root)?);
            layout.iter().any(has_file)
                || list_layouts()
                    .is_ok_and(|layouts| layouts.iter().any(|listed| has_file(&listed.layout)))
        };
        if !user_settings["hooks"]
            .to_string()
            .contains(&format!(" hook {name}"))
        {
            warnings.push(format!(
                "the {name} hooks are not installed (use `cdg enable`)"
            ));
        } else if user_settings["disableAllHooks"] == true {
            warnings.push(format!(
                "the {name} hooks are not firing: its settings have disableAllHooks"
            ));
        } else if find_last_session(agent, &root, enabled_time)
            .is_some_and(|session| !is_recorded(&session))
        {
            warnings.push(format!(
                "the {name} hooks did not fire in its last conversation here: {}",
                match agent {
                    Agent::Claude =>
                        "check that this directory is trusted, and that no setting disables hooks",
                    Agent::Codex =>
                        "Codex skips hooks that are not trusted with its /hooks command",
                }
            ));
        }
    }
    Ok(warnings)
}

/// Repairs the agents' settings for `root`, and lists the faults that remain.
fn check_settings(root: &Path) -> Vec<String> {
    let mut warnings = Vec::from_iter(repair_settings(root).err().map(|error| {
        format!(
            "cannot check or repair the claude hooks: {}",
            error.format_chain()
        )
    }));
    for agent in AGENTS {
        for (path, command) in list_settings_paths(root, agent).zip(["hook install", "enable"]) {
            if let Ok(Some(program)) = find_missing_program(&path, agent) {
                warnings.push(format!(
                    "the {} hooks run {}, which does not exist (use `cdg {command}`)",
                    agent.get_name(),
                    program.display()
                ));
            }
        }
    }
    warnings
}

/// Returns the ID of the agent's latest conversation in `root` after `start_time`, from its transcripts.
fn find_last_session(agent: Agent, root: &Path, start_time: SystemTime) -> Option<String> {
    let mut directory = get_user_directory(agent).ok()?;
    match agent {
        Agent::Claude => {
            directory.push("projects");
            // Each directory is named after the current directory of its conversations.
            let prefix = (root.to_string_lossy())
                .replace(|character: char| !character.is_ascii_alphanumeric(), "-");
            let names = list_names(&directory).ok()?.into_iter();
            let paths = names
                .filter(|name| name.starts_with(&prefix))
                .filter_map(|name| {
                    let mut paths =
                        list_transcripts(&directory.join(&name), start_time).into_iter();
                    paths.find(|path| {
                        name == prefix || read_claude_root(path).as_deref() == Some(root)
                    })
                });
            let path = paths.max_by_key(|path| get_modification_time(path))?;
            Some(path.file_stem()?.to_str()?.to_owned())
        }
        Agent::Codex => {
            directory.push("sessions");
            for _level in ["year", "month", "day"] {
                directory.push(list_names(&directory).ok()?.pop()?);
            }
            list_transcripts(&directory, start_time)
                .iter()
                .find_map(|path| read_codex_session(path, root))
        }
    }
}

/// Lists the transcripts that were written after `start_time`, newest first.
fn list_transcripts(directory: &Path, start_time: SystemTime) -> Vec<PathBuf> {
    let names = list_names(directory)
        .unwrap_or_default()
        .into_iter()
        .filter(|name| name.ends_with(".jsonl"));
    let mut paths = Vec::from_iter(
        names
            .map(|name| directory.join(name))
            .filter(|path| get_modification_time(path) > Some(start_time)),
    );
    paths.sort_by_cached_key(|path| std::cmp::Reverse(get_modification_time(path)));
    paths
}

/// Returns the session ID of the transcript at `path`, if it is a main conversation in `root`.
fn read_codex_session(path: &Path, root: &Path) -> Option<String> {
    let line = BufReader::new(File::open(path).ok()?.take(MAX_HEADER_BYTES))
        .lines()
        .next()?
        .ok()?;
    let header = &line.parse::<Value>().ok()?["payload"];
    let (session_root, _) = crate::setup::find_checkout(header["cwd"].as_str()?.as_ref()).ok()?;
    (session_root == root && !header["source"].is_object())
        .then(|| header["id"].as_str().map(str::to_owned))?
}

fn get_modification_time(path: &Path) -> Option<SystemTime> {
    path.metadata().ok()?.modified().ok()
}

/// Returns the root of the checkout in which the conversation of the transcript at `path` started.
fn read_claude_root(path: &Path) -> Option<PathBuf> {
    let lines = BufReader::new(File::open(path).ok()?.take(MAX_HEADER_BYTES)).lines();
    let directory = (lines.map_while(|line| line.ok()))
        .find_map(|line| Some(PathBuf::from(line.parse::<Value>().ok()?["cwd"].as_str()?)))?;
    Some(crate::setup::find_checkout(&directory).ok()?.0)
}
