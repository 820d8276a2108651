//! The files and edits of `cdg-bench forks`, and the expected result of each merge.
//!
//! Each line starts with its number, and a splice replaces one of its other words. A merge is then right if each
//! line is that of the side which changed it, or is in a conflict.

use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Result, ensure};
use rand::prelude::*;

const WORDS_PER_LINE: usize = 5;
/// A site has this many splices on each of its lines.
const SPLICES_PER_LINE: usize = 2;

#[derive(Clone, Copy, clap::Args, serde::Serialize)]
pub struct EditArguments {
    /// Files that all forks edit
    #[arg(long, default_value = "10")]
    files: NonZeroUsize,
    /// Lines of each file
    #[arg(long, default_value = "2000")]
    lines: NonZeroUsize,
    /// Splices of each fork
    #[arg(long, default_value = "2000")]
    deltas: NonZeroUsize,
    /// Groups of consecutive lines over which a fork spreads its splices
    #[arg(long, default_value = "100")]
    sites: NonZeroUsize,
    /// Each fork repeats the previous fork's first splices in one file, which its merge deletes as duplicates
    #[arg(long)]
    equal_changes: bool,
}

/// The lines of each file, with their line breaks.
#[derive(Clone, PartialEq)]
pub struct Texts(pub Vec<Vec<String>>);

/// An offset, a delete count and the inserted text.
pub type Splice = (u64, u64, String);

pub struct ForkEdits {
    /// For each file.
    pub splices: Vec<Vec<Splice>>,
    pub texts: Texts,
    /// The file and the seed of each site.
    sites: Vec<(usize, u64)>,
}

/// The conflicts that a merge has reported.
pub struct Conflicts {
    /// The path and the offsets of each.
    pub listed: Vec<(String, Range<u64>)>,
    /// Whether the reply has omitted those after the last one.
    pub is_truncated: bool,
}

pub fn format_path(file: usize) -> String {
    format!("src/file_{file:04}.rs")
}

fn generate_word(random: &mut SmallRng) -> String {
    let length = random.random_range(4..=10);
    String::from_iter((0..length).map(|_| random.random_range('a'..='z')))
}

/// Replaces `count` words of consecutive `lines`, and adds the replacements to `splices`.
fn edit_site(lines: &mut [String], count: usize, seed: u64, splices: &mut Vec<Splice>) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let line_count = count.div_ceil(SPLICES_PER_LINE).min(lines.len());
    let first_line = random.random_range(0..=lines.len() - line_count);
    for index in 0..count {
        let line = first_line + index * line_count / count;
        let line_offset: usize = lines[..line].iter().map(String::len).sum();
        let ends = Vec::from_iter(lines[line].match_indices([' ', '\n']).map(|(end, _)| end));
        let word = random.random_range(1..ends.len());
        let start = ends[word - 1] + 1;
        let (range, text) = (start..ends[word], generate_word(random));
        lines[line].replace_range(range.clone(), &text);
        splices.push(((line_offset + start) as u64, range.len() as u64, text));
    }
}

impl EditArguments {
    pub fn generate_texts(&self, random: &mut SmallRng) -> Texts {
        let mut generate_line = |line| {
            let words = Vec::from_iter((0..WORDS_PER_LINE).map(|_| generate_word(random)));
            format!("{line} {}\n", words.join(" "))
        };
        let generate_file = |_| (0..self.lines.get()).map(&mut generate_line).collect();
        Texts((0..self.files.get()).map(generate_file).collect())
    }

    /// `sibling` is the previous fork of `base`.
    pub fn generate_edits(
        &self,
        base: &Texts,
        sibling: Option<&ForkEdits>,
        random: &mut SmallRng,
    ) -> ForkEdits {
        let (delta_count, site_count) = (self.deltas.get(), self.sites.get());
        let mut sites = Vec::from_iter(
            (0..site_count).map(|_| (random.random_range(0..self.files.get()), random.random())),
        );
        if let Some(sibling) = sibling.filter(|_| self.equal_changes) {
            sites[0] = sibling.sites[0];
        }
        let (mut texts, mut splices) = (base.clone(), vec![Vec::new(); self.files.get()]);
        for (index, &(file, seed)) in sites.iter().enumerate() {
            let count = (index + 1) * delta_count / site_count - index * delta_count / site_count;
            edit_site(&mut texts.0[file], count, seed, &mut splices[file]);
        }
        ForkEdits {
            splices,
            texts,
            sites,
        }
    }
}

impl Texts {
    pub fn from_files(texts: impl Iterator<Item = Result<String>>) -> Result<Self> {
        // A recorded diff may replace a whole line, so a conflict can add one. That continues the previous line.
        let split_lines = |text: String| {
            let mut lines = Vec::<String>::new();
            for line in text.split_inclusive('\n') {
                let has_next_number = line.starts_with(&format!("{} ", lines.len()));
                match lines.last_mut().filter(|_| !has_next_number) {
                    Some(last) => *last += line,
                    None => lines.push(line.into()),
                }
            }
            lines
        };
        Ok(Self(
            (texts.map(|text| text.map(split_lines))).collect::<Result<_>>()?,
        ))
    }

    pub fn list_paths(&self) -> Vec<String> {
        (0..self.0.len()).map(format_path).collect()
    }

    /// Lists the path and the text of each file.
    pub fn list_files(&self) -> impl Iterator<Item = (String, String)> {
        (self.0.iter().enumerate()).map(|(file, lines)| (format_path(file), lines.concat()))
    }

    /// Fails unless these texts and `conflicts` are the merge of a base, a target and a source.
    pub fn verify_merge(&self, versions: [&Self; 3], conflicts: &Conflicts) -> Result<()> {
        let last_listed = conflicts.listed.last().filter(|_| conflicts.is_truncated);
        for (file, lines) in self.0.iter().enumerate() {
            let (path, mut offset) = (format_path(file), 0);
            let [base, target, source] = versions.map(|texts| &texts.0[file]);
            ensure!(
                lines.len() == base.len(),
                "{path} has {} lines instead of {}",
                lines.len(),
                base.len()
            );
            let ranges = conflicts.listed.iter().filter(|(other, _)| *other == path);
            let ranges = Vec::from_iter(ranges.map(|(_, range)| range));
            for (index, line) in lines.iter().enumerate() {
                let [base, target, source] = [base, target, source].map(|lines| &lines[index]);
                let is_merged = (line == target && (source == base || source == target))
                    || (line == source && target == base);
                ensure!(
                    is_merged
                        || (ranges.iter())
                            .any(|range| range.start < offset + line.len() as u64
                                && offset < range.end)
                        || last_listed.is_some_and(|(last_path, last_range)| {
                            (last_path, last_range.end) <= (&path, offset)
                        }),
                    "{base:?}, {target:?} and {source:?} merged to {line:?} in {path} without a conflict"
                );
                offset += line.len() as u64;
            }
        }
        Ok(())
    }
}
