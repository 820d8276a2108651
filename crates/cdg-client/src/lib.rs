//! The local store and the public replica API.
//!
//! A [`Store`] holds the durable bytes of one thread. A [`Replica`] reads and edits them through a
//! `cdg_core` document. Neither ever waits for the network.
//!
//! ```
//! use cdg_client::Replica;
//! use cdg_core::Unit;
//! use cdg_delta::{FileMode, Role};
//!
//! # let directory = tempfile::tempdir()?;
//! let mut replica = Replica::open(directory.path(), "project/thread", "joelle")?;
//! let prompt = replica.write(|transaction| {
//!     let prompt = transaction.append_message(Role::User, "Add a greeting", None, None)?;
//!     transaction.set_cause(Some(prompt), false)?;
//!     transaction.create_file("greeting.txt", "hello", FileMode::Regular)?;
//!     Ok(prompt)
//! })?;
//!
//! let head = replica.get_head()?;
//! let spans = replica.read()?.blame_file(&head, "greeting.txt", 0, Some(1), Unit::Scalar)?;
//! assert_eq!(spans[0].message, prompt);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod checkpoint;
mod error;
mod head_view_slot;
mod heap_prefault;
pub mod holds;
mod login;
mod maintenance;
mod origins;
mod parent_message;
mod replica;
mod store;
pub mod sync;
mod thread_priority;
mod verify;

pub use cdg_core::ErrorKind;
pub use error::Error;
pub use login::{Login, get_config_directory};
pub use maintenance::Maintenance;
pub use origins::{
    Authorship, ThreadSource, TracedSpan, Uploaded, find_message_relayer, find_newest_character,
    format_rename_id, trace_deletions, trace_line_deletions, trace_stored_origins,
};
pub use parent_message::{InvalidParentMessage, PARENT_MESSAGE_VARIABLE, find_parent_message};
pub use replica::{Replica, TranscriptFetcher, WriteRequest, get_default_author};
pub use store::{
    ActorState, Batch, Commit, Counts, ErasedDigest, FRAGMENT_BYTES, Fence, Lease, LeaseKind,
    Listener, NewChunks, PENDING_PREFIX, RequestKey, Retirement, SpaceCheck, Store, StoreError,
    Upload, find_digest_matches, register_vfs, revoke_retirement,
};
pub use verify::{VerifyReport, verify_store};

/// Every read of a thread's state and history.
pub type Document = cdg_core::Document<Store>;
/// Any number of writes that are saved atomically.
pub type Transaction<'a> = cdg_core::Transaction<'a, Store>;
