//! The receiver of a shard transfer, which copies state instead of entries.
//!
//! | The replica | Copies |
//! | --- | --- |
//! | Is empty, or is behind the leader's journal | All keys |
//! | Lacks entries that the leader has evicted | The keys that the journal lists |
//! | Has a damaged block | The key range of that block |
//!
//! The leader offers the position where its log starts. Chunks are read from live state at different
//! times, all after that position, and payloads are blind writes, so the replay of the log converges
//! to the exact state. If the log moves on meanwhile, the journal covers the difference. The source
//! therefore keeps no state for a transfer, and the receiver never loses its progress.
//!
//! A replica that has a log keeps it, and votes, reports and acknowledges only by that log. It applies
//! and serves nothing until one checkpoint ends the transfer.

use bytes::Bytes;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::seq::IteratorRandom;

use super::Group;
use crate::context::Context;
use crate::format::group_base::{TransferProgress, TransferTarget, create_cursor_after};
use crate::format::packet::{Chunk, Message, TransferOffer};
use crate::history::get_epoch;
use crate::{JournalCursor, KeyRange, MemberState, NodeId, Output, TransferRange};

/// The interval at which a receiver asks whether a requested chunk is still in transit.
const CHUNK_POLL_TICKS: u64 = 20;

#[derive(Clone, Copy)]
struct TransferSource {
    node: NodeId,
    /// The term of its offer; 0 without one.
    term: u64,
}

#[derive(Default)]
enum Stage {
    #[default]
    AwaitingSource,
    Queued(TransferSource),
    Requested {
        source: TransferSource,
        request_id: u64,
        range: TransferRange,
        poll_tick: u64,
        /// Whether the chunk is read ahead of `progress`, only for its erasures.
        is_erasure_only: bool,
    },
    /// All chunks for the target are applied, but they are durable only with the next checkpoint.
    Copied {
        checkpoint_id: Option<u64>,
    },
}

#[derive(Default)]
pub(super) struct Transfer {
    pub progress: TransferProgress,
    stage: Stage,
    /// The erasures of the journal before this cursor are applied. The transfer applies them again.
    erasure_cursor: Option<JournalCursor>,
}

impl Transfer {
    pub fn new(progress: TransferProgress) -> Self {
        Self {
            progress,
            ..Self::default()
        }
    }

    fn get_next_erasure_range(&self) -> Option<TransferRange> {
        let target = self.progress.target.as_ref()?;
        let (start, last_index) = (
            self.erasure_cursor.max(Some(target.cursor))?,
            target.position.index,
        );
        (start.index <= last_index).then_some(TransferRange::Journal { start, last_index })
    }

    /// Returns whether checkpoint `id` moves the log to the target.
    pub fn assign_checkpoint(&mut self, id: u64) -> bool {
        let Stage::Copied { checkpoint_id } = &mut self.stage else {
            return false;
        };
        checkpoint_id.get_or_insert(id);
        true
    }
}

impl Group {
    /// Whether the replica has recovered and its applied state is exactly a prefix of the log.
    pub fn is_readable(&self) -> bool {
        self.is_replica()
            && self.has_reached_floor()
            && self.is_consistent()
            && self.transfer.is_none()
    }

    pub fn is_damaged(&self) -> bool {
        self.transfer
            .as_ref()
            .is_some_and(|transfer| transfer.progress.is_repair)
    }

    pub(super) fn is_consistent(&self) -> bool {
        self.raft.raft_log.applied >= self.consistency.position.index
    }

    /// Whether a checkpoint is about to replace the log, which must not change until then.
    pub(super) fn is_replacing_log(&self) -> bool {
        matches!(
            self.transfer,
            Some(Transfer {
                stage: Stage::Copied { .. },
                ..
            })
        )
    }

    pub(super) fn get_transfer_target(&self) -> Option<&TransferTarget> {
        self.transfer.as_ref()?.progress.target.as_ref()
    }

    /// Continues with the replica's own log, which has turned out to connect to the leader's.
    pub(super) fn abandon_transfer_target(&mut self) {
        if let Some(transfer) = &mut self.transfer {
            transfer.progress.target = None;
        }
        self.transfer
            .take_if(|transfer| transfer.progress.keys.is_none());
    }

    /// Stops serving the shard until `keys` have been copied from a peer.
    pub fn repair_keys(&mut self, context: &mut Context, mut keys: KeyRange) {
        if self.is_witness() || (self.transfer.is_none() && self.raft.raft_log.last_index() == 0) {
            return;
        }
        self.state_version += 1;
        let transfer = self.transfer.get_or_insert_default();
        if let Some(remaining) = transfer.progress.keys.take() {
            keys.start = keys.start.min(remaining.start);
            keys.end = keys
                .end
                .zip(remaining.end)
                .map(|(first, second)| first.max(second));
        }
        (transfer.progress.keys, transfer.progress.is_repair) = (Some(keys), true);
        if let Stage::Requested { source, .. } = transfer.stage {
            transfer.stage = Stage::Queued(source);
        }
        if self.raft.state != StateRole::Follower {
            self.hand_over_to_any_voter(context);
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
    }

    pub fn handle_transfer_offer(
        &mut self,
        context: &mut Context,
        leader: NodeId,
        offer: TransferOffer,
    ) {
        self.adopt_replicas(context, &offer.replicas);
        if self.get_floor().is_none() || offer.term < self.raft.term {
            return;
        }
        let TransferOffer {
            term,
            position,
            journal_start,
            history,
            ..
        } = offer;
        self.raft.become_follower(term, leader);
        self.election_timer.handle_leader_contact();
        self.discard_lost_entries(context, term, position);
        if self.is_replacing_log() {
            return;
        }
        let log = &mut self.raft.raft_log;
        if position.index <= log.committed || log.maybe_commit(position.index, position.term) {
            self.abandon_transfer_target();
            return self.acknowledge_commit_index();
        }
        log.maybe_commit(journal_start.index, journal_start.term);
        self.flush(context);
        let log = &self.raft.raft_log;
        if self.transfer.is_none() && log.applied < journal_start.index.min(log.committed) {
            // The next offer finds these entries synced and applied.
            return;
        }

        let (previous, cursor) = match self.get_transfer_target() {
            Some(target) => (target.position, target.cursor),
            None => (
                self.get_position(log.applied),
                create_cursor_after(log.applied),
            ),
        };
        self.save_earlier_epoch(context, term);
        if journal_start.index < cursor.index
            && get_epoch(previous.term) == get_epoch(position.term)
        {
            let transfer = self.transfer.get_or_insert_default();
            if position < previous {
                transfer.stage = Stage::AwaitingSource;
            }
            let cursor = cursor.min(create_cursor_after(position.index));
            transfer.progress.target = Some(TransferTarget {
                position,
                history,
                cursor,
            });
        } else {
            // The replica lacks the offered entry, so a majority without it holds all that it has.
            self.discard_state(context);
            self.transfer = Some(Transfer::new(TransferProgress::new_copy(
                position,
                history,
                Bytes::new(),
            )));
        }
        if !self.has_chunk_request() {
            self.continue_transfer(context, TransferSource { node: leader, term });
        }
    }

    /// Chooses a source for a repair, and checks on an outstanding request.
    pub(super) fn tick_transfer(&mut self, context: &mut Context) {
        let Some(transfer) = &mut self.transfer else {
            return;
        };
        match &mut transfer.stage {
            Stage::AwaitingSource if transfer.progress.is_repair => {
                let peers = self
                    .replicas
                    .list_nodes()
                    .filter(|&node| node != self.raft.id && context.peers.is_reachable(node));
                if let Some(node) = peers.choose(&mut context.random) {
                    transfer.stage = Stage::Queued(TransferSource { node, term: 0 });
                }
            }
            Stage::Requested { source, .. } if !context.peers.is_reachable(source.node) => {
                transfer.stage = Stage::AwaitingSource;
            }
            &mut Stage::Requested {
                source,
                request_id,
                ref mut poll_tick,
                ..
            } if context.tick >= *poll_tick => {
                *poll_tick = context.tick + CHUNK_POLL_TICKS;
                self.send_message(context, source.node, Message::ChunkPoll { request_id });
            }
            _ => {}
        }
    }

    /// Returns the node that the outstanding or the next request goes to.
    pub fn get_chunk_source(&self) -> Option<NodeId> {
        match self.transfer.as_ref()?.stage {
            Stage::Queued(source) | Stage::Requested { source, .. } => Some(source.node),
            Stage::AwaitingSource | Stage::Copied { .. } => None,
        }
    }

    pub fn has_chunk_request(&self) -> bool {
        matches!(
            self.transfer,
            Some(Transfer {
                stage: Stage::Requested { .. },
                ..
            })
        )
    }

    /// Requests the next chunk if a transfer is waiting for that, and returns whether it did.
    pub fn request_chunk(&mut self, context: &mut Context, request_id: u64) -> bool {
        let Some(
            transfer @ Transfer {
                progress,
                stage: Stage::Queued(source),
                ..
            },
        ) = &self.transfer
        else {
            return false;
        };
        let is_erasure_only = self.must_preserve_disk_space(context, self.raft.id)
            || (!context.has_spare_disk_space && self.is_replacing_lost_node(context));
        let range = match is_erasure_only {
            true => transfer.get_next_erasure_range(),
            false => progress.get_next_range(),
        };
        let Some(range) = range else {
            return false;
        };
        let source = *source;
        let position = match &progress.target {
            Some(target) => target.position,
            None => self.get_position(self.raft.raft_log.applied),
        };
        let request = Message::ChunkRequest {
            request_id,
            position,
            range: range.clone(),
        };
        self.send_message(context, source.node, request);
        let poll_tick = context.tick + CHUNK_POLL_TICKS;
        if let Some(transfer) = &mut self.transfer {
            transfer.stage = Stage::Requested {
                source,
                request_id,
                range,
                poll_tick,
                is_erasure_only,
            };
        }
        true
    }

    fn is_replacing_lost_node(&self, context: &Context) -> bool {
        self.replicas.learners.contains(&self.raft.id)
            && context.membership.list_peers().any(|(node, member)| {
                member.state == MemberState::Lost && self.replicas.contains(node)
            })
    }

    /// Ends the request `id`, if it is outstanding. The transfer then waits for a source.
    pub fn cancel_chunk_request(&mut self, id: u64) {
        if let Some(Transfer { stage, .. }) = &mut self.transfer
            && matches!(stage, Stage::Requested { request_id, .. } if *request_id == id)
        {
            *stage = Stage::AwaitingSource;
        }
    }

    pub fn handle_chunk(&mut self, context: &mut Context, chunk: Chunk) {
        let was_consistent = self.is_consistent();
        let Some(Transfer {
            progress,
            stage:
                Stage::Requested {
                    source,
                    request_id,
                    range,
                    is_erasure_only,
                    ..
                },
            erasure_cursor,
        }) = &mut self.transfer
        else {
            return;
        };
        if *request_id != chunk.request_id {
            return;
        }
        let (source, mut replaced_keys) = (*source, None);
        let mut payload = chunk.payload;
        context.metrics.transfer_bytes += payload.len() as u64;
        match (range.clone(), chunk.remainder, &mut progress.target) {
            (TransferRange::Journal { last_index, .. }, remainder, _) if *is_erasure_only => {
                *erasure_cursor = Some(match remainder {
                    Some(TransferRange::Journal { start, .. }) => start,
                    _ => create_cursor_after(last_index),
                });
                match (context.config.extract_erasures)(&payload) {
                    Some(erasures) => payload = erasures,
                    None => return self.continue_transfer(context, source),
                }
            }
            (TransferRange::Keys(keys), None, _) => {
                replaced_keys = progress.is_repair.then_some(keys);
                (progress.keys, progress.is_repair) = (None, false);
            }
            (TransferRange::Keys(keys), Some(TransferRange::Keys(remaining)), _) => {
                let end = Some(remaining.start.clone());
                replaced_keys = progress.is_repair.then_some(KeyRange { end, ..keys });
                progress.keys = Some(remaining);
            }
            (TransferRange::Journal { last_index, .. }, None, Some(target)) => {
                target.cursor = create_cursor_after(last_index);
            }
            (
                TransferRange::Journal { .. },
                Some(TransferRange::Journal { start, .. }),
                Some(target),
            ) => {
                target.cursor = start;
            }
            _ => return,
        }
        let (bound, source_term) = (&mut self.consistency, source.term);
        let source_term = if source_term == 0 {
            chunk.source_position.term
        } else {
            source_term
        };
        bound.source_term = if was_consistent {
            source_term
        } else {
            source_term.min(bound.source_term)
        };
        bound.position = bound.position.max(chunk.source_position);
        let shard = self.id;
        context.emit_for_shard(
            shard,
            Output::WriteChunk {
                shard,
                replaced_keys,
                payload,
            },
        );
        self.continue_transfer(context, source);
    }

    pub fn handle_checkpoint_persisted(&mut self, context: &mut Context, id: u64) {
        if let Some(transfer) = &mut self.transfer
            && matches!(transfer.stage, Stage::Copied { checkpoint_id: Some(required) } if required <= id)
            && let Some(target) = transfer.progress.target.take()
        {
            tracing::debug!(group = self.id, "finished a shard transfer");
            transfer.stage = Stage::AwaitingSource;
            context.metrics.transfer_count += 1;
            self.abandon_transfer_target();
            self.restart_log(target.position, target.history);
            self.acknowledge_commit_index();
        }
    }

    /// Queues the next request, or finishes the transfer.
    fn continue_transfer(&mut self, context: &mut Context, source: TransferSource) {
        // The state of a witness or of the membership group is its replica set, which is already here.
        let has_no_keys = self.is_witness() || self.id == context.config.shard_count;
        let Some(transfer) = &mut self.transfer else {
            return;
        };
        if has_no_keys {
            transfer.progress.keys = None;
        } else if transfer.progress.get_next_range().is_some() {
            transfer.stage = Stage::Queued(source);
            return;
        }
        if transfer.progress.target.is_some() {
            transfer.stage = Stage::Copied {
                checkpoint_id: None,
            };
            self.clear_journal(context);
            context.transfer_end_tick.get_or_insert(context.tick);
        } else {
            tracing::info!(group = self.id, "repaired a damaged key range");
            self.transfer = None;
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
