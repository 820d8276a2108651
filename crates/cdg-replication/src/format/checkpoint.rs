//! Checkpoints: what a node needs, beside its applied state, to drop all earlier log records.
//!
//! ```text
//! checkpoint  = version:u8 identity base{shard_count + 1} record
//! base        = applied:position history consistency flag [journal] flag [transfer]
//! consistency = position source_term
//! journal     = start:position last_index
//! transfer    = flag [key range] is_repair:flag flag [position history index operation]
//! ```
//!
//! The trailing record holds the incarnations, and each group's vote, replica set and unapplied
//! entries.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

use super::fields::{
    DecodeResult, read_counter, read_flag, read_history, read_identity, read_journal_cursor,
    read_key_range, read_option, read_position, write_identity, write_key_range, write_option,
    write_position, write_varints,
};
use super::group_base::GroupBase;
use super::record::{Change, StoredNode, replay_record, write_change};
use super::{VERSION, VectoredBuffer, format1};
use crate::group::{ConsistencyBound, JournalRange, ReplicaLog, TransferProgress, TransferTarget};
use crate::incarnation::IncarnationTable;
use crate::membership::Membership;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Config, GroupId, OpenError, ShardId};

pub(crate) struct CheckpointWriter {
    output: Vec<u8>,
    record: VectoredBuffer,
    next_group: GroupId,
}

impl CheckpointWriter {
    pub fn new(config: &Config, incarnations: &IncarnationTable) -> Self {
        let (mut output, mut record) = (vec![VERSION], VectoredBuffer::default());
        write_identity(&mut output, config, config.node_id);
        for (&node, &incarnation) in incarnations {
            write_change(&mut record, 0, Change::Incarnation(node, incarnation));
        }
        Self {
            output,
            record,
            next_group: 0,
        }
    }

    /// Must be called once for each group, in order.
    pub fn add_group<'a>(
        &mut self,
        base: &GroupBase,
        changes: impl IntoIterator<Item = Change<'a>>,
    ) {
        let output = &mut self.output;
        write_position(output, base.applied);
        write_bytes(output, base.history.as_bytes());
        write_position(output, base.consistency.position);
        write_varint(output, base.consistency.source_term);
        write_option(output, base.journal, |output, journal| {
            write_position(output, journal.start);
            write_varint(output, journal.last_index);
        });
        write_option(output, base.transfer.as_ref(), write_transfer);
        for change in changes {
            write_change(&mut self.record, self.next_group, change);
        }
        self.next_group += 1;
    }

    /// Returns the parts of the checkpoint, which share the large entries.
    pub fn finish(mut self) -> Vec<Bytes> {
        [vec![self.output.into()], self.record.take_parts()].concat()
    }
}

/// Returns the first checkpoint of a founding node of a new cluster, whose members are
/// `config.seeds`. All founders must have the same seeds.
///
/// Creation is explicit: a node that opens without a checkpoint only joins an existing cluster.
pub fn create_initial_checkpoint(config: &Config) -> Bytes {
    let membership = Arc::new(Membership::create_initial(config));
    let position = LogPosition::INITIAL;
    let mut writer = CheckpointWriter::new(config, &IncarnationTable::new());
    for group in 0..=config.shard_count {
        let replicas = ReplicaSet {
            position,
            voters: membership.get_target(group).to_vec(),
            membership: (group == config.shard_count).then(|| membership.clone()),
            ..ReplicaSet::default()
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
        let base = GroupBase {
            applied,
            ..GroupBase::default()
        };
        writer.add_group(&base, [vote, Change::Replicas(&replicas)]);
    }
    writer.finish().concat().into()
}

/// Returns the shards, in ascending order, of which [`create_initial_checkpoint`] makes this node a
/// replica. The node must hold no data of other shards, because nothing would ever erase it.
pub fn list_initial_shards(config: &Config) -> Vec<ShardId> {
    let membership = Membership::create_initial(config);
    (0..config.shard_count)
        .filter(|&shard| membership.get_target(shard).contains(&config.node_id))
        .collect()
}

/// Loads `checkpoint` into `node`, which must have default values.
pub(crate) fn read_checkpoint(
    config: &Config,
    node: &mut StoredNode,
    checkpoint: &Bytes,
) -> Result<(), OpenError> {
    let reader = &mut Reader::new(checkpoint);
    let is_format1 = node.read_version(reader)? == format1::VERSION;
    let read_identity = if is_format1 {
        format1::read_identity
    } else {
        read_identity
    };
    let read_base = if is_format1 {
        format1::read_base
    } else {
        read_base
    };
    if let Some(mismatch) = read_identity(reader, config)? {
        return Err(OpenError::Mismatch(mismatch));
    }
    for group in &mut node.groups {
        let base = read_base(reader)?;
        let target = base
            .transfer
            .as_ref()
            .and_then(|transfer| transfer.target.as_ref());
        if target.is_some_and(|target| target.position.index <= base.applied.index) {
            return Err(DecodeError::Invalid("transfer position").into());
        }
        if base
            .journal
            .is_some_and(|journal| journal.last_index != base.applied.index)
        {
            return Err(DecodeError::Invalid("journal range").into());
        }
        (group.log, group.commit_index) = (
            ReplicaLog::new(base.applied, base.history),
            base.applied.index,
        );
        (group.consistency, group.journal, group.transfer) =
            (base.consistency, base.journal, base.transfer);
    }
    Ok(replay_record(
        node,
        &checkpoint.slice_ref(reader.get_remaining()),
    )?)
}

fn read_base(reader: &mut Reader) -> DecodeResult<GroupBase> {
    Ok(GroupBase {
        applied: read_position(reader)?,
        history: read_history(reader)?,
        consistency: ConsistencyBound {
            position: read_position(reader)?,
            source_term: read_counter(reader)?,
        },
        journal: read_option(reader, |reader| {
            Ok(JournalRange {
                start: read_position(reader)?,
                last_index: read_counter(reader)?,
            })
        })?,
        transfer: read_option(reader, read_transfer)?,
    })
}

fn write_transfer(output: &mut Vec<u8>, transfer: &TransferProgress) {
    write_option(output, transfer.keys.as_ref(), write_key_range);
    output.push(transfer.is_repair.into());
    write_option(output, transfer.target.as_ref(), |output, target| {
        write_position(output, target.position);
        write_bytes(output, target.history.as_bytes());
        write_varints(output, [target.cursor.index, target.cursor.operation]);
    });
}

fn read_transfer(reader: &mut Reader) -> DecodeResult<TransferProgress> {
    Ok(TransferProgress {
        keys: read_option(reader, read_key_range)?,
        is_repair: read_flag(reader)?,
        target: read_option(reader, |reader| {
            Ok(TransferTarget {
                position: read_position(reader)?,
                history: read_history(reader)?,
                cursor: read_journal_cursor(reader)?,
            })
        })?,
    })
}
