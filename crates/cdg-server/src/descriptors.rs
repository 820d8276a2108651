//! Keeps connections from using the file descriptors that storage needs.

use std::num::NonZeroU32;

use crate::config::Limits;

/// Reserved for segments, logs, peers and the viewer's processes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1024;

/// Raises the descriptor limit as far as permitted, and lowers the connection limits to fit in it.
pub(crate) fn fit_descriptor_limit(limits: Limits) -> Limits {
    let Ok(descriptor_count) = rlimit::increase_nofile_limit(u64::MAX) else {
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
