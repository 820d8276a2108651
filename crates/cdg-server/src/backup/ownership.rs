//! Decides whether a backup directory belongs to a cluster, before anything is written or pruned.

use cdg_host::store::WriteBatch;
use cdg_host::{build_catalog_key, parse_thread_name};
use cdg_node::ShardId;
use cdg_wire::timeline::is_superseded;

use super::page::list_entries;
use super::repository::{BackupSource, Manifest, Repository};
use super::scanner::ScanFunction;
use crate::admin::{ScanRequest, create_decode_error};
use crate::{ClusterId, ServerError};

/// The catalog, then the logs.
const SAMPLED_SECTION_STARTS: [&[u8]; 2] = [b"c", b"t"];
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

/// For a directory without an intact manifest: the damaged one of `generation` must name the cluster.
pub(super) fn check_damaged_owner(
    repository: &Repository,
    generation: u64,
    cluster_id: ClusterId,
) -> Result<(), ServerError> {
    let content = repository.read_manifest_file(generation)?;
    if String::from_utf8_lossy(&content).contains(&hex::encode(cluster_id.0)) {
        return Ok(());
    }
    Err(ServerError::InvalidConfig(format!(
        "every manifest of the backup directory is damaged, and that of generation {generation} does \
         not name cluster {cluster_id}; use another directory"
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

/// Returns catalog keys. The logs of a shard name its threads if its catalog page is unreadable.
/// Fails if unreadable pages leave no sample.
fn list_sample_keys(
    repository: &Repository,
    manifest: &Manifest,
) -> Result<Vec<(ShardId, Vec<u8>)>, ServerError> {
    let (mut samples, mut last_error) = (Vec::new(), None);
    for (shard, pages) in (0..).zip(&manifest.shards) {
        if samples.len() >= MAX_SAMPLE_COUNT {
            break;
        }
        let sections = SAMPLED_SECTION_STARTS.iter();
        for page in sections.filter_map(|start| pages.iter().find(|page| page.start_key == *start))
        {
            match repository.read_page(page.digest) {
                Ok(page) => {
                    let keys = list_entries(&page).filter_map(|(key, _)| find_catalog_key(key));
                    samples.extend(keys.map(|key| (shard, key)));
                    samples.dedup();
                    break;
                }
                Err(error) => last_error = Some(error),
            }
        }
    }
    samples.truncate(MAX_SAMPLE_COUNT);
    match last_error {
        Some(error) if samples.is_empty() => Err(error),
        _ => Ok(samples),
    }
}

/// Returns the key of the catalog record of the thread that `key` belongs to.
fn find_catalog_key(key: &[u8]) -> Option<Vec<u8>> {
    match key.starts_with(CATALOG_PREFIX) {
        true => Some(key.to_vec()),
        false => parse_thread_name(key).map(|thread| build_catalog_key(thread.as_str())),
    }
}
