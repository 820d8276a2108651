//! The hunks between the base text and the saved text.

use std::ops::Range;

use cdg_diff::{Replacement, diff_tokens, hash_line, is_word_character, list_words};

/// A block of changed lines.
pub(crate) struct Change<'a> {
    pub lines: Replacement,
    pub old_text: &'a str,
    pub new_text: &'a str,
    /// The changed tokens within `lines`.
    pub tokens: Vec<Replacement>,
    /// The range of the base that contains every equivalent position of the hunk. Beside equal
    /// lines, a diff chooses one of these positions arbitrarily.
    pub slide_range: Range<usize>,
    base: &'a str,
    saved: &'a str,
}

impl<'a> Change<'a> {
    pub fn list_deleted_texts(&self) -> impl Iterator<Item = &'a str> {
        (self.tokens.iter()).map(|token| &self.base[token.old.clone()])
    }

    pub fn list_inserted_texts(&self) -> impl Iterator<Item = &'a str> {
        (self.tokens.iter()).map(|token| &self.saved[token.new.clone()])
    }

    pub fn list_deleted_words(&self) -> impl Iterator<Item = &'a str> {
        self.list_deleted_texts().flat_map(list_words)
    }

    pub fn list_inserted_words(&self) -> impl Iterator<Item = &'a str> {
        self.list_inserted_texts().flat_map(list_words)
    }
}

/// `blocks` are the changed lines from `base` to `saved`.
pub(crate) fn list_changes<'a>(
    base: &'a str,
    saved: &'a str,
    blocks: &[Replacement],
) -> Vec<Change<'a>> {
    let create_change = |(index, lines): (usize, &Replacement)| {
        let previous_end = blocks[..index].last().map_or(0, |block| block.old.end);
        let next_start = (blocks.get(index + 1)).map_or(base.len(), |block| block.old.start);
        let limits = [lines.old.start - previous_end, next_start - lines.old.end];
        let [up, down] = match (lines.old.is_empty(), lines.new.is_empty()) {
            (true, _) => measure_slide(saved, &lines.new, limits),
            (_, true) => measure_slide(base, &lines.old, limits),
            _ => [0, 0],
        };
        Change {
            lines: lines.clone(),
            old_text: &base[lines.old.clone()],
            new_text: &saved[lines.new.clone()],
            tokens: diff_tokens(base, saved, lines),
            slide_range: lines.old.start - up..lines.old.end + down,
            base,
            saved,
        }
    };
    blocks.iter().enumerate().map(create_change).collect()
}

/// Returns by how many bytes of whole lines `range` can move up and down in `text`, at most by
/// `limits`, so that deleting it has the same result.
fn measure_slide(text: &str, range: &Range<usize>, limits: [usize; 2]) -> [usize; 2] {
    let bytes = text.as_bytes();
    let is_line_start = |offset: usize| offset == 0 || bytes[offset - 1] == b'\n';
    let is_aligned = |start: usize| is_line_start(start) && is_line_start(start + range.len());
    let up = (1..=limits[0])
        .take_while(|distance| bytes[range.start - distance] == bytes[range.end - distance])
        .filter(|distance| is_aligned(range.start - distance));
    let down = (1..=limits[1])
        .take_while(|distance| bytes[range.start + distance - 1] == bytes[range.end + distance - 1])
        .filter(|distance| is_aligned(range.start + distance));
    [up.last().unwrap_or(0), down.last().unwrap_or(0)]
}

/// Lists the hash of each line of `text` that has a word. Whitespace does not affect a hash.
pub(crate) fn list_line_hashes(text: &str) -> impl Iterator<Item = u64> {
    let lines = text.lines().filter(|line| line.contains(is_word_character));
    lines.map(hash_line)
}

/// Returns those of the ascending `blocks` whose range overlaps `range` or touches one of its ends.
pub(crate) fn get_touching_blocks<'a>(
    blocks: &'a [Replacement],
    get_range: fn(&Replacement) -> &Range<usize>,
    range: &Range<usize>,
) -> &'a [Replacement] {
    let start = blocks.partition_point(|block| get_range(block).end < range.start);
    let end = blocks.partition_point(|block| get_range(block).start <= range.end);
    &blocks[start..end]
}

/// Returns whether `blocks`, which lead from the base to `text`, include a block equal to `change`.
pub(crate) fn has_equal_block(blocks: &[Replacement], text: &str, change: &Change) -> bool {
    get_touching_blocks(blocks, |block| &block.old, &change.lines.old)
        .iter()
        .any(|block| block.old == change.lines.old && text[block.new.clone()] == *change.new_text)
}

pub(crate) fn intersect_ranges(first: &Range<usize>, second: &Range<usize>) -> Range<usize> {
    let start = first.start.max(second.start);
    start..first.end.min(second.end).max(start)
}
