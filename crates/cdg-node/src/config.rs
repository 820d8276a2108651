//! The settings of one node.

use std::sync::Arc;

use cdg_host::HostConfig;
use cdg_storage::{DiskFile, StorageConfig};

#[derive(Clone)]
pub struct NodeConfig {
    pub replication: cdg_replication::Config,
    pub host: HostConfig,
    pub storage: StorageConfig,
    /// A file of this node alone, which no copy of its disk contains and a reboot removes. Without it,
    /// every start waits for the reports of the other nodes.
    pub restart_marker: Option<Arc<dyn DiskFile>>,
}

impl NodeConfig {
    pub fn new(replication: cdg_replication::Config) -> Self {
        Self {
            host: HostConfig {
                shard_count: replication.shard_count,
                ..HostConfig::default()
            },
            storage: StorageConfig::default(),
            restart_marker: None,
            replication,
        }
    }

    /// Returns host and storage limits that tests reach after a few writes.
    pub fn new_tiny(replication: cdg_replication::Config) -> Self {
        Self {
            host: HostConfig::new_tiny(replication.shard_count),
            storage: StorageConfig::new_tiny(),
            restart_marker: None,
            replication,
        }
    }
}
