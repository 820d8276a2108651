//! Adapters for the hooks and transcripts of Claude Code and Codex.
//!
//! A hook runs inside the agent's loop, so it only scans the disk and appends to the spool. It
//! opens neither the store, the transcript nor a socket.

pub(crate) mod event;
pub(crate) mod failures;
mod install;
pub(crate) mod masking;
mod notification;
mod payload;
mod tools;
pub(crate) mod transcript;

use std::path::Path;
use std::time::Duration;

pub use event::Agent;
pub use install::{USER_HOOK_OPTION, install_hooks, uninstall_hooks};
pub(crate) use install::{get_user_directory, install_user_hooks, read_user_settings};

use crate::automatic::{HookContext, prepare_hook};
use crate::capture::Capture;
use crate::capture::event_files::{EventFiles, EventId};
use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::lock_timeout::run_with_timeout;
use crate::nested::select_layout;
use payload::Payload;

/// Enough for the hooks of parallel calls to take turns. After it, the event is saved without a scan.
const LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// The first hook in a nested git worktree creates its state, without which no event can be saved.
const SETUP_TIMEOUT: Duration = Duration::from_secs(20);

/// Captures one hook payload. Outside a working directory it does nothing. A failure is logged for
/// `cdg status`, and is returned only if that is impossible.
///
/// `is_user_hook` says that the user's settings ran it, so it records only in an enabled repository.
pub fn handle_hook(agent: Agent, is_user_hook: bool, input: &[u8]) -> Result<()> {
    run_with_timeout(LOCK_TIMEOUT, || capture_input(agent, is_user_hook, input))
}

fn capture_input(agent: Agent, is_user_hook: bool, input: &[u8]) -> Result<()> {
    let payload = Payload::parse(input);
    let directory = payload
        .as_ref()
        .ok()
        .and_then(|payload| payload.cwd.as_deref());
    let project_directory = std::env::var_os("CLAUDE_PROJECT_DIR");
    let candidates = [
        directory,
        project_directory.as_deref().map(Path::new),
        Some(Path::new(".")),
    ];
    let context = HookContext {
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
    let candidates = run_with_timeout(SETUP_TIMEOUT, || {
        prepare_hook(&context, candidates.into_iter().flatten().collect())
    })?;
    let found = candidates
        .into_iter()
        .map(Layout::discover)
        .find(|result| !matches!(result, Err(Error::NotInitialized(_))));
    let Some(layout) = found.transpose()? else {
        return Ok(());
    };
    let result = payload.and_then(|payload| capture_payload(&layout, agent, &payload));
    result.or_else(|error| {
        let message = format!("{} hook failed: {}", agent.get_name(), error.format_chain());
        failures::log_failure(&layout, &message).map_err(|_| error)
    })
}

fn capture_payload(layout: &Layout, agent: Agent, payload: &Payload) -> Result<()> {
    let path = payload.resolve_target_path()?;
    let layout = run_with_timeout(SETUP_TIMEOUT, || select_layout(layout, &path))?;
    let capture = Capture::open(layout.clone());
    // Without an answer, the input is withheld.
    let is_unrecorded = |path: &str| {
        let check = |capture: &Capture| {
            Ok::<_, Error>(capture.report_nested_checkout(path)? || capture.is_ignored(path)?)
        };
        !matches!(capture.as_ref().map(check), Ok(Ok(false)))
    };
    let Some((mut event, text)) = payload.create_event(agent, &layout, &is_unrecorded) else {
        return Ok(());
    };
    let (id, text) = (EventId::generate(), masking::mask_credentials(&text));
    let result = capture.and_then(|capture| {
        // If an earlier hook timed out and nothing has been written since, the holder is still paused.
        let is_stalled = !capture.get_database().list_unspooled_events()?.is_empty();
        let timeout = if is_stalled {
            Duration::ZERO
        } else {
            LOCK_TIMEOUT
        };
        run_with_timeout(timeout, || capture.observe_hook(id, &mut event, &text))
    });
    result.or_else(|error| {
        // A later scan can find the files again, but nothing repeats the event.
        EventFiles::new(&layout.get_database_path()).write_event(id, &event, &text, true)?;
        if error.is_lock_timeout() {
            Ok(())
        } else {
            Err(error)
        }
    })
}
