//! Sync with a cluster: the sockets, TLS and background thread around
//! [`cdg_sync::SyncClient`]. It uses no async runtime, so commands start quickly.

mod cached_pages;
mod cluster_check;
mod config;
mod connection;
mod driver;
mod endpoint;
pub mod head_views;
mod layers;
mod network;
mod requests;
pub mod resolver;
mod restore_check;
mod status;
mod tls;

pub use cdg_sync::{Cause, SyncError, SyncReport, SyncStatus, SyncTimeout, Until};
pub use cdg_wire::StateHashReport;
pub use config::ServerConfig;
pub use connection::{SocketEvent, read_round_trip_ms};
pub use driver::SyncDriver;
pub use network::Network;
pub use requests::RequestClient;
pub use tls::AuthorityVerifier;
