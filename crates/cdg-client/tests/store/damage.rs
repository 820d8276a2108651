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
    store.flush().unwrap();
    let expected = read_all_runs(&store).unwrap();
    drop(store);

    let paths = [find_log_file, find_data_file].map(|find_file| find_file(directory.path()));
    for (path, stride) in paths.into_iter().zip([3, 5003]) {
        let name = path.display();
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

#[test]
fn a_truncated_file_is_corrupt() {
    for find_file in [find_log_file, find_data_file] {
        for remaining_bytes in [0, 30, 80] {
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
                .open(find_file(directory.path()))
                .unwrap();
            file.set_len(remaining_bytes).unwrap();
            let result =
                Store::open(directory.path(), THREAD).and_then(|store| read_all_runs(&store));
            assert_eq!(result.unwrap_err().get_kind(), ErrorKind::Corrupt);
        }
    }
}

#[test]
fn a_newer_format_is_refused() {
    const VERSION_LOW_BYTE: usize = 4;
    let (directory, store) = create_store();
    drop(store);
    let path = find_log_file(directory.path());
    let mut bytes = fs::read(&path).unwrap();
    bytes[VERSION_LOW_BYTE] = 99;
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

fn check_damaged_log(commit_batch: impl Fn(&Store, Batch)) {
    let (directory, store) = create_store();
    for sequence in 0..20 {
        commit_batch(&store, create_batch(&[create_message(1, sequence, "text")]));
    }
    // A copy of an open store is what a crash leaves behind.
    let copy = tempfile::tempdir().unwrap();
    let mut bytes = fs::read(find_log_file(directory.path())).unwrap();
    bytes[600] ^= 1;
    // The log may hold copies of its commits on later pages.
    bytes.truncate(4096);
    fs::write(copy.path().join("0000000001.log"), bytes).unwrap();
    fs::copy(
        directory.path().join("watermark"),
        copy.path().join("watermark"),
    )
    .unwrap();
    assert!(matches!(
        Store::open_existing(copy.path()),
        Err(StoreError::Corrupt { .. })
    ));

    fs::remove_file(copy.path().join("watermark")).unwrap();
    let runs = read_all_runs(&Store::open_existing(copy.path()).unwrap()).unwrap();
    assert!(!runs.is_empty() && read_all_runs(&store).unwrap().starts_with(&runs));
}

#[test]
fn a_damaged_blob_becomes_missing_and_can_be_stored_again() {
    // Small blobs lie in the pages of a table, which only a store without requests can drop.
    for (thread, byte_count) in [(THREAD, 100_000), ("", 100_000), ("", 100)] {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), thread).unwrap();
        let blobs = Vec::from_iter((0..100).map(|seed| {
            let text = generate_text(seed, if seed < 3 { byte_count } else { 100 });
            (
                cdg_delta::BlobId::compute(text.as_bytes()),
                bytes::Bytes::from(text),
            )
        }));
        let batch = Batch {
            blobs: blobs.clone(),
            ..Batch::default()
        };
        store.commit(batch.clone()).unwrap();
        store.seal().unwrap();
        for entry in fs::read_dir(directory.path().join("data")).unwrap() {
            let path = entry.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            if let Some(offset) = bytes.windows(50).position(|part| part == &blobs[1].1[..50]) {
                bytes[offset] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        }
        assert!(store.check_integrity().is_err());
        let error = store.read_blob(blobs[1].0).unwrap_err();
        assert_eq!(error.get_kind(), ErrorKind::Corrupt);
        assert!(!store.has_blob(blobs[1].0).unwrap());
        store.check_integrity().unwrap();
        let stored_count = blobs
            .iter()
            .filter(|(id, _)| store.has_blob(*id).unwrap())
            .count();
        assert!(stored_count >= if byte_count > 100 { 99 } else { 60 });

        store.commit(batch).unwrap();
        let store = Store::open(directory.path(), thread).unwrap();
        for (id, content) in blobs {
            assert_eq!(store.read_blob(id).unwrap(), Some(content));
        }
    }
}
