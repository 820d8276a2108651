//! Frames from a node to a client. A body is the variant's fields in order.
//!
//! ```text
//! cursor = signed(offset change since the previous cursor) hash
//! ```

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cdg_delta::binary::{Reader, write_signed, write_varint};
use cdg_delta::{DecodeError, Run, StreamDecoder, StreamEncoder};

use crate::blocks::{BlockReference, SealedBlock};
use crate::framing::{
    read_bool, read_shared_bytes, take_frame, write_frame_head, write_list, write_str,
};
use crate::negotiation::ClusterHash;
use crate::range::{read_ranges, write_ranges};
use crate::shared_parents::SharedParents;
use crate::uploaders::{NameDecoder, NameEncoder};
use crate::{
    ClusterIdentity, Cursor, Delegation, DeltaRanges, ItemContent, ItemHeader, MAX_OFFER_COUNT,
    MAX_SERVER_FRAME_BYTES, PartialItem, Refusal, Response, Restoration, Stream, Version,
};

/// A smaller payload is cheaper to copy, and to relay for each client, than to refer to.
const MIN_SHARED_BYTES: usize = 192;

mod tag {
    /// This frame keeps its format in every version, so any client can read a version error.
    pub const REFUSED: u8 = 1;
    pub const OPENED: u8 = 2;
    pub const CURSOR_MISMATCH: u8 = 3;
    pub const INVENTORY: u8 = 4;
    pub const ACKNOWLEDGED: u8 = 5;
    pub const UPLOADS_REFUSED: u8 = 6;
    pub const ITEM: u8 = 7;
    pub const RUNS: u8 = 8;
    pub const SKIP: u8 = 9;
    pub const BARRIER: u8 = 10;
    pub const DELEGATE: u8 = 11;
    pub const CREDIT_REQUEST: u8 = 12;
    pub const PONG: u8 = 13;
    pub const STATE_HASH_MISMATCH: u8 = 14;
    pub const RESPONSE: u8 = 15;
    pub const RECALL: u8 = 16;
    pub const DIGEST_MISMATCH: u8 = 17;
    pub const PROGRESS: u8 = 32;
    pub const RELAYED: u8 = 33;
    pub const CLUSTER_HASH: u8 = 34;
    pub const CLUSTER_VERSION: u8 = 35;
    pub const QUEUED: u8 = 36;
    pub const CLOSE_WHEN_IDLE: u8 = 37;
    pub const RESTORE: u8 = 48;
    pub const ERASURE_PENDING: u8 = 49;
    pub const PIECE: u8 = 18;
    pub const PIECE_STORED: u8 = 19;
    pub const TRANSCRIPT_OFFSET: u8 = 20;
    pub const READ_FINISHED: u8 = 21;
    pub const MISSING_TRANSCRIPTS: u8 = 22;
    pub const RESTORATIONS: u8 = 23;
    pub const BLOCK_REFERENCE: u8 = 80;
    pub const BLOCK: u8 = 81;
    pub const RUNS_WITH_SHARED_PARENTS: u8 = 82;
}

/// How a client should reconnect if its host fails.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FailoverHint {
    /// The address of the node that will probably be the next host. `None` is encoded as empty.
    pub successor: Option<String>,
    /// A client with nothing to upload waits a random time up to this, so that the others go first.
    pub max_idle_delay_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionInfo {
    pub hint: FailoverHint,
    pub cluster: ClusterIdentity,
    /// The holder of the session's token.
    pub user: Arc<str>,
    pub has_write_role: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ServerFrame {
    /// The last frame of a connection.
    Refused(Refusal),
    Opened(SessionInfo),
    /// The quorum-confirmed log lacks a prefix that the client has seen, or the store belongs to
    /// another cluster. The last frame.
    CursorMismatch {
        cluster: ClusterIdentity,
        is_expected_cluster: bool,
    },
    /// The length of each offered actor in the committed log.
    Inventory {
        lengths: Vec<u32>,
    },
    /// The oldest unacknowledged upload is in the committed log that ends at `cursor`.
    /// With `is_appended`, the upload is that log's last entry, and none of its deltas was known.
    Acknowledged {
        cursor: Cursor,
        is_appended: bool,
    },
    /// Acknowledges a piece: the first `byte_count` bytes of its chunk are committed.
    PieceStored {
        byte_count: u32,
    },
    /// The host drops the session's uploads after the first `accepted_count`, until the next offer.
    UploadsRefused {
        accepted_count: u64,
        delay_ms: u32,
    },
    /// As [`Self::UploadsRefused`], because the log's runs differ from a digest.
    DigestMismatch {
        accepted_count: u64,
    },
    /// The next item of a stream.
    Item {
        header: ItemHeader,
        content: ItemContent,
    },
    /// The bytes that follow the prefix `start` of the stream's next item.
    Piece {
        stream: Stream,
        start: PartialItem,
        bytes: Bytes,
    },
    /// The payload of the next frame is empty, and stands for the plaintext of this block. Only a fetch
    /// with a cache gets it.
    BlockReference(Box<BlockReference>),
    /// Answers [`super::ClientFrame::ReadBlock`].
    Block(Box<SealedBlock>),
    /// The entries up to this offset have no further transcript parts.
    TranscriptOffset(u64),
    /// Ends the answer to [`super::ClientFrame::ReadDeltas`].
    ReadFinished,
    /// The start offset and the deltas of entries whose transcripts the host lacks.
    MissingTranscripts(Vec<(u64, DeltaRanges)>),
    /// Uploaders that replace those of entries before `end_offset`. With them, the client has the
    /// restorations that `hash` identifies.
    Restorations {
        end_offset: u64,
        hash: u64,
        records: Vec<Restoration>,
    },
    /// The next log entry, in the stream encoding.
    Runs {
        end: Cursor,
        uploader: Arc<str>,
        runs: Arc<Vec<Run>>,
    },
    /// The entries from `start_offset` to `end` are this session's own uploads.
    Skip {
        start_offset: u64,
        end: Cursor,
    },
    /// The log up to `offset` holds everything committed before barrier `id` arrived.
    Barrier {
        id: u64,
        offset: u64,
    },
    /// The client should fetch from `address` in place of any earlier delegation, then resume. An
    /// empty address means the host.
    Delegate {
        /// The index of `address` among the thread's sources, and their number.
        source: (u32, u32),
        address: String,
        number: u64,
        delegation: Delegation,
    },
    /// The client should stop its fetch, if it has one, and resume.
    Recall,
    /// The payload bytes sent so far, for the client to echo.
    CreditRequest(u64),
    Pong,
    /// A large frame from the client is still arriving.
    Progress,
    /// This node relays the session to `host`, which the client may dial itself. A site node names
    /// none, and its clients stay with it. `None` is encoded as empty.
    Relayed {
        host: Option<String>,
    },
    /// Precedes authentication, so that a client can upload to its own cluster in its first flight.
    ClusterHash(ClusterHash),
    /// The negotiated version of a session, if it is above 3. It precedes [`Self::Opened`], and is sent
    /// again when it grows.
    ClusterVersion(Version),
    /// The node is at `max_connections`, and this connection has this position in its queue, from 1.
    /// It is repeated until the connection is served. Clients of version 4 and later get it.
    Queued {
        position: u32,
    },
    /// Other clients wait for a connection, so the client should close this one after its current
    /// syncs, unless it syncs live. Clients of version 4 and later get it.
    CloseWhenIdle,
    /// Names the node's restore before it refuses a token, which another restore may know. Version 4.
    Restore(u64),
    /// The next barrier does not include the erasure of the user's redacted blobs, because a shard is
    /// unavailable. Version 4.
    ErasurePending,
    /// Another replica reported a different state hash for the same key.
    StateHashMismatch,
    Response {
        id: u64,
        result: Result<Response, Refusal>,
    },
}

/// Encodes the frames that a node sends on one connection.
#[derive(Default)]
pub struct ServerEncoder {
    last_offset: u64,
    uploaders: NameEncoder,
    runs: StreamEncoder,
    shared_parents: SharedParents,
    /// That of the last [`ServerFrame::ClusterVersion`].
    version: Version,
}

impl ServerEncoder {
    pub fn encode_frame(&mut self, frame: &ServerFrame, output: &mut Vec<u8>) {
        if let Some(payload) = write_frame_head(output, |output| self.write_fields(frame, output)) {
            output.extend_from_slice(payload);
        }
    }

    /// As [`Self::encode_frame`], but a large payload is not copied. It is added to `shared`, with
    /// the offset in `output` at which it belongs.
    pub fn encode_vectored(
        &mut self,
        frame: &ServerFrame,
        output: &mut Vec<u8>,
        shared: &mut Vec<(usize, Bytes)>,
    ) {
        match write_frame_head(output, |output| self.write_fields(frame, output)) {
            Some(payload) if payload.len() >= MIN_SHARED_BYTES => {
                shared.push((output.len(), payload.clone()))
            }
            Some(payload) => output.extend_from_slice(payload),
            None => {}
        }
    }

    fn write_tagged_cursor(&mut self, output: &mut Vec<u8>, tag: u8, cursor: &Cursor) {
        output.push(tag);
        write_signed(output, cursor.offset.wrapping_sub(self.last_offset) as i64);
        output.extend_from_slice(&cursor.hash.to_le_bytes());
        self.last_offset = cursor.offset;
    }

    fn write_fields<'a>(
        &mut self,
        frame: &'a ServerFrame,
        output: &mut Vec<u8>,
    ) -> Option<&'a Bytes> {
        match frame {
            ServerFrame::Refused(refusal) => {
                output.push(tag::REFUSED);
                write_refusal(output, refusal);
            }
            ServerFrame::Opened(info) => {
                output.push(tag::OPENED);
                write_str(output, info.hint.successor.as_deref().unwrap_or_default());
                write_varint(output, info.hint.max_idle_delay_ms.into());
                info.cluster.encode(output);
                write_str(output, &info.user);
                output.push(info.has_write_role.into());
            }
            ServerFrame::CursorMismatch {
                cluster,
                is_expected_cluster,
            } => {
                output.push(tag::CURSOR_MISMATCH);
                cluster.encode(output);
                output.push((*is_expected_cluster).into());
            }
            ServerFrame::Inventory { lengths } => {
                output.push(tag::INVENTORY);
                write_list(output, lengths, |output, &length| {
                    write_varint(output, length.into())
                });
            }
            ServerFrame::Acknowledged {
                cursor,
                is_appended,
            } => {
                self.write_tagged_cursor(output, tag::ACKNOWLEDGED, cursor);
                output.push((*is_appended).into());
            }
            ServerFrame::DigestMismatch { accepted_count } => {
                output.push(tag::DIGEST_MISMATCH);
                write_varint(output, *accepted_count);
            }
            ServerFrame::UploadsRefused {
                accepted_count,
                delay_ms,
            } => {
                output.push(tag::UPLOADS_REFUSED);
                write_varint(output, *accepted_count);
                write_varint(output, (*delay_ms).into());
            }
            ServerFrame::Item { header, content } => {
                output.push(tag::ITEM);
                header.encode(output);
                return content.encode(output);
            }
            ServerFrame::Piece {
                stream,
                start,
                bytes,
            } => {
                output.extend([tag::PIECE, *stream as u8]);
                start.encode(output);
                return Some(bytes);
            }
            ServerFrame::BlockReference(reference) => {
                output.push(tag::BLOCK_REFERENCE);
                reference.encode(output);
            }
            ServerFrame::Block(block) => {
                output.push(tag::BLOCK);
                return Some(block.get_ciphertext());
            }
            ServerFrame::PieceStored { byte_count } => {
                output.push(tag::PIECE_STORED);
                write_varint(output, (*byte_count).into());
            }
            ServerFrame::TranscriptOffset(offset) => {
                output.push(tag::TRANSCRIPT_OFFSET);
                write_varint(output, *offset);
            }
            ServerFrame::ReadFinished => output.push(tag::READ_FINISHED),
            ServerFrame::Restorations {
                end_offset,
                hash,
                records,
            } => {
                output.push(tag::RESTORATIONS);
                write_varint(output, *end_offset);
                write_varint(output, *hash);
                write_list(output, records, |output, record| {
                    output.extend(record.encode())
                });
            }
            ServerFrame::MissingTranscripts(entries) => {
                output.push(tag::MISSING_TRANSCRIPTS);
                write_list(output, entries, |output, (offset, ranges)| {
                    write_varint(output, *offset);
                    write_ranges(output, ranges);
                });
            }
            ServerFrame::Runs {
                end,
                uploader,
                runs,
            } => {
                let shortened = (self.version >= Version::V4)
                    .then(|| self.shared_parents.remove_parents(runs))
                    .flatten();
                let tag = match shortened {
                    Some(_) => tag::RUNS_WITH_SHARED_PARENTS,
                    None => tag::RUNS,
                };
                self.write_tagged_cursor(output, tag, end);
                self.uploaders.write_name(output, uploader);
                (self.runs).encode_runs(shortened.as_ref().unwrap_or(runs), output);
                self.shared_parents.record_runs(runs);
            }
            ServerFrame::Skip { start_offset, end } => {
                self.write_tagged_cursor(output, tag::SKIP, end);
                write_varint(output, *start_offset);
            }
            ServerFrame::Barrier { id, offset } => {
                output.push(tag::BARRIER);
                write_varint(output, *id);
                write_varint(output, *offset);
            }
            ServerFrame::Delegate {
                source,
                address,
                number,
                delegation,
            } => {
                output.push(tag::DELEGATE);
                write_varint(output, source.0.into());
                write_varint(output, source.1.into());
                write_str(output, address);
                write_varint(output, *number);
                delegation.encode(output);
            }
            ServerFrame::CreditRequest(byte_count) => {
                output.push(tag::CREDIT_REQUEST);
                write_varint(output, *byte_count);
            }
            ServerFrame::Recall => output.push(tag::RECALL),
            ServerFrame::Progress => output.push(tag::PROGRESS),
            ServerFrame::Relayed { host } => {
                output.push(tag::RELAYED);
                write_str(output, host.as_deref().unwrap_or_default());
            }
            ServerFrame::ClusterHash(hash) => {
                output.push(tag::CLUSTER_HASH);
                output.extend_from_slice(&hash.0);
            }
            ServerFrame::ClusterVersion(version) => {
                self.version = *version;
                output.extend([tag::CLUSTER_VERSION, version.0])
            }
            ServerFrame::Queued { position } => {
                output.push(tag::QUEUED);
                write_varint(output, (*position).into());
            }
            ServerFrame::CloseWhenIdle => output.push(tag::CLOSE_WHEN_IDLE),
            ServerFrame::Restore(restore_id) => {
                output.push(tag::RESTORE);
                write_varint(output, *restore_id);
            }
            ServerFrame::ErasurePending => output.push(tag::ERASURE_PENDING),
            ServerFrame::Pong => output.push(tag::PONG),
            ServerFrame::StateHashMismatch => output.push(tag::STATE_HASH_MISMATCH),
            ServerFrame::Response { id, result } => {
                output.push(tag::RESPONSE);
                write_varint(output, *id);
                output.push(result.is_ok().into());
                match result {
                    Ok(response) => response.encode(output),
                    Err(refusal) => write_refusal(output, refusal),
                }
            }
        }
        None
    }
}

/// Decodes the frames that a client receives on one connection.
#[derive(Default)]
pub struct ClientDecoder {
    last_offset: u64,
    uploaders: NameDecoder,
    runs: StreamDecoder,
    shared_parents: SharedParents,
}

impl ClientDecoder {
    /// Returns the content of `frame`, with its length prefix, if it is a refusal.
    pub fn decode_refusal(frame: &[u8]) -> Option<Refusal> {
        let reader = &mut Reader::new(frame);
        let tag = reader.read_u32().and_then(|_| reader.read_u8());
        (tag == Ok(tag::REFUSED)).then(|| read_refusal(reader).ok())?
    }

    /// Removes one frame from `input`, or returns `None` if more bytes are needed.
    pub fn decode_frame(
        &mut self,
        input: &mut BytesMut,
    ) -> Result<Option<ServerFrame>, DecodeError> {
        take_frame(input, MAX_SERVER_FRAME_BYTES)?
            .map(|bytes| self.read_fields(&bytes))
            .transpose()
    }

    fn read_cursor(&mut self, reader: &mut Reader<'_>) -> Result<Cursor, DecodeError> {
        self.last_offset = self.last_offset.wrapping_add_signed(reader.read_signed()?);
        Ok(Cursor {
            offset: self.last_offset,
            hash: u64::from_le_bytes(reader.read_array()?),
        })
    }

    fn read_fields(&mut self, bytes: &Bytes) -> Result<ServerFrame, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let frame = match reader.read_u8()? {
            tag::REFUSED => ServerFrame::Refused(read_refusal(reader)?),
            tag::OPENED => ServerFrame::Opened(SessionInfo {
                hint: FailoverHint {
                    successor: Some(reader.read_str()?.to_owned())
                        .filter(|address| !address.is_empty()),
                    max_idle_delay_ms: reader.read_u32()?,
                },
                cluster: ClusterIdentity::decode(reader)?,
                user: reader.read_str()?.into(),
                has_write_role: read_bool(reader)?,
            }),
            tag::CURSOR_MISMATCH => ServerFrame::CursorMismatch {
                cluster: ClusterIdentity::decode(reader)?,
                is_expected_cluster: read_bool(reader)?,
            },
            tag::INVENTORY => ServerFrame::Inventory {
                lengths: reader.read_list(
                    "offered actor count",
                    MAX_OFFER_COUNT,
                    Reader::read_u32,
                )?,
            },
            tag::ACKNOWLEDGED => ServerFrame::Acknowledged {
                cursor: self.read_cursor(reader)?,
                is_appended: read_bool(reader)?,
            },
            tag::DIGEST_MISMATCH => ServerFrame::DigestMismatch {
                accepted_count: reader.read_varint()?,
            },
            tag::UPLOADS_REFUSED => ServerFrame::UploadsRefused {
                accepted_count: reader.read_varint()?,
                delay_ms: reader.read_u32()?,
            },
            tag::ITEM => ServerFrame::Item {
                header: ItemHeader::decode(reader)?,
                content: ItemContent::decode(reader, bytes)?,
            },
            tag::PIECE => ServerFrame::Piece {
                stream: Stream::decode(reader)?,
                start: PartialItem::decode(reader)?,
                bytes: read_shared_bytes(reader, bytes),
            },
            tag::BLOCK_REFERENCE => {
                ServerFrame::BlockReference(BlockReference::decode(reader)?.into())
            }
            tag::BLOCK => ServerFrame::Block(
                SealedBlock::from_ciphertext(read_shared_bytes(reader, bytes)).into(),
            ),
            tag::PIECE_STORED => ServerFrame::PieceStored {
                byte_count: reader.read_u32()?,
            },
            tag::TRANSCRIPT_OFFSET => ServerFrame::TranscriptOffset(reader.read_varint()?),
            tag::READ_FINISHED => ServerFrame::ReadFinished,
            tag::RESTORATIONS => ServerFrame::Restorations {
                end_offset: reader.read_varint()?,
                hash: reader.read_varint()?,
                records: reader.read_list("entry count", usize::MAX, Restoration::decode)?,
            },
            tag::MISSING_TRANSCRIPTS => ServerFrame::MissingTranscripts(reader.read_list(
                "entry count",
                usize::MAX,
                |reader| Ok((reader.read_varint()?, read_ranges(reader)?)),
            )?),
            tag @ (tag::RUNS | tag::RUNS_WITH_SHARED_PARENTS) => {
                let end = self.read_cursor(reader)?;
                let uploader = self.uploaders.read_name(reader)?;
                let mut runs = (self.runs).decode_runs(std::mem::take(reader).get_remaining())?;
                match tag {
                    tag::RUNS => self.shared_parents.record_runs(&runs),
                    _ => self.shared_parents.restore_parents(&mut runs)?,
                }
                let runs = runs.into();
                ServerFrame::Runs {
                    end,
                    uploader,
                    runs,
                }
            }
            tag::SKIP => ServerFrame::Skip {
                end: self.read_cursor(reader)?,
                start_offset: reader.read_varint()?,
            },
            tag::BARRIER => ServerFrame::Barrier {
                id: reader.read_varint()?,
                offset: reader.read_varint()?,
            },
            tag::DELEGATE => ServerFrame::Delegate {
                source: (reader.read_u32()?, reader.read_u32()?),
                address: reader.read_str()?.to_owned(),
                number: reader.read_varint()?,
                delegation: Delegation::decode(reader)?,
            },
            tag::CREDIT_REQUEST => ServerFrame::CreditRequest(reader.read_varint()?),
            tag::RECALL => ServerFrame::Recall,
            tag::PROGRESS => ServerFrame::Progress,
            tag::RELAYED => ServerFrame::Relayed {
                host: Some(reader.read_str()?.to_owned()).filter(|host| !host.is_empty()),
            },
            tag::CLUSTER_HASH => ServerFrame::ClusterHash(ClusterHash(reader.read_array()?)),
            tag::CLUSTER_VERSION => ServerFrame::ClusterVersion(Version(reader.read_u8()?)),
            tag::QUEUED => ServerFrame::Queued {
                position: reader.read_u32()?,
            },
            tag::CLOSE_WHEN_IDLE => ServerFrame::CloseWhenIdle,
            tag::RESTORE => ServerFrame::Restore(reader.read_varint()?),
            tag::ERASURE_PENDING => ServerFrame::ErasurePending,
            tag::PONG => ServerFrame::Pong,
            tag::STATE_HASH_MISMATCH => ServerFrame::StateHashMismatch,
            tag::RESPONSE => ServerFrame::Response {
                id: reader.read_varint()?,
                result: if read_bool(reader)? {
                    Ok(Response::decode(reader, bytes)?)
                } else {
                    Err(read_refusal(reader)?)
                },
            },
            _ => return Err(DecodeError::Invalid("unknown frame tag")),
        };
        reader.expect_end().map(|()| frame)
    }
}

/// `refusal = kind varint(delay_ms) bytes(text)`
fn write_refusal(output: &mut Vec<u8>, refusal: &Refusal) {
    let (kind, delay_ms, text) = match refusal {
        Refusal::Redirect { address } => (0, 0, address),
        Refusal::Retry { delay_ms, reason } => (1, *delay_ms, reason),
        Refusal::Unauthorized(message) => (2, 0, message),
        Refusal::NotFound(message) => (3, 0, message),
        Refusal::Invalid(message) => (4, 0, message),
        Refusal::LimitExceeded(message) => (5, 0, message),
    };
    output.push(kind);
    write_varint(output, delay_ms.into());
    write_str(output, text);
}

fn read_refusal(reader: &mut Reader<'_>) -> Result<Refusal, DecodeError> {
    let (kind, delay_ms, text) = (
        reader.read_u8()?,
        reader.read_u32()?,
        reader.read_str()?.to_owned(),
    );
    match kind {
        0 => Ok(Refusal::Redirect { address: text }),
        1 => Ok(Refusal::Retry {
            delay_ms,
            reason: text,
        }),
        2 => Ok(Refusal::Unauthorized(text)),
        3 => Ok(Refusal::NotFound(text)),
        4 => Ok(Refusal::Invalid(text)),
        5 => Ok(Refusal::LimitExceeded(text)),
        _ => Err(DecodeError::Invalid("unknown refusal kind")),
    }
}
