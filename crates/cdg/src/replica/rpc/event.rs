//! What wakes the background loop of `cdg rpc`.

use std::time::Instant;

use cdg_client::sync::{SyncError, SyncReport};

use super::output::Recipient;

pub enum Event {
    SyncFinished(FinishedSync),
    /// The key of a waiting request, and the result of its fetch.
    FetchFinished(u64, Result<(), cdg_client::Error>),
    StoreChanged,
    /// No further request follows. The loop ends when every request is answered.
    InputEnded,
    /// The main thread has failed. The loop ends at once.
    Aborted,
}

pub struct FinishedSync {
    pub(super) recipient: Option<Recipient>,
    pub(super) result: std::result::Result<SyncReport, SyncError>,
    /// Until when the response waits for snapshots, if it does.
    pub snapshot_deadline: Option<Instant>,
}
