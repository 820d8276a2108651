//! Work that would block the node's thread, as values that the driver runs on threads of its choice.

use cdg_protocol::host::{RepackJob, RepackResult};

use crate::transfer::{ChunkJob, ChunkResult};

/// At most one job of each kind is outstanding. Jobs of different kinds may run concurrently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobKind {
    Log,
    Flush,
    Compaction,
    Transfer,
    Repack,
}

impl JobKind {
    pub const ALL: [Self; 5] = [
        Self::Log,
        Self::Flush,
        Self::Compaction,
        Self::Transfer,
        Self::Repack,
    ];
}

#[derive(Debug)]
pub enum Job {
    Storage(cdg_storage::Job),
    Transfer(Box<ChunkJob>),
    Repack(RepackJob),
}

/// Must be returned to the [`Node`](crate::Node) that issued the job.
#[derive(Debug)]
#[must_use]
pub enum JobResult {
    Storage(cdg_storage::JobResult),
    Transfer(Box<ChunkResult>),
    Repack(Box<RepackResult>),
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
            Self::Repack(_) => JobKind::Repack,
        }
    }

    pub fn run(self) -> JobResult {
        match self {
            Self::Storage(job) => JobResult::Storage(job.run()),
            Self::Transfer(job) => JobResult::Transfer(job.run().into()),
            Self::Repack(job) => JobResult::Repack(job.run().into()),
        }
    }
}
