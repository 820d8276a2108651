//! Collects the audit log from its shards.

use std::collections::HashMap;

use cdg_host::audit::AuditEvent;
use cdg_node::ShardId;
use cdg_sync::SyncError;
use cdg_wire::get_thread_shard;

use super::query::{AuditFilter, AuditPage, AuditRequest};
use crate::admin::{AdminClient, AdminRequest};
use crate::tokens::TOKEN_SHARD;

/// The shards record one change of a retention policy or of a fingerprint within this time.
const POLICY_CHANGE_WINDOW_MS: u64 = 60_000;

impl AdminClient {
    /// Returns the events in the order of their times. It fails if a shard that may have one is unavailable.
    pub fn read_audit_log(&mut self, filter: &AuditFilter) -> Result<Vec<AuditEvent>, SyncError> {
        let shard_count = self.get_status()?.shards.len() as ShardId;
        let thread = filter
            .parse_thread()
            .map_err(|error| SyncError::Invalid(error.to_string().into()))?;
        let thread_shard = thread.map(|name| get_thread_shard(&name, shard_count));
        let shards = (0..shard_count)
            .filter(|&shard| shard == TOKEN_SHARD || thread_shard.is_none_or(|own| own == shard));
        let (mut cursors, mut events) = (
            Vec::from_iter(shards.map(|shard| (shard, Vec::new()))),
            Vec::new(),
        );
        while !cursors.is_empty() {
            let requests = cursors.iter().cloned().map(|(shard, start)| {
                AdminRequest::ReadAudit(AuditRequest {
                    shard,
                    start,
                    filter: filter.clone(),
                })
            });
            let pages: Vec<AuditPage> = self.exchange_json_batch(requests)?;
            for ((shard, _), mut page) in std::mem::take(&mut cursors).into_iter().zip(pages) {
                events.append(&mut page.events);
                cursors.extend(page.next_key.map(|key| (shard, key)));
            }
        }
        events.sort_by_key(|event| (event.time_ms, event.action as u8));
        let mut last_changes = HashMap::<_, AuditEvent>::new();
        events.retain(|event| {
            !event.is_policy_change()
                || (last_changes.insert((event.action, event.thread.clone()), event.clone()))
                    .is_none_or(|last| {
                        (&last.user, last.period_ms) != (&event.user, event.period_ms)
                            || event.time_ms - last.time_ms > POLICY_CHANGE_WINDOW_MS
                    })
        });
        Ok(events)
    }
}
