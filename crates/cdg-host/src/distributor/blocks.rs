//! Downloads through caches: cutting chunks into blocks, sealing those, and referring clients to them.

use std::ops::Range;
use std::sync::Arc;

use cdg_wire::blocks::{BlockId, BlockKey, MAX_BLOCK_BYTES, SealedBlock};
use cdg_wire::{Delivery, ServerFrame, Stream};

use super::block_tracker::BlockLocation;
use super::cache::{BLOCK_PIECE_COUNT, CacheKey, CacheValue, prepare_entry};
use super::streams::DownloadContext;
use crate::config::HostConfig;
use crate::entry::{Content, ENTRY_OVERHEAD_BYTES, Entry};
use crate::log_reader::LogReader;
use crate::store::ReadError;

/// One job seals small blocks up to the size of this many of the largest ones.
const READ_AHEAD_BLOCK_COUNT: usize = 3;
/// A block of this fraction of the largest size has its own job, because one worker seals more slowly than
/// a storm uploads.
const PARALLEL_BLOCK_DIVISOR: usize = 16;
/// Such jobs start for this many blocks after the latest one that a session has reached.
const PARALLEL_BLOCK_COUNT: usize = 6;

#[derive(Clone, Copy)]
pub(super) struct BlockSealer {
    secret: [u8; 32],
    min_block_bytes: usize,
    max_block_bytes: usize,
    min_separate_transcript_bytes: usize,
}

impl BlockSealer {
    pub fn new(config: &HostConfig) -> Self {
        Self {
            secret: config.result_key,
            min_block_bytes: config.min_block_bytes,
            max_block_bytes: MAX_BLOCK_BYTES.min(BLOCK_PIECE_COUNT * config.piece_bytes),
            min_separate_transcript_bytes: config.min_separate_transcript_bytes,
        }
    }

    /// Returns the bytes of the files part or of the transcript. A small transcript counts as files.
    fn get_part(&self, entry: &Entry, is_transcript: bool) -> Range<usize> {
        let boundary = match entry.is_separated(self.min_separate_transcript_bytes) {
            true => entry.chunk.files_bytes,
            false => entry.chunk.byte_count,
        };
        match is_transcript {
            true => boundary..entry.chunk.byte_count,
            false => 0..boundary,
        }
    }

    fn is_in_transcript(&self, entry: &Entry, offset: usize) -> bool {
        self.get_part(entry, true).contains(&offset)
    }

    /// Returns the block with the byte `offset` of the chunk, unless its part is too small for one.
    fn locate_block(&self, entry: &Entry, offset: usize) -> Option<BlockLocation> {
        let part = self.get_part(entry, self.is_in_transcript(entry, offset));
        if !part.contains(&offset) || part.len() < self.min_block_bytes {
            return None;
        }
        let start = offset - (offset - part.start) % self.max_block_bytes;
        let end = part.end.min(start + self.max_block_bytes);
        Some(BlockLocation {
            offset: entry.end.offset - 1,
            start,
            end,
            item_id: entry.compute_item_id(&(start..end)),
        })
    }

    /// Returns whether the block has its own job. With pending redactions, each job decodes a whole chunk.
    fn is_parallel(&self, location: BlockLocation, has_pending_redactions: bool) -> bool {
        !has_pending_redactions
            && location.get_range().len() >= self.max_block_bytes / PARALLEL_BLOCK_DIVISOR
    }

    /// Returns the entry of `first`, then its block if that still exists, and then later entries with
    /// their blocks of the same stream, up to one that has its own job. Returns nothing if the applied log
    /// lacks the entry.
    pub fn read_blocks(
        &self,
        log: &mut LogReader<'_>,
        first: BlockLocation,
    ) -> Result<Vec<CacheValue>, ReadError> {
        let (mut values, mut is_transcript) = (Vec::new(), None);
        let has_pending_redactions = log.redactions.has_pending_ranges();
        let mut remaining_bytes = match self.is_parallel(first, has_pending_redactions) {
            true => first.get_range().len(),
            false => READ_AHEAD_BLOCK_COUNT * self.max_block_bytes,
        };
        let mut entries = Vec::new();
        let mut byte_count = 0;
        log.scan_entries(first.offset, |entry| {
            let part = self.get_part(
                &entry,
                *is_transcript.get_or_insert_with(|| self.is_in_transcript(&entry, first.start)),
            );
            byte_count += part.len().max(entry.get_memory_bytes());
            entries.push(entry);
            byte_count < remaining_bytes
        })?;
        for mut entry in entries {
            remaining_bytes = remaining_bytes.saturating_sub(prepare_entry(log, &mut entry)?);
            let (entry, is_first) = (Arc::new(entry), values.is_empty());
            values.push(CacheValue::Entry(entry.clone()));
            let mut part = self.get_part(&entry, is_transcript == Some(true));
            if is_first {
                if self.locate_block(&entry, first.start) != Some(first) {
                    break;
                }
                part = first.start
                    ..self
                        .get_part(&entry, self.is_in_transcript(&entry, first.start))
                        .end;
            }
            for location in part
                .step_by(self.max_block_bytes)
                .map_while(|offset| self.locate_block(&entry, offset))
            {
                if location != first && self.is_parallel(location, has_pending_redactions) {
                    return Ok(values);
                }
                let (block, key) = self.seal_block(log, &entry, location)?;
                values.push(CacheValue::Sealed(location, block, key));
                remaining_bytes = remaining_bytes.saturating_sub(location.get_range().len());
                if remaining_bytes == 0 {
                    break;
                }
            }
            if remaining_bytes == 0 {
                break;
            }
        }
        Ok(values)
    }

    fn seal_block(
        &self,
        log: &mut LogReader<'_>,
        entry: &Entry,
        location: BlockLocation,
    ) -> Result<(SealedBlock, BlockKey), ReadError> {
        let plaintext = match &entry.chunk.content {
            Content::Inline(bytes) => bytes.slice(location.get_range()),
            Content::Pieces(number) => (log.read_pieces(*number, location.get_range())?)
                .ok_or_else(|| ReadError(format!("the log lacks the pieces of {location:?}")))?,
        };
        let context = format!("{} {} {}", log.name, location.offset, location.start);
        Ok(SealedBlock::seal_plaintext(
            &self.secret,
            context.as_bytes(),
            &plaintext,
        ))
    }
}

impl DownloadContext<'_> {
    fn find_sealed_block(
        &self,
        location: BlockLocation,
    ) -> Result<(&SealedBlock, BlockKey), CacheKey> {
        let cache_key = CacheKey::Sealed(location);
        let cached = self.cache.get_value(self.download.thread, cache_key);
        let mut values = cached
            .into_iter()
            .chain(self.download.read_result.sealed.as_deref());
        let block = values.find_map(|value| match value {
            CacheValue::Sealed(found, block, key) if *found == location => Some((block, *key)),
            _ => None,
        });
        block.ok_or(cache_key)
    }

    /// Lists the blocks after `location`, in the same stream, whose own jobs should start now.
    pub fn list_unsealed_blocks(&self, stream: Stream, location: BlockLocation) -> Vec<CacheKey> {
        let (sealer, thread) = (BlockSealer::new(self.config), self.download.thread);
        let end_offset = self.download.get_missing_offsets(self.thread, stream).end;
        let get_entry = |offset| {
            self.cache
                .get_entry(thread, offset)
                .filter(|_| offset < end_offset)
        };
        let entries = std::iter::successors(get_entry(location.offset), |entry| {
            get_entry(entry.end.offset)
        });
        let has_pending_redactions = self.thread.redactions.has_pending_ranges();
        (entries.take(PARALLEL_BLOCK_COUNT + 1))
            .flat_map(|entry| {
                let parts = match (stream, self.download.delivery) {
                    (Stream::Transcripts, _) => &[true][..],
                    (Stream::Entries, Delivery::FilesFirst) => &[false],
                    (Stream::Entries, _) => &[false, true],
                    _ => &[],
                };
                (parts.iter())
                    .flat_map(move |&is_transcript| {
                        (sealer.get_part(entry, is_transcript)).step_by(sealer.max_block_bytes)
                    })
                    .filter_map(move |offset| sealer.locate_block(entry, offset))
            })
            .filter(|&other| other > location)
            .take(PARALLEL_BLOCK_COUNT)
            .filter(|&other| {
                sealer.is_parallel(other, has_pending_redactions)
                    && !self.tracker.contains_block(thread, other)
            })
            .map(CacheKey::Sealed)
            .filter(|&key| self.cache.get_value(thread, key).is_none())
            .collect()
    }

    /// Refers the client to the block with the byte `offset` of the chunk, if it can use that. Returns
    /// the block's bytes in the chunk, or the key to read first.
    pub fn send_block_reference(
        &mut self,
        stream: Stream,
        entry: &Entry,
        offset: usize,
    ) -> Result<Option<Range<usize>>, CacheKey> {
        let Some(blocks) = (self.download.blocks.as_ref()).filter(|_| stream != Stream::Redactions)
        else {
            return Ok(None);
        };
        let Some(location) = BlockSealer::new(self.config).locate_block(entry, offset) else {
            return Ok(None);
        };
        let (thread, cache) = (self.download.thread, blocks.cache);
        let reference = match self.tracker.create_reference(thread, location, cache) {
            Some(reference) => reference,
            None => {
                self.untracked_block = Some((stream, location));
                let (block, key) = self.find_sealed_block(location)?;
                self.tracker
                    .add_block(thread, location, block.get_id(), key);
                (self.tracker.create_reference(thread, location, cache))
                    .expect("the newest block is tracked")
            }
        };
        let (download, byte_count) = (&mut *self.download, location.get_range().len());
        download.credit.add_referenced_bytes(byte_count);
        self.outbox.metrics.referenced_bytes += byte_count as u64;
        if let Some(blocks) = &mut download.blocks {
            (blocks.unconfirmed).push_back((
                download.credit.get_sent_bytes(),
                reference.id,
                location,
                stream,
            ));
        }
        self.outbox.send_frame(
            self.connection,
            ServerFrame::BlockReference(reference.into()),
        );
        Ok(Some(location.get_range()))
    }

    /// Sends the first requested block, and returns the size of that work. Returns `None` if the log no
    /// longer has the block, or else the key to read first.
    pub fn send_requested_block(
        &mut self,
        id: BlockId,
        location: BlockLocation,
    ) -> Result<Option<usize>, CacheKey> {
        let sealer = BlockSealer::new(self.config);
        if (self.find_entry(location.offset))
            .is_ok_and(|entry| sealer.locate_block(&entry, location.start) != Some(location))
        {
            return Ok(None);
        }
        let block = self.find_sealed_block(location)?.0.clone();
        if block.get_id() != id {
            return Ok(None);
        }
        if let Some(blocks) = &mut self.download.blocks {
            blocks.requested.pop_front();
        }
        let byte_count = block.get_ciphertext().len();
        self.outbox.metrics.downloaded_bytes += byte_count as u64;
        self.outbox
            .send_frame(self.connection, ServerFrame::Block(block.into()));
        Ok(Some(byte_count + ENTRY_OVERHEAD_BYTES))
    }
}
