//! The limits of docs/reference/limits.md, against a node whose memory is capped.

use std::os::unix::process::CommandExt;

use cdg_delta::limits::{MAX_PARENT_COUNT, MAX_RUN_BYTES};
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, run_command, wait_until};
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobOperation, BlobPiece, ClientFrame, MAX_FRAME_BYTES, MAX_HELLO_BYTES,
    OpenRequest, Refusal, Request, ServerFrame,
};
use serde_json::json;

use crate::raw_connection::{
    RawConnection, encode_frame, encode_frame_length, encode_message_upload,
};
use crate::support::{
    BINARY, Client, THREAD, create_command, download_messages, generate_text, start_cluster,
    upload_message,
};

const MEMORY_CAP_BYTES: u64 = 1 << 30;

/// Starts one node with the given `[limits]` table. An allocation past the cap aborts the node.
fn start_capped_node(limits: &str) -> Cluster {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    cluster
        .edit_config(0, |text| format!("{text}[limits]\n{limits}\n"))
        .unwrap();
    let cap_memory = |command: &mut std::process::Command| {
        // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
        unsafe {
            command.pre_exec(|| rlimit::Resource::DATA.set(MEMORY_CAP_BYTES, MEMORY_CAP_BYTES))
        };
    };
    cluster.restart_node_with(0, cap_memory).unwrap();
    cluster.wait_until_node_ready(0).unwrap();
    cluster
}

fn check_node_still_serves(cluster: &Cluster) {
    upload_message(&cluster.get_endpoint(), "project/probe", "text");
    assert_eq!(
        download_messages(&cluster.get_endpoint(), "project/probe"),
        ["text"]
    );
}

fn encode_blob_upload(byte_count: usize, blob_count: usize) -> Vec<u8> {
    let (id, piece) = (
        cdg_delta::BlobId([0; 32]),
        BlobPiece::compress(None, &vec![0; byte_count]),
    );
    let operations = vec![BlobOperation::Put { id, piece }; blob_count];
    encode_frame(ClientFrame::Request {
        id: 1,
        request: Request::Blobs {
            project: "project".into(),
            operations,
        },
    })
}

#[test]
fn oversized_input_is_refused() {
    let cluster = start_capped_node("");
    for (name, bytes) in [
        ("frame", encode_frame_length(MAX_FRAME_BYTES + 1)),
        (
            "message",
            encode_message_upload("x".repeat(MAX_RUN_BYTES + 1), 0),
        ),
        (
            "parent count",
            encode_message_upload(String::new(), MAX_PARENT_COUNT + 1),
        ),
        ("piece", encode_blob_upload(BLOB_PIECE_BYTES + 1, 1)),
        (
            "decompressed size",
            encode_blob_upload(MEMORY_CAP_BYTES as usize, 1),
        ),
        (
            "decompressed size of a batch",
            encode_blob_upload(BLOB_PIECE_BYTES, 100),
        ),
    ] {
        let open = ClientFrame::Open(OpenRequest::new(THREAD.parse().unwrap()).into());
        let refusal = RawConnection::open(&cluster)
            .send_bytes(&encode_frame(open))
            .send_bytes(&bytes)
            .read_refusal();
        assert!(
            matches!(refusal, Refusal::LimitExceeded(_)),
            "{name}: {refusal:?}"
        );
    }
    let refusal =
        RawConnection::open_with_token(&cluster, "x".repeat(MAX_HELLO_BYTES)).read_refusal();
    assert!(matches!(refusal, Refusal::LimitExceeded(_)), "{refusal}");
    check_node_still_serves(&cluster);
}

#[test]
fn malformed_frames_and_missing_parents_are_refused_and_change_nothing() {
    let cluster = start_capped_node("");
    let open = encode_frame(ClientFrame::Open(
        OpenRequest::new(THREAD.parse().unwrap()).into(),
    ));
    check_node_still_serves(&cluster);
    let mut damaged_upload = encode_message_upload("text".into(), 0);
    *damaged_upload.last_mut().unwrap() ^= 1;
    for bytes in [
        vec![1, u8::MAX],
        damaged_upload,
        encode_message_upload("text".into(), 1),
    ] {
        let refusal = RawConnection::open(&cluster)
            .send_bytes(&open)
            .send_bytes(&bytes)
            .read_refusal();
        assert!(matches!(refusal, Refusal::Invalid(_)), "{refusal}");
    }
    assert!(download_messages(&cluster.get_endpoint(), THREAD).is_empty());
}

#[test]
fn largest_message_syncs_and_a_larger_one_is_never_saved() {
    let cluster = start_capped_node("");
    let mut client = Client::start(&cluster.get_endpoint(), THREAD);
    let text = generate_text(MAX_RUN_BYTES);
    let error = client
        .process
        .call(
            "append_message",
            json!({"role": "user", "text": text.clone() + "x"}),
        )
        .unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("limit_exceeded"));
    client.append_message(&text).sync_thread().unwrap();
    assert!(download_messages(&cluster.get_endpoint(), THREAD) == [text]);
}

#[test]
fn incomplete_frames_cannot_exhaust_memory() {
    let cluster = start_capped_node("");
    let incomplete_frame = [
        encode_frame_length(MAX_FRAME_BYTES),
        vec![0; MAX_FRAME_BYTES - 1],
    ]
    .concat();
    let connection_count = 2 * MEMORY_CAP_BYTES as usize / MAX_FRAME_BYTES;
    let mut connections: Vec<_> = (0..connection_count)
        .map(|_| RawConnection::open(&cluster))
        .collect();
    std::thread::scope(|scope| {
        for connection in &mut connections {
            scope.spawn(|| connection.send_bytes(&incomplete_frame));
        }
    });
    assert!(
        cluster
            .get_metric(0, "cdg_refused_connections_total")
            .unwrap()
            > 0
    );
    check_node_still_serves(&cluster);
}

#[test]
fn concurrent_decompression_cannot_exhaust_memory() {
    const UPLOAD_BYTES: usize = 64 << 20;
    let cluster = start_capped_node("");
    let upload =
        encode_blob_upload(BLOB_PIECE_BYTES, 16).repeat(UPLOAD_BYTES / BLOB_PIECE_BYTES / 16);
    let connection_count = 2 * MEMORY_CAP_BYTES as usize / UPLOAD_BYTES;
    std::thread::scope(|scope| {
        for _ in 0..connection_count {
            scope.spawn(|| {
                let frame = RawConnection::open(&cluster)
                    .send_bytes(&upload)
                    .read_frame();
                let refusal = match frame {
                    ServerFrame::Response { result, .. } => result.err(),
                    ServerFrame::Refused(refusal) => Some(refusal),
                    frame => panic!("unexpected frame {frame:?}"),
                };
                assert!(
                    matches!(refusal, None | Some(Refusal::Retry { .. })),
                    "{refusal:?}"
                );
            });
        }
    });
    check_node_still_serves(&cluster);
}

#[test]
fn excess_connection_is_asked_to_retry() {
    let cluster = start_capped_node("max_connections = 10");
    let open_served_connection = || {
        let mut connection = RawConnection::open(&cluster);
        let thread = THREAD.parse().unwrap();
        connection.send_bytes(&encode_frame(ClientFrame::Route { thread }));
        connection.is_served().then_some(connection)
    };
    let wait_for_admission = || {
        wait_until(
            "a connection is admitted",
            DEFAULT_TIMEOUT,
            open_served_connection,
        )
        .unwrap()
    };
    // A starting node uses one slot until it has registered the administrator token.
    let mut connections: Vec<_> = (0..10).map(|_| wait_for_admission()).collect();
    let thread = THREAD.parse().unwrap();
    let refusal = RawConnection::open(&cluster)
        .send_bytes(&encode_frame(ClientFrame::Route { thread }))
        .read_refusal();
    assert!(
        matches!(&refusal, Refusal::Retry { reason, .. } if reason.contains("max_connections")),
        "{refusal}"
    );
    let request = Request::Admin(r#""get_status""#.into());
    let frame = RawConnection::open(&cluster)
        .send_bytes(&encode_frame(ClientFrame::Request { id: 1, request }))
        .read_frame();
    assert!(
        matches!(frame, ServerFrame::Response { result: Ok(_), .. }),
        "an operator's request got {frame:?}"
    );
    check_node_still_serves(&cluster);
    connections.pop();
    wait_for_admission();
}

#[test]
fn excess_frame_rate_is_asked_to_retry() {
    let cluster = start_capped_node("max_frames_per_second = 100");
    let refusal = RawConnection::open(&cluster)
        .send_bytes(&encode_frame(ClientFrame::Ping).repeat(10_000))
        .read_refusal();
    assert!(
        matches!(&refusal, Refusal::Retry { reason, .. } if reason.contains("max_frames_per_second")),
        "{refusal}"
    );
    check_node_still_serves(&cluster);
}

#[test]
fn redaction_of_many_large_entries_survives_the_loss_of_its_host() {
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    let mut client = Client::start(&endpoint, THREAD);
    for _ in 0..24 {
        client.append_message(&format!("hunter2-secret {}", generate_text(500_000)));
    }
    client.sync_thread().unwrap();
    let arguments = "redact --text=hunter2-secret --store";
    run_command(create_command(&endpoint, arguments).arg(client.store.path())).unwrap();
    cluster
        .kill_node(cluster.find_host(THREAD).unwrap())
        .unwrap();

    let messages = download_messages(&endpoint, THREAD);
    assert!(messages == client.list_messages() && messages.len() == 24);
    assert!(!messages.iter().any(|text| text.contains("hunter2")));
}

#[test]
fn processes_that_share_a_store_download_a_thread_once() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let mut author = Client::start(&cluster.get_endpoint(), THREAD);
    for _ in 0..60 {
        author.append_message(&generate_text(500_000));
    }
    let thread_bytes = author.sync_thread().unwrap()["bytes_sent"]
        .as_u64()
        .unwrap();
    let processes = [(); 6].map(|()| cluster.start_replica("shared", THREAD).unwrap());
    let syncs = processes.map(|mut process| {
        std::thread::spawn(move || {
            let report = process
                .call("sync", json!({"timeout_ms": 100_000}))
                .unwrap();
            let status = process.call("get_status", json!({})).unwrap();
            assert_eq!(status["pending_transcript_bytes"], 0, "{status}");
            report["bytes_received"].as_u64().unwrap()
        })
    });
    let received_bytes = syncs.map(|sync| sync.join().unwrap());
    assert!(
        received_bytes.iter().sum::<u64>() < 2 * thread_bytes,
        "{received_bytes:?} for {thread_bytes} bytes"
    );
}
