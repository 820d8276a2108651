//! Runs the host's jobs on snapshots of their shards.

use cdg_host::{Host, HostJob, HostJobResult, WORKER_COUNT};
use cdg_replication::ShardId;
use cdg_storage::{ShardSnapshot, StorageError};

use crate::SnapshotReader;

/// The jobs that one worker runs next.
pub struct HostBatch {
    pub(crate) worker: u8,
    /// A shard that has become unreadable has no snapshot.
    jobs: Vec<(HostJob, Option<ShardSnapshot>)>,
}

#[derive(Debug)]
pub struct HostBatchResult {
    worker: u8,
    results: Vec<HostJobResult>,
    read_error: Option<StorageError>,
}

impl HostBatch {
    pub(crate) fn run(self) -> HostBatchResult {
        let mut reader = SnapshotReader::default();
        let run_job = |(job, snapshot): (HostJob, _)| {
            reader.snapshot = snapshot;
            job.run(&mut reader)
        };
        HostBatchResult {
            worker: self.worker,
            results: self.jobs.into_iter().map(run_job).collect(),
            read_error: reader.error.lock().take(),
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
        mut create_snapshot: impl FnMut(ShardId) -> Option<ShardSnapshot>,
    ) -> Option<HostBatch> {
        let (worker, jobs) = (0..WORKER_COUNT)
            .filter(|&worker| !self.0[usize::from(worker)])
            .map(|worker| (worker, host.poll_jobs(worker)))
            .find(|(_, jobs)| !jobs.is_empty())?;
        self.0[usize::from(worker)] = true;
        let snapshots = Vec::from_iter(jobs.iter().map(|job| create_snapshot(job.get_shard())));
        Some(HostBatch {
            worker,
            jobs: jobs.into_iter().zip(snapshots).collect(),
        })
    }

    /// Gives `host` its results, and then returns the error of a failed read.
    pub fn handle_result(
        &mut self,
        host: &mut Host,
        batch: HostBatchResult,
    ) -> Result<(), StorageError> {
        self.0[usize::from(batch.worker)] = false;
        batch
            .results
            .into_iter()
            .for_each(|result| host.handle_job_result(result));
        batch.read_error.map_or(Ok(()), Err)
    }
}
