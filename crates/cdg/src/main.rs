//! The `cdg` command line: parses arguments and dispatches to one module per command group.

mod cluster;
mod heap;
mod replica;
mod web;
mod worktree;

use std::io::Write;
use std::process::ExitCode;

use cdg_buffer::allocator::{REPLICA_PURGE_DELAY, enable_region, set_purge_delay};
use cdg_worktree::retry_after_revocation;
use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: heap::Heap = heap::Heap::new();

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

/// Returns whether the reader of stdout or stderr is gone, as after `cdg ... | head`.
fn is_output_closed() -> bool {
    let mut descriptors = [libc::STDOUT_FILENO, libc::STDERR_FILENO].map(|fd| libc::pollfd {
        fd,
        events: libc::POLLOUT,
        revents: 0,
    });
    // SAFETY: `descriptors` has two entries.
    unsafe { libc::poll(descriptors.as_mut_ptr(), 2, 0) };
    (descriptors.iter()).any(|entry| entry.revents & (libc::POLLERR | libc::POLLHUP) != 0)
}

/// Exits without a message if `failure` describes a write to a closed output.
fn exit_if_output_closed(failure: &str) {
    let broken_pipe = std::io::Error::from_raw_os_error(libc::EPIPE).to_string();
    if failure.contains(&broken_pipe) && is_output_closed() {
        std::process::exit(128 + libc::SIGPIPE);
    }
}

fn report_error(error: &anyhow::Error) {
    let message = format!("{error:#}");
    exit_if_output_closed(&message);
    // If stderr is on a full disk, the exit status alone reports the failure.
    if let Err(error) = writeln!(std::io::stderr(), "error: {message}") {
        exit_if_output_closed(&error.to_string());
    }
}

fn main() -> ExitCode {
    // SAFETY: no other thread runs yet.
    unsafe { set_purge_delay(REPLICA_PURGE_DELAY) };
    // `print!` panics when its write fails.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        exit_if_output_closed(panic.payload_as_str().unwrap_or_default());
        report_panic(panic);
    }));
    let command = Command::parse();
    if !matches!(command, Command::Cluster(_)) {
        enable_region();
    }
    let result = match command {
        Command::Worktree(command) if command.is_repeatable() => {
            retry_after_revocation(|| match Command::parse() {
                Command::Worktree(command) => worktree::run_command(command),
                _ => unreachable!("the arguments have not changed"),
            })
        }
        Command::Worktree(command) => worktree::run_command(command),
        Command::Web(command) => web::run_command(command),
        Command::Replica(command) => replica::run_command(command),
        Command::Cluster(command) => cluster::run_command(command),
        Command::Completions { shell } => {
            let mut output = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "cdg", &mut output);
            print!("{}", String::from_utf8_lossy(&output));
            Ok(ExitCode::SUCCESS)
        }
    };
    result.unwrap_or_else(|error| {
        report_error(&error);
        ExitCode::FAILURE
    })
}
