//! The download before the local erasure, and the sync after it. The erasure depends on neither.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;
use cdg_client::Store;
use cdg_client::sync::{Cause, ServerConfig, SyncDriver, SyncError, SyncReport, SyncTimeout};
use cdg_sync::ReplicaStore;
use cdg_worktree::{Error, LocalThread, start_sync_driver};

use super::redactor::Redactor;
use crate::download_only_store::DownloadOnlyStore;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) enum DownloadStatus {
    /// No server is set, or a dry run has left the name of the thread unclaimed.
    Unneeded,
    /// The cluster was unavailable for another thread.
    Skipped,
    Complete,
    Failed(Error),
}

/// A thread on this disk.
pub(super) struct StoredThread {
    pub store: Store,
    /// `None` for `--store`.
    local_thread: Option<LocalThread>,
    pub download: DownloadStatus,
    pub has_blob_redaction: bool,
    /// The store's delta count at the start of its last search, plus the redactions written for that.
    pub searched_delta_count: u64,
    /// Whether the last sync has not confirmed the erasure of blobs in every shard.
    is_erasure_pending: bool,
}

fn has_unacknowledged_redactions(store: &Store) -> bool {
    let redactions = store.clone().read_unacknowledged_redactions(&|_| 0);
    !redactions.is_ok_and(|redactions| redactions.is_empty())
}

impl StoredThread {
    pub fn new(store: Store, local_thread: Option<LocalThread>) -> Self {
        Self {
            store,
            local_thread,
            download: DownloadStatus::Unneeded,
            has_blob_redaction: false,
            searched_delta_count: 0,
            is_erasure_pending: false,
        }
    }

    pub fn is_unavailable(&self) -> bool {
        matches!(
            self.download,
            DownloadStatus::Failed(Error::Sync(SyncError::Unavailable(_)))
        )
    }
}

impl Redactor<'_> {
    pub(super) fn download_store(
        &self,
        store: &Store,
        server: &ServerConfig,
    ) -> cdg_worktree::Result<()> {
        let name = (store.get_thread().parse())
            .map_err(|error| SyncError::Invalid(Cause::Reported(format!("{error}"))))?;
        SyncDriver::start(server.clone(), name, DownloadOnlyStore(store.clone()))?
            .sync(SyncTimeout::Silence(self.request.timeout))?;
        Ok(())
    }

    /// Runs `transfer` on the store of `thread`, once the name of a repository's thread is claimed.
    fn run_with_claim(
        &self,
        thread: &mut StoredThread,
        server: &ServerConfig,
        mut transfer: impl FnMut(&Store) -> cdg_worktree::Result<()>,
    ) -> cdg_worktree::Result<()> {
        let Some(local_thread) = &mut thread.local_thread else {
            return transfer(&thread.store);
        };
        local_thread.sync_with_claim(
            |store| self.download_store(store, server),
            |store| {
                thread.store = store.clone();
                transfer(store)
            },
        )
    }

    /// Downloads `threads` until the first timeout. It uploads nothing.
    pub(super) fn download_threads(&self, threads: &mut [StoredThread]) {
        let Some(server) = &self.request.server else {
            return;
        };
        let mut is_unavailable = false;
        for thread in threads {
            let is_claimed = (thread.local_thread.as_ref()).is_none_or(LocalThread::is_claimed);
            if is_unavailable {
                thread.download = DownloadStatus::Skipped;
            } else if is_claimed || !self.request.is_dry_run {
                let result =
                    self.run_with_claim(thread, server, |store| self.download_store(store, server));
                thread.download =
                    result.map_or_else(DownloadStatus::Failed, |()| DownloadStatus::Complete);
                is_unavailable = thread.is_unavailable();
            }
        }
    }

    /// Syncs `thread`, and returns whether it may have received content since its search.
    pub(super) fn sync_thread(&self, thread: &mut StoredThread) -> bool {
        let is_skipped = matches!(thread.download, DownloadStatus::Skipped)
            && !has_unacknowledged_redactions(&thread.store);
        let Some(server) =
            (self.request.server.as_ref()).filter(|_| !is_skipped && !thread.is_unavailable())
        else {
            return false;
        };
        let was_downloaded = matches!(thread.download, DownloadStatus::Complete);
        let (mut has_new_content, mut is_pending) = (!was_downloaded, false);
        let has_blob_redaction = thread.has_blob_redaction;
        let result = self.run_with_claim(thread, server, |store| {
            let driver = start_sync_driver(store, server)?;
            let result = self.wait_for_erasure(&driver, store);
            has_new_content |= driver.get_status().downloaded_count > 0;
            is_pending = match &result {
                Ok(report) => report.is_erasure_pending,
                Err(SyncError::Unavailable(Cause::Deadline { .. } | Cause::NoProgress { .. })) => {
                    has_blob_redaction
                }
                Err(_) => false,
            };
            Ok(result.map(drop)?)
        });
        thread.is_erasure_pending = is_pending;
        thread.download = match result {
            Err(error) if !was_downloaded || has_unacknowledged_redactions(&thread.store) => {
                DownloadStatus::Failed(error)
            }
            _ => DownloadStatus::Complete,
        };
        has_new_content
    }

    /// Repeats the sync while a shard delays the erasure of blobs, until the timeout.
    fn wait_for_erasure(
        &self,
        driver: &SyncDriver,
        store: &Store,
    ) -> Result<SyncReport, SyncError> {
        let start_time = Instant::now();
        loop {
            let report = self.wait_for_sync(driver, store)?;
            if !report.is_erasure_pending || start_time.elapsed() >= self.request.timeout {
                return Ok(report);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Does not wait for the saves that a host with low disk space refuses after the redactions.
    fn wait_for_sync(&self, driver: &SyncDriver, store: &Store) -> Result<SyncReport, SyncError> {
        let (sender, receiver) = mpsc::channel();
        let timeout = SyncTimeout::Silence(self.request.timeout);
        driver.start_sync(timeout, move |result| drop(sender.send(result)));
        loop {
            match (
                receiver.recv_timeout(POLL_INTERVAL),
                driver.get_status().last_error,
            ) {
                // The sync of a reader succeeds without its uploads.
                (Ok(Ok(_)), Some(error @ SyncError::Unauthorized(_))) => return Err(error),
                (Ok(result), _) => return result,
                (Err(RecvTimeoutError::Disconnected), _) => {
                    return Err(SyncError::Unavailable("the sync thread has stopped".into()));
                }
                (_, Some(error @ SyncError::Unavailable(Cause::RefusedUploads { .. })))
                    if !has_unacknowledged_redactions(store) =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
    }

    /// Reports what the cluster may still hold of `thread`.
    pub(super) fn report_sync_failure(&mut self, thread: &StoredThread) {
        let is_pending = !self.request.is_dry_run && has_unacknowledged_redactions(&thread.store);
        if thread.is_erasure_pending && !is_pending {
            self.report.failures.push(format!(
                "thread {:?}: an unavailable shard may still have the redacted blobs, and erases them when it returns",
                thread.store.get_thread()
            ));
        }
        let reason = match &thread.download {
            DownloadStatus::Unneeded => return,
            DownloadStatus::Complete if !is_pending => return,
            // A deletion erases a thread on the cluster, apart from its blobs.
            DownloadStatus::Failed(Error::Sync(SyncError::NotFound(_)))
                if !thread.has_blob_redaction =>
            {
                return;
            }
            DownloadStatus::Complete => "the host has not acknowledged it".to_owned(),
            DownloadStatus::Skipped => "the cluster is unavailable".to_owned(),
            DownloadStatus::Failed(error) => error.format_chain(),
        };
        self.report.acknowledged &= !is_pending;
        let consequence = match is_pending {
            true => "the redaction was not uploaded",
            false => "only the local copy was searched",
        };
        let name = thread.store.get_thread();
        (self.report.failures).push(format!("thread {name:?}: {consequence}: {reason}"));
    }
}
