//! Keys and key ranges. Keys sort by shard, then bytewise.

use bytes::Bytes;

/// Less than `u32::MAX`.
pub type ShardId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyRef<'a> {
    pub shard: ShardId,
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub shard: ShardId,
    pub bytes: Bytes,
}

/// Includes `start` and excludes `end`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyRange<'a> {
    pub start: KeyRef<'a>,
    pub end: KeyRef<'a>,
}

/// Keys of one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardRange {
    pub shard: ShardId,
    pub start: Bytes,
    /// Exclusive. `None` is the end of the shard.
    pub end: Option<Bytes>,
}

impl ShardRange {
    /// Splits the keys from `first` through `last` by shard.
    pub(crate) fn split_keys(first: &Key, last: &Key) -> Vec<Self> {
        let create_range = |shard| Self {
            shard,
            start: if shard == first.shard {
                first.bytes.clone()
            } else {
                Bytes::new()
            },
            end: (shard == last.shard).then(|| get_successor(&last.bytes).into()),
        };
        (first.shard..=last.shard).map(create_range).collect()
    }
}

impl<'a> KeyRef<'a> {
    pub const fn new(shard: ShardId, bytes: &'a [u8]) -> Self {
        Self { shard, bytes }
    }

    pub fn to_key(self) -> Key {
        Key {
            shard: self.shard,
            bytes: Bytes::copy_from_slice(self.bytes),
        }
    }
}

impl Key {
    pub fn as_ref(&self) -> KeyRef<'_> {
        KeyRef::new(self.shard, &self.bytes)
    }
}

impl<'a> KeyRange<'a> {
    pub const ALL: Self = Self {
        start: KeyRef::new(0, &[]),
        end: KeyRef::new(ShardId::MAX, &[]),
    };

    /// Without `end`, the range extends to the end of `shard`.
    pub fn new(shard: ShardId, start: &'a [u8], end: Option<&'a [u8]>) -> Self {
        Self {
            start: KeyRef::new(shard, start),
            end: match end {
                Some(end) => KeyRef::new(shard, end.max(start)),
                None => KeyRef::new(shard + 1, &[]),
            },
        }
    }

    pub fn overlaps(self, other: KeyRange<'_>) -> bool {
        self.start < other.end && other.start < self.end
    }
}

/// Returns the smallest key that is greater than `key`.
pub fn get_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
