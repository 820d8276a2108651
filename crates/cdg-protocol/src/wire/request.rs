//! Requests and responses outside a thread session: blobs, thread lists and administration.
//! Each is encoded as a tag, then the variant's fields in order.

use bytes::Bytes;
use cdg_delta::binary::{Reader, write_bytes, write_compressed, write_varint};
use cdg_delta::limits::{MAX_BLOB_BYTES, check_limit};
use cdg_delta::{BlobId, DecodeError};

use super::framing::{read_bool, read_thread_name, write_list, write_str};
use super::{BlobKind, BlobReceipt, MAX_FRAME_BYTES, MAX_ITEM_COUNT};
use crate::{ShardId, ThreadName};

const BLOB_COMPRESSION_LEVEL: i32 = 3;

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
    /// Asks which of `ids` the project neither stores nor has redacted.
    FindMissingBlobs {
        project: String,
        ids: Vec<BlobId>,
    },
    /// Asks for the receipts of those of `ids` that the project stores or has redacted.
    CertifyBlobs {
        project: String,
        ids: Vec<BlobId>,
        kind: BlobKind,
    },
    PutBlobs {
        project: String,
        blobs: Vec<EncodedBlob>,
    },
    GetBlobs {
        project: String,
        ids: Vec<BlobId>,
    },
    /// Erases `ids`, and ignores later uploads of them.
    RedactBlobs {
        project: String,
        ids: Vec<BlobId>,
    },
    /// Lists the project's redacted blobs in ascending order, from `start` inclusive.
    ListRedactedBlobs {
        project: String,
        start: BlobId,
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
    MissingBlobs(Vec<BlobId>),
    /// One item for each of a non-empty prefix of the requested IDs.
    Receipts(Vec<Option<BlobReceipt>>),
    /// The contents of a non-empty prefix of the requested IDs.
    Blobs(Vec<BlobContent>),
    /// One page, which is the last unless it has [`MAX_ITEM_COUNT`] IDs.
    RedactedBlobs(Vec<BlobId>),
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ThreadSummary {
    pub name: ThreadName,
    /// The authenticated uploader of the first delta.
    pub creator: String,
    /// The Unix time of the first delta, by its author's clock.
    pub created_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobContent {
    Missing,
    Redacted,
    /// The input of [`EncodedBlob::decompress`].
    Compressed(Bytes),
}

/// A compressed blob with a verified ID. The ID is not sent: the receiver computes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedBlob {
    pub(crate) id: BlobId,
    pub(crate) compressed: Bytes,
}

impl EncodedBlob {
    pub fn compress(content: &[u8]) -> Self {
        let mut compressed = Vec::new();
        write_compressed(&mut compressed, content, BLOB_COMPRESSION_LEVEL);
        Self {
            id: BlobId::compute(content),
            compressed: compressed.into(),
        }
    }

    pub fn decompress(compressed: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let mut reader = Reader::new(compressed);
        let content = reader.read_compressed(MAX_BLOB_BYTES)?;
        reader.expect_end().map(|()| content.into_owned())
    }
}

impl Request {
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let mut write_blob_request = |tag, project, ids| {
            output.push(tag);
            write_str(output, project);
            write_blob_ids(output, ids);
        };
        match self {
            Self::FindMissingBlobs { project, ids } => write_blob_request(0, project, ids),
            Self::GetBlobs { project, ids } => write_blob_request(1, project, ids),
            Self::RedactBlobs { project, ids } => write_blob_request(2, project, ids),
            Self::CertifyBlobs { project, ids, kind } => {
                write_blob_request(8, project, ids);
                output.push((*kind == BlobKind::ManifestPart).into());
            }
            Self::ListRedactedBlobs { project, start } => {
                output.push(7);
                write_str(output, project);
                output.extend_from_slice(&start.0);
            }
            Self::PutBlobs { project, blobs } => {
                output.push(3);
                write_str(output, project);
                write_list(output, blobs, |output, blob| {
                    write_bytes(output, &blob.compressed)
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
            Self::Admin(payload) => {
                output.push(6);
                write_bytes(output, payload);
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::FindMissingBlobs {
                project: read_name_prefix(reader)?,
                ids: read_blob_ids(reader)?,
            },
            1 => Self::GetBlobs {
                project: read_name_prefix(reader)?,
                ids: read_blob_ids(reader)?,
            },
            2 => Self::RedactBlobs {
                project: read_name_prefix(reader)?,
                ids: read_blob_ids(reader)?,
            },
            3 => Self::PutBlobs {
                project: read_name_prefix(reader)?,
                blobs: read_encoded_blobs(reader, source)?,
            },
            4 => Self::ListThreads {
                shard: reader.read_u32()?,
                prefix: read_name_prefix(reader)?,
                after: read_name_prefix(reader)?,
            },
            5 => Self::DeleteThread {
                thread: read_thread_name(reader)?,
            },
            6 => Self::Admin(source.slice_ref(reader.read_bytes()?)),
            7 => Self::ListRedactedBlobs {
                project: read_name_prefix(reader)?,
                start: BlobId(reader.read_array()?),
            },
            8 => Self::CertifyBlobs {
                project: read_name_prefix(reader)?,
                ids: read_blob_ids(reader)?,
                kind: if read_bool(reader)? {
                    BlobKind::ManifestPart
                } else {
                    BlobKind::File
                },
            },
            _ => return Err(DecodeError::Invalid("unknown request tag")),
        })
    }
}

impl Response {
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Done => output.push(0),
            Self::MissingBlobs(ids) => {
                output.push(1);
                write_blob_ids(output, ids);
            }
            Self::RedactedBlobs(ids) => {
                output.push(5);
                write_blob_ids(output, ids);
            }
            Self::Receipts(receipts) => {
                output.push(6);
                write_list(output, receipts, |output, receipt| {
                    output.push(receipt.is_some().into());
                    if let Some(receipt) = receipt {
                        receipt.encode(output);
                    }
                });
            }
            Self::Blobs(contents) => {
                output.push(2);
                write_list(output, contents, |output, content| match content {
                    BlobContent::Missing => output.push(0),
                    BlobContent::Redacted => output.push(1),
                    BlobContent::Compressed(bytes) => {
                        output.push(2);
                        write_bytes(output, bytes);
                    }
                });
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
                    write_varint(output, thread.created_ms);
                });
                write_str(output, next_after);
            }
            Self::Admin(payload) => {
                output.push(4);
                write_bytes(output, payload);
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::Done,
            1 => Self::MissingBlobs(read_blob_ids(reader)?),
            2 => Self::Blobs(reader.read_list("blob count", MAX_ITEM_COUNT, |reader| {
                match reader.read_u8()? {
                    0 => Ok(BlobContent::Missing),
                    1 => Ok(BlobContent::Redacted),
                    2 => Ok(BlobContent::Compressed(
                        source.slice_ref(reader.read_bytes()?),
                    )),
                    _ => Err(DecodeError::Invalid("unknown blob state")),
                }
            })?),
            3 => Self::Threads {
                shard_count: reader.read_u32()?,
                threads: reader.read_list("thread count", MAX_ITEM_COUNT, |reader| {
                    Ok(ThreadSummary {
                        name: read_thread_name(reader)?,
                        creator: reader.read_str()?.to_owned(),
                        created_ms: reader.read_varint()?,
                    })
                })?,
                next_after: read_name_prefix(reader)?,
            },
            4 => Self::Admin(source.slice_ref(reader.read_bytes()?)),
            5 => Self::RedactedBlobs(read_blob_ids(reader)?),
            6 => Self::Receipts(reader.read_list("blob count", MAX_ITEM_COUNT, |reader| {
                read_bool(reader)?
                    .then(|| BlobReceipt::decode(reader))
                    .transpose()
            })?),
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

fn write_blob_ids(output: &mut Vec<u8>, ids: &[BlobId]) {
    write_list(output, ids, |output, id| output.extend_from_slice(&id.0));
}

fn read_blob_ids(reader: &mut Reader<'_>) -> Result<Vec<BlobId>, DecodeError> {
    reader.read_list("blob count", MAX_ITEM_COUNT, |reader| {
        reader.read_array().map(BlobId)
    })
}

fn read_encoded_blobs(
    reader: &mut Reader<'_>,
    source: &Bytes,
) -> Result<Vec<EncodedBlob>, DecodeError> {
    let mut total_bytes = 0;
    reader.read_list("blob count", MAX_ITEM_COUNT, |reader| {
        let compressed = source.slice_ref(reader.read_bytes()?);
        let content = EncodedBlob::decompress(&compressed)?;
        total_bytes += content.len();
        check_limit(
            "decompressed request size in bytes",
            total_bytes,
            MAX_FRAME_BYTES,
        )?;
        Ok(EncodedBlob {
            id: BlobId::compute(&content),
            compressed,
        })
    })
}
