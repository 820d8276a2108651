//! Runs simulator seeds and prints a JSON summary. Exits with 1 if any seed fails.

use std::process::ExitCode;
use std::{io, panic};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// The first seed [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Log faults and node events to stderr
    #[arg(long)]
    verbose: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.verbose {
        let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG);
        subscriber
            .without_time()
            .with_target(false)
            .with_writer(io::stderr)
            .init();
    }
    // Release builds abort on a panic, so the summary cannot report its seed.
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if let Some(seed) = cdg_sim::get_current_seed() {
            eprintln!("seed {seed} panicked");
        }
        default_hook(information);
    }));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.unwrap_or(0));
    pool.build_global()
        .expect("the thread pool is created once");

    let first_seed = arguments
        .seed
        .unwrap_or_else(|| rand::random_range(0..1 << 48));
    let summary = cdg_sim::run_seeds(first_seed..first_seed.saturating_add(arguments.count));
    println!(
        "{}",
        serde_json::to_string_pretty(&summary).expect("the summary is serializable")
    );
    if summary.violations.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
