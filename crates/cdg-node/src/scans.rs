//! Reads the pages of [`ShardRequest::Scan`](crate::ShardRequest::Scan) in jobs.

use std::collections::VecDeque;

use bytes::Bytes;
use cdg_storage::{ShardSnapshot, StorageError};

#[derive(Debug)]
pub(crate) struct Scan {
    pub request_id: u64,
    pub start: Bytes,
    pub end: Option<Bytes>,
    pub max_bytes: usize,
}

pub struct ScanJob {
    scan: Scan,
    snapshot: ShardSnapshot,
}

impl ScanJob {
    /// Reads entries from `start` until `end`, or until they have at least `max_bytes`.
    pub(crate) fn run(self) -> Result<Page, StorageError> {
        let Self { scan, snapshot } = self;
        let mut page = Page::default();
        let mut byte_count = 0;
        snapshot.scan(&scan.start, scan.end.as_deref(), |key, value: Bytes| {
            byte_count += key.len() + value.len();
            page.entries.push((Bytes::copy_from_slice(key), value));
            if byte_count >= scan.max_bytes {
                page.next_key = Some(cdg_storage::get_successor(key).into());
            }
            page.next_key.is_none()
        })?;
        Ok(page)
    }
}

impl std::fmt::Debug for ScanJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.scan.fmt(formatter)
    }
}

/// The scans whose reads are confirmed.
#[derive(Default)]
pub(crate) struct ScanQueue {
    jobs: VecDeque<ScanJob>,
    running_request_id: Option<u64>,
}

impl ScanQueue {
    pub fn push(&mut self, scan: Scan, snapshot: ShardSnapshot) {
        self.jobs.push_back(ScanJob { scan, snapshot });
    }

    pub fn poll_job(&mut self) -> Option<ScanJob> {
        let job = self
            .jobs
            .pop_front_if(|_| self.running_request_id.is_none())?;
        self.running_request_id = Some(job.scan.request_id);
        Some(job)
    }

    /// Returns the request ID of the outstanding job.
    pub fn finish_job(&mut self) -> Option<u64> {
        self.running_request_id.take()
    }

    /// Returns the request IDs of all scans.
    pub fn cancel_jobs(&mut self) -> Vec<u64> {
        let running = self.running_request_id.take();
        let queued = self.jobs.drain(..).map(|job| job.scan.request_id);
        running.into_iter().chain(queued).collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Keys and values, in ascending key order.
    pub entries: Vec<(Bytes, Bytes)>,
    /// The start of the next page, which may be empty. `None` at the end of the range.
    pub next_key: Option<Bytes>,
}
