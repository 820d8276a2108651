//! Stores whose files have gained a hard link or lost their name.

use cdg_delta::BlobId;

use super::*;

/// It does not run `cp`, because a child process would briefly inherit the file locks of other tests.
fn copy_store(source: &Path, is_hard_linked: bool) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["", "data"] {
        fs::create_dir_all(copy.path().join(name)).unwrap();
        let entries = fs::read_dir(source.join(name)).unwrap().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.path().is_file()) {
            let target = copy.path().join(name).join(entry.file_name());
            match is_hard_linked {
                true => fs::hard_link(entry.path(), target).unwrap(),
                false => fs::copy(entry.path(), target).map(drop).unwrap(),
            }
        }
    }
    copy
}

#[test]
fn hard_linked_stores_keep_only_their_own_saves() {
    for is_original_first in [false, true] {
        let (directory, original) = create_store();
        let shared_run = create_message(1, 0, "shared");
        original
            .commit(create_batch(std::slice::from_ref(&shared_run)))
            .unwrap();
        let copy_directory = copy_store(directory.path(), true);
        let mut stores = [
            Store::open_existing(copy_directory.path()).unwrap(),
            original,
        ];
        stores.rotate_left(usize::from(is_original_first));
        let mut expected = [vec![shared_run.clone()], vec![shared_run]];
        for (index, store) in stores.iter().enumerate() {
            for sequence in 0..3 {
                let run = create_message(2 + index as u64, sequence, &generate_text(1, 200_000));
                store
                    .commit(create_batch(std::slice::from_ref(&run)))
                    .unwrap();
                expected[index].push(run);
            }
            store.seal().unwrap();
            for (store, expected) in stores.iter().zip(&expected) {
                let reopened = Store::open_existing(store.get_directory()).unwrap();
                assert!(read_all_runs(&reopened).unwrap() == *expected);
            }
        }
    }
}

#[test]
fn erasure_in_a_hard_linked_copy_leaves_the_original_intact() {
    let (directory, original) = create_store();
    let blobs = Vec::from_iter([1, 2].map(|seed| {
        let content = generate_text(seed, 100_000).into_bytes();
        (BlobId::compute(&content), bytes::Bytes::from(content))
    }));
    original
        .commit(Batch {
            blobs: blobs.clone(),
            ..Batch::default()
        })
        .unwrap();
    let copy_directory = copy_store(directory.path(), true);
    let copy = Store::open_existing(copy_directory.path()).unwrap();
    copy.commit(Batch {
        erased_blobs: vec![blobs[0].0],
        ..Batch::default()
    })
    .unwrap();

    assert!(!contains_bytes(copy_directory.path(), &blobs[0].1[..32]));
    assert!(copy.read_blob(blobs[1].0).unwrap().unwrap() == blobs[1].1);
    let original = Store::open_existing(directory.path()).unwrap();
    for (id, content) in blobs {
        assert!(original.read_blob(id).unwrap() == Some(content));
    }
}

#[test]
fn a_deleted_or_replaced_store_refuses_saves() {
    for is_replaced in [false, true] {
        let (directory, store) = create_store();
        store
            .commit(create_batch(&[create_message(1, 0, "first")]))
            .unwrap();
        let backup = copy_store(directory.path(), false);
        fs::remove_dir_all(directory.path()).unwrap();
        if is_replaced {
            fs::rename(backup.path(), directory.path()).unwrap();
        }
        let result = store.commit(create_batch(&[create_message(1, 1, "second")]));
        assert_eq!(
            result.unwrap_err().get_kind(),
            cdg_client::ErrorKind::Storage
        );
    }
}

#[test]
fn a_store_that_is_restored_in_place_refuses_saves() {
    // One of these lengths restores the log's former length exactly.
    for text_length in (1..40).chain([8000]) {
        let (directory, idle_store) = create_store();
        let first = create_message(1, 0, "first");
        (idle_store.commit(create_batch(std::slice::from_ref(&first)))).unwrap();
        let backup = copy_store(directory.path(), false);
        let lost = create_message(2, 0, &generate_text(1, 20));
        idle_store.commit(create_batch(&[lost])).unwrap();
        let entries = fs::read_dir(backup.path()).unwrap().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.path().is_file()) {
            fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        let second = create_message(3, 0, &generate_text(2, text_length));
        let store = Store::open_existing(directory.path()).unwrap();
        (store.commit(create_batch(std::slice::from_ref(&second)))).unwrap();

        let result = idle_store.commit(create_batch(&[create_message(4, 0, "last")]));
        assert_eq!(
            result.unwrap_err().get_kind(),
            cdg_client::ErrorKind::Storage
        );
        let reopened = Store::open_existing(directory.path()).unwrap();
        assert!(read_all_runs(&reopened).unwrap() == [first, second]);
    }
}
