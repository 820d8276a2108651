//! Commits the pointer of a stored object, as a rewrite of its thread.

use cdg_wire::{Refusal, ThreadName, Version, get_thread_shard};

use super::ShardHost;
use super::thread::{LoadWaiter, ObjectCommit, RewriteOutcome};
use crate::ThreadId;
use crate::archive::write_pointer;
use crate::context::Context;
use crate::jobs::JobClass;

impl ShardHost {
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
