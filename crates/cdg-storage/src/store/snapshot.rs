//! A read-only view of one shard at one instant, which any thread may use.

use std::sync::Arc;

use bytes::Bytes;

use super::layout::Layer;
use super::memtable::{FrozenMemtable, SortedEntries, iterate_shard};
use super::merge::Merger;
use super::sealed::{SealedFiles, read_sealed_value};
use super::tombstone::RangeTombstone;
use crate::error::Result;
use crate::key::{KeyRange, ShardId, get_successor};
use crate::segment::{BlockCache, Value};

/// Later writes, erasures and compactions do not change it. It keeps replaced memtables in memory
/// and replaced segments on disk, so it should be short-lived.
#[derive(Clone)]
pub struct ShardSnapshot {
    pub(super) shard: ShardId,
    /// The generation of `entries`.
    pub(super) generation: u64,
    pub(super) entries: SortedEntries,
    pub(super) frozen_memtable: Option<Arc<FrozenMemtable>>,
    pub(super) layers: Arc<Vec<Layer>>,
    pub(super) sealed_files: SealedFiles,
    pub(super) tombstones: Arc<Vec<RangeTombstone>>,
    pub(super) cache: Arc<BlockCache>,
}

impl ShardSnapshot {
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let mut result = None;
        self.scan(key, Some(&get_successor(key)), |_, value| {
            result = Some(value);
            false
        })?;
        Ok(result)
    }

    /// Calls `visit` for the keys in `start..end`, in ascending order, until it returns `false`.
    /// Without `end`, the range extends to the end of the shard.
    pub fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], Bytes) -> bool,
    ) -> Result<()> {
        let range = KeyRange::new(self.shard, start, end);
        let mut merger = Merger::new(range, &self.tombstones, &self.cache);
        let entries = iterate_shard(&self.entries, range.start);
        merger.add_memtable(self.generation, Box::new(entries));
        if let Some(frozen) = &self.frozen_memtable {
            merger.add_memtable(frozen.generation, frozen.iterate_range(range));
        }
        merger.add_layers(&self.layers)?;
        let result = merger.visit_entries(|key, source| {
            Ok(match source.read_value()? {
                Value::Inline(bytes) => visit(key.bytes, bytes),
                Value::Sealed(reference) => visit(
                    key.bytes,
                    read_sealed_value(&self.sealed_files, reference.id, key, &self.cache)?,
                ),
                _ => true,
            })
        });
        result.map(drop)
    }
}
