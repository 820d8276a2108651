//! Sockets, TLS, HTTP and threads around a [`cdg_node::Node`], and the tools that operate a cluster.
//!
//! ```text
//! clients <-> client runtime (TLS, codec, tokens, HTTP) --+            +-> log thread
//!                                                         +-> inbox -> node thread -> flush thread
//! peers   <-> peer runtime (TLS, membership proof) -------+            +-> compaction thread
//! ```
//!
//! The node thread orders, admits and schedules. The client runtime limits connections, authenticates
//! them, validates their frames and relays the sessions of other hosts. Peers have
//! their own runtime so that client load cannot delay heartbeats. Every queue is bounded.

mod address;
pub mod admin;
mod admin_token;
pub mod archive;
pub mod audit;
mod authenticator;
pub mod backup;
pub mod bootstrap;
mod budget;
mod certificates;
mod client;
mod cluster_id;
pub mod config;
mod counters;
mod delegated_tokens;
mod descriptors;
mod displaced;
mod erasures;
mod error;
pub mod files;
mod forwarding;
mod head_views;
mod host_worker;
mod http;
mod https;
mod inbox;
mod index;
pub mod inventory;
pub mod later_erasures;
pub mod mounted_secret;
mod node_thread;
mod peer;
pub mod provision;
pub mod redaction;
mod refusal;
mod restart_marker;
mod secret;
mod server;
pub mod sign_on;
pub mod site;
mod tls;
mod token_quorum;
mod token_verifiers;
pub mod tokens;
mod transport;
mod turn_limiter;
mod viewer;
mod worker;
mod write_buffer;

pub use address::{AddressError, NodeAddress, Service};
pub use admin_token::AdminTokenRecord;
pub use cluster_id::{ClusterId, RestoreId};
pub use delegated_tokens::DelegatedToken;
pub use error::ServerError;
pub use head_views::run_merger_worker;
pub use index::run_index_worker;
pub use secret::{ClusterSecret, DRILL_TOKEN_PREFIX, TokenHash};
pub use server::run_server;
pub use viewer::run_viewer_worker;
pub use worker::WorkerCommandFactory;
