//! Checks that no merge drops, revives or doubles a line, or overrides a path or a mode, outside a listed
//! conflict, and that replicas agree.
//!
//! `CDG_SEED` sets the first seed and `CDG_SEED_COUNT` the number of histories. With `CDG_MUTATE=1`, they are
//! mutations of the histories in `regressions.txt`. A failure prints the
//! shrunk history: the replica, the branch, the action, and then each file and each `!conflict`. The writes
//! of a merge precede it, each after a `+`.

mod history;
mod ledger;
mod observation;
mod simulation;

use rayon::prelude::*;

use history::History;
use simulation::{Simulation, Statistics};

/// Files have 1 to 12 lines, so many concurrent edits are adjacent. About 26% of the merges conflict.
const MAX_CONFLICT_RATE: f64 = 0.3;
const MAX_PRINTED_FAILURE_COUNT: usize = 40;

/// A failure has the violation and the log.
fn run_history(history: &History) -> Result<Statistics, String> {
    let mut simulation = Simulation::default();
    let run = std::panic::AssertUnwindSafe(|| simulation.run_history(history));
    match std::panic::catch_unwind(run).unwrap_or(Err("Panic".into())) {
        Ok(()) => Ok(simulation.statistics),
        Err(violation) => Err(format!("{violation}\n{}", simulation.log)),
    }
}

fn list_regression_seeds() -> Vec<u64> {
    let lines = include_str!("regressions.txt").lines();
    lines.map(|line| line.parse().unwrap()).collect()
}

/// Shrinks the failing histories of `seeds`, and returns their logs, the shortest first.
fn describe_failures(seeds: &[u64]) -> String {
    let reports = seeds
        .par_iter()
        .take(MAX_PRINTED_FAILURE_COUNT)
        .map(|&seed| {
            let history = History::generate(seed).shrink(|history| run_history(history).is_err());
            format!("seed {seed}: {}", run_history(&history).unwrap_err())
        });
    let mut reports = reports.collect::<Vec<_>>();
    reports.sort_by_key(|report| report.lines().count());
    reports.join("\n")
}

#[test]
fn merges_keep_every_edit_outside_their_conflicts() {
    let read_setting =
        |name, default| std::env::var(name).map_or(default, |value| value.parse::<u64>().unwrap());
    let first_seed = read_setting("CDG_SEED", 0);
    let seeds = first_seed..first_seed + read_setting("CDG_SEED_COUNT", 3000);
    let (is_mutated, original_seeds) =
        (read_setting("CDG_MUTATE", 0) != 0, list_regression_seeds());
    let results = seeds.into_par_iter().map(|mut seed| {
        if is_mutated {
            let original_seed = original_seeds[seed as usize % original_seeds.len()];
            seed = (seed + 1) << 32 | u64::from(original_seed as u32);
        }
        run_history(&History::generate(seed)).map_err(|report| {
            println!("failed {seed}: {}", report.lines().next().unwrap());
            seed
        })
    });
    let (mut total, mut failed_seeds) = (Statistics::default(), Vec::new());
    for result in results.collect::<Vec<_>>() {
        match result {
            Ok(statistics) => {
                total.merge_count += statistics.merge_count;
                total.clean_input_count += statistics.clean_input_count;
                total.conflict_count += statistics.conflict_count;
            }
            Err(seed) => failed_seeds.push(seed),
        }
    }
    println!(
        "{} histories failed; the others had {total:?}",
        failed_seeds.len()
    );
    assert!(
        failed_seeds.is_empty(),
        "\n{}",
        describe_failures(&failed_seeds)
    );
    assert!(total.conflict_count as f64 <= MAX_CONFLICT_RATE * total.clean_input_count as f64);
}

#[test]
fn histories_that_once_violated_the_ledger_keep_every_edit() {
    let mut seeds = list_regression_seeds();
    seeds.retain(|&seed| run_history(&History::generate(seed)).is_err());
    assert!(seeds.is_empty(), "\n{}", describe_failures(&seeds));
}

#[test]
fn the_known_rare_histories_keep_every_edit() {
    let mut seeds = vec![21092961, 22005646, 23182486, 33069105, 33072716];
    seeds.retain(|&seed| run_history(&History::generate(seed)).is_err());
    assert!(seeds.is_empty(), "the seeds {seeds:?} violate the ledger");
}

/// An open bug, described in `journal/bugs/rare_merge_histories_lose_edits.md`.
#[test]
#[should_panic(expected = "violate the ledger")]
fn the_remaining_rare_histories_keep_every_edit() {
    let mut seeds = vec![
        40076883,
        50002829,
        50143956,
        50336281,
        35944590400528,
        109263972086771,
        130111763281740,
    ];
    seeds.retain(|&seed| run_history(&History::generate(seed)).is_err());
    assert!(seeds.is_empty(), "the seeds {seeds:?} violate the ledger");
}

/// Panics with the shrunk history of `seed` if `get_count` of its statistics is positive.
fn assert_zero_count(seed: u64, get_count: fn(Statistics) -> usize, description: &str) {
    let history = History::generate(seed);
    if get_count(run_history(&history).unwrap()) > 0 {
        let history = history.shrink(|history| run_history(history).map_or(0, get_count) > 0);
        let mut simulation = Simulation::default();
        simulation.run_history(&history).unwrap();
        panic!("seed {seed} has {description}:\n{}", simulation.log);
    }
}

/// An open bug, described in `journal/bugs/merge_into_ancestor_lists_conflict.md`.
#[test]
#[should_panic(expected = "a conflict in a merge into an ancestor")]
fn a_merge_of_a_clean_source_into_its_ancestor_has_no_conflict() {
    assert_zero_count(
        43009230,
        |statistics| statistics.ancestor_conflict_count,
        "a conflict in a merge into an ancestor",
    );
}

/// An open bug, described in `journal/bugs/merge_omits_conflict_of_its_result.md`.
#[test]
#[should_panic(expected = "a conflict that its merge did not report")]
fn a_merge_of_clean_sides_reports_the_conflict_of_its_result() {
    assert_zero_count(
        2068,
        |statistics| statistics.unreported_conflict_count,
        "a conflict that its merge did not report",
    );
}
