//! The bytes of each shard in a segment. A block follows all that it refers to, so the offsets in the
//! index give the sizes, and only the blocks in which a shard begins are read.

use std::collections::BTreeMap;

use super::{BlockCache, Location, Segment, TREE_HEIGHT, Value};
use crate::error::Result;
use crate::key::ShardId;

pub type ShardSizes = BTreeMap<ShardId, u64>;

struct SizeCounter<'a> {
    segment: &'a Segment,
    sizes: ShardSizes,
    /// The shard of the last counted key, and the end of the counted bytes.
    shard: ShardId,
    offset: u64,
}

impl SizeCounter<'_> {
    /// Counts the bytes up to the end of `location`, whose last key is in `last_shard`. `height` is the
    /// number of blocks from there to an entry, and 0 for a value.
    fn add_subtree(
        &mut self,
        location: Location,
        last_shard: ShardId,
        height: usize,
    ) -> Result<()> {
        if last_shard != self.shard && height > 0 {
            let block = self.segment.load_block(location, &BlockCache::default())?;
            for (key, value) in (0..).map_while(|index| block.get_entry(index)) {
                if let Value::External(child) = value {
                    self.add_subtree(*child, key.shard, height - 1)?;
                }
            }
        }
        let end_offset = location.get_end_offset().max(self.offset);
        *self.sizes.entry(last_shard).or_default() += end_offset - self.offset;
        (self.shard, self.offset) = (last_shard, end_offset);
        Ok(())
    }
}

impl Segment {
    /// Each size is exact to within one block. Without a readable index, each shard in the key range counts
    /// as the whole file, and the scrubber reports the damage.
    pub fn measure_shards(&self) -> ShardSizes {
        let (first_shard, last_shard) =
            (self.metadata.first_key.shard, self.metadata.last_key.shard);
        let mut counter = SizeCounter {
            segment: self,
            sizes: ShardSizes::new(),
            shard: first_shard,
            offset: 0,
        };
        match counter.add_subtree(self.metadata.root, last_shard, TREE_HEIGHT) {
            Ok(()) => counter.sizes,
            Err(_) => (first_shard..=last_shard)
                .map(|shard| (shard, self.get_byte_count()))
                .collect(),
        }
    }
}
