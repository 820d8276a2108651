//! The in-memory tail of a group's log, and the construction of the Raft instance over it.
//!
//! The node log on disk is read only at start. Entries stay here until every replica has them or
//! the retention budget is exceeded.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, Raft, RaftState, Storage, StorageError};

use crate::NodeId;
use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS, MAX_APPEND_BYTES};
use crate::format::{ControlEntry, MIN_SHARED_PAYLOAD_BYTES};
use crate::history::History;
use crate::replica_set::{LogPosition, ReplicaSet};

/// Unacknowledged append messages for each follower of one group.
pub(super) const MAX_INFLIGHT_APPENDS: usize = 128;
/// The capacity that an empty log keeps.
const MIN_ENTRY_CAPACITY: usize = 64;

#[derive(Default)]
pub(crate) struct ReplicaLog {
    /// Position of the entry before the first one in `entries`; zero for a replica without data.
    base: LogPosition,
    /// No payload up to `base` has a later term.
    base_write_term: u64,
    entries: VecDeque<Entry>,
    memory_bytes: usize,
    /// Replica sets in `entries` that are not known to be committed, in log order.
    proposed_sets: Vec<ReplicaSet>,
    /// The history at the time of construction, then that of each recovery entry, with its index.
    histories: Vec<(u64, History)>,
    /// Read once, by `Raft::new`.
    initial_state: RaftState,
}

fn get_memory_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len() + entry.context.len()
}

impl ReplicaLog {
    pub fn new(base: LogPosition, history: History) -> Self {
        Self {
            base,
            base_write_term: base.term,
            histories: vec![(0, history)],
            ..Self::default()
        }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.entries.back().map_or(self.base, LogPosition::from)
    }

    /// No payload of this log, including its dropped prefix, has a later term.
    pub(super) fn get_last_write_term(&self) -> u64 {
        let last_write = self.entries.iter().rfind(|entry| !entry.data.is_empty());
        last_write.map_or(self.base_write_term, |entry| entry.term)
    }

    pub(super) fn get_base(&self) -> LogPosition {
        self.base
    }

    /// The history of the log up to `index`.
    pub(super) fn get_history(&self, index: u64) -> History {
        let found = self.histories.iter().rfind(|(start, _)| *start <= index);
        found
            .map(|(_, history)| history.clone())
            .unwrap_or_default()
    }

    /// Appends `entry`, replacing any entries from its index on.
    pub fn append_entry(&mut self, entry: Entry) {
        while let Some(replaced) = self.entries.pop_back_if(|last| last.index >= entry.index) {
            self.memory_bytes -= get_memory_bytes(&replaced);
            self.proposed_sets
                .pop_if(|replicas| replicas.position.index == replaced.index);
            self.histories.pop_if(|(index, _)| *index == replaced.index);
        }
        assert_eq!(
            entry.index,
            self.get_last_position().index + 1,
            "gap in the log"
        );
        match ControlEntry::decode(&entry).expect("entries are validated when decoded") {
            Some(ControlEntry::Replicas(replicas)) => self.proposed_sets.push(replicas),
            Some(ControlEntry::Recovery(history)) => self.histories.push((entry.index, history)),
            None => {}
        }
        self.memory_bytes += get_memory_bytes(&entry);
        self.entries.push_back(entry);
    }

    /// Drops the entries up to and including `index`.
    pub(super) fn truncate_prefix(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_front_if(|first| first.index <= index) {
            self.memory_bytes -= get_memory_bytes(&entry);
            self.base = LogPosition::from(&entry);
            if !entry.data.is_empty() {
                self.base_write_term = entry.term;
            }
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(MIN_ENTRY_CAPACITY);
        }
    }

    pub(super) fn list_entries(&self, indexes: Range<u64>) -> impl Iterator<Item = &Entry> {
        let to_offset = |index: u64| (index - self.base.index - 1) as usize;
        self.entries
            .range(to_offset(indexes.start)..to_offset(indexes.end))
    }

    /// Lists the payloads of the entries after `index`.
    pub fn list_payloads(&self, index: u64) -> Vec<Bytes> {
        let entries =
            (self.entries.iter()).filter(|entry| entry.index > index && !entry.data.is_empty());
        entries.map(|entry| entry.data.clone()).collect()
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(super) fn get_proposed_set(&self) -> Option<&ReplicaSet> {
        self.proposed_sets.last()
    }

    /// Removes and returns the oldest proposed set if it is committed. A set with a successor is
    /// committed whatever `commit_index` is, because leaders propose one change at a time.
    pub(super) fn take_committed_set(&mut self, commit_index: u64) -> Option<ReplicaSet> {
        let oldest = self.proposed_sets.first()?;
        let is_committed = oldest.position.index <= commit_index || self.proposed_sets.len() > 1;
        is_committed.then(|| self.proposed_sets.remove(0))
    }

    pub(super) fn into_raft(
        mut self,
        node: NodeId,
        hard_state: HardState,
        replicas: &ReplicaSet,
    ) -> Raft<Self> {
        let config = raft::Config {
            id: node,
            election_tick: ELECTION_TICKS as usize,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            max_size_per_msg: MAX_APPEND_BYTES as u64,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            check_quorum: true,
            pre_vote: true,
            // Followers learn the commit index from the next append or heartbeat.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let conf_state = ConfState::from((replicas.voters.clone(), replicas.learners.clone()));
        self.initial_state = RaftState {
            hard_state,
            conf_state,
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Raft::new(&config, self, &logger).expect("the settings and the replica set are validated")
    }
}

impl Storage for ReplicaLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let mut total_bytes = 0u64;
        let entries = self.list_entries(low..high).take_while(|entry| {
            // A large entry fills its message, and so its packet.
            total_bytes = total_bytes.saturating_add(match entry.data.len() {
                MIN_SHARED_PAYLOAD_BYTES.. => max_bytes,
                _ => get_memory_bytes(entry) as u64,
            });
            entry.index == low || total_bytes <= max_bytes
        });
        Ok(entries.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index
            .checked_sub(self.base.index)
            .ok_or(StorageError::Compacted)?
        {
            0 => Ok(self.base.term),
            offset => Ok(self
                .entries
                .get(offset as usize - 1)
                .ok_or(StorageError::Unavailable)?
                .term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// The snapshot has no data: it offers a shard transfer that resumes the log at `base`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.base.term, self.base.index);
        Ok(snapshot)
    }
}
