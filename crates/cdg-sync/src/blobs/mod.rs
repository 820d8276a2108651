//! Blob transfers, as pipelined requests on the session's connection.
//!
//! An upload, a download and the redaction check each produce operations and consume their results.
//! The pipeline batches them, and repeats those whose shard was unavailable. Its windows only bound
//! memory: the socket's backpressure sets the rate.

mod download;
mod parts;
mod redaction_check;
mod upload;

use std::collections::VecDeque;
use std::sync::Arc;

use cdg_delta::{BlobId, ManifestEntry, decode_manifest_part};
use cdg_wire::blobs::{REMOVAL_ID_PREFIX, collect_batch};
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobOperation, BlobResult, ClientFrame, Refusal, Request, Response, Version,
};
use rustc_hash::FxHashMap;

pub use self::download::{BlobDownload, download_blob};
pub use self::redaction_check::{CheckedRequestId, RedactionCheck};
pub use self::upload::{BlobResults, BlobUpload};
use super::socket::{Socket, Transport};
use super::{ReplicaStore, SyncError};

const UPLOAD_WINDOW_BYTES: usize = 32 << 20;
/// Counts the estimated sizes of the requested pieces.
const DOWNLOAD_WINDOW_BYTES: usize = 128 << 20;
/// Keeps the requests within what a node reads ahead, so that the session's frames never wait behind
/// unread ones.
const WINDOW_OPERATION_COUNT: usize = 32_768;
const MIN_RETRY_DELAY_MS: u64 = 20;

#[derive(Clone, Copy)]
enum Purpose {
    RedactionCheck,
    Download,
    Upload,
}

/// The parts of a session that use the pipeline.
pub struct Transfers<'a> {
    pub upload: &'a mut BlobUpload,
    pub download: &'a mut BlobDownload,
    pub redaction_check: &'a mut RedactionCheck,
}

/// The operations of one purpose that have no final result.
#[derive(Default)]
struct Window {
    cost: usize,
    operation_count: usize,
    retries: VecDeque<BlobOperation>,
}

#[derive(Default)]
pub struct BlobPipeline {
    last_id: u64,
    in_flight: FxHashMap<u64, (Purpose, Vec<BlobOperation>)>,
    responses: Vec<(u64, Result<Response, Refusal>)>,
    windows: [Window; 3],
    retry_ms: u64,
    /// Whether the upload has finished without a response, so that the session needs another turn.
    has_skipped_upload: bool,
    /// Since when no operation has succeeded and some have failed, and the last reason.
    failure: Option<(u64, Arc<str>)>,
    /// Whether any operation of the session has failed. Later ones then name the thread's shard as a fallback.
    has_failed: bool,
}

/// Lists the entries of a manifest part. An absent or invalid part has none.
fn read_manifest_part(
    store: &mut dyn ReplicaStore,
    id: &BlobId,
) -> Result<Vec<ManifestEntry>, SyncError> {
    let content = store.read_blob(id)?.unwrap_or_default();
    Ok(decode_manifest_part(&content).unwrap_or_default())
}

/// Lets the shard `shard_key` run `operation` during an outage of the shard of its blob.
fn add_fallback(operation: BlobOperation, shard_key: u32) -> BlobOperation {
    match operation.get_movable_blob() {
        Some(_) => BlobOperation::InShard {
            shard_key,
            is_fallback: true,
            operation: operation.into(),
        },
        None => operation,
    }
}

fn create_result_error() -> SyncError {
    SyncError::from_protocol_violation("a blob operation has an unexpected result")
}

/// The answers that every new session gets again are no progress.
fn record_progress(
    transport: &mut Transport,
    transfers: &Transfers<'_>,
    purpose: Purpose,
    operation: &BlobOperation,
    result: &BlobResult,
) {
    match (purpose, operation, result) {
        (Purpose::Upload, _, BlobResult::Unavailable(_)) => transport.record_upload_refusal(),
        (Purpose::Upload, &BlobOperation::Check { id, kind }, BlobResult::Missing { .. })
            if transfers.upload.known_results.contains_key(&(kind, id)) => {}
        (Purpose::Upload, ..) => transport.record_upload_progress(),
        (_, _, BlobResult::Unavailable(_)) | (_, BlobOperation::Get { max_bytes: 0, .. }, _) => {}
        (Purpose::RedactionCheck, BlobOperation::ListRedactions { after, .. }, _)
            if after.is_empty() || *after == REMOVAL_ID_PREFIX[..] => {}
        _ => transport.progress_ms = transport.now_ms,
    }
}

impl BlobPipeline {
    pub fn add_response(&mut self, id: u64, result: Result<Response, Refusal>) {
        self.responses.push((id, result));
    }

    pub fn is_waiting_for_node(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn get_error(&self) -> Option<SyncError> {
        let (_, reason) = self.failure.as_ref()?;
        Some(SyncError::Unavailable(reason.to_string().into()))
    }

    pub fn get_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        (self.retry_ms > now_ms || self.has_skipped_upload).then_some(self.retry_ms)
    }

    /// The session must be open, so that the results are known to come from the store's cluster.
    pub fn handle_responses(
        &mut self,
        transport: &mut Transport,
        store: &mut dyn ReplicaStore,
        transfers: &mut Transfers<'_>,
    ) -> Result<(), SyncError> {
        for (id, response) in std::mem::take(&mut self.responses) {
            let (purpose, operations) =
                self.in_flight.remove(&id).ok_or_else(create_result_error)?;
            let results = match response.map_err(SyncError::from) {
                Ok(Response::Blobs(results)) if results.len() == operations.len() => results,
                Ok(_) => return Err(create_result_error()),
                Err(SyncError::Unavailable(cause)) => {
                    vec![BlobResult::Unavailable(cause.to_string().into()); operations.len()]
                }
                Err(error) => return Err(error),
            };
            for (operation, result) in operations.into_iter().zip(results) {
                self.update_backoff(transport, &result);
                record_progress(transport, transfers, purpose, &operation, &result);
                let window = &mut self.windows[purpose as usize];
                if let BlobResult::Incomplete | BlobResult::Unavailable(_) = result {
                    window.retries.push_back(operation);
                    continue;
                }
                window.cost -= operation.get_cost();
                window.operation_count -= 1;
                match purpose {
                    Purpose::RedactionCheck => transfers.redaction_check.handle_result(
                        store,
                        transfers.download,
                        operation,
                        result,
                    )?,
                    Purpose::Download => {
                        transfers.download.handle_result(store, operation, result)?
                    }
                    Purpose::Upload => transfers.upload.handle_result(store, operation, result)?,
                }
            }
        }
        (transfers.redaction_check).note_replacements(transfers.download);
        transfers.download.find_missing(store)
    }

    fn update_backoff(&mut self, transport: &mut Transport, result: &BlobResult) {
        let now_ms = transport.now_ms;
        let BlobResult::Unavailable(reason) = result else {
            self.failure = None;
            return;
        };
        let start_ms = self
            .failure
            .as_ref()
            .map_or(now_ms, |&(start_ms, _)| start_ms);
        (self.failure, self.has_failed) = (Some((start_ms, reason.clone())), true);
        if self.retry_ms <= now_ms {
            self.retry_ms = now_ms + transport.draw_backoff_ms(start_ms, MIN_RETRY_DELAY_MS);
        }
    }

    pub fn send_requests(
        &mut self,
        now_ms: u64,
        socket: &mut Socket,
        store: &mut dyn ReplicaStore,
        project: &str,
        transfers: &mut Transfers<'_>,
    ) -> Result<(), SyncError> {
        transfers.upload.version = socket.version;
        let was_uploading = !transfers.upload.is_finished();
        for (purpose, window_bytes, batch_bytes) in [
            (Purpose::RedactionCheck, usize::MAX, BLOB_PIECE_BYTES),
            (
                Purpose::Download,
                DOWNLOAD_WINDOW_BYTES,
                transfers.download.parts.response_bytes,
            ),
            (
                Purpose::Upload,
                UPLOAD_WINDOW_BYTES,
                socket.get_batch_bytes(),
            ),
        ] {
            let window = &mut self.windows[purpose as usize];
            while socket.has_send_capacity() {
                let mut outcome = Ok(());
                let mut operations = collect_batch(batch_bytes, || {
                    if let Some(operation) =
                        window.retries.pop_front_if(|_| self.retry_ms <= now_ms)
                    {
                        return Some(operation);
                    }
                    let operation = match purpose {
                        _ if window.cost >= window_bytes
                            || window.operation_count >= WINDOW_OPERATION_COUNT =>
                        {
                            None
                        }
                        Purpose::RedactionCheck => transfers.redaction_check.take_operation(),
                        Purpose::Download => transfers
                            .download
                            .take_operation(socket.version >= Version::V4),
                        // Further content would only be refused too, and sent twice.
                        Purpose::Upload if !window.retries.is_empty() => None,
                        Purpose::Upload => transfers
                            .upload
                            .take_operation(store)
                            .map_err(|error| outcome = Err(error))
                            .ok()?,
                    }?;
                    window.cost += operation.get_cost();
                    window.operation_count += 1;
                    Some(operation)
                });
                outcome?;
                if operations.is_empty() {
                    break;
                }
                self.last_id += 1;
                self.in_flight
                    .insert(self.last_id, (purpose, operations.clone()));
                if self.has_failed && socket.version >= Version::V4 {
                    let shard_key = transfers.redaction_check.shard_key;
                    operations = Vec::from_iter(
                        operations
                            .into_iter()
                            .map(|operation| add_fallback(operation, shard_key)),
                    );
                }
                let request = Request::Blobs {
                    project: project.into(),
                    operations,
                };
                socket.send_frame(&ClientFrame::Request {
                    id: self.last_id,
                    request,
                });
            }
        }
        self.has_skipped_upload = was_uploading && transfers.upload.is_finished();
        Ok(())
    }
}
