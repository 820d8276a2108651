//! The blocks that a cache holds. They are only in memory, and leave in the order of their arrival.

use std::collections::{HashMap, VecDeque};

use cdg_wire::blocks::{BlockId, SealedBlock};

/// Use does not extend this, so that the ciphertext of redacted or deleted text is gone by then.
pub(crate) const BLOCK_EXPIRY_MS: u64 = 300_000;
/// The memory of a block beside its ciphertext, approximately.
const BLOCK_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct BlockStore {
    blocks: HashMap<BlockId, SealedBlock>,
    /// Each with its expiry time.
    order: VecDeque<(u64, BlockId)>,
    byte_count: usize,
}

fn get_memory_bytes(block: &SealedBlock) -> usize {
    block.get_ciphertext().len() + BLOCK_OVERHEAD_BYTES
}

impl BlockStore {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_block(&self, id: &BlockId) -> Option<&SealedBlock> {
        self.blocks.get(id)
    }

    /// The newest block stays even if it exceeds `max_bytes` by itself.
    pub fn insert_block(&mut self, block: SealedBlock, now_ms: u64, max_bytes: usize) {
        let (id, byte_count) = (block.get_id(), get_memory_bytes(&block));
        if !self.blocks.contains_key(&id) {
            self.remove_old_blocks(now_ms, max_bytes.saturating_sub(byte_count));
            self.blocks.insert(id, block);
            self.order.push_back((now_ms + BLOCK_EXPIRY_MS, id));
            self.byte_count += byte_count;
        }
    }

    pub fn remove_old_blocks(&mut self, now_ms: u64, max_bytes: usize) {
        while let Some((_, id)) = (self.order)
            .pop_front_if(|(expiry_ms, _)| *expiry_ms <= now_ms || self.byte_count > max_bytes)
        {
            self.byte_count -= self.blocks.remove(&id).as_ref().map_or(0, get_memory_bytes);
        }
    }
}
