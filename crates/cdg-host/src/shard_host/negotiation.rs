//! Negotiation: which of a replica's unacknowledged deltas the host lacks, and who uploads them.
//!
//! Replicas that were copied from one store offer the same deltas at the same time. The first gets
//! a lease on their actors. The others' offers are answered when those deltas commit, or when the
//! lease expires. Leases only save bandwidth: duplicate uploads are always safe.
//!
//! Large offers are also answered at a limited rate, and only while the thread's backlog of
//! uncommitted uploads is short, so that the uploads of a storm are neither refused nor all on the
//! node's link at once.

use std::ops::RangeInclusive;

use cdg_graph::ActorId;
use rustc_hash::FxHashMap;

use crate::ConnectionId;
use crate::index::LogIndex;

/// A lease expires when its holder has uploaded nothing for this long.
const LEASE_DURATION_MS: u64 = 2000;
/// The rate at which one thread grants uploads. Typing has about one byte for each delta.
const GRANTED_DELTAS_PER_MS: u64 = 42_000;
/// Offers may exceed that rate by this much time, which covers the interval between two ticks.
const MAX_BURST_MS: u64 = 20;
/// A smaller offer never waits. A larger one counts as the maximum, which fills a client's window.
const PACED_DELTA_COUNTS: RangeInclusive<u64> = 1000..=2_000_000;

pub(super) type Offer = Vec<(ActorId, u32)>;

struct Lease {
    expiry_ms: u64,
    /// What the offer has added to the rate limiter, until the first upload. A client that leaves before
    /// that returns it.
    unused_delta_count: u64,
    offer: Offer,
}

#[derive(Default)]
pub(super) struct Negotiation {
    leases: FxHashMap<ConnectionId, Lease>,
    /// The lease holder of each actor, and the length that it offered.
    holders: FxHashMap<ActorId, (ConnectionId, u32)>,
    /// A waiting connection holds no lease, so offers cannot wait for each other.
    pub waiting_offers: Vec<(ConnectionId, Offer)>,
    /// The rate limiter's virtual time, in deltas.
    virtual_time_deltas: u64,
}

impl Negotiation {
    pub fn renew_lease(&mut self, connection: ConnectionId, now_ms: u64) {
        if let Some(lease) = self.leases.get_mut(&connection) {
            (lease.expiry_ms, lease.unused_delta_count) = (now_ms + LEASE_DURATION_MS, 0);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.waiting_offers
            .retain(|(other, _)| *other != connection);
        let Some(lease) = self.leases.remove(&connection) else {
            return;
        };
        self.virtual_time_deltas -= lease.unused_delta_count;
        for (actor, _) in lease.offer {
            if self
                .holders
                .get(&actor)
                .is_some_and(|(holder, _)| *holder == connection)
            {
                self.holders.remove(&actor);
            }
        }
    }

    /// Returns whether some offered delta is proposed, or leased to another connection.
    pub fn is_blocked(&self, offer: &Offer, index: &LogIndex, now_ms: u64) -> bool {
        offer.iter().any(|&(actor, length)| {
            let leased_length = match self.holders.get(&actor) {
                Some((holder, length)) if self.leases[holder].expiry_ms > now_ms => *length,
                _ => 0,
            };
            index.get_committed_length(actor)
                < length.min(leased_length.max(index.get_length(actor)))
        })
    }

    /// Returns whether the rate allows the upload of `offer` now, and if so counts its deltas.
    pub fn try_grant_upload(
        &mut self,
        offer: &Offer,
        index: &LogIndex,
        now_ms: u64,
        is_busy: bool,
    ) -> bool {
        let delta_count = count_paced_deltas(offer, index);
        if delta_count == 0 {
            return true;
        }
        if is_busy || self.virtual_time_deltas >= (now_ms + MAX_BURST_MS) * GRANTED_DELTAS_PER_MS {
            return false;
        }
        self.virtual_time_deltas =
            self.virtual_time_deltas.max(now_ms * GRANTED_DELTAS_PER_MS) + delta_count;
        true
    }

    pub fn grant_lease(
        &mut self,
        connection: ConnectionId,
        mut offer: Offer,
        index: &LogIndex,
        now_ms: u64,
    ) {
        offer.retain(|&(actor, length)| length > index.get_length(actor));
        self.holders.extend(
            offer
                .iter()
                .map(|&(actor, length)| (actor, (connection, length))),
        );
        self.leases.insert(
            connection,
            Lease {
                expiry_ms: now_ms + LEASE_DURATION_MS,
                unused_delta_count: count_paced_deltas(&offer, index),
                offer,
            },
        );
    }
}

/// Returns what `offer` counts in the rate limiter.
fn count_paced_deltas(offer: &Offer, index: &LogIndex) -> u64 {
    let counts = offer
        .iter()
        .map(|&(actor, length)| u64::from(length.saturating_sub(index.get_length(actor))));
    match counts.sum::<u64>() {
        count if count < *PACED_DELTA_COUNTS.start() => 0,
        count => count.min(*PACED_DELTA_COUNTS.end()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_offers_wait_for_the_rate_limiter() {
        let (mut negotiation, index) = (Negotiation::default(), LogIndex::default());
        let mut count_grants = |delta_count: u64, now_ms| {
            let offer = vec![(ActorId(1), delta_count as u32)];
            (0..100)
                .filter(|_| negotiation.try_grant_upload(&offer, &index, now_ms, false))
                .count() as u64
        };
        assert_eq!(count_grants(GRANTED_DELTAS_PER_MS, 1000), MAX_BURST_MS);
        assert_eq!(count_grants(12, 1000), 100);
        assert_eq!(count_grants(GRANTED_DELTAS_PER_MS, 1010), 10);
        assert_eq!(count_grants(u32::MAX.into(), 2000), 1);
        assert_eq!(count_grants(u32::MAX.into(), 2050), 1);
    }
}
