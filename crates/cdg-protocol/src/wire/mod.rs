//! The wire format, and the codecs that each end of a connection owns.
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

pub(crate) mod blobs;
mod client_frame;
mod digest;
mod download;
mod framing;
pub mod negotiation;
mod receipt;
mod request;
mod server_frame;
mod upload;
mod uploaders;

pub use blobs::{BLOB_PIECE_BYTES, BlobOperation, BlobPiece, BlobRedaction, BlobResult};
pub use client_frame::{
    ClientEncoder, ClientFrame, FetchRequest, OpenRequest, ServerDecoder, StateHashReport,
};
pub use digest::RunDigest;
pub use download::{
    Delegation, Delivery, DownloadPosition, ItemContent, ItemHeader, PartialItem, Stream,
};
pub use framing::get_frame_bytes;
pub use receipt::{BlobKind, BlobReceipt, ReceiptKeys};
pub use request::{Request, Response, ThreadSummary};
pub use server_frame::{ClientDecoder, FailoverHint, ServerEncoder, ServerFrame, SessionInfo};
pub use upload::{ContentHash, Upload, ValidUpload, compute_content_hash};
pub use uploaders::{UploaderRecord, Uploaders};

pub(crate) use download::STREAM_COUNT;
pub(crate) use framing::{read_shared_bytes, write_list};
pub(crate) use upload::{is_live_size, list_blobs};
pub(crate) use uploaders::NameDecoder;

/// The first bytes from a client. They distinguish the protocol from HTTP and TLS.
pub const PREFACE: &[u8; 3] = b"\xCDG\0";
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
