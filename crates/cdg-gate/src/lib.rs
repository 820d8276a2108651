//! Decides which changes of a working directory are published, and which are held.
//!
//! A stale save, a git command and a deliberate edit can leave identical bytes, so the gate does not
//! infer intent. It enforces one invariant: **no change without a proof undoes a received change.**
//! A received change is one that cdg wrote over the directory's files.
//!
//! The crate has no I/O and no clock, and its inputs have no causes or git labels. A wrong label
//! therefore cannot break the invariant. `docs/checkouts.md` describes the rules for users.
//!
//! | Module | Job |
//! | --- | --- |
//! | `partition` | [`partition_hunks`], which applies all rules to one text file |
//! | `history` | the base text with its tombstones, and who inserted and deleted each part |
//! | `inheritance` | applies the file's history in an earlier thread to the base text |
//! | `changes` | hunks, and the positions at which a diff could equally have reported them |
//! | `composition` | keeps an edit apart from the held lines beside it |
//! | `received` | whether a hunk undoes a received change |
//! | `reversals` | exact reversals, which protect whitespace and do not depend on the diff's alignment |
//! | `reformatting` | which received changes a save that changes only whitespace can undo |
//! | `baseline` | whether a hunk returns published text to a baseline, such as git's `HEAD` |
//! | `replacements` | [`RemovedLines`], for the published saves that may follow such a return |
//! | `dependencies` | the hunks that must be held together with another |
//! | `files` | [`decide_file_change`], for creations, removals, paths, modes and binary content |

mod baseline;
mod changes;
mod composition;
mod dependencies;
mod files;
mod history;
mod inheritance;
mod partition;
mod reason;
mod received;
mod reformatting;
mod replacements;
mod reversals;

pub use files::{FileChange, FileProtection, decide_file_change};
pub use history::{Provenance, Segment, has_received_change};
pub use partition::{Hunk, Partition, Proof, Protection, partition_hunks};
pub use reason::HoldReason;
pub use reformatting::is_reformatting;
pub use replacements::RemovedLines;
