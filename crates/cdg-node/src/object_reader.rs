//! The driver's access to object storage.

use std::ops::Range;

use bytes::Bytes;
use cdg_host::archive::ObjectPointer;
use cdg_host::store::ReadError;
use cdg_replication::ShardId;

/// See [`cdg_host::store::ShardReader::read_object`]. Before it blocks in a job of the host, the driver should give
/// the rest of the [`HostBatch`](crate::HostBatch) to another thread.
pub trait ObjectReader: Send + Sync {
    fn read_object(
        &self,
        shard: ShardId,
        pointer: &ObjectPointer,
        range: Range<usize>,
    ) -> Result<Bytes, ReadError>;
}
