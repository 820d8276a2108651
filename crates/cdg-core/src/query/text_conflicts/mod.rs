//! Conflicts within the text of a file. `docs/data-model.md` defines them.

mod details;
mod duplicates;
mod edit_map;
mod excerpts;
mod later_edits;
mod line_breaks;
mod line_counts;
mod markers;
mod merge_check;
mod mismatches;
mod overlap_finder;
mod overlaps;
mod repairs;
mod side_texts;
pub(super) mod three_way;

pub use details::{ConflictDetail, ConflictSide};
pub(super) use later_edits::list_edits;
pub(super) use line_counts::{LineBounds, LineEvidence};
pub use markers::MarkedText;
pub(crate) use merge_check::FileCheck;
pub(super) use overlap_finder::Overlap;
pub(super) use overlaps::FileOverlaps;
pub(super) use repairs::list_repairs;
