//! Corruption detection, full disks, quarantine and physical erasure.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::append_checksum;
use cdg_storage::{
    Disk, RealDisk, RecoveredState, SimulatedDisk, SpaceLevel, Storage, StorageConfig,
    StorageError, StorageEvent, quarantine_files,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const RECORD_COUNT: u64 = 8;

fn open_storage(disk: &SimulatedDisk) -> Result<(Storage, RecoveredState), StorageError> {
    Storage::open(StorageConfig::new_tiny(), Arc::new(disk.clone()), 7)
}

fn create_key(index: u64) -> Bytes {
    format!("key-{index:05}").into()
}

/// The value is larger than half a block, so it is stored without compression.
fn create_value(index: u64) -> Bytes {
    format!("<value-{index:070}>").into()
}

fn run_checkpoint(storage: &mut Storage) {
    storage.begin_checkpoint(1, vec![Bytes::from_static(b"checkpoint")]);
    storage.run_jobs().unwrap();
}

fn write_entries(storage: &mut Storage, entry_count: u64) {
    for index in 0..entry_count {
        storage.append_record(index, vec![create_value(index)]);
        storage
            .get_store()
            .put(0, create_key(index), create_value(index));
        if storage.is_checkpoint_required() {
            run_checkpoint(storage);
        }
    }
    storage.run_jobs().unwrap();
}

/// Returns a disk with several segments, and with records in two log files.
fn create_populated_disk() -> SimulatedDisk {
    create_disk_of_version(3)
}

/// From version 4 on, it also has a file list.
fn create_disk_of_version(version: u8) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    storage.raise_format_version(version);
    write_entries(&mut storage, 30);
    run_checkpoint(&mut storage);
    for sequence in 0..RECORD_COUNT {
        storage.append_record(sequence, vec![create_key(sequence)]);
        if sequence == RECORD_COUNT / 2 {
            storage.begin_checkpoint(2, vec![Bytes::from_static(b"never flushed")]);
        }
        let result = storage.poll_job().unwrap().run();
        storage.handle_job_result(result).unwrap();
    }
    let names = disk.list_files().unwrap();
    assert_eq!(
        names.iter().any(|name| name.ends_with(".files")),
        version == 4
    );
    disk
}

fn read_file(disk: &SimulatedDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut content = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

fn copy_with_file(disk: &SimulatedDisk, name: &str, content: &[u8]) -> SimulatedDisk {
    let copy = disk.create_copy();
    copy.create_file(name)
        .unwrap()
        .write_at(0, content)
        .unwrap();
    copy
}

/// Opens `disk` and verifies its segments. Returns the recovered records.
fn open_and_scrub(disk: &SimulatedDisk) -> Result<Vec<Bytes>, StorageError> {
    let (mut storage, recovered) = open_storage(disk)?;
    storage.run_jobs()?;
    Ok(recovered.records)
}

fn is_corrupt(disk: &SimulatedDisk) -> bool {
    matches!(open_and_scrub(disk), Err(StorageError::Corrupt { .. }))
}

#[test]
fn every_flipped_byte_is_detected_or_lies_after_the_last_record() {
    (3..=4)
        .map(create_disk_of_version)
        .for_each(check_flipped_bytes);
}

fn check_flipped_bytes(disk: SimulatedDisk) {
    let expected: Vec<_> = (0..RECORD_COUNT).map(create_key).collect();
    for name in disk.list_files().unwrap() {
        let original = read_file(&disk, &name);
        for offset in 0..original.len() {
            let mut content = original.clone();
            content[offset] ^= 1 << (offset % 8);
            match open_and_scrub(&copy_with_file(&disk, &name, &content)) {
                Err(StorageError::Corrupt { .. }) => {}
                Ok(records) if name.ends_with(".log") && records == expected => {}
                result => panic!("{name} at offset {offset}: {result:?}"),
            }
        }
    }
}

#[test]
fn a_missing_or_truncated_file_is_corruption() {
    (3..=4)
        .map(create_disk_of_version)
        .for_each(check_missing_files);
}

fn check_missing_files(disk: SimulatedDisk) {
    let names = disk.list_files().unwrap();
    // Without the end of the last log file, the directory is a valid older copy.
    let last_log = names.iter().rfind(|name| name.ends_with(".log")).unwrap();
    for name in names.iter().filter(|name| *name != last_log) {
        let content = read_file(&disk, name);
        let copy = copy_with_file(&disk, name, &content[..60.min(content.len() - 1)]);
        assert!(is_corrupt(&copy), "truncated {name}");
        copy.remove_file(name).unwrap();
        assert!(is_corrupt(&copy), "removed {name}");
    }
}

#[test]
fn a_newer_format_is_not_corruption() {
    let disk = create_populated_disk();
    let mut content = b"cdg-node\x05".to_vec();
    append_checksum(&mut content, 0);
    let result = open_and_scrub(&copy_with_file(&disk, "manifest", &content));
    assert!(matches!(
        result,
        Err(StorageError::UnsupportedVersion { version: 5, .. })
    ));
}

#[test]
fn a_mutated_manifest_with_a_valid_checksum_never_panics() {
    (3..=4)
        .map(create_disk_of_version)
        .for_each(open_mutated_manifests);
}

fn open_mutated_manifests(disk: SimulatedDisk) {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let mut content = read_file(&disk, "manifest");
        content.truncate(content.len() - 4);
        let offset = random.random_range(0..content.len());
        content[offset] = random.random();
        append_checksum(&mut content, 0);
        if let Ok((mut storage, _)) = open_storage(&copy_with_file(&disk, "manifest", &content)) {
            let _ = storage.get_store().scan(0, b"", None, |_, _| true);
            let _ = storage.run_jobs();
        }
    }
}

#[test]
fn an_interrupted_initialization_is_repeated() {
    for seed in 0..400 {
        let disk = SimulatedDisk::default();
        disk.fail_after(seed % 20);
        drop(open_storage(&disk));
        disk.crash(seed);
        assert!(open_and_scrub(&disk).unwrap().is_empty(), "seed {seed}");
    }
}

#[test]
fn quarantined_files_stay_until_they_are_removed() {
    let disk = create_populated_disk();
    quarantine_files(Arc::new(disk.clone()), 1).unwrap();
    let (mut storage, recovered) = open_storage(&disk).unwrap();
    assert!(recovered.is_new);
    run_checkpoint(&mut storage);
    assert_eq!(storage.get_store().get(0, &create_key(3)).unwrap(), None);
    assert!(disk.contains_bytes(&create_value(3)));

    storage.remove_quarantined_files();
    storage.run_jobs().unwrap();
    assert!(!disk.contains_bytes(&create_value(3)));
}

#[test]
fn a_full_disk_stalls_writes_until_space_returns() {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    let record = Bytes::from(vec![1; 1000]);
    storage.append_record(1, vec![record.clone()]);
    for is_full in [true, true, false] {
        disk.set_full(is_full);
        storage.handle_tick();
        let result = storage.poll_job().unwrap().run();
        let expected = (!is_full).then_some(StorageEvent::RecordsPersisted { sequence: 1 });
        assert_eq!(storage.handle_job_result(result).unwrap(), expected);
        assert_eq!(storage.is_stalled(), is_full);
    }
    disk.crash(0);
    assert_eq!(open_and_scrub(&disk).unwrap(), [record]);
}

#[test]
fn erased_values_leave_the_log_and_all_segments() {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    write_entries(&mut storage, 510);
    let files_before = disk.list_files().unwrap();
    assert!(files_before.contains(&"log.spare".to_owned()));
    let store = storage.get_store();
    // These are in the unused part of the log file, in the spare log file and in the log.
    for index in [470, 490, 509] {
        store.erase_key(0, &create_key(index));
    }
    store.erase_range(0, &create_key(10), Some(&create_key(20)));
    assert!(storage.is_checkpoint_required());
    assert_ne!(storage.get_metrics().pending_erasure_count, 0);
    run_checkpoint(&mut storage);

    assert_eq!(storage.get_metrics().pending_erasure_count, 0);
    for index in (0..30).chain(430..510) {
        let is_erased = [470, 490, 509].contains(&index) || (10..20).contains(&index);
        assert_eq!(disk.contains_bytes(&create_value(index)), !is_erased);
    }
    let files_after = disk.list_files().unwrap();
    let segments = files_before
        .iter()
        .filter(|name| name.ends_with(".segment"));
    let rewritten_count = segments
        .clone()
        .filter(|name| !files_after.contains(name))
        .count();
    // Three files with values, and the two with the references to those.
    assert!(
        rewritten_count <= 5 && segments.count() > 25,
        "{rewritten_count}"
    );
}

#[test]
fn a_real_directory_is_locked_and_reopens() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("data");
    let open_real_storage = || {
        let disk = Arc::new(RealDisk::open(&path).unwrap());
        Storage::open(StorageConfig::new_tiny(), disk, 1).unwrap()
    };
    let (mut storage, _) = open_real_storage();
    std::fs::write(path.join("notes.log"), "not a storage file").unwrap();
    write_entries(&mut storage, 110);
    assert!(RealDisk::open(&path).is_err());
    drop(storage);

    let (mut storage, recovered) = open_real_storage();
    let value = storage.get_store().get(0, &create_key(5)).unwrap();
    assert_eq!(value, Some(create_value(5)));
    assert_eq!(recovered.records.last(), Some(&create_value(109)));
    assert!(path.join("notes.log").exists());
}

#[test]
fn snapshot_is_unchanged_by_writes_erasures_and_compactions() {
    let (mut storage, _) = open_storage(&SimulatedDisk::default()).unwrap();
    write_entries(&mut storage, 100);
    let snapshot = storage.get_store().create_snapshot(0);
    storage.get_store().erase_range(0, &[], None);
    run_checkpoint(&mut storage);
    write_entries(&mut storage, 300);
    let mut actual = Vec::new();
    let visit = |_: &[u8], value| {
        actual.push(value);
        true
    };
    snapshot.scan(&[], None, visit).unwrap();
    assert_eq!(actual, Vec::from_iter((0..100).map(create_value)));
}

/// Writes `entry_count` entries in an order that makes all layers overlap, and calls `inspect`
/// after each job.
fn write_scattered_entries(
    storage: &mut Storage,
    entry_count: u64,
    value_bytes: usize,
    mut inspect: impl FnMut(&Storage),
) {
    let random = &mut StdRng::seed_from_u64(0);
    for index in 0..entry_count {
        let value = Bytes::from_iter(random.random_iter::<u8>().take(value_bytes));
        storage
            .get_store()
            .put(0, create_key(index * 7919 % entry_count), value);
        if storage.is_checkpoint_required() {
            storage.begin_checkpoint(1, vec![Bytes::new()]);
        }
        while let Some(job) = storage.poll_job() {
            storage.handle_job_result(job.run()).unwrap();
            inspect(storage);
        }
    }
}

#[test]
fn a_long_run_of_large_values_is_written_once() {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    let mut file_sizes = std::collections::BTreeMap::new();
    write_scattered_entries(&mut storage, 500, 2000, |_| {
        for name in disk.list_files().unwrap() {
            let get_length = |name: &String| disk.open_file(name).unwrap().get_length().unwrap();
            file_sizes.entry(name).or_insert_with_key(get_length);
        }
    });
    // Only the flush writes the values, although there are several tiers.
    let written_bytes: u64 = file_sizes.values().sum();
    assert!(written_bytes < 1_500_000, "{written_bytes} bytes");
}

#[test]
fn compaction_of_all_layers_needs_little_free_space() {
    let disk = SimulatedDisk::default();
    disk.set_capacity(1 << 30);
    let (mut storage, _) = open_storage(&disk).unwrap();
    let mut peak_bytes = 0;
    write_scattered_entries(&mut storage, 8000, 60, |storage| {
        let used_bytes = (1 << 30) - storage.get_metrics().disk_available_bytes;
        peak_bytes = peak_bytes.max(used_bytes);
        assert!(
            peak_bytes - used_bytes < 32 << 10,
            "{peak_bytes}, then {used_bytes} bytes"
        );
    });
    assert!(peak_bytes > 480_000);
}

#[test]
fn erasure_fits_in_the_reserve_and_restores_the_space_level() {
    let disk = SimulatedDisk::default();
    disk.set_capacity(256 << 10);
    let (mut storage, _) = open_storage(&disk).unwrap();
    write_scattered_entries(&mut storage, 400, 500, |_| {});
    assert_eq!(storage.get_space_level(), SpaceLevel::Low);
    storage
        .get_store()
        .erase_range(0, &[], Some(&create_key(200)));
    run_checkpoint(&mut storage);
    assert_eq!(storage.get_space_level(), SpaceLevel::Sufficient);
}

#[test]
fn scrub_is_active_in_one_tick_of_ten_and_resumes_after_a_restart() {
    let disk = SimulatedDisk::default();
    write_entries(&mut open_storage(&disk).unwrap().0, 2000);
    let run_ticks = |tick_count| {
        let (mut storage, _) = open_storage(&disk).unwrap();
        let totals = (0..tick_count).map(|_| {
            storage.run_jobs().unwrap();
            storage.handle_tick();
            storage.get_metrics().scrubbed_bytes
        });
        (
            std::collections::BTreeSet::from_iter(totals),
            storage.get_metrics(),
        )
    };
    let (totals, metrics) = run_ticks(40);
    assert_eq!(totals.len(), 4);
    assert!(
        run_ticks(200)
            .0
            .contains(&(metrics.segment_bytes - metrics.scrubbed_bytes))
    );
}

#[test]
fn every_flipped_segment_byte_affects_only_the_reported_keys() {
    const ENTRY_COUNT: u64 = 100;
    let original = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&original).unwrap();
    write_entries(&mut storage, ENTRY_COUNT);
    run_checkpoint(&mut storage);
    let names = original.list_files().unwrap();
    for name in names.iter().filter(|name| name.ends_with(".segment")) {
        for offset in (0..read_file(&original, name).len()).step_by(7) {
            let mut content = read_file(&original, name);
            content[offset] ^= 1;
            let disk = copy_with_file(&original, name, &content);
            let (mut storage, _) = open_storage(&disk).unwrap();
            let Err(StorageError::Corrupt {
                damage: Some(damage),
                ..
            }) = storage.run_jobs()
            else {
                panic!("no damage in {name} at offset {offset}");
            };
            let [range] = &storage.isolate_damage(&damage)[..] else {
                panic!("expected one range")
            };
            // Until a checkpoint records the repair, a restart must find the damage again.
            storage.run_jobs().unwrap();
            assert!(disk.open_file(name).is_ok());

            let store = storage.get_store();
            store.erase_range(0, &range.start, range.end.as_deref());
            let keys = range.start.clone()..range.end.clone().unwrap();
            let indexes =
                Vec::from_iter((0..ENTRY_COUNT).filter(|&index| keys.contains(&create_key(index))));
            assert!(indexes.len() <= 30, "{range:?}");
            indexes
                .into_iter()
                .for_each(|index| store.put(0, create_key(index), create_value(index)));
            run_checkpoint(&mut storage);
            assert!(disk.open_file(name).is_err());
            let (mut storage, _) = open_storage(&disk).unwrap();
            for index in 0..ENTRY_COUNT {
                assert_eq!(
                    storage.get_store().get(0, &create_key(index)).unwrap(),
                    Some(create_value(index))
                );
            }
            storage.get_store().erase_range(0, b"", None);
            run_checkpoint(&mut storage);
            assert!(
                !disk.contains_bytes(b"<value-"),
                "{name} at offset {offset}"
            );
        }
    }
}

#[test]
fn sealed_values_are_erased_after_the_loss_of_all_their_references() {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    storage
        .get_store()
        .put(0, create_key(0), create_value(0).repeat(40).into());
    run_checkpoint(&mut storage);
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.ends_with(".segment"));
    let [references, _sealed] = &names[..] else {
        panic!("expected a segment and a sealed file")
    };
    let mut content = read_file(&disk, references);
    content[1] ^= 1;
    let disk = copy_with_file(&disk, references, &content);
    let (mut storage, _) = open_storage(&disk).unwrap();
    let Err(StorageError::Corrupt {
        damage: Some(damage),
        ..
    }) = storage.run_jobs()
    else {
        panic!("expected damage")
    };
    storage.isolate_damage(&damage);
    run_checkpoint(&mut storage);
    assert!(disk.contains_bytes(&create_value(0)));
    storage.get_store().erase_key(0, &create_key(0));
    run_checkpoint(&mut storage);
    assert!(!disk.contains_bytes(&create_value(0)));
}

#[test]
fn deleted_shards_wait_for_one_erasure_but_delay_no_other() {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    let write_shard = |storage: &mut Storage, shard| {
        let value = create_value(u64::from(shard));
        storage.get_store().put(shard, create_key(0), value);
        run_checkpoint(storage);
    };
    (0..3).for_each(|shard| write_shard(&mut storage, shard));
    storage.get_store().delete_shard(0);
    assert_eq!(storage.get_store().get(0, &create_key(0)).unwrap(), None);
    assert!(!storage.is_checkpoint_required());
    (0..600).for_each(|_| storage.handle_tick());
    assert!(storage.is_checkpoint_required());
    run_checkpoint(&mut storage);
    assert!(!disk.contains_bytes(&create_value(0)));

    storage.get_store().delete_shard(1);
    storage.get_store().erase_key(2, &create_key(0));
    storage.get_store().delete_shard(3);
    assert!(storage.is_checkpoint_required());
    assert_eq!(storage.get_metrics().pending_erasure_count, 1);
    run_checkpoint(&mut storage);
    assert!(!disk.contains_bytes(&create_value(2)));
}

#[test]
fn a_deleted_shard_is_erased_at_once_when_disk_space_is_low() {
    let disk = SimulatedDisk::default();
    let (mut storage, _) = open_storage(&disk).unwrap();
    storage.get_store().put(0, create_key(0), create_value(0));
    run_checkpoint(&mut storage);
    disk.set_capacity(1 << 30);
    disk.set_capacity((1 << 30) - disk.get_space().unwrap().available_bytes + (48 << 10));
    storage.get_store().delete_shard(0);
    (0..2).for_each(|_| storage.handle_tick());
    assert!(storage.is_checkpoint_required());
    run_checkpoint(&mut storage);
    assert!(!disk.contains_bytes(&create_value(0)));
}

#[test]
fn a_merge_that_reaches_the_reserve_frees_what_it_has_copied() {
    let disk = SimulatedDisk::default();
    let config = StorageConfig {
        sealed_value_bytes: usize::MAX,
        ..StorageConfig::new_tiny()
    };
    let (mut storage, _) = Storage::open(config, Arc::new(disk.clone()), 7).unwrap();
    disk.set_capacity(200 << 10);
    // Each of the four layers spans all keys, so the merge frees none before its end.
    for layer in 0..4 {
        for index in (layer..1000).step_by(4) {
            storage
                .get_store()
                .put(0, create_key(index), create_value(index));
        }
        run_checkpoint(&mut storage);
    }
    for _ in 0..10 {
        storage.handle_tick();
        storage.run_jobs().unwrap();
    }
    assert_eq!(storage.get_space_level(), SpaceLevel::Sufficient);
    for index in 0..1000 {
        assert_eq!(
            storage.get_store().get(0, &create_key(index)).unwrap(),
            Some(create_value(index))
        );
    }
}

#[test]
fn no_record_is_durable_before_the_format_version_that_it_needs() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (operation_count, seed) in (0..20).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let disk = SimulatedDisk::default();
        let (mut storage, _) = open_storage(&disk).unwrap();
        storage.raise_format_version(4);
        storage.append_record(1, vec![create_value(1)]);
        disk.fail_after(operation_count);
        let is_finished = storage.run_jobs().is_ok();
        disk.crash(seed);
        let (storage, recovered) = open_storage(&disk).unwrap();
        outcomes.insert((storage.get_format_version(), recovered.records.len()));
        assert!(!is_finished || recovered.records.len() == 1);
    }
    assert_eq!(Vec::from_iter(outcomes), [(3, 0), (4, 0), (4, 1)]);
}

#[test]
fn shard_sizes_follow_the_stored_values() {
    let (mut storage, _) = open_storage(&SimulatedDisk::default()).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    // Values of 20 bytes lie in blocks, and those of 500 bytes beside them or in sealed files.
    let shards = [(0, 2000, 20), (1, 1, 500), (3, 200, 500), (4, 20, 500)];
    for index in 0..2000 {
        for (shard, _, value_bytes) in shards.into_iter().filter(|shard| index < shard.1) {
            let value = Bytes::from_iter((0..value_bytes).map(|_| random.random::<u8>()));
            storage.get_store().put(shard, create_key(index), value);
        }
        if storage.is_checkpoint_required() {
            run_checkpoint(&mut storage);
        }
    }
    run_checkpoint(&mut storage);
    assert_eq!(storage.poll_shard_sizes(), None);
    storage.handle_tick();
    storage.run_jobs().unwrap();
    let sizes = storage.poll_shard_sizes().unwrap();
    assert_eq!(Vec::from_iter(sizes.keys().copied()), [0, 1, 3, 4]);
    assert_eq!(
        sizes.values().sum::<u64>(),
        storage.get_metrics().segment_bytes
    );
    for (shard, entry_count, value_bytes) in shards {
        let expected = entry_count * value_bytes..entry_count * (value_bytes + 80) + 256;
        assert!(expected.contains(&sizes[&shard]), "{shard}: {sizes:?}");
    }
}

#[test]
fn an_erasure_in_over_1024_files_survives_a_power_loss_at_any_write() {
    const ENTRY_COUNT: u64 = 30_000;
    let config = StorageConfig {
        max_manifest_file_count: StorageConfig::default().max_manifest_file_count,
        segment_bytes: 1024,
        ..StorageConfig::new_tiny()
    };
    let open_storage = |disk: &SimulatedDisk| Storage::open(config, Arc::new(disk.clone()), 7);
    let (disk, random) = (SimulatedDisk::default(), &mut StdRng::seed_from_u64(1));
    let (mut storage, _) = open_storage(&disk).unwrap();
    storage.raise_format_version(4);
    write_entries(&mut storage, ENTRY_COUNT);
    run_checkpoint(&mut storage);
    assert!(storage.get_metrics().segment_count > 1024);

    // Each range holds ten entries, and a durable checkpoint holds all their tombstones.
    let erased_starts = Vec::from_iter((0..ENTRY_COUNT).step_by(500));
    for &start in &erased_starts {
        let end = create_key(start + 10);
        (storage.get_store()).erase_range(0, &create_key(start), Some(&end));
    }
    storage.begin_checkpoint(2, vec![Bytes::from_static(b"erased")]);
    loop {
        let result = storage.poll_job().unwrap().run();
        if let Some(StorageEvent::CheckpointPersisted { id: 2 }) =
            storage.handle_job_result(result).unwrap()
        {
            break;
        }
    }
    let mut crash_count = 0;
    while storage.get_pending_erasure_count() > 0 {
        disk.fail_after(random.random_range(0..40));
        storage.handle_tick();
        drop((storage.run_jobs(), storage));
        disk.crash(random.random());
        (storage, crash_count) = (open_storage(&disk).unwrap().0, crash_count + 1);
        assert!(crash_count < 1000, "the erasure makes no progress");
    }
    assert!(crash_count > 10, "only {crash_count} power losses");
    for index in 0..ENTRY_COUNT {
        let expected = (index % 500 >= 10).then(|| create_value(index));
        assert_eq!(
            storage.get_store().get(0, &create_key(index)).unwrap(),
            expected
        );
    }
    for start in erased_starts {
        assert!(!disk.contains_bytes(&create_value(start + 5)), "{start}");
    }
}
