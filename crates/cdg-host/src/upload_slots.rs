//! First-in, first-out admission of large uploads.
//!
//! If hundreds of backlogs shared the node's links, all of them would commit at the very end, and
//! nothing could be validated or downloaded before. A session starts its first large chunk with an
//! empty piece and waits for the reply, so the host delays that reply until a slot is free.

use std::collections::VecDeque;

use cdg_wire::Refusal;

use super::{ConnectionId, Host};

const SLOT_COUNT: usize = 24;
/// A slow or distant client keeps uploading after this time, but without its slot.
const SLOT_DURATION_MS: u64 = 100;
/// Only one slot is used while uncommitted writes exceed this fraction of their limit.
const BUSY_PENDING_DIVISOR: usize = 12;

type Resumption = Box<dyn FnOnce(&mut Host) -> Result<(), Refusal> + Send>;

#[derive(Default)]
pub(super) struct UploadSlots {
    waiting: VecDeque<(ConnectionId, Resumption)>,
    /// Each with the expiry time of its slot.
    holders: Vec<(ConnectionId, u64)>,
}

impl Host {
    /// Continues the running step with `resume` once the session has a slot.
    pub(super) fn wait_for_upload_slot(
        &mut self,
        connection: ConnectionId,
        resume: impl FnOnce(&mut Host) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        // A session that repeats its empty piece must not collect slots.
        self.release_upload_slot(connection);
        if self.upload_slots.waiting.is_empty() && self.try_acquire_upload_slot(connection) {
            return resume(self);
        }
        self.block_steps(connection)?;
        (self.upload_slots.waiting).push_back((connection, Box::new(resume)));
        Ok(())
    }

    fn try_acquire_upload_slot(&mut self, connection: ConnectionId) -> bool {
        let is_busy = self.pending_bytes > self.config.max_pending_bytes / BUSY_PENDING_DIVISOR;
        let holders = &mut self.upload_slots.holders;
        holders.retain(|&(_, expiry_ms)| self.now_ms < expiry_ms);
        let is_free = holders.len() < if is_busy { 1 } else { SLOT_COUNT };
        holders.extend(is_free.then_some((connection, self.now_ms + SLOT_DURATION_MS)));
        is_free
    }

    pub(super) fn release_upload_slot(&mut self, connection: ConnectionId) {
        (self.upload_slots.holders).retain(|&(holder, _)| holder != connection);
    }

    /// Gives the free slots to the sessions that have waited longest.
    pub(super) fn grant_upload_slots(&mut self) {
        while let Some(&(connection, _)) = self.upload_slots.waiting.front()
            && (!self.connections.contains_key(&connection)
                || self.try_acquire_upload_slot(connection))
            && let Some((_, resume)) = self.upload_slots.waiting.pop_front()
        {
            self.resume_step(connection, resume);
        }
    }
}
