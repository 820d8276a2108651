//! The project index: a cache on each node that finds threads by their prompts and by the lines that
//! they wrote. `docs/guides/search.md` describes its behavior.
//!
//! ```text
//! node --revisions--> catch_up --> schedule --> source --> extraction --> storage --records--> alignment (client)
//! ```

mod alignment;
mod catch_up;
mod character_link;
mod checkpoint;
mod connection;
mod delta_times;
mod document_cache;
mod download;
mod extraction;
mod import_sources;
mod imported_links;
mod messages;
mod query;
mod record;
mod schedule;
mod source;
mod storage;
mod words;
mod worker;

pub use alignment::{Alignment, CommitFile, LineLinks, ShorteningLink};
pub use character_link::{CharacterLink, ThreadDepth, deduplicate_links};
pub use download::{SYNC_TIMEOUT, download_thread};
pub use extraction::IMPORT_AUTHOR;
pub use imported_links::ImportedCharacter;
pub use messages::{Backlog, ShardState, WorkerInput, WorkerOutput};
pub use query::{Answer, Coverage, Filter, MAX_RESULT_COUNT, Query, Scope};
pub use record::{
    Cause, FileRecord, MessageRecord, ThreadRecord, VersionCommits, compute_fingerprint,
    hash_content,
};
pub use worker::{clear_attempts, run_worker};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Encoding(#[from] postcard::Error),
    #[error(transparent)]
    Storage(#[from] tantivy::TantivyError),
    #[error(transparent)]
    Sync(#[from] cdg_client::sync::SyncError),
    #[error(transparent)]
    Store(#[from] cdg_client::StoreError),
    #[error(transparent)]
    Replica(#[from] cdg_client::Error),
    #[error(transparent)]
    Document(#[from] cdg_core::Error),
    #[error(transparent)]
    ThreadName(#[from] cdg_wire::ThreadNameError),
    #[error(transparent)]
    Chunk(#[from] cdg_delta::DecodeError),
    #[error("the node cannot read the thread's log at offset {offset}")]
    UnreadableLog { offset: u64 },
    #[error("the checksum of an index file is wrong")]
    Checksum,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;
