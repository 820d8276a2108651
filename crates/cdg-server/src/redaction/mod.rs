//! Searches the threads of a project for secrets, and redacts them.
//!
//! ```text
//! cdg redact --text ---------> searches ---+
//! changed threads, sweep ----> background -+--> scanner --> worker process: download, search, upload
//! downloads, index queries --> on_demand --+
//! ```
//!
//! Each node scans the shards that it leads. The worker is an ordinary client, so no upload waits
//! for it. A checkpoint in the shard records each scanned thread, and lets a new leader resume.
//! Until then the host withholds the thread's earlier entries; see [`cdg_host::Sweep`].
//! After the threads, the client has `blobs` find the text in the blobs that no thread names.

mod background;
mod blobs;
mod client;
mod on_demand;
mod partial_changes;
mod scanner;
mod searches;
mod service;
mod settings;
mod sweep;
mod wire;
mod worker;

pub use self::blobs::BlobMatch;
pub(crate) use self::blobs::BlobQuery;
pub use self::client::{erase_blob_matches, poll_project_search, search_blobs, search_project};
pub(crate) use self::scanner::count_scanned_copies;
pub(crate) use self::service::RedactionService;
pub use self::settings::{RedactionSettings, fetch_redaction_settings};
pub(crate) use self::wire::SearchPoll;
pub use self::wire::{Search, ThreadReport};
pub use self::worker::run_scan_worker;
