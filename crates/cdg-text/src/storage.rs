//! Access to the stored blocks of a snapshot, one at a time.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;

/// A stored block is missing or malformed. The weave must be dropped and rebuilt from its deltas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file's snapshot is damaged")]
pub struct DamagedSnapshot;

impl From<DecodeError> for DamagedSnapshot {
    fn from(_: DecodeError) -> Self {
        Self
    }
}

/// The blocks of a stored [`Snapshot`]. The reader verifies each block, so a source need not.
pub trait BlockSource: Send + Sync {
    fn get_block_count(&self) -> usize;

    /// Replaces `buffer` by the block `index`. Returns `None` if that is absent or unreadable.
    fn read_block(&self, index: usize, buffer: &mut Vec<u8>) -> Option<()>;

    /// Announces reads of the blocks at `indexes`, so that a disk can serve them together.
    fn prefetch_blocks(&self, _indexes: &[usize]) {}

    /// Returns the file identity and the offset of the block `index`, if it is on disk. A store need
    /// not read or copy a block that is already in the file that it writes.
    fn locate_block(&self, _index: usize) -> Option<(u64, u64)> {
        None
    }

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

#[derive(Clone)]
pub(crate) enum BlockData {
    Memory(Bytes),
    Stored { index: u32, checksum: u32 },
}

impl BlockData {
    pub fn compute_checksum(&self) -> u32 {
        match self {
            Self::Memory(bytes) => crc32fast::hash(bytes),
            Self::Stored { checksum, .. } => *checksum,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::Stored { .. } => 0,
        }
    }

    fn get_stored_index(&self) -> Option<usize> {
        match self {
            Self::Memory(_) => None,
            Self::Stored { index, .. } => Some(*index as usize),
        }
    }
}

/// The snapshot from which a weave was loaded, if any.
#[derive(Clone, Default)]
pub(crate) struct Storage(pub Option<Arc<dyn BlockSource>>);

impl Storage {
    /// Returns the verified bytes of `data`.
    pub fn read_block<'a>(
        &self,
        data: &'a BlockData,
        buffer: &'a mut Vec<u8>,
    ) -> crate::Result<&'a [u8]> {
        match *data {
            BlockData::Memory(ref bytes) => Ok(bytes),
            BlockData::Stored { index, checksum } => {
                let result = self
                    .0
                    .as_ref()
                    .and_then(|source| source.read_block(index as usize, buffer));
                result
                    .filter(|()| crc32fast::hash(buffer) == checksum)
                    .map(|()| &buffer[..])
                    .ok_or(DamagedSnapshot)
            }
        }
    }

    pub fn prefetch_blocks<'a>(&self, blocks: impl Iterator<Item = &'a BlockData>) {
        if let Some(source) = &self.0
            && let indexes @ [_, _, ..] =
                &Vec::from_iter(blocks.filter_map(BlockData::get_stored_index))[..]
        {
            source.prefetch_blocks(indexes);
        }
    }
}

/// Blocks to store. Those that an earlier snapshot holds are not in memory.
pub struct Snapshot {
    pub(crate) storage: Storage,
    pub(crate) blocks: Vec<BlockData>,
}

impl Snapshot {
    pub fn push_block(&mut self, block: Bytes) {
        self.blocks.push(BlockData::Memory(block));
    }

    /// Returns the block `index`, unless it is absent or unreadable.
    pub fn get_block(&self, index: usize) -> Option<Bytes> {
        if let BlockData::Memory(bytes) = self.blocks.get(index)? {
            return Some(bytes.clone());
        }
        let (stored_index, mut buffer) = (self.blocks[index].get_stored_index()?, Vec::new());
        self.storage
            .0
            .as_ref()?
            .read_block(stored_index, &mut buffer)?;
        Some(buffer.into())
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// See [`BlockSource::locate_block`].
    pub fn locate_block(&self, index: usize) -> Option<(u64, u64)> {
        self.storage
            .0
            .as_ref()?
            .locate_block(self.blocks.get(index)?.get_stored_index()?)
    }
}

impl From<Vec<Bytes>> for Snapshot {
    fn from(blocks: Vec<Bytes>) -> Self {
        Self {
            storage: Storage::default(),
            blocks: blocks.into_iter().map(BlockData::Memory).collect(),
        }
    }
}
