//! `cdg watch`.

use std::time::Duration;

use anyhow::Result;
use cdg_api::redaction::refresh_allowed_texts;
use cdg_client::Store;
use cdg_client::sync::ServerConfig;
use cdg_worktree::{Layout, QUARANTINE_ADVICE, WatchEvent, watch_repository};
use serde_json::{Value, json};

use super::output::{FormatArguments, format_count};
use super::sync::{ServerArguments, format_pending_transcripts, format_rename_notice};

const ALLOWED_TEXTS_INTERVAL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct WatchArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// Exit after this many seconds with nothing to record or upload
    #[arg(long, value_name = "SECONDS")]
    idle_timeout: Option<u64>,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_watch(arguments: WatchArguments) -> Result<()> {
    let servers = arguments.server.server.as_deref();
    let has_server = ServerConfig::find(servers)?.is_some();
    let layout = super::discover_layout()?;
    if has_server {
        let (layout, servers) = (layout.clone(), servers.map(str::to_owned));
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(ALLOWED_TEXTS_INTERVAL);
                // The watcher reports a failure of the store or of the configuration.
                poll_allowed_texts(&layout, servers.as_deref()).ok();
            }
        });
    }
    let mut report_event = |event: WatchEvent<'_>| {
        let (directory, mut value, mut line) = describe_event(event, has_server);
        if let Some(root) = directory.map(Layout::get_root) {
            value["directory"] = json!(root.to_string_lossy());
            if root != layout.get_root() {
                line = format!("{}: {line}", root.display());
            }
        }
        // Recording continues if standard output is closed.
        arguments
            .format
            .print_result(&value, |printer| printer.print_line(line))
            .ok();
    };
    let idle_timeout = arguments.idle_timeout.map(Duration::from_secs);
    Ok(watch_repository(
        &layout,
        servers,
        idle_timeout,
        &mut report_event,
    )?)
}

/// Follows the `cdg redact --allow` of other repositories, if this one has erased any text.
fn poll_allowed_texts(layout: &Layout, servers: Option<&str>) -> Result<()> {
    let layout = Layout::discover(layout.get_root())?;
    if Store::open_existing(&layout.get_store_directory())?.get_redaction_count()? > 0
        && let Some(server) = ServerConfig::find(servers)?
    {
        refresh_allowed_texts(&layout, &server, ALLOWED_TEXTS_INTERVAL)?;
    }
    Ok(())
}

/// Returns the directory of `event`, and its JSON and text forms.
fn describe_event(event: WatchEvent<'_>, has_server: bool) -> (Option<&Layout>, Value, String) {
    let describe_paths = |layout, name: &str, prefix: &str, paths: &[String]| {
        let list = match paths {
            [_, _, _, _, ..] => format_count(paths.len(), "file"),
            _ => paths.join(", "),
        };
        (
            Some(layout),
            json!({ "event": name, "paths": paths }),
            format!("{prefix} {list}"),
        )
    };
    match event {
        WatchEvent::Waiting => (
            None,
            json!({ "event": "waiting" }),
            "Another watcher covers this repository; this one takes over when it ends".to_owned(),
        ),
        WatchEvent::Started(layout) => {
            let (thread, note) = (
                layout.get_thread(),
                if has_server {
                    ""
                } else {
                    ", offline because no server is configured"
                },
            );
            (
                Some(layout),
                json!({ "event": "started", "thread": thread }),
                format!("Watching thread {thread}{note}"),
            )
        }
        WatchEvent::Recorded(layout, paths) => {
            describe_paths(layout, "recorded", "Recorded", paths)
        }
        WatchEvent::Updated(layout, paths) => describe_paths(layout, "updated", "Updated", paths),
        WatchEvent::Conflicted(layout, paths) => {
            describe_paths(layout, "conflicted", "CONFLICT in", paths)
        }
        WatchEvent::Held(layout, status) => (
            Some(layout),
            json!({ "event": "held", "hold": status }),
            format!(
                "HELD: {}; {}",
                status.format_summary(),
                status.format_advice()
            ),
        ),
        WatchEvent::HoldEnded(layout, status) => (
            Some(layout),
            json!({ "event": "hold_ended", "hold": status }),
            format!(
                "Hold {} of {} has ended",
                status.id,
                status.hold.paths.join(", ")
            ),
        ),
        WatchEvent::Replaced(layout, status) => (
            Some(layout),
            json!({ "event": "replaced", "replacement": status }),
            format!("REPLACED: {status}"),
        ),
        WatchEvent::Blocked(layout, file) => (
            Some(layout),
            json!({ "event": "blocked", "path": file.path, "reason": file.reason }),
            format!("warning: did not write {}: {}", file.path, file.reason),
        ),
        WatchEvent::Quarantined(layout, path) => (
            Some(layout),
            json!({ "event": "quarantined", "path": path }),
            format!(
                "warning: {path} may have redacted text that only this disk has; {QUARANTINE_ADVICE}"
            ),
        ),
        WatchEvent::BranchChanged(layout, status) => {
            let reason = status
                .departure
                .as_ref()
                .map_or(String::new(), |departure| format!(". {departure}"));
            (
                Some(layout),
                json!({ "event": "branch_changed", "branch": status.branch, "departure": status.departure }),
                format!("On branch {}{reason}", status.branch),
            )
        }
        WatchEvent::Renamed(thread) => (
            None,
            json!({ "event": "renamed", "thread": thread.get_name() }),
            format_rename_notice(thread).unwrap_or_default(),
        ),
        WatchEvent::Connected(thread) => (
            None,
            json!({ "event": "connected", "thread": thread.get_name() }),
            format!("Connected to thread {}", thread.get_name()),
        ),
        WatchEvent::TranscriptProgress(thread, byte_count) => (
            None,
            json!({ "event": "transcripts", "thread": thread.get_name(), "pending_transcript_bytes": byte_count }),
            format!(
                "Thread {}: {}",
                thread.get_name(),
                format_pending_transcripts(byte_count)
            ),
        ),
        WatchEvent::Failed(message) => (
            None,
            json!({ "event": "failed", "message": message }),
            format!("warning: {message}"),
        ),
    }
}
