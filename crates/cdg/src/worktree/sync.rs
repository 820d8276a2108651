//! `cdg sync`.

use std::io;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_api::redaction::refresh_allowed_texts;
use cdg_client::Store;
use cdg_client::sync::{
    Cause, ServerConfig, SyncDriver, SyncError, SyncReport, SyncTimeout, Until,
};
use cdg_worktree::{
    CheckoutReport, Layout, LocalThread, QUARANTINE_ADVICE, Worktree, record_removed_directories,
    start_sync_driver,
};
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;

use super::holds::{describe_replacements, list_holds, print_hold};
use super::output::{FormatArguments, Printer, Style, escape_controls, format_count};
use super::unrecorded::print_unrecorded_files;

const DEFAULT_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(30));
/// How long a sync waits for a file that is open for writing.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const PENDING_ERASURE_NOTICE: &str = "A shard is unavailable, and may still have a file that you redacted. It erases that when it returns.";
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// How many threads without new deltas are synced at a time.
const MAX_CONCURRENT_SYNC_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct ServerArguments {
    /// Comma-separated HOST:PORT of any nodes [default: those of `cdg login`]
    #[arg(long, env = "CDG_SERVER")]
    pub server: Option<String>,
}

#[derive(clap::Args)]
pub struct TransferArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// Fail if the sync has not finished after this many seconds [default: after 30 without progress]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    /// The start of the command's first transfer. All its transfers share `timeout`.
    #[arg(skip)]
    start_time: OnceLock<Instant>,
}

#[derive(clap::Args)]
pub struct SyncArguments {
    /// Delete the local copies of the threads that no directory is on, once the host has all of them
    #[arg(long)]
    prune: bool,
    /// Also prune a thread that the host has deleted before it had all of its deltas
    #[arg(long, requires = "prune")]
    force: bool,
    /// Move all of this repository's threads to another cluster than the one that they have synced with
    #[arg(long)]
    adopt_cluster: bool,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    format: FormatArguments,
}

type SyncResult = Result<SyncReport, SyncError>;

/// One sync of a store, in progress.
pub struct Transfer {
    store: Store,
    driver: SyncDriver,
    files: Receiver<SyncResult>,
    complete: Receiver<SyncResult>,
}

impl TransferArguments {
    pub fn has_server(&self) -> Result<bool> {
        Ok(ServerConfig::find(self.server.server.as_deref())?.is_some())
    }

    /// Returns a copy whose transfers do not use up the timeout of this one.
    pub fn restart_timeout(&self) -> Self {
        Self {
            server: ServerArguments {
                server: self.server.server.clone(),
            },
            timeout: self.timeout,
            start_time: OnceLock::new(),
        }
    }

    fn get_total_timeout(&self) -> Option<Duration> {
        self.timeout
            .map(|seconds| Duration::from_secs(seconds.into()))
    }

    fn get_remaining_timeout(&self, now: Instant) -> SyncTimeout {
        let elapsed = now - *self.start_time.get_or_init(|| now);
        (self.get_total_timeout()).map_or(DEFAULT_TIMEOUT, |total| {
            total.saturating_sub(elapsed).into()
        })
    }

    pub fn start_transfer(
        &self,
        store: &Store,
        adopts_cluster: bool,
    ) -> cdg_worktree::Result<Transfer> {
        let server = ServerConfig::from_environment(self.server.server.as_deref())?;
        let driver = start_sync_driver(store, &server)?;
        if adopts_cluster {
            driver.adopt_cluster();
        }
        let total_timeout = self.get_total_timeout();
        let timeout = self.get_remaining_timeout(Instant::now());
        let [files, complete] = [Until::Files, Until::Complete].map(|until| {
            let (sender, receiver) = mpsc::channel();
            driver.start_sync_until(until, timeout, move |mut result| {
                if let Err(SyncError::Unavailable(Cause::Deadline { timeout, .. })) = &mut result {
                    *timeout = total_timeout.unwrap_or(*timeout);
                }
                drop(sender.send(result));
            });
            receiver
        });
        Ok(Transfer {
            store: store.clone(),
            driver,
            files,
            complete,
        })
    }
}

impl SyncArguments {
    fn sync_store(&self, store: &Store) -> cdg_worktree::Result<SyncReport> {
        self.transfer
            .start_transfer(store, self.adopt_cluster)?
            .wait_until(Until::Complete)
    }
}

impl Transfer {
    /// Shows progress if standard error is a terminal. Call it at most once for each stage.
    pub fn wait_until(&self, until: Until) -> cdg_worktree::Result<SyncReport> {
        let receiver = match until {
            Until::Files => &self.files,
            Until::Complete => &self.complete,
        };
        let progress = ProgressBar::new_spinner().with_finish(indicatif::ProgressFinish::AndClear);
        loop {
            match receiver.recv_timeout(PROGRESS_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                result => return Ok(result.expect("the driver answers every sync")?),
            }
            let status = self.driver.get_status();
            let pending_bytes = self.store.get_counts()?.pending_transcript_bytes;
            let suffix = (pending_bytes > 0)
                .then(|| format!("; {}", format_pending_transcripts(pending_bytes)));
            progress.set_message(match status.last_error.filter(|_| !status.is_connected) {
                Some(error) => format!("Retrying: {}", escape_controls(&error.to_string())),
                None => format!(
                    "Uploaded {} ({}), downloaded {} ({}){}",
                    format_count(status.uploaded_count, "delta"),
                    HumanBytes(status.bytes_sent),
                    format_count(status.downloaded_count, "delta"),
                    HumanBytes(status.bytes_received),
                    suffix.unwrap_or_default(),
                ),
            });
            progress.tick();
        }
    }
}

/// Records the pending changes of the repository's other directories. A failure there is a warning.
pub fn record_other_worktrees(worktree: &Worktree) -> Result<()> {
    for layout in worktree.list_other_worktrees()? {
        let root = layout.get_root().to_owned();
        if let Err(error) =
            Worktree::open_other(layout).and_then(|mut other| other.record_settled_changes())
        {
            eprintln!(
                "{}",
                escape_controls(&format!(
                    "warning: cannot record {}: {}",
                    root.display(),
                    error.format_chain()
                ))
            );
        }
    }
    Ok(())
}

pub fn run_sync(arguments: &SyncArguments) -> Result<()> {
    let mut worktree = match super::discover_layout() {
        Err(error @ cdg_worktree::Error::NotInitialized(_)) => {
            let other = record_removed_directories(".".as_ref())?.ok_or(error)?;
            return sync_without_thread(&other, arguments);
        }
        layout => Worktree::open(layout?)?,
    };
    let sync_store = |store: &Store| arguments.sync_store(store);
    let (old_name, old_branch) = (
        worktree.get_layout().get_thread().to_owned(),
        worktree.get_branch_status()?,
    );
    if arguments.adopt_cluster {
        LocalThread::mark_all_unsynced(worktree.get_layout().get_repository_directory())?;
    }
    if worktree.is_copy()? {
        // The second sync reports a failure, after the changes are saved.
        worktree.sync_thread(sync_store).ok();
    }
    if worktree.get_store().get_redaction_count()? > 0
        && let Ok(Some(server)) = ServerConfig::find(arguments.transfer.server.server.as_deref())
    {
        // It must precede the recording, and leave most of the timeout to the sync.
        let timeout =
            (arguments.transfer.get_total_timeout()).map_or(Duration::MAX, |total| total / 4);
        refresh_allowed_texts(worktree.get_layout(), &server, timeout)?;
    }
    let unsettled_paths = match worktree.record_before_download(WRITE_TIMEOUT) {
        // Damage has removed the base of an edited file.
        Err(error) if error.is_missing_blob() => {
            worktree.sync_thread(sync_store).context(error)?;
            worktree.record_before_download(WRITE_TIMEOUT)?
        }
        result => result?,
    };
    for path in unsettled_paths {
        eprintln!(
            "warning: {} is still being written; a later sync will send it",
            escape_controls(path)
        );
    }
    record_other_worktrees(&worktree)?;
    let result = worktree.sync_thread(sync_store);
    // A failed sync may have downloaded deltas, and a fork's sync shares this store.
    let mut checkout = worktree.update_files()?;
    let context = "cannot sync; all changes are saved locally";
    if let Err(cdg_worktree::Error::Sync(SyncError::NotFound(_) | SyncError::Unauthorized(_))) =
        &result
    {
        // The host may refuse only this thread.
        for previous in sync_previous_threads(worktree.get_layout(), arguments)? {
            eprintln!("{}", escape_controls(&previous.format_outcome()));
        }
    }
    let mut report = result.context(context)?;
    if report.has_write_role {
        worktree.announce_directory()?;
    }
    for thread in worktree.get_layout().list_threads()? {
        // Its new name may add a delta to other threads. Its own sync reports a failure.
        thread.claim_name(|store| sync_store(store).map(drop)).ok();
    }
    if worktree.get_store().get_counts()?.unacknowledged_count > 0 {
        // Updating the files has saved deltas, such as the deletion of a duplicate change.
        let second = worktree.sync_thread(sync_store).context(context)?;
        report.is_erasure_pending = second.is_erasure_pending;
        report.uploaded_count += second.uploaded_count;
        report.downloaded_count += second.downloaded_count;
        report.bytes_sent += second.bytes_sent;
        report.bytes_received += second.bytes_received;
        checkout.append_report(worktree.update_files()?);
    }
    // A watcher may have written a conflict before this command.
    let head = worktree.get_recorded_head()?;
    let conflicted_paths = worktree.check_conflicts(&head)?.conflicted;
    checkout.conflicted_paths = conflicted_paths.iter().map(ToString::to_string).collect();
    let previous_threads = sync_previous_threads(worktree.get_layout(), arguments)?;
    if let Err(error) = worktree.get_layout().erase_redacted_copies() {
        eprintln!(
            "warning: cannot check all threads for copies of redacted text: {}",
            escape_controls(&error.format_chain())
        );
    }
    let (thread, branch) = (
        worktree.get_layout().get_local_thread().clone(),
        worktree.get_branch_status()?,
    );
    let mut result = serde_json::to_value(report)?;
    result["thread"] = json!(thread.get_name());
    result["branch"] = json!(branch.branch);
    result["checkout"] = json!(checkout);
    let holds = list_holds(&mut worktree)?;
    result["holds"] = json!(holds);
    let replacements = describe_replacements(&worktree, &checkout.replacements)?;
    result["replacements"] = json!(replacements);
    result["previous_threads"] = json!(previous_threads);
    let quarantined_paths = worktree.list_quarantined_paths()?;
    result["quarantined_paths"] = json!(quarantined_paths);
    let unrecorded_files = worktree.list_unrecorded_files()?;
    result["unrecorded_files"] = json!(unrecorded_files);
    arguments.format.print_result(&result, |printer| {
        let uploaded = format_count(report.uploaded_count, "delta");
        printer.print_line(format!(
            "Uploaded {uploaded} and downloaded {}.",
            report.downloaded_count
        ))?;
        if report.is_erasure_pending {
            printer.print_styled(Style::Yellow, PENDING_ERASURE_NOTICE)?;
        }
        print_checkout(printer, &checkout)?;
        (holds.iter()).try_for_each(|status| print_hold(printer, status))?;
        for status in &replacements {
            printer.print_styled(Style::Yellow, format!("REPLACED: {status}"))?;
        }
        print_unrecorded_files(printer, &unrecorded_files)?;
        let rename_notice = format_rename_notice(&thread).filter(|_| thread.get_name() != old_name);
        let departure = branch.departure.iter().filter(|_| branch != old_branch);
        for notice in departure.map(ToString::to_string).chain(rename_notice) {
            printer.print_styled(Style::Yellow, notice)?;
        }
        for previous in &previous_threads {
            printer.print_line(previous.format_outcome())?;
        }
        Ok(())
    })?;
    worktree.save_snapshots()?;
    let layout = worktree.get_layout().clone();
    drop(worktree);
    if let Err(error) = layout.collect_blobs() {
        eprintln!(
            "warning: cannot delete unused blobs: {}",
            escape_controls(&error.format_chain())
        );
    }
    check_previous_threads(&previous_threads)?;
    ensure!(
        quarantined_paths.is_empty(),
        "the quarantined files {quarantined_paths:?} may have redacted text that only this disk has; {QUARANTINE_ADVICE}"
    );
    Ok(())
}

/// Syncs all threads of the repository of `other`, for a current directory that has none.
fn sync_without_thread(other: &Layout, arguments: &SyncArguments) -> Result<()> {
    let threads = sync_threads(other, other.list_threads()?, arguments)?;
    let result = json!({ "thread": null, "previous_threads": threads });
    arguments.format.print_result(&result, |printer| {
        printer.print_line("This directory has no thread yet.")?;
        (threads.iter()).try_for_each(|thread| printer.print_line(thread.format_outcome()))
    })?;
    other.erase_redacted_copies()?;
    other.collect_blobs()?;
    check_previous_threads(&threads)
}

fn check_previous_threads(threads: &[PreviousThread]) -> Result<()> {
    let failure_count = threads
        .iter()
        .filter(|thread| thread.error.is_some() && !thread.is_deleted)
        .count();
    ensure!(
        failure_count == 0,
        "cannot sync {}; all changes are saved locally",
        format_count(failure_count, "other thread")
    );
    Ok(())
}

#[derive(serde::Serialize)]
struct PreviousThread {
    thread: String,
    pruned: bool,
    error: Option<String>,
    /// The host has deleted the thread, so no later sync can succeed.
    #[serde(skip)]
    is_deleted: bool,
}

impl PreviousThread {
    fn format_outcome(&self) -> String {
        let thread = &self.thread;
        match &self.error {
            Some(error) => format!("warning: cannot sync thread {thread}: {error}"),
            None if self.pruned => format!("Deleted the local copy of thread {thread}."),
            None => format!("Synced thread {thread}."),
        }
    }
}

/// Syncs the repository's other threads, and deletes those that are idle or that the host has deleted.
fn sync_previous_threads(
    current: &Layout,
    arguments: &SyncArguments,
) -> Result<Vec<PreviousThread>> {
    let mut threads = current.list_threads()?;
    threads.retain(|thread| thread != current.get_local_thread());
    sync_threads(current, threads, arguments)
}

fn sync_threads(
    current: &Layout,
    local_threads: Vec<LocalThread>,
    arguments: &SyncArguments,
) -> Result<Vec<PreviousThread>> {
    let unsynced = LocalThread::list_unsynced(current.get_repository_directory())?;

    let (mut threads, mut unchanged_threads) = (Vec::new(), Vec::new());
    for thread in &local_threads {
        let should_prune = arguments.prune || current.is_thread_idle(thread)?;
        // Before pruning, a sync also confirms that a restored host has not lost any delta.
        if should_prune
            || arguments.adopt_cluster
            || unsynced.iter().any(|unsynced| unsynced.thread == *thread)
        {
            let (thread, result) = thread.sync(|store| arguments.sync_store(store));
            let is_deleted = matches!(
                result,
                Err(cdg_worktree::Error::Sync(SyncError::NotFound(_)))
            );
            let result = match result {
                Err(error) if !is_deleted => Err(error),
                _ if should_prune => current.prune_thread(&thread, arguments.force),
                _ if is_deleted => current.prune_deleted_thread(&thread),
                _ => Ok(false),
            };
            let error = match &result {
                Err(error) => Some(error.format_chain()),
                Ok(false) if is_deleted => Some(describe_deleted_thread(&thread)?),
                Ok(_) => None,
            };
            threads.push(PreviousThread {
                thread: thread.get_name().to_owned(),
                pruned: matches!(result, Ok(true)),
                is_deleted: is_deleted && result.is_ok(),
                error,
            });
        } else {
            unchanged_threads.push(thread.clone());
        }
    }
    threads.extend(download_redactions(current, &unchanged_threads, arguments));
    Ok(threads)
}

fn describe_deleted_thread(thread: &LocalThread) -> Result<String> {
    let reason = match thread.has_unconfirmed_data(&thread.open_store()?)? {
        true => {
            "may have changes that the host never had; `cdg sync --prune --force` discards it once it is unused"
        }
        false => {
            "stays while a directory, a process, a running turn, a recent stash or an uncommitted merge uses it"
        }
    };
    Ok(format!(
        "it was deleted on the host, and the local copy {reason}"
    ))
}

/// Syncs `threads`, which have nothing to upload, and returns those that may lack a redaction. Prunes and returns those that the host has deleted.
fn download_redactions(
    current: &Layout,
    threads: &[LocalThread],
    arguments: &SyncArguments,
) -> Vec<PreviousThread> {
    let sync_thread = |thread: &LocalThread| {
        let sync_store = |store: &Store| arguments.sync_store(store).map(drop);
        let result = thread.clone().sync_with_claim(sync_store, sync_store);
        (thread.clone(), result.map(drop))
    };
    let mut results = Vec::new();
    for group in threads.chunks(MAX_CONCURRENT_SYNC_COUNT) {
        std::thread::scope(|scope| {
            let tasks = Vec::from_iter(
                group
                    .iter()
                    .map(|thread| scope.spawn(|| sync_thread(thread))),
            );
            results.extend(
                tasks
                    .into_iter()
                    .map(|task| task.join().expect("a sync does not panic")),
            );
        });
    }
    let describe_result = |(thread, result): (LocalThread, _)| {
        let result = match result {
            Err(cdg_worktree::Error::Sync(SyncError::NotFound(_))) => {
                current.prune_deleted_thread(&thread)
            }
            // The token is for another project.
            Ok(()) | Err(cdg_worktree::Error::Sync(SyncError::Unauthorized(_))) => Ok(false),
            Err(error) => Err(error),
        };
        (!matches!(result, Ok(false))).then(|| PreviousThread {
            thread: thread.get_name().to_owned(),
            pruned: result.is_ok(),
            is_deleted: result.is_ok(),
            error: result.err().map(|error| error.format_chain()),
        })
    };
    results.into_iter().filter_map(describe_result).collect()
}

pub fn format_pending_transcripts(byte_count: u64) -> String {
    match byte_count {
        0 => "all messages have arrived".to_owned(),
        _ => format!(
            "{} of messages have not arrived yet",
            HumanBytes(byte_count)
        ),
    }
}

pub fn format_rename_notice(thread: &LocalThread) -> Option<String> {
    let (requested, name) = (thread.get_requested_name()?, thread.get_name());
    Some(match thread.is_name_pruned(requested) {
        true => format!("Thread {requested} was pruned here, so this is a new one, {name}."),
        false => format!("An unrelated thread is named {requested}, so this one is {name}."),
    })
}

pub fn print_checkout(printer: &mut Printer, report: &CheckoutReport) -> io::Result<()> {
    printer.print_line(format!(
        "Updated {}.",
        format_count(report.updated_paths.len(), "file")
    ))?;
    print_checkout_problems(printer, report)
}

pub fn print_checkout_problems(printer: &mut Printer, report: &CheckoutReport) -> io::Result<()> {
    for path in &report.conflicted_paths {
        printer.print_styled(
            Style::Red,
            format!("CONFLICT in {path} (use `cdg conflicts`)"),
        )?;
    }
    for file in &report.blocked_files {
        printer.print_styled(
            Style::Yellow,
            format!("warning: did not write {}: {}", file.path, file.reason),
        )?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_transfers_of_a_command_share_its_timeout() {
        let arguments = TransferArguments {
            server: ServerArguments { server: None },
            timeout: Some(3),
            start_time: OnceLock::new(),
        };
        let start_time = Instant::now();
        for [elapsed, expected] in
            [[0, 3], [2, 1], [9, 0]].map(|pair| pair.map(Duration::from_secs))
        {
            assert_eq!(
                arguments.get_remaining_timeout(start_time + elapsed),
                expected.into()
            );
        }
    }
}
