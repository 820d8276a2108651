//! Links between nodes that have no valid token.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use crate::support::start_cluster;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const ACKNOWLEDGEMENT: u8 = 1;
const END_HEADERS: u8 = 4;
/// `POST https://node/`.
const REQUEST_HEADERS: &[u8] = b"\x83\x87\x84\x01\x04node";

fn encode_http_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [
        &length[1..],
        &[kind, flags],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

#[test]
fn node_stops_reading_a_link_without_a_token() {
    let cluster = start_cluster();
    let mut socket = TcpStream::connect(cluster.get_node(0).address).unwrap();
    socket
        .write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        .unwrap();
    socket
        .write_all(&encode_http_frame(SETTINGS, 0, 0, &[]))
        .unwrap();
    socket.peek(&mut [0]).unwrap();
    let mut bytes = encode_http_frame(SETTINGS, ACKNOWLEDGEMENT, 0, &[]);
    // Nine silent streams keep the others, with 62 MiB in all, from being read.
    for index in 0..71 {
        let stream_id = 2 * index + 1;
        bytes.extend(encode_http_frame(
            HEADERS,
            END_HEADERS,
            stream_id,
            REQUEST_HEADERS,
        ));
        if index >= 9 {
            bytes.extend(encode_http_frame(DATA, 0, stream_id, &[1; 16 << 10]).repeat(64));
        }
    }
    socket
        .set_write_timeout(Some(Duration::from_secs(2)))
        .unwrap();
    socket.write_all(&bytes).unwrap_err();
}
