//! `cdg blame`.

use std::collections::{BTreeMap, HashMap};
use std::io;

use anyhow::Result;
use cdg_api::blame::{
    Blame, BlameOptions, CharacterBlame, CommittedCharacterBlame, CommittedFileBlame, FileBlame,
    LinkView, find_prompt,
};
use cdg_api::messages::{MessageView, truncate_text};
use cdg_delta::Certainty;

use super::arguments::TraceArguments;
use super::messages::{MAX_PREVIEW_LINE_LENGTH, print_message};
use super::output::{FormatArguments, Printer, Style, escape_controls, format_time};
use super::sources::Source;

const INCOMPLETE_CALL_NOTE: &str =
    "Changed on disk, possibly by a tool call that has not completed.";
const DELETION_NOTE: &str = "The last change of this line deleted text here.";

#[derive(clap::Args)]
pub struct BlameArguments {
    /// Lines and columns count from 1. A line without a column means its last change, apart from whitespace
    #[arg(value_name = "FILE[:LINE[:COLUMN]]")]
    location: String,
    /// Blame this version instead of the file on disk
    #[arg(short, long)]
    revision: Option<String>,
    #[command(flatten)]
    trace: TraceArguments,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_blame(arguments: BlameArguments) -> Result<()> {
    let mut source = Source::open_current()?;
    let web_url = arguments.trace.links.get_web_url(source.get_config());
    let options = BlameOptions {
        has_spans: arguments.format.json,
        ..arguments
            .trace
            .create_options(&web_url, arguments.revision.as_deref())
    };
    let blame = source.blame_location(&arguments.location, &options)?;
    arguments
        .format
        .print_result(&blame, |printer| match &blame {
            Blame::Character(blame) => print_character_blame(printer, blame),
            Blame::File(blame) => print_file_blame(printer, blame),
            Blame::CommittedCharacter(blame) => print_committed_character(printer, blame),
            Blame::CommittedFile(blame) => print_committed_file(printer, blame),
        })
}

fn get_certainty_name(certainty: Certainty) -> &'static str {
    match certainty {
        Certainty::Exact => "exact",
        Certainty::Inferred => "inferred",
        Certainty::Unknown => "unknown",
    }
}

/// Returns a suffix, which is empty for an exact cause.
pub fn format_certainty(certainty: Certainty) -> String {
    match certainty {
        Certainty::Exact => String::new(),
        _ => format!(" ({} cause)", get_certainty_name(certainty)),
    }
}

fn print_character_blame(printer: &mut Printer, blame: &CharacterBlame) -> io::Result<()> {
    printer.print_styled(
        Style::Bold,
        format!("{}:{}:{}", blame.path, blame.line, blame.column),
    )?;
    let index = blame.column as usize - 1;
    let skipped_count = index.saturating_sub(MAX_PREVIEW_LINE_LENGTH / 2);
    let excerpt: String = blame
        .line_text
        .chars()
        .skip(skipped_count)
        .take(MAX_PREVIEW_LINE_LENGTH)
        .collect();
    let prefix: String = excerpt.chars().take(index - skipped_count).collect();
    let prefix_width =
        unicode_width::UnicodeWidthStr::width(&*escape_controls(&prefix.replace('\t', "    ")));
    printer.print_line(format!("    {}", excerpt.replace('\t', "    ")))?;
    printer.print_styled(Style::Cyan, format!("    {:prefix_width$}^", ""))?;
    if blame.deleted {
        printer.print_line(DELETION_NOTE)?;
    }
    printer.print_line(format!("Delta:  {}", blame.delta))?;
    let origin = &blame.origin;
    printer.print_line(format!("Thread: {}", origin.thread))?;
    printer.print_line(format!("Author: {}", origin.authorship))?;
    if let Some(time) = origin.time {
        printer.print_line(format!("Date:   {}", format_time(time)))?;
    }
    if origin.certainty != Certainty::Exact {
        printer.print_line(format!("Cause:  {}", get_certainty_name(origin.certainty)))?;
    }
    printer.print_line(format!("Link:   {}", blame.link))?;
    if origin.messages.is_empty() && origin.candidates.is_empty() {
        printer.print_line(
            "The messages are in that thread, which is not on this disk (use `cdg clone`).",
        )?;
    } else if origin.messages.is_empty() {
        printer.print_line(INCOMPLETE_CALL_NOTE)?;
    }
    for message in &origin.messages {
        printer.print_line("")?;
        print_message(printer, message, false)?;
    }
    let moves = blame
        .moved_by
        .as_ref()
        .map_or(&[][..], |cause| &cause.messages);
    let candidates = (origin.candidates.iter())
        .flat_map(|candidate| [&candidate.call].into_iter().chain(&candidate.prompt));
    for (title, messages) in [
        ("Candidates:", Vec::from_iter(candidates)),
        ("Moved or restored by:", Vec::from_iter(moves)),
    ] {
        if !messages.is_empty() {
            printer.print_line("")?;
            printer.print_styled(Style::Bold, title)?;
        }
        for message in messages {
            printer.print_line(format!("    {}", message.format_summary()))?;
        }
    }
    Ok(())
}

/// Prints each line with the number of the message behind its last change, then the messages.
fn print_file_blame(printer: &mut Printer, blame: &FileBlame) -> io::Result<()> {
    let (mut causes, mut numbers) = (Vec::new(), HashMap::new());
    let labels = Vec::from_iter(blame.lines.iter().map(|line| {
        let cause = &blame.causes[&line.message];
        let number = numbers.entry(line.message).or_insert_with(|| {
            causes.push(cause);
            causes.len()
        });
        let label = format!("[{number}] {}", cause.authorship);
        format!(
            "{}{}",
            truncate_text(&label, 40),
            format_certainty(line.certainty)
        )
    }));
    let label_width = (labels.iter().map(|label| label.chars().count()).max()).unwrap_or(0);
    let number_width = labels.len().to_string().len();
    for (line, label) in blame.lines.iter().zip(&labels) {
        printer.print_line(format!(
            "{label:label_width$} {:number_width$}) {}",
            line.line, line.text
        ))?;
    }
    printer.print_line("")?;
    causes.iter().zip(1..).try_for_each(|(cause, number)| {
        let summary = cause.messages.first().map(MessageView::format_summary);
        let summary = summary.unwrap_or_else(|| match cause.candidates.is_empty() {
            true => format!("A message in thread {}", cause.thread),
            false => INCOMPLETE_CALL_NOTE.to_owned(),
        });
        printer.print_styled(Style::Yellow, format!("[{number}] {summary}"))
    })
}

fn format_prompt(thread: &str, prompt: Option<&MessageView>) -> String {
    format!(
        "{thread} {}",
        prompt.map(MessageView::format_summary).unwrap_or_default()
    )
}

fn print_committed_character(
    printer: &mut Printer,
    blame: &CommittedCharacterBlame,
) -> io::Result<()> {
    printer.print_styled(
        Style::Bold,
        format!("{}:{}:{}", blame.path, blame.line, blame.column),
    )?;
    printer.print_line(format!(
        "    {}",
        truncate_text(&blame.line_text, MAX_PREVIEW_LINE_LENGTH)
    ))?;
    if blame.deleted {
        printer.print_line(DELETION_NOTE)?;
    }
    printer.print_line(format!(
        "Commit: {}",
        blame.commit.as_deref().unwrap_or("not committed")
    ))?;
    if let Some(link) = &blame.link {
        return print_link(printer, link);
    }
    printer.print_line(match blame.candidates[..] {
        [] => "Cause:  not recorded",
        _ => "Cause:  unknown; these candidates fit equally well:",
    })?;
    blame.candidates.iter().try_for_each(|link| {
        let prompt = find_prompt(link.messages.iter());
        printer.print_line(format!("    {}", format_prompt(&link.cause.thread, prompt)))?;
        printer.print_line(format!("        {}", link.link))
    })
}

fn print_link(printer: &mut Printer, link: &LinkView) -> io::Result<()> {
    printer.print_line(format!("Delta:  {}", link.delta))?;
    printer.print_line(format!("Thread: {}", link.cause.thread))?;
    printer.print_line(format!("Author: {}", link.cause.get_authorship()))?;
    printer.print_line(format!("Date:   {}", format_time(link.time)))?;
    printer.print_line(format!(
        "Cause:  {}",
        get_certainty_name(link.cause.certainty)
    ))?;
    printer.print_line(format!("Link:   {}", link.link))?;
    link.messages.iter().try_for_each(|message| {
        printer.print_line("")?;
        print_message(printer, message, false)
    })
}

fn print_committed_file(printer: &mut Printer, blame: &CommittedFileBlame) -> io::Result<()> {
    let mut numbers = HashMap::new();
    for line in &blame.lines {
        let mut label = String::from_iter(line.causes.iter().map(|cause| {
            let prompt = blame.prompts.get(&(cause.thread.clone(), cause.message));
            let number = numbers.len() + 1;
            format!(
                "[{}] ",
                numbers
                    .entry(format_prompt(&cause.thread, prompt))
                    .or_insert(number)
            )
        }));
        label += match &line.causes[..] {
            [] => "not recorded",
            [cause] => get_certainty_name(cause.certainty),
            _ => "candidates",
        };
        printer.print_line(format!("{label:20} {:4}) {}", line.line, line.text))?;
    }
    printer.print_line("")?;
    let summaries = BTreeMap::from_iter(numbers.iter().map(|(summary, number)| (number, summary)));
    (summaries.iter()).try_for_each(|(number, summary)| {
        printer.print_styled(Style::Yellow, format!("[{number}] {summary}"))
    })
}
