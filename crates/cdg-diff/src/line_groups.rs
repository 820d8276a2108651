//! Divides a changed block into groups of lines that continue each other.
//!
//! A token diff of a whole block keeps any token that occurs on both sides, such as the `30` of an
//! edited line that an unrelated new line has too. A kept token keeps its cause, so a token may stay
//! only within one group.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Replacement, is_word_character};

/// The tokens that a diff keeps from one old line in one new line.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct SharedTokens {
    word_count: usize,
    /// Whether the first of them is the first token of the old line, apart from whitespace.
    has_line_start: bool,
    byte_count: usize,
}

struct TokenLines {
    /// For each token, the index of its line.
    line_indexes: Vec<usize>,
    /// The index of the first token of each line, and then the number of tokens.
    starts: Vec<usize>,
    word_counts: Vec<usize>,
}

fn is_word(token: &str) -> bool {
    token.starts_with(is_word_character)
}

impl TokenLines {
    fn new(tokens: &[&str]) -> Self {
        let (mut line_indexes, mut starts, mut word_counts) = (Vec::new(), vec![0], Vec::new());
        for line in tokens.split_inclusive(|token| token.contains('\n')) {
            line_indexes.extend(std::iter::repeat_n(word_counts.len(), line.len()));
            word_counts.push(line.iter().filter(|token| is_word(token)).count());
            starts.push(line_indexes.len());
        }
        Self {
            line_indexes,
            starts,
            word_counts,
        }
    }
}

/// Maps the first `N` words of each line to their indexes, or to `None` if several lines start so.
fn index_line_starts<'a, const N: usize>(
    tokens: &[&'a str],
) -> FxHashMap<[&'a str; N], Option<[usize; N]>> {
    let (mut starts, mut offset) = (FxHashMap::default(), 0);
    for line in tokens.split_inclusive(|token| token.contains('\n')) {
        let range = offset..offset + line.len();
        offset = range.end;
        let mut indexes = range
            .skip_while(|&index| tokens[index].trim_start().is_empty())
            .peekable();
        if indexes.peek().is_some_and(|&index| is_word(tokens[index])) {
            let words = indexes.filter(|&index| is_word(tokens[index])).take(N);
            if let Ok(indexes) = <[usize; N]>::try_from(Vec::from_iter(words)) {
                let entry = starts.entry(indexes.map(|index| tokens[index]));
                entry
                    .and_modify(|repeated| *repeated = None)
                    .or_insert(Some(indexes));
            }
        }
    }
    starts
}

fn match_first_words<const N: usize>(old: &[&str], new: &[&str]) -> Vec<(usize, usize)> {
    let new_starts = index_line_starts::<N>(new);
    let starts = index_line_starts::<N>(old).into_iter();
    let pairs = starts.filter_map(|(words, indexes)| indexes.zip(*new_starts.get(&words)?));
    pairs
        .flat_map(|(old, new)| old.into_iter().zip(new))
        .collect()
}

/// Returns the ascending token indexes of the words that start one line on each side, such as the name
/// in an assignment, or a keyword and that name. There are none if those lines have changed their order.
pub(super) fn match_line_starts(old: &[&str], new: &[&str]) -> Vec<(usize, usize)> {
    let mut matches = [
        match_first_words::<1>(old, new),
        match_first_words::<2>(old, new),
        match_first_words::<3>(old, new),
    ]
    .concat();
    matches.sort_unstable();
    matches.dedup();
    if !matches.is_sorted_by(|left, right| left.0 < right.0 && left.1 < right.1) {
        matches.clear();
    }
    matches
}

/// Returns ascending ranges of token indexes that cover whole lines. `matches` are the ascending
/// indexes of the tokens other than whitespace that a diff of the whole block keeps.
///
/// Two lines continue each other if each shares more with the other than with any third line, or if
/// one has only words of the other, as when a line is split or joined.
pub(super) fn group_lines(
    old: &[&str],
    new: &[&str],
    matches: &[(usize, usize)],
) -> Vec<Replacement> {
    let (old_lines, new_lines) = (TokenLines::new(old), TokenLines::new(new));
    let mut pairs = BTreeMap::<_, SharedTokens>::new();
    for &(old_index, new_index) in matches {
        let lines = (
            old_lines.line_indexes[old_index],
            new_lines.line_indexes[new_index],
        );
        let shared = pairs.entry(lines).or_default();
        if shared.byte_count == 0 {
            let preceding = &old[old_lines.starts[lines.0]..old_index];
            shared.has_line_start = preceding.iter().all(|token| token.trim_start().is_empty());
        }
        shared.byte_count += old[old_index].len();
        shared.word_count += usize::from(is_word(old[old_index]));
    }
    let (mut old_maxima, mut new_maxima) = (
        vec![SharedTokens::default(); old_lines.starts.len()],
        vec![SharedTokens::default(); new_lines.starts.len()],
    );
    for (&(old_line, new_line), &shared) in &pairs {
        old_maxima[old_line] = shared.max(old_maxima[old_line]);
        new_maxima[new_line] = shared.max(new_maxima[new_line]);
    }
    let mut groups = Vec::<Replacement>::new();
    for ((old_line, new_line), shared) in pairs {
        if [old_maxima[old_line], new_maxima[new_line]] != [shared; 2]
            && shared.word_count < old_lines.word_counts[old_line]
            && shared.word_count < new_lines.word_counts[new_line]
        {
            continue;
        }
        let lines = Replacement {
            old: old_lines.starts[old_line]..old_lines.starts[old_line + 1],
            new: new_lines.starts[new_line]..new_lines.starts[new_line + 1],
        };
        match groups.last_mut() {
            Some(group) if group.old.end > lines.old.start || group.new.end > lines.new.start => {
                (group.old.end, group.new.end) = (lines.old.end, lines.new.end);
            }
            _ => groups.push(lines),
        }
    }
    groups
}
