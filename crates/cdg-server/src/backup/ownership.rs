//! Decides whether a backup directory belongs to a cluster, before anything is written or pruned.

use bytes::Bytes;
use cdg_node::ShardId;
use cdg_protocol::store::{WriteBatch, WriteOperation};
use cdg_protocol::timeline::is_superseded;

use super::repository::{BackupSource, Manifest, Repository};
use super::scanner::ScanFunction;
use crate::ServerError;
use crate::admin::{ScanRequest, create_decode_error};

const CATALOG_SECTION_START: &[u8] = b"c";
const CATALOG_PREFIX: &[u8] = b"n";
const MAX_SAMPLE_COUNT: usize = 64;

pub(super) fn check_owner(
    scan_shards: ScanFunction,
    repository: &Repository,
    manifest: &Manifest,
    BackupSource {
        cluster_id,
        timeline,
    }: BackupSource,
) -> Result<(), ServerError> {
    let owner = match manifest.source {
        Some(source)
            if source.cluster_id == cluster_id && is_superseded(timeline, source.timeline) =>
        {
            return Err(ServerError::InvalidConfig(format!(
                "the server has timeline {timeline:016x}, which a restore has replaced by timeline {:016x} \
                 of the backup directory; stop the nodes of the earlier cluster, or use another directory",
                source.timeline
            )));
        }
        Some(source) if source.cluster_id == cluster_id => return Ok(()),
        Some(source) => format!("cluster {}", source.cluster_id),
        None if has_format1_threads(scan_shards, repository, manifest)? => return Ok(()),
        None => "a cluster with other threads".to_owned(),
    };
    Err(ServerError::InvalidConfig(format!(
        "the backup directory belongs to {owner}, not to cluster {cluster_id}; use another directory"
    )))
}

/// Format 1 stored no cluster ID. A catalog record outlives even the deletion of its thread, so the
/// same cluster has nearly all threads of the backup.
fn has_format1_threads(
    scan_shards: ScanFunction,
    repository: &Repository,
    manifest: &Manifest,
) -> Result<bool, ServerError> {
    let samples = list_sample_keys(repository, manifest)?;
    let mut found_count = 0;
    for (shard, key) in &samples {
        let (start, end) = (key.to_vec(), Some(cdg_storage::get_successor(key)));
        let page = scan_shards(vec![ScanRequest {
            shard: *shard,
            start,
            end,
            ..ScanRequest::default()
        }])?
        .remove(0);
        found_count += page
            .decode_entries(&WriteBatch::default())
            .map_err(create_decode_error)?
            .operations
            .len();
    }
    Ok(10 * found_count >= 9 * samples.len())
}

fn list_sample_keys(
    repository: &Repository,
    manifest: &Manifest,
) -> Result<Vec<(ShardId, Bytes)>, ServerError> {
    let mut samples = Vec::new();
    for (shard, pages) in (0..).zip(&manifest.shards) {
        let page = pages
            .iter()
            .find(|page| page.start_key == CATALOG_SECTION_START);
        let Some(page) = page.filter(|_| samples.len() < MAX_SAMPLE_COUNT) else {
            continue;
        };
        for operation in repository.read_page(page.digest)?.operations {
            if let WriteOperation::Put { key, .. } = operation
                && key.starts_with(CATALOG_PREFIX)
            {
                samples.push((shard, key));
            }
        }
    }
    samples.truncate(MAX_SAMPLE_COUNT);
    Ok(samples)
}
