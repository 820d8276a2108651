//! Damaged history is reported, and never read as different history.

use cdg_client::ErrorKind;

use super::*;

#[test]
fn a_flipped_bit_is_detected_or_harmless() {
    let (directory, store) = create_store();
    for (sequence, length) in (0..70).zip([5, 3000, 100_000].into_iter().chain([5; 67])) {
        store
            .commit_unsynced(create_batch(&[create_message(
                1,
                sequence,
                &generate_text(0, length),
            )]))
            .unwrap();
    }
    let expected = read_all_runs(&store).unwrap();
    drop(store);

    for (name, stride) in [("store.db", 7), ("pack", 5003)] {
        let path = directory.path().join(name);
        let original = fs::read(&path).unwrap();
        let mut detected_count = 0;
        for offset in (0..original.len())
            .filter(|offset| original[*offset] != 0)
            .step_by(stride)
        {
            let mut damaged = original.clone();
            damaged[offset] ^= 1 << (offset % 8);
            fs::write(&path, damaged).unwrap();
            let result = Store::open(directory.path(), THREAD).and_then(|store| {
                let runs = read_all_runs(&store)?;
                store.check_integrity().map(|()| runs)
            });
            match result {
                Ok(runs) => assert!(runs == expected, "offset {offset} of {name}"),
                Err(_) => detected_count += 1,
            }
        }
        assert!(detected_count > 10, "{name}");
        fs::write(&path, original).unwrap();
    }
}

/// A replica with an index snapshot reads single chunks, and never scans their rows in order.
#[test]
fn a_flipped_bit_never_moves_a_run_to_another_position() {
    let (directory, store) = create_store();
    let runs: Vec<_> = (0..12)
        .map(|sequence| create_message(1, sequence, "text"))
        .collect();
    for range in [0..2, 2..5, 5..8, 8..9, 9..10, 10..12] {
        store.commit(create_batch(&runs[range])).unwrap();
    }
    let first_chunk = store.read_chunk(0).unwrap().1;
    drop(store);

    let path = directory.path().join("store.db");
    let original = fs::read(&path).unwrap();
    // SQLite fills a page from its end, so the other rows precede the first one.
    let end = (0..)
        .find(|&offset| original[offset..].starts_with(first_chunk.as_bytes()))
        .unwrap();
    for (offset, bit) in (end - 600..end).flat_map(|offset| [(offset, 0), (offset, 1)]) {
        let mut damaged = original.clone();
        damaged[offset] ^= 1 << bit;
        fs::write(&path, damaged).unwrap();
        let Ok(store) = Store::open_existing(directory.path()) else {
            continue;
        };
        for (position, expected) in (0..).zip(&runs) {
            if let Ok((start, chunk)) = store.read_chunk(position) {
                let stored_runs = chunk.decode_runs().unwrap();
                let run = stored_runs.get((position - start) as usize);
                assert!(
                    run.is_none_or(|run| run == expected),
                    "offset {offset}, bit {bit}, position {position}"
                );
            }
        }
    }
}

#[test]
fn a_truncated_file_is_corrupt() {
    for name in ["store.db", "pack"] {
        for remaining_bytes in [0, 5000] {
            let (directory, store) = create_store();
            store
                .commit(create_batch(&[create_message(
                    1,
                    0,
                    &generate_text(0, 100_000),
                )]))
                .unwrap();
            drop(store);
            let file = fs::File::options()
                .write(true)
                .open(directory.path().join(name))
                .unwrap();
            file.set_len(remaining_bytes).unwrap();
            let result =
                Store::open(directory.path(), THREAD).and_then(|store| read_all_runs(&store));
            assert_eq!(result.unwrap_err().get_kind(), ErrorKind::Corrupt, "{name}");
        }
    }
}

#[test]
fn a_newer_format_is_refused() {
    const USER_VERSION_LOW_BYTE: usize = 63;
    let (directory, store) = create_store();
    drop(store);
    let path = directory.path().join("store.db");
    let mut bytes = fs::read(&path).unwrap();
    bytes[USER_VERSION_LOW_BYTE] = 99;
    let checksum = crc32fast::hash(&[&[0; 8], &bytes[..1020]].concat());
    bytes[1020..1024].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
    assert!(matches!(
        Store::open_existing(directory.path()),
        Err(StoreError::UnsupportedFormat(99))
    ));
}

#[test]
fn saves_lost_to_a_damaged_log_are_reported_until_the_loss_is_accepted() {
    check_damaged_log(|store, batch| {
        store.commit(batch).unwrap();
    });
}

#[test]
fn flushed_downloads_lost_to_a_damaged_log_are_reported_too() {
    check_damaged_log(|store, mut batch| {
        batch
            .acknowledged
            .push(batch.chunks[0].decode_headers().unwrap()[0].id);
        store.commit(batch).unwrap();
    });
}

#[test]
fn opening_a_store_saves_the_commits_of_a_process_that_died_before_its_fsync() {
    check_damaged_log(|store, batch| {
        store.commit_unsynced(batch).unwrap();
        Store::open_existing(store.get_directory()).unwrap();
    });
}

#[test]
fn a_damaged_log_never_puts_old_pages_over_checkpointed_ones() {
    let (directory, store) = create_store();
    for sequence in 0..40 {
        store
            .commit_unsynced(create_batch(&[create_message(1, sequence, "text")]))
            .unwrap();
    }
    // A process that dies after a checkpoint leaves the log beside the updated database file.
    let path = directory.path().join("store.db-wal");
    let mut log = fs::read(&path).unwrap();
    drop(store);
    let middle = log.len() / 2;
    log[middle] ^= 1;
    fs::write(path, log).unwrap();
    for _ in 0..2 {
        let result = Store::open_existing(directory.path());
        assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    }
}

#[test]
fn a_log_that_is_damaged_after_its_recovery_is_corrupt() {
    let (directory, store) = create_store();
    let mut batch = Batch::default();
    batch.metadata.push(("key".into(), Some(b"content".into())));
    store.commit(batch).unwrap();
    let path = directory.path().join("store.db-wal");
    let mut log = fs::read(&path).unwrap();
    let offset = log.windows(10).position(|bytes| bytes == b"keycontent");
    log[offset.unwrap()] ^= 1;
    fs::write(path, log).unwrap();
    let result = Store::open_existing(directory.path()).and_then(|store| store.get_metadata("key"));
    assert!(matches!(result, Err(StoreError::Corrupt { .. })));
}

/// SQLite rewrites and reads back the frames of a transaction that exceeds its page cache.
#[test]
fn uncommitted_log_frames_are_not_mistaken_for_damage() {
    let (_directory, store) = create_store();
    let mut batch = Batch::default();
    let keys = (0..30_000).map(|seed| generate_text(seed, 16));
    batch
        .metadata
        .extend(keys.map(|key| (key, Some(vec![0; 150]))));
    store.commit(batch).unwrap();
    assert_eq!(store.list_metadata("").unwrap().len(), 30_000);
}

fn check_damaged_log(commit_batch: impl Fn(&Store, Batch)) {
    let (directory, store) = create_store();
    for sequence in 0..20 {
        commit_batch(&store, create_batch(&[create_message(1, sequence, "text")]));
    }
    // A copy of an open store is what a crash leaves behind.
    let copy = tempfile::tempdir().unwrap();
    for name in ["store.db", "store.db-wal", "saved"] {
        let mut bytes = fs::read(directory.path().join(name)).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= u8::from(name == "store.db-wal");
        fs::write(copy.path().join(name), bytes).unwrap();
    }
    assert!(matches!(
        Store::open_existing(copy.path()),
        Err(StoreError::Corrupt { .. })
    ));

    fs::remove_file(copy.path().join("saved")).unwrap();
    let runs = read_all_runs(&Store::open_existing(copy.path()).unwrap()).unwrap();
    assert!(!runs.is_empty() && read_all_runs(&store).unwrap().starts_with(&runs));
}
