//! Downloads that wait for [the sweep](crate::sweep_state) to cover their thread.
//!
//! A session that has the earlier entries is not affected. Any other keeps uploading while it waits.

use std::collections::{BTreeMap, BTreeSet};

use cdg_wire::{Refusal, ThreadName};

use super::Distributor;
use crate::ConnectionId;
use crate::context::Context;
use crate::shard_host::{SessionKind, Thread, ThreadTable};

/// After this time the session is closed, which tells the client why it waits.
const MAX_WAIT_MS: u64 = 2000;
const MAX_REQUESTED_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct WithheldDownloads {
    /// When each has begun to wait.
    start_times_ms: BTreeMap<ConnectionId, u64>,
    requested_threads: BTreeSet<ThreadName>,
}

impl WithheldDownloads {
    fn request_scan(&mut self, thread: &Thread) {
        if self.requested_threads.len() < MAX_REQUESTED_COUNT {
            self.requested_threads.insert(thread.name.clone());
        }
    }
}

impl Distributor {
    /// Returns the threads for which a session has begun to wait since the last call.
    pub fn take_scan_requests(&mut self) -> BTreeSet<ThreadName> {
        std::mem::take(&mut self.withheld.requested_threads)
    }

    /// Refuses the barrier of a node's own replica, which serves the earlier entries to its users.
    pub(super) fn check_node_session(
        &mut self,
        context: &Context,
        thread: &Thread,
        connection: ConnectionId,
    ) -> Result<(), Refusal> {
        let identity = &context.connections[&connection].identity;
        if thread.get_unscanned_end() == 0 || !identity.is_node() || identity.is_scanner() {
            return Ok(());
        }
        self.withheld.request_scan(thread);
        Err(thread.create_scan_refusal())
    }

    pub(super) fn withhold_download(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        connection: ConnectionId,
    ) {
        let download = &self.downloads[&connection];
        let thread = &threads[download.thread];
        // The client of a fetch returns to its session on the host.
        if download.kind == SessionKind::Fetch {
            return context.refuse_connection(connection, thread.create_scan_refusal());
        }
        self.withheld.request_scan(thread);
        (self.withheld.start_times_ms.entry(connection)).or_insert(context.now_ms);
    }

    pub(super) fn resume_withheld_downloads(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
    ) {
        for (connection, start_ms) in std::mem::take(&mut self.withheld.start_times_ms) {
            let download = self.downloads.get(&connection);
            match download.and_then(|download| threads.get(download.thread)) {
                None => {}
                Some(thread) if thread.get_unscanned_end() == 0 => {
                    self.schedule_download(threads, connection)
                }
                Some(thread) if context.now_ms >= start_ms + MAX_WAIT_MS => {
                    context.refuse_connection(connection, thread.create_scan_refusal())
                }
                Some(_) => drop(self.withheld.start_times_ms.insert(connection, start_ms)),
            }
        }
    }
}
