//! The store's only write: an atomic batch of chunks, blobs, acknowledgements and metadata.
//!
//! Decoding, compression and the pack file's write and fsync all happen before the write lock is
//! taken, and the database's fsync after it is released.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, RunHeader, limits};
use cdg_graph::DeltaId;
use rusqlite::Connection;

use super::Store;
use super::actors::{ActorTable, Upload, record_uploads, reset_acknowledgements};
use super::blobs::{has_blob, insert_blob, insert_tombstone};
use super::boundary::read_end;
use super::chunks::{DecodedChunk, clear_pending_flags, compare_pending_runs};
use super::erasure::Redactions;
use super::error::{Result, StoreError};
use super::metadata::{read_metadata, write_metadata};
use super::pack::{Pack, PackWriter};
use super::redactions::list_redacted_ranges;
use super::repack::{join_small_chunks, repack_window};

/// A batch with at least this many payload bytes goes to the pack file, at the cost of a second
/// fsync. See journal/local-store.md.
const PACK_THRESHOLD_BYTES: usize = 64 * 1024;

/// Changes that commit atomically, in the order of the fields.
#[derive(Clone, Default)]
pub struct Batch {
    /// Preconditions: the batch fails unless each key has this value, where `None` means absent.
    pub expected_metadata: Vec<(String, Option<Vec<u8>>)>,
    /// Marks every stored delta as unacknowledged, because the host has lost history.
    pub should_reset_acknowledgements: bool,
    /// The caller has computed or checked each ID. Known and redacted blobs are skipped.
    pub blobs: Vec<(BlobId, Bytes)>,
    /// Blobs that were redacted on the server before they could be downloaded.
    pub redacted_blobs: Vec<BlobId>,
    /// Known runs are skipped. A run with a missing dependency fails the batch.
    pub chunks: Vec<Chunk>,
    /// Acknowledges each of these deltas, and the earlier ones of its actor.
    pub acknowledged: Vec<DeltaId>,
    /// The downloaded ranges, in log order. Each extends its actor's acknowledged prefix, up to
    /// the first stored run that differs from the one in `chunks`.
    pub uploads: Vec<Upload>,
    /// Keys with their new values; `None` deletes the key.
    pub metadata: Vec<(String, Option<Vec<u8>>)>,
}

/// The runs that a commit added.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub positions: Range<u64>,
    pub new_delta_count: u64,
}

struct PreparedBatch<'a> {
    pack: &'a Pack,
    /// Its chunks have moved to `chunks`.
    batch: Batch,
    chunks: Vec<DecodedChunk>,
    /// Where the blobs start in the pack file, in order and back to back.
    blob_pack_offset: Option<u64>,
    /// The skipped runs that differ from the stored, unacknowledged ones.
    different_runs: BTreeSet<DeltaId>,
    /// A store never loses a run, so the check holds in later transactions.
    has_checked_dependencies: bool,
}

impl Store {
    /// Applies `batch` atomically and returns after its fsync.
    pub fn commit(&self, batch: Batch) -> Result<Commit> {
        let commit = self.commit_unsynced(batch)?;
        self.flush()?;
        Ok(commit)
    }

    /// Applies `batch` atomically. It is visible at once and survives the death of the process,
    /// but survives power loss only after [`Store::flush`]. After an error nothing has changed.
    pub fn commit_unsynced(&self, batch: Batch) -> Result<Commit> {
        self.commit_with_headers(batch, Vec::new())
    }

    /// As [`Store::commit_unsynced`], given the decoded `headers` of any number of leading chunks.
    pub(super) fn commit_with_headers(
        &self,
        batch: Batch,
        headers: Vec<Vec<RunHeader>>,
    ) -> Result<Commit> {
        let mut prepared = PreparedBatch::new(batch, headers, &self.shared.pack)?;
        let pack_writer = self.write_to_pack(&mut prepared)?;
        let mut redactions = Redactions::default();
        let commit = self.shared.database.write(|connection| {
            let commit = prepared.apply(connection, &mut redactions)?;
            redactions.apply(connection, &self.shared.pack)?;
            Ok(commit)
        })?;
        drop(pack_writer);
        if !commit.positions.is_empty() {
            self.shared.watermark.record_save(commit.positions.end);
        }
        if !redactions.is_empty() {
            self.try_finish_erasure();
        }
        self.shared.listeners.notify(&commit);
        Ok(commit)
    }

    /// Appends the new payloads of a large batch to the pack file.
    fn write_to_pack(&self, prepared: &mut PreparedBatch) -> Result<Option<PackWriter<'_>>> {
        if !prepared.is_large() {
            return Ok(None);
        }
        let writer = self.shared.pack.lock()?;
        self.shared.database.use_connection(|connection| {
            prepared.drop_known_payloads(&*connection.transaction()?)
        })?;
        if !prepared.is_large() {
            return Ok(None);
        }
        let mut offset = writer.append(prepared.list_payloads())?;
        for decoded in &mut prepared.chunks {
            decoded.pack_offset = Some(offset);
            offset += decoded.chunk.as_bytes().len() as u64;
        }
        prepared.blob_pack_offset = Some(offset);
        Ok(Some(writer))
    }
}

impl<'a> PreparedBatch<'a> {
    fn new(mut batch: Batch, headers: Vec<Vec<RunHeader>>, pack: &'a Pack) -> Result<Self> {
        let mut blob_sizes = batch.blobs.iter().map(|(_, content)| content.len());
        if let Some(byte_count) = blob_sizes.find(|&size| size > limits::MAX_BLOB_BYTES) {
            return Err(StoreError::BlobTooLarge(byte_count));
        }
        batch.blobs.sort_unstable_by_key(|(id, _)| id.0);
        batch.blobs.dedup_by_key(|(id, _)| *id);
        let mut headers = headers.into_iter();
        let decode_chunk = |chunk| match headers.next() {
            Some(headers) => Ok(DecodedChunk {
                chunk,
                headers,
                pack_offset: None,
            }),
            None => DecodedChunk::new(chunk),
        };
        let chunks: Result<Vec<_>, _> = batch.chunks.drain(..).map(decode_chunk).collect();
        let chunks = chunks
            .and_then(join_small_chunks)
            .map_err(StoreError::InvalidChunk)?;
        Ok(Self {
            pack,
            batch,
            chunks,
            blob_pack_offset: None,
            different_runs: BTreeSet::new(),
            has_checked_dependencies: false,
        })
    }

    fn list_payloads(&self) -> impl Iterator<Item = &Bytes> {
        let chunks = self.chunks.iter().map(|decoded| decoded.chunk.as_bytes());
        chunks.chain(self.batch.blobs.iter().map(|(_, content)| content))
    }

    fn is_large(&self) -> bool {
        self.list_payloads().map(Bytes::len).sum::<usize>() >= PACK_THRESHOLD_BYTES
    }

    fn drop_known_payloads(&mut self, connection: &Connection) -> Result<()> {
        for (id, content) in std::mem::take(&mut self.batch.blobs) {
            if !has_blob(connection, id)? {
                self.batch.blobs.push((id, content));
            }
        }
        self.drop_known_runs(connection, &mut ActorTable::new(connection))
    }

    /// Adds the new runs to `actors`, and removes the others from the batch.
    fn drop_known_runs(&mut self, connection: &Connection, actors: &mut ActorTable) -> Result<()> {
        let mut pending_duplicates = BTreeMap::new();
        for decoded in std::mem::take(&mut self.chunks) {
            let mut mask = Vec::with_capacity(decoded.headers.len());
            let mut has_pending_duplicate = false;
            for header in &decoded.headers {
                let is_new = actors.add_run(header, self.has_checked_dependencies)?;
                has_pending_duplicate |= !is_new && actors.was_pending(header.get_last_id());
                mask.push(is_new);
            }
            if has_pending_duplicate {
                let mut runs = decoded
                    .chunk
                    .decode_runs()
                    .map_err(StoreError::InvalidChunk)?;
                runs.retain(|run| actors.was_pending(run.header.get_last_id()));
                pending_duplicates.extend(runs.into_iter().map(|run| (run.header.id, run)));
            }
            self.chunks.extend(
                decoded
                    .retain_runs(&mask)
                    .map_err(StoreError::InvalidChunk)?,
            );
        }
        let different = compare_pending_runs(connection, self.pack, pending_duplicates)?;
        self.different_runs.extend(different);
        self.has_checked_dependencies = true;
        Ok(())
    }

    fn apply(&mut self, connection: &Connection, redactions: &mut Redactions) -> Result<Commit> {
        for (key, value) in &self.batch.expected_metadata {
            if read_metadata(connection, key)? != *value {
                return Err(StoreError::MetadataChanged(key.clone()));
            }
        }
        if self.batch.should_reset_acknowledgements {
            reset_acknowledgements(connection)?;
        }
        let mut pack_offset = self.blob_pack_offset;
        for (id, content) in &self.batch.blobs {
            insert_blob(connection, *id, content, pack_offset)?;
            pack_offset = pack_offset.map(|offset| offset + content.len() as u64);
        }
        for id in &self.batch.redacted_blobs {
            insert_tombstone(connection, *id)?;
        }
        let commit = self.apply_runs(connection, redactions)?;
        record_uploads(connection, std::mem::take(&mut self.batch.uploads))?;
        for (key, value) in &self.batch.metadata {
            write_metadata(connection, key, value.as_deref())?;
        }
        Ok(commit)
    }

    fn apply_runs(
        &mut self,
        connection: &Connection,
        redactions: &mut Redactions,
    ) -> Result<Commit> {
        let mut actors = ActorTable::new(connection);
        self.drop_known_runs(connection, &mut actors)?;
        for id in &self.batch.acknowledged {
            actors.acknowledge(*id)?;
        }
        for &Upload {
            actor,
            ref sequences,
            ..
        } in &self.batch.uploads
        {
            let ids = DeltaId::new(actor, 0)..DeltaId::new(actor, sequences.end);
            let different = self.different_runs.range(ids).next();
            let end = different.map_or(sequences.end, |id| id.sequence);
            actors.acknowledge_download(actor, sequences.start..end)?;
        }
        if actors.has_acknowledged_stored_delta() {
            clear_pending_flags(connection, &mut actors)?;
        }
        let start = read_end(connection)?;
        let mut end = start;
        for decoded in &mut self.chunks {
            // After a restore, the host can send text whose redaction only this store still has.
            let ranges = list_redacted_ranges(connection, &decoded.headers)?;
            if !ranges.is_empty()
                && let Some(chunk) = decoded
                    .chunk
                    .redact(&ranges)
                    .map_err(StoreError::InvalidChunk)?
            {
                decoded.chunk = chunk;
                redactions.has_packed_target |= decoded.pack_offset.take().is_some();
            }
            redactions.add_runs(connection, &decoded.headers, end.position)?;
            end = decoded.write_row(connection, &mut actors, end)?;
        }
        let positions = start.position..end.position;
        repack_window(connection, &mut actors, &positions)?;
        actors.save(start.position)?;
        Ok(Commit {
            positions,
            new_delta_count: end.delta_count - start.delta_count,
        })
    }
}
