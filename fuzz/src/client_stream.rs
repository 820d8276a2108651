//! The bytes that a client sends, through the decoder and into a running host.

use bytes::BytesMut;
use cdg_delta::RunHeader;
use cdg_graph::ActorId;
use cdg_wire::{
    BlobKind, BlobOperation, BlobReceipt, ClientEncoder, ClientFrame, OpenRequest, Request,
    RunDigest, ServerDecoder, StateHashReport, Upload,
};

use crate::node::SimulatedNode;
use crate::sample::create_sample;

fn create_open_frame() -> ClientFrame {
    ClientFrame::Open(OpenRequest::new("a/b".parse().unwrap()).into())
}

/// Returns the receipt of the blobs of `header`, under the default key.
fn compute_receipt(header: &RunHeader) -> BlobReceipt {
    let (kind, ids) = (BlobKind::from_header(header), header.list_blobs().iter());
    ids.map(|&id| BlobReceipt::compute(&[[0; 32]; 2], "a", kind, id))
        .collect()
}

pub(crate) fn list_upload_frames() -> Vec<ClientFrame> {
    let mut frames = vec![
        ClientFrame::Hello {
            token: "t".into(),
            version: cdg_wire::Version::LATEST,
        },
        create_open_frame(),
        ClientFrame::Offer(vec![(ActorId(1), 1)]),
        ClientFrame::Subscribe(true),
    ];
    let sample = create_sample();
    let blobs = sample
        .blobs
        .iter()
        .map(|(id, content)| BlobOperation::new_put(*id, content, 0));
    let request = Request::Blobs {
        project: "a".into(),
        operations: blobs.collect(),
    };
    frames.push(ClientFrame::Request { id: 1, request });
    // Each upload starts with its only run that names blobs.
    for runs in sample.runs.chunk_by(|previous, run| {
        run.header.list_blobs().is_empty()
            && previous.header.is_redaction() == run.header.is_redaction()
    }) {
        frames.push(ClientFrame::BlobReceipt(compute_receipt(&runs[0].header)));
        for runs in runs.chunks(4) {
            frames.push(ClientFrame::Upload(Upload::Runs(runs.to_vec())));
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
    let blob_request = Request::Blobs {
        project: "a".into(),
        operations: vec![BlobOperation::Get {
            id: cdg_delta::BlobId::compute(b"blob"),
            index: 0,
            max_bytes: 1000,
        }],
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
