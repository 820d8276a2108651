//! The read-only web viewer: a JSON API over replicas, and the page that uses it.
//!
//! `cdg web` serves one local store, and each node serves the threads of its cluster. They differ
//! only in their [`ThreadSource`]. The page is plain JavaScript in `assets/`, embedded as it is.

mod assets;
mod error;
mod link;
mod query;
mod response;
mod router;

pub use error::WebError;
pub use link::Link;
pub use query::{Query, ThreadView};
pub use response::JsonResponse;
pub use router::{ThreadSource, create_router};

/// The address on which `cdg web` listens by default.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7480";
