//! Blob transfers. A project's blobs are in their own shard, so they use their own connection.
//!
//! Each transfer derives its next request from its state and changes that state only on a
//! response, so a new connection simply asks again.

use bytes::Bytes;
use cdg_delta::{BlobId, Operation, RunHeader, decode_manifest_part};

use super::blob_upload::{BlobUpload, Step};
use super::dialer::Failure;
use super::erasure_check::ErasureCheck;
use super::socket::Socket;
use super::{ReplicaStore, SyncError};
use crate::wire::{
    BlobContent, ClientFrame, EncodedBlob, MAX_ITEM_COUNT, Request, Response, ServerFrame,
};

/// Returns the IDs for one request: the last of `ids`, in reverse order.
pub fn get_first_batch(ids: &[BlobId]) -> Vec<BlobId> {
    ids.iter().rev().take(MAX_ITEM_COUNT).copied().collect()
}

/// Lists the files of the manifest `parts`, without repeats. An absent or invalid part has none.
pub fn list_manifest_blobs(
    store: &mut dyn ReplicaStore,
    parts: &[BlobId],
) -> Result<Vec<BlobId>, SyncError> {
    let mut ids = Vec::new();
    for part in parts {
        let entries = store
            .read_blob(part)?
            .and_then(|bytes| decode_manifest_part(&bytes).ok());
        ids.extend(entries.into_iter().flatten().map(|entry| entry.blob));
    }
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}

/// The blobs that must be stored before some downloaded runs.
#[derive(Default)]
pub struct BlobDownload {
    unchecked: Vec<BlobId>,
    /// The manifest parts whose files are not listed yet.
    parts: Vec<BlobId>,
    missing: Vec<BlobId>,
}

impl BlobDownload {
    pub fn add_header(&mut self, header: &RunHeader) {
        self.unchecked.extend(header.list_blobs());
        if let Operation::Import { manifest, .. } = &header.operation {
            self.parts.extend(manifest);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unchecked.is_empty() && self.parts.is_empty() && self.missing.is_empty()
    }

    /// Consults the store until the download is finished or some blob must be requested.
    pub fn find_missing(&mut self, store: &mut dyn ReplicaStore) -> Result<(), SyncError> {
        while self.missing.is_empty() && !self.is_finished() {
            if self.unchecked.is_empty() {
                self.unchecked = list_manifest_blobs(store, &std::mem::take(&mut self.parts))?;
            }
            for id in std::mem::take(&mut self.unchecked) {
                if !store.contains_blob(&id)? {
                    self.missing.push(id);
                }
            }
        }
        Ok(())
    }

    fn create_request(&self, project: String) -> Option<(Request, Transfer)> {
        let ids = get_first_batch(&self.missing);
        (!ids.is_empty()).then_some((Request::GetBlobs { project, ids }, Transfer::Download))
    }

    fn handle_response(
        &mut self,
        store: &mut dyn ReplicaStore,
        response: Response,
    ) -> Result<(), SyncError> {
        let Response::Blobs(contents) = response else {
            return Err(SyncError::from_protocol_violation(
                "unexpected response to a blob download",
            ));
        };
        let mut blobs = Vec::new();
        for (content, id) in contents
            .into_iter()
            .zip(std::iter::from_fn(|| self.missing.pop()))
        {
            match content {
                // Only a loss of two disks causes this, and it must not stall the thread.
                BlobContent::Missing => {}
                BlobContent::Redacted => blobs.push((id, None)),
                BlobContent::Compressed(bytes) => {
                    let content = EncodedBlob::decompress(&bytes)
                        .map_err(SyncError::from_protocol_violation)?;
                    if BlobId::compute(&content) != id {
                        return Err(SyncError::from_protocol_violation(format!(
                            "the content of blob {id} has another hash"
                        )));
                    }
                    blobs.push((id, Some(Bytes::from(content))));
                }
            }
        }
        Ok(store.save_blobs(blobs)?)
    }
}

/// The purpose of the request in flight.
enum Transfer {
    /// It covers the last `id_count` IDs of `step`.
    Upload {
        step: Step,
        id_count: usize,
    },
    Download,
    ErasureCheck,
}

/// The connection to the leader of the project's shard. It has one request in flight.
pub struct BlobConnection {
    pub socket: Socket,
    transfer: Option<Transfer>,
}

impl BlobConnection {
    pub fn new(socket: Socket) -> Self {
        Self {
            socket,
            transfer: None,
        }
    }

    /// Handles the response, if it has arrived, and sends the next request. Returns whether a
    /// request succeeded.
    pub fn advance_transfers(
        &mut self,
        store: &mut dyn ReplicaStore,
        project: &str,
        upload: &mut BlobUpload,
        download: &mut BlobDownload,
        erasure_check: &mut ErasureCheck,
    ) -> Result<bool, Failure> {
        let frame = self.socket.receive_frame()?;
        let has_response = frame.is_some();
        match (frame, self.transfer.take_if(|_| has_response)) {
            (None, _) => {}
            (
                Some(
                    ServerFrame::Refused(refusal)
                    | ServerFrame::Response {
                        result: Err(refusal),
                        ..
                    },
                ),
                _,
            ) => return Err(Failure::Refused(refusal)),
            (
                Some(ServerFrame::Response {
                    result: Ok(response),
                    ..
                }),
                Some(transfer),
            ) => match transfer {
                Transfer::Upload { step, id_count } => {
                    upload.handle_response(store, step, id_count, response)?
                }
                Transfer::ErasureCheck => erasure_check.handle_response(store, response)?,
                Transfer::Download => {
                    download.handle_response(store, response)?;
                    download.find_missing(store)?;
                }
            },
            _ => return Err(SyncError::from_protocol_violation("unexpected frame").into()),
        }
        if self.transfer.is_none() {
            let next = match download.create_request(project.to_owned()) {
                None => upload.create_request(store, project.to_owned())?.map(
                    |(request, step, id_count)| (request, Transfer::Upload { step, id_count }),
                ),
                next => next,
            };
            let create_check = || {
                Some((
                    erasure_check.create_request(project)?,
                    Transfer::ErasureCheck,
                ))
            };
            if let Some((request, transfer)) = next.or_else(create_check) {
                self.socket
                    .send_frame(&ClientFrame::Request { id: 0, request });
                self.transfer = Some(transfer);
            }
        }
        Ok(has_response)
    }
}
