//! What the store needs to know about a chunk's structure.

use cdg_delta::{Chunk, DecodeError};
use cdg_wire::RunSummary;

use super::chunks::ChunkRanges;

pub(super) struct ChunkOutline {
    pub chunk: Chunk,
    pub ranges: ChunkRanges,
    pub summary: RunSummary,
}

impl ChunkOutline {
    pub fn new(chunk: Chunk, summary: RunSummary) -> Self {
        let mut ranges: ChunkRanges = summary.ranges.iter().map(|&range| range.into()).collect();
        ranges.sort_unstable();
        Self {
            chunk,
            ranges,
            summary,
        }
    }

    pub fn decode(chunk: Chunk) -> Result<Self, DecodeError> {
        RunSummary::from_chunk(&chunk).map(|summary| Self::new(chunk, summary))
    }
}
