//! The blocks of one file's snapshot. Reads trust a decoded snapshot to match the store's history,
//! so this target covers only the decoder.

use cdg_core::Source;
use cdg_text::Weave;

use crate::history::{create_document, run_queries};
use crate::sample::create_sample;
use crate::{join_parts, split_parts};

pub fn create_seeds() -> Vec<Vec<u8>> {
    let runs = create_sample().runs;
    let file = runs
        .iter()
        .find_map(|run| run.header.operation.get_file())
        .unwrap();
    let mut document = create_document(&runs);
    run_queries(&mut document).unwrap();
    document.save_snapshots().unwrap();
    let mut blocks = document
        .get_source_mut()
        .read_snapshot(file)
        .unwrap()
        .unwrap();
    // The first block is the document's fingerprint.
    blocks.remove(0);
    assert!(Weave::decode_snapshot(blocks.clone()).is_ok());
    vec![join_parts(blocks)]
}

pub fn check_input(input: &[u8]) {
    if let Ok(weave) = Weave::decode_snapshot(split_parts(input)) {
        weave.encode_snapshot();
    }
}
