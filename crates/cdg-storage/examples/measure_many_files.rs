//! Measures the costs that could follow the number of files, with segments of 8 KiB instead of 128 MiB.
//!
//! `cargo run --release -p cdg-storage --example measure_many_files -- VALUE_BYTES FILE_COUNT...`
//!
//! Values of 512 bytes or more are sealed. Times are the CPU time of one call on the node's thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_storage::{Disk, DiskFile, DiskSpace, RealDisk, ShardId, Storage, StorageConfig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static MANIFEST_BYTES: AtomicU64 = AtomicU64::new(0);

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Opens a segment for each access, so that the measurement needs no high descriptor limit.
struct ReopeningDisk(Arc<RealDisk>);

struct ReopeningFile {
    disk: Arc<RealDisk>,
    name: String,
}

impl ReopeningDisk {
    fn wrap_file(&self, name: &str, file: Box<dyn DiskFile>) -> Box<dyn DiskFile> {
        match name.ends_with(".log") || name == "log.spare" {
            true => file,
            false => Box::new(ReopeningFile {
                disk: self.0.clone(),
                name: name.into(),
            }),
        }
    }
}

impl Disk for ReopeningDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.0.create_file(name)?))
    }
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.0.open_file(name)?))
    }
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
    fn get_space(&self) -> io::Result<DiskSpace> {
        self.0.get_space()
    }
    fn pause_job(&self, _: Duration) {}
}

impl DiskFile for ReopeningFile {
    fn get_length(&self) -> io::Result<u64> {
        self.disk.open_file(&self.name)?.get_length()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.open_file(&self.name)?.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.name.ends_with(".segment") {
            MANIFEST_BYTES.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        }
        self.disk.open_file(&self.name)?.write_at(offset, bytes)
    }
    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.open_file(&self.name)?.set_length(length)
    }
    fn sync_data(&self) -> io::Result<()> {
        self.disk.open_file(&self.name)?.sync_data()
    }
}

#[derive(Default)]
struct CallTimes {
    longest: Duration,
    total: Duration,
    job_count: u64,
}

fn read_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl CallTimes {
    fn measure_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start_time = read_cpu_time();
        let result = call();
        let duration = read_cpu_time() - start_time;
        (self.longest, self.total) = (self.longest.max(duration), self.total + duration);
        result
    }

    /// A snapshot exists during each change, as on a node with readers.
    fn run_tick(&mut self, storage: &mut Storage) -> Result<()> {
        self.measure_call(|| (storage.handle_tick(), storage.get_metrics()));
        while let Some(job) = self.measure_call(|| storage.poll_job()) {
            let (result, snapshot) = (job.run(), storage.get_store().create_snapshot(0));
            self.measure_call(|| storage.handle_job_result(result))?;
            drop(snapshot);
            self.job_count += 1;
        }
        Ok(())
    }
}

fn create_key(index: u32) -> (ShardId, Bytes) {
    let name = index.wrapping_mul(0x85EB_CA6B);
    let key = format!("tproject/alice-2027-01-09-{name:08x}\0l\0\0\0\0\0\0\0\x01");
    (index.wrapping_mul(0x9E37_79B9) >> 24, key.into())
}

fn measure_phase(name: &str, run: impl FnOnce(&mut CallTimes) -> Result<()>) -> Result<()> {
    let (mut times, start_time) = (CallTimes::default(), Instant::now());
    MANIFEST_BYTES.store(0, Ordering::Relaxed);
    run(&mut times)?;
    println!(
        "  {name}: longest call {:.2?}, all calls {:.2?}, {} jobs, {} bytes of manifests, {:.2?} in all",
        times.longest,
        times.total,
        times.job_count,
        MANIFEST_BYTES.load(Ordering::Relaxed),
        start_time.elapsed()
    );
    Ok(())
}

fn main() -> Result<()> {
    let numbers = std::env::args().skip(1).map(|argument| argument.parse());
    let numbers: Vec<u64> = numbers.collect::<std::result::Result<_, _>>()?;
    let (&value_bytes, file_counts) = numbers
        .split_first()
        .ok_or("expected VALUE_BYTES FILE_COUNT...")?;
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(ReopeningDisk(RealDisk::open(directory.path())?.into()));
    let config = StorageConfig {
        segment_bytes: 8 << 10,
        block_bytes: 2 << 10,
        memtable_bytes: 32 << 10,
        sealed_value_bytes: 512,
        log_extension_bytes: 4096,
        scrub_bytes_per_tick: 0,
        ..StorageConfig::default()
    };
    let (mut storage, mut entry_count) = (Storage::open(config, disk.clone(), 1)?.0, 0);
    storage.raise_format_version(4);
    let write_checkpoint = |storage: &mut Storage, entry_count: &mut u32, times: &mut CallTimes| {
        for _ in 0..(32 << 10) / value_bytes {
            let ((shard, key), mut value) =
                (create_key(*entry_count), vec![0; value_bytes as usize]);
            rand::fill(&mut value[..]);
            storage.get_store().put(shard, key, value.into());
            *entry_count += 1;
        }
        times.measure_call(|| storage.begin_checkpoint(0, Vec::new()));
        times.run_tick(storage)
    };
    for &file_count in file_counts {
        println!("{file_count} files");
        measure_phase("growth", |times| {
            while storage.get_metrics().segment_count < file_count {
                write_checkpoint(&mut storage, &mut entry_count, times)?;
            }
            Ok(())
        })?;
        drop(storage);
        let start_time = Instant::now();
        storage = Storage::open(config, disk.clone(), 1)?.0;
        println!("  open: {:.2?}", start_time.elapsed());
        measure_phase("100 ticks", |times| {
            (0..100).try_for_each(|_| times.run_tick(&mut storage))
        })?;
        measure_phase("one checkpoint", |times| {
            write_checkpoint(&mut storage, &mut entry_count, times)
        })?;
        measure_phase("erasure of one key", |times| {
            let (shard, key) = create_key(entry_count / 2);
            storage.get_store().erase_key(shard, &key);
            storage.begin_checkpoint(0, Vec::new());
            while storage.get_pending_erasure_count() > 0 {
                times.run_tick(&mut storage)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}
