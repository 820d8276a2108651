//! A seeded, deterministic simulation of the real node, sync client and merge engine.
//!
//! [`cluster::Cluster`] runs nodes on virtual time, disks and links; tests can script it directly.
//! [`run_seed`] adds a random workload, random faults and a check for each promise. One seed and
//! one commit reproduce a run exactly. `docs/internals/simulator.md` lists the faults and the checks.

pub mod cluster;
mod disasters;
mod faults;
mod feed_check;
mod simulation;
mod summary;
mod violation;
mod workload;

pub use faults::Fault;
pub use simulation::{SeedReport, run_seed};
pub use summary::{Summary, get_current_seed, run_seeds};
pub use violation::{Check, Violation};
