//! Frames between a cache and its clients, which are replicas and other caches.
//!
//! ```text
//! client stream = CACHE_GREETING frame*
//! cache stream  = CACHE_GREETING_REPLY frame*      (the first frame is Hello)
//! frame         = tag u32(length) body
//! ```
//!
//! A client sends no frame before it has the reply. The connection has no TLS and no token, because it
//! carries only ciphertext.

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::Reader;
use cdg_delta::limits::check_limit;

use crate::blocks::{
    BLOCK_TAG_BYTES, BlockId, BlockRoute, CacheIdentity, MAX_BLOCK_BYTES, SealedBlock, read_route,
    write_route,
};
use crate::framing::read_bool;

/// The digit is the version of this protocol.
pub const CACHE_GREETING: &[u8] = b"cdg-cache-1?\r\n";
pub const CACHE_GREETING_REPLY: &[u8] = b"cdg-cache-1!\r\n";
/// Marks an address that a client's driver dials with this protocol.
pub const CACHE_SCHEME: &str = "cache://";
/// How often an end that owes blocks, and has none to send, sends [`CacheFrame::Heartbeat`].
pub const CACHE_HEARTBEAT_INTERVAL_MS: u64 = 100;

const HEADER_BYTES: usize = 5;
const MAX_BODY_BYTES: usize = MAX_BLOCK_BYTES + BLOCK_TAG_BYTES + size_of::<BlockId>();

mod tag {
    pub const HELLO: u8 = 1;
    pub const GET: u8 = 2;
    pub const BLOCK: u8 = 3;
    pub const FILL: u8 = 4;
    pub const MISSING: u8 = 5;
    pub const HEARTBEAT: u8 = 6;
    pub const PREFETCH: u8 = 7;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CacheFrame {
    Hello(CacheIdentity),
    /// Asks a cache for a block. A replica `can_fill`, and a cache cannot.
    Get {
        id: BlockId,
        route: BlockRoute,
        can_fill: bool,
    },
    /// As a replica's [`Self::Get`], but the cache keeps the block until that follows.
    Prefetch {
        id: BlockId,
        route: BlockRoute,
    },
    /// Answers [`Self::Get`] or [`Self::Fill`]. The ciphertext is followed by its ID.
    Block(SealedBlock),
    /// Asks a replica that waits for this block to get it from the host.
    Fill(BlockId),
    /// Answers the [`Self::Get`] of another cache: no source has supplied the block.
    Missing(BlockId),
    /// The sender has sent every requested block that it has, and waits for the others.
    Heartbeat,
}

impl CacheFrame {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let (head, ciphertext, tail) = self.encode_parts();
        output.reserve(head.len() + ciphertext.len() + tail.len());
        for part in [&head[..], &ciphertext, &tail] {
            output.extend_from_slice(part);
        }
    }

    /// Returns the frame's bytes in three parts, so that a ciphertext is not copied.
    pub fn encode_parts(&self) -> (Vec<u8>, Bytes, Vec<u8>) {
        let (mut head, mut ciphertext, mut tail) =
            (vec![0; HEADER_BYTES], Bytes::new(), Vec::new());
        head[0] = match self {
            Self::Hello(identity) => {
                identity.encode(&mut head);
                tag::HELLO
            }
            Self::Get {
                id,
                route,
                can_fill,
            } => {
                head.extend(id.0.into_iter().chain([(*can_fill).into()]));
                write_route(&mut head, route);
                tag::GET
            }
            Self::Prefetch { id, route } => {
                head.extend(id.0);
                write_route(&mut head, route);
                tag::PREFETCH
            }
            Self::Block(block) => {
                (ciphertext, tail) = (block.get_ciphertext().clone(), block.get_id().0.into());
                tag::BLOCK
            }
            Self::Fill(id) => {
                head.extend(id.0);
                tag::FILL
            }
            Self::Missing(id) => {
                head.extend(id.0);
                tag::MISSING
            }
            Self::Heartbeat => tag::HEARTBEAT,
        };
        let body_bytes = head.len() - HEADER_BYTES + ciphertext.len() + tail.len();
        head[1..HEADER_BYTES].copy_from_slice(&(body_bytes as u32).to_le_bytes());
        (head, ciphertext, tail)
    }

    /// Returns the tag and the size of the body.
    pub fn decode_header(header: [u8; HEADER_BYTES]) -> Result<(u8, usize), DecodeError> {
        let [tag, length @ ..] = header;
        let body_bytes = u32::from_le_bytes(length) as usize;
        check_limit("frame size in bytes", body_bytes, MAX_BODY_BYTES)?;
        Ok((tag, body_bytes))
    }

    /// Hashes a block, and fails if it does not have the ID that it claims.
    pub fn decode_body(tag: u8, mut body: Vec<u8>) -> Result<Self, DecodeError> {
        if tag == tag::BLOCK {
            let id = BlockId(*body.last_chunk().ok_or(DecodeError::Truncated)?);
            body.truncate(body.len() - size_of::<BlockId>());
            let block = SealedBlock::from_ciphertext(body.into());
            return (block.get_id() == id)
                .then_some(Self::Block(block))
                .ok_or(DecodeError::Invalid("a block does not match its hash"));
        }
        let reader = &mut Reader::new(&body);
        let frame = match tag {
            tag::HELLO => Self::Hello(CacheIdentity::decode(reader)?),
            tag::GET => Self::Get {
                id: BlockId(reader.read_array()?),
                can_fill: read_bool(reader)?,
                route: read_route(reader)?,
            },
            tag::PREFETCH => Self::Prefetch {
                id: BlockId(reader.read_array()?),
                route: read_route(reader)?,
            },
            tag::FILL => Self::Fill(BlockId(reader.read_array()?)),
            tag::MISSING => Self::Missing(BlockId(reader.read_array()?)),
            tag::HEARTBEAT => Self::Heartbeat,
            _ => return Err(DecodeError::Invalid("unknown frame tag")),
        };
        reader.expect_end().map(|()| frame)
    }
}

/// Collects each frame in an allocation of its own, in which a block is then decrypted.
#[derive(Default)]
pub struct CacheDecoder {
    /// The tag and the size of the body, once the header is complete.
    header: Option<(u8, usize)>,
    /// The start of the header or of the body.
    buffer: Vec<u8>,
}

impl CacheDecoder {
    /// Consumes `input` up to the end of the next frame. Returns `None` if more bytes are needed.
    pub fn decode_frame(&mut self, input: &mut &[u8]) -> Result<Option<CacheFrame>, DecodeError> {
        loop {
            let expected_bytes = self.header.map_or(HEADER_BYTES, |(_, length)| length);
            let (part, rest) = input.split_at(input.len().min(expected_bytes - self.buffer.len()));
            self.buffer.extend_from_slice(part);
            *input = rest;
            if self.buffer.len() < expected_bytes {
                return Ok(None);
            }
            let bytes = std::mem::take(&mut self.buffer);
            if let Some((tag, _)) = self.header.take() {
                return CacheFrame::decode_body(tag, bytes).map(Some);
            }
            let header = CacheFrame::decode_header(Reader::new(&bytes).read_array()?)?;
            (self.header, self.buffer) = (Some(header), Vec::with_capacity(header.1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_block() -> SealedBlock {
        SealedBlock::from_ciphertext(vec![7; 100].into())
    }

    #[test]
    fn frames_round_trip_in_parts_of_any_size() {
        let (id, address) = (create_block().get_id(), "10.0.0.1:7410".parse().unwrap());
        let frames = [
            CacheFrame::Hello(CacheIdentity { group: 9, address }),
            CacheFrame::Heartbeat,
            CacheFrame::Get {
                id,
                route: vec![address, "[::1]:1".parse().unwrap()],
                can_fill: true,
            },
            CacheFrame::Block(create_block()),
            CacheFrame::Prefetch {
                id,
                route: vec![address],
            },
            CacheFrame::Fill(id),
            CacheFrame::Missing(id),
            CacheFrame::Heartbeat,
        ];
        let mut bytes = Vec::new();
        frames.iter().for_each(|frame| frame.encode(&mut bytes));
        for part_bytes in [1, 7, bytes.len()] {
            let (mut decoder, mut decoded) = (CacheDecoder::default(), Vec::new());
            for mut part in bytes.chunks(part_bytes) {
                decoded.extend(std::iter::from_fn(|| {
                    decoder.decode_frame(&mut part).unwrap()
                }));
            }
            assert_eq!(decoded, frames);
        }
    }

    #[test]
    fn changed_or_oversized_block_is_an_error() {
        let mut bytes = Vec::new();
        CacheFrame::Block(create_block()).encode(&mut bytes);
        for index in [HEADER_BYTES - 1, HEADER_BYTES, bytes.len() - 1] {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            let result = CacheDecoder::default().decode_frame(&mut &changed[..]);
            assert!(result.is_err(), "byte {index}");
        }
    }
}
