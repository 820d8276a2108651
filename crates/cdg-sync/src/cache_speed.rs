//! Decides whether a cache that answers is too slow to use.
//!
//! The cause may be the host or the link to it, and then every replica that left its cache would add a
//! download. So a replica that has waited long fetches one block from the host, and then compares the
//! cache's rate with that probe's.

use cdg_wire::blocks::BlockId;

/// A cache at this rate is never left: 32 MB/s.
const SUFFICIENT_BYTES_PER_MS: u64 = 32_000;
/// The wait beyond that rate at which a probe starts. It doubles whenever the cache passes.
const MIN_DELAY_LIMIT_MS: u64 = 1500;
const MAX_DELAY_LIMIT_MS: u64 = 24_000;
const MIN_COMPARISON_MS: u64 = 500;
/// The cache is left if the probe had this many times its rate.
const SLOW_CACHE_FACTOR: u64 = 2;
/// A longer probe shows a saturated host. It has passed the blocks that are queued for the
/// caches, so it must win by more.
const MAX_PROMPT_PROBE_MS: u64 = 100;
const SATURATED_SLOW_CACHE_FACTOR: u64 = 8;

#[derive(Clone, Copy, Default)]
struct Sample {
    byte_count: u64,
    duration_ms: u64,
}

#[derive(Default)]
enum Phase {
    #[default]
    Observing,
    Probing {
        id: BlockId,
        start_ms: u64,
    },
    Comparing {
        host: Sample,
        cache: Sample,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    /// Request the awaited block from the host.
    Probe,
    TooSlow,
}

pub struct SpeedCheck {
    phase: Phase,
    /// What a cache at the sufficient rate would have delivered in addition.
    deficit_bytes: u64,
    delay_limit_ms: u64,
}

impl SpeedCheck {
    pub fn new() -> Self {
        Self {
            phase: Phase::Observing,
            deficit_bytes: 0,
            delay_limit_ms: MIN_DELAY_LIMIT_MS,
        }
    }

    /// Records that the replica has had nothing to do for `duration_ms`.
    pub fn add_wait(&mut self, duration_ms: u64) {
        self.deficit_bytes += duration_ms * SUFFICIENT_BYTES_PER_MS;
        if let Phase::Comparing { cache, .. } = &mut self.phase {
            cache.duration_ms += duration_ms;
        }
    }

    pub fn add_bytes(&mut self, byte_count: u64) {
        self.deficit_bytes = self.deficit_bytes.saturating_sub(byte_count);
        if let Phase::Comparing { cache, .. } = &mut self.phase {
            cache.byte_count += byte_count;
        }
    }

    /// Records a block that the host has sent, for a probe or for the cache.
    pub fn add_host_block(&mut self, now_ms: u64, block: BlockId, byte_count: u64) {
        self.add_bytes(byte_count);
        if let Phase::Probing { id, start_ms } = self.phase
            && id == block
        {
            let duration_ms = (now_ms - start_ms).max(1);
            let host = Sample {
                byte_count,
                duration_ms,
            };
            self.phase = Phase::Comparing {
                host,
                cache: Sample::default(),
            };
        }
    }

    pub fn is_late(&self) -> bool {
        self.deficit_bytes >= self.delay_limit_ms * SUFFICIENT_BYTES_PER_MS
    }

    /// `id` is the block that the replica waits for. It must not have asked the host for that.
    pub fn check_speed(&mut self, now_ms: u64, id: BlockId) -> Verdict {
        match self.phase {
            Phase::Observing if self.is_late() => {
                self.phase = Phase::Probing {
                    id,
                    start_ms: now_ms,
                };
                Verdict::Probe
            }
            Phase::Comparing { host, cache } => {
                let factor = match host.duration_ms > MAX_PROMPT_PROBE_MS {
                    true => SATURATED_SLOW_CACHE_FACTOR,
                    false => SLOW_CACHE_FACTOR,
                };
                if cache.duration_ms < MIN_COMPARISON_MS.max(2 * factor * host.duration_ms) {
                    return Verdict::Wait;
                }
                if cache.byte_count < cache.duration_ms * SUFFICIENT_BYTES_PER_MS
                    && factor * cache.byte_count * host.duration_ms
                        < host.byte_count * cache.duration_ms
                {
                    return Verdict::TooSlow;
                }
                (self.phase, self.deficit_bytes) = (Phase::Observing, 0);
                self.delay_limit_ms = MAX_DELAY_LIMIT_MS.min(2 * self.delay_limit_ms);
                Verdict::Wait
            }
            _ => Verdict::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u64 = 500_000;

    /// Returns when the cache is left. It stalls for `stall_ms`, and then sends a block every `block_ms`.
    fn find_exit_ms(stall_ms: u64, block_ms: u64, probe_ms: u64) -> Option<u64> {
        let (mut check, id, mut answer_ms) = (SpeedCheck::new(), BlockId([0; 32]), None);
        (1..60_000).find(|&now_ms| {
            check.add_wait(1);
            if now_ms > stall_ms && now_ms % block_ms == 0 {
                check.add_bytes(BLOCK_BYTES);
            }
            if answer_ms == Some(now_ms) {
                check.add_host_block(now_ms, id, BLOCK_BYTES);
            }
            let verdict = check.check_speed(now_ms, id);
            if verdict == Verdict::Probe {
                answer_ms = Some(now_ms + probe_ms);
            }
            verdict == Verdict::TooSlow
        })
    }

    #[test]
    fn stuck_or_trickling_cache_is_left_within_three_seconds() {
        assert_eq!(find_exit_ms(u64::MAX, 1, 10), Some(2010));
        assert!(find_exit_ms(0, 50, 10).is_some_and(|exit_ms| exit_ms < 3000));
    }

    #[test]
    fn cache_is_kept_if_it_is_fast_or_the_host_is_the_cause() {
        assert_eq!(find_exit_ms(0, 10, 1), None);
        assert_eq!(find_exit_ms(0, 800, 700), None, "a slow link");
        assert_eq!(
            find_exit_ms(1510, 5, 5),
            None,
            "the host recovers as the probe starts"
        );
        assert_eq!(
            find_exit_ms(4000, 5, 2490),
            None,
            "the probe waits for the host"
        );
    }
}
