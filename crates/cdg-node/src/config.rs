//! The settings of one node.

use std::sync::Arc;

use cdg_host::HostConfig;
use cdg_storage::{DiskFile, StorageConfig};

use crate::{DisplacedShardStore, ObjectReader};

const DEFAULT_LINK_WINDOW_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct NodeConfig {
    pub replication: cdg_replication::Config,
    pub host: HostConfig,
    pub storage: StorageConfig,
    /// The most bytes of large downloads that may be queued on the node's link.
    pub max_link_window_bytes: u64,
    /// A file of this node alone, which no copy of its disk contains and a reboot removes. Without it,
    /// every start waits for the reports of the other nodes.
    pub restart_marker: Option<Arc<dyn DiskFile>>,
    /// Without it, archived chunks are unavailable.
    pub objects: Option<Arc<dyn ObjectReader>>,
    /// Without it, the entries that a forced recovery replaces are lost.
    pub displaced_shards: Option<Arc<dyn DisplacedShardStore>>,
}

impl NodeConfig {
    pub fn new(replication: cdg_replication::Config) -> Self {
        Self {
            host: HostConfig {
                shard_count: replication.shard_count,
                ..HostConfig::default()
            },
            storage: StorageConfig::default(),
            objects: None,
            displaced_shards: None,
            restart_marker: None,
            max_link_window_bytes: DEFAULT_LINK_WINDOW_BYTES,
            replication,
        }
    }

    /// Returns host and storage limits that tests reach after a few writes.
    pub fn new_tiny(replication: cdg_replication::Config) -> Self {
        Self {
            host: HostConfig::new_tiny(replication.shard_count),
            storage: StorageConfig::new_tiny(),
            objects: None,
            displaced_shards: None,
            restart_marker: None,
            max_link_window_bytes: DEFAULT_LINK_WINDOW_BYTES,
            replication,
        }
    }
}
