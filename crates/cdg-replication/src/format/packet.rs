//! Packets between nodes. One packet batches the messages of all groups for one peer and lane.
//!
//! ```text
//! packet   = version:u8 identity header envelope*
//! envelope = group (2 * tag + has_history) [history] body
//! ```
//!
//! `identity` names the receiver. The header and the bodies list the fields of their types in
//! declaration order. An optional value follows a flag, and a list follows its count.
//!
//! `version` is the sender's cluster version, but 2 stands for 3. The sender's latest version and its
//! backlog flag share a field with its conditions, of which version 3 ignores the unknown bits.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_wire::Version;
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::fields::{
    DecodeResult, read_address, read_bounded, read_counter, read_flag, read_history, read_identity,
    read_incarnation, read_journal_cursor, read_key_range, read_node, read_nodes, read_option,
    read_payload, read_position, read_replica_set, write_identity, write_incarnation,
    write_key_range, write_nodes, write_option, write_position, write_replica_set, write_varints,
};
use super::raft_message::{Roles, read_raft_message, validate_entry_position, write_raft_message};
use super::{VERSION, VectoredBuffer};
use crate::config::MAX_PEER_COUNT;
use crate::history::History;
use crate::incarnation::{Incarnation, IncarnationTable};
use crate::latency::NodeLatency;
use crate::limits::MAX_MEMBER_COUNT;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{
    Conditions, Config, DiskUsage, GroupId, Lane, NodeId, PacketError, ShardLoad, TransferRange,
};

const RAFT: u8 = 0;
const QUERY: u8 = 1;
const REPORT: u8 = 2;
const ANNOUNCEMENT: u8 = 3;
const TRANSFER_OFFER: u8 = 4;
const CHUNK_REQUEST: u8 = 5;
const CHUNK: u8 = 6;
const CHUNK_POLL: u8 = 7;
const NO_CHUNK: u8 = 8;
const FORCE_RECOVER: u8 = 9;
const PING: u8 = 10;
const PONG: u8 = 11;
const DISK_USAGE: u8 = 12;
// Tag 13 is retired.

/// The bits from here on hold the distance from version 3 to the sender's latest version.
const LATEST_VERSION_SHIFT: u32 = 20;
const BACKLOG_SHIFT: u32 = LATEST_VERSION_SHIFT - 1;
const _: () = assert!(Conditions::bit_width() <= BACKLOG_SHIFT);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct NodeVersions {
    /// The cluster version that the node writes.
    pub active: Version,
    /// The latest version that its program reads.
    pub latest: Version,
}

/// See [`crate::peers`].
pub(crate) struct Header<'a> {
    pub versions: NodeVersions,
    pub sender: NodeId,
    pub address: &'a str,
    pub incarnation: Incarnation,
    /// The highest one that the sender knows.
    pub receiver_incarnation: Incarnation,
    pub conditions: Conditions,
    /// Whether the sender is replicating a backlog of uploads to the receiver.
    pub has_backlog: bool,
    /// The version of the receiver's table that the sender has adopted.
    pub adopted_version: u64,
    pub table_version: u64,
    /// Empty if the receiver has adopted `table_version`.
    pub incarnations: IncarnationTable,
}

pub(crate) struct Envelope {
    pub group: GroupId,
    /// The sender's history of `group`.
    pub history: History,
    pub message: Message,
}

/// For a message that concerns the whole node.
impl From<Message> for Envelope {
    fn from(message: Message) -> Self {
        Self {
            group: 0,
            history: History::default(),
            message,
        }
    }
}

pub(crate) enum Message {
    Raft {
        message: RaftMessage,
        roles: Roles,
    },
    Query(Query),
    Report(Report),
    Announcement(Announcement),
    TransferOffer(TransferOffer),
    ChunkRequest {
        request_id: u64,
        /// The source must have applied this entry.
        position: LogPosition,
        range: TransferRange,
    },
    Chunk(Chunk),
    /// Asks for a [`Message::NoChunk`].
    ChunkPoll {
        request_id: u64,
    },
    /// Follows any chunk for the request on the same lane, so if it arrives first, none is in transit.
    NoChunk {
        request_id: u64,
    },
    ForceRecover {
        command_id: u64,
    },
    DiskUsage(DiskUsage),
    Ping(Ping),
    Pong {
        time_ms: u64,
    },
}

/// Asks for a [`Report`], and tells the receiver the sender's newest replica set.
pub(crate) struct Query {
    pub id: u64,
    pub replicas: Arc<ReplicaSet>,
}

/// A node's state for one group. Nodes without a replica of the group report too.
pub(crate) struct Report {
    pub query_id: u64,
    pub replicas: Arc<ReplicaSet>,
    pub term: u64,
    /// End of the fsynced or committed part of the log.
    pub position: LogPosition,
    /// Voters of an uncommitted replica set in the log; empty when there is none.
    pub proposed_voters: Vec<NodeId>,
}

/// Sent by a leader to every node, for redirects, status, log truncation and load balancing.
pub(crate) struct Announcement {
    pub replicas: Arc<ReplicaSet>,
    pub term: u64,
    /// Every replica has fsynced the log up to this index.
    pub replicated_index: u64,
    /// Every later change of `replicas` follows the membership of this log index, or a newer one.
    pub membership_index: u64,
    pub is_serving: bool,
    pub is_healthy: bool,
    pub load: ShardLoad,
}

/// Raft's snapshot message, without data.
pub(crate) struct TransferOffer {
    /// Includes every change up to `position`, whose entries the receiver skips.
    pub replicas: Arc<ReplicaSet>,
    pub term: u64,
    /// The leader has every entry after this one.
    pub position: LogPosition,
    /// The leader's journal covers the entries after this one, through `position`.
    pub journal_start: LogPosition,
    /// The history of the log at `position`.
    pub history: History,
}

pub(crate) struct Chunk {
    pub request_id: u64,
    /// The last entry whose effect `payload` can contain.
    pub source_position: LogPosition,
    pub payload: Bytes,
    /// The part of the requested range that `payload` does not cover.
    pub remainder: Option<TransferRange>,
}

/// The keepalive.
#[derive(Default)]
pub(crate) struct Ping {
    /// The sender's clock, which [`Message::Pong`] echoes.
    pub time_ms: u64,
    /// From the sender to the receiver.
    pub round_trip_ms: Option<u64>,
    pub latency: NodeLatency,
    pub unreachable_nodes: Vec<NodeId>,
    /// The reachable nodes whose recovery has long been blocked. Each is encoded as two adjacent entries
    /// of `unreachable_nodes`, so release 0.3 takes it for unreachable, which also permits its demotion.
    pub blocked_nodes: Vec<NodeId>,
}

impl Ping {
    fn list_encoded_nodes(&self) -> Vec<NodeId> {
        let max_count = MAX_MEMBER_COUNT.saturating_sub(self.unreachable_nodes.len()) / 2;
        let pairs = self
            .blocked_nodes
            .iter()
            .take(max_count)
            .flat_map(|&node| [node; 2]);
        self.unreachable_nodes
            .iter()
            .copied()
            .chain(pairs)
            .collect()
    }

    fn from_encoded_nodes(nodes: &[NodeId]) -> Self {
        let mut ping = Self::default();
        for entries in nodes.chunk_by(NodeId::eq) {
            match entries {
                [node] => ping.unreachable_nodes.push(*node),
                _ => ping.blocked_nodes.push(entries[0]),
            }
        }
        ping
    }
}

impl Message {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Raft { message, .. } if message.msg_type == MessageType::MsgAppend => Lane::Log,
            Self::Chunk(_) | Self::NoChunk { .. } => Lane::Transfer,
            _ => Lane::Control,
        }
    }

    /// Returns the size of the largest payload that the message carries.
    pub fn get_max_payload_bytes(&self) -> usize {
        match self {
            Self::Raft { message, .. } => {
                let sizes = message.entries.iter().map(|entry| entry.data.len());
                sizes.max().unwrap_or(0)
            }
            Self::Chunk(chunk) => chunk.payload.len(),
            _ => 0,
        }
    }

    fn get_tag(&self) -> u8 {
        match self {
            Self::Raft { .. } => RAFT,
            Self::Query(_) => QUERY,
            Self::Report(_) => REPORT,
            Self::Announcement(_) => ANNOUNCEMENT,
            Self::TransferOffer(_) => TRANSFER_OFFER,
            Self::ChunkRequest { .. } => CHUNK_REQUEST,
            Self::Chunk(_) => CHUNK,
            Self::ChunkPoll { .. } => CHUNK_POLL,
            Self::NoChunk { .. } => NO_CHUNK,
            Self::ForceRecover { .. } => FORCE_RECOVER,
            Self::DiskUsage(_) => DISK_USAGE,
            Self::Ping(_) => PING,
            Self::Pong { .. } => PONG,
        }
    }
}

pub(crate) fn write_header(
    output: &mut Vec<u8>,
    config: &Config,
    receiver: NodeId,
    header: &Header,
) {
    output.push(match header.versions.active {
        Version::V3 => VERSION,
        version => version.0,
    });
    write_identity(output, config, receiver);
    write_varint(output, header.sender);
    write_bytes(output, header.address.as_bytes());
    write_incarnation(output, header.incarnation);
    write_incarnation(output, header.receiver_incarnation);
    let version_bits = u64::from(header.versions.latest.0 - Version::V3.0) << LATEST_VERSION_SHIFT;
    let backlog_bit = u64::from(header.has_backlog) << BACKLOG_SHIFT;
    let flags = header.conditions.as_u64() | backlog_bit | version_bits;
    write_varints(output, [flags, header.adopted_version]);
    write_varints(
        output,
        [header.table_version, header.incarnations.len() as u64],
    );
    for (&node, &incarnation) in &header.incarnations {
        write_varint(output, node);
        write_incarnation(output, incarnation);
    }
}

pub(crate) fn write_envelope(buffer: &mut VectoredBuffer, envelope: &Envelope) {
    let (output, history) = (&mut buffer.inline, envelope.history.as_bytes());
    write_varint(output, envelope.group.into());
    output.push(2 * envelope.message.get_tag() + u8::from(!history.is_empty()));
    if !history.is_empty() {
        write_bytes(output, history);
    }
    match &envelope.message {
        Message::Raft { message, roles } => write_raft_message(buffer, message, *roles),
        Message::Query(query) => {
            write_varint(output, query.id);
            write_replica_set(output, &query.replicas);
        }
        Message::Report(report) => {
            write_varint(output, report.query_id);
            write_replica_set(output, &report.replicas);
            write_varint(output, report.term);
            write_position(output, report.position);
            write_nodes(output, &report.proposed_voters);
        }
        Message::Announcement(announcement) => write_announcement(output, announcement),
        Message::TransferOffer(offer) => {
            write_replica_set(output, &offer.replicas);
            write_varint(output, offer.term);
            write_position(output, offer.position);
            write_position(output, offer.journal_start);
            write_bytes(output, offer.history.as_bytes());
        }
        Message::ChunkRequest {
            request_id,
            position,
            range,
        } => {
            write_varint(output, *request_id);
            write_position(output, *position);
            write_transfer_range(output, range);
        }
        Message::Chunk(chunk) => {
            write_varint(output, chunk.request_id);
            write_position(output, chunk.source_position);
            buffer.write_payload(&chunk.payload);
            write_option(
                &mut buffer.inline,
                chunk.remainder.as_ref(),
                write_transfer_range,
            );
        }
        Message::ChunkPoll { request_id: value }
        | Message::NoChunk { request_id: value }
        | Message::ForceRecover { command_id: value }
        | Message::Pong { time_ms: value } => write_varint(output, *value),
        Message::DiskUsage(usage) => usage.encode(output),
        Message::Ping(ping) => {
            write_varint(output, ping.time_ms);
            for latency_ms in [
                ping.round_trip_ms,
                ping.latency.sync_ms,
                ping.latency.round_trip_ms,
            ] {
                write_option(
                    output,
                    latency_ms.map(|value| value.min(u32::MAX.into())),
                    write_varint,
                );
            }
            write_nodes(output, &ping.list_encoded_nodes());
        }
    }
}

/// Decodes one message at a time, so memory use does not depend on the message count.
pub(crate) struct PacketReader<'a> {
    packet: &'a Bytes,
    reader: Reader<'a>,
    max_group: GroupId,
}

impl<'a> PacketReader<'a> {
    pub fn open(config: &Config, packet: &'a Bytes) -> Result<(Header<'a>, Self), PacketError> {
        let mut reader = Reader::new(packet);
        let version = match reader.read_u8()? {
            VERSION => Version::V3,
            number if (Version::V4..=Version::LATEST).contains(&Version(number)) => Version(number),
            number => return Err(DecodeError::UnsupportedVersion(number).into()),
        };
        if let Some(mismatch) = read_identity(&mut reader, config)? {
            return Err(PacketError::Mismatch(mismatch));
        }
        let header = read_header(&mut reader, version)?;
        if header.sender == config.node_id {
            return Err(DecodeError::Invalid("sender has the node ID of the receiver").into());
        }
        let max_group = config.shard_count;
        Ok((
            header,
            Self {
                packet,
                reader,
                max_group,
            },
        ))
    }

    pub fn read_envelope(&mut self) -> DecodeResult<Option<Envelope>> {
        let reader = &mut self.reader;
        if reader.is_empty() {
            return Ok(None);
        }
        let group = read_bounded(reader, "group ID", self.max_group.into())? as GroupId;
        let code = reader.read_u8()?;
        let history = if code % 2 == 1 {
            read_history(reader)?
        } else {
            History::default()
        };
        let message = read_message(reader, self.packet, code / 2)?;
        Ok(Some(Envelope {
            group,
            history,
            message,
        }))
    }
}

fn read_header<'a>(reader: &mut Reader<'a>, active: Version) -> DecodeResult<Header<'a>> {
    let (sender, address) = (read_node(reader)?, read_address(reader)?);
    let (incarnation, receiver_incarnation) =
        (read_incarnation(reader)?, read_incarnation(reader)?);
    let flags = reader.read_varint()?;
    let latest = Version(
        Version::V3
            .0
            .saturating_add((flags >> LATEST_VERSION_SHIFT) as u8),
    );
    Ok(Header {
        versions: NodeVersions { active, latest },
        sender,
        address,
        incarnation,
        receiver_incarnation,
        conditions: Conditions::from_u64_truncated(flags),
        has_backlog: flags >> BACKLOG_SHIFT & 1 == 1,
        adopted_version: reader.read_varint()?,
        table_version: reader.read_varint()?,
        incarnations: (0..read_bounded(reader, "incarnation count", MAX_PEER_COUNT as u64)?)
            .map(|_| Ok((read_node(reader)?, read_incarnation(reader)?)))
            .collect::<DecodeResult<_>>()?,
    })
}

fn read_message(reader: &mut Reader, packet: &Bytes, tag: u8) -> DecodeResult<Message> {
    let read_latency =
        |reader: &mut Reader| read_option(reader, |reader| reader.read_u32().map(u64::from));
    Ok(match tag {
        RAFT => {
            let (message, roles) = read_raft_message(reader, packet)?;
            Message::Raft { message, roles }
        }
        QUERY => Message::Query(Query {
            id: reader.read_varint()?,
            replicas: read_replica_set(reader)?.into(),
        }),
        REPORT => Message::Report(Report {
            query_id: reader.read_varint()?,
            replicas: read_replica_set(reader)?.into(),
            term: read_counter(reader)?,
            position: read_position(reader)?,
            proposed_voters: read_nodes(reader)?,
        }),
        ANNOUNCEMENT => Message::Announcement(read_announcement(reader)?),
        TRANSFER_OFFER => {
            let (replicas, term) = (read_replica_set(reader)?.into(), read_counter(reader)?);
            Message::TransferOffer(TransferOffer {
                replicas,
                term,
                position: validate_entry_position(read_position(reader)?, term)?,
                journal_start: validate_entry_position(read_position(reader)?, term)?,
                history: read_history(reader)?,
            })
        }
        CHUNK_REQUEST => Message::ChunkRequest {
            request_id: reader.read_varint()?,
            position: validate_entry_position(read_position(reader)?, u64::MAX)?,
            range: read_transfer_range(reader)?,
        },
        CHUNK => Message::Chunk(Chunk {
            request_id: reader.read_varint()?,
            source_position: read_position(reader)?,
            payload: read_payload(reader, packet)?,
            remainder: read_option(reader, read_transfer_range)?,
        }),
        CHUNK_POLL => Message::ChunkPoll {
            request_id: reader.read_varint()?,
        },
        NO_CHUNK => Message::NoChunk {
            request_id: reader.read_varint()?,
        },
        FORCE_RECOVER => Message::ForceRecover {
            command_id: reader.read_varint()?,
        },
        DISK_USAGE => Message::DiskUsage(DiskUsage::decode(reader)?),
        PING => Message::Ping(Ping {
            time_ms: reader.read_varint()?,
            round_trip_ms: read_latency(reader)?,
            latency: NodeLatency {
                sync_ms: read_latency(reader)?,
                round_trip_ms: read_latency(reader)?,
            },
            ..Ping::from_encoded_nodes(&reader.read_list::<_, Vec<_>>(
                "member count",
                MAX_MEMBER_COUNT,
                read_node,
            )?)
        }),
        PONG => Message::Pong {
            time_ms: reader.read_varint()?,
        },
        _ => return Err(DecodeError::Invalid("message tag")),
    })
}

fn write_announcement(output: &mut Vec<u8>, announcement: &Announcement) {
    write_replica_set(output, &announcement.replicas);
    let fields = [
        announcement.term,
        announcement.replicated_index,
        announcement.membership_index,
        announcement.is_serving.into(),
        announcement.is_healthy.into(),
        announcement.load.connection_count.into(),
        announcement.load.writes_per_second.into(),
    ];
    write_varints(output, fields);
}

fn read_announcement(reader: &mut Reader) -> DecodeResult<Announcement> {
    Ok(Announcement {
        replicas: read_replica_set(reader)?.into(),
        term: read_counter(reader)?,
        replicated_index: read_counter(reader)?,
        membership_index: read_counter(reader)?,
        is_serving: read_flag(reader)?,
        is_healthy: read_flag(reader)?,
        load: ShardLoad {
            connection_count: reader.read_u32()?,
            writes_per_second: reader.read_u32()?,
        },
    })
}

fn write_transfer_range(output: &mut Vec<u8>, range: &TransferRange) {
    output.push(matches!(range, TransferRange::Journal { .. }).into());
    match range {
        TransferRange::Keys(keys) => write_key_range(output, keys),
        TransferRange::Journal { start, last_index } => {
            write_varints(output, [start.index, start.operation, *last_index])
        }
    }
}

fn read_transfer_range(reader: &mut Reader) -> DecodeResult<TransferRange> {
    Ok(match read_flag(reader)? {
        false => TransferRange::Keys(read_key_range(reader)?),
        true => TransferRange::Journal {
            start: read_journal_cursor(reader)?,
            last_index: read_counter(reader)?,
        },
    })
}
