//! Applies the redactions of other threads to the blobs of a store.
//!
//! The threads of a project share their blobs, so the cluster can erase one that no delta of this
//! thread redacts. A store that holds blobs therefore reads the project's redactions in each sync,
//! from the shard of its own thread.

use bytes::Bytes;

use super::{BlobDownload, create_result_error};
use crate::client::{ReplicaStore, SyncError};
use crate::wire::{BlobOperation, BlobResult};
use crate::{ThreadName, get_thread_shard};

/// The time between two checks of a live session.
const CHECK_INTERVAL_MS: u64 = 60_000;

pub struct RedactionCheck {
    shard_key: u32,
    due_ms: u64,
    is_running: bool,
    /// The cursor of the page that must be requested.
    next: Option<Bytes>,
}

impl RedactionCheck {
    /// The first check is due immediately.
    pub fn new(thread: &ThreadName) -> Self {
        Self {
            shard_key: get_thread_shard(thread, u32::MAX),
            due_ms: 0,
            is_running: false,
            next: None,
        }
    }

    /// Requires a check that starts after this call.
    pub fn schedule_now(&mut self) {
        self.due_ms = 0;
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        (!self.is_running).then_some(self.due_ms)
    }

    pub fn start_if_due(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        if !self.is_running && self.due_ms <= now_ms {
            (self.due_ms, self.is_running) = (now_ms + CHECK_INTERVAL_MS, store.has_blobs()?);
            self.next = self.is_running.then(Bytes::new);
        }
        Ok(())
    }

    pub(super) fn take_operation(&mut self) -> Option<BlobOperation> {
        Some(BlobOperation::ListRedactions {
            shard_key: self.shard_key,
            blob: None,
            after: self.next.take()?,
        })
    }

    pub(super) fn handle_result(
        &mut self,
        store: &mut dyn ReplicaStore,
        download: &mut BlobDownload,
        result: BlobResult,
    ) -> Result<(), SyncError> {
        let BlobResult::Redactions { redactions, next } = result else {
            return Err(create_result_error());
        };
        download.save_completed(store)?;
        let (mut erased_blobs, mut new_ranges) = (Vec::new(), Vec::new());
        for redaction in redactions {
            download.mark_redacted(&redaction.blob);
            if redaction.ranges.is_empty() {
                erased_blobs.push(redaction.blob);
            } else if store.contains_blob(&redaction.blob)? {
                let mut known_ranges = store.list_blob_ranges(&redaction.blob)?;
                known_ranges.sort_unstable();
                new_ranges.extend(
                    redaction
                        .ranges
                        .iter()
                        .filter(|range| known_ranges.binary_search(range).is_err()),
                );
            }
        }
        if !(erased_blobs.is_empty() && new_ranges.is_empty()) {
            store.erase_blobs(&erased_blobs, &new_ranges)?;
        }
        self.is_running = !next.is_empty();
        self.next = self.is_running.then_some(next);
        Ok(())
    }
}
