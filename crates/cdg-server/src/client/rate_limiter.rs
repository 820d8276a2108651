//! A token bucket whose capacity is one second of its rate.

use std::num::NonZeroU32;
use std::time::Instant;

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

    /// Returns false when `count` more events would exceed the rate.
    pub fn try_consume(&mut self, count: usize, now: Instant) -> bool {
        let refill_count = (now - self.update_time).as_secs_f64() * self.rate_per_second;
        self.available_count = (self.available_count + refill_count).min(self.rate_per_second);
        self.update_time = now;
        let is_allowed = self.available_count >= count as f64;
        if is_allowed {
            self.available_count -= count as f64;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn bucket_refills_at_the_rate_up_to_its_capacity() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(NonZeroU32::new(100).unwrap(), start);
        assert!(limiter.try_consume(100, start));
        assert!(!limiter.try_consume(1, start));
        assert!(limiter.try_consume(50, start + Duration::from_millis(500)));
        assert!(!limiter.try_consume(101, start + Duration::from_secs(60)));
    }
}
