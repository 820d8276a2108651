//! Packed blocks: about 1,000 consecutive pieces in 12 bytes each, in memory or in a snapshot.
//!
//! ```text
//! block = table(length, 2 * insertion entry + is_typed, 4 * first deletion entry + step + 1,
//!               content start, insertion index, first deletion index, right depth, left depth)
//!         table(piece index, 2 * count + continues_list)     the pieces with later deletions
//!         table(4 * entry + step + 1, index, extension)      `count` rows for each, oldest first
//! ```
//!
//! [`column`] describes tables, and entries are those of the block's [`summary`]. `extension` is how
//! far a deletion extends past its piece. With `continues_list`, a piece also has the deletions that
//! extend past the previous piece with later deletions.

mod column;
mod reader;
mod summary;
mod writer;

use bytes::Bytes;

pub use self::reader::BlockReader;
pub use self::writer::{BlockWriter, MAX_BLOCK_PIECE_COUNT};
use crate::storage::BlockData;
use crate::tree::OrderKey;

#[derive(Clone)]
pub struct Block {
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
