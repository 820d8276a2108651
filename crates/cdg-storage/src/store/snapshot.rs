//! A read-only view of one shard at one instant, which any thread may use.

use std::sync::Arc;

use bytes::Bytes;

use super::memtable::{FrozenMemtable, LazyEntries, iterate_shard};
use super::merge::{MergeInput, Merger};
use super::sealed::{SealedFiles, read_sealed_value};
use super::tombstone::RangeTombstone;
use crate::error::Result;
use crate::key::{KeyRange, KeyRef, ShardId, get_successor};
use crate::segment::{BlockCache, Layer, Value};

/// Later writes, erasures and compactions do not change it. It keeps replaced memtables in memory
/// and replaced segments on disk, so it should be short-lived.
#[derive(Clone)]
pub struct ShardSnapshot {
    pub(super) shard: ShardId,
    /// The generation of `entries`.
    pub(super) generation: u64,
    pub(super) entries: LazyEntries,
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
        let merger = self.create_merger(KeyRange::new(self.shard, start, end))?;
        let result = merger.visit_entries(|key, source| {
            Ok((self.read_value(key, source)?).is_none_or(|value| visit(key.bytes, value)))
        });
        result.map(drop)
    }

    /// Calls `visit` with each of `keys`, which must be strictly ascending, and its value, until it
    /// returns `false`. Keys that are adjacent in the shard share one search of the layers.
    pub fn get_values(
        &self,
        keys: &[Bytes],
        mut visit: impl FnMut(&Bytes, Option<Bytes>) -> bool,
    ) -> Result<()> {
        let end = keys.last().map(|key| get_successor(key));
        let (mut keys, mut is_running) = (keys.iter().peekable(), true);
        while let Some(&start) = keys.peek().filter(|_| is_running) {
            let merger = self.create_merger(KeyRange::new(self.shard, start, end.as_deref()))?;
            let mut has_gap = false;
            merger.visit_entries(|key, source| {
                has_gap = true;
                while let Some(next) = keys.next_if(|&next| is_running && next <= key.bytes) {
                    has_gap = next != key.bytes;
                    let value = (!has_gap).then(|| self.read_value(key, source));
                    is_running = visit(next, value.transpose()?.flatten());
                }
                Ok(is_running && !has_gap)
            })?;
            if !has_gap {
                is_running = is_running && keys.all(|key| visit(key, None));
            }
        }
        Ok(())
    }

    fn create_merger<'a>(&'a self, range: KeyRange<'a>) -> Result<Merger<'a>> {
        let mut merger = Merger::new(range, &self.tombstones, &self.cache);
        let entries = iterate_shard(&self.entries, range.start);
        merger.add_memtable(self.generation, Box::new(entries));
        if let Some(frozen) = &self.frozen_memtable {
            merger.add_memtable(frozen.generation, frozen.iterate_range(range));
        }
        merger.add_layers(&self.layers)?;
        Ok(merger)
    }

    /// Returns `None` for a deletion.
    fn read_value(&self, key: KeyRef<'_>, source: &MergeInput<'_>) -> Result<Option<Bytes>> {
        match source.read_value()? {
            Value::Inline(bytes) => Ok(Some(bytes)),
            Value::Sealed(reference) => {
                read_sealed_value(&self.sealed_files, reference.id, key, &self.cache).map(Some)
            }
            _ => Ok(None),
        }
    }
}
