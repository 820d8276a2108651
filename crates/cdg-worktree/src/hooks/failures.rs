//! The log of failed hooks. It is a plain file, because the failure may be in the database.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::masking::mask_credentials;
use crate::agents::Agent;
use crate::error::{Error, IoContext, Result};
use crate::layout::Layout;

/// The log stops growing at this size, until `cdg status --clear-warnings`.
const MAX_LOG_BYTES: u64 = 1 << 20;
const MAX_LINE_LENGTH: usize = 500;
const UNLOGGED_FAILURE: &str = "a hook failed and could not log why; the disk may have been full";

/// An empty file, which a full disk usually still accepts.
fn get_marker_path(log_path: &Path) -> PathBuf {
    log_path.with_extension("unlogged")
}

/// Logs `error` for `cdg status`, or returns it if that is impossible.
pub fn log_error(layout: &Layout, agent: Agent, error: Error) -> Result<()> {
    let message = format!("{} hook failed: {}", agent.get_name(), error.format_chain());
    log_failure(layout, &message).map_err(|_| error)
}

pub fn log_failure(layout: &Layout, message: &str) -> io::Result<()> {
    let append_line = || {
        let path = layout.get_failure_log_path();
        let mut file = File::options().create(true).append(true).open(path)?;
        if file.metadata()?.len() < MAX_LOG_BYTES {
            let masked = mask_credentials(message).replace('\n', " ");
            let line: String = masked.chars().take(MAX_LINE_LENGTH).chain(['\n']).collect();
            file.write_all(line.as_bytes())?;
        }
        file.sync_all()
    };
    append_line()
        .or_else(|_| File::create(get_marker_path(&layout.get_failure_log_path())).map(drop))
}

/// Lists the directory's log, and the one that releases up to 0.4 kept for its current thread.
fn list_log_paths(layout: &Layout) -> [PathBuf; 2] {
    [
        layout.get_thread_directory().join("hook-failures.log"),
        layout.get_failure_log_path(),
    ]
}

pub fn list_failures(layout: &Layout) -> Vec<String> {
    let mut failures = Vec::new();
    for path in list_log_paths(layout) {
        let log = fs::read(&path).unwrap_or_default();
        failures.extend(String::from_utf8_lossy(&log).lines().map(str::to_owned));
        failures.extend((get_marker_path(&path).exists()).then(|| UNLOGGED_FAILURE.to_owned()));
    }
    failures
}

pub fn clear_failures(layout: &Layout) -> Result<()> {
    let paths =
        (list_log_paths(layout).into_iter()).flat_map(|path| [get_marker_path(&path), path]);
    let mut existing = paths.filter(|path| path.exists());
    existing.try_for_each(|path| fs::remove_file(&path).add_context("remove", &path))
}
