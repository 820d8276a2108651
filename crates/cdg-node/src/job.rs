//! Work that would block the node's thread, as values that the driver runs on threads of its choice.

use cdg_protocol::host::{RepackJob, RepackResult};

/// At most one job of each kind is outstanding. Jobs of different kinds may run concurrently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobKind {
    Log,
    Flush,
    Compaction,
    Repack,
}

impl JobKind {
    pub const ALL: [Self; 4] = [Self::Log, Self::Flush, Self::Compaction, Self::Repack];
}

#[derive(Debug)]
pub enum Job {
    Storage(cdg_storage::Job),
    Repack(RepackJob),
}

/// Must be returned to the [`Node`](crate::Node) that issued the job.
#[derive(Debug)]
#[must_use]
pub enum JobResult {
    Storage(cdg_storage::JobResult),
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
            Self::Repack(_) => JobKind::Repack,
        }
    }

    pub fn run(self) -> JobResult {
        match self {
            Self::Storage(job) => JobResult::Storage(job.run()),
            Self::Repack(job) => JobResult::Repack(job.run().into()),
        }
    }
}
