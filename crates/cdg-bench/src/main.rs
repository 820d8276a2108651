//! `cdg-bench`: workload generators, benchmarks and trace replay.
//!
//! Every benchmark verifies its answers, exits non-zero on a wrong one, and prints one JSON report
//! on stdout. `docs/benchmarks.md` describes the methods.

mod archive;
mod digest;
mod merge;
mod model;
mod replay;
mod report;
mod system;
mod trace;
mod worker;
mod workload;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Workload generators, benchmarks and trace replay for cdg.
#[derive(Parser)]
#[command(name = "cdg-bench", version)]
enum Command {
    /// Replay editing traces through the engine and print each final text
    Replay(replay::Arguments),
    /// Time a merge from encoded bytes to text
    Merge(merge::Arguments),
    /// Merge an input saved by `merge --save-input` once, in this process, for a profiler
    MergeInput(merge::InputArguments),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Replay(arguments) => replay::run_command(&arguments),
        Command::Merge(arguments) => merge::run_command(&arguments),
        Command::MergeInput(arguments) => merge::run_worker(&arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
