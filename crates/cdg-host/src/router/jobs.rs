//! Hands the jobs of all components to the driver, and returns each output to its component.

use std::fmt;

use cdg_wire::ShardId;

use super::{Host, JobOutput};
use crate::jobs::Job;
use crate::store::ShardReader;

pub struct HostJob(Job<JobOutput>);

/// Must be passed to [`Host::handle_job_result`].
pub struct HostJobResult(Box<JobOutput>);

impl HostJob {
    pub fn get_shard(&self) -> ShardId {
        self.0.shard
    }

    /// `reader` must show one instant of the shard's applied state, no earlier than the poll.
    pub fn run(self, reader: &mut dyn ShardReader) -> HostJobResult {
        HostJobResult(self.0.run(reader).into())
    }
}

impl fmt::Debug for HostJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "HostJob(shard {})", self.get_shard())
    }
}

impl fmt::Debug for HostJobResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HostJobResult")
    }
}

impl Host {
    /// Returns the next batch for the idle `worker`, which is below [`crate::WORKER_COUNT`]. Ask the
    /// workers in ascending order.
    pub fn poll_jobs(&mut self, worker: u8) -> Vec<HostJob> {
        self.jobs
            .pop_batch(worker)
            .into_iter()
            .map(HostJob)
            .collect()
    }

    pub fn handle_job_result(&mut self, result: HostJobResult) {
        let context = &mut self.context;
        match *result.0 {
            JobOutput::Shard(output) => self.shard_host.handle_job_output(context, output),
            JobOutput::Download(output) => {
                self.distributor
                    .handle_job_output(context, &self.shard_host.threads, output)
            }
            JobOutput::Blob(output) => self.blobs.handle_job_output(context, output),
            JobOutput::Validation(output) => self.finish_validation_job(output),
            JobOutput::Retention(output) => self.sweeper.handle_job_output(context, output),
            JobOutput::Request(output) => self.finish_request_job(output),
        }
        self.dispatch_events();
    }
}
