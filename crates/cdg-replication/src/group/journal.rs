//! What a group keeps for replicas that lag: entries in memory, then a journal on disk.
//!
//! Before an entry that some replica lacks is evicted or covered by a checkpoint, the driver stores
//! the keys that it wrote. That replica later receives the current values of those keys. The journal
//! holds no values, so it is small and needs no erasure.

use super::Group;
use crate::config::{ANNOUNCEMENT_TICKS, TICK_INTERVAL_MS};
use crate::context::Context;
use crate::format::group_base::JournalRange;
use crate::replica_set::LogPosition;
use crate::{JournalAppend, Output};

/// A replica that is unreachable for longer copies the whole shard.
const MAX_JOURNAL_TICKS: u64 = 24 * 60 * 60 * 1000 / TICK_INTERVAL_MS;
/// A replica lags if the log was not truncated for this long.
const LAG_TICKS: u64 = 3 * ANNOUNCEMENT_TICKS;

#[derive(Default)]
pub(super) struct Journal {
    pub range: Option<JournalRange>,
    /// When the log was last truncated or empty.
    truncation_tick: u64,
    /// When all replicas were last reachable.
    contact_tick: u64,
}

impl Journal {
    pub fn new(range: Option<JournalRange>) -> Self {
        Self {
            range,
            ..Self::default()
        }
    }
}

impl Group {
    pub fn get_retained_bytes(&self) -> usize {
        self.raft.store().get_memory_bytes()
    }

    /// Whether a lagging replica probably needs a transfer already, whatever else is retained.
    pub fn has_evicted_entries(&self) -> bool {
        self.get_journal_start() != self.raft.store().get_base()
    }

    /// Moves the applied entries up to `index` from memory to the journal.
    pub fn evict_entries(&mut self, context: &mut Context, index: u64) {
        let index = index.min(self.raft.raft_log.applied);
        if let Some(append) = self.extend_journal(index) {
            context.emit_for_shard(self.id, Output::AppendJournal(append));
        }
        self.raft.mut_store().truncate_prefix(index);
    }

    /// Journals the entries that a restart from a new checkpoint would lose, if a replica lags.
    pub(super) fn journal_retained_entries(&mut self, context: &Context) -> Option<JournalAppend> {
        let is_lagging = self.journal.range.is_some()
            || context.tick >= self.journal.truncation_tick + LAG_TICKS;
        is_lagging.then(|| self.extend_journal(self.raft.raft_log.applied))?
    }

    pub(super) fn get_journal_start(&self) -> LogPosition {
        self.journal
            .range
            .map_or(self.raft.store().get_base(), |range| range.start)
    }

    /// Drops the applied entries up to `replicated_index`, which every replica has.
    pub(super) fn truncate_log(&mut self, context: &mut Context, replicated_index: u64) {
        // A witness never sends its entries.
        let replicated_index = if self.is_witness() {
            u64::MAX
        } else {
            replicated_index
        };
        let log = &mut self.raft.raft_log;
        let (index, base_index) = (
            replicated_index.min(log.applied),
            log.store.get_base().index,
        );
        if index > base_index || base_index == log.applied {
            self.journal.truncation_tick = context.tick;
        }
        log.store.truncate_prefix(index);
        if self
            .replicas
            .list_nodes()
            .all(|node| context.peers.is_reachable(node))
        {
            self.journal.contact_tick = context.tick;
        }
        let is_expired = context.tick >= self.journal.contact_tick + MAX_JOURNAL_TICKS;
        if is_expired
            || self
                .journal
                .range
                .is_some_and(|range| replicated_index >= range.last_index)
        {
            self.clear_journal(context);
        }
    }

    pub fn clear_journal(&mut self, context: &mut Context) {
        self.journal.contact_tick = context.tick;
        if self.journal.range.take().is_some() {
            self.state_version += 1;
            context.emit_for_shard(self.id, Output::ClearJournal { shard: self.id });
        }
    }

    fn extend_journal(&mut self, last_index: u64) -> Option<JournalAppend> {
        let start = self.get_journal_start();
        let first_index = self
            .journal
            .range
            .map_or(start.index, |range| range.last_index)
            + 1;
        if first_index > last_index || self.is_replacing_log() || self.is_witness() {
            return None;
        }
        self.journal.range = Some(JournalRange { start, last_index });
        let entries = self.raft.store().list_entries(first_index..last_index + 1);
        let entries = entries.filter(|entry| !entry.data.is_empty());
        let entries = Vec::from_iter(entries.map(|entry| (entry.index, entry.data.clone())));
        (!entries.is_empty()).then_some(JournalAppend {
            shard: self.id,
            entries,
        })
    }
}
