//! `cdg review`.

use std::io;

use anyhow::Result;
use cdg_api::blame::{FileReview, GitCheckout, HunkReview, PromptView, Review, review_commits};
use cdg_api::messages::truncate_text;
use cdg_client::sync::ServerConfig;

use super::arguments::TraceArguments;
use super::blame::format_certainty;
use super::messages::print_message;
use super::output::{FormatArguments, Printer, Style, escape_controls, format_count, format_time};

/// GitHub's limit for a comment is 65,536 characters. The rest is reserved for the notice of omissions.
const MAX_MARKDOWN_LENGTH: usize = 65_000;
/// The limits for one prompt. The first with which the comment fits is used.
const MARKDOWN_PROMPT_LENGTHS: [usize; 5] = [2000, 1000, 500, 250, 120];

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

/// Lines of Markdown that are printed or omitted together.
type Block = Vec<String>;

fn measure_block(block: &Block) -> usize {
    let measure_line = |line: &String| escape_controls(line).encode_utf16().count() + 1;
    block.iter().map(measure_line).sum()
}

fn measure_blocks(blocks: &[Block]) -> usize {
    blocks.iter().map(measure_block).sum()
}

/// Keeps the first of `blocks` that fit into `max_length`, and returns the number of the others.
fn truncate_blocks(blocks: &mut Vec<Block>, max_length: usize) -> usize {
    let (count, mut length) = (blocks.len(), 0);
    blocks.retain(|block| {
        length += measure_block(block);
        length <= max_length
    });
    count - blocks.len()
}

fn format_markdown_header(review: &Review) -> Block {
    let title = format!(
        "## {} behind {}",
        format_count(review.prompts.len(), "prompt"),
        format_count(review.files.len(), "changed file")
    );
    let project = format_code_span(&review.project);
    let empty_warning = review
        .is_project_empty
        .then(|| format!("project {project} has no indexed threads"));
    let warnings = (empty_warning.into_iter())
        .chain(review.coverage.format_warning())
        .map(|warning| format!("Warning: {warning}."));
    let paragraphs = [title].into_iter().chain(warnings);
    paragraphs.flat_map(|line| [line, String::new()]).collect()
}

fn format_markdown_prompt(view: &PromptView, number: usize, max_length: usize) -> Block {
    let (prompt, text) = (&view.prompt, truncate_text(&view.prompt.text, max_length));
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
    (lines.chain([&*fence, "", &definition]))
        .map(str::to_owned)
        .collect()
}

/// Users' text appears only in code spans and blocks, so that it stays text.
fn print_markdown(printer: &mut Printer, review: &Review) -> io::Result<()> {
    let header = format_markdown_header(review);
    let max_length = MAX_MARKDOWN_LENGTH.saturating_sub(measure_block(&header));
    let mut files = Vec::new();
    for file in &review.files {
        files.push(vec![format!("- {}", format_file(file, format_code_span))]);
        files.extend((file.hunks.iter()).map(|hunk| vec![format!("  - {}", format_hunk(hunk))]));
    }
    // If both lists are too long, each gets half of the comment.
    let max_prompts_length = max_length - measure_blocks(&files).min(max_length / 2);
    let mut prompts = Vec::new();
    for length in MARKDOWN_PROMPT_LENGTHS {
        let views = review.prompts.iter().zip(1..);
        prompts = Vec::from_iter(
            views.map(|(view, number)| format_markdown_prompt(view, number, length)),
        );
        if measure_blocks(&prompts) <= max_prompts_length {
            break;
        }
    }
    let prompt_count = truncate_blocks(&mut prompts, max_prompts_length);
    let entry_count = truncate_blocks(&mut files, max_length - measure_blocks(&prompts));
    let blocks = [header].into_iter().chain(files).chain(prompts);
    blocks
        .flatten()
        .try_for_each(|line| printer.print_line(line))?;
    if prompt_count + entry_count > 0 {
        printer.print_line("")?;
        printer.print_line(format!(
            "To fit into a comment, this omits {} of the list of files, and {}. `cdg review {}..{}` shows all.",
            format_count(entry_count, "line"),
            format_count(prompt_count, "prompt"),
            review.base,
            review.head
        ))?;
    }
    Ok(())
}
