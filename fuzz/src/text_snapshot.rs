//! The blocks of one file's snapshot, and reads of that file.

use std::sync::LazyLock;

use cdg_core::Source;
use cdg_delta::{FileId, Run};

use crate::history::{create_document, run_queries};
use crate::sample::create_sample;
use crate::{join_parts, split_parts};

static SAMPLE: LazyLock<(Vec<Run>, FileId)> = LazyLock::new(|| {
    let runs = create_sample().runs;
    let file = runs.iter().find_map(|run| run.header.operation.get_file());
    (runs, file.expect("the sample edits a file"))
});

pub fn create_seeds() -> Vec<Vec<u8>> {
    let (runs, file) = &*SAMPLE;
    let mut document = create_document(runs);
    run_queries(&mut document).unwrap();
    document.save_snapshots().unwrap();
    vec![join_parts(
        document
            .get_source_mut()
            .read_snapshot(*file)
            .unwrap()
            .unwrap(),
    )]
}

pub fn check_input(input: &[u8]) {
    let (runs, file) = &*SAMPLE;
    let mut document = create_document(runs);
    document
        .get_source_mut()
        .write_snapshots(vec![(*file, split_parts(input))], 0)
        .unwrap();
    let _ = run_queries(&mut document);
}
