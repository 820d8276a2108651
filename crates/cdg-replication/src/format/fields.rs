//! Values shared by packets, log records and checkpoints.
//!
//! ```text
//! position    = term index
//! nodes       = count node*
//! replica set = position voters:nodes learners:nodes flag [membership]
//! membership  = count (node state:u8 address)* group_count nodes*
//! entry       = term flag (payload | replica set as length-prefixed bytes)
//! ```

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use raft::eraftpb::Entry;

use crate::NodeId;
use crate::config::{MAX_MEMBER_COUNT, MAX_SHARD_COUNT, REPLICATION_FACTOR, is_valid_address};
use crate::membership::{Member, MemberState, Membership};
use crate::replica_set::{LogPosition, ReplicaSet};

pub(super) type DecodeResult<T> = Result<T, DecodeError>;

/// Bound on terms and indexes, so that arithmetic on them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;
/// A group has one extra voter while a replica moves.
const MAX_VOTER_COUNT: u64 = REPLICATION_FACTOR as u64 + 1;

pub(super) fn read_bounded(
    reader: &mut Reader,
    name: &'static str,
    limit: u64,
) -> DecodeResult<u64> {
    match reader.read_varint()? {
        value if value <= limit => Ok(value),
        value => Err(DecodeError::LimitExceeded { name, value, limit }),
    }
}

pub(super) fn read_counter(reader: &mut Reader) -> DecodeResult<u64> {
    read_bounded(reader, "term or index", MAX_COUNTER)
}

pub(super) fn read_flag(reader: &mut Reader) -> DecodeResult<bool> {
    Ok(read_bounded(reader, "flag", 1)? == 1)
}

/// Reads length-prefixed bytes without copying. `reader` must be reading from `source`.
pub(super) fn read_shared(reader: &mut Reader, source: &Bytes) -> DecodeResult<Bytes> {
    Ok(source.slice_ref(reader.read_bytes()?))
}

pub(super) fn read_address<'a>(reader: &mut Reader<'a>) -> DecodeResult<&'a str> {
    let address = reader.read_str()?;
    is_valid_address(address)
        .then_some(address)
        .ok_or(DecodeError::Invalid("address length"))
}

pub(super) fn write_varints<const N: usize>(output: &mut Vec<u8>, values: [u64; N]) {
    for value in values {
        write_varint(output, value);
    }
}

pub(super) fn write_position(output: &mut Vec<u8>, position: LogPosition) {
    write_varints(output, [position.term, position.index]);
}

pub(super) fn read_position(reader: &mut Reader) -> DecodeResult<LogPosition> {
    Ok(LogPosition {
        term: read_counter(reader)?,
        index: read_counter(reader)?,
    })
}

pub(super) fn read_node(reader: &mut Reader) -> DecodeResult<NodeId> {
    match reader.read_varint()? {
        0 => Err(DecodeError::Invalid("node ID 0")),
        node => Ok(node),
    }
}

pub(super) fn write_nodes(output: &mut Vec<u8>, nodes: &[NodeId]) {
    write_varint(output, nodes.len() as u64);
    for &node in nodes {
        write_varint(output, node);
    }
}

pub(super) fn read_nodes(reader: &mut Reader) -> DecodeResult<Vec<NodeId>> {
    let mut nodes = Vec::new();
    for _ in 0..read_bounded(reader, "replica count", MAX_VOTER_COUNT)? {
        let node = read_node(reader)?;
        if nodes.contains(&node) {
            return Err(DecodeError::Invalid("duplicate node ID"));
        }
        nodes.push(node);
    }
    Ok(nodes)
}

pub(super) fn write_replica_set(output: &mut Vec<u8>, replicas: &ReplicaSet) {
    write_position(output, replicas.position);
    write_nodes(output, &replicas.voters);
    write_nodes(output, &replicas.learners);
    output.push(replicas.membership.is_some().into());
    let Some(membership) = &replicas.membership else {
        return;
    };
    write_varint(output, membership.members.len() as u64);
    for (&node, member) in &membership.members {
        write_varint(output, node);
        output.push(match member.state {
            MemberState::Active => 0,
            MemberState::Draining => 1,
            MemberState::Leaving => 2,
            MemberState::Lost => 3,
        });
        write_bytes(output, member.address.as_bytes());
    }
    write_varint(output, membership.placement.len() as u64);
    for target in &membership.placement {
        write_nodes(output, target);
    }
}

pub(super) fn read_replica_set(reader: &mut Reader) -> DecodeResult<ReplicaSet> {
    let position = read_position(reader)?;
    let (voters, learners) = (read_nodes(reader)?, read_nodes(reader)?);
    let membership = if read_flag(reader)? {
        Some(Arc::new(read_membership(reader)?))
    } else {
        None
    };
    let replicas = ReplicaSet {
        position,
        voters,
        learners,
        membership,
    };
    if replicas.voters.is_empty() && replicas != ReplicaSet::default() {
        return Err(DecodeError::Invalid("replica set without voters"));
    }
    if replicas
        .learners
        .iter()
        .any(|node| replicas.voters.contains(node))
    {
        return Err(DecodeError::Invalid("node is both voter and learner"));
    }
    Ok(replicas)
}

fn read_membership(reader: &mut Reader) -> DecodeResult<Membership> {
    let mut membership = Membership::default();
    for _ in 0..read_bounded(reader, "member count", MAX_MEMBER_COUNT as u64)? {
        let node = read_node(reader)?;
        let state = match reader.read_u8()? {
            0 => MemberState::Active,
            1 => MemberState::Draining,
            2 => MemberState::Leaving,
            3 => MemberState::Lost,
            _ => return Err(DecodeError::Invalid("member state")),
        };
        let address = read_address(reader)?.to_owned();
        membership.members.insert(node, Member { address, state });
    }
    for _ in 0..read_bounded(reader, "group count", u64::from(MAX_SHARD_COUNT) + 1)? {
        membership.placement.push(read_nodes(reader)?);
    }
    Ok(membership)
}

impl ReplicaSet {
    /// The log entry that proposes this set. Its `context` holds the set, and its `data` is empty.
    pub fn to_entry(&self) -> Entry {
        let mut context = Vec::new();
        write_replica_set(&mut context, self);
        Entry {
            context: context.into(),
            ..Entry::default()
        }
    }

    /// The set that `entry` proposes, or `None` for a payload entry.
    pub fn from_entry(entry: &Entry) -> DecodeResult<Option<Self>> {
        if entry.context.is_empty() {
            return Ok(None);
        }
        let replicas = read_replica_set(&mut Reader::new(&entry.context))?;
        if replicas.position
            != (LogPosition {
                term: entry.term,
                index: entry.index,
            })
        {
            return Err(DecodeError::Invalid(
                "replica set position differs from its entry",
            ));
        }
        Ok(Some(replicas))
    }
}

pub(super) fn write_entry(output: &mut Vec<u8>, entry: &Entry) {
    let is_replica_set = !entry.context.is_empty();
    write_varints(output, [entry.term, is_replica_set.into()]);
    write_bytes(
        output,
        if is_replica_set {
            &entry.context
        } else {
            &entry.data
        },
    );
}

pub(super) fn read_entry(reader: &mut Reader, source: &Bytes, index: u64) -> DecodeResult<Entry> {
    let mut entry = Entry {
        term: read_counter(reader)?,
        index,
        ..Entry::default()
    };
    if read_flag(reader)? {
        entry.context = read_shared(reader, source)?;
        ReplicaSet::from_entry(&entry)?;
    } else {
        entry.data = read_shared(reader, source)?;
    }
    Ok(entry)
}
