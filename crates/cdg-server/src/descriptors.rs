//! Keeps connections from using the file descriptors that storage needs.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;

use crate::config::Limits;
use crate::inbox::Inbox;

/// Reserved for segments, logs, peers and the viewer's processes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1024;
/// The number of segments that the reserve covers.
const RESERVED_SEGMENT_COUNT: u64 = 256;
const SEGMENT_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Raises the descriptor limit as far as permitted, and returns it unless that fails.
pub(crate) fn raise_descriptor_limit() -> Option<u64> {
    rlimit::increase_nofile_limit(u64::MAX).ok()
}

/// Raises the descriptor limit, and lowers the connection limits to fit in it.
pub(crate) fn fit_descriptor_limit(limits: Limits) -> Limits {
    let Some(descriptor_count) = raise_descriptor_limit() else {
        return limits;
    };
    let fitted = reduce_limits(limits, descriptor_count);
    if fitted != limits {
        tracing::warn!(
            descriptor_count,
            max_connections = fitted.max_connections,
            "the open file limit lowers max_connections"
        );
    }
    fitted
}

/// Keeps `connection_slots` within the descriptors that the segments leave, because a terabyte has
/// about 10,000 of them. `limits` are the configured ones.
pub(crate) async fn reserve_segment_descriptors(
    limits: Limits,
    inbox: Arc<Inbox>,
    connection_slots: Arc<Semaphore>,
) {
    let Ok(descriptor_count) = rlimit::Resource::NOFILE.get_soft() else {
        return;
    };
    let mut slot_count = compute_slot_count(limits, descriptor_count, 0);
    while let Ok(metrics) = inbox.call_node(|node| node.get_metrics().storage).await {
        let target_count = compute_slot_count(limits, descriptor_count, metrics.segment_count);
        connection_slots.add_permits(target_count.saturating_sub(slot_count));
        slot_count = slot_count.max(target_count);
        slot_count -= connection_slots.forget_permits(slot_count - target_count);
        tokio::time::sleep(SEGMENT_POLL_INTERVAL).await;
    }
}

fn compute_slot_count(limits: Limits, descriptor_count: u64, segment_count: u64) -> usize {
    let unreserved_count = segment_count.saturating_sub(RESERVED_SEGMENT_COUNT);
    let limits = reduce_limits(limits, descriptor_count.saturating_sub(unreserved_count));
    limits.max_connections.get() as usize
}

fn reduce_limits(mut limits: Limits, descriptor_count: u64) -> Limits {
    let clamp_limit = |limit: NonZeroU32, maximum: u64| {
        NonZeroU32::new(maximum.min(limit.get().into()) as u32).unwrap_or(NonZeroU32::MIN)
    };
    let available_count = descriptor_count - RESERVED_DESCRIPTOR_COUNT.min(descriptor_count / 2);
    limits.max_http_connections = clamp_limit(limits.max_http_connections, available_count / 8);
    let remaining_count = available_count.saturating_sub(limits.max_http_connections.get().into());
    limits.max_connections = clamp_limit(limits.max_connections, remaining_count);
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_take_descriptors_from_connections() {
        let slot_counts = [0, 256, 10_256, 1 << 20]
            .map(|segment_count| compute_slot_count(Limits::default(), 20_000, segment_count));
        assert_eq!(slot_counts, [17_952, 17_952, 7952, 1]);
    }

    #[test]
    fn limits_are_reduced_only_when_descriptors_are_scarce() {
        assert!(reduce_limits(Limits::default(), 1 << 20) == Limits::default());
        let limits = reduce_limits(Limits::default(), 1024);
        assert_eq!(
            (
                limits.max_connections.get(),
                limits.max_http_connections.get()
            ),
            (448, 64)
        );
    }
}
