//! `cdg redact`.

mod file_range;
mod project;
mod report;
mod syncing;

use std::collections::BTreeSet;
use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_client::sync::ServerConfig;
use cdg_client::{Replica, Store, get_default_author};
use cdg_core::Occurrences;
use cdg_delta::{BlobId, BlobRange};
use cdg_graph::{DeltaId, Frontier};
use cdg_protocol::ThreadName;
use cdg_server::redaction::ThreadReport;
use cdg_worktree::{Layout, QUARANTINE_ADVICE, Worktree};

use self::report::Report;
use self::syncing::StoredThread;
use super::StoreArgument;
use crate::worktree::output::{escape_controls, format_json};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// With --path: the first character to erase, counting from 0
    #[arg(long, requires = "path", default_value_t = 0)]
    offset: u64,
    /// With --path: the number of characters [default: up to the end of the file]
    #[arg(long, requires = "path")]
    length: Option<u64>,
    /// With --path: the version, as comma-separated delta IDs [default: the head of --branch]
    #[arg(long, requires = "path", value_delimiter = ',', value_name = "DELTAS")]
    version: Vec<DeltaId>,
    /// The tips of the open holds of a file that is erased as a whole.
    #[arg(skip)]
    held_versions: Vec<Frontier>,
    /// With --path: the branch whose file is read; the redaction takes effect on all branches
    /// [default: that of the working directory, or main with --store]
    #[arg(long)]
    branch: Option<String>,
    #[command(flatten)]
    store: StoreArgument,
    /// Comma-separated host:port of any nodes. Without it, the next sync spreads the redaction
    #[arg(long, env = "CDG_SERVER")]
    server: Option<String>,
    /// How long to wait while nothing arrives from the cluster
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u64,
    /// With --text: search only this thread, not all threads of its project
    #[arg(long, requires = "text")]
    thread_only: bool,
    /// With --text: erase nothing, and stop the cluster from erasing TEXT in later uploads
    #[arg(long, requires = "text", conflicts_with_all = ["thread_only", "dry_run", "json"])]
    allow: bool,
    /// Report what would be erased, and erase nothing
    #[arg(long)]
    dry_run: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Target {
    /// Erase TEXT from the whole project; "-" reads it from stdin, to keep it out of shell history
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// Erase a range of this file, counted in bytes if it is binary
    #[arg(long)]
    path: Option<String>,
    /// Erase the text of this message
    #[arg(long, value_name = "ID")]
    message: Option<DeltaId>,
    /// Erase this blob
    #[arg(long, value_name = "ID")]
    blob: Option<BlobId>,
}

struct Redactor<'a> {
    arguments: &'a mut Arguments,
    server: Option<ServerConfig>,
    /// The ranges that the local threads had in blobs, which the cluster's threads may share.
    blob_ranges: BTreeSet<BlobRange>,
    /// See [`Occurrences::reused_blob_ranges`].
    reused_blob_ranges: Vec<BlobRange>,
    report: Report,
}

pub fn run_command(mut arguments: Arguments) -> Result<ExitCode> {
    if arguments.target.text.as_deref() == Some("-") {
        let text = std::io::read_to_string(std::io::stdin()).context("failed to read stdin")?;
        arguments.target.text = Some(text.trim_end_matches(['\r', '\n']).to_owned());
    }
    let mut redactor = Redactor {
        server: ServerConfig::find(arguments.server.as_deref())?,
        arguments: &mut arguments,
        blob_ranges: BTreeSet::new(),
        reused_blob_ranges: Vec::new(),
        report: Report::default(),
    };
    if let (true, Some(text)) = (redactor.arguments.allow, &redactor.arguments.target.text) {
        let thread: ThreadName = redactor
            .arguments
            .store
            .open_store()?
            .0
            .get_thread()
            .parse()?;
        redactor.remove_fingerprints(thread.get_project(), text)?;
        return Ok(ExitCode::SUCCESS);
    }
    redactor.report.acknowledged = redactor.server.is_some() && !redactor.arguments.dry_run;
    redactor.redact_project()?;

    let (report, output) = (redactor.report, &mut std::io::stdout().lock());
    if arguments.json {
        writeln!(output, "{}", format_json(&report)?)?;
    } else {
        report.write_text(output, arguments.dry_run)?;
    }
    for failure in &report.failures {
        eprintln!("incomplete: {}", escape_controls(failure));
    }
    ensure!(
        report.has_stored_matches() || report.running_call_count > 0,
        "nothing matches in the {} searched threads",
        report.searched_thread_count
    );
    Ok(if report.failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

impl Redactor<'_> {
    fn redact_project(&mut self) -> Result<()> {
        let (store, layout) = self.arguments.store.open_store()?;
        if let Some(layout) = &layout {
            self.visit_worktrees(layout, |worktree| {
                Ok(worktree.record_changes().map(|_| Vec::new())?)
            })?;
            self.redact_running_calls(layout)?;
        }
        self.arguments.resolve_version(&store, layout.as_ref())?;
        let name: ThreadName = store.get_thread().parse()?;
        let project_text =
            (self.arguments.target.text.clone()).filter(|_| !self.arguments.thread_only);
        let local_thread = layout
            .as_ref()
            .map(|layout| layout.get_local_thread().clone());
        let mut threads = vec![StoredThread::new(store, local_thread)];
        if let (Some(_), Some(layout)) = (&project_text, &layout) {
            threads.extend(self.open_other_threads(&name, layout)?);
        }
        self.download_threads(&mut threads);
        if project_text.is_some() {
            self.print_threads(name.get_project(), &threads);
        }
        let threads = self.redact_stored_threads(threads)?;
        if let Some(layout) = layout.filter(|_| !self.arguments.dry_run)
            && let Err(error) = self.update_worktrees(&layout)
        {
            (self.report.failures).push(format!("the files were not updated: {error:#}"));
        }
        if let Some(text) = project_text {
            self.redact_remote_threads(&text, name.get_project(), &threads);
        } else if let Some(thread) = threads.first() {
            self.add_thread_fingerprint(thread)?;
        }
        Ok(())
    }

    fn report_error<T>(&mut self, thread: &str, result: Result<T>) -> Option<T> {
        let failures = &mut self.report.failures;
        (result.map_err(|error| failures.push(format!("thread {thread:?}: {error:#}")))).ok()
    }

    /// Searches all `threads`, which share blobs, then erases in all, and only then uploads. The
    /// first is the current thread. Returns those in which no step has failed.
    fn redact_stored_threads(&mut self, threads: Vec<StoredThread>) -> Result<Vec<StoredThread>> {
        let mut matches = Vec::new();
        for (index, thread) in threads.into_iter().enumerate() {
            let found = match self.locate_target(&thread.store) {
                Err(error) if self.arguments.target.text.is_none() => return Err(error),
                result => self.report_error(thread.store.get_thread(), result),
            };
            matches.extend(found.map(|found| (thread, index == 0, found)));
        }
        let has_imported_text = |found: &Occurrences| {
            found
                .redaction
                .blob_ranges
                .iter()
                .any(|range| range.is_text)
        };
        if let Some((thread, ..)) = matches.iter().find(|(.., found)| has_imported_text(found))
            && !matches.iter().any(|(thread, ..)| thread.is_unavailable())
        {
            let result = self.find_remote_replacements(&thread.store);
            self.report_error(thread.store.get_thread(), result);
        }
        matches.retain_mut(|(thread, is_current, found)| {
            let result = self.erase_occurrences(thread, *is_current, std::mem::take(found));
            self.report_error(thread.store.get_thread(), result)
                .is_some()
        });
        matches.retain_mut(|(thread, is_current, _)| {
            let result = self.upload_redactions(thread, *is_current);
            self.report_sync_failure(thread);
            self.report_error(thread.store.get_thread(), result)
                .is_some()
        });
        Ok(matches.into_iter().map(|(thread, ..)| thread).collect())
    }

    /// Syncs `thread`, and redacts the text in what that downloads.
    fn upload_redactions(&mut self, thread: &mut StoredThread, is_current: bool) -> Result<()> {
        if !self.arguments.dry_run
            && self.sync_thread(thread)
            && self.arguments.target.text.is_some()
        {
            let found = self.locate_target(&thread.store)?;
            self.erase_occurrences(thread, is_current, found)?;
            self.sync_thread(thread);
        }
        Ok(())
    }

    fn update_worktrees(&mut self, layout: &Layout) -> Result<()> {
        self.visit_worktrees(layout, |worktree| {
            if worktree.get_document().get_redaction_count() == 0 {
                return Ok(Vec::new());
            }
            let (mut blocked_files, head) =
                (worktree.update_files()?.blocked_files, worktree.get_head()?);
            let redacted_paths = worktree.get_document().list_redacted_paths(&head)?;
            blocked_files.retain(|file| redacted_paths.contains(&file.path.as_str().into()));
            let quarantined_paths = worktree.list_quarantined_paths()?;
            blocked_files.retain(|file| !quarantined_paths.contains(&file.path));
            let blocked = (blocked_files.iter())
                .map(|file| format!("file {:?} was not updated: {}", file.path, file.reason));
            let quarantined = (quarantined_paths.iter())
                .map(|path| format!("file {path:?} is quarantined; {QUARANTINE_ADVICE}"));
            Ok(blocked.chain(quarantined).collect())
        })?;
        Ok(layout.erase_redacted_copies()?)
    }

    /// The input of a running call is in a spool, and not yet or not only in the store.
    fn redact_running_calls(&mut self, layout: &Layout) -> Result<()> {
        let Target { text, message, .. } = &self.arguments.target;
        let text = match message {
            Some(message) => Worktree::open(layout.clone())?
                .list_pending_inputs()?
                .remove(message)
                .map(|input| input.trim_start().to_owned()),
            None => text.clone(),
        };
        if let Some(text) = text.filter(|text| !text.is_empty()) {
            self.report.running_call_count =
                layout.redact_spooled_events(&text, self.arguments.dry_run)?;
        }
        Ok(())
    }

    /// Calls `visit` with each working directory of the repository, and reports the failures that it returns.
    fn visit_worktrees(
        &mut self,
        layout: &Layout,
        visit: impl Fn(&mut Worktree) -> Result<Vec<String>>,
    ) -> Result<()> {
        let layout = Layout::discover(layout.get_root())?;
        let others = Worktree::open(layout.clone())?.list_other_worktrees()?;
        let own_root = layout.get_root().to_owned();
        for layout in others.into_iter().chain([layout]) {
            let root = layout.get_root().to_owned();
            let open_worktree = match root == own_root {
                true => Worktree::open,
                false => Worktree::open_other,
            };
            let result = open_worktree(layout)
                .map_err(Into::into)
                .and_then(|mut worktree| visit(&mut worktree));
            let failures = result.unwrap_or_else(|error| vec![format!("{error:#}")]);
            self.report.failures.extend(
                failures
                    .iter()
                    .map(|failure| format!("directory {root:?}: {failure}")),
            );
        }
        Ok(())
    }

    fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.arguments.timeout_ms)
    }

    fn erase_occurrences(
        &mut self,
        thread: &mut StoredThread,
        is_current: bool,
        mut found: Occurrences,
    ) -> Result<()> {
        let store = &thread.store;
        found
            .redaction
            .exclude_blob_ranges(&self.reused_blob_ranges);
        self.blob_ranges.extend(&found.redaction.blob_ranges);
        let report = ThreadReport::new(store.get_thread(), &found);
        if !self.arguments.dry_run && !found.redaction.is_empty() {
            let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
            let version =
                replica.write(|transaction| transaction.redact(found.redaction.clone()))?;
            if is_current {
                self.report.version = Some(version);
            }
            thread.has_blob_redaction |= report.blob_count > 0;
        }
        self.report.add_thread(report);
        if !self.arguments.dry_run {
            store.finish_erasure()?;
        }
        Ok(())
    }

    fn locate_target(&mut self, store: &Store) -> Result<Occurrences> {
        let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
        let Target {
            text,
            path,
            message,
            blob,
        } = &self.arguments.target;
        let mut found = Occurrences::default();
        if let Some(text) = text {
            found = replica.get_document().search_text(text)?;
        } else if let Some(path) = path {
            found = self
                .arguments
                .locate_file_range(replica.get_document(), path)?;
            let describe_thread = |thread| {
                format!("the text was moved from thread {thread:?}; --text erases it there too")
            };
            self.report
                .failures
                .extend(found.origin_threads.iter().map(describe_thread));
        } else if let &Some(message) = message {
            found.redaction = replica.get_document().locate_message(message)?;
            found.messages.insert(message);
        } else if let &Some(blob) = blob {
            ensure!(
                replica.get_store().has_blob(blob)?,
                "blob {blob} is not in this store"
            );
            found.redaction.blobs.push(blob);
        }
        self.reused_blob_ranges
            .append(&mut found.reused_blob_ranges);
        Ok(found)
    }
}
