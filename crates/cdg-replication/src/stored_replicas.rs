//! Reads the replicas of a node that is not started.

use bytes::Bytes;

use crate::format::checkpoint::read_checkpoint;
use crate::format::record::{StoredNode, replay_record};
use crate::{Config, NodeId, OpenError, ShardId};

/// A replica that is not in the middle of a transfer.
pub struct StoredReplica {
    pub shard: ShardId,
    pub voters: Vec<NodeId>,
    /// The term and the index of the entry that has committed `voters`.
    pub voters_position: (u64, u64),
    /// Whether the applied state of the checkpoint is still part of the replica.
    pub has_applied_state: bool,
    /// Those that follow the checkpoint, including any that were never committed.
    pub payloads: Vec<Bytes>,
}

/// The arguments are those of [`crate::Replication::open`]. A node that has never run has no replicas.
pub fn list_stored_replicas(
    config: &Config,
    checkpoint: Option<Bytes>,
    records: Vec<Bytes>,
) -> Result<Vec<StoredReplica>, OpenError> {
    let mut stored = StoredNode::new(config.shard_count as usize + 1);
    if let Some(checkpoint) = checkpoint {
        read_checkpoint(config, &mut stored, &checkpoint)?;
    }
    for record in records {
        replay_record(&mut stored, &record)?;
    }
    let groups = (0..config.shard_count)
        .zip(&stored.groups)
        .filter(|(_, group)| {
            let position = group.log.get_last_position();
            !stored.incarnations.is_empty()
                && group.replicas.contains(config.node_id)
                && group.transfer.is_none()
                && position.index > 0
                && position >= group.consistency.position
        });
    let replicas = groups.map(|(shard, group)| StoredReplica {
        shard,
        voters: group.replicas.voters.clone(),
        voters_position: (group.replicas.position.term, group.replicas.position.index),
        has_applied_state: !group.is_discarded,
        payloads: group.log.list_payloads(0),
    });
    Ok(replicas.collect())
}
