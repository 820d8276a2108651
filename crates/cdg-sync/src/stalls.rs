//! Remembers a node whose handshakes succeed but whose sessions stall, as on a route that drops large
//! packets. A relayed session does not move to such a host.

/// One stall may be an outage of the client's own link.
const MIN_STALL_COUNT: u32 = 2;
const EXPIRY_MS: u64 = 300_000;

#[derive(Default)]
pub struct StallHistory {
    address: String,
    stall_count: u32,
    expiry_ms: u64,
}

impl StallHistory {
    /// Records that a session has left the silent node at `address`.
    pub fn record_stall(&mut self, address: &str, now_ms: u64) {
        *self = Self {
            address: address.to_owned(),
            stall_count: self.count_stalls(address, now_ms) + 1,
            expiry_ms: now_ms + EXPIRY_MS,
        };
    }

    pub fn is_avoided(&self, address: &str, now_ms: u64) -> bool {
        self.count_stalls(address, now_ms) >= MIN_STALL_COUNT
    }

    fn count_stalls(&self, address: &str, now_ms: u64) -> u32 {
        match self.address == address && now_ms < self.expiry_ms {
            true => self.stall_count,
            false => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_is_avoided_for_five_minutes_after_its_second_stall() {
        let mut history = StallHistory::default();
        history.record_stall("host", 0);
        assert!(!history.is_avoided("host", 1));
        history.record_stall("host", 1000);
        assert!(history.is_avoided("host", 300_999));
        assert!(!history.is_avoided("other", 1000));
        assert!(!history.is_avoided("host", 301_000));
    }
}
