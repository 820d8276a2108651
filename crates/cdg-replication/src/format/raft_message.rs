//! The messages of the Raft library. Most are heartbeats, so fields that are zero are omitted.
//!
//! ```text
//! raft = kind:u8 term mask:u8 field* context_byte* entry*
//! kind = type + 16 * reject + 32 * is_from_voter + 64 * is_for_witness (from cluster version 4)
//! ```
//!
//! `mask` has a bit for each present field: log_term, index, commit, commit_term, reject_hint,
//! context length and entry count.

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::VectoredBuffer;
use super::fields::{DecodeResult, read_counter, read_entry, write_entry};
use crate::config::MAX_APPEND_ENTRY_COUNT;
use crate::replica_set::LogPosition;

const REJECT_FLAG: u8 = 16;
const VOTER_FLAG: u8 = 32;
const WITNESS_FLAG: u8 = 64;
const FIELD_COUNT: usize = 7;

/// The Raft messages that cross the network; the wire code is the index.
const TYPES: [MessageType; 9] = [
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

/// The roles of both ends, in the newest committed set that the sender knows.
#[derive(Clone, Copy)]
pub(crate) struct Roles {
    /// The sender is a voter or a witness.
    pub is_from_voter: bool,
    /// The receiver is a witness, so entries lack their payloads.
    pub is_for_witness: bool,
}

pub(super) fn write_raft_message(buffer: &mut VectoredBuffer, message: &RaftMessage, roles: Roles) {
    let output = &mut buffer.inline;
    let code = TYPES.iter().position(|&kind| kind == message.msg_type);
    let code = code.expect("proposals and reads are never forwarded") as u8;
    output.push(
        code + REJECT_FLAG * u8::from(message.reject)
            + VOTER_FLAG * u8::from(roles.is_from_voter)
            + WITNESS_FLAG * u8::from(roles.is_for_witness),
    );
    write_varint(output, message.term);
    let fields: [u64; FIELD_COUNT] = [
        message.log_term,
        message.index,
        message.commit,
        message.commit_term,
        message.reject_hint,
        message.context.len() as u64,
        message.entries.len() as u64,
    ];
    let mask_offset = output.len();
    output.push(0);
    for (bit, value) in fields
        .into_iter()
        .enumerate()
        .filter(|(_, value)| *value != 0)
    {
        output[mask_offset] |= 1 << bit;
        write_varint(output, value);
    }
    output.extend_from_slice(&message.context);
    for entry in &message.entries {
        write_entry(buffer, entry);
    }
}

pub(super) fn read_raft_message(
    reader: &mut Reader,
    packet: &Bytes,
) -> DecodeResult<(RaftMessage, Roles)> {
    let (kind, term, mask) = (reader.read_u8()?, read_counter(reader)?, reader.read_u8()?);
    let msg_type = TYPES.get(usize::from(
        kind & !(REJECT_FLAG | VOTER_FLAG | WITNESS_FLAG),
    ));
    let mut fields = [0; FIELD_COUNT];
    for (bit, field) in fields.iter_mut().enumerate() {
        if mask >> bit & 1 == 1 {
            *field = read_counter(reader)?;
        }
    }
    let [
        log_term,
        index,
        commit,
        commit_term,
        reject_hint,
        context_length,
        entry_count,
    ] = fields;
    let mut message = RaftMessage {
        msg_type: *msg_type.ok_or(DecodeError::Invalid("Raft message type"))?,
        term,
        log_term,
        index,
        commit,
        commit_term,
        reject: kind & REJECT_FLAG != 0,
        reject_hint,
        context: packet.slice_ref(reader.read_slice(context_length as usize)?),
        ..RaftMessage::default()
    };
    if term == 0 {
        return Err(DecodeError::Invalid(
            "term 0 is reserved for local messages",
        ));
    }
    if entry_count > MAX_APPEND_ENTRY_COUNT as u64 {
        return Err(DecodeError::Invalid("entry count"));
    }
    if message.msg_type == MessageType::MsgAppend {
        validate_entry_position(LogPosition::from(&message), term)?;
    }
    let mut previous_term = log_term;
    for offset in 1..=entry_count {
        let entry = read_entry(reader, packet, index + offset)?;
        if !(previous_term..=term).contains(&entry.term) {
            return Err(DecodeError::Invalid("entry term"));
        }
        previous_term = entry.term;
        message.entries.push(entry);
    }
    let roles = Roles {
        is_from_voter: kind & VOTER_FLAG != 0,
        is_for_witness: kind & WITNESS_FLAG != 0,
    };
    Ok((message, roles))
}

/// Checks a position in the log of the leader of `term`. Term 0 would match any missing entry.
pub(super) fn validate_entry_position(
    position: LogPosition,
    term: u64,
) -> DecodeResult<LogPosition> {
    let is_valid = position.index > 0 && (1..=term).contains(&position.term);
    is_valid
        .then_some(position)
        .ok_or(DecodeError::Invalid("entry position"))
}
