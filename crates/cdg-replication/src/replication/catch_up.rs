//! Node-wide limits for replicas that lag: the memory for their entries, and the rate of transfers.

use std::cmp::Reverse;

use super::Replication;
use crate::context::Context;
use crate::group::Group;
use crate::{Config, Output};

const MAX_OUTSTANDING_CHUNKS: usize = 8;
/// A finished transfer waits this long for others, so that they share the checkpoint that ends them.
const MAX_CHECKPOINT_DELAY_TICKS: u64 = 10;
/// Entries that a reachable replica needs may exceed the retention budget by this factor.
const CATCH_UP_RETENTION_FACTOR: usize = 4;

/// Limits the concurrency and the rate of a node's incoming transfers.
pub(super) struct TransferScheduler {
    last_request_id: u64,
    /// Requests pause while `Metrics::transfer_bytes` is at least this.
    byte_limit: u64,
    pub is_paused: bool,
}

impl TransferScheduler {
    pub fn new(config: &Config) -> Self {
        Self {
            last_request_id: 0,
            byte_limit: config.transfer_bytes_per_tick as u64,
            is_paused: false,
        }
    }

    /// Unused budget does not accumulate, but an overrun is repaid.
    pub fn handle_tick(&mut self, context: &Context) {
        let budget = context.config.transfer_bytes_per_tick as u64;
        self.byte_limit = self
            .byte_limit
            .min(context.metrics.transfer_bytes)
            .saturating_add(budget);
    }

    /// Requests chunks equally from all sources, and from each in shard order, so that few shards
    /// are incomplete for long.
    pub fn request_chunks(&mut self, context: &mut Context, groups: &mut [Group]) {
        let may_request = !self.is_paused
            && !context.is_store_stalled
            && context.metrics.transfer_bytes < self.byte_limit;
        let requested = groups.iter().filter(|group| group.has_chunk_request());
        let mut sources = Vec::from_iter(requested.filter_map(Group::get_chunk_source));
        for max_count in (1..=MAX_OUTSTANDING_CHUNKS).filter(|_| may_request) {
            for group in &mut *groups {
                if sources.len() < MAX_OUTSTANDING_CHUNKS
                    && let Some(source) = group.get_chunk_source()
                    && sources.iter().filter(|&&other| other == source).count() < max_count
                    && group.request_chunk(context, self.last_request_id + 1)
                {
                    sources.push(source);
                    self.last_request_id += 1;
                }
            }
        }
        let is_idle = may_request && sources.is_empty();
        let is_due = |tick: &mut u64| is_idle || context.tick >= *tick + MAX_CHECKPOINT_DELAY_TICKS;
        if context.transfer_end_tick.take_if(is_due).is_some() {
            context.outputs.push_back(Output::CheckpointRequired);
        }
    }
}

impl Replication {
    /// A node that has caught up stays listed for as long as a handover of all shards would take. Its
    /// clients, which may still be arriving here, then do not move twice at once.
    pub(super) fn update_lagging_nodes(&mut self) {
        let (context, groups) = (&mut self.context, self.groups.iter());
        let nodes = groups
            .clone()
            .flat_map(|group| group.list_lagging_nodes(context));
        let entries = Vec::from_iter(nodes.map(|node| (node, context.tick)));
        context.lagging_nodes.extend(entries);
        let hold_ticks =
            groups.filter(|group| group.is_serving()).count() / self.max_handovers_per_tick;
        context
            .lagging_nodes
            .retain(|_, tick| context.tick <= *tick + hold_ticks as u64);
    }

    /// Evicts first the entries that no reachable replica needs, then any. Each affected shard costs
    /// a transfer, so the shards that are affected already go first, then the largest logs.
    pub(super) fn enforce_retention_budget(&mut self) {
        let budget = self.context.config.max_retained_bytes;
        let mut total_bytes: usize = self.groups.iter().map(Group::get_retained_bytes).sum();
        if total_bytes <= budget {
            return;
        }
        let mut groups: Vec<&mut Group> = self.groups.iter_mut().collect();
        groups.sort_by_key(|group| {
            Reverse((group.has_evicted_entries(), group.get_retained_bytes()))
        });
        let catch_up_budget = budget.saturating_mul(CATCH_UP_RETENTION_FACTOR);
        for (limit, protects_reachable) in [(budget, true), (catch_up_budget, false)] {
            if total_bytes <= limit {
                continue;
            }
            // Evicting down to `budget` leaves transfers time to reach the start of the log.
            for group in &mut groups {
                if total_bytes <= budget {
                    break;
                }
                let is_protected =
                    |node| protects_reachable && self.context.peers.is_reachable(node);
                let index = group.get_replicated_index(is_protected).unwrap_or(u64::MAX);
                total_bytes -= group.get_retained_bytes();
                group.evict_entries(&mut self.context, index);
                total_bytes += group.get_retained_bytes();
            }
        }
    }
}
