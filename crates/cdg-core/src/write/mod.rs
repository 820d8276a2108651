//! Turns writes into runs.

mod files;
mod merge;
mod transaction;
mod writer;

pub use files::MAX_FILE_LENGTH;
pub use transaction::{Commit, Transaction};
pub use writer::{Writer, has_actor_tag};
