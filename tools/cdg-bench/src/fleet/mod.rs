//! `cdg-bench fleet`: live traffic from many connections, driven by the product's sync client.

mod dormant;
mod event_loop;
mod latency;
mod one_shot;
mod replica;
mod repository;
mod samples;
mod store;
mod traffic;

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_wire::{ThreadName, get_thread_shard};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::dormant::DormantThreads;
pub use self::dormant::upload_threads;
use self::replica::UPLOAD_DELTA_COUNT;
use self::repository::Repository;
use self::samples::Samples;
use self::traffic::{ReplicaPlan, Traffic};
use crate::report::print_report;
use crate::system::{get_core_count, get_cpu_time_ms, get_peak_memory_mib};
use crate::target::{TargetArguments, create_thread_name};
use crate::workload::{
    Generator, Profile, SizeArguments, WorkloadArguments, ZIPF_EXPONENT, compute_zipf_weights,
    parse_positive_number,
};

const MAX_THREAD_UPLOADS_PER_SECOND: f64 = 10_000.0;
/// With `--beside-thread`, one thread in this many is placed in the watched shard.
const WATCHED_THREAD_INTERVAL: usize = 50;
/// In `mixed`: the threads for each returning replica, the threads that import the same commit,
/// and the uploads for each one-shot sync.
const RETURNING_REPLICA_INTERVAL: usize = 10;
const COMMIT_THREAD_COUNT: usize = 100;
const UPLOADS_PER_SYNC: f64 = 100.0;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Mode {
    /// 1.25M deltas/s of the mixed profile over 25,000 threads by Zipf's law, capped at 10,000
    /// uploads/s a thread, with imports and one-shot syncs
    Mixed,
    /// The same rates with the typing and agent profiles, and without blobs or one-shot syncs
    Zipf,
    /// 50,000 uploads/s to a single thread. Saves never share an upload
    OneThread,
    /// Create 4.4M small threads, restart each local node, and reopen some threads
    Dormant,
}

#[derive(clap::Args, Serialize, Deserialize)]
struct Parameters {
    #[command(flatten)]
    #[serde(flatten)]
    size: SizeArguments,
    /// The traffic at scale 1
    #[arg(long, value_enum, default_value_t = Mode::Zipf)]
    #[arg(default_value_if("syncs_per_second", clap::builder::ArgPredicate::IsPresent, "mixed"))]
    mode: Mode,
    /// Number of threads [default: by mode and scale]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Connected replicas of each thread [default: 2, or 16 for one-thread]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    thread_replicas: Option<u16>,
    /// Offered uploads of 12 deltas, over all parts [default: by mode and scale]
    #[arg(long, value_parser = parse_positive_number)]
    uploads_per_second: Option<f64>,
    /// One-shot syncs over all parts. It selects mixed [default: one for 100 uploads]
    #[arg(long, value_parser = parse_positive_number)]
    syncs_per_second: Option<f64>,
    /// Duration of the schedule, in seconds
    #[arg(long, default_value = "10")]
    duration_s: NonZeroU64,
    /// Seconds of the same traffic before the schedule. Only the timelines include them
    #[arg(long, default_value_t = 0)]
    warm_up_s: u64,
    /// Place some threads in this thread's shard, and report their latency separately
    #[arg(long)]
    beside_thread: Option<String>,
    /// The cluster's shard count, for --beside-thread
    #[arg(long, default_value = "256")]
    shards: NonZeroU32,
    /// Number of processes that share the threads
    #[arg(long, default_value = "1", requires = "part")]
    parts: NonZeroUsize,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    parameters: Parameters,
    #[command(flatten)]
    target: TargetArguments,
    /// Run only this part, counted from 0, and print its samples for `combine`
    #[arg(long, requires_all = ["server", "start_at"])]
    part: Option<usize>,
    /// Start the schedule at this Unix time, in seconds [default: when every replica is connected]
    #[arg(long)]
    start_at: Option<u64>,
    /// At the end of mixed, also download every thread into an empty replica and compare it
    #[arg(long)]
    verify_downloads: bool,
    /// Event loops [default: half of the cores, or all with --server]
    #[arg(long)]
    workers: Option<NonZeroUsize>,
}

impl Parameters {
    fn get_thread_count(&self) -> usize {
        let default_count = match self.mode {
            Mode::Mixed | Mode::Zipf => self.size.scale_count(25_000),
            Mode::OneThread => 1,
            Mode::Dormant => self.size.scale_count(4_400_000),
        };
        self.threads.map_or(default_count, usize::from)
    }

    /// Returns the plans of the live replicas, and those of the returning ones.
    fn plan_replicas(
        &self,
        name_prefix: &str,
        thread_indexes: &[usize],
    ) -> Result<[Vec<ReplicaPlan>; 2]> {
        let (full_rate, max_rate, default_replica_count) = match self.mode {
            Mode::OneThread => (50_000.0, f64::INFINITY, 16),
            _ => (
                1_250_000.0 / f64::from(UPLOAD_DELTA_COUNT),
                MAX_THREAD_UPLOADS_PER_SECOND,
                2,
            ),
        };
        let total_rate = self
            .uploads_per_second
            .unwrap_or(full_rate * self.size.scale);
        let rates = compute_thread_rates(self.get_thread_count(), total_rate, max_rate);
        let replica_count = usize::from(self.thread_replicas.unwrap_or(default_replica_count));
        let get_shard = |thread: &ThreadName| get_thread_shard(thread, self.shards.get());
        let watched_shard = self
            .beside_thread
            .as_deref()
            .map(str::parse)
            .transpose()?
            .as_ref()
            .map(get_shard);
        let is_mixed = self.mode == Mode::Mixed;
        let sync_rate = self
            .syncs_per_second
            .unwrap_or(total_rate / UPLOADS_PER_SYNC);
        let returning_count =
            thread_indexes.len().div_ceil(RETURNING_REPLICA_INTERVAL) * self.parts.get();
        let (mut plans, mut returning_plans) = (Vec::new(), Vec::new());
        for (later_count, &thread_index) in thread_indexes.iter().rev().enumerate().rev() {
            let required_shard =
                watched_shard.filter(|_| (thread_index + 1) % WATCHED_THREAD_INTERVAL == 0);
            let mut thread: ThreadName = format!("{name_prefix}-{thread_index}").parse()?;
            let mut attempt = 0;
            while required_shard.is_some_and(|shard| shard != get_shard(&thread)) {
                attempt += 1;
                thread = format!("{name_prefix}-{thread_index}-{attempt}").parse()?;
            }
            let commit = format!("{name_prefix}-{}", thread_index / COMMIT_THREAD_COUNT);
            plans.extend((0..replica_count).map(|replica_index| ReplicaPlan {
                thread: thread.clone(),
                index: thread_index * replica_count + replica_index,
                events_per_second: rates[thread_index] / replica_count as f64,
                imported_commit: (is_mixed && replica_index == 0).then(|| commit.clone()),
                is_in_watched_shard: watched_shard == Some(get_shard(&thread)),
            }));
            if is_mixed && later_count % RETURNING_REPLICA_INTERVAL == 0 {
                returning_plans.push(ReplicaPlan {
                    thread,
                    index: thread_index,
                    events_per_second: sync_rate / returning_count as f64,
                    imported_commit: None,
                    is_in_watched_shard: false,
                });
            }
        }
        Ok([plans, returning_plans])
    }

    fn summarize_samples(&self, samples: &Samples) -> Value {
        let get_rate = |count: u64| count / self.duration_s;
        let mut report = samples.latencies.create_report(self.warm_up_s);
        report["workload"] = json!(self);
        report["totals"] = json!(samples.totals);
        report["connection_count"] = json!(samples.connection_count);
        report["dial_count"] = json!(samples.dial_count);
        report["offered_uploads_per_second"] = json!(get_rate(samples.upload_count));
        let counts = &samples.acknowledgement_counts.0;
        let timely_counts = counts
            .iter()
            .skip(self.warm_up_s as usize)
            .take(self.duration_s.get() as usize);
        let timely_count: u64 = timely_counts.copied().map(u64::from).sum();
        report["acknowledged_uploads_by_second"] = json!(counts);
        report["acknowledged_uploads_per_second"] = json!(get_rate(timely_count));
        report["acknowledged_deltas_per_second"] =
            json!(get_rate(timely_count * u64::from(UPLOAD_DELTA_COUNT)));
        report["generator_lag_ms"] = samples.generator_lag.create_report(self.warm_up_s);
        let sync_reports = samples
            .sync_latencies
            .iter()
            .map(|(kind, timeline)| (kind, timeline.create_report(self.warm_up_s)));
        report["sync_ms"] = json!(BTreeMap::from_iter(sync_reports));
        if self.beside_thread.is_some() {
            report["same_shard"] = samples
                .watched_shard_latencies
                .create_report(self.warm_up_s);
        }
        report
    }
}

/// Divides `total_rate` by Zipf's law. What exceeds `max_rate` on a thread goes to the later ones.
fn compute_thread_rates(thread_count: usize, total_rate: f64, max_rate: f64) -> Vec<f64> {
    let (mut remaining_rate, mut remaining_weight) = (total_rate, 1.0_f64);
    let take_rate = |weight: f64| {
        let rate = (remaining_rate * weight / remaining_weight.max(weight)).min(max_rate);
        remaining_rate -= rate;
        remaining_weight -= weight;
        rate
    };
    compute_zipf_weights(thread_count, ZIPF_EXPONENT)
        .into_iter()
        .map(take_rate)
        .collect()
}

/// Runs `run_worker` on `worker_count` operating system threads at once.
fn run_workers<T: Send>(
    worker_count: usize,
    run_worker: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(worker_count)
        .build()?;
    pool.broadcast(|context| run_worker(context.index()))
        .into_iter()
        .collect()
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let &Arguments {
        ref parameters,
        start_at,
        ..
    } = arguments;
    let (part, part_count) = (arguments.part.unwrap_or(0), parameters.parts.get());
    let thread_count = parameters.get_thread_count();
    ensure!(
        part < part_count,
        "--part {part} must be less than --parts {part_count}"
    );
    ensure!(
        part_count <= thread_count,
        "--parts {part_count} exceeds {thread_count} threads"
    );
    let indexes = Vec::from_iter((part..thread_count).step_by(part_count));
    let is_mixed = parameters.mode == Mode::Mixed;
    let mut workload = WorkloadArguments::from(parameters.size);
    if is_mixed {
        workload.profile = Profile::Mixed;
    }
    let generator = &Generator::new(workload)?;
    let target = arguments.target.start_target()?;
    let config = target.config.clone();
    let default_worker_count =
        get_core_count().div_ceil(if target.cluster.is_some() { 2 } else { 1 });
    let worker_count = arguments.workers.map_or(default_worker_count, usize::from);
    let name_prefix = create_thread_name("fleet", start_at);

    let mut report;
    if parameters.mode == Mode::Dormant {
        report = DormantThreads {
            config,
            generator,
            name_prefix,
            indexes,
        }
        .measure_cost(&target, worker_count)?;
        report["workload"] = json!(parameters);
    } else {
        let repository = is_mixed.then(|| Repository::new(&generator.corpus));
        let [live_plans, returning_plans] = parameters.plan_replicas(&name_prefix, &indexes)?;
        let warm_up = Duration::from_secs(parameters.warm_up_s);
        let samples = Traffic {
            config,
            generator,
            repository: repository.as_ref(),
            live_plans,
            returning_plans,
            warm_up,
            duration: warm_up.saturating_add(Duration::from_secs(parameters.duration_s.get())),
            merges_saves: parameters.mode != Mode::OneThread,
            verifies_downloads: arguments.verify_downloads,
            start_at,
        }
        .run_traffic(worker_count)?;
        report = parameters.summarize_samples(&samples);
        report["nodes"] = target.describe_nodes()?;
        if arguments.part.is_some() {
            // As a string, because the report has a line for each element of an array.
            report["samples"] = json!(serde_json::to_string(&samples)?);
        }
    }
    report["corpus"] = json!(generator.corpus.source);
    report["part"] = json!(arguments.part);
    report["start_at"] = json!(start_at);
    report["generator_cpu_ms"] = json!(get_cpu_time_ms().round());
    report["generator_peak_memory_mib"] = json!(get_peak_memory_mib(std::process::id()));
    print_report("fleet", report)
}

/// Combines the reports of one fleet's parts, which must each appear once.
pub fn combine_reports(reports: &[Value]) -> Result<Value> {
    let parameters = Parameters::deserialize(&reports[0]["workload"])?;
    let mut samples = Samples::default();
    for part in 0..parameters.parts.get() {
        let matching = Vec::from_iter(reports.iter().filter(|report| report["part"] == part));
        ensure!(
            matching.len() == 1,
            "part {part} is in {} reports, expected 1",
            matching.len()
        );
        let text = <&str>::deserialize(&matching[0]["samples"])?;
        samples.add_samples(&serde_json::from_str(text)?);
    }
    let mut combined = parameters.summarize_samples(&samples);
    combined["corpus"] = reports[0]["corpus"].clone();
    let cpu_times = reports.iter().map(|report| &report["generator_cpu_ms"]);
    combined["generator_cpu_ms"] = json!(cpu_times.filter_map(Value::as_f64).sum::<f64>());
    Ok(combined)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capped_rates_keep_their_total() {
        let rates = compute_thread_rates(1_000, 100_000.0, 10_000.0);
        assert_eq!(rates[0], 10_000.0);
        assert!(rates.is_sorted_by(|first, second| first >= second));
        assert_eq!(rates.iter().sum::<f64>().round(), 100_000.0);
    }
}
