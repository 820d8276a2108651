//! `cdg-bench forks`: subagents fork one thread, edit the same files and merge back, a thousand times.

mod clients;
mod edits;

use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};

use self::clients::{Client, Interface, Timing};
use self::edits::{EditArguments, ForkEdits, Texts};
use crate::report::{Distribution, print_report};
use crate::target::TargetArguments;

/// The forks that are compared as "the tenth" and "the last".
const COMPARED_FORK_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    edits: EditArguments,
    /// How the forks are created, edited and merged
    #[arg(long, value_enum, default_value_t = Interface::Rpc)]
    interface: Interface,
    /// Forks in all
    #[arg(long, default_value = "1000")]
    forks: NonZeroUsize,
    /// Forks that start at one version, and are then merged one after another
    #[arg(long, default_value = "4")]
    concurrency: NonZeroUsize,
    /// Seed of every random choice
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Sample {
    fork: Timing,
    merge: Timing,
    sync: Timing,
    conflict_count: usize,
}

fn summarize_samples(samples: &[Sample]) -> Value {
    let summarize = |get_value: fn(&Sample) -> f64| {
        json!(Distribution::from_iter(samples.iter().map(get_value)))
    };
    json!({
        "total_ms": summarize(|sample| sample.fork.time_ms + sample.merge.time_ms + sample.sync.time_ms),
        "total_cpu_ms": summarize(|sample| sample.fork.cpu_ms + sample.merge.cpu_ms + sample.sync.cpu_ms),
        "fork_ms": summarize(|sample| sample.fork.time_ms),
        "merge_ms": summarize(|sample| sample.merge.time_ms),
        "merge_cpu_ms": summarize(|sample| sample.merge.cpu_ms),
        "sync_ms": summarize(|sample| sample.sync.time_ms),
        "conflict_count": summarize(|sample| sample.conflict_count as f64),
    })
}

/// Forks `branches` from the head, whose files are `base`, and merges each. Returns the merged files.
fn run_round(
    client: &mut dyn Client,
    (branches, base): (&[String], &Texts),
    mut generate_edits: impl FnMut(Option<&ForkEdits>) -> ForkEdits,
    samples: &mut Vec<Sample>,
) -> Result<Texts> {
    let mut forks = Vec::<(Timing, ForkEdits)>::new();
    for branch in branches {
        let timing = client.create_fork(branch)?;
        forks.push((timing, generate_edits(forks.last().map(|fork| &fork.1))));
    }
    let mut target = base.clone();
    for (branch, (fork, edits)) in branches.iter().zip(forks) {
        client.edit_files(branch, &edits)?;
        let (conflicts, merge) = client.merge_branch(branch)?;
        let sync = client.sync_thread()?;
        let merged = client.read_files(&base.list_paths())?;
        merged.verify_merge([base, &target, &edits.texts], &conflicts)?;
        target = merged;
        samples.push(Sample {
            fork,
            merge,
            sync,
            conflict_count: conflicts.listed.len(),
        });
    }
    Ok(target)
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(arguments.seed);
    let mut texts = arguments.edits.generate_texts(random);
    let target = arguments.target.start_target()?;
    let program = std::path::absolute(arguments.target.program.find_cdg_program()?)?;
    let mut client = arguments.interface.start_client(&target, program, &texts)?;
    let branches = Vec::from_iter((0..arguments.forks.get()).map(|index| format!("fork-{index}")));
    let mut samples = Vec::new();
    for branches in branches.chunks(arguments.concurrency.get()) {
        let generate_edits =
            |sibling: Option<&ForkEdits>| arguments.edits.generate_edits(&texts, sibling, random);
        texts = run_round(
            &mut *client,
            (branches, &texts),
            generate_edits,
            &mut samples,
        )?;
    }
    let (conflict_count, conflict_page) = client.list_first_conflicts()?;
    let has_conflicts = samples.iter().any(|sample| sample.conflict_count > 0);
    ensure!(
        has_conflicts || conflict_count == 0,
        "the head lists {conflict_count} conflicts, which no merge has reported"
    );
    let thread = client.get_thread().to_owned();
    drop(client);
    let compared_count = COMPARED_FORK_COUNT.min(samples.len());
    print_report(
        "forks",
        json!({
            "workload": arguments.edits,
            "concurrency": arguments.concurrency,
            "all": summarize_samples(&samples),
            "first": summarize_samples(&samples[..compared_count]),
            "last": summarize_samples(&samples[samples.len() - compared_count..]),
            "first_conflict_page_ms": conflict_page.time_ms,
            "first_conflict_page_cpu_ms": conflict_page.cpu_ms,
            "model_checked_file_count": clients::verify_download(&target, &thread, &texts)?,
        }),
    )
}
