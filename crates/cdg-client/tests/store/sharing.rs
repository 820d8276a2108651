//! Blob stores that threads share, and leases that processes share.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use cdg_client::LeaseKind;
use cdg_delta::{BlobId, BlobRange};
use cdg_sync::ReplicaStore;

use super::*;

fn create_blob(content: String) -> (BlobId, Bytes) {
    (BlobId::compute(content.as_bytes()), content.into())
}

fn commit_blobs(store: &Store, blobs: &[(BlobId, Bytes)]) {
    store
        .commit(Batch {
            blobs: blobs.to_vec(),
            ..Batch::default()
        })
        .unwrap();
}

#[test]
fn threads_share_blobs_and_their_redactions_also_after_a_move() {
    let directory = tempfile::tempdir().unwrap();
    let [old_root, root] = ["old", "new"].map(|name| directory.path().join(name));
    let blobs = [create_blob(format!(
        "key=hunter2 {}",
        generate_text(0, 100_000)
    ))];
    let (blob, content) = &blobs[0];
    for name in ["a", "b"] {
        let store =
            Store::open_with_shared_blobs(&old_root.join(name), THREAD, &old_root.join("blobs"))
                .unwrap();
        commit_blobs(&store, &blobs);
        store
            .write_snapshot("file", &["hunter2".into()], 0)
            .unwrap();
    }
    fs::rename(old_root, &root).unwrap();
    assert!(fs::read(find_data_file(&root.join("blobs"))).unwrap() == *content);

    let range = BlobRange {
        blob: *blob,
        is_text: true,
        offset: 4,
        length: 7,
    };
    let redaction = Run::new_redaction(ActorId(9), "ann".into(), 0, &[], &[], &[range]);
    let store = Store::open_existing(&root.join("a")).unwrap();
    store.commit(create_batch(&[redaction])).unwrap();
    let store = Store::open_existing(&root.join("b")).unwrap();
    commit_blobs(&store, &blobs);
    assert!(store.read_blob(*blob).unwrap().unwrap() == [b"key=*******", &content[11..]].concat());
    assert_eq!(store.list_blob_ranges(*blob).unwrap(), [range]);
    assert!(!contains_bytes(&root, b"hunter2"));
}

#[test]
fn a_verified_copy_replaces_an_unverified_blob_for_every_thread() {
    for is_download in [true, false] {
        let root = tempfile::tempdir().unwrap();
        let open_store = |name| {
            Store::open_with_shared_blobs(
                &root.path().join(name),
                THREAD,
                &root.path().join("blobs"),
            )
            .unwrap()
        };
        let (blob, content) = create_blob("hunter2 right".into());
        let range = BlobRange {
            blob,
            is_text: false,
            offset: 0,
            length: 7,
        };
        let [mut first, mut second] = ["a", "b"].map(open_store);
        first.erase_blobs(&[], &[range]).unwrap();
        (first.save_blobs(vec![(blob, Some("******* forged".into()))])).unwrap();
        assert_eq!(second.list_unverified_blobs().unwrap(), [blob]);

        match is_download {
            true => second.replace_unverified_blob(blob, content).unwrap(),
            false => commit_blobs(&second, &[(blob, content)]),
        }
        for mut store in [first, second, open_store("c")] {
            assert_eq!(
                Store::read_blob(&store, blob).unwrap().unwrap(),
                "******* right"
            );
            assert!(store.list_unverified_blobs().unwrap().is_empty());
        }
        assert!(
            !contains_bytes(root.path(), b"forged") && !contains_bytes(root.path(), b"hunter2")
        );
    }
}

#[test]
fn many_blobs_are_found_in_merged_tables() {
    let (directory, store) = create_store();
    let blobs = Vec::from_iter(
        (0..3000).map(|index| create_blob(generate_text(index, 16 + index as usize % 400))),
    );
    for batch in blobs[1..].chunks(130) {
        commit_blobs(&store, batch);
        store.seal().unwrap();
    }
    let store = Store::open_existing(directory.path()).unwrap();
    assert!(!store.has_blob(blobs[0].0).unwrap());
    for (id, content) in &blobs[1..] {
        assert_eq!(store.read_blob(*id).unwrap().as_ref(), Some(content));
    }
    assert!(fs::metadata(find_log_file(directory.path())).unwrap().len() < 16 << 10);
}

#[test]
fn a_lease_is_taken_from_a_holder_that_stops_renewing_it() {
    let (directory, store) = create_store();
    let try_acquire = || store.try_acquire_lease(LeaseKind::Merge).unwrap();
    let first = try_acquire().unwrap();
    let file = fs::File::open(directory.path().join("merge.lease")).unwrap();
    assert!(file.try_lock().is_err());
    file.set_modified(SystemTime::now() - Duration::from_secs(2))
        .unwrap();
    let second = try_acquire().unwrap();
    assert!(!first.renew());
    drop(first);
    assert!(second.renew());
}
