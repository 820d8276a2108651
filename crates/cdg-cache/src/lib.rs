//! A cache of encrypted blocks, for the replicas of a machine or a rack.
//!
//! It has no token and never dials a node. It gets each block once: from the other cache that the host
//! has named, or else from one of the replicas that wait for it. [`Cache`] is the state machine, and
//! [`run_cache`] runs it on sockets. `docs/guides/caches.md` is the guide.

mod block_store;
mod cache;
mod config;
mod metrics;
mod server;

pub use cache::{Cache, CacheOutput, ConnectionId, TICK_INTERVAL_MS};
pub use config::CacheConfig;
pub use ipnet::IpNet;
pub use metrics::CacheMetrics;
pub use server::run_cache;
