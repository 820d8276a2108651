//! No replica receives a fingerprinted text that one upload holds whole.

use bytes::Bytes;
use cdg_delta::{BlobId, FileMode, Operation, RunBody};
use cdg_sync::{MemoryStore, ReplicaStore};
use cdg_wire::{BLOB_PIECE_BYTES, Request};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World};
use crate::writer::Writer;

const SECRET: &str = "sécret-k3Zq8N5tXb";

fn set_fingerprint(world: &mut World, is_active: bool) {
    for shard in 0..SHARD_COUNT {
        let request = Request::SetFingerprint {
            shard,
            project: "project".into(),
            thread: None,
            text: SECRET.into(),
            is_active,
            expected_revision: None,
        };
        world.send_request("admin:write", request).unwrap();
    }
}

fn mask_secret(text: &str) -> String {
    text.replace(SECRET, &"*".repeat(SECRET.chars().count()))
}

fn read_replica_text(world: &World, replica: usize) -> String {
    let runs = world.list_replica_runs(replica);
    runs.iter().map(|run| run.body.get_text()).collect()
}

#[test]
fn a_live_replica_never_receives_the_secret_of_a_small_large_or_divided_upload() {
    let (first_half, second_half) = SECRET.split_at(9);
    let long_text = Writer::new(9)
        .write_random_message(3 << 20)
        .body
        .get_text()
        .to_owned();
    for texts in [
        vec![format!("key {SECRET}.")],
        vec![format!("{SECRET} é ").repeat(5000)],
        vec![format!("{long_text}{SECRET}")],
        vec![format!("key {first_half}"), format!("{second_half}.")],
    ] {
        for is_thread_loaded in [false, true] {
            let (mut world, mut writer) = (World::new(), Writer::new(1));
            let (author, reader) = (world.add_replica(), world.add_replica());
            if is_thread_loaded {
                world.sync_replica(reader).unwrap();
            }
            set_fingerprint(&mut world, true);
            world.set_live(reader, true);
            world.advance_time(100);
            for text in &texts {
                world.save_run(author, writer.write_message(text));
            }
            world.start_sync(author);
            world.wait_until(|world| !read_replica_text(world, reader).is_empty());
            assert!(read_replica_text(&world, reader) == mask_secret(&texts.concat()));
            world.assert_convergence();
        }
    }
}

#[test]
fn a_removed_fingerprint_erases_nothing_in_a_loaded_thread() {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    let author = world.add_replica();
    for is_active in [true, false] {
        set_fingerprint(&mut world, is_active);
        world.save_run(author, writer.write_message(SECRET));
        world.sync_replica(author).unwrap();
    }
    world.assert_convergence();
    assert_eq!(
        read_replica_text(&world, author),
        mask_secret(SECRET) + SECRET
    );
}

#[test]
fn a_blob_is_stored_without_the_secret_in_any_encoding_and_across_pieces() {
    let encode_utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let text = format!("key {SECRET}.");
    let long_text = "x".repeat(BLOB_PIECE_BYTES - 9) + &text;
    for (content, expected) in [
        (text.clone().into(), mask_secret(&text).into()),
        (long_text.clone().into(), mask_secret(&long_text).into()),
        (encode_utf16(&text), encode_utf16(&mask_secret(&text))),
    ] {
        let (mut world, mut writer, mut store) =
            (World::new(), Writer::new(1), MemoryStore::default());
        set_fingerprint(&mut world, true);
        let blob: BlobId = store.insert_blob(Bytes::from(content));
        let author = world.add_replica_with(THREAD, WRITER_TOKEN, store);
        let operation = Operation::CreateFile {
            path: "a".into(),
            mode: FileMode::Regular,
            blob: Some(blob),
        };
        world.save_run(author, writer.write_message("one"));
        world.save_run(author, writer.write_run(operation, RunBody::default()));
        world.sync_replica(author).unwrap();
        let reader = world.add_replica();
        world.sync_replica(reader).unwrap();
        let stored = world.replicas[reader].store.read_blob(&blob).unwrap();
        assert!(stored == Some(Bytes::from(expected)));
    }
}
