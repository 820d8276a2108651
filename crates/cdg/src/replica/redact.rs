//! `cdg redact`.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_client::{Replica, Store, get_default_author};
use cdg_core::{MAIN_BRANCH, Redaction, Unit};
use cdg_delta::BlobId;
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::{Layout, Worktree, start_sync_driver};

use super::StoreArgument;
use super::retained_text::{list_retained_files, rewrite_files};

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
    /// The branch whose files are read and rewritten; the redaction takes effect on all branches
    #[arg(long, default_value = MAIN_BRANCH)]
    branch: String,
    #[command(flatten)]
    store: StoreArgument,
    /// Comma-separated host:port of any nodes. Without it, the next sync spreads the redaction
    #[arg(long, env = "CDG_SERVER")]
    server: Option<String>,
    /// The timeout of each sync
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u64,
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
    /// Erase every occurrence of TEXT; "-" reads it from stdin, to keep it out of shell history
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// Erase a range of this file, or its blob if it is binary
    #[arg(long)]
    path: Option<String>,
    /// Erase the text of this message
    #[arg(long, value_name = "ID")]
    message: Option<DeltaId>,
    /// Erase this blob
    #[arg(long, value_name = "ID")]
    blob: Option<BlobId>,
}

#[derive(serde::Serialize)]
struct Report {
    character_count: u64,
    blob_count: usize,
    /// The imported files whose remaining text is written again.
    rewritten_paths: Vec<Arc<str>>,
    /// The redaction deltas; absent in a dry run.
    version: Option<Frontier>,
    acknowledged: bool,
}

pub fn run_command(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    if arguments.target.text.as_deref() == Some("-") {
        let text = std::io::read_to_string(std::io::stdin()).context("failed to read stdin")?;
        arguments.target.text = Some(text.trim_end_matches(['\r', '\n']).to_owned());
    }
    let (store, layout) = arguments.store.open_store()?;
    let mut worktrees = layout.map(open_worktrees).transpose()?.unwrap_or_default();
    for worktree in &mut worktrees {
        worktree.record_changes()?;
    }
    let driver = arguments
        .server
        .as_deref()
        .map(|server| start_driver(server, &store))
        .transpose()?;
    let sync = || {
        driver
            .as_ref()
            .map(|driver| driver.sync(Duration::from_millis(arguments.timeout_ms)))
            .transpose()
    };
    sync().context(
        "failed to download the latest deltas, which may hold further occurrences; \
         nothing was redacted",
    )?;

    let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
    let head = replica.switch_branch(&arguments.branch)?;
    let (redaction, selected_text) = locate_target(&mut replica, &head, &arguments)?;
    ensure!(
        !redaction.is_empty(),
        "nothing in thread {:?} matches",
        store.get_thread()
    );
    let retained_files = match &selected_text {
        Some(text) => list_retained_files(replica.get_document(), &head, &redaction.blobs, text)?,
        None => Vec::new(),
    };
    let mut report = Report {
        character_count: redaction
            .ranges
            .iter()
            .map(|range| u64::from(range.length))
            .sum(),
        blob_count: redaction.blobs.len(),
        rewritten_paths: retained_files
            .iter()
            .map(|file| file.path.clone())
            .collect(),
        version: None,
        acknowledged: false,
    };
    if !arguments.dry_run {
        let (version, _) = replica.write_at(Some(&head), |transaction| {
            rewrite_files(transaction, &retained_files)?;
            transaction.redact(redaction.clone())
        })?;
        report.version = Some(version);
        store.finish_erasure()?;
        for worktree in &mut worktrees {
            worktree.update_files()?;
        }
        report.acknowledged = sync()
            .context("redacted locally only; the next sync uploads the redaction")?
            .is_some();
    }
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print_report(&report);
    }
    Ok(ExitCode::SUCCESS)
}

fn start_driver(server: &str, store: &Store) -> anyhow::Result<SyncDriver> {
    let config = ServerConfig::from_environment(Some(server))?;
    Ok(start_sync_driver(store, &config)?)
}

/// Opens the working directory of `layout`, and the others that share its store.
fn open_worktrees(layout: Layout) -> Result<Vec<Worktree>, cdg_worktree::Error> {
    let worktree = Worktree::open(layout)?;
    let others = worktree
        .list_linked_worktrees()?
        .into_iter()
        .map(Worktree::open);
    others.chain([Ok(worktree)]).collect()
}

/// Also returns the selected text, if the target is a part of a text file.
fn locate_target(
    replica: &mut Replica,
    head: &[DeltaId],
    arguments: &Arguments,
) -> anyhow::Result<(Redaction, Option<String>)> {
    let mut selected_text = arguments.target.text.clone();
    let document = replica.get_document();
    let redaction = match &arguments.target {
        Target {
            text: Some(text), ..
        } => document.locate_text(text)?,
        Target {
            message: Some(message),
            ..
        } => document.locate_message(*message)?,
        Target {
            path: Some(path), ..
        } => {
            let version = if arguments.version.is_empty() {
                head
            } else {
                &arguments.version
            };
            let is_binary = document
                .find_file(version, path)?
                .is_some_and(|entry| entry.blob.is_some());
            let length = match arguments.length {
                Some(length) => length,
                None if is_binary => 0,
                None => document
                    .get_file_length(version, path, Unit::Scalar)?
                    .saturating_sub(arguments.offset),
            };
            if !is_binary {
                let text = document.read_file(version, path)?;
                let characters = text.chars().skip(arguments.offset as usize);
                selected_text = Some(characters.take(length as usize).collect());
            }
            document.locate_file_range(version, path, arguments.offset, length)?
        }
        Target { blob, .. } => {
            let blob = blob.expect("the argument group requires one target");
            ensure!(
                replica.get_store().has_blob(blob)?,
                "blob {blob} is not in this store"
            );
            Redaction {
                ranges: Vec::new(),
                blobs: vec![blob],
            }
        }
    };
    Ok((redaction, selected_text))
}

fn print_report(report: &Report) {
    let amount = format!(
        "{} characters and {} blobs",
        report.character_count, report.blob_count
    );
    if report.version.is_none() {
        println!("Would redact {amount}");
    } else if report.acknowledged {
        println!("Redacted {amount}; other replicas erase them at their next sync");
    } else {
        println!("Redacted {amount} in this store; sync to erase them everywhere");
    }
    for path in &report.rewritten_paths {
        println!("{path:?} keeps its other imported text on this branch and those that merge it");
    }
}
