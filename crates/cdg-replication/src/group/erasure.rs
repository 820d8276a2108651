//! Which erasures a replica may lack, and how they reach a replica whose disk is full.
//!
//! Such a replica accepts no entries, so its leader moves those that it lacks to the journal. The
//! replica then reads the journal ahead of its transfer, and applies only the erasures.

use super::Group;
use crate::context::Context;
use crate::{Condition, NodeId};

/// A longer backlog of entries is assumed to hold an erasure.
const MAX_EXAMINED_ENTRY_COUNT: u64 = 4096;

impl Group {
    /// On a leader, evicts the entries that a follower refuses because its disk is full.
    pub(super) fn journal_refused_entries(&mut self, context: &mut Context) {
        let is_refusing = |node| {
            self.must_preserve_disk_space(context, node) && !self.is_caught_up(context, node)
        };
        if self.replicas.list_nodes().any(is_refusing)
            && let Some(index) = self
                .get_replicated_index(|node| context.peers.is_reachable(node) && !is_refusing(node))
        {
            self.evict_entries(context, index);
        }
    }

    /// Whether this node's disk may hold data that a committed entry erases. A follower cannot know of
    /// an entry in transit, so its leader answers for that.
    pub fn may_lack_erasures(&self, context: &Context) -> bool {
        if !self.is_replica() {
            return false;
        }
        let is_current = self.is_readable()
            && self.replicas.voters.contains(&self.raft.id)
            && self.get_health(context).is_serving
            && !context.has_any_condition(Condition::FullDisk | Condition::StalledDisk);
        let log = &self.raft.raft_log;
        // A follower that is recovering or needs a transfer reports that itself.
        let min_index = log.store.get_base().index.max(1);
        let is_following = |node: NodeId| {
            context.peers.is_reachable(node) && self.get_matched_index(node) >= min_index
        };
        let index = self
            .get_replicated_index(is_following)
            .map_or(log.applied, |index| index.min(log.applied));
        !is_current
            || log.last_index() - index > MAX_EXAMINED_ENTRY_COUNT
            || log
                .store
                .list_entries(index + 1..log.unstable.offset)
                .chain(&log.unstable.entries)
                .any(|entry| {
                    !entry.data.is_empty()
                        && (context.config.extract_erasures)(&entry.data).is_some()
                })
    }
}
