//! Packets between nodes. One packet batches the messages of all groups for one peer and lane.
//!
//! ```text
//! packet  = version:u8 cluster_id receiver shard_count sender address
//!           session:token echo:token accepts_leadership:flag (group tag body)*
//! token   = nonce challenge
//! raft    = type term log_term index commit commit_term reject:flag reject_hint context
//!           count entry*
//! ```
//!
//! The other bodies list the fields of their [`Message`] variant in declaration order.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::fields::{
    DecodeResult, read_address, read_bounded, read_counter, read_entry, read_flag, read_node,
    read_nodes, read_position, read_replica_set, read_shared, write_entry, write_nodes,
    write_position, write_replica_set, write_varints,
};
use crate::config::MAX_APPEND_ENTRY_COUNT;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Config, GroupId, Lane, MembershipChange, NodeId, PacketError, ShardLoad};

const VERSION: u8 = 1;

const RAFT: u64 = 0;
const QUERY: u64 = 1;
const REPORT: u64 = 2;
const ANNOUNCEMENT: u64 = 3;
const CHUNK_REQUEST: u64 = 4;
const CHUNK: u64 = 5;
const ADD_NODE: u64 = 6;
const DRAIN_NODE: u64 = 7;
const REMOVE_NODE: u64 = 8;
const FORCE_RECOVER: u64 = 9;
const TRANSFER_OFFER: u64 = 10;

/// The Raft messages that cross the network; the wire code is the index.
const RAFT_TYPES: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// One side of a session; see [`crate::peers`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SessionToken {
    pub nonce: u64,
    pub challenge: u64,
}

pub(crate) struct Header<'a> {
    pub sender: NodeId,
    pub address: &'a str,
    pub session: SessionToken,
    /// The receiver's token, as the sender last saw it.
    pub echo: SessionToken,
    pub accepts_leadership: bool,
}

pub(crate) enum Message {
    Raft(RaftMessage),
    /// Asks for a [`Report`], and tells the receiver the sender's newest replica set.
    Query(Arc<ReplicaSet>),
    Report(Report),
    Announcement(Announcement),
    TransferOffer(TransferOffer),
    ChunkRequest {
        request_id: u64,
        position: LogPosition,
        cursor: Bytes,
    },
    Chunk(Chunk),
    ChangeMembership(MembershipChange),
    ForceRecover,
}

/// A node's state for one group. Nodes without a replica of the group report too.
pub(crate) struct Report {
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
}

pub(crate) struct Chunk {
    pub request_id: u64,
    /// The last entry whose effect `payload` can contain.
    pub source_index: u64,
    pub payload: Bytes,
    pub next_cursor: Option<Bytes>,
}

impl Message {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Raft(message) if message.msg_type == MessageType::MsgAppend => Lane::Log,
            Self::Chunk(_) => Lane::Transfer,
            _ => Lane::Control,
        }
    }
}

pub(crate) fn write_header(
    output: &mut Vec<u8>,
    config: &Config,
    receiver: NodeId,
    header: &Header,
) {
    output.push(VERSION);
    write_varints(
        output,
        [
            config.cluster_id as u64 ^ config.restore_id,
            receiver,
            config.shard_count.into(),
            header.sender,
        ],
    );
    write_bytes(output, header.address.as_bytes());
    for token in [header.session, header.echo] {
        write_varints(output, [token.nonce, token.challenge]);
    }
    output.push(header.accepts_leadership.into());
}

pub(crate) fn write_message(output: &mut Vec<u8>, group: GroupId, message: &Message) {
    write_varint(output, group.into());
    match message {
        Message::Raft(message) => write_raft_message(output, message),
        Message::Query(replicas) => {
            write_varint(output, QUERY);
            write_replica_set(output, replicas);
        }
        Message::Report(report) => {
            write_varint(output, REPORT);
            write_replica_set(output, &report.replicas);
            write_varint(output, report.term);
            write_position(output, report.position);
            write_nodes(output, &report.proposed_voters);
        }
        Message::Announcement(announcement) => {
            write_varint(output, ANNOUNCEMENT);
            write_replica_set(output, &announcement.replicas);
            write_varints(output, [announcement.term, announcement.replicated_index]);
            write_varints(
                output,
                [
                    announcement.is_serving.into(),
                    announcement.is_healthy.into(),
                    announcement.load.connection_count.into(),
                    announcement.load.writes_per_second.into(),
                ],
            );
        }
        Message::TransferOffer(offer) => {
            write_varint(output, TRANSFER_OFFER);
            write_replica_set(output, &offer.replicas);
            write_varint(output, offer.term);
            write_position(output, offer.position);
        }
        Message::ChunkRequest {
            request_id,
            position,
            cursor,
        } => {
            write_varints(output, [CHUNK_REQUEST, *request_id]);
            write_position(output, *position);
            write_bytes(output, cursor);
        }
        Message::Chunk(Chunk {
            request_id,
            source_index,
            payload,
            next_cursor,
        }) => {
            write_varints(output, [CHUNK, *request_id, *source_index]);
            write_bytes(output, payload);
            output.push(next_cursor.is_some().into());
            if let Some(cursor) = next_cursor {
                write_bytes(output, cursor);
            }
        }
        Message::ChangeMembership(MembershipChange::Add { node, address }) => {
            write_varints(output, [ADD_NODE, *node]);
            write_bytes(output, address.as_bytes());
        }
        Message::ChangeMembership(MembershipChange::Drain { node }) => {
            write_varints(output, [DRAIN_NODE, *node]);
        }
        Message::ChangeMembership(MembershipChange::Remove { node }) => {
            write_varints(output, [REMOVE_NODE, *node]);
        }
        Message::ForceRecover => write_varint(output, FORCE_RECOVER),
    }
}

fn write_raft_message(output: &mut Vec<u8>, message: &RaftMessage) {
    let code = RAFT_TYPES.iter().position(|&kind| kind == message.msg_type);
    let code = code.expect("proposals and reads are never forwarded") as u64;
    write_varints(
        output,
        [
            RAFT,
            code,
            message.term,
            message.log_term,
            message.index,
            message.commit,
        ],
    );
    write_varints(
        output,
        [
            message.commit_term,
            message.reject.into(),
            message.reject_hint,
        ],
    );
    write_bytes(output, &message.context);
    write_varint(output, message.entries.len() as u64);
    for entry in &message.entries {
        write_entry(output, entry);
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
        reader.expect_version(VERSION)?;
        for (name, configured) in config.list_identity_fields() {
            let received = reader.read_varint()?;
            if received != configured {
                return Err(PacketError::Mismatch {
                    name,
                    received,
                    configured,
                });
            }
        }
        let header = Header {
            sender: read_node(&mut reader)?,
            address: read_address(&mut reader)?,
            session: read_token(&mut reader)?,
            echo: read_token(&mut reader)?,
            accepts_leadership: read_flag(&mut reader)?,
        };
        if header.sender == config.node_id {
            return Err(DecodeError::Invalid("sender has the node ID of the receiver").into());
        }
        Ok((
            header,
            Self {
                packet,
                reader,
                max_group: config.shard_count,
            },
        ))
    }

    pub fn read_message(&mut self) -> DecodeResult<Option<(GroupId, Message)>> {
        let (packet, reader) = (self.packet, &mut self.reader);
        if reader.is_empty() {
            return Ok(None);
        }
        let group = read_bounded(reader, "group ID", self.max_group.into())? as GroupId;
        let message = match reader.read_varint()? {
            RAFT => Message::Raft(read_raft_message(reader, packet)?),
            QUERY => Message::Query(read_replica_set(reader)?.into()),
            REPORT => Message::Report(Report {
                replicas: read_replica_set(reader)?.into(),
                term: read_counter(reader)?,
                position: read_position(reader)?,
                proposed_voters: read_nodes(reader)?,
            }),
            ANNOUNCEMENT => Message::Announcement(Announcement {
                replicas: read_replica_set(reader)?.into(),
                term: read_counter(reader)?,
                replicated_index: read_counter(reader)?,
                is_serving: read_flag(reader)?,
                is_healthy: read_flag(reader)?,
                load: ShardLoad {
                    connection_count: reader.read_u32()?,
                    writes_per_second: reader.read_u32()?,
                },
            }),
            TRANSFER_OFFER => {
                let replicas = read_replica_set(reader)?.into();
                let (term, position) = (read_counter(reader)?, read_position(reader)?);
                validate_entry_position(position, term)?;
                Message::TransferOffer(TransferOffer {
                    replicas,
                    term,
                    position,
                })
            }
            CHUNK_REQUEST => {
                let (request_id, position) = (reader.read_varint()?, read_position(reader)?);
                validate_entry_position(position, position.term)?;
                Message::ChunkRequest {
                    request_id,
                    position,
                    cursor: read_shared(reader, packet)?,
                }
            }
            CHUNK => Message::Chunk(Chunk {
                request_id: reader.read_varint()?,
                source_index: read_counter(reader)?,
                payload: read_shared(reader, packet)?,
                // A copy, because the cursor outlives the large packet.
                next_cursor: match read_flag(reader)? {
                    true => Some(Bytes::copy_from_slice(reader.read_bytes()?)),
                    false => None,
                },
            }),
            ADD_NODE => Message::ChangeMembership(MembershipChange::Add {
                node: read_node(reader)?,
                address: read_address(reader)?.to_owned(),
            }),
            DRAIN_NODE => Message::ChangeMembership(MembershipChange::Drain {
                node: read_node(reader)?,
            }),
            REMOVE_NODE => Message::ChangeMembership(MembershipChange::Remove {
                node: read_node(reader)?,
            }),
            FORCE_RECOVER => Message::ForceRecover,
            _ => return Err(DecodeError::Invalid("message tag")),
        };
        Ok(Some((group, message)))
    }
}

/// Checks a position in the log of the leader of `term`. Term 0 would match any missing entry.
fn validate_entry_position(position: LogPosition, term: u64) -> DecodeResult<()> {
    let is_valid = position.index > 0 && (1..=term).contains(&position.term);
    is_valid
        .then_some(())
        .ok_or(DecodeError::Invalid("entry position"))
}

fn read_token(reader: &mut Reader) -> DecodeResult<SessionToken> {
    Ok(SessionToken {
        nonce: reader.read_varint()?,
        challenge: reader.read_varint()?,
    })
}

fn read_raft_message(reader: &mut Reader, packet: &Bytes) -> DecodeResult<RaftMessage> {
    let code = read_bounded(reader, "Raft message type", RAFT_TYPES.len() as u64 - 1)?;
    let mut message = RaftMessage {
        msg_type: RAFT_TYPES[code as usize],
        term: read_counter(reader)?,
        log_term: read_counter(reader)?,
        index: read_counter(reader)?,
        commit: read_counter(reader)?,
        commit_term: read_counter(reader)?,
        reject: read_flag(reader)?,
        reject_hint: read_counter(reader)?,
        context: read_shared(reader, packet)?,
        ..RaftMessage::default()
    };
    if message.term == 0 {
        return Err(DecodeError::Invalid(
            "term 0 is reserved for local messages",
        ));
    }
    if message.msg_type == MessageType::MsgAppend {
        validate_entry_position(LogPosition::from(&message), message.term)?;
    }
    let mut previous_term = message.log_term;
    for offset in 1..=read_bounded(reader, "entry count", MAX_APPEND_ENTRY_COUNT as u64)? {
        let entry = read_entry(reader, packet, message.index + offset)?;
        if !(previous_term..=message.term).contains(&entry.term) {
            return Err(DecodeError::Invalid("entry term"));
        }
        previous_term = entry.term;
        message.entries.push(entry);
    }
    Ok(message)
}
