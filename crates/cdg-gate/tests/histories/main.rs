//! Runs the gate on random histories, and checks it against a ledger of intentions.
//!
//! `CDG_FIRST_SEED` and `CDG_SEED_COUNT` select other seeds, and `--nocapture` prints the rates. The
//! model has one text file, and no renames, changes of branch or admission.

mod history;
mod ledger;
mod weave;
mod workloads;

use std::ops::Range;

use cdg_gate::{Protection, partition_hunks};
use rand::prelude::*;

use history::History;
use weave::{IMPORT_WRITER, Version, Weave};
use workloads::{Counts, Workload};

fn get_seeds() -> Range<u64> {
    let read_number =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_number("CDG_FIRST_SEED", 0);
    first_seed..first_seed + read_number("CDG_SEED_COUNT", 200)
}

/// Checks that no seed has a loss or a resurrection, and returns the sums.
fn check_workload(workload: &Workload) -> Counts {
    let (mut totals, mut failed_seeds) = (Counts::default(), Vec::new());
    let protects_own_text = workload.has_baselines && workload.checkout_count > 1;
    for seed in get_seeds() {
        let counts = History::simulate(workload, seed);
        if counts.loss_count + counts.resurrection_count > 0
            || (protects_own_text && counts.shared_discard_count > 0)
        {
            failed_seeds.push(seed);
        }
        totals += counts;
    }
    println!("{}: {totals}", workload.name);
    assert_eq!(failed_seeds, [0u64; 0], "failed seeds of {}", workload.name);
    totals
}

#[test]
fn hostile_directories_lose_nothing() {
    check_workload(&workloads::HOSTILE);
}

#[test]
fn only_baselines_keep_a_git_command_from_changing_other_directories() {
    for workload in [
        workloads::HOSTILE_WITHOUT_BASELINES,
        workloads::PAIR_WITHOUT_BASELINES,
    ] {
        assert!(check_workload(&workload).shared_discard_count > 0);
    }
}

#[test]
fn needless_holds_are_rare() {
    for (workload, max_percentage) in [
        (workloads::SOLO, 0.5),
        (workloads::SOLO_WITH_FORK, 3.0),
        (workloads::PAIR, 3.0),
        (workloads::PAIR_WITH_PLUGIN, 1.5),
    ] {
        let percentage = check_workload(&workload).get_needless_percentage();
        assert!(
            percentage <= max_percentage,
            "{}: {percentage}%",
            workload.name
        );
    }
}

/// No word is unique here, so a diff often describes a reversal by other lines than the received ones.
#[test]
fn a_stale_buffer_of_repetitive_text_publishes_only_its_new_line() {
    const NEW_LINE: &str = "own\n";
    const LINES: [&str; 8] = [
        "f(a)\n",
        "f(b)\n",
        "  f(a)\n",
        "g(a, b)\n",
        "if a {\n",
        "}\n",
        "\n",
        "b = !a\n",
    ];
    for seed in get_seeds().flat_map(|seed| seed * 20..(seed + 1) * 20) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut lines = Vec::from_iter((0..12).map(|_| *LINES.choose(&mut random).unwrap()));
        let (mut weave, mut version, mut buffers) = (Weave::default(), Version::new(), Vec::new());
        weave.write_text(&mut version, &lines.concat(), IMPORT_WRITER);
        for _ in 0..random.random_range(1..=4) {
            buffers.push(lines.concat());
            let (index, line) = (
                random.random_range(0..lines.len()),
                *LINES.choose(&mut random).unwrap(),
            );
            match random.random_range(0..4) {
                0 => lines.insert(index, line),
                1 => lines[index] = line,
                2 => _ = lines.remove(index),
                _ => {
                    let line = lines.remove(index);
                    lines.insert(random.random_range(0..=lines.len()), line);
                }
            }
            weave.write_text(&mut version, &lines.concat(), 1);
        }
        for buffer in buffers {
            let mut edited = ledger::split_lines(&buffer);
            edited.insert(random.random_range(0..=edited.len()), NEW_LINE.to_owned());
            for saved in [buffer, edited.concat()] {
                let segments = weave.list_segments(&version, 0, &saved);
                let protection = Protection {
                    segments: &segments,
                    ..Protection::default()
                };
                let published_text = partition_hunks(&saved, &protection, &[]).published_text;
                assert_eq!(
                    published_text.replace(NEW_LINE, ""),
                    lines.concat(),
                    "seed {seed}: {saved:?} over {segments:?}"
                );
            }
        }
    }
}
