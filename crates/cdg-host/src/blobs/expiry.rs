//! Discards the pieces of blobs whose upload was abandoned.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::BlobId;
use cdg_wire::{BlobOperation, ShardId};

use super::storage::{UNFINISHED_BOUNDS, parse_hash_key};
use super::{BlobJobOutput, BlobService, Requester};
use crate::context::Context;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::store::{ReadError, ShardReader};

/// An unfinished blob is discarded if it has gained no piece between two scans.
const SCAN_INTERVAL_MS: u64 = 6 * 3_600_000;
const MAX_SCANNED_BLOB_COUNT: usize = 256;

/// The piece count of each unfinished blob, by project.
pub(crate) type UnfinishedBlobs = BTreeMap<(Arc<str>, BlobId), u32>;

fn list_unfinished_blobs(
    reader: &mut dyn ShardReader,
    shard: ShardId,
) -> Result<UnfinishedBlobs, ReadError> {
    let ((start, end), mut blobs) = (UNFINISHED_BOUNDS, UnfinishedBlobs::new());
    reader.scan(shard, start, end, &mut |key, _| {
        if let Some(blob) = parse_hash_key(key) {
            *blobs.entry(blob).or_default() += 1;
        }
        blobs.len() <= MAX_SCANNED_BLOB_COUNT
    })?;
    // The count of the blob that has ended the scan is partial.
    if blobs.len() > MAX_SCANNED_BLOB_COUNT {
        blobs.pop_last();
    }
    Ok(blobs)
}

impl BlobService {
    pub(super) fn expire_unfinished_blobs(&mut self, context: &mut Context) {
        if context.now_ms < self.last_scan_ms + SCAN_INTERVAL_MS {
            return;
        }
        self.last_scan_ms = context.now_ms;
        for shard in 0..context.config.shard_count {
            if !context.shards[shard].is_leader {
                continue;
            }
            self.spawn_job(Job::new(
                shard,
                BACKGROUND_QUEUE,
                JobClass::Decode,
                move |reader| {
                    let blobs = list_unfinished_blobs(reader, shard).unwrap_or_default();
                    BlobJobOutput::UnfinishedBlobs(shard, blobs)
                },
            ));
        }
    }

    /// Discards the blobs that have the same piece count in `current` as in the previous scan.
    pub(super) fn discard_stale_blobs(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        current: UnfinishedBlobs,
    ) {
        let previous =
            std::mem::replace(&mut self.shards[shard as usize].unfinished, current.clone());
        for ((project, id), _) in previous
            .into_iter()
            .filter(|(blob, count)| current.get(blob) == Some(count))
        {
            self.start_request(
                context,
                Requester::Cleanup,
                project,
                vec![BlobOperation::InShard {
                    shard_key: shard,
                    is_fallback: false,
                    operation: BlobOperation::Discard { id }.into(),
                }],
            );
        }
    }
}
