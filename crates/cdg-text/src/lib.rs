//! Text merging, history and blame for one file.
//!
//! A [`Weave`] holds every character that was ever inserted, on any branch, in Fugue order, with
//! the delta that inserted it and the deltas that deleted it. That order does not depend on the
//! version, so every merged version is a filter over one weave, and one snapshot serves them all.
//!
//! Merging follows Eg-walker: to apply a run, the weave selects the version at the run's parents,
//! which gives offsets their meaning. Unlike Eg-walker it keeps no retreat state for each
//! character. Selecting a version changes one count for each affected stretch of deltas and
//! recounts the B-tree leaves that those stretches touched.

mod content;
mod group_index;
mod merge;
mod piece;
mod prefetch;
mod queue;
mod read;
mod snapshot;
mod sort;
mod stretches;
mod tree;
mod view;
mod weave;

pub use content::MAX_CONTENT_LENGTH;
pub use queue::{DamagedSnapshot, Weave};
pub use read::{Deleter, Fragment, Span, TextChange};
pub use snapshot::BlockSource;
use weave::MergedWeave;
pub use weave::SpliceRun;

#[cfg(test)]
mod tests;
