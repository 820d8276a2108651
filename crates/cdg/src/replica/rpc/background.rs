//! The work of `cdg rpc` that no request line triggers.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use cdg_client::Maintenance;
use parking_lot::FairMutex;

use super::event::{Event, FinishedSync};
use super::session::Session;

/// How often a subscriber's process looks for the commits of other processes.
const SUBSCRIPTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn run_background_loop(
    session: &FairMutex<Session>,
    events: Receiver<Event>,
    maintenance: &mut Maintenance,
) {
    let mut has_input_ended = false;
    let mut delay = SUBSCRIPTION_POLL_INTERVAL;
    let mut finished_syncs = Vec::new();
    loop {
        let first_event = events.recv_timeout(delay).ok();
        let mut session = session.lock();
        let batch: Vec<Event> = first_event.into_iter().chain(events.try_iter()).collect();
        // A subscriber learns of downloaded changes before the `sync` that fetched them returns.
        session.publish_change();
        for event in batch {
            match event {
                Event::SyncFinished(sync) => {
                    if let Some(deadline) = sync.snapshot_deadline {
                        maintenance.request_snapshots(deadline);
                    }
                    finished_syncs.push(sync);
                }
                Event::FetchFinished(key, result) => session.finish_fetch(key, result),
                Event::StoreChanged => {}
                Event::InputEnded => has_input_ended = true,
                Event::Aborted => return,
            }
        }
        let is_ready = |sync: &mut FinishedSync| {
            !maintenance.is_request_pending()
                || sync
                    .snapshot_deadline
                    .is_none_or(|deadline| Instant::now() >= deadline)
        };
        for sync in finished_syncs.extract_if(.., is_ready) {
            session.finish_sync(sync);
        }
        if let Err(error) = session.flush() {
            // The main thread may be waiting for input, while the caller waits for a response.
            crate::report_error(&error);
            std::process::exit(1);
        }
        if has_input_ended && !session.has_pending_requests() {
            return;
        }
        let idle_time = session.get_idle_time();
        let Session {
            replica, driver, ..
        } = &mut *session;
        delay = maintenance.run_due_work(replica, driver.as_ref(), idle_time);
        if !finished_syncs.is_empty() && !maintenance.is_request_pending() {
            delay = Duration::ZERO;
        } else if session.is_subscribed() {
            delay = delay.min(SUBSCRIPTION_POLL_INTERVAL);
        }
    }
}
