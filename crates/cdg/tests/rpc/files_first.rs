//! Reads of a replica that has every file but not every transcript.

use cdg_client::{Batch, Store};
use cdg_testkit::{Cluster, LinkState, Network};

use super::*;

const MESSAGE_COUNT: usize = 8;

/// Saves messages that each cause an edit, and syncs each pair as one entry of the thread's log.
fn write_history(writer: &mut RpcProcess) -> Vec<(Value, String)> {
    let write_message = |index: usize| {
        let text = format!("{index}").repeat(1_600_000);
        let message = writer.append_prompt(&text);
        writer.request(
            "create_file",
            json!({"path": index.to_string(), "text": "code", "cause": message}),
        );
        writer.sync();
        (message, text)
    };
    (0..MESSAGE_COUNT).map(write_message).collect()
}

/// Returns what a process leaves that is killed when it has just become ready.
fn copy_files_parts(source: &Path) -> TempDir {
    let chunks = Store::open_existing(source)
        .unwrap()
        .read_new_chunks(0, &|_| 0)
        .unwrap()
        .chunks;
    let headers = chunks
        .iter()
        .flat_map(|chunk| chunk.decode_structure().unwrap());
    let acknowledged = headers.map(|header| header.get_last_id()).collect();
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), THREAD).unwrap();
    store
        .commit(Batch {
            chunks,
            acknowledged,
            ..Batch::default()
        })
        .unwrap();
    directory
}

#[test]
fn pending_text_is_fetched_or_unavailable_and_never_partial() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (source, mut writer) = create_replica(Some(&endpoint));
    let (message, text) = &write_history(&mut writer)[3];
    let directory = copy_files_parts(source.path());

    let mut offline = start_replica(directory.path(), None);
    assert_ne!(offline.get_status()["pending_transcript_bytes"], 0);
    assert_eq!(
        offline.request("blame_file", json!({"path": "3"}))["spans"][0]["message"],
        *message
    );
    for (method, parameters) in [
        ("get_message", json!({"message": message})),
        ("list_messages", json!({})),
        ("get_state_hash", json!({})),
    ] {
        assert_eq!(
            offline.call(method, parameters).unwrap_err().get_rpc_kind(),
            Some("unavailable")
        );
    }
    cdg_testkit::run_command(&mut create_command("verify", directory.path())).unwrap();

    let mut online = start_replica(directory.path(), Some(&endpoint));
    assert!(online.request("get_message", json!({"message": message}))["text"] == *text);
    assert_eq!(online.get_state_hash(), writer.get_state_hash());
    assert_eq!(offline.get_status()["pending_transcript_bytes"], 0);
    assert_eq!(offline.get_state_hash(), writer.get_state_hash());
}

#[test]
fn processes_that_sync_one_store_until_files_get_every_delta_once() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (_source, mut writer) = create_replica(Some(&endpoint));
    write_history(&mut writer);
    let directory = tempfile::tempdir().unwrap();
    let mut readers = [(); 3].map(|()| {
        let mut reader = start_replica(directory.path(), Some(&endpoint));
        (
            reader
                .send_request("sync", json!({"until": "files", "timeout_ms": 120_000}))
                .unwrap(),
            reader,
        )
    });
    let mut downloaded_count = 0;
    for (request, reader) in &mut readers {
        downloaded_count += reader.wait_for_response(*request).unwrap()["downloaded_count"]
            .as_u64()
            .unwrap();
        assert_eq!(
            reader.request("read_files", json!({})),
            writer.request("read_files", json!({}))
        );
        assert_eq!(reader.get_state_hash(), writer.get_state_hash());
    }
    assert_eq!(writer.get_status()["delta_count"], downloaded_count);
}

#[test]
fn a_read_of_pending_text_delays_no_request_and_sees_no_later_write() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (source, mut writer) = create_replica(Some(&cluster.get_endpoint()));
    let (message, text) = &write_history(&mut writer)[3];
    let directory = copy_files_parts(source.path());
    let network = Network::start(&cluster.get_endpoint()).unwrap();
    network.set_state(LinkState::Refusing);
    let mut replica = start_replica(directory.path(), Some(&network.get_endpoint()));
    let requests = [
        (
            "get_message",
            json!({"message": message, "timeout_ms": 120_000}),
        ),
        ("get_state_hash", json!({"timeout_ms": 120_000})),
    ]
    .map(|(method, parameters)| replica.send_request(method, parameters).unwrap());
    replica.request(
        "extend_message",
        json!({"message": message, "text": "later"}),
    );
    network.set_state(LinkState::Connected);
    let [result, hash] = requests.map(|request| replica.wait_for_response(request).unwrap());
    assert!(result["text"] == *text);
    assert_eq!(hash, writer.get_state_hash());
}

#[test]
fn an_external_id_in_pending_text_is_not_written_again() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (source, mut writer) = create_replica(Some(&endpoint));
    let create_parameters =
        |id| json!({"role": "tool", "text": "a".repeat(1_600_000), "external_id": id});
    let first = writer.request("append_message", create_parameters("first"));
    writer.sync();
    for (id, expected_count) in [("first", 1), ("second", 2)] {
        let directory = copy_files_parts(source.path());
        let mut replica = start_replica(directory.path(), Some(&endpoint));
        replica.request("sync", json!({"until": "files"}));
        let request = replica
            .send_request("append_message", create_parameters(id))
            .unwrap();
        assert_eq!(replica.get_status()["delta_count"], expected_count);
        let result = replica.wait_for_response(request).unwrap();
        assert_eq!(result["message"] == first["message"], id == "first");
    }
}

#[test]
fn an_external_id_in_pending_text_is_found_offline_among_the_ancestors() {
    let (source, mut writer) = create_replica(None);
    let create_parameters =
        |id| json!({"role": "tool", "text": "a".repeat(1_600_000), "external_id": id});
    let first = writer.request("append_message", create_parameters("first"));
    let second = writer.request("append_message", create_parameters("second"));
    let directory = copy_files_parts(source.path());
    let mut replica = start_replica(directory.path(), None);
    assert_ne!(replica.get_status()["pending_transcript_bytes"], 0);
    for (id, original) in [("first", &first), ("second", &second)] {
        let result = replica.request("append_message", create_parameters(id));
        assert_eq!(result["message"], original["message"]);
        assert_eq!(result["created"], false);
    }
    let mut parameters = create_parameters("second");
    parameters["version"] = first["version"].clone();
    assert_eq!(
        replica.request("append_message", parameters)["created"],
        true
    );
}

#[test]
fn each_of_many_external_ids_in_one_pending_chunk_is_found_offline() {
    let (source, mut writer) = create_replica(None);
    let create_parameters = |index: usize| {
        let external_id = (!index.is_multiple_of(3)).then(|| format!("call-{index}"));
        json!({"role": "tool", "text": "a".repeat(100), "external_id": external_id})
    };
    let originals = Vec::from_iter((0..300).map(|index| {
        let result = writer.request("append_message", create_parameters(index));
        if index % 7 == 0 {
            let parameters = json!({"message": result["message"], "text": "more"});
            writer.request("extend_message", parameters);
        }
        result
    }));
    Store::open_existing(source.path()).unwrap().seal().unwrap();
    let directory = copy_files_parts(source.path());
    let mut replica = start_replica(directory.path(), None);
    assert!(replica.get_status()["pending_transcript_bytes"].as_u64() > Some(20_000));
    for index in (0..330usize).filter(|index| !index.is_multiple_of(3)) {
        let result = replica.request("append_message", create_parameters(index));
        match originals.get(index) {
            Some(original) => assert_eq!(result["message"], original["message"]),
            None => assert_eq!(result["created"], true),
        }
    }
}

#[test]
fn a_message_with_an_external_id_is_saved_if_pending_text_cannot_be_fetched() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (source, mut writer) = create_replica(Some(&cluster.get_endpoint()));
    write_history(&mut writer);
    let network = Network::start(&cluster.get_endpoint()).unwrap();
    network.set_state(LinkState::Refusing);
    for endpoint in [None, Some(&network.get_endpoint())] {
        let directory = copy_files_parts(source.path());
        let mut replica = start_replica(directory.path(), endpoint);
        for is_created in [true, false] {
            let parameters = json!({"role": "user", "text": "offline", "external_id": "new"});
            assert_eq!(
                replica.request("append_message", parameters)["created"],
                is_created
            );
        }
        let status = replica.get_status();
        assert_ne!(status["pending_transcript_bytes"], 0);
        assert_eq!(
            status["sync_error"],
            Value::Null,
            "the write tried to connect"
        );
    }
}
