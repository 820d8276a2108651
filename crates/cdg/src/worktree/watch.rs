//! `cdg watch`.

use anyhow::Result;
use cdg_client::sync::ServerConfig;
use cdg_worktree::{WatchEvent, watch_worktree};
use serde_json::json;

use super::output::{FormatArguments, format_count};
use super::sync::ServerArguments;

#[derive(clap::Args)]
pub struct WatchArguments {
    #[command(flatten)]
    server: ServerArguments,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_watch(arguments: WatchArguments) -> Result<()> {
    let addresses = arguments
        .server
        .server
        .filter(|addresses| !addresses.is_empty());
    let server = addresses
        .map(|addresses| ServerConfig::from_environment(Some(&addresses)))
        .transpose()?;
    let format_paths = |paths: &[String]| match paths {
        [_, _, _, _, ..] => format_count(paths.len(), "file"),
        _ => paths.join(", "),
    };
    let mut report_event = |event: WatchEvent<'_>| {
        let (value, line) = match event {
            WatchEvent::Started(layout) => {
                let (root, thread) = (layout.get_root().display(), layout.get_thread());
                let note = if server.is_some() {
                    ""
                } else {
                    ", offline because CDG_SERVER is not set"
                };
                (
                    json!({ "event": "started", "thread": thread }),
                    format!("Watching {root} on thread {thread}{note}"),
                )
            }
            WatchEvent::Recorded(paths) => (
                json!({ "event": "recorded", "paths": paths }),
                format!("Recorded {}", format_paths(paths)),
            ),
            WatchEvent::Updated(paths) => (
                json!({ "event": "updated", "paths": paths }),
                format!("Updated {}", format_paths(paths)),
            ),
            WatchEvent::Blocked(file) => (
                json!({ "event": "blocked", "path": file.path, "reason": file.reason }),
                format!("warning: did not write {}: {}", file.path, file.reason),
            ),
            WatchEvent::Connected => (json!({ "event": "connected" }), "Connected".to_owned()),
            WatchEvent::Failed(message) => (
                json!({ "event": "failed", "message": message }),
                format!("warning: {message}"),
            ),
        };
        // Recording continues if standard output is closed.
        arguments
            .format
            .print_result(&value, |printer| printer.print_line(line))
            .ok();
    };
    match watch_worktree(
        super::discover_layout()?,
        server.as_ref(),
        &mut report_event,
    )? {}
}
