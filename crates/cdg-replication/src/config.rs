//! Settings, limits and timing constants.

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_wire::Version;

use crate::limits::{MAX_ADDRESS_BYTES, MAX_MEMBER_COUNT, MAX_ZONE_BYTES, REPLICATION_FACTOR};
use crate::{NodeId, OpenError};

/// Interval at which the driver calls [`crate::Replication::handle_tick`].
pub const TICK_INTERVAL_MS: u64 = 100;
pub const DEFAULT_SHARD_COUNT: u32 = 256;
/// Largest packet or log record.
pub const MAX_PACKET_BYTES: usize = 200 << 20;

pub(crate) const MAX_SHARD_COUNT: u32 = 4096;
/// Limit for members, former members and nodes that are known only from their packets.
pub(crate) const MAX_PEER_COUNT: usize = 64 * MAX_MEMBER_COUNT;
/// A group has one extra voter while a replica moves. This also limits its learners.
pub(crate) const MAX_VOTER_COUNT: usize = REPLICATION_FACTOR + 1;
/// Size limit of an append message with more than one entry.
pub(crate) const MAX_APPEND_BYTES: usize = 512 << 10;
/// An entry of this size belongs to a large upload. Live edits are smaller.
pub(crate) const MIN_BACKLOG_ENTRY_BYTES: usize = 16 << 10;
/// The Raft library counts at least 4 bytes for each entry.
pub(crate) const MAX_APPEND_ENTRY_COUNT: usize = MAX_APPEND_BYTES / 4;

pub(crate) const HEARTBEAT_TICKS: u64 = 2;
/// Silence after which clients are no longer redirected to a peer at once.
pub(crate) const SUSPICION_TICKS: u64 = 3 * HEARTBEAT_TICKS;
/// Silence after which a follower campaigns and a peer counts as unreachable.
pub(crate) const ELECTION_TICKS: u64 = 18;
/// Silence after which a voter becomes a learner, so that a restart does not wait for it.
pub(crate) const DEMOTION_TICKS: u64 = 100;
/// Interval at which a leader repeats its announcement to every node.
pub(crate) const ANNOUNCEMENT_TICKS: u64 = 10;
/// A node whose disk makes no progress for this long accepts no new leadership.
pub(crate) const MAX_STALLED_TICKS: u64 = 10;

/// Settings of one node. They must not be stored only in its data directory.
#[derive(Clone, Debug)]
pub struct Config {
    /// Equal on all nodes. Packets and checkpoints of another cluster are refused.
    pub cluster_id: u128,
    /// Zero unless the cluster was restored from a backup. Equal on all nodes.
    pub restore_id: u64,
    /// The bits of the timeline that forced recoveries change. Equal on all nodes.
    pub recovery_mask: u64,
    /// The version of a new cluster, or the one that the data directory has stored.
    pub version: Version,
    pub node_id: NodeId,
    /// Addresses of this node and of the founding members, or of any current members.
    pub seeds: BTreeMap<NodeId, String>,
    /// The zones of the founding members that have one. Only the creation of a cluster reads them.
    pub zones: BTreeMap<NodeId, String>,
    /// The process takes an incarnation number above this; see [`crate::Output::Superseded`].
    pub superseding_incarnation: u64,
    /// The last [`crate::Output::ResumeState`] of the previous process.
    pub resume_state: Option<Bytes>,
    /// Whether the disk has every record and checkpoint that was reported as persisted to that process.
    pub is_disk_current: bool,
    /// Equal on all nodes, and fixed for the lifetime of the cluster.
    pub shard_count: u32,
    /// Budget for applied entries kept in memory for lagging replicas. A replica that falls
    /// further behind receives the keys that have changed.
    pub max_retained_bytes: usize,
    /// Unsynced or unapplied bytes above which the node reports overload.
    pub max_pending_bytes: usize,
    pub transfer_chunk_bytes: usize,
    /// Rate limit of all incoming shard transfers together.
    pub transfer_bytes_per_tick: usize,
    /// Silence after which a node's replicas are created again on other nodes.
    pub lost_node_ticks: u64,
    /// Returns a payload with only the erasures of an entry or a journal chunk, if it has any.
    pub extract_erasures: fn(&Bytes) -> Option<Bytes>,
}

impl Config {
    pub fn new(cluster_id: u128, node_id: NodeId, seeds: BTreeMap<NodeId, String>) -> Self {
        Self {
            cluster_id,
            restore_id: 0,
            recovery_mask: u64::MAX,
            version: Version::LATEST,
            node_id,
            seeds,
            zones: BTreeMap::new(),
            superseding_incarnation: 0,
            resume_state: None,
            is_disk_current: false,
            shard_count: DEFAULT_SHARD_COUNT,
            max_retained_bytes: 48 << 20,
            max_pending_bytes: 128 << 20,
            transfer_chunk_bytes: 1 << 20,
            transfer_bytes_per_tick: 48 << 20,
            lost_node_ticks: 5 * 60 * 1000 / TICK_INTERVAL_MS,
            extract_erasures: |_| None,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), OpenError> {
        let problem = if self.seeds.contains_key(&0) {
            "node IDs must be nonzero"
        } else if !self.seeds.contains_key(&self.node_id) {
            "seeds must contain node_id"
        } else if self.seeds.len() > MAX_MEMBER_COUNT {
            "seeds must have at most 128 entries"
        } else if !self.seeds.values().all(|address| is_valid_address(address)) {
            "addresses must have 1 to 300 bytes"
        } else if !self.zones.values().all(|zone| is_valid_zone(zone)) {
            "zones must have 1 to 64 bytes"
        } else if !(1..=MAX_SHARD_COUNT).contains(&self.shard_count) {
            "shard_count must be between 1 and 4096"
        } else if self.transfer_chunk_bytes == 0 || self.transfer_bytes_per_tick == 0 {
            "transfer_chunk_bytes and transfer_bytes_per_tick must be nonzero"
        } else {
            return Ok(());
        };
        Err(OpenError::InvalidConfig(problem))
    }
}

pub(crate) fn is_valid_address(address: &str) -> bool {
    (1..=MAX_ADDRESS_BYTES).contains(&address.len())
}

pub fn is_valid_zone(zone: &str) -> bool {
    (1..=MAX_ZONE_BYTES).contains(&zone.len())
}
