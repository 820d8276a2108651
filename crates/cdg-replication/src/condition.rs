//! What can be wrong with a running node. Every packet carries the conditions of its sender.

use enumset::{EnumSet, EnumSetType, enum_set};
use serde::{Deserialize, Serialize};

/// The order of the variants is their bit order in packets.
#[derive(Debug, EnumSetType, Serialize, Deserialize)]
#[enumset(serialize_repr = "list")]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    ShuttingDown,
    /// No write has completed for a second.
    StalledDisk,
    /// Log syncs take several times as long as on the other nodes.
    SlowDisk,
    /// Round trips to all peers take several times as long as those between the peers, because
    /// of the node's link or of pauses.
    SlowResponses,
    /// The free space is below the reserve.
    LowDiskSpace,
    /// The free space is below half of the reserve, or writes fail.
    FullDisk,
    ExpiringCertificate,
    InvalidCertificate,
    /// A reachable peer has the history of another forced recovery.
    DivergedHistory,
    /// Damaged key ranges are being copied from peers.
    DamagedData,
    /// No peer reaches the client port of the node, or it reaches that of no peer.
    BlockedClientPort,
    /// The recovery of a voter has waited for a report for several heartbeats.
    BlockedRecovery,
    /// The node has copies of shards that a forced recovery has replaced, and has not uploaded their deltas.
    DisplacedShards,
}

pub type Conditions = EnumSet<Condition>;

impl Condition {
    pub(crate) const SLOW: Conditions = enum_set!(Self::SlowDisk | Self::SlowResponses);
    /// A node with one of these hands over its leaderships.
    pub(crate) const REQUIRES_HANDOVER: Conditions = enum_set!(
        Self::SLOW
            | Self::ShuttingDown
            | Self::LowDiskSpace
            | Self::InvalidCertificate
            | Self::BlockedClientPort
    );
    /// A node with one of these leads only if no other replica does.
    pub(crate) const REFUSES_LEADERSHIP: Conditions =
        enum_set!(Self::REQUIRES_HANDOVER | Self::StalledDisk | Self::DamagedData);
    /// A cluster is not healthy while a node that holds replicas has one of these.
    pub(crate) const UNHEALTHY: Conditions = enum_set!(
        Self::LowDiskSpace
            | Self::FullDisk
            | Self::InvalidCertificate
            | Self::DamagedData
            | Self::BlockedClientPort
    );

    /// The name in the status and in metrics, which is also the serialized form.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::ShuttingDown => "shutting_down",
            Self::StalledDisk => "stalled_disk",
            Self::SlowDisk => "slow_disk",
            Self::SlowResponses => "slow_responses",
            Self::LowDiskSpace => "low_disk_space",
            Self::FullDisk => "full_disk",
            Self::ExpiringCertificate => "expiring_certificate",
            Self::InvalidCertificate => "invalid_certificate",
            Self::DivergedHistory => "diverged_history",
            Self::DamagedData => "damaged_data",
            Self::BlockedClientPort => "blocked_client_port",
            Self::BlockedRecovery => "blocked_recovery",
            Self::DisplacedShards => "displaced_shards",
        }
    }
}
