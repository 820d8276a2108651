//! The identifiers that tell clusters, and restored copies of one cluster, apart.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Random, and unchanged by a restore or a replacement of the cluster secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

/// Zero in a new cluster, and after a restore its first timeline, in little-endian order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreId(#[serde(with = "hex")] pub [u8; 8]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}
