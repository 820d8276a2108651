//! `cdg-bench`: workload generators, benchmarks and trace replay.
//!
//! Every benchmark verifies its answers, exits non-zero on a wrong one, and prints one JSON report
//! on stdout. `docs/benchmarks.md` describes the methods.

mod archive;
mod combine;
mod commands;
mod commit_links;
mod deep_thread;
mod digest;
mod edits;
mod everyday;
mod fleet;
mod forks;
mod git_merges;
#[cfg(target_os = "linux")]
mod link;
mod live_replica;
mod local_store;
mod merge;
mod model;
mod monitor;
#[cfg(feature = "peers")]
mod peers;
mod plot;
mod raw_tcp;
mod replay;
mod report;
mod scratch;
mod shapes;
mod storm;
mod system;
mod target;
mod trace;
mod worker;
mod workload;

use std::process::ExitCode;

use cdg_buffer::allocator::{Allocator, REPLICA_PURGE_DELAY, enable_region, set_purge_delay};
use clap::Parser;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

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
    /// Replay the merges of a git repository on two forks, and compare the results with git
    GitMerges(git_merges::Arguments),
    /// Time old versions, blame and ancestry on a long history
    DeepThread(deep_thread::Arguments),
    /// Time replica processes with offline work that rejoin one thread at once
    Storm(storm::Arguments),
    /// Send open-loop live traffic over many threads
    Fleet(fleet::Arguments),
    /// Time subagent start and merge-back, live keystrokes and failover
    Everyday(everyday::Arguments),
    /// Time a thousand forks that edit the same files and merge back
    Forks(forks::Arguments),
    /// Time saves to one store from many processes, downloads, and a store of single keystrokes
    LocalStore(local_store::Arguments),
    /// Measure the memory of a replica that receives and reads millions of single saves
    LiveReplica(live_replica::Arguments),
    /// Replay a git repository's commits as agent tasks, and check the prompt behind every character
    CommitLinks(commit_links::Arguments),
    /// Search for the graph shape that is slowest to merge
    Shapes(shapes::Arguments),
    /// Time every RPC method, command and viewer query on many histories, at 1x and 10x
    Commands(commands::Arguments),
    /// Connect two new TUN devices by a slow or lossy link, until standard input closes
    #[cfg(target_os = "linux")]
    EmulateLink(link::Arguments),
    /// Print what this machine's cores, network and disk do, until the process is ended
    Monitor,
    /// Measure the rate of plain TCP between machines
    RawTcp(raw_tcp::Arguments),
    /// Join the reports of a storm or fleet that was split over machines
    Combine(combine::Arguments),
    /// Draw storm or fleet reports as an SVG chart
    Plot(plot::Arguments),
    #[command(hide = true)]
    MeasureProcess {
        sample_path: std::path::PathBuf,
        #[arg(required = true, trailing_var_arg = true)]
        command: Vec<String>,
    },
    #[command(hide = true)]
    QueryStore { job: String },
    #[cfg(feature = "peers")]
    #[command(hide = true)]
    QueryPeer { job: String },
    #[command(hide = true)]
    StormReplica(storm::replica::Arguments),
}

fn main() -> ExitCode {
    // SAFETY: no other thread runs yet.
    unsafe { set_purge_delay(REPLICA_PURGE_DELAY) };
    enable_region();
    let result = match Command::parse() {
        Command::Replay(arguments) => replay::run_command(&arguments),
        Command::Merge(arguments) => merge::run_command(&arguments),
        Command::MergeInput(arguments) => merge::run_worker(&arguments),
        Command::GitMerges(arguments) => git_merges::run_command(&arguments),
        Command::DeepThread(arguments) => deep_thread::run_command(&arguments),
        Command::Storm(arguments) => storm::run_command(&arguments),
        Command::Fleet(arguments) => fleet::run_command(&arguments),
        Command::Everyday(arguments) => everyday::run_command(&arguments),
        Command::Forks(arguments) => forks::run_command(&arguments),
        Command::LiveReplica(arguments) => live_replica::run_command(&arguments),
        Command::LocalStore(arguments) => local_store::run_command(&arguments),
        Command::CommitLinks(arguments) => commit_links::run_command(&arguments),
        Command::Shapes(arguments) => shapes::run_command(&arguments),
        Command::Commands(arguments) => commands::run_command(&arguments),
        Command::MeasureProcess {
            sample_path,
            command,
        } => commands::measure_process(&sample_path, &command),
        #[cfg(target_os = "linux")]
        Command::EmulateLink(arguments) => link::run_command(&arguments),
        Command::Monitor => monitor::run_command(),
        Command::RawTcp(arguments) => raw_tcp::run_command(&arguments),
        Command::Plot(arguments) => plot::run_command(&arguments),
        Command::Combine(arguments) => combine::run_command(&arguments),
        #[cfg(feature = "peers")]
        Command::QueryPeer { job } => peers::deep_thread::run_worker(&job),
        Command::QueryStore { job } => deep_thread::run_worker(&job),
        Command::StormReplica(arguments) => storm::replica::run_worker(&arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
