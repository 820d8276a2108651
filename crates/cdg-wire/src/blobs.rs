//! Operations on a project's blobs, and their results. Each is a tag, then the variant's fields.
//!
//! A blob travels and is stored in pieces, each compressed by itself. A piece is a subtree of the
//! blob's BLAKE3 hash, so a node verifies a blob without ever holding all of it.

use std::sync::Arc;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use bytes::Bytes;
use cdg_delta::binary::{Reader, write_bytes, write_compressed, write_varint};
use cdg_delta::limits::{MAX_BLOB_BYTES, MAX_REDACTED_RANGE_COUNT, MAX_V3_BLOB_BYTES, check_limit};
use cdg_delta::{BlobId, BlobRange, DecodeError, Operation, RunHeader};

use crate::framing::{read_bool, write_list, write_str};
use crate::{BlobKind, BlobReceipt, MAX_ITEM_COUNT, MAX_PIECE_BYTES, Refusal, ShardId, Version};

/// The decompressed size of every piece but a blob's last.
pub const BLOB_PIECE_BYTES: usize = 64 << 10;
/// The largest compressed piece.
pub const MAX_ENCODED_PIECE_BYTES: usize = BLOB_PIECE_BYTES + 8;
const MAX_PIECE_COUNT: usize = MAX_BLOB_BYTES / BLOB_PIECE_BYTES;
/// The size at which a list of redactions takes no further one.
pub const REDACTION_PAGE_BYTES: usize = 32 << 10;
/// The most [`BlobOperation::get_cost`] in one request: a batch, and the operation that exceeds it.
const MAX_REQUEST_COST: usize = MAX_PIECE_BYTES + 2 * MAX_ENCODED_PIECE_BYTES;
/// Approximates the size of an operation or a result without its content.
const OPERATION_BYTES: usize = 48;
/// A redaction is written to every shard, and a certification decodes a manifest part.
const EXPENSIVE_OPERATION_COST: usize = 16 << 10;
const IN_SHARD_TAG: u8 = 10;
const COMPRESSION_LEVEL: i32 = 3;
/// The start of each ID whose erasure records the removal of a fingerprint. No blob has such an ID,
/// and it sorts after those of all blobs.
pub const REMOVAL_ID_PREFIX: [u8; 12] = [u8::MAX; 12];
/// The start of each ID whose erasure records the result of redacting a verified blob. Stores keep
/// these among the removal IDs.
pub const RESULT_ID_PREFIX: [u8; 16] = [u8::MAX; 16];

/// Why an operation waits after [`BlobResult::Unmigrated`].
pub const MIGRATION_REASON: &str = "the project's blobs are being migrated to format 2";

/// Compressed content with a verified hash. The hash is not sent: the receiver computes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlobPiece {
    /// `None` if the piece is the whole blob.
    pub index: Option<u32>,
    pub compressed: Bytes,
    /// The hash of a whole blob, or the chaining value of a subtree.
    pub hash: [u8; 32],
    decoded_bytes: u32,
}

/// Consecutive bytes of a compressed piece. `part = piece_hash:16 varint(piece_bytes) byte*`
pub struct PiecePart<'a> {
    /// A redaction between two parts changes it.
    pub piece_hash: [u8; 16],
    pub piece_bytes: u32,
    pub bytes: &'a [u8],
}

impl<'a> PiecePart<'a> {
    /// Returns the encoded part of `piece` that [`BlobOperation::GetPart`] names.
    pub fn encode(piece: &[u8], offset: u32, max_bytes: u32) -> Bytes {
        let mut output = blake3::hash(piece).as_bytes()[..16].to_vec();
        write_varint(&mut output, piece.len() as u64);
        output.extend(piece.iter().skip(offset as usize).take(max_bytes as usize));
        output.into()
    }

    pub fn decode(content: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(content);
        let (piece_hash, piece_bytes) = (reader.read_array()?, reader.read_u32()?);
        check_limit("piece bytes", piece_bytes as usize, MAX_ENCODED_PIECE_BYTES)?;
        Ok(Self {
            piece_hash,
            piece_bytes,
            bytes: reader.get_remaining(),
        })
    }
}

/// Erases `ranges` of `blob`, or the whole blob if there are none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlobRedaction {
    pub blob: BlobId,
    pub ranges: Arc<[BlobRange]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobOperation {
    /// Asks for the receipt of a blob.
    Check {
        id: BlobId,
        kind: BlobKind,
    },
    Put {
        id: BlobId,
        piece: BlobPiece,
    },
    /// Completes a blob whose pieces are stored. `content_hash` differs from `id` if the uploader's
    /// copy has redacted ranges.
    Finish {
        id: BlobId,
        piece_count: u32,
        content_hash: BlobId,
    },
    /// Asks for the receipt of a stored manifest part, with the receipt of the files that it lists.
    Certify {
        id: BlobId,
        files_receipt: BlobReceipt,
    },
    /// Reads a piece, unless it is larger than `max_bytes`.
    Get {
        id: BlobId,
        index: u32,
        max_bytes: u32,
    },
    /// Reads a piece like [`Self::Get`], but the result's content is a [`PiecePart`] with at most `max_bytes`
    /// of the compressed piece, from `offset` on. Version 4.
    GetPart {
        id: BlobId,
        index: u32,
        offset: u32,
        max_bytes: u32,
    },
    /// Records a redaction in `shard`, or in all shards. The blob's shard also erases the content.
    Redact {
        redaction: BlobRedaction,
        shard: Option<ShardId>,
    },
    /// Lists the redactions of `blob`, or of the project, that follow the cursor `after`. It reads
    /// the shard `shard_key` modulo the shard count.
    ListRedactions {
        shard_key: u32,
        blob: Option<BlobId>,
        after: Bytes,
    },
    /// Succeeds once every blob of the project has moved to its own shard.
    AwaitMigration,
    /// Reads a piece of a blob in format 1. It follows [`BlobResult::Unmigrated`], which shows that the nodes know it.
    GetUnmigrated {
        id: BlobId,
        index: u32,
    },
    /// Erases the pieces of an unfinished blob.
    Discard {
        id: BlobId,
    },
    /// Runs `operation`, which is of another kind, in the shard `shard_key` modulo the shard count. With
    /// `is_fallback`, it does so only during an outage of its own shard. Version 4.
    InShard {
        shard_key: u32,
        is_fallback: bool,
        operation: Box<BlobOperation>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobResult {
    Done,
    /// The blob is committed, or was erased by a redaction.
    Stored(BlobReceipt),
    /// An upload can continue after `stored_piece_count` pieces.
    Missing {
        stored_piece_count: u32,
    },
    Erased,
    Piece {
        piece_count: u32,
        is_redacted: bool,
        /// The compressed piece, or its size if that exceeds `max_bytes`.
        content: Result<Bytes, u32>,
    },
    /// `next` is the cursor of the next page, and is empty on the last one.
    Redactions {
        redactions: Vec<BlobRedaction>,
        next: Bytes,
    },
    /// One step is committed, and the operation must be sent again.
    Incomplete,
    /// The project has blobs in format 1. A client of version 3 gets [`Self::Unavailable`] instead.
    Unmigrated,
    /// The operation must be sent again after a delay.
    Unavailable(Arc<str>),
}

/// Returns the number that selects the shard of a blob, modulo the shard count.
pub fn get_blob_shard_key(id: &BlobId) -> u32 {
    u32::from_le_bytes(id.0.as_chunks().0[0])
}

/// Refuses a blob of `piece_count` pieces if the nodes of a cluster of `version` may not decode it.
pub fn check_piece_count(piece_count: u32, version: Version) -> Result<(), Refusal> {
    match piece_count as usize > MAX_V3_BLOB_BYTES / BLOB_PIECE_BYTES {
        true => version.require(Version::V4, "a file over 64 MiB"),
        false => Ok(()),
    }
}

/// Returns the hash of the blob whose pieces, two or more, have the chaining `values`.
pub fn merge_piece_hashes(values: &[ChainingValue]) -> BlobId {
    fn merge_children(values: &[ChainingValue]) -> [ChainingValue; 2] {
        let (left, right) = values.split_at(values.len().next_power_of_two() / 2);
        [left, right].map(|subtree| match subtree {
            [value] => *value,
            _ => {
                let [left, right] = merge_children(subtree);
                hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
            }
        })
    }
    let [left, right] = merge_children(values);
    BlobId(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
}

pub fn compress_piece(content: &[u8]) -> Bytes {
    let mut compressed = Vec::new();
    write_compressed(&mut compressed, content, COMPRESSION_LEVEL);
    compressed.into()
}

pub fn decompress_piece(compressed: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let mut reader = Reader::new(compressed);
    let content = reader.read_compressed(BLOB_PIECE_BYTES)?;
    reader.expect_end().map(|()| content.into_owned())
}

impl BlobPiece {
    pub fn compress(index: Option<u32>, content: &[u8]) -> Self {
        Self::new(index, compress_piece(content), content)
    }

    fn new(index: Option<u32>, compressed: Bytes, content: &[u8]) -> Self {
        let hash = match index {
            None => BlobId::compute(content).0,
            Some(index) => blake3::Hasher::new()
                .set_input_offset(u64::from(index) * BLOB_PIECE_BYTES as u64)
                .update(content)
                .finalize_non_root(),
        };
        Self {
            index,
            compressed,
            hash,
            decoded_bytes: content.len() as u32,
        }
    }

    fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        let index = read_piece_count(reader)?.checked_sub(1);
        let compressed = source.slice_ref(reader.read_bytes()?);
        check_limit(
            "piece size in bytes",
            compressed.len(),
            MAX_ENCODED_PIECE_BYTES,
        )?;
        let content = decompress_piece(&compressed)?;
        if index.is_some() && content.is_empty() {
            return Err(DecodeError::Invalid("a piece of a blob is empty"));
        }
        Ok(Self::new(index, compressed, &content))
    }
}

impl BlobRedaction {
    pub fn new_erasure(blob: BlobId) -> Self {
        Self {
            blob,
            ranges: Arc::default(),
        }
    }

    /// Lists what the run of `header` erases.
    pub fn from_header(header: &RunHeader) -> Vec<Self> {
        let Operation::Redact {
            blobs, blob_ranges, ..
        } = &header.operation
        else {
            return Vec::new();
        };
        let erasures = blobs.iter().copied().map(Self::new_erasure);
        erasures.chain(Self::from_ranges(blob_ranges)).collect()
    }

    /// Groups `ranges` by blob.
    pub fn from_ranges(ranges: &[BlobRange]) -> Vec<Self> {
        let mut ranges = ranges.to_vec();
        ranges.sort_unstable();
        let groups = ranges.chunk_by(|left, right| left.blob == right.blob);
        let groups = groups.flat_map(|group| group.chunks(MAX_REDACTED_RANGE_COUNT));
        groups
            .map(|group| Self {
                blob: group[0].blob,
                ranges: group.into(),
            })
            .collect()
    }

    /// `redaction = blob count (is_text offset length)*`
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.blob.0);
        write_list(output, &self.ranges, |output, range| {
            write_numbers(output, [range.is_text.into(), range.offset, range.length])
        });
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let blob = read_id(reader)?;
        let ranges = reader.read_list("range count", MAX_REDACTED_RANGE_COUNT, |reader| {
            Ok(BlobRange {
                blob,
                is_text: read_bool(reader)?,
                offset: reader.read_u32()?,
                length: reader.read_u32()?,
            })
        })?;
        Ok(Self { blob, ranges })
    }
}

impl From<BlobRedaction> for BlobOperation {
    fn from(redaction: BlobRedaction) -> Self {
        Self::Redact {
            redaction,
            shard: None,
        }
    }
}

impl BlobOperation {
    /// Returns the operation that uploads piece `index` of `content`.
    pub fn new_put(id: BlobId, content: &[u8], index: u32) -> Self {
        let piece = content.chunks(BLOB_PIECE_BYTES).nth(index as usize);
        let index = (content.len() > BLOB_PIECE_BYTES).then_some(index);
        Self::Put {
            id,
            piece: BlobPiece::compress(index, piece.unwrap_or_default()),
        }
    }

    /// Returns the operation that follows the pieces of `content`, if it has more than one.
    pub fn new_finish(id: BlobId, content: &[u8]) -> Option<Self> {
        (content.len() > BLOB_PIECE_BYTES).then(|| Self::Finish {
            id,
            piece_count: count_pieces(content),
            content_hash: BlobId::compute(content),
        })
    }

    /// Returns a lower bound for the piece count of the blob that the operation uploads.
    pub fn get_min_piece_count(&self) -> u32 {
        match self.get_inner() {
            Self::Put { piece, .. } => piece.index.unwrap_or(0) + 1,
            Self::Finish { piece_count, .. } => *piece_count,
            _ => 0,
        }
    }

    /// Returns the blob whose own shard runs this operation, if another shard can run it instead.
    pub fn get_movable_blob(&self) -> Option<BlobId> {
        match self {
            Self::Check { id, .. }
            | Self::Put { id, .. }
            | Self::Finish { id, .. }
            | Self::Certify { id, .. }
            | Self::Get { id, .. }
            | Self::GetPart { id, .. } => Some(*id),
            _ => None,
        }
    }

    /// Returns the operation without its choice of a shard.
    pub fn get_inner(&self) -> &Self {
        match self {
            Self::InShard { operation, .. } => operation,
            _ => self,
        }
    }

    pub fn is_write(&self) -> bool {
        !matches!(
            self.get_inner(),
            Self::Check { .. }
                | Self::Get { .. }
                | Self::GetPart { .. }
                | Self::ListRedactions { .. }
                | Self::AwaitMigration
                | Self::GetUnmigrated { .. }
        )
    }

    /// Returns the most content that the result can hold.
    pub fn get_max_result_bytes(&self) -> usize {
        match self.get_inner() {
            Self::Get { max_bytes, .. } | Self::GetPart { max_bytes, .. } => {
                MAX_ENCODED_PIECE_BYTES.min(*max_bytes as usize)
            }
            Self::GetUnmigrated { .. } => MAX_ENCODED_PIECE_BYTES,
            Self::ListRedactions { .. } => REDACTION_PAGE_BYTES,
            _ => 0,
        }
    }

    /// Approximates the work of the operation, in bytes.
    pub fn get_cost(&self) -> usize {
        OPERATION_BYTES
            + match self.get_inner() {
                Self::Put { piece, .. } => {
                    piece.compressed.len().max(piece.decoded_bytes as usize / 4)
                }
                Self::Redact { shard: None, .. } | Self::Certify { .. } => EXPENSIVE_OPERATION_COST,
                Self::Redact { redaction, .. } => 12 * redaction.ranges.len(),
                _ => self.get_max_result_bytes(),
            }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let mut write_head = |tag, id: &BlobId| output.extend([tag].iter().chain(&id.0));
        match self {
            Self::Check {
                id,
                kind: BlobKind::File,
            } => write_head(0, id),
            Self::Check {
                id,
                kind: BlobKind::ManifestPart,
            } => write_head(1, id),
            Self::Put { id, piece } => {
                write_head(2, id);
                write_numbers(output, [piece.index.map_or(0, |index| index + 1)]);
                write_bytes(output, &piece.compressed);
            }
            Self::Finish {
                id,
                piece_count,
                content_hash,
            } => {
                write_head(3, id);
                write_numbers(output, [*piece_count]);
                output.extend_from_slice(&content_hash.0);
            }
            Self::Certify { id, files_receipt } => {
                write_head(4, id);
                files_receipt.encode(output);
            }
            Self::Get {
                id,
                index,
                max_bytes,
            } => {
                write_head(5, id);
                write_numbers(output, [*index, *max_bytes]);
            }
            Self::GetPart {
                id,
                index,
                offset,
                max_bytes,
            } => {
                write_head(11, id);
                write_numbers(output, [*index, *offset, *max_bytes]);
            }
            Self::Redact { redaction, shard } => {
                output.push(6);
                redaction.encode(output);
                write_numbers(output, [shard.map_or(0, |shard| shard + 1)]);
            }
            Self::ListRedactions {
                shard_key,
                blob,
                after,
            } => {
                write_numbers(output, [7, *shard_key, blob.is_some().into()]);
                output.extend(blob.iter().flat_map(|blob| blob.0));
                write_bytes(output, after);
            }
            Self::AwaitMigration => output.push(8),
            Self::Discard { id } => write_head(9, id),
            Self::InShard {
                shard_key,
                is_fallback,
                operation,
            } => {
                write_numbers(
                    output,
                    [IN_SHARD_TAG.into(), *shard_key, (*is_fallback).into()],
                );
                operation.encode(output);
            }
            Self::GetUnmigrated { id, index } => {
                write_head(16, id);
                write_numbers(output, [*index]);
            }
        }
    }

    pub(crate) fn decode_all(
        reader: &mut Reader<'_>,
        source: &Bytes,
    ) -> Result<Vec<Self>, DecodeError> {
        let mut cost = 0;
        reader.read_list("blob operation count", MAX_ITEM_COUNT, |reader| {
            let operation = Self::decode(reader, source)?;
            cost += operation.get_cost();
            check_limit("blob request size in bytes", cost, MAX_REQUEST_COST).map(|()| operation)
        })
    }

    fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            IN_SHARD_TAG => Ok(Self::InShard {
                shard_key: reader.read_u32()?,
                is_fallback: read_bool(reader)?,
                operation: Self::decode_inner(reader.read_u8()?, reader, source)?.into(),
            }),
            tag => Self::decode_inner(tag, reader, source),
        }
    }

    fn decode_inner(tag: u8, reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        Ok(match tag {
            0 => Self::Check {
                id: read_id(reader)?,
                kind: BlobKind::File,
            },
            1 => Self::Check {
                id: read_id(reader)?,
                kind: BlobKind::ManifestPart,
            },
            2 => Self::Put {
                id: read_id(reader)?,
                piece: BlobPiece::decode(reader, source)?,
            },
            3 => Self::Finish {
                id: read_id(reader)?,
                piece_count: read_piece_count(reader)?,
                content_hash: read_id(reader)?,
            },
            4 => Self::Certify {
                id: read_id(reader)?,
                files_receipt: BlobReceipt::decode(reader)?,
            },
            5 => Self::Get {
                id: read_id(reader)?,
                index: read_piece_count(reader)?,
                max_bytes: reader.read_u32()?,
            },
            6 => Self::Redact {
                redaction: BlobRedaction::decode(reader)?,
                shard: reader.read_u32()?.checked_sub(1),
            },
            7 => Self::ListRedactions {
                shard_key: reader.read_u32()?,
                blob: read_bool(reader)?.then(|| read_id(reader)).transpose()?,
                after: source.slice_ref(reader.read_bytes()?),
            },
            8 => Self::AwaitMigration,
            9 => Self::Discard {
                id: read_id(reader)?,
            },
            11 => Self::GetPart {
                id: read_id(reader)?,
                index: read_piece_count(reader)?,
                offset: reader.read_u32()?,
                max_bytes: reader.read_u32()?,
            },
            16 => Self::GetUnmigrated {
                id: read_id(reader)?,
                index: read_piece_count(reader)?,
            },
            _ => return Err(DecodeError::Invalid("unknown blob operation")),
        })
    }
}

impl BlobResult {
    pub fn get_content(&self) -> Option<&Bytes> {
        match self {
            Self::Piece { content, .. } => content.as_ref().ok(),
            _ => None,
        }
    }

    /// `results = bytes(count result*) content*`. The contents come last, so that a relay finds them.
    pub(crate) fn encode_all(results: &[Self], output: &mut Vec<u8>) {
        let mut fields = Vec::new();
        write_list(&mut fields, results, |output, result| result.encode(output));
        write_bytes(output, &fields);
        for content in results.iter().filter_map(Self::get_content) {
            output.extend_from_slice(content);
        }
    }

    pub(crate) fn decode_all(
        contents: &mut Reader<'_>,
        source: &Bytes,
    ) -> Result<Vec<Self>, DecodeError> {
        Reader::new(contents.read_bytes()?).read_list(
            "blob result count",
            MAX_ITEM_COUNT,
            |reader| Self::decode(reader, contents, source),
        )
    }

    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Done => output.push(0),
            Self::Stored(receipt) => {
                output.push(1);
                receipt.encode(output);
            }
            Self::Missing { stored_piece_count } => write_numbers(output, [2, *stored_piece_count]),
            Self::Erased => output.push(3),
            Self::Piece {
                piece_count,
                is_redacted,
                content,
            } => {
                write_numbers(
                    output,
                    [
                        4,
                        *piece_count,
                        (*is_redacted).into(),
                        content.is_ok().into(),
                    ],
                );
                write_numbers(
                    output,
                    [content
                        .as_ref()
                        .map_or_else(|&size| size, |piece| piece.len() as u32)],
                );
            }
            Self::Redactions { redactions, next } => {
                output.push(5);
                write_list(output, redactions, |output, redaction| {
                    redaction.encode(output)
                });
                write_bytes(output, next);
            }
            Self::Incomplete => output.push(6),
            Self::Unmigrated => output.push(16),
            Self::Unavailable(reason) => {
                output.push(7);
                write_str(output, reason);
            }
        }
    }

    fn decode(
        reader: &mut Reader<'_>,
        contents: &mut Reader<'_>,
        source: &Bytes,
    ) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::Done,
            1 => Self::Stored(BlobReceipt::decode(reader)?),
            2 => Self::Missing {
                stored_piece_count: reader.read_u32()?,
            },
            3 => Self::Erased,
            4 => Self::Piece {
                piece_count: read_piece_count(reader)?,
                is_redacted: read_bool(reader)?,
                content: match read_bool(reader)? {
                    true => Ok(source.slice_ref(contents.read_slice(reader.read_u32()? as usize)?)),
                    false => Err(reader.read_u32()?),
                },
            },
            5 => Self::Redactions {
                redactions: reader.read_list(
                    "redaction count",
                    MAX_ITEM_COUNT,
                    BlobRedaction::decode,
                )?,
                next: source.slice_ref(reader.read_bytes()?),
            },
            6 => Self::Incomplete,
            7 => Self::Unavailable(reader.read_str()?.into()),
            16 => Self::Unmigrated,
            _ => return Err(DecodeError::Invalid("unknown blob result")),
        })
    }
}

pub fn count_pieces(content: &[u8]) -> u32 {
    content.len().div_ceil(BLOB_PIECE_BYTES).max(1) as u32
}

/// Collects the operations of one request from `next`, until their cost reaches `target_cost`, which
/// is at most [`MAX_PIECE_BYTES`].
pub fn collect_batch(
    target_cost: usize,
    mut next: impl FnMut() -> Option<BlobOperation>,
) -> Vec<BlobOperation> {
    let (mut operations, mut cost) = (Vec::new(), 0);
    while cost < target_cost
        && operations.len() < MAX_ITEM_COUNT
        && let Some(operation) = next()
    {
        cost += operation.get_cost();
        operations.push(operation);
    }
    operations
}

fn write_numbers<const N: usize>(output: &mut Vec<u8>, numbers: [u32; N]) {
    for number in numbers {
        write_varint(output, number.into());
    }
}

fn read_id(reader: &mut Reader<'_>) -> Result<BlobId, DecodeError> {
    reader.read_array().map(BlobId)
}

fn read_piece_count(reader: &mut Reader<'_>) -> Result<u32, DecodeError> {
    let count = reader.read_u32()?;
    check_limit("piece count of a blob", count as usize, MAX_PIECE_COUNT).map(|()| count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn piece_hashes_merge_to_the_blob_id() {
        for piece_count in [2, 3, 4, 5, 7, 8, 9] {
            for last_bytes in [1, 1024, 1025, BLOB_PIECE_BYTES] {
                let length = (piece_count - 1) * BLOB_PIECE_BYTES + last_bytes;
                let content = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
                let pieces = (0..).zip(content.chunks(BLOB_PIECE_BYTES));
                let hashes =
                    pieces.map(|(index, piece)| BlobPiece::compress(Some(index), piece).hash);
                assert_eq!(
                    merge_piece_hashes(&Vec::from_iter(hashes)),
                    BlobId::compute(&content)
                );
            }
        }
    }
}
