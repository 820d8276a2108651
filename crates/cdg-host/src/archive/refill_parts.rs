//! The parts of lost entries that replicas have offered, until together they cover an entry.
//!
//! A digest covers all deltas of an entry, so no part is stored or served alone. Parts are only in the leader's memory:
//! each sync of a replica offers its part again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use cdg_delta::Run;
use cdg_wire::slicing::{RunCollector, get_decoded_bytes};
use cdg_wire::{DeltaRange, ShardId};

use super::pointer::ObjectId;

/// The oldest parts are dropped above either limit.
const MAX_DECODED_BYTES: usize = 128 << 20;
const MAX_PART_COUNT: usize = 4096;

/// The shard, the object and the end offset of a lost entry.
pub(super) type EntryKey = (ShardId, ObjectId, u64);

/// The deltas of one entry that one backfill has offered.
pub(super) struct RefillPart {
    key: EntryKey,
    pub user: Arc<str>,
    /// Whether `user` may restore these deltas without a matching digest.
    pub is_trusted: bool,
    /// Sorted by ID.
    runs: Vec<Run>,
    decoded_bytes: usize,
}

impl RefillPart {
    pub fn new(key: EntryKey, user: Arc<str>, is_trusted: bool, mut runs: Vec<Run>) -> Self {
        runs.sort_by_key(|run| run.header.id);
        let decoded_bytes = runs.iter().map(get_decoded_bytes).sum();
        Self {
            key,
            user,
            is_trusted,
            runs,
            decoded_bytes,
        }
    }

    fn list_ranges(&self) -> impl Iterator<Item = DeltaRange> {
        self.runs.iter().map(|run| DeltaRange::from(&run.header))
    }
}

/// The host shares it with its jobs.
#[derive(Default)]
pub(crate) struct RefillParts(Mutex<VecDeque<Arc<RefillPart>>>);

impl RefillParts {
    fn lock_parts(&self) -> MutexGuard<'_, VecDeque<Arc<RefillPart>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces an earlier offer of the same deltas by the same user. Returns the parts of that entry, newest first.
    pub(super) fn add_part(&self, part: RefillPart) -> Vec<Arc<RefillPart>> {
        let (mut parts, key) = (self.lock_parts(), part.key);
        parts.retain(|other| {
            other.key != key
                || other.user != part.user
                || other.list_ranges().ne(part.list_ranges())
        });
        parts.push_front(part.into());
        let entry_parts = Vec::from_iter(parts.iter().filter(|part| part.key == key).cloned());
        let mut total_bytes = 0;
        let kept_count = (parts.iter().take(MAX_PART_COUNT))
            .take_while(|part| {
                total_bytes += part.decoded_bytes;
                total_bytes <= MAX_DECODED_BYTES
            })
            .count();
        parts.truncate(kept_count);
        entry_parts
    }

    pub(super) fn remove_entry(&self, key: EntryKey) {
        self.lock_parts().retain(|part| part.key != key);
    }

    /// Drops the parts of the objects of `shard` for which `is_lost` returns false.
    pub fn retain_objects(&self, shard: ShardId, is_lost: impl Fn(&ObjectId) -> bool) {
        (self.lock_parts()).retain(|part| part.key.0 != shard || is_lost(&part.key.1));
    }
}

/// All deltas of an entry.
pub(super) struct CombinedParts {
    pub runs: Vec<Run>,
    /// The user who has offered each of `runs`.
    pub users: Vec<Arc<str>>,
}

/// Takes the deltas `ranges` from `parts`, preferring earlier ones. Returns `None` if they lack some.
pub(super) fn combine_parts(
    ranges: &[DeltaRange],
    parts: &[Arc<RefillPart>],
) -> Option<CombinedParts> {
    let (mut collector, mut users) = (RunCollector::new(ranges), Vec::new());
    while collector.get_missing_id().is_some() {
        // A part may continue one that follows it in `parts`.
        let part = parts.iter().find(|part| {
            // An error leaves out a run that no correct replica has divided.
            collector.add_runs(&part.runs).ok();
            collector.runs.len() > users.len()
        })?;
        users.resize(collector.runs.len(), part.user.clone());
    }
    Some(CombinedParts {
        runs: collector.runs,
        users,
    })
}
