//! The identifiers that tell clusters, and restored copies of one cluster, apart.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Random, and unchanged by a restore or a replacement of the cluster secret. Each bootstrap replaces its second half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

/// Zero in a new cluster, and after a restore its first timeline, in little-endian order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreId(#[serde(with = "hex")] pub [u8; 8]);

/// The bytes of a cluster ID that a bootstrap takes from the cluster directory.
const DIRECTORY_PREFIX_BYTES: usize = 8;

impl ClusterId {
    /// Returns the ID of a new cluster that is bootstrapped from the directory of `self`.
    pub(crate) fn generate_bootstrap_id(self) -> Self {
        let mut id: [u8; 16] = rand::random();
        id[..DIRECTORY_PREFIX_BYTES].copy_from_slice(&self.0[..DIRECTORY_PREFIX_BYTES]);
        Self(id)
    }

    /// Returns whether both IDs come from one cluster directory, although perhaps from different bootstraps.
    pub(crate) fn shares_directory(self, other: Self) -> bool {
        self.0[..DIRECTORY_PREFIX_BYTES] == other.0[..DIRECTORY_PREFIX_BYTES]
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}
