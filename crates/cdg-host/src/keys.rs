//! The storage keys of a shard. Names contain no zero byte, so a thread's keys are contiguous.
//!
//! ```text
//! '0'                               the change feed: see the module `feed`
//! 'd' thread                        the first actors of a deleted thread
//! 'e' thread, "uk" project          see the module `retention`
//! 'f' project (1 thread)? 0 hash    fingerprint of a secret
//! 'f' 2 project                     the sweep for fingerprints: see the module `sweep_state`
//! 'n' thread                        catalog record
//! 't' thread 0 kind number          see ThreadKey; numbers are big-endian
//! 't' thread 0 'p' item end_byte    piece of a large chunk
//! "ua" hour hash                    see the module `audit`
//! 'w' thread 0 kind number          empty: that key of the thread has background work
//! 'x' thread 0 number               pointer to an object: see the module `archive`
//! 'y' (term id)?                    mark of an object without a pointer, and the marks' clock
//! 'A', 'B', 'C', 'b'                blobs: see the module `blobs`
//! 'z'                               erasure version
//! ```
//!
//! A backup scans a changing shard in ascending order. Checkpoints sort before their entries, and
//! entries before their pieces and records, so it never holds one without what that needs.

use cdg_wire::ThreadName;

use crate::store::{WriteBatch, WriteOperation};

/// Its value changes with every erasure in the shard. A backup compares it before and after a scan,
/// so that it never holds half of an erasure.
pub const ERASURE_VERSION_KEY: &[u8] = b"z";
/// The bounds of the keys that name threads with background work.
pub const WORK_BOUNDS: (&[u8], &[u8]) = (b"w", b"x");
pub const POINTER_BOUNDS: (&[u8], &[u8]) = (b"x", b"y");
pub const GARBAGE_BOUNDS: (&[u8], &[u8]) = (b"y", b"z");
/// Each is followed by a thread's name and a zero byte.
const THREAD_PREFIXES: [&[u8]; 3] = [b"t", WORK_BOUNDS.0, POINTER_BOUNDS.0];
/// A stored chunk ends with its checksum.
const HASHED_SUFFIX_BYTES: usize = 16;

/// Adds the erasure version to a purging batch: a hash that identifies the batch.
pub fn write_erasure_version(batch: &mut WriteBatch) {
    let mut hasher = blake3::Hasher::new();
    for (tag, key, operand) in batch.operations.iter().map(WriteOperation::get_fields) {
        let operand = operand.map_or(&[][..], |operand| operand);
        let suffix = &operand[operand.len().saturating_sub(HASHED_SUFFIX_BYTES)..];
        hasher.update(&[tag]).update(key).update(suffix);
    }
    batch.put(ERASURE_VERSION_KEY, hasher.finalize().as_bytes().to_vec());
}

/// The kinds of a thread's keys. Those below [`Self::Checkpoint`] belong to format 1.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum ThreadKey {
    /// The checkpoint of the index, with the number 0.
    Checkpoint = b'i',
    /// The progress of the scan for fingerprints, with the number 0, and its generation, with the number 1.
    ScanCheckpoint = b'j',
    /// A log entry, by its end offset.
    Entry = b'l',
    /// The digest of the deltas of an archived entry, by its end offset.
    Digest = b'm',
    /// The order of the actors in an archived entry, by its end offset.
    ActorOrder = b'o',
    /// The prefix of the pieces of an item.
    Pieces = b'p',
    /// The ranges of an entry that lacks its transcript, by its start offset.
    MissingTranscript = b'q',
    /// An entry of redactions, by its start offset. The value is empty once the log is rewritten.
    Redaction = b'r',
    /// A reported state hash, by its slot.
    StateHash = b's',
    /// The uploaders of an entry that names a restorer, by its start offset.
    Restoration = b't',
    /// The state of an item's pieces, by its number.
    Item = b'u',
    /// Only a work key: the entry of redactions at this offset names blobs that may not be erased yet.
    BlobErasure = b'v',
    /// The latest format in the log, as one byte, with the number 0. It is absent for format 3.
    ReaderVersion = b'w',
}

impl ThreadKey {
    /// The records that only an entry from after a restore has.
    pub const ENTRY_RECORDS: [Self; 2] = [Self::MissingTranscript, Self::Restoration];

    pub fn build(self, thread: &ThreadName, number: u64) -> Vec<u8> {
        build_thread_key(thread, self as u8, &number.to_be_bytes())
    }

    /// Returns the key that tells a new host about the unfinished work of [`Self::build`]'s key.
    pub fn build_work_key(self, thread: &ThreadName, number: u64) -> Vec<u8> {
        let mut key = self.build(thread, number);
        key[0] = WORK_BOUNDS.0[0];
        key
    }
}

pub fn build_catalog_key(name: &str) -> Vec<u8> {
    [b"n", name.as_bytes()].concat()
}

pub fn build_idle_key(name: &str) -> Vec<u8> {
    [b"e", name.as_bytes()].concat()
}

pub fn build_deleted_actors_key(thread: &ThreadName) -> Vec<u8> {
    [b"d", thread.as_str().as_bytes()].concat()
}

pub fn build_thread_key(thread: &ThreadName, kind: u8, suffix: &[u8]) -> Vec<u8> {
    [b"t", thread.as_str().as_bytes(), &[0, kind], suffix].concat()
}

pub fn build_pointer_key(thread: &ThreadName, number: u32) -> Vec<u8> {
    let name = thread.as_str().as_bytes();
    [POINTER_BOUNDS.0, name, &[0], &number.to_be_bytes()].concat()
}

/// Returns the thread that a key of a thread, a work key or a pointer belongs to.
pub fn parse_thread_name(key: &[u8]) -> Option<ThreadName> {
    let name = THREAD_PREFIXES
        .iter()
        .find_map(|prefix| key.strip_prefix(*prefix))?;
    str::from_utf8(name.split(|&byte| byte == 0).next()?)
        .ok()?
        .parse()
        .ok()
}

/// Adds to `batch` the erasure of all of a thread's keys except its catalog record.
pub fn write_thread_erasure(batch: &mut WriteBatch, thread: &ThreadName) {
    for prefix in THREAD_PREFIXES {
        let [start, end] =
            [0, 1].map(|byte| [prefix, thread.as_str().as_bytes(), &[byte]].concat());
        batch.delete_range(start, end);
    }
    batch.delete(build_idle_key(thread.as_str()));
}

pub fn build_piece_key(thread: &ThreadName, number: u64, end_byte: u32) -> Vec<u8> {
    [
        &ThreadKey::Pieces.build(thread, number)[..],
        &end_byte.to_be_bytes(),
    ]
    .concat()
}
