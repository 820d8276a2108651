//! Copies the changed pages of a running cluster into a new generation.

use std::borrow::Cow;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_host::{ERASURE_VERSION_KEY, is_blob_erasure_key};
use cdg_node::{ClusterStatus, ShardId};
use cdg_sync::SyncError;
use cdg_wire::Version;
use serde::Serialize;

use super::ownership::{check_damaged_owner, check_owner};
use super::redactions::add_late_redactions;
use super::repository::{BackupSource, PageReference, Repository};
use super::retention::resolve_keep_count;
use super::scanner::{ScanFunction, Scanner, create_scan_function};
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
        start: b"",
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
    pub downloaded_bytes: usize,
    /// The kept generations that cannot be restored, because their manifest is damaged.
    #[serde(skip)]
    pub damaged_generations: Vec<u64>,
    /// The kept generations that have an unreadable page, each with the error.
    #[serde(skip)]
    pub page_failures: Vec<(u64, ServerError)>,
}

struct ShardWriter<'a> {
    scanner: &'a Scanner,
    repository: &'a Repository,
    shard: ShardId,
    /// The last value that was read, and when.
    erasure_version: Option<(Bytes, Instant)>,
    downloaded_bytes: usize,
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
/// The directory's last `keep_count` is the default.
pub fn create_backup(
    client: &mut AdminClient,
    directory: &Path,
    keep_count: Option<NonZeroUsize>,
) -> Result<BackupReport, ServerError> {
    let (source, status) = identify_source(client)?;
    let version = status.version.min(Version::LATEST);
    let _lock = lock_directory(directory)?;
    let repository = Repository::new(directory);
    let (shards, mut report) = copy_generation(
        &mut create_scan_function(client, status.restore_id, version),
        &repository,
        source,
        status.shards.len(),
    )?;
    if identify_source(client)?.0 != source {
        let reason =
            "the cluster was replaced, restored or forced to recover during the backup; repeat it";
        return Err(SyncError::Unavailable(reason.into()).into());
    }
    let generation_count = repository.list_generations()?.len();
    repository.write_manifest(report.generation, version, source, shards)?;
    let keep_count = resolve_keep_count(directory, keep_count, generation_count)?;
    report.damaged_generations = repository.prune_generations(keep_count)?;
    report.page_failures = repository.verify_older_generations(report.generation)?;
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
) -> Result<(Vec<Vec<PageReference>>, BackupReport), ServerError> {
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
    let (mut previous_shards, mut erased_blob_count) = (Vec::new(), 0);
    let last_intact_manifest = (generations.iter().rev())
        .find_map(|&generation| repository.read_intact_manifest(generation).transpose());
    if let Some(manifest) = last_intact_manifest.transpose()? {
        check_owner(scan_shards, repository, &manifest, source)?;
        if manifest.source == Some(source) {
            erased_blob_count = count_erased_blobs(&manifest.shards);
        }
        previous_shards = manifest.shards;
    } else if let Some(&generation) = generations.last() {
        check_damaged_owner(repository, generation, source.cluster_id)?;
    }
    previous_shards.resize(shard_count, Vec::new());
    repository.merge_unfinished_pages(&mut previous_shards);
    let (scanner, mut shards) = (&Scanner::default(), vec![Vec::new(); shard_count]);
    let mut writers = Vec::from_iter((0..shard_count as ShardId).map(|shard| ShardWriter {
        scanner,
        repository,
        shard,
        erasure_version: None,
        downloaded_bytes: 0,
    }));
    let mut copy_section = |section, known_shards: &[Vec<PageReference>]| {
        let pairs = writers.iter_mut().zip(known_shards);
        scanner.run_tasks(
            scan_shards,
            pairs.map(|(writer, pages)| writer.copy_section(section, pages)),
        )
    };
    for section in &SECTIONS {
        for (pages, copy) in shards
            .iter_mut()
            .zip(copy_section(section, &previous_shards)?)
        {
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
    Ok((shards, report))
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
        let mut next_key = Some(section.start.to_vec());
        while let Some(start_key) =
            next_key.filter(|key| section.end.is_none_or(|end| &key[..] < end))
        {
            copy.scan_count += 1;
            let next_index = previous_pages.partition_point(|page| page.start_key <= start_key);
            let end = previous_pages
                .get(next_index)
                .map(|page| &page.start_key[..])
                .into_iter()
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
mod tests {
    use std::collections::BTreeMap;

    use cdg_node::Page;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::admin::ScanPage;
    use crate::backup::Backup;

    type Model = BTreeMap<Bytes, Bytes>;

    fn scan_model(model: &Model, request: &ScanRequest) -> ScanPage {
        let mut page = Page {
            entries: Vec::new(),
            next_key: None,
        };
        let mut byte_count = 0;
        for (key, value) in model.range(Bytes::from(request.start.clone())..) {
            if byte_count >= MAX_PAGE_BYTES {
                page.next_key = Some(key.clone());
                break;
            }
            byte_count += value.len();
            page.entries.push((key.clone(), value.clone()));
        }
        ScanPage::new(page, request)
    }

    fn write_generation(
        scan_shard: &mut dyn FnMut(ScanRequest) -> Result<ScanPage, SyncError>,
        repository: &Repository,
        shard_count: usize,
    ) -> Result<BackupReport, ServerError> {
        let source = BackupSource {
            cluster_id: ClusterId([1; 16]),
            timeline: 0,
        };
        let (shards, report) = copy_generation(
            &mut |requests| requests.into_iter().map(&mut *scan_shard).collect(),
            repository,
            source,
            shard_count,
        )?;
        repository
            .write_manifest(report.generation, Version::LATEST, source, shards)
            .map(|()| report)
    }

    fn back_up_model(model: &Model, directory: &Path) -> BackupReport {
        write_generation(
            &mut |request| Ok(scan_model(model, &request)),
            &Repository::new(directory),
            1,
        )
        .unwrap()
    }

    fn restore_model(directory: &Path, generation: u64) -> Result<Model, ServerError> {
        let mut model = Model::new();
        for page in Backup::open(directory, Some(generation))?.read_pages() {
            for operation in page?.1.operations {
                let WriteOperation::Put { key, value } = operation else {
                    panic!("expected a put")
                };
                assert!(model.insert(key, value).is_none(), "a key is in two pages");
            }
        }
        Ok(model)
    }

    fn insert_random_entries(model: &mut Model, entry_count: usize, random: &mut StdRng) {
        for _ in 0..entry_count {
            let key = vec![
                random.random_range(b'a'..=b'y'),
                random.random(),
                random.random(),
            ];
            let value = vec![random.random(); random.random_range(0..100_000)];
            model.insert(key.into(), value.into());
        }
    }

    #[test]
    fn every_kept_generation_restores_its_own_content() {
        let directory = tempfile::tempdir().unwrap();
        let mut random = StdRng::seed_from_u64(1);
        let mut history = vec![Model::new()];
        for generation in 1..=6 {
            let mut model = history.last().unwrap().clone();
            model.retain(|_, _| random.random_bool(0.97));
            insert_random_entries(&mut model, 100 / generation, &mut random);
            assert_eq!(
                back_up_model(&model, directory.path()).generation,
                generation as u64
            );
            Repository::new(directory.path())
                .prune_generations(3)
                .unwrap();
            history.push(model);
        }
        assert!(restore_model(directory.path(), 3).is_err());
        for generation in 4..=6 {
            assert!(
                restore_model(directory.path(), generation).unwrap()
                    == history[generation as usize]
            );
        }
    }

    #[test]
    fn only_changed_and_damaged_pages_are_downloaded() {
        let directory = tempfile::tempdir().unwrap();
        let mut random = StdRng::seed_from_u64(2);
        let mut model = Model::new();
        insert_random_entries(&mut model, 200, &mut random);
        back_up_model(&model, directory.path());
        assert_eq!(back_up_model(&model, directory.path()).downloaded_bytes, 0);

        insert_random_entries(&mut model, 1, &mut random);
        assert!(
            (1..MAX_PAGE_BYTES).contains(&back_up_model(&model, directory.path()).downloaded_bytes)
        );

        let digest = hex::encode(
            Repository::new(directory.path())
                .read_manifest(3)
                .unwrap()
                .shards[0][1]
                .digest
                .0,
        );
        std::fs::write(
            directory
                .path()
                .join(format!("pages/{}/{digest}", &digest[..2])),
            "damaged",
        )
        .unwrap();
        assert!(restore_model(directory.path(), 3).is_err());
        back_up_model(&model, directory.path());
        assert!(restore_model(directory.path(), 4).unwrap() == model);
    }

    #[test]
    fn damaged_manifest_does_not_count_as_a_kept_generation() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, repository) = (directory.path(), Repository::new(directory.path()));
        back_up_model(&create_log(1), directory);
        back_up_model(&create_log(2), directory);
        let path = directory.join("generations/2.json");
        let content = std::fs::read(&path).unwrap();
        std::fs::write(&path, [b"\xff", &content[1..]].concat()).unwrap();
        assert!(Backup::open(directory, None).is_err());
        assert_eq!(back_up_model(&create_log(3), directory).generation, 3);
        assert_eq!(repository.prune_generations(2).unwrap(), [2]);
        std::fs::write(&path, content).unwrap();
        for generation in 1..=3 {
            assert!(restore_model(directory, generation).unwrap() == create_log(generation as u8));
        }
        std::fs::write(&path, r#"{"format_version": 5}"#).unwrap();
        repository.prune_generations(2).unwrap_err();
    }

    #[test]
    fn directory_without_an_intact_manifest_is_used_only_by_the_cluster_that_it_names() {
        for (cluster_id, is_owner) in [("01", true), ("02", false)] {
            let directory = tempfile::tempdir().unwrap();
            back_up_model(&create_log(1), directory.path());
            let content = format!(r#"?"cluster_id":"{}""#, cluster_id.repeat(16));
            std::fs::write(directory.path().join("generations/1.json"), content).unwrap();
            let mut scan_shard = |request| Ok(scan_model(&create_log(1), &request));
            let result = write_generation(&mut scan_shard, &Repository::new(directory.path()), 1);
            assert_eq!(result.is_ok(), is_owner);
        }
    }

    #[test]
    fn logs_are_copied_before_the_catalog_and_the_blobs_of_any_shard() {
        let directory = tempfile::tempdir().unwrap();
        let mut start_keys = Vec::new();
        let mut scan_shard = |request: ScanRequest| {
            start_keys.push(String::from_utf8(request.start.clone()).unwrap());
            Ok(scan_model(&Model::new(), &request))
        };
        write_generation(&mut scan_shard, &Repository::new(directory.path()), 2).unwrap();
        start_keys.retain(|key| key.as_bytes() != ERASURE_VERSION_KEY);
        assert_eq!(start_keys, ["t", "t", "c", "c", "b", "b", "", ""]);
    }

    #[test]
    fn round_trips_do_not_grow_with_the_shard_count() {
        let directory = tempfile::tempdir().unwrap();
        let source = BackupSource {
            cluster_id: ClusterId([1; 16]),
            timeline: 0,
        };
        let mut batch_sizes = Vec::new();
        let mut scan_shards = |requests: Vec<ScanRequest>| {
            batch_sizes.push(requests.len());
            Ok(requests
                .iter()
                .map(|request| scan_model(&create_log(1), request))
                .collect())
        };
        copy_generation(
            &mut scan_shards,
            &Repository::new(directory.path()),
            source,
            40,
        )
        .unwrap();
        assert_eq!(batch_sizes, [40; 1 + SECTIONS.len()]);
    }

    #[test]
    fn interrupted_backup_resumes_and_notices_changes() {
        let (directory, mut model) = (tempfile::tempdir().unwrap(), create_log(100));
        let mut scan_shard = |request: ScanRequest| match request.start[..] {
            [b't', 80..=99] => Err(SyncError::Unavailable("interrupted".into())),
            _ => Ok(scan_model(&model, &request)),
        };
        write_generation(&mut scan_shard, &Repository::new(directory.path()), 1).unwrap_err();
        model.insert(vec![b't', 3].into(), "***".into());
        let byte_count = back_up_model(&model, directory.path()).downloaded_bytes;
        assert!(byte_count < 1_000_000, "{byte_count} of 5,000,000 bytes");
        assert!(restore_model(directory.path(), 1).unwrap() == model);
    }

    fn create_log(length: u8) -> Model {
        (0..length)
            .map(|offset| (vec![b't', offset].into(), vec![0; 50_000].into()))
            .collect()
    }

    /// Backs up a shard that changes from `before` to `after` once its first log page is read, and
    /// returns the restored content.
    fn back_up_changing_model(before: &Model, after: &Model, directory: &Path) -> Model {
        let mut model = before;
        let mut scan_shard = |request: ScanRequest| {
            let page = scan_model(model, &request);
            if request.start == b"t" && matches!(request.known, KnownContent::Spans(_)) {
                model = after;
            }
            Ok(page)
        };
        let report = write_generation(&mut scan_shard, &Repository::new(directory), 1).unwrap();
        restore_model(directory, report.generation).unwrap()
    }

    #[test]
    fn log_that_regrows_past_an_old_page_boundary_has_no_gap() {
        let directory = tempfile::tempdir().unwrap();
        back_up_model(&create_log(100), directory.path());
        assert!(
            back_up_changing_model(&create_log(2), &create_log(100), directory.path())
                == create_log(2)
        );
    }

    #[test]
    fn backup_ends_although_erasures_never_pause() {
        // A section of several pages has no consistent copy.
        for (log_length, expects_success) in [(2, true), (30, false)] {
            let (directory, mut model) = (tempfile::tempdir().unwrap(), create_log(log_length));
            let mut scan_shard = |request: ScanRequest| {
                let key = Bytes::from(format!("Bproject\0rblob{}", model.len()));
                model.extend([
                    (key.clone(), Bytes::new()),
                    (ERASURE_VERSION_KEY.into(), key),
                ]);
                Ok(scan_model(&model, &request))
            };
            let result = write_generation(&mut scan_shard, &Repository::new(directory.path()), 1);
            assert_eq!(result.is_ok(), expects_success);
        }
    }

    /// Returns the concatenated files of all pages.
    fn read_page_files(directory: &Path) -> Vec<u8> {
        let list_paths =
            |path: std::path::PathBuf| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths = list_paths(directory.join("pages")).flat_map(list_paths);
        paths
            .flat_map(|path| std::fs::read(path).unwrap())
            .collect()
    }

    #[test]
    fn erased_value_leaves_with_the_last_generation_that_held_it() {
        let (directory, mut model) = (tempfile::tempdir().unwrap(), create_log(3));
        for value in ["secret", "******", "later"] {
            model.insert("u".into(), value.into());
            back_up_model(&model, directory.path());
        }
        for (keep_count, expects_secret) in [(3, true), (2, false)] {
            Repository::new(directory.path())
                .prune_generations(keep_count)
                .unwrap();
            let files = read_page_files(directory.path());
            assert_eq!(
                files.windows(6).any(|bytes| bytes == b"secret"),
                expects_secret
            );
            assert!(restore_model(directory.path(), 3).unwrap() == model);
        }
    }

    #[test]
    fn growth_of_many_logs_downloads_and_stores_little_more_than_the_new_entries() {
        let directory = tempfile::tempdir().unwrap();
        let create_logs = |length: u8| -> Model {
            let keys = (0..50)
                .flat_map(|thread| (0..length).map(move |offset| vec![b't', thread, offset]));
            keys.map(|key| (key.into(), vec![0; 1000].into())).collect()
        };
        back_up_model(&create_logs(100), directory.path());
        let stored_bytes = read_page_files(directory.path()).len();
        let downloaded_bytes = back_up_model(&create_logs(110), directory.path()).downloaded_bytes;
        for byte_count in [
            downloaded_bytes,
            read_page_files(directory.path()).len() - stored_bytes,
        ] {
            assert!(
                byte_count < 750_000,
                "{byte_count} bytes for 500,000 new ones"
            );
        }
        assert!(restore_model(directory.path(), 2).unwrap() == create_logs(110));
    }

    #[test]
    fn redaction_between_two_pages_is_copied_completely() {
        let directory = tempfile::tempdir().unwrap();
        let mut redacted = create_log(101);
        redacted.insert(vec![b't', 0].into(), "***".into());
        redacted.insert(ERASURE_VERSION_KEY.into(), "1".into());
        assert!(back_up_changing_model(&create_log(100), &redacted, directory.path()) == redacted);
    }
}
