//! Finds the reasons for which a repository's work is not being recorded or uploaded.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::conversations::{format_conversation_name, get_conversation_directory};
use super::{Recording, find_recording};
use crate::agents::Agent;
use crate::error::Result;
use crate::hooks::{
    find_missing_program, list_settings_paths, read_user_settings, repair_settings,
};
use crate::layout::{Layout, get_repository_directory};
use crate::threads::HostStatus;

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
    for agent in Agent::list_defaults() {
        let (name, user_settings) = match (agent.get_name(), read_user_settings(agent)) {
            (name, Err(error)) if agent.get_installation().is_optional => {
                warnings.push(format!(
                    "the {name} hooks cannot be installed: {}",
                    error.format_chain()
                ));
                continue;
            }
            (name, result) => (name, result?),
        };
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
                agent.get_installation().missing_hook_advice
            ));
        }
    }
    Ok(warnings)
}

/// Repairs the agents' settings for `root`, and lists the faults that remain.
fn check_settings(root: &Path) -> Vec<String> {
    let mut warnings = Vec::new();
    for agent in Agent::ALL {
        if let Err(error) = repair_settings(root, agent) {
            warnings.push(format!(
                "cannot check or repair the {} hooks: {}",
                agent.get_name(),
                error.format_chain()
            ));
        }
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
    let is_in_checkout = |directory: &Path| {
        crate::setup::find_checkout(directory).is_ok_and(|(found, _)| found == root)
    };
    let directory = agent.get_transcript_directory().ok()?;
    (agent.get_adapter()).find_last_session(&directory, root, start_time, &is_in_checkout)
}
