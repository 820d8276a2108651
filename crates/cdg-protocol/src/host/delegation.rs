//! Delegation: sharing the large downloads of a busy thread between its host and the followers.
//!
//! Sessions get a source in round-robin order. Nodes and links differ in speed, so a source that
//! runs out of downloads later takes some from the source that has the most.

use std::collections::BTreeSet;

use super::thread_table::ThreadId;
use super::{ConnectionId, Host};
use crate::wire::ServerFrame;

/// The followers count from 1.
const HOST_INDEX: usize = 0;
const BALANCE_INTERVAL_MS: u64 = 20;
/// A move costs a few round trips, so a session keeps its source for at least this long.
const MIN_ASSIGNMENT_MS: u64 = 200;
/// Sessions move while one source has 1.5 times the downloads of another, plus this many.
const BALANCE_TOLERANCE: usize = 2;

#[derive(Default)]
pub(super) struct Balancer {
    assignment_count: usize,
    /// The threads that may have downloads with a source.
    threads: BTreeSet<ThreadId>,
    next_balance_ms: u64,
}

/// The node that serves one session's large downloads.
#[derive(Default)]
pub(super) struct Source {
    index: Option<usize>,
    /// The session is not moved before this time.
    movable_ms: u64,
    /// The source index and the end offset of the range that the client is fetching.
    delegation: Option<(usize, u64)>,
}

impl Source {
    pub fn is_delegated(&self) -> bool {
        self.delegation.is_some()
    }

    /// Records that the client fetched up to `offset`. Returns false if nothing was delegated.
    pub fn end_delegation(&mut self, offset: u64) -> bool {
        let Some((index, end_offset)) = self.delegation.take() else {
            return false;
        };
        if offset < end_offset && self.index == Some(index) {
            // The follower failed this client, so the host serves the rest of the session.
            (self.index, self.movable_ms) = (Some(HOST_INDEX), u64::MAX);
        }
        true
    }

    fn assign_index(&mut self, index: usize, now_ms: u64) -> usize {
        self.movable_ms = now_ms + MIN_ASSIGNMENT_MS;
        *self.index.insert(index)
    }
}

impl Host {
    /// Delegates the session's download if its source is a follower, and returns whether it did.
    pub(super) fn delegate_download(&mut self, connection: ConnectionId) -> bool {
        let Some(session) = self
            .connections
            .get_mut(&connection)
            .and_then(|state| state.session.as_mut())
        else {
            return false;
        };
        let Some(thread) = self.threads.get_mut(session.thread) else {
            return false;
        };
        let (followers, source) = (
            &self.shards[thread.log.shard as usize].route.followers,
            &mut session.download.source,
        );
        self.balancer.threads.insert(session.thread);
        let index = source
            .index
            .filter(|&index| index <= followers.len())
            .unwrap_or_else(|| {
                self.balancer.assignment_count += 1;
                source.assign_index(
                    self.balancer.assignment_count % (followers.len() + 1),
                    self.now_ms,
                )
            });
        if index == HOST_INDEX {
            return false;
        }
        let end_offset = thread.index.committed.offset;
        source.delegation = Some((index, end_offset));
        self.outbox.metrics.delegation_count += 1;
        self.outbox.send_frame(
            connection,
            ServerFrame::Delegate {
                address: followers[index - 1].clone(),
                end_offset,
            },
        );
        true
    }

    pub(super) fn balance_downloads(&mut self) {
        if self.now_ms < self.balancer.next_balance_ms {
            return;
        }
        self.balancer.next_balance_ms = self.now_ms + BALANCE_INTERVAL_MS;
        for thread in std::mem::take(&mut self.balancer.threads) {
            let mut groups = self.group_downloads_by_source(thread);
            if groups.iter().any(|group| !group.is_empty()) {
                self.balancer.threads.insert(thread);
            }
            while self.move_download(&mut groups).is_some() {}
        }
    }

    /// Lists the thread's unfinished downloads for each source index.
    fn group_downloads_by_source(&mut self, id: ThreadId) -> Vec<Vec<ConnectionId>> {
        let Some(thread) = self.threads.get_mut(id) else {
            return Vec::new();
        };
        let mut groups =
            vec![Vec::new(); self.shards[thread.log.shard as usize].route.followers.len() + 1];
        for connection in thread.sessions.clone() {
            if let Some(context) = self
                .find_session(connection)
                .filter(|context| context.is_behind())
                && let Some(group) = context
                    .session
                    .download
                    .source
                    .index
                    .and_then(|index| groups.get_mut(index))
            {
                group.push(connection);
            }
        }
        groups
    }

    /// Moves one download from the largest of `groups` to the smallest, if they are uneven.
    fn move_download(&mut self, groups: &mut [Vec<ConnectionId>]) -> Option<ConnectionId> {
        let from = (0..groups.len()).max_by_key(|&index| groups[index].len())?;
        let to = (0..groups.len()).min_by_key(|&index| groups[index].len())?;
        if groups[from].len() <= groups[to].len() * 3 / 2 + BALANCE_TOLERANCE {
            return None;
        }
        let now_ms = self.now_ms;
        // The download that is furthest behind gains the most.
        let get_movable_offset = |&connection: &ConnectionId| {
            let download = &self.find_session(connection)?.session.download;
            (download.source.movable_ms <= now_ms).then_some((download.next_offset, connection))
        };
        let (_, connection) = groups[from].iter().filter_map(get_movable_offset).min()?;
        groups[from].retain(|&other| other != connection);
        groups[to].push(connection);
        let context = self.find_session(connection)?;
        context.session.download.source.assign_index(to, now_ms);
        if context.session.download.source.is_delegated() {
            context.outbox.send_frame(connection, ServerFrame::Recall);
        }
        Some(connection)
    }
}
