//! What a process leaves in its restart marker, so that its successor need not recover.
//!
//! The next process resumes from this state only if the disk has everything that was synced. That
//! process is then equivalent to a paused one that has lost its unsynced data, provided that:
//!
//! - It keeps the floors. A floor is published once the term and vote of its recovery are synced, and is
//!   raised or withdrawn before any later record is written.
//! - Its incarnation is the immediate successor: the same number, and the next nonce. Every peer that would
//!   have refused the paused process for a replacement refuses this one too.
//!
//! With an older disk, the next process keeps only the epochs. They show that it has lost a forced recovery.

use std::mem;

use bytes::Bytes;

use crate::format::resume_state::ResumeState;
use crate::incarnation::Incarnation;
use crate::replica_set::LogPosition;
use crate::{Config, GroupId};

pub(crate) struct ResumeTracker {
    state: ResumeState,
    is_changed: bool,
}

fn decode_previous_state(config: &Config) -> Option<ResumeState> {
    ResumeState::decode(config, config.resume_state.as_ref()?)
        .inspect_err(|error| tracing::warn!(%error, "cannot decode the restart marker"))
        .ok()
}

impl ResumeTracker {
    /// For a process that recovers every group.
    pub fn new(config: &Config, incarnation: Incarnation) -> Self {
        let group_count = config.shard_count as usize + 1;
        let state = ResumeState {
            synced_incarnation: incarnation,
            last_nonce: incarnation.nonce,
            floors: vec![None; group_count],
            epochs: decode_previous_state(config)
                .map_or_else(|| vec![0; group_count], |previous| previous.epochs),
        };
        Self {
            state,
            is_changed: true,
        }
    }

    /// Continues `config.resume_state`. Returns `None` if the node has been superseded, or if another
    /// process has used the disk, whose own incarnation is `stored`.
    pub fn resume(config: &Config, stored: Incarnation) -> Option<Self> {
        let previous = decode_previous_state(config).filter(|_| config.is_disk_current)?;
        let is_current = (previous.synced_incarnation..=previous.get_incarnation())
            .contains(&stored)
            && stored.number > config.superseding_incarnation;
        let state = ResumeState {
            synced_incarnation: stored,
            last_nonce: previous.last_nonce.checked_add(1)?,
            ..previous
        };
        is_current.then_some(Self {
            state,
            is_changed: true,
        })
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.state.get_incarnation()
    }

    /// Call after each sync. The first record of a process holds its incarnation.
    pub fn handle_persisted(&mut self) {
        let ResumeState {
            synced_incarnation,
            last_nonce,
            ..
        } = &mut self.state;
        self.is_changed |= mem::replace(&mut synced_incarnation.nonce, *last_nonce) != *last_nonce;
    }

    pub fn get_floor(&self, group: GroupId) -> Option<LogPosition> {
        self.state.floors[group as usize]
    }

    pub fn set_floor(&mut self, group: GroupId, floor: Option<LogPosition>) {
        self.is_changed |= mem::replace(&mut self.state.floors[group as usize], floor) != floor;
    }

    pub fn get_epoch(&self, group: GroupId) -> u64 {
        self.state.epochs[group as usize]
    }

    pub fn raise_epoch(&mut self, group: GroupId, epoch: u64) {
        if epoch > self.get_epoch(group) {
            (self.state.epochs[group as usize], self.is_changed) = (epoch, true);
        }
    }

    /// Returns the encoded state if it has changed since the last call.
    pub fn take_change(&mut self) -> Option<Bytes> {
        mem::take(&mut self.is_changed).then(|| self.state.encode())
    }
}
