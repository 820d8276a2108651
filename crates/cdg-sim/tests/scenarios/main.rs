//! Scripted scenarios on the simulated cluster. All times are virtual, so they are exact.

mod failover;
mod membership;
mod recovery;
mod support;
mod transfer;
