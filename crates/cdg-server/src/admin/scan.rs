//! Reads of a shard's keys and values, without what the requester already has.
//!
//! ```text
//! response = next_key:bytes (0 (equal) | 1 (different) | 2 part*)
//! part     = 0 batch:bytes | (index + 1):varint
//! ```
//!
//! `next_key` is empty at the end of the shard. A page is cut into *spans* of entries at boundaries
//! that depend only on the entries beside them, so a change affects one span. A part is either an
//! encoded [`WriteBatch`] of puts, or the index of a span that the requester has.

use std::collections::HashMap;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_host::store::WriteBatch;
use cdg_node::ShardId;
use cdg_wire::{Refusal, Version};
use serde::{Deserialize, Serialize};

/// The size after which a scan ends its page.
pub(crate) const MAX_PAGE_BYTES: usize = crate::config::MIB;
const MEAN_SPAN_BYTES: usize = 2 << 10;
/// A smaller entry counts as this size, so that changing it does not send dozens of others.
const MIN_ENTRY_BYTES: usize = 512;
const SPAN_HASH_BYTES: usize = 16;
/// Keeps a request within the limit for administrative requests.
const MAX_KNOWN_SPAN_COUNT: usize = 4096;

const EQUAL: u8 = 0;
const DIFFERENT: u8 = 1;
const PARTS: u8 = 2;
/// Like [`PARTS`], from a change feed that has a mark for every write. An earlier build never sends it.
const FEED_PARTS: u8 = 3;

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
    /// A node of another restore refuses the request, so that a backup never mixes two histories.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore_id: Option<u64>,
    /// With `restore_id`: the cluster version that the backup will name.
    pub backup_version: Version,
    /// The range is part of the change feed, so the node need not find the key that follows `end`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_feed: bool,
    /// The leader first starts an epoch of the change feed, unless the shard accepts no write now.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub starts_epoch: bool,
}

impl ScanRequest {
    /// Refuses a page that a backup would present to a release that cannot read it.
    pub fn check_backup_version(&self, cluster_version: Version) -> Result<(), Refusal> {
        if self.restore_id.is_none() || self.backup_version >= cluster_version {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "the cluster has version {cluster_version}, but the backup has started with version {}: \
             repeat it with the release that the nodes run",
            self.backup_version
        )))
    }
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
        Self::Spans(
            spans
                .flat_map(|span| list_prefix_hashes(&span).last().unwrap_or_default())
                .collect(),
        )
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
    /// `page` must have been read without an end key. With `request.is_feed`, the feed must be complete.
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
            KnownContent::Spans(hashes) => {
                let tag = if request.is_feed { FEED_PARTS } else { PARTS };
                encode_parts(tag, &entries, hashes)
            }
        };
        Self {
            next_key: page.next_key.map(Vec::from),
            content: content.into(),
        }
    }

    pub fn has_known_digest(&self) -> bool {
        self.content[..] == [EQUAL]
    }

    pub fn is_from_complete_feed(&self) -> bool {
        self.content.starts_with(&[FEED_PARTS])
    }

    pub fn get_content_bytes(&self) -> usize {
        self.content.len()
    }

    /// Returns the page, given the `known` entries whose spans the request listed.
    pub fn decode_entries(&self, known: &WriteBatch) -> Result<WriteBatch, DecodeError> {
        let known_spans = Vec::from_iter(split_spans(known));
        let (mut reader, mut entries) = (Reader::new(&self.content), WriteBatch::default());
        if !matches!(reader.read_u8()?, PARTS | FEED_PARTS) {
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

fn encode_parts(tag: u8, entries: &WriteBatch, known_hashes: &[u8]) -> Vec<u8> {
    let codes: HashMap<&[u8], u64> = known_hashes.chunks(SPAN_HASH_BYTES).zip(1..).collect();
    let mut output = vec![tag];
    for mut span in split_spans(entries) {
        // A log grows at the end of its last span.
        let known = (1..).zip(list_prefix_hashes(&span));
        let known = known.filter_map(|(count, hash)| Some((count, *codes.get(&hash[..])?)));
        if let Some((count, code)) = known.last() {
            write_varint(&mut output, code);
            span.operations.drain(..count);
        }
        if !span.operations.is_empty() {
            write_varint(&mut output, 0);
            write_bytes(&mut output, &span.encode());
        }
    }
    output
}

/// An entry ends its span with a probability that is proportional to its size, and at the end of one
/// kind of a thread's keys.
fn split_spans(entries: &WriteBatch) -> impl Iterator<Item = WriteBatch> {
    let spans = entries.operations.chunk_by(|entry, next| {
        let ((_, key, value), (_, next_key, _)) = (entry.get_fields(), next.get_fields());
        let name_end = key.iter().position(|&byte| byte == 0);
        let prefix = name_end
            .and_then(|end| key.get(..end + 2))
            .unwrap_or_default();
        let byte_count = MIN_ENTRY_BYTES.max(key.len() + value.map_or(0, |value| value.len()));
        let [low, high, ..] = *blake3::hash(key).as_bytes();
        next_key.starts_with(prefix)
            && usize::from(u16::from_le_bytes([low, high])) % MEAN_SPAN_BYTES >= byte_count
    });
    spans.map(|span| WriteBatch {
        operations: span.to_vec(),
        purge: false,
    })
}

/// Lists the hash of the first entry of `span`, of its first two entries, and so on.
fn list_prefix_hashes(span: &WriteBatch) -> impl Iterator<Item = [u8; SPAN_HASH_BYTES]> {
    let mut hasher = blake3::Hasher::new();
    span.operations.iter().map(move |operation| {
        let (_, key, value) = operation.get_fields();
        for field in [key].into_iter().chain(value) {
            hasher
                .update(&(field.len() as u64).to_le_bytes())
                .update(field);
        }
        *hasher
            .finalize()
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_and_growing_logs_send_none_of_the_known_entries() {
        let create_logs = |thread_step, length| {
            let mut entries = WriteBatch::default();
            for thread in (1..=200).step_by(thread_step) {
                (0..length).for_each(|offset| {
                    entries.put(vec![b't', thread, 0, b'l', offset], vec![offset; 200])
                });
            }
            entries
        };
        let (known, current) = (create_logs(2, 5), create_logs(1, 6));
        let KnownContent::Spans(hashes) = KnownContent::from_entries(&known) else {
            panic!("expected spans")
        };
        let page = ScanPage {
            next_key: None,
            content: encode_parts(PARTS, &current, &hashes).into(),
        };
        assert!(page.decode_entries(&known).unwrap() == current);
        let new_bytes = current.encode().len() - known.encode().len();
        assert!(page.get_content_bytes() < new_bytes * 21 / 20);
    }
}
