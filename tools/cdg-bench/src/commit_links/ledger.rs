//! The expected author of every token, computed from git's diffs without any code of cdg.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

/// The agent rewrites a file that needs more edits.
const MAX_EDIT_COUNT: usize = 32;

/// The tasks that may have written a token. `None` stands for text that no task wrote.
pub type Authors = BTreeSet<Option<usize>>;

/// Line indexes in the old and the new text.
pub struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

pub struct FileDiff {
    pub path: String,
    pub old_text: Option<String>,
    pub new_text: Option<String>,
    pub hunks: Vec<Hunk>,
    /// A `Write` does not say which lines it keeps, so the result of each of git's algorithms is right.
    pub alternative_hunks: Vec<Vec<Hunk>>,
}

#[derive(Clone)]
pub struct Line {
    pub text: String,
    /// One for each of [`list_tokens`].
    pub authors: Vec<Authors>,
}

#[derive(Default)]
pub struct Ledger {
    pub files: BTreeMap<String, Vec<Line>>,
}

impl FileDiff {
    fn list_alignments(&self) -> impl Iterator<Item = &Vec<Hunk>> {
        self.alternative_hunks.iter().chain([&self.hunks])
    }

    pub fn is_written_whole(&self) -> bool {
        self.old_text.is_none() || self.hunks.len() > MAX_EDIT_COUNT
    }
}

pub fn split_lines(text: &Option<String>) -> Vec<&str> {
    text.as_deref()
        .unwrap_or_default()
        .split_inclusive('\n')
        .collect()
}

/// Lists each word and each other character except whitespace, with its offset in scalar values.
pub fn list_tokens(line: &str) -> Vec<(usize, String)> {
    let is_word = |(_, character): &(usize, char)| character.is_alphanumeric() || *character == '_';
    let characters = Vec::from_iter(line.chars().enumerate());
    let tokens = characters.chunk_by(|left, right| is_word(left) && is_word(right));
    tokens
        .filter(|token| !token[0].1.is_whitespace())
        .map(|token| {
            (
                token[0].0,
                token.iter().map(|(_, character)| character).collect(),
            )
        })
        .collect()
}

impl Line {
    fn new(text: &str, find_authors: impl Fn(&str) -> Authors) -> Self {
        Self {
            text: text.to_owned(),
            authors: list_tokens(text)
                .iter()
                .map(|(_, token)| find_authors(token))
                .collect(),
        }
    }
}

impl Ledger {
    /// A token that `task` also removes somewhere may have been kept or moved, and so may keep its author.
    pub fn apply_task(&mut self, task: usize, diffs: &[FileDiff]) {
        let mut removed_tokens = HashMap::<String, Authors>::new();
        for diff in diffs {
            let lines = self.files.entry(diff.path.clone()).or_insert_with(|| {
                let lines = split_lines(&diff.old_text).into_iter();
                lines
                    .map(|line| Line::new(line, |_| [None].into()))
                    .collect()
            });
            for line in diff
                .list_alignments()
                .flatten()
                .flat_map(|hunk| &lines[hunk.old.clone()])
            {
                for ((_, token), authors) in list_tokens(&line.text).into_iter().zip(&line.authors)
                {
                    removed_tokens.entry(token).or_default().extend(authors);
                }
            }
        }
        let find_authors = |token: &str| {
            let earlier = removed_tokens.get(token).into_iter().flatten().copied();
            earlier.chain([Some(task)]).collect()
        };
        for diff in diffs {
            let (old_lines, new_lines) = (
                self.files.remove(&diff.path).unwrap_or_default(),
                split_lines(&diff.new_text),
            );
            let apply_hunks = |hunks: &Vec<Hunk>| {
                let mut lines = old_lines.clone();
                for Hunk { old, new } in hunks {
                    let replaced = new.start..new.start + old.len();
                    if new.is_empty() {
                        merge_equal_neighbors(&mut lines, &replaced);
                    }
                    lines.splice(
                        replaced,
                        new_lines[new.clone()]
                            .iter()
                            .map(|line| Line::new(line, find_authors)),
                    );
                    if old.is_empty() {
                        merge_equal_neighbors(&mut lines, new);
                    }
                }
                lines
            };
            let lines = diff
                .list_alignments()
                .map(apply_hunks)
                .reduce(merge_authors);
            self.files.extend(
                diff.new_text
                    .as_ref()
                    .and(lines)
                    .map(|lines| (diff.path.clone(), lines)),
            );
        }
    }
}

fn merge_authors(mut lines: Vec<Line>, others: Vec<Line>) -> Vec<Line> {
    let tokens = lines.iter_mut().flat_map(|line| &mut line.authors);
    tokens
        .zip(others.into_iter().flat_map(|line| line.authors))
        .for_each(|(authors, others)| authors.extend(others));
    lines
}

/// Where an inserted or deleted `block` can slide, the two texts do not say which of two equal lines changed.
fn merge_equal_neighbors(lines: &mut [Line], block: &Range<usize>) {
    let is_equal = |index: &usize| {
        lines
            .get(index + block.len())
            .is_some_and(|line| line.text == lines[*index].text)
    };
    let indexes = (0..block.start)
        .rev()
        .take_while(is_equal)
        .chain((block.start..).take_while(is_equal));
    for index in Vec::from_iter(indexes) {
        let (before, after) = lines.split_at_mut(index + block.len());
        for (first, second) in before[index].authors.iter_mut().zip(&mut after[0].authors) {
            first.extend(&*second);
            second.clone_from(first);
        }
    }
}
