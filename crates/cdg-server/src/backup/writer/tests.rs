use std::collections::BTreeMap;

use cdg_host::feed::{FeedCursor, FeedEpoch, mark_all_keys};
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
    let (copy, report) = copy_generation(
        &mut |requests| requests.into_iter().map(&mut *scan_shard).collect(),
        repository,
        source,
        shard_count,
        false,
    )?;
    repository
        .write_manifest(
            report.generation,
            Version::LATEST,
            source,
            copy.shards,
            copy.feed_intervals,
        )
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
            restore_model(directory.path(), generation).unwrap() == history[generation as usize]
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
    assert_eq!(
        start_keys,
        ["0", "0", "t", "t", "c", "c", "b", "b", "1", "1", "0", "0"]
    );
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
        false,
    )
    .unwrap();
    assert_eq!(batch_sizes, [40; 3 + SECTIONS.len()]);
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
        back_up_changing_model(&create_log(2), &create_log(100), directory.path()) == create_log(2)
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
        let keys =
            (0..50).flat_map(|thread| (0..length).map(move |offset| vec![b't', thread, offset]));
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

/// A shard with a change feed, whose writes keep an order that a backup must keep too: each thread has a
/// counter in its first and its last key, and in its catalog record, which are written together.
#[derive(Clone)]
struct FeedShard {
    model: Model,
    write_count: u64,
    random: StdRng,
}

const THREAD_COUNT: u32 = 40;

fn build_counter_keys(thread: u32) -> [Bytes; 3] {
    [
        format!("t{thread:02}\0i"),
        format!("t{thread:02}\0s"),
        format!("n{thread:02}"),
    ]
    .map(Bytes::from)
}

impl FeedShard {
    fn new(seed: u64) -> Self {
        let mut shard = Self {
            model: Model::new(),
            write_count: 0,
            random: StdRng::seed_from_u64(seed),
        };
        (0..12 * THREAD_COUNT).for_each(|index| shard.append_entry(index % THREAD_COUNT));
        shard
    }

    /// Each write is an epoch.
    fn write_batch(&mut self, mut batch: WriteBatch) {
        self.write_count += 1;
        let cursor = FeedCursor {
            epoch: self.write_count,
            nonce: self.random.random(),
        };
        FeedEpoch::start(cursor, 0, &mut batch).add_marks(&mut batch);
        let entries = super::super::page::list_entries(&batch);
        self.model
            .extend(entries.map(|(key, value)| (key.clone(), value.clone())));
    }

    fn append_entry(&mut self, thread: u32) {
        let (mut batch, count) = (WriteBatch::default(), self.write_count);
        batch.put(
            format!("t{thread:02}\0l{count:06}"),
            vec![self.random.random(); 20_000],
        );
        for key in build_counter_keys(thread) {
            batch.put(key, count.to_be_bytes().to_vec());
        }
        self.write_batch(batch);
    }

    fn get_content(&self) -> Model {
        self.model.clone().split_off(FEED_KEYS.end)
    }

    /// Appends an entry after each scan with `write_probability`. Returns the report and the restored content.
    fn back_up(&mut self, directory: &Path, write_probability: f64) -> (BackupReport, Model) {
        let mut scan_shard = |request: ScanRequest| {
            if request.starts_epoch {
                self.write_batch(WriteBatch::default());
            }
            let page = scan_model(&self.model, &request);
            if self.random.random_bool(write_probability) {
                let thread = self.random.random_range(0..THREAD_COUNT);
                self.append_entry(thread);
            }
            Ok(page)
        };
        let report = write_generation(&mut scan_shard, &Repository::new(directory), 1).unwrap();
        let content = restore_model(directory, report.generation).unwrap();
        (report, content)
    }
}

#[test]
fn only_marked_pages_and_a_thirtieth_are_scanned() {
    let (directory, mut shard) = (tempfile::tempdir().unwrap(), FeedShard::new(0));
    let page_count = shard.back_up(directory.path(), 0.0).0.page_count;
    let counts = (0..30).map(|_| shard.back_up(directory.path(), 0.0).0.scanned_page_count);
    assert_eq!(counts.sum::<usize>(), page_count);
    shard.append_entry(20);
    let (report, content) = shard.back_up(directory.path(), 0.0);
    assert!(content == shard.get_content());
    assert!(report.scanned_page_count < page_count / 3, "{report:?}");
}

#[test]
fn unchanged_pages_are_no_older_than_the_scans_before_them() {
    for seed in 0..10 {
        let (directory, mut shard) = (tempfile::tempdir().unwrap(), FeedShard::new(seed));
        shard.back_up(directory.path(), 0.0);
        for _ in 0..3 {
            (0..THREAD_COUNT)
                .step_by(7)
                .for_each(|thread| shard.append_entry(thread));
            let before = shard.get_content();
            let content = shard.back_up(directory.path(), 0.8).1;
            assert!(
                before.keys().all(|key| content.contains_key(key)),
                "seed {seed}"
            );
            for thread in 0..THREAD_COUNT {
                let counters = build_counter_keys(thread).map(|key| &content[&key]);
                assert!(counters.is_sorted(), "seed {seed}, thread {thread}");
            }
            assert!(
                shard.back_up(directory.path(), 0.0).1 == shard.get_content(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn writes_that_a_rolled_back_disk_has_lost_leave_the_next_generation() {
    let (directory, mut shard) = (tempfile::tempdir().unwrap(), FeedShard::new(0));
    let mut old_disk = None;
    let mut scan_shard = |request: ScanRequest| {
        if request.starts_epoch {
            shard.write_batch(WriteBatch::default());
        }
        let page = scan_model(&shard.model, &request);
        if old_disk.is_none() {
            old_disk = Some(shard.clone());
            (0..THREAD_COUNT).for_each(|thread| shard.append_entry(thread));
        }
        Ok(page)
    };
    write_generation(&mut scan_shard, &Repository::new(directory.path()), 1).unwrap();
    let mut shard = old_disk.unwrap();
    assert!(shard.back_up(directory.path(), 0.0).1 == shard.get_content());
}

#[test]
fn writes_of_a_leader_without_marks_reach_the_next_generation() {
    for is_still_leader in [true, false] {
        let (directory, mut shard) = (tempfile::tempdir().unwrap(), FeedShard::new(0));
        shard.back_up(directory.path(), 0.0);
        let keys = (0..THREAD_COUNT).flat_map(build_counter_keys);
        (shard.model).extend(keys.map(|key| (key, Bytes::from("unmarked"))));
        let generation = if is_still_leader {
            let mut scan_shard = |mut request: ScanRequest| {
                request.is_feed = false;
                Ok(scan_model(&shard.model, &request))
            };
            write_generation(&mut scan_shard, &Repository::new(directory.path()), 1).unwrap()
        } else {
            let mut batch = WriteBatch::default();
            mark_all_keys(shard.write_count + 1, &mut batch);
            shard.write_batch(batch);
            shard.back_up(directory.path(), 0.0).0
        }
        .generation;
        assert!(restore_model(directory.path(), generation).unwrap() == shard.get_content());
    }
}
