//! A bounded cache of decoded blocks, with second-chance (CLOCK) eviction.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::block::Block;
use crate::error::Result;

/// A segment number and an offset. Segment numbers are not reused while the store is open.
type BlockId = (u64, u64);

/// The default cache has no capacity, which suits a sequential scan.
#[derive(Default)]
pub(crate) struct BlockCache {
    state: Mutex<CacheState>,
    capacity_bytes: usize,
}

#[derive(Default)]
struct CacheState {
    blocks: FxHashMap<BlockId, CachedBlock>,
    eviction_queue: VecDeque<BlockId>,
    used_bytes: usize,
}

struct CachedBlock {
    block: Arc<Block>,
    is_referenced: bool,
}

impl BlockCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            ..Self::default()
        }
    }

    /// Runs `load_block` without the lock, so that a slow read delays no other reader.
    pub(super) fn get_or_load(
        &self,
        id: BlockId,
        load_block: impl FnOnce() -> Result<Block>,
    ) -> Result<Arc<Block>> {
        if let Some(cached) = self.state.lock().blocks.get_mut(&id) {
            cached.is_referenced = true;
            return Ok(cached.block.clone());
        }
        let block = Arc::new(load_block()?);
        let mut state = self.state.lock();
        if let Some(max_bytes) = self.capacity_bytes.checked_sub(block.get_memory_bytes())
            && !state.blocks.contains_key(&id)
        {
            state.evict_blocks(max_bytes);
            state.used_bytes += block.get_memory_bytes();
            state.eviction_queue.push_back(id);
            let cached = CachedBlock {
                block: block.clone(),
                is_referenced: false,
            };
            state.blocks.insert(id, cached);
        }
        Ok(block)
    }
}

impl CacheState {
    fn evict_blocks(&mut self, max_bytes: usize) {
        while self.used_bytes > max_bytes {
            let id = self.eviction_queue.pop_front().expect("a block is cached");
            let cached = self.blocks.get_mut(&id).expect("a queued block is cached");
            if mem::take(&mut cached.is_referenced) {
                self.eviction_queue.push_back(id);
            } else {
                self.used_bytes -= cached.block.get_memory_bytes();
                self.blocks.remove(&id);
            }
        }
    }
}
