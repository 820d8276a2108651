//! Schedules the steps of the migration from format 1, so that its copies never accumulate in a disk reserve.

use std::collections::{BTreeSet, VecDeque};

use cdg_wire::{ShardId, ThreadName, get_thread_shard};

use super::ShardHost;
use super::thread::RewriteOutcome;
use crate::ThreadId;
use crate::context::Context;
use crate::disk_headroom::DiskHeadroom;
use crate::jobs::JobClass;
use crate::migration::migrate_entries;

/// The steps that run at once with [`DiskHeadroom::Ample`]. Otherwise one runs.
const MAX_RUNNING_STEP_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct MigrationQueue {
    /// The threads that no client needs yet. In key order, one rewrite of a segment serves many.
    requested: BTreeSet<(ShardId, ThreadName)>,
    /// The loading threads that wait for their next step.
    waiting: VecDeque<ThreadId>,
    running: Vec<ThreadId>,
    /// See [`super::converted_threads`]. Some may have been unloaded.
    pub converted: Vec<ThreadId>,
}

impl ShardHost {
    /// Queues the migration of `thread` from format 1, if this node is its host.
    pub fn request_migration(&mut self, context: &Context, thread: &ThreadName) {
        let shard = get_thread_shard(thread, context.config.shard_count);
        if context.shards[shard].is_leader {
            self.migrations.requested.insert((shard, thread.clone()));
            self.start_migration_steps(context);
        }
    }

    /// Queues the next step of a loading thread.
    pub(super) fn migrate_thread(&mut self, context: &Context, id: ThreadId) {
        self.migrations.running.retain(|&other| other != id);
        self.migrations.waiting.push_back(id);
        self.start_migration_steps(context);
    }

    /// Call it on each tick.
    pub(super) fn continue_migrations(&mut self, context: &mut Context) {
        if context.admission.get_disk_headroom() == DiskHeadroom::Full {
            (self.migrations.converted).retain(|&id| self.threads.get(id).is_some());
        } else {
            self.unload_converted_threads(context);
        }
        self.start_migration_steps(context);
    }

    pub(super) fn start_migration_steps(&mut self, context: &Context) {
        self.migrations.running.retain(|&id| {
            self.threads
                .get_mut(id)
                .is_some_and(|thread| thread.load_waiters.is_some())
        });
        let max_count = match context.admission.get_disk_headroom() {
            DiskHeadroom::Ample => MAX_RUNNING_STEP_COUNT,
            _ => 1,
        };
        while self.migrations.running.len() < max_count
            && context.admission.may_start_migration_step()
        {
            if let Some(id) = self.migrations.waiting.pop_front() {
                if self.threads.get_mut(id).is_some() {
                    self.migrations.running.push(id);
                    self.start_migration_step(context, id);
                }
            } else if let Some((shard, thread)) = self.migrations.requested.pop_first() {
                // The index repeats a dropped request. The only error is a deletion of the thread.
                if context.shards[shard].is_leader
                    && context.admission.has_disk_space(shard)
                    && let Ok(id) = self.find_or_load_thread(context, shard, &thread)
                {
                    self.migrations.running.push(id);
                }
            } else {
                return;
            }
        }
        let has_sessions = |&id: &ThreadId| {
            (self.threads.get(id)).is_some_and(|thread| !thread.sessions.is_empty())
        };
        if context.admission.get_disk_headroom() == DiskHeadroom::Full
            && self.migrations.running.is_empty()
            && let Some(index) = self.migrations.waiting.iter().position(has_sessions)
            && let Some(id) = self.migrations.waiting.remove(index)
        {
            self.migrations.running.push(id);
            self.start_conversion(context, id);
        }
    }

    /// Runs one step for a loading thread, which is then loaded again.
    fn start_migration_step(&mut self, context: &Context, id: ThreadId) {
        let (max_bytes, headroom) = (
            context.config.rewrite_step_bytes,
            context.admission.get_disk_headroom(),
        );
        self.start_rewrite(
            context,
            id,
            JobClass::Decode,
            move |log, writer| Ok(migrate_entries(log, writer, max_bytes, headroom)?),
            RewriteOutcome::Migration,
        );
    }
}
