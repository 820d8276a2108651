//! Compares the stored records with the node's revisions, and erases or schedules the outdated ones.
//!
//! A *pass* reads the threads of one shard in pages: those that its change feed names since the shard's
//! cursor, or the whole catalog if it has no valid one. Afterwards the node reports each change.
//!
//! Invariants:
//! - A shard answers queries only after one pass has erased what was redacted or deleted meanwhile.
//! - Every change from before a shard's cursor is in the committed records or in the schedule. A
//!   [`Checkpoint`] saves the cursors with the schedule.
//! - A thread is first updated in the schedule, and its records are examined after that. So no records of an
//!   earlier revision are written after an erasure.

use std::collections::BTreeMap;
use std::time::Instant;

use cdg_host::feed::FeedCursor;
use cdg_host::{RevisionPage, RevisionRequest, ThreadRevision};
use cdg_wire::{ALL_PROJECTS, AccessRole, ShardId, ThreadName, get_thread_shard};
use parking_lot::{Mutex, MutexGuard};

use crate::checkpoint::Checkpoint;
use crate::schedule::{Origin, Schedule};
use crate::storage::{Storage, is_erasure_required};
use crate::{Backlog, Result, Scope, ShardState};

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// The node cannot read the shard, or has not said so yet.
    #[default]
    Closed,
    Absent,
    FirstPass,
    Serving,
}

#[derive(Default)]
struct ShardProgress {
    phase: Phase,
    cursor: Option<FeedCursor>,
    /// The next page of the running pass.
    next_start: Option<Vec<u8>>,
    /// Where a further pass must begin, because the schedule had no room for some threads.
    refill_start: Option<Vec<u8>>,
    /// An estimate of their number.
    unscheduled_count: usize,
}

struct State {
    schedule: Schedule,
    shards: Vec<ShardProgress>,
    /// The shard of the unanswered request. It is `Some(None)` if that shard has changed its state since.
    requested_shard: Option<Option<ShardId>>,
    /// Passes begin with this shard, so that one that the node cannot read delays no other.
    first_shard: usize,
}

pub(crate) struct CatchUp {
    state: Mutex<State>,
    shard_count: u32,
}

impl ShardProgress {
    fn skip_thread(&mut self, start: &[u8]) {
        self.unscheduled_count += 1;
        if self
            .refill_start
            .as_deref()
            .is_none_or(|other| start < other)
        {
            self.refill_start = Some(start.to_vec());
        }
    }

    fn is_scheduled(&self) -> bool {
        self.next_start.is_none() && self.refill_start.is_none()
    }

    fn count_unscheduled(&self) -> usize {
        self.unscheduled_count.max(usize::from(
            self.phase == Phase::Serving && !self.is_scheduled(),
        ))
    }
}

impl CatchUp {
    pub fn new(shard_count: u32, checkpoint: Checkpoint, now: Instant) -> Self {
        let mut schedule = Schedule::default();
        for (name, revision) in checkpoint.pending_threads {
            if let Ok(thread) = name.parse() {
                schedule.set_revision(
                    &thread,
                    get_thread_shard(&thread, shard_count),
                    revision,
                    Origin::Listing,
                    now,
                );
            }
        }
        let shards = (0..shard_count).map(|shard| ShardProgress {
            cursor: checkpoint.cursors.get(&shard).copied(),
            ..ShardProgress::default()
        });
        let state = State {
            schedule,
            shards: shards.collect(),
            requested_shard: None,
            first_shard: 0,
        };
        Self {
            state: state.into(),
            shard_count,
        }
    }

    /// The guard must not be held during a call of [`Storage`] that writes.
    pub fn lock_schedule(&self) -> parking_lot::MappedMutexGuard<'_, Schedule> {
        MutexGuard::map(self.state.lock(), |state| &mut state.schedule)
    }

    pub fn create_checkpoint(&self) -> Checkpoint {
        let state = self.state.lock();
        let cursors = (0..)
            .zip(&state.shards)
            .filter_map(|(shard, progress)| Some((shard, progress.cursor?)));
        let cursors = BTreeMap::from_iter(cursors);
        let pending = state
            .schedule
            .list_pending()
            .filter(|(_, shard, _)| cursors.contains_key(shard));
        let mut pending_threads =
            Vec::from_iter(pending.map(|(thread, _, revision)| (thread.to_string(), revision)));
        pending_threads.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        Checkpoint {
            cursors,
            pending_threads,
        }
    }

    pub fn set_shard_state(
        &self,
        storage: &Storage,
        shard: ShardId,
        shard_state: ShardState,
    ) -> Result<()> {
        let mut state = self.state.lock();
        if state.requested_shard == Some(Some(shard)) {
            state.requested_shard = Some(None);
        }
        let progress = &mut state.shards[shard as usize];
        *progress = match shard_state {
            ShardState::Readable => ShardProgress {
                phase: Phase::FirstPass,
                cursor: progress.cursor,
                next_start: Some(Vec::new()),
                ..ShardProgress::default()
            },
            ShardState::Replaced => ShardProgress::default(),
            ShardState::Absent => ShardProgress {
                phase: Phase::Absent,
                ..ShardProgress::default()
            },
        };
        if progress.cursor.is_none() {
            state.schedule.remove_shard(shard);
        }
        drop(state);
        match shard_state {
            ShardState::Absent => storage.erase_shard(shard),
            _ => Ok(()),
        }
    }

    /// Every change from before `head` must have been applied.
    pub fn advance_cursor(&self, shard: ShardId, head: FeedCursor) {
        let progress = &mut self.state.lock().shards[shard as usize];
        if progress.phase == Phase::Serving && progress.is_scheduled() {
            progress.cursor = Some(head);
        }
    }

    /// Applies lower bounds of the revisions of `threads`.
    pub fn apply_changes(
        &self,
        storage: &Storage,
        mut threads: Vec<(ThreadName, ThreadRevision)>,
        now: Instant,
    ) -> Result<()> {
        let mut state = self.state.lock();
        // A thread leaves the schedule only after its commit, so this reader has the records of the others.
        let mut reader = storage.open_revisions();
        for (thread, revision) in &mut threads {
            let shard = get_thread_shard(thread, self.shard_count);
            let pending_revision = state.schedule.get_revision(thread);
            let known_revision = match pending_revision {
                None => reader.find_revision(shard, thread)?,
                revision => revision,
            };
            revision.merge(known_revision.unwrap_or_default());
            if revision.is_deleted {
                state.schedule.remove_thread(thread);
            } else if pending_revision.is_some()
                || (known_revision != Some(*revision) && state.schedule.has_room(Origin::Change))
            {
                state
                    .schedule
                    .set_revision(thread, shard, *revision, Origin::Change, now);
            } else if known_revision != Some(*revision) {
                state.shards[shard as usize].skip_thread(&[]);
            }
            if known_revision.is_some_and(|known| revision.is_extension_of(known)) {
                *revision = ThreadRevision::default();
            }
        }
        drop(state);
        threads.retain(|(_, revision)| revision.is_deleted || revision.redaction_offset.is_some());
        storage.erase_outdated(
            threads
                .into_iter()
                .map(|(thread, revision)| (thread, Some(revision)))
                .collect(),
        )
    }

    /// Returns the next page to read, unless a request is unanswered. First passes precede the others.
    pub fn poll_request(&self) -> Option<(ShardId, RevisionRequest)> {
        let state = &mut *self.state.lock();
        if state.requested_shard.is_some() {
            return None;
        }
        let indexes = (state.first_shard..state.shards.len()).chain(0..state.first_shard);
        let (mut shards, has_room) = (
            indexes.map(|index| (index, &state.shards[index])),
            state.schedule.has_room(Origin::Listing),
        );
        let (index, _) = (shards
            .clone()
            .find(|(_, progress)| progress.phase == Phase::FirstPass))
        .or_else(|| {
            shards.find(|(_, progress)| {
                has_room && progress.phase == Phase::Serving && !progress.is_scheduled()
            })
        })?;
        let progress = &mut state.shards[index];
        progress.next_start = progress
            .next_start
            .take()
            .or_else(|| progress.refill_start.take());
        state.requested_shard = Some(Some(index as ShardId));
        let request = RevisionRequest {
            since: progress.cursor,
            start: progress.next_start.clone()?,
        };
        Some((index as ShardId, request))
    }

    /// Applies the response to [`Self::poll_request`], which is not older than any applied change. After
    /// `None`, the request is repeated.
    pub fn apply_page(
        &self,
        storage: &Storage,
        page: Option<RevisionPage>,
        now: Instant,
    ) -> Result<()> {
        let mut state = self.state.lock();
        let Some(Some(shard)) = state.requested_shard.take() else {
            return Ok(());
        };
        let Some(page) = page else {
            state.first_shard = shard as usize + 1;
            return Ok(());
        };
        if page.has_invalid_cursor {
            drop(state);
            self.set_shard_state(storage, shard, ShardState::Replaced)?;
            return self.set_shard_state(storage, shard, ShardState::Readable);
        }
        let threads = page
            .threads
            .into_iter()
            .filter_map(|(name, revision)| Some((name.parse().ok()?, revision)));
        let mut threads = BTreeMap::<ThreadName, Option<ThreadRevision>>::from_iter(threads);
        for (thread, revision) in &threads {
            match (state.schedule.get_revision(thread), *revision) {
                (Some(_), None) => state.schedule.remove_thread(thread),
                (Some(pending), Some(revision)) if pending != revision => {
                    state
                        .schedule
                        .set_revision(thread, shard, revision, Origin::Listing, now);
                }
                _ => {}
            }
        }
        let progress = &state.shards[shard as usize];
        let (is_first_pass, is_catalog) = (
            progress.phase == Phase::FirstPass,
            progress.cursor.is_none(),
        );
        let start = progress.next_start.clone().unwrap_or_default();
        drop(state);

        // A further pass finds no erasure, because the node has reported each since the first.
        if is_first_pass {
            storage.commit_changes()?;
        }
        let mut state = self.state.lock();
        let (mut reader, mut erased_threads) = (storage.open_revisions(), Vec::new());
        if is_first_pass && is_catalog {
            for thread in reader.list_threads(shard, &start, page.next_start.as_deref())? {
                threads.entry(thread).or_default();
            }
        }
        let State {
            schedule, shards, ..
        } = &mut *state;
        let progress = &mut shards[shard as usize];
        for (thread, revision) in threads {
            let stored = reader.find_revision(shard, &thread)?;
            if let Some(revision) =
                revision.filter(|_| stored != revision && schedule.get_revision(&thread).is_none())
            {
                if is_first_pass && !schedule.has_room(Origin::Listing) {
                    progress.skip_thread(&start);
                } else {
                    schedule.set_revision(&thread, shard, revision, Origin::Listing, now);
                    progress.unscheduled_count -=
                        usize::from(!is_first_pass).min(progress.unscheduled_count);
                }
            }
            if is_erasure_required(stored, revision) {
                erased_threads.push((thread, revision));
            }
        }
        progress.next_start = page.next_start;
        if progress.next_start.is_none() {
            progress.phase = Phase::Serving;
        }
        if progress.is_scheduled() {
            progress.unscheduled_count = 0;
        }
        drop(state);
        storage.erase_outdated(erased_threads)
    }

    /// Returns whether every shard is absent, or has had its first pass.
    pub fn is_complete(&self) -> bool {
        (self.state.lock().shards.iter())
            .all(|progress| matches!(progress.phase, Phase::Absent | Phase::Serving))
    }

    pub fn has_cursor(&self, shard: ShardId) -> bool {
        self.state.lock().shards[shard as usize].cursor.is_some()
    }

    pub fn is_serving(&self, shard: ShardId) -> bool {
        (self.state.lock().shards.get(shard as usize))
            .is_some_and(|progress| progress.phase == Phase::Serving)
    }

    pub fn get_backlog(&self) -> Backlog {
        let state = self.state.lock();
        let mut backlog = state.schedule.get_backlog();
        backlog.pending_thread_count += state
            .shards
            .iter()
            .map(ShardProgress::count_unscheduled)
            .sum::<usize>();
        backlog
    }

    /// The projects of unscheduled threads are unknown, so a shard's count as one unless `scope` has all projects.
    pub fn count_pending(&self, scope: &Scope, is_selected: impl Fn(&ThreadName) -> bool) -> usize {
        let state = self.state.lock();
        let scheduled = state.schedule.list_pending().filter(|(thread, shard, _)| {
            is_selected(thread)
                && scope
                    .identity
                    .has_role(thread.get_project(), AccessRole::Read)
                && scope.shards.contains(shard)
        });
        let max_count = match scope.identity.has_role(ALL_PROJECTS, AccessRole::Read) {
            true => usize::MAX,
            false => 1,
        };
        let counts = (scope.shards.iter()).map(|&shard| {
            state.shards[shard as usize]
                .count_unscheduled()
                .min(max_count)
        });
        scheduled.count() + counts.sum::<usize>()
    }
}

#[cfg(test)]
mod tests;
