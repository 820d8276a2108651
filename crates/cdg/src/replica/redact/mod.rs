//! `cdg redact`.

mod project;
mod report;

use std::collections::BTreeSet;
use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_client::sync::{ServerConfig, SyncTimeout};
use cdg_client::{Replica, Store, get_default_author};
use cdg_core::{MAIN_BRANCH, Occurrences, Unit};
use cdg_delta::{BlobId, BlobRange};
use cdg_graph::{DeltaId, Frontier};
use cdg_protocol::ThreadName;
use cdg_server::redaction::ThreadReport;
use cdg_worktree::{Layout, LocalThread, Worktree, start_sync_driver};

use self::report::Report;
use super::StoreArgument;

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
    /// With --path: the branch whose file is read; the redaction takes effect on all branches
    #[arg(long, default_value = MAIN_BRANCH)]
    branch: String,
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
    #[arg(long, requires_all = ["text", "server"], conflicts_with_all = ["thread_only", "dry_run", "json"])]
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
    arguments: &'a Arguments,
    server: Option<ServerConfig>,
    /// The ranges that earlier threads had in blobs, which later threads may share.
    blob_ranges: BTreeSet<BlobRange>,
    report: Report,
}

pub fn run_command(mut arguments: Arguments) -> Result<ExitCode> {
    if arguments.target.text.as_deref() == Some("-") {
        let text = std::io::read_to_string(std::io::stdin()).context("failed to read stdin")?;
        arguments.target.text = Some(text.trim_end_matches(['\r', '\n']).to_owned());
    }
    let mut redactor = Redactor {
        arguments: &arguments,
        server: ServerConfig::find(arguments.server.as_deref())?,
        blob_ranges: BTreeSet::new(),
        report: Report::default(),
    };
    if let (true, Some(text)) = (arguments.allow, &arguments.target.text) {
        let thread: ThreadName = arguments.store.open_store()?.0.get_thread().parse()?;
        redactor.set_fingerprint(thread.get_project(), text)?;
        return Ok(ExitCode::SUCCESS);
    }
    redactor.report.acknowledged = redactor.server.is_some() && !arguments.dry_run;
    redactor.redact_project()?;

    let (report, output) = (redactor.report, &mut std::io::stdout().lock());
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string(&report)?)?;
    } else {
        report.write_text(output, arguments.dry_run)?;
    }
    for failure in &report.failures {
        eprintln!("incomplete: {failure}");
    }
    ensure!(
        !report.threads.is_empty() || report.running_call_count > 0,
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
        let (mut store, layout) = self.arguments.store.open_store()?;
        if let Some(layout) = &layout {
            self.visit_worktrees(layout, |worktree| {
                Ok(worktree.record_changes().map(|_| Vec::new())?)
            })?;
            self.redact_running_calls(layout)?;
            store = self.open_local_store(layout.get_local_thread())?;
        }
        if let (Some(text), false) = (&self.arguments.target.text, self.arguments.thread_only) {
            let thread = store.get_thread().parse()?;
            let local_threads = project::list_local_threads(&thread, layout.as_ref())?;
            self.print_threads(&thread, &local_threads);
            self.report.version = self.redact_store(&store)?;
            self.redact_other_threads(text, &thread, &local_threads);
        } else {
            self.report.version = self.redact_store(&store)?;
        }
        let Some(layout) =
            layout.filter(|_| !self.arguments.dry_run && !self.report.threads.is_empty())
        else {
            return Ok(());
        };
        self.visit_worktrees(&layout, |worktree| {
            if worktree.get_document().get_redaction_count() == 0 {
                return Ok(Vec::new());
            }
            let (mut blocked_files, head) =
                (worktree.update_files()?.blocked_files, worktree.get_head()?);
            let redacted_paths = worktree.get_document().list_redacted_paths(&head)?;
            blocked_files.retain(|file| redacted_paths.contains(&file.path.as_str().into()));
            Ok(blocked_files
                .iter()
                .map(|file| format!("file {:?} was not updated: {}", file.path, file.reason))
                .collect())
        })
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
        for layout in others.into_iter().chain([layout]) {
            let root = layout.get_root().to_owned();
            let result = Worktree::open(layout)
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

    fn sync_store(&self, store: &Store) -> cdg_worktree::Result<()> {
        if let Some(server) = &self.server {
            start_sync_driver(store, server)?.sync(SyncTimeout::Silence(self.get_timeout()))?;
        }
        Ok(())
    }

    fn open_local_store(&self, thread: &LocalThread) -> Result<Store> {
        Ok(match self.server {
            Some(_) => thread
                .claim_name(|store| self.sync_store(store))?
                .open_store()?,
            None => thread.open_store()?,
        })
    }

    /// Redacts the target in one thread. Returns the redaction deltas, if it wrote any.
    fn redact_store(&mut self, store: &Store) -> Result<Option<Frontier>> {
        self.sync_store(store).context(
            "failed to download the latest deltas, so nothing was redacted in the thread",
        )?;
        let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
        let mut found = self.locate_target(&mut replica)?;
        (replica.get_document()).add_shared_ranges(&self.blob_ranges, &mut found)?;
        self.blob_ranges.extend(&found.redaction.blob_ranges);
        self.report
            .add_thread(ThreadReport::new(store.get_thread(), &found));
        if self.arguments.dry_run || found.redaction.is_empty() {
            return Ok(None);
        }
        let version = replica.write(|transaction| transaction.redact(found.redaction.clone()))?;
        store.finish_erasure()?;
        if let Err(error) = self.sync_store(store) {
            self.report.acknowledged = false;
            self.report.failures.push(format!(
                "thread {:?}: the redaction was not uploaded: {error}",
                store.get_thread()
            ));
        }
        Ok(Some(version))
    }

    fn locate_target(&mut self, replica: &mut Replica) -> Result<Occurrences> {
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
            found = self.locate_file_range(replica, path)?;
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
        Ok(found)
    }

    fn locate_file_range(&self, replica: &mut Replica, path: &str) -> Result<Occurrences> {
        let &Arguments {
            offset,
            length,
            ref version,
            ref branch,
            ..
        } = self.arguments;
        let document = replica.get_document();
        let head = document.get_head(branch)?;
        let version = if version.is_empty() {
            &head[..]
        } else {
            version
        };
        let is_binary = document
            .find_file(version, path)?
            .is_some_and(|entry| entry.blob.is_some());
        let file_length = match is_binary {
            true => document.read_file_bytes(version, path)?.len() as u64,
            false => document.get_file_length(version, path, Unit::Scalar)?,
        };
        let length = length.unwrap_or(file_length.saturating_sub(offset));
        ensure!(
            length > 0,
            "the range of {path:?} at offset {offset} is empty"
        );
        let is_whole_blob = is_binary && (offset, length) == (0, file_length);
        Ok(document.search_file_range(
            version,
            path,
            offset,
            if is_whole_blob { 0 } else { length },
        )?)
    }
}
