//! The large downloads that wait for capacity on the node's link.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::ConnectionId;
use super::thread_table::ThreadId;

/// Serves threads in round-robin order, and the sessions of each thread likewise. A storm therefore
/// delays another thread's download as much as one session would.
#[derive(Default)]
pub(super) struct BulkQueue {
    threads: VecDeque<ThreadId>,
    sessions: FxHashMap<ThreadId, VecDeque<ConnectionId>>,
    /// `None` if the driver sets no quota.
    quota_bytes: Option<usize>,
    sent_bytes: usize,
}

impl BulkQueue {
    pub fn replace_quota(&mut self, byte_count: usize) -> usize {
        self.quota_bytes = Some(byte_count);
        std::mem::take(&mut self.sent_bytes)
    }

    pub fn record_sent_bytes(&mut self, byte_count: usize) {
        self.sent_bytes = self.sent_bytes.saturating_add(byte_count);
    }

    pub fn is_ready(&self) -> bool {
        !self.threads.is_empty() && self.quota_bytes.is_none_or(|quota| self.sent_bytes < quota)
    }

    pub fn push_session(&mut self, thread: ThreadId, connection: ConnectionId) {
        let sessions = self.sessions.entry(thread).or_default();
        if sessions.is_empty() {
            self.threads.push_back(thread);
        }
        sessions.push_back(connection);
    }

    /// Returns the next session, unless the quota is used up.
    pub fn pop_session(&mut self) -> Option<ConnectionId> {
        if !self.is_ready() {
            return None;
        }
        let thread = self.threads.pop_front()?;
        let sessions = self.sessions.get_mut(&thread)?;
        let connection = sessions.pop_front();
        if sessions.is_empty() {
            self.sessions.remove(&thread);
        } else {
            self.threads.push_back(thread);
        }
        connection
    }
}
