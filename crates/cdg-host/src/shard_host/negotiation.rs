//! Negotiation: which of a replica's unacknowledged deltas the host lacks, and who uploads them.
//!
//! Replicas that were copied from one store offer the same deltas at the same time. The first gets
//! a lease on their actors. The others' offers are answered when those deltas commit, or when the
//! lease expires. Leases only save bandwidth: duplicate uploads are always safe.

use cdg_graph::ActorId;
use rustc_hash::FxHashMap;

use crate::ConnectionId;
use crate::index::LogIndex;

/// A lease expires when its holder has uploaded nothing for this long.
const LEASE_DURATION_MS: u64 = 2000;

pub(super) type Offer = Vec<(ActorId, u32)>;

struct Lease {
    expiry_ms: u64,
    offer: Offer,
}

#[derive(Default)]
pub(super) struct Negotiation {
    leases: FxHashMap<ConnectionId, Lease>,
    /// The lease holder of each actor, and the length that it offered.
    holders: FxHashMap<ActorId, (ConnectionId, u32)>,
    /// The offers that wait for a lease or a commit. Their connections hold no lease,
    /// so offers cannot wait for each other.
    pub blocked_offers: Vec<(ConnectionId, Offer)>,
}

impl Negotiation {
    pub fn renew_lease(&mut self, connection: ConnectionId, now_ms: u64) {
        if let Some(lease) = self.leases.get_mut(&connection) {
            lease.expiry_ms = now_ms + LEASE_DURATION_MS;
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.blocked_offers
            .retain(|(other, _)| *other != connection);
        let Some(lease) = self.leases.remove(&connection) else {
            return;
        };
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
                offer,
            },
        );
    }
}
