//! `cdg serve`: process-wide settings around one node.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_server::bootstrap::{bootstrap_cluster, prepare_start};
use cdg_server::config::{Config, LogConfig, LogFormat};
use cdg_server::mounted_secret::mirror_reloaded_files;
use cdg_server::provision::ClusterDirectory;
use cdg_server::site::{SiteConfig, run_site_node};
use cdg_server::{NodeAddress, WorkerCommandFactory};
use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use super::allocator::{delay_memory_release, start_buffer_pool};
use super::signals::StopSignal;

/// Further lines are dropped while nothing reads standard error, so that logging never blocks a node.
const MAX_QUEUED_LOG_LINE_COUNT: usize = 16_384;
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const WAIT_INTERVAL: Duration = Duration::from_millis(500);
const WAIT_LOG_ATTEMPT_COUNT: u64 = 120;

static LOG_WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML file, as written by `cdg cluster init`
    #[arg(
        long,
        required_unless_present = "cluster_dir",
        conflicts_with = "cluster_dir"
    )]
    config: Option<PathBuf>,
    /// A copy of the files, without the node directories, that `cdg cluster init` wrote
    #[arg(long, requires_all = ["node_dir", "address"])]
    cluster_dir: Option<PathBuf>,
    /// With --cluster-dir: the node's own directory, which may be empty
    #[arg(long, requires = "cluster_dir")]
    node_dir: Option<PathBuf>,
    /// With --cluster-dir: the node's address, as given to `cdg cluster init` or `add-node`
    #[arg(long, requires = "cluster_dir", value_name = "HOST:PORT")]
    address: Option<NodeAddress>,
}

#[derive(clap::Args)]
pub struct BootstrapArguments {
    /// The --node-dir of one waiting node
    #[arg(long)]
    node_dir: PathBuf,
}

impl Arguments {
    fn prepare_config(&self) -> Result<PathBuf> {
        match (&self.cluster_dir, &self.node_dir, &self.address) {
            (Some(cluster), Some(node), Some(address)) => {
                Ok(ClusterDirectory::open(cluster)?.write_volume_files(address, node)?)
            }
            _ => self.config.clone().context("--config is required"),
        }
    }
}

pub fn run_bootstrap(arguments: BootstrapArguments) -> Result<()> {
    let cluster_id = bootstrap_cluster(&arguments.node_dir.join("cdg.toml"))?;
    println!("Created cluster {cluster_id}. Its waiting nodes start now.");
    Ok(())
}

/// Returns the configuration with which the node starts, or `None` if a signal has ended the wait.
fn wait_for_cluster(
    config_path: &Path,
    cluster_directory: &Path,
    stop_signal: &mut StopSignal,
) -> Result<Option<Config>> {
    for attempt_count in 0_u64.. {
        // A restore may replace the cluster directory and the configuration during the wait.
        let (directory, config) = (
            ClusterDirectory::open(cluster_directory)?,
            Config::load(config_path)?,
        );
        let restored_bytes = directory.get_restored_bytes(config.node_id);
        if directory.get_restore_id() == config.restore_id
            && let Some(config) = prepare_start(config_path, restored_bytes)?
        {
            return Ok(Some(config));
        }
        let is_log_due = attempt_count.is_multiple_of(WAIT_LOG_ATTEMPT_COUNT);
        if is_log_due && restored_bytes.is_some() {
            tracing::warn!(
                restored_bytes,
                "this node has no data or only a part of it; copy its directory of the restore, or if it has run before, start another node"
            );
        } else if is_log_due {
            tracing::warn!(
                "this node has no data, and no other node is running; if the cluster is new, run `cdg cluster bootstrap` once, and otherwise start another node or restore a backup"
            );
        }
        if stop_signal.wait_for_signal(WAIT_INTERVAL) {
            break;
        }
    }
    Ok(None)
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
    let config_path = arguments.prepare_config()?;
    let result = if let Some(config) = SiteConfig::load(&config_path)? {
        install_logger(&config.log)?;
        run_site_node(&config, stop_signal.receive_signal())
    } else {
        let config = Config::load(&config_path)?;
        install_logger(&config.log)?;
        let config = match arguments.cluster_dir.zip(arguments.node_dir) {
            Some((path, node_directory)) => {
                let tls_mode = ClusterDirectory::open(&path)?.get_tls_mode();
                let mirrored_path = path.clone();
                std::thread::Builder::new()
                    .spawn(move || mirror_reloaded_files(&mirrored_path, &node_directory, tls_mode))
                    .context("failed to start a thread")?;
                wait_for_cluster(&config_path, &path, &mut stop_signal)?
            }
            None => Some(config),
        };
        let Some(config) = config else {
            flush_log();
            return Ok(ExitCode::SUCCESS);
        };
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
