//! The settings of one node.

use cdg_host::HostConfig;
use cdg_storage::StorageConfig;

#[derive(Clone)]
pub struct NodeConfig {
    pub replication: cdg_replication::Config,
    pub host: HostConfig,
    pub storage: StorageConfig,
}

impl NodeConfig {
    pub fn new(replication: cdg_replication::Config) -> Self {
        Self {
            host: HostConfig {
                shard_count: replication.shard_count,
                ..HostConfig::default()
            },
            storage: StorageConfig::default(),
            replication,
        }
    }

    /// Returns host and storage limits that tests reach after a few writes.
    pub fn new_tiny(replication: cdg_replication::Config) -> Self {
        Self {
            host: HostConfig::new_tiny(replication.shard_count),
            storage: StorageConfig::new_tiny(),
            replication,
        }
    }
}
