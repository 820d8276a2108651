//! Range tombstones: deleted key ranges that some segment may still hold.
//!
//! They live in the manifest, not in segments. Each one hides older entries from reads and causes
//! the segments that hold such entries to be rewritten. It is dropped after a sweep of all segments,
//! so every range deletion ends in physical erasure.

use std::cmp::Reverse;

use crate::key::{Key, KeyRange, KeyRef};
use crate::segment::Segment;

#[derive(Clone, Debug)]
pub(crate) struct RangeTombstone {
    pub start: Key,
    pub end: Key,
    /// The tombstone deletes entries of lower generations.
    pub generation: u64,
    /// Whether its erasure must start now. It is not stored, so all are due after a restart.
    pub is_due: bool,
    /// Whether it ends with the running [sweep](super::erasure).
    pub is_swept: bool,
}

impl RangeTombstone {
    pub fn get_range(&self) -> KeyRange<'_> {
        KeyRange {
            start: self.start.as_ref(),
            end: self.end.as_ref(),
        }
    }

    /// Returns whether `segment` may hold an entry that this tombstone deletes.
    pub fn applies_to(&self, segment: &Segment) -> bool {
        self.generation > segment.metadata.generation && segment.overlaps(self.get_range())
    }
}

/// Tests ascending keys against tombstones, in amortized constant time.
pub(super) struct TombstoneFilter<'a> {
    /// Tombstones that start after the last tested key, in descending order.
    upcoming: Vec<&'a RangeTombstone>,
    /// Tombstones that contain the last tested key.
    active: Vec<&'a RangeTombstone>,
}

impl<'a> TombstoneFilter<'a> {
    /// Returns a filter for keys in `range`.
    pub fn new(tombstones: &'a [RangeTombstone], range: KeyRange<'_>) -> Self {
        let is_relevant = |tombstone: &&RangeTombstone| tombstone.get_range().overlaps(range);
        let mut upcoming: Vec<_> = tombstones.iter().filter(is_relevant).collect();
        upcoming.sort_unstable_by_key(|tombstone| Reverse(&tombstone.start));
        let active = Vec::new();
        Self { upcoming, active }
    }

    /// Returns whether an entry of `generation` at `key` is deleted.
    pub fn is_deleted(&mut self, key: KeyRef<'_>, generation: u64) -> bool {
        while let Some(tombstone) = self.upcoming.pop_if(|next| next.start.as_ref() <= key) {
            self.active.push(tombstone);
        }
        self.active.retain(|tombstone| key < tombstone.end.as_ref());
        self.active
            .iter()
            .any(|tombstone| tombstone.generation > generation)
    }
}
