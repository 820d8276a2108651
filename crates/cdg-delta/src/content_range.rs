//! Ranges of a delta's text and of a blob, as a redaction names them.

use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::BlobId;

/// A range of Unicode scalar values in an actor's text, counted from the text of `delta` on.
///
/// A range lies within the text of one save. Runs are only ever cut between saves, so the run that
/// holds `delta` holds the whole range. Joining hides where a save ends, so a new range must lie
/// within the text of `delta` itself, as those of [`Run::locate_text`] do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TextRange {
    pub delta: DeltaId,
    pub offset: u32,
    pub length: u32,
}

/// A range of a blob. The blob keeps its ID when the range is redacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobRange {
    pub blob: BlobId,
    /// Whether `offset` and `length` count Unicode scalar values instead of bytes.
    pub is_text: bool,
    pub offset: u32,
    pub length: u32,
}

/// Sorts `ranges`, and joins those that overlap or touch.
pub fn join_ranges<T: Ord + Copy>(ranges: &mut Vec<std::ops::Range<T>>) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, range| {
        let is_touching = next.start <= range.end;
        if is_touching {
            range.end = range.end.max(next.end);
        }
        is_touching
    });
}
