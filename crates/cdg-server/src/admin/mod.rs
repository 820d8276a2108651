//! Administrative requests, carried in `Request::Admin` frames of the client protocol.
//!
//! Requests and responses are JSON, except for the response to a scan:
//!
//! ```text
//! next key   length-prefixed; empty at the end of the shard
//! entries    an encoded WriteBatch of puts; empty when it hashes to the request's known_digest
//! ```

mod client;
mod membership;
mod service;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes};
use cdg_node::{MembershipChange, ShardId};
pub use client::AdminClient;
pub(crate) use client::create_decode_error;
use serde::{Deserialize, Serialize};
pub(crate) use service::AdminService;

use crate::TokenHash;
use crate::tokens::TokenRecord;

/// The size after which a scan ends its page.
pub(crate) const MAX_PAGE_BYTES: usize = crate::config::MIB;

/// Every request is idempotent, because the client repeats it after a failure.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AdminRequest {
    GetStatus,
    PutToken(TokenRecord),
    DeleteToken(TokenHash),
    Scan(ScanRequest),
    /// Returns the status on the membership leader, after a quorum has confirmed its leadership.
    ReadMembership,
    /// The same, once the change is committed.
    ChangeMembership(MembershipChange),
    ForceRecover {
        command_id: u64,
    },
}

/// Reads one page of a key range from the shard's leader, after a quorum confirmed its leadership.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanRequest {
    pub shard: ShardId,
    pub start: Vec<u8>,
    /// Exclusive; `None` is the end of the shard.
    pub end: Option<Vec<u8>>,
    pub known_digest: Option<PageDigest>,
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
    /// `None` when the requester already has the entries.
    pub entries: Option<Bytes>,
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
        let mut batch = cdg_protocol::store::WriteBatch::default();
        page.entries
            .into_iter()
            .for_each(|(key, value)| batch.put(key, value));
        let entries = batch.encode();
        let is_known = request
            .known_digest
            .is_some_and(|digest| digest == PageDigest::compute(&entries));
        Self {
            next_key: page.next_key.map(Vec::from),
            entries: (!is_known).then_some(entries),
        }
    }

    fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        write_bytes(&mut output, self.next_key.as_deref().unwrap_or_default());
        output.extend_from_slice(self.entries.as_deref().unwrap_or_default());
        output.into()
    }

    fn decode(payload: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(payload);
        let next_key = reader.read_bytes()?;
        let entries = reader.get_remaining();
        Ok(Self {
            next_key: (!next_key.is_empty()).then(|| next_key.to_vec()),
            entries: (!entries.is_empty()).then(|| payload.slice_ref(entries)),
        })
    }
}
