//! Open-loop traffic: uploads and syncs follow a Poisson schedule, whatever the cluster's latency.

use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_client::sync::ServerConfig;
use cdg_wire::ThreadName;
use rand::prelude::*;
use rand_distr::weighted::WeightedAliasIndex;

use super::event_loop::{EventLoop, IDLE_TIMEOUT};
use super::one_shot::OneShotSyncs;
use super::replica::FleetReplica;
use super::repository::Repository;
use super::run_workers;
use super::samples::Samples;
use crate::target::get_start_delay;
use crate::workload::{Generator, Profile};

/// Outside `mixed`, one replica in this many has the `agent` profile; the others have `typing`.
const AGENT_INTERVAL: usize = 4;
/// A loop that is behind its schedule still reads its sockets after this many uploads.
const MAX_UPLOADS_PER_TURN: usize = 64;
/// The cost of an idle connection, in uploads a second.
const KEEPALIVE_RATE: f64 = 0.2;

pub struct ReplicaPlan {
    pub thread: ThreadName,
    /// Unique in the whole fleet.
    pub index: usize,
    /// The uploads of a live replica, or the one-shot syncs that a returning replica stands for.
    pub events_per_second: f64,
    pub imported_commit: Option<String>,
    pub is_in_watched_shard: bool,
}

pub struct Traffic<'a> {
    pub config: ServerConfig,
    pub generator: &'a Generator,
    pub repository: Option<&'a Repository<'a>>,
    pub live_plans: Vec<ReplicaPlan>,
    /// Empty without `repository`.
    pub returning_plans: Vec<ReplicaPlan>,
    pub warm_up: Duration,
    /// Includes `warm_up`.
    pub duration: Duration,
    pub merges_saves: bool,
    pub verifies_downloads: bool,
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

/// The samples of one event loop, and the final checksum of each of its replicas.
type WorkerResult = (Samples, Vec<(ThreadName, u64)>);

impl<'a> Traffic<'a> {
    /// Sends the traffic, then checks that all replicas of each thread hold the same runs and blobs.
    pub fn run_traffic(&'a self, worker_count: usize) -> Result<Samples> {
        let coordination = Coordination {
            worker_count: worker_count.min(self.live_plans.len()),
            ..Coordination::default()
        };
        self.upload_base_tree()?;
        let results = run_workers(coordination.worker_count, |worker_index| {
            Worker::connect(self, worker_index, coordination.worker_count)
                .context("not every replica connected before the start")
                .and_then(|worker| worker.run_phases(&coordination))
                .inspect_err(|_| coordination.has_failed.store(true, SeqCst))
        })?;
        let mut total = Samples::default();
        let mut thread_checksums = BTreeMap::new();
        for (samples, checksums) in &results {
            total.add_samples(samples);
            for (thread, checksum) in checksums {
                ensure!(
                    *thread_checksums.entry(thread).or_insert(checksum) == checksum,
                    "the replicas of {thread} hold different runs or blobs"
                );
            }
        }
        Ok(total)
    }

    /// Imports the repository once, so that the first replicas do not all upload it at once.
    fn upload_base_tree(&self) -> Result<()> {
        let create_importer = |repository| {
            let thread = format!("{}-base", self.live_plans[0].thread).parse()?;
            let editor = self.generator.create_editor("base", 0);
            let mut replica = FleetReplica::new(thread, editor, self.repository);
            replica.save_import(repository, "base").map(|()| replica)
        };
        EventLoop::new(&self.config)?.sync_once(self.repository.map(create_importer), drop)
    }

    fn create_replica(&self, purpose: &str, plan: &ReplicaPlan) -> Result<FleetReplica<'a>> {
        let mut editor = self.generator.create_editor(purpose, plan.index);
        if editor.profile != Profile::Mixed && plan.index % AGENT_INTERVAL == AGENT_INTERVAL - 1 {
            editor.profile = Profile::Agent;
        }
        let mut replica = FleetReplica::new(plan.thread.clone(), editor, self.repository);
        replica.store.merges_saves = self.merges_saves;
        match self.repository.zip(plan.imported_commit.as_ref()) {
            Some((repository, commit)) => replica.save_import(repository, commit)?,
            None => replica.save_first_file()?,
        }
        Ok(replica)
    }
}

/// Gives each of `plans`, which are in descending order of rate, to the least loaded worker, and
/// returns those of `worker_index`. One of the busiest replicas alone needs most of a core.
fn select_plans(
    plans: &[ReplicaPlan],
    worker_index: usize,
    worker_count: usize,
) -> Vec<&ReplicaPlan> {
    let mut loads = vec![0.0_f64; worker_count];
    let is_selected = |plan: &&ReplicaPlan| {
        let index = (0..worker_count).min_by(|&left, &right| loads[left].total_cmp(&loads[right]));
        loads[index.expect("there is a worker")] += plan.events_per_second + KEEPALIVE_RATE;
        index == Some(worker_index)
    };
    plans.iter().filter(is_selected).collect()
}

/// One event loop and its share of the traffic. A live replica's key is its index in `live_plans`.
struct Worker<'a> {
    traffic: &'a Traffic<'a>,
    live_plans: Vec<&'a ReplicaPlan>,
    event_loop: EventLoop<'a>,
    one_shot_syncs: Option<OneShotSyncs<'a>>,
    syncs_per_second: f64,
    start: Instant,
    samples: Samples,
}

impl<'a> Worker<'a> {
    fn connect(traffic: &'a Traffic<'a>, index: usize, worker_count: usize) -> Result<Self> {
        let live_plans = select_plans(&traffic.live_plans, index, worker_count);
        let returning_plans = select_plans(&traffic.returning_plans, index, worker_count);
        let mut event_loop = EventLoop::new(&traffic.config)?;
        if traffic.start_at.is_some() {
            event_loop.sync_deadline = Some(Instant::now() + get_start_delay(traffic.start_at)?);
        }
        let mut one_shot_syncs = None;
        if let Some(repository) = traffic.repository.filter(|_| !returning_plans.is_empty()) {
            let replicas = returning_plans
                .iter()
                .map(|plan| traffic.create_replica("returning", plan));
            let replicas = replicas.collect::<Result<VecDeque<_>>>()?;
            one_shot_syncs = Some(OneShotSyncs::prepare(
                traffic.generator,
                repository,
                replicas,
                &mut event_loop,
            )?);
        }
        for plan in &live_plans {
            event_loop.add_live_replica(traffic.create_replica("fleet", plan)?);
        }
        let mut worker = Self {
            traffic,
            event_loop,
            one_shot_syncs,
            syncs_per_second: returning_plans
                .iter()
                .map(|plan| plan.events_per_second)
                .sum(),
            start: Instant::now(),
            samples: Samples {
                connection_count: live_plans.len(),
                ..Samples::default()
            },
            live_plans,
        };
        worker.sync_live_replicas()?;
        worker.event_loop.sync_deadline = None;
        Ok(worker)
    }

    fn run_phases(mut self, coordination: &Coordination) -> Result<WorkerResult> {
        let has_failed = || coordination.has_failed.load(SeqCst);
        if coordination.connected_count.fetch_add(1, SeqCst) + 1 == coordination.worker_count {
            let start = Instant::now() + get_start_delay(self.traffic.start_at)?;
            coordination.start.get_or_init(|| start);
        }
        self.start = loop {
            match coordination.start.get() {
                Some(&start) if start <= Instant::now() + 2 * IDLE_TIMEOUT => break start,
                _ if has_failed() => return Ok(WorkerResult::default()),
                _ => self.process_events(IDLE_TIMEOUT)?,
            }
        };
        self.event_loop.dial_count = 0;
        self.run_schedule()?;
        self.sync_live_replicas()?;
        while self
            .one_shot_syncs
            .as_ref()
            .is_some_and(|syncs| !syncs.is_idle())
        {
            self.process_events(IDLE_TIMEOUT)?;
        }
        coordination.acknowledged_count.fetch_add(1, SeqCst);
        while coordination.acknowledged_count.load(SeqCst) < coordination.worker_count
            && !has_failed()
        {
            self.process_events(IDLE_TIMEOUT)?;
        }
        self.collect_checksums()
    }

    /// Every upload is acknowledged by now, so one more sync must deliver all of them.
    fn collect_checksums(mut self) -> Result<WorkerResult> {
        self.sync_live_replicas()?;
        self.samples.dial_count = self.event_loop.dial_count;
        let mut checksums = Vec::new();
        let traffic = self.traffic;
        let readers = self
            .live_plans
            .iter()
            .filter(|plan| traffic.verifies_downloads && plan.imported_commit.is_some())
            .map(|plan| {
                let editor = traffic.generator.create_editor("reader", plan.index);
                Ok(FleetReplica::new(
                    plan.thread.clone(),
                    editor,
                    traffic.repository,
                ))
            });
        self.event_loop.sync_once(readers, |reader| {
            checksums.push((reader.thread, reader.store.checksum))
        })?;
        let mut collect = |replica: FleetReplica<'_>| {
            self.samples.totals.add_totals(replica.totals);
            checksums.push((replica.thread, replica.store.checksum));
        };
        if let Some(syncs) = self.one_shot_syncs {
            self.event_loop
                .sync_once(syncs.returning_replicas.into_iter().map(Ok), &mut collect)?;
        }
        (0..self.live_plans.len()).for_each(|key| collect(self.event_loop.remove_replica(key)));
        Ok((self.samples, checksums))
    }

    fn run_schedule(&mut self) -> Result<()> {
        let &Traffic {
            generator,
            duration,
            ..
        } = self.traffic;
        let mut random = generator
            .create_editor("schedule", self.live_plans[0].index)
            .random;
        let upload_rates = self.live_plans.iter().map(|plan| plan.events_per_second);
        let rates = Vec::from_iter(upload_rates.chain([self.syncs_per_second]));
        let total_rate: f64 = rates.iter().sum();
        let distribution = WeightedAliasIndex::new(rates)?;
        let mut scheduled = Duration::ZERO;
        for event_index in 0.. {
            let interval_s = -(1.0 - random.random::<f64>()).ln() / total_rate;
            scheduled += Duration::from_secs_f64(interval_s.min(duration.as_secs_f64()));
            if event_index % MAX_UPLOADS_PER_TURN == 0 {
                self.process_events(Duration::ZERO)?;
            }
            let due = self.start + scheduled.min(duration);
            while let Some(remaining) = due.checked_duration_since(Instant::now()) {
                self.process_events(remaining.min(IDLE_TIMEOUT))?;
            }
            if scheduled >= duration {
                break;
            }
            self.start_event(distribution.sample(&mut random), scheduled)?;
        }
        Ok(())
    }

    /// Starts an upload of the live replica `key`, or a one-shot sync if there is no such replica.
    fn start_event(&mut self, key: usize, scheduled: Duration) -> Result<()> {
        let scheduled_us = scheduled.as_micros() as u64;
        if let Some(syncs) = self
            .one_shot_syncs
            .as_mut()
            .filter(|_| key == self.live_plans.len())
        {
            syncs.due_times.push_back(scheduled_us);
            return syncs.advance_syncs(&mut self.event_loop, self.start, &mut self.samples);
        }
        self.event_loop.send_upload(key, scheduled_us)?;
        let (event_loop, mut record) = self.split_recorder();
        record(key, event_loop.get_replica(key));
        drop(record);
        self.samples.upload_count += u64::from(scheduled >= self.traffic.warm_up);
        let now_us = self.start.elapsed().as_micros() as u64;
        self.samples
            .generator_lag
            .record_latency(scheduled_us, now_us);
        Ok(())
    }

    fn process_events(&mut self, timeout: Duration) -> Result<()> {
        let (event_loop, mut record) = self.split_recorder();
        event_loop.process_events(timeout, &mut record)?;
        drop(record);
        self.one_shot_syncs.as_mut().map_or(Ok(()), |syncs| {
            syncs.advance_syncs(&mut self.event_loop, self.start, &mut self.samples)
        })
    }

    fn sync_live_replicas(&mut self) -> Result<()> {
        let mut started_count = 0;
        while !self.event_loop.continue_live_syncs(&mut started_count)? {
            self.process_events(IDLE_TIMEOUT)?;
        }
        Ok(())
    }

    /// Returns the event loop, and a function that records the new latencies of a live replica.
    fn split_recorder(&mut self) -> (&mut EventLoop<'a>, impl FnMut(usize, &mut FleetReplica<'a>)) {
        let (samples, plans, start) = (&mut self.samples, &self.live_plans, self.start);
        let record = move |key: usize, replica: &mut FleetReplica<'a>| {
            let elapsed = start.elapsed();
            let now_us = elapsed.as_micros() as u64;
            let latencies = match plans[key].is_in_watched_shard {
                true => &mut samples.watched_shard_latencies,
                false => &mut samples.latencies,
            };
            for scheduled_us in replica.store.acknowledged_times.drain(..) {
                latencies.acknowledged.record_latency(scheduled_us, now_us);
                samples
                    .acknowledgement_counts
                    .increment(elapsed.as_secs() as usize);
            }
            for scheduled_us in replica.store.received_times.drain(..) {
                latencies.visible.record_latency(scheduled_us, now_us);
            }
        };
        (&mut self.event_loop, record)
    }
}
