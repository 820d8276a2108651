//! Copies the changed pages of a running cluster into a new generation.

use std::borrow::Cow;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_host::feed::FEED_KEYS;
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_host::{ERASURE_VERSION_KEY, is_blob_erasure_key};
use cdg_node::{ClusterStatus, ShardId};
use cdg_sync::SyncError;
use cdg_wire::Version;
use serde::Serialize;

use super::changes::ShardChanges;
use super::objects::{ObjectFiles, count_pointers};
use super::ownership::{check_damaged_owner, check_owner};
use super::redactions::add_late_redactions;
use super::repository::{BackupSource, FeedInterval, PageReference, Repository};
use super::retention::resolve_keep_count;
use super::scanner::{ScanFunction, Scanner, create_scan_function};
use super::verification::Verification;
use crate::admin::{
    AdminClient, KnownContent, MAX_PAGE_BYTES, PageDigest, ScanRequest, create_decode_error,
};
use crate::files::lock_directory;
use crate::{ClusterId, ServerError};

/// Leaves room to grow, so that a few new entries change a page instead of splitting it.
const MAX_STORED_PAGE_BYTES: usize = MAX_PAGE_BYTES / 2;
const MAX_SECTION_ATTEMPT_COUNT: usize = 64;
/// A section reuses an erasure version up to this age. An outdated one only causes another attempt.
const MAX_ERASURE_VERSION_AGE: Duration = Duration::from_secs(300);

/// The sections of the host's key space, in the order in which they are copied from all shards:
/// thread logs and tokens, then the thread catalog, then blobs. A log entry is never stored
/// before its catalog record or its blobs, so the later sections hold whatever the logs need.
/// The blobs of format 1 come before the others, because their migration moves them to other shards.
const SECTIONS: [Section; 4] = [
    Section {
        start: b"t",
        end: None,
    },
    Section {
        start: b"c",
        end: Some(b"t"),
    },
    Section {
        start: b"b",
        end: Some(b"c"),
    },
    Section {
        start: FEED_KEYS.end,
        end: Some(b"b"),
    },
];

struct Section {
    start: &'static [u8],
    end: Option<&'static [u8]>,
}

#[derive(Debug, Default, Serialize)]
pub struct BackupReport {
    pub generation: u64,
    pub page_count: usize,
    pub unchanged_page_count: usize,
    /// The pages that the cluster has read. The change feed showed that the others are unchanged.
    pub scanned_page_count: usize,
    /// The archived objects of the generation. `downloaded_bytes` includes the new ones.
    pub object_count: usize,
    pub downloaded_bytes: usize,
    /// The kept generations that cannot be restored, because their manifest is damaged.
    #[serde(skip)]
    pub damaged_generations: Vec<u64>,
    /// The kept generations that have an unreadable page or object, each with the error.
    #[serde(skip)]
    pub page_failures: Vec<(u64, ServerError)>,
}

struct ShardWriter<'a> {
    scanner: &'a Scanner,
    repository: &'a Repository,
    verification: &'a Verification,
    changes: ShardChanges<'a>,
    shard: ShardId,
    /// The last value that was read, and when.
    erasure_version: Option<(Bytes, Instant)>,
    downloaded_bytes: usize,
    scanned_page_count: usize,
}

/// What a manifest holds for each shard.
struct GenerationCopy {
    shards: Vec<Vec<PageReference>>,
    feed_intervals: Vec<Option<FeedInterval>>,
}

/// One section of one shard.
#[derive(Default)]
struct SectionCopy {
    pages: Vec<PageReference>,
    unchanged_page_count: usize,
    /// The number of scans that `pages` come from.
    scan_count: usize,
}

/// Adds a generation to `directory`, then deletes all but the last `keep_count` generations.
/// The directory's last `keep_count` is the default. With `verifies_all`, it reads every page on both sides.
pub fn create_backup(
    client: &mut AdminClient,
    directory: &Path,
    keep_count: Option<NonZeroUsize>,
    verifies_all: bool,
) -> Result<BackupReport, ServerError> {
    let (source, status) = identify_source(client)?;
    let version = status.version.min(Version::LATEST);
    let _lock = lock_directory(directory)?;
    let repository = Repository::new(directory);
    let (copy, mut report) = copy_generation(
        &mut create_scan_function(client, status.restore_id, version),
        &repository,
        source,
        status.shards.len(),
        verifies_all,
    )?;
    let objects = ObjectFiles::new(&repository);
    let object_copy =
        objects.copy_objects(client, &copy.shards, report.generation, verifies_all)?;
    report.object_count = object_copy.object_count;
    report.downloaded_bytes += object_copy.downloaded_bytes;
    if identify_source(client)?.0 != source {
        let reason =
            "the cluster was replaced, restored or forced to recover during the backup; repeat it";
        return Err(SyncError::Unavailable(reason.into()).into());
    }
    let generation_count = repository.list_generations()?.len();
    repository.write_manifest(
        report.generation,
        version,
        source,
        copy.shards,
        copy.feed_intervals,
    )?;
    let keep_count = resolve_keep_count(directory, keep_count, generation_count)?;
    report.damaged_generations = repository.prune_generations(keep_count)?;
    report.page_failures = repository.verify_older_generations(report.generation)?;
    (report.page_failures).extend(objects.prune_objects(report.generation)?);
    (report.page_failures).sort_by_key(|&(generation, _)| std::cmp::Reverse(generation));
    (report.page_failures).dedup_by_key(|&mut (generation, _)| generation);
    Ok(report)
}

/// Also returns the confirmed status.
fn identify_source(client: &mut AdminClient) -> Result<(BackupSource, ClusterStatus), SyncError> {
    let status = client.read_membership()?;
    let timeline = status
        .timeline
        .ok_or_else(|| SyncError::Unavailable("some shards have no host".into()))?;
    Ok((
        BackupSource {
            cluster_id: ClusterId(status.cluster_id),
            timeline,
        },
        status,
    ))
}

/// Stores the pages of a new generation, and returns those of each shard.
fn copy_generation(
    scan_shards: ScanFunction,
    repository: &Repository,
    source: BackupSource,
    shard_count: usize,
    verifies_all: bool,
) -> Result<(GenerationCopy, BackupReport), ServerError> {
    let count_erased_blobs = |shards: &[Vec<PageReference>]| -> usize {
        shards
            .iter()
            .flatten()
            .map(|page| page.erased_blob_count)
            .sum()
    };
    repository.create_directories()?;
    let generations = repository.list_generations()?;
    let mut report = BackupReport {
        generation: generations.last().map_or(1, |last| last + 1),
        ..BackupReport::default()
    };
    let (mut previous_shards, mut previous_intervals, mut erased_blob_count) =
        (Vec::new(), Vec::new(), 0);
    let last_intact_manifest = (generations.iter().rev())
        .find_map(|&generation| repository.read_intact_manifest(generation).transpose());
    if let Some(manifest) = last_intact_manifest.transpose()? {
        check_owner(scan_shards, repository, &manifest, source)?;
        if manifest.source == Some(source) {
            erased_blob_count = count_erased_blobs(&manifest.shards);
            previous_intervals = manifest.feed_intervals;
        }
        previous_shards = manifest.shards;
    } else if let Some(&generation) = generations.last() {
        check_damaged_owner(repository, generation, source.cluster_id)?;
    }
    previous_shards.resize(shard_count, Vec::new());
    previous_intervals.resize(shard_count, None);
    let mut known_shards = previous_shards.clone();
    repository.merge_unfinished_pages(&mut known_shards);
    let previous_pages = previous_shards.iter().flatten();
    let verification =
        &Verification::new(repository, previous_pages, report.generation, verifies_all);
    let (scanner, mut shards) = (&Scanner::default(), vec![Vec::new(); shard_count]);
    let create_writer = async |(shard, (pages, interval))| {
        Ok(ShardWriter {
            scanner,
            repository,
            verification,
            changes: ShardChanges::read(scanner, shard, pages, interval).await?,
            shard,
            erasure_version: None,
            downloaded_bytes: 0,
            scanned_page_count: 0,
        })
    };
    let inputs = (0..).zip(
        previous_shards
            .iter()
            .map(Vec::as_slice)
            .zip(previous_intervals),
    );
    let mut writers = scanner.run_tasks(scan_shards, inputs.map(create_writer))?;
    let mut copy_section = |section, known_shards: &[Vec<PageReference>]| {
        let pairs = writers.iter_mut().zip(known_shards);
        scanner.run_tasks(
            scan_shards,
            pairs.map(|(writer, pages)| writer.copy_section(section, pages)),
        )
    };
    for section in &SECTIONS {
        for (pages, copy) in shards.iter_mut().zip(copy_section(section, &known_shards)?) {
            // The sections are in descending order of their keys.
            pages.splice(..0, copy.pages);
            report.unchanged_page_count += copy.unchanged_page_count;
        }
    }
    if count_erased_blobs(&shards) != erased_blob_count {
        // The logs are read again, for the deltas of the blobs that were erased after their first copy.
        for (shard, logs) in (0..).zip(copy_section(&SECTIONS[0], &shards)?) {
            add_late_redactions(repository, shard, &mut shards[shard as usize], &logs.pages)?;
        }
    }
    report.downloaded_bytes = writers.iter().map(|writer| writer.downloaded_bytes).sum();
    report.page_count = shards.iter().map(Vec::len).sum();
    report.scanned_page_count = writers.iter().map(|writer| writer.scanned_page_count).sum();
    let tasks = (writers.iter_mut()).map(async |writer| Ok(writer.changes.finish().await?));
    let feed_intervals = scanner.run_tasks(scan_shards, tasks)?;
    Ok((
        GenerationCopy {
            shards,
            feed_intervals,
        },
        report,
    ))
}

impl ShardWriter<'_> {
    /// Downloads only what differs from `previous_pages`. Repeats the copy if an erasure committed
    /// between two of its scans.
    async fn copy_section(
        &mut self,
        section: &Section,
        previous_pages: &[PageReference],
    ) -> Result<SectionCopy, ServerError> {
        let mut known_pages = Cow::Borrowed(previous_pages);
        for _ in 0..MAX_SECTION_ATTEMPT_COUNT {
            let erasure_version = match &self.erasure_version {
                Some((version, time)) if time.elapsed() < MAX_ERASURE_VERSION_AGE => {
                    version.clone()
                }
                _ => self.read_erasure_version().await?,
            };
            let copy = self.copy_pages(section, &known_pages).await?;
            if copy.scan_count == 1 || self.read_erasure_version().await? == erasure_version {
                return Ok(copy);
            }
            known_pages = copy.pages.into();
        }
        let reason = format!(
            "erasures interrupted {MAX_SECTION_ATTEMPT_COUNT} copies of shard {}; repeat the \
             backup when they have ended",
            self.shard
        );
        Err(SyncError::Unavailable(reason.into()).into())
    }

    async fn read_erasure_version(&mut self) -> Result<Bytes, SyncError> {
        let request = ScanRequest {
            shard: self.shard,
            start: ERASURE_VERSION_KEY.to_vec(),
            ..ScanRequest::default()
        };
        let page = self.scanner.scan_shard(request).await;
        let entries = page.decode_entries(&WriteBatch::default());
        let version = entries.map_err(create_decode_error)?.encode();
        self.erasure_version = Some((version.clone(), Instant::now()));
        Ok(version)
    }

    /// Ends each page where the previous generation did, so that unchanged pages keep their digests.
    ///
    /// Each scan continues at the key that followed the previous page when that page was read. If it
    /// continued at the old boundary instead, a log that grew past the boundary would get a gap.
    async fn copy_pages(
        &mut self,
        section: &Section,
        previous_pages: &[PageReference],
    ) -> Result<SectionCopy, ServerError> {
        let mut copy = SectionCopy::default();
        let (mut next_key, mut last_index) = (Some(section.start.to_vec()), None);
        self.changes.mark_outdated();
        while let Some(start_key) =
            next_key.filter(|key| section.end.is_none_or(|end| &key[..] < end))
        {
            copy.scan_count += 1;
            let (index, next_start) = self.changes.find_page(&start_key);
            // A scan that has ended inside a page must continue there.
            if last_index.replace(index) != Some(index)
                && let Some(page) = self.changes.find_unchanged_page(index).await?
                && self.verification.accept_page(self.repository, page)
            {
                copy.unchanged_page_count += 1;
                copy.pages.push(PageReference { start_key, ..*page });
                next_key = next_start.map(Vec::from);
                continue;
            }
            self.changes.mark_outdated();
            self.scanned_page_count += 1;
            let next_index = previous_pages.partition_point(|page| page.start_key <= start_key);
            let end = previous_pages
                .get(next_index)
                .map(|page| &page.start_key[..])
                .into_iter()
                .chain(next_start)
                .chain(section.end)
                .min();
            // A damaged or missing page is downloaded again instead of being inherited.
            let known_page = previous_pages[..next_index]
                .last()
                .and_then(|page| Some((page, self.repository.read_page(page.digest).ok()?)));
            let scan_page = |known| {
                self.scanner.scan_shard(ScanRequest {
                    shard: self.shard,
                    start: start_key.clone(),
                    end: end.map(Vec::from),
                    known,
                    ..ScanRequest::default()
                })
            };
            if let Some((reference, _)) = known_page {
                let page = scan_page(KnownContent::Page(reference.digest)).await;
                if page.has_known_digest() {
                    copy.unchanged_page_count += 1;
                    copy.pages.push(PageReference {
                        start_key,
                        ..*reference
                    });
                    next_key = page.next_key;
                    continue;
                }
            }
            let base_digest = known_page.as_ref().map(|(reference, _)| reference.digest);
            let known_entries = known_page.map(|(_, entries)| entries).unwrap_or_default();
            let page = scan_page(KnownContent::from_entries(&known_entries)).await;
            self.downloaded_bytes += page.get_content_bytes();
            self.store_page(
                &mut copy.pages,
                start_key,
                page.decode_entries(&known_entries)
                    .map_err(create_decode_error)?,
                base_digest,
            )?;
            next_key = page.next_key;
        }
        Ok(copy)
    }

    /// Stores `page`, halved as often as its size requires.
    fn store_page(
        &self,
        pages: &mut Vec<PageReference>,
        start_key: Vec<u8>,
        mut page: WriteBatch,
        base_digest: Option<PageDigest>,
    ) -> Result<(), ServerError> {
        let middle_index = page.operations.len() / 2;
        if middle_index > 0
            && page.encode().len() > MAX_STORED_PAGE_BYTES
            && let WriteOperation::Put { key, .. } = &page.operations[middle_index]
        {
            let middle_key = key.to_vec();
            let second_half = WriteBatch {
                operations: page.operations.split_off(middle_index),
                purge: false,
            };
            self.store_page(pages, start_key, page, base_digest)?;
            return self.store_page(pages, middle_key, second_half, base_digest);
        }
        let digest = self.repository.write_page(&page, base_digest)?;
        let erasures = page.operations.iter().filter(|operation| matches!(operation, WriteOperation::Put { key, .. } if is_blob_erasure_key(key)));
        let reference = PageReference {
            start_key,
            digest,
            erased_blob_count: erasures.count(),
            object_count: count_pointers(&page),
        };
        if !page.operations.is_empty() {
            self.repository
                .record_unfinished_page(self.shard, &reference)?;
        }
        pages.push(reference);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
