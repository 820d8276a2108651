//! Generates edits, and remembers what each one meant. The gate never sees this.
//!
//! The ledger tracks identifiers such as `w0042`, each of which is generated once. Keywords and
//! braces repeat, so that a diff has ambiguous alignments.

use std::collections::{BTreeMap, BTreeSet};

use cdg_diff::list_word_ranges;
use rand::prelude::*;

const IDENTIFIER_LENGTH: usize = 5;

pub type Identifier = usize;

pub fn collect_identifiers(text: &str) -> BTreeSet<Identifier> {
    let digits =
        (text.match_indices('w')).map(|(start, _)| &text[start + 1..start + IDENTIFIER_LENGTH]);
    digits.map(|digits| digits.parse().unwrap()).collect()
}

pub fn split_lines(text: &str) -> Vec<String> {
    text.split_inclusive('\n').map(str::to_owned).collect()
}

pub struct Ledger {
    pub random: StdRng,
    /// The directory that generated each identifier.
    pub authors: Vec<usize>,
    /// The directories that have deliberately deleted each identifier.
    pub deleters: BTreeMap<Identifier, BTreeSet<usize>>,
}

impl Ledger {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            authors: Vec::new(),
            deleters: BTreeMap::new(),
        }
    }

    pub fn is_deleted(&self, identifier: &Identifier) -> bool {
        (self.deleters.get(identifier)).is_some_and(|deleters| !deleters.is_empty())
    }

    fn generate_identifier(&mut self, author: usize) -> String {
        self.authors.push(author);
        format!("w{:04}", self.authors.len() - 1)
    }

    pub fn generate_block(&mut self, author: usize, line_count: usize) -> String {
        let lines = (0..line_count).map(|_| {
            let keyword = ["let", "if", "return"].choose(&mut self.random).unwrap();
            let [first, second] = [(); 2].map(|()| self.generate_identifier(author));
            format!("{keyword} {first} {second}\n")
        });
        String::from_iter(lines) + if line_count > 2 { "}\n" } else { "" }
    }

    /// Returns `text` with one deliberate edit.
    pub fn edit_text(&mut self, author: usize, text: &str) -> String {
        let mut lines = split_lines(text);
        let index = self.random.random_range(0..lines.len().max(1));
        // Concurrent replacements leave two identifiers in one word, which an edit replaces whole.
        let last_word = (lines
            .get(index)
            .and_then(|line| list_word_ranges(line).last()))
        .filter(|range| lines[index][range.clone()].starts_with('w'));
        match (self.random.random_range(0..100), last_word) {
            (0..40, _) | (_, None) => {
                let line_count = *[1, 1, 2, 4].choose(&mut self.random).unwrap();
                lines.insert(index, self.generate_block(author, line_count));
            }
            (40..82, Some(range)) => {
                let identifier = self.generate_identifier(author);
                lines[index].replace_range(range, &identifier);
            }
            (82..96, _) => {
                let line_count = *[1, 1, 3].choose(&mut self.random).unwrap();
                lines.drain(index..lines.len().min(index + line_count));
            }
            _ => {
                let line = lines.remove(index);
                lines.insert(self.random.random_range(0..=lines.len()), line);
            }
        }
        let new = lines.concat();
        for &identifier in collect_identifiers(text).difference(&collect_identifiers(&new)) {
            self.deleters.entry(identifier).or_default().insert(author);
        }
        new
    }
}
