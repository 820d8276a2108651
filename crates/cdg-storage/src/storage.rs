//! Joins the log, the store and the manifest, and orders their jobs.
//!
//! A checkpoint takes three jobs, in this order:
//! 1. The log completes its current file and creates the next one.
//! 2. The frozen memtable is written as a segment.
//! 3. The manifest is replaced, which commits the checkpoint. Older log files are then removed.
//!
//! After a crash before step 3, the previous manifest and all of its log files are intact.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use crate::config::StorageConfig;
use crate::disk::Disk;
use crate::durable_position::DurablePosition;
use crate::error::{Damage, Result, StorageError};
use crate::file::{Directory, FileName};
use crate::file_list::FileList;
use crate::job::{Job, JobKind, JobResult, Task};
use crate::key::ShardRange;
use crate::log::{NextFile, NodeLog};
use crate::manifest::{
    BASE_FORMAT_VERSION, Checkpoint, FILE_LIST_VERSION, LATEST_FORMAT_VERSION, Manifest,
    ManifestJob,
};
use crate::pacing::{LAYERS_PER_DOUBLING, WritePacer};
use crate::segment::ShardSizes;
use crate::space::SpaceLevel;
use crate::store::{
    FileMap, FlushJob, FrozenMemtable, Layout, LayoutChanges, LayoutMetadata, Scrubber,
    SegmentStore, SizeMeter,
};

/// Writes stall at this layer count, because the cost of a read is proportional to it.
const MAX_LAYER_COUNT: usize = 64;
const CONGESTED_LAYER_COUNT: usize = 40;
/// Free space below this fraction of the stored data is needed for uploads and compactions.
const SPARE_SPACE_DIVISOR: u64 = 6;
/// Replicas from full nodes may raise the data to this share of the space that a node can use.
const MAX_FILL_PERCENT: u64 = 70;
/// Below this layer count, compactions run at their lowest rate during a checkpoint.
const YIELDING_LAYER_COUNT: usize = 32;

/// The durable state of one node. After any input, call [`Self::poll_job`] until it returns `None`.
pub struct Storage {
    config: StorageConfig,
    directory: Directory,
    log: NodeLog,
    log_salt: u64,
    /// The version of the next manifest.
    format_version: u8,
    durable_format_version: u8,
    /// That of the durable manifest.
    file_list: Option<FileList>,
    store: SegmentStore,
    scrubber: Scrubber,
    size_meter: SizeMeter,
    compaction_pacer: WritePacer,
    /// The checkpoint that the live segments correspond to.
    checkpoint: Checkpoint,
    /// The first log file after the checkpoint of the durable manifest.
    durable_checkpoint_number: u64,
    pending_checkpoint: Option<PendingCheckpoint>,
    /// Indexed by [`JobKind`].
    workers: [Worker; JobKind::ALL.len()],
    /// Whether the next compaction job prefers a merge to an erasure. They alternate.
    prefers_merge: bool,
    /// Files that the next manifest job removes.
    obsolete_files: Vec<FileName>,
    /// The number of files that the outstanding manifest job removes.
    removing_file_count: usize,
    quarantined_files: Vec<FileName>,
    space_level: SpaceLevel,
    has_spare_space: bool,
    /// The size of all segments at the last tick.
    stored_bytes: u64,
    metrics: StorageMetrics,
}

/// What [`Storage::open`] found. The store holds exactly the state at `checkpoint`.
pub struct RecoveredState {
    /// Whether the directory had no data.
    pub is_new: bool,
    /// The last durable checkpoint, unless there is none or it is empty.
    pub checkpoint: Option<Bytes>,
    /// All records that were appended after `checkpoint`, in order. They are durable.
    pub records: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StorageEvent {
    /// All records up to `sequence` are durable.
    RecordsPersisted {
        sequence: u64,
    },
    CheckpointPersisted {
        id: u64,
    },
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct StorageMetrics {
    pub log_sync_count: u64,
    pub log_written_bytes: u64,
    pub memtable_bytes: u64,
    pub segment_count: u64,
    pub segment_bytes: u64,
    pub disk_total_bytes: u64,
    pub disk_available_bytes: u64,
    /// The size of the segments whose background verification has completed.
    pub scrubbed_bytes: u64,
    /// The number of damaged blocks and values that were isolated.
    pub damaged_block_count: u64,
    pub checkpoint_count: u64,
    /// The number of compaction and erasure jobs that have completed.
    pub compaction_count: u64,
    /// Deleted key ranges and obsolete files that are still on disk. At zero, all are erased.
    pub pending_erasure_count: u64,
    /// Whether the last write of the log, of a memtable or of the manifest failed.
    pub is_disk_full: bool,
}

struct PendingCheckpoint {
    id: u64,
    checkpoint: Checkpoint,
    next_log_file: NextFile,
    /// Set until the flush starts.
    flush_job: Option<FlushJob>,
    /// Set between the end of the flush and the start of the manifest job.
    flushed_memtable: Option<Arc<FrozenMemtable>>,
}

/// The scheduling state of one job kind.
#[derive(Default)]
struct Worker {
    is_running: bool,
    has_write_error: bool,
    /// No job starts until this reaches zero.
    delay_ticks: u32,
    failed_task: Option<Task>,
}

impl Storage {
    /// Opens the data on `disk`, or initializes it if there is none. `nonce` must be random.
    pub fn open(
        config: StorageConfig,
        disk: Arc<dyn Disk>,
        nonce: u64,
    ) -> Result<(Self, RecoveredState)> {
        let directory = Directory::new(disk);
        let config = config.fit_disk(directory.get_space().total_bytes);
        // The previous process may have stopped between replacing the manifest and syncing its name.
        directory.sync_names()?;
        let (quarantined_files, names): (Vec<_>, Vec<_>) = (directory.list_files()?.into_iter())
            .partition(|name| matches!(name, FileName::Quarantined(_)));
        let is_new = names.is_empty() || is_initialization_interrupted(&names);
        if is_new {
            initialize_directory(&directory, &config, nonce)?;
        }

        let (manifest, files, is_outdated) = Manifest::read_from(&directory)?;
        let layout = Layout::open(&directory, config, manifest.layout.clone(), files)?;
        if is_outdated {
            // Its release must no longer open the directory.
            manifest.write_to(&directory, &layout.get_files().files)?;
        }
        let Manifest {
            version,
            log_salt,
            checkpoint,
            file_list,
            ..
        } = manifest;
        let (log, records) =
            NodeLog::open(&directory, &config, log_salt, checkpoint.first_log_number)?;
        remove_unreferenced_files(&directory, &names, &checkpoint, &layout, file_list)?;

        let recovered = RecoveredState {
            is_new,
            checkpoint: Some(Bytes::from(checkpoint.parts.concat()))
                .filter(|bytes| !bytes.is_empty()),
            records,
        };
        let mut storage = Self {
            config,
            directory,
            log,
            log_salt,
            format_version: version,
            durable_format_version: version,
            file_list,
            scrubber: Scrubber::new(config, &layout),
            size_meter: SizeMeter::default(),
            compaction_pacer: WritePacer::default(),
            store: SegmentStore::new(layout, &config),
            durable_checkpoint_number: checkpoint.first_log_number,
            checkpoint,
            pending_checkpoint: None,
            workers: Default::default(),
            prefers_merge: false,
            obsolete_files: Vec::new(),
            removing_file_count: 0,
            quarantined_files,
            space_level: SpaceLevel::Sufficient,
            has_spare_space: true,
            stored_bytes: 0,
            metrics: StorageMetrics::default(),
        };
        storage.measure_space();
        Ok((storage, recovered))
    }

    pub fn get_store(&mut self) -> &mut SegmentStore {
        &mut self.store
    }

    /// Returns the format version of the durable manifest.
    pub fn get_format_version(&self) -> u8 {
        self.durable_format_version
    }

    /// Allows records and values that need `version`. No record is written until the manifest has it, so a
    /// release without that version refuses the directory, and never takes its content for damage.
    pub fn raise_format_version(&mut self, version: u8) {
        assert!(version <= LATEST_FORMAT_VERSION, "unknown format {version}");
        if version > self.format_version {
            self.format_version = version;
            self.store.layout.mark_changed();
        }
    }

    /// Returns how far the log and the checkpoints are durable.
    pub fn get_durable_position(&self) -> DurablePosition {
        DurablePosition {
            checkpoint_number: self.durable_checkpoint_number,
            log_file_number: self.log.get_durable_file_number(),
            log_offset: self.log.get_durable_end_offset(),
        }
    }

    /// Queues the record that consists of `parts` for the next group commit. `sequence` must increase
    /// with each call.
    pub fn append_record(&mut self, sequence: u64, parts: Vec<Bytes>) {
        self.log.append_record(sequence, parts);
    }

    /// Returns whether the memtable or the log is full, the log holds data that must be erased, or
    /// damage was isolated.
    pub fn is_checkpoint_required(&self) -> bool {
        self.store.get_memtable_bytes() >= self.config.memtable_bytes
            || self.log.get_bytes_since_rotation() >= self.config.max_log_bytes
            || self.store.has_new_tombstones()
            || self.store.layout.get_damage_generation() == self.store.get_memtable_generation()
    }

    pub fn is_checkpoint_running(&self) -> bool {
        self.pending_checkpoint.is_some()
    }

    /// Starts to persist the current store atomically with `parts`, whose concatenation replaces all records
    /// appended so far. No other checkpoint may be running.
    pub fn begin_checkpoint(&mut self, id: u64, parts: Vec<Bytes>) {
        assert!(!self.is_checkpoint_running(), "a checkpoint is running");
        let next_log_file = if self.store.has_new_tombstones() {
            NextFile::Empty
        } else {
            NextFile::Reused
        };
        let first_log_number = self.log.rotate_file(next_log_file);
        self.pending_checkpoint = Some(PendingCheckpoint {
            id,
            checkpoint: Checkpoint {
                parts,
                first_log_number,
            },
            next_log_file,
            flush_job: Some(self.store.freeze_memtable()),
            flushed_memtable: None,
        });
    }

    /// Returns whether the last write of the log, of a memtable or of the manifest failed.
    pub fn is_disk_full(&self) -> bool {
        self.workers[JobKind::Log as usize].has_write_error
            || self.workers[JobKind::Flush as usize].has_write_error
    }

    pub fn get_space_level(&self) -> SpaceLevel {
        if self.is_disk_full() {
            SpaceLevel::Full
        } else {
            self.space_level
        }
    }

    /// Returns whether the disk has space for data that the cluster can do without.
    pub fn has_spare_space(&self) -> bool {
        self.has_spare_space
    }

    /// Returns the free space beyond [`StorageConfig::compute_min_free_bytes`].
    pub fn get_headroom_bytes(&self) -> u64 {
        let min_free_bytes = self
            .config
            .compute_min_free_bytes(self.metrics.disk_total_bytes);
        self.metrics
            .disk_available_bytes
            .saturating_sub(min_free_bytes)
    }

    /// Returns the most that replicas from full nodes may add.
    pub fn get_spare_bytes(&self) -> u64 {
        let capacity_bytes = (self.stored_bytes).saturating_add(self.metrics.disk_available_bytes);
        (capacity_bytes / 100 * MAX_FILL_PERCENT)
            .saturating_sub(self.stored_bytes)
            .min(self.get_headroom_bytes())
    }

    /// Starts to measure the segments of each shard, and returns the latest result since
    /// [`Self::clear_shard_sizes`]. A size includes the entries that are deleted but not yet erased.
    pub fn poll_shard_sizes(&mut self) -> Option<ShardSizes> {
        self.size_meter.request_totals();
        self.size_meter.totals.clone()
    }

    pub fn clear_shard_sizes(&mut self) {
        self.size_meter.clear();
    }

    /// Returns whether a second copy of all segments fits in [`Self::get_headroom_bytes`].
    pub fn has_space_for_copy(&self) -> bool {
        self.get_headroom_bytes() > self.stored_bytes
    }

    pub fn get_pending_erasure_count(&self) -> usize {
        self.store.layout.get_pending_erasure_count()
            + self.obsolete_files.len()
            + self.removing_file_count
    }

    /// Returns whether background writes should pause, because [`Self::is_stalled`] is near.
    pub fn is_congested(&self) -> bool {
        self.store.get_memtable_bytes() >= self.config.memtable_bytes
            || self.store.layout.get_layer_count() >= CONGESTED_LAYER_COUNT
    }

    /// Makes the store usable again without the entries in `damage`. Returns the keys that may now
    /// be missing or outdated, or none if that is known already. The caller must not use those keys
    /// until it has replaced them, and must record that in its next checkpoint.
    pub fn isolate_damage(&mut self, damage: &Damage) -> Vec<ShardRange> {
        let generation = self.store.get_memtable_generation();
        if !self.store.layout.mark_damage(damage, generation) {
            return Vec::new();
        }
        self.metrics.damaged_block_count += 1;
        ShardRange::split_keys(&damage.first_key, &damage.last_key)
    }

    /// Returns whether the caller must stop accepting data, to keep memory bounded.
    pub fn is_stalled(&self) -> bool {
        self.is_disk_full()
            || self.store.get_memtable_bytes() >= 2 * self.config.memtable_bytes
            || self.store.layout.get_layer_count() >= MAX_LAYER_COUNT
    }

    /// Schedules the removal of the files that [`crate::quarantine_files`] renamed.
    pub fn remove_quarantined_files(&mut self) {
        if !self.quarantined_files.is_empty() {
            self.obsolete_files.append(&mut self.quarantined_files);
            self.store.layout.mark_changed();
        }
    }

    pub fn get_metrics(&self) -> StorageMetrics {
        let layout = &self.store.layout;
        let memtable_bytes =
            self.store.get_memtable_bytes() + self.store.get_frozen_memtable_bytes();

        StorageMetrics {
            memtable_bytes: memtable_bytes as u64,
            segment_count: layout.get_files().files.len() as u64,
            segment_bytes: layout.get_files().byte_count,
            pending_erasure_count: (self.get_pending_erasure_count() + self.quarantined_files.len())
                as u64,
            is_disk_full: self.is_disk_full(),
            ..self.metrics
        }
    }

    /// Advances retry delays and the scrubber. Call it every 100 ms.
    pub fn handle_tick(&mut self) {
        for worker in &mut self.workers {
            worker.delay_ticks = worker.delay_ticks.saturating_sub(1);
        }
        self.scrubber.handle_tick(&self.store.layout);
        self.store.layout.handle_tick(self.space_level);
        self.measure_space();
        self.update_spare_space();
        self.compaction_pacer
            .set_backlog(self.compute_compaction_backlog());
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        JobKind::ALL.into_iter().find_map(|kind| {
            let worker = &mut self.workers[kind as usize];
            if worker.is_running || worker.delay_ticks > 0 {
                return None;
            }
            let task = worker.failed_task.take().or_else(|| match kind {
                JobKind::Log if self.durable_format_version < self.format_version => None,
                JobKind::Log => self.log.poll_job().map(Task::Log),
                JobKind::Flush => self.poll_flush_task().or_else(|| self.poll_manifest_task()),
                JobKind::Compaction => self.poll_compaction_task(),
            })?;
            self.workers[kind as usize].is_running = true;
            Some(Job {
                kind,
                directory: match kind {
                    JobKind::Compaction => self.directory.with_pacer(&self.compaction_pacer),
                    JobKind::Log | JobKind::Flush => self.directory.clone(),
                },
                task: Box::new(task),
            })
        })
    }

    /// Failed writes are retried internally. After an error, the storage must not be used again,
    /// unless its damage is isolated.
    pub fn handle_job_result(&mut self, result: JobResult) -> Result<Option<StorageEvent>> {
        let JobResult { job, result } = result;
        self.measure_space();
        let worker = &mut self.workers[job.kind as usize];
        worker.is_running = false;
        let had_write_error = mem::replace(&mut worker.has_write_error, result.is_err());
        match result {
            Ok(()) => Ok(self.complete_task(*job.task)),
            Err(error @ StorageError::Write { .. }) => {
                if !had_write_error {
                    tracing::warn!(%error, "a write failed and will be retried");
                }
                self.schedule_retry(job);
                Ok(None)
            }
            Err(error) => {
                self.scrubber.cancel_job();
                Err(error)
            }
        }
    }

    /// Runs jobs on the calling thread until none is left. It returns write errors without a retry.
    pub fn run_jobs(&mut self) -> Result<()> {
        while let Some(job) = self.poll_job() {
            let result = job.run();
            if matches!(result.result, Err(StorageError::Write { .. })) {
                return result.result;
            }
            self.handle_job_result(result)?;
        }
        Ok(())
    }

    /// Returns how urgent compactions and erasures are, in layers.
    fn compute_compaction_backlog(&self) -> usize {
        let layout = &self.store.layout;
        let layer_count = layout.get_layer_count();
        let is_erasing = layout.get_pending_erasure_count() > 0;
        // Without headroom, background writers wait for the space that erasures free.
        if self.space_level != SpaceLevel::Sufficient
            || (is_erasing && self.get_headroom_bytes() == 0)
            || layer_count >= CONGESTED_LAYER_COUNT
        {
            usize::MAX
        } else if self.is_checkpoint_running() && layer_count < YIELDING_LAYER_COUNT {
            0
        } else {
            layout.count_excess_layers() + usize::from(is_erasing) * LAYERS_PER_DOUBLING
        }
    }

    fn measure_space(&mut self) {
        let space = self.directory.get_space();
        self.metrics.disk_total_bytes = space.total_bytes;
        self.metrics.disk_available_bytes = space.available_bytes;
        self.space_level = self
            .space_level
            .compute_next(space.available_bytes, self.config.reserve_bytes as u64);
    }

    fn update_spare_space(&mut self) {
        self.stored_bytes = self.store.layout.get_files().byte_count;
        let min_spare_bytes =
            (self.stored_bytes / SPARE_SPACE_DIVISOR).max(2 * self.config.reserve_bytes as u64);
        self.has_spare_space = self.metrics.disk_available_bytes >= min_spare_bytes;
    }

    fn schedule_retry(&mut self, job: Job) {
        let worker = &mut self.workers[job.kind as usize];
        // Each attempt can fill the remaining space, so jobs with larger output wait longer.
        worker.delay_ticks = match job.kind {
            JobKind::Log => 1,
            JobKind::Flush => 5,
            JobKind::Compaction => 100,
        };
        match *job.task {
            Task::Compaction(_) | Task::Erasure(_) => self.store.layout.cancel_compactions(),
            task => worker.failed_task = Some(task),
        }
    }

    fn poll_flush_task(&mut self) -> Option<Task> {
        let pending = self.pending_checkpoint.as_mut()?;
        let is_rotated = self.log.get_durable_file_number() >= pending.checkpoint.first_log_number;
        pending.flush_job.take_if(|_| is_rotated).map(Task::Flush)
    }

    fn poll_manifest_task(&mut self) -> Option<Task> {
        let LayoutChanges {
            metadata,
            files,
            changed_numbers,
            obsolete_segments,
        } = self.store.layout.take_changes()?;
        let mut obsolete_files = mem::take(&mut self.obsolete_files);
        obsolete_files.extend(
            obsolete_segments
                .iter()
                .map(|segment| segment.get_file_name()),
        );
        self.removing_file_count = obsolete_files.len();
        let (checkpoint_id, flushed_memtable) = (self.pending_checkpoint.as_mut())
            .and_then(|pending| Some((pending.id, pending.flushed_memtable.take()?)))
            .unzip();
        let pending = self.pending_checkpoint.as_ref();
        Some(Task::Manifest(ManifestJob {
            manifest: Manifest {
                version: self.format_version,
                log_salt: self.log_salt,
                checkpoint: self.checkpoint.clone(),
                layout: metadata,
                file_list: self.file_list,
            },
            is_list_outdated: self.file_list.is_some()
                || (self.format_version >= FILE_LIST_VERSION
                    && files.len() > self.config.max_manifest_file_count),
            files,
            changed_numbers,
            checkpoint_id,
            keeps_spare_log: pending
                .is_some_and(|pending| pending.next_log_file == NextFile::Reused),
            obsolete_files,
            flushed_memtable,
            obsolete_segments,
        }))
    }

    fn poll_compaction_task(&mut self) -> Option<Task> {
        let layout = &mut self.store.layout;
        if let Some(job) = self.size_meter.poll_job(layout) {
            return Some(Task::Measurement(job));
        }
        if layout.get_generation() < layout.get_damage_generation() {
            return None;
        }
        // A merge needs more temporary space than an erasure, and frees little.
        let may_merge = self.space_level == SpaceLevel::Sufficient
            || layout.get_layer_count() >= CONGESTED_LAYER_COUNT;
        self.prefers_merge = !self.prefers_merge;
        let task = [self.prefers_merge, !self.prefers_merge]
            .into_iter()
            .find_map(|is_merge| match is_merge {
                true if may_merge => layout.poll_compaction().map(Task::Compaction),
                _ => layout
                    .poll_erasure(!may_merge && self.space_level == SpaceLevel::Low)
                    .map(Task::Erasure),
            })
            .or_else(|| self.scrubber.poll_job(layout).map(Task::Scrub));
        if task.is_none() {
            // Only a tick or a flush can cause a further job.
            self.workers[JobKind::Compaction as usize].delay_ticks = 1;
        }
        task
    }

    fn complete_task(&mut self, task: Task) -> Option<StorageEvent> {
        match task {
            Task::Log(job) => {
                self.metrics.log_sync_count += 1;
                self.metrics.log_written_bytes += job.get_byte_count() as u64;
                let sequence = self.log.complete_job(job)?;
                return Some(StorageEvent::RecordsPersisted { sequence });
            }
            Task::Flush(job) => self.complete_flush(job),
            Task::Manifest(job) => {
                self.removing_file_count = 0;
                self.durable_format_version = job.manifest.version;
                self.file_list = job.manifest.file_list;
                let id = job.checkpoint_id?;
                self.durable_checkpoint_number = job.manifest.checkpoint.first_log_number;
                self.pending_checkpoint = None;
                self.metrics.checkpoint_count += 1;
                return Some(StorageEvent::CheckpointPersisted { id });
            }
            Task::Compaction(job) => {
                self.metrics.compaction_count += 1;
                self.store.layout.complete_compaction_step(job);
            }
            Task::Erasure(job) => {
                self.metrics.compaction_count += 1;
                self.store.layout.complete_erasure(job);
            }
            Task::Measurement(job) => self.size_meter.complete_job(job),
            Task::Scrub(job) => {
                self.metrics.scrubbed_bytes +=
                    self.scrubber.complete_job(&mut self.store.layout, job)
            }
        }
        None
    }

    fn complete_flush(&mut self, job: FlushJob) {
        let pending = self.pending_checkpoint.as_mut();
        let pending = pending.expect("a flush belongs to a checkpoint");
        pending.flushed_memtable = Some(self.store.complete_flush(job));
        let log_numbers = self.checkpoint.first_log_number..pending.checkpoint.first_log_number;
        self.obsolete_files.extend(log_numbers.map(FileName::Log));
        if pending.next_log_file == NextFile::Empty {
            self.obsolete_files.push(FileName::SpareLog);
        }
        self.checkpoint = pending.checkpoint.clone();
        self.workers[JobKind::Compaction as usize].delay_ticks = 0;
    }
}

const INITIAL_LOG_NUMBER: u64 = 0;

/// The temporary manifest exists for the whole initialization. That distinguishes an interrupted
/// initialization from a lost manifest.
fn is_initialization_interrupted(names: &[FileName]) -> bool {
    matches!(
        names,
        [FileName::TemporaryManifest]
            | [
                FileName::TemporaryManifest,
                FileName::Log(INITIAL_LOG_NUMBER)
            ]
    )
}

fn initialize_directory(directory: &Directory, config: &StorageConfig, salt: u64) -> Result<()> {
    directory.create_file(FileName::TemporaryManifest)?;
    directory.sync_names()?;
    NodeLog::create_first_file(directory, config, salt, INITIAL_LOG_NUMBER)?;
    let manifest = Manifest {
        version: BASE_FORMAT_VERSION,
        log_salt: salt,
        checkpoint: Checkpoint {
            parts: Vec::new(),
            first_log_number: INITIAL_LOG_NUMBER,
        },
        layout: LayoutMetadata::default(),
        file_list: None,
    };
    manifest.write_to(directory, &FileMap::new())
}

/// Removes the output of interrupted jobs, and obsolete files whose removal was interrupted.
fn remove_unreferenced_files(
    directory: &Directory,
    names: &[FileName],
    checkpoint: &Checkpoint,
    layout: &Layout,
    file_list: Option<FileList>,
) -> Result<()> {
    for name in names {
        let is_referenced = match name {
            FileName::Manifest | FileName::Quarantined(_) => true,
            FileName::TemporaryManifest | FileName::SpareLog => false,
            FileName::Log(number) => *number >= checkpoint.first_log_number,
            FileName::Segment(number) => layout.get_files().files.contains_key(number),
            FileName::FileList(number) => file_list.is_some_and(|list| list.number == *number),
        };
        if !is_referenced {
            directory.remove_file(name)?;
        }
    }
    directory.sync_names()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedDisk;

    #[test]
    fn erasures_are_unpaced_below_twice_the_reserve() {
        let (disk, config) = (SimulatedDisk::default(), StorageConfig::new_tiny());
        let reserve_bytes = config.reserve_bytes as u64;
        disk.set_capacity(10 * reserve_bytes);
        let (mut storage, _) = Storage::open(config, Arc::new(disk.clone()), 7).unwrap();
        storage.get_store().put(0, "key".into(), "value".into());
        storage.begin_checkpoint(1, vec!["checkpoint".into()]);
        storage.run_jobs().unwrap();
        storage.get_store().erase_key(0, b"key");
        storage.begin_checkpoint(2, vec!["checkpoint".into()]);
        while storage.store.layout.get_pending_erasure_count() == 0 {
            let result = storage.poll_job().unwrap().run();
            storage.handle_job_result(result).unwrap();
        }
        assert!(storage.compute_compaction_backlog() <= LAYERS_PER_DOUBLING);

        let padding_bytes = disk.get_space().unwrap().available_bytes - reserve_bytes * 3 / 2;
        disk.create_file("padding")
            .unwrap()
            .write_at(0, &vec![0; padding_bytes as usize])
            .unwrap();
        storage.handle_tick();
        assert_eq!(storage.get_space_level(), SpaceLevel::Sufficient);
        assert_eq!(storage.compute_compaction_backlog(), usize::MAX);
    }
}
