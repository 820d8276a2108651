//! Chooses the log ranges to archive, and builds the write that replaces their chunks by a pointer.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_wire::{ALL_PROJECTS, AccessRole, Identity, ShardId, ThreadName};

use super::actor_order::encode_order;
use super::pointer::{LogRange, ObjectPointer, find_object_number};
use super::reads::list_pointers;
use super::refill::encode_digest;
use crate::catalog::list_threads;
use crate::entry::{Content, Entry};
use crate::items::write_item_deletion;
use crate::keys::{ThreadKey, build_pointer_key, write_erasure_version};
use crate::loading::read_records;
use crate::log_reader::LogReader;
use crate::migration::has_format_1_entries;
use crate::store::{ReadError, ShardReader, WriteBatch};

/// An object ends with the chunk that reaches this size. A redaction downloads it whole.
const TARGET_OBJECT_BYTES: usize = 16 << 20;
/// Bounds the one write that replaces the entries.
const MAX_OBJECT_ENTRY_COUNT: usize = 2048;
/// Only a joined entry has cursors inside it, and a larger one is not joined.
const MAX_ORDERED_CHUNK_BYTES: usize = 2 * TARGET_CHUNK_BYTES;

pub struct IdleThread {
    pub name: ThreadName,
    pub last_activity_ms: u64,
    /// The offsets that no pointer covers. Some may have too few bytes for an object.
    pub gaps: Vec<Range<u64>>,
}

/// The idle threads with gaps in one page of a shard's catalog.
pub struct IdlePage {
    pub threads: Vec<IdleThread>,
    /// Empty after the last page.
    pub next_after: String,
}

impl IdlePage {
    /// Examines the threads that sort after `after`, and whose last upload was at or before `max_activity_ms`.
    /// With `includes_redacted`, also those with a redaction, which may have recalled their objects.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        after: &str,
        max_activity_ms: u64,
        includes_redacted: bool,
        min_object_bytes: usize,
    ) -> Result<Self, ReadError> {
        let identity = Identity {
            user: "".into(),
            roles: [(ALL_PROJECTS.to_owned(), AccessRole::Read)].into(),
        };
        let (threads, next_after) = list_threads(reader, shard, &identity, "", after)?;
        let mut idle_threads = Vec::new();
        for thread in threads {
            if thread.byte_count < min_object_bytes as u64
                || (thread.last_activity_ms > max_activity_ms
                    && !(includes_redacted && has_redaction(reader, shard, &thread.name)?))
            {
                continue;
            }
            let (mut previous, mut gaps) = (LogRange::default(), Vec::new());
            for ObjectPointer { range, .. } in list_pointers(reader, shard, &thread.name)? {
                if previous.end_offset < range.start_offset {
                    gaps.push(previous.end_offset..range.start_offset);
                }
                previous = range;
            }
            if thread.byte_count >= previous.end_position + min_object_bytes as u64 {
                gaps.push(previous.end_offset..u64::MAX);
            }
            if !gaps.is_empty() {
                idle_threads.push(IdleThread {
                    name: thread.name,
                    last_activity_ms: thread.last_activity_ms,
                    gaps,
                });
            }
        }
        Ok(Self {
            threads: idle_threads,
            next_after,
        })
    }
}

fn has_redaction(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<bool, ReadError> {
    let [start, end] = [0, u64::MAX].map(|offset| ThreadKey::Redaction.build(thread, offset));
    let mut has_key = false;
    reader.scan(shard, &start, &end, &mut |_, _| {
        has_key = true;
        false
    })?;
    Ok(has_key)
}

/// A log range as it was read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SourceRange {
    pub range: LogRange,
    /// Covers the stored entries of the range, and which of them move.
    hash: blake3::Hash,
}

/// The plaintext of one object.
pub struct Candidate {
    pub source: SourceRange,
    pub content: Vec<u8>,
    /// Writes the digests and the actor orders of the entries.
    pub entry_records: WriteBatch,
}

/// A [`Candidate`] whose content the bucket has confirmed.
pub struct StoredObject {
    pub pointer: ObjectPointer,
    pub source: SourceRange,
    pub entry_records: WriteBatch,
}

/// The first entries of a gap, each with whether its chunk moves.
struct Selection {
    source: SourceRange,
    entries: Vec<(Entry, bool)>,
    byte_count: usize,
    /// Whether it has reached a limit of one object.
    is_full: bool,
}

impl Candidate {
    /// Reads the first object of the `gap` of `thread`. Returns `None` if that would be too small, or if a
    /// redaction has not rewritten it yet.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
        gap: Range<u64>,
        min_object_bytes: usize,
    ) -> Result<Option<Self>, ReadError> {
        let log = &mut LogReader::new(reader, shard, thread);
        if has_format_1_entries(log)? {
            return Ok(None);
        }
        log.redactions = read_records(log)?.redactions;
        let Some(selection) = select_entries(log, gap)?
            .filter(|selection| selection.byte_count >= min_object_bytes || selection.is_full)
        else {
            return Ok(None);
        };
        let mut candidate = Self {
            source: selection.source,
            content: Vec::with_capacity(selection.byte_count),
            entry_records: WriteBatch::default(),
        };
        for (entry, _) in selection.entries.iter().filter(|(_, is_moved)| *is_moved) {
            let chunk = log.read_stored_chunk(entry)?;
            candidate.content.extend_from_slice(chunk.as_bytes());
            if entry.ranges.len() > 1 && entry.chunk.byte_count <= MAX_ORDERED_CHUNK_BYTES {
                let order = encode_order(&entry.ranges, &chunk)?;
                let key = ThreadKey::ActorOrder.build(thread, entry.end.offset);
                candidate.entry_records.put(key, order);
            }
            if let Some(digest) = encode_digest(&entry.ranges, chunk.decode_runs()?) {
                let key = ThreadKey::Digest.build(thread, entry.end.offset);
                candidate.entry_records.put(key, digest);
            }
        }
        Ok(Some(candidate))
    }
}

fn select_entries(
    log: &mut LogReader<'_>,
    gap: Range<u64>,
) -> Result<Option<Selection>, ReadError> {
    let redaction_offsets = BTreeSet::from_iter(log.redactions.list_offsets().iter().copied());
    let (mut entries, mut byte_count, mut moved_count) = (Vec::new(), 0, 0);
    let mut is_full = false;
    log.scan_entries(gap.start, |entry| {
        if entry.end.offset > gap.end {
            return false;
        }
        let is_moved =
            entry.chunk.has_transcript && !redaction_offsets.contains(&entry.start.offset);
        byte_count += usize::from(is_moved) * entry.chunk.byte_count;
        moved_count += usize::from(is_moved);
        entries.push((entry, is_moved));
        is_full = byte_count >= TARGET_OBJECT_BYTES || moved_count >= MAX_OBJECT_ENTRY_COUNT;
        !is_full
    })?;
    let is_blocked = entries.iter().any(|(entry, _)| {
        find_object_number(entry).is_some()
            || !log.redactions.list_pending_ranges(&entry.ranges).is_empty()
    });
    let Some((last, _)) = (entries.last()).filter(|_| !is_blocked && byte_count > 0) else {
        return Ok(None);
    };
    let range = LogRange {
        start_offset: gap.start,
        end_offset: last.end.offset,
        end_position: last.end_position,
    };
    // An entry in pieces has the checksum and the item number, which each rewrite changes.
    let mut hasher = blake3::Hasher::new();
    for (entry, is_moved) in &entries {
        hasher.update(&[(*is_moved).into()]).update(&entry.encode());
    }
    let hash = hasher.finalize();
    Ok(Some(Selection {
        source: SourceRange { range, hash },
        entries,
        byte_count,
        is_full,
    }))
}

/// Returns the one write that adds the pointer of `object` and deletes the chunks that it holds. Returns `None`
/// unless the range and its redactions are as the upload read them.
pub(crate) fn write_pointer(
    log: &mut LogReader<'_>,
    object: StoredObject,
) -> Result<Option<WriteBatch>, ReadError> {
    let StoredObject {
        pointer, source, ..
    } = &object;
    let offsets = source.range.start_offset..source.range.end_offset;
    let has_conflict = (list_pointers(log.reader, log.shard, &log.name)?.iter())
        .any(|other| other.overlaps(offsets.clone()) || other.get_number() == pointer.get_number());
    let Some(selection) = select_entries(log, offsets)?.filter(|selection| {
        !has_conflict
            && selection.source == *source
            && (selection.source.range, selection.byte_count) == (pointer.range, pointer.byte_count)
    }) else {
        return Ok(None);
    };
    let (mut batch, mut byte_offset) = (WriteBatch::default(), 0);
    let build_key = |offset| ThreadKey::Entry.build(&log.name, offset);
    for group in selection.entries.split(|(_, is_moved)| !is_moved) {
        // An overwritten value would keep its disk space until a compaction of the oldest layer.
        if let (Some((first, _)), Some((last, _))) = (group.first(), group.last()) {
            batch.delete_range(build_key(first.end.offset), build_key(last.end.offset + 1));
        }
        for (entry, _) in group {
            if let Content::Pieces(number) = entry.chunk.content {
                write_item_deletion(&mut batch, &log.name, number);
            }
            let mut entry = entry.clone();
            entry.chunk.content = Content::Pieces(pointer.build_item_number(byte_offset));
            byte_offset += entry.chunk.byte_count;
            batch.put(build_key(entry.end.offset), entry.encode());
        }
    }
    batch.put(
        build_pointer_key(&log.name, pointer.get_number()),
        pointer.encode(),
    );
    batch.operations.extend(object.entry_records.operations);
    // A backup must not hold an earlier entry without its pieces.
    write_erasure_version(&mut batch);
    Ok(Some(batch))
}
