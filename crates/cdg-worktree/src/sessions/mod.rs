//! Turns hook events into linked messages:
//!
//! ```text
//! prompt <- assistant text <- tool call
//!    ^                           ^  (if it starts a subagent)
//!    +-- final reply             +-- assistant text <- tool call
//! ```

mod calls;
mod messages;
mod other_directories;
mod other_threads;
mod state;
mod writer;

pub use calls::parse_unrecorded_path;
pub use state::{CallPhase, InputStatus, OpenCall, PendingLink, Sessions};
pub use writer::SessionWriter;
