//! Reads of a shard's keys and values, without what the requester already has.
//!
//! ```text
//! response = next_key:bytes (0 (equal) | 1 (different) | 2 part*)
//! part     = 0 batch:bytes | (index + 1):varint
//! ```
//!
//! `next_key` is empty at the end of the shard. A page is cut into *spans* of entries at boundaries
//! that depend only on the entry before them, so a change affects one span. A part is a span: either
//! an encoded [`WriteBatch`] of puts, or the index of one that the requester has.

use std::collections::HashMap;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_node::ShardId;
use cdg_protocol::store::{WriteBatch, WriteOperation};
use serde::{Deserialize, Serialize};

/// The size after which a scan ends its page.
pub(crate) const MAX_PAGE_BYTES: usize = crate::config::MIB;
const MEAN_SPAN_BYTES: usize = 2 << 10;
const SPAN_HASH_BYTES: usize = 16;
/// Keeps a request within the limit for administrative requests.
const MAX_KNOWN_SPAN_COUNT: usize = 4096;

const EQUAL: u8 = 0;
const DIFFERENT: u8 = 1;
const PARTS: u8 = 2;

/// Reads one page of a key range from the shard's leader, after a quorum confirmed its leadership.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ScanRequest {
    pub shard: ShardId,
    pub start: Vec<u8>,
    /// Exclusive; `None` is the end of the shard.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end: Option<Vec<u8>>,
    #[serde(skip_serializing_if = "KnownContent::is_empty")]
    pub known: KnownContent,
    /// Ends the page before [`MAX_PAGE_BYTES`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bytes: Option<usize>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum KnownContent {
    /// The response says only whether the page has this digest.
    Page(PageDigest),
    /// The concatenated hashes of spans that the response omits.
    Spans(#[serde(with = "hex")] Vec<u8>),
}

impl Default for KnownContent {
    fn default() -> Self {
        Self::Spans(Vec::new())
    }
}

impl KnownContent {
    fn is_empty(&self) -> bool {
        matches!(self, Self::Spans(hashes) if hashes.is_empty())
    }

    pub fn from_entries(entries: &WriteBatch) -> Self {
        let spans = split_spans(entries).take(MAX_KNOWN_SPAN_COUNT);
        Self::Spans(spans.flat_map(|span| hash_span(&span.encode())).collect())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PageDigest(#[serde(with = "hex")] pub [u8; 32]);

impl PageDigest {
    pub fn compute(entries: &[u8]) -> Self {
        Self(blake3::hash(entries).into())
    }
}

pub(crate) struct ScanPage {
    /// The key that followed the page when it was read, even if that is past the requested end.
    pub next_key: Option<Vec<u8>>,
    /// The response after `next_key`.
    content: Bytes,
}

impl ScanPage {
    /// `page` must have been read without an end key.
    pub fn new(mut page: cdg_node::Page, request: &ScanRequest) -> Self {
        if let Some(end) = &request.end {
            let end_index = page.entries.partition_point(|(key, _)| key < end);
            page.next_key = page
                .entries
                .drain(end_index..)
                .next()
                .map(|(key, _)| key)
                .or(page.next_key);
        }
        let mut entries = WriteBatch::default();
        page.entries
            .into_iter()
            .for_each(|(key, value)| entries.put(key, value));
        let content = match &request.known {
            KnownContent::Page(digest) if *digest == PageDigest::compute(&entries.encode()) => {
                vec![EQUAL]
            }
            KnownContent::Page(_) => vec![DIFFERENT],
            KnownContent::Spans(hashes) => encode_parts(&entries, hashes),
        };
        Self {
            next_key: page.next_key.map(Vec::from),
            content: content.into(),
        }
    }

    pub fn has_known_digest(&self) -> bool {
        self.content[..] == [EQUAL]
    }

    pub fn get_content_bytes(&self) -> usize {
        self.content.len()
    }

    /// Returns the page, given the `known` entries whose spans the request listed.
    pub fn decode_entries(&self, known: &WriteBatch) -> Result<WriteBatch, DecodeError> {
        let known_spans = Vec::from_iter(split_spans(known));
        let (mut reader, mut entries) = (Reader::new(&self.content), WriteBatch::default());
        if reader.read_u8()? != PARTS {
            return Err(DecodeError::Invalid("scan response without entries"));
        }
        while !reader.is_empty() {
            let span = match reader.read_u32()?.checked_sub(1) {
                None => WriteBatch::decode(&self.content.slice_ref(reader.read_bytes()?))?,
                Some(index) => known_spans
                    .get(index as usize)
                    .ok_or(DecodeError::Invalid("span index"))?
                    .clone(),
            };
            entries.operations.extend(span.operations);
        }
        Ok(entries)
    }

    pub(super) fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        write_bytes(&mut output, self.next_key.as_deref().unwrap_or_default());
        output.extend_from_slice(&self.content);
        output.into()
    }

    pub(super) fn decode(payload: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(payload);
        let next_key = reader.read_bytes()?;
        Ok(Self {
            next_key: (!next_key.is_empty()).then(|| next_key.to_vec()),
            content: payload.slice_ref(reader.get_remaining()),
        })
    }
}

fn encode_parts(entries: &WriteBatch, known_hashes: &[u8]) -> Vec<u8> {
    let codes: HashMap<&[u8], u64> = known_hashes.chunks(SPAN_HASH_BYTES).zip(1..).collect();
    let mut output = vec![PARTS];
    for span in split_spans(entries).map(|span| span.encode()) {
        let code = codes.get(&hash_span(&span)[..]).copied().unwrap_or(0);
        write_varint(&mut output, code);
        if code == 0 {
            write_bytes(&mut output, &span);
        }
    }
    output
}

/// An entry ends its span with a probability that is proportional to its size.
fn split_spans(entries: &WriteBatch) -> impl Iterator<Item = WriteBatch> {
    let spans = entries.operations.split_inclusive(|operation| {
        let WriteOperation::Put { key, value } = operation else {
            return true;
        };
        let [low, high, ..] = *blake3::hash(key).as_bytes();
        usize::from(u16::from_le_bytes([low, high])) % MEAN_SPAN_BYTES < key.len() + value.len()
    });
    spans.map(|span| WriteBatch {
        operations: span.to_vec(),
        purge: false,
    })
}

fn hash_span(encoded: &[u8]) -> [u8; SPAN_HASH_BYTES] {
    *blake3::hash(encoded)
        .as_bytes()
        .first_chunk()
        .expect("a hash has 32 bytes")
}
