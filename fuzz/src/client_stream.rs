//! The bytes that a client sends, through the decoder and into a running host.

use bytes::BytesMut;
use cdg_graph::ActorId;
use cdg_protocol::Cursor;
use cdg_protocol::wire::{
    ClientEncoder, ClientFrame, EncodedBlob, Request, ServerDecoder, StateHashReport, Upload,
};

use crate::node::SimulatedNode;
use crate::sample::create_sample;

fn create_open_frame() -> ClientFrame {
    ClientFrame::Open {
        thread: "a/b".parse().unwrap(),
        downloaded: Cursor::default(),
        acknowledged: Cursor::default(),
    }
}

pub(crate) fn list_upload_frames() -> Vec<ClientFrame> {
    let mut frames = vec![
        ClientFrame::Hello { token: "t".into() },
        create_open_frame(),
        ClientFrame::Offer(vec![(ActorId(1), 1)]),
        ClientFrame::Subscribe(true),
    ];
    for runs in create_sample().runs.chunks(4) {
        frames.push(ClientFrame::Upload(Box::new(
            Upload::from_runs(runs.to_vec()).unwrap(),
        )));
    }
    let request = Request::PutBlobs {
        project: "a".into(),
        blobs: vec![EncodedBlob::compress(b"blob")],
    };
    frames.push(ClientFrame::Request { id: 1, request });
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
