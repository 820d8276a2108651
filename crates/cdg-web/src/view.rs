//! One open thread: its replica, the transcripts that queries fetch, and its background work.

use std::time::{Duration, Instant};

use cdg_client::sync::{SyncDriver, SyncTimeout};
use cdg_client::{Maintenance, Replica, Store};

use crate::query::{QueryCache, QueryReader};
use crate::{JsonResponse, OriginSources, Query, WebError};

const FETCH_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(5));
/// After a failed fetch, queries are answered without their missing text for this long.
const FETCH_RETRY_DELAY: Duration = Duration::from_secs(15);
/// An attempt finds only the first missing chunk of each message.
const MAX_FETCH_COUNT: usize = 8;

/// The state of a store's connection to its cluster.
#[derive(Clone, Copy)]
pub struct Connection<'a> {
    pub driver: Option<&'a SyncDriver>,
    /// Why the store may be behind the cluster.
    pub sync_error: Option<&'a str>,
}

pub struct ThreadView {
    replica: Replica,
    sources: OriginSources,
    cache: QueryCache,
    maintenance: Maintenance,
    /// When the last query ended that was not a poll of the status.
    query_time: Instant,
    next_fetch_time: Instant,
}

impl ThreadView {
    pub fn open(store: Store, sources: OriginSources) -> Result<Self, WebError> {
        Ok(Self {
            replica: Replica::from_store(store, "viewer")?,
            sources,
            cache: QueryCache::default(),
            maintenance: Maintenance::default(),
            query_time: Instant::now(),
            next_fetch_time: Instant::now(),
        })
    }

    /// Fetches the transcripts that `query` lacks together, ahead of all others. If that fails, the
    /// result has those messages without their text.
    pub fn run_query(
        &mut self,
        query: &Query,
        connection: Connection<'_>,
    ) -> Result<JsonResponse, WebError> {
        let mut fetch_count = 0;
        loop {
            let mut reader = QueryReader {
                document: self.replica.read()?,
                cache: &mut self.cache,
                sources: &self.sources,
                sync_error: connection.sync_error,
                missing_transcripts: Vec::new(),
            };
            let (result, missing, now) = (
                reader.run_query(query)?,
                reader.missing_transcripts,
                Instant::now(),
            );
            if !matches!(query, Query::GetStatus { .. }) {
                self.query_time = now;
            }
            let can_fetch = connection.sync_error.is_none()
                && now >= self.next_fetch_time
                && fetch_count < MAX_FETCH_COUNT;
            let Some(driver) = connection
                .driver
                .filter(|_| can_fetch && !missing.is_empty())
            else {
                return Ok(JsonResponse::new(&result));
            };
            fetch_count += 1;
            if driver.fetch_transcripts(missing, FETCH_TIMEOUT).is_err() {
                self.next_fetch_time = Instant::now() + FETCH_RETRY_DELAY;
            }
        }
    }

    /// Does one short step of merging or of saving snapshots, and returns the time until the next call.
    pub fn run_maintenance(&mut self, driver: Option<&SyncDriver>) -> Duration {
        self.maintenance
            .run_due_work(&mut self.replica, driver, self.query_time.elapsed())
    }
}
