//! The read-only web viewer: a JSON API over replicas, and the page that uses it.
//!
//! `cdg web` serves local stores, and each node serves the threads of its cluster. They differ
//! only in their [`ThreadSource`]. The page is TypeScript in `page/`; its bundle is committed.

mod assets;
mod error;
mod import_links;
mod link;
mod origin_sources;
mod query;
mod response;
mod router;
mod view;

pub use error::WebError;
pub use import_links::{GitTextLinks, IndexResult, ProjectIndex};
pub use link::Link;
pub use origin_sources::{ImportTracer, OriginSources};
pub use query::Query;
pub use response::JsonResponse;
pub use router::{
    IndexSearch, ThreadFilter, ThreadSource, add_security_headers, create_router, get_bearer_token,
};
pub use view::{Connection, ThreadView};

/// The address on which `cdg web` listens by default.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7480";
