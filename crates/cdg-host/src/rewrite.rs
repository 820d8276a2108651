//! Rewrites: jobs that replace stored entries. Joins, redactions, transcript backfills and migration are rewrites.
//!
//! A thread runs one at a time, from its read until its last commit, so none undoes another. A
//! rewrite's writes are small and each leaves a valid log, so another host can start it again.

use std::collections::VecDeque;

use cdg_delta::Chunk;
use cdg_wire::{Restoration, ThreadName, write_ranges};

use super::archive::recall_budget::RecallReservation;
use super::entry::{Content, Entry, ItemNumber};
use super::items::{ItemState, write_item_erasure};
use super::keys::{ThreadKey, build_piece_key};
use super::log_reader::LogReader;
use crate::store::{ReadError, WriteBatch};

/// Collects the writes of a rewrite, inside its job.
pub(super) struct LogWriter {
    name: ThreadName,
    piece_bytes: usize,
    next_number: ItemNumber,
    pub batches: VecDeque<WriteBatch>,
    /// Whether the writes move chunks to or from an object, which outdates the cached entries.
    pub has_moved_chunks: bool,
    pub reservations: Vec<RecallReservation>,
}

impl LogWriter {
    /// The items that the writer creates are numbered from `first_number`.
    pub fn new(name: ThreadName, piece_bytes: usize, first_number: ItemNumber) -> Self {
        Self {
            name,
            piece_bytes,
            next_number: first_number,
            batches: VecDeque::new(),
            has_moved_chunks: false,
            reservations: Vec::new(),
        }
    }

    /// Moves the chunk of `entry` into pieces if it is large. They take effect with `batch`.
    pub fn write_pieces(&mut self, entry: &mut Entry, batch: &mut WriteBatch) {
        let bytes = match &entry.chunk.content {
            Content::Inline(bytes) if bytes.len() > self.piece_bytes => bytes,
            _ => return,
        };
        let number = self.next_number;
        self.next_number += 1;
        for start in (0..bytes.len()).step_by(self.piece_bytes) {
            let (end, mut batch) = (
                bytes.len().min(start + self.piece_bytes),
                WriteBatch::default(),
            );
            if start == 0 {
                ItemState::Rewriting.write(&mut batch, &self.name, number);
            }
            batch.put(
                build_piece_key(&self.name, number, end as u32),
                bytes.slice(start..end),
            );
            self.batches.push_back(batch);
        }
        ItemState::Finished {
            entry_offset: entry.start.offset,
        }
        .write(batch, &self.name, number);
        entry.chunk.content = Content::Pieces(number);
    }

    /// Stores `entry` atomically with `batch`.
    pub fn write_entry(&mut self, mut entry: Entry, mut batch: WriteBatch) {
        self.write_pieces(&mut entry, &mut batch);
        batch.put(
            ThreadKey::Entry.build(&self.name, entry.end.offset),
            entry.encode(),
        );
        self.batches.push_back(batch);
    }

    /// Replaces the chunk of the stored `entry` atomically with `batch`, and erases its old bytes.
    pub fn replace_chunk(
        &mut self,
        log: &mut LogReader<'_>,
        entry: Entry,
        chunk: &Chunk,
        mut batch: WriteBatch,
    ) -> Result<(), ReadError> {
        batch.purge = true;
        if let Content::Pieces(number) = entry.chunk.content {
            write_item_erasure(&mut batch, &self.name, number);
        }
        // The disk may still hold the deleted entries that this one was joined from. Those that a
        // backup restored are part of the log, and stay.
        let mut offset = entry.start.offset;
        log.scan_entries(offset, |stored| {
            if offset + 1 < stored.end.offset {
                let [start, end] = [offset + 1, stored.end.offset]
                    .map(|offset| ThreadKey::Entry.build(&self.name, offset));
                batch.delete_range(start, end);
            }
            offset = stored.end.offset;
            offset < entry.end.offset
        })?;
        self.write_entry(
            Entry {
                chunk: chunk.into(),
                ..entry
            },
            batch,
        );
        Ok(())
    }
}

/// Adds to `batch` a new `entry` and its records.
pub(super) fn write_new_entry(batch: &mut WriteBatch, thread: &ThreadName, entry: &Entry) {
    batch.put(
        ThreadKey::Entry.build(thread, entry.end.offset),
        entry.encode(),
    );
    write_entry_records(batch, thread, entry);
}

/// Adds to `batch` those of [`ThreadKey::ENTRY_RECORDS`] that `entry` has.
pub(super) fn write_entry_records(batch: &mut WriteBatch, thread: &ThreadName, entry: &Entry) {
    if let Some(record) = Restoration::new(&entry.ranges, &entry.uploaders) {
        batch.put(
            ThreadKey::Restoration.build(thread, entry.start.offset),
            record.encode(),
        );
    }
    if !entry.chunk.has_transcript {
        let mut value = Vec::new();
        write_ranges(&mut value, &entry.ranges);
        batch.put(
            ThreadKey::MissingTranscript.build(thread, entry.start.offset),
            value,
        );
    }
}
