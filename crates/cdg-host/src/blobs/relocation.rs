//! Copies each blob that a shard has stored during an outage of the blob's own shard to that one.
//!
//! Invariant: a blob with a receipt is in its own shard, or another shard has a pending *relocation key*
//! of it, and no client takes a blob for lost while its project has such a key.
//!
//! The first copy stays, and redactions apply to it too. A backup may have read the blob's own shard before
//! the relocation, so the key records the timeline, and is pending again on any other.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_wire::{BlobOperation, BlobResult, ShardId};

use super::routing::has_leader;
use super::storage::{
    RelocationCursor, RelocationStep, build_relocation_value, read_relocation_step,
};
use super::{BlobJobOutput, BlobService, Requester};
use crate::context::Context;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::store::{ReadError, WriteBatch};

const RETRY_DELAY_MS: u64 = 500;

/// One pass over the relocation keys of a shard. It copies one blob at a time.
struct Pass {
    shard: ShardId,
    leadership_epoch: u64,
    /// The step that is running, unless a job is reading it.
    cursor: RelocationCursor,
    /// The step after it, if it is not the blob's last.
    next_cursor: Option<RelocationCursor>,
}

#[derive(Default)]
pub(super) struct Relocation {
    timeline: u64,
    /// The shards that may have pending keys.
    pub pending_shards: BTreeSet<ShardId>,
    /// The shards whose last pass has left some. They become pending at `retry_ms`.
    failed_shards: BTreeSet<ShardId>,
    retry_ms: u64,
    pass: Option<Pass>,
}

impl BlobService {
    pub(super) fn start_relocation(&mut self, context: &mut Context) {
        let relocation = &mut self.relocation;
        let Some(cluster) = context
            .get_cluster()
            .ok()
            .filter(|_| relocation.pass.is_none())
        else {
            return;
        };
        if std::mem::replace(&mut relocation.timeline, cluster.timeline) != cluster.timeline {
            relocation
                .pending_shards
                .extend(0..context.config.shard_count);
        }
        if relocation.retry_ms <= context.now_ms && !relocation.failed_shards.is_empty() {
            relocation
                .pending_shards
                .append(&mut relocation.failed_shards);
            relocation.retry_ms = context.now_ms + RETRY_DELAY_MS;
        }
        let mut shards = std::iter::from_fn(|| relocation.pending_shards.pop_first());
        if let Some(shard) = shards.find(|&shard| context.shards[shard].is_leader) {
            relocation.pass = Some(Pass {
                shard,
                leadership_epoch: context.shards[shard].leadership_epoch,
                cursor: RelocationCursor::default(),
                next_cursor: None,
            });
            self.read_next_step(context, shard, RelocationCursor::default());
        }
    }

    fn read_next_step(&mut self, context: &Context, shard: ShardId, cursor: RelocationCursor) {
        let timeline = self.relocation.timeline;
        let shards = 0..context.config.shard_count;
        let available_shards = Vec::from_iter(shards.map(|shard| has_leader(context, shard)));
        self.spawn_job(Job::new(
            shard,
            BACKGROUND_QUEUE,
            JobClass::Read,
            move |reader| {
                let step = read_relocation_step(reader, shard, timeline, &available_shards, cursor);
                BlobJobOutput::RelocationStep(step)
            },
        ));
    }

    /// Returns the running pass, unless its shard has had another leader. That one ends.
    fn get_current_pass(&mut self, context: &Context) -> Option<&mut Pass> {
        let pass = &mut self.relocation.pass;
        pass.take_if(|pass| context.shards[pass.shard].leadership_epoch != pass.leadership_epoch);
        pass.as_mut()
    }

    /// `result` has the next step, and whether the job has skipped a blob whose shard is unavailable.
    pub(super) fn run_relocation_step(
        &mut self,
        context: &mut Context,
        result: Result<(Option<RelocationStep>, bool), ReadError>,
    ) {
        let (step, has_skipped_blob) = result.unwrap_or((None, true));
        let Some(pass) = self.get_current_pass(context) else {
            return;
        };
        let shard = pass.shard;
        let request: Option<(Arc<str>, Vec<BlobOperation>)> = step.map(|step| {
            (pass.cursor, pass.next_cursor) = (step.cursor, step.next_cursor);
            (step.project, step.operations)
        });
        self.relocation
            .failed_shards
            .extend(has_skipped_blob.then_some(shard));
        match request {
            Some((project, operations)) => {
                self.start_request(context, Requester::Relocation, project, operations)
            }
            None => {
                self.relocation.pass = None;
                self.start_relocation(context);
            }
        }
    }

    pub(super) fn handle_relocation_results(
        &mut self,
        context: &mut Context,
        results: &[BlobResult],
    ) {
        let timeline = self.relocation.timeline;
        let Some(pass) = self.get_current_pass(context) else {
            return;
        };
        let (shard, cursor, next_cursor) =
            (pass.shard, pass.cursor.clone(), pass.next_cursor.take());
        let is_done = results.iter().all(|result| *result == BlobResult::Done);
        let is_stored = (results.iter()).any(|result| matches!(result, BlobResult::Stored(_)));
        let cursor = match next_cursor {
            Some(next_cursor) if is_done => next_cursor,
            _ if is_stored || is_done => {
                let mut batch = WriteBatch::default();
                batch.put(cursor.key.clone(), build_relocation_value(timeline));
                self.propose_maintenance_batch(context, Requester::Cleanup, shard, batch);
                cursor.skip_blob()
            }
            _ => {
                self.relocation.failed_shards.insert(shard);
                cursor.skip_blob()
            }
        };
        self.read_next_step(context, shard, cursor);
    }
}
