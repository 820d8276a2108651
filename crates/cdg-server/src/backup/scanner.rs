//! Runs the sequential copies of many shards at once, so that their scans share round trips.

use std::cell::RefCell;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use cdg_sync::SyncError;
use cdg_wire::{MAX_PIECE_BYTES, Version};
use tokio::sync::oneshot;

use crate::ServerError;
use crate::admin::{AdminClient, KnownContent, MAX_PAGE_BYTES, ScanPage, ScanRequest};

/// Bounds the pages in memory.
const MAX_BATCH_SCAN_COUNT: usize = 256;
const MIN_PAGE_BYTES: usize = 16 << 10;
/// An interrupted page is requested again, so it holds what the link carries in this time.
const PAGE_DURATION: Duration = Duration::from_secs(4);

/// Returns the pages of independent scans, in the order of the requests.
pub(super) type ScanFunction<'a> =
    &'a mut dyn FnMut(Vec<ScanRequest>) -> Result<Vec<ScanPage>, SyncError>;

/// Returns a scan function whose page size follows the rate of the link.
pub(super) fn create_scan_function(
    client: &mut AdminClient,
    restore_id: u64,
    version: Version,
) -> impl FnMut(Vec<ScanRequest>) -> Result<Vec<ScanPage>, SyncError> {
    let mut page_bytes = MAX_PIECE_BYTES;
    move |mut requests| {
        for request in &mut requests {
            (request.restore_id, request.backup_version) = (Some(restore_id), version);
            if let KnownContent::Spans(_) = request.known {
                request.max_bytes.get_or_insert(page_bytes);
            }
        }
        let start_time = Instant::now();
        let pages = client.scan_shards(requests)?;
        let byte_count: usize = pages.iter().map(ScanPage::get_content_bytes).sum();
        // A smaller batch measures only the round trip.
        if byte_count >= page_bytes {
            let factor = PAGE_DURATION.div_duration_f64(start_time.elapsed());
            page_bytes =
                ((byte_count as f64 * factor) as usize).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        }
        Ok(pages)
    }
}

#[derive(Default)]
pub(super) struct Scanner {
    batch: RefCell<Vec<(ScanRequest, oneshot::Sender<ScanPage>)>>,
}

impl Scanner {
    /// Completes only inside [`Self::run_tasks`].
    pub async fn scan_shard(&self, request: ScanRequest) -> ScanPage {
        let (reply, page) = oneshot::channel();
        self.batch.borrow_mut().push((request, reply));
        page.await.expect("a batch has a page for each request")
    }

    /// Returns the results of `tasks` in their order. They may wait only for [`Self::scan_shard`].
    pub fn run_tasks<T>(
        &self,
        scan_shards: ScanFunction,
        tasks: impl Iterator<Item = impl Future<Output = Result<T, ServerError>>>,
    ) -> Result<Vec<T>, ServerError> {
        let mut tasks = tasks.map(Box::pin).enumerate();
        let (mut running, mut results) = (Vec::new(), Vec::new());
        loop {
            running.extend(tasks.by_ref().take(MAX_BATCH_SCAN_COUNT - running.len()));
            if running.is_empty() {
                results.sort_by_key(|&(index, _)| index);
                return Ok(results.into_iter().map(|(_, result)| result).collect());
            }
            for (index, mut task) in std::mem::take(&mut running) {
                match task.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Ready(result) => results.push((index, result?)),
                    Poll::Pending => running.push((index, task)),
                }
            }
            let (requests, replies): (Vec<_>, Vec<_>) = self.batch.take().into_iter().unzip();
            if !requests.is_empty() {
                for (reply, page) in replies.into_iter().zip(scan_shards(requests)?) {
                    drop(reply.send(page));
                }
            }
        }
    }
}
