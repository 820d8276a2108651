//! `cdg audit`.

use std::io::Write;

use anyhow::{Result, ensure};
use cdg_server::audit::{AuditAction, AuditFilter};
use cdg_wire::ThreadName;
use serde_json::json;

use super::connection::ConnectionArguments;
use super::retention::format_period;
use super::search::{parse_end_time_ms, parse_time_ms};
use super::table::{format_time, print_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Only the events of this thread, and the backups
    #[arg(long, value_name = "PROJECT/NAME")]
    thread: Option<ThreadName>,
    /// Only the events of this user
    #[arg(long)]
    user: Option<String>,
    /// Only accesses at or after this time: 2027-01-31, 2027-01-31T09:30, or an age such as 30d
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// Only accesses at or before this time. A date includes its whole day
    #[arg(long, value_name = "TIME", value_parser = parse_end_time_ms)]
    until: Option<u64>,
    /// Print one JSON object for each event
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn print_audit_log(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.until.is_none() || arguments.since <= arguments.until,
        "--since is later than --until"
    );
    let filter = AuditFilter {
        thread: arguments.thread.map(|thread| thread.to_string()),
        user: arguments.user,
        since_ms: arguments.since,
        until_ms: arguments.until,
    };
    let events = (arguments.connection.create_admin_client()?).read_audit_log(&filter)?;
    if arguments.json {
        let mut output = std::io::BufWriter::new(std::io::stdout().lock());
        (events.iter()).try_for_each(|event| writeln!(output, "{}", json!(event)))?;
        return Ok(output.flush()?);
    }
    let rows = events.into_iter().map(|event| {
        [
            format_time(event.time_ms),
            event.user.to_string(),
            match event.action {
                AuditAction::Retention => format!(
                    "retention {}",
                    event.period_ms.map_or("off".to_owned(), format_period)
                ),
                AuditAction::Redact if let Some(period_ms) = event.period_ms => match period_ms {
                    0 => "redact off".to_owned(),
                    _ => format!("redact {}", format_period(period_ms)),
                },
                action => json!(action).as_str().unwrap_or_default().to_owned(),
            },
            event.thread.unwrap_or_else(|| "(all)".to_owned()),
        ]
    });
    Ok(print_table(["TIME", "USER", "ACTION", "THREAD"], rows)?)
}
