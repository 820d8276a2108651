//! Turns two texts into splices: first by line, then by token within each changed block.
//!
//! A minimal character diff would keep the shared letters of two different identifiers, and a
//! concurrent merge would then produce a third. Replacing whole lines would give unchanged
//! characters a new origin. Tokens avoid both.

mod line_groups;
mod segments;
mod words;

use std::ops::Range;

use imara_diff::{Algorithm, Diff, InternedInput};
use rustc_hash::FxHashSet;

use segments::diff_in_segments;
pub use words::{
    hash_line, is_word_character, list_line_ranges, list_word_ranges, list_words, mentions_name,
};

/// `(offset, delete_count, text)` in Unicode scalar values. Splices apply in order.
pub type TextEdit<'a> = (u64, u64, &'a str);

/// Corresponding ranges of the old and the new sequence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replacement {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

pub fn compute_splices<'a>(old: &str, new: &'a str) -> Vec<TextEdit<'a>> {
    convert_to_splices(old, new, diff_text(old, new))
}

/// Returns one splice for each of `replacements`, which are ascending byte ranges.
pub fn convert_to_splices<'a>(
    old: &str,
    new: &'a str,
    replacements: impl IntoIterator<Item = Replacement>,
) -> Vec<TextEdit<'a>> {
    let (mut byte_offset, mut scalar_offset) = (0, 0);
    let convert = |replacement: Replacement| {
        scalar_offset += new[byte_offset..replacement.new.start].chars().count() as u64;
        byte_offset = replacement.new.start;
        let delete_count = old[replacement.old].chars().count() as u64;
        (scalar_offset, delete_count, &new[replacement.new])
    };
    replacements.into_iter().map(convert).collect()
}

/// Returns the changed byte ranges, in ascending order.
pub fn diff_text(old: &str, new: &str) -> Vec<Replacement> {
    let mut replacements = Vec::new();
    for block in diff_text_lines(old, new) {
        if block.old.is_empty()
            || block.new.is_empty()
            || is_rewritten(&old[block.old.clone()], &new[block.new.clone()])
        {
            replacements.push(block);
            continue;
        }
        let changes = diff_tokens(old, new, &block);
        keep_first_line_breaks(&changes, &old[..block.old.end], &mut replacements);
    }
    replacements
}

/// Returns the byte ranges of the changed blocks of whole lines, in ascending order.
pub fn diff_text_lines(old: &str, new: &str) -> Vec<Replacement> {
    let old_lines: Vec<&str> = old.split_inclusive('\n').collect();
    let new_lines: Vec<&str> = new.split_inclusive('\n').collect();
    let blocks = diff_lines(&old_lines, &new_lines);
    convert_to_bytes(blocks, (0, &old_lines), (0, &new_lines))
}

/// Returns the byte ranges of the changed tokens within `block`, in ascending order.
pub fn diff_tokens(old: &str, new: &str, block: &Replacement) -> Vec<Replacement> {
    if block.old.is_empty() || block.new.is_empty() {
        return vec![block.clone()];
    }
    let old_tokens = split_tokens(&old[block.old.clone()]);
    let new_tokens = split_tokens(&new[block.new.clone()]);
    convert_to_bytes(
        diff_in_segments(&old_tokens, &new_tokens, diff_token_segment),
        (block.old.start, &old_tokens),
        (block.new.start, &new_tokens),
    )
}

/// Returns whether each text starts with a word, and they share none. If a line break were kept, a
/// line that is inserted concurrently before the old text could follow the new text on its line.
fn is_rewritten(old: &str, new: &str) -> bool {
    [old, new]
        .iter()
        .all(|text| text.starts_with(is_word_character))
        && {
            let old_words = FxHashSet::from_iter(list_words(old));
            !list_words(new).any(|word| old_words.contains(word))
        }
}

/// Splits each replacement from inside one line to the end of a later one, so that it deletes the
/// later lines whole. A line that is inserted concurrently between them then stays a line of its own.
fn keep_first_line_breaks(changes: &[Replacement], old: &str, output: &mut Vec<Replacement>) {
    for (
        index,
        Replacement {
            old: deleted,
            new: inserted,
        },
    ) in changes.iter().cloned().enumerate()
    {
        let kept = &old[deleted.end
            ..changes
                .get(index + 1)
                .map_or(old.len(), |next| next.old.start)];
        if let Some(ending) = ["\n", "\r\n"]
            .into_iter()
            .find(|ending| kept.starts_with(ending))
            && let Some(length) = old[deleted.clone()].find(ending)
        {
            let (line_end, new_end) = (deleted.start + length, inserted.end + ending.len());
            if length > 0 || !inserted.is_empty() {
                output.push(Replacement {
                    old: deleted.start..line_end,
                    new: inserted,
                });
            }
            output.push(Replacement {
                old: line_end + ending.len()..deleted.end + ending.len(),
                new: new_end..new_end,
            });
        } else {
            output.push(Replacement {
                old: deleted,
                new: inserted,
            });
        }
    }
}

/// Returns the changed ranges of line indexes, in ascending order.
pub fn diff_lines(old: &[&str], new: &[&str]) -> Vec<Replacement> {
    diff_in_segments(old, new, diff_line_segment)
}

fn diff_line_segment(old: &[&str], new: &[&str]) -> Vec<Replacement> {
    let input = intern_items(old, new);
    let mut diff = Diff::compute(Algorithm::Histogram, &input);
    diff.postprocess_lines(&input);
    list_replacements(&diff)
}

/// Aligns the tokens other than whitespace, and then keeps equal whitespace beside them.
/// Aligning all tokens at once would match spaces in preference to words.
fn diff_token_segment(old: &[&str], new: &[&str]) -> Vec<Replacement> {
    let matches = match_tokens(old, new);
    let groups = line_groups::group_lines(old, new, &matches);
    let is_in_group = |(old_index, new_index): &(usize, usize)| {
        let index = groups.partition_point(|group| group.old.end <= *old_index);
        (groups.get(index))
            .is_some_and(|group| group.old.contains(old_index) && group.new.contains(new_index))
    };
    let whole = Replacement {
        old: 0..old.len(),
        new: 0..new.len(),
    };
    if matches.iter().all(is_in_group) {
        return list_gaps(&whole, matches)
            .filter_map(|gap| trim_equal_ends(gap, old, new))
            .collect();
    }
    let mut kept_tokens = Vec::new();
    for group in groups {
        let matches = match_tokens(&old[group.old.clone()], &new[group.new.clone()]).into_iter();
        let matches = matches.map(|(old, new)| (group.old.start + old, group.new.start + new));
        let changes = list_gaps(&group, matches).filter_map(|gap| trim_equal_ends(gap, old, new));
        let (mut old_start, mut new_start) = (group.old.start, group.new.start);
        for change in changes {
            kept_tokens.extend((old_start..change.old.start).zip(new_start..));
            (old_start, new_start) = (change.old.end, change.new.end);
        }
        kept_tokens.extend((old_start..group.old.end).zip(new_start..));
    }
    list_gaps(&whole, kept_tokens).collect()
}

/// Returns the ascending indexes of the tokens other than whitespace that stay.
fn match_tokens(old: &[&str], new: &[&str]) -> Vec<(usize, usize)> {
    let anchors = line_groups::match_line_starts(old, new);
    let whole = Replacement {
        old: 0..old.len(),
        new: 0..new.len(),
    };
    let mut matches = anchors.clone();
    for gap in list_gaps(&whole, anchors) {
        let gap_matches =
            match_most_tokens(&old[gap.old.clone()], &new[gap.new.clone()]).into_iter();
        matches.extend(gap_matches.map(|(old, new)| (gap.old.start + old, gap.new.start + new)));
    }
    matches.sort_unstable();
    matches
}

/// As [`match_tokens`], by a minimal diff.
fn match_most_tokens(old: &[&str], new: &[&str]) -> Vec<(usize, usize)> {
    fn select_words<'a>(tokens: &[&'a str]) -> (Vec<usize>, Vec<&'a str>) {
        let indexed = tokens.iter().copied().enumerate();
        indexed
            .filter(|(_, token)| !token.trim_start().is_empty())
            .unzip()
    }
    let (old_indexes, old_words) = select_words(old);
    let (new_indexes, new_words) = select_words(new);
    let input = intern_items(&old_words, &new_words);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_no_heuristic(&input);

    let old_matches = (0..)
        .zip(old_indexes)
        .filter(|(word, _)| !diff.is_removed(*word));
    let new_matches = (0..)
        .zip(new_indexes)
        .filter(|(word, _)| !diff.is_added(*word));
    old_matches
        .zip(new_matches)
        .map(|(old, new)| (old.1, new.1))
        .collect()
}

/// Lists the non-empty parts of `range` between ascending pairs of matching indexes.
fn list_gaps(
    range: &Replacement,
    matches: impl IntoIterator<Item = (usize, usize)>,
) -> impl Iterator<Item = Replacement> {
    let (mut old_start, mut new_start) = (range.old.start, range.new.start);
    let ends = matches.into_iter().chain([(range.old.end, range.new.end)]);
    ends.filter_map(move |(old_end, new_end)| {
        let (old, new) = (old_start..old_end, new_start..new_end);
        (old_start, new_start) = (old_end + 1, new_end + 1);
        (!old.is_empty() || !new.is_empty()).then_some(Replacement { old, new })
    })
}

fn trim_equal_ends(mut gap: Replacement, old: &[&str], new: &[&str]) -> Option<Replacement> {
    let is_equal = |(old_index, new_index): &(usize, usize)| old[*old_index] == new[*new_index];
    let prefix_count = gap
        .old
        .clone()
        .zip(gap.new.clone())
        .take_while(is_equal)
        .count();
    gap.old.start += prefix_count;
    gap.new.start += prefix_count;
    let reversed = gap.old.clone().rev().zip(gap.new.clone().rev());
    let suffix_count = reversed.take_while(is_equal).count();
    gap.old.end -= suffix_count;
    gap.new.end -= suffix_count;
    (!gap.old.is_empty() || !gap.new.is_empty()).then_some(gap)
}

fn intern_items<'a>(old: &[&'a str], new: &[&'a str]) -> InternedInput<&'a str> {
    let mut input = InternedInput::default();
    input.update_before(old.iter().copied());
    input.update_after(new.iter().copied());
    input
}

fn list_replacements(diff: &Diff) -> Vec<Replacement> {
    let widen = |range: Range<u32>| range.start as usize..range.end as usize;
    let convert = |hunk: imara_diff::Hunk| Replacement {
        old: widen(hunk.before),
        new: widen(hunk.after),
    };
    diff.hunks().map(convert).collect()
}

/// Converts ranges of item indexes to byte ranges. Each side is `(first byte offset, items)`.
fn convert_to_bytes(
    mut replacements: Vec<Replacement>,
    old: (usize, &[&str]),
    new: (usize, &[&str]),
) -> Vec<Replacement> {
    let list_offsets = |(start, items): (usize, &[&str])| -> Vec<usize> {
        let ends = items.iter().scan(start, |offset, item| {
            *offset += item.len();
            Some(*offset)
        });
        std::iter::once(start).chain(ends).collect()
    };
    let (old_offsets, new_offsets) = (list_offsets(old), list_offsets(new));
    for Replacement { old, new } in &mut replacements {
        *old = old_offsets[old.start]..old_offsets[old.end];
        *new = new_offsets[new.start]..new_offsets[new.end];
    }
    replacements
}

/// Returns whether `character` modifies the one before it: a combining mark, a variation
/// selector, a skin tone or a joiner.
fn is_modifier(character: char) -> bool {
    !character.is_ascii()
        && (unicode_normalization::char::is_combining_mark(character)
            || matches!(character, ZERO_WIDTH_JOINER | '\u{1f3fb}'..='\u{1f3ff}'))
}

const ZERO_WIDTH_JOINER: char = '\u{200d}';

/// A token is a word or one other character, with its modifiers.
pub fn split_tokens(text: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    let (mut start, mut is_in_word, mut previous) = (0, false, '\0');
    for (offset, character) in text.char_indices() {
        let is_word = is_word_character(character);
        let continues_token =
            (is_word && is_in_word) || is_modifier(character) || previous == ZERO_WIDTH_JOINER;
        if !continues_token {
            tokens.extend((offset > start).then(|| &text[start..offset]));
            (start, is_in_word) = (offset, is_word);
        }
        previous = character;
    }
    tokens.push(&text[start..]);
    tokens
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn changes_only_the_tokens_that_differ() {
        let cases: &[(&str, &str, &[TextEdit])] = &[
            ("f(a,b)\n", "f(a, b)\n", &[(4, 0, " ")]),
            (
                "user_count = 1\n",
                "user_total = 1\n",
                &[(0, 10, "user_total")],
            ),
            ("a\nc\n", "a\nb\nc\n", &[(2, 0, "b\n")]),
            ("a\nb\n", "a\r\nb\r\n", &[(1, 0, "\r"), (4, 0, "\r")]),
            ("  x\n", "    x\n", &[(2, 0, "  ")]),
            ("😀 = 7", "😀 = 9", &[(4, 1, "9")]),
            ("👍🏽", "👍🏿", &[(0, 2, "👍🏿")]),
            (" one two\n", " three four\n", &[(1, 7, "three four")]),
            ("one two\n", "three four\n", &[(0, 8, "three four\n")]),
            ("a = 1\nb\n", "a = 2\n", &[(4, 1, "2"), (6, 2, "")]),
            ("f(a, b)", "f(\n a,\n b)", &[(2, 0, "\n "), (6, 0, "\n")]),
            ("same", "same", &[]),
            (
                "let n = 30\n",
                "let p = 30\nlet n = 60\n",
                &[(0, 0, "let p = 30\n"), (19, 2, "60")],
            ),
            (
                "N = 30\n",
                "N = 60\nP = 30\n",
                &[(4, 2, "60"), (7, 0, "P = 30\n")],
            ),
            (
                "N = 30\n",
                "P = 30\nN = 60\n",
                &[(0, 0, "P = 30\n"), (11, 2, "60")],
            ),
        ];
        for (old, new, expected) in cases {
            assert_eq!(compute_splices(old, new), *expected, "{old:?} to {new:?}");
        }
    }

    #[test]
    fn large_texts_keep_their_unchanged_tokens() {
        const COUNT: usize = 100_000;
        for (seed, separator, vocabulary_size, change_probability) in [
            (1, "\n", u32::MAX, 0.5),
            (2, ",", 100, 0.01),
            (3, "\n", 100, 0.01),
            (4, ",\n", 1000, 1.0),
        ] {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut old, mut new, mut changed_bytes) = (String::new(), String::new(), 0);
            for _ in 0..COUNT {
                let mut item = format!("{}{separator}", random.random_range(0..vocabulary_size));
                old.push_str(&item);
                if random.random_bool(change_probability) {
                    changed_bytes += item.len();
                    item = format!("x{item}").repeat(random.random_range(0..4));
                }
                new.push_str(&item);
            }
            let (mut result, mut offset, mut deleted_bytes) = (String::new(), 0, 0);
            for replacement in diff_text(&old, &new) {
                result.extend([&old[offset..replacement.old.start], &new[replacement.new]]);
                deleted_bytes += replacement.old.len();
                offset = replacement.old.end;
            }
            assert!(result + &old[offset..] == new, "seed {seed}");
            assert!(deleted_bytes <= changed_bytes, "seed {seed}");
        }
    }

    #[test]
    fn random_splices_reproduce_the_new_text() {
        let pieces = [
            "a", "bc", " ", "\n", "\r\n", "(", "é", "\u{301}", "\u{200d}", "😀", "\t",
        ];
        for seed in 0..3000 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut generate_text = || -> String {
                let count = random.random_range(0..40);
                (0..count)
                    .map(|_| *pieces.choose(&mut random).unwrap())
                    .collect()
            };
            let (old, new) = (generate_text(), generate_text());
            let mut characters: Vec<char> = old.chars().collect();
            for (offset, count, text) in compute_splices(&old, &new) {
                characters.splice(offset as usize..(offset + count) as usize, text.chars());
            }
            assert_eq!(String::from_iter(characters), new, "seed {seed}");
        }
    }
}
