//! Ends the erasure of a text in later uploads, and its masking in working directories.

use std::time::Duration;

use anyhow::{Context, Result};
use cdg_client::sync::{RequestClient, ServerConfig, SyncError};
use cdg_server::redaction::{RedactionSettings, fetch_redaction_settings};
use cdg_worktree::Layout;

use super::redactor::Redactor;
use super::request::Request;
use super::text_parts::list_forms;
use crate::NoticeHandler;

/// Limits what an unreachable cluster adds to a command that also works offline.
const MAX_SETTINGS_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn fetch_settings(
    server: &ServerConfig,
    thread: &str,
    timeout: Duration,
) -> Result<RedactionSettings, SyncError> {
    let mut client = RequestClient::new(server.clone(), timeout.min(MAX_SETTINGS_TIMEOUT))?;
    fetch_redaction_settings(&mut client, thread)
}

pub(super) fn set_forms_allowed(layout: &Layout, text: &str, is_allowed: bool) -> Result<()> {
    Ok((list_forms(text).iter()).try_for_each(|form| layout.set_text_allowed(form, is_allowed))?)
}

/// Stops the cluster from erasing the text of `request` in the later uploads of `project`, and the
/// repository of `layout` from masking it. Other repositories follow at their next sync.
pub fn allow_text(
    project: &str,
    layout: Option<&Layout>,
    request: Request,
    notify: NoticeHandler<'_>,
) -> Result<()> {
    let redactor = Redactor::new(request, notify);
    let text = (redactor.request.get_text()).context("only text can be allowed")?;
    redactor.remove_fingerprints(project, text)?;
    layout.map_or(Ok(()), |layout| set_forms_allowed(layout, text, true))
}

/// Saves the texts that the cluster allows in the project of `layout`. Without an answer, the saved
/// ones stay.
pub fn refresh_allowed_texts(
    layout: &Layout,
    server: &ServerConfig,
    timeout: Duration,
) -> Result<()> {
    if let Ok(settings) = fetch_settings(server, layout.get_thread(), timeout) {
        layout.save_allowed_hashes(settings.allowed)?;
    }
    Ok(())
}
