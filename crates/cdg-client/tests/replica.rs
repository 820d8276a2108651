//! Tests of replicas that share a store.

use cdg_client::{Batch, Error, ErrorKind, Replica, verify_store};
use cdg_core::{HistoryFilter, Unit};
use cdg_delta::{BlobId, Chunk, FileMode, ManifestEntry, SpliceWriter};
use cdg_graph::{ActorId, DeltaId};
use tempfile::TempDir;

const PATH: &str = "a.txt";

fn open_replica(directory: &TempDir) -> Replica {
    Replica::open(directory.path(), "project/thread", "joelle").unwrap()
}

fn create_replica() -> (TempDir, Replica) {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = open_replica(&directory);
    replica.defer_flushes();
    replica
        .write(|transaction| transaction.create_file(PATH, "", FileMode::Regular))
        .unwrap();
    (directory, replica)
}

fn insert_text(replica: &mut Replica, offset: usize, text: &str) -> DeltaId {
    let splices = [(offset as u64, 0, text)];
    replica
        .write_at(None, |transaction| {
            transaction.edit_file(PATH, &splices, Unit::Scalar)
        })
        .unwrap()
        .1[0]
}

fn read_text(replica: &mut Replica) -> String {
    let head = replica.get_head().unwrap();
    replica.get_document().read_file(&head, PATH).unwrap()
}

#[test]
fn single_keystrokes_stay_addressable_after_repacking() {
    let (directory, mut writer) = create_replica();
    let mut follower = open_replica(&directory);
    let text: String = (0..1400).map(|number| format!("{number} ")).collect();
    let mut ids = Vec::new();
    for offset in 0..text.len() {
        ids.push(insert_text(&mut writer, offset, &text[offset..=offset]));
        if offset % 1000 == 500 {
            assert_eq!(read_text(&mut follower), text[..=offset]);
            follower.save_snapshots().unwrap();
        }
    }
    let redaction = writer.get_document().locate_text(" 777 ").unwrap();
    writer
        .write(|transaction| transaction.redact(redaction.clone()))
        .unwrap();
    let text = text.replace(" 777 ", "*****");

    for mut replica in [writer, follower, open_replica(&directory)] {
        assert_eq!(read_text(&mut replica), text);
        let document = replica.get_document();
        for (offset, &id) in ids.iter().enumerate().step_by(499) {
            assert_eq!(document.read_file(&[id], PATH).unwrap(), text[..=offset]);
            let run = document.get_run(id).unwrap();
            let run = run.slice(id.sequence..id.sequence + 1);
            assert_eq!(
                (run.header.id, run.body.get_text()),
                (id, &text[offset..=offset])
            );
            let history = document.list_history(&[id], HistoryFilter::All).unwrap();
            let runs = history
                .iter()
                .map(|&first| document.get_run_structure(first).unwrap());
            let runs = Vec::from_iter(runs);
            assert!((ids[..=offset].iter()).all(|&id| runs.iter().any(|run| run.contains(id))));
        }
    }
}

#[test]
fn a_failed_transaction_saves_neither_deltas_nor_metadata() {
    let (_directory, mut replica) = create_replica();
    let head = replica.get_head().unwrap();
    let result = replica.write_batch(|transaction, batch| {
        batch.metadata.push(("key".into(), Some(Vec::new())));
        transaction.edit_file(PATH, &[(0, 0, "text")], Unit::Scalar)?;
        transaction.remove_file("missing").map_err(Error::from)
    });
    assert_eq!(result.unwrap_err().get_kind(), ErrorKind::NotFound);
    assert_eq!(replica.get_head().unwrap(), head);
    assert_eq!(replica.get_store().get_metadata("key").unwrap(), None);
}

#[test]
fn verify_reports_an_out_of_range_delta() {
    let (_directory, mut replica) = create_replica();
    let valid = insert_text(&mut replica, 0, "text");
    let mut run = replica.get_document().get_run(valid).unwrap();
    let invalid = DeltaId::new(ActorId(7), 0);
    let mut splices = SpliceWriter::default();
    splices.push(99, 0, "x");
    (run.header.id, run.body) = (invalid, splices.finish());
    replica
        .get_store()
        .commit(Batch {
            chunks: Chunk::encode_all(&[run]),
            ..Batch::default()
        })
        .unwrap();

    assert_eq!(read_text(&mut replica), "text");
    assert_eq!(
        verify_store(replica.get_store()).unwrap().invalid_deltas,
        [invalid]
    );
}

#[test]
fn verify_replaces_a_wrong_snapshot_with_valid_checksums() {
    let (_directory, mut replica) = create_replica();
    let id = insert_text(&mut replica, 0, &"a".repeat(4_000_000));
    read_text(&mut replica);
    replica.save_snapshots().unwrap();

    // The same history, but with other text in its last delta.
    let history = replica
        .get_document()
        .list_history(&[id], HistoryFilter::All)
        .unwrap();
    let mut runs: Vec<_> = history
        .iter()
        .map(|&id| replica.get_document().get_run(id).unwrap())
        .collect();
    let mut splices = SpliceWriter::default();
    splices.push(0, 0, &"b".repeat(4_000_000));
    runs.last_mut().unwrap().body = splices.finish();
    let directory = tempfile::tempdir().unwrap();
    let store = open_replica(&directory).get_store().clone();
    store
        .commit(Batch {
            chunks: Chunk::encode_all(&runs),
            ..Batch::default()
        })
        .unwrap();
    for name in replica.get_store().list_snapshots().unwrap() {
        store
            .write_snapshot(&name, &replica.get_store().read_snapshot(&name).unwrap(), 0)
            .unwrap();
    }

    assert!(verify_store(&store).unwrap().has_state_mismatch);
    assert!(read_text(&mut open_replica(&directory)).starts_with('b'));
    assert!(!verify_store(&store).unwrap().has_state_mismatch);
}

#[test]
fn an_index_checkpoint_is_used_only_with_its_own_history() {
    let [(directory, mut replica), (other_directory, mut other)] = ["a", "b"].map(|key| {
        let (directory, mut replica) = create_replica();
        for offset in 0..700 {
            insert_text(&mut replica, offset, key);
            replica.save_snapshots().unwrap();
        }
        (directory, replica)
    });
    let get_path = |directory: &TempDir| directory.path().join("snapshots/index");
    std::fs::copy(get_path(&directory), get_path(&other_directory)).unwrap();

    for (directory, replica) in [(directory, &mut replica), (other_directory, &mut other)] {
        let mut reopened = open_replica(&directory);
        assert_eq!(reopened.get_head().unwrap(), replica.get_head().unwrap());
        assert_eq!(read_text(&mut reopened), read_text(replica));
    }
}

#[test]
fn a_blob_that_the_cluster_erased_reads_as_redacted_without_a_redaction_delta() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = open_replica(&directory);
    let blob = BlobId::compute(b"secret");
    let batch = Batch {
        redacted_blobs: vec![blob],
        ..Batch::default()
    };
    replica.get_store().commit(batch).unwrap();
    let entries = [(PATH, Some(6)), ("binary", None)].map(|(path, scalar_count)| ManifestEntry {
        path: path.into(),
        mode: FileMode::Regular,
        blob,
        scalar_count,
    });
    replica
        .write(|transaction| transaction.import_tree("commit", entries.to_vec()))
        .unwrap();

    let head = replica.get_head().unwrap();
    assert_eq!(read_text(&mut replica), "******");
    for (path, expected) in [(PATH, "******"), ("binary", "")] {
        assert_eq!(
            replica.get_document().read_file_bytes(&head, path).unwrap(),
            expected
        );
    }
    let report = replica.compute_state_hash(&head).unwrap().1.unwrap();
    assert_ne!(report.key, replica.get_document().compute_state_key(&head));
}

#[test]
fn an_altered_index_with_valid_checksums_is_ignored() {
    let (directory, mut replica) = create_replica();
    for offset in 0..700 {
        insert_text(&mut replica, offset, "k");
    }
    replica.save_snapshots().unwrap();
    let head = replica.get_head().unwrap();
    let store = replica.get_store();
    let blocks = store.read_snapshot("index").unwrap();
    for offset in (0..blocks[1].len()).step_by(blocks[1].len().div_ceil(300)) {
        let mut index = blocks[1].to_vec();
        index[offset] ^= 1;
        store
            .write_snapshot("index", &[blocks[0].clone(), index.into()], 0)
            .unwrap();
        let mut reopened = open_replica(&directory);
        assert_eq!(reopened.get_head().unwrap(), head);
        assert_eq!(read_text(&mut reopened), "k".repeat(700));
    }
}

#[test]
fn a_merge_that_loses_a_race_reports_its_conflict_with_the_winner() {
    let (directory, mut replica) = create_replica();
    let mut winner = open_replica(&directory);
    for branch in ["a", "b"] {
        winner.fork_branch(None, branch, None, None).unwrap();
        winner.use_branch(branch, |winner| insert_text(winner, 0, &branch.repeat(3)));
    }
    let conflicts = replica.write(|transaction| {
        winner
            .write(|transaction| transaction.merge_branch("a"))
            .unwrap();
        transaction.merge_branch("b")?;
        transaction.list_merge_conflicts(None, Unit::Scalar)
    });
    assert_eq!(conflicts.unwrap().len(), 1);
    assert_eq!(replica.get_head().unwrap().len(), 1);
}

#[test]
fn a_replica_that_adopts_a_newer_checkpoint_keeps_its_own_writes() {
    let (directory, mut leader) = create_replica();
    let mut follower = open_replica(&directory);
    let splices: Vec<_> = (0..1_100_000).map(|offset| (offset, 0, "k")).collect();
    let message = follower.write(|transaction| {
        leader
            .write(|transaction| transaction.edit_file(PATH, &splices, Unit::Scalar))
            .unwrap();
        for _ in 0..600 {
            insert_text(&mut leader, 0, "k");
        }
        leader.save_snapshots().unwrap();
        transaction.append_message(cdg_delta::Role::User, "own", None, None)
    });
    assert_eq!(read_text(&mut follower).len(), 1_100_600);
    assert!(follower.get_head().unwrap().contains(&message.unwrap()));
}

#[test]
fn replicas_compare_hashes_if_they_know_the_same_redactions_of_other_threads() {
    let ((_directory, mut first), directory) = (create_replica(), TempDir::new().unwrap());
    let content = &b"\xff secret"[..];
    let blob = BlobId::compute(content);
    let result = first.write(|transaction| {
        transaction.create_binary_file("key", content.into(), FileMode::Regular)
    });
    result.unwrap();
    let (head, mut second) = (first.get_head().unwrap(), open_replica(&directory));
    let ids = (0..=head[0].sequence).map(|sequence| DeltaId::new(head[0].actor, sequence));
    let runs = Vec::from_iter(ids.map(|id| first.get_document().get_run(id).unwrap()));
    let batch = Batch {
        chunks: Chunk::encode_all(&runs),
        blobs: vec![(blob, content.into())],
        ..Batch::default()
    };
    second.get_store().commit(batch).unwrap();
    let erase_and_report = |replica: &mut Replica, offset| {
        let range = cdg_delta::BlobRange {
            blob,
            is_text: false,
            offset,
            length: 2,
        };
        let batch = Batch {
            erased_blob_ranges: vec![range],
            ..Batch::default()
        };
        replica.get_store().commit(batch).unwrap();
        replica.read().unwrap();
        replica.compute_hash_report(&head).unwrap().unwrap()
    };
    assert_ne!(
        erase_and_report(&mut first, 2).key,
        erase_and_report(&mut second, 5).key
    );
    assert_eq!(
        erase_and_report(&mut first, 5),
        erase_and_report(&mut second, 2)
    );
}
