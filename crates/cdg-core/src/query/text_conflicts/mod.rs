//! Conflicts within the text of a file. `docs/reference/data-model.md` defines them.

mod character_map;
mod crossed_deletions;
mod details;
mod duplicates;
mod edit_map;
mod edit_planning;
mod excerpts;
mod later_edits;
mod line_breaks;
mod line_counts;
mod lost_lines;
mod lost_text;
mod markers;
mod merge_check;
mod merge_edits;
mod mismatches;
mod overlap_finder;
mod overlaps;
mod repairs;
mod side_texts;
pub(super) mod three_way;
mod unshared_edits;
mod windows;

pub use details::{ConflictDetail, ConflictSide};
pub(super) use excerpts::compute_visible_range;
pub(super) use later_edits::{list_edits, list_revivals};
pub(super) use line_counts::{LineBounds, LineEvidence, count_lines};
pub use markers::MarkedText;
pub(crate) use merge_check::FileCheck;
pub(crate) use merge_edits::MergeEdit;
pub(super) use overlap_finder::Overlap;
pub(super) use overlaps::{FileOverlaps, OverlapQuery};
pub(super) use repairs::list_repairs;
