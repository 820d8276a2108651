//! The wire format, the codecs that each end of a connection owns, and the types that the client
//! (`cdg-sync`) and the host (`cdg-host`) share. `docs/internals/protocol.md` describes the protocol.
//!
//! ```text
//! client stream = PREFACE version frame*      (the first frame is Hello)
//! server stream = frame*
//! frame         = varint(length) tag body
//! ```
//!
//! The codecs are stateful: actors, uploaders and log offsets are written relative to earlier
//! frames. Decoders validate everything that needs no thread state, so that this work runs in
//! parallel and not on the node's thread.

mod access;
pub mod blobs;
pub mod blocks;
pub mod cache_frame;
mod client_frame;
mod cluster;
mod cursor;
mod digest;
mod download;
mod framing;
mod name;
pub mod negotiation;
mod range;
mod receipt;
mod refusal;
mod request;
mod restoration;
mod server_frame;
mod shared_parents;
pub mod slicing;
mod summary;
mod text_hash;
pub mod timeline;
mod upload;
mod uploaders;
mod version;

pub use access::{
    ALL_PROJECTS, AccessRole, DELEGATED_TOKEN_PREFIX, Identity, NODE_USER, compute_certificate_pin,
    is_same_user, split_token,
};
pub use blobs::{BLOB_PIECE_BYTES, BlobOperation, BlobPiece, BlobRedaction, BlobResult};
pub use client_frame::{
    ClientEncoder, ClientFrame, FetchRequest, OpenRequest, ServerDecoder, StateHashReport,
};
pub use cluster::{ClusterId, ClusterIdentity, ExpectedCluster};
pub use cursor::{Cursor, mix_bits};
pub use digest::RunDigest;
pub use download::{
    Delegation, Delivery, DownloadPosition, ItemContent, ItemHeader, PartialItem, STREAM_COUNT,
    Stream,
};
pub use framing::{get_frame_bytes, read_shared_bytes, write_list};
pub use name::{ShardId, ThreadName, ThreadNameError, get_project_shard, get_thread_shard};
pub use range::{
    DeltaRange, DeltaRanges, count_deltas, read_actor, read_ranges, write_actor, write_ranges,
};
pub use receipt::{BlobKind, BlobReceipt, ReceiptKeys};
pub use refusal::{PENDING_SCAN_REASON, Refusal};
pub use request::{Request, Response, ThreadSummary};
pub use restoration::Restoration;
pub use server_frame::{ClientDecoder, FailoverHint, ServerEncoder, ServerFrame, SessionInfo};
pub use summary::RunSummary;
pub use text_hash::{AllowedHashes, TextHash, compute_text_hash};
pub use upload::{
    ContentHash, Upload, ValidUpload, compute_content_hash, is_live_size, list_blobs,
};
pub use uploaders::{NameDecoder, UploaderRecord, Uploaders};
pub use version::{CLUSTER_UPGRADE_STEP, Version};

/// The first bytes from a client. They distinguish the protocol from HTTP and TLS.
pub const PREFACE: &[u8; 3] = b"\xCDG\0";
/// The lowest version that a client supports follows the preface. Its latest is in the Hello frame.
pub const PROTOCOL_VERSION: u8 = 3;

/// The largest frame from a client. Only lists of actors exceed a piece and its envelope.
pub const MAX_FRAME_BYTES: usize = 8 << 20;
/// The largest frame from a node. A page of a backup may hold a value that is still in format 1.
const MAX_SERVER_FRAME_BYTES: usize = cdg_delta::limits::MAX_CHUNK_BYTES + (1 << 20);
/// The most bytes of one chunk in a frame. A larger chunk travels in pieces.
pub const MAX_PIECE_BYTES: usize = 256 << 10;
/// The largest frame before authentication.
pub const MAX_HELLO_BYTES: usize = 4096;
/// The sizes of a secret that can have a fingerprint. A shorter one would match ordinary text.
pub const FINGERPRINT_TEXT_BYTES: std::ops::RangeInclusive<usize> = 8..=256 << 10;
/// The most actors in one offer.
pub const MAX_OFFER_COUNT: usize = 65_536;
/// The most blobs in one request, and the most threads in one response.
pub const MAX_ITEM_COUNT: usize = 1024;
