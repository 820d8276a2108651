//! The commit order of a store. No process ever holds a lock that another one waits for.
//!
//! A commit is an append that counts only if the file has not grown since the writer read it. A
//! generation ends with a fence. The next one is a function of the state at the fence, so any process
//! can create it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::disk::{Disk, LinkState};
use super::error::{IoContext, Result, StoreError};
use super::log_file::{LogFile, create_log_file, find_last_generation, remove_old_log_files};
use super::state::{Edit, State};
use super::usage_lock::UsageLock;
use super::watermark::Watermark;

/// A writer that finds a fence polls this often for the next generation, and then creates it.
const FENCE_POLL_COUNT: u32 = 100;
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The longest delay after the first collision of two appends. It doubles with each further one.
const BACKOFF_MICROS: u64 = 25;
const MAX_BACKOFF_DOUBLING_COUNT: u32 = 8;

pub(super) struct Log {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    seal_interval_bytes: u64,
    file: Mutex<LogFile>,
    watermark: Watermark,
    /// The last commit that a flush must cover.
    required_number: AtomicU64,
    /// A descriptor reports a write error only once, so one thread at a time flushes.
    durability: Mutex<Durability>,
    /// Shared blobs are not collected, and the store is not pruned, while any process holds one.
    _usage_lock: Option<UsageLock>,
}

#[derive(Default)]
struct Durability {
    commit_number: u64,
    /// The last generation whose directory entry this handle has synced.
    generation: u64,
}

pub(super) struct Appended {
    /// Exactly one commit completes each interval, so processes do not seal at the same time.
    pub is_seal_due: bool,
}

impl Log {
    pub fn open(disk: Arc<dyn Disk>, directory: &Path, seal_interval_bytes: u64) -> Result<Self> {
        let log = Self {
            _usage_lock: UsageLock::acquire(directory)?,
            file: Mutex::new(LogFile::open_last(&*disk, directory)?),
            watermark: Watermark::open(disk.clone(), directory),
            disk,
            directory: directory.to_owned(),
            seal_interval_bytes,
            required_number: AtomicU64::new(0),
            durability: Mutex::default(),
        };
        drop(log.lock_durable_file(&mut log.durability.lock())?);
        Ok(log)
    }

    /// Returns the current file, with every commit so far applied.
    fn lock_file(&self) -> Result<MutexGuard<'_, LogFile>> {
        let mut file = self.file.lock();
        file.read_new_records()?;
        while file.state.is_fenced
            && find_last_generation(&*self.disk, &self.directory)? > Some(file.generation)
        {
            // If a write error lost this fence, another process has ended the generation differently.
            file.read_new_records()?;
            *file = LogFile::open_last(&*self.disk, &self.directory)?;
        }
        Ok(file)
    }

    /// As [`Self::lock_file`], and raises `durability` to the watermark.
    fn lock_durable_file(&self, durability: &mut Durability) -> Result<MutexGuard<'_, LogFile>> {
        // It is read first, so that a concurrent save is not mistaken for a loss.
        let saved_number = self.watermark.read_number();
        let file = self.lock_file()?;
        if file.get_last_number() < saved_number {
            return Err(self.watermark.report_loss());
        }
        durability.commit_number = durability.commit_number.max(saved_number);
        Ok(file)
    }

    /// Returns the state after the latest commit. Other threads of this handle wait for the guard.
    pub fn lock_state(&self) -> Result<MappedMutexGuard<'_, State>> {
        Ok(MutexGuard::map(self.lock_file()?, |file| &mut file.state))
    }

    pub fn get_generation(&self) -> Result<u64> {
        Ok(self.lock_file()?.generation)
    }

    pub fn refuse_writes(&self) {
        self.file.lock().is_read_only = true;
    }

    pub fn is_read_only(&self) -> bool {
        self.file.lock().is_read_only
    }

    /// Repeats `read` while it reports damage that a concurrent commit may explain, because sealing
    /// and erasure remove the payloads that they replace, or while it reports a concurrent redaction.
    pub fn retry_read<T>(&self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        let get_epoch = |file: &LogFile| (file.generation, file.state.replacement_count);
        loop {
            let epoch = get_epoch(&self.file.lock());
            match read() {
                Err(StoreError::Corrupt { .. }) if get_epoch(&*self.lock_file()?) != epoch => {}
                Err(StoreError::ConcurrentRedaction) => {}
                result => return result,
            }
        }
    }

    /// Commits the edits that `build` derives from the latest state and its generation, unless it
    /// returns `None`. `build` runs again whenever another process commits first.
    pub fn commit(
        &self,
        build: impl FnMut(&State, u64) -> Result<Option<Vec<Edit>>>,
    ) -> Result<Option<Appended>> {
        self.ensure_exclusive_file()?;
        self.append_commit(build)
    }

    fn read_link_state(&self) -> Result<(u64, LinkState)> {
        let file = self.lock_file()?;
        // The file may have been overwritten with content of the same length.
        file.verify_commits()?;
        Ok((file.generation, file.get_link_state()?))
    }

    /// Fails if the log has been overwritten or replaced, as by a restore during an fsync.
    fn verify_current_file(&self) -> Result<()> {
        let state = self.read_link_state()?;
        // A seal also removes the name of the old generation.
        if state.1 == LinkState::Unlinked && self.read_link_state()? == state {
            return Err(StoreError::Unlinked(self.directory.clone()));
        }
        Ok(())
    }

    /// Ensures that the next commit reaches the store in `directory`, and no hard-linked copy of it.
    fn ensure_exclusive_file(&self) -> Result<()> {
        let (generation, link_state) = self.read_link_state()?;
        if link_state == LinkState::Exclusive || self.is_read_only() {
            return Ok(());
        }
        // A seal removes the name of the old generation, and gives the new one a temporary second name.
        if link_state == LinkState::Shared {
            self.start_next_generation()?;
        }
        if self.read_link_state()? != (generation, link_state) {
            return Ok(());
        }
        if link_state == LinkState::Unlinked {
            return Err(StoreError::Unlinked(self.directory.clone()));
        }
        // A fence alone changes no state, and each copy then creates its own next generation.
        self.append_commit(|_, current| Ok((current == generation).then(|| vec![Edit::Fence])))?;
        self.start_next_generation()
    }

    fn append_commit(
        &self,
        mut build: impl FnMut(&State, u64) -> Result<Option<Vec<Edit>>>,
    ) -> Result<Option<Appended>> {
        loop {
            let mut file = self.lock_writable_file()?;
            let Some(edits) = build(&file.state, file.generation)? else {
                return Ok(None);
            };
            let collision_count = file.collision_count;
            let interval_count = file.count_seal_intervals(self.seal_interval_bytes);
            if file.try_append_commit(edits, || self.watermark.read_number())? {
                (self.required_number).fetch_max(file.get_last_number(), Ordering::SeqCst);
                let is_seal_due =
                    file.count_seal_intervals(self.seal_interval_bytes) > interval_count;
                return Ok(Some(Appended { is_seal_due }));
            }
            self.back_off(file, collision_count);
        }
    }

    /// Sleeps for a random time if `file` has had more than `previous_count` collisions.
    fn back_off(&self, file: MutexGuard<'_, LogFile>, previous_count: u32) {
        let has_collided = file.collision_count > previous_count;
        drop(file);
        if has_collided {
            let max_micros = BACKOFF_MICROS << previous_count.min(MAX_BACKOFF_DOUBLING_COUNT);
            self.disk
                .sleep(Duration::from_micros(self.disk.generate_id() % max_micros));
        }
    }

    fn lock_writable_file(&self) -> Result<MutexGuard<'_, LogFile>> {
        loop {
            for _ in 0..FENCE_POLL_COUNT {
                let file = self.lock_file()?;
                if file.is_read_only {
                    return Err(StoreError::ReadOnly);
                }
                if !file.state.is_fenced {
                    return Ok(file);
                }
                drop(file);
                self.disk.sleep(FENCE_POLL_INTERVAL);
            }
            self.start_next_generation()?;
        }
    }

    /// Creates the successor of a fenced generation, and removes the old log files.
    pub fn start_next_generation(&self) -> Result<()> {
        let file = self.lock_file()?;
        let (generation, number) = (file.generation, file.get_last_number());
        let base = file.state.is_fenced.then(|| file.state.list_edits());
        drop(file);
        if let Some(base) = &base {
            // Otherwise a write error could hide the fence from a process that keeps appending.
            self.flush_to(number)?;
            create_log_file(&*self.disk, &self.directory, generation + 1, (number, base))?;
        }
        let generation = generation + u64::from(base.is_some());
        self.sync_generation(&mut self.durability.lock(), generation)?;
        remove_old_log_files(&*self.disk, &self.directory, generation)
    }

    /// Makes the next [`Self::flush`] cover the chunks of all processes. Returns false if they are
    /// known to be durable.
    pub fn require_all_chunks(&self) -> Result<bool> {
        let file = self.lock_file()?;
        let is_required =
            !file.is_read_only && file.last_chunk_number > self.watermark.read_number();
        if is_required {
            (self.required_number).fetch_max(file.last_chunk_number, Ordering::SeqCst);
        }
        Ok(is_required)
    }

    /// Makes the commits of this handle durable, and so all earlier ones.
    pub fn flush(&self) -> Result<()> {
        self.flush_to(self.required_number.load(Ordering::SeqCst))
    }

    /// Makes the unacknowledged deltas of all processes durable.
    pub fn flush_saves(&self) -> Result<()> {
        let file = self.lock_file()?;
        let number = if file.is_read_only {
            0
        } else {
            file.last_save_number
        };
        drop(file);
        self.flush_to(number)
    }

    pub fn flush_all_commits(&self) -> Result<()> {
        let number = self.lock_file()?.get_last_number();
        self.flush_to(number)
    }

    fn flush_to(&self, number: u64) -> Result<()> {
        let mut durability = self.durability.lock();
        let mut has_failed = false;
        while durability.commit_number < number {
            let mut file = self.lock_durable_file(&mut durability)?;
            if durability.commit_number >= number {
                break;
            }
            let collision_count = file.collision_count;
            if file.unverified_number > durability.commit_number
                && !file.try_append_copies(durability.commit_number)?
            {
                self.back_off(file, collision_count);
                continue;
            }
            let (generation, covered_number) = (file.generation, file.get_last_number());
            let descriptor = file.file.clone();
            drop(file);
            self.sync_generation(&mut durability, generation)?;
            if let Err(error) = descriptor.sync() {
                let mut file = self.file.lock();
                file.unverified_number = u64::MAX;
                if std::mem::replace(&mut has_failed, true) {
                    return Err(error).add_context("sync", &file.path);
                }
            } else {
                self.verify_current_file()?;
                durability.commit_number = covered_number;
                self.watermark.raise_number(covered_number);
            }
        }
        Ok(())
    }

    fn sync_generation(&self, durability: &mut Durability, generation: u64) -> Result<()> {
        if durability.generation < generation {
            (self.disk.sync_directory(&self.directory)).add_context("sync", &self.directory)?;
            durability.generation = generation;
        }
        Ok(())
    }
}
