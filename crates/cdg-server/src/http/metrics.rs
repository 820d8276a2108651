//! Metrics in the Prometheus text format.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cdg_node::{ClusterStatus, LatencyHistogram, NodeMetrics};
use cdg_replication::{Conditions, MemberState};
use cdg_wire::{ALL_PROJECTS, AccessRole};

use super::{HttpContext, HttpResult};
use crate::counters::Counters;
use crate::erasures::count_pending_erasures;

/// A name without the `cdg_` prefix, the help text, and the value.
type Sample = (&'static str, &'static str, u64);

/// Returns whether the token in `headers` can read every project, and so knows all uploaders anyway.
async fn may_read_user_names(context: &HttpContext, headers: &HeaderMap) -> bool {
    let Some(token) = cdg_web::get_bearer_token(headers) else {
        return false;
    };
    let grant = context.authenticator.authenticate(token).await;
    grant.is_ok_and(|grant| grant.identity.has_role(ALL_PROJECTS, AccessRole::Read))
}

pub(super) async fn export_metrics(
    State(context): State<Arc<HttpContext>>,
    headers: HeaderMap,
) -> HttpResult<impl IntoResponse> {
    let (mut metrics, status) = context
        .query_node(|node| (node.get_metrics(), node.get_status()))
        .await?;
    if !may_read_user_names(&context, &headers).await {
        metrics.top_uploaders.clear();
    }
    metrics.storage.pending_erasure_count = count_pending_erasures(&context).await;
    let queued_event_count = context.inbox.get_client_event_count();
    let text = [
        format_samples("counter", list_client_counters(&metrics, &context.counters)),
        format_samples("counter", list_node_counters(&metrics, &context.counters)),
        format_node_states(&metrics, &status, &context.counters),
        format_top_uploaders(&metrics.top_uploaders),
        format_samples("gauge", list_gauges(&metrics, &status, queued_event_count)),
        format_samples("gauge", list_index_gauges(&context.counters)),
        format_histogram(
            "acknowledgement_latency_seconds",
            "Time from accepting a write until its commit",
            &metrics.commit_latency,
        ),
        format_histogram(
            "turn_seconds",
            "Duration of one iteration of the event loop",
            &context.counters.turn_durations.lock(),
        ),
        format_histogram(
            "log_sync_seconds",
            "Duration of one write and sync of the node log",
            &context.counters.log_sync_durations.lock(),
        ),
    ];
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], text.concat()))
}

fn list_client_counters(metrics: &NodeMetrics, counters: &Counters) -> Vec<Sample> {
    let host = &metrics.host;
    vec![
        (
            "uploads_total",
            "Uploads that this node accepted as a host",
            host.upload_count,
        ),
        (
            "uploaded_deltas_total",
            "New deltas in accepted uploads",
            host.uploaded_delta_count,
        ),
        (
            "uploaded_bytes_total",
            "Bytes of accepted uploads",
            host.uploaded_bytes,
        ),
        (
            "duplicate_runs_total",
            "Uploaded runs that the host already had",
            host.duplicate_run_count,
        ),
        (
            "downloaded_bytes_total",
            "Bytes of deltas and blobs sent to clients",
            host.downloaded_bytes,
        ),
        (
            "refusals_total",
            "Requests that the thread host refused",
            host.refusal_count,
        ),
        (
            "redirects_total",
            "Clients that were directed to another node",
            host.redirect_count,
        ),
        (
            "cursor_mismatches_total",
            "Replicas that knew history which the host lacks",
            host.cursor_mismatch_count,
        ),
        (
            "hash_mismatches_total",
            "Different state hashes that replicas reported for one version",
            host.hash_mismatch_count,
        ),
        (
            "refused_connections_total",
            "Connections that the listeners refused",
            counters.refused_connections.get_value(),
        ),
        (
            "excess_connections_total",
            "Connections that arrived at max_connections",
            counters.excess_connections.get_value(),
        ),
        (
            "authentication_failures_total",
            "Invalid tokens presented",
            counters.authentication_failures.get_value(),
        ),
    ]
}

fn list_node_counters(metrics: &NodeMetrics, counters: &Counters) -> Vec<Sample> {
    let (replication, storage) = (&metrics.replication, &metrics.storage);
    vec![
        (
            "leader_changes_total",
            "Times that this node became the leader of a group",
            replication.leader_change_count,
        ),
        (
            "shard_transfers_total",
            "Finished incoming shard transfers",
            replication.transfer_count,
        ),
        (
            "shard_transfer_bytes_total",
            "Bytes received by shard transfers and repairs",
            replication.transfer_bytes,
        ),
        (
            "peer_sent_bytes_total",
            "Bytes sent to other nodes for replication",
            counters.peer_sent_bytes.get_value(),
        ),
        (
            "peer_dropped_packets_total",
            "Packets dropped because a peer was unreachable or slow",
            counters.dropped_packets.get_value(),
        ),
        (
            "peer_handshake_failures_total",
            "Failed connections to the peer port",
            counters.peer_handshake_failures.get_value(),
        ),
        (
            "index_restarts_total",
            "Restarts of the index process",
            counters.index_restarts.get_value(),
        ),
        (
            "log_syncs_total",
            "Syncs of the node log",
            storage.log_sync_count,
        ),
        (
            "log_written_bytes_total",
            "Bytes appended to the node log",
            storage.log_written_bytes,
        ),
        (
            "checkpoints_total",
            "Completed checkpoints",
            storage.checkpoint_count,
        ),
        (
            "compactions_total",
            "Completed compaction and erasure steps",
            storage.compaction_count,
        ),
        (
            "scrubbed_bytes_total",
            "Size of the files whose checksums were verified in the background",
            storage.scrubbed_bytes,
        ),
        (
            "damaged_blocks_total",
            "Damaged blocks whose keys were requested from peers",
            storage.damaged_block_count,
        ),
        (
            "disk_repairs_total",
            "Times that the whole data directory was quarantined",
            metrics.repair_count,
        ),
    ]
}

fn list_index_gauges(counters: &Counters) -> Vec<Sample> {
    let backlog = *counters.index_backlog.lock();
    vec![
        (
            "index_pending_threads",
            "Threads whose latest changes are not indexed",
            backlog.pending_thread_count as u64,
        ),
        (
            "index_failed_threads",
            "Pending threads that repeatedly failed to index",
            backlog.failed_thread_count as u64,
        ),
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
        (
            "connections",
            "Open client connections",
            host.connection_count,
        ),
        (
            "loaded_threads",
            "Threads whose index is in memory",
            host.loaded_thread_count,
        ),
        (
            "thread_cache_bytes",
            "Memory of the cached threads",
            host.cached_bytes,
        ),
        (
            "backlog_bytes",
            "Accepted writes that are not committed yet",
            host.pending_bytes,
        ),
        (
            "backlog_events",
            "Client events that wait for the event loop",
            queued_event_count as u64,
        ),
        (
            "led_shards",
            "Shards that this node hosts",
            replication.led_shard_count,
        ),
        (
            "leaderless_shards",
            "Shards for which this node knows no host",
            leaderless_count as u64,
        ),
        (
            "unhealthy_shards",
            "Shards with a missing or lagging replica",
            unhealthy_count as u64,
        ),
        (
            "recovering_replicas",
            "Replicas of this node that have not recovered and caught up",
            replication.recovering_replica_count,
        ),
        (
            "replication_lag_entries",
            "Committed entries that the slowest follower of this node lacks",
            replication.max_lag_entries,
        ),
        (
            "memtable_bytes",
            "Memory of the writes since the last checkpoint",
            storage.memtable_bytes,
        ),
        (
            "segments",
            "Segment and sealed files",
            storage.segment_count,
        ),
        (
            "segment_bytes",
            "Size of the segment and sealed files",
            storage.segment_bytes,
        ),
        (
            "pending_erasures",
            "Replicas, key ranges, files and caches that may still hold erased data",
            storage.pending_erasure_count,
        ),
        (
            "disk_size_bytes",
            "Size of the file system of the data directory",
            storage.disk_total_bytes,
        ),
        (
            "disk_available_bytes",
            "Free space on that file system",
            storage.disk_available_bytes,
        ),
        (
            "retained_log_bytes",
            "Memory of the log entries that some replica may still need",
            replication.retained_bytes,
        ),
        (
            "cluster_healthy",
            "1 if this node sees a healthy cluster",
            status.is_healthy.into(),
        ),
        (
            "disk_full",
            "1 while writes to the disk fail",
            storage.is_disk_full.into(),
        ),
    ]
}

fn format_node_states(
    metrics: &NodeMetrics,
    status: &ClusterStatus,
    counters: &Counters,
) -> String {
    let mut text = format_header(
        "node_condition",
        "1 while this node has the condition",
        "gauge",
    );
    for condition in Conditions::all() {
        let value = u8::from(metrics.replication.conditions.contains(condition));
        text += &format!(
            "cdg_node_condition{{condition=\"{}\"}} {value}\n",
            condition.get_name()
        );
    }
    text += &format_header(
        "member_reachable",
        "1 while this node receives packets from the member",
        "gauge",
    );
    for node in status
        .nodes
        .iter()
        .filter(|node| node.state != MemberState::NoReplicas)
    {
        let (id, value) = (node.id, u8::from(node.is_reachable));
        text += &format!("cdg_member_reachable{{member=\"{id}\"}} {value}\n");
    }
    let expiry = counters.certificate_expiry_time.lock().map(|time| {
        let seconds = time
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        (
            "certificate_expiry_timestamp_seconds",
            "Earliest expiry time in the served certificate chain",
            seconds,
        )
    });
    text + &format_samples("gauge", Vec::from_iter(expiry))
}

fn format_top_uploaders(uploaders: &[(Arc<str>, u64)]) -> String {
    let help = "Bytes of deltas from each of the users who have uploaded the most to this node";
    let mut text = format_header("top_uploader_bytes", help, "gauge");
    for (user, byte_count) in uploaders {
        let user = user
            .replace('\\', r"\\")
            .replace('"', "\\\"")
            .replace('\n', r"\n");
        text += &format!("cdg_top_uploader_bytes{{user=\"{user}\"}} {byte_count}\n");
    }
    text
}

fn format_header(name: &str, help: &str, metric_type: &str) -> String {
    format!("# HELP cdg_{name} {help}.\n# TYPE cdg_{name} {metric_type}\n")
}

fn format_samples(metric_type: &str, samples: Vec<Sample>) -> String {
    let format_sample = |(name, help, value)| {
        format_header(name, help, metric_type) + &format!("cdg_{name} {value}\n")
    };
    samples.into_iter().map(format_sample).collect()
}

fn format_histogram(name: &str, help: &str, histogram: &LatencyHistogram) -> String {
    let (count, sum) = (histogram.get_count(), histogram.get_sum().as_secs_f64());
    let (mut text, name) = (
        format_header(name, help, "histogram"),
        format!("cdg_{name}"),
    );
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_names_are_escaped() {
        let text = format_top_uploaders(&[(r#"a\b"c"#.into(), 7)]);
        assert_eq!(
            text.lines().last(),
            Some(r#"cdg_top_uploader_bytes{user="a\\b\"c"} 7"#)
        );
    }
}
