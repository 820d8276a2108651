//! `cdg log`: the messages, with the files that each changed.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use cdg_client::Document;
use cdg_delta::{FileId, Operation, RunHeader};
use cdg_graph::{DeltaId, Frontier};
use serde::Serialize;

use super::arguments::{PathFilter, split_revisions};
use super::messages::MessageView;
use super::output::{FormatArguments, Style, format_count};

const MAX_PRINTED_PATH_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct LogArguments {
    /// HEAD, a branch, or delta IDs [default: HEAD]
    #[arg(value_name = "REVISION")]
    revisions: Vec<String>,
    /// Only messages that changed these files and directories, following renames
    #[arg(last = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Print at most this many messages
    #[arg(short = 'n', long, value_name = "COUNT")]
    max_count: Option<usize>,
    /// Include every branch
    #[arg(long)]
    all: bool,
    /// Only messages that contain this text
    #[arg(long, value_name = "TEXT")]
    grep: Option<String>,
    /// Print one line for each message
    #[arg(long)]
    oneline: bool,
    /// Print the oldest message first
    #[arg(long)]
    reverse: bool,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Serialize)]
struct LogEntry {
    #[serde(flatten)]
    message: MessageView,
    paths: BTreeSet<Arc<str>>,
}

pub fn run_log(arguments: LogArguments) -> Result<()> {
    let mut worktree = super::open_settled_worktree()?;
    let (versions, filter) = split_revisions(&mut worktree, &arguments.revisions, arguments.paths)?;
    let version = if arguments.all {
        worktree.get_document().get_graph().get_frontier()
    } else if versions.is_empty() {
        worktree.get_head()?
    } else {
        versions
            .iter()
            .flat_map(|version| version.iter().copied())
            .collect()
    };
    let mut paths_by_cause = list_paths_by_cause(worktree.get_document(), &version, &filter)?;
    let mut entries = Vec::new();
    for id in worktree
        .get_document()
        .list_message_ids(&version)?
        .into_iter()
        .rev()
    {
        if Some(entries.len()) == arguments.max_count {
            break;
        }
        let paths = paths_by_cause.remove(&id).unwrap_or_default();
        if filter.prefixes.is_empty() || !paths.is_empty() {
            let message = MessageView::load(&mut worktree, id)?;
            if arguments
                .grep
                .as_ref()
                .is_none_or(|pattern| message.text.contains(pattern))
            {
                entries.push(LogEntry { message, paths });
            }
        }
    }
    if arguments.reverse {
        entries.reverse();
    }
    arguments
        .format
        .print_result(&HashMap::from([("messages", &entries)]), |printer| {
            for LogEntry { message, paths } in &entries {
                if arguments.oneline {
                    printer.print_line(message.format_summary())?;
                    continue;
                }
                message.print_block(printer, false)?;
                for path in paths.iter().take(MAX_PRINTED_PATH_COUNT) {
                    printer.print_styled(Style::Cyan, format!("  changed {path}"))?;
                }
                if paths.len() > MAX_PRINTED_PATH_COUNT {
                    let count = format_count(paths.len() - MAX_PRINTED_PATH_COUNT, "more file");
                    printer.print_styled(Style::Cyan, format!("  changed {count}"))?;
                }
                printer.print_line("")?;
            }
            Ok(())
        })
}

pub fn list_headers(document: &mut Document, version: &Frontier) -> Result<Vec<RunHeader>> {
    let deltas = document.list_history(version, cdg_core::HistoryFilter::All)?;
    deltas
        .into_iter()
        .map(|delta| Ok(document.get_run_header(delta)?))
        .collect()
}

/// Maps each message to the files that it changed, under their last paths.
fn list_paths_by_cause(
    document: &mut Document,
    version: &Frontier,
    filter: &PathFilter,
) -> Result<HashMap<DeltaId, BTreeSet<Arc<str>>>> {
    let headers = list_headers(document, version)?;
    let mut paths: HashMap<FileId, Arc<str>> = HashMap::new();
    for header in &headers {
        match &header.operation {
            Operation::CreateFile { path, .. } => {
                paths.extend([(FileId::Created(header.id), path.clone())])
            }
            Operation::RenameFile { file, path } => paths.extend([(*file, path.clone())]),
            Operation::Import { manifest, .. } if !manifest.is_empty() => {
                paths.extend(
                    document
                        .list_files(&[header.id])?
                        .into_iter()
                        .map(|entry| (entry.file, entry.path)),
                );
            }
            _ => {}
        }
    }
    let mut paths_by_cause: HashMap<_, BTreeSet<_>> = HashMap::new();
    for header in &headers {
        let file = header
            .operation
            .get_file()
            .unwrap_or(FileId::Created(header.id));
        if let Some(path) = paths.get(&file).filter(|path| filter.matches_path(path)) {
            paths_by_cause
                .entry(header.cause)
                .or_default()
                .insert(path.clone());
        }
    }
    Ok(paths_by_cause)
}
