//! Answers the offers of sessions, once no other session uploads their deltas and the node can
//! receive them.

use cdg_wire::{Refusal, ServerFrame};

use super::ShardHost;
use super::negotiation::Offer;
use crate::admission::{Admission, Grant, Stage, Waiter};
use crate::context::Context;
use crate::index::LogIndex;
use crate::{ConnectionId, ThreadId};

/// This many deltas fill a client's upload window, so a larger offer does not send more at once.
const MAX_COUNTED_DELTA_COUNT: u64 = 2_000_000;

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
        match &mut session.upload.waiting_offer {
            Some(earlier) => *earlier = offer,
            None => self.answer_offer(context, connection, offer, None),
        }
        Ok(())
    }

    /// Continues the offer of `connection` that has waited for `grant`, if the session is still open.
    pub fn resume_offer(&mut self, context: &mut Context, connection: ConnectionId, grant: Grant) {
        match self
            .find_session(connection)
            .and_then(|(session, _)| session.upload.waiting_offer.take())
        {
            Some(offer) => self.answer_offer(context, connection, offer, Some(grant)),
            None => context.admission.release_grant(Some(grant)),
        }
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
                self.answer_offer(context, connection, offer, None);
            }
        }
    }

    /// Answers `offer`, or else queues it for its leases or for the offer window.
    fn answer_offer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offer: Offer,
        mut grant: Option<Grant>,
    ) {
        let Some((session, thread)) = self.find_session(connection) else {
            return;
        };
        let (id, state, admission) = (session.thread, &mut session.upload, &mut context.admission);
        admission.release_grant(state.client_grant.take());
        if thread
            .negotiation
            .is_blocked(&offer, &thread.index, context.now_ms)
        {
            admission.release_grant(grant);
            thread.negotiation.blocked_offers.push((connection, offer));
            self.negotiating_threads.insert(id);
            return;
        }
        if grant.is_none() {
            // Typing has about one byte for each delta. Larger deltas make a chunk that is announced.
            let byte_count = count_new_deltas(&offer, &thread.index);
            match admission.request_bytes(Stage::Offer, id, Waiter::Offer(connection), byte_count) {
                Admission::Exempt => {}
                Admission::Granted(granted) => grant = Some(granted),
                Admission::Queued => {
                    state.waiting_offer = Some(offer);
                    return;
                }
            }
        }
        state.client_grant = grant;
        context
            .outbox
            .send_frame(connection, create_inventory(&offer, &thread.index));
        thread
            .negotiation
            .grant_lease(connection, offer, &thread.index, context.now_ms);
    }
}

/// Counts the deltas of `offer` that the log lacks, up to [`MAX_COUNTED_DELTA_COUNT`].
fn count_new_deltas(offer: &Offer, index: &LogIndex) -> usize {
    let counts = offer
        .iter()
        .map(|&(actor, length)| u64::from(length.saturating_sub(index.get_length(actor))));
    counts.sum::<u64>().min(MAX_COUNTED_DELTA_COUNT) as usize
}

fn create_inventory(offer: &Offer, index: &LogIndex) -> ServerFrame {
    let lengths = offer
        .iter()
        .map(|&(actor, _)| index.get_committed_length(actor));
    ServerFrame::Inventory {
        lengths: lengths.collect(),
    }
}
