//! Fuzz targets. Each public module has `check_input`, which must neither panic nor allocate without
//! bound, and `create_seeds`, which returns valid inputs. `scripts/fuzz` runs them.

pub mod cache_stream;
pub mod client_stream;
pub mod history;
mod node;
pub mod node_directory;
pub mod peer_packets;
mod sample;
pub mod server_stream;
pub mod snapshot_file;
pub mod text_snapshot;
pub mod values;

use bytes::Bytes;

/// Unlike a length prefix, a separator stays valid when the fuzzer inserts or removes bytes.
const SEPARATOR: &[u8] = b"\xfa|\xfb";

fn join_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let parts: Vec<_> = parts
        .into_iter()
        .map(|part| part.as_ref().to_vec())
        .collect();
    parts.join(SEPARATOR)
}

fn split_parts(mut input: &[u8]) -> Vec<Bytes> {
    let mut parts = Vec::new();
    while let Some(offset) = input
        .windows(SEPARATOR.len())
        .position(|window| window == SEPARATOR)
    {
        parts.push(Bytes::copy_from_slice(&input[..offset]));
        input = &input[offset + SEPARATOR.len()..];
    }
    parts.push(Bytes::copy_from_slice(input));
    parts
}
