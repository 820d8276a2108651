//! A redaction leaves no copy of its target in any file of the store.

use bytes::Bytes;
use cdg_delta::{BlobId, TextRange};

use super::*;

const SECRET: &str = "hunter2-secret";

fn create_redaction(ranges: &[TextRange], blobs: &[BlobId]) -> Batch {
    create_batch(&[Run::new_redaction(
        ActorId(9),
        "joelle".into(),
        0,
        ranges,
        blobs,
        &[],
    )])
}

#[test]
fn a_redaction_erases_a_run_that_is_stored_later() {
    for length in [40, 100_000] {
        let (directory, store) = create_store();
        let batch = create_batch(&[create_message(1, 0, &generate_text(0, length as usize))]);
        let bytes = batch.chunks[0].as_bytes().clone();
        let range = TextRange {
            delta: create_id(1, 0),
            offset: 0,
            length,
        };
        store.commit(create_redaction(&[range], &[])).unwrap();
        store.commit(batch).unwrap();
        assert!(!contains_bytes(
            directory.path(),
            &bytes[bytes.len() - 24..][..20]
        ));
        let runs = read_all_runs(&store).unwrap();
        assert!(runs[1].body.get_text() == "*".repeat(length as usize));
    }
}

#[test]
fn redacted_text_leaves_repacked_and_packed_chunks() {
    let (directory, store) = create_store();
    let mut batches: Vec<_> = (0..100)
        .map(|sequence| create_batch(&[create_message(1, sequence, SECRET)]))
        .collect();
    batches.push(create_batch(&[create_message(
        1,
        100,
        &generate_text(0, 100_000),
    )]));
    let compressed_secret = batches[100].chunks[0].as_bytes().slice(50_000..50_032);
    let kept_text = generate_text(1, 100_000);
    batches.push(create_batch(&[create_message(1, 101, &kept_text)]));
    let commit_all = || {
        for batch in &batches {
            store.commit_unsynced(batch.clone()).unwrap();
        }
    };
    commit_all();
    let find_secrets = || {
        [SECRET.as_bytes(), &compressed_secret]
            .map(|secret| contains_bytes(directory.path(), secret))
    };
    assert_eq!(find_secrets(), [true; 2]);

    let ranges: Vec<_> = (0..=100)
        .map(|sequence| TextRange {
            delta: create_id(1, sequence),
            offset: 0,
            length: if sequence < 100 {
                SECRET.len() as u32
            } else {
                100_000
            },
        })
        .collect();
    store.commit(create_redaction(&ranges, &[])).unwrap();
    commit_all();

    assert_eq!(find_secrets(), [false; 2]);
    let runs = read_all_runs(&store).unwrap();
    assert!(
        runs[..=100]
            .iter()
            .all(|run| run.body.get_text().chars().all(|scalar| scalar == '*'))
    );
    assert_eq!(runs[101].body.get_text(), kept_text);
    store.check_integrity().unwrap();
}

#[test]
fn a_redacted_blob_leaves_snapshots_and_the_remains_of_a_crashed_commit() {
    let (directory, store) = create_store();
    let content = Bytes::from(SECRET.repeat(10_000));
    let blob = BlobId::compute(&content);
    let batch = Batch {
        blobs: vec![(blob, content)],
        ..Batch::default()
    };
    let store_copies = || {
        store.commit(batch.clone()).unwrap();
        store.write_snapshot("file", &[SECRET.into()], 0).unwrap();
    };
    store_copies();
    fs::write(directory.path().join("data/0123456789abcdef"), SECRET).unwrap();

    store.commit(create_redaction(&[], &[blob])).unwrap();
    store_copies();

    assert!(!contains_bytes(directory.path(), SECRET.as_bytes()));
    assert!(store.has_blob(blob).unwrap() && store.is_blob_redacted(blob).unwrap());
    assert_eq!(store.read_blob(blob).unwrap(), None);
}

#[test]
fn a_redaction_erases_the_pieces_of_an_unfinished_download() {
    use cdg_sync::ReplicaStore;
    let (directory, mut store) = create_store();
    store.replace_partial_download(Some(SECRET.as_bytes()));
    assert!(contains_bytes(directory.path(), SECRET.as_bytes()));
    store
        .commit(create_redaction(&[], &[BlobId([1; 32])]))
        .unwrap();
    assert!(!contains_bytes(directory.path(), SECRET.as_bytes()));
}
