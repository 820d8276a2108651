//! Keeps a directory of ordinary files equal to a branch of a thread, and links each change on
//! disk to the message that caused it.
//!
//! ```text
//!  hooks, watcher, commands
//!           |  scan                 drain, attribute, diff
//!  disk ----+--------> spool -------------------------------> store <--> host
//!   ^          (capture)              (record)                  |
//!   +-----------------------------------------------------------+
//!                              checkout
//! ```
//!
//! Edits always come from the disk; hooks only name their cause. Recording never waits for the network.

mod admission;
mod agent_trace;
pub mod agents;
mod allowed_texts;
mod attribution;
mod automatic;
mod blob_collection;
mod capture;
mod cause;
mod clock;
mod command_locks;
pub mod diff;
mod digest;
mod discovery;
mod disk;
mod editor;
mod error;
mod export;
mod file_update;
mod git;
mod git_records;
mod handover;
mod hold_notices;
mod hold_status;
pub mod hooks;
mod json;
mod layout;
mod locks;
mod merging;
mod migration;
mod nested;
mod origins;
mod other_directories;
mod other_threads;
mod overlays;
mod pending_inputs;
mod platform;
mod quarantine;
mod quarantine_digests;
mod ranges;
mod record;
mod renames;
mod resolution;
mod restore;
pub mod revert;
mod sessions;
mod setup;
mod similarity;
mod state_files;
mod thread_claims;
mod threads;
mod transcripts;
mod watch;
mod worktree;

pub use admission::UnrecordedFile;
pub use agent_trace::build_agent_trace;
pub use automatic::{
    disable_repository, enable_repository, find_enabled_project, find_project, list_setup_warnings,
    record_removed_directories,
};
pub use capture::Warning;
pub use cdg_client::holds::{HELD_BRANCH_PREFIX, Hold, is_held_branch, list_holds};
pub use disk::content::encode_mode;
pub use disk::is_within_path;
pub use editor::{EditorBuffer, HeldLines};
pub use error::{Error, Result};
pub use export::export_commit;
pub use git_records::{
    find_last_commit, find_start_record, list_commit_records, list_last_commits,
};
pub use handover::resume_thread;
pub use hold_status::{HoldStatus, ReplacementStatus};
pub use json::replace_lone_surrogates;
pub use layout::Layout;
pub use locks::retry_after_revocation;
pub use origins::TracedSpan;
pub use other_threads::OtherThreads;
pub use pending_inputs::PendingInputs;
pub use quarantine::QUARANTINE_ADVICE;
pub use record::{
    BlockedFile, BranchStatus, CheckoutReport, Departure, ReplacedContent, is_saved_commit_branch,
};
pub use setup::{InitOutcome, clone_thread, find_checkout, fork_worktree, init_worktree};
pub use threads::LocalThread;
pub use transcripts::read_with_transcripts;
pub use watch::{WatchEvent, watch_repository};
pub use worktree::{Worktree, start_sync_driver};
