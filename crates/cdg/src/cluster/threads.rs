//! `cdg threads`.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use cdg_index::{Answer, Filter, MAX_RESULT_COUNT, Query};
use cdg_wire::ThreadName;
use indicatif::HumanBytes;
use serde_json::json;

use super::connection::ConnectionArguments;
use super::search::{FilterArguments, run_query};
use super::table::{format_time, print_table};
use crate::worktree::output::format_json;

const TITLE_PAGE_SIZE: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    filter: FilterArguments,
    /// Only threads whose prompts contain all of these words
    #[arg(
        long,
        value_name = "WORDS",
        default_value = "",
        hide_default_value = true
    )]
    search: String,
    /// List at most this many threads
    #[arg(long, default_value_t = 10_000)]
    limit: usize,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Erase a thread from every node. Needs the admin role on its project
    Delete {
        thread: ThreadName,
        /// Confirm the deletion
        #[arg(long)]
        yes: bool,
        /// Also delete a thread whose archived objects are lost, or that a forced recovery has lost, although a replica may have its only copy
        #[arg(long)]
        force: bool,
    },
}

fn list_titles(answer: Answer) -> impl Iterator<Item = (String, String)> {
    answer
        .threads
        .into_iter()
        .map(|thread| (thread.name, thread.title))
}

pub fn run_threads_command(arguments: Arguments) -> Result<()> {
    let mut client = arguments.connection.create_request_client()?;
    if let Some(Command::Delete { thread, yes, force }) = arguments.command {
        ensure!(yes, "deleting {thread} cannot be undone; repeat with --yes");
        match force {
            true => client.force_delete_thread(&thread)?,
            false => client.delete_thread(&thread)?,
        }
        println!("Deleted {thread}.");
        return Ok(());
    }
    let (filter, limit) = (
        arguments.filter.into_filter(arguments.search),
        arguments.limit.saturating_add(1),
    );
    let prefix = filter.prefix.clone();
    let is_filtered = filter
        != Filter {
            prefix: prefix.clone(),
            ..Filter::default()
        };
    let mut titles = HashMap::new();
    if is_filtered {
        ensure!(
            limit <= MAX_RESULT_COUNT,
            "with a filter, --limit must be below {MAX_RESULT_COUNT}"
        );
        titles.extend(list_titles(run_query(
            &arguments.connection,
            &Query::SearchThreads { filter, limit },
        )?));
    }
    let mut threads = match is_filtered {
        true => client.get_threads(titles.keys().filter_map(|name| name.parse().ok()).collect())?,
        false => client.list_threads(&prefix, limit)?,
    };
    let mut index_client = arguments.connection.create_admin_client()?;
    for page in threads.chunks(TITLE_PAGE_SIZE).filter(|_| !is_filtered) {
        let names = page.iter().map(|thread| thread.name.to_string()).collect();
        titles.extend(list_titles(
            index_client.query_index(&Query::GetThreads(names))?,
        ));
    }
    let is_truncated = threads.len() > arguments.limit;
    if is_truncated {
        threads.pop();
        eprintln!("More threads match; narrow --prefix or raise --limit.");
    }
    if arguments.json {
        let threads = Vec::from_iter(threads.iter().map(|thread| {
            let mut value = json!(thread);
            value["title"] = json!(titles.get(thread.name.as_str()));
            value
        }));
        println!(
            "{}",
            format_json(&json!({"threads": threads, "truncated": is_truncated}))?
        );
        return Ok(());
    }
    let rows = threads.into_iter().map(|thread| {
        [
            thread.name.to_string(),
            thread.creator,
            format_time(thread.created_ms),
            format_time(thread.last_activity_ms),
            HumanBytes(thread.byte_count).to_string(),
            titles.remove(thread.name.as_str()).unwrap_or_default(),
        ]
    });
    Ok(print_table(
        [
            "THREAD",
            "CREATOR",
            "CREATED",
            "LAST ACTIVITY",
            "SIZE",
            "TITLE",
        ],
        rows,
    )?)
}
