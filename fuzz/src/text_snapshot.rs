//! The blocks of one file's snapshot. An altered snapshot with valid checksums may give other text,
//! but every query must finish.

use bytes::Bytes;
use cdg_core::Source;
use cdg_delta::{FileId, Run};

use crate::history::{create_document, run_queries};
use crate::sample::create_sample;
use crate::{join_parts, split_parts};

/// Returns the snapshot of the first file of `runs`.
fn create_snapshot(runs: &[Run]) -> Option<(FileId, Vec<Bytes>)> {
    let file = runs
        .iter()
        .find_map(|run| run.header.operation.get_file())?;
    let mut document = create_document(runs);
    document.update_snapshots(|| true).unwrap();
    Some((file, document.get_source().get_snapshot(&file.to_string())?))
}

/// The snapshots of the shorter histories make the queries merge the other runs.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let runs = create_sample().runs;
    let snapshots = (1..=runs.len()).filter_map(|count| create_snapshot(&runs[..count]));
    let mut seeds: Vec<_> = snapshots.map(|(_, blocks)| join_parts(blocks)).collect();
    seeds.dedup();
    seeds
}

pub fn check_input(input: &[u8]) {
    thread_local! {
        static RUNS: Vec<Run> = create_sample().runs;
        static FILE: FileId = RUNS.with(|runs| create_snapshot(runs).unwrap().0);
    }
    let mut document = RUNS.with(|runs| create_document(runs));
    let snapshots = vec![(FILE.with(FileId::to_string), split_parts(input).into())];
    let source = document.get_source_mut();
    source.write_snapshots(snapshots, 0).unwrap();
    let _ = run_queries(&mut document);
    document.save_snapshots().unwrap();
}
