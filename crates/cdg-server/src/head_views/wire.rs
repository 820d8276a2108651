//! The messages between a node and a merger process.
//!
//! ```text
//! node   -> merger   one JSON line of WorkerSettings, then messages of Input
//! merger -> node     messages of Output
//! message = length: u32 (big-endian), postcard
//! ```

use std::io::{self, Read, Write};

use bytes::Bytes;
use cdg_core::HeadViewKey;
use cdg_graph::DeltaId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Above a page of the log that ends with the largest chunk.
const MAX_MESSAGE_BYTES: usize = 128 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct MergerSettings {
    pub thread: String,
    /// Whether the node hosts the thread.
    pub is_host: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ViewRequest {
    pub key: HeadViewKey,
    /// Otherwise the merger replaces the key's cursor by its own.
    pub has_cursor: bool,
}

impl ViewRequest {
    pub fn accepts_key(&self, key: &HeadViewKey) -> bool {
        self.key.has_same_files(key) && (!self.has_cursor || self.key.cursor == key.cursor)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Input {
    /// The next files parts of the log, and the cursor after them.
    Chunks {
        chunks: Vec<Bytes>,
        cursor: (u64, u64),
        has_more: bool,
    },
    /// A replica is about to upload this delta.
    ExpectDelta(DeltaId),
    BuildView(ViewRequest),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Output {
    pub key: HeadViewKey,
    /// `None` if the key does not fit the node's log.
    pub view: Option<Bytes>,
    /// Whether the key is that of the merger's head.
    pub is_head: bool,
}

pub(super) fn write_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = u32::try_from(bytes.len() - 4).map_err(io::Error::other)?;
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    output.write_all(&bytes).and_then(|()| output.flush())
}

pub(super) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    if length > MAX_MESSAGE_BYTES {
        let message = format!("the message has {length} bytes; the limit is {MAX_MESSAGE_BYTES}");
        return Err(io::Error::other(message));
    }
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
