//! Limits the frames of one connection. Its burst is one second of its rate.

use std::num::NonZeroU32;

use governor::clock::Clock;
use governor::{DefaultDirectRateLimiter, Quota};

pub(super) struct RateLimiter(DefaultDirectRateLimiter);

impl RateLimiter {
    pub fn new(rate_per_second: NonZeroU32) -> Self {
        Self(governor::RateLimiter::direct(Quota::per_second(
            rate_per_second,
        )))
    }

    /// Counts `frame_count` frames if all are within the rate, and returns whether they are.
    pub fn try_admit_frames(&self, frame_count: usize) -> bool {
        NonZeroU32::new(frame_count as u32).is_none_or(|count| self.0.check_n(count) == Ok(Ok(())))
    }

    /// Counts `frame_count` frames, each when the rate allows it.
    pub async fn admit_frames(&self, frame_count: usize) {
        for _ in 0..frame_count {
            while let Err(refusal) = self.0.check() {
                tokio::time::sleep(refusal.wait_time_from(self.0.clock().now())).await;
            }
        }
    }
}
