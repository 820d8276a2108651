//! Commits the pointer of a stored object, as a rewrite of its thread, and tracks the objects that are lost.

use std::collections::{BTreeMap, BTreeSet};

use cdg_wire::{DeltaRanges, Refusal, ShardId, ThreadName, Version, get_thread_shard};

use super::ShardHost;
use super::events::{LogChange, ThreadJobOutput};
use super::thread::{LoadWaiter, ObjectCommit, RewriteOutcome};
use crate::ThreadId;
use crate::archive::refill::list_lost_entries;
use crate::archive::{LostObjects, ObjectId, write_pointer};
use crate::context::Context;
use crate::jobs::JobClass;
use crate::store::ReadError;

impl ShardHost {
    /// See [`crate::Host::set_lost_objects`].
    pub fn set_lost_objects(&mut self, context: &Context, shard: ShardId, objects: LostObjects) {
        if !context.shards[shard].is_leader {
            return;
        }
        let lost_ids = BTreeSet::from_iter(objects.values().flatten());
        self.refill_parts
            .retain_objects(shard, |id| lost_ids.contains(id));
        let mut names = BTreeSet::from_iter(objects.keys().cloned());
        let previous = self.lost_objects.insert(shard, objects).unwrap_or_default();
        names.extend(previous.into_keys());
        for name in names {
            if let Some(id) = self.threads.find_id(shard, &name) {
                let lost_ids = self.list_lost_objects(shard, &name);
                self.spawn_job(id, JobClass::Read, move |log| {
                    ThreadJobOutput::LostEntries(list_lost_entries(log, &lost_ids))
                });
            }
        }
    }

    pub fn list_lost_objects(&self, shard: ShardId, name: &ThreadName) -> BTreeSet<ObjectId> {
        let ids = (self.lost_objects.get(&shard)).and_then(|objects| objects.get(name));
        ids.cloned().unwrap_or_default()
    }

    /// Asks the open sessions for the entries that are new. After an error, the next report repeats the read.
    pub(super) fn install_lost_entries(
        &mut self,
        id: ThreadId,
        entries: Result<BTreeMap<u64, DeltaRanges>, ReadError>,
    ) {
        let Ok(entries) = entries else { return };
        let previous = std::mem::replace(&mut self.threads[id].lost_entries, entries.clone());
        for (offset, ranges) in entries {
            if !previous.contains_key(&offset) {
                self.report_change(id, LogChange::TranscriptMissing { offset, ranges });
            }
        }
    }

    /// See [`crate::Host::commit_object`].
    pub fn commit_object(
        &mut self,
        context: &Context,
        name: &ThreadName,
        commit: Box<ObjectCommit>,
    ) -> Result<(), Refusal> {
        let shard = get_thread_shard(name, context.config.shard_count);
        (context.cluster_version).require(Version::V4, "object storage")?;
        context.shards[shard].check_leader()?;
        let id = self.find_or_load_thread(context, shard, name)?;
        match &mut self.threads[id].load_waiters {
            Some(waiters) => waiters.push(LoadWaiter::ObjectCommit(commit)),
            None => self.start_object_commit(context, id, *commit),
        }
        Ok(())
    }

    pub(super) fn start_object_commit(
        &mut self,
        context: &Context,
        id: ThreadId,
        ObjectCommit { object, on_commit }: ObjectCommit,
    ) {
        if (self.threads.get(id))
            .is_none_or(|thread| thread.rewrite.is_running || !thread.is_writable())
        {
            return;
        }
        self.start_rewrite(
            context,
            id,
            JobClass::Decode,
            |log, writer| {
                writer.batches.extend(write_pointer(log, object)?);
                writer.has_moved_chunks = !writer.batches.is_empty();
                Ok(writer.has_moved_chunks)
            },
            |result| RewriteOutcome::ObjectCommit((result == Ok(true)).then_some(on_commit)),
        );
    }
}
