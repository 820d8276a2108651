//! `cdg blame`: from a character, a line or a file to the messages that caused it.

use std::collections::HashMap;
use std::io;

use anyhow::{Context, Result};
use cdg_core::{BlameSpan, Unit};
use cdg_graph::{DeltaId, Frontier};
use cdg_web::Link;
use cdg_worktree::Worktree;
use serde::Serialize;
use serde_json::json;

use super::arguments::{Line, LinkArguments, Location, list_lines};
use super::messages::{Authorship, MAX_PREVIEW_LINE_LENGTH, MessageView};
use super::output::{FormatArguments, Printer, Style, escape_controls, format_time, truncate_text};

#[derive(clap::Args)]
pub struct BlameArguments {
    /// Lines and columns count from 1. A line without a column means its newest character
    #[arg(value_name = "FILE[:LINE[:COLUMN]]")]
    location: String,
    /// Blame this version instead of the file on disk
    #[arg(short, long)]
    revision: Option<String>,
    #[command(flatten)]
    links: LinkArguments,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Serialize)]
struct CharacterBlame<'a> {
    delta: DeltaId,
    #[serde(flatten)]
    authorship: Authorship,
    time: u64,
    /// Whether the cause was inferred from timing.
    inferred: bool,
    messages: Vec<MessageView>,
    path: &'a str,
    line: usize,
    column: u64,
    offset: u64,
    version: &'a Frontier,
    link: String,
}

#[derive(Serialize)]
struct LineBlame<'a> {
    #[serde(flatten)]
    line: Line<'a>,
    delta: DeltaId,
    message: DeltaId,
}

pub fn run_blame(arguments: BlameArguments) -> Result<()> {
    let mut worktree = super::open_recorded_worktree()?;
    let location = Location::parse(&worktree, &arguments.location)?;
    let (version, text) = location.read_text(&mut worktree, arguments.revision.as_deref())?;
    let path = location.path.as_str();
    let Some(line) = location.find_line(&text)? else {
        return print_file_blame(&mut worktree, &version, path, &text, arguments.format);
    };
    let (offset, length) = match location.column {
        Some(column) => (line.offset + column as u64 - 1, 1),
        None => (line.offset, line.length),
    };
    let span = find_newest_span(&mut worktree, &version, path, offset, length)?;
    let header = worktree.get_document().get_run_header(span.delta)?;
    let link = Link {
        thread: Some(worktree.get_layout().get_thread()),
        version: &version,
        path: Some(path),
        offset: Some(span.offset),
        ..Link::default()
    };
    let blame = CharacterBlame {
        link: link.format_url(&arguments.links.web_url),
        delta: span.delta,
        authorship: Authorship::load(&worktree, span.delta, header.author)?,
        time: header.time_ms,
        inferred: header.certainty != cdg_delta::Certainty::Exact,
        messages: MessageView::load_chain(&mut worktree, span.message)?,
        path,
        line: line.number,
        column: span.offset - line.offset + 1,
        offset: span.offset,
        version: &version,
    };
    arguments.format.print_result(&blame, |printer| {
        print_character_blame(printer, &blame, line.text)
    })?;
    worktree.get_document().save_snapshots()?;
    Ok(())
}

fn find_newest_span(
    worktree: &mut Worktree,
    version: &Frontier,
    path: &str,
    offset: u64,
    length: u64,
) -> Result<BlameSpan> {
    let document = worktree.get_document();
    let spans = document.blame_file(version, path, offset, Some(length), Unit::Scalar)?;
    let newest = spans
        .into_iter()
        .max_by_key(|span| (document.get_graph().get_depth(span.delta), span.delta));
    newest.with_context(|| format!("{path} has no character at offset {offset}"))
}

fn print_character_blame(
    printer: &mut Printer,
    blame: &CharacterBlame<'_>,
    line: &str,
) -> io::Result<()> {
    printer.print_styled(
        Style::Bold,
        format!("{}:{}:{}", blame.path, blame.line, blame.column),
    )?;
    let index = blame.column as usize - 1;
    let skipped_count = index.saturating_sub(MAX_PREVIEW_LINE_LENGTH / 2);
    let excerpt: String = line
        .chars()
        .skip(skipped_count)
        .take(MAX_PREVIEW_LINE_LENGTH)
        .collect();
    let prefix: String = excerpt.chars().take(index - skipped_count).collect();
    let prefix_width =
        unicode_width::UnicodeWidthStr::width(&*escape_controls(&prefix.replace('\t', "    ")));
    printer.print_line(format!("    {}", excerpt.replace('\t', "    ")))?;
    printer.print_styled(Style::Cyan, format!("    {:prefix_width$}^", ""))?;
    printer.print_line(format!("Delta:  {}", blame.delta))?;
    printer.print_line(format!("Author: {}", blame.authorship))?;
    printer.print_line(format!("Date:   {}", format_time(blame.time)))?;
    if blame.inferred {
        printer.print_line("Cause:  inferred from timing")?;
    }
    printer.print_line(format!("Link:   {}", blame.link))?;
    for message in &blame.messages {
        printer.print_line("")?;
        message.print_block(printer, false)?;
    }
    Ok(())
}

/// Prints each line with the number of the message behind its newest character, then the messages.
fn print_file_blame(
    worktree: &mut Worktree,
    version: &Frontier,
    path: &str,
    text: &str,
    format: FormatArguments,
) -> Result<()> {
    let (mut lines, mut messages, mut message_indexes) = (Vec::new(), Vec::new(), HashMap::new());
    for line in list_lines(text) {
        let BlameSpan { delta, message, .. } =
            find_newest_span(worktree, version, path, line.offset, line.length)?;
        if let std::collections::hash_map::Entry::Vacant(entry) = message_indexes.entry(message) {
            entry.insert(messages.len());
            messages.push(MessageView::load(worktree, message)?);
        }
        lines.push(LineBlame {
            line,
            delta,
            message,
        });
    }
    let result = format
        .json
        .then(|| json!({ "path": path, "version": version, "lines": lines, "messages": messages }));
    format.print_result(&result, |printer| {
        let format_label = |(message, number): (&MessageView, usize)| {
            truncate_text(&format!("[{number}] {}", message.authorship), 40).into_owned()
        };
        let labels: Vec<String> = messages.iter().zip(1..).map(format_label).collect();
        let label_width = labels
            .iter()
            .map(|label| label.chars().count())
            .max()
            .unwrap_or(0);
        let number_width = lines.len().to_string().len();
        for LineBlame { line, message, .. } in &lines {
            let label = &labels[message_indexes[message]];
            printer.print_line(format!(
                "{label:label_width$} {:number_width$}) {}",
                line.number, line.text
            ))?;
        }
        printer.print_line("")?;
        let mut numbered = messages.iter().zip(1..);
        numbered.try_for_each(|(message, number)| {
            printer.print_styled(
                Style::Yellow,
                format!("[{number}] {}", message.format_summary()),
            )
        })
    })
}
