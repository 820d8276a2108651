//! The jobs that read the log for downloads.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_wire::{DeltaRanges, ShardId};

use super::Distributor;
use super::blocks::BlockSealer;
use super::cache::{BLOCK_PIECE_COUNT, CacheKey, CacheValue, read_entry_values};
use crate::context::Context;
use crate::jobs::JobClass;
use crate::shard_host::{Thread, ThreadTable};
use crate::store::ReadError;
use crate::{ConnectionId, ThreadId};

/// The progress of a shard that this node follows, or of its followers if it leads.
#[derive(Default)]
pub(super) struct FollowerState {
    /// The number of batches that this node has applied as a follower.
    applied_count: u64,
    /// The fetches that wait for this follower to apply more of the log.
    pub stalled_fetches: BTreeSet<ConnectionId>,
    /// See [`crate::Host::set_matched_indexes`].
    pub matched_indexes: Vec<(String, u64)>,
}

pub(crate) enum DownloadJobOutput {
    Values(CacheRead),
    /// The offsets of the complete entries that hold the deltas which a session has requested.
    RequestedEntries(ConnectionId, Result<Vec<Range<u64>>, ReadError>),
}

pub(crate) struct CacheRead {
    thread: ThreadId,
    key: CacheKey,
    /// The thread's content version and the shard's applied count when the job was created.
    content_version: u64,
    applied_count: u64,
    result: Result<Vec<CacheValue>, ReadError>,
}

impl Distributor {
    /// Reports that this node, as a follower, has applied a write to `shard`.
    pub fn handle_follower_write(&mut self, threads: &ThreadTable, shard: ShardId) {
        let follower = &mut self.followers[shard as usize];
        follower.applied_count += 1;
        for connection in std::mem::take(&mut follower.stalled_fetches) {
            self.resume_download(threads, connection, &[]);
        }
    }

    pub fn handle_job_output(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        output: DownloadJobOutput,
    ) {
        match output {
            DownloadJobOutput::Values(read) => self.finish_read(context, threads, read),
            DownloadJobOutput::RequestedEntries(connection, Ok(offsets)) => {
                if let Some(mut session) = self.find_context(context, threads, connection) {
                    session.download.requested_entries = offsets.into();
                    session.finish_request();
                    self.schedule_download(threads, connection);
                }
            }
            DownloadJobOutput::RequestedEntries(connection, Err(error)) => {
                context.refuse_connection(connection, error.into())
            }
        }
    }

    /// Finds the entries that hold `ranges`, for the download of `connection`.
    pub(super) fn locate_deltas(
        &mut self,
        id: ThreadId,
        thread: &Thread,
        connection: ConnectionId,
        ranges: DeltaRanges,
    ) {
        let locator = thread.index.create_locator(ranges.into_vec());
        self.jobs
            .push_back(thread.create_job(id, JobClass::Decode, move |log| {
                let mut offsets = Vec::new();
                let result = log.find_entries(&locator, |_, entry| {
                    if entry.chunk.has_transcript {
                        offsets.push(entry.start.offset..entry.end.offset);
                    }
                    Ok(true)
                });
                DownloadJobOutput::RequestedEntries(connection, result.map(|_| offsets))
            }));
    }

    /// Reads `key` unless that is under way, and then schedules the download of `connection`, if any.
    pub(super) fn request_read(
        &mut self,
        context: &Context,
        threads: &ThreadTable,
        id: ThreadId,
        key: CacheKey,
        connection: Option<ConnectionId>,
    ) {
        let reads = &mut self.get_audience(id).reads;
        let is_running = reads.contains_key(&key);
        reads.entry(key).or_default().extend(connection);
        if is_running {
            return;
        }
        let (thread, max_bytes) = (&threads[id], BLOCK_PIECE_COUNT * context.config.piece_bytes);
        let class = match thread.redactions.has_pending_ranges() {
            true => JobClass::Decode,
            false => JobClass::Read,
        };
        let (content_version, sealer) = (thread.content_version, BlockSealer::new(&context.config));
        let applied_count = self.followers[thread.shard as usize].applied_count;
        self.jobs
            .push_back(thread.create_job(id, class, move |log| {
                let result = match key {
                    CacheKey::Entry(offset) => read_entry_values(log, offset, max_bytes),
                    CacheKey::Block { number, start, end } => (log.read_pieces(number, start..end))
                        .map(|bytes| {
                            Vec::from_iter(bytes.map(|bytes| CacheValue::Block(key, bytes)))
                        }),
                    CacheKey::Sealed(location) => sealer.read_blocks(log, location),
                };
                DownloadJobOutput::Values(CacheRead {
                    thread: id,
                    key,
                    content_version,
                    applied_count,
                    result,
                })
            }));
    }

    fn finish_read(&mut self, context: &mut Context, threads: &ThreadTable, read: CacheRead) {
        let (Some(thread), Some(audience)) = (
            threads.get(read.thread),
            self.audiences.get_mut(&read.thread),
        ) else {
            return;
        };
        let waiters = audience.reads.remove(&read.key).unwrap_or_default();
        let follower = &mut self.followers[thread.shard as usize];
        let result = match read.result {
            Ok(_) if thread.content_version != read.content_version => Ok(Vec::new()),
            Ok(values) if values.is_empty() && context.shards[thread.shard].is_leader => {
                Err(ReadError(format!("the log lacks {:?}", read.key)))
            }
            Ok(values) if values.is_empty() && follower.applied_count == read.applied_count => {
                for connection in waiters {
                    if let Some(download) = self.downloads.get_mut(&connection) {
                        download.stalled_shard = Some(thread.shard);
                        follower.stalled_fetches.insert(connection);
                    }
                }
                return;
            }
            result => result,
        };
        // A read of a block returns its entry first.
        let value_count = 1 + usize::from(matches!(read.key, CacheKey::Sealed(_)));
        for connection in waiters {
            match &result {
                Ok(values) => self.resume_download(
                    threads,
                    connection,
                    &values[..value_count.min(values.len())],
                ),
                Err(error) => context.refuse_connection(connection, error.clone().into()),
            }
        }
        for value in result.into_iter().flatten() {
            self.cache.insert_value(read.thread, value);
        }
    }

    /// Schedules a download that has waited for a read, which returned `values`.
    fn resume_download(
        &mut self,
        threads: &ThreadTable,
        connection: ConnectionId,
        values: &[CacheValue],
    ) {
        let Some(download) = self.downloads.get_mut(&connection) else {
            return;
        };
        for value in values.iter().cloned() {
            match value {
                CacheValue::Entry(entry) => download.read_result.entry = Some(entry),
                CacheValue::Block(key, bytes) => download.read_result.block = Some((key, bytes)),
                sealed @ CacheValue::Sealed(..) => {
                    download.read_result.sealed = Some(sealed.into())
                }
            }
        }
        download.is_scheduled = false;
        self.schedule_download(threads, connection);
    }
}
