//! A redaction *recalls* an object: it stores the chunks in the shard again, and then erases the pointer. That
//! destroys the object's key, so the erasure waits for no write to the bucket. The range is archived again later.
//!
//! Invariant: a range of a redaction stays pending until no pointer overlaps its entry. So the next host
//! finishes an interrupted recall.

use std::sync::Arc;

use cdg_delta::DecodeError;

use super::pointer::{ObjectPointer, find_object_number};
use super::reads::list_pointers;
use super::recall_budget::RecallBudget;
use super::refill::{delete_entry_records, scan_object_entries};
use crate::entry::{Content, Entry};
use crate::keys::build_pointer_key;
use crate::log_reader::LogReader;
use crate::rewrite::LogWriter;
use crate::store::{ReadError, WriteBatch};

/// The recalls of one step of a redaction.
pub(crate) struct Recalls {
    budget: Arc<RecallBudget>,
    remaining: Vec<ObjectPointer>,
    recalled_numbers: Vec<u32>,
}

impl Recalls {
    pub fn read(log: &mut LogReader<'_>, budget: Arc<RecallBudget>) -> Result<Self, ReadError> {
        Ok(Self {
            budget,
            remaining: list_pointers(log.reader, log.shard, &log.name)?,
            recalled_numbers: Vec::new(),
        })
    }

    /// Recalls the objects whose ranges overlap `entry`, with all pending ranges applied. Returns their size.
    pub fn recall_objects(
        &mut self,
        log: &mut LogReader<'_>,
        writer: &mut LogWriter,
        entry: &Entry,
    ) -> Result<usize, ReadError> {
        let mut byte_count = 0;
        let overlaps =
            |pointer: &mut ObjectPointer| pointer.overlaps(entry.start.offset..entry.end.offset);
        for pointer in self.remaining.extract_if(.., overlaps) {
            (writer.reservations).push(self.budget.reserve_bytes(pointer.byte_count)?);
            recall_object(log, writer, &pointer)?;
            self.recalled_numbers.push(pointer.get_number());
            byte_count += pointer.byte_count;
        }
        match find_object_number(entry) {
            Some(number) if !self.recalled_numbers.contains(&number) => {
                Err(DecodeError::Invalid("an archived entry has no pointer").into())
            }
            _ => Ok(byte_count),
        }
    }
}

fn recall_object(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    pointer: &ObjectPointer,
) -> Result<(), ReadError> {
    let mut entries = Vec::new();
    scan_object_entries(log, pointer, pointer.range.start_offset, |entry| {
        entries.push(entry);
        true
    })?;
    for mut entry in entries {
        entry.chunk.content = Content::Inline(log.read_stored_chunk(&entry)?.as_bytes().clone());
        let mut batch = WriteBatch::default();
        delete_entry_records(&mut batch, &log.name, &entry);
        match log.redact_entry(&entry)? {
            Some(chunk) => writer.replace_chunk(log, entry, &chunk, batch)?,
            None => writer.write_entry(entry, batch),
        }
    }
    let mut batch = WriteBatch {
        purge: true,
        ..WriteBatch::default()
    };
    batch.delete(build_pointer_key(&log.name, pointer.get_number()));
    writer.batches.push_back(batch);
    writer.has_moved_chunks = true;
    Ok(())
}
