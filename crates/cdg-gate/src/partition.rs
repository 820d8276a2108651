//! Splits the save of one text file into published and held hunks.

use std::cell::LazyCell;
use std::ops::Range;

use cdg_diff::{Replacement, diff_text_lines};
use rustc_hash::FxHashMap;

use crate::baseline::Baseline;
use crate::changes::{Change, get_touching_blocks, list_changes};
use crate::composition::split_blocks;
use crate::dependencies::{EarlierHold, hold_moves};
use crate::history::{History, Segment, has_received_change};
use crate::inheritance::rebase_segments;
use crate::reason::HoldReason;
use crate::received::ReceivedChanges;
use crate::reformatting::is_reformatting;

/// A change whose exact old and new text a successful edit call, an editor buffer or a cdg command
/// has stated. `old` counts bytes of the previous text on disk, and `new` of the saved text.
pub type Proof = Replacement;

/// What an unproven change of one text file may not undo.
#[derive(Clone, Copy, Debug, Default)]
pub struct Protection<'a> {
    /// The file at the directory's base, without holds. The visible segments form the base text.
    pub segments: &'a [Segment],
    /// The file in each earlier thread in which the directory received a change of it.
    pub earlier_histories: &'a [Vec<Segment>],
    /// The previous text on disk, if the file has a hold. Otherwise that is the base text.
    pub held_text: Option<&'a str>,
    /// Texts to which published text may not return. While another directory follows the branch,
    /// these are the file in git's `HEAD` and index *at the previous scan*. The current ones would
    /// also match a pulled or newly staged change.
    pub baselines: &'a [&'a str],
    /// Whether the file has kept its inode since the previous scan. Git replaces a file, so it cannot
    /// have returned this one to a baseline before another write.
    pub is_written_in_place: bool,
    /// Whether this is the first scan after a new boot ID or mount ID, or after a copy. Any deletion
    /// may then be the result of a lost write.
    pub is_after_restart: bool,
}

/// A block of changed lines.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hunk {
    /// Bytes of the base text.
    pub old: Range<usize>,
    /// Bytes of the saved text.
    pub new: Range<usize>,
    /// `None` for a published hunk.
    pub hold_reason: Option<HoldReason>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    /// All differences between the base text and the saved text, in ascending order.
    pub hunks: Vec<Hunk>,
    /// The base text with only the published hunks applied.
    pub published_text: String,
}

impl Partition {
    /// Returns the reason with the highest precedence, or `None` if no hunk is held.
    pub fn find_hold_reason(&self) -> Option<HoldReason> {
        self.hunks.iter().filter_map(|hunk| hunk.hold_reason).min()
    }

    pub fn has_held_hunks(&self) -> bool {
        self.find_hold_reason().is_some()
    }
}

/// Compares `saved` with the base text, and decides for each hunk whether it is published.
///
/// `proofs` are in ascending order. One that is out of order or out of range proves nothing.
/// The time is O(n log n) in the total length of the texts.
pub fn partition_hunks(saved: &str, protection: &Protection, proofs: &[Proof]) -> Partition {
    let history = History::new(protection.segments);
    let base = history.base.as_str();
    let previous = protection.held_text.unwrap_or(base);
    let held_blocks = (protection.held_text).map_or(Vec::new(), |text| diff_text_lines(base, text));
    let mut blocks = diff_text_lines(base, saved);
    if !held_blocks.is_empty() {
        blocks = split_blocks(blocks, &held_blocks, &diff_text_lines(previous, saved));
    }
    let changes = list_changes(base, saved, &blocks);
    let earlier_hold = EarlierHold::new(base, previous, &held_blocks);
    let proven_text = apply_proofs(previous, saved, proofs);
    let proven_blocks =
        LazyCell::new(|| locate_proven_blocks(previous, &proven_text, &held_blocks));
    let is_fully_proven = held_blocks.is_empty() && proven_text == saved;
    let is_proven = |change: &Change| {
        is_fully_proven
            || (!proofs.is_empty()
                && proven_blocks.get(&change.lines.old) == Some(&change.new_text))
    };
    let is_reformatted = LazyCell::new(|| is_reformatting(base, saved));
    let rebased = (protection.earlier_histories.iter())
        .filter(|earlier| !*is_reformatted || is_reformatting(&History::new(earlier).base, base))
        .map(|earlier| rebase_segments(earlier, base));
    let rebased = Vec::from_iter(rebased);
    let earlier_histories = Vec::from_iter(rebased.iter().map(|segments| History::new(segments)));
    let histories = has_received_change(protection.segments).then_some(&history);
    let histories = histories.into_iter().chain(&earlier_histories);
    let received =
        Vec::from_iter(histories.map(|history| ReceivedChanges::new(history, saved, &changes)));
    let baselines = LazyCell::new(|| {
        let mut texts = protection.baselines.to_vec();
        texts.dedup();
        texts.retain(|&text| text != base);
        let replacing_changes = if protection.is_written_in_place {
            &[]
        } else {
            &changes[..]
        };
        let baselines =
            (texts.into_iter()).map(|text| Baseline::new(text, base, saved, replacing_changes));
        let mut baselines = Vec::from_iter(baselines);
        // Git only returns to a baseline, whereas a formatter also makes whitespace changes of its own.
        baselines.retain(|baseline| {
            !*is_reformatted || changes.iter().all(|change| baseline.is_restored_by(change))
        });
        baselines
    });
    let find_observed_reason = |index: usize, change: &Change| {
        let reason = (received.iter()).find_map(|received| received.find_reason(index));
        if reason.is_some() {
            reason
        } else if (baselines.iter()).any(|baseline| baseline.is_restored_by(change)) {
            Some(HoldReason::ReturnsToBaseline)
        } else {
            let deletes_text = change.list_deleted_texts().any(|text| !text.is_empty());
            (protection.is_after_restart && deletes_text).then_some(HoldReason::DeletesAfterRestart)
        }
    };
    let mut reasons = Vec::from_iter(changes.iter().enumerate().map(|(index, change)| {
        let reason = (!is_proven(change)).then(|| find_observed_reason(index, change));
        (reason.flatten())
            .or_else(|| (earlier_hold.is_continued_by(change)).then_some(HoldReason::ContinuesHold))
    }));
    hold_moves(base, &changes, &mut reasons);

    let hunks = Vec::from_iter(
        changes
            .iter()
            .zip(reasons)
            .map(|(change, hold_reason)| Hunk {
                old: change.lines.old.clone(),
                new: change.lines.new.clone(),
                hold_reason,
            }),
    );
    let published = hunks.iter().filter(|hunk| hunk.hold_reason.is_none());
    let published = published.map(|hunk| (hunk.old.clone(), &saved[hunk.new.clone()]));
    Partition {
        published_text: replace_ranges(base, published),
        hunks,
    }
}

/// Returns the text that the file would have if only the proven changes had happened.
fn apply_proofs(previous: &str, saved: &str, proofs: &[Proof]) -> String {
    let mut end = 0;
    let valid_proofs = proofs.iter().filter_map(|proof| {
        let text = saved.get(proof.new.clone())?;
        (previous.get(proof.old.clone())).filter(|_| end <= proof.old.start)?;
        end = proof.old.end;
        Some((proof.old.clone(), text))
    });
    replace_ranges(previous, valid_proofs)
}

/// Maps the range in the base text of each proven block of lines to its new text. Blocks that overlap
/// held lines have no such range.
fn locate_proven_blocks<'a>(
    previous: &str,
    proven_text: &'a str,
    held_blocks: &[Replacement],
) -> FxHashMap<Range<usize>, &'a str> {
    let blocks = diff_text_lines(previous, proven_text).into_iter();
    let blocks = blocks.filter(|block| {
        let mut touching = get_touching_blocks(held_blocks, |held| &held.new, &block.old).iter();
        touching.all(|held| held.new.end <= block.old.start || block.old.end <= held.new.start)
    });
    let locate_block = |block: Replacement| {
        let count = held_blocks.partition_point(|held| held.new.end <= block.old.start);
        let start = (held_blocks[..count].last()).map_or(block.old.start, |held| {
            held.old.end + (block.old.start - held.new.end)
        });
        (start..start + block.old.len(), &proven_text[block.new])
    };
    blocks.map(locate_block).collect()
}

fn replace_ranges<'a>(
    text: &str,
    replacements: impl Iterator<Item = (Range<usize>, &'a str)>,
) -> String {
    let (mut result, mut offset) = (String::with_capacity(text.len()), 0);
    for (range, new_text) in replacements {
        result.extend([&text[offset..range.start], new_text]);
        offset = range.end;
    }
    result + &text[offset..]
}
