//! The blob writes that must commit before some runs are uploaded, and their receipts.
//!
//! A named blob is checked first, and sent only if the cluster lacks it. The files of a manifest part
//! are checked only if the part has no receipt, so a second import of a repository asks only about
//! its parts. The results outlive a session, so the next one asks about none of those files again.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use cdg_delta::{BlobId, RunHeader};
use cdg_wire::blobs::{check_piece_count, count_pieces};
use cdg_wire::{BlobKind, BlobOperation, BlobReceipt, BlobRedaction, BlobResult, Version};
use rustc_hash::FxHashMap;

use super::{create_result_error, read_manifest_part};
use crate::{Cause, ReplicaStore, SyncError};

/// This many of the named files are sent without a check if they have one piece, which saves a round
/// trip for a new file.
const MAX_UNCHECKED_FILE_COUNT: usize = 4;
const MAX_ATTEMPT_COUNT: u8 = 4;

/// The receipt of each blob that one cluster has answered for on one timeline, or `None` if it lacked it.
pub type BlobResults = FxHashMap<(BlobKind, BlobId), Option<BlobReceipt>>;

#[derive(Default)]
struct BlobState {
    receipt: Option<BlobReceipt>,
    attempt_count: u8,
    sent_range_count: usize,
    unanswered_piece_count: u32,
    /// Follows the answers to all pieces.
    finish: Option<Box<BlobOperation>>,
}

enum Step {
    Send(BlobOperation),
    /// Reads a file to send its pieces from `start_index`. `None` if it has not been checked.
    Read {
        id: BlobId,
        start_index: Option<u32>,
    },
    Put {
        id: BlobId,
        content: Bytes,
        index: u32,
    },
    Certify {
        id: BlobId,
        files: Vec<BlobId>,
    },
}

#[derive(Default)]
pub struct BlobUpload {
    /// Whether the cluster has had the blobs before, so that one that nobody holds is no error.
    pub is_restoring: bool,
    pub is_paused: bool,
    /// Whether the host has accepted the session. A node stores content without knowing its thread,
    /// which may be deleted, so none is sent before that.
    pub is_session_open: bool,
    /// The negotiated version, once the session is open.
    pub(super) version: Version,
    /// The results of earlier uploads.
    pub known_results: BlobResults,
    /// Whether a receipt may be invalid, as after a rotation of the cluster secret.
    has_invalid_results: bool,
    has_listed_erasures: bool,
    blobs: FxHashMap<(BlobKind, BlobId), BlobState>,
    steps: VecDeque<Step>,
    /// These start when all of `steps` are answered.
    retries: VecDeque<Step>,
    /// These start when all retries are answered too.
    certifications: VecDeque<Step>,
    unanswered_count: usize,
}

impl BlobUpload {
    pub fn add_header(&mut self, header: &RunHeader) {
        self.add_redactions(BlobRedaction::from_header(header));
        let kind = BlobKind::from_header(header);
        for &id in header.list_blobs() {
            let is_probably_new =
                kind == BlobKind::File && self.blobs.len() < MAX_UNCHECKED_FILE_COUNT;
            self.add_blob(kind, id, is_probably_new);
        }
    }

    pub fn add_redactions(&mut self, redactions: impl IntoIterator<Item = BlobRedaction>) {
        self.steps.extend(
            redactions
                .into_iter()
                .map(|redaction| Step::Send(redaction.into())),
        );
    }

    fn add_blob(&mut self, kind: BlobKind, id: BlobId, is_probably_new: bool) {
        self.blobs.entry((kind, id)).or_insert_with(|| {
            let is_probably_new = match self.known_results.get(&(kind, id)) {
                Some(&receipt) if receipt.is_some() => {
                    return BlobState {
                        receipt,
                        ..BlobState::default()
                    };
                }
                Some(_) => kind == BlobKind::File,
                None => is_probably_new,
            };
            self.steps.push_back(match is_probably_new {
                true => Step::Read {
                    id,
                    start_index: None,
                },
                false => Step::Send(BlobOperation::Check { id, kind }),
            });
            BlobState::default()
        });
    }

    /// Keeps the present results from all later uploads.
    pub fn invalidate_results(&mut self) {
        self.has_invalid_results = true;
    }

    pub fn into_results(mut self) -> BlobResults {
        if self.has_invalid_results {
            return BlobResults::default();
        }
        for (blob, state) in self.blobs {
            if state.receipt.is_some() || state.attempt_count > 0 {
                self.known_results.insert(blob, state.receipt);
            }
        }
        self.known_results
    }

    pub fn is_finished(&self) -> bool {
        self.steps.is_empty()
            && self.retries.is_empty()
            && self.certifications.is_empty()
            && self.unanswered_count == 0
    }

    /// Returns the receipt of `blobs`, which added headers name. The upload must be finished.
    pub fn get_receipt(&self, blobs: &[(BlobKind, BlobId)]) -> BlobReceipt {
        blobs
            .iter()
            .filter_map(|blob| self.blobs[blob].receipt)
            .collect()
    }

    fn get_file_state(&mut self, id: BlobId) -> &mut BlobState {
        self.blobs.entry((BlobKind::File, id)).or_default()
    }

    pub(super) fn take_operation(
        &mut self,
        store: &mut dyn ReplicaStore,
    ) -> Result<Option<BlobOperation>, SyncError> {
        if self.is_restoring && !self.has_listed_erasures && !self.is_finished() {
            // A restored cluster reports these blobs as stored, so no check would reveal the loss.
            let (blobs, ranges) = store.list_foreign_erasures()?;
            self.add_redactions(blobs.into_iter().map(BlobRedaction::new_erasure));
            self.add_redactions(BlobRedaction::from_ranges(&ranges));
            self.has_listed_erasures = true;
        }
        loop {
            if self.steps.is_empty() && self.unanswered_count == 0 {
                let later_steps = if self.retries.is_empty() {
                    &mut self.certifications
                } else {
                    &mut self.retries
                };
                mem::swap(&mut self.steps, later_steps);
            }
            let can_run = |step: &mut Step| {
                !self.is_paused && (self.is_session_open || !matches!(step, Step::Put { .. }))
            };
            let Some(step) = self.steps.pop_front_if(can_run) else {
                return Ok(None);
            };
            if let Some(operation) = self.run_step(store, step)? {
                self.unanswered_count += 1;
                return Ok(Some(operation));
            }
        }
    }

    fn run_step(
        &mut self,
        store: &mut dyn ReplicaStore,
        step: Step,
    ) -> Result<Option<BlobOperation>, SyncError> {
        Ok(match step {
            Step::Send(operation) => Some(operation),
            Step::Read { id, start_index } => self.read_file(store, id, start_index)?,
            // Another client has finished the blob.
            Step::Put { id, .. } if self.get_file_state(id).receipt.is_some() => None,
            Step::Put { id, content, index } => {
                check_piece_count(count_pieces(&content), self.version)?;
                let operation = BlobOperation::new_put(id, &content, index);
                if index + 1 < count_pieces(&content) {
                    self.steps.push_front(Step::Put {
                        id,
                        content,
                        index: index + 1,
                    });
                }
                Some(operation)
            }
            Step::Certify { id, files } => {
                let receipts = files.iter().map(|&file| self.get_file_state(file).receipt);
                let files_receipt = receipts
                    .collect::<Option<_>>()
                    .filter(|_| self.get_file_state(id).receipt.is_some());
                files_receipt.map(|files_receipt| BlobOperation::Certify { id, files_receipt })
            }
        })
    }

    fn read_file(
        &mut self,
        store: &mut dyn ReplicaStore,
        id: BlobId,
        start_index: Option<u32>,
    ) -> Result<Option<BlobOperation>, SyncError> {
        let check = BlobOperation::Check {
            id,
            kind: BlobKind::File,
        };
        let (content, index) = match (store.read_blob(&id)?, start_index) {
            (Some(content), Some(index)) => (content, index),
            (Some(content), None) if count_pieces(&content) == 1 => (content, 0),
            (_, None) => return Ok(Some(check)),
            // The cluster has lost this blob's redaction, as after a restore.
            (None, _) if store.contains_blob(&id)? => {
                self.retries.push_back(Step::Send(check));
                return Ok(Some(BlobRedaction::new_erasure(id).into()));
            }
            (None, _) if self.is_restoring => return Ok(None),
            (None, _) => {
                return Err(SyncError::Corrupt(Cause::LostBlob { blob: id }));
            }
        };
        // The cluster can accept or compare redacted content only when it has all of its ranges.
        let ranges = store.list_blob_ranges(&id)?;
        if ranges.len() > self.get_file_state(id).sent_range_count {
            if start_index.is_none() {
                return Ok(Some(check));
            }
            self.get_file_state(id).sent_range_count = ranges.len();
            self.add_redactions(BlobRedaction::from_ranges(&ranges));
            self.retries.push_back(Step::Read { id, start_index });
            return Ok(None);
        }
        let finish = BlobOperation::new_finish(id, &content);
        let index = if finish.is_some() { index } else { 0 };
        if index >= count_pieces(&content) {
            return Ok(finish);
        }
        let state = self.get_file_state(id);
        (state.unanswered_piece_count, state.finish) =
            (count_pieces(&content) - index, finish.map(Box::new));
        self.steps.push_front(Step::Put { id, content, index });
        Ok(None)
    }

    pub(super) fn handle_result(
        &mut self,
        store: &mut dyn ReplicaStore,
        operation: BlobOperation,
        result: BlobResult,
    ) -> Result<(), SyncError> {
        use BlobOperation::{Certify, Check, Finish, Put, Redact};
        self.unanswered_count -= 1;
        let (kind, id) = match operation {
            Redact { .. } if result == BlobResult::Done => return Ok(()),
            Check { id, kind } => (kind, id),
            Put { id, .. } | Finish { id, .. } => (BlobKind::File, id),
            Certify { id, .. } => (BlobKind::ManifestPart, id),
            _ => return Err(create_result_error()),
        };
        self.has_invalid_results |= matches!(
            (&operation, &result),
            (Certify { .. }, BlobResult::Missing { .. })
        );
        let state = self.blobs.entry((kind, id)).or_default();
        match result {
            BlobResult::Stored(receipt) => state.receipt = Some(receipt),
            BlobResult::Done if state.unanswered_piece_count > 0 => {
                state.unanswered_piece_count -= 1;
                if let Some(finish) = state.finish.take_if(|_| state.unanswered_piece_count == 0) {
                    self.steps.push_front(Step::Send(*finish));
                }
            }
            BlobResult::Missing { .. } if state.attempt_count == MAX_ATTEMPT_COUNT => {
                return Err(SyncError::Unavailable(Cause::RejectedBlob {
                    blob: id,
                    attempt_count: MAX_ATTEMPT_COUNT,
                }));
            }
            BlobResult::Missing { stored_piece_count } => {
                state.attempt_count += 1;
                let read = Step::Read {
                    id,
                    start_index: Some(stored_piece_count),
                };
                match (kind, operation) {
                    (BlobKind::ManifestPart, _) => self.add_manifest_files(store, id)?,
                    (BlobKind::File, Check { .. }) => self.steps.push_back(read),
                    (BlobKind::File, _) => self.retries.push_back(read),
                }
            }
            _ => return Err(create_result_error()),
        }
        Ok(())
    }

    fn add_manifest_files(
        &mut self,
        store: &mut dyn ReplicaStore,
        id: BlobId,
    ) -> Result<(), SyncError> {
        let mut files = Vec::from_iter(
            read_manifest_part(store, &id)?
                .iter()
                .map(|entry| entry.blob),
        );
        files.sort_unstable();
        files.dedup();
        files
            .iter()
            .for_each(|&file| self.add_blob(BlobKind::File, file, false));
        self.add_blob(BlobKind::File, id, true);
        self.certifications.push_back(Step::Certify { id, files });
        Ok(())
    }
}
