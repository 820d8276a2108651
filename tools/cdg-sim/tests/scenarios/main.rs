//! Scripted scenarios on the simulated cluster. All times are virtual, so they are exact.

mod degradation;
mod demotion;
mod disk_space;
mod excluded_nodes;
mod failover;
mod identity;
mod membership;
mod recovery;
mod restart_marker;
mod support;
mod transfer;
mod versions;
mod witness;
