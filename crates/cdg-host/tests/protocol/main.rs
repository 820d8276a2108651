//! Clients and hosts joined in memory, in virtual time. Replication is replaced by a queue.

mod blobs;
mod caches;
mod connection_queue;
mod erasure;
mod faults;
mod files_first;
mod flow_control;
mod harness;
mod interruptions;
mod joining;
mod migration;
mod outages;
mod overlapping_syncs;
mod pieces;
mod random;
mod restore;
mod retention;
mod round_trips;
mod secrets;
mod sessions;
mod sweeps;
mod validation;
mod versions;
mod wire;
mod writer;
