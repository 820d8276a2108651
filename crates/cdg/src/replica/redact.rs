//! `cdg redact`.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_api::redaction::{FileRange, Request, Target, allow_text, redact_target};
use cdg_client::sync::ServerConfig;
use cdg_delta::BlobId;
use cdg_graph::DeltaId;
use cdg_wire::ThreadName;
use cdg_worktree::Layout;

use super::StoreArgument;
use crate::worktree::output::{escape_controls, format_json};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TargetArguments,
    /// With --path: the first character to erase, counting from 0
    #[arg(long, requires = "path", default_value_t = 0)]
    offset: u64,
    /// With --path: the number of characters [default: up to the end of the file]
    #[arg(long, requires = "path")]
    length: Option<u64>,
    /// With --path: the version, as comma-separated delta IDs [default: the head of --branch]
    #[arg(long, requires = "path", value_delimiter = ',', value_name = "DELTAS")]
    version: Vec<DeltaId>,
    /// With --path: the branch whose file is read; the redaction takes effect on all branches
    /// [default: that of the working directory, or main with --store]
    #[arg(long)]
    branch: Option<String>,
    #[command(flatten)]
    store: StoreArgument,
    /// Comma-separated host:port of any nodes. Without it, the next sync spreads the redaction
    #[arg(long, env = "CDG_SERVER")]
    server: Option<String>,
    /// How long to wait while nothing arrives from the cluster
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u64,
    /// With --text: search only this thread, not all threads of its project
    #[arg(long, requires = "text")]
    thread_only: bool,
    /// With --text: erase nothing, and stop erasing TEXT in later edits, messages and uploads
    #[arg(long, requires = "text", conflicts_with_all = ["thread_only", "dry_run", "json"])]
    allow: bool,
    /// With --text: return once the cluster has stopped serving TEXT, before it is erased there
    #[arg(long, requires = "text", conflicts_with_all = ["thread_only", "dry_run", "allow"])]
    no_wait: bool,
    /// Report what would be erased, and erase nothing
    #[arg(long)]
    dry_run: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct TargetArguments {
    /// Erase TEXT from the whole project; "-" reads it from stdin, to keep it out of shell history
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// Erase a range of this file, counted in bytes if it is binary; with --store, its path in the thread
    #[arg(long)]
    path: Option<String>,
    /// Erase the text of this message
    #[arg(long, value_name = "ID")]
    message: Option<DeltaId>,
    /// Erase this blob
    #[arg(long, value_name = "ID")]
    blob: Option<BlobId>,
}

impl Arguments {
    fn read_target(&self, layout: Option<&Layout>) -> Result<Target> {
        let TargetArguments {
            text,
            path,
            message,
            blob,
        } = &self.target;
        Ok(if text.as_deref() == Some("-") {
            let text = std::io::read_to_string(std::io::stdin()).context("failed to read stdin")?;
            Target::Text(text.trim_end_matches(['\r', '\n']).to_owned())
        } else if let Some(path) = path {
            Target::Range(FileRange::new(
                match layout {
                    Some(layout) => layout.get_thread_path(path.as_ref())?,
                    None => path.clone(),
                },
                self.offset,
                self.length,
                self.version.clone(),
                self.branch.clone(),
            ))
        } else {
            (text.clone().map(Target::Text))
                .or(message.map(Target::Message))
                .or(blob.map(Target::Blob))
                .expect("clap requires a target")
        })
    }
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let (store, layout) = arguments.store.open_store()?;
    let request = Request {
        target: arguments.read_target(layout.as_ref())?,
        server: ServerConfig::find(arguments.server.as_deref())?,
        timeout: Duration::from_millis(arguments.timeout_ms),
        is_thread_only: arguments.thread_only,
        is_dry_run: arguments.dry_run,
        is_detached: arguments.no_wait,
    };
    let print_notice = |notice: &str| eprintln!("{}", escape_controls(notice));
    if arguments.allow && matches!(request.target, Target::Text(_)) {
        let thread: ThreadName = store.get_thread().parse()?;
        allow_text(
            thread.get_project(),
            layout.as_ref(),
            request,
            &print_notice,
        )?;
        return Ok(ExitCode::SUCCESS);
    }
    let report = redact_target(store, layout, request, &print_notice)?;

    let output = &mut std::io::stdout().lock();
    if arguments.json {
        writeln!(output, "{}", format_json(&report)?)?;
    } else {
        report.write_text(output, arguments.dry_run)?;
    }
    for failure in &report.failures {
        eprintln!("incomplete: {}", escape_controls(failure));
    }
    ensure!(
        report.has_stored_matches() || report.running_call_count > 0 || report.erasure_pending,
        "nothing matches in the {} searched threads",
        report.searched_thread_count
    );
    Ok(if report.failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
