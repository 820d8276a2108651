//! Joined and straddling runs, and chunks whose transcripts arrive later.

use std::ops::Range;

use cdg_client::Upload;
use cdg_delta::{TextRange, join_runs};

use super::*;

/// Returns the `sequences` of a message that `actor` streams one line at a time.
fn create_stream(actor: u64, sequences: Range<u32>) -> Vec<Run> {
    let create_line = |sequence| {
        let mut run = create_message(actor, sequence, &generate_text(sequence.into(), 100));
        if sequence > 0 {
            let message = create_id(actor, 0);
            (run.header.cause, run.header.operation) =
                (message, Operation::ExtendMessage { message, count: 1 });
        }
        run
    };
    sequences.map(create_line).collect()
}

fn encode_stream(sequences: Range<u32>) -> Chunk {
    Chunk::encode(&join_runs(create_stream(1, sequences)))
}

/// Returns the number of new deltas.
fn commit_chunks(store: &Store, chunks: &[Chunk]) -> u64 {
    let batch = Batch {
        chunks: chunks.to_vec(),
        ..Batch::default()
    };
    store.commit(batch).unwrap().new_delta_count
}

fn commit_transcript(store: &Store, sequence: u32, chunk: &Chunk) {
    let transcripts = vec![(create_id(1, sequence), chunk.split_transcript().1.unwrap())];
    store
        .commit(Batch {
            transcripts,
            ..Batch::default()
        })
        .unwrap();
}

fn has_pending_transcript(store: &Store) -> bool {
    let has_bytes = store.get_counts().unwrap().pending_transcript_bytes > 0;
    assert_eq!(
        has_bytes,
        !store.list_pending_transcripts().unwrap().is_empty()
    );
    has_bytes
}

fn read_delta(store: &Store, sequence: u32) -> Run {
    let id = create_id(1, sequence);
    let runs = store.find_chunk(id, true).unwrap().decode_runs().unwrap();
    let run = runs.iter().find(|run| run.header.contains(id)).unwrap();
    run.slice(sequence..sequence + 1)
}

fn check_stream(store: &Store, length: u32) {
    store.seal().unwrap();
    let store = &Store::open_existing(store.get_directory()).unwrap();
    assert!(!has_pending_transcript(store));
    let deltas = (0..length).map(|sequence| read_delta(store, sequence));
    assert!(deltas.eq(create_stream(1, 0..length)));
    store.check_integrity().unwrap();
}

#[test]
fn sealing_joins_the_interleaved_saves_of_each_actor() {
    let (_directory, store) = create_store();
    for (first, second) in std::iter::zip(create_stream(1, 0..50), create_stream(2, 0..50)) {
        store.commit_unsynced(create_batch(&[first])).unwrap();
        store.commit_unsynced(create_batch(&[second])).unwrap();
    }
    check_stream(&store, 50);
    assert_eq!(read_all_runs(&store).unwrap().len(), 4);
}

#[test]
fn a_joined_download_acknowledges_equal_saves_and_adds_the_rest() {
    for has_transcript in [true, false] {
        let (_directory, store) = create_store();
        store
            .commit(create_batch(&create_stream(1, 0..20)))
            .unwrap();
        let chunk = encode_stream(0..50);
        let batch = Batch {
            chunks: vec![if has_transcript {
                chunk.clone()
            } else {
                chunk.split_transcript().0
            }],
            uploads: vec![Upload {
                actor: ActorId(1),
                sequences: 0..50,
                uploader: "ann".into(),
                restorer: None,
            }],
            ..Batch::default()
        };
        assert_eq!(store.commit(batch).unwrap().new_delta_count, 30);
        let acknowledged_length = store.get_actor(ActorId(1)).unwrap().acknowledged_length;
        assert_eq!(acknowledged_length, if has_transcript { 50 } else { 0 });
        commit_transcript(&store, 20, &chunk);
        check_stream(&store, 50);
    }
}

#[test]
fn only_its_own_transcript_completes_a_chunk() {
    let (_directory, store) = create_store();
    let chunk = encode_stream(0..50);
    commit_chunks(&store, &[chunk.split_transcript().0]);
    store.seal().unwrap();
    commit_transcript(&store, 7, &encode_stream(0..49));
    assert!(has_pending_transcript(&store) && !store.has_transcript(create_id(1, 7)).unwrap());
    commit_transcript(&store, 7, &chunk);
    check_stream(&store, 50);
}

#[test]
fn complete_chunks_with_other_boundaries_fill_a_pending_one() {
    let (_directory, store) = create_store();
    commit_chunks(&store, &[encode_stream(0..50).split_transcript().0]);
    commit_chunks(&store, &[encode_stream(0..20), encode_stream(21..50)]);
    assert!(has_pending_transcript(&store));
    assert_eq!(
        commit_chunks(&store, &[encode_stream(0..30), encode_stream(20..60)]),
        10
    );
    check_stream(&store, 60);
}

#[test]
fn chunks_that_fill_a_pending_one_may_arrive_in_any_order() {
    let (_directory, store) = create_store();
    let [parent, mut child] =
        [1, 2].map(|actor| create_message(actor, 0, &generate_text(actor, 5000)));
    child.header.parents = parent.header.id.into();
    let runs = [parent, child];
    commit_chunks(&store, &[Chunk::encode(&runs).split_transcript().0]);
    commit_chunks(
        &store,
        &[1, 0, 1].map(|index| Chunk::encode(&runs[index..=index])),
    );
    store.check_integrity().unwrap();
    assert!(read_all_runs(&store).unwrap() == runs);
}

#[test]
fn a_late_transcript_is_redacted_in_every_chunk_that_holds_the_delta() {
    let (_directory, store) = create_store();
    let chunk = encode_stream(0..50);
    commit_chunks(&store, &[encode_stream(0..20), chunk.split_transcript().0]);
    let ranges = [5, 30].map(|sequence| TextRange {
        delta: create_id(1, sequence),
        offset: 0,
        length: 100,
    });
    let redaction = Run::new_redaction(ActorId(9), "ann".into(), 0, &ranges, &[], &[]);
    store.commit(create_batch(&[redaction])).unwrap();
    commit_transcript(&store, 20, &chunk);
    let runs = store
        .find_chunk(create_id(1, 30), true)
        .unwrap()
        .decode_runs()
        .unwrap();
    assert_eq!(runs[1].body.get_text().matches('*').count(), 200);
    assert_eq!(read_delta(&store, 5).body.get_text(), "*".repeat(100));
}

#[test]
fn text_that_returns_in_parts_divides_a_pending_chunk() {
    let (_directory, store) = create_store();
    let [first, second] = [0..50, 50..100].map(|range| encode_stream(range).split_transcript().0);
    commit_chunks(&store, &[encode_stream(0..5), first, second]);
    let mut expected = std::collections::BTreeSet::from_iter(0..5);
    for ranges in [[30..40, 10..20], [0..12, 45..55], [20..45, 55..100]] {
        expected.extend(ranges.iter().cloned().flatten());
        let batch = Batch {
            chunks: ranges.map(encode_stream).into(),
            should_divide_pending_chunks: true,
            ..Batch::default()
        };
        store.commit(batch).unwrap();
        store.check_integrity().unwrap();
        let actual =
            (0..100).filter(|&sequence| store.has_transcript(create_id(1, sequence)).unwrap());
        assert_eq!(expected, actual.collect());
    }
    check_stream(&store, 100);
}

#[test]
fn a_large_download_reads_the_same_from_memory_and_from_disk() {
    let (directory, store) = create_store();
    let runs = Vec::from_iter((0..8).flat_map(|index| {
        let message = create_message(1, 2 * index, &generate_text(index.into(), 2000));
        let mut comment = create_message(1, 2 * index + 1, &generate_text(index.into(), 150_000));
        let (file, offset, length) = (cdg_delta::FileId::Created(create_id(1, 0)), 0, 0);
        comment.header.cause = message.header.id;
        comment.header.operation = Operation::Comment {
            file,
            offset,
            length,
        };
        [message, comment]
    }));
    let chunks = Vec::from_iter(runs.chunks(2).map(Chunk::encode));
    let files_parts = Vec::from_iter(chunks.iter().map(|chunk| chunk.split_transcript().0));
    let upload = Upload {
        actor: ActorId(1),
        sequences: 0..16,
        uploader: "joelle".into(),
        restorer: None,
    };
    let batch = Batch {
        chunks: files_parts.clone(),
        uploads: vec![upload],
        ..Batch::default()
    };
    store.commit(batch).unwrap();
    let other = Store::open_existing(directory.path()).unwrap();
    for store in [&store, &store, &other] {
        assert!(store.read_new_chunks(0, &|_| 0).unwrap().chunks == files_parts);
        assert!(store.find_chunk(create_id(1, 5), false).unwrap() == files_parts[2]);
    }
    commit_transcript(&store, 0, &chunks[1]);
    assert_eq!(store.list_pending_transcripts().unwrap().len(), 8);
    for (chunk, index) in chunks.iter().zip(0..) {
        commit_transcript(&store, 2 * index, chunk);
    }
    assert!(read_all_runs(&other).unwrap() == runs);
    store.check_integrity().unwrap();
}
