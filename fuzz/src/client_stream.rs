//! The bytes that a client sends, through the decoder and into a running host.

use bytes::BytesMut;
use cdg_delta::RunHeader;
use cdg_graph::ActorId;
use cdg_protocol::Cursor;
use cdg_protocol::wire::{
    BlobKind, BlobReceipt, ClientEncoder, ClientFrame, OpenRequest, EncodedBlob, Request, Response, RunDigest,
    ServerDecoder, ServerFrame, StateHashReport, Upload,
};

use crate::node::SimulatedNode;
use crate::sample::create_sample;

fn create_open_frame() -> ClientFrame {
    ClientFrame::Open(OpenRequest::new("a/b".parse().unwrap()).into())
}

/// Returns the receipt that a node issues, after `put_request`, for the blobs of `header`.
fn request_receipt(put_request: Request, header: &RunHeader) -> BlobReceipt {
    let certify_request = Request::CertifyBlobs {
        project: "a".into(),
        ids: header.list_blobs().to_vec(),
        kind: BlobKind::from_header(header),
    };
    let frames =
        [put_request, certify_request].map(|request| ClientFrame::Request { id: 1, request });
    // The pings give the node time to be elected.
    let frames = std::iter::repeat_n(ClientFrame::Ping, 20).chain(frames);
    let replies = SimulatedNode::create(1, 1).serve_frames(frames);
    let receipt = replies.into_iter().find_map(|frame| match frame {
        ServerFrame::Response {
            result: Ok(Response::Receipts(receipts)),
            ..
        } => receipts.into_iter().collect(),
        _ => None,
    });
    receipt.expect("the node certifies the blobs that it stores")
}

pub(crate) fn list_upload_frames() -> Vec<ClientFrame> {
    let mut frames = vec![
        ClientFrame::Hello { token: "t".into() },
        create_open_frame(),
        ClientFrame::Offer(vec![(ActorId(1), 1)]),
        ClientFrame::Subscribe(true),
    ];
    let sample = create_sample();
    let blobs = sample
        .blobs
        .iter()
        .map(|(_, content)| EncodedBlob::compress(content));
    let request = Request::PutBlobs {
        project: "a".into(),
        blobs: blobs.collect(),
    };
    frames.push(ClientFrame::Request {
        id: 1,
        request: request.clone(),
    });
    // Each upload starts with its only run that names blobs.
    for runs in sample
        .runs
        .chunk_by(|previous, run| run.header.list_blobs().is_empty() && previous.header.is_redaction() == run.header.is_redaction())
    {
        frames.push(ClientFrame::BlobReceipt(request_receipt(
            request.clone(),
            &runs[0].header,
        )));
        for runs in runs.chunks(4) {
            frames.push(ClientFrame::Upload(
                Upload::Runs(runs.to_vec()),
            ));
        }
    }
    frames.push(ClientFrame::Digest(RunDigest::compute(
        sample.runs[..1].to_vec(),
    )));
    frames.push(ClientFrame::StateHash(StateHashReport {
        key: [1; 16],
        hash: [2; 16],
    }));
    frames
}

pub(crate) fn list_download_frames() -> [ClientFrame; 4] {
    let list_request = Request::ListThreads {
        shard: 0,
        prefix: String::new(),
        after: String::new(),
    };
    let blob_request = Request::GetBlobs {
        project: "a".into(),
        ids: vec![cdg_delta::BlobId::compute(b"blob")],
    };
    [
        create_open_frame(),
        ClientFrame::Barrier { id: 1 },
        ClientFrame::Request {
            id: 1,
            request: list_request,
        },
        ClientFrame::Request {
            id: 2,
            request: blob_request,
        },
    ]
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let (mut encoder, mut seed) = (ClientEncoder::default(), Vec::new());
    list_upload_frames()
        .iter()
        .for_each(|frame| encoder.encode_frame(frame, &mut seed));
    vec![seed]
}

pub fn check_input(input: &[u8]) {
    let (mut decoder, mut input) = (ServerDecoder::default(), BytesMut::from(input));
    let frames: Vec<_> = std::iter::from_fn(|| decoder.decode_frame(&mut input).ok()?).collect();
    let mut node = SimulatedNode::create(1, 1);
    node.serve_frames(frames.clone());
    // The second connection's uploads are duplicates.
    node.serve_frames(frames);
    node.serve_frames(list_download_frames());
}
