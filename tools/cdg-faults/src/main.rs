//! The `cdg-faults` command line.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use cdg_faults::checker::{Summary, check_history};
use cdg_faults::history::read_history;
use cdg_faults::{
    RunOptions, SharedRole, SingleFault, check_merges, record_external_cluster,
    record_local_cluster, record_single_faults,
};
use cdg_testkit::{Endpoint, ObjectStorage};
use clap::Parser;
use parking_lot::Mutex;
use tempfile::TempDir;

/// Injects faults into real cdg processes, and checks what their clients saw
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The cdg program [default: the one beside this program]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    /// The seed of the first run [default: random]
    #[arg(long, global = true)]
    seed: Option<u64>,
}

#[derive(clap::Args)]
struct Batch {
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// Number of concurrent runs
    #[arg(long, default_value_t = 1)]
    jobs: usize,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run local clusters under faults. A failed run keeps its directory under TMPDIR
    Run {
        #[command(flatten)]
        batch: Batch,
        /// Number of node faults in each run
        #[arg(long, default_value_t = 10)]
        faults: usize,
        /// The role of the two users of the shared thread
        #[arg(long, value_enum, default_value_t = SharedRole::Admin)]
        shared_role: SharedRole,
        /// Archive all threads to a SeaweedFS server that the run starts, and fault the link to it
        #[arg(long)]
        archive: bool,
    },
    /// Require progress while each node in turn has FAULT. A failed run keeps its directory too
    Hold {
        #[command(flatten)]
        batch: Batch,
        fault: SingleFault,
    },
    /// Compare reads of large concurrent forks with a model. A failed run keeps its directory too
    Merge {
        #[command(flatten)]
        batch: Batch,
        /// Number of times that the replicas fork and merge in each run
        #[arg(long, default_value_t = 12)]
        rounds: usize,
    },
    /// Record and check clients of a running cluster, while you inject its faults
    Record {
        /// Comma-separated HOST:PORT of the nodes
        #[arg(long, required = true, value_delimiter = ',')]
        server: Vec<String>,
        /// The administrator token
        #[arg(long, env = "CDG_TOKEN", hide_env_values = true)]
        token: String,
        /// A new directory for the history and the stores
        #[arg(long)]
        output_dir: PathBuf,
        #[arg(long, default_value_t = 60)]
        duration_s: u64,
        /// Number of client groups, each with eleven clients
        #[arg(long, default_value_t = 1)]
        groups: usize,
    },
    /// Check a recorded history.jsonl
    Check { history: PathBuf },
}

#[derive(Default, serde::Serialize)]
struct Report {
    run_count: usize,
    failed_seeds: Vec<u64>,
    /// The totals of the runs that passed.
    #[serde(flatten)]
    summary: Summary,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let seed = arguments
        .seed
        .unwrap_or_else(|| rand::random::<u32>().into());
    let binary = match arguments.binary {
        Some(path) => std::path::absolute(path)?,
        None => std::env::current_exe()?.with_file_name("cdg"),
    };
    let summary = match arguments.command {
        Command::Run {
            batch,
            faults,
            shared_role,
            archive,
        } => {
            return run_seeds(&binary, seed, &batch, &|options| {
                let storage = archive.then(ObjectStorage::start).transpose()?;
                options.check_run(record_local_cluster(options, faults, shared_role, storage))
            });
        }
        Command::Hold { batch, fault } => {
            return run_seeds(&binary, seed, &batch, &|options| {
                options.check_run(record_single_faults(options, fault))
            });
        }
        Command::Merge { batch, rounds } => {
            return run_seeds(&binary, seed, &batch, &|options| {
                check_merges(options, rounds)
            });
        }
        Command::Record {
            server,
            token,
            output_dir,
            duration_s,
            groups,
        } => {
            std::fs::create_dir(&output_dir)?;
            let options = RunOptions {
                binary,
                directory: std::path::absolute(output_dir)?,
                seed,
            };
            let endpoint = Endpoint {
                addresses: server,
                token,
                ..Endpoint::default()
            };
            let result = record_external_cluster(
                &options,
                &endpoint,
                groups,
                Duration::from_secs(duration_s),
            );
            options.check_run(result)?
        }
        Command::Check { history } => check_history(&read_history(&history)?)?,
    };
    println!("{}", serde_json::to_string_pretty(&summary)?);
    Ok(ExitCode::SUCCESS)
}

type Run<'a> = dyn Fn(&RunOptions) -> Result<Summary> + Sync + 'a;

fn run_seeds(binary: &Path, first_seed: u64, batch: &Batch, run: &Run) -> Result<ExitCode> {
    let seeds = first_seed..first_seed + batch.runs;
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(Report::default()));
    let run_job = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let result = run_seed(binary, seed, run);
            let mut report = report.lock();
            report.run_count += 1;
            match result {
                Ok(summary) => {
                    eprintln!("seed {seed} passed");
                    report.summary.add_summary(summary);
                }
                Err(error) => {
                    eprintln!("seed {seed} failed: {error:#}");
                    report.failed_seeds.push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..batch.jobs {
            scope.spawn(run_job);
        }
    });
    let report = report.into_inner();
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(ExitCode::from(u8::from(!report.failed_seeds.is_empty())))
}

fn run_seed(binary: &Path, seed: u64, run: &Run) -> Result<Summary> {
    let directory = TempDir::with_prefix(format!("cdg-faults-{seed}-"))?;
    let options = RunOptions {
        binary: binary.to_owned(),
        directory: directory.path().to_owned(),
        seed,
    };
    run(&options).map_err(|error| error.context(format!("see {}", directory.keep().display())))
}
