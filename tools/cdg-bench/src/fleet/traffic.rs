//! Open-loop traffic: uploads follow a Poisson schedule, whatever the cluster's latency.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_client::sync::ServerConfig;
use cdg_protocol::ThreadName;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::event_loop::{EventLoop, IDLE_TIMEOUT};
use super::latency::{Latencies, Timeline};
use super::replica::FleetReplica;
use super::run_workers;
use crate::target::get_start_delay;
use crate::workload::{Generator, Profile, Totals};

/// One replica in this many has the `agent` profile; the others have `typing`.
const AGENT_INTERVAL: usize = 4;
/// A loop that is behind its schedule still reads its sockets after this many uploads.
const MAX_UPLOADS_PER_TURN: usize = 64;

pub struct ReplicaPlan {
    pub thread: ThreadName,
    /// Unique in the whole fleet.
    pub index: usize,
    pub uploads_per_second: f64,
    pub is_in_watched_shard: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Samples {
    pub totals: Totals,
    pub connection_count: usize,
    /// Connection attempts after every replica had connected.
    pub dial_count: u64,
    /// Uploads that were scheduled after the warm-up.
    pub upload_count: u64,
    /// Uploads that were acknowledged after the warm-up and before the schedule ended.
    pub timely_upload_count: u64,
    pub latencies: Latencies,
    pub watched_shard_latencies: Latencies,
    /// How late the generator itself sent each upload. Latencies include it.
    pub generator_lag: Timeline,
}

impl Samples {
    pub fn add_samples(&mut self, other: &Self) {
        self.totals.add_totals(other.totals);
        self.connection_count += other.connection_count;
        self.dial_count += other.dial_count;
        self.upload_count += other.upload_count;
        self.timely_upload_count += other.timely_upload_count;
        self.latencies.add_latencies(&other.latencies);
        self.watched_shard_latencies
            .add_latencies(&other.watched_shard_latencies);
        self.generator_lag.add_timeline(&other.generator_lag);
    }
}

pub struct Traffic<'a> {
    pub config: ServerConfig,
    pub generator: &'a Generator,
    pub plans: Vec<ReplicaPlan>,
    pub warm_up: Duration,
    /// Includes `warm_up`.
    pub duration: Duration,
    pub merges_saves: bool,
    pub start_at: Option<u64>,
}

/// Lets event loops wait for each other while they keep serving their sockets.
#[derive(Default)]
struct Coordination {
    worker_count: usize,
    connected_count: AtomicUsize,
    start: OnceLock<Instant>,
    acknowledged_count: AtomicUsize,
    has_failed: AtomicBool,
}

/// The samples of one event loop, and the final checksum of each of its plans.
type WorkerResult = (Samples, Vec<(usize, u64)>);

impl Traffic<'_> {
    /// Sends the traffic, then checks that all replicas of each thread hold the same runs.
    pub fn run_traffic(&self, worker_count: usize) -> Result<Samples> {
        let worker_count = worker_count.min(self.plans.len());
        let coordination = Coordination {
            worker_count,
            ..Coordination::default()
        };
        let results = run_workers(worker_count, |worker| {
            let indexes = Vec::from_iter((worker..self.plans.len()).step_by(worker_count));
            self.run_worker(&indexes, &coordination)
                .inspect_err(|_| coordination.has_failed.store(true, SeqCst))
        })?;
        let mut total = Samples::default();
        let mut thread_checksums = BTreeMap::new();
        for (samples, checksums) in results {
            total.add_samples(&samples);
            for (index, checksum) in checksums {
                let thread = &self.plans[index].thread;
                ensure!(
                    *thread_checksums.entry(thread).or_insert(checksum) == checksum,
                    "the replicas of {thread} hold different runs"
                );
            }
        }
        Ok(total)
    }

    fn run_worker(&self, indexes: &[usize], coordination: &Coordination) -> Result<WorkerResult> {
        let mut event_loop = self
            .connect_replicas(indexes)
            .context("not every replica connected before the start")?;
        if coordination.connected_count.fetch_add(1, SeqCst) + 1 == coordination.worker_count {
            let start = Instant::now() + get_start_delay(self.start_at)?;
            coordination.start.get_or_init(|| start);
        }
        let start = loop {
            match coordination.start.get() {
                Some(&start) => break start,
                None if coordination.has_failed.load(SeqCst) => return Ok(WorkerResult::default()),
                None => event_loop.process_events(IDLE_TIMEOUT, &mut |_, _| {})?,
            }
        };
        let mut received = Samples::default();
        let record = &mut |index, replica: &mut FleetReplica<'_>| {
            self.record_latencies(&mut received, index, replica, start.elapsed())
        };
        let mut samples = self.send_uploads(&mut event_loop, indexes, start, record)?;
        event_loop.sync_replicas(indexes, record)?;
        coordination.acknowledged_count.fetch_add(1, SeqCst);
        while coordination.acknowledged_count.load(SeqCst) < coordination.worker_count
            && !coordination.has_failed.load(SeqCst)
        {
            event_loop.process_events(IDLE_TIMEOUT, record)?;
        }
        // Every upload is acknowledged by now, so this sync must deliver all of them.
        event_loop.sync_replicas(indexes, record)?;
        samples.add_samples(&received);
        samples.dial_count = event_loop.dial_count;
        let mut checksums = Vec::new();
        for &index in indexes {
            let replica = event_loop.get_replica(index);
            samples.totals.add_totals(replica.totals);
            checksums.push((index, replica.store.checksum));
        }
        Ok((samples, checksums))
    }

    fn connect_replicas(&self, indexes: &[usize]) -> Result<EventLoop<'_>> {
        let mut event_loop = EventLoop::new(&self.config)?;
        for &index in indexes {
            let plan = &self.plans[index];
            let mut editor = self.generator.create_editor("fleet", plan.index);
            if plan.index % AGENT_INTERVAL == AGENT_INTERVAL - 1 {
                editor.profile = Profile::Agent;
            }
            let mut replica = FleetReplica::new(&self.config, plan.thread.clone(), editor)?;
            replica.store.merges_saves = self.merges_saves;
            event_loop.add_replica(index, replica);
        }
        if self.start_at.is_some() {
            event_loop.sync_deadline = Some(Instant::now() + get_start_delay(self.start_at)?);
        }
        event_loop.sync_replicas(indexes, &mut |_, _| {})?;
        (event_loop.sync_deadline, event_loop.dial_count) = (None, 0);
        Ok(event_loop)
    }

    fn send_uploads<'a>(
        &self,
        event_loop: &mut EventLoop<'a>,
        indexes: &[usize],
        start: Instant,
        record: &mut impl FnMut(usize, &mut FleetReplica<'a>),
    ) -> Result<Samples> {
        let mut samples = Samples {
            connection_count: indexes.len(),
            ..Samples::default()
        };
        let mut random = self
            .generator
            .create_editor("schedule", self.plans[indexes[0]].index)
            .random;
        let rates = WeightedIndex::new(
            indexes
                .iter()
                .map(|&index| self.plans[index].uploads_per_second),
        )?;
        let mut scheduled = Duration::ZERO;
        for upload_index in 0.. {
            let interval_s = -(1.0 - random.random::<f64>()).ln() / rates.total_weight();
            scheduled += Duration::from_secs_f64(interval_s.min(self.duration.as_secs_f64()));
            if upload_index % MAX_UPLOADS_PER_TURN == 0 {
                event_loop.process_events(Duration::ZERO, record)?;
            }
            while let Some(remaining) =
                (start + scheduled.min(self.duration)).checked_duration_since(Instant::now())
            {
                event_loop.process_events(remaining.min(IDLE_TIMEOUT), record)?;
            }
            if scheduled >= self.duration {
                break;
            }
            let index = indexes[rates.sample(&mut random)];
            let scheduled_us = scheduled.as_micros() as u64;
            event_loop.get_replica(index).save_upload(scheduled_us)?;
            event_loop.advance_client(index)?;
            record(index, event_loop.get_replica(index));
            samples.upload_count += u64::from(scheduled >= self.warm_up);
            samples
                .generator_lag
                .record_latency(scheduled_us, start.elapsed().as_micros() as u64);
        }
        Ok(samples)
    }

    fn record_latencies(
        &self,
        samples: &mut Samples,
        index: usize,
        replica: &mut FleetReplica<'_>,
        elapsed: Duration,
    ) {
        let now_us = elapsed.as_micros() as u64;
        let latencies = if self.plans[index].is_in_watched_shard {
            &mut samples.watched_shard_latencies
        } else {
            &mut samples.latencies
        };
        for scheduled_us in replica.store.acknowledged_times.drain(..) {
            latencies.acknowledged.record_latency(scheduled_us, now_us);
            samples.timely_upload_count +=
                u64::from((self.warm_up..=self.duration).contains(&elapsed));
        }
        for scheduled_us in replica.store.received_times.drain(..) {
            latencies.visible.record_latency(scheduled_us, now_us);
        }
    }
}
