//! Which caches hold each block, and from which of them the next cache should get it.
//!
//! The caches of a group form one tree for each block, in the order in which their replicas reach the
//! block. So a slow machine becomes a leaf, and a route has no cycle.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use cdg_wire::blocks::{BlockId, BlockKey, BlockReference, CacheIdentity, MAX_ROUTE_LENGTH};
use rustc_hash::FxHashMap;

use crate::ThreadId;

/// A cache keeps a block for longer than this.
const BLOCK_EXPIRY_MS: u64 = 240_000;
/// A cache sends one block to at most this many others.
const MAX_CHILD_COUNT: u8 = 3;
/// Further caches of a block are not recorded.
const MAX_HOLDER_COUNT: usize = 1024;
/// The bytes that were assigned to a cache are halved at this interval.
const LOAD_HALF_LIFE_MS: u64 = 1000;

/// The bytes `start..end` of a chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockLocation {
    /// The last offset of the chunk's entry.
    pub offset: u64,
    pub start: usize,
    pub end: usize,
    /// Changes with the chunk.
    pub item_id: u64,
}

impl BlockLocation {
    pub fn get_range(&self) -> Range<usize> {
        self.start..self.end
    }
}

struct Holder {
    cache: CacheIdentity,
    parent_index: Option<u16>,
    depth: u8,
    child_count: u8,
}

struct TrackedBlock {
    id: BlockId,
    key: BlockKey,
    holders: Vec<Holder>,
    /// The block's key in [`BlockTracker::order`].
    sequence: u64,
}

pub(super) struct BlockTracker {
    blocks: BTreeMap<(ThreadId, BlockLocation), TrackedBlock>,
    /// The blocks in insertion order, with their expiry times.
    order: BTreeMap<u64, (u64, ThreadId, BlockLocation)>,
    max_block_count: usize,
    /// What each cache has recently been told to send to others.
    assigned_bytes: FxHashMap<SocketAddr, u64>,
    now_ms: u64,
    next_decay_ms: u64,
}

impl BlockTracker {
    pub fn new(max_block_count: usize) -> Self {
        Self {
            blocks: BTreeMap::new(),
            order: BTreeMap::new(),
            max_block_count,
            assigned_bytes: FxHashMap::default(),
            now_ms: 0,
            next_decay_ms: 0,
        }
    }

    pub fn handle_tick(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.remove_old_blocks();
        if now_ms >= self.next_decay_ms {
            self.next_decay_ms = now_ms + LOAD_HALF_LIFE_MS;
            self.assigned_bytes.retain(|_, byte_count| {
                *byte_count /= 2;
                *byte_count > 0
            });
        }
    }

    fn remove_old_blocks(&mut self) {
        while let Some(oldest) = self.order.first_entry()
            && (oldest.get().0 <= self.now_ms || self.blocks.len() > self.max_block_count)
        {
            let (_, thread, location) = oldest.remove();
            self.blocks.remove(&(thread, location));
        }
    }

    pub fn remove_thread(&mut self, thread: ThreadId) {
        let [start, end] = [thread, thread + 1].map(|id| (id, BlockLocation::default()));
        for (_, block) in self.blocks.extract_if(start..end, |_, _| true) {
            self.order.remove(&block.sequence);
        }
    }

    pub fn contains_block(&self, thread: ThreadId, location: BlockLocation) -> bool {
        self.blocks.contains_key(&(thread, location))
    }

    /// Tracks a block for which [`Self::create_reference`] has returned nothing.
    pub fn add_block(
        &mut self,
        thread: ThreadId,
        location: BlockLocation,
        id: BlockId,
        key: BlockKey,
    ) {
        let sequence = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
        self.order
            .insert(sequence, (self.now_ms + BLOCK_EXPIRY_MS, thread, location));
        let block = TrackedBlock {
            id,
            key,
            holders: Vec::new(),
            sequence,
        };
        self.blocks.insert((thread, location), block);
        self.remove_old_blocks();
    }

    /// Returns the reference for a client of `cache`, and records that the cache will hold the block.
    pub fn create_reference(
        &mut self,
        thread: ThreadId,
        location: BlockLocation,
        cache: CacheIdentity,
    ) -> Option<BlockReference> {
        let block = self.blocks.get_mut(&(thread, location))?;
        let holders = &mut block.holders;
        let parent_index = match holders.iter().find(|holder| holder.cache == cache) {
            Some(holder) => holder.parent_index,
            None => {
                let parent_index = select_parent(holders, cache.group, &self.assigned_bytes);
                let depth = parent_index.map_or(0, |index| {
                    let parent = &mut holders[usize::from(index)];
                    parent.child_count = parent.child_count.saturating_add(1);
                    *self.assigned_bytes.entry(parent.cache.address).or_default() +=
                        location.get_range().len() as u64;
                    parent.depth + 1
                });
                if holders.len() < MAX_HOLDER_COUNT {
                    holders.push(Holder {
                        cache,
                        parent_index,
                        depth,
                        child_count: 0,
                    });
                }
                parent_index
            }
        };
        let get_holder = |index: Option<u16>| holders.get(usize::from(index?));
        let ancestors = std::iter::successors(get_holder(parent_index), |holder| {
            get_holder(holder.parent_index)
        });
        Some(BlockReference {
            id: block.id,
            key: block.key,
            byte_count: location.get_range().len() as u32,
            route: ancestors.map(|holder| holder.cache.address).collect(),
        })
    }
}

/// Returns the least loaded holder of `group` among those that keep the tree's depth logarithmic. The
/// latest third is left out: slow machines arrive late and have the least load, so they would become the
/// parents of all caches behind them, and keep those behind.
fn select_parent(
    holders: &[Holder],
    group: u64,
    assigned_bytes: &FxHashMap<SocketAddr, u64>,
) -> Option<u16> {
    let members = (0..)
        .zip(holders)
        .filter(|(_, holder)| holder.cache.group == group);
    let member_count = members.clone().count();
    let max_depth = (member_count.checked_ilog2()? as usize).min(MAX_ROUTE_LENGTH - 1);
    members
        .take(member_count - member_count / 3)
        .filter(|(_, holder)| usize::from(holder.depth) <= max_depth)
        .min_by_key(|(_, holder)| {
            let byte_count = assigned_bytes.get(&holder.cache.address).copied();
            (
                holder.child_count >= MAX_CHILD_COUNT,
                byte_count,
                holder.depth,
            )
        })
        .map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use cdg_wire::blocks::SealedBlock;

    use super::*;

    const THREAD: ThreadId = 1;

    fn add_block(tracker: &mut BlockTracker, offset: u64) -> BlockLocation {
        let location = BlockLocation {
            offset,
            end: 1000,
            ..Default::default()
        };
        let (block, key) = SealedBlock::seal_plaintext(&[0; 32], &offset.to_le_bytes(), b"");
        tracker.add_block(THREAD, location, block.get_id(), key);
        location
    }

    fn create_identity(group: u64, port: u16) -> CacheIdentity {
        let address = SocketAddr::from(([10, 0, 0, 1], port));
        CacheIdentity { group, address }
    }

    #[test]
    fn each_block_has_one_root_and_the_caches_share_the_load() {
        let (mut tracker, mut child_counts) = (BlockTracker::new(1000), [0; 38]);
        for offset in 0..100 {
            let location = add_block(&mut tracker, offset);
            for port in 0..38 {
                let [route, repeated] = [(); 2].map(|()| {
                    let reference =
                        tracker.create_reference(THREAD, location, create_identity(1, port));
                    reference.unwrap().route
                });
                assert_eq!(route, repeated);
                assert_eq!(route.is_empty(), port == 0);
                assert!(route.len() <= 6 && route.iter().all(|address| address.port() < port));
                if let Some(parent) = route.first() {
                    child_counts[usize::from(parent.port())] += 1;
                }
            }
        }
        assert!(
            child_counts.iter().all(|&count| count <= 200),
            "{child_counts:?}"
        );
    }

    #[test]
    fn route_stays_within_its_group() {
        let mut tracker = BlockTracker::new(1);
        let location = add_block(&mut tracker, 0);
        let routes = [(1, 1), (2, 2), (2, 3)].map(|(group, port)| {
            let reference =
                tracker.create_reference(THREAD, location, create_identity(group, port));
            Vec::from_iter(reference.unwrap().route.iter().map(SocketAddr::port))
        });
        assert_eq!(routes, [vec![], vec![], vec![2]]);
    }

    #[test]
    fn blocks_leave_by_count_by_age_and_with_their_thread() {
        let mut tracker = BlockTracker::new(2);
        let locations = [0, 1, 2].map(|offset| add_block(&mut tracker, offset));
        let list_tracked = |tracker: &mut BlockTracker| {
            locations.map(|location| {
                tracker
                    .create_reference(THREAD, location, create_identity(1, 1))
                    .is_some()
            })
        };
        assert_eq!(list_tracked(&mut tracker), [false, true, true]);
        tracker.handle_tick(BLOCK_EXPIRY_MS);
        add_block(&mut tracker, 0);
        assert_eq!(list_tracked(&mut tracker), [true, false, false]);
        tracker.remove_thread(THREAD);
        assert_eq!(list_tracked(&mut tracker), [false; 3]);
        assert!(tracker.order.is_empty());
    }
}
