//! A token bucket whose capacity is one second of its rate.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

pub(super) struct RateLimiter {
    rate_per_second: f64,
    available_count: f64,
    update_time: Instant,
}

impl RateLimiter {
    pub fn new(rate_per_second: NonZeroU32, now: Instant) -> Self {
        let rate_per_second = f64::from(rate_per_second.get());
        Self {
            rate_per_second,
            available_count: rate_per_second,
            update_time: now,
        }
    }

    /// Counts `count` events, and returns the delay after which they are within the rate.
    pub fn consume_tokens(&mut self, count: usize, now: Instant) -> Duration {
        let refill_count = (now - self.update_time).as_secs_f64() * self.rate_per_second;
        self.available_count = (self.available_count + refill_count).min(self.rate_per_second);
        self.update_time = now;
        self.available_count -= count as f64;
        Duration::from_secs_f64(self.available_count.min(0.0).abs() / self.rate_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_refills_at_the_rate_up_to_its_capacity() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(NonZeroU32::new(100).unwrap(), start);
        for (count, time_ms, expected_delay_ms) in
            [(100, 0, 0), (25, 0, 250), (25, 500, 0), (150, 60_000, 500)]
        {
            let delay = limiter.consume_tokens(count, start + Duration::from_millis(time_ms));
            assert_eq!(delay.as_millis(), expected_delay_ms);
        }
    }
}
