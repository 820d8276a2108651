//! The commands that work directly on a local store: `rpc`, `verify` and `redact`.

mod redact;
mod rpc;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;

use cdg_client::Store;
use cdg_worktree::Layout;
use tracing_subscriber::EnvFilter;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve a replica as JSON-RPC 2.0 on stdin and stdout
    Rpc(rpc::Arguments),
    /// Replay a store's deltas, check its caches against them, and repair the caches
    Verify(verify::Arguments),
    /// Erase text or a blob from every version, on every node and replica
    Redact(Box<redact::Arguments>),
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let filter = EnvFilter::try_from_env("CDG_LOG").unwrap_or_else(|_| EnvFilter::new("warn"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        // Reporting a failed write to stderr would panic.
        .log_internal_errors(false)
        .init();
    match command {
        Command::Rpc(arguments) => rpc::run_command(arguments),
        Command::Verify(arguments) => verify::run_command(arguments),
        Command::Redact(arguments) => redact::run_command(*arguments),
    }
}

#[derive(clap::Args)]
struct StoreArgument {
    /// The store's directory [default: the store of the enclosing working directory]
    #[arg(long, value_name = "DIRECTORY")]
    store: Option<PathBuf>,
}

impl StoreArgument {
    /// Opens the store. Without `--store`, also returns the working directory that it belongs to.
    fn open_store(&self) -> anyhow::Result<(Store, Option<Layout>)> {
        if let Some(directory) = &self.store {
            return Ok((Store::open_existing(directory)?, None));
        }
        let layout = Layout::discover(&std::env::current_dir()?)?;
        Ok((
            Store::open_existing(&layout.get_store_directory())?.with_name_check(),
            Some(layout),
        ))
    }
}
