//! Encoding the backlog changes no delta, and leaves the chunks of its upload.

use std::time::{Duration, Instant};

use cdg_client::{Maintenance, Replica};
use cdg_delta::limits::MAX_JOINED_RUN_BYTES;
use cdg_delta::{FileId, SpliceWriter};

use super::*;

const ACKNOWLEDGED_COUNT: u32 = 10;

fn save_messages(store: &Store, sequences: std::ops::Range<u32>, length: usize) -> Vec<Run> {
    let runs = Vec::from_iter(
        sequences.map(|sequence| create_message(1, sequence, &format!("{sequence:length$}"))),
    );
    for group in runs.chunks(100) {
        store.commit_unsynced(create_batch(group)).unwrap();
    }
    runs
}

fn acknowledge_prefix(store: &Store) {
    let batch = Batch {
        acknowledged: vec![create_id(1, ACKNOWLEDGED_COUNT - 1)],
        ..Batch::default()
    };
    store.commit(batch).unwrap();
}

fn read_unsent_runs(store: &Store) -> Vec<Vec<Run>> {
    let chunks = store.read_unsent_chunks(&|_| 0, usize::MAX).unwrap();
    Vec::from_iter(chunks.iter().map(|chunk| chunk.decode_runs().unwrap()))
}

#[test]
fn the_encoded_backlog_has_exactly_the_unacknowledged_deltas() {
    for (length, expected_chunk_count) in [(100, 1), (1500, 2)] {
        let (directory, store) = create_store();
        let other = Store::open_existing(directory.path()).unwrap();
        let runs = save_messages(&store, 0..3000, length);
        assert!(!store.is_backlog_encoding_due().unwrap());
        acknowledge_prefix(&store);
        assert!(store.is_backlog_encoding_due().unwrap());
        store.encode_backlog().unwrap();
        for store in [
            store,
            other,
            Store::open_existing(directory.path()).unwrap(),
        ] {
            assert!(!store.is_backlog_encoding_due().unwrap());
            let unsent = read_unsent_runs(&store);
            assert_eq!(unsent.len(), expected_chunk_count);
            assert!(unsent.concat() == runs[ACKNOWLEDGED_COUNT as usize..]);
            assert!(read_all_runs(&store).unwrap() == runs);
        }
    }
}

#[test]
fn a_partly_acknowledged_run_is_divided_unless_it_is_indivisible() {
    let indivisible_count = MAX_JOINED_RUN_BYTES as u32 + 1;
    for (count, expected_start) in [(3000, ACKNOWLEDGED_COUNT), (indivisible_count, 1)] {
        let (_directory, store) = create_store();
        let mut writer = SpliceWriter::default();
        (0..count).for_each(|offset| writer.push(8 * offset, 0, "abcdefgh"));
        let (message, mut run) = (create_message(1, 0, "type"), create_message(1, 1, ""));
        let file = FileId::Created(message.header.id);
        (run.header.cause, run.body) = (message.header.id, writer.finish());
        run.header.operation = Operation::Splices { file, count };
        store.commit(create_batch(&[message, run.clone()])).unwrap();
        acknowledge_prefix(&store);
        store.encode_backlog().unwrap();
        assert!(!store.is_backlog_encoding_due().unwrap());
        assert!(read_unsent_runs(&store) == [[run.slice(expected_start..count + 1)]]);
        store.check_integrity().unwrap();
    }
}

#[test]
fn an_interrupted_upload_keeps_its_chunks() {
    let (_directory, mut store) = create_store();
    save_messages(&store, 0..3000, 10);
    acknowledge_prefix(&store);
    cdg_sync::ReplicaStore::replace_partial_upload(&mut store, Some(b"record"));
    assert!(!store.is_backlog_encoding_due().unwrap());
}

#[test]
fn maintenance_encodes_the_backlog_again_after_it_has_grown() {
    let (_directory, store) = create_store();
    let mut replica = Replica::from_store(store.clone(), "joelle").unwrap();
    let (mut maintenance, start_time) = (Maintenance::default(), Instant::now());
    for start in [0, 3000] {
        save_messages(&store, start..start + 3000, 10);
        acknowledge_prefix(&store);
        assert!(store.is_backlog_encoding_due().unwrap());
        while store.is_backlog_encoding_due().unwrap() {
            assert!(start_time.elapsed() < Duration::from_secs(120));
            std::thread::sleep(maintenance.run_due_work(&mut replica, None, start_time.elapsed()));
        }
        assert_eq!(read_unsent_runs(&store).len(), 1);
    }
    save_messages(&store, 6000..6100, 10);
    assert!(!store.is_backlog_encoding_due().unwrap());
}
