//! Clients and hosts joined in memory, in virtual time. Replication is replaced by a queue.

mod blobs;
mod erasure;
mod faults;
mod flow_control;
mod harness;
mod random;
mod sessions;
mod validation;
mod wire;
mod writer;
