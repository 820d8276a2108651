//! The client's side of a project search.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cdg_client::sync::RequestClient;
use cdg_delta::BlobRange;
use cdg_protocol::client::SyncError;
use cdg_protocol::wire::{Request, Response};
use cdg_protocol::{ThreadName, get_thread_shard};

use super::wire::{
    MAX_SHARED_RANGE_COUNT, ReportCursor, Search, SearchPoll, SearchProgress, ThreadReport,
};
use crate::admin::{AdminRequest, create_decode_error};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Runs `search` on the leader of every shard, and passes `receive_report` each thread's report. A
/// thread can have two after a failover. `blob_ranges` are the matches in `skipped_threads`.
///
/// `on_start` is called once every leader has the search. A fingerprint should be set only then,
/// because the background scan reports no matches, and pauses during a search.
pub fn search_project(
    client: &mut RequestClient,
    search: &Search,
    skipped_threads: &[ThreadName],
    mut blob_ranges: BTreeSet<BlobRange>,
    on_start: impl FnOnce(),
    mut receive_report: impl FnMut(ThreadReport),
) -> Result<(), SyncError> {
    let (shard_count, start_time) = (client.get_shard_count()?, Instant::now());
    let mut cursors =
        BTreeMap::from_iter((0..shard_count).map(|shard| (shard, ReportCursor::default())));
    let mut on_start = Some(on_start);
    loop {
        let requests = Vec::from_iter(cursors.iter().map(|(&shard, &cursor)| {
            let skipped = (skipped_threads.iter())
                .filter(|thread| get_thread_shard(thread, shard_count) == shard);
            let request = AdminRequest::PollSearch(SearchPoll {
                search: search.clone(),
                shard,
                cursor,
                elapsed_ms: start_time.elapsed().as_millis() as u64,
                skipped_threads: skipped.map(ToString::to_string).collect(),
                blob_ranges: (blob_ranges.iter().copied().take(MAX_SHARED_RANGE_COUNT)).collect(),
            });
            let payload = serde_json::to_vec(&request).expect("requests are serializable");
            Request::Admin(payload.into())
        }));
        let responses = client.send_requests(&requests)?;
        for (shard, response) in std::mem::take(&mut cursors).into_keys().zip(responses) {
            let Response::Admin(payload) = response else {
                return Err(create_decode_error("it has another type"));
            };
            let progress: SearchProgress =
                serde_json::from_slice(&payload).map_err(create_decode_error)?;
            cursors.extend((progress.remaining_count > 0).then_some((shard, progress.cursor)));
            for report in progress.reports {
                blob_ranges.extend(&report.blob_ranges);
                receive_report(report);
            }
        }
        if let Some(on_start) = on_start.take() {
            on_start();
        }
        if cursors.is_empty() {
            return Ok(());
        }
        std::thread::sleep((start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
}
