//! `cdg retention`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_client::sync::SyncError;
use cdg_server::inventory::{
    ExpiringThread, InventoryClient, PolicyState, RetentionPolicy, check_project_name,
};
use indicatif::HumanBytes;
use serde_json::json;

use super::connection::ConnectionArguments;
use super::table::{format_time, print_table};
use crate::worktree::output::{format_count, format_json};

const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Delete each thread of a project after it has had no upload for PERIOD. Needs the admin role
    Set {
        #[arg(value_parser = parse_project)]
        project: String,
        /// Such as 365d or 7years
        #[arg(value_parser = parse_duration_ms)]
        period: u64,
        /// List the threads that would be deleted first, and change nothing
        #[arg(short = 'n', long, conflicts_with = "yes")]
        dry_run: bool,
        /// Confirm the deletions
        #[arg(long)]
        yes: bool,
        /// Accept a period below one day
        #[arg(long)]
        allow_short_period: bool,
    },
    /// Stop deleting the threads of a project. Needs the admin role
    Off {
        #[arg(value_parser = parse_project)]
        project: String,
    },
    /// List the threads that will be deleted next, unless they get an upload
    Due {
        #[arg(value_parser = parse_project)]
        project: String,
        /// How far to look ahead
        #[arg(long, default_value = "7d", value_parser = parse_duration_ms)]
        within: u64,
    },
}

pub(super) fn parse_project(text: &str) -> Result<String> {
    check_project_name(text)?;
    Ok(text.to_owned())
}

fn parse_duration_ms(text: &str) -> Result<u64> {
    (humantime::parse_duration(text)?.as_millis().try_into()).context("the duration is too long")
}

/// Whole days stay days, which `humantime` would split into months.
pub(super) fn format_period(duration_ms: u64) -> String {
    match duration_ms > 0 && duration_ms.is_multiple_of(DAY_MS) {
        true => format!("{}d", duration_ms / DAY_MS),
        false => humantime::format_duration(Duration::from_millis(duration_ms)).to_string(),
    }
}

fn describe_threads(threads: &[ExpiringThread]) -> String {
    let byte_count = threads.iter().map(|thread| thread.byte_count).sum();
    format!(
        "{} of {}",
        format_count(threads.len(), "thread"),
        HumanBytes(byte_count)
    )
}

fn print_threads(threads: &[ExpiringThread], is_json: bool) -> Result<()> {
    if is_json {
        println!("{}", format_json(&json!({ "threads": threads }))?);
        return Ok(());
    }
    let rows = threads.iter().map(|thread| {
        [
            thread.name.clone(),
            thread.creator.clone(),
            format_time(thread.last_activity_ms),
            HumanBytes(thread.byte_count).to_string(),
            format_period(thread.remaining_ms - thread.remaining_ms % 1000),
        ]
    });
    print_table(
        ["THREAD", "CREATOR", "LAST ACTIVITY", "SIZE", "EXPIRES IN"],
        rows,
    )?;
    println!("{}.", describe_threads(threads));
    Ok(())
}

fn print_policies(client: &mut InventoryClient, is_json: bool) -> Result<()> {
    let policies = client.list_policies()?;
    if is_json {
        println!("{}", format_json(&json!({ "policies": policies }))?);
    } else if policies.is_empty() {
        println!("Retention is off in all projects that you may read.");
    } else {
        let rows = policies.into_iter().map(|policy| {
            let state = match policy.state {
                PolicyState::Active => "active",
                PolicyState::Suspended => {
                    "suspended by a restore or a forced recovery: set it again"
                }
                PolicyState::Partial => "only in some shards: repeat the last command",
            };
            [
                policy.project,
                format_period(policy.period_ms),
                policy.user,
                format_time(policy.changed_ms),
                state.to_owned(),
            ]
        });
        print_table(["PROJECT", "PERIOD", "SET BY", "SET AT", "STATE"], rows)?;
    }
    Ok(())
}

pub fn run_retention_command(arguments: Arguments) -> Result<()> {
    let (mut client, is_json) = (
        arguments.connection.connect_inventory_client()?,
        arguments.json,
    );
    let (project, period_ms, summary) = match arguments.command {
        None => return print_policies(&mut client, is_json),
        Some(Command::Due { project, within }) => {
            return print_threads(
                &client.list_expiring_threads(&project, None, within)?,
                is_json,
            );
        }
        Some(Command::Off { project }) => {
            let summary = format!("Retention of {project} is off.");
            (project, None, summary)
        }
        Some(Command::Set {
            project,
            period,
            dry_run,
            yes,
            allow_short_period,
        }) => {
            let period_text = format_period(period);
            ensure!(
                period > 0,
                "the period must not be 0; `cdg retention off` turns retention off"
            );
            ensure!(
                period >= DAY_MS || allow_short_period,
                "the period {period_text} is below one day (m is minutes, and M is months); \
                 repeat with --allow-short-period if that is intended"
            );
            let threads = client.list_expiring_threads(&project, Some(period), 0)?;
            if dry_run {
                return print_threads(&threads, is_json);
            }
            let (threads, grace) = (
                describe_threads(&threads),
                format_period(RetentionPolicy::get_grace_ms(period)),
            );
            ensure!(
                yes,
                "this deletes {threads} after {grace}, which cannot be undone; \
                 list them with --dry-run, or repeat with --yes"
            );
            let summary = format!(
                "Threads of {project} are deleted after {period_text} without an upload, beginning with {threads} in {grace}."
            );
            (project, Some(period), summary)
        }
    };
    match client.change_policy(&project, period_ms) {
        Err(error @ SyncError::Unavailable(_)) => {
            Err(error).context("cannot change the policy in every shard, so repeat the command")
        }
        result => Ok(result?),
    }?;
    match is_json {
        true => println!(
            "{}",
            format_json(&json!({ "project": project, "period_ms": period_ms }))?
        ),
        false => println!("{summary}"),
    }
    Ok(())
}
