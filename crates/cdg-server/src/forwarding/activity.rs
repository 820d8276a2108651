//! Tells a link that is slow from one that is down.
//!
//! Many clients share a link, so one of them may wait long for its turn. It is told of progress for as
//! long as the link carries the transfers that are ahead of it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// Shorter than the silence after which a client pings.
pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(300);

pub(crate) struct LinkActivity {
    transfer_time: Mutex<Option<Instant>>,
    /// How long after a transfer the link counts as active.
    max_pause: Duration,
    /// The activity of all links of the node.
    total: Option<Arc<Self>>,
}

impl LinkActivity {
    pub(super) fn new(max_pause: Duration) -> Self {
        Self {
            transfer_time: Mutex::default(),
            max_pause,
            total: None,
        }
    }

    /// Returns the activity of one link, which also counts for `self`.
    pub(super) fn add_link(self: &Arc<Self>) -> Self {
        Self {
            total: Some(self.clone()),
            ..Self::new(self.max_pause)
        }
    }

    pub(super) fn record_transfer(&self) {
        for activity in std::iter::once(self).chain(self.total.as_deref()) {
            *activity.transfer_time.lock() = Some(Instant::now());
        }
    }

    pub(super) fn has_transfer_within(&self, duration: Duration) -> bool {
        (self.transfer_time.lock()).is_some_and(|time| time.elapsed() < duration)
    }

    /// Calls `report` periodically while the link is active, until `operation` completes.
    pub async fn report_during<T>(
        &self,
        operation: impl Future<Output = T>,
        report: impl Fn(),
    ) -> T {
        let mut operation = std::pin::pin!(operation);
        loop {
            match timeout(REPORT_INTERVAL, &mut operation).await {
                Ok(result) => return result,
                Err(_) if self.has_transfer_within(self.max_pause) => report(),
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reports_end_when_no_link_carries_a_transfer() {
        let total = Arc::new(LinkActivity::new(Duration::from_secs(1)));
        total.add_link().record_transfer();
        let report_count = std::cell::Cell::new(0);
        let operation = tokio::time::sleep(Duration::from_secs(60));
        total
            .report_during(operation, || report_count.set(report_count.get() + 1))
            .await;
        assert_eq!(report_count.get(), 3);
    }
}
