//! Finds the blobs of a store that another thread of its project has redacted.
//!
//! The threads of a project share their blobs, so the cluster can erase one that no delta of this
//! thread redacts. A store that holds blobs therefore reads the project's list in each sync.

use cdg_delta::BlobId;

use super::{ReplicaStore, SyncError};
use crate::wire::{MAX_ITEM_COUNT, Request, Response};

/// The time between two checks of a live session.
const CHECK_INTERVAL_MS: u64 = 60_000;

/// The default is due immediately.
#[derive(Default)]
pub struct ErasureCheck {
    due_ms: u64,
    /// The start of the next page, while a check is running.
    next_id: Option<BlobId>,
}

impl ErasureCheck {
    /// Requires a check that starts after this call.
    pub fn schedule_now(&mut self) {
        self.due_ms = 0;
    }

    pub fn is_running(&self) -> bool {
        self.next_id.is_some()
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        (!self.is_running()).then_some(self.due_ms)
    }

    pub fn start_if_due(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        if !self.is_running() && self.due_ms <= now_ms {
            self.due_ms = now_ms + CHECK_INTERVAL_MS;
            self.next_id = store.has_blobs()?.then_some(BlobId([0; 32]));
        }
        Ok(())
    }

    pub fn create_request(&self, project: &str) -> Option<Request> {
        self.next_id.map(|start| Request::ListRedactedBlobs {
            project: project.to_owned(),
            start,
        })
    }

    pub fn handle_response(
        &mut self,
        store: &mut dyn ReplicaStore,
        response: Response,
    ) -> Result<(), SyncError> {
        let Response::RedactedBlobs(ids) = response else {
            return Err(SyncError::from_protocol_violation(
                "expected a list of redacted blobs",
            ));
        };
        store.erase_blobs(&ids)?;
        self.next_id = ids.get(MAX_ITEM_COUNT - 1).copied();
        Ok(())
    }
}
