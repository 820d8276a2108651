//! Reads that need message text which has not arrived yet.

use std::time::{Duration, Instant};

use cdg_graph::DeltaId;

use super::Replica;
use crate::sync::{SyncDriver, SyncError, SyncReport, SyncTimeout};
use crate::{Document, Error, Store};

/// A read that lacks more transcripts than this probably needs them all.
const MAX_SINGLE_FETCH_COUNT: usize = 4;
const DEFAULT_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(5));

/// Fetches the transcripts that the attempts of one read report as missing.
pub struct TranscriptFetcher {
    start_time: Instant,
    timeout: SyncTimeout,
    fetch_count: usize,
}

impl Default for TranscriptFetcher {
    fn default() -> Self {
        Self::new(DEFAULT_TIMEOUT)
    }
}

impl TranscriptFetcher {
    /// A deadline covers all fetches together.
    pub fn new(timeout: impl Into<SyncTimeout>) -> Self {
        Self {
            start_time: Instant::now(),
            timeout: timeout.into(),
            fetch_count: 0,
        }
    }

    /// Returns when `store` has the transcript of `delta`.
    pub fn fetch_transcript(
        &mut self,
        driver: &SyncDriver,
        store: &Store,
        delta: DeltaId,
    ) -> Result<(), Error> {
        let (deltas, timeout) = self.plan_fetch(store, delta)?;
        check_fetch(store, delta, driver.fetch_transcripts(deltas, timeout))
    }

    /// As [`Self::fetch_transcript`], but returns at once. `on_finished` runs on the thread of `driver`.
    pub fn start_fetch(
        &mut self,
        driver: &SyncDriver,
        store: Store,
        delta: DeltaId,
        on_finished: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) -> Result<(), Error> {
        let (deltas, timeout) = self.plan_fetch(&store, delta)?;
        let on_finished = move |result| on_finished(check_fetch(&store, delta, result));
        driver.start_fetch(deltas, timeout, Box::new(on_finished));
        Ok(())
    }

    fn plan_fetch(
        &mut self,
        store: &Store,
        delta: DeltaId,
    ) -> Result<(Vec<DeltaId>, SyncTimeout), Error> {
        let timeout = match self.timeout {
            SyncTimeout::Deadline(total) => total.saturating_sub(self.start_time.elapsed()).into(),
            silence => silence,
        };
        self.fetch_count += 1;
        let mut deltas = vec![delta];
        if self.fetch_count > MAX_SINGLE_FETCH_COUNT {
            let pending = store.list_pending_transcripts()?;
            deltas.extend(pending.iter().map(|chunk| chunk.ranges[0].get_first_id()));
        }
        Ok((deltas, timeout))
    }
}

fn check_fetch(
    store: &Store,
    delta: DeltaId,
    result: Result<SyncReport, SyncError>,
) -> Result<(), Error> {
    match result {
        // The cluster may lack a transcript that the read does not need.
        _ if store.has_transcript(delta)? => Ok(()),
        Ok(_) => Err(cdg_core::Error::MissingTranscript(delta).into()),
        Err(error) => Err(Error::Fetch(delta, error)),
    }
}

impl Replica {
    /// Runs `read` on the refreshed document. If it needs message text that the store lacks, `driver`
    /// fetches that ahead of all other text, within `timeout`, and `read` runs again.
    pub fn read_with_transcripts<T>(
        &mut self,
        driver: &SyncDriver,
        timeout: impl Into<SyncTimeout>,
        mut read: impl FnMut(&mut Document) -> cdg_core::Result<T>,
    ) -> Result<T, Error> {
        let mut fetcher = TranscriptFetcher::new(timeout);
        loop {
            match read(self.read()?) {
                Err(cdg_core::Error::MissingTranscript(delta)) => {
                    fetcher.fetch_transcript(driver, self.get_store(), delta)?
                }
                result => return Ok(result?),
            }
        }
    }
}
