//! Discards the pieces of blobs whose upload was abandoned.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::BlobId;
use cdg_wire::{BlobOperation, ShardId};

use super::Requester;
use super::storage::{UNFINISHED_BOUNDS, parse_hash_key};
use crate::Host;
use crate::jobs::JobClass;
use crate::store::{ReadError, ShardReader};

/// An unfinished blob is discarded if it has gained no piece between two scans.
const SCAN_INTERVAL_MS: u64 = 6 * 3_600_000;
const MAX_SCANNED_BLOB_COUNT: usize = 256;

/// The piece count of each unfinished blob, by project.
pub(super) type UnfinishedBlobs = BTreeMap<(Arc<str>, BlobId), u32>;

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

impl Host {
    pub(super) fn expire_unfinished_blobs(&mut self) {
        if self.now_ms < self.blobs.last_scan_ms + SCAN_INTERVAL_MS {
            return;
        }
        self.blobs.last_scan_ms = self.now_ms;
        for shard in 0..self.config.shard_count {
            if !self.shards[shard as usize].is_leader {
                continue;
            }
            let run = move |reader: &mut dyn ShardReader| {
                list_unfinished_blobs(reader, shard).unwrap_or_default()
            };
            self.spawn_job(shard, None, JobClass::Decode, run, move |host, current| {
                let previous = std::mem::replace(
                    &mut host.shards[shard as usize].blobs.unfinished,
                    current.clone(),
                );
                for ((project, id), _) in previous
                    .into_iter()
                    .filter(|(blob, count)| current.get(blob) == Some(count))
                {
                    host.start_blob_request(
                        Requester::Expiry,
                        project,
                        vec![BlobOperation::Discard { id }],
                    );
                }
            });
        }
    }
}
