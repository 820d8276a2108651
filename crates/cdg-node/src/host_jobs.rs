//! Runs the host's jobs on snapshots of their shards.

use std::vec;

use cdg_host::{Host, HostJob, HostJobResult, WORKER_COUNT};
use cdg_replication::ShardId;
use cdg_storage::StorageError;

use crate::SnapshotReader;
use crate::snapshot_reader::ReadErrorSlot;

/// The jobs that one worker runs next.
pub struct HostBatch {
    pub(crate) worker: u8,
    jobs: vec::IntoIter<BatchJob>,
    results: Vec<HostJobResult>,
    read_error: ReadErrorSlot,
}

/// One job of a [`HostBatch`].
pub struct BatchJob(HostJob, SnapshotReader);

/// Belongs in [`HostBatch::push_result`], unless the job is [detached](crate::Node::record_detached_job).
pub struct BatchJobResult(HostJobResult, ReadErrorSlot);

#[derive(Debug)]
pub struct HostBatchResult {
    /// `None` for a detached job.
    worker: Option<u8>,
    results: Vec<HostJobResult>,
    read_error: Option<StorageError>,
}

impl HostBatch {
    pub fn pop_job(&mut self) -> Option<BatchJob> {
        self.jobs.next()
    }

    pub fn push_result(&mut self, result: BatchJobResult) {
        self.results.push(result.0);
    }

    /// Runs the remaining jobs.
    pub(crate) fn run(mut self) -> HostBatchResult {
        self.results.extend(self.jobs.map(|job| job.run().0));
        HostBatchResult {
            worker: Some(self.worker),
            results: self.results,
            read_error: self.read_error.lock().take(),
        }
    }
}

impl BatchJob {
    pub fn run(mut self) -> BatchJobResult {
        BatchJobResult(self.0.run(&mut self.1), self.1.error)
    }
}

impl From<BatchJobResult> for HostBatchResult {
    fn from(BatchJobResult(result, read_error): BatchJobResult) -> Self {
        Self {
            worker: None,
            results: vec![result],
            read_error: read_error.lock().take(),
        }
    }
}

impl std::fmt::Debug for HostBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "HostBatch({} jobs)", self.jobs.len())
    }
}

/// Whether each worker has a batch.
#[derive(Default)]
pub(crate) struct HostWorkers([bool; WORKER_COUNT as usize]);

impl HostWorkers {
    /// Returns a batch for an idle worker, if the host has one.
    pub fn poll_batch(
        &mut self,
        host: &mut Host,
        mut create_reader: impl FnMut(ShardId, ReadErrorSlot) -> SnapshotReader,
    ) -> Option<HostBatch> {
        let (worker, jobs) = (0..WORKER_COUNT)
            .filter(|&worker| !self.0[usize::from(worker)])
            .map(|worker| (worker, host.poll_jobs(worker)))
            .find(|(_, jobs)| !jobs.is_empty())?;
        self.0[usize::from(worker)] = true;
        let read_error = ReadErrorSlot::default();
        let jobs = Vec::from_iter(jobs.into_iter().map(|job| {
            let reader = create_reader(job.get_shard(), read_error.clone());
            BatchJob(job, reader)
        }));
        Some(HostBatch {
            worker,
            results: Vec::with_capacity(jobs.len()),
            jobs: jobs.into_iter(),
            read_error,
        })
    }

    /// Gives `host` its results, and then returns the error of a failed read.
    pub fn handle_result(
        &mut self,
        host: &mut Host,
        batch: HostBatchResult,
    ) -> Result<(), StorageError> {
        if let Some(worker) = batch.worker {
            self.0[usize::from(worker)] = false;
        }
        batch
            .results
            .into_iter()
            .for_each(|result| host.handle_job_result(result));
        batch.read_error.map_or(Ok(()), Err)
    }
}
