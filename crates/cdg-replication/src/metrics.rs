//! The counters and gauges of replication.

use serde::{Deserialize, Serialize};

use crate::Conditions;

/// Counters since the node opened, and gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metrics {
    pub conditions: Conditions,
    /// Counter: times that this node became the serving leader of a group.
    pub leader_change_count: u64,
    pub led_shard_count: u64,
    /// This node's replicas that have not recovered and caught up, plus the groups whose replica
    /// set it does not know yet.
    pub recovering_replica_count: u64,
    /// Committed entries that the slowest replica of any group led by this node lacks.
    pub max_lag_entries: u64,
    /// Memory held by log entries.
    pub retained_bytes: u64,
    /// Counter: finished incoming shard transfers.
    pub transfer_count: u64,
    /// Counter: bytes received by shard transfers.
    pub transfer_bytes: u64,
    /// Counter: replicas that finished recovery by the operator's command.
    pub forced_recovery_count: u64,
    /// The forced recoveries that have excluded members from the quorum.
    pub forced_quorum_count: u64,
    /// Counter: groups whose divergent history this node has discarded.
    pub discarded_history_count: u64,
    /// Replicas that were erased because a leader of a later epoch lacked their committed entries.
    pub discarded_log_count: u64,
}
