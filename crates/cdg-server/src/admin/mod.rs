//! Administrative requests, carried in `Request::Admin` frames of the client protocol.
//!
//! Requests and responses are JSON, except for the responses to a [`scan`] and an index query.

mod client;
mod membership;
mod remote_shard;
mod request;
mod scan;
mod service;

pub use client::AdminClient;
pub(crate) use client::create_decode_error;
pub(crate) use client::encode_request;
pub(crate) use remote_shard::RemoteShard;
pub(crate) use request::AdminRequest;
pub(crate) use scan::{KnownContent, MAX_PAGE_BYTES, PageDigest, ScanPage, ScanRequest};
pub(crate) use service::AdminService;
