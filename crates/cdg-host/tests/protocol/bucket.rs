//! Object storage in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cdg_host::archive::{ObjectId, ObjectPointer};
use cdg_host::store::{MemoryShards, ReadError, ShardReader};
use cdg_wire::ShardId;

/// Plaintext objects, which are never deleted.
#[derive(Default)]
pub struct MemoryBucket {
    pub objects: BTreeMap<ObjectId, Bytes>,
    pub is_unavailable: bool,
}

pub struct BucketReader<'a>(pub &'a MemoryShards, pub &'a MemoryBucket);

impl ShardReader for BucketReader<'_> {
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.0.get(shard, key)
    }

    fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        self.0.scan(shard, start, end, visit)
    }

    fn read_object(
        &mut self,
        _: ShardId,
        pointer: &ObjectPointer,
        range: Range<usize>,
    ) -> Result<Bytes, ReadError> {
        match self.1.is_unavailable {
            true => Err(ReadError("the bucket is unavailable".into())),
            false => Ok(self.1.objects[&pointer.name.id].slice(range)),
        }
    }
}
