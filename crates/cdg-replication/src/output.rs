//! Work that [`crate::Replication`] asks its driver to do.

use bytes::Bytes;
use cdg_wire::Version;

use crate::incarnation::Incarnation;
use crate::{NodeId, ShardId};

/// The driver must handle outputs in the order in which it polls them. A record or a packet is the
/// concatenation of its parts, of which the large ones are the payloads' own buffers.
#[derive(Debug)]
pub enum Output {
    /// Append `record` to the node log, fsync it, then call `handle_persisted`. `sequence` counts
    /// from 1 at each open. A record may be delayed, but never dropped.
    Persist {
        sequence: u64,
        record: Vec<Bytes>,
    },
    /// Deliver `packet` to `peer`. Loss, duplication and reordering are safe.
    Send {
        peer: NodeId,
        lane: Lane,
        packet: Vec<Bytes>,
    },
    /// Apply a committed payload. Payloads must be blind writes: after a shard transfer they are
    /// applied to a state that may already contain their effect, or that of later payloads.
    Apply {
        shard: ShardId,
        index: u64,
        payload: Bytes,
    },
    /// This node leads `shard` and has applied every earlier entry.
    LeadershipGained {
        shard: ShardId,
    },
    /// Pending reads are dropped. Pending proposals may or may not be applied later.
    LeadershipLost {
        shard: ShardId,
    },
    /// The applied state includes everything that was committed before `request_read`.
    ReadConfirmed {
        shard: ShardId,
        read_id: u64,
    },
    /// Read the shard's current state and call `handle_chunk_read`, unless a later request replaces it.
    ReadChunk(ChunkRequest),
    /// Erase `replaced_keys`, then apply a payload that another node passed to `handle_chunk_read`.
    WriteChunk {
        shard: ShardId,
        replaced_keys: Option<KeyRange>,
        payload: Bytes,
    },
    /// Before any later output, store a durable copy of the applied state of `shard` with the unapplied
    /// `payloads`. A forced recovery is about to replace entries that may have been acknowledged.
    SaveDisplacedShard {
        shard: ShardId,
        payloads: Vec<Bytes>,
        /// How many of the last `payloads` are not known to be committed.
        uncommitted_count: usize,
    },
    /// Erase all keys of `shard`.
    ClearShard {
        shard: ShardId,
    },
    AppendJournal(JournalAppend),
    /// Erase the journal of `shard`.
    ClearJournal {
        shard: ShardId,
    },
    /// Another process with this node ID has a higher incarnation. This instance handles no further
    /// packet: open the node again, with `number` as [`crate::Config::superseding_incarnation`].
    Superseded {
        number: u64,
    },
    /// Replace the previous state in the restart marker, before any other output of this batch takes
    /// effect. See [`crate::Config::resume_state`].
    ResumeState(Bytes),
    /// Create a checkpoint soon: a shard transfer or a migration is waiting to become durable.
    CheckpointRequired,
    /// Store the version before any later record or checkpoint, so that an earlier release refuses the
    /// directory. It is [`crate::Config::version`] at the next open.
    VersionRaised(Version),
}

/// Traffic class. Each has its own connection, so heartbeats never queue behind bulk data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Log,
    /// The appends of groups with large entries in flight.
    Backlog,
    Transfer,
}

impl Lane {
    pub const ALL: [Lane; 4] = [Lane::Control, Lane::Log, Lane::Backlog, Lane::Transfer];
}

/// Store which keys these applied entries wrote, together with the applied state.
#[derive(Clone, Debug)]
pub struct JournalAppend {
    pub shard: ShardId,
    /// Indexes and payloads, in ascending order.
    pub entries: Vec<(u64, Bytes)>,
}

/// The default value is a whole shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRange {
    pub start: Bytes,
    /// Exclusive. `None` is the end of the shard.
    pub end: Option<Bytes>,
}

/// One write of one log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JournalCursor {
    pub index: u64,
    pub operation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransferRange {
    Keys(KeyRange),
    /// The current values of the keys that were written from `start` through entry `last_index`.
    Journal {
        start: JournalCursor,
        last_index: u64,
    },
}

/// A request for about the first `max_bytes` of `range`.
#[derive(Clone, Debug)]
pub struct ChunkRequest {
    pub shard: ShardId,
    pub range: TransferRange,
    pub max_bytes: usize,
    pub(crate) peer: NodeId,
    /// Invalidates the request when `peer` restarts before the driver answers.
    pub(crate) peer_incarnation: Incarnation,
    pub(crate) request_id: u64,
    /// Invalidates the request when the shard is cleared or damaged before the driver answers.
    pub(crate) state_version: u64,
}

impl ChunkRequest {
    /// Whether the peer no longer waits for the `earlier` request.
    pub fn replaces(&self, earlier: &Self) -> bool {
        (self.peer, self.shard) == (earlier.peer, earlier.shard)
            && (self.peer_incarnation, self.request_id)
                >= (earlier.peer_incarnation, earlier.request_id)
    }
}

/// Replaces all earlier log records. It must be stored atomically with the applied state.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    pub id: u64,
    pub parts: Vec<Bytes>,
    /// To be added to the applied state first.
    pub journal_appends: Vec<JournalAppend>,
}
