//! Fixed limits of a cluster.

/// Largest proposal or transfer chunk.
pub const MAX_PAYLOAD_BYTES: usize = 192 << 20;

pub(crate) const MAX_MEMBER_COUNT: usize = 128;

pub(crate) const MAX_ADDRESS_BYTES: usize = 300;

pub(crate) const MAX_ZONE_BYTES: usize = 64;

pub(crate) const REPLICATION_FACTOR: usize = 3;
