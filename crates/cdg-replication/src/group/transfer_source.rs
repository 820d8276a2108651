//! The source of a shard transfer. It answers each request from live state.

use bytes::Bytes;

use super::Group;
use crate::context::Context;
use crate::format::packet::{Chunk, Message};
use crate::replica_set::LogPosition;
use crate::{ChunkRequest, NodeId, Output, TransferRange};

impl Group {
    pub fn handle_chunk_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        request_id: u64,
        position: LogPosition,
        range: TransferRange,
    ) {
        // The position is committed. A restarted leader may have forgotten that, and may be unable
        // to commit again until this transfer ends.
        self.raft
            .raft_log
            .maybe_commit(position.index, position.term);
        self.flush(context);
        let has_range = match range {
            TransferRange::Keys(_) => true,
            TransferRange::Journal { start, last_index } => {
                (self.journal.range).is_some_and(|journal| {
                    journal.start.index < start.index && last_index <= journal.last_index
                })
            }
        };
        if !has_range
            || self.is_witness()
            || self.transfer.is_some()
            || self.get_position(self.raft.raft_log.applied) < position
        {
            return self.send_message(context, peer, Message::NoChunk { request_id });
        }
        let request = ChunkRequest {
            shard: self.id,
            range,
            max_bytes: context.config.transfer_chunk_bytes,
            peer,
            request_id,
            state_version: self.state_version,
            peer_incarnation: context.peers.get_incarnation(peer),
        };
        self.chunk_reads.insert(peer, request_id);
        context.emit_for_shard(self.id, Output::ReadChunk(request));
    }

    /// A slow read must not make the receiver repeat its request, or it would never finish.
    pub fn handle_chunk_poll(&self, context: &mut Context, peer: NodeId, request_id: u64) {
        if self.chunk_reads.get(&peer) != Some(&request_id) {
            self.send_message(context, peer, Message::NoChunk { request_id });
        }
    }

    pub fn send_chunk(
        &mut self,
        context: &mut Context,
        request: &ChunkRequest,
        chunk: Option<(Bytes, Option<TransferRange>)>,
    ) {
        if request.peer_incarnation != context.peers.get_incarnation(request.peer) {
            return;
        }
        self.chunk_reads
            .retain(|&peer, id| (peer, *id) != (request.peer, request.request_id));
        if let Some((payload, remainder)) =
            chunk.filter(|_| request.state_version == self.state_version)
        {
            let applied = self.get_position(self.raft.raft_log.applied);
            let chunk = Chunk {
                request_id: request.request_id,
                source_position: applied.max(self.consistency.position),
                payload,
                remainder,
            };
            self.send_message(context, request.peer, Message::Chunk(chunk));
        }
    }
}
