//! Runs many seeds in parallel and adds up their reports.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use rayon::prelude::*;
use serde::Serialize;

use crate::{Check, Fault, SeedReport, Violation, run_seed};

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub seeds: Range<u64>,
    pub passed_count: u64,
    /// This and `event_counts` cover the seeds that passed.
    pub fault_counts: BTreeMap<Fault, u64>,
    pub event_counts: BTreeMap<&'static str, u64>,
    pub violation_counts: BTreeMap<Check, u64>,
    /// Keyed by seed.
    pub violations: BTreeMap<u64, Violation>,
}

/// Runs `seeds` on the current Rayon thread pool.
pub fn run_seeds(seeds: Range<u64>) -> Summary {
    let summary = Mutex::new(Summary {
        seeds: seeds.clone(),
        ..Summary::default()
    });
    seeds.into_par_iter().for_each(|seed| {
        CURRENT_SEED.set(Some(seed));
        let result = run_seed(seed);
        summary
            .lock()
            .expect("adding a result does not panic")
            .add_result(seed, result);
    });
    summary
        .into_inner()
        .expect("adding a result does not panic")
}

/// The seed that [`run_seeds`] is running on this thread, for use in a panic hook.
pub fn get_current_seed() -> Option<u64> {
    CURRENT_SEED.get()
}

impl Summary {
    fn add_result(&mut self, seed: u64, result: Result<SeedReport, Violation>) {
        match result {
            Ok(report) => {
                self.passed_count += 1;
                add_counts(&mut self.fault_counts, report.fault_counts);
                add_counts(&mut self.event_counts, report.event_counts);
            }
            Err(violation) => {
                add_counts(&mut self.violation_counts, [(violation.check, 1)]);
                self.violations.insert(seed, violation);
            }
        }
    }
}

fn add_counts<K: Ord>(totals: &mut BTreeMap<K, u64>, counts: impl IntoIterator<Item = (K, u64)>) {
    for (key, count) in counts {
        *totals.entry(key).or_default() += count;
    }
}
