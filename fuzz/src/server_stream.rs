//! The bytes that a node sends to a client.

use bytes::BytesMut;
use cdg_wire::{ClientDecoder, ServerEncoder, ServerFrame};

use crate::client_stream::{list_download_frames, list_upload_frames};
use crate::node::SimulatedNode;

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut node = SimulatedNode::create(1, 1);
    let frames = [
        node.serve_frames(list_upload_frames()),
        node.serve_frames(list_download_frames()),
    ]
    .concat();
    assert!(
        frames
            .iter()
            .any(|frame| matches!(frame, ServerFrame::Item { .. } | ServerFrame::Runs { .. })),
        "the node sent no log entry: {frames:?}"
    );
    let (mut encoder, mut seed) = (ServerEncoder::default(), Vec::new());
    frames
        .iter()
        .for_each(|frame| encoder.encode_frame(frame, &mut seed));
    vec![seed]
}

pub fn check_input(input: &[u8]) {
    let (mut decoder, mut input) = (ClientDecoder::default(), BytesMut::from(input));
    while let Ok(Some(_)) = decoder.decode_frame(&mut input) {}
}
