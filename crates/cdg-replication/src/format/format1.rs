//! Reads the checkpoint and the records of format 1, until the first new checkpoint replaces them.
//!
//! ```text
//! checkpoint  = 1:u8 cluster_id node_id shard_count base{shard_count + 1} record
//! base        = applied:position consistent_index flag [transfer:position cursor:bytes]
//! replica set = position voters:nodes learners:nodes flag [membership]
//! membership  = count (node state:u8 address)* group_count nodes*
//! control     = replica set
//! ```
//!
//! `cluster_id` is the low half of today's ID. Records have today's layout around these values.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::Reader;
use raft::eraftpb::Entry;

use super::fields::{
    ControlEntry, DecodeResult, find_mismatch, read_copy, read_counter, read_entry_with,
    read_members, read_nodes, read_option, read_position, validate_replica_set,
};
use super::group_base::GroupBase;
use crate::group::{ConsistencyBound, TransferProgress};
use crate::history::History;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Config, Mismatch};

pub(super) const VERSION: u8 = 1;

pub(super) fn read_identity(
    reader: &mut Reader,
    config: &Config,
) -> DecodeResult<Option<Mismatch>> {
    let cluster_id = (config.cluster_id >> 64 << 64) | u128::from(reader.read_varint()?);
    let fields = [0, reader.read_varint()?, reader.read_varint()?];
    Ok(find_mismatch(config, cluster_id, fields))
}

pub(super) fn read_base(reader: &mut Reader) -> DecodeResult<GroupBase> {
    let (applied, index) = (read_position(reader)?, read_counter(reader)?);
    let transfer = read_option(reader, |reader| {
        Ok((read_position(reader)?, read_copy(reader)?))
    })?;
    // The term of `index` was not stored. This one is not higher.
    let term = transfer
        .as_ref()
        .map_or(applied.term, |(position, _)| position.term);
    Ok(GroupBase {
        applied,
        consistency: ConsistencyBound {
            position: LogPosition { term, index },
            source_term: term,
        },
        transfer: transfer.map(|(position, cursor)| {
            TransferProgress::new_copy(position, History::default(), cursor)
        }),
        ..GroupBase::default()
    })
}

pub(super) fn read_replica_set(reader: &mut Reader) -> DecodeResult<ReplicaSet> {
    validate_replica_set(ReplicaSet {
        position: read_position(reader)?,
        voters: read_nodes(reader)?,
        learners: read_nodes(reader)?,
        membership: read_option(reader, |reader| read_members(reader, |_| Ok(None)))?.map(Arc::new),
        ..ReplicaSet::default()
    })
}

pub(super) fn read_entry(reader: &mut Reader, source: &Bytes, index: u64) -> DecodeResult<Entry> {
    read_entry_with(reader, source, index, |reader| {
        let replicas = read_replica_set(&mut Reader::new(reader.read_bytes()?))?;
        Ok(ControlEntry::Replicas(replicas).encode())
    })
}
