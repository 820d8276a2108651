//! One seed: a period of random client actions and faults, then the audit, then disasters on a
//! second cluster.

use std::collections::BTreeMap;
use std::panic;
use std::time::Duration;

use cdg_cache::CacheMetrics;
use cdg_node::{NodeMetrics, ShardId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{CacheOptions, Cluster, ClusterOptions, ShardContent};
use crate::disasters::Disasters;
use crate::faults::FaultInjector;
use crate::feed_check::check_feed;
use crate::workload::Workload;
use crate::{Check, Fault, Violation};

const FAULT_PERIOD: Duration = Duration::from_secs(20);
const MAX_ACTION_INTERVAL_MS: u64 = 200;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    pub fault_counts: BTreeMap<Fault, u64>,
    /// Counts that show which paths of the system the run has reached.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// Equal for two runs of one seed.
    pub trace_hash: u64,
}

/// Runs the simulation that `seed` determines. A panic is reported as a violation.
pub fn run_seed(seed: u64) -> Result<SeedReport, Violation> {
    panic::catch_unwind(|| simulate_seed(seed)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message
            .or(payload.downcast_ref::<&str>().copied())
            .unwrap_or("panic");
        Err(Violation::new(Check::UnexpectedError, message))
    })
}

fn choose_value<T: Copy, const N: usize>(random: &mut StdRng, values: [T; N]) -> T {
    values[random.random_range(0..N)]
}

fn draw_options(seed: u64) -> ClusterOptions {
    let random = &mut StdRng::seed_from_u64(seed);
    ClusterOptions {
        seed: random.random(),
        node_count: choose_value(random, [1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5]),
        shard_count: choose_value(random, [1, 1, 2, 3]),
        max_network_latency: Duration::from_millis(choose_value(random, [1, 10, 80])),
        max_disk_latency: Duration::from_millis(choose_value(random, [1, 20, 200])),
        max_retained_bytes: choose_value(random, [4 << 10, 4 << 10, 1 << 20]),
        transfer_bytes_per_tick: choose_value(random, [2 << 10, 1 << 20]),
        lost_node_ticks: choose_value(random, [25, 3000]),
        caches: CacheOptions {
            cache_count: if seed % 3 == 2 {
                choose_value(random, [1, 2, 3])
            } else {
                0
            },
            max_bytes: choose_value(random, [2 << 10, 1 << 20]),
            one_way_delay: Duration::from_millis(choose_value(random, [1, 40])),
            ..CacheOptions::default()
        },
        ..ClusterOptions::default()
    }
}

/// Returns the time of the next event. Half of the events follow their predecessor closely, because
/// races need several events within one round trip or one fsync.
fn draw_next_time(cluster: &mut Cluster, max_interval_ms: u64) -> Duration {
    let max_interval_ms = choose_value(
        cluster.get_random(),
        [max_interval_ms / 50, max_interval_ms],
    );
    cluster.get_time()
        + Duration::from_micros(cluster.get_random().random_range(0..max_interval_ms * 1000))
}

fn simulate_seed(seed: u64) -> Result<SeedReport, Violation> {
    let options = draw_options(seed);
    tracing::info!(?options, "creating the cluster");
    let cluster = &mut Cluster::new(options);
    let workload = &mut Workload::new(cluster);
    let mut injector = FaultInjector::new(cluster);
    let copies = run_fault_period(cluster, workload, &mut injector)?;
    tracing::info!("ending all faults");
    injector.run_repairs(cluster, workload, Duration::MAX)?;
    workload.run_audit(cluster)?;
    for (shard, earlier) in &copies {
        let mut nodes = cluster.list_nodes().into_iter();
        if let Some(later) = nodes.find_map(|node| cluster.read_shard(node, *shard)) {
            check_feed(*shard, earlier, &later)?;
        }
    }

    let options = ClusterOptions {
        node_count: cluster.get_options().node_count.clamp(3, 4),
        lost_node_ticks: u64::MAX,
        caches: CacheOptions::default(),
        ..cluster.get_options().clone()
    };
    tracing::info!(?options, "creating the cluster for disasters");
    let (second_cluster, mut disasters) = (&mut Cluster::new(options), Disasters::default());
    disasters.run(second_cluster)?;

    let metrics = [cluster.list_metrics(), second_cluster.list_metrics()].concat();
    let sum_metric = |get_value: fn(&NodeMetrics) -> u64| metrics.iter().map(get_value).sum();
    let cache_metrics = cluster.list_cache_metrics();
    let sum_cache_metric =
        |get_value: fn(&CacheMetrics) -> u64| cache_metrics.iter().map(get_value).sum();
    let event_counts = [
        (
            "bytes_between_caches",
            sum_cache_metric(|cache| cache.bytes_from_peers),
        ),
        (
            "bytes_from_caches",
            sum_cache_metric(|cache| cache.bytes_to_replicas),
        ),
        ("cache_probes", sum_cache_metric(|cache| cache.probe_count)),
        ("simulated_seconds", cluster.get_time().as_secs()),
        (
            "acknowledged_deltas",
            workload.get_acknowledged_delta_count(),
        ),
        ("confirmed_probes", workload.get_confirmed_probe_count()),
        ("node_starts", metrics.len() as u64),
        (
            "leader_changes",
            sum_metric(|node| node.replication.leader_change_count),
        ),
        (
            "shard_transfers",
            sum_metric(|node| node.replication.transfer_count),
        ),
        (
            "checkpoints",
            sum_metric(|node| node.storage.checkpoint_count),
        ),
        (
            "compactions",
            sum_metric(|node| node.storage.compaction_count),
        ),
        (
            "block_repairs",
            sum_metric(|node| node.storage.damaged_block_count),
        ),
        (
            "forced_recoveries",
            sum_metric(|node| node.replication.forced_recovery_count),
        ),
        (
            "discarded_histories",
            sum_metric(|node| node.replication.discarded_history_count),
        ),
        ("restores", disasters.restore_count),
        ("directory_repairs", sum_metric(|node| node.repair_count)),
        (
            "duplicate_runs",
            sum_metric(|node| node.host.duplicate_run_count),
        ),
        ("delegations", sum_metric(|node| node.host.delegation_count)),
        (
            "cursor_mismatches",
            sum_metric(|node| node.host.cursor_mismatch_count),
        ),
        (
            "remote_validations",
            sum_metric(|node| node.host.remote_validation_count),
        ),
        ("refusals", sum_metric(|node| node.host.refusal_count)),
    ];
    Ok(SeedReport {
        fault_counts: injector.counts,
        event_counts: event_counts.into(),
        trace_hash: cluster.get_trace_hash() ^ second_cluster.get_trace_hash(),
    })
}

/// Returns copies of shards from the times of the faults.
fn run_fault_period(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &mut FaultInjector,
) -> Result<Vec<(ShardId, ShardContent)>, Violation> {
    let mut copies = Vec::new();
    let count_acknowledgements = |workload: &Workload| {
        workload.get_acknowledged_delta_count() + workload.get_confirmed_probe_count()
    };
    let max_fault_interval_ms = choose_value(cluster.get_random(), [800, 2000, 5000]);
    let mut action_time = Duration::ZERO;
    let mut fault_time = draw_next_time(cluster, max_fault_interval_ms);
    while cluster.get_time() < FAULT_PERIOD {
        let repair_time = injector.get_next_repair_time().unwrap_or(Duration::MAX);
        let acknowledgement_count = count_acknowledgements(workload);
        workload.run_step(cluster, action_time.min(fault_time).min(repair_time))?;
        let now = cluster.get_time();
        injector.run_repairs(cluster, workload, now)?;
        // A premature acknowledgement shows only if a fault follows it at once.
        let is_after_acknowledgement = count_acknowledgements(workload) > acknowledgement_count;
        if now >= fault_time
            || (is_after_acknowledgement && now + Duration::from_millis(150) >= fault_time)
        {
            let shard = copies.len() as ShardId % cluster.get_options().shard_count;
            let mut nodes = cluster.list_nodes().into_iter();
            copies.extend(nodes.find_map(|node| Some((shard, cluster.read_shard(node, shard)?))));
            injector.inject_random_fault(cluster, workload)?;
            fault_time = draw_next_time(cluster, max_fault_interval_ms);
        }
        if now >= action_time {
            workload.run_random_action(cluster)?;
            action_time = draw_next_time(cluster, MAX_ACTION_INTERVAL_MS);
        }
    }
    Ok(copies)
}
