//! Passes each client frame to the component that handles it.

use std::mem;

use cdg_wire::{ClientFrame, Refusal, ServerFrame, get_thread_shard};

use super::Host;
use crate::ConnectionId;
use crate::shard_host::UploadStep;
use crate::shards::ClientRead;

impl Host {
    /// Closes `connection` if `frame` is refused.
    pub(super) fn route_frame(&mut self, connection: ConnectionId, frame: ClientFrame) {
        if let Err(refusal) = self.route_connection_frame(connection, frame) {
            self.context.refuse_connection(connection, refusal);
        }
    }

    fn route_connection_frame(
        &mut self,
        connection: ConnectionId,
        frame: ClientFrame,
    ) -> Result<(), Refusal> {
        let context = &mut self.context;
        let Some(state) = context.connections.get_mut(&connection) else {
            return Ok(());
        };
        let (shard_host, distributor) = (&mut self.shard_host, &mut self.distributor);
        match frame {
            ClientFrame::Hello { .. } => {
                return Err(Refusal::Invalid("unexpected Hello frame".into()));
            }
            ClientFrame::Ping => context.outbox.send_frame(connection, ServerFrame::Pong),
            ClientFrame::Progress => {
                shard_host.renew_lease(context, connection);
                context.outbox.send_frame(connection, ServerFrame::Progress);
            }
            ClientFrame::Relayed { is_final } => {
                (state.is_relayed, state.is_final) = (true, is_final)
            }
            ClientFrame::Route { thread } => {
                let shard = get_thread_shard(&thread, context.config.shard_count);
                context.shards[shard].check_leader()?;
                context.outbox.send_frame(connection, ServerFrame::Pong);
            }
            ClientFrame::Credit(byte_count) => {
                distributor.handle_credit(&shard_host.threads, connection, byte_count)
            }
            ClientFrame::Request { id, request } => self.handle_request(connection, id, request),

            frame if shard_host.is_opening(connection) => {
                shard_host.defer_frame(connection, frame)?
            }
            ClientFrame::Open(request) => {
                let is_cached = |thread, cursor| distributor.is_cached_entry_start(thread, cursor);
                shard_host.open_session(context, connection, request, is_cached)?
            }
            ClientFrame::Fetch(request) => shard_host.handle_fetch(context, connection, request)?,
            ClientFrame::StateHash(report) => {
                shard_host.handle_state_hash(context, connection, report)?
            }

            ClientFrame::Offer(lengths) => shard_host.handle_offer(context, connection, lengths)?,
            ClientFrame::BlobReceipt(receipt) => {
                shard_host.get_next_proofs(connection)?.blob_receipt = receipt
            }
            ClientFrame::FormerUploaders(uploaders) => {
                shard_host.get_next_proofs(connection)?.former_uploaders = uploaders
            }
            ClientFrame::Upload(upload) => {
                let proofs = mem::take(shard_host.get_next_proofs(connection)?);
                shard_host.admit_step(context, connection, UploadStep::Upload(upload, proofs))?
            }
            ClientFrame::Digest(digest) => {
                shard_host.admit_step(context, connection, UploadStep::Digest(digest))?
            }
            ClientFrame::Piece {
                hash,
                offset,
                bytes,
            } => {
                let step = match bytes.is_empty() {
                    true => UploadStep::Announcement {
                        hash,
                        byte_count: offset as usize,
                    },
                    false => UploadStep::Piece {
                        hash,
                        offset,
                        bytes,
                    },
                };
                shard_host.admit_step(context, connection, step)?
            }
            ClientFrame::TranscriptBackfill { offset, upload } => shard_host.admit_step(
                context,
                connection,
                UploadStep::Backfill { offset, upload },
            )?,

            ClientFrame::Barrier { id } => {
                let (_, thread) = shard_host.get_session(connection)?;
                context.queue_client_read(thread.shard, connection, ClientRead::Barrier { id })?
            }
            ClientFrame::Subscribe(is_subscribed) => distributor.set_subscribed(
                context,
                &shard_host.threads,
                connection,
                is_subscribed,
            )?,
            ClientFrame::SetDelivery(delivery) => {
                distributor.set_delivery(&shard_host.threads, connection, delivery)?
            }
            ClientFrame::SetCache(has_cache) => distributor.set_cache(connection, has_cache)?,
            ClientFrame::ReadBlock(id) => {
                distributor.request_block(&shard_host.threads, connection, id)?
            }
            ClientFrame::ReadDeltas(ranges) => {
                distributor.request_deltas(context, &shard_host.threads, connection, ranges)?
            }
            ClientFrame::Resume {
                position,
                delegation_number,
                has_failed,
            } => distributor.handle_resume(
                context,
                &shard_host.threads,
                connection,
                &position,
                delegation_number,
                has_failed,
            )?,
        }
        Ok(())
    }

    /// Extends the download of `connection` to the end of the log, and answers its confirmed barrier
    /// `id` unless that must wait for the erasure of blobs.
    pub(super) fn answer_barrier(
        &mut self,
        connection: ConnectionId,
        id: u64,
    ) -> Result<(), Refusal> {
        let (context, threads) = (&mut self.context, &self.shard_host.threads);
        let thread = self
            .distributor
            .extend_download(context, threads, connection)?;
        if !self
            .blobs
            .defer_barrier(context, &thread.name, connection, id)
        {
            let offset = thread.index.committed.offset;
            context
                .outbox
                .send_frame(connection, ServerFrame::Barrier { id, offset });
        }
        Ok(())
    }
}
