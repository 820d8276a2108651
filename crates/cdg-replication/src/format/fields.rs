//! Values shared by packets, log records and checkpoints.
//!
//! ```text
//! identity     = cluster_id:u128 restore_id node_id shard_count
//! position     = term index
//! incarnation  = number nonce:u64
//! history      = length recovery_id:u128*
//! nodes        = count node*
//! key range    = start:bytes flag [end:bytes]
//! replica set  = position history voters:nodes learners:nodes parts [membership] [witnesses:nodes is_stable:flag]
//! parts        = has_membership + 2 * has_witnesses (from cluster version 4)
//! membership   = last_node_id count (node state:u8 address flag [zone])* group_count nodes*
//! entry        = term (0 payload:bytes | 1 control:bytes)
//! control      = 0 replica set | 1 history
//! ```

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use raft::eraftpb::Entry;

use crate::config::{MAX_SHARD_COUNT, MAX_VOTER_COUNT, is_valid_address, is_valid_zone};
use crate::history::History;
use crate::incarnation::Incarnation;
use crate::limits::MAX_MEMBER_COUNT;
use crate::membership::{Member, MemberState, Membership};
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Config, JournalCursor, KeyRange, Mismatch, NodeId};

pub(super) type DecodeResult<T> = Result<T, DecodeError>;

/// Bound on terms and indexes, so that arithmetic on them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;
/// The stored code is the index.
const MEMBER_STATES: [MemberState; 6] = [
    MemberState::Active,
    MemberState::Draining,
    MemberState::Leaving,
    MemberState::Lost,
    MemberState::NoReplicas,
    MemberState::Witness,
];

const MEMBERSHIP_PART: u64 = 1;
const WITNESS_PART: u64 = 2;

const REPLICA_SET_ENTRY: u8 = 0;
const RECOVERY_ENTRY: u8 = 1;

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

pub(super) fn write_option<T>(
    output: &mut Vec<u8>,
    value: Option<T>,
    write_value: impl FnOnce(&mut Vec<u8>, T),
) {
    output.push(value.is_some().into());
    if let Some(value) = value {
        write_value(output, value);
    }
}

pub(super) fn read_option<'a, T>(
    reader: &mut Reader<'a>,
    read_value: impl FnOnce(&mut Reader<'a>) -> DecodeResult<T>,
) -> DecodeResult<Option<T>> {
    read_flag(reader)?.then(|| read_value(reader)).transpose()
}

pub(super) fn read_copy(reader: &mut Reader) -> DecodeResult<Bytes> {
    reader.read_bytes().map(Bytes::copy_from_slice)
}

/// Reads length-prefixed bytes from `source`. They share its allocation only if they fill most of
/// it, so that the length of a retained payload accounts for the memory that it holds.
pub(super) fn read_payload(reader: &mut Reader, source: &Bytes) -> DecodeResult<Bytes> {
    let bytes = reader.read_bytes()?;
    Ok(match bytes.len() >= source.len() / 8 * 7 {
        true => source.slice_ref(bytes),
        false => Bytes::copy_from_slice(bytes),
    })
}

pub(super) fn write_identity(output: &mut Vec<u8>, config: &Config, node: NodeId) {
    output.extend(config.cluster_id.to_le_bytes());
    write_varints(output, [config.restore_id, node, config.shard_count.into()]);
}

/// Reads an identity, and returns its first field that differs from `config`.
pub(super) fn read_identity(
    reader: &mut Reader,
    config: &Config,
) -> DecodeResult<Option<Mismatch>> {
    let cluster_id = u128::from_le_bytes(reader.read_array()?);
    let fields = [
        reader.read_varint()?,
        reader.read_varint()?,
        reader.read_varint()?,
    ];
    Ok(find_mismatch(config, cluster_id, fields))
}

pub(super) fn find_mismatch(
    config: &Config,
    cluster_id: u128,
    [restore_id, node_id, shard_count]: [u64; 3],
) -> Option<Mismatch> {
    fn compare_field<T: PartialEq>(
        name: &'static str,
        values: [T; 2],
        format_value: fn(T) -> String,
    ) -> Option<Mismatch> {
        (values[0] != values[1]).then(|| {
            let [actual, configured] = values.map(format_value);
            Mismatch {
                name,
                actual,
                configured,
            }
        })
    }
    // The configuration file has the little-endian bytes of both IDs, in hexadecimal.
    compare_field("cluster_id", [cluster_id, config.cluster_id], |id| {
        format!("{:032x}", id.swap_bytes())
    })
    .or_else(|| {
        compare_field("restore_id", [restore_id, config.restore_id], |id| {
            format!("{:016x}", id.swap_bytes())
        })
    })
    .or_else(|| compare_field("node_id", [node_id, config.node_id], |id| id.to_string()))
    .or_else(|| {
        compare_field(
            "shard_count",
            [shard_count, config.shard_count.into()],
            |count| count.to_string(),
        )
    })
}

pub(super) fn write_incarnation(output: &mut Vec<u8>, incarnation: Incarnation) {
    write_varint(output, incarnation.number);
    output.extend(incarnation.nonce.to_le_bytes());
}

pub(super) fn read_incarnation(reader: &mut Reader) -> DecodeResult<Incarnation> {
    Ok(Incarnation {
        number: read_counter(reader)?,
        nonce: u64::from_le_bytes(reader.read_array()?),
    })
}

pub(super) fn read_history(reader: &mut Reader) -> DecodeResult<History> {
    History::from_bytes(reader.read_bytes()?).ok_or(DecodeError::Invalid("history length"))
}

pub(super) fn write_key_range(output: &mut Vec<u8>, range: &KeyRange) {
    write_bytes(output, &range.start);
    write_option(output, range.end.as_deref(), write_bytes);
}

pub(super) fn read_key_range(reader: &mut Reader) -> DecodeResult<KeyRange> {
    Ok(KeyRange {
        start: read_copy(reader)?,
        end: read_option(reader, read_copy)?,
    })
}

pub(super) fn read_journal_cursor(reader: &mut Reader) -> DecodeResult<JournalCursor> {
    Ok(JournalCursor {
        index: read_counter(reader)?,
        operation: read_counter(reader)?,
    })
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
    for _ in 0..read_bounded(reader, "replica count", MAX_VOTER_COUNT as u64)? {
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
    write_bytes(output, replicas.history.as_bytes());
    write_nodes(output, &replicas.voters);
    write_nodes(output, &replicas.learners);
    let has_witnesses = !replicas.witnesses.is_empty();
    let parts = MEMBERSHIP_PART * u64::from(replicas.membership.is_some())
        + WITNESS_PART * u64::from(has_witnesses);
    write_varint(output, parts);
    if let Some(membership) = &replicas.membership {
        write_membership(output, membership);
    }
    if has_witnesses {
        write_nodes(output, &replicas.witnesses);
        output.push(replicas.is_stable.into());
    }
}

pub(super) fn read_replica_set(reader: &mut Reader) -> DecodeResult<ReplicaSet> {
    let mut replicas = ReplicaSet {
        position: read_position(reader)?,
        history: read_history(reader)?,
        voters: read_nodes(reader)?,
        learners: read_nodes(reader)?,
        ..ReplicaSet::default()
    };
    let parts = read_bounded(reader, "replica set parts", MEMBERSHIP_PART + WITNESS_PART)?;
    if parts & MEMBERSHIP_PART != 0 {
        replicas.membership = Some(Arc::new(read_membership(reader)?));
    }
    if parts & WITNESS_PART != 0 {
        (replicas.witnesses, replicas.is_stable) = (read_nodes(reader)?, read_flag(reader)?);
    }
    validate_replica_set(replicas)
}

pub(super) fn validate_replica_set(replicas: ReplicaSet) -> DecodeResult<ReplicaSet> {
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
    if replicas
        .witnesses
        .iter()
        .any(|&node| replicas.contains(node))
    {
        return Err(DecodeError::Invalid("node is both replica and witness"));
    }
    Ok(replicas)
}

fn write_membership(output: &mut Vec<u8>, membership: &Membership) {
    write_varints(
        output,
        [membership.last_node_id, membership.members.len() as u64],
    );
    for (&node, member) in &membership.members {
        let code = MEMBER_STATES
            .iter()
            .position(|&state| state == member.state);
        write_varints(output, [node, code.expect("every state has a code") as u64]);
        write_bytes(output, member.address.as_bytes());
        write_option(
            output,
            member.zone.as_deref().map(str::as_bytes),
            write_bytes,
        );
    }
    write_varint(output, membership.placement.len() as u64);
    for target in &membership.placement {
        write_nodes(output, target);
    }
}

fn read_membership(reader: &mut Reader) -> DecodeResult<Membership> {
    let read_zone = |reader: &mut Reader| {
        let zone = read_option(reader, Reader::read_str)?;
        match zone.is_none_or(is_valid_zone) {
            true => Ok(zone.map(str::to_owned)),
            false => Err(DecodeError::Invalid("zone length")),
        }
    };
    Ok(Membership {
        last_node_id: reader.read_varint()?,
        ..read_members(reader, read_zone)?
    })
}

/// Reads the members and the placement. `last_node_id` is that of the last member.
pub(super) fn read_members(
    reader: &mut Reader,
    read_zone: fn(&mut Reader) -> DecodeResult<Option<String>>,
) -> DecodeResult<Membership> {
    let mut membership = Membership::default();
    for _ in 0..read_bounded(reader, "member count", MAX_MEMBER_COUNT as u64)? {
        membership.last_node_id = read_node(reader)?;
        let state = MEMBER_STATES.get(usize::from(reader.read_u8()?));
        let member = Member {
            state: *state.ok_or(DecodeError::Invalid("member state"))?,
            address: read_address(reader)?.to_owned(),
            zone: read_zone(reader)?,
        };
        membership.members.insert(membership.last_node_id, member);
    }
    for _ in 0..read_bounded(reader, "group count", u64::from(MAX_SHARD_COUNT) + 1)? {
        membership.placement.push(read_nodes(reader)?);
    }
    Ok(membership)
}

/// A log entry for this crate. It is encoded in the entry's `context`, and its `data` is empty.
pub(crate) enum ControlEntry {
    Replicas(ReplicaSet),
    /// The first entry of an epoch. The history ends with the new recovery ID.
    Recovery(History),
}

impl ControlEntry {
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        match self {
            Self::Replicas(replicas) => {
                output.push(REPLICA_SET_ENTRY);
                write_replica_set(&mut output, replicas);
            }
            Self::Recovery(history) => {
                output.push(RECOVERY_ENTRY);
                write_bytes(&mut output, history.as_bytes());
            }
        }
        output.into()
    }

    /// Returns `None` for a payload entry.
    pub fn decode(entry: &Entry) -> DecodeResult<Option<Self>> {
        let Some((&tag, body)) = entry.context.split_first() else {
            return Ok(None);
        };
        let reader = &mut Reader::new(body);
        match tag {
            REPLICA_SET_ENTRY => match read_replica_set(reader)? {
                replicas if replicas.position == entry.into() => Ok(Some(Self::Replicas(replicas))),
                _ => Err(DecodeError::Invalid(
                    "replica set position differs from its entry",
                )),
            },
            RECOVERY_ENTRY => Ok(Some(Self::Recovery(read_history(reader)?))),
            _ => Err(DecodeError::Invalid("control entry tag")),
        }
    }
}

pub(super) fn write_entry(buffer: &mut super::VectoredBuffer, entry: &Entry) {
    let is_control = !entry.context.is_empty();
    write_varints(&mut buffer.inline, [entry.term, is_control.into()]);
    buffer.write_payload(if is_control {
        &entry.context
    } else {
        &entry.data
    });
}

pub(super) fn read_entry(reader: &mut Reader, source: &Bytes, index: u64) -> DecodeResult<Entry> {
    read_entry_with(reader, source, index, read_copy)
}

/// `read_control` returns an encoded [`ControlEntry`].
pub(super) fn read_entry_with(
    reader: &mut Reader,
    source: &Bytes,
    index: u64,
    read_control: fn(&mut Reader) -> DecodeResult<Bytes>,
) -> DecodeResult<Entry> {
    let mut entry = Entry {
        term: read_counter(reader)?,
        index,
        ..Entry::default()
    };
    if read_flag(reader)? {
        entry.context = read_control(reader)?;
        ControlEntry::decode(&entry)?;
    } else {
        entry.data = read_payload(reader, source)?;
    }
    Ok(entry)
}
