//! `cdg search`, and the filters that it shares with `cdg threads`.

use anyhow::Result;
use cdg_index::{Answer, Filter, MAX_RESULT_COUNT, Query};
use jiff::{Span, Timestamp, Zoned, civil, tz::TimeZone};
use serde_json::json;

use super::connection::ConnectionArguments;
use super::table::{format_time, print_table};
use crate::worktree::output::format_json;

const MAX_PREVIEW_LENGTH: usize = 100;

#[derive(clap::Args)]
pub struct Arguments {
    /// Whole words that the prompt must all contain, in any order and letter case
    words: Vec<String>,
    #[command(flatten)]
    filter: FilterArguments,
    /// List at most this many prompts
    #[arg(long, default_value_t = 20)]
    limit: usize,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct FilterArguments {
    /// Only threads whose names start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only work by this author
    #[arg(long)]
    author: Option<String>,
    /// Only work that changed this file or directory, relative to the repository's root
    #[arg(long)]
    path: Option<String>,
    /// Only threads that have been on this git branch
    #[arg(long, alias = "branch")]
    git_branch: Option<String>,
    /// Only work at or after this time: 2027-01-31, 2027-01-31T09:30, or an age such as 3d
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// Only work at or before this time. A date includes its whole day
    #[arg(long, value_name = "TIME", value_parser = parse_end_time_ms)]
    until: Option<u64>,
}

impl FilterArguments {
    pub fn into_filter(self, words: String) -> Filter {
        let Self {
            prefix,
            author,
            path,
            git_branch,
            since,
            until,
        } = self;
        Filter {
            words,
            prefix,
            author,
            path: path.as_deref().map(Filter::normalize_path),
            git_branch,
            since_ms: since,
            until_ms: until,
        }
    }
}

/// A time without an offset is local.
pub(super) fn parse_time_ms(text: &str) -> Result<u64, &'static str> {
    let parse_local = || {
        text.parse::<civil::DateTime>()?
            .to_zoned(TimeZone::system())
    };
    let parse_age = |_| Zoned::now().checked_sub(text.parse::<Span>()?.abs());
    let time = text
        .parse::<Timestamp>()
        .or_else(|_| parse_local().or_else(parse_age).map(Timestamp::from));
    time.map(|time| time.as_millisecond().max(0) as u64)
        .map_err(|_| "expected a time such as 2027-01-31 or 2027-01-31T09:30, or an age such as 3d")
}

/// As [`parse_time_ms`], but a date without a time means the last millisecond of that day.
pub(super) fn parse_end_time_ms(text: &str) -> Result<u64, &'static str> {
    let date = text.parse::<civil::Date>().ok();
    let date = date.filter(|_| !text.contains(['T', 't', ' ']));
    match date.and_then(|date| date.tomorrow().ok()) {
        Some(next_date) => Ok(parse_time_ms(&next_date.to_string())?.saturating_sub(1)),
        None => parse_time_ms(text),
    }
}

/// Prints a warning if the answer may be incomplete.
pub fn run_query(connection: &ConnectionArguments, query: &Query) -> Result<Answer> {
    let answer = connection.create_admin_client()?.query_index(query)?;
    if let Some(warning) = answer.coverage.format_warning() {
        eprintln!("warning: {warning}");
    }
    Ok(answer)
}

pub fn run_search(arguments: Arguments) -> Result<()> {
    let (filter, limit) = (
        arguments.filter.into_filter(arguments.words.join(" ")),
        arguments.limit.min(MAX_RESULT_COUNT - 1),
    );
    let Answer {
        messages: mut prompts,
        coverage,
        ..
    } = run_query(
        &arguments.connection,
        &Query::SearchPrompts {
            filter,
            limit: limit + 1,
        },
    )?;
    let is_truncated = prompts.len() > limit;
    if is_truncated {
        prompts.pop();
        eprintln!("More prompts match; narrow the search or raise --limit.");
    }
    if arguments.json {
        println!(
            "{}",
            format_json(
                &json!({"prompts": prompts, "truncated": is_truncated, "coverage": coverage})
            )?
        );
        return Ok(());
    }
    let rows = prompts.into_iter().map(|prompt| {
        let text = Vec::from_iter(prompt.text.split_whitespace()).join(" ");
        let preview = text.chars().take(MAX_PREVIEW_LENGTH).collect();
        [
            prompt.thread.to_string(),
            prompt.message.to_string(),
            prompt.get_authorship().to_string(),
            format_time(prompt.time),
            preview,
        ]
    });
    Ok(print_table(
        ["THREAD", "MESSAGE", "AUTHOR", "TIME", "PROMPT"],
        rows,
    )?)
}
