//! Blocking disk work, as values that the driver runs on threads of its choice.

use std::fmt;

use crate::error::Result;
use crate::file::Directory;
use crate::log::LogJob;
use crate::manifest::ManifestJob;
use crate::store::{CompactionJob, ErasureJob, FlushJob, MeasurementJob, ScrubJob};

/// At most one job of each kind is outstanding. Jobs of different kinds may run concurrently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobKind {
    /// Appends to the log. Acknowledgements wait for it.
    Log,
    /// Writes a memtable or the manifest.
    Flush,
    /// Merges, erases or verifies segments.
    Compaction,
}

impl JobKind {
    pub const ALL: [Self; 3] = [Self::Log, Self::Flush, Self::Compaction];
}

/// Holds the input of a job and, after it ran, the output.
pub(crate) enum Task {
    Log(LogJob),
    Flush(FlushJob),
    Manifest(ManifestJob),
    Compaction(CompactionJob),
    Erasure(ErasureJob),
    Scrub(ScrubJob),
    Measurement(MeasurementJob),
}

pub struct Job {
    pub(crate) kind: JobKind,
    pub(crate) directory: Directory,
    pub(crate) task: Box<Task>,
}

/// Must be returned to the [`Storage`](crate::Storage) that issued the job.
#[derive(Debug)]
#[must_use]
pub struct JobResult {
    pub(crate) job: Job,
    pub(crate) result: Result<()>,
}

impl Job {
    pub fn get_kind(&self) -> JobKind {
        self.kind
    }

    pub fn run(mut self) -> JobResult {
        let directory = &self.directory;
        let result = match &mut *self.task {
            Task::Log(job) => job.run(directory),
            Task::Flush(job) => job.run(directory),
            Task::Manifest(job) => job.run(directory),
            Task::Compaction(job) => job.run(directory),
            Task::Erasure(job) => job.run(directory),
            Task::Measurement(job) => {
                job.run();
                Ok(())
            }
            Task::Scrub(job) => job.run(),
        };
        JobResult { job: self, result }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Job").field(&self.kind).finish()
    }
}
