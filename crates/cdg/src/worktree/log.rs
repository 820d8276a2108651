//! `cdg log` and `cdg show`: from messages to the edits that they caused.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cdg_client::Document;
use cdg_delta::{FileId, Operation, RunHeader};
use cdg_graph::{DeltaId, Frontier};
use cdg_web::Link;
use cdg_worktree::Worktree;
use serde::Serialize;
use serde_json::json;

use super::arguments::{LinkArguments, PathFilter, resolve_revision, split_revisions};
use super::messages::MessageView;
use super::output::{FormatArguments, Style, format_count};
use super::patch::{FilePatch, build_patches};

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

#[derive(clap::Args)]
pub struct ShowArguments {
    /// A message or delta ID, or REVISION:PATH for a file
    #[arg(default_value = "HEAD")]
    object: String,
    #[command(flatten)]
    links: LinkArguments,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Serialize)]
struct LogEntry {
    #[serde(flatten)]
    message: MessageView,
    paths: BTreeSet<Arc<str>>,
}

/// Consecutive deltas with one cause.
#[derive(Serialize)]
struct Edit {
    message: DeltaId,
    from: Frontier,
    to: Frontier,
    files: Vec<FilePatch>,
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

fn list_headers(document: &mut Document, version: &Frontier) -> Result<Vec<RunHeader>> {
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

pub fn run_show(arguments: ShowArguments) -> Result<()> {
    let mut worktree = super::open_settled_worktree()?;
    let object = &arguments.object;
    // A delta ID, a branch name and a path can each contain a colon.
    for (index, _) in object.match_indices(':') {
        if let Ok(version) = resolve_revision(&mut worktree, &object[..index]) {
            return show_file(
                &mut worktree,
                &version,
                &object[index + 1..],
                arguments.format,
            );
        }
    }
    let delta = *resolve_revision(&mut worktree, object)?
        .last()
        .context("the thread has no deltas")?;
    let document = worktree.get_document();
    let header = document.get_run_header(delta)?;
    let message = if matches!(header.operation, Operation::Message { .. }) {
        delta
    } else {
        header.cause
    };
    let edits = list_edits(document, message)?;
    let messages = MessageView::load_chain(&mut worktree, message)?;
    let link = Link {
        thread: Some(worktree.get_layout().get_thread()),
        message: Some(message),
        ..Link::default()
    };
    let link = link.format_url(&arguments.links.web_url);
    arguments.format.print_result(
        &json!({ "messages": messages, "edits": edits, "link": link }),
        |printer| {
            messages[0].print_block(printer, true)?;
            printer.print_line("")?;
            for parent in &messages[1..] {
                printer.print_line(format!("Parent: {}", parent.format_summary()))?;
            }
            printer.print_line(format!("Link:   {link}"))?;
            for edit in &edits {
                printer.print_line("")?;
                if edit.message != message {
                    printer
                        .print_styled(Style::Yellow, format!("through message {}", edit.message))?;
                }
                edit.files
                    .iter()
                    .try_for_each(|patch| patch.print_patch(printer))?;
            }
            Ok(())
        },
    )
}

/// Lists the edits, on any branch, of `message` and of the messages that it led to.
fn list_edits(document: &mut Document, message: DeltaId) -> Result<Vec<Edit>> {
    let mut causes = HashSet::from([message]);
    let mut edits: Vec<Edit> = Vec::new();
    let all_deltas = document.get_graph().get_frontier();
    for header in list_headers(document, &all_deltas)? {
        if !causes.contains(&header.cause) {
            continue;
        }
        match header.operation {
            Operation::Message { .. } => drop(causes.insert(header.id)),
            Operation::Fork | Operation::Merge { .. } | Operation::Import { .. } => {}
            _ => {
                let to = header.get_last_id().into();
                match edits.last_mut() {
                    Some(edit) if edit.message == header.cause && edit.to == header.parents => {
                        edit.to = to
                    }
                    _ => edits.push(Edit {
                        message: header.cause,
                        from: header.parents,
                        to,
                        files: Vec::new(),
                    }),
                }
            }
        }
    }
    for edit in &mut edits {
        edit.files = build_patches(
            document,
            &edit.from,
            &edit.to,
            &PathFilter {
                prefixes: Vec::new(),
            },
        )?;
    }
    edits.retain(|edit| !edit.files.is_empty());
    Ok(edits)
}

/// As in git, `path` is relative to the root unless it starts with `./` or `../`.
fn show_file(
    worktree: &mut Worktree,
    version: &Frontier,
    path: &str,
    format: FormatArguments,
) -> Result<()> {
    let mut path = path.to_owned();
    if path.starts_with("./") || path.starts_with("../") {
        path = worktree.get_layout().get_thread_path(Path::new(&path))?;
    }
    let bytes = worktree.get_document().read_file_bytes(version, &path)?;
    let result =
        json!({ "path": path, "version": version, "text": std::str::from_utf8(&bytes).ok() });
    format.print_result(&result, |printer| {
        printer.print_content(Style::Plain, &bytes)
    })
}
