//! Records of the node log. Each holds changes to any number of groups, and every prefix of the
//! changes is a consistent state.
//!
//! ```text
//! record = version:u8 (group change)*
//! change = 0 term vote | 1 commit_index | 2 replica_set | 3 index entry | 4 (discard)
//!        | 5 node incarnation (for the whole node; `group` is 0)
//! ```

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use raft::eraftpb::Entry;

use super::fields::{
    DecodeResult, read_counter, read_entry, read_incarnation, read_node, read_replica_set,
    write_entry, write_incarnation, write_replica_set, write_varints,
};
use super::{VERSION, VectoredBuffer, format1};
use crate::group::{ConsistencyBound, JournalRange, ReplicaLog, TransferProgress};
use crate::incarnation::{Incarnation, IncarnationTable};
use crate::replica_set::ReplicaSet;
use crate::{GroupId, NodeId};

const VOTE: u64 = 0;
const COMMIT: u64 = 1;
const REPLICAS: u64 = 2;
const ENTRY: u64 = 3;
const DISCARD: u64 = 4;
const INCARNATION: u64 = 5;

pub(crate) enum Change<'a> {
    Vote {
        term: u64,
        vote: u64,
    },
    Commit(u64),
    Replicas(&'a ReplicaSet),
    /// Appends an entry, replacing any entries from its index on.
    Entry(&'a Entry),
    /// Erases the log and the applied state. The term, vote and replica set remain.
    Discard,
    Incarnation(NodeId, Incarnation),
}

/// The durable state of a node, rebuilt from a checkpoint and the records after it.
pub(crate) struct StoredNode {
    pub groups: Vec<StoredGroup>,
    pub incarnations: IncarnationTable,
    pub has_format1_data: bool,
}

impl StoredNode {
    pub fn new(group_count: usize) -> Self {
        Self {
            groups: (0..group_count).map(|_| StoredGroup::default()).collect(),
            incarnations: IncarnationTable::new(),
            has_format1_data: false,
        }
    }

    pub(super) fn read_version(&mut self, reader: &mut Reader) -> DecodeResult<u8> {
        let version = reader.read_u8()?;
        match version {
            VERSION => {}
            format1::VERSION => self.has_format1_data = true,
            _ => return Err(DecodeError::UnsupportedVersion(version)),
        }
        Ok(version)
    }
}

#[derive(Default)]
pub(crate) struct StoredGroup {
    pub term: u64,
    pub vote: u64,
    pub commit_index: u64,
    pub consistency: ConsistencyBound,
    pub journal: Option<JournalRange>,
    pub replicas: ReplicaSet,
    pub log: ReplicaLog,
    pub transfer: Option<TransferProgress>,
    /// The applied state of the checkpoint was discarded afterwards.
    pub is_discarded: bool,
}

/// Appends `change` to the record in `buffer`, which may be empty.
pub(crate) fn write_change(buffer: &mut VectoredBuffer, group: GroupId, change: Change) {
    let record = &mut buffer.inline;
    if record.is_empty() {
        record.push(VERSION);
    }
    write_varint(record, group.into());
    match change {
        Change::Vote { term, vote } => write_varints(record, [VOTE, term, vote]),
        Change::Commit(index) => write_varints(record, [COMMIT, index]),
        Change::Replicas(replicas) => {
            write_varint(record, REPLICAS);
            write_replica_set(record, replicas);
        }
        Change::Entry(entry) => {
            write_varints(record, [ENTRY, entry.index]);
            write_entry(buffer, entry);
        }
        Change::Discard => write_varint(record, DISCARD),
        Change::Incarnation(node, incarnation) => {
            write_varints(record, [INCARNATION, node]);
            write_incarnation(record, incarnation);
        }
    }
}

pub(crate) fn replay_record(node: &mut StoredNode, record: &Bytes) -> DecodeResult<()> {
    let reader = &mut Reader::new(record);
    let is_format1 = node.read_version(reader)? == format1::VERSION;
    let read_replica_set = if is_format1 {
        format1::read_replica_set
    } else {
        read_replica_set
    };
    let read_entry = if is_format1 {
        format1::read_entry
    } else {
        read_entry
    };
    while !reader.is_empty() {
        let group = node.groups.get_mut(reader.read_u32()? as usize);
        let group = group.ok_or(DecodeError::Invalid("group ID"))?;
        let last_index = group.log.get_last_position().index;
        match reader.read_varint()? {
            VOTE => (group.term, group.vote) = (read_counter(reader)?, reader.read_varint()?),
            COMMIT => {
                group.commit_index = read_counter(reader)?.max(group.commit_index);
                if group.commit_index > last_index {
                    return Err(DecodeError::Invalid("commit index past the end of the log"));
                }
            }
            REPLICAS => group.replicas = read_replica_set(reader)?,
            ENTRY => {
                let index = read_counter(reader)?;
                let entry = read_entry(reader, record, index)?;
                if last_index == 0 || !(group.commit_index + 1..=last_index + 1).contains(&index) {
                    return Err(DecodeError::Invalid(
                        "entry index outside the uncommitted log",
                    ));
                }
                if !(1..=group.term).contains(&entry.term) {
                    return Err(DecodeError::Invalid("entry term"));
                }
                group.log.append_entry(entry);
            }
            DISCARD => {
                (group.log, group.commit_index, group.consistency) = Default::default();
                (group.transfer, group.is_discarded) = (None, true);
            }
            INCARNATION => {
                node.incarnations
                    .insert(read_node(reader)?, read_incarnation(reader)?);
            }
            _ => return Err(DecodeError::Invalid("record tag")),
        }
    }
    Ok(())
}
