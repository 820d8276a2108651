//! The client's side of a project search.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use cdg_client::sync::RequestClient;
use cdg_delta::BlobRange;
use cdg_sync::SyncError;
use cdg_wire::{
    BlobOperation, BlobRedaction, BlobResult, Request, Response, ThreadName, get_thread_shard,
};

use super::blobs::{BlobMatch, BlobPage, BlobQuery};
use super::wire::{
    MAX_SHARED_RANGE_COUNT, ReportCursor, Search, SearchPoll, SearchProgress, ThreadReport,
};
use crate::admin::{AdminRequest, create_decode_error};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Runs `search` on the leader of every shard, and passes `receive_report` each thread's report. A
/// thread can have two after a failover. `blob_ranges` are the matches in `skipped_threads`.
///
/// `on_start` is called once every leader has named the start time, from which a search also reports the
/// redactions of other scans. A fingerprint should be set only then. No thread is listed before it.
/// `receive_report` can end the wait, which ends a dry run too.
pub fn search_project(
    client: &mut RequestClient,
    search: &Search,
    skipped_threads: &[ThreadName],
    blob_ranges: BTreeSet<BlobRange>,
    on_start: impl FnOnce(),
    mut receive_report: impl FnMut(ThreadReport) -> ControlFlow<()>,
) -> Result<(), SyncError> {
    let handle_progress =
        |report: Option<_>| report.map_or(ControlFlow::Continue(()), &mut receive_report);
    poll_project_search(
        client,
        search,
        skipped_threads,
        blob_ranges,
        on_start,
        handle_progress,
    )
}

/// As [`search_project`], but it also passes `None` before each wait, so that `handle_progress` can end a silent search.
pub fn poll_project_search(
    client: &mut RequestClient,
    search: &Search,
    skipped_threads: &[ThreadName],
    mut blob_ranges: BTreeSet<BlobRange>,
    on_start: impl FnOnce(),
    mut handle_progress: impl FnMut(Option<ThreadReport>) -> ControlFlow<()>,
) -> Result<(), SyncError> {
    let (shard_count, start_time) = (client.get_shard_count()?, Instant::now());
    let mut cursors =
        BTreeMap::from_iter((0..shard_count).map(|shard| (shard, ReportCursor::default())));
    let (mut on_start, mut is_time_request) = (Some(on_start), !search.is_dry_run);
    loop {
        let requests = Vec::from_iter(cursors.iter().map(|(&shard, &cursor)| {
            let skipped = (skipped_threads.iter())
                .filter(|thread| get_thread_shard(thread, shard_count) == shard);
            let request = AdminRequest::PollSearch(SearchPoll {
                search: search.clone(),
                shard,
                cursor,
                is_time_request,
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
                if handle_progress(Some(report)).is_break() {
                    return Ok(());
                }
            }
        }
        if let Some(on_start) = on_start.take() {
            on_start();
        }
        if std::mem::take(&mut is_time_request) {
            continue;
        }
        if cursors.is_empty() || handle_progress(None).is_break() {
            return Ok(());
        }
        std::thread::sleep((start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
}

/// Finds `text` in all stored blobs of `project`, and counts the compressed ones.
/// `timeout` limits the wait for a migration of the blobs.
pub fn search_blobs(
    client: &mut RequestClient,
    project: &str,
    text: &str,
    timeout: Duration,
) -> Result<(Vec<BlobMatch>, usize), SyncError> {
    let mut cursors = Vec::from_iter((0..client.get_shard_count()?).map(|shard| (shard, None)));
    run_blob_operations(
        client,
        project,
        vec![BlobOperation::AwaitMigration],
        timeout,
    )?;
    let (mut matches, mut compressed_count) = (Vec::new(), 0);
    while !cursors.is_empty() {
        let payloads = cursors.iter().map(|&(shard, after)| {
            let request = AdminRequest::SearchBlobs(BlobQuery {
                project: project.to_owned(),
                text: text.to_owned(),
                shard,
                after,
            });
            serde_json::to_vec(&request)
                .expect("requests are serializable")
                .into()
        });
        let responses = client.send_admin_batch(payloads)?;
        for ((shard, _), payload) in std::mem::take(&mut cursors).into_iter().zip(responses) {
            let page: BlobPage = serde_json::from_slice(&payload).map_err(create_decode_error)?;
            cursors.extend(page.last_id.map(|id| (shard, Some(id))));
            matches.extend(page.matches);
            compressed_count += page.compressed_count;
        }
    }
    Ok((matches, compressed_count))
}

/// Erases `matches` in the blobs of `project`, without a delta.
pub fn erase_blob_matches(
    client: &mut RequestClient,
    project: &str,
    matches: &[BlobMatch],
    timeout: Duration,
) -> Result<(), SyncError> {
    let mut operations = Vec::new();
    for found in matches {
        match found.is_finished {
            true => operations.extend(
                BlobRedaction::from_ranges(&found.ranges)
                    .into_iter()
                    .map(Into::into),
            ),
            false => operations.push(BlobOperation::Discard { id: found.blob }),
        }
    }
    run_blob_operations(client, project, operations, timeout)
}

/// Repeats `operations` until all are done, or until none has advanced for `timeout`.
fn run_blob_operations(
    client: &mut RequestClient,
    project: &str,
    mut operations: Vec<BlobOperation>,
    timeout: Duration,
) -> Result<(), SyncError> {
    let mut progress_time = Instant::now();
    while !operations.is_empty() {
        let requests = Vec::from_iter(operations.iter().map(|operation| Request::Blobs {
            project: project.into(),
            operations: vec![operation.clone()],
        }));
        let (responses, mut failure) = (client.send_requests(&requests)?, None);
        for (operation, response) in std::mem::take(&mut operations).into_iter().zip(responses) {
            let Response::Blobs(mut results) = response else {
                return Err(create_decode_error("it has another type"));
            };
            match results.pop() {
                Some(BlobResult::Unavailable(reason)) => {
                    failure = Some(reason);
                    operations.push(operation);
                }
                Some(BlobResult::Unmigrated) => {
                    failure = Some(cdg_wire::blobs::MIGRATION_REASON.into());
                    operations.push(operation);
                }
                Some(result @ (BlobResult::Done | BlobResult::Incomplete)) => {
                    progress_time = Instant::now();
                    operations.extend((result == BlobResult::Incomplete).then_some(operation));
                }
                _ => return Err(create_decode_error("it has another result")),
            }
        }
        if let Some(reason) = failure {
            if progress_time.elapsed() > timeout {
                return Err(SyncError::Unavailable(reason.to_string().into()));
            }
            std::thread::sleep(MAX_POLL_INTERVAL);
        }
    }
    Ok(())
}
