//! Admission control: which writes the node accepts, and when the large ones proceed.
//!
//! A large upload passes two stages. Each has a [`ByteWindow`], and both have the same rule: wait
//! for a grant, and release it when the stage ends or times out.
//!
//! | Stage | Starts with | Ends with | Without its window |
//! | --- | --- | --- | --- |
//! | Transfer | The reply to the announcement of a chunk | The chunk's last piece | Backlogs fill the node's link, exceed its memory, and all commit at the very end |
//! | Commit | The validation of a chunk or piece | Its commit | Live edits wait behind uploads in the workers, the replication connections and the log |
//!
//! Small uploads never wait. Beyond its memory or disk space, the node refuses uploads, and the client
//! offers them again.
//!
//! This is also the one definition of a *busy* node, at which downloads and joins give way.
//! See `journal/storm-admission.md`.

mod load;
mod window;

use std::collections::BTreeSet;

use cdg_wire::{Refusal, ShardId};

use self::load::{LoadState, WriteLoad};
use self::window::{ByteWindow, WaiterOrder};
use crate::config::HostConfig;
use crate::disk_headroom::DiskHeadroom;
use crate::{ConnectionId, ThreadId};

pub(crate) const OVERLOAD_RETRY_DELAY_MS: u32 = 100;

/// A slow or distant client keeps uploading after this time, but without its grant.
const CLIENT_TIMEOUT_MS: u64 = 50;
/// However long commits take, as on a slow disk, a window of uploads starts in each such time.
const COMMIT_TIMEOUT_MS: u64 = 30;
/// The commit window grows up to this factor while commits take less than their timeout.
const MAX_COMMIT_WINDOW_FACTOR: usize = 4;
/// Announced and uncommitted uploads together may take this many transfer windows.
const MAX_TRANSFER_WINDOW_COUNT: usize = 3;

/// The stages of a large upload, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Transfer,
    Commit,
}

/// What waits for a window.
#[derive(Clone, Copy)]
pub(crate) enum Waiter {
    /// The running step of a session.
    Step(ConnectionId),
    BlobTask(u64),
}

/// Bytes of a window. Pass it to [`AdmissionController::release_grant`] when its stage has ended;
/// otherwise it expires.
pub(crate) struct Grant {
    pub stage: Stage,
    id: u64,
}

pub(crate) enum Admission {
    /// The request is too small to need a grant.
    Exempt,
    Granted(Grant),
    /// [`AdmissionController::poll_grant`] will return the waiter.
    Queued,
}

/// The classes of writes, from the last that an overloaded node refuses to the first.
#[derive(Clone, Copy)]
pub(crate) enum WriteClass {
    /// Adds no data: a redaction or a digest.
    Essential,
    /// A few small edits.
    Live,
    Bulk,
}

pub(crate) struct AdmissionController {
    max_pending_bytes: usize,
    migration_step_bytes: usize,
    min_large_upload_bytes: usize,
    /// More pending bytes than this make the node busy. One client sends less.
    busy_pending_bytes: usize,
    /// Pending bytes beyond this count against the transfer window.
    max_uncounted_bytes: usize,
    now_ms: u64,
    load: LoadState,
    /// Indexed by [`Stage`].
    windows: [ByteWindow<Waiter>; 2],
    /// The size of the proposed writes and of the uploads that wait to be proposed.
    pub pending_bytes: usize,
    /// While either reason is set, the node accepts only essential writes.
    pub overload_reason: Option<&'static str>,
    pub upload_refusal: Option<&'static str>,
    /// Shards that accept only essential writes because no majority has disk space.
    pub shards_without_space: BTreeSet<ShardId>,
    disk_headroom: DiskHeadroom,
    /// What migrations have copied since the headroom became exhausted.
    migrated_bytes: usize,
}

impl AdmissionController {
    pub fn new(config: &HostConfig) -> Self {
        let transfer_bytes = config
            .transfer_window_bytes
            .min(config.max_pending_bytes / 4 / MAX_TRANSFER_WINDOW_COUNT);
        let commit_bytes = config.commit_window_bytes;
        Self {
            max_pending_bytes: config.max_pending_bytes,
            migration_step_bytes: config.rewrite_step_bytes,
            min_large_upload_bytes: config.min_large_upload_bytes,
            busy_pending_bytes: commit_bytes.min(MAX_TRANSFER_WINDOW_COUNT * transfer_bytes),
            max_uncounted_bytes: (MAX_TRANSFER_WINDOW_COUNT - 1) * transfer_bytes,
            now_ms: 0,
            load: LoadState::default(),
            windows: [
                // The slowest machines announce last. If they also uploaded last, they would be busy with
                // downloads by then, and all others would wait for them.
                ByteWindow::new(
                    transfer_bytes..=transfer_bytes,
                    CLIENT_TIMEOUT_MS,
                    WaiterOrder::Alternating,
                ),
                ByteWindow::new(
                    commit_bytes..=MAX_COMMIT_WINDOW_FACTOR * commit_bytes,
                    COMMIT_TIMEOUT_MS,
                    WaiterOrder::Arrival,
                ),
            ],
            pending_bytes: 0,
            overload_reason: None,
            upload_refusal: None,
            shards_without_space: BTreeSet::new(),
            disk_headroom: DiskHeadroom::Ample,
            migrated_bytes: 0,
        }
    }

    /// `has_waiting_jobs` is whether uploads may be waiting for a worker.
    pub fn handle_tick(&mut self, now_ms: u64, has_waiting_jobs: bool) {
        self.now_ms = now_ms;
        for window in &mut self.windows {
            window.expire_grants(now_ms);
        }
        let write_load = if self.pending_bytes > self.busy_pending_bytes {
            WriteLoad::High
        } else if has_waiting_jobs || self.windows.iter().any(ByteWindow::has_waiters) {
            WriteLoad::Queued
        } else {
            WriteLoad::Low
        };
        self.load.handle_tick(now_ms, write_load);
    }

    /// Returns whether a backlog of uploads needs the node's link and workers.
    pub fn is_busy(&self) -> bool {
        self.load.is_busy
    }

    /// Sets whether a leader is replicating its backlog to this node.
    pub fn set_receiving_backlog(&mut self, is_receiving: bool) {
        self.load.is_receiving_backlog = is_receiving;
    }

    /// Records that `connection` was asked for `delta_count` deltas.
    pub fn add_backlog(&mut self, connection: ConnectionId, delta_count: u64) {
        self.load.add_backlog(self.now_ms, connection, delta_count);
    }

    /// Records that `connection` has delivered its first upload or digest, or is closed.
    pub fn remove_backlog(&mut self, connection: ConnectionId) {
        self.load.remove_backlog(connection);
    }

    /// Returns what large downloads may send until the next tick.
    pub fn get_download_budget(&self) -> usize {
        self.load.get_download_budget()
    }

    pub fn record_download(&mut self, byte_count: usize) {
        self.load.record_download(byte_count);
    }

    /// Requests `byte_count` bytes of the window of `stage`. Waiters with one `queue` share a turn.
    pub fn request_bytes(
        &mut self,
        stage: Stage,
        queue: ThreadId,
        waiter: Waiter,
        byte_count: usize,
    ) -> Admission {
        if byte_count < self.min_large_upload_bytes {
            return Admission::Exempt;
        }
        let other_bytes = self.get_other_bytes(stage);
        match self.windows[stage as usize].request_bytes(
            self.now_ms,
            other_bytes,
            queue,
            waiter,
            byte_count,
        ) {
            Some(id) => Admission::Granted(Grant { stage, id }),
            None => Admission::Queued,
        }
    }

    /// Returns a waiter that may proceed.
    pub fn poll_grant(&mut self) -> Option<(Waiter, Grant)> {
        let stage = self.find_ready_stage()?;
        let (waiter, id) = self.windows[stage as usize].grant_next_waiter(self.now_ms)?;
        Some((waiter, Grant { stage, id }))
    }

    /// Returns the last stage that has a waiter and capacity for it.
    pub fn find_ready_stage(&self) -> Option<Stage> {
        [Stage::Commit, Stage::Transfer].into_iter().find(|&stage| {
            let window = &self.windows[stage as usize];
            window.has_waiters() && window.has_capacity(self.get_other_bytes(stage))
        })
    }

    pub fn release_grant(&mut self, grant: Option<Grant>) {
        if let Some(Grant { stage, id }) = grant {
            self.windows[stage as usize].release_grant(id);
        }
    }

    /// Returns the bytes that count against the window of `stage` without a grant. Clients are asked
    /// for less while the node has not committed what they have sent.
    fn get_other_bytes(&self, stage: Stage) -> usize {
        match stage {
            Stage::Transfer => self.pending_bytes.saturating_sub(self.max_uncounted_bytes),
            Stage::Commit => 0,
        }
    }

    pub fn has_capacity(&self, class: WriteClass, shard: ShardId) -> bool {
        let has_memory = self.pending_bytes < self.max_pending_bytes;
        match class {
            WriteClass::Essential => has_memory,
            WriteClass::Live => {
                has_memory && self.overload_reason.is_none() && self.has_disk_space(shard)
            }
            WriteClass::Bulk => self.has_bulk_capacity() && self.has_disk_space(shard),
        }
    }

    /// Returns whether a large write is admitted. The remaining capacity is for live edits.
    pub fn has_bulk_capacity(&self) -> bool {
        self.overload_reason.or(self.upload_refusal).is_none()
            && self.pending_bytes < self.max_pending_bytes / 4 * 3
    }

    pub fn has_disk_space(&self, shard: ShardId) -> bool {
        self.upload_refusal.is_none() && !self.shards_without_space.contains(&shard)
    }

    pub fn check_bulk_capacity(&self, shard: ShardId) -> Result<(), Refusal> {
        let has_disk_space = self.has_disk_space(shard);
        if self.has_bulk_capacity() && has_disk_space {
            return Ok(());
        }
        Err(Refusal::Retry {
            delay_ms: OVERLOAD_RETRY_DELAY_MS,
            reason: self
                .upload_refusal
                .or((!has_disk_space).then_some("no majority of the shard's nodes has disk space"))
                .or(self.overload_reason)
                .unwrap_or("the node is overloaded")
                .into(),
        })
    }

    pub fn get_disk_headroom(&self) -> DiskHeadroom {
        self.disk_headroom
    }

    pub fn set_disk_headroom(&mut self, headroom: DiskHeadroom) {
        self.disk_headroom = headroom;
        if headroom < DiskHeadroom::Exhausted {
            self.migrated_bytes = 0;
        }
    }

    pub fn record_migrated_bytes(&mut self, byte_count: usize) {
        self.migrated_bytes += byte_count;
    }

    /// Without headroom, small steps continue up to the size of a full one, and so share an erasure.
    pub fn may_start_migration_step(&self) -> bool {
        self.overload_reason.is_none()
            && (self.disk_headroom < DiskHeadroom::Exhausted
                || self.migrated_bytes < self.migration_step_bytes)
    }

    /// Admits `byte_count` bytes that another node migrates to `shard`, if an upload or an own step could
    /// start. Reads wait for them, so they must not stop with the uploads at the disk reserve.
    pub fn admit_migrated_bytes(
        &mut self,
        shard: ShardId,
        byte_count: usize,
    ) -> Result<(), Refusal> {
        if !self.may_start_migration_step() {
            self.check_bulk_capacity(shard)?;
        }
        self.migrated_bytes += byte_count;
        Ok(())
    }
}
