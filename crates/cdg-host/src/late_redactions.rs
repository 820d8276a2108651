//! Completes a backup whose blobs were erased after it had copied their threads.
//!
//! A redaction depends on no other delta, so it can be appended to the copied prefix of its log. Copying
//! the whole log again would need more blobs, which may have been erased in turn.

use cdg_wire::{RunSummary, ShardId, ThreadName};

use super::index::LogIndex;
use super::items::{ItemState, write_item_erasure};
use super::keys::{ThreadKey, parse_thread_name};
use super::loading::read_records;
use super::log_reader::LogReader;
use super::migration::has_format_1_entries;
use super::redaction_records::{erases_blob, write_redaction_record};
use super::rewrite::write_new_entry;
use crate::store::{ReadError, ShardReader, WriteBatch};

/// Returns the thread of `key` if it is the record of an entry of redactions.
pub fn find_redacted_thread(key: &[u8]) -> Option<ThreadName> {
    let offset = u64::from_be_bytes(*key.last_chunk()?);
    parse_thread_name(key).filter(|thread| ThreadKey::Redaction.build(thread, offset) == key)
}

/// Returns the writes that append to the `copied` log of `thread` the redactions of blobs that only its
/// `later` log has.
pub fn append_late_redactions(
    copied: &mut dyn ShardReader,
    later: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<WriteBatch, ReadError> {
    let copied = &mut LogReader::new(copied, shard, thread);
    let later = &mut LogReader::new(later, shard, thread);
    if has_format_1_entries(copied)? {
        return Ok(WriteBatch::default());
    }
    let mut index = LogIndex::load(copied)?;
    if index.end.offset == 0 {
        return Ok(WriteBatch::default());
    }
    // What the backup holds of later entries must not pass for a part of the appended ones.
    let mut records = read_records(copied)?;
    let mut batch = records.truncate(thread, index.end.offset);
    for (number, state) in records.items {
        if matches!(state, ItemState::Finished { entry_offset } if entry_offset >= index.end.offset)
        {
            write_item_erasure(&mut batch, thread, number);
        }
    }
    for &offset in read_records(later)?.redactions.list_offsets() {
        let entry = later.read_entry(offset)?;
        if index.is_committed(entry.ranges[0].get_first_id()) {
            continue;
        }
        let chunk = later.read_stored_chunk(&entry)?;
        let redactions = RunSummary::from_chunk(&chunk)?.redactions;
        if redactions.iter().any(erases_blob) {
            let entry = index.append_entry(entry.ranges, entry.uploaders, (&chunk).into());
            write_new_entry(&mut batch, thread, &entry);
            write_redaction_record(&mut batch, thread, &entry, &redactions);
        }
    }
    Ok(batch)
}
