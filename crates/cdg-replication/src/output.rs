//! Work that [`crate::Replication`] asks its driver to do.

use bytes::Bytes;

use crate::{NodeId, ShardId};

const MAX_REUSED_BUFFER_BYTES: usize = 256 << 10;

/// The driver must handle outputs in the order in which it polls them.
#[derive(Debug)]
pub enum Output {
    /// Append `record` to the node log, fsync it, then call `handle_persisted`. `sequence` counts
    /// from 1 at each open. A record may be delayed, but never dropped.
    Persist { sequence: u64, record: Bytes },
    /// Deliver `packet` to `peer`. Loss, duplication and reordering are safe.
    Send {
        peer: NodeId,
        lane: Lane,
        packet: Bytes,
    },
    /// Apply a committed payload. Payloads must be blind writes: after a shard transfer they are
    /// applied to a state that may already contain their effect, or that of later payloads.
    Apply {
        shard: ShardId,
        index: u64,
        payload: Bytes,
    },
    /// This node leads `shard` and has applied every earlier entry.
    LeadershipGained { shard: ShardId },
    /// Pending reads are dropped. Pending proposals may or may not be applied later.
    LeadershipLost { shard: ShardId },
    /// The applied state includes everything that was committed before `request_read`.
    ReadConfirmed { shard: ShardId, read_id: u64 },
    /// Scan the shard's current state and call `handle_chunk_read`, now, later or never.
    ReadChunk(ChunkRequest),
    /// Apply a payload that another node passed to `handle_chunk_read`.
    WriteChunk { shard: ShardId, payload: Bytes },
    /// Erase all keys of `shard`.
    ClearShard { shard: ShardId },
    /// Create a checkpoint soon: a shard transfer is waiting to become durable.
    CheckpointRequired,
}

/// Traffic class. Each has its own connection, so heartbeats never queue behind bulk data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Log,
    Transfer,
}

impl Lane {
    pub const ALL: [Lane; 3] = [Lane::Control, Lane::Log, Lane::Transfer];
}

/// A request for about `max_bytes` of `shard`, starting at the key `cursor`.
#[derive(Clone, Debug)]
pub struct ChunkRequest {
    pub shard: ShardId,
    /// Empty for the start of the shard.
    pub cursor: Bytes,
    pub max_bytes: usize,
    pub(crate) peer: NodeId,
    /// Invalidates the request when `peer` restarts before the driver answers.
    pub(crate) peer_nonce: Option<u64>,
    pub(crate) request_id: u64,
    /// Invalidates the request when the shard is cleared before the driver answers.
    pub(crate) discard_count: u64,
}

/// Replaces all earlier log records. It must be stored atomically with the applied state.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    pub id: u64,
    pub bytes: Bytes,
}

/// Empties `buffer` and returns its content. A small buffer is copied and kept, because growing a
/// new one would copy its content several times.
pub(crate) fn take_bytes(buffer: &mut Vec<u8>) -> Bytes {
    if buffer.len() > MAX_REUSED_BUFFER_BYTES {
        return std::mem::take(buffer).into();
    }
    let bytes = Bytes::copy_from_slice(buffer);
    buffer.clear();
    bytes
}
