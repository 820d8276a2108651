//! Disk reads, decoding and encoding, as jobs that the driver runs outside the host's thread.
//!
//! A job reads a snapshot of one shard, which is at least as new as the host's state when the job
//! was spawned. Whoever handles its output must check what changed meanwhile.

use cdg_wire::ShardId;

use crate::fair_queue::FairQueue;
use crate::store::ShardReader;
use crate::{ConnectionId, ThreadId};

/// The number of batches of jobs that may run at once.
pub const WORKER_COUNT: u8 = 8;
/// These workers only read, so that no session waits for another's decoding to open or download.
const READ_WORKER_COUNT: u8 = 2;
/// After a failover, thousands of threads load at once. A batch shares one trip to its worker.
const MAX_BATCH_JOB_COUNT: usize = 64;

/// The queue of the jobs that belong to no thread or connection.
pub(crate) const BACKGROUND_QUEUE: ThreadId = 0;

type Task<T> = Box<dyn FnOnce(&mut dyn ShardReader) -> T + Send>;

#[derive(Clone, Copy)]
pub(super) enum JobClass {
    /// Reads about a megabyte at most.
    Read,
    /// Decodes a few megabytes.
    Decode,
    /// May decode the largest chunk. One runs at a time, which bounds the memory.
    Large,
}

/// Returns an ID that no thread has, which gives the requests of `connection` their own turn.
pub(super) fn get_request_queue(connection: ConnectionId) -> ThreadId {
    ThreadId::MAX - connection
}

/// A function of one shard's state, with an output of type `T`.
pub(crate) struct Job<T> {
    pub shard: ShardId,
    /// The queues of a class are served in round-robin order.
    queue: ThreadId,
    class: JobClass,
    task: Task<T>,
}

impl<T: 'static> Job<T> {
    pub fn new(
        shard: ShardId,
        queue: ThreadId,
        class: JobClass,
        task: impl FnOnce(&mut dyn ShardReader) -> T + Send + 'static,
    ) -> Self {
        Self {
            shard,
            queue,
            class,
            task: Box::new(task),
        }
    }

    pub fn map_output<U: 'static>(self, convert: impl FnOnce(T) -> U + Send + 'static) -> Job<U> {
        let task = self.task;
        Job::new(self.shard, self.queue, self.class, move |reader| {
            convert(task(reader))
        })
    }

    pub fn run(self, reader: &mut dyn ShardReader) -> T {
        (self.task)(reader)
    }
}

/// The waiting jobs, indexed by [`JobClass`].
pub(crate) struct JobQueues<T>([FairQueue<Job<T>>; 3]);

impl<T> Default for JobQueues<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> JobQueues<T> {
    pub fn push_job(&mut self, job: Job<T>) {
        self.0[job.class as usize].push_item(job.queue, job);
    }

    pub fn has_waiting_decodes(&self) -> bool {
        !self.0[JobClass::Decode as usize].is_empty()
    }

    /// Removes the next batch for `worker`.
    pub fn pop_batch(&mut self, worker: u8) -> Vec<Job<T>> {
        let [reads, decodes, large_jobs] = &mut self.0;
        if worker == WORKER_COUNT - 1 {
            return Vec::from_iter(large_jobs.pop_item());
        }
        if worker >= READ_WORKER_COUNT
            && let Some(job) = decodes.pop_item()
        {
            return vec![job];
        }
        let job_count = reads.get_thread_count().div_ceil(READ_WORKER_COUNT.into());
        std::iter::from_fn(|| reads.pop_item())
            .take(job_count.min(MAX_BATCH_JOB_COUNT))
            .collect()
    }
}
