//! Every frame survives a round trip, and damaged streams cause errors, never panics.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cdg_delta::{BlobId, BlobRange, Chunk};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::negotiation::ClusterHash;
use cdg_wire::{
    BlobKind, BlobOperation, BlobReceipt, BlobRedaction, BlobResult, ClientDecoder, ClientEncoder,
    ClientFrame, ClusterIdentity, Cursor, Delegation, Delivery, DeltaRange, DownloadPosition,
    ExpectedCluster, FailoverHint, FetchRequest, ItemContent, ItemHeader, OpenRequest, PREFACE,
    PROTOCOL_VERSION, PartialItem, Refusal, Request, Response, RunDigest, RunSummary,
    ServerDecoder, ServerEncoder, ServerFrame, SessionInfo, StateHashReport, Stream, ThreadSummary,
    Upload, Uploaders, ValidUpload,
};
use rand::prelude::*;

use crate::harness::{THREAD, parse_name};
use crate::writer::Writer;

const CURSOR: Cursor = Cursor {
    offset: 300,
    hash: u64::MAX - 5,
};
const CLUSTER: ClusterIdentity = ClusterIdentity {
    id: [5; 16],
    timeline: u64::MAX,
};
const RANGE: DeltaRange = DeltaRange {
    actor: ActorId(7),
    start: 1,
    end: 200,
};
const PARTIAL_ITEM: PartialItem = PartialItem {
    id: 8,
    byte_count: 900,
};
const POSITION: DownloadPosition = DownloadPosition {
    entry_offset: 300,
    transcript_offset: 200,
    redaction_offset: 400,
    restoration_hash: 0,
    partial_items: [PARTIAL_ITEM; 4],
};
const BLOB: BlobId = BlobId([1; 32]);
const DELEGATION: Delegation = Delegation {
    stream: Stream::Transcripts,
    end_offset: 400,
    redaction_count: 2,
};

fn list_client_frames() -> Vec<ClientFrame> {
    let (thread, mut writer) = (parse_name(THREAD), Writer::new(1));
    let mut frames = vec![
        ClientFrame::Hello {
            token: "secret".into(),
            version: cdg_wire::Version::LATEST,
        },
        ClientFrame::Open(Box::new(OpenRequest {
            cluster: ExpectedCluster::Id(CLUSTER.id),
            cursors: [Cursor::default(), CURSOR],
            ..OpenRequest::new(thread.clone())
        })),
        ClientFrame::Offer(vec![(ActorId(7), 70_000)]),
        ClientFrame::Barrier { id: 1 },
        ClientFrame::Subscribe(true),
        ClientFrame::Credit(1 << 40),
        ClientFrame::Digest(RunDigest::compute(vec![
            Writer::new(2).write_message("one"),
        ])),
        ClientFrame::BlobReceipt(BlobReceipt::default()),
        ClientFrame::Ping,
        ClientFrame::Progress,
        ClientFrame::Fetch(Box::new(FetchRequest {
            thread: thread.clone(),
            delegation: DELEGATION,
            delivery: Delivery::FilesFirst,
            position: POSITION,
            cache: None,
        })),
        ClientFrame::Fetch(Box::new(FetchRequest {
            thread: thread.clone(),
            delegation: DELEGATION,
            delivery: Delivery::Whole,
            position: POSITION,
            cache: Some(cdg_wire::blocks::CacheIdentity {
                group: 7,
                address: ([10, 0, 0, 1], 7410).into(),
            }),
        })),
        ClientFrame::SetCache(true),
        ClientFrame::ReadBlock(cdg_wire::blocks::BlockId([4; 32])),
        ClientFrame::Resume {
            position: POSITION.into(),
            delegation_number: 3,
            has_failed: true,
        },
        ClientFrame::SetDelivery(Delivery::Paused),
        ClientFrame::ReadDeltas([RANGE].into()),
        ClientFrame::FormerUploaders(Uploaders::default()),
        ClientFrame::Piece {
            hash: [3; 16],
            offset: 700,
            bytes: Bytes::from("piece"),
        },
        ClientFrame::TranscriptBackfill {
            offset: 5,
            upload: Upload::Pieces([3; 16]),
        },
        ClientFrame::StateHash(StateHashReport {
            key: [1; 16],
            hash: [2; 16],
        }),
    ];
    let runs = [
        writer.write_message("one"),
        writer.write_message(&"long".repeat(200)),
        writer.write_keystroke(3),
    ];
    frames.extend(runs.map(|run| {
        ClientFrame::Upload(Upload::Valid(
            ValidUpload::from_chunk(Chunk::encode(&[run]))
                .unwrap()
                .into(),
        ))
    }));
    let requests = [
        Request::Admin(Bytes::from("{}")),
        Request::ListThreads {
            shard: 3,
            prefix: "p".into(),
            after: String::new(),
        },
        Request::SetFingerprint {
            shard: 1,
            project: "project".into(),
            thread: Some(thread.clone()),
            text: "password".into(),
            is_active: true,
            expected_revision: Some(2),
        },
        Request::ValidateChunk {
            thread: thread.clone(),
            item_number: 1 << 40,
            byte_count: 620_000,
            hash: [7; 16],
        },
        Request::DeleteThread { thread },
        Request::Inventory {
            shard: 3,
            payload: vec![1, 2].into(),
        },
        Request::SetFingerprint {
            shard: 1,
            project: "project".into(),
            thread: None,
            text: "password".into(),
            is_active: false,
            expected_revision: Some(300),
        },
        Request::SetFingerprint {
            shard: 3,
            project: "p".into(),
            thread: None,
            text: "password".into(),
            is_active: true,
            expected_revision: None,
        },
        Request::Blobs {
            project: "p".into(),
            operations: vec![
                BlobOperation::Check {
                    id: BLOB,
                    kind: BlobKind::File,
                },
                BlobOperation::Check {
                    id: BLOB,
                    kind: BlobKind::ManifestPart,
                },
                BlobOperation::new_put(BLOB, &[0; 1000], 0),
                BlobOperation::new_put(BLOB, &[0; 70_000], 1),
                BlobOperation::new_finish(BLOB, &[0; 70_000]).unwrap(),
                BlobOperation::Certify {
                    id: BLOB,
                    files_receipt: BlobReceipt::default(),
                },
                BlobOperation::Get {
                    id: BLOB,
                    index: 1,
                    max_bytes: 2,
                },
                BlobOperation::GetPart {
                    id: BLOB,
                    index: 1,
                    offset: 3,
                    max_bytes: 2,
                },
                BlobOperation::Redact {
                    redaction: create_blob_redaction(),
                    shard: Some(3),
                },
                BlobRedaction::new_erasure(BLOB).into(),
                BlobOperation::ListRedactions {
                    shard_key: 7,
                    blob: Some(BLOB),
                    after: "x".into(),
                },
                BlobOperation::AwaitMigration,
                BlobOperation::GetUnmigrated {
                    id: BlobId([3; 32]),
                    index: 2,
                },
                BlobOperation::Discard { id: BLOB },
            ],
        },
    ];
    frames.extend(requests.map(|request| ClientFrame::Request { id: 9, request }));
    frames
}

fn list_server_frames() -> Vec<ServerFrame> {
    let mut writer = Writer::new(1);
    let mut frames = vec![
        ServerFrame::ClusterVersion(cdg_wire::Version::V4),
        ServerFrame::Opened(SessionInfo {
            hint: FailoverHint {
                successor: Some("node:1".into()),
                max_idle_delay_ms: 300,
            },
            cluster: CLUSTER,
            user: "ann".into(),
            has_write_role: true,
        }),
        ServerFrame::CursorMismatch {
            cluster: CLUSTER,
            is_expected_cluster: true,
        },
        ServerFrame::Inventory {
            lengths: vec![0, 70_000],
        },
        ServerFrame::Acknowledged {
            cursor: Cursor::default(),
            is_appended: true,
        },
        ServerFrame::UploadsRefused {
            accepted_count: 2,
            delay_ms: 100,
        },
        ServerFrame::Item {
            header: ItemHeader::Entry {
                end: CURSOR,
                uploaders: Uploaders::default(),
                summary: Some(
                    RunSummary::from_runs(&[writer.write_keystroke(0)])
                        .unwrap()
                        .into(),
                ),
                has_more: true,
            },
            content: ItemContent::Inline(Bytes::from("chunk")),
        },
        ServerFrame::Item {
            header: ItemHeader::Transcript {
                first_id: DeltaId::new(ActorId(7), 1),
                end_offset: 9,
                has_more: false,
            },
            content: ItemContent::Pieces(8),
        },
        ServerFrame::Piece {
            stream: Stream::Requested,
            start: PARTIAL_ITEM,
            bytes: Bytes::from("piece"),
        },
        ServerFrame::PieceStored { byte_count: 700 },
        ServerFrame::TranscriptOffset(9),
        ServerFrame::ReadFinished,
        ServerFrame::MissingTranscripts(vec![(4, [RANGE].into())]),
        ServerFrame::Runs {
            end: CURSOR,
            uploader: "ann".into(),
            runs: Arc::new(vec![writer.write_keystroke(1)]),
        },
        ServerFrame::Runs {
            end: CURSOR,
            uploader: "ann".into(),
            runs: Arc::new(vec![writer.write_keystroke(2)]),
        },
        ServerFrame::Skip {
            start_offset: 299,
            end: CURSOR,
        },
        ServerFrame::Barrier { id: 1, offset: 2 },
        ServerFrame::Delegate {
            source: (1, 3),
            address: "a:1".into(),
            number: 3,
            delegation: DELEGATION,
        },
        ServerFrame::CreditRequest(4),
        ServerFrame::DigestMismatch { accepted_count: 2 },
        ServerFrame::Recall,
        ServerFrame::Queued { position: 300 },
        ServerFrame::CloseWhenIdle,
        ServerFrame::Pong,
        ServerFrame::ClusterHash(ClusterHash::compute(&[7; 16])),
        ServerFrame::StateHashMismatch,
        ServerFrame::Restore(u64::MAX),
        ServerFrame::ErasurePending,
        ServerFrame::Refused(Refusal::Redirect {
            address: "a:1".into(),
        }),
        ServerFrame::Refused(Refusal::Retry {
            delay_ms: 5,
            reason: "busy".into(),
        }),
    ];
    let threads = vec![ThreadSummary {
        name: parse_name(THREAD),
        creator: "ann".into(),
        created_ms: 6,
        byte_count: 700,
        last_activity_ms: 8,
    }];
    let responses = [
        Response::Admin(Bytes::from("{}")),
        Response::Done,
        Response::ValidChunk(None),
        Response::RevisionMismatch(300),
        Response::Threads {
            shard_count: 256,
            threads,
            next_after: THREAD.into(),
        },
        Response::Blobs(vec![
            BlobResult::Done,
            BlobResult::Stored(BlobReceipt::default()),
            BlobResult::Missing {
                stored_piece_count: 2,
            },
            BlobResult::Erased,
            BlobResult::Piece {
                piece_count: 2,
                is_redacted: true,
                content: Ok("first".into()),
            },
            BlobResult::Piece {
                piece_count: 1,
                is_redacted: false,
                content: Err(9),
            },
            BlobResult::Piece {
                piece_count: 1,
                is_redacted: false,
                content: Ok("second".into()),
            },
            BlobResult::Redactions {
                redactions: vec![create_blob_redaction()],
                next: "x".into(),
            },
            BlobResult::Incomplete,
            BlobResult::Unmigrated,
            BlobResult::Unavailable("reason".into()),
        ]),
    ];
    let refusals = [
        Refusal::Unauthorized,
        Refusal::NotFound,
        Refusal::Invalid,
        Refusal::LimitExceeded,
    ];
    let results = responses
        .map(Ok)
        .into_iter()
        .chain(refusals.map(|create_refusal| Err(create_refusal("why".into()))));
    frames.extend(results.map(|result| ServerFrame::Response { id: 9, result }));
    frames
}

/// Returns the client's stream and the server's stream.
fn encode_streams() -> [Vec<u8>; 2] {
    let mut streams = [Vec::new(), Vec::new()];
    let (mut client_encoder, mut server_encoder) =
        (ClientEncoder::default(), ServerEncoder::default());
    list_client_frames()
        .iter()
        .for_each(|frame| client_encoder.encode_frame(frame, &mut streams[0]));
    list_server_frames()
        .iter()
        .for_each(|frame| server_encoder.encode_frame(frame, &mut streams[1]));
    streams
}

/// Feeds `stream` to `decode_frame` in pieces of `piece_bytes`.
fn decode_stream<F, E>(
    stream: &[u8],
    piece_bytes: usize,
    mut decode_frame: impl FnMut(&mut BytesMut) -> Result<Option<F>, E>,
) -> Result<Vec<F>, E> {
    let (mut input, mut frames) = (BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        input.extend_from_slice(piece);
        while let Some(frame) = decode_frame(&mut input)? {
            frames.push(frame);
        }
    }
    Ok(frames)
}

fn create_blob_redaction() -> BlobRedaction {
    let ranges = [BlobRange {
        blob: BLOB,
        is_text: true,
        offset: 1,
        length: 2,
    }]
    .into();
    BlobRedaction { blob: BLOB, ranges }
}

#[test]
fn frames_round_trip_however_the_stream_is_split() {
    let [client_stream, server_stream] = encode_streams();
    for piece_bytes in [1, 7, usize::MAX] {
        let (mut server, mut client) = (ServerDecoder::default(), ClientDecoder::default());
        assert_eq!(
            decode_stream(&client_stream, piece_bytes, |input| server
                .decode_frame(input)),
            Ok(list_client_frames())
        );
        assert_eq!(
            decode_stream(&server_stream, piece_bytes, |input| client
                .decode_frame(input)),
            Ok(list_server_frames())
        );
    }
}

#[test]
fn damaged_streams_never_panic() {
    let (streams, mut random) = (encode_streams(), StdRng::seed_from_u64(1));
    for _ in 0..20_000 {
        let [client_stream, server_stream] = streams.clone().map(|mut stream| {
            *stream.choose_mut(&mut random).unwrap() = random.random();
            stream
        });
        let (mut server, mut client) = (ServerDecoder::default(), ClientDecoder::default());
        decode_stream(&client_stream, usize::MAX, |input| {
            server.decode_frame(input)
        })
        .ok();
        decode_stream(&server_stream, usize::MAX, |input| {
            client.decode_frame(input)
        })
        .ok();
    }
}

#[test]
fn invalid_openings_are_refused_at_once() {
    let decode_opening = |suffix: &[u8]| {
        ServerDecoder::default()
            .decode_frame(&mut PREFACE.iter().chain(suffix).collect())
            .unwrap_err()
    };
    assert!(
        decode_opening(&[PROTOCOL_VERSION + 1])
            .to_string()
            .contains("upgrade cdg on the cluster")
    );
    assert!(
        decode_opening(&[1])
            .to_string()
            .contains("upgrade cdg on this client")
    );
    assert!(matches!(
        decode_opening(&[PROTOCOL_VERSION, 0xff, 0x7f]),
        Refusal::LimitExceeded(_)
    ));
    assert!(
        decode_opening(&[PROTOCOL_VERSION, 0])
            .to_string()
            .contains("Hello")
    );
}
