//! Finds the hunks that must be held because another hunk is.

use cdg_diff::{Replacement, list_words};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::changes::{
    Change, get_touching_blocks, has_equal_block, intersect_ranges, list_line_hashes,
};
use crate::reason::HoldReason;

/// The hunks that were held before the save.
pub(crate) struct EarlierHold<'a> {
    text: &'a str,
    /// From the base to `text`.
    blocks: &'a [Replacement],
    /// The inserted words that the base lacks.
    words: FxHashSet<&'a str>,
    /// The inserted lines, trimmed.
    lines: FxHashSet<&'a str>,
}

impl<'a> EarlierHold<'a> {
    pub fn new(base: &str, text: &'a str, blocks: &'a [Replacement]) -> Self {
        let inserted_texts = blocks.iter().map(|block| &text[block.new.clone()]);
        let lines = inserted_texts
            .clone()
            .flat_map(str::lines)
            .map(str::trim)
            .collect();
        let mut words = FxHashSet::from_iter(inserted_texts.flat_map(list_words));
        if !words.is_empty() {
            list_words(base).for_each(|word| _ = words.remove(word));
        }
        Self {
            text,
            blocks,
            words,
            lines,
        }
    }

    /// Returns whether `change` deletes or inserts anything that the earlier hold does.
    pub fn is_continued_by(&self, change: &Change) -> bool {
        let blocks = get_touching_blocks(self.blocks, |block| &block.old, &change.slide_range);
        let shares_deletion = |block: &Replacement| {
            !change.old_text.is_empty()
                && !intersect_ranges(&block.old, &change.slide_range).is_empty()
        };
        let is_held_line = |line: &str| self.lines.contains(line.trim());
        has_equal_block(blocks, self.text, change)
            || blocks.iter().any(shares_deletion)
            || (!blocks.is_empty() && change.new_text.lines().any(is_held_line))
            || (change.list_inserted_words()).any(|word| self.words.contains(word))
    }
}

/// Text by which the two halves of a move are recognized.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum MovedText<'a> {
    Line(u64),
    /// A word that occurs nowhere outside the hunks.
    Word(&'a str),
}

/// Holds each of `changes` that moves text into or out of a held one. Otherwise dropping the hold
/// would lose the text or duplicate it.
pub(crate) fn hold_moves(base: &str, changes: &[Change], reasons: &mut [Option<HoldReason>]) {
    if reasons.iter().all(Option::is_none) || reasons.iter().all(Option::is_some) {
        return;
    }
    let mut unchanged_words = FxHashSet::default();
    let mut offset = 0;
    for token in changes.iter().flat_map(|change| &change.tokens) {
        unchanged_words.extend(list_words(&base[offset..token.old.start]));
        offset = token.old.end;
    }
    unchanged_words.extend(list_words(&base[offset..]));

    // For each change, the texts that it deletes and those that it inserts.
    let texts = Vec::from_iter(changes.iter().map(|change| {
        let sides = [
            (change.old_text, Vec::from_iter(change.list_deleted_words())),
            (change.new_text, change.list_inserted_words().collect()),
        ];
        sides.map(|(text, mut words)| {
            words.retain(|word| !unchanged_words.contains(word));
            let lines = list_line_hashes(text).map(MovedText::Line);
            FxHashSet::from_iter(lines.chain(words.into_iter().map(MovedText::Word)))
        })
    }));
    let mut indexes = FxHashMap::<(usize, MovedText), Vec<usize>>::default();
    for (index, sides) in texts.iter().enumerate() {
        for side in 0..2 {
            for &text in sides[side].difference(&sides[1 - side]) {
                indexes.entry((side, text)).or_default().push(index);
            }
        }
    }
    let mut pending = Vec::from_iter((0..changes.len()).filter(|&index| reasons[index].is_some()));
    while let Some(index) = pending.pop() {
        for side in 0..2 {
            for &text in texts[index][side].difference(&texts[index][1 - side]) {
                for other in indexes.remove(&(1 - side, text)).unwrap_or_default() {
                    if reasons[other].is_none() {
                        reasons[other] = Some(HoldReason::MovesHeldText);
                        pending.push(other);
                    }
                }
            }
        }
    }
}
