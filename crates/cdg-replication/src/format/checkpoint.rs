//! Checkpoints: what a node needs, beside its applied state, to drop all earlier log records.
//!
//! ```text
//! checkpoint = version:u8 cluster_id node_id shard_count base{shard_count + 1} record
//! base       = applied:position consistent_index flag [transfer:position cursor:bytes]
//! ```
//!
//! The trailing record holds each group's vote, replica set and unapplied entries.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes};

use super::fields::{read_flag, read_position, read_shared, write_position, write_varints};
use super::record::{Change, StoredGroup, replay_record, write_change};
use crate::group::{ReplicaLog, TransferProgress};
use crate::membership::Membership;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Config, GroupId, OpenError, ShardId};

const VERSION: u8 = 1;

pub(crate) struct CheckpointWriter {
    output: Vec<u8>,
    record: Vec<u8>,
    next_group: GroupId,
}

impl CheckpointWriter {
    pub fn new(config: &Config) -> Self {
        let mut output = vec![VERSION];
        write_varints(
            &mut output,
            config.list_identity_fields().map(|(_, value)| value),
        );
        Self {
            output,
            record: Vec::new(),
            next_group: 0,
        }
    }

    /// Must be called once for each group, in order.
    pub fn add_group<'a>(
        &mut self,
        applied: LogPosition,
        consistent_index: u64,
        transfer: Option<&TransferProgress>,
        changes: impl IntoIterator<Item = Change<'a>>,
    ) {
        write_position(&mut self.output, applied);
        write_varints(
            &mut self.output,
            [consistent_index, transfer.is_some().into()],
        );
        if let Some(transfer) = transfer {
            write_position(&mut self.output, transfer.position);
            write_bytes(&mut self.output, &transfer.cursor);
        }
        for change in changes {
            write_change(&mut self.record, self.next_group, change);
        }
        self.next_group += 1;
    }

    pub fn finish(mut self) -> Bytes {
        self.output.append(&mut self.record);
        self.output.into()
    }
}

/// Returns the first checkpoint of a founding node of a new cluster, whose members are
/// `config.seeds`. All founders must have the same seeds.
///
/// Creation is explicit: a node that opens without a checkpoint only joins an existing cluster.
pub fn create_initial_checkpoint(config: &Config) -> Bytes {
    let membership = Arc::new(Membership::create_initial(config));
    let position = LogPosition::INITIAL;
    let mut writer = CheckpointWriter::new(config);
    for group in 0..=config.shard_count {
        let replicas = ReplicaSet {
            position,
            voters: membership.get_target(group).to_vec(),
            learners: Vec::new(),
            membership: (group == config.shard_count).then(|| membership.clone()),
        };
        let is_replica = replicas.contains(config.node_id);
        let applied = if is_replica {
            position
        } else {
            LogPosition::default()
        };
        let vote = Change::Vote {
            term: position.term,
            vote: 0,
        };
        writer.add_group(applied, 0, None, [vote, Change::Replicas(&replicas)]);
    }
    writer.finish()
}

/// Returns the shards, in ascending order, of which [`create_initial_checkpoint`] makes this node a
/// replica. The node must hold no data of other shards, because nothing would ever erase it.
pub fn list_initial_shards(config: &Config) -> Vec<ShardId> {
    let membership = Membership::create_initial(config);
    (0..config.shard_count)
        .filter(|&shard| membership.get_target(shard).contains(&config.node_id))
        .collect()
}

/// Loads `checkpoint` into `groups`, which must have default values.
pub(crate) fn read_checkpoint(
    config: &Config,
    groups: &mut [StoredGroup],
    checkpoint: &Bytes,
) -> Result<(), OpenError> {
    let reader = &mut Reader::new(checkpoint);
    reader.expect_version(VERSION)?;
    for (name, configured) in config.list_identity_fields() {
        let stored = reader.read_varint()?;
        if stored != configured {
            return Err(OpenError::Mismatch {
                name,
                stored,
                configured,
            });
        }
    }
    for group in groups.iter_mut() {
        let applied = read_position(reader)?;
        (group.log, group.commit_index) = (ReplicaLog::new(applied), applied.index);
        group.consistent_index = reader.read_varint()?;
        if read_flag(reader)? {
            let position = read_position(reader)?;
            if applied.index != 0 || position.index == 0 {
                return Err(DecodeError::Invalid("transfer position").into());
            }
            let cursor = read_shared(reader, checkpoint)?;
            group.transfer = Some(TransferProgress { position, cursor });
        }
    }
    Ok(replay_record(
        groups,
        &checkpoint.slice_ref(reader.get_remaining()),
    )?)
}
