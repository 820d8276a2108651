//! The work of `cdg rpc` that no request line triggers.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use cdg_client::StateHashReporter;
use cdg_protocol::client::{SyncError, SyncReport};
use parking_lot::FairMutex;
use serde_json::value::RawValue;

use super::merge_preparation::MergePreparer;
use super::session::Session;
use super::snapshots::{LARGE_DOWNLOAD_DELTA_COUNT, SnapshotScheduler};

/// How often a subscriber's process looks for the commits of other processes.
const SUBSCRIPTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct FinishedSync {
    pub id: Option<Box<RawValue>>,
    pub result: Result<SyncReport, SyncError>,
    /// Until when the response may wait for snapshots.
    pub snapshot_deadline: Instant,
}

impl FinishedSync {
    /// A `sync` that uploaded does not wait, because its response is the acknowledgement.
    fn should_wait_for_snapshots(&self) -> bool {
        Instant::now() < self.snapshot_deadline
            && self.result.as_ref().is_ok_and(|report| {
                report.uploaded_count == 0 && report.downloaded_count >= LARGE_DOWNLOAD_DELTA_COUNT
            })
    }
}

pub enum Event {
    SyncFinished(FinishedSync),
    StoreChanged,
    /// No further request follows. The loop ends when every `sync` is answered.
    InputEnded,
    /// The main thread has failed. The loop ends at once.
    Aborted,
}

pub fn run_background_loop(
    session: &FairMutex<Session>,
    events: Receiver<Event>,
) -> anyhow::Result<()> {
    let mut has_input_ended = false;
    let mut poll_interval = Duration::MAX;
    let mut snapshots = SnapshotScheduler::new();
    let mut hashes = StateHashReporter::new(session.lock().replica.get_store().clone());
    let mut merges = MergePreparer::default();
    let mut finished_syncs = Vec::new();
    loop {
        let first_event = events
            .recv_timeout(
                snapshots
                    .get_delay(!finished_syncs.is_empty())
                    .min(merges.get_delay())
                    .min(poll_interval),
            )
            .ok();
        let mut session = session.lock();
        let batch: Vec<Event> = first_event.into_iter().chain(events.try_iter()).collect();
        // A subscriber learns of downloaded changes before the `sync` that fetched them returns.
        session.publish_change();
        for event in batch {
            match event {
                Event::SyncFinished(sync) => {
                    if sync.should_wait_for_snapshots() {
                        snapshots.request_urgent_pass(sync.snapshot_deadline);
                    }
                    finished_syncs.push(sync);
                }
                Event::StoreChanged => {}
                Event::InputEnded => has_input_ended = true,
                Event::Aborted => return Ok(()),
            }
        }
        let is_pass_pending = snapshots.poll_urgent_pass(&mut session.replica);
        let is_ready =
            |sync: &mut FinishedSync| !is_pass_pending || !sync.should_wait_for_snapshots();
        for sync in finished_syncs.extract_if(.., is_ready) {
            session.finish_sync(sync);
        }
        session.flush()?;
        if has_input_ended && session.pending_sync_count == 0 {
            snapshots.wait_for_worker();
            return Ok(());
        }
        let idle_time = session.get_idle_time();
        let downloaded_count = session.get_downloaded_count();
        merges.run_due_work(&mut session.replica, downloaded_count);
        snapshots.run_due_work(&mut session.replica, idle_time, downloaded_count);
        // Both workers would merge the same files.
        if let Some(driver) = &session.driver
            && !snapshots.is_worker_running()
        {
            hashes.run_due_work(driver);
        }
        if session.is_subscribed() {
            poll_interval = SUBSCRIPTION_POLL_INTERVAL;
        }
    }
}
