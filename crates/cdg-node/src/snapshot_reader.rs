//! Adapts a shard snapshot to the host's read interface, whose errors are only messages.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_host::archive::ObjectPointer;
use cdg_host::store::{ReadError, ShardReader};
use cdg_replication::ShardId;
use cdg_storage::{ShardSnapshot, StorageError};
use parking_lot::Mutex;

use crate::ObjectReader;

/// The first error of some readers. The node needs it to repair the damage.
pub(crate) type ReadErrorSlot = Arc<Mutex<Option<StorageError>>>;

/// Reads one shard as of one instant, on any thread.
#[derive(Default)]
pub struct SnapshotReader {
    /// `None` if the shard is unreadable.
    pub(crate) snapshot: Option<ShardSnapshot>,
    pub(crate) error: ReadErrorSlot,
    pub(crate) objects: Option<Arc<dyn ObjectReader>>,
}

impl SnapshotReader {
    fn read_snapshot<T>(
        &self,
        read: impl FnOnce(&ShardSnapshot) -> Result<T, StorageError>,
    ) -> Result<T, ReadError> {
        let snapshot = self
            .snapshot
            .as_ref()
            .ok_or_else(|| ReadError("this node is repairing it".into()))?;
        read(snapshot)
            .map_err(|error| ReadError(self.error.lock().get_or_insert(error).to_string()))
    }
}

impl ShardReader for SnapshotReader {
    fn get(&mut self, _: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.read_snapshot(|snapshot| snapshot.get(key))
    }

    fn scan(
        &mut self,
        _: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        self.read_snapshot(|snapshot| snapshot.scan(start, Some(end), visit))
    }

    fn read_object(
        &mut self,
        shard: ShardId,
        pointer: &ObjectPointer,
        range: Range<usize>,
    ) -> Result<Bytes, ReadError> {
        let objects = self.objects.as_ref();
        let objects = objects.ok_or_else(|| ReadError("this node has no object storage".into()))?;
        objects.read_object(shard, pointer, range)
    }
}
