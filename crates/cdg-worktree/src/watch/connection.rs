//! The watcher's live sync of one thread.

use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use cdg_client::Store;
use cdg_client::sync::{
    Cause, ServerConfig, SyncDriver, SyncError, SyncReport, SyncTimeout, Until,
};

use super::{FailureFilter, RETRY_DELAY, Reporter, WatchEvent};
use crate::error::{Error, Result};
use crate::threads::LocalThread;
use crate::worktree::start_sync_driver;

const SYNC_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(15));
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

pub struct Connection {
    thread: LocalThread,
    server: ServerConfig,
    state: State,
    failure: FailureFilter,
}

enum State {
    Idle {
        start_time: Instant,
    },
    /// Another thread waits for the host, so that recording does not.
    Claiming(Receiver<Result<(LocalThread, Store)>>),
    Live(Box<LiveSync>),
}

struct LiveSync {
    store: Store,
    driver: SyncDriver,

    is_connected: bool,
    /// The result of the sync that follows each connection.
    pending_sync: Option<Receiver<Result<SyncReport, SyncError>>>,
    has_finished_sync: bool,
    has_succeeded: bool,
    reported_pending_bytes: u64,
    next_progress_time: Instant,
}

/// Syncs `store` once.
pub fn sync_store(store: &Store, server: &ServerConfig) -> Result<SyncReport> {
    Ok(start_sync_driver(store, server)?.sync_until(Until::Files, SYNC_TIMEOUT)?)
}

impl Connection {
    pub fn new(thread: &LocalThread, server: &ServerConfig) -> Self {
        Self {
            thread: thread.clone(),
            server: server.clone(),
            state: State::Idle {
                start_time: Instant::now(),
            },
            failure: FailureFilter::default(),
        }
    }

    pub fn get_thread(&self) -> &LocalThread {
        &self.thread
    }

    pub fn get_driver(&self) -> Option<&SyncDriver> {
        match &self.state {
            State::Live(live) => Some(&live.driver),
            _ => None,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.0.is_some()
    }

    /// Returns whether the host has answered the last attempt that the thread was deleted.
    pub fn is_thread_deleted(&self) -> bool {
        let last_error = (self.get_driver()).and_then(|driver| driver.get_status().last_error);
        self.has_failed() && matches!(last_error, Some(SyncError::NotFound(_)))
    }

    /// Returns whether it has no connection, or the host has refused its sync.
    pub fn is_blocked(&self) -> bool {
        match &self.state {
            State::Live(live) if live.is_connected => live.has_finished_sync && !live.has_succeeded,
            _ => self.has_failed(),
        }
    }

    /// Returns whether the host may lack a delta of the store.
    pub fn is_uploading(&self) -> bool {
        match &self.state {
            State::Live(live) => {
                !live.has_succeeded
                    || live
                        .store
                        .get_counts()
                        .is_ok_and(|counts| counts.unacknowledged_count > 0)
            }
            _ => true,
        }
    }

    /// Returns whether the first sync after a connection has just finished.
    pub fn run_tick(&mut self, report: Reporter<'_>) -> bool {
        match &mut self.state {
            State::Idle { start_time } if Instant::now() >= *start_time => {
                let ((sender, receiver), thread, server) =
                    (channel(), self.thread.clone(), self.server.clone());
                std::thread::spawn(move || {
                    sender
                        .send(thread.claim_store(|store| sync_store(store, &server).map(drop)))
                        .ok()
                });
                self.state = State::Claiming(receiver);
            }
            State::Claiming(receiver) if let Ok(result) = receiver.try_recv() => {
                if let Err(Error::Sync(error)) = &result {
                    self.failure
                        .check_result(self.thread.note_sync(Err(error)), report);
                }
                let result =
                    result.and_then(|(thread, store)| self.start_live_sync(thread, store, report));
                self.state = self
                    .failure
                    .check_result(result, report)
                    .unwrap_or(State::Idle {
                        start_time: Instant::now() + RETRY_DELAY,
                    });
            }
            State::Live(live) if live.needs_claim() => {
                self.state = State::Idle {
                    start_time: Instant::now(),
                }
            }
            State::Live(live) => return live.run_tick(&self.thread, &mut self.failure, report),
            _ => {}
        }
        false
    }

    fn start_live_sync(
        &mut self,
        thread: LocalThread,
        store: Store,
        report: Reporter<'_>,
    ) -> Result<State> {
        if thread.get_name() != self.thread.get_name() {
            report(WatchEvent::Renamed(&thread));
        }
        self.thread = thread;
        let reported_pending_bytes = store.get_counts()?.pending_transcript_bytes;
        let driver = start_sync_driver(&store, &self.server)?;
        driver.set_live_until(Some(Until::Files));
        Ok(State::Live(Box::new(LiveSync {
            store,
            driver,
            is_connected: false,
            pending_sync: None,
            has_finished_sync: false,
            has_succeeded: false,
            reported_pending_bytes,
            next_progress_time: Instant::now(),
        })))
    }
}

impl LiveSync {
    fn needs_claim(&self) -> bool {
        self.driver.get_status().last_error == Some(SyncError::Invalid(Cause::UnconfirmedName))
    }

    fn run_tick(
        &mut self,
        thread: &LocalThread,
        failure: &mut FailureFilter,
        report: Reporter<'_>,
    ) -> bool {
        let status = self.driver.get_status();
        let was_connected = std::mem::replace(&mut self.is_connected, status.is_connected);
        if status.is_connected && !was_connected {
            (failure.0, self.has_finished_sync) = (None, false);
            report(WatchEvent::Connected(thread));
        } else if let (false, Some(error), None) =
            (status.is_connected, status.last_error, &failure.0)
        {
            failure.check_result(thread.note_sync(Err(&error)), report);
            failure.report_failure(format!("not connected: {error}"), report);
        }
        if Instant::now() >= self.next_progress_time
            && let Ok(counts) = self.store.get_counts()
        {
            self.next_progress_time = Instant::now() + PROGRESS_INTERVAL;
            let byte_count = counts.pending_transcript_bytes;
            if std::mem::replace(&mut self.reported_pending_bytes, byte_count) != byte_count {
                report(WatchEvent::TranscriptProgress(thread, byte_count));
            }
        }
        match &self.pending_sync {
            None if self.is_connected && !self.has_finished_sync => {
                let (sender, receiver) = channel();
                self.driver
                    .start_sync_until(Until::Files, SYNC_TIMEOUT, move |result| {
                        drop(sender.send(result))
                    });
                self.pending_sync = Some(receiver);
            }
            Some(receiver) if let Ok(result) = receiver.try_recv() => {
                failure.check_result(thread.note_sync(result.as_ref()), report);
                // Only a timeout is worth repeating on this connection.
                (self.pending_sync, self.has_finished_sync) =
                    (None, !matches!(result, Err(SyncError::Unavailable { .. })));
                self.has_succeeded = result.is_ok();
                return self.has_succeeded;
            }
            _ => {}
        }
        false
    }
}
