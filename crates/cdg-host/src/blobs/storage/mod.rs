//! The blobs of one project in one shard.
//!
//! ```text
//! 'A' project 0 blob index        the chaining value of a piece of an unfinished blob, and its scalar range
//!                                 as two varints if the blob has redacted text
//! 'B' project 0 'k' blob          the timeline on which all files of this manifest part were stored
//! 'B' project 0 'm' blob          record = state varint(piece count, or 0 while unfinished)
//! 'B' project 0 'p' blob index    a compressed piece; the index has two bytes, big-endian
//! 'B' project 0 'r' blob hash     a redaction; every shard holds those of all blobs
//! ```
//!
//! Chaining values and records sort before their pieces, so a backup that scans a changing shard in
//! ascending order never holds one without them.
//!
//! A copy that was redacted before its upload does not hash to its ID. If a node has verified the blob
//! before, the copy must have a [result ID](super::results) or come from an administrator. Otherwise
//! every later uploader must send its own copy, the *candidate*, and the blob is served only while all
//! are equal. A verified copy is never replaced.

mod fallback;
pub(super) mod listing;
mod secrets;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{BlobId, BlobRange, DecodeError, decode_manifest_part, redact_blob};
use cdg_wire::blobs::{REDACTION_PAGE_BYTES, compress_piece, decompress_piece, merge_piece_hashes};
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobKind, BlobOperation, BlobPiece, BlobReceipt, BlobRedaction, BlobResult,
    ClusterIdentity, MAX_PIECE_BYTES, ShardId,
};

pub use self::fallback::{
    RelocationCursor, RelocationStep, build_relocation_value, read_relocation_step,
};
use super::format1;
use super::piece_offsets::PieceOffsets;
use super::redaction_keys::{build_key, encode_redaction};
use super::results::{
    BLOB_PREFIX_BYTES, CollectedResults, ResultKeys, compute_query_id, compute_result_ids,
    get_listed_prefix,
};
use super::unmigrated::UnmigratedBlob;
use crate::fingerprints::FingerprintSet;
use crate::store::{ReadError, ShardReader, WriteBatch};

pub const UNFINISHED_BOUNDS: (&[u8], &[u8]) = (b"A", b"B");
/// Above the 4,096 entries of the longest paths. A larger blob is not a manifest part.
const MAX_MANIFEST_PIECE_COUNT: u32 = 272;
/// The index under which the first piece of a candidate is stored.
const CANDIDATE_START_INDEX: u32 = 1 << 15;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Intact,
    HasRedactedRanges,
    Erased,
    /// The copy had redacted ranges when it was uploaded.
    Unverified,
    /// Two copies have differed. None is stored, and only a verified one is accepted.
    Conflicting,
}

#[derive(Clone, Copy, Default)]
struct Record {
    state: State,
    piece_count: u32,
}

impl Record {
    fn decode(value: Option<Bytes>) -> Result<Self, DecodeError> {
        let Some(value) = value else {
            return Ok(Self::default());
        };
        let mut reader = Reader::new(&value);
        let states = [
            State::Intact,
            State::HasRedactedRanges,
            State::Erased,
            State::Unverified,
            State::Conflicting,
        ];
        let state = states.get(usize::from(reader.read_u8()?));
        Ok(Self {
            state: *state.ok_or(DecodeError::Invalid("unknown blob state"))?,
            piece_count: reader.read_u32()?,
        })
    }

    /// Returns whether the blob needs no upload.
    fn is_final(self) -> bool {
        (self.piece_count > 0 && self.state != State::Unverified) || self.state == State::Erased
    }

    /// Returns the index under which the first piece of an unfinished upload is stored.
    fn get_upload_index(self) -> u32 {
        match self.state {
            State::Unverified => CANDIDATE_START_INDEX,
            _ => 0,
        }
    }
}

/// What the operations of a job have in common.
pub struct BlobScope {
    pub shard: ShardId,
    pub shard_count: u32,
    pub project: Arc<str>,
    pub keys: ResultKeys,
    pub cluster: ClusterIdentity,
    pub unix_ms: u64,
    pub is_administrator: bool,
    /// Whether downloads wait for [the sweep](crate::sweep_state).
    pub needs_secret_check: bool,
    pub collected_results: Arc<CollectedResults>,
}

/// The effects of the operations of a job.
pub struct BlobOutcome {
    /// They hold once `batch` is committed.
    pub results: Vec<BlobResult>,
    pub batch: WriteBatch,
    /// Whether the outcome holds only under the exclusive lock: a piece was dropped, because it can be
    /// redacted only after the preceding one, or the copy of another shard's blob was redacted.
    pub needs_exclusive_lock: bool,
    /// What all shards must record: new result IDs, and the ranges of secrets in refused uploads.
    pub redactions: Vec<BlobRedaction>,
    /// The query IDs of the blobs whose uploads wait for the result IDs of all shards.
    pub query_ids: Vec<BlobId>,
}

/// What is stored about a piece of an unfinished blob, as it was uploaded.
struct PieceRecord {
    hash: [u8; 32],
    /// The offsets at which the ranges of redacted text were applied.
    scalars: Option<Range<u64>>,
}

impl PieceRecord {
    fn encode(&self) -> Vec<u8> {
        let mut value = self.hash.to_vec();
        if let Some(scalars) = &self.scalars {
            write_varint(&mut value, scalars.start);
            write_varint(&mut value, scalars.end);
        }
        value
    }

    fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(value);
        Ok(Self {
            hash: reader.read_array()?,
            scalars: match reader.is_empty() {
                true => None,
                false => Some(reader.read_varint()?..reader.read_varint()?),
            },
        })
    }
}

impl BlobScope {
    /// No operation sees the writes of another, apart from the scalar ranges of pieces.
    pub fn execute_operations(
        &self,
        reader: &mut dyn ShardReader,
        operations: Vec<BlobOperation>,
    ) -> Result<BlobOutcome, ReadError> {
        let mut storage = BlobStorage::new(self, reader);
        let results = operations
            .into_iter()
            .map(|operation| storage.execute_operation(operation));
        Ok(BlobOutcome {
            results: results.collect::<Result<_, _>>()?,
            batch: storage.batch,
            needs_exclusive_lock: storage.needs_exclusive_lock,
            redactions: storage.redactions,
            query_ids: storage.query_ids,
        })
    }

    fn build_key(&self, kind: u8, suffix: &[u8]) -> Vec<u8> {
        build_key(&self.project, kind, suffix)
    }

    fn build_piece_key(&self, id: BlobId, index: u32) -> Vec<u8> {
        self.build_key(b'p', &[&id.0[..], &(index as u16).to_be_bytes()].concat())
    }

    fn build_hash_key(&self, id: BlobId, index: u32) -> Vec<u8> {
        [
            b"A",
            self.project.as_bytes(),
            &[0],
            &id.0,
            &(index as u16).to_be_bytes(),
        ]
        .concat()
    }

    fn compute_receipt(&self, kind: BlobKind, id: BlobId) -> BlobReceipt {
        BlobReceipt::compute(&self.keys.receipt_keys, &self.project, kind, id)
    }
}

/// Returns the project and the blob of a key within [`UNFINISHED_BOUNDS`].
pub fn parse_hash_key(key: &[u8]) -> Option<(Arc<str>, BlobId)> {
    let (prefix, id) = key.split_last_chunk::<2>()?.0.split_last_chunk()?;
    let project = str::from_utf8(prefix.get(1..)?.strip_suffix(&[0])?).ok()?;
    Some((project.into(), BlobId(*id)))
}

struct BlobStorage<'a> {
    scope: &'a BlobScope,
    reader: &'a mut dyn ShardReader,
    batch: WriteBatch,
    /// The ends of the scalar ranges in `batch`, by blob and piece index.
    end_offsets: BTreeMap<(BlobId, u32), u64>,
    needs_exclusive_lock: bool,
    redactions: Vec<BlobRedaction>,
    query_ids: Vec<BlobId>,
    /// `None` until an upload needs them.
    fingerprints: Option<Arc<FingerprintSet>>,
    /// Whether the project has an unfinished sweep; `None` until a download needs that.
    has_sweep: Option<bool>,
    /// The blobs of other shards whose copies `batch` redacts.
    redacted_copies: BTreeSet<BlobId>,
    /// The last one that was read.
    unmigrated: Option<(BlobId, UnmigratedBlob)>,
}

/// What is known about the content of an upload.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    Verified,
    /// No node is known to have verified the blob, so there is only the uploader's word.
    Unverified,
    /// It differs from every recorded result.
    Rejected,
    /// The shard may have lost a result that another shard has.
    Undecided,
}

const MISSING: BlobResult = BlobResult::Missing {
    stored_piece_count: 0,
};

fn create_undecided_result() -> BlobResult {
    BlobResult::Unavailable("the other shards are being asked about a redacted blob".into())
}

impl<'a> BlobStorage<'a> {
    fn new(scope: &'a BlobScope, reader: &'a mut dyn ShardReader) -> Self {
        Self {
            scope,
            reader,
            batch: WriteBatch::default(),
            end_offsets: BTreeMap::new(),
            needs_exclusive_lock: false,
            redactions: Vec::new(),
            query_ids: Vec::new(),
            fingerprints: None,
            has_sweep: None,
            redacted_copies: BTreeSet::new(),
            unmigrated: None,
        }
    }

    fn execute_operation(&mut self, operation: BlobOperation) -> Result<BlobResult, ReadError> {
        if let Some(result) = self.refuse_fallback(&operation)? {
            return Ok(result);
        }
        match operation {
            BlobOperation::InShard { operation, .. } => self.execute_operation(*operation),
            BlobOperation::AwaitMigration if self.has_pending_relocation()? => {
                Ok(BlobResult::Unavailable(
                    "blobs of the project are moving to their shards after an outage".into(),
                ))
            }
            BlobOperation::Check {
                id,
                kind: BlobKind::File,
            } => Ok(match self.read_record(id)?.is_final() {
                true => self.issue_receipt(BlobKind::File, id),
                false => BlobResult::Missing {
                    stored_piece_count: self.read_piece_hashes(id)?.len() as u32,
                },
            }),
            BlobOperation::Check { id, kind } => {
                let timeline = self.read_value(&self.scope.build_key(b'k', &id.0))?;
                let is_certified =
                    timeline.as_deref() == Some(&self.scope.cluster.timeline.to_le_bytes());
                Ok(if is_certified {
                    self.issue_receipt(kind, id)
                } else {
                    MISSING
                })
            }
            BlobOperation::Put { id, piece } => self.put_piece(id, piece),
            BlobOperation::Finish {
                id,
                piece_count,
                content_hash,
            } => self.finish_blob(id, piece_count, content_hash),
            BlobOperation::Certify { id, files_receipt } => self.certify_part(id, files_receipt),
            BlobOperation::Get {
                id,
                index,
                max_bytes,
            } => self.get_piece(id, index, max_bytes),
            BlobOperation::GetPart {
                id,
                index,
                offset,
                max_bytes,
            } => {
                let mut result = self.get_piece(id, index, u32::MAX)?;
                if let BlobResult::Piece {
                    content: Ok(piece), ..
                } = &mut result
                {
                    *piece = cdg_wire::blobs::PiecePart::encode(piece, offset, max_bytes);
                }
                Ok(result)
            }
            BlobOperation::Redact { redaction, .. } => self.apply_redaction(&redaction),
            BlobOperation::ListRedactions { blob, after, .. } => {
                let (redactions, next) =
                    self.list_redactions(blob, &after, REDACTION_PAGE_BYTES)?;
                Ok(BlobResult::Redactions { redactions, next })
            }
            BlobOperation::AwaitMigration => Ok(
                match format1::has_blobs(self.reader, self.scope.shard, &self.scope.project)? {
                    true => BlobResult::Unmigrated,
                    false => BlobResult::Done,
                },
            ),
            BlobOperation::GetUnmigrated { id, index } => self.get_unmigrated_piece(id, index),
            BlobOperation::Discard { id } => {
                let record = self.read_record(id)?;
                if !record.is_final() && (self.is_own_shard(id) || self.has_pieces(id)?) {
                    self.erase_pieces(id, record.get_upload_index());
                }
                Ok(BlobResult::Done)
            }
        }
    }

    fn get_unmigrated_piece(&mut self, id: BlobId, index: u32) -> Result<BlobResult, ReadError> {
        let blob = match self.unmigrated.take() {
            Some((last_id, blob)) if last_id == id => blob,
            _ => {
                let (redactions, _) = self.list_redactions(Some(id), &[], usize::MAX)?;
                let BlobScope { shard, project, .. } = self.scope;
                UnmigratedBlob::read(self.reader, *shard, project, id, &redactions)?
            }
        };
        Ok(self.unmigrated.insert((id, blob)).1.get_piece(index))
    }

    fn issue_receipt(&self, kind: BlobKind, id: BlobId) -> BlobResult {
        BlobResult::Stored(self.scope.compute_receipt(kind, id))
    }

    fn read_value(&mut self, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.reader.get(self.scope.shard, key)
    }

    fn read_record(&mut self, id: BlobId) -> Result<Record, ReadError> {
        Ok(Record::decode(
            self.read_value(&self.scope.build_key(b'm', &id.0))?,
        )?)
    }

    fn write_record(&mut self, id: BlobId, state: State, piece_count: u32) {
        let mut value = vec![state as u8];
        write_varint(&mut value, piece_count.into());
        self.batch.put(self.scope.build_key(b'm', &id.0), value);
    }

    fn read_piece(&mut self, id: BlobId, index: u32) -> Result<Bytes, ReadError> {
        let piece = self.read_value(&self.scope.build_piece_key(id, index))?;
        piece.ok_or_else(|| ReadError(format!("blob {id} lacks piece {index}")))
    }

    fn read_piece_record(
        &mut self,
        id: BlobId,
        index: u32,
    ) -> Result<Option<PieceRecord>, ReadError> {
        let value = self.read_value(&self.scope.build_hash_key(id, index))?;
        Ok(value.as_deref().map(PieceRecord::decode).transpose()?)
    }

    /// Reads the chaining values of an unfinished blob, up to its first piece that is missing, or that
    /// was redacted at the offsets of another uploader's copy.
    fn read_piece_hashes(&mut self, id: BlobId) -> Result<Vec<[u8; 32]>, ReadError> {
        let (mut hashes, mut end_offset) = (Vec::new(), Some(0));
        while let Some(piece) = self.read_piece_record(id, hashes.len() as u32)?
            && (piece.scalars.as_ref()).is_none_or(|scalars| Some(scalars.start) == end_offset)
        {
            hashes.push(piece.hash);
            end_offset = piece.scalars.map(|scalars| scalars.end);
        }
        Ok(hashes)
    }

    /// Stores piece `index` of an unfinished upload, without the blob's redacted ranges.
    fn write_unfinished_piece(
        &mut self,
        id: BlobId,
        record: Record,
        index: u32,
        mut piece: BlobPiece,
    ) -> Result<(), ReadError> {
        let key = self
            .scope
            .build_piece_key(id, record.get_upload_index() + index);
        let mut scalars = None;
        if record.state != State::Intact {
            let mut ranges = self.read_ranges(id)?;
            let has_text = ranges.iter().any(|range| range.is_text);
            let mut start_offset = has_text.then_some(0);
            if has_text && index > 0 {
                if let Some(&offset) = self.end_offsets.get(&(id, index - 1)) {
                    start_offset = Some(offset);
                } else if let Some(previous) = self.read_piece_record(id, index - 1)? {
                    start_offset = previous.scalars.map(|scalars| scalars.end);
                } else {
                    // `finish_blob` asks for the piece again.
                    self.needs_exclusive_lock = true;
                    return Ok(());
                }
                // Release 0.3 stored no offsets, so only `finish_blob` redacts an upload that it began.
                ranges.retain(|_| start_offset.is_some());
            }
            let mut offsets = PieceOffsets {
                byte_count: u64::from(index) * BLOB_PIECE_BYTES as u64,
                scalar_count: start_offset.unwrap_or(0),
            };
            let content = decompress_piece(&piece.compressed)?;
            if let Some(redacted) = offsets.redact_next_piece(id, &content, &ranges) {
                piece.compressed = compress_piece(&redacted);
            }
            if let Some(start_offset) = start_offset {
                scalars = Some(start_offset..offsets.scalar_count);
                self.end_offsets.insert((id, index), offsets.scalar_count);
            }
            // The overwritten piece may show a range, and no later step would find it.
            self.batch.purge |= self
                .read_value(&key)?
                .is_some_and(|old| old != piece.compressed);
        }
        let piece_record = PieceRecord {
            hash: piece.hash,
            scalars,
        };
        self.batch
            .put(self.scope.build_hash_key(id, index), piece_record.encode());
        self.batch.put(key, piece.compressed);
        Ok(())
    }

    /// Reads the result IDs of the blob `id`.
    fn read_result_ids(&mut self, id: BlobId) -> Result<BTreeSet<BlobId>, ReadError> {
        let (scope, mut ids) = (self.scope, BTreeSet::new());
        for sample in compute_result_ids(&scope.keys, &scope.project, id, id) {
            let start = scope.build_key(b'r', &sample.0[..BLOB_PREFIX_BYTES]);
            let end = [&start[..], &[u8::MAX; 32]].concat();
            self.reader
                .scan(scope.shard, &start, &end, &mut |_, value| {
                    ids.extend(value.first_chunk().copied().map(BlobId));
                    true
                })?;
        }
        Ok(ids)
    }

    /// Records that redacting the verified blob `id` has given content with `content_hash`.
    fn add_result(&mut self, id: BlobId, content_hash: BlobId) -> Result<(), ReadError> {
        let scope = self.scope;
        let [result, ..] = compute_result_ids(&scope.keys, &scope.project, id, content_hash);
        if !self.read_result_ids(id)?.contains(&result) {
            self.redactions.push(BlobRedaction::new_erasure(result));
        }
        Ok(())
    }

    /// `hashes` are those of a copy as it was uploaded, and with all of the blob's redactions applied.
    fn check_copy(&mut self, id: BlobId, hashes: [BlobId; 2]) -> Result<Trust, ReadError> {
        let (scope, mut recorded_ids) = (self.scope, self.read_result_ids(id)?);
        let query_id = compute_query_id(&scope.project, id);
        let collected_ids = scope.collected_results.get(&query_id);
        recorded_ids.extend(collected_ids.into_iter().flatten());
        let mut ids = (hashes.into_iter())
            .flat_map(|hash| compute_result_ids(&scope.keys, &scope.project, id, hash));
        Ok(match () {
            _ if hashes[0] == id => Trust::Verified,
            _ if recorded_ids.is_empty()
                && scope.cluster.timeline != 0
                && collected_ids.is_none() =>
            {
                self.query_ids.push(query_id);
                Trust::Undecided
            }
            _ if recorded_ids.is_empty() => Trust::Unverified,
            _ if scope.is_administrator || ids.any(|id| recorded_ids.contains(&id)) => {
                Trust::Verified
            }
            _ => Trust::Rejected,
        })
    }

    fn put_piece(&mut self, id: BlobId, mut piece: BlobPiece) -> Result<BlobResult, ReadError> {
        let (record, mut is_verified) = (self.read_record(id)?, piece.hash == id.0);
        match (piece.index, record.state) {
            _ if record.is_final() => return Ok(self.issue_receipt(BlobKind::File, id)),
            (Some(index), _) => {
                self.write_unfinished_piece(id, record, index, piece)?;
                return Ok(BlobResult::Done);
            }
            (None, State::Intact) if is_verified => {}
            (None, State::Intact) => return Ok(MISSING),
            (None, state) => {
                let (content, ranges) =
                    (decompress_piece(&piece.compressed)?, self.read_ranges(id)?);
                let content = redact_blob(id, &content, &ranges).unwrap_or(content);
                let hash = BlobId::compute(&content);
                let trust = self.check_copy(id, [BlobId(piece.hash), hash])?;
                match (trust, state) {
                    (Trust::Verified, _) => self.add_result(id, hash)?,
                    (Trust::Undecided, _) => return Ok(create_undecided_result()),
                    (Trust::Rejected, _) | (_, State::Conflicting) => {
                        return Ok(self.issue_receipt(BlobKind::File, id));
                    }
                    (_, State::Unverified) => {
                        if self.hash_redacted_pieces(id, 0..record.piece_count, &ranges)? != hash {
                            self.record_conflict(id);
                        }
                        return Ok(self.issue_receipt(BlobKind::File, id));
                    }
                    _ => {}
                }
                is_verified = trust == Trust::Verified;
                self.erase_pieces(id, 1);
                piece.compressed = compress_piece(&content);
            }
        }
        if let Some(result) = self.check_secrets(id, 0..1, |_, _| Ok(piece.compressed.clone()))? {
            return Ok(result);
        }
        self.batch
            .put(self.scope.build_piece_key(id, 0), piece.compressed);
        Ok(self.complete_upload(id, record, 1, is_verified))
    }

    fn complete_upload(
        &mut self,
        id: BlobId,
        record: Record,
        piece_count: u32,
        is_verified: bool,
    ) -> BlobResult {
        let state = match record.state {
            _ if !is_verified => State::Unverified,
            State::Intact => State::Intact,
            _ => State::HasRedactedRanges,
        };
        self.write_record(id, state, piece_count);
        if !self.is_own_shard(id) {
            self.write_relocation_key(id);
        }
        self.issue_receipt(BlobKind::File, id)
    }

    /// Uploaders still get receipts, so their threads keep syncing, as with a lost blob.
    fn record_conflict(&mut self, id: BlobId) {
        self.erase_pieces(id, 0);
        self.write_record(id, State::Conflicting, 0);
    }

    /// Returns the hash of the pieces at `indexes`, with `ranges` applied.
    fn hash_redacted_pieces(
        &mut self,
        id: BlobId,
        indexes: Range<u32>,
        ranges: &[BlobRange],
    ) -> Result<BlobId, ReadError> {
        let (mut hasher, mut offsets) = (blake3::Hasher::new(), PieceOffsets::default());
        for index in indexes {
            let content = decompress_piece(&self.read_piece(id, index)?)?;
            let redacted = offsets.redact_next_piece(id, &content, ranges);
            hasher.update(&redacted.unwrap_or(content));
        }
        Ok(BlobId(hasher.finalize().into()))
    }

    fn finish_blob(
        &mut self,
        id: BlobId,
        piece_count: u32,
        content_hash: BlobId,
    ) -> Result<BlobResult, ReadError> {
        let record = self.read_record(id)?;
        if record.is_final() {
            return Ok(self.issue_receipt(BlobKind::File, id));
        }
        let (hashes, start_index) = (self.read_piece_hashes(id)?, record.get_upload_index());
        let read_piece = |storage: &mut Self, index| storage.read_piece(id, index);
        if hashes.len() >= piece_count as usize
            && let Some(result) =
                self.check_secrets(id, start_index..start_index + piece_count, read_piece)?
        {
            return Ok(result);
        }
        match hashes.get(..piece_count as usize) {
            Some(hashes) if piece_count < 2 || merge_piece_hashes(hashes) != content_hash => {
                return Ok(MISSING);
            }
            Some(_) if record.state != State::Intact => {
                return self.finish_redacted_blob(id, record, piece_count, content_hash);
            }
            Some(_) if content_hash == id => {}
            _ => {
                return Ok(BlobResult::Missing {
                    stored_piece_count: hashes.len() as u32,
                });
            }
        }
        for index in 0..hashes.len() {
            self.batch
                .delete(self.scope.build_hash_key(id, index as u32));
        }
        Ok(self.complete_upload(id, record, piece_count, true))
    }

    /// Finishes the upload of a blob with redacted ranges. Beside an unverified copy, it is a candidate.
    fn finish_redacted_blob(
        &mut self,
        id: BlobId,
        record: Record,
        piece_count: u32,
        content_hash: BlobId,
    ) -> Result<BlobResult, ReadError> {
        let (ranges, start_index) = (self.read_ranges(id)?, record.get_upload_index());
        let hash =
            self.hash_redacted_pieces(id, start_index..start_index + piece_count, &ranges)?;
        let trust = self.check_copy(id, [content_hash, hash])?;
        let is_verified = trust == Trust::Verified;
        if is_verified {
            self.add_result(id, hash)?;
        }
        match (trust, record.state) {
            (Trust::Undecided, _) => Ok(create_undecided_result()),
            (Trust::Rejected, _) | (Trust::Unverified, State::Conflicting) => {
                self.erase_pieces(id, start_index);
                Ok(self.issue_receipt(BlobKind::File, id))
            }
            (_, State::Unverified) => {
                if self.hash_redacted_pieces(id, 0..record.piece_count, &ranges)? == hash {
                    self.erase_pieces(id, start_index);
                    return Ok(self.complete_upload(id, record, record.piece_count, is_verified));
                }
                self.record_conflict(id);
                Ok(match is_verified {
                    true => MISSING,
                    false => self.issue_receipt(BlobKind::File, id),
                })
            }
            _ if !self.rewrite_pieces(id, piece_count, &ranges)? => Ok(BlobResult::Incomplete),
            _ => {
                // Another uploader's copy may have been longer.
                self.erase_pieces(id, piece_count);
                Ok(self.complete_upload(id, record, piece_count, is_verified))
            }
        }
    }

    /// A redacted or invalid part lists no files.
    fn certify_part(
        &mut self,
        id: BlobId,
        files_receipt: BlobReceipt,
    ) -> Result<BlobResult, ReadError> {
        let (record, mut content) = (self.read_record(id)?, Vec::new());
        // The certification is not stored, so each uploader's copy of the part is compared.
        if matches!(record.state, State::Unverified | State::Conflicting) {
            return Ok(self.issue_receipt(BlobKind::ManifestPart, id));
        }
        if record.state == State::Intact && record.piece_count <= MAX_MANIFEST_PIECE_COUNT {
            for index in 0..record.piece_count {
                content.extend(decompress_piece(&self.read_piece(id, index)?)?);
            }
        }
        let entries = decode_manifest_part(&content).unwrap_or_default();
        let mut files = Vec::from_iter(entries.iter().map(|entry| entry.blob));
        files.sort_unstable();
        files.dedup();
        let receipts = files
            .iter()
            .map(|&file| self.scope.compute_receipt(BlobKind::File, file));
        if !record.is_final()
            || !(files.is_empty() || files_receipt.has_equal_code(receipts.collect()))
        {
            return Ok(MISSING);
        }
        self.batch.put(
            self.scope.build_key(b'k', &id.0),
            self.scope.cluster.timeline.to_le_bytes().to_vec(),
        );
        Ok(self.issue_receipt(BlobKind::ManifestPart, id))
    }

    fn get_piece(
        &mut self,
        id: BlobId,
        index: u32,
        max_bytes: u32,
    ) -> Result<BlobResult, ReadError> {
        let Record { state, piece_count } = self.read_record(id)?;
        // Result IDs can return after an unverified copy was stored, which then needs a new upload.
        if index >= piece_count
            || (state == State::Unverified && !self.read_result_ids(id)?.is_empty())
        {
            return Ok(if state == State::Erased {
                BlobResult::Erased
            } else {
                MISSING
            });
        }
        if let Some(result) = self.withhold_piece(id, index, piece_count)? {
            return Ok(result);
        }
        let piece = self.read_piece(id, index)?;
        Ok(BlobResult::Piece {
            piece_count,
            is_redacted: state != State::Intact,
            // Copied, because a slice would keep its whole storage block in memory.
            content: (piece.len() <= max_bytes as usize)
                .then(|| Bytes::copy_from_slice(&piece))
                .ok_or(piece.len() as u32),
        })
    }

    fn apply_redaction(&mut self, redaction: &BlobRedaction) -> Result<BlobResult, ReadError> {
        let id = redaction.blob;
        let (key, value) = encode_redaction(&self.scope.project, redaction);
        let is_new = self.read_value(&key)?.is_none();
        if is_new {
            self.batch.put(key, value);
        }
        if !self.is_own_shard(id) {
            if !self.has_pieces(id)? {
                return Ok(BlobResult::Done);
            } else if !self.redacted_copies.insert(id) {
                return Ok(BlobResult::Incomplete);
            }
            self.needs_exclusive_lock = true;
        }
        let record = self.read_record(id)?;
        if record.state == State::Erased {
            return Ok(BlobResult::Done);
        }
        if redaction.ranges.is_empty() {
            self.erase_pieces(id, 0);
            self.write_record(id, State::Erased, 0);
            return Ok(BlobResult::Done);
        }
        // The offsets in the pieces after a gap are unknown, so an unfinished upload starts again.
        if !record.is_final() && is_new {
            self.erase_pieces(id, record.get_upload_index());
        }
        let state = match record.state {
            State::Intact => State::HasRedactedRanges,
            state => state,
        };
        self.write_record(id, state, record.piece_count);
        if !self.rewrite_pieces(id, record.piece_count, &redaction.ranges)? {
            return Ok(BlobResult::Incomplete);
        }
        if record.is_final() {
            let ranges = [&self.read_ranges(id)?[..], &redaction.ranges].concat();
            let hash = self.hash_redacted_pieces(id, 0..record.piece_count, &ranges)?;
            self.add_result(id, hash)?;
        }
        Ok(BlobResult::Done)
    }

    /// Erases the pieces from `start_index` on, and all chaining values.
    fn erase_pieces(&mut self, id: BlobId, start_index: u32) {
        let key_builders = [BlobScope::build_hash_key, BlobScope::build_piece_key];
        for (build_key, index) in key_builders.into_iter().zip([0, start_index]) {
            self.batch.delete_range(
                build_key(self.scope, id, index),
                build_key(self.scope, id, u16::MAX.into()),
            );
        }
        self.batch.purge = true;
    }

    /// Applies `ranges` to a bounded number of pieces. Returns whether that has covered all of them.
    fn rewrite_pieces(
        &mut self,
        id: BlobId,
        piece_count: u32,
        ranges: &[BlobRange],
    ) -> Result<bool, ReadError> {
        let mut offsets = PieceOffsets::default();
        for index in 0..piece_count {
            let content = decompress_piece(&self.read_piece(id, index)?)?;
            if let Some(redacted) = offsets.redact_next_piece(id, &content, ranges) {
                if self.batch.get_byte_count() >= MAX_PIECE_BYTES {
                    return Ok(false);
                }
                self.batch.put(
                    self.scope.build_piece_key(id, index),
                    compress_piece(&redacted),
                );
                self.batch.purge = true;
            }
        }
        Ok(true)
    }

    fn read_ranges(&mut self, id: BlobId) -> Result<Vec<BlobRange>, ReadError> {
        let (redactions, _) = self.list_redactions(Some(id), &[], usize::MAX)?;
        Ok(redactions
            .iter()
            .flat_map(|redaction| redaction.ranges.iter().copied())
            .collect())
    }

    /// Returns one page, and the cursor of the next.
    fn list_redactions(
        &mut self,
        blob: Option<BlobId>,
        after: &[u8],
        page_bytes: usize,
    ) -> Result<(Vec<BlobRedaction>, Bytes), ReadError> {
        let prefix = blob.as_ref().map_or(&[][..], get_listed_prefix);
        let start = self
            .scope
            .build_key(b'r', prefix.max(&[after, &[0]].concat()));
        let end = self
            .scope
            .build_key(b'r', &[prefix, &[u8::MAX; 49]].concat());
        let prefix_bytes = self.scope.build_key(b'r', &[]).len();
        let (mut redactions, mut byte_count, mut next) = (Vec::new(), 0, Bytes::new());
        self.reader
            .scan(self.scope.shard, &start, &end, &mut |key, value| {
                redactions.push(BlobRedaction::decode(&mut Reader::new(&value)));
                byte_count += value.len();
                if byte_count >= page_bytes {
                    next = Bytes::copy_from_slice(&key[prefix_bytes..]);
                }
                next.is_empty()
            })?;
        Ok((redactions.into_iter().collect::<Result<_, _>>()?, next))
    }
}
