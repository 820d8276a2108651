//! Work that would block the node's thread, as values that the driver runs on threads of its choice.

use cdg_host::WORKER_COUNT;
use cdg_storage::StorageError;

use crate::Page;
use crate::host_jobs::{BatchJobResult, HostBatch, HostBatchResult};
use crate::scans::ScanJob;
use crate::transfer::{ChunkJob, ChunkResult};

/// At most one job of each kind is outstanding. Jobs of different kinds may run concurrently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobKind {
    Log,
    Flush,
    Compaction,
    Transfer,
    Scan,
    /// One worker of the host.
    Host(u8),
}

impl JobKind {
    pub const ALL: [Self; 5 + WORKER_COUNT as usize] = {
        use JobKind::{Compaction, Flush, Host, Log, Scan, Transfer};
        [
            Log,
            Flush,
            Compaction,
            Transfer,
            Scan,
            Host(0),
            Host(1),
            Host(2),
            Host(3),
            Host(4),
            Host(5),
            Host(6),
            Host(7),
        ]
    };
}

#[derive(Debug)]
pub enum Job {
    Storage(cdg_storage::Job),
    Transfer(Box<ChunkJob>),
    Scan(Box<ScanJob>),
    Host(HostBatch),
}

/// Must be returned to the [`Node`](crate::Node) that issued the job.
#[derive(Debug)]
#[must_use]
pub enum JobResult {
    Storage(cdg_storage::JobResult),
    Transfer(Box<ChunkResult>),
    Scan(Result<Page, StorageError>),
    Host(Box<HostBatchResult>),
}

impl From<BatchJobResult> for JobResult {
    fn from(detached: BatchJobResult) -> Self {
        Self::Host(Box::new(detached.into()))
    }
}

impl Job {
    pub fn get_kind(&self) -> JobKind {
        match self {
            Self::Storage(job) => match job.get_kind() {
                cdg_storage::JobKind::Log => JobKind::Log,
                cdg_storage::JobKind::Flush => JobKind::Flush,
                cdg_storage::JobKind::Compaction => JobKind::Compaction,
            },
            Self::Transfer(_) => JobKind::Transfer,
            Self::Scan(_) => JobKind::Scan,
            Self::Host(batch) => JobKind::Host(batch.worker),
        }
    }

    pub fn run(self) -> JobResult {
        match self {
            Self::Storage(job) => JobResult::Storage(job.run()),
            Self::Transfer(job) => JobResult::Transfer(job.run().into()),
            Self::Scan(job) => JobResult::Scan(job.run()),
            Self::Host(batch) => JobResult::Host(batch.run().into()),
        }
    }
}
