//! Measures the storage in isolation, with the keys of 4.4 million dormant threads.
//!
//! `cargo run --release -p cdg-storage --example measure_storage`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_storage::{RealDisk, ShardId, Storage, StorageConfig};
use rand::Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREAD_COUNT: u32 = 4_400_000;
const SAMPLE_COUNT: usize = 5000;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn get_shard(thread_index: u32) -> ShardId {
    thread_index.wrapping_mul(0x9E37_79B9) >> 24
}

/// Names are not ordered by creation time, so every layer overlaps every key.
fn create_key(thread_index: u32) -> Bytes {
    let name = thread_index.wrapping_mul(0x85EB_CA6B);
    format!("tproject/{name:08x}\0e\0\0\0\0\0\0\0\x01").into()
}

/// Half of the value is random, like the IDs, hashes and text of a live upload.
fn create_value(thread_index: u32) -> Bytes {
    let mut value = vec![0; 200];
    rand::fill(&mut value[..100]);
    value[..4].copy_from_slice(&thread_index.to_le_bytes());
    value.into()
}

fn print_latency(name: &str, mut operation: impl FnMut() -> Result<()>) -> Result<()> {
    let mut samples = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        let start_time = Instant::now();
        operation()?;
        samples.push(start_time.elapsed());
    }
    samples.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| samples[SAMPLE_COUNT * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

fn write_threads(storage: &mut Storage) -> Result<()> {
    let (mut put_time, mut job_time) = (Duration::ZERO, Duration::ZERO);
    for index in 0..THREAD_COUNT {
        let (key, value) = (create_key(index), create_value(index));
        let start_time = Instant::now();
        storage.get_store().put(get_shard(index), key, value);
        put_time += start_time.elapsed();
        if storage.is_checkpoint_required() || index + 1 == THREAD_COUNT {
            storage.begin_checkpoint(0, vec![Bytes::new()]);
            storage.run_jobs()?;
            job_time += start_time.elapsed();
        }
    }
    let (put_time, job_time) = (put_time / THREAD_COUNT, job_time / THREAD_COUNT);
    println!("put: {put_time:?} in the caller, {job_time:?} in jobs");
    println!("{:?}", storage.get_metrics());
    Ok(())
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(RealDisk::open(directory.path())?);
    let (mut storage, _) = Storage::open(StorageConfig::default(), disk.clone(), 1)?;
    let mut sequence = 0;
    print_latency("commit 8 KiB", || {
        sequence += 1;
        storage.append_record(sequence, vec![Bytes::from_static(&[1; 8192])]);
        Ok(storage.run_jobs()?)
    })?;
    write_threads(&mut storage)?;
    drop(storage);

    let start_time = Instant::now();
    let (mut storage, _) = Storage::open(StorageConfig::default(), disk, 2)?;
    println!("open: {:.1?}", start_time.elapsed());
    for (name, first_index) in [
        ("get an existing key", 0),
        ("get a missing key", THREAD_COUNT),
    ] {
        print_latency(name, || {
            let index = first_index + rand::rng().random_range(0..THREAD_COUNT);
            let value = storage
                .get_store()
                .get(get_shard(index), &create_key(index))?;
            let is_found = value.is_some_and(|value| value.starts_with(&index.to_le_bytes()));
            assert_eq!(is_found, index < THREAD_COUNT);
            Ok(())
        })?;
    }
    Ok(())
}
