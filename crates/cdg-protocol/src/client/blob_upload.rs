//! The blob writes that must commit before some runs are uploaded, and their receipts.

use cdg_delta::{BlobId, Operation, RunHeader};
use rustc_hash::FxHashMap;

use super::blobs::{get_first_batch, list_manifest_blobs};
use super::{ReplicaStore, SyncError};
use crate::wire::{BlobKind, BlobReceipt, EncodedBlob, Request, Response, TARGET_BLOB_BATCH_BYTES};

/// The first step that has IDs runs next. A named blob starts at a `Certify` step. If it gets no
/// receipt, it fills the earlier steps and is certified after them. So a second import of a
/// repository asks only about its manifest parts.
#[derive(Clone, Copy)]
pub enum Step {
    Redact,
    CheckFiles,
    Put,
    CertifyFiles,
    CertifyParts,
}

const STEPS: [Step; 5] = [
    Step::Redact,
    Step::CheckFiles,
    Step::Put,
    Step::CertifyFiles,
    Step::CertifyParts,
];

impl Step {
    fn get_blob_kind(self) -> BlobKind {
        match self {
            Self::CertifyParts => BlobKind::ManifestPart,
            _ => BlobKind::File,
        }
    }
}

#[derive(Default)]
pub struct BlobUpload {
    /// The IDs that wait for each step.
    queues: [Vec<BlobId>; STEPS.len()],
    receipts: FxHashMap<(BlobKind, BlobId), BlobReceipt>,
}

impl BlobUpload {
    pub fn add_header(&mut self, header: &RunHeader) {
        let (step, ids) = match (&header.operation, BlobKind::from_header(header)) {
            (Operation::Redact { blobs, .. }, _) => (Step::Redact, &**blobs),
            (_, BlobKind::ManifestPart) => (Step::CertifyParts, header.list_blobs()),
            (_, BlobKind::File) => (Step::CertifyFiles, header.list_blobs()),
        };
        self.queues[step as usize].extend(ids);
    }

    pub fn is_finished(&self) -> bool {
        self.queues.iter().all(Vec::is_empty)
    }

    /// Returns the receipt of `blobs`, which added headers name. The upload must be finished.
    pub fn get_receipt(&self, blobs: &[(BlobKind, BlobId)]) -> BlobReceipt {
        blobs.iter().map(|blob| self.receipts[blob]).collect()
    }

    /// Returns the next request, its step, and how many of that step's last IDs it covers.
    pub fn create_request(
        &self,
        store: &mut dyn ReplicaStore,
        project: String,
    ) -> Result<Option<(Request, Step, usize)>, SyncError> {
        let Some(step) = STEPS
            .into_iter()
            .find(|&step| !self.queues[step as usize].is_empty())
        else {
            return Ok(None);
        };
        let (ids, kind) = (
            get_first_batch(&self.queues[step as usize]),
            step.get_blob_kind(),
        );
        let mut id_count = ids.len();
        let request = match step {
            Step::Redact => Request::RedactBlobs { project, ids },
            Step::CheckFiles => Request::FindMissingBlobs { project, ids },
            Step::CertifyFiles | Step::CertifyParts => Request::CertifyBlobs { project, ids, kind },
            Step::Put => {
                let blobs = read_stored_prefix(store, &ids)?;
                id_count = blobs.len().max(1);
                if !blobs.is_empty() {
                    Request::PutBlobs { project, blobs }
                } else if store.contains_blob(&ids[0])? {
                    // The cluster has lost this blob's redaction, as after a restore.
                    Request::RedactBlobs {
                        project,
                        ids: vec![ids[0]],
                    }
                } else {
                    return Err(SyncError::Corrupt(format!(
                        "a saved delta names blob {}, which neither the store nor the cluster has",
                        ids[0]
                    )));
                }
            }
        };
        Ok(Some((request, step, id_count)))
    }

    pub fn handle_response(
        &mut self,
        store: &mut dyn ReplicaStore,
        step: Step,
        id_count: usize,
        response: Response,
    ) -> Result<(), SyncError> {
        match (step, response) {
            (Step::CertifyFiles | Step::CertifyParts, Response::Receipts(receipts)) => {
                return self.add_receipts(store, step, receipts);
            }
            (Step::CheckFiles, Response::MissingBlobs(files)) => {
                self.queues[Step::Put as usize].extend(files)
            }
            (Step::Redact | Step::Put, Response::Done) => {}
            _ => {
                return Err(SyncError::from_protocol_violation(
                    "unexpected response to a blob upload",
                ));
            }
        }
        let queue = &mut self.queues[step as usize];
        queue.truncate(queue.len() - id_count);
        Ok(())
    }

    fn add_receipts(
        &mut self,
        store: &mut dyn ReplicaStore,
        step: Step,
        receipts: Vec<Option<BlobReceipt>>,
    ) -> Result<(), SyncError> {
        let (queue, kind) = (&mut self.queues[step as usize], step.get_blob_kind());
        let mut missing = Vec::new();
        for (receipt, id) in receipts.into_iter().zip(std::iter::from_fn(|| queue.pop())) {
            match receipt {
                Some(receipt) => drop(self.receipts.insert((kind, id), receipt)),
                None => missing.push(id),
            }
        }
        missing.sort_unstable();
        missing.dedup();
        queue.extend(&missing);
        if kind == BlobKind::ManifestPart {
            self.queues[Step::CheckFiles as usize].extend(list_manifest_blobs(store, &missing)?);
        }
        self.queues[Step::Put as usize].extend(missing);
        Ok(())
    }
}

/// Reads the blobs for one request. It stops at the first of `ids` that has no content.
fn read_stored_prefix(
    store: &mut dyn ReplicaStore,
    ids: &[BlobId],
) -> Result<Vec<EncodedBlob>, SyncError> {
    let (mut blobs, mut byte_count) = (Vec::new(), 0);
    while byte_count < 2 * TARGET_BLOB_BATCH_BYTES
        && let Some(id) = ids.get(blobs.len())
        && let Some(content) = store.read_blob(id)?
    {
        byte_count += content.len();
        blobs.push(EncodedBlob::compress(&content));
    }
    Ok(blobs)
}
