//! First-in, first-out admission of large uploads.
//!
//! If hundreds of backlogs shared the node's links, all of them would commit at the very end, and
//! nothing could be validated or downloaded before. A session starts its first large chunk with an
//! empty piece and waits for the reply, so the host delays that reply until a slot is free.

use std::collections::VecDeque;

use cdg_wire::Refusal;

use super::ShardHost;
use super::upload_state::StepEvent;
use crate::ConnectionId;
use crate::context::Context;

const SLOT_COUNT: usize = 24;
/// A slow or distant client keeps uploading after this time, but without its slot.
const SLOT_DURATION_MS: u64 = 100;
/// Only one slot is used while uncommitted writes exceed this fraction of their limit.
const BUSY_PENDING_DIVISOR: usize = 12;

#[derive(Default)]
pub(super) struct UploadSlots {
    waiting: VecDeque<(ConnectionId, StepEvent)>,
    /// Each with the expiry time of its slot.
    holders: Vec<(ConnectionId, u64)>,
}

impl ShardHost {
    /// Continues the running step with `event` once the session has a slot.
    pub(super) fn wait_for_upload_slot(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        event: StepEvent,
    ) -> Result<(), Refusal> {
        // A session that repeats its empty piece must not collect slots.
        self.release_upload_slot(connection);
        if self.upload_slots.waiting.is_empty() && self.try_acquire_upload_slot(context, connection)
        {
            return self.continue_step(context, connection, event);
        }
        self.block_steps(connection)?;
        (self.upload_slots.waiting).push_back((connection, event));
        Ok(())
    }

    fn try_acquire_upload_slot(&mut self, context: &Context, connection: ConnectionId) -> bool {
        let is_busy = context.admission.pending_bytes
            > context.config.max_pending_bytes / BUSY_PENDING_DIVISOR;
        let holders = &mut self.upload_slots.holders;
        holders.retain(|&(_, expiry_ms)| context.now_ms < expiry_ms);
        let is_free = holders.len() < if is_busy { 1 } else { SLOT_COUNT };
        holders.extend(is_free.then_some((connection, context.now_ms + SLOT_DURATION_MS)));
        is_free
    }

    pub(super) fn release_upload_slot(&mut self, connection: ConnectionId) {
        (self.upload_slots.holders).retain(|&(holder, _)| holder != connection);
    }

    /// Gives the free slots to the sessions that have waited longest.
    pub fn grant_upload_slots(&mut self, context: &mut Context) {
        while let Some(&(connection, _)) = self.upload_slots.waiting.front()
            && (!context.is_open(connection) || self.try_acquire_upload_slot(context, connection))
            && let Some((_, event)) = self.upload_slots.waiting.pop_front()
        {
            self.resume_step(context, connection, event);
        }
    }
}
