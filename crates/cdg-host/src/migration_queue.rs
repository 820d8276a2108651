//! Schedules the steps of the migration from format 1, so that its copies never accumulate in a disk reserve.

use std::collections::{BTreeSet, VecDeque};

use cdg_wire::{Refusal, ShardId, ThreadName, get_thread_shard};

use super::{Host, ThreadId};
use crate::store::WriteBatch;

/// The steps that run at once with [`DiskHeadroom::Ample`]. Otherwise one runs.
const MAX_RUNNING_STEP_COUNT: usize = 4;
/// A step of this size always frees its input, because a follower may have less space than its leader.
const MIN_ERASED_STEP_BYTES: usize = 64 << 10;

/// How much of the node's disk a migration may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskHeadroom {
    /// A second copy of all data fits.
    Ample,
    /// Each step must free the space of its input.
    Scarce,
    /// Further steps must wait until space has been freed.
    Exhausted,
}

impl DiskHeadroom {
    /// Adds to `batch` the deletion of the consecutive `keys`, whose values have `byte_count` bytes.
    /// Only a range deletion frees their space at once, but it costs the rewrite of a segment.
    pub(super) fn write_deletions(
        self,
        batch: &mut WriteBatch,
        keys: Vec<Vec<u8>>,
        byte_count: usize,
    ) {
        if self == Self::Ample && byte_count < MIN_ERASED_STEP_BYTES {
            keys.into_iter().for_each(|key| batch.delete(key));
        } else if let Some((first, last)) = keys.first().zip(keys.last()) {
            batch.delete_range(first.clone(), [last, &[0][..]].concat());
        }
    }
}

#[derive(Default)]
pub(super) struct MigrationQueue {
    /// The threads that no client needs yet. In key order, one rewrite of a segment serves many.
    requested: BTreeSet<(ShardId, ThreadName)>,
    /// The loading threads that wait for their next step.
    waiting: VecDeque<ThreadId>,
    running: Vec<ThreadId>,
    /// What steps have copied since the headroom became exhausted.
    pub copied_bytes: usize,
}

impl Host {
    pub fn set_disk_headroom(&mut self, headroom: DiskHeadroom) {
        self.disk_headroom = headroom;
        if headroom != DiskHeadroom::Exhausted {
            self.migrations.copied_bytes = 0;
        }
    }

    /// Queues the migration of `thread` from format 1, if this node is its host.
    pub fn request_migration(&mut self, thread: &ThreadName) {
        let shard = get_thread_shard(thread, self.config.shard_count);
        if self.shards[shard as usize].is_leader {
            self.migrations.requested.insert((shard, thread.clone()));
            self.start_migration_steps();
        }
    }

    /// Queues the next step of a loading thread.
    pub(super) fn migrate_thread(&mut self, id: ThreadId) {
        self.migrations.running.retain(|&other| other != id);
        self.migrations.waiting.push_back(id);
        self.start_migration_steps();
    }

    /// Without headroom, small steps continue up to the size of a full one, and so share an erasure.
    pub(super) fn may_start_migration_step(&self) -> bool {
        self.overload_reason.is_none()
            && (self.disk_headroom != DiskHeadroom::Exhausted
                || self.migrations.copied_bytes < self.config.rewrite_step_bytes)
    }

    /// Admits `byte_count` bytes that another node migrates to `shard`, if an upload or an own step could
    /// start. Reads wait for them, so they must not stop with the uploads at the disk reserve.
    pub(super) fn admit_migrated_bytes(
        &mut self,
        shard: ShardId,
        byte_count: usize,
    ) -> Result<(), Refusal> {
        if !self.may_start_migration_step() {
            self.check_bulk_capacity(shard)?;
        }
        self.migrations.copied_bytes += byte_count;
        Ok(())
    }

    pub(super) fn start_migration_steps(&mut self) {
        self.migrations.running.retain(|&id| {
            self.threads
                .get_mut(id)
                .is_some_and(|thread| thread.load_continuations.is_some())
        });
        let max_count = match self.disk_headroom {
            DiskHeadroom::Ample => MAX_RUNNING_STEP_COUNT,
            _ => 1,
        };
        while self.migrations.running.len() < max_count && self.may_start_migration_step() {
            if let Some(id) = self.migrations.waiting.pop_front() {
                if self.threads.get_mut(id).is_some() {
                    self.migrations.running.push(id);
                    self.start_migration_step(id);
                }
            } else if let Some((shard, thread)) = self.migrations.requested.pop_first() {
                // The index repeats a dropped request. The only error is a deletion of the thread.
                if self.shards[shard as usize].is_leader
                    && self.has_disk_space(shard)
                    && let Ok(id) = self.find_or_load_thread(shard, &thread)
                {
                    self.migrations.running.push(id);
                }
            } else {
                return;
            }
        }
    }
}
