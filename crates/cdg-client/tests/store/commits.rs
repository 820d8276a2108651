//! Atomicity, deduplication, acknowledgements and repacking.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use cdg_client::{Counts, Upload};
use cdg_delta::BlobId;
use rand::Rng;

use super::*;

#[test]
fn a_store_holds_one_thread() {
    let (directory, _store) = create_store();
    assert_eq!(
        Store::open_existing(directory.path()).unwrap().get_thread(),
        THREAD
    );
    assert!(matches!(
        Store::open(directory.path(), "other"),
        Err(StoreError::ThreadMismatch { .. })
    ));
    assert!(matches!(
        Store::open_existing(&directory.path().join("missing")),
        Err(StoreError::NotFound(_))
    ));
}

#[test]
fn a_failed_batch_changes_nothing() {
    let (_directory, store) = create_store();
    let content = Bytes::from("content");
    let blob = BlobId::compute(&content);
    let mut batch = create_batch(&[create_message(1, 0, "a"), create_message(2, 1, "b")]);
    batch.blobs.push((blob, content));
    batch.metadata.push(("key".into(), Some(vec![1])));
    assert!(matches!(
        store.commit(batch.clone()),
        Err(StoreError::MissingDependency { .. })
    ));

    batch.chunks.clear();
    batch.expected_metadata.push(("key".into(), Some(vec![0])));
    assert!(matches!(
        store.commit(batch),
        Err(StoreError::MetadataChanged(_))
    ));

    assert_eq!(store.get_counts().unwrap(), Counts::default());
    assert!(!store.has_blob(blob).unwrap());
    assert_eq!(store.get_metadata("key").unwrap(), None);
}

#[test]
fn a_different_run_with_the_same_id_acknowledges_nothing() {
    let (_directory, store) = create_store();
    let mut run = create_message(1, 0, "local");
    store.commit(create_batch(&[run.clone()])).unwrap();
    run.header.time_ms = 1;
    let batch = Batch {
        acknowledged: vec![run.header.id],
        ..create_batch(&[run])
    };
    assert!(matches!(
        store.commit(batch),
        Err(StoreError::ConflictingRun(_))
    ));
    assert_eq!(store.get_counts().unwrap().unacknowledged_count, 1);
}

#[test]
fn a_download_acknowledges_only_the_runs_before_one_with_different_text() {
    let (_directory, store) = create_store();
    store
        .commit(create_batch(&[
            create_message(1, 0, "a"),
            create_message(1, 1, "b"),
        ]))
        .unwrap();
    for sequences in [0..2, 2..3] {
        let runs = sequences
            .clone()
            .map(|sequence| create_message(1, sequence, "a"));
        let mut batch = create_batch(&Vec::from_iter(runs));
        batch.uploads.push(Upload {
            actor: ActorId(1),
            sequences,
            uploader: "ann".into(),
            restorer: None,
        });
        store.commit(batch).unwrap();
        assert_eq!(store.get_actor(ActorId(1)).unwrap().acknowledged_length, 1);
    }
}

#[test]
fn random_commits_match_a_list_of_runs() {
    const ACTOR_COUNT: usize = 5;
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let (directory, first_store) = create_store();
        let stores = [first_store, Store::open_existing(directory.path()).unwrap()];
        let mut runs: Vec<Run> = Vec::new();
        let mut lengths = [0; ACTOR_COUNT];
        let mut acknowledged_lengths = [0; ACTOR_COUNT];
        while runs.len() < 4500 {
            let known_count = runs.len();
            for _ in 0..random.random_range(0..12) {
                let actor = random.random_range(0..ACTOR_COUNT);
                let length = if random.random_ratio(1, 300) {
                    100_000
                } else {
                    3
                };
                runs.push(create_message(
                    actor as u64,
                    lengths[actor],
                    &generate_text(random.random(), length),
                ));
                lengths[actor] += 1;
            }
            let delivered = &runs[known_count.saturating_sub(random.random_range(0..4))..];
            let mut batch = Batch::default();
            batch.chunks.extend(
                delivered
                    .chunks(random.random_range(1..9))
                    .map(Chunk::encode),
            );
            let actor = random.random_range(0..ACTOR_COUNT);
            let sequence = random.random_range(acknowledged_lengths[actor]..lengths[actor] + 2);
            batch.acknowledged.push(create_id(actor as u64, sequence));
            acknowledged_lengths[actor] = lengths[actor].min(sequence + 1);

            let store = &stores[random.random_range(0..2)];
            let commit = store.commit_unsynced(batch).unwrap();
            assert_eq!(
                commit.new_delta_count,
                (runs.len() - known_count) as u64,
                "seed {seed}"
            );

            let is_pending = |run: &&Run| {
                run.header.id.sequence >= acknowledged_lengths[run.header.id.actor.0 as usize]
            };
            let expected: Vec<_> = runs.iter().filter(is_pending).collect();
            let chunks = store.read_unsent_chunks(&|_| 0, usize::MAX).unwrap();
            let offered: Vec<_> = chunks
                .iter()
                .flat_map(|chunk| chunk.decode_runs().unwrap())
                .collect();
            assert!(
                offered
                    .iter()
                    .filter(is_pending)
                    .eq(expected.iter().copied()),
                "seed {seed}"
            );
            let counts = Counts {
                delta_count: runs.len() as u64,
                unacknowledged_count: expected.len() as u64,
                pending_transcript_bytes: 0,
            };
            assert_eq!(store.get_counts().unwrap(), counts, "seed {seed}");
        }
        assert!(read_all_runs(&stores[0]).unwrap() == runs, "seed {seed}");
        assert_eq!(
            stores[0]
                .read_unsent_chunks(&|actor| lengths[actor.0 as usize], usize::MAX)
                .unwrap(),
            []
        );
        stores[0].check_integrity().unwrap();
    }
}

#[test]
fn sealing_joins_chunks_up_to_a_decoded_size() {
    for (text, run_count, expected_run_count) in
        [("k".into(), 4200, 4200), ("k".repeat(1_200_000), 12, 2)]
    {
        let (_directory, store) = create_store();
        for sequence in 0..run_count {
            let batch = create_batch(&[create_message(1, sequence, &text)]);
            store.commit_unsynced(batch).unwrap();
        }
        store.seal().unwrap();
        let chunk = store.find_chunk(create_id(1, 7), true).unwrap();
        assert_eq!(chunk.get_run_count(), expected_run_count);
    }
}

#[test]
fn concurrent_handles_create_and_fill_one_store() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("new/store");
    std::thread::scope(|scope| {
        for actor in 0..8 {
            scope.spawn(move || {
                for sequence in 0..30 {
                    let text = generate_text(actor, if sequence % 10 == 0 { 100_000 } else { 1 });
                    let store = Store::open(path, THREAD).unwrap();
                    store
                        .commit(create_batch(&[create_message(actor, sequence, &text)]))
                        .unwrap();
                }
            });
        }
    });
    let store = Store::open_existing(path).unwrap();
    assert_eq!(store.get_delta_count().unwrap(), 240);
    store.check_integrity().unwrap();
}

#[test]
fn blobs_of_any_size_are_stored_once() {
    let (directory, store) = create_store();
    for lengths in [&[0, 5][..], &[0, 7, 200_000, 200_000], &[200_000]] {
        let contents = lengths
            .iter()
            .map(|length| Bytes::from(generate_text(0, *length)));
        let blobs: Vec<_> = contents
            .map(|content| (BlobId::compute(&content), content))
            .collect();
        store
            .commit(Batch {
                blobs: blobs.clone(),
                ..Batch::default()
            })
            .unwrap();
        for (id, content) in blobs {
            assert_eq!(store.read_blob(id).unwrap(), Some(content));
        }
    }
    assert_eq!(
        fs::metadata(find_data_file(directory.path()))
            .unwrap()
            .len(),
        200_007
    );
}

#[test]
fn metadata_is_listed_by_prefix() {
    let (_directory, store) = create_store();
    let mut batch = Batch::default();
    batch.metadata.extend(
        ["a", "a/", "a/\u{10ffff}", "a/deleted", "a0"].map(|key| (key.into(), Some(Vec::new()))),
    );
    batch.metadata.push(("a/deleted".into(), None));
    store.commit(batch).unwrap();
    let keys: Vec<_> = store
        .list_metadata("a/")
        .unwrap()
        .into_iter()
        .map(|(key, _)| key)
        .collect();
    assert_eq!(keys, ["a/", "a/\u{10ffff}"]);
}

#[test]
fn the_last_reported_users_of_a_delta_are_kept() {
    let (_directory, store) = create_store();
    for (start, end, uploader) in [(1, 2, "ann"), (2, 5, "ann"), (3, 4, "bob"), (6, 7, "bob")] {
        let uploads = vec![Upload {
            actor: ActorId(1),
            sequences: start..end,
            uploader: uploader.into(),
            restorer: (start == 6).then(|| "eve".into()),
        }];
        store
            .commit(Batch {
                uploads,
                ..Batch::default()
            })
            .unwrap();
    }
    store.seal().unwrap();
    let get_uploader = |sequence| {
        store
            .get_uploader(create_id(1, sequence))
            .unwrap()
            .unwrap_or_default()
    };
    assert_eq!(
        (0..8).map(get_uploader).collect::<Vec<_>>(),
        ["", "ann", "ann", "bob", "ann", "", "bob", ""]
    );
    let restorers = [3, 6].map(|sequence| store.get_restorer(create_id(1, sequence)).unwrap());
    assert_eq!(restorers, [None, Some("eve".into())]);
    let authorships = [1, 6].map(|sequence| {
        let authorship = cdg_client::Authorship::read(&store, create_id(1, sequence), "ann".into());
        authorship.unwrap().to_string()
    });
    assert_eq!(
        authorships,
        ["ann", "ann (relayed by bob) (restored by eve)"]
    );
}

#[test]
fn a_listener_is_called_until_it_is_dropped() {
    let (_directory, store) = create_store();
    let delta_count = Arc::new(AtomicU64::new(0));
    let counter = delta_count.clone();
    let listener = store.add_listener(move |commit| {
        counter.fetch_add(commit.new_delta_count, Ordering::SeqCst);
    });
    store
        .clone()
        .commit(create_batch(&[create_message(1, 0, "a")]))
        .unwrap();
    drop(listener);
    store
        .commit(create_batch(&[create_message(1, 1, "b")]))
        .unwrap();
    assert_eq!(delta_count.load(Ordering::SeqCst), 1);
}

/// Each new handle copies the unsynced commits, and a copy that loses its race is garbage.
#[test]
fn racing_copies_of_unsynced_commits_leave_little_garbage() {
    const HANDLE_COUNT: usize = 24;
    for _ in 0..10 {
        let (directory, store) = create_store();
        let batch = create_batch(&[create_message(1, 0, &generate_text(0, 40_000))]);
        store.commit_unsynced(batch).unwrap();
        let barrier = std::sync::Barrier::new(HANDLE_COUNT);
        std::thread::scope(|scope| {
            for _ in 0..HANDLE_COUNT {
                scope.spawn(|| {
                    barrier.wait();
                    Store::open_existing(directory.path()).unwrap()
                });
            }
        });
        let log_bytes = fs::metadata(find_log_file(directory.path())).unwrap().len();
        assert!(log_bytes < 10 * 40_000 * HANDLE_COUNT as u64, "{log_bytes}");
    }
}
