//! Requests and responses outside a thread session: blobs, thread lists and administration.
//! Each is encoded as a tag, then the variant's fields in order.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

use crate::framing::{read_thread_name, write_list, write_str};
use crate::{
    BlobOperation, BlobResult, ContentHash, MAX_ITEM_COUNT, RunSummary, ShardId, ThreadName,
    read_ranges, write_ranges,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// An opaque request that the node's driver answers.
    Admin(Bytes),
    /// Lists the readable threads of `shard` whose names start with `prefix` and sort after `after`.
    ListThreads {
        shard: ShardId,
        prefix: String,
        after: String,
    },
    DeleteThread {
        thread: ThreadName,
    },
    /// Also deletes a thread with lost objects. Release 0.4 lacks it, and refuses no deletion for that cause.
    ForceDeleteThread {
        thread: ThreadName,
    },
    /// Makes `shard` redact `text` in the project's later uploads, or stops that.
    SetFingerprint {
        shard: ShardId,
        project: String,
        /// Limits a new fingerprint to this thread.
        thread: Option<ThreadName>,
        text: String,
        is_active: bool,
        /// The request has no effect at another revision of the fingerprint, so that a delayed copy
        /// cannot undo a later change.
        expected_revision: Option<u64>,
    },
    /// An opaque request about the usage or the retention of `shard`. Its response is [`Response::Admin`].
    Inventory {
        shard: ShardId,
        payload: Bytes,
    },
    /// The operations are independent, and may run in any order.
    Blobs {
        project: Arc<str>,
        operations: Vec<BlobOperation>,
    },
    /// A host asks a follower to validate an upload, whose pieces it has replicated.
    ValidateChunk {
        thread: ThreadName,
        item_number: u64,
        byte_count: u32,
        hash: ContentHash,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Admin(Bytes),
    /// The write is committed.
    Done,
    /// One page of threads. `next_after` continues the list, and is empty on the last page.
    Threads {
        shard_count: u32,
        threads: Vec<ThreadSummary>,
        next_after: String,
    },
    /// One result for each operation.
    Blobs(Vec<BlobResult>),
    /// Nothing was written, because the stored revision is this one and not `expected_revision`.
    RevisionMismatch(u64),
    /// The summary of a valid chunk without redactions and blobs, and the time of its first run. With
    /// `None`, the host validates the chunk itself.
    ValidChunk(Option<Box<(RunSummary, u64)>>),
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ThreadSummary {
    pub name: ThreadName,
    /// The authenticated uploader of the first delta.
    pub creator: String,
    /// The Unix time of the first delta, by its author's clock.
    pub created_ms: u64,
    /// The encoded size of all uploads, without blobs, and the Unix time of the last one by the host's
    /// clock. While the thread has sessions, both may be a minute old.
    pub byte_count: u64,
    pub last_activity_ms: u64,
}

impl Request {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Blobs {
                project,
                operations,
            } => {
                output.push(0);
                write_str(output, project);
                write_list(output, operations, |output, operation| {
                    operation.encode(output)
                });
            }
            Self::ListThreads {
                shard,
                prefix,
                after,
            } => {
                output.push(4);
                write_varint(output, (*shard).into());
                write_str(output, prefix);
                write_str(output, after);
            }
            Self::DeleteThread { thread } => {
                output.push(5);
                write_str(output, thread.as_str());
            }
            Self::ForceDeleteThread { thread } => {
                output.push(25);
                write_str(output, thread.as_str());
            }
            Self::SetFingerprint {
                shard,
                project,
                thread,
                text,
                is_active,
                expected_revision,
            } => {
                output.push(
                    7 + u8::from(expected_revision.is_some()) + 2 * u8::from(thread.is_some()),
                );
                write_varint(output, (*shard).into());
                write_str(output, project);
                write_str(output, text);
                output.push((*is_active).into());
                if let Some(revision) = expected_revision {
                    write_varint(output, *revision);
                }
                if let Some(thread) = thread {
                    write_str(output, thread.as_str());
                }
            }
            Self::ValidateChunk {
                thread,
                item_number,
                byte_count,
                hash,
            } => {
                output.push(16);
                write_str(output, thread.as_str());
                write_varint(output, *item_number);
                write_varint(output, (*byte_count).into());
                output.extend_from_slice(hash);
            }
            Self::Inventory { shard, payload } => {
                output.push(20);
                write_varint(output, (*shard).into());
                write_bytes(output, payload);
            }
            Self::Admin(payload) => {
                output.push(6);
                write_bytes(output, payload);
            }
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::Blobs {
                project: read_name_prefix(reader)?.into(),
                operations: BlobOperation::decode_all(reader, source)?,
            },
            4 => Self::ListThreads {
                shard: reader.read_u32()?,
                prefix: read_name_prefix(reader)?,
                after: read_name_prefix(reader)?,
            },
            5 => Self::DeleteThread {
                thread: read_thread_name(reader)?,
            },
            25 => Self::ForceDeleteThread {
                thread: read_thread_name(reader)?,
            },
            6 => Self::Admin(source.slice_ref(reader.read_bytes()?)),
            20 => Self::Inventory {
                shard: reader.read_u32()?,
                payload: source.slice_ref(reader.read_bytes()?),
            },
            tag @ 7..=10 => Self::SetFingerprint {
                shard: reader.read_u32()?,
                project: read_name_prefix(reader)?,
                text: reader.read_str()?.to_owned(),
                is_active: reader.read_u8()? != 0,
                expected_revision: matches!(tag, 8 | 10)
                    .then(|| reader.read_varint())
                    .transpose()?,
                thread: (tag >= 9).then(|| read_thread_name(reader)).transpose()?,
            },
            16 => Self::ValidateChunk {
                thread: read_thread_name(reader)?,
                item_number: reader.read_varint()?,
                byte_count: reader.read_u32()?,
                hash: reader.read_array()?,
            },
            _ => return Err(DecodeError::Invalid("unknown request tag")),
        })
    }
}

impl Response {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Done => output.push(0),
            Self::ValidChunk(None) => output.push(16),
            Self::ValidChunk(Some(result)) => {
                let (summary, time_ms) = &**result;
                output.push(17);
                write_ranges(output, &summary.ranges);
                summary.write_dependencies(output);
                write_varint(output, *time_ms);
            }
            Self::RevisionMismatch(revision) => {
                output.push(5);
                write_varint(output, *revision);
            }
            Self::Blobs(results) => {
                output.push(1);
                BlobResult::encode_all(results, output);
            }
            Self::Threads {
                shard_count,
                threads,
                next_after,
            } => {
                output.push(3);
                write_varint(output, (*shard_count).into());
                write_list(output, threads, |output, thread| {
                    write_str(output, thread.name.as_str());
                    write_str(output, &thread.creator);
                    for value in [
                        thread.created_ms,
                        thread.byte_count,
                        thread.last_activity_ms,
                    ] {
                        write_varint(output, value);
                    }
                });
                write_str(output, next_after);
            }
            Self::Admin(payload) => {
                output.push(4);
                write_bytes(output, payload);
            }
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::Done,
            1 => Self::Blobs(BlobResult::decode_all(reader, source)?),
            3 => Self::Threads {
                shard_count: reader.read_u32()?,
                threads: reader.read_list("thread count", MAX_ITEM_COUNT, |reader| {
                    Ok(ThreadSummary {
                        name: read_thread_name(reader)?,
                        creator: reader.read_str()?.to_owned(),
                        created_ms: reader.read_varint()?,
                        byte_count: reader.read_varint()?,
                        last_activity_ms: reader.read_varint()?,
                    })
                })?,
                next_after: read_name_prefix(reader)?,
            },
            4 => Self::Admin(source.slice_ref(reader.read_bytes()?)),
            5 => Self::RevisionMismatch(reader.read_varint()?),
            16 => Self::ValidChunk(None),
            17 => {
                let ranges = read_ranges(reader)?;
                let summary = RunSummary::read_dependencies(reader, ranges)?;
                Self::ValidChunk(Some((summary, reader.read_varint()?).into()))
            }
            _ => return Err(DecodeError::Invalid("unknown response tag")),
        })
    }
}

/// Reads a prefix of a valid thread name, such as a project. It is safe to use in a storage key.
fn read_name_prefix(reader: &mut Reader<'_>) -> Result<String, DecodeError> {
    let prefix = reader.read_str()?;
    if !prefix.is_empty() && prefix.parse::<ThreadName>().is_err() {
        return Err(DecodeError::Invalid("invalid thread name prefix"));
    }
    Ok(prefix.to_owned())
}
