//! `cdg review`.

use std::io;

use anyhow::Result;
use cdg_api::blame::{FileReview, GitCheckout, HunkReview, Review, review_commits};
use cdg_api::messages::truncate_text;
use cdg_client::sync::ServerConfig;

use super::arguments::TraceArguments;
use super::blame::format_certainty;
use super::messages::print_message;
use super::output::{FormatArguments, Printer, Style, escape_controls, format_count, format_time};

/// Forges limit the length of a comment.
const MAX_MARKDOWN_PROMPT_LENGTH: usize = 2000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Text,
    Markdown,
    Json,
}

#[derive(clap::Args)]
pub struct ReviewArguments {
    /// Git revisions. The changes start at their merge base, and HEAD may be omitted
    #[arg(value_name = "BASE..HEAD")]
    range: String,
    #[arg(long, value_enum, default_value = "text")]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    #[command(flatten)]
    trace: TraceArguments,
}

pub fn run_review(arguments: ReviewArguments) -> Result<()> {
    let (checkout, config) = (
        GitCheckout::find(".".as_ref())?,
        ServerConfig::from_environment(None)?,
    );
    let web_url = arguments.trace.links.get_web_url(Some(&config));
    let options = arguments.trace.create_options(&web_url, None);
    let review = review_commits(&checkout, &config, &arguments.range, &options)?;
    let json = arguments.json || arguments.format == Format::Json;
    FormatArguments { json }.print_result(&review, |printer| match arguments.format {
        Format::Markdown => print_markdown(printer, &review),
        _ => print_text(printer, &review),
    })
}

/// Returns the lines of `hunk`, and then the numbers of its prompts.
fn format_hunk(hunk: &HunkReview) -> String {
    let lines = match hunk.line_count {
        0 => {
            return format!(
                "before line {}: removed {}",
                hunk.line,
                format_count(hunk.removed_line_count, "line")
            );
        }
        1 => format!("line {}", hunk.line),
        count => format!("lines {}-{}", hunk.line, hunk.line + count - 1),
    };
    let prompts = hunk.prompts.iter();
    let mut causes = Vec::from_iter(prompts.map(|prompt| {
        format!(
            "[{}]{}",
            prompt.index + 1,
            format_certainty(prompt.certainty)
        )
    }));
    causes.extend(hunk.has_unrecorded_text.then(|| "not recorded".to_owned()));
    match causes.is_empty() {
        true => format!("{lines}: no new text"),
        false => format!("{lines}: {}", causes.join(", ")),
    }
}

fn format_file(file: &FileReview, format_path: fn(&str) -> String) -> String {
    let source = (file.old_path.as_deref()).map(|path| format!(" from {}", format_path(path)));
    format!(
        "{} ({}{})",
        format_path(&file.path),
        file.status,
        source.unwrap_or_default()
    )
}

fn print_text(printer: &mut Printer, review: &Review) -> io::Result<()> {
    for file in &review.files {
        printer.print_styled(Style::Bold, format_file(file, str::to_owned))?;
        (file.hunks.iter())
            .try_for_each(|hunk| printer.print_line(format!("  {}", format_hunk(hunk))))?;
    }
    if review.files.is_empty() {
        printer.print_line("No file differs.")?;
    }
    for (view, number) in review.prompts.iter().zip(1..) {
        printer.print_line("")?;
        printer.print_styled(
            Style::Cyan,
            format!("[{number}] {}  {}", view.thread, view.link),
        )?;
        print_message(printer, &view.prompt, false)?;
    }
    Ok(())
}

/// Returns a run of backticks that is longer than any in `text`.
fn create_delimiter(text: &str, min_length: usize) -> String {
    let longest_length = text.split(|character| character != '`').map(str::len).max();
    "`".repeat(min_length.max(longest_length.unwrap_or(0) + 1))
}

fn format_code_span(text: &str) -> String {
    let delimiter = create_delimiter(text, 1);
    format!("{delimiter} {} {delimiter}", escape_controls(text))
}

/// Users' text appears only in code spans and blocks, so that it stays text.
fn print_markdown(printer: &mut Printer, review: &Review) -> io::Result<()> {
    printer.print_line(format!(
        "## {} behind {}",
        format_count(review.prompts.len(), "prompt"),
        format_count(review.files.len(), "changed file")
    ))?;
    printer.print_line("")?;
    let project = format_code_span(&review.project);
    let empty_warning = review
        .is_project_empty
        .then(|| format!("project {project} has no indexed threads"));
    for warning in empty_warning
        .into_iter()
        .chain(review.coverage.format_warning())
    {
        printer.print_line(format!("Warning: {warning}."))?;
        printer.print_line("")?;
    }
    for file in &review.files {
        printer.print_line(format!("- {}", format_file(file, format_code_span)))?;
        (file.hunks.iter())
            .try_for_each(|hunk| printer.print_line(format!("  - {}", format_hunk(hunk))))?;
    }
    for (view, number) in review.prompts.iter().zip(1..) {
        let (prompt, text) = (
            &view.prompt,
            truncate_text(&view.prompt.text, MAX_MARKDOWN_PROMPT_LENGTH),
        );
        let (author, thread) = (
            format_code_span(&prompt.authorship.to_string()),
            format_code_span(&view.thread),
        );
        let fence = create_delimiter(&text, 3);
        let heading = format!(
            "### [{number}] {author} in {thread}, {}",
            format_time(prompt.time)
        );
        let lines = ["", &heading, "", &fence].into_iter().chain(text.lines());
        // The last line makes each `[N]` a link.
        let definition = format!("[{number}]: <{}>", view.link);
        (lines.chain([&*fence, "", &definition])).try_for_each(|line| printer.print_line(line))?;
    }
    Ok(())
}
