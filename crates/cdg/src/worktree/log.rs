//! `cdg log`: the messages, with the files that each changed.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use cdg_delta::Certainty;
use cdg_graph::DeltaId;
use cdg_worktree::{Worktree, read_with_transcripts};
use serde::Serialize;

use super::arguments::split_revisions;
use super::blame::format_certainty;
use super::messages::MessageView;
use super::output::{FormatArguments, Style, format_count};

const MAX_PAGE_LENGTH: usize = 4096;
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
    paths: Vec<Arc<str>>,
    /// The lowest certainty of the message's changes to each file.
    certainties: BTreeMap<Arc<str>, Certainty>,
}

pub fn run_log(arguments: LogArguments) -> Result<()> {
    let mut worktree = super::open_worktree_for_reading(Worktree::record_settled_changes)?;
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
    let list_paths = |worktree: &mut Worktree, messages: Option<&[DeltaId]>| -> Result<_> {
        let mut paths_by_cause = worktree
            .get_document()
            .list_changed_paths(&version, messages)?;
        paths_by_cause.retain(|_, paths| {
            paths.retain(|path, _| filter.matches_path(path));
            !paths.is_empty()
        });
        Ok(paths_by_cause)
    };
    let filtered_paths = (!filter.prefixes.is_empty())
        .then(|| list_paths(&mut worktree, None))
        .transpose()?;
    let (mut messages, mut before) = (Vec::new(), None);
    let max_count = arguments.max_count.unwrap_or(usize::MAX);
    let mut page_length = max_count.min(MAX_PAGE_LENGTH);
    while messages.len() < max_count {
        let mut ids =
            worktree
                .get_document()
                .list_recent_message_ids(&version, before, page_length)?;
        if ids.is_empty() {
            break;
        }
        (before, page_length) = (ids.last().copied(), MAX_PAGE_LENGTH.min(2 * page_length));
        ids.retain(|id| {
            filtered_paths
                .as_ref()
                .is_none_or(|paths| paths.contains_key(id))
        });
        let mut page = read_with_transcripts(worktree.get_document(), |document| {
            document.select_messages(&version, &ids)
        })?;
        page.retain(|message| {
            arguments
                .grep
                .as_ref()
                .is_none_or(|pattern| message.text.contains(pattern))
        });
        messages.extend(
            page.iter()
                .map(|message| message.message)
                .take(max_count - messages.len()),
        );
    }
    let mut paths_by_cause = match filtered_paths {
        Some(paths) => paths,
        None => list_paths(&mut worktree, Some(&messages))?,
    };
    let (mut entries, inputs) = (Vec::new(), worktree.list_pending_inputs()?);
    for id in messages {
        let certainties = paths_by_cause.remove(&id).unwrap_or_default();
        entries.push(LogEntry {
            message: MessageView::load(worktree.get_document(), &inputs, id)?,
            paths: certainties.keys().cloned().collect(),
            certainties,
        });
    }
    if arguments.reverse {
        entries.reverse();
    }
    arguments
        .format
        .print_result(&HashMap::from([("messages", &entries)]), |printer| {
            for LogEntry {
                message,
                paths,
                certainties,
            } in &entries
            {
                if arguments.oneline {
                    let certainty = certainties
                        .values()
                        .copied()
                        .max()
                        .unwrap_or(Certainty::Exact);
                    printer.print_line(message.format_summary() + &format_certainty(certainty))?;
                    continue;
                }
                message.print_block(printer, false)?;
                for (path, &certainty) in certainties.iter().take(MAX_PRINTED_PATH_COUNT) {
                    printer.print_styled(
                        Style::Cyan,
                        format!("  changed {path}{}", format_certainty(certainty)),
                    )?;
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
