//! `cdg serve`: process-wide settings around one node.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_server::WorkerCommandFactory;
use cdg_server::config::{Config, LogConfig, LogFormat};
use cdg_server::site::{SiteConfig, run_site_node};
use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use super::allocator::{delay_memory_release, start_buffer_pool};
use super::signals::StopSignal;

/// Further lines are dropped while nothing reads standard error, so that logging never blocks a node.
const MAX_QUEUED_LOG_LINE_COUNT: usize = 16_384;
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static LOG_WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML file, as written by `cdg cluster init`
    #[arg(long)]
    config: PathBuf,
}

pub fn run_node(arguments: Arguments) -> Result<ExitCode> {
    #[cfg(target_os = "linux")]
    super::allocator::disable_huge_pages();
    delay_memory_release();
    start_buffer_pool().context("failed to start a thread")?;
    let mut stop_signal = StopSignal::install()?;

    // A node with a dead thread must not keep answering heartbeats.
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::force_capture(), "node panicked");
        flush_log();
        std::process::abort();
    }));
    let result = if let Some(config) = SiteConfig::load(&arguments.config)? {
        install_logger(&config.log)?;
        run_site_node(&config, stop_signal.receive_signal())
    } else {
        let config = Config::load(&arguments.config)?;
        install_logger(&config.log)?;
        cdg_server::run_server(
            &config,
            create_worker_factory("serve-viewer")?,
            create_worker_factory("serve-index")?,
            create_worker_factory("serve-scan")?,
            create_worker_factory("serve-merger")?,
            stop_signal.receive_signal(),
        )
    };
    let exit_code = if result.is_ok() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    };
    if let Err(error) = result {
        tracing::error!(
            error = format!("{:#}", anyhow::Error::new(error)),
            "node failed"
        );
    }
    flush_log();
    Ok(exit_code)
}

/// Ends the log, and waits at most [`LOG_FLUSH_TIMEOUT`] for its queued lines.
fn flush_log() {
    let (sender, completion) = mpsc::channel::<()>();
    // If the queue is full, the guard prints to standard output, which may be the same stalled pipe.
    let drop_guard = move || drop((LOG_WRITER.lock().take(), sender));
    if std::thread::Builder::new().spawn(drop_guard).is_ok() {
        completion.recv_timeout(LOG_FLUSH_TIMEOUT).ok();
    } else {
        std::thread::sleep(LOG_FLUSH_TIMEOUT);
    }
}

fn create_worker_factory(subcommand: &'static str) -> Result<WorkerCommandFactory> {
    let program = std::env::current_exe().context("failed to find the cdg executable")?;
    Ok(Box::new(move || {
        let mut command = Command::new(&program);
        // The allocator's default reservation of 1 GiB would count against viewer_memory_mib.
        command
            .arg(subcommand)
            .env("MIMALLOC_ARENA_RESERVE", "32MiB");
        command
    }))
}

fn install_logger(config: &LogConfig) -> Result<()> {
    let filter = EnvFilter::try_new(&config.level)
        .with_context(|| format!("invalid log.level {:?}", config.level))?;
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINE_COUNT)
        .finish(std::io::stderr());
    *LOG_WRITER.lock() = Some(guard);
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .log_internal_errors(false);
    match config.format {
        LogFormat::Json => builder.json().flatten_event(true).init(),
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
    }
    Ok(())
}
