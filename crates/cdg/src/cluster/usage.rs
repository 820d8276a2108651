//! `cdg usage`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use cdg_server::inventory::{BlobUsage, ThreadUsage};
use indicatif::HumanBytes;
use serde::Serialize;
use serde_json::json;

use super::connection::ConnectionArguments;
use super::retention::parse_project;
use super::table::{format_time, print_table};
use crate::worktree::output::format_json;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only this project [default: all that you may read]
    #[arg(value_parser = parse_project)]
    project: Option<String>,
    /// One row for each project, or for each user who has created threads
    #[arg(long, value_enum, default_value_t = Grouping::Project)]
    by: Grouping,
    /// Also measure each project's imported and binary files. The nodes read all of them
    #[arg(long)]
    blobs: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Grouping {
    Project,
    User,
}

#[derive(Default, Serialize)]
struct Row {
    name: String,
    #[serde(flatten)]
    threads: ThreadUsage,
    #[serde(flatten)]
    blobs: Option<BlobUsage>,
}

impl Row {
    fn format_cells(&self) -> [String; 6] {
        let (threads, blobs) = (&self.threads, self.blobs.clone().unwrap_or_default());
        [
            self.name.clone(),
            threads.thread_count.to_string(),
            HumanBytes(threads.byte_count).to_string(),
            match threads.thread_count {
                0 => "-".to_owned(),
                _ => format_time(threads.last_activity_ms),
            },
            blobs.blob_count.to_string(),
            HumanBytes(blobs.blob_byte_count).to_string(),
        ]
    }
}

pub fn print_usage(arguments: Arguments) -> Result<()> {
    let is_by_user = arguments.by == Grouping::User;
    ensure!(
        !(arguments.blobs && is_by_user),
        "blobs belong to a project, so --blobs needs --by project"
    );
    let (mut client, project) = (
        arguments.connection.connect_inventory_client()?,
        arguments.project.as_deref(),
    );
    let mut rows = BTreeMap::<String, Row>::new();
    let mut total = Row {
        name: "(total)".to_owned(),
        ..Row::default()
    };
    for ((project, user), usage) in client.sum_threads(project)? {
        let row = rows
            .entry(if is_by_user { user } else { project })
            .or_default();
        row.threads.add_usage(&usage);
        total.threads.add_usage(&usage);
    }
    if arguments.blobs {
        let sum = total.blobs.insert(BlobUsage::default());
        rows.values_mut()
            .for_each(|row| row.blobs = Some(BlobUsage::default()));
        for (project, usage) in client.sum_blobs(project)? {
            sum.blob_count += usage.blob_count;
            sum.blob_byte_count += usage.blob_byte_count;
            rows.entry(project).or_default().blobs = Some(usage);
        }
    }
    let mut rows = Vec::from_iter(rows.into_iter().map(|(name, row)| Row { name, ..row }));
    rows.sort_by_key(|row| {
        std::cmp::Reverse(
            row.threads.byte_count + row.blobs.as_ref().map_or(0, |blobs| blobs.blob_byte_count),
        )
    });
    if arguments.json {
        println!("{}", format_json(&json!({"rows": rows, "total": total}))?);
        return Ok(());
    }
    let heading = if is_by_user { "USER" } else { "PROJECT" };
    let cells = rows.iter().chain([&total]).map(Row::format_cells);
    Ok(match arguments.blobs {
        true => print_table(
            [
                heading,
                "THREADS",
                "SIZE",
                "LAST ACTIVITY",
                "BLOBS",
                "BLOB SIZE",
            ],
            cells,
        ),
        false => print_table(
            [heading, "THREADS", "SIZE", "LAST ACTIVITY"],
            cells.map(|[name, count, size, time, ..]| [name, count, size, time]),
        ),
    }?)
}
