//! Disk reads, decoding and encoding, as jobs that the driver runs outside the host's thread.
//!
//! A job reads a snapshot of one shard, which is at least as new as the host's state when the job
//! was spawned. Its continuation runs on the host's thread, and must check what changed meanwhile.

use std::fmt;

use cdg_wire::{Refusal, ShardId};

use super::fair_queue::FairQueue;
use super::log_reader::LogReader;
use super::{ConnectionId, Continuation, Host, ThreadId};
use crate::store::ShardReader;

/// The number of batches of jobs that may run at once.
pub const WORKER_COUNT: u8 = 8;
/// These workers only read, so that no session waits for another's decoding to open or download.
const READ_WORKER_COUNT: u8 = 2;
/// After a failover, thousands of threads load at once. A batch shares one trip to its worker.
const MAX_BATCH_JOB_COUNT: usize = 64;

type Task = Box<dyn FnOnce(&mut dyn ShardReader) -> Continuation + Send>;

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

#[derive(Default)]
pub(super) struct JobQueues([FairQueue<HostJob>; 3]);

pub struct HostJob {
    pub shard: ShardId,
    task: Task,
}

/// Must be passed to [`Host::handle_job_result`].
pub struct HostJobResult(Continuation);

impl HostJob {
    /// `reader` must show one instant of the shard's applied state, no earlier than the poll.
    pub fn run(self, reader: &mut dyn ShardReader) -> HostJobResult {
        HostJobResult((self.task)(reader))
    }
}

impl fmt::Debug for HostJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "HostJob(shard {})", self.shard)
    }
}

impl fmt::Debug for HostJobResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HostJobResult")
    }
}

impl Host {
    /// Returns the next batch for the idle `worker`, which is below [`WORKER_COUNT`]. Ask the
    /// workers in ascending order.
    pub fn poll_jobs(&mut self, worker: u8) -> Vec<HostJob> {
        let [reads, decodes, large_jobs] = &mut self.jobs.0;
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

    pub fn handle_job_result(&mut self, result: HostJobResult) {
        result.0(self);
    }

    /// Queues `run`, and passes its result to `complete`. Jobs without a `thread` share one turn.
    pub(super) fn spawn_job<T: Send + 'static>(
        &mut self,
        shard: ShardId,
        thread: Option<ThreadId>,
        class: JobClass,
        run: impl FnOnce(&mut dyn ShardReader) -> T + Send + 'static,
        complete: impl FnOnce(&mut Host, T) + Send + 'static,
    ) {
        let task: Task = Box::new(move |reader| {
            let result = run(reader);
            Box::new(move |host| complete(host, result))
        });
        self.jobs.0[class as usize].push_item(thread.unwrap_or(0), HostJob { shard, task });
    }

    /// As [`Self::spawn_job`], on the log of a loaded thread. The result is dropped if the thread is
    /// unloaded meanwhile.
    pub(super) fn spawn_log_job<T: Send + 'static>(
        &mut self,
        id: ThreadId,
        class: JobClass,
        run: impl FnOnce(&mut LogReader<'_>) -> T + Send + 'static,
        complete: impl FnOnce(&mut Host, T) + Send + 'static,
    ) {
        let thread = &self.threads[id];
        let (shard, name) = (thread.shard, thread.name.clone());
        let redactions = thread.redactions.clone();
        self.spawn_job(
            shard,
            Some(id),
            class,
            move |reader| {
                run(&mut LogReader {
                    reader,
                    shard,
                    name,
                    redactions,
                })
            },
            move |host, result| {
                if host.threads.get_mut(id).is_some() {
                    complete(host, result);
                }
            },
        );
    }

    /// As [`Self::spawn_log_job`], for the session of `connection`. An error closes the session.
    pub(super) fn spawn_session_job<T: Send + 'static>(
        &mut self,
        connection: ConnectionId,
        class: JobClass,
        run: impl FnOnce(&mut LogReader<'_>) -> Result<T, Refusal> + Send + 'static,
        complete: impl FnOnce(&mut Host, T) -> Result<(), Refusal> + Send + 'static,
    ) {
        if let Some(id) = self
            .find_session(connection)
            .map(|context| context.session.thread)
        {
            self.spawn_log_job(id, class, run, move |host, result| {
                host.continue_session(connection, |host| complete(host, result?));
            });
        }
    }
}
