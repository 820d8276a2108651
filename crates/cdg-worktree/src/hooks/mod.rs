//! Turns the hooks and transcripts of [agents](crate::agents) into events.
//!
//! A hook runs inside the agent's loop, so it only scans the disk and appends to the spool. It
//! opens neither the transcript nor a socket, and the store only to report a hold.

mod call_ids;
mod command_calls;
mod delivery;
pub(crate) mod event;
pub(crate) mod failures;
mod foreign_payloads;
mod hold_reports;
mod install;
pub(crate) mod lost_prompts;
pub(crate) mod masking;
pub(crate) mod patches;
mod payload;
pub(crate) mod proxies;
mod sed_scripts;
pub(crate) mod shell_commands;
pub(crate) mod shell_paths;
pub(crate) mod tools;
pub(crate) mod transcript;

use std::cell::RefCell;
use std::path::Path;

use serde_json::{Value, json};

pub use command_calls::CommandCall;
pub use install::{USER_HOOK_OPTION, find_program_path, install_hooks, uninstall_hooks};
pub(crate) use install::{
    find_missing_program, has_duplicate_hooks, install_user_hooks, list_settings_paths,
    read_user_settings, repair_settings,
};

use crate::agents::{Agent, COPILOT_VARIABLE, ProjectSource};
use crate::automatic::{HookContext, prepare_hook, prepare_worktree};
use crate::capture::event_files::{EventFiles, EventId};
use crate::error::{Error, Result};
use crate::handover::take_handover;
use crate::layout::Layout;
use crate::locks::{LOCK_TIMEOUT, SETUP_TIMEOUT, run_with_timeout};
use delivery::Delivery;
use event::ToolEffect;
use hold_reports::create_hook_output;
use lost_prompts::LostPromptMarker;
use payload::Payload;

/// Captures one hook payload. Outside a working directory it does nothing. A failure is logged for
/// `cdg status`, and is returned only if that is impossible.
///
/// `is_user_hook` says that the user's settings ran it, so it records only in an enabled repository.
/// Returns what the hook must print for the agent.
pub fn handle_hook(agent: Agent, is_user_hook: bool, input: &[u8]) -> Result<Option<Value>> {
    let output = run_with_timeout(LOCK_TIMEOUT, || capture_input(agent, is_user_hook, input))?;
    Ok(output.map(|output| agent.get_adapter().convert_output(output)))
}

fn capture_input(agent: Agent, is_user_hook: bool, input: &[u8]) -> Result<Option<Value>> {
    let payload = match Payload::parse(agent, input) {
        // The author of such a program needs the reason at once.
        Err(error) if agent == Agent::Generic => return Err(error),
        // Copilot CLI also runs the hooks in the settings of Claude Code.
        result
            if agent == Agent::Claude
                && result.as_ref().map_or(true, |payload| payload.is_foreign)
                && std::env::var_os(COPILOT_VARIABLE).is_some()
                && install::has_hooks(Path::new("."), Agent::Copilot) =>
        {
            return Ok(None);
        }
        result => result,
    };
    let directory = payload
        .as_ref()
        .ok()
        .and_then(|payload| payload.cwd.as_deref());
    let project_directory = match agent.get_behavior().project_source {
        ProjectSource::Variable(name) => std::env::var_os(name),
        ProjectSource::CurrentDirectory => None,
    };
    let candidates = [
        directory,
        project_directory.as_deref().map(Path::new),
        Some(Path::new(".")),
    ];
    let (id, deferred) = (EventId::generate(), RefCell::new(Vec::new()));
    let defer_event = |root: &Path| {
        // Without the directory's ignore rules, the input of a call that names a file is withheld.
        if let Ok(payload) = &payload
            && let Some((event, text)) = payload.create_event(agent, root, &|_| true)
        {
            let files = EventFiles::locate_deferred(root)?;
            let lock = files.write_event(id, &event, &masking::mask_credentials(&text))?;
            deferred.borrow_mut().push((files, lock));
        }
        Ok(())
    };
    let remove_deferred = || {
        (deferred.take().iter())
            .try_for_each(|(files, _)| files.remove_events(|other| *other == id))
    };
    let is_deferred = |error: &Error| error.is_lock_timeout() && !deferred.borrow().is_empty();
    let context = HookContext {
        defer_event: &defer_event,
        agent,
        is_user_hook,
        event_name: payload
            .as_ref()
            .map_or("", |payload| &payload.hook_event_name),
        session: payload
            .iter()
            .find_map(|payload| payload.session_id.as_deref())
            .unwrap_or_default(),
    };
    let create_marker = |layout: &Layout| {
        let payload = payload.as_ref().ok()?;
        (payload.is_prompt_without_turn()).then(|| {
            LostPromptMarker::create(layout, &payload.get_conversation(agent), id.get_time_ms())
        })?
    };
    let prepared = run_with_timeout(SETUP_TIMEOUT, || {
        prepare_hook(&context, candidates.into_iter().flatten().collect())
    });
    let candidates = match prepared {
        Err(error) if is_deferred(&error) => return Ok(None),
        Err(error) => {
            let mut paths = candidates.into_iter().flatten();
            paths.find_map(|path| create_marker(&Layout::discover(path).ok()?));
            return Err(error);
        }
        Ok(candidates) => candidates,
    };
    let found = candidates
        .into_iter()
        .map(Layout::discover)
        .find(|result| !matches!(result, Err(Error::NotInitialized(_))));
    let Some(layout) = found.transpose()? else {
        return Ok(None);
    };
    let marker = create_marker(&layout);
    let completed = (payload
        .iter()
        .map(|payload| payload.complete_ids(&layout))
        .next())
    .transpose();
    let completed = completed
        .or_else(|error| failures::log_error(&layout, agent, error).map(|()| None))?
        .flatten();
    let result = match &payload {
        Ok(payload) => {
            let payload = completed.as_ref().unwrap_or(payload);
            let delivery = Delivery {
                agent,
                payload,
                id,
                defer_event: &defer_event,
                remove_deferred: &remove_deferred,
            };
            let preparation = run_with_timeout(SETUP_TIMEOUT, || {
                let mut paths = payload.list_shell_paths();
                if context.event_name == "PreToolUse"
                    && payload.get_effect() == ToolEffect::WritesNamedPaths
                {
                    paths.push(payload.resolve_target_path()?);
                }
                (paths.iter()).try_for_each(|path| prepare_worktree(&context, &layout, path))
            });
            delivery
                .capture_payload(&layout)
                .map(|()| marker.into_iter().for_each(LostPromptMarker::remove))
                .and(preparation)
                .and_then(|()| Ok(cdg_client::find_parent_message().map(drop)?))
                .and_then(|()| create_report(agent, payload, &layout))
        }
        Err(_) => payload.map(|_| None),
    };
    match result {
        Err(error) if is_deferred(&error) => Ok(None),
        Err(error) => failures::log_error(&layout, agent, error).map(|()| None),
        output => output,
    }
}

/// Returns the holds and the handover that the conversation must learn of. A busy store only postpones the report to the next hook.
fn create_report(agent: Agent, payload: &Payload, layout: &Layout) -> Result<Option<Value>> {
    let conversation = format!("{:?}", payload.get_conversation(agent));
    let directory = payload.cwd.as_deref().unwrap_or(layout.get_root());
    let create_output = || {
        let output =
            create_hook_output(layout, &payload.hook_event_name, &conversation, directory)?;
        let is_main_prompt = payload.hook_event_name == "UserPromptSubmit"
            && payload.get_conversation(agent).subagent.is_none();
        let Some(mut context) = is_main_prompt
            .then(|| take_handover(layout, &conversation))
            .transpose()?
            .flatten()
        else {
            return Ok::<_, Error>(output);
        };
        if let Some(holds) = output
            .as_ref()
            .and_then(|output| output["hookSpecificOutput"]["additionalContext"].as_str())
        {
            context += &format!("\n\n{holds}");
        }
        let fields =
            json!({ "hookEventName": payload.hook_event_name, "additionalContext": context });
        Ok(Some(json!({ "hookSpecificOutput": fields })))
    };
    match create_output() {
        Err(error) if error.is_lock_timeout() => Ok(None),
        result => result,
    }
}
