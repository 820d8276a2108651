//! Creates many small threads that then stay idle, and measures what they cost a node.

use anyhow::{Result, ensure};
use cdg_client::sync::ServerConfig;
use cdg_delta::Run;
use cdg_wire::ThreadName;
use serde_json::{Value, json};

use super::event_loop::EventLoop;
use super::replica::FleetReplica;
use super::run_workers;
use crate::report::{Distribution, measure_time};
use crate::target::Target;
use crate::workload::{Generator, Totals};

const REOPENED_THREAD_COUNT: usize = 200;

pub struct DormantThreads<'a> {
    pub config: ServerConfig,
    pub generator: &'a Generator,
    pub name_prefix: String,
    pub indexes: Vec<usize>,
}

impl<'a> DormantThreads<'a> {
    pub fn measure_cost(&self, target: &Target, worker_count: usize) -> Result<Value> {
        let nodes_before = target.describe_nodes()?;
        let (results, creation_ms) = measure_time(|| {
            run_workers(worker_count, |worker| {
                self.create_threads(
                    self.indexes
                        .iter()
                        .copied()
                        .skip(worker)
                        .step_by(worker_count),
                )
            })
        })?;
        let mut totals = Totals::default();
        results
            .into_iter()
            .for_each(|result| totals.add_totals(result));
        let nodes = target.describe_nodes()?;
        let mut restart_times = Vec::new();
        if let Some(cluster) = &target.cluster {
            for index in 0..cluster.get_node_count() {
                cluster.kill_node(index)?;
                let restart_node = || {
                    Ok(cluster
                        .restart_node(index)
                        .and_then(|()| cluster.wait_until_healthy())?)
                };
                restart_times.push(measure_time(restart_node)?.1);
            }
        }
        Ok(json!({
            "totals": totals,
            "thread_count": self.indexes.len(),
            "created_threads_per_second": (self.indexes.len() as f64 / creation_ms * 1e3).round(),
            "nodes_before": nodes_before,
            "nodes": nodes,
            "nodes_after_restart": target.describe_nodes()?,
            "restart_to_healthy_ms": Distribution::from_iter(restart_times),
            "first_sync_ms": self.reopen_threads()?,
        }))
    }

    fn create_replica(&self, purpose: &str, index: usize) -> Result<FleetReplica<'a>> {
        let thread: ThreadName = format!("{}-{index}", self.name_prefix).parse()?;
        let editor = self.generator.create_editor(purpose, index);
        let mut replica = FleetReplica::new(thread, editor, None);
        replica.save_first_file().map(|()| replica)
    }

    fn create_writer(&self, index: usize) -> Result<FleetReplica<'a>> {
        let mut replica = self.create_replica("writer", index)?;
        replica.save_upload(None).map(|()| replica)
    }

    fn create_threads(&self, indexes: impl Iterator<Item = usize>) -> Result<Totals> {
        let mut totals = Totals::default();
        let writers = indexes.map(|index| self.create_writer(index));
        EventLoop::new(&self.config)?
            .sync_once(writers, |writer| totals.add_totals(writer.totals))?;
        Ok(totals)
    }

    /// Joins some of the threads with a new replica each, and checks what they download.
    fn reopen_threads(&self) -> Result<Distribution> {
        let mut event_loop = EventLoop::new(&self.config)?;
        let reopen_thread = |&index: &usize| {
            let reader = self.create_replica("reader", index)?;
            let expected = self
                .create_writer(index)?
                .store
                .checksum
                .wrapping_add(reader.store.checksum);
            let mut checksum = 0;
            let ((), time_ms) = measure_time(|| {
                event_loop.sync_once([Ok(reader)], |reader| checksum = reader.store.checksum)
            })?;
            ensure!(
                checksum == expected,
                "dormant thread {index} holds wrong runs"
            );
            Ok(time_ms)
        };
        self.indexes
            .iter()
            .step_by(self.indexes.len().div_ceil(REOPENED_THREAD_COUNT))
            .map(reopen_thread)
            .collect()
    }
}

/// Creates each of `threads` with its runs, which have one actor and one time.
pub fn upload_threads(
    config: &ServerConfig,
    generator: &Generator,
    threads: impl Iterator<Item = Result<(ThreadName, Vec<Run>)>>,
) -> Result<()> {
    let replicas = threads.map(|thread| {
        let (name, runs) = thread?;
        let mut replica = FleetReplica::new(name, generator.create_editor("writer", 0), None);
        let time_ms = runs[0].header.time_ms;
        replica.store.save_upload(runs, time_ms)?;
        Ok(replica)
    });
    EventLoop::new(config)?.sync_once(replicas, drop)
}
