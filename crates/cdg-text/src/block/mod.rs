//! Packed blocks: about 1,000 consecutive rows of 12 bytes each, in memory or in a snapshot.
//!
//! ```text
//! block = table(length, 2 * insertion entry + is_typed,
//!               8 * first deletion entry + 4 * has_later_deletions + step + 1,
//!               content start, insertion index, first deletion index, right depth, left depth)
//!         table(4 * entry + step + 1, index, content start, length)     the later deletions
//! ```
//!
//! A *row* is a piece without its later deletions. Those are ranges of the content, so they divide
//! no row, and a read at a version that the [`summary`] answers ignores them. [`crate::column`] describes
//! tables, and entries are those of the summary.

mod later_deletions;
mod reader;
pub mod summary;
mod writer;

use bytes::Bytes;

pub use self::reader::BlockReader;
pub use self::writer::BlockWriter;
use crate::piece::{MAX_PIECE_LENGTH, Stamp};
use crate::storage::BlockData;
use crate::tree::OrderKey;

const TARGET_ROW_COUNT: usize = if cfg!(test) { 10 } else { 1024 };
const MAX_ROW_COUNT: usize = TARGET_ROW_COUNT * 3 / 2;
/// The most characters in a block.
pub const MAX_BLOCK_LENGTH: u32 = MAX_ROW_COUNT as u32 * MAX_PIECE_LENGTH;
const HAS_LATER_DELETIONS: u32 = 4;

#[derive(Clone)]
pub struct Block {
    /// An upper bound on the number of pieces.
    pub piece_count: u32,
    /// The least key of a piece.
    pub min_key: OrderKey,
    pub summary: Bytes,
    pub data: BlockData,
}

impl Block {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.summary.len() + self.data.get_memory_bytes()
    }
}

/// A deletion of adjacent characters of one insertion, each of which has another first deletion.
#[derive(Clone, Copy)]
pub struct LaterDeletion {
    pub content_start: u32,
    pub length: u16,
    pub stamp: Stamp,
}

impl LaterDeletion {
    #[inline(always)]
    pub fn get_content_end(&self) -> u32 {
        self.content_start + u32::from(self.length)
    }
}
