//! Decides which thread to index next, and which to erase. It does no I/O.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use cdg_host::ThreadRevision;
use cdg_wire::{AccessRole, ShardId, ThreadName, get_thread_shard};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Backlog, Scope};

/// A thread is indexed when it has not changed for this long, and longer if it is large.
const MIN_QUIET_TIME: Duration = Duration::from_secs(2);
const DELTAS_PER_QUIET_SECOND: u64 = 500;
const MAX_DELAY: Duration = Duration::from_secs(600);
/// A thread counts as failed after this many attempts in a row. Fewer can fail during a failover.
const FAILED_ATTEMPT_COUNT: u32 = 3;

#[derive(Clone, Copy)]
struct PendingThread {
    due_time: Instant,
    failure_count: u32,
}

#[derive(Default)]
struct ThreadState {
    /// `None` until the node has reported the thread.
    current: Option<ThreadRevision>,
    /// What the index holds, which may not be committed yet.
    stored: Option<ThreadRevision>,
}

pub(crate) struct Schedule {
    shards: Vec<FxHashMap<ThreadName, ThreadState>>,
    pending: FxHashMap<ThreadName, PendingThread>,
    /// A subset of `pending`.
    failed: FxHashSet<ThreadName>,
    project_start_times_ms: FxHashMap<String, u64>,
}

impl Schedule {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shards: (0..shard_count).map(|_| FxHashMap::default()).collect(),
            pending: FxHashMap::default(),
            failed: FxHashSet::default(),
            project_start_times_ms: FxHashMap::default(),
        }
    }

    fn get_shard(&mut self, thread: &ThreadName) -> &mut FxHashMap<ThreadName, ThreadState> {
        let shard = get_thread_shard(thread, self.shards.len() as u32);
        &mut self.shards[shard as usize]
    }

    pub fn get_revision(&mut self, thread: &ThreadName) -> Option<ThreadRevision> {
        self.get_shard(thread).get(thread)?.current
    }

    /// Returns whether the records of `thread` must be erased.
    pub fn apply_change(
        &mut self,
        thread: &ThreadName,
        mut change: ThreadRevision,
        now: Instant,
    ) -> bool {
        change.merge(self.get_revision(thread).unwrap_or_default());
        self.set_revision(thread, Some(change), now)
    }

    /// Replaces all revisions of `shard`, and returns the threads whose records must be erased.
    pub fn apply_listing(
        &mut self,
        shard: ShardId,
        listing: Vec<(ThreadName, ThreadRevision)>,
        now: Instant,
    ) -> Vec<ThreadName> {
        let known = self.shards[shard as usize]
            .keys()
            .map(|thread| (thread.clone(), None));
        let listed = listing
            .into_iter()
            .map(|(thread, revision)| (thread, Some(revision)));
        let mut revisions = FxHashMap::from_iter(known.chain(listed));
        revisions.retain(|thread, revision| self.set_revision(thread, *revision, now));
        revisions.into_keys().collect()
    }

    fn set_revision(
        &mut self,
        thread: &ThreadName,
        revision: Option<ThreadRevision>,
        now: Instant,
    ) -> bool {
        let Some(revision) = revision.filter(|revision| !revision.is_deleted) else {
            self.pending.remove(thread);
            self.failed.remove(thread);
            return self
                .get_shard(thread)
                .remove(thread)
                .is_some_and(|state| state.stored.is_some());
        };
        let state = self.get_shard(thread).entry(thread.clone()).or_default();
        state.current = Some(revision);
        let must_erase = state
            .stored
            .take_if(|stored| !revision.is_extension_of(*stored))
            .is_some();
        if state.stored != state.current {
            let delay =
                MIN_QUIET_TIME + Duration::from_secs(revision.end_offset / DELTAS_PER_QUIET_SECOND);
            let pending = PendingThread {
                due_time: now + delay.min(MAX_DELAY),
                failure_count: 0,
            };
            self.pending.insert(thread.clone(), pending);
        }
        must_erase
    }

    /// Lists the threads that are due, latest first, so that a rebuild does not delay new threads.
    pub fn list_due_threads(&self, now: Instant, limit: usize) -> Vec<ThreadName> {
        let mut threads = Vec::from_iter(
            self.pending
                .iter()
                .filter(|(_, pending)| pending.due_time <= now),
        );
        let get_age = |(_, pending): &(_, &PendingThread)| Reverse(pending.due_time);
        if threads.len() > limit {
            threads.select_nth_unstable_by_key(limit, get_age);
            threads.truncate(limit);
        }
        threads.sort_unstable_by_key(get_age);
        threads
            .into_iter()
            .map(|(thread, _)| thread.clone())
            .collect()
    }

    pub fn is_due(&self, thread: &ThreadName, now: Instant) -> bool {
        self.pending
            .get(thread)
            .is_some_and(|pending| pending.due_time <= now)
    }

    /// Returns whether `thread` starts to count as failed.
    pub fn record_failure(&mut self, thread: &ThreadName, now: Instant) -> bool {
        self.pending.get_mut(thread).is_some_and(|pending| {
            pending.due_time =
                now + MAX_DELAY.min(MIN_QUIET_TIME * (1 << pending.failure_count.min(16)));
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

    pub fn record_stored(&mut self, thread: &ThreadName, revision: ThreadRevision, start_ms: u64) {
        self.get_shard(thread)
            .entry(thread.clone())
            .or_default()
            .stored = Some(revision);
        let time_ms = self
            .project_start_times_ms
            .entry(thread.get_project().to_owned())
            .or_insert(start_ms);
        *time_ms = start_ms.min(*time_ms);
    }

    /// Notes that queries see the stored revision of `thread`.
    pub fn record_commit(&mut self, thread: &ThreadName) {
        if self
            .get_shard(thread)
            .get(thread)
            .is_some_and(|state| state.stored == state.current)
        {
            self.pending.remove(thread);
            self.failed.remove(thread);
        }
    }

    pub fn get_project_start_ms(&self, project: &str) -> Option<u64> {
        self.project_start_times_ms.get(project).copied()
    }

    pub fn count_pending(&self, scope: &Scope, is_selected: impl Fn(&ThreadName) -> bool) -> usize {
        let is_counted = |thread: &&ThreadName| {
            is_selected(thread)
                && scope
                    .identity
                    .has_role(thread.get_project(), AccessRole::Read)
                && scope
                    .shards
                    .contains(&get_thread_shard(thread, self.shards.len() as u32))
        };
        self.pending.keys().filter(is_counted).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_revision(end_offset: u64, redaction_offset: Option<u64>) -> ThreadRevision {
        ThreadRevision {
            end_offset,
            redaction_offset,
            is_deleted: false,
        }
    }

    #[test]
    fn a_thread_is_due_only_after_a_quiet_time_that_grows_with_its_size() {
        let (mut schedule, now, thread) =
            (Schedule::new(1), Instant::now(), "p/t".parse().unwrap());
        schedule.apply_change(&thread, create_revision(100, None), now);
        assert!(!schedule.is_due(&thread, now));
        assert!(schedule.is_due(&thread, now + MIN_QUIET_TIME));
        schedule.apply_change(&thread, create_revision(1 << 30, None), now);
        assert!(!schedule.is_due(&thread, now + MAX_DELAY / 2));
        assert_eq!(schedule.list_due_threads(now + MAX_DELAY, 9), [thread]);
    }

    #[test]
    fn a_thread_counts_as_failed_until_it_is_indexed() {
        let (mut schedule, now, thread) =
            (Schedule::new(1), Instant::now(), "p/t".parse().unwrap());
        schedule.apply_change(&thread, create_revision(1, None), now);
        let reports = [(); 4].map(|()| schedule.record_failure(&thread, now));
        assert_eq!(reports, [false, false, true, false]);
        schedule.apply_change(&thread, create_revision(2, None), now);
        schedule.record_commit(&thread);
        assert_eq!(schedule.get_backlog().failed_thread_count, 1);
        schedule.record_stored(&thread, create_revision(2, None), 0);
        schedule.record_commit(&thread);
        assert_eq!(schedule.get_backlog(), Backlog::default());
    }

    #[test]
    fn a_listing_erases_what_was_redacted_deleted_or_rolled_back_during_a_restart() {
        let (mut schedule, now) = (Schedule::new(1), Instant::now());
        let threads: [ThreadName; 5] =
            ["equal", "grown", "redacted", "shrunk", "unlisted"].map(|name| name.parse().unwrap());
        for thread in &threads {
            schedule.record_stored(thread, create_revision(100, None), 0);
        }
        let revisions = [(100, None), (200, None), (200, Some(100)), (50, None)]
            .map(|(end, redaction)| create_revision(end, redaction));
        let mut erased =
            schedule.apply_listing(0, threads.iter().cloned().zip(revisions).collect(), now);
        let mut due = schedule.list_due_threads(now + MAX_DELAY, 9);
        erased.sort();
        due.sort();
        assert_eq!((&erased[..], &due[..]), (&threads[2..], &threads[1..4]));
    }
}
