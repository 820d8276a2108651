//! Spreads a burst of large uploads over many commits.
//!
//! Live edits share the node thread, the peer connections and the log with large uploads, and wait
//! behind all that were admitted before them. See `journal/storm-pacing.md`.

use std::time::Duration;

use tokio::time::timeout;

use super::Outbox;
use crate::budget::ByteBudget;
use crate::config::MIB;

const MAX_UNANSWERED_BYTES: usize = 4 * MIB;
/// Frames are admitted at this rate however long commits take, as on a slow disk or a busy machine.
const MIN_ADMITTED_BYTES_PER_MS: usize = 150_000;
/// A frame stops counting after this long, because a refused upload has no answer of its own.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);

/// The large frames that the node has admitted and not answered.
pub(super) struct AdmissionWindow(ByteBudget);

impl AdmissionWindow {
    pub fn new() -> Self {
        Self(ByteBudget::new(MAX_UNANSWERED_BYTES))
    }

    /// Waits until a frame of `byte_count` bytes fits the window, and counts it until its answer
    /// reaches `outbox`. `earlier_bytes` is the size of the frames that arrived before it.
    pub async fn admit_frame(&self, byte_count: usize, earlier_bytes: usize, outbox: &Outbox) {
        let max_delay = Duration::from_millis((earlier_bytes / MIN_ADMITTED_BYTES_PER_MS) as u64);
        let Ok(permit) = timeout(max_delay, self.0.reserve_bytes(byte_count)).await else {
            return;
        };
        let answer = outbox.subscribe_to_answer();
        tokio::spawn(async move {
            timeout(ANSWER_TIMEOUT, answer).await.ok();
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use cdg_wire::{Response, ServerFrame};
    use tokio::time::Instant;

    use super::*;

    /// Returns the virtual time that a frame waits behind a full window.
    async fn measure_delay(earlier_bytes: usize, answer: Option<ServerFrame>) -> Duration {
        let (window, outbox) = (AdmissionWindow::new(), Outbox::default());
        let start_time = Instant::now();
        window.admit_frame(MAX_UNANSWERED_BYTES, 0, &outbox).await;
        if let Some(frame) = answer {
            outbox.push_frame(frame);
        }
        window
            .admit_frame(1, earlier_bytes, &Outbox::default())
            .await;
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn frame_waits_for_an_answer_the_minimum_rate_or_the_timeout() {
        let result = Ok(Response::Done);
        for answer in [
            ServerFrame::Response { id: 0, result },
            ServerFrame::PieceStored { byte_count: 1 },
        ] {
            assert_eq!(measure_delay(100 * MIB, Some(answer)).await, Duration::ZERO);
        }
        assert_eq!(
            measure_delay(30 * MIN_ADMITTED_BYTES_PER_MS, None).await,
            Duration::from_millis(30)
        );
        assert_eq!(measure_delay(100 * MIB, None).await, ANSWER_TIMEOUT);
    }
}
