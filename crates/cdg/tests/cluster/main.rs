//! Process tests of running and operating a cluster.

mod backup;
mod failover;
mod lifecycle;
mod limits;
mod membership;
mod monitoring;
mod support;
mod tls;
mod tokens;
mod viewer;
