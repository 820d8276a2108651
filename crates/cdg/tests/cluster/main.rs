//! Process tests of running and operating a cluster.

mod audit;
mod backup;
mod backup_faults;
mod caches;
mod credentials;
mod delegation;
mod disaster;
mod failover;
mod forwarding;
mod lifecycle;
mod limits;
mod membership;
mod monitoring;
mod node_environment;
mod partitions;
mod raw_connection;
mod revocation;
mod slow_links;
mod superseded_cluster;
mod support;
mod threads;
mod tls;
mod tokens;
mod unverified_links;
mod upgrade;
mod viewer;
