//! `cdg threads`.

use anyhow::{Result, ensure};
use cdg_protocol::ThreadName;
use indicatif::HumanBytes;
use serde_json::json;

use super::connection::ConnectionArguments;
use super::table::{format_time, print_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// List only the threads whose names start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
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
    },
}

pub fn run_threads_command(arguments: Arguments) -> Result<()> {
    let mut client = arguments.connection.create_request_client()?;
    if let Some(Command::Delete { thread, yes }) = arguments.command {
        ensure!(yes, "deleting {thread} cannot be undone; repeat with --yes");
        client.delete_thread(&thread)?;
        println!("Deleted {thread}.");
        return Ok(());
    }
    let mut threads = client.list_threads(&arguments.prefix, arguments.limit.saturating_add(1))?;
    let is_truncated = threads.len() > arguments.limit;
    if is_truncated {
        threads.pop();
        eprintln!("More threads match; narrow --prefix or raise --limit.");
    }
    if arguments.json {
        println!("{}", json!({"threads": threads, "truncated": is_truncated}));
        return Ok(());
    }
    let rows = threads.into_iter().map(|thread| {
        [
            thread.name.to_string(),
            thread.creator,
            format_time(thread.created_ms),
            format_time(thread.last_activity_ms),
            HumanBytes(thread.byte_count).to_string(),
        ]
    });
    Ok(print_table(
        ["THREAD", "CREATOR", "CREATED", "LAST ACTIVITY", "SIZE"],
        rows,
    )?)
}
