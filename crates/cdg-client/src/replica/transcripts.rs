//! Reads that need message text which has not arrived yet.

use std::time::{Duration, Instant};

use cdg_graph::DeltaId;

use super::Replica;
use crate::sync::SyncDriver;
use crate::{Document, Error, Store};

/// A read that lacks more transcripts than this probably needs them all.
const MAX_SINGLE_FETCH_COUNT: usize = 4;

/// Fetches the transcripts that the attempts of one read report as missing.
pub struct TranscriptFetcher {
    start_time: Instant,
    timeout: Duration,
    fetch_count: usize,
}

impl TranscriptFetcher {
    /// `timeout` covers all fetches together.
    pub fn new(timeout: Duration) -> Self {
        Self {
            start_time: Instant::now(),
            timeout,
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
        let timeout = self.timeout.saturating_sub(self.start_time.elapsed());
        if timeout.is_zero() {
            return Err(cdg_core::Error::MissingTranscript(delta).into());
        }
        self.fetch_count += 1;
        let mut deltas = vec![delta];
        if self.fetch_count > MAX_SINGLE_FETCH_COUNT {
            let pending = store.list_pending_transcripts()?;
            deltas.extend(pending.iter().map(|chunk| chunk.ranges[0].get_first_id()));
        }
        match driver.fetch_transcripts(deltas, timeout) {
            // The cluster may lack a transcript that the read does not need.
            Err(error) if !store.has_transcript(delta)? => Err(Error::Fetch(delta, error)),
            _ => Ok(()),
        }
    }
}

impl Replica {
    /// Runs `read` on the refreshed document. If it needs message text that the store lacks, `driver`
    /// fetches that ahead of all other text, within `timeout`, and `read` runs again.
    pub fn read_with_transcripts<T>(
        &mut self,
        driver: &SyncDriver,
        timeout: Duration,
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
