//! The state of a thread as a function of its deltas.
//!
//! A [`Document`] ingests run headers and answers queries at any version. It does no I/O: it reads
//! chunks, blobs and snapshots through a [`Source`], and only those that a query needs.
//!
//! | Module | Job |
//! | --- | --- |
//! | `index` | what the headers say: graph, branch heads, file registers, messages |
//! | `checkpoint` | the index as bytes, so that a new process need not ingest old headers |
//! | `tree` | the visible files and their paths at one version |
//! | `cache` | decoded chunks and merged files, under a memory budget |
//! | `head_view` | the merge of another machine, for reads until this document has merged |
//! | `query` | every read |
//! | `write` | [`Transaction`], which validates writes and turns them into runs |
//!
//! `docs/reference/data-model.md` defines the semantics.

mod cache;
mod checkpoint;
mod document;
mod error;
mod head_view;
mod index;
mod memory;
mod options;
mod query;
mod source;
mod tree;
mod unit;
mod write;

pub use cdg_delta::MAIN_BRANCH;
pub use cdg_text::{BlockSource, Snapshot};
pub use document::Document;
pub use error::SourceError;
pub use error::{Error, ErrorKind, Result};
pub use head_view::{ENGINE_VERSION, HeadView, HeadViewBuilder, HeadViewKey, HeadViewStatus};
pub use memory::MemorySource;
pub use options::Options;
pub use query::{
    BlameOrigin, BlameSpan, ChangeSpan, CharacterPosition, CharacterSpan, CharacterTrace, Comment,
    Conflict, ConflictDetail, ConflictKind, ConflictPaths, ConflictSide, FileDiff, FileReader,
    FileWrite, FileWrites, GitBases, GitChange, HistoryFilter, LineDeletion, MarkedText, Message,
    MessageEdit, Occurrences, OriginSpan, Redaction, Remnant, RemovedFile, SearchGap,
    SearchedBlobs, StateHash, TextBounds, TextFragment, Timeline, WriteKind,
};
pub use source::Source;
pub use tree::{FileEntry, MAX_NAME_BYTES};

/// Starts the name of each branch on which a working directory holds changes back from another
/// branch. Such a branch ends with a message, or when it is merged.
pub const HELD_BRANCH_PREFIX: &str = "held/";
pub use unit::Unit;
pub use write::{Commit, MAX_FILE_LENGTH, Transaction, Writer, has_actor_tag};
