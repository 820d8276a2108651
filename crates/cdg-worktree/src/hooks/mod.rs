//! Adapters for the hooks and transcripts of Claude Code and Codex.
//!
//! A hook runs inside the agent's loop, so it only scans the disk and appends to the spool. It
//! opens neither the store, the transcript nor a socket.

pub(crate) mod event;
mod install;
pub(crate) mod masking;
mod payload;
mod tools;
pub(crate) mod transcript;

use std::fs::File;
use std::io::Write;
use std::path::Path;

pub use event::Agent;
pub use install::{install_hooks, uninstall_hooks};

use crate::capture::Capture;
use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::nested::select_layout;
use payload::Payload;

/// The failure log stops growing at this size, until `cdg status --clear-warnings`.
const MAX_FAILURE_LOG_BYTES: u64 = 1 << 20;

/// Captures one hook payload. It cannot fail: an error is logged for `cdg status`, and outside a
/// working directory it does nothing.
pub fn handle_hook(agent: Agent, input: &[u8]) {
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
    let Some(layout) = candidates
        .iter()
        .find_map(|start| Layout::discover((*start)?).ok())
    else {
        return;
    };
    if let Err(error) = payload.and_then(|payload| capture_payload(&layout, agent, &payload)) {
        // The agent reads the hook's output, so there is nowhere else to report a second failure.
        log_failure(&layout, agent, &error).ok();
    }
}

fn capture_payload(layout: &Layout, agent: Agent, payload: &Payload) -> Result<()> {
    let mut capture = Capture::open(select_layout(layout, &payload.resolve_target_path()?)?)?;
    match payload.create_event(agent, &capture)? {
        Some((event, text)) => capture.observe_hook(event, &masking::mask_credentials(&text)),
        None => Ok(()),
    }
}

fn log_failure(layout: &Layout, agent: Agent, error: &Error) -> std::io::Result<()> {
    let path = layout.get_failure_log_path();
    let mut file = File::options().create(true).append(true).open(path)?;
    if file.metadata()?.len() < MAX_FAILURE_LOG_BYTES {
        let message = format!("{} hook failed: {}", agent.get_name(), error.format_chain());
        let masked = masking::mask_credentials(&message).replace('\n', " ");
        let line: String = masked.chars().take(500).chain(['\n']).collect();
        file.write_all(line.as_bytes())?;
    }
    Ok(())
}
