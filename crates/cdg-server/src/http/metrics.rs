//! Metrics in the Prometheus text format.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cdg_node::{ClusterStatus, LatencyHistogram, NodeMetrics};
use cdg_replication::{Conditions, MemberState};
use cdg_wire::{ALL_PROJECTS, AccessRole};
use prometheus::proto::{self, Metric, MetricFamily, MetricType};
use prometheus::{TEXT_FORMAT, TextEncoder};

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
    let user_families = may_read_user_names(&context, &headers).await.then(|| {
        [
            create_top_uploaders(&metrics.top_uploaders),
            create_outdated_clients(&context.counters),
        ]
    });
    metrics.storage.pending_erasure_count = count_pending_erasures(&context).await;
    let queued_event_count = context.inbox.get_client_event_count();
    let counters = &context.counters;
    let totals = [
        list_client_counters(&metrics, counters),
        list_node_counters(&metrics, counters),
        list_archive_counters(counters),
    ];
    let gauges = [
        list_gauges(&metrics, &status, queued_event_count),
        list_index_gauges(counters),
        list_archive_gauges(counters),
        list_certificate_gauges(counters),
    ];
    let families = (totals.into_iter().flatten().map(create_counter))
        .chain(gauges.into_iter().flatten().map(create_gauge))
        .chain(list_node_states(&metrics, &status))
        .chain(user_families.into_iter().flatten())
        .chain(list_histograms(&metrics, counters));
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], encode_families(families)))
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
            "remote_validations_total",
            "Uploads that followers validated for this node",
            host.remote_validation_count,
        ),
        (
            "downloaded_bytes_total",
            "Bytes of deltas and blobs sent to clients",
            host.downloaded_bytes,
        ),
        (
            "referenced_bytes_total",
            "Bytes of deltas for which clients were referred to their caches",
            host.referenced_bytes,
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
        (
            "dropped_audit_events_total",
            "Reads whose audit events were only logged, because too many waited for their shards",
            counters.dropped_audit_events.get_value(),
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
            "discarded_logs_total",
            "Replicas whose committed entries a forced recovery replaced",
            replication.discarded_log_count + replication.discarded_history_count,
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
            "head_views_total",
            "Head views that merger processes have computed",
            counters.head_views.get_value(),
        ),
        (
            "head_view_mismatches_total",
            "Reports of replicas that a head view differs from their merge or from another node's",
            counters.head_view_mismatches.get_value(),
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

fn list_archive_counters(counters: &Counters) -> Vec<Sample> {
    vec![
        (
            "archive_stored_objects_total",
            "Objects that this node has stored and committed",
            counters.archive_stored_objects.get_value(),
        ),
        (
            "archive_stored_bytes_total",
            "Size of the objects that this node has stored and committed",
            counters.archive_stored_bytes.get_value(),
        ),
        (
            "archive_reads_total",
            "Read requests to object storage",
            counters.archive_reads.get_value(),
        ),
        (
            "archive_read_bytes_total",
            "Bytes read from object storage",
            counters.archive_read_bytes.get_value(),
        ),
        (
            "archive_deleted_objects_total",
            "Unreferenced objects that this node has deleted",
            counters.archive_deleted_objects.get_value(),
        ),
        (
            "archive_errors_total",
            "Failed requests to object storage, and reads of damaged objects",
            counters.archive_errors.get_value(),
        ),
    ]
}

fn list_archive_gauges(counters: &Counters) -> Vec<Sample> {
    let inventory = *counters.archive_inventory.lock();
    vec![
        (
            "archive_objects",
            "Objects of the shards that this node led in its last pass",
            inventory.object_count,
        ),
        (
            "archive_bytes",
            "Size of the chunks in those objects",
            inventory.byte_count,
        ),
        (
            "archive_missing_objects",
            "Those of the objects that the bucket did not list",
            inventory.missing_count,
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

fn list_certificate_gauges(counters: &Counters) -> Vec<Sample> {
    Vec::from_iter(counters.certificate_expiry_time.lock().map(|time| {
        (
            "certificate_expiry_timestamp_seconds",
            "Earliest expiry time in the served certificate chain",
            convert_to_seconds(time),
        )
    }))
}

fn list_node_states(metrics: &NodeMetrics, status: &ClusterStatus) -> [MetricFamily; 2] {
    let conditions = Conditions::all().iter().map(|condition| {
        let is_present = metrics.replication.conditions.contains(condition);
        (condition.get_name().to_owned(), is_present.into())
    });
    let members = (status.nodes.iter())
        .filter(|node| node.state != MemberState::NoReplicas)
        .map(|node| (node.id.to_string(), node.is_reachable.into()));
    [
        create_labeled_gauge(
            "node_condition",
            "1 while this node has the condition",
            "condition",
            conditions,
        ),
        create_labeled_gauge(
            "member_reachable",
            "1 while this node receives packets from the member",
            "member",
            members,
        ),
    ]
}

fn create_top_uploaders(uploaders: &[(Arc<str>, u64)]) -> MetricFamily {
    create_labeled_gauge(
        "top_uploader_bytes",
        "Bytes of deltas from each of the users who have uploaded the most to this node",
        "user",
        (uploaders.iter()).map(|(user, byte_count)| (user.to_string(), *byte_count)),
    )
}

fn create_outdated_clients(counters: &Counters) -> MetricFamily {
    let times = counters.outdated_clients.lock();
    create_labeled_gauge(
        "outdated_client_timestamp_seconds",
        "When each user last connected to this node with a client of an earlier version",
        "user",
        (times.iter()).map(|(user, &time)| (user.to_string(), convert_to_seconds(time))),
    )
}

fn convert_to_seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs()
}

fn list_histograms(metrics: &NodeMetrics, counters: &Counters) -> [MetricFamily; 3] {
    [
        create_histogram(
            "acknowledgement_latency_seconds",
            "Time from accepting a write until its commit",
            &metrics.commit_latency,
        ),
        create_histogram(
            "turn_seconds",
            "Duration of one iteration of the event loop",
            &counters.turn_durations.lock(),
        ),
        create_histogram(
            "log_sync_seconds",
            "Duration of one write and sync of the node log",
            &counters.log_sync_durations.lock(),
        ),
    ]
}

fn create_family(name: &str, help: &str, kind: MetricType, metrics: Vec<Metric>) -> MetricFamily {
    let mut family = MetricFamily::default();
    family.set_name(format!("cdg_{name}"));
    family.set_help(format!("{help}."));
    family.set_field_type(kind);
    family.set_metric(metrics);
    family
}

fn create_counter((name, help, value): Sample) -> MetricFamily {
    let (mut metric, mut counter) = (Metric::default(), proto::Counter::default());
    counter.set_value(value as f64);
    metric.set_counter(counter);
    create_family(name, help, MetricType::COUNTER, vec![metric])
}

fn create_gauge_metric(value: u64) -> Metric {
    let mut gauge = proto::Gauge::default();
    gauge.set_value(value as f64);
    Metric::from_gauge(gauge)
}

fn create_gauge((name, help, value): Sample) -> MetricFamily {
    create_family(
        name,
        help,
        MetricType::GAUGE,
        vec![create_gauge_metric(value)],
    )
}

/// Each of `samples` is a value of `label` and a value of the gauge.
fn create_labeled_gauge(
    name: &str,
    help: &str,
    label: &str,
    samples: impl Iterator<Item = (String, u64)>,
) -> MetricFamily {
    let metrics = samples.map(|(label_value, value)| {
        let (mut metric, mut pair) = (create_gauge_metric(value), proto::LabelPair::default());
        pair.set_name(label.to_owned());
        pair.set_value(label_value);
        metric.set_label(vec![pair]);
        metric
    });
    create_family(name, help, MetricType::GAUGE, metrics.collect())
}

fn create_histogram(name: &str, help: &str, latencies: &LatencyHistogram) -> MetricFamily {
    let buckets = latencies.list_buckets().map(|(upper_bound, count)| {
        let mut bucket = proto::Bucket::default();
        bucket.set_upper_bound(upper_bound.as_secs_f64());
        bucket.set_cumulative_count(count);
        bucket
    });
    let (mut metric, mut histogram) = (Metric::default(), proto::Histogram::default());
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(latencies.get_count());
    histogram.set_sample_sum(latencies.get_sum().as_secs_f64());
    metric.set_histogram(histogram);
    create_family(name, help, MetricType::HISTOGRAM, vec![metric])
}

fn encode_families(families: impl IntoIterator<Item = MetricFamily>) -> String {
    let mut families = Vec::from_iter(families);
    families.retain(|family| !family.get_metric().is_empty());
    (TextEncoder::new().encode_to_string(&families)).expect("each family has a name and a sample")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_names_are_escaped() {
        let text = encode_families([create_top_uploaders(&[(r#"a\b"c"#.into(), 7)])]);
        assert_eq!(
            text.lines().last(),
            Some(r#"cdg_top_uploader_bytes{user="a\\b\"c"} 7"#)
        );
    }
}
