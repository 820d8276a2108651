//! What the steps of a [pass](super::passes) share.

use std::collections::BTreeMap;
use std::time::Instant;

use cdg_node::Node;
use cdg_wire::{ShardId, Version};
use parking_lot::Mutex;

use super::bucket::Bucket;
use super::pass_error::PassError;
use super::service::{Archive, FailedReads};
use super::verification::Verifier;
use crate::inbox::Inbox;

/// What a node keeps between inventories.
#[derive(Default)]
pub(super) struct InventoryState {
    pub expiry_time: Option<Instant>,
    /// The term and the time at which this node last advanced each shard's garbage clock.
    pub clock_times: BTreeMap<ShardId, (u64, Instant)>,
    /// The term in which this node last compared each shard with the current bucket.
    pub compared_terms: BTreeMap<ShardId, u64>,
    /// The objects that the bucket lists, but with other content.
    pub damaged_objects: FailedReads,
}

impl InventoryState {
    pub fn is_outdated(&self) -> bool {
        self.expiry_time.is_none_or(|time| time <= Instant::now())
    }
}

pub(super) struct Pass<'a> {
    pub archive: &'a Archive,
    pub bucket: &'a Bucket,
    pub inbox: &'a Inbox,
    pub shard_count: u32,
    pub inventory: &'a Mutex<InventoryState>,
    /// Whether threads with redactions are archived before they are idle, so that further recalls get disk space.
    pub includes_redacted: bool,
    pub verifier: Verifier<'a>,
}

/// Returns `None` unless `node` leads `shard`, and the cluster version allows archived chunks.
pub(super) fn get_archive_term(node: &Node, shard: ShardId) -> Option<u64> {
    (node.get_leader_term(shard)).filter(|_| node.get_version() >= Version::V4)
}

impl Pass<'_> {
    /// See [`get_archive_term`].
    pub async fn get_term(&self, shard: ShardId) -> Option<u64> {
        let term = self
            .inbox
            .call_node(move |node| get_archive_term(node, shard));
        term.await.ok()?
    }

    /// Call it before each step that deletes a copy.
    pub fn check_settings(&self) -> Result<(), PassError> {
        (self.archive.is_current(self.bucket).then_some(())).ok_or(PassError::SettingsChanged)
    }
}
