//! Metrics in the Prometheus text format.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cdg_node::{ClusterStatus, LatencyHistogram, NodeMetrics};

use super::{HttpContext, HttpResult};
use crate::counters::Counters;

/// A name without the `cdg_` prefix, and a value. docs/operations.md describes each metric.
type Sample = (&'static str, u64);

pub(super) async fn export_metrics(
    State(context): State<Arc<HttpContext>>,
) -> HttpResult<impl IntoResponse> {
    let (metrics, status) = context
        .query_node(|node| (node.get_metrics(), node.get_status()))
        .await?;
    let queued_event_count = context.inbox.get_client_event_count();
    let text = [
        format_samples("counter", list_counters(&metrics, &context.counters)),
        format_samples("gauge", list_gauges(&metrics, &status, queued_event_count)),
        format_histogram(
            "cdg_acknowledgement_latency_seconds",
            &metrics.commit_latency,
        ),
        format_histogram("cdg_turn_seconds", &context.counters.turn_durations.lock()),
        format_histogram(
            "cdg_log_sync_seconds",
            &context.counters.log_sync_durations.lock(),
        ),
    ];
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], text.concat()))
}

fn list_counters(metrics: &NodeMetrics, counters: &Counters) -> Vec<Sample> {
    let NodeMetrics {
        host,
        replication,
        storage,
        ..
    } = metrics;
    vec![
        ("uploads_total", host.upload_count),
        ("uploaded_deltas_total", host.uploaded_delta_count),
        ("uploaded_bytes_total", host.uploaded_bytes),
        ("duplicate_runs_total", host.duplicate_run_count),
        ("downloaded_bytes_total", host.downloaded_bytes),
        ("refusals_total", host.refusal_count),
        ("redirects_total", host.redirect_count),
        ("cursor_mismatches_total", host.cursor_mismatch_count),
        ("hash_mismatches_total", host.hash_mismatch_count),
        (
            "refused_connections_total",
            counters.refused_connections.get_value(),
        ),
        (
            "excess_connections_total",
            counters.excess_connections.get_value(),
        ),
        (
            "authentication_failures_total",
            counters.authentication_failures.get_value(),
        ),
        ("leader_changes_total", replication.leader_change_count),
        ("shard_transfers_total", replication.transfer_count),
        ("shard_transfer_bytes_total", replication.transfer_bytes),
        (
            "peer_sent_bytes_total",
            counters.peer_sent_bytes.get_value(),
        ),
        (
            "peer_dropped_packets_total",
            counters.dropped_packets.get_value(),
        ),
        (
            "peer_handshake_failures_total",
            counters.peer_handshake_failures.get_value(),
        ),
        ("log_syncs_total", storage.log_sync_count),
        ("log_written_bytes_total", storage.log_written_bytes),
        ("checkpoints_total", storage.checkpoint_count),
        ("compactions_total", storage.compaction_count),
        ("disk_repairs_total", metrics.repair_count),
    ]
}

fn list_gauges(
    metrics: &NodeMetrics,
    status: &ClusterStatus,
    queued_event_count: usize,
) -> Vec<Sample> {
    let NodeMetrics {
        host,
        replication,
        storage,
        ..
    } = metrics;
    let leaderless_count = status
        .shards
        .iter()
        .filter(|shard| shard.leader.is_none())
        .count();
    let unhealthy_count = status
        .shards
        .iter()
        .filter(|shard| !shard.is_healthy)
        .count();
    vec![
        ("connections", host.connection_count),
        ("loaded_threads", host.loaded_thread_count),
        ("thread_cache_bytes", host.cached_bytes),
        ("backlog_bytes", host.pending_bytes),
        ("backlog_events", queued_event_count as u64),
        ("led_shards", replication.led_shard_count),
        ("leaderless_shards", leaderless_count as u64),
        ("unhealthy_shards", unhealthy_count as u64),
        ("recovering_replicas", replication.recovering_replica_count),
        ("replication_lag_entries", replication.max_lag_entries),
        ("memtable_bytes", storage.memtable_bytes),
        ("segments", storage.segment_count),
        ("segment_bytes", storage.segment_bytes),
        ("pending_erasures", storage.pending_erasure_count),
        ("disk_full", storage.is_disk_full.into()),
    ]
}

fn format_samples(metric_type: &str, samples: Vec<Sample>) -> String {
    let format_sample =
        |(name, value)| format!("# TYPE cdg_{name} {metric_type}\ncdg_{name} {value}\n");
    samples.into_iter().map(format_sample).collect()
}

fn format_histogram(name: &str, histogram: &LatencyHistogram) -> String {
    let (count, sum) = (histogram.get_count(), histogram.get_sum().as_secs_f64());
    let mut text = format!("# TYPE {name} histogram\n");
    for (upper_bound, count) in histogram.list_buckets() {
        text += &format!(
            "{name}_bucket{{le=\"{}\"}} {count}\n",
            upper_bound.as_secs_f64()
        );
    }
    text + &format!(
        "{name}_bucket{{le=\"+Inf\"}} {count}\n{name}_sum {sum}\n{name}_count {count}\n"
    )
}
