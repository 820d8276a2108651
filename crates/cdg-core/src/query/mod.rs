//! The reads of a [`crate::Document`], one module for each kind.

mod anchors;
mod blame;
mod characters;
mod comment_copies;
mod comments;
mod concurrent_moves;
mod conflicts;
mod copies;
mod diff;
mod duplicate_files;
mod file_index;
mod file_writes;
mod files;
mod history;
mod line_deletions;
mod lines;
mod merge_plan;
mod merge_sides;
mod merge_writes;
mod message_edits;
mod path_merge;
mod redaction;
mod removed_files;
mod state_hash;
mod text_conflicts;
mod text_fragments;
mod timeline;
mod transcript;

pub use blame::{BlameOrigin, BlameSpan, ChangeSpan};
pub use characters::{CharacterPosition, CharacterSpan, CharacterTrace};
pub use comments::Comment;
pub use conflicts::{Conflict, ConflictKind, ConflictPaths};
pub use diff::FileDiff;
pub use file_writes::FileWrites;
pub use files::{FileReader, OriginSpan};
pub use history::HistoryFilter;
pub use line_deletions::LineDeletion;
pub(crate) use merge_plan::MergeCheck;
pub(crate) use merge_writes::{MIN_USER_ACTOR, encode_replacement};
pub use message_edits::MessageEdit;
pub use path_merge::{GitBases, GitChange};
pub use redaction::{
    BlobPatterns, Occurrences, Redaction, Remnant, SearchGap, SearchedBlobs, TextBounds,
};
pub use removed_files::RemovedFile;
pub use state_hash::StateHash;
pub use text_conflicts::{ConflictDetail, ConflictSide, MarkedText};
pub use text_fragments::TextFragment;
pub use timeline::Timeline;
pub use transcript::Message;

/// Sorts `ranges`, and joins those that touch.
fn join_ranges<T: Ord + Copy>(ranges: &mut Vec<std::ops::Range<T>>) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, range| {
        let is_touching = next.start <= range.end;
        if is_touching {
            range.end = range.end.max(next.end);
        }
        is_touching
    });
}
