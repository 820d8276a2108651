//! Fetches a head view beside a large sync. No sync waits for it.

mod agreement;
mod fetcher;
mod node_client;
pub mod protocol;

use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use cdg_graph::DeltaId;
use parking_lot::Mutex;

use self::fetcher::Fetcher;
use self::protocol::CatchUp;
use super::ServerConfig;
use crate::{Store, StoreError};

/// A replica that was apart for this many of its own deltas may be one of many that return together.
const MIN_BACKLOG_DELTA_COUNT: u64 = 10_000;
/// Fewer downloaded deltas within [`DOWNLOAD_WINDOW`] are merged in a few milliseconds.
const MIN_DOWNLOAD_DELTA_COUNT: u64 = 50_000;
const DOWNLOAD_WINDOW: Duration = Duration::from_secs(5);
/// A replica that stays connected to a busy thread merges it piece by piece.
const RESTART_DELAY: Duration = Duration::from_secs(60);

/// `None` once the driver has stopped, so that a fetch in progress does not keep the store open.
type SharedStore = Arc<Mutex<Option<Store>>>;

/// Decides when a sync driver starts a [`Fetcher`].
pub(super) struct HeadViewTrigger {
    config: ServerConfig,
    store: SharedStore,
    fetcher: Option<JoinHandle<()>>,
    has_new_connection: bool,
    /// Before this time, only a new connection starts another fetcher.
    restart_time: Instant,
    /// The driver's count of downloaded deltas at the start of the window, and at the last call.
    window_start: (Instant, u64),
    downloaded_count: u64,
}

impl HeadViewTrigger {
    pub fn new(config: ServerConfig, store: Option<Store>) -> Self {
        Self {
            config,
            store: Arc::new(store.into()),
            fetcher: None,
            has_new_connection: false,
            restart_time: Instant::now(),
            window_start: (Instant::now(), 0),
            downloaded_count: 0,
        }
    }

    pub fn handle_connected(&mut self) {
        (self.has_new_connection, self.restart_time) = (true, Instant::now());
    }

    /// Takes the driver's count of downloaded deltas.
    pub fn handle_progress(&mut self, downloaded_count: u64) {
        let previous_count = std::mem::replace(&mut self.downloaded_count, downloaded_count);
        if downloaded_count > previous_count && self.window_start.0.elapsed() > DOWNLOAD_WINDOW {
            self.window_start = (Instant::now(), previous_count);
        }
        let new_count = downloaded_count - self.window_start.1;
        let is_large_download = new_count >= MIN_DOWNLOAD_DELTA_COUNT;
        if is_large_download {
            self.window_start.1 = downloaded_count;
        }
        if (std::mem::take(&mut self.has_new_connection)
            || is_large_download && Instant::now() >= self.restart_time)
            && self.fetcher.as_ref().is_none_or(JoinHandle::is_finished)
            && let Err(error) = self.start_fetcher(new_count)
        {
            tracing::debug!(%error, "failed to start the fetch of a head view");
        }
    }

    /// `new_count` of the store's deltas belong to the present download.
    fn start_fetcher(&mut self, new_count: u64) -> Result<(), StoreError> {
        let store = self.store.lock().clone();
        let Some(store) = store.filter(|store| store.get_head_view_slot().needs_view()) else {
            return Ok(());
        };
        let counts = store.get_counts()?;
        if counts.unacknowledged_count < MIN_BACKLOG_DELTA_COUNT
            && new_count < MIN_DOWNLOAD_DELTA_COUNT
        {
            return Ok(());
        }
        let last_actor = store.list_unacknowledged_actors()?.pop();
        let catch_up = CatchUp {
            id: rand::random(),
            acknowledged_count: (counts.delta_count - counts.unacknowledged_count)
                .saturating_sub(new_count),
            unacknowledged_count: counts.unacknowledged_count,
            last_unacknowledged_id: last_actor
                .map(|(actor, state)| DeltaId::new(actor, state.length - 1)),
        };
        let fetcher = Fetcher::new(self.config.clone(), &store, self.store.clone(), catch_up);
        self.restart_time = Instant::now() + RESTART_DELAY;
        let thread = Builder::new().name("cdg-head-view".into());
        self.fetcher = thread.spawn(move || fetcher.run()).ok();
        Ok(())
    }
}

impl Drop for HeadViewTrigger {
    fn drop(&mut self) {
        self.store.lock().take();
    }
}
