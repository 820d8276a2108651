//! Text merging, history and blame for one file.
//!
//! A [`Weave`] holds every character that was ever inserted, on any branch, in Fugue order, with
//! the delta that inserted it and the deltas that deleted or revived it. That order does not depend on the
//! version, so every merged version is a filter over one weave, and one snapshot serves them all.
//!
//! Merging follows Eg-walker: the weave selects the version at a run's parents, which gives its
//! offsets their meaning. Unlike Eg-walker it keeps no retreat state for each character. Selecting
//! a version changes one count for each affected stretch of deltas, and recounts the B-tree leaves
//! that those stretches touched.
//!
//! | Module | Job |
//! | --- | --- |
//! | `queue` | groups unmerged runs into linear segments |
//! | `patch` | reduces a segment to its effect, without the file |
//! | `merge` | applies patches: one at a time in the tree, or many at once through `bulk` |
//! | `tree` | the pieces, counted at the selected version |
//! | `block` | the packed form of a leaf, in memory or in a snapshot |
//! | `content` | the inserted text, in pages |
//! | `view` | reads before the merge, through the result of another machine |

mod block;
mod bulk;
mod column;
mod content;
mod memory;
mod merge;
mod patch;
mod piece;
mod queue;
mod read;
mod recent_fragments;
mod snapshot;
mod storage;
mod stretches;
mod text_page;
mod tree;
mod view;
mod weave;

pub use content::MAX_CONTENT_LENGTH;
pub use queue::SpliceRun;
pub use read::{CancelledDeletion, Deleter, Fragment, Span, TextChange};
pub use recent_fragments::Ancestor;
pub use storage::{BlockSource, DamagedSnapshot, Snapshot};
pub use view::{FileView, ViewEncoder, ViewReader, ViewVersion};
pub use weave::Weave;

type Result<T> = std::result::Result<T, DamagedSnapshot>;

#[cfg(test)]
mod tests;
