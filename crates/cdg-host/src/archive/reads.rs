//! Reads pointers, and chunks through them.

use std::ops::Range;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_wire::{ShardId, ThreadName};

use super::pointer::ObjectPointer;
use crate::keys::{POINTER_BOUNDS, ThreadKey, build_pointer_key};
use crate::store::{ReadError, ShardReader, WriteBatch};

pub fn is_pointer_key(key: &[u8]) -> bool {
    key.starts_with(POINTER_BOUNDS.0)
}

/// Returns whether the committed `batch` deletes the range at `start` only because an object holds its chunks.
pub fn is_archived_range(batch: &WriteBatch, start: &[u8]) -> bool {
    let kind = start.splitn(2, |&byte| byte == 0).nth(1);
    !batch.purge
        && start.starts_with(b"t")
        && [ThreadKey::Entry, ThreadKey::Pieces]
            .iter()
            .any(|&moved| kind.and_then(<[u8]>::first) == Some(&(moved as u8)))
}

/// Visits all pointers of `shard`, each after its storage key.
pub fn visit_pointers(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    visit: impl FnMut(&[u8], ObjectPointer),
) -> Result<(), ReadError> {
    scan_pointers(reader, shard, POINTER_BOUNDS.0..POINTER_BOUNDS.1, visit)
}

fn scan_pointers(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    keys: Range<&[u8]>,
    mut visit: impl FnMut(&[u8], ObjectPointer),
) -> Result<(), ReadError> {
    let mut result = Ok(());
    reader.scan(shard, keys.start, keys.end, &mut |key, value| {
        result = ObjectPointer::decode(&value).map(|pointer| visit(key, pointer));
        result.is_ok()
    })?;
    Ok(result?)
}

/// Lists the pointers of `thread` in log order.
pub(crate) fn list_pointers(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<Vec<ObjectPointer>, ReadError> {
    let [start, end] = [0, u32::MAX].map(|number| build_pointer_key(thread, number));
    let mut pointers = Vec::new();
    scan_pointers(reader, shard, &start..&end, |_, pointer| {
        pointers.push(pointer)
    })?;
    pointers.sort_unstable_by_key(|pointer| pointer.range.end_offset);
    Ok(pointers)
}

/// Returns whether a download of `thread` may need the bucket.
pub fn has_objects(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<bool, ReadError> {
    Ok(!list_pointers(reader, shard, thread)?.is_empty())
}

/// Reads the bytes `range` of the object `number` of `thread`, unless its pointer is erased.
pub(crate) fn read_object_range(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
    number: u32,
    range: Range<usize>,
) -> Result<Option<Bytes>, ReadError> {
    let Some(record) = reader.get(shard, &build_pointer_key(thread, number))? else {
        return Ok(None);
    };
    let pointer = ObjectPointer::decode(&record)?;
    if range.end > pointer.byte_count {
        return Err(DecodeError::Invalid("an archived chunk ends after its object").into());
    }
    reader.read_object(shard, &pointer, range).map(Some)
}
