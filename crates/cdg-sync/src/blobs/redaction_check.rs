//! Applies the redactions of other threads to the blobs of a store.
//!
//! The threads of a project share their blobs, so the cluster can erase one that no delta of this
//! thread redacts. A store that holds blobs therefore reads the project's redactions in each sync,
//! from the shard of its own thread. That list ends with the IDs of removed fingerprints, which a store
//! without blobs reads too.
//!
//! A blob that was downloaded with redacted ranges does not hash to its ID, and the cluster may have
//! had only an uploader's word for it. It is downloaded again once the cluster has a verified copy.

use bytes::Bytes;
use cdg_delta::BlobId;
use cdg_wire::blobs::REMOVAL_ID_PREFIX;
use cdg_wire::{BlobKind, BlobOperation, BlobResult, ThreadName, get_thread_shard};

use super::{BlobDownload, create_result_error};
use crate::{ReplicaStore, SyncError};

/// The time between two checks of a live session.
const CHECK_INTERVAL_MS: u64 = 60_000;

/// A read of only the removed fingerprints. No file depends on it, and its answer may follow a large
/// transcript, so it is no part of a check.
struct RemovalListing {
    /// The last request that does not wait for it.
    previous_request_id: u64,
    /// The cursor of the current page.
    after: Bytes,
    is_requested: bool,
}

/// The last request that each kind of finished read has followed.
pub struct CheckedRequestId {
    pub redactions: u64,
    pub removals: u64,
}

pub struct RedactionCheck {
    /// Selects the shard of the thread.
    pub(super) shard_key: u32,
    due_ms: u64,
    /// The last requests that preceded the previous check and the latest one.
    request_ids: [u64; 2],
    is_listing: bool,
    /// The cursor of the page that must be requested.
    next: Option<Bytes>,
    /// The unverified blobs whose states must be requested.
    unchecked_blobs: Vec<BlobId>,
    /// The number of those, and of the unanswered requests for them.
    pending_check_count: usize,
    /// The blobs that are being downloaded again.
    replaced_blobs: Vec<BlobId>,
    removals: Option<RemovalListing>,
}

impl RedactionCheck {
    /// The first check is due immediately.
    pub fn new(thread: &ThreadName) -> Self {
        Self {
            shard_key: get_thread_shard(thread, u32::MAX),
            due_ms: 0,
            request_ids: [0; 2],
            is_listing: false,
            next: None,
            unchecked_blobs: Vec::new(),
            pending_check_count: 0,
            replaced_blobs: Vec::new(),
            removals: None,
        }
    }

    /// Requires a check that starts after this call.
    pub fn schedule_now(&mut self) {
        self.due_ms = 0;
    }

    pub fn get_checked_request_id(&self) -> CheckedRequestId {
        let [previous_id, latest_id] = self.request_ids;
        let redactions = if self.is_running() {
            previous_id
        } else {
            latest_id
        };
        CheckedRequestId {
            redactions,
            removals: (self.removals.as_ref())
                .map_or(redactions, |listing| listing.previous_request_id),
        }
    }

    fn is_running(&self) -> bool {
        self.is_listing || self.pending_check_count > 0 || !self.replaced_blobs.is_empty()
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        (!self.is_running()).then_some(self.due_ms)
    }

    pub fn start_if_due(
        &mut self,
        now_ms: u64,
        last_request_id: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        if !self.is_running() && self.due_ms <= now_ms {
            self.request_ids = [self.request_ids[1], last_request_id];
            (self.due_ms, self.is_listing) = (now_ms + CHECK_INTERVAL_MS, store.has_blobs()?);
            self.next = self.is_listing.then(Bytes::new);
            if !self.is_listing && self.removals.is_none() && store.list_removal_ids()?.is_some() {
                self.removals = Some(RemovalListing {
                    previous_request_id: self.request_ids[0],
                    after: Bytes::from_static(&REMOVAL_ID_PREFIX),
                    is_requested: false,
                });
            }
        }
        Ok(())
    }

    pub(super) fn note_replacements(&mut self, download: &BlobDownload) {
        self.replaced_blobs.retain(|id| download.is_requested(id));
    }

    pub(super) fn take_operation(&mut self) -> Option<BlobOperation> {
        if let Some(id) = self.unchecked_blobs.pop() {
            let kind = BlobKind::File;
            return Some(BlobOperation::Check { id, kind });
        }
        let after = match &mut self.removals {
            Some(listing) if !listing.is_requested => {
                listing.is_requested = true;
                listing.after.clone()
            }
            _ => self.next.take()?,
        };
        Some(BlobOperation::ListRedactions {
            shard_key: self.shard_key,
            blob: None,
            after,
        })
    }

    pub(super) fn handle_result(
        &mut self,
        store: &mut dyn ReplicaStore,
        download: &mut BlobDownload,
        operation: BlobOperation,
        result: BlobResult,
    ) -> Result<(), SyncError> {
        if let BlobOperation::Check { id, .. } = operation {
            self.pending_check_count -= 1;
            // An unverified copy gets no receipt.
            if let BlobResult::Stored(_) = result {
                download.request_replacement(id);
                self.replaced_blobs.push(id);
            }
            return Ok(());
        }
        let BlobResult::Redactions {
            mut redactions,
            next,
        } = result
        else {
            return Err(create_result_error());
        };
        let removals = redactions.extract_if(.., |redaction| {
            redaction.blob.0.starts_with(&REMOVAL_ID_PREFIX)
        });
        store.save_removal_ids(&Vec::from_iter(removals.map(|removal| removal.blob)))?;
        if let BlobOperation::ListRedactions { after, .. } = &operation
            && let Some(listing) =
                (self.removals).take_if(|listing| listing.is_requested && listing.after == *after)
        {
            self.removals = (!next.is_empty()).then_some(RemovalListing {
                after: next,
                is_requested: false,
                ..listing
            });
            return Ok(());
        }
        download.save_completed(store)?;
        let (mut erased_blobs, mut new_ranges) = (Vec::new(), Vec::new());
        let mut unverified_blobs = store.list_unverified_blobs()?;
        for redaction in redactions {
            download.mark_redacted(&redaction.blob);
            if redaction.ranges.is_empty() {
                erased_blobs.push(redaction.blob);
            } else if store.contains_blob(&redaction.blob)? {
                for id in unverified_blobs.extract_if(.., |id| *id == redaction.blob) {
                    self.unchecked_blobs.push(id);
                    self.pending_check_count += 1;
                }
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
        self.is_listing = !next.is_empty();
        self.next = self.is_listing.then_some(next);
        Ok(())
    }
}
