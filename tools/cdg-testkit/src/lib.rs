//! Drives `cdg` processes through their public interface, for tests, benchmarks and `cdg demo`.
//!
//! The crate depends on no other crate of the workspace: it sees what a user sees. Every handle
//! terminates its processes and threads when it is dropped.

mod cache;
mod cluster;
mod endpoint;
mod error;
mod http;
mod object_storage;
mod ports;
mod process;
mod proxy;
mod reboot;
mod rpc;
mod search;
mod wait;

pub use cache::CacheProcess;
pub use cluster::{Cluster, ClusterDescription, ClusterOptions, NodeDescription};
pub use endpoint::Endpoint;
pub use error::{Error, Result};
pub use http::{HttpResponse, fetch_http, fetch_http_with_token, post_json, send_get_request};
pub use object_storage::ObjectStorage;
pub use ports::{PortRange, reserve_ports};
pub use process::{
    Signal, is_process_running, run_command, run_json_command, send_signal, spawn_server,
    terminate_with_parent,
};
pub use proxy::{LinkState, Network, Proxy};
pub use reboot::remove_restart_marker;
pub use rpc::{RequestId, RpcProcess};
pub use search::{contains_bytes, search_files};
pub use wait::{DEFAULT_TIMEOUT, wait_until};

/// Returns whether the variable `CI` is `true`. A test that lacks a tool must then fail, not be skipped.
pub fn is_ci() -> bool {
    std::env::var_os("CI").is_some_and(|value| value == "true")
}
