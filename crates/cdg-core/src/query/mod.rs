//! The reads of a [`crate::Document`], one module for each kind.

mod blame;
mod characters;
mod comments;
mod conflicts;
mod diff;
mod files;
mod history;
mod merge_sides;
mod overlaps;
mod redaction;
mod state_hash;
mod transcript;

pub use blame::{BlameOrigin, BlameSpan, ChangeSpan};
pub use characters::{CharacterPosition, CharacterSpan, CharacterTrace};
pub use comments::Comment;
pub use conflicts::{Conflict, ConflictKind};
pub use diff::FileDiff;
pub use files::{FileReader, OriginSpan};
pub use history::HistoryFilter;
pub use redaction::Redaction;
pub use state_hash::StateHash;
pub use transcript::Message;
