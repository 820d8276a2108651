//! Answers the offers of sessions, once no other session uploads their deltas.

use cdg_wire::{Refusal, ServerFrame};

use super::ShardHost;
use super::negotiation::Offer;
use crate::context::Context;
use crate::index::LogIndex;
use crate::{ConnectionId, ThreadId};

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
        self.answer_offer(context, connection, offer);
        Ok(())
    }

    /// Records that an upload of `connection` is still arriving.
    pub fn renew_lease(&mut self, context: &Context, connection: ConnectionId) {
        if let Some((_, thread)) = self.find_session(connection) {
            thread.negotiation.renew_lease(connection, context.now_ms);
        }
    }

    /// Answers the thread's offers that are no longer blocked.
    pub(super) fn answer_offers(&mut self, context: &mut Context, id: ThreadId) {
        if self.negotiating_threads.remove(&id)
            && let Some(thread) = self.threads.get_mut(id)
        {
            for (connection, offer) in std::mem::take(&mut thread.negotiation.blocked_offers) {
                self.answer_offer(context, connection, offer);
            }
        }
    }

    /// Answers `offer`, or else queues it for its leases.
    fn answer_offer(&mut self, context: &mut Context, connection: ConnectionId, offer: Offer) {
        let Some((session, thread)) = self.find_session(connection) else {
            return;
        };
        let (id, admission) = (session.thread, &mut context.admission);
        admission.release_grant(session.upload.transfer_grant.take());
        if thread
            .negotiation
            .is_blocked(&offer, &thread.index, context.now_ms)
        {
            thread.negotiation.blocked_offers.push((connection, offer));
            self.negotiating_threads.insert(id);
            return;
        }
        admission.add_backlog(connection, count_new_deltas(&offer, &thread.index));
        context
            .outbox
            .send_frame(connection, create_inventory(&offer, &thread.index));
        thread
            .negotiation
            .grant_lease(connection, offer, &thread.index, context.now_ms);
    }
}

/// Counts the deltas of `offer` that the log lacks.
fn count_new_deltas(offer: &Offer, index: &LogIndex) -> u64 {
    let counts = offer
        .iter()
        .map(|&(actor, length)| u64::from(length.saturating_sub(index.get_length(actor))));
    counts.sum()
}

fn create_inventory(offer: &Offer, index: &LogIndex) -> ServerFrame {
    let lengths = offer
        .iter()
        .map(|&(actor, _)| index.get_committed_length(actor));
    ServerFrame::Inventory {
        lengths: lengths.collect(),
    }
}
