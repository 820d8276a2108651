//! One entry of a thread's log.
//!
//! ```text
//! entry   = version start varint(end_position) count (actor start end)* uploaders
//!           varint(8 * files_bytes + 4 * has_summary + 2 * has_transcript + has_pieces)
//!           [dependencies] content
//! content = chunk | varint(item number) varint(byte count) checksum
//! ```
//!
//! An entry's key holds its end offset, so the first key above an offset has the delta there.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{Chunk, DecodeError};
use cdg_wire::{
    Cursor, DeltaRanges, ItemHeader, RunSummary, Uploaders, mix_bits, read_ranges,
    read_shared_bytes, write_ranges,
};

const FORMAT_VERSION: u8 = 3;
/// It has the same layout, but its files part lacks keystroke times. So its chunk is served whole.
const UNSPLIT_FORMAT_VERSION: u8 = 2;
/// The memory that an entry or a frame takes beside its chunk, approximately.
pub(super) const ENTRY_OVERHEAD_BYTES: usize = 256;
/// A summary is kept if the chunk has this many runs for each of its ranges and dependencies.
const MIN_RUNS_PER_SUMMARY_ITEM: usize = 8;

/// Names the pieces of one large chunk within its thread, or the position of an archived chunk in its object.
pub(super) type ItemNumber = u64;

#[derive(Clone, Debug)]
pub(super) enum Content {
    Inline(Bytes),
    Pieces(ItemNumber),
}

/// An encoded chunk, with what is needed to serve its parts without parsing it.
#[derive(Clone, Debug)]
pub(super) struct StoredChunk {
    pub content: Content,
    pub byte_count: usize,
    /// Where a transcript part that can be separated starts, or else `byte_count`.
    pub files_bytes: usize,
    pub has_transcript: bool,
    /// It saves each replica the decoding of the chunk's headers.
    pub summary: Option<Arc<RunSummary>>,
    /// The chunk's last checksum, which depends on all its bytes.
    checksum: [u8; 4],
}

impl From<&Chunk> for StoredChunk {
    fn from(chunk: &Chunk) -> Self {
        let files_bytes = chunk.split_transcript().0.as_bytes().len();
        Self::new_inline(
            chunk.as_bytes().clone(),
            files_bytes,
            chunk.has_transcript(),
        )
    }
}

impl StoredChunk {
    /// As [`Self::from`], with the `summary` of `chunk` if that is small and has no headers.
    pub fn with_summary(chunk: &Chunk, summary: &RunSummary) -> Self {
        let item_count = summary.ranges.len() + summary.dependencies.len();
        let is_kept = item_count * MIN_RUNS_PER_SUMMARY_ITEM <= chunk.get_run_count()
            && summary.redactions.is_empty()
            && summary.blob_headers.is_empty();
        Self {
            summary: is_kept.then(|| summary.clone().into()),
            ..chunk.into()
        }
    }

    /// Returns a chunk that reads only the pieces of the files part.
    pub fn to_files_part(&self) -> Self {
        Self {
            byte_count: self.files_bytes,
            ..self.clone()
        }
    }

    fn new_inline(bytes: Bytes, files_bytes: usize, has_transcript: bool) -> Self {
        Self {
            byte_count: bytes.len(),
            files_bytes,
            has_transcript,
            summary: None,
            checksum: bytes.last_chunk().copied().unwrap_or_default(),
            content: Content::Inline(bytes),
        }
    }
}

/// Consecutive deltas of the log.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub start: Cursor,
    pub end: Cursor,
    /// The total size of the uploads up to `end`. It estimates distances in the log.
    pub end_position: u64,
    pub ranges: DeltaRanges,
    pub uploaders: Uploaders,
    pub chunk: StoredChunk,
}

impl Entry {
    pub fn contains_offset(&self, offset: u64) -> bool {
        (self.start.offset..self.end.offset).contains(&offset)
    }

    /// Returns whether the transcript has at least `min_bytes`, so that it travels by itself.
    pub fn is_separated(&self, min_bytes: usize) -> bool {
        self.chunk.byte_count - self.chunk.files_bytes >= min_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        let chunk_bytes = match &self.chunk.content {
            Content::Inline(bytes) => bytes.len(),
            Content::Pieces(_) => 0,
        };
        chunk_bytes + size_of_val(&self.ranges[..]) + ENTRY_OVERHEAD_BYTES
    }

    pub fn to_item_header(&self, has_more: bool) -> ItemHeader {
        ItemHeader::Entry {
            end: self.end,
            uploaders: self.uploaders.clone(),
            summary: self.chunk.summary.clone(),
            has_more,
        }
    }

    /// Returns an ID of the bytes `range` of the chunk that is equal on all nodes.
    pub fn compute_item_id(&self, range: &Range<usize>) -> u64 {
        let checksum = u32::from_le_bytes(self.chunk.checksum).into();
        [checksum, range.start as u64, range.end as u64]
            .into_iter()
            .fold(self.end.hash, |id, word| mix_bits(id ^ word))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(self.get_memory_bytes() - ENTRY_OVERHEAD_BYTES + 64);
        output.push(FORMAT_VERSION);
        self.start.encode(&mut output);
        write_varint(&mut output, self.end_position);
        write_ranges(&mut output, &self.ranges);
        self.uploaders.encode(&mut output);
        let chunk = &self.chunk;
        let flags = [
            chunk.summary.is_some(),
            chunk.has_transcript,
            matches!(chunk.content, Content::Pieces(_)),
        ];
        write_varint(
            &mut output,
            flags
                .into_iter()
                .fold(chunk.files_bytes as u64, |code, flag| {
                    2 * code + u64::from(flag)
                }),
        );
        if let Some(summary) = &chunk.summary {
            summary.write_dependencies(&mut output);
        }
        match &chunk.content {
            Content::Inline(bytes) => output.extend_from_slice(bytes),
            Content::Pieces(number) => {
                write_varint(&mut output, *number);
                write_varint(&mut output, chunk.byte_count as u64);
                output.extend_from_slice(&self.chunk.checksum);
            }
        }
        output
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let version = reader.read_u8()?;
        if ![UNSPLIT_FORMAT_VERSION, FORMAT_VERSION].contains(&version) {
            return Err(DecodeError::UnsupportedVersion(version));
        }
        let (start, end_position) = (Cursor::decode(reader)?, reader.read_varint()?);
        let (ranges, uploaders) = (read_ranges(reader)?, Uploaders::decode(reader)?);
        let code = reader.read_u32()?;
        let (files_bytes, has_transcript) = (code as usize / 8, code & 2 != 0);
        let summary =
            (code & 4 != 0).then(|| RunSummary::read_dependencies(reader, ranges.clone()));
        let summary = summary.transpose()?.map(Arc::new);
        let mut chunk = if code & 1 == 0 {
            let bytes = read_shared_bytes(reader, bytes);
            StoredChunk {
                summary,
                ..StoredChunk::new_inline(bytes, files_bytes, has_transcript)
            }
        } else {
            StoredChunk {
                content: Content::Pieces(reader.read_varint()?),
                byte_count: reader.read_u32()? as usize,
                files_bytes,
                has_transcript,
                summary,
                checksum: reader.read_array()?,
            }
        };
        if ranges.is_empty()
            || files_bytes > chunk.byte_count
            || start.offset.max(end_position) > u64::MAX / 2
        {
            return Err(DecodeError::Invalid(
                "the sizes of a log entry are inconsistent",
            ));
        }
        if version == UNSPLIT_FORMAT_VERSION {
            chunk.files_bytes = chunk.byte_count;
        }
        Ok(Self {
            start,
            end: start.add_ranges(ranges.iter().copied()),
            end_position,
            ranges,
            uploaders,
            chunk,
        })
    }
}

/// Larger chunks already compress well.
const MAX_SMALL_CHUNK_BYTES: usize = 2048;

pub(super) fn is_joinable(entry: &Entry) -> bool {
    entry.chunk.has_transcript
        && matches!(&entry.chunk.content, Content::Inline(bytes) if bytes.len() <= MAX_SMALL_CHUNK_BYTES)
}
