//! Runs that a faulty client could upload. Every query must finish, and a replica that receives the
//! runs one at a time must reach the same state as one that receives them at once or from snapshots.

use cdg_core::{Document, MemorySource, Options, Result, StateHash, Unit};
use cdg_delta::{Run, StreamDecoder, StreamEncoder};
use cdg_wire::RunSummary;

use crate::sample::create_sample;

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut seed = Vec::new();
    StreamEncoder::default().encode_runs(&create_sample().runs, &mut seed);
    vec![seed]
}

pub fn check_input(input: &[u8]) {
    let Ok(mut runs) = StreamDecoder::default().decode_runs(input) else {
        return;
    };
    let mut incremental = create_document(&[]);
    runs.retain(|run| {
        let is_accepted = RunSummary::from_runs(std::slice::from_ref(run)).is_ok()
            && incremental
                .add_runs(std::slice::from_ref(run))
                .is_ok_and(|count| count > 0);
        compute_hash(&mut incremental);
        is_accepted
    });
    let expected = compute_hash(&mut incremental);
    let mut bulk = create_document(&runs);
    assert_eq!(compute_hash(&mut bulk), expected);
    let _ = run_queries(&mut bulk);
    if bulk.save_snapshots().is_ok() {
        let mut reopened = Document::open(bulk.get_source().clone(), create_options()).unwrap();
        assert_eq!(compute_hash(&mut reopened), expected);
    }
}

fn create_options() -> Options {
    Options {
        is_parallel: false,
        snapshot_interval: 1,
        ..Options::default()
    }
}

pub(crate) fn create_document(runs: &[Run]) -> Document<MemorySource> {
    thread_local! {
        static BLOBS: Vec<bytes::Bytes> = create_sample().blobs.into_iter().map(|(_, content)| content).collect();
    }
    let mut document = Document::new(MemorySource::default(), create_options());
    for content in BLOBS.with(Vec::clone) {
        document.get_source_mut().add_blob(content);
    }
    document
        .add_runs(runs)
        .expect("each run was accepted on its own");
    document
}

fn compute_hash(document: &mut Document<MemorySource>) -> Option<StateHash> {
    let version = document.get_graph().get_frontier();
    document.compute_state_hash(&version).ok()
}

pub(crate) fn run_queries(document: &mut Document<MemorySource>) -> Result<()> {
    let frontier = document.get_graph().get_frontier();
    for branch in document.list_branches() {
        let head = document.get_head(&branch)?;
        for file in document
            .list_files(&head)?
            .iter()
            .filter(|file| file.blob.is_none())
        {
            document.read_file(&head, &file.path)?;
            document.blame_file(&head, &file.path, 0, None, Unit::Utf16)?;
        }
        for message in document.list_message_ids(&head)? {
            document.list_message_chain(message)?;
            document.list_changes(&head, message, Unit::Utf8)?;
        }
        document.list_comments(&head, None, Unit::Utf8)?;
        document.list_conflicts(&head, None, None, Unit::Utf8)?;
        document.diff_versions(&head, &frontier, Unit::Utf16)?;
    }
    document.locate_text("l").map(drop)
}
