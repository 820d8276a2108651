//! Failures that prevent a node from opening or from continuing.

use cdg_delta::DecodeError;
use cdg_replication::{OpenError, ShardId};
use cdg_storage::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Replication(#[from] OpenError),
    /// Every replica has the same entry, so this is not local corruption. A newer release may
    /// have proposed it.
    #[error("cannot decode a committed write batch of shard {shard}: {source}")]
    InvalidBatch { shard: ShardId, source: DecodeError },
    #[error("cannot write the restart marker: {0}")]
    RestartMarker(#[source] std::io::Error),
    #[error(
        "cannot save shard {shard}, whose entries a forced recovery has replaced: {source}; the node keeps \
         them and stops. Free disk space for a copy of the shard, or empty the data directory to give them up"
    )]
    DisplacedShard {
        shard: ShardId,
        source: crate::SaveError,
    },
    #[error("the data directory already holds a node")]
    AlreadyExists,
    #[error("another process with this node ID has the higher incarnation number {number}")]
    Superseded { number: u64 },
}

impl NodeError {
    /// Returns whether local data is damaged, so that other replicas can repair it.
    pub fn is_corruption(&self) -> bool {
        matches!(
            self,
            Self::Storage(StorageError::Corrupt { .. }) | Self::Replication(OpenError::Corrupt(_))
        )
    }
}
