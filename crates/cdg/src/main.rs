//! The `cdg` command line: parses arguments and dispatches to one module per command group.

mod cluster;
mod replica;
mod web;
mod worktree;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Records every edit, links it to the message that caused it, and keeps replicas identical.
#[derive(Parser)]
#[command(name = "cdg", version)]
enum Command {
    #[command(flatten)]
    Worktree(worktree::Command),
    #[command(flatten)]
    Web(web::Command),
    #[command(flatten)]
    Replica(replica::Command),
    #[command(flatten)]
    Cluster(cluster::Command),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Worktree(command) => worktree::run_command(command),
        Command::Web(command) => web::run_command(command),
        Command::Replica(command) => replica::run_command(command),
        Command::Cluster(command) => cluster::run_command(command),
        Command::Completions { shell } => {
            let mut output = std::io::stdout();
            clap_complete::generate(shell, &mut Command::command(), "cdg", &mut output);
            Ok(ExitCode::SUCCESS)
        }
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
