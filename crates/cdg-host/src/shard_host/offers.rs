//! Answers the offers of sessions, when the negotiation of their thread allows it.

use cdg_wire::{Refusal, ServerFrame};

use super::ShardHost;
use super::negotiation::Offer;
use crate::context::Context;
use crate::index::LogIndex;
use crate::{ConnectionId, ThreadId};

/// Large offers wait while a thread's uncommitted writes exceed this fraction of the node's limit.
const BUSY_PENDING_DIVISOR: usize = 8;

impl ShardHost {
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offer: Offer,
    ) -> Result<(), Refusal> {
        let (session, thread) = self.get_session(connection)?;
        session.upload.is_refused = false;
        // A reader may learn that others have uploaded the deltas that it holds, but gets no lease.
        if !session.has_write_role {
            let frame = create_inventory(&offer, &thread.index);
            context.outbox.send_frame(connection, frame);
            return Ok(());
        }
        thread.negotiation.remove_connection(connection);
        thread.negotiation.waiting_offers.push((connection, offer));
        let id = session.thread;
        self.negotiating_threads.insert(id);
        self.answer_offers(context, id);
        Ok(())
    }

    /// Records that an upload of `connection` is still arriving.
    pub fn renew_lease(&mut self, context: &Context, connection: ConnectionId) {
        if let Some((_, thread)) = self.find_session(connection) {
            thread.negotiation.renew_lease(connection, context.now_ms);
        }
    }

    pub(super) fn answer_offers(&mut self, context: &mut Context, id: ThreadId) {
        if !self.negotiating_threads.remove(&id) {
            return;
        }
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        let is_busy =
            thread.pending_bytes > context.config.max_pending_bytes / BUSY_PENDING_DIVISOR;
        let (negotiation, index) = (&mut thread.negotiation, &thread.index);
        for (connection, offer) in std::mem::take(&mut negotiation.waiting_offers) {
            if negotiation.is_blocked(&offer, index, context.now_ms)
                || !negotiation.try_grant_upload(&offer, index, context.now_ms, is_busy)
            {
                negotiation.waiting_offers.push((connection, offer));
                self.negotiating_threads.insert(id);
                continue;
            }
            context
                .outbox
                .send_frame(connection, create_inventory(&offer, index));
            negotiation.grant_lease(connection, offer, index, context.now_ms);
        }
    }
}

fn create_inventory(offer: &Offer, index: &LogIndex) -> ServerFrame {
    let lengths = offer
        .iter()
        .map(|&(actor, _)| index.get_committed_length(actor));
    ServerFrame::Inventory {
        lengths: lengths.collect(),
    }
}
