//! Chunks and runs at their limits are saved, read and uploaded.

use cdg_client::{Batch, Replica, Store};
use cdg_delta::limits::{MAX_CHUNK_RUN_COUNT, MAX_RUN_BYTES};
use cdg_delta::{Chunk, Role};
use cdg_testkit::Cluster;

use super::*;

#[test]
fn a_stored_chunk_above_the_run_limit_is_read_and_uploaded() {
    let source = tempfile::tempdir().unwrap();
    let mut writer = Replica::open(source.path(), THREAD, "ann").unwrap();
    let write_messages = |transaction: &mut cdg_client::Transaction| {
        for _ in 0..MAX_CHUNK_RUN_COUNT / 2 + 1000 {
            let message =
                transaction.append_message(Role::Assistant, "a", None, Default::default())?;
            transaction.extend_message(message, "b")?;
        }
        transaction.create_file(PATH, "saved", Default::default())
    };
    writer.write(write_messages).unwrap();
    let chunks = writer
        .get_store()
        .read_unsent_chunks(&|_| 0, usize::MAX)
        .unwrap();
    let runs = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.decode_runs().unwrap()));
    assert!(runs.len() > MAX_CHUNK_RUN_COUNT);
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), THREAD).unwrap();
    store
        .commit(Batch {
            chunks: vec![Chunk::encode(&runs)],
            ..Batch::default()
        })
        .unwrap();

    let cluster = Cluster::start(BINARY, 1).unwrap();
    let mut replica = start_replica(directory.path(), Some(&cluster.get_endpoint()));
    assert_eq!(replica.read_text(), "saved");
    replica.sync();
    let (_directory, mut reader) = create_replica(Some(&cluster.get_endpoint()));
    reader.sync();
    assert_eq!(reader.get_state_hash(), replica.get_state_hash());
    cdg_testkit::run_command(&mut create_command("verify", directory.path())).unwrap();
}

#[test]
fn a_partly_acknowledged_large_save_is_uploaded() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (directory, mut original) = create_replica(Some(&cluster.get_endpoint()));
    original.create_file("");
    let splices: Value = (0..70_000).map(|_| json!([0, 0, "ab"])).collect();
    original.request("edit_file", json!({"path": PATH, "splices": splices}));
    let copy_directory = copy_store(directory.path());
    original.sync();
    // A download acknowledges a save only up to the first delta that a redaction has changed.
    let store = Store::open_existing(copy_directory.path()).unwrap();
    let (actor, _) = store.list_unacknowledged_actors().unwrap()[0];
    let acknowledged = vec![cdg_graph::DeltaId::new(actor, 35_000)];
    store
        .commit(Batch {
            acknowledged,
            ..Batch::default()
        })
        .unwrap();
    let mut command = create_command("redact", directory.path());
    command.args(["--path", PATH, "--offset", "50000", "--length", "2"]);
    cdg_testkit::run_command(&mut command).unwrap();
    original.sync();

    let mut copy = start_replica(copy_directory.path(), Some(&cluster.get_endpoint()));
    copy.append_prompt("later");
    copy.sync();
    original.sync();
    assert_eq!(copy.get_status()["unacknowledged_count"], 0);
    assert_eq!(copy.get_state_hash(), original.get_state_hash());
}

#[test]
fn the_limit_of_an_edit_counts_only_its_text() {
    let text = "é".repeat(MAX_RUN_BYTES / 2 - 50) + &"0123456789".repeat(10);
    let (first, second) = text.split_at(MAX_RUN_BYTES / 2);
    for splices in [
        json!([[1, 1, text]]),
        json!([[1, 1, second], [1, 0, first]]),
    ] {
        let (_directory, mut replica) = create_replica(None);
        replica.create_file("<->");
        replica.request("edit_file", json!({"path": PATH, "splices": splices}));
        assert!(replica.read_text() == format!("<{text}>"));
    }
}
