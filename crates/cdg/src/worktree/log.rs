//! `cdg log`: the messages, with the files that each changed.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::Result;
use cdg_api::history::{LogEntry, LogOptions, list_log_entries};
use cdg_api::revisions::split_revisions;
use cdg_delta::Certainty;
use cdg_worktree::Worktree;

use super::arguments::TraceArguments;
use super::blame::format_certainty;
use super::messages::print_message;
use super::output::{FormatArguments, Style, format_count};
use super::sources::Source;

const MAX_PRINTED_PATH_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct LogArguments {
    /// HEAD, a branch, or delta IDs [default: HEAD]
    #[arg(value_name = "REVISION")]
    revisions: Vec<String>,
    /// Only messages that changed these files and directories, following renames
    #[arg(last = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// List the prompts behind these lines instead: START,END:FILE or START,+COUNT:FILE
    #[arg(short = 'L', value_name = "RANGE", conflicts_with_all = ["paths", "all", "grep"])]
    line_range: Option<String>,
    #[command(flatten)]
    trace: TraceArguments,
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

fn print_range_prompts(arguments: &LogArguments, range: &str) -> Result<()> {
    anyhow::ensure!(
        arguments.revisions.len() <= 1,
        "-L takes at most one revision"
    );
    let mut source = Source::open_current()?;
    let web_url = arguments.trace.links.get_web_url(source.get_config());
    let revision = arguments.revisions.first().map(String::as_str);
    let mut prompts =
        source.list_prompts(range, &arguments.trace.create_options(&web_url, revision))?;
    prompts.truncate(arguments.max_count.unwrap_or(usize::MAX));
    if arguments.reverse {
        prompts.reverse();
    }
    arguments
        .format
        .print_result(&HashMap::from([("prompts", &prompts)]), |printer| {
            if prompts.is_empty() {
                printer.print_line("No recorded prompt is behind these lines.")?;
            }
            for view in &prompts {
                let certainty = format_certainty(view.certainty);
                if arguments.oneline {
                    printer.print_line(view.prompt.format_summary() + &certainty)?;
                    continue;
                }
                print_message(printer, &view.prompt, false)?;
                let count = format_count(view.causes.len(), "message");
                printer.print_styled(
                    Style::Cyan,
                    format!("  through {count} of {}{certainty}", view.thread),
                )?;
                printer.print_line(format!("  {}", view.link))?;
                printer.print_line("")?;
            }
            Ok(())
        })
}

pub fn run_log(arguments: LogArguments) -> Result<()> {
    if let Some(range) = &arguments.line_range {
        return print_range_prompts(&arguments, range);
    }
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
    let options = LogOptions {
        filter,
        max_count: arguments.max_count,
        grep: arguments.grep.as_deref(),
    };
    let mut entries = list_log_entries(&mut worktree, &version, &options)?;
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
                print_message(printer, message, false)?;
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
