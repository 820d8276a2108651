//! Shard transfer, for a replica that needs entries which the leader has truncated.
//!
//! The leader offers its truncation point. The replica erases the shard, pulls the leader's live
//! state in key order, and then follows the log from the offered position. Chunks are read at
//! different times, all after that position, and payloads are blind writes, so the replay converges
//! to the exact state. The sender therefore keeps no snapshot and no state for each transfer, and
//! the receiver resumes from its cursor after a lost packet, a leader change or its own restart.
//!
//! Erasing first loses no redundancy: the replica lacks the offered entry, so a majority without it
//! has committed that entry and everything before it.

use bytes::Bytes;
use raft::INVALID_ID;
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Group;
use crate::context::Context;
use crate::format::packet::{Chunk, Message, TransferOffer};
use crate::replica_set::LogPosition;
use crate::{ChunkRequest, Config, NodeId, Output};

const MAX_OUTSTANDING_CHUNKS: usize = 4;
const CHUNK_TIMEOUT_TICKS: u64 = 30;

/// The part of a transfer that a checkpoint stores.
pub(crate) struct TransferProgress {
    /// Where the log resumes.
    pub position: LogPosition,
    /// The first key that has not been copied.
    pub cursor: Bytes,
}

enum Stage {
    AwaitingOffer,
    Queued {
        source: NodeId,
    },
    Requested {
        source: NodeId,
        tick: u64,
    },
    /// All chunks are applied, but they are durable only with the next checkpoint.
    Copied {
        checkpoint_id: Option<u64>,
    },
}

pub(super) struct Transfer {
    pub progress: TransferProgress,
    stage: Stage,
    /// Identifies all requests for the current cursor, so that a late reply is still usable.
    request_id: Option<u64>,
}

impl Transfer {
    pub fn new(progress: TransferProgress) -> Self {
        Self {
            progress,
            stage: Stage::AwaitingOffer,
            request_id: None,
        }
    }

    pub fn is_copied(&self) -> bool {
        matches!(self.stage, Stage::Copied { .. })
    }

    pub fn assign_checkpoint(&mut self, id: u64) {
        if let Stage::Copied { checkpoint_id } = &mut self.stage {
            checkpoint_id.get_or_insert(id);
        }
    }

    fn finish_copy(&mut self, context: &mut Context) {
        self.stage = Stage::Copied {
            checkpoint_id: None,
        };
        context.outputs.push_back(Output::CheckpointRequired);
    }
}

/// Limits the concurrency and the rate of a node's incoming transfers.
pub(crate) struct TransferScheduler {
    last_request_id: u64,
    /// Requests pause while `Metrics::transfer_bytes` is at least this.
    byte_limit: u64,
}

impl TransferScheduler {
    pub fn new(config: &Config) -> Self {
        Self {
            last_request_id: 0,
            byte_limit: config.transfer_bytes_per_tick as u64,
        }
    }

    /// Unused budget does not accumulate, but an overrun is repaid.
    pub fn handle_tick(&mut self, context: &Context) {
        let budget = context.config.transfer_bytes_per_tick as u64;
        self.byte_limit = self
            .byte_limit
            .min(context.metrics.transfer_bytes)
            .saturating_add(budget);
    }

    /// Requests chunks in shard order, so that few shards are incomplete for long.
    pub fn request_chunks(&mut self, context: &mut Context, groups: &mut [Group]) {
        let mut outstanding_count = 0;
        for transfer in groups
            .iter_mut()
            .filter_map(|group| group.transfer.as_mut())
        {
            if let Stage::Requested { source, tick } = transfer.stage {
                if context.tick - tick < CHUNK_TIMEOUT_TICKS && context.peers.is_reachable(source) {
                    outstanding_count += 1;
                } else {
                    transfer.stage = Stage::AwaitingOffer;
                }
            }
        }
        if context.is_store_stalled || context.metrics.transfer_bytes >= self.byte_limit {
            return;
        }
        for group in groups {
            if outstanding_count < MAX_OUTSTANDING_CHUNKS
                && let Some(transfer) = &mut group.transfer
                && let Stage::Queued { source } = transfer.stage
            {
                outstanding_count += 1;
                self.last_request_id += 1;
                transfer.stage = Stage::Requested {
                    source,
                    tick: context.tick,
                };
                let request = Message::ChunkRequest {
                    request_id: *transfer.request_id.get_or_insert(self.last_request_id),
                    position: transfer.progress.position,
                    cursor: transfer.progress.cursor.clone(),
                };
                context.peers.send(source, group.id, &request);
            }
        }
    }
}

impl Group {
    /// Whether the replica has recovered and its applied state is exactly a prefix of the log.
    pub fn is_readable(&self) -> bool {
        self.has_reached_floor() && self.raft.raft_log.applied >= self.consistent_index
    }

    pub fn handle_chunk_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        request_id: u64,
        progress: TransferProgress,
    ) {
        // The position is committed. A restarted leader may have forgotten that, and may be unable
        // to commit again until this transfer ends.
        self.raft
            .raft_log
            .maybe_commit(progress.position.index, progress.position.term);
        if self.transfer.is_none()
            && self.get_position(self.raft.raft_log.applied) >= progress.position
        {
            let request = ChunkRequest {
                shard: self.id,
                cursor: progress.cursor,
                max_bytes: context.config.transfer_chunk_bytes,
                peer,
                request_id,
                discard_count: self.discard_count,
                peer_nonce: context.peers.get_nonce(peer),
            };
            context.emit_for_shard(self.id, Output::ReadChunk(request));
        }
    }

    pub fn send_chunk(
        &self,
        context: &mut Context,
        request: &ChunkRequest,
        payload: Bytes,
        next_cursor: Option<Bytes>,
    ) {
        if request.discard_count == self.discard_count
            && request.peer_nonce == context.peers.get_nonce(request.peer)
        {
            let source_index = self.raft.raft_log.applied.max(self.consistent_index);
            let chunk = Message::Chunk(Chunk {
                request_id: request.request_id,
                source_index,
                payload,
                next_cursor,
            });
            context.peers.send(request.peer, self.id, &chunk);
        }
    }

    pub fn handle_chunk(&mut self, context: &mut Context, source: NodeId, chunk: Chunk) {
        let Chunk {
            request_id,
            source_index,
            payload,
            next_cursor,
        } = chunk;
        let Some(transfer) = &mut self.transfer else {
            return;
        };
        if transfer
            .request_id
            .take_if(|expected| *expected == request_id)
            .is_none()
        {
            return;
        }
        self.consistent_index = self.consistent_index.max(source_index);
        context.metrics.transfer_bytes += payload.len() as u64;
        context.emit_for_shard(
            self.id,
            Output::WriteChunk {
                shard: self.id,
                payload,
            },
        );
        match next_cursor {
            Some(cursor) => {
                (transfer.progress.cursor, transfer.stage) = (cursor, Stage::Queued { source })
            }
            None => transfer.finish_copy(context),
        }
    }

    pub fn handle_checkpoint_persisted(&mut self, context: &mut Context, id: u64) {
        let is_durable = |transfer: &mut Transfer| match transfer.stage {
            Stage::Copied { checkpoint_id } => checkpoint_id.is_some_and(|required| required <= id),
            _ => false,
        };
        if let Some(transfer) = self.transfer.take_if(is_durable) {
            tracing::debug!(group = self.id, "finished a shard transfer");
            context.metrics.transfer_count += 1;
            self.restart_log(transfer.progress.position);
            self.acknowledge_commit_index();
        }
    }

    pub fn handle_transfer_offer(
        &mut self,
        context: &mut Context,
        source: NodeId,
        offer: &TransferOffer,
    ) {
        self.adopt_replicas(context, &offer.replicas);
        if self.get_floor().is_none() || offer.term < self.raft.term {
            return;
        }
        let position = offer.position;
        self.raft.become_follower(offer.term, source);
        self.election_timer.handle_leader_contact();
        self.discard_if_diverged(context, offer.term, position);
        let log = &mut self.raft.raft_log;
        if position.index <= log.committed || log.maybe_commit(position.index, position.term) {
            self.acknowledge_commit_index();
            return;
        }
        // The chunks so far are usable only if the leader still has the log after their position.
        if self
            .transfer
            .as_ref()
            .is_none_or(|transfer| transfer.progress.position < position)
        {
            self.discard_state(context);
        }
        let progress = TransferProgress {
            position,
            cursor: Bytes::new(),
        };
        let transfer = self.transfer.get_or_insert_with(|| Transfer::new(progress));
        if matches!(transfer.stage, Stage::AwaitingOffer | Stage::Queued { .. }) {
            if self.id == context.config.shard_count {
                // The state of the membership group is its replica set, which is already here.
                transfer.finish_copy(context);
            } else {
                transfer.stage = Stage::Queued { source };
            }
        }
    }

    fn acknowledge_commit_index(&mut self) {
        if self.raft.leader_id != INVALID_ID {
            let response = RaftMessage {
                msg_type: MessageType::MsgAppendResponse,
                to: self.raft.leader_id,
                term: self.raft.term,
                index: self.raft.raft_log.committed,
                ..RaftMessage::default()
            };
            self.raft.msgs.push(response);
        }
    }
}
