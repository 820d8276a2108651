//! The blobs that must be stored before some downloaded runs.
//!
//! The first request for a blob allows its estimated size. The answer has the first piece if that
//! fits, and always the piece count, so a second round trip gets all the rest.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::mem;

use bytes::Bytes;
use cdg_buffer::{MAX_HEAP_BYTES, SpillBuffer};
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_delta::{BlobId, BlobRange, DecodeError, RunHeader, redact_blob};
use cdg_wire::blobs::{
    MAX_ENCODED_PIECE_BYTES, collect_batch, decompress_piece, get_blob_shard_key,
};
use cdg_wire::{BLOB_PIECE_BYTES, BlobKind, BlobOperation, BlobResult, Request, Response};
use rustc_hash::{FxHashMap, FxHashSet};

use super::parts::PartDownload;
use super::{create_result_error, read_manifest_part};
use crate::{MemoryStore, ReplicaStore, SyncError};

const PIECE_BYTES: u32 = MAX_ENCODED_PIECE_BYTES as u32;
/// A manifest has no size for a binary file.
const ESTIMATED_BINARY_BYTES: u32 = 8 << 10;
/// 16 MiB.
const SPILLED_PIECE_COUNT: usize = 256;

#[derive(Default)]
struct PartialBlob {
    is_manifest_part: bool,
    /// 0 until the first answer of this session.
    piece_count: u32,
    pieces: BTreeMap<u32, Bytes>,
    /// Those of `pieces` that are in heap memory.
    heap_indexes: Vec<u32>,
    is_redacted: bool,
    /// Whether the store has an unverified copy.
    is_replacement: bool,
    ranges: Vec<BlobRange>,
    lookup: Lookup,
}

/// Where a blob is requested. A migration moves it from format 1 to its shard, and never back.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Lookup {
    #[default]
    First,
    Unmigrated,
    /// In its shard again, after it was known not to be in format 1.
    Final,
}

impl Lookup {
    fn create_request(self, id: BlobId, index: u32, max_bytes: u32) -> BlobOperation {
        match self {
            Self::Unmigrated => BlobOperation::GetUnmigrated { id, index },
            Self::First | Self::Final => BlobOperation::Get {
                id,
                index,
                max_bytes,
            },
        }
    }
}

impl PartialBlob {
    /// The pieces of a blob over [`MAX_HEAP_BYTES`] move to temporary files in groups.
    fn insert_piece(&mut self, index: u32, piece: Vec<u8>) -> io::Result<()> {
        self.pieces.insert(index, piece.into());
        self.heap_indexes.push(index);
        if self.piece_count as usize * BLOB_PIECE_BYTES <= MAX_HEAP_BYTES
            || self.heap_indexes.len() < SPILLED_PIECE_COUNT
        {
            return Ok(());
        }
        let mut buffer = SpillBuffer::create_file()?;
        (self.heap_indexes.iter()).try_for_each(|index| buffer.write_all(&self.pieces[index]))?;
        let mut bytes = buffer.into_bytes()?;
        for index in mem::take(&mut self.heap_indexes) {
            let piece = bytes.split_to(self.pieces[&index].len());
            self.pieces.insert(index, piece);
        }
        Ok(())
    }

    fn take_content(&mut self) -> io::Result<Bytes> {
        let mut buffer = SpillBuffer::with_capacity(self.pieces.values().map(Bytes::len).sum())?;
        self.heap_indexes.clear();
        (mem::take(&mut self.pieces).into_values())
            .try_for_each(|piece| buffer.write_all(&piece))?;
        buffer.into_bytes()
    }
}

fn convert_io_error(error: io::Error) -> SyncError {
    SyncError::Storage(error.to_string().into())
}

#[derive(Default)]
pub struct BlobDownload {
    /// Named blobs that the store may have, with their estimated sizes.
    unchecked: Vec<(BlobKind, BlobId, u32)>,
    missing: FxHashMap<BlobId, PartialBlob>,
    /// What earlier sessions have received.
    interrupted: FxHashMap<BlobId, PartialBlob>,
    /// Those of the missing and interrupted blobs that have several pieces.
    large: FxHashSet<BlobId>,
    operations: VecDeque<BlobOperation>,
    pub(super) parts: PartDownload,
    /// Blobs that the cluster lacked, and that wait for the state of its migration.
    absent: Vec<BlobId>,
    completed: Vec<(BlobId, Option<Bytes>)>,
    /// Whether a blob was skipped because the cluster lacks it.
    pub has_lost_blob: bool,
}

/// Downloads one blob of `project` outside a session. Returns `None` if it is erased.
pub fn download_blob(
    project: &str,
    id: BlobId,
    mut send_request: impl FnMut(&Request) -> Result<Response, SyncError>,
) -> Result<Option<Bytes>, SyncError> {
    let (mut download, store) = (BlobDownload::default(), &mut MemoryStore::default());
    download.unchecked.push((BlobKind::File, id, PIECE_BYTES));
    download.find_missing(store)?;
    while let operations = collect_batch(BLOB_PIECE_BYTES, || download.take_operation(false))
        && !operations.is_empty()
    {
        let request = Request::Blobs {
            project: project.into(),
            operations: operations.clone(),
        };
        let Response::Blobs(results) = send_request(&request)? else {
            return Err(create_result_error());
        };
        for (operation, result) in operations.into_iter().zip(results) {
            match result {
                BlobResult::Incomplete => download.operations.push_back(operation),
                BlobResult::Unavailable(reason) => {
                    return Err(SyncError::Unavailable(reason.to_string().into()));
                }
                result => download.handle_result(store, operation, result)?,
            }
        }
    }
    let (_, content) = (download.completed.pop())
        .ok_or_else(|| SyncError::Unavailable(format!("the cluster lacks blob {id}").into()))?;
    Ok(content)
}

impl BlobDownload {
    pub fn add_header(&mut self, header: &RunHeader) {
        let (kind, ids) = (BlobKind::from_header(header), header.list_blobs());
        self.unchecked
            .extend(ids.iter().map(|&id| (kind, id, PIECE_BYTES)));
    }

    pub fn is_finished(&self) -> bool {
        self.unchecked.is_empty() && self.missing.is_empty() && self.completed.is_empty()
    }

    /// Returns the download of the next session, which keeps the received pieces.
    pub fn into_interrupted(mut self) -> Self {
        let parts = self.parts.into_interrupted(!self.missing.is_empty());
        self.missing.retain(|_, blob| !blob.pieces.is_empty());
        self.interrupted.extend(self.missing);
        Self {
            interrupted: self.interrupted,
            large: self.large,
            parts,
            completed: self.completed,
            ..Self::default()
        }
    }

    fn list_large_blobs(&self) -> impl Iterator<Item = (&BlobId, &PartialBlob)> {
        self.large.iter().filter_map(|id| {
            self.missing
                .get_key_value(id)
                .or_else(|| self.interrupted.get_key_value(id))
        })
    }

    pub fn get_partial_bytes(&self) -> usize {
        self.list_large_blobs()
            .map(|(_, blob)| blob.pieces.len() * BLOB_PIECE_BYTES)
            .sum()
    }

    /// `blobs = (blob varint(index) bytes(piece))*`
    pub fn encode_pieces(&self) -> impl Iterator<Item = Vec<u8>> {
        self.list_large_blobs().flat_map(|(id, blob)| {
            blob.pieces.iter().map(|(&index, piece)| {
                let mut output = id.0.to_vec();
                write_varint(&mut output, index.into());
                write_bytes(&mut output, piece);
                output
            })
        })
    }

    /// `reader` reads a part of `source`.
    pub fn decode_pieces(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        let mut download = Self::default();
        while !reader.is_empty() {
            let id = BlobId(reader.read_array()?);
            download.large.insert(id);
            let pieces = &mut download.interrupted.entry(id).or_default().pieces;
            pieces.insert(reader.read_u32()?, source.slice_ref(reader.read_bytes()?));
        }
        Ok(download)
    }

    /// `has_parts` says that the node knows [`BlobOperation::GetPart`].
    pub(super) fn take_operation(&mut self, has_parts: bool) -> Option<BlobOperation> {
        let operation = self.operations.pop_front()?;
        Some(self.parts.limit_operation(operation, has_parts))
    }

    pub(super) fn mark_redacted(&mut self, id: &BlobId) {
        if let Some(blob) = self.missing.get_mut(id) {
            blob.is_redacted = true;
        }
    }

    /// Downloads a stored blob again.
    pub(super) fn request_replacement(&mut self, id: BlobId) {
        self.missing.entry(id).or_insert_with(|| {
            self.operations.push_back(BlobOperation::Get {
                id,
                index: 0,
                max_bytes: PIECE_BYTES,
            });
            PartialBlob {
                is_replacement: true,
                ..PartialBlob::default()
            }
        });
    }

    pub(super) fn is_requested(&self, id: &BlobId) -> bool {
        self.missing.contains_key(id)
    }

    pub(super) fn save_completed(&mut self, store: &mut dyn ReplicaStore) -> Result<(), SyncError> {
        if !self.completed.is_empty() {
            store.save_blobs(self.completed.clone())?;
            self.completed.clear();
        }
        Ok(())
    }

    /// Saves the completed blobs, and queues requests for the named ones that the store lacks.
    pub(super) fn find_missing(&mut self, store: &mut dyn ReplicaStore) -> Result<(), SyncError> {
        self.save_completed(store)?;
        while let Some((kind, id, estimated_bytes)) = self.unchecked.pop() {
            let is_manifest_part = kind == BlobKind::ManifestPart;
            if let Some(blob) = self.missing.get_mut(&id) {
                blob.is_manifest_part |= is_manifest_part;
            } else if !store.contains_blob(&id)? {
                let earlier = self.interrupted.remove(&id).unwrap_or_default();
                let max_bytes = if earlier.pieces.contains_key(&0) {
                    0
                } else {
                    estimated_bytes
                };
                self.operations.push_back(BlobOperation::Get {
                    id,
                    index: 0,
                    max_bytes,
                });
                self.missing.insert(
                    id,
                    PartialBlob {
                        is_manifest_part,
                        piece_count: 0,
                        lookup: Lookup::First,
                        ..earlier
                    },
                );
            } else if is_manifest_part {
                self.unchecked
                    .extend(read_manifest_part(store, &id)?.iter().map(|entry| {
                        let byte_count = entry.scalar_count.unwrap_or(ESTIMATED_BINARY_BYTES);
                        (
                            BlobKind::File,
                            entry.blob,
                            byte_count.saturating_add(64).min(PIECE_BYTES),
                        )
                    }));
            }
        }
        Ok(())
    }

    pub(super) fn handle_result(
        &mut self,
        store: &mut dyn ReplicaStore,
        operation: BlobOperation,
        result: BlobResult,
    ) -> Result<(), SyncError> {
        let (id, index) = match operation {
            BlobOperation::Get { id, index, .. }
            | BlobOperation::GetPart { id, index, .. }
            | BlobOperation::GetUnmigrated { id, index } => (id, index),
            BlobOperation::ListRedactions { blob: Some(id), .. } => (id, 0),
            _ => {
                let lookup = match result {
                    BlobResult::Unmigrated => Lookup::Unmigrated,
                    _ => Lookup::Final,
                };
                for id in mem::take(&mut self.absent) {
                    self.advance_lookup(id, lookup);
                }
                return Ok(());
            }
        };
        let Some(blob) = self.missing.get_mut(&id) else {
            return Ok(());
        };
        match result {
            BlobResult::Erased => self.complete_blob(id, None),
            BlobResult::Missing { .. }
                if matches!(operation, BlobOperation::GetUnmigrated { .. }) =>
            {
                self.advance_lookup(id, Lookup::Final)
            }
            // Only a forced recovery causes this, and it must not stall the thread.
            BlobResult::Missing { .. } if blob.lookup == Lookup::Final => {
                self.missing.remove(&id);
                self.has_lost_blob = true;
            }
            BlobResult::Missing { .. } => {
                self.operations.extend(
                    self.absent
                        .is_empty()
                        .then_some(BlobOperation::AwaitMigration),
                );
                self.absent.push(id);
            }
            BlobResult::Piece {
                piece_count,
                is_redacted,
                content,
            } => {
                blob.is_redacted |= is_redacted;
                self.large.extend((piece_count > 1).then_some(id));
                let lookup = blob.lookup;
                let create_request = |index, max_bytes| lookup.create_request(id, index, max_bytes);
                if mem::replace(&mut blob.piece_count, piece_count) == 0 {
                    let indexes = (1..piece_count).filter(|index| !blob.pieces.contains_key(index));
                    self.operations
                        .extend(indexes.map(|index| create_request(index, PIECE_BYTES)));
                }
                let content = match content {
                    Ok(content) => (self.parts.add_content(&operation, content))
                        .map_err(SyncError::from_protocol_violation)?,
                    content => content,
                };
                match content {
                    Ok(compressed) => {
                        let piece = decompress_piece(&compressed)
                            .map_err(SyncError::from_protocol_violation)?;
                        blob.insert_piece(index, piece).map_err(convert_io_error)?;
                    }
                    Err(_) if blob.pieces.contains_key(&index) => {}
                    Err(byte_count) => self.operations.push_back(create_request(index, byte_count)),
                }
                match (blob.pieces.len() >= piece_count as usize, blob.is_redacted) {
                    (false, _) => {}
                    (true, false) => self.assemble_blob(store, id)?,
                    // Earlier pieces may be from before the redaction.
                    (true, true) => self.request_redactions(id, Bytes::new()),
                }
            }
            BlobResult::Redactions { redactions, next } => {
                blob.ranges.extend(
                    redactions
                        .iter()
                        .flat_map(|redaction| redaction.ranges.iter()),
                );
                if redactions
                    .iter()
                    .any(|redaction| redaction.ranges.is_empty())
                {
                    self.complete_blob(id, None);
                } else if next.is_empty() {
                    self.assemble_blob(store, id)?;
                } else {
                    self.request_redactions(id, next);
                }
            }
            _ => return Err(create_result_error()),
        }
        Ok(())
    }

    /// Requests the blob again, unless its lookup has reached `lookup` already.
    fn advance_lookup(&mut self, id: BlobId, lookup: Lookup) {
        if let Some(blob) = self
            .missing
            .get_mut(&id)
            .filter(|blob| blob.lookup < lookup)
        {
            (blob.lookup, blob.piece_count) = (lookup, 0);
            (self.operations).push_back(lookup.create_request(id, 0, PIECE_BYTES));
        }
    }

    fn request_redactions(&mut self, id: BlobId, after: Bytes) {
        self.operations.push_back(BlobOperation::ListRedactions {
            shard_key: get_blob_shard_key(&id),
            blob: Some(id),
            after,
        });
    }

    fn assemble_blob(&mut self, store: &mut dyn ReplicaStore, id: BlobId) -> Result<(), SyncError> {
        let blob = self
            .missing
            .get_mut(&id)
            .expect("the blob is being downloaded");
        let mut content = blob.take_content().map_err(convert_io_error)?;
        if !blob.ranges.is_empty() {
            store.erase_blobs(&[], &blob.ranges)?;
            content = redact_blob(id, &content, &blob.ranges).map_or(content, Bytes::from);
        } else if BlobId::compute(&content) != id {
            return Err(SyncError::from_protocol_violation(format!(
                "the content of blob {id} has another hash"
            )));
        }
        if blob.is_replacement {
            store.replace_unverified_blob(id, content.clone())?;
        }
        self.complete_blob(id, Some(content));
        Ok(())
    }

    fn complete_blob(&mut self, id: BlobId, content: Option<Bytes>) {
        if self
            .missing
            .remove(&id)
            .is_some_and(|blob| blob.is_manifest_part)
        {
            self.unchecked
                .push((BlobKind::ManifestPart, id, PIECE_BYTES));
        }
        self.large.remove(&id);
        self.completed.push((id, content));
    }
}
