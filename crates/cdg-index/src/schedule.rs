//! Decides which thread to index next. It does no I/O.
//!
//! It holds only the threads whose records are outdated, and only a bounded number of those. The others
//! are counted, and [listed again](crate::catch_up) when there is room.

use std::time::{Duration, Instant};

use cdg_host::ThreadRevision;
use cdg_wire::{ShardId, ThreadName};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Backlog;

/// A thread is indexed when it has not changed for this long, and longer if it is large.
const MIN_QUIET_TIME: Duration = Duration::from_secs(2);
const DELTAS_PER_QUIET_SECOND: u64 = 2000;
const MAX_QUIET_TIME: Duration = Duration::from_secs(20);
/// A thread that keeps changing is due after this long.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(45);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A thread counts as failed after this many attempts in a row. Fewer can fail during a failover.
const FAILED_ATTEMPT_COUNT: u32 = 3;
const MIN_LARGE_DELTA_COUNT: u64 = 1 << 14;
const MAX_PENDING_COUNT: usize = if cfg!(test) { 40 } else { 200_000 };
/// Listings stop at this count, which leaves room for new changes.
const MAX_LISTED_COUNT: usize = MAX_PENDING_COUNT / 4;

/// How the worker has learned that a thread is outdated. Changes are indexed first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Change,
    Listing,
}

/// Each lane has an indexing thread, so that a large thread never delays the small ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Small,
    Large,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];

    pub fn from_revision(revision: ThreadRevision) -> Self {
        match revision.end_offset < MIN_LARGE_DELTA_COUNT {
            true => Self::Small,
            false => Self::Large,
        }
    }
}

struct PendingThread {
    shard: ShardId,
    /// The node's revision, or a lower bound of it.
    revision: ThreadRevision,
    origin: Origin,
    /// The time of the first change that is not indexed.
    change_time: Instant,
    due_time: Instant,
    failure_count: u32,
}

#[derive(Default)]
pub(crate) struct Schedule {
    pending: FxHashMap<ThreadName, PendingThread>,
    /// A subset of `pending`.
    failed: FxHashSet<ThreadName>,
}

impl PendingThread {
    fn update_due_time(&mut self, now: Instant) {
        let seconds = self.revision.end_offset / DELTAS_PER_QUIET_SECOND;
        let quiet_time = MAX_QUIET_TIME.min(MIN_QUIET_TIME + Duration::from_secs(seconds));
        self.due_time = (now + quiet_time).min(self.change_time + MAX_CHANGE_AGE);
    }
}

impl Schedule {
    /// Returns `None` unless `thread` is pending.
    pub fn get_revision(&self, thread: &ThreadName) -> Option<ThreadRevision> {
        Some(self.pending.get(thread)?.revision)
    }

    pub fn has_room(&self, origin: Origin) -> bool {
        self.pending.len()
            < match origin {
                Origin::Change => MAX_PENDING_COUNT,
                Origin::Listing => MAX_LISTED_COUNT,
            }
    }

    /// Makes `thread` pending at `revision`.
    pub fn set_revision(
        &mut self,
        thread: &ThreadName,
        shard: ShardId,
        revision: ThreadRevision,
        origin: Origin,
        now: Instant,
    ) {
        let pending = self.pending.entry(thread.clone()).or_insert(PendingThread {
            shard,
            revision,
            origin,
            change_time: now,
            due_time: now,
            failure_count: 0,
        });
        (pending.revision, pending.failure_count) = (revision, 0);
        pending.origin = origin.min(pending.origin);
        pending.update_due_time(now);
    }

    pub fn remove_thread(&mut self, thread: &ThreadName) {
        self.pending.remove(thread);
        self.failed.remove(thread);
    }

    pub fn remove_shard(&mut self, shard: ShardId) {
        self.pending.retain(|_, pending| pending.shard != shard);
        self.failed
            .retain(|thread| self.pending.contains_key(thread));
    }

    /// Lists the threads of `lane` that are due. Small ones come by size, so that an overload delays the fewest.
    /// Large ones come by time, because their lane can be overloaded for hours.
    pub fn list_due_threads(&self, lane: Lane, now: Instant, limit: usize) -> Vec<ThreadName> {
        let mut threads = Vec::from_iter(self.pending.iter().filter(|(_, pending)| {
            pending.due_time <= now && Lane::from_revision(pending.revision) == lane
        }));
        let get_rank = |(_, pending): &(_, &PendingThread)| {
            (
                pending.origin,
                (pending.revision.end_offset.min(MIN_LARGE_DELTA_COUNT)).checked_ilog2(),
                pending.due_time,
            )
        };
        if threads.len() > limit {
            threads.select_nth_unstable_by_key(limit, get_rank);
            threads.truncate(limit);
        }
        threads.sort_unstable_by_key(get_rank);
        Vec::from_iter(threads.into_iter().map(|(thread, _)| thread.clone()))
    }

    pub fn is_due(&self, thread: &ThreadName, now: Instant) -> bool {
        (self.pending.get(thread)).is_some_and(|pending| pending.due_time <= now)
    }

    /// Returns whether `thread` starts to count as failed.
    pub fn record_failure(&mut self, thread: &ThreadName, now: Instant) -> bool {
        self.pending.get_mut(thread).is_some_and(|pending| {
            pending.due_time =
                now + MAX_RETRY_DELAY.min(MIN_QUIET_TIME * (1 << pending.failure_count.min(16)));
            pending.change_time = now;
            pending.failure_count += 1;
            pending.failure_count >= FAILED_ATTEMPT_COUNT && self.failed.insert(thread.clone())
        })
    }

    pub fn get_backlog(&self) -> Backlog {
        Backlog {
            pending_thread_count: self.pending.len(),
            failed_thread_count: self.failed.len(),
        }
    }

    /// Notes that queries see `thread` completely up to `revision`, which was read at `read_time`.
    pub fn record_commit(
        &mut self,
        thread: &ThreadName,
        revision: ThreadRevision,
        read_time: Instant,
        now: Instant,
    ) {
        match self.pending.get_mut(thread) {
            // Its shard has been erased and listed again meanwhile.
            Some(pending) if pending.change_time > read_time => {}
            Some(pending) if pending.revision != revision => {
                pending.change_time = read_time;
                pending.update_due_time(now);
                self.failed.remove(thread);
            }
            _ => self.remove_thread(thread),
        }
    }

    pub fn list_pending(&self) -> impl Iterator<Item = (&ThreadName, ShardId, ThreadRevision)> {
        (self.pending.iter()).map(|(thread, pending)| (thread, pending.shard, pending.revision))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_change(
        schedule: &mut Schedule,
        thread: &ThreadName,
        end_offset: u64,
        now: Instant,
    ) -> ThreadRevision {
        let revision = ThreadRevision {
            end_offset,
            ..ThreadRevision::default()
        };
        schedule.set_revision(thread, 0, revision, Origin::Change, now);
        revision
    }

    #[test]
    fn a_thread_is_due_only_after_a_quiet_time_that_grows_with_its_size() {
        let (mut schedule, now, thread) =
            (Schedule::default(), Instant::now(), "p/t".parse().unwrap());
        add_change(&mut schedule, &thread, 100, now);
        assert!(!schedule.is_due(&thread, now));
        assert!(schedule.is_due(&thread, now + MIN_QUIET_TIME));
        add_change(&mut schedule, &thread, 1 << 30, now);
        assert!(!schedule.is_due(&thread, now + MAX_QUIET_TIME / 2));
        let list_due_threads = |lane| schedule.list_due_threads(lane, now + MAX_QUIET_TIME, 9);
        assert_eq!(Lane::ALL.map(list_due_threads), [vec![], vec![thread]]);
    }

    #[test]
    fn a_thread_that_never_stops_changing_is_due_at_regular_intervals() {
        let (mut schedule, start_time, thread) =
            (Schedule::default(), Instant::now(), "p/t".parse().unwrap());
        let due_seconds = (0..100).filter(|&second| {
            let now = start_time + Duration::from_secs(second);
            let revision = add_change(&mut schedule, &thread, 2 * second, now);
            let is_due = schedule.is_due(&thread, now);
            add_change(&mut schedule, &thread, 2 * second + 1, now);
            if is_due {
                schedule.record_commit(&thread, revision, now, now);
            }
            is_due
        });
        assert_eq!(Vec::from_iter(due_seconds), [45, 90]);
    }

    #[test]
    fn a_thread_counts_as_failed_until_it_is_indexed() {
        let (mut schedule, now, thread) =
            (Schedule::default(), Instant::now(), "p/t".parse().unwrap());
        add_change(&mut schedule, &thread, 1, now);
        let reports = [(); 4].map(|()| schedule.record_failure(&thread, now));
        assert_eq!(reports, [false, false, true, false]);
        let revision = add_change(&mut schedule, &thread, 2, now);
        assert_eq!(schedule.get_backlog().failed_thread_count, 1);
        schedule.record_commit(&thread, revision, now, now);
        assert_eq!(schedule.get_backlog(), Backlog::default());
    }
}
