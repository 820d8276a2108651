//! Frames from a client to a node. A body is the variant's fields in order.

use bytes::{Buf, Bytes, BytesMut};
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::check_limit;
use cdg_delta::{DecodeError, StreamDecoder, StreamEncoder};
use cdg_graph::ActorId;

use crate::blocks::{BlockId, CacheIdentity};
use crate::framing::{
    read_bool, read_shared_bytes, read_thread_name, take_frame, write_frame_head, write_list,
    write_str,
};
use crate::range::{read_actor, read_ranges, write_actor, write_ranges};
use crate::version::{append_version, split_version};
use crate::{
    BlobReceipt, ContentHash, Cursor, Delegation, Delivery, DeltaRanges, DownloadPosition,
    ExpectedCluster, MAX_FRAME_BYTES, MAX_HELLO_BYTES, MAX_OFFER_COUNT, MAX_PIECE_BYTES, PREFACE,
    PROTOCOL_VERSION, Refusal, Request, RunDigest, ThreadName, Upload, Uploaders, ValidUpload,
    Version,
};

/// The decoder reports [`ClientFrame::Progress`] after this many bytes of an incomplete frame.
const PROGRESS_INTERVAL_BYTES: usize = 16 << 10;

mod tag {
    pub const HELLO: u8 = 1;
    pub const OPEN: u8 = 2;
    pub const OFFER: u8 = 3;
    pub const UPLOAD: u8 = 4;
    pub const UPLOAD_RUNS: u8 = 5;
    pub const BARRIER: u8 = 6;
    pub const SUBSCRIBE: u8 = 7;
    pub const CREDIT: u8 = 8;
    pub const PING: u8 = 9;
    pub const PROGRESS: u8 = 10;
    pub const FETCH: u8 = 11;
    pub const RESUME: u8 = 12;
    pub const STATE_HASH: u8 = 13;
    pub const REQUEST: u8 = 14;
    pub const DIGEST: u8 = 15;
    pub const BLOB_RECEIPT: u8 = 16;
    pub const ROUTE: u8 = 32;
    pub const RELAYED: u8 = 33;
    pub const FORMER_UPLOADERS: u8 = 17;
    pub const PIECE: u8 = 18;
    pub const TRANSCRIPT_BACKFILL: u8 = 19;
    pub const SET_DELIVERY: u8 = 20;
    pub const READ_DELTAS: u8 = 21;
    pub const SET_CACHE: u8 = 80;
    pub const FETCH_WITH_CACHE: u8 = 81;
    pub const READ_BLOCK: u8 = 82;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientFrame {
    /// The first frame. The node's driver authenticates it, and replies only to refuse.
    Hello {
        token: String,
        /// The latest version that the client reads. A node that relays passes on its client's.
        version: Version,
    },
    /// Follows Hello on a connection that a node has opened for a client. With `is_final` that node
    /// is a member, and the receiver forwards nothing further. A client also sends it, with `is_final`,
    /// to the follower that the host has named as the source for its cache.
    Relayed {
        is_final: bool,
    },
    /// Connects to the host of `thread` without starting a session. The host answers with a pong.
    Route {
        thread: ThreadName,
    },
    /// Starts a session with the host of a thread.
    Open(Box<OpenRequest>),
    /// Names actors with unacknowledged deltas, and their lengths. The reply is an inventory.
    Offer(Vec<(ActorId, u32)>),
    Upload(Upload),
    /// The bytes at `offset` of the chunk with `hash`. They may repeat stored bytes. A piece without
    /// bytes announces the chunk, and from cluster version 4 its `offset` is the size of the queued uploads.
    Piece {
        hash: ContentHash,
        offset: u32,
        bytes: Bytes,
    },
    /// Supplies the deltas of the entry at `offset`, whose transcript the host lacks. It is
    /// acknowledged like an upload, also if the host does not accept the text.
    TranscriptBackfill {
        offset: u64,
        upload: Upload,
    },
    /// What the replica has recorded for the deltas of the next upload, which the cluster lost.
    FormerUploaders(Uploaders),
    /// Is acknowledged like an upload, if the host has equal runs.
    Digest(RunDigest),
    /// Covers all the blobs that the next upload names.
    BlobReceipt(BlobReceipt),
    /// Requests every entry that was committed before this frame arrived.
    Barrier {
        id: u64,
    },
    /// Starts or stops the delivery of entries as they commit.
    Subscribe(bool),
    SetDelivery(Delivery),
    /// Asks for the whole entries that hold some deltas, ahead of other downloads.
    ReadDeltas(DeltaRanges),
    /// Echoes a credit request, which lets the node send more.
    Credit(u64),
    Ping,
    /// A large frame is still arriving. It stands in for the pings queued behind that frame.
    Progress,
    /// Asks another node for a download that the host has delegated. It replaces an earlier fetch.
    Fetch(Box<FetchRequest>),
    /// Says whether the client has a cache, so that the host delegates its large downloads to itself.
    /// Version 4.
    SetCache(bool),
    /// Asks for a block that this connection was referred to, and for which it has given no credit.
    ReadBlock(BlockId),
    /// Reports what the client got from elsewhere, and ends the delegation `delegation_number`.
    Resume {
        position: Box<DownloadPosition>,
        delegation_number: u64,
        has_failed: bool,
    },
    StateHash(StateHashReport),
    /// A request that needs no session. Responses may arrive in any order.
    Request {
        id: u64,
        request: Request,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenRequest {
    pub thread: ThreadName,
    pub cluster: ExpectedCluster,
    /// The downloaded and the acknowledged cursor. Both must be prefixes of the log.
    pub cursors: [Cursor; 2],
    pub position: DownloadPosition,
}

impl OpenRequest {
    /// Returns the request of an empty store.
    pub fn new(thread: ThreadName) -> Self {
        Self {
            thread,
            cluster: ExpectedCluster::Any,
            cursors: Default::default(),
            position: DownloadPosition::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchRequest {
    pub thread: ThreadName,
    pub delegation: Delegation,
    pub delivery: Delivery,
    pub position: DownloadPosition,
    /// With a cache, the host serves the fetch, and sends references to blocks. Version 4.
    pub cache: Option<CacheIdentity>,
}

/// A state hash, to be compared with those of other replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateHashReport {
    /// A digest of what the state depends on: the version and the set of redactions.
    pub key: [u8; 16],
    pub hash: [u8; 16],
}

/// Encodes the frames that a client sends on one connection.
#[derive(Default)]
pub struct ClientEncoder {
    runs: StreamEncoder,
}

impl ClientEncoder {
    pub fn encode_frame(&mut self, frame: &ClientFrame, output: &mut Vec<u8>) {
        if matches!(frame, ClientFrame::Hello { .. }) {
            output.extend_from_slice(PREFACE);
            output.push(PROTOCOL_VERSION);
        }
        if let Some(payload) = write_frame_head(output, |output| self.write_fields(frame, output)) {
            output.extend_from_slice(payload);
        }
    }

    fn write_fields<'a>(
        &mut self,
        frame: &'a ClientFrame,
        output: &mut Vec<u8>,
    ) -> Option<&'a Bytes> {
        match frame {
            ClientFrame::Hello { token, version } => {
                output.push(tag::HELLO);
                write_str(output, &append_version(token, *version));
            }
            ClientFrame::Open(request) => {
                output.push(tag::OPEN);
                write_str(output, request.thread.as_str());
                request.cluster.encode(output);
                request
                    .cursors
                    .iter()
                    .for_each(|cursor| cursor.encode(output));
                request.position.encode(output);
            }
            ClientFrame::Offer(lengths) => {
                output.push(tag::OFFER);
                write_list(output, lengths, |output, &(actor, length)| {
                    write_actor(output, actor);
                    write_varint(output, length.into());
                });
            }
            ClientFrame::Upload(Upload::Runs(runs)) => {
                output.push(tag::UPLOAD_RUNS);
                self.runs.encode_runs(runs, output);
            }
            ClientFrame::Upload(upload) => {
                output.push(tag::UPLOAD);
                return upload.encode(output);
            }
            ClientFrame::Piece {
                hash,
                offset,
                bytes,
            } => {
                output.push(tag::PIECE);
                output.extend_from_slice(hash);
                write_varint(output, (*offset).into());
                return Some(bytes);
            }
            ClientFrame::TranscriptBackfill { offset, upload } => {
                output.push(tag::TRANSCRIPT_BACKFILL);
                write_varint(output, *offset);
                return upload.encode(output);
            }
            ClientFrame::FormerUploaders(uploaders) => {
                output.push(tag::FORMER_UPLOADERS);
                uploaders.encode(output);
            }
            ClientFrame::SetDelivery(delivery) => {
                output.extend([tag::SET_DELIVERY, *delivery as u8])
            }
            ClientFrame::ReadDeltas(ranges) => {
                output.push(tag::READ_DELTAS);
                write_ranges(output, ranges);
            }
            ClientFrame::Digest(digest) => {
                output.push(tag::DIGEST);
                digest.encode(output);
            }
            ClientFrame::BlobReceipt(receipt) => {
                output.push(tag::BLOB_RECEIPT);
                receipt.encode(output);
            }
            ClientFrame::Barrier { id } => {
                output.push(tag::BARRIER);
                write_varint(output, *id);
            }
            ClientFrame::Subscribe(is_subscribed) => {
                output.extend([tag::SUBSCRIBE, (*is_subscribed).into()])
            }
            ClientFrame::Credit(byte_count) => {
                output.push(tag::CREDIT);
                write_varint(output, *byte_count);
            }
            ClientFrame::Relayed { is_final } => output.extend([tag::RELAYED, (*is_final).into()]),
            ClientFrame::Route { thread } => {
                output.push(tag::ROUTE);
                write_str(output, thread.as_str());
            }
            ClientFrame::Ping => output.push(tag::PING),
            ClientFrame::Progress => output.push(tag::PROGRESS),
            ClientFrame::Fetch(request) => {
                output.push(request.cache.map_or(tag::FETCH, |_| tag::FETCH_WITH_CACHE));
                write_str(output, request.thread.as_str());
                request.delegation.encode(output);
                output.push(request.delivery as u8);
                request.position.encode(output);
                request.cache.iter().for_each(|cache| cache.encode(output));
            }
            ClientFrame::SetCache(has_cache) => {
                output.extend([tag::SET_CACHE, (*has_cache).into()])
            }
            ClientFrame::ReadBlock(id) => output.extend([tag::READ_BLOCK].into_iter().chain(id.0)),
            ClientFrame::Resume {
                position,
                delegation_number,
                has_failed,
            } => {
                output.push(tag::RESUME);
                position.encode(output);
                write_varint(output, *delegation_number);
                output.push((*has_failed).into());
            }
            ClientFrame::StateHash(report) => {
                output.push(tag::STATE_HASH);
                output.extend(report.key.iter().chain(&report.hash));
            }
            ClientFrame::Request { id, request } => {
                output.push(tag::REQUEST);
                write_varint(output, *id);
                request.encode(output);
            }
        }
        None
    }
}

/// Decodes and validates the frames that a node receives on one connection.
#[derive(Default)]
pub struct ServerDecoder {
    has_preface: bool,
    has_hello: bool,
    /// The size of the incomplete frame at the last progress report.
    reported_bytes: usize,
    runs: StreamDecoder,
}

impl ServerDecoder {
    /// Removes one frame from `input`, or returns `None` if more bytes are needed. After an error,
    /// send it to the client and close the connection.
    pub fn decode_frame(&mut self, input: &mut BytesMut) -> Result<Option<ClientFrame>, Refusal> {
        if !self.has_preface && !self.take_preface(input)? {
            return Ok(None);
        }
        let max_bytes = if self.has_hello {
            MAX_FRAME_BYTES
        } else {
            MAX_HELLO_BYTES
        };
        let Some(bytes) = take_frame(input, max_bytes)? else {
            if input.len() < self.reported_bytes + PROGRESS_INTERVAL_BYTES {
                return Ok(None);
            }
            self.reported_bytes = input.len();
            return Ok(Some(ClientFrame::Progress));
        };
        self.reported_bytes = 0;
        if (bytes.first() == Some(&tag::HELLO)) == self.has_hello {
            return Err(Refusal::Invalid(
                "a connection must start with exactly one Hello frame".into(),
            ));
        }
        self.has_hello = true;
        Ok(Some(self.read_fields(&bytes)?))
    }

    /// Returns whether `frame`, with its length prefix, is a request. Requests use no codec state,
    /// so a node can answer them and relay the other frames.
    pub fn is_request(frame: &[u8]) -> bool {
        Self::read_tag(frame) == Some(tag::REQUEST)
    }

    /// Returns whether the encoded `frame` is a [`ClientFrame::Piece`].
    pub fn is_piece(frame: &[u8]) -> bool {
        Self::read_tag(frame) == Some(tag::PIECE)
    }

    /// Returns whether the encoded `frame` is a [`ClientFrame::Open`].
    pub fn is_open(frame: &[u8]) -> bool {
        Self::read_tag(frame) == Some(tag::OPEN)
    }

    /// Returns `None` if `frame` ends before its tag, or has an invalid length.
    pub fn read_tag(frame: &[u8]) -> Option<u8> {
        let mut reader = Reader::new(frame);
        reader.read_u32().and_then(|_| reader.read_u8()).ok()
    }

    fn take_preface(&mut self, input: &mut BytesMut) -> Result<bool, Refusal> {
        let Some((version, preface)) = input.get(..=PREFACE.len()).and_then(<[u8]>::split_last)
        else {
            return Ok(false);
        };
        if preface != PREFACE {
            return Err(Refusal::Invalid(
                "the connection does not use the cdg sync protocol".into(),
            ));
        }
        if *version != PROTOCOL_VERSION {
            let outdated_side = if *version < PROTOCOL_VERSION {
                "this client"
            } else {
                "the cluster"
            };
            return Err(Refusal::Invalid(format!(
                "the client uses protocol version {version} and the server uses version \
                 {PROTOCOL_VERSION}: upgrade cdg on {outdated_side}. Saved deltas are kept, and \
                 upload after the upgrade"
            )));
        }
        input.advance(PREFACE.len() + 1);
        self.has_preface = true;
        Ok(true)
    }

    fn read_fields(&mut self, bytes: &Bytes) -> Result<ClientFrame, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let check_size = |reader: &Reader<'_>| {
            check_limit(
                "upload size in bytes",
                reader.get_remaining().len(),
                MAX_PIECE_BYTES,
            )
        };
        let frame = match reader.read_u8()? {
            tag::HELLO => {
                let (token, version) = split_version(reader.read_str()?);
                let token = token.to_owned();
                ClientFrame::Hello { token, version }
            }
            tag::OPEN => ClientFrame::Open(Box::new(OpenRequest {
                thread: read_thread_name(reader)?,
                cluster: ExpectedCluster::decode(reader)?,
                cursors: [Cursor::decode(reader)?, Cursor::decode(reader)?],
                position: DownloadPosition::decode(reader)?,
            })),
            tag::OFFER => ClientFrame::Offer(reader.read_list(
                "offered actor count",
                MAX_OFFER_COUNT,
                |reader| Ok((read_actor(reader)?, reader.read_u32()?)),
            )?),
            tag::UPLOAD => ClientFrame::Upload(Upload::decode(reader, bytes)?.validate_if_small()?),
            tag::UPLOAD_RUNS => {
                check_size(reader)?;
                let runs = self
                    .runs
                    .decode_runs(std::mem::take(reader).get_remaining())?;
                ClientFrame::Upload(Upload::Valid(ValidUpload::from_runs(runs)?.into()))
            }
            tag::PIECE => ClientFrame::Piece {
                hash: reader.read_array()?,
                offset: reader.read_u32()?,
                bytes: check_size(reader).map(|()| read_shared_bytes(reader, bytes))?,
            },
            tag::TRANSCRIPT_BACKFILL => ClientFrame::TranscriptBackfill {
                offset: reader.read_varint()?,
                upload: Upload::decode(reader, bytes)?,
            },
            tag::FORMER_UPLOADERS => {
                check_size(reader)?;
                ClientFrame::FormerUploaders(Uploaders::decode(reader)?)
            }
            tag::SET_DELIVERY => ClientFrame::SetDelivery(Delivery::decode(reader)?),
            tag::READ_DELTAS => ClientFrame::ReadDeltas(read_ranges(reader)?),
            tag::DIGEST => ClientFrame::Digest(RunDigest::decode(reader)?),
            tag::BLOB_RECEIPT => ClientFrame::BlobReceipt(BlobReceipt::decode(reader)?),
            tag::BARRIER => ClientFrame::Barrier {
                id: reader.read_varint()?,
            },
            tag::SUBSCRIBE => ClientFrame::Subscribe(read_bool(reader)?),
            tag::CREDIT => ClientFrame::Credit(reader.read_varint()?),
            tag::RELAYED => ClientFrame::Relayed {
                is_final: read_bool(reader)?,
            },
            tag::ROUTE => ClientFrame::Route {
                thread: read_thread_name(reader)?,
            },
            tag::PING => ClientFrame::Ping,
            tag::PROGRESS => ClientFrame::Progress,
            tag @ (tag::FETCH | tag::FETCH_WITH_CACHE) => {
                ClientFrame::Fetch(Box::new(FetchRequest {
                    thread: read_thread_name(reader)?,
                    delegation: Delegation::decode(reader)?,
                    delivery: Delivery::decode(reader)?,
                    position: DownloadPosition::decode(reader)?,
                    cache: (tag == tag::FETCH_WITH_CACHE)
                        .then(|| CacheIdentity::decode(reader))
                        .transpose()?,
                }))
            }
            tag::SET_CACHE => ClientFrame::SetCache(read_bool(reader)?),
            tag::READ_BLOCK => ClientFrame::ReadBlock(BlockId(reader.read_array()?)),
            tag::RESUME => ClientFrame::Resume {
                position: DownloadPosition::decode(reader)?.into(),
                delegation_number: reader.read_varint()?,
                has_failed: read_bool(reader)?,
            },
            tag::STATE_HASH => ClientFrame::StateHash(StateHashReport {
                key: reader.read_array()?,
                hash: reader.read_array()?,
            }),
            tag::REQUEST => ClientFrame::Request {
                id: reader.read_varint()?,
                request: Request::decode(reader, bytes)?,
            },
            _ => return Err(DecodeError::Invalid("unknown frame tag")),
        };
        reader.expect_end().map(|()| frame)
    }
}
