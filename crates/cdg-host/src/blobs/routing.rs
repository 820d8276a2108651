//! Chooses the shards that run a blob operation.

use std::ops::Range;

use cdg_wire::{BlobOperation, ShardId, Version, get_project_shard};

use super::{Access, BlobService, OUTAGE_DELAY_MS, get_blob_shard};
use crate::context::Context;

/// The shards of an operation.
pub(super) struct OperationRoute {
    pub shards: Range<ShardId>,
    pub operation: BlobOperation,
    /// Whether another node would choose other shards for `operation`.
    is_explicit: bool,
}

impl OperationRoute {
    /// Returns the form in which the leader of `shard` runs the operation there, and nowhere else.
    pub fn get_operation(&self, shard: ShardId) -> BlobOperation {
        match self.operation.clone() {
            BlobOperation::Redact { redaction, .. } => BlobOperation::Redact {
                redaction,
                shard: Some(shard),
            },
            operation if self.is_explicit => BlobOperation::InShard {
                shard_key: shard,
                is_fallback: false,
                operation: operation.into(),
            },
            operation => operation,
        }
    }

    /// Returns whether the operation stores a blob outside its own shard.
    pub fn is_fallback_write(&self, shard: ShardId, shard_count: u32) -> bool {
        self.operation.is_write()
            && (self.operation.get_movable_blob())
                .is_some_and(|id| get_blob_shard(&id, shard_count) != shard)
    }

    pub fn get_access(&self, shard: ShardId, shard_count: u32) -> Access {
        match &self.operation {
            BlobOperation::Finish { .. } | BlobOperation::Discard { .. } => Access::Exclusive,
            // These could overwrite the verified piece of a concurrent upload of a whole blob.
            BlobOperation::Put { id, piece }
                if piece.index.unwrap_or(0) == 0 && piece.hash != id.0 =>
            {
                Access::Exclusive
            }
            BlobOperation::Redact { redaction, .. }
                if get_blob_shard(&redaction.blob, shard_count) == shard =>
            {
                Access::Exclusive
            }
            operation if operation.is_write() => Access::Shared,
            _ => Access::Read,
        }
    }
}

impl BlobService {
    pub(super) fn route_operation(
        &mut self,
        context: &Context,
        project: &str,
        operation: BlobOperation,
        may_forward: bool,
    ) -> OperationRoute {
        let shard_count = context.config.shard_count;
        let has_fallbacks = context.cluster_version >= Version::V4;
        let select_shard = |key: u32| key % shard_count..key % shard_count + 1;
        // A leader that this node does not know may only be cut from it. The indirect route reaches
        // more members, so it gets the operation with its fallback, and decides on the outage.
        if let BlobOperation::InShard {
            is_fallback: true, ..
        } = &operation
            && has_fallbacks
            && may_forward
            && self.indirect_route.is_some()
            && let Some(id) = operation.get_inner().get_movable_blob()
            && let shard = get_blob_shard(&id, shard_count)
            && !has_leader(context, shard)
        {
            return OperationRoute {
                shards: select_shard(shard),
                operation,
                is_explicit: false,
            };
        }
        let (shards, is_explicit) = match &operation {
            BlobOperation::InShard {
                shard_key,
                is_fallback,
                operation,
            } => {
                let own_shard =
                    (operation.get_movable_blob()).map(|id| get_blob_shard(&id, shard_count));
                let is_moved =
                    !is_fallback || own_shard.is_some_and(|shard| self.has_outage(context, shard));
                if !(is_moved && has_fallbacks)
                    || matches!(**operation, BlobOperation::Redact { .. })
                {
                    return self.route_operation(
                        context,
                        project,
                        (**operation).clone(),
                        may_forward,
                    );
                }
                (select_shard(*shard_key), true)
            }
            // Any shard may have a copy from an outage.
            BlobOperation::Discard { .. } | BlobOperation::AwaitMigration if has_fallbacks => {
                (0..shard_count, true)
            }
            BlobOperation::Check { id, .. }
            | BlobOperation::Put { id, .. }
            | BlobOperation::Finish { id, .. }
            | BlobOperation::Certify { id, .. }
            | BlobOperation::Get { id, .. }
            | BlobOperation::GetPart { id, .. }
            | BlobOperation::Discard { id } => {
                (select_shard(get_blob_shard(id, shard_count)), false)
            }
            BlobOperation::Redact { shard: None, .. } => (0..shard_count, false),
            BlobOperation::Redact {
                shard: Some(shard_key),
                ..
            }
            | BlobOperation::ListRedactions { shard_key, .. } => (select_shard(*shard_key), false),
            BlobOperation::AwaitMigration | BlobOperation::GetUnmigrated { .. } => {
                (select_shard(get_project_shard(project, shard_count)), false)
            }
        };
        OperationRoute {
            shards,
            operation: match operation {
                BlobOperation::InShard { operation, .. } => *operation,
                operation => operation,
            },
            is_explicit,
        }
    }

    /// Returns whether `shard` has had no known leader for longer than a failover takes.
    fn has_outage(&mut self, context: &Context, shard: ShardId) -> bool {
        if has_leader(context, shard) {
            self.outage_start_times.remove(&shard);
            return false;
        }
        *self
            .outage_start_times
            .entry(shard)
            .or_insert(context.now_ms)
            + OUTAGE_DELAY_MS
            <= context.now_ms
    }
}

pub(super) fn has_leader(context: &Context, shard: ShardId) -> bool {
    context.shards[shard].is_leader || context.shards[shard].route.leader.is_some()
}
