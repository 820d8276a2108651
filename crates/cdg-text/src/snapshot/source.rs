//! Access to the stored blocks of a snapshot, one at a time.

use bytes::Bytes;
use cdg_delta::DecodeError;

/// The blocks that [`crate::MergedWeave::encode_snapshot`] returned, and possibly others after them.
/// The reader verifies each block, so a source need not.
pub trait BlockSource: Send + Sync {
    fn get_block_count(&self) -> usize;
    /// Replaces `buffer` by the block `index`. Returns `None` if that is absent or unreadable.
    fn read_block(&self, index: usize, buffer: &mut Vec<u8>) -> Option<()>;
    /// Announces reads of the blocks at the ascending `indexes`, so that a disk can serve them together.
    fn prefetch_blocks(&self, _indexes: &[usize]) {}
    /// Returns the approximate heap size.
    fn get_memory_bytes(&self) -> usize;
}

impl BlockSource for Vec<Bytes> {
    fn get_block_count(&self) -> usize {
        self.len()
    }

    fn read_block(&self, index: usize, buffer: &mut Vec<u8>) -> Option<()> {
        self.get(index).map(|block| block[..].clone_into(buffer))
    }

    fn get_memory_bytes(&self) -> usize {
        self.iter().map(Bytes::len).sum()
    }
}

pub fn read_verified_block(
    source: &dyn BlockSource,
    index: usize,
    checksum: u32,
    buffer: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    source
        .read_block(index, buffer)
        .ok_or(DecodeError::Truncated)?;
    if crc32fast::hash(buffer) != checksum {
        return Err(DecodeError::Checksum);
    }
    Ok(())
}
