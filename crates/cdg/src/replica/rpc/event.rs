//! What wakes the background loop of `cdg rpc`.

use std::time::Instant;

use cdg_client::sync::{SyncError, SyncReport};
use serde_json::value::RawValue;

pub enum Event {
    SyncFinished(FinishedSync),
    StoreChanged,
    /// No further request follows. The loop ends when every `sync` is answered.
    InputEnded,
    /// The main thread has failed. The loop ends at once.
    Aborted,
}

pub struct FinishedSync {
    pub(super) id: Option<Box<RawValue>>,
    pub(super) result: std::result::Result<SyncReport, SyncError>,
    /// Until when the response waits for snapshots, if it does.
    pub snapshot_deadline: Option<Instant>,
}
