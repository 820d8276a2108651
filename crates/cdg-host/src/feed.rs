//! The change feed of a shard: which groups of keys have changed since a cursor.
//!
//! ```text
//! '0' !epoch            the start of an epoch; the value is its nonce
//! '0' !epoch 'T' name   a mark: keys of that thread have changed
//! '0' !epoch 'P' bytes  a mark: keys with that prefix have changed
//! '0' !0                the feed term: the Raft term of the last leader that wrote an epoch
//! ```
//!
//! `epoch` is the log index of its first write, big-endian. It is inverted, so a scan begins with the newest.
//! The leader adds these keys to the batches that it proposes, so they are replicated, transferred and
//! repaired like any others. Backups omit them.
//!
//! Invariant: each write from the start of an epoch on has a mark in that epoch or a later one, in its own
//! batch or an earlier one. A cursor is valid only in a history that has its nonce.
//!
//! A leader of an earlier build writes no marks. Its writes have a later term than the feed term, and until the
//! next leader marks all keys, readers must not use the feed: see [`read_feed_term`].

use std::ops::Range;

use cdg_wire::ShardId;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::audit;
use crate::store::{ReadError, ShardReader, WriteBatch, WriteOperation};

/// No other key sorts before the end of these.
pub const FEED_KEYS: Range<&[u8]> = b"0"..b"1";
const EPOCH_KEY_BYTES: usize = 1 + size_of::<u64>();
/// A reader that cannot start an epoch reads the marks of this time again.
const EPOCH_DURATION_MS: u64 = 300_000;
/// Bounds the memory of a leader for one shard.
const MAX_EPOCH_MARK_COUNT: usize = 8192;
const THREAD_TAG: u8 = b'T';
const PREFIX_TAG: u8 = b'P';
/// The first bytes of the keys that continue with a thread's name.
const THREAD_KEY_TAGS: [u8; 6] = *b"dentwx";
const BLOB_KEY_TAGS: [u8; 4] = *b"ABCb";
/// After the project of a blob's key: the separator, the kind and the start of the hash.
const BLOB_PREFIX_BYTES: usize = 5;
/// The audit events of one hour are a group.
const AUDIT_PREFIX_BYTES: usize = audit::KEY_PREFIX.len() + size_of::<u64>();

/// The start of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    pub epoch: u64,
    pub nonce: u64,
}

/// The keys that one mark stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyGroup<'a> {
    Thread(&'a [u8]),
    Prefix(&'a [u8]),
}

#[derive(Debug, PartialEq, Eq)]
pub enum FeedEntry<'a> {
    Epoch(FeedCursor),
    Mark(KeyGroup<'a>),
}

pub fn is_feed_key(key: &[u8]) -> bool {
    key.starts_with(FEED_KEYS.start)
}

fn build_epoch_key(epoch: u64) -> Vec<u8> {
    [FEED_KEYS.start, &(!epoch).to_be_bytes()].concat()
}

/// Returns the feed term, or 0. The feed is complete only if no write of the shard has a later term.
pub fn read_feed_term(reader: &mut dyn ShardReader, shard: ShardId) -> Result<u64, ReadError> {
    let value = reader.get(shard, &build_epoch_key(0))?;
    Ok((value.and_then(|value| value[..].try_into().ok())).map_or(0, u64::from_le_bytes))
}

/// Adds the feed term to `batch`. Unless the feed is complete, `batch` also needs [`mark_all_keys`].
pub fn write_feed_term(term: u64, batch: &mut WriteBatch) {
    batch.put(build_epoch_key(0), term.to_le_bytes().to_vec());
}

/// Adds to `batch` a mark for all keys, which only the cursors before `next_epoch` see.
pub fn mark_all_keys(next_epoch: u64, batch: &mut WriteBatch) {
    let mut key = build_epoch_key(next_epoch - 1);
    KeyGroup::Prefix(&[]).encode(&mut key);
    batch.put(key, Vec::new());
}

impl FeedCursor {
    /// Returns the key that follows all marks since this cursor.
    pub fn build_end_key(self) -> Vec<u8> {
        [build_epoch_key(self.epoch), vec![u8::MAX]].concat()
    }

    /// Reads the start of the newest epoch.
    pub fn read_head(
        reader: &mut dyn ShardReader,
        shard: ShardId,
    ) -> Result<Option<Self>, ReadError> {
        let mut head = None;
        reader.scan(shard, FEED_KEYS.start, FEED_KEYS.end, &mut |key, value| {
            if let Some(FeedEntry::Epoch(cursor)) = FeedEntry::parse(key, &value) {
                head = Some(cursor);
            }
            false
        })?;
        Ok(head)
    }

    pub fn is_valid(self, reader: &mut dyn ShardReader, shard: ShardId) -> Result<bool, ReadError> {
        let nonce = reader.get(shard, &build_epoch_key(self.epoch))?;
        Ok(nonce.is_some_and(|nonce| nonce == self.nonce.to_le_bytes()[..]))
    }
}

impl<'a> FeedEntry<'a> {
    /// Returns `None` for a key outside the feed. A mark of an unknown kind stands for all keys.
    pub fn parse(key: &'a [u8], value: &[u8]) -> Option<Self> {
        let (epoch, group) = key.strip_prefix(FEED_KEYS.start)?.split_first_chunk()?;
        Some(match group {
            [] => Self::Epoch(FeedCursor {
                epoch: !u64::from_be_bytes(*epoch),
                nonce: u64::from_le_bytes(value.try_into().ok()?),
            }),
            [THREAD_TAG, name @ ..] => Self::Mark(KeyGroup::Thread(name)),
            [PREFIX_TAG, prefix @ ..] => Self::Mark(KeyGroup::Prefix(prefix)),
            _ => Self::Mark(KeyGroup::Prefix(&[])),
        })
    }
}

impl<'a> KeyGroup<'a> {
    fn from_key(key: &'a [u8]) -> Self {
        let name_end = (key.iter().position(|&byte| byte == 0)).unwrap_or(key.len());
        match key.first() {
            Some(tag) if THREAD_KEY_TAGS.contains(tag) => Self::Thread(&key[1..name_end]),
            Some(tag) if BLOB_KEY_TAGS.contains(tag) => {
                Self::Prefix(&key[..key.len().min(name_end + BLOB_PREFIX_BYTES)])
            }
            _ if key.starts_with(audit::KEY_PREFIX) => {
                Self::Prefix(&key[..key.len().min(AUDIT_PREFIX_BYTES)])
            }
            _ => Self::Prefix(&key[..key.len().min(2)]),
        }
    }

    fn from_operation(operation: &'a WriteOperation) -> Self {
        let group = Self::from_key(operation.get_fields().1);
        match operation {
            WriteOperation::DeleteRange { start, end }
                if !(group.list_ranges().iter())
                    .any(|range| range.start[..] <= start[..] && end[..] <= range.end[..]) =>
            {
                let length = start.iter().zip(end).take_while(|(a, b)| a == b).count();
                Self::Prefix(&start[..length])
            }
            _ => group,
        }
    }

    pub fn list_ranges(self) -> Vec<Range<Vec<u8>>> {
        match self {
            Self::Thread(name) => Vec::from_iter(
                THREAD_KEY_TAGS.map(|tag| [&[tag], name].concat()..[&[tag], name, &[1]].concat()),
            ),
            Self::Prefix(prefix) => {
                // No key starts with the byte 0xFF.
                let end = match prefix.iter().rposition(|&byte| byte < u8::MAX) {
                    Some(index) => [&prefix[..index], &[prefix[index] + 1]].concat(),
                    None => vec![u8::MAX],
                };
                Vec::from_iter([prefix.to_vec()..end])
            }
        }
    }

    fn encode(self, output: &mut Vec<u8>) {
        let (tag, bytes) = match self {
            Self::Thread(name) => (THREAD_TAG, name),
            Self::Prefix(prefix) => (PREFIX_TAG, prefix),
        };
        output.push(tag);
        output.extend_from_slice(bytes);
    }
}

/// The epoch that a leader is writing. It must be dropped with the leadership.
pub struct FeedEpoch {
    /// The key of the epoch, and then that of the last mark.
    key: Vec<u8>,
    marks: FxHashSet<Box<[u8]>>,
    start_ms: u64,
}

impl FeedEpoch {
    /// Adds the start of an epoch to `batch`. `cursor` must be later than all others of the shard.
    pub fn start(cursor: FeedCursor, now_ms: u64, batch: &mut WriteBatch) -> Self {
        let key = build_epoch_key(cursor.epoch);
        batch.put(key.clone(), cursor.nonce.to_le_bytes().to_vec());
        Self {
            key,
            marks: FxHashSet::default(),
            start_ms: now_ms,
        }
    }

    pub fn is_finished(&self, now_ms: u64) -> bool {
        now_ms >= self.start_ms + EPOCH_DURATION_MS || self.marks.len() >= MAX_EPOCH_MARK_COUNT
    }

    /// Adds to `batch` the marks of its operations that this epoch lacks.
    pub fn add_marks(&mut self, batch: &mut WriteBatch) {
        let (mut keys, mut previous_group) = (Vec::new(), None);
        for operation in &batch.operations {
            let group = KeyGroup::from_operation(operation);
            if previous_group.replace(group) == Some(group) || is_feed_key(operation.get_fields().1)
            {
                continue;
            }
            self.key.truncate(EPOCH_KEY_BYTES);
            group.encode(&mut self.key);
            let mark = &self.key[EPOCH_KEY_BYTES..];
            if !self.marks.contains(mark) {
                self.marks.insert(mark.into());
                keys.push(self.key.clone());
            }
        }
        keys.into_iter().for_each(|key| batch.put(key, Vec::new()));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::store::MemoryShards;

    fn draw_key(random: &mut StdRng) -> Vec<u8> {
        let mut key = vec![b"ABbdfntuwz"[random.random_range(0..10)]];
        let length = random.random_range(0..8);
        key.extend((0..length).map(|_| [0, 1, b'a', u8::MAX][random.random_range(0..4)]));
        key
    }

    fn read_range(
        shards: &mut MemoryShards,
        start: &[u8],
        end: &[u8],
    ) -> BTreeMap<Vec<u8>, bytes::Bytes> {
        let mut entries = BTreeMap::new();
        let mut visit = |key: &[u8], value| entries.insert(key.to_vec(), value).is_none();
        shards.scan(0, start, end, &mut visit).unwrap();
        entries
    }

    #[test]
    fn marks_since_a_cursor_cover_every_changed_key() {
        let (random, mut shards) = (&mut StdRng::seed_from_u64(1), MemoryShards::default());
        for epoch in 1..=500 {
            let before = read_range(&mut shards, FEED_KEYS.end, &[u8::MAX]);
            let (cursor, mut batch) = (
                FeedCursor {
                    epoch,
                    nonce: random.random(),
                },
                WriteBatch::default(),
            );
            let mut writer = FeedEpoch::start(cursor, 0, &mut batch);
            for _ in 0..3 {
                let (key, end) = (draw_key(random), draw_key(random));
                match random.random_range(0..20) {
                    0 => batch.delete_range(key, end),
                    1..3 => batch.delete_range(key.clone(), [key, end].concat()),
                    3..6 => batch.delete(key),
                    _ => batch.put(key, epoch.to_le_bytes().to_vec()),
                }
                writer.add_marks(&mut batch);
                shards.apply(0, &std::mem::take(&mut batch));
            }
            assert_eq!(FeedCursor::read_head(&mut shards, 0), Ok(Some(cursor)));
            assert_eq!(cursor.is_valid(&mut shards, 0), Ok(true));
            let other_history = FeedCursor {
                nonce: !cursor.nonce,
                ..cursor
            };
            assert_eq!(other_history.is_valid(&mut shards, 0), Ok(false));
            let mut ranges = Vec::new();
            for (key, value) in read_range(&mut shards, FEED_KEYS.start, &cursor.build_end_key()) {
                if let Some(FeedEntry::Mark(group)) = FeedEntry::parse(&key, &value) {
                    ranges.extend(group.list_ranges());
                }
            }
            let after = read_range(&mut shards, FEED_KEYS.end, &[u8::MAX]);
            for key in before.keys().chain(after.keys()) {
                let is_marked = ranges.iter().any(|range| range.contains(key));
                assert!(
                    is_marked || before.get(key) == after.get(key),
                    "{key:?} has no mark"
                );
            }
        }
    }

    #[test]
    fn a_thread_has_one_mark_in_an_epoch() {
        let cursor = FeedCursor { epoch: 1, nonce: 2 };
        let mut writer = FeedEpoch::start(cursor, 0, &mut WriteBatch::default());
        let mut count_marks = |keys: &[&'static [u8]]| {
            let mut batch = WriteBatch::default();
            keys.iter().for_each(|&key| batch.delete(key));
            writer.add_marks(&mut batch);
            batch.operations.len() - keys.len()
        };
        assert_eq!(count_marks(&[b"tp/a\0l1", b"np/a", b"tp/b\0l1"]), 2);
        assert_eq!(count_marks(&[b"tp/a\0l2", b"wp/b\0r2"]), 0);
    }
}
