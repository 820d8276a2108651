//! `cdg sync`.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_client::Store;
use cdg_client::sync::{ServerConfig, SyncReport};
use cdg_worktree::{CheckoutReport, Layout, Worktree, start_sync_driver};
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;

use super::output::{FormatArguments, Printer, Style, format_count};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct ServerArguments {
    /// Comma-separated HOST:PORT of any nodes. The token is read from CDG_TOKEN
    #[arg(long, env = "CDG_SERVER")]
    pub server: Option<String>,
}

#[derive(clap::Args)]
pub struct TransferArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// Fail if the sync has not finished after this many seconds
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct SyncArguments {
    /// Delete the local copies of this directory's previous threads, once the host has all of them
    #[arg(long)]
    prune: bool,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    format: FormatArguments,
}

impl TransferArguments {
    /// Syncs `store` once, and shows progress if standard error is a terminal.
    pub fn sync_store(&self, store: &Store) -> cdg_worktree::Result<SyncReport> {
        let server = ServerConfig::from_environment(self.server.server.as_deref())?;
        let driver = start_sync_driver(store, &server)?;
        let (sender, receiver) = mpsc::channel();
        driver.start_sync(Duration::from_secs(self.timeout.into()), move |result| {
            drop(sender.send(result))
        });
        let progress = ProgressBar::new_spinner().with_finish(indicatif::ProgressFinish::AndClear);
        loop {
            match receiver.recv_timeout(PROGRESS_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                result => return Ok(result.expect("the driver answers every sync")?),
            }
            let status = driver.get_status();
            progress.set_message(match status.last_error.filter(|_| !status.is_connected) {
                Some(error) => format!(
                    "Retrying: {}",
                    super::output::escape_controls(&error.to_string())
                ),
                None => format!(
                    "Uploaded {} ({}), downloaded {} ({})",
                    format_count(status.uploaded_count, "delta"),
                    HumanBytes(status.bytes_sent),
                    format_count(status.downloaded_count, "delta"),
                    HumanBytes(status.bytes_received),
                ),
            });
            progress.tick();
        }
    }
}

pub fn run_sync(arguments: SyncArguments) -> Result<()> {
    let mut worktree = super::open_recorded_worktree()?;
    let result = arguments.transfer.sync_store(worktree.get_store());
    // A failed sync may have downloaded deltas, and a fork's sync shares this store.
    let mut checkout = worktree.update_files()?;
    let context = "cannot sync; all changes are saved locally";
    let mut report = result.context(context)?;
    if worktree.get_store().get_counts()?.unacknowledged_count > 0 {
        // Updating the files has saved deltas, such as the repair of a concurrent import.
        let second = arguments
            .transfer
            .sync_store(worktree.get_store())
            .context(context)?;
        report.uploaded_count += second.uploaded_count;
        report.downloaded_count += second.downloaded_count;
        report.bytes_sent += second.bytes_sent;
        report.bytes_received += second.bytes_received;
        checkout.append_report(worktree.update_files()?);
    }
    let previous_threads = sync_previous_threads(worktree.get_layout(), &arguments)?;
    let mut result = serde_json::to_value(report)?;
    result["checkout"] = json!(checkout);
    result["previous_threads"] = json!(previous_threads);
    arguments.format.print_result(&result, |printer| {
        let uploaded = format_count(report.uploaded_count, "delta");
        printer.print_line(format!(
            "Uploaded {uploaded} and downloaded {}.",
            report.downloaded_count
        ))?;
        print_checkout(printer, &checkout)?;
        for PreviousThread {
            thread,
            pruned,
            error,
        } in &previous_threads
        {
            printer.print_line(match error {
                Some(error) => {
                    format!("warning: cannot sync the previous thread {thread}: {error}")
                }
                None if *pruned => {
                    format!("Deleted the local copy of the previous thread {thread}.")
                }
                None => format!("Synced the previous thread {thread}."),
            })?;
        }
        Ok(())
    })?;
    Ok(worktree.save_snapshots()?)
}

#[derive(serde::Serialize)]
struct PreviousThread {
    thread: String,
    pruned: bool,
    error: Option<String>,
}

/// Uploads what the directory saved to other threads before `cdg init` moved it to this one.
fn sync_previous_threads(
    current: &Layout,
    arguments: &SyncArguments,
) -> Result<Vec<PreviousThread>> {
    let mut threads = Vec::new();
    for layout in current.list_previous_threads()? {
        let store = Store::open_existing(&layout.get_store_directory())?;
        // Before pruning, a sync also confirms that a restored host has not lost any delta.
        if arguments.prune || store.get_counts()?.unacknowledged_count > 0 {
            let thread = layout.get_thread().to_owned();
            let error = arguments
                .transfer
                .sync_store(&store)
                .err()
                .map(|error| error.format_chain());
            drop(store);
            let pruned =
                arguments.prune && error.is_none() && Worktree::open(layout)?.prune_thread()?;
            threads.push(PreviousThread {
                thread,
                pruned,
                error,
            });
        }
    }
    Ok(threads)
}

pub fn print_checkout(printer: &mut Printer, report: &CheckoutReport) -> io::Result<()> {
    printer.print_line(format!(
        "Updated {}.",
        format_count(report.updated_paths.len(), "file")
    ))?;
    for file in &report.blocked_files {
        printer.print_styled(
            Style::Yellow,
            format!("warning: did not write {}: {}", file.path, file.reason),
        )?;
    }
    Ok(())
}
