//! Decides which writes the node accepts, from its uncommitted bytes and its disk space.

use std::collections::BTreeSet;

use cdg_wire::{Refusal, ShardId};

use crate::config::HostConfig;
use crate::disk_headroom::DiskHeadroom;

pub(crate) const OVERLOAD_RETRY_DELAY_MS: u32 = 100;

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
        Self {
            max_pending_bytes: config.max_pending_bytes,
            migration_step_bytes: config.rewrite_step_bytes,
            pending_bytes: 0,
            overload_reason: None,
            upload_refusal: None,
            shards_without_space: BTreeSet::new(),
            disk_headroom: DiskHeadroom::Ample,
            migrated_bytes: 0,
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
        if headroom != DiskHeadroom::Exhausted {
            self.migrated_bytes = 0;
        }
    }

    pub fn record_migrated_bytes(&mut self, byte_count: usize) {
        self.migrated_bytes += byte_count;
    }

    /// Without headroom, small steps continue up to the size of a full one, and so share an erasure.
    pub fn may_start_migration_step(&self) -> bool {
        self.overload_reason.is_none()
            && (self.disk_headroom != DiskHeadroom::Exhausted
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
