//! What a replica shows at one version, and its differences from the ledger.

use cdg_core::{ConflictKind, Document, MemorySource, Unit};
use cdg_delta::{FileId, FileMode};
use cdg_graph::DeltaId;

use crate::history::FILE_NAMES;
use crate::ledger::{Ledger, Version};

#[derive(Clone, PartialEq, Eq)]
pub struct File {
    pub id: FileId,
    pub path: String,
    pub mode: FileMode,
    pub text: String,
}

impl File {
    /// Returns the path at which it was created.
    pub fn get_name(&self) -> &str {
        &self.path[..1]
    }

    /// Lists the name and the value of its path and its mode.
    pub fn list_registers(&self) -> [(String, String); 2] {
        let claimed_path = self.path.split('~').next().unwrap();
        [
            (
                format!("path of {}", self.get_name()),
                claimed_path.to_owned(),
            ),
            (
                format!("mode of {}", self.get_name()),
                format!("{:?}", self.mode),
            ),
        ]
    }
}

#[derive(PartialEq, Eq)]
pub struct ListedConflict {
    pub kind: ConflictKind,
    pub path: String,
    /// For an overlap: its merged lines, and those of its base and its sides.
    texts: Vec<String>,
}

#[derive(PartialEq, Eq)]
pub struct Observation {
    pub files: Vec<File>,
    pub conflicts: Vec<ListedConflict>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Deviation {
    Dropped(String),
    Revived(String),
    Doubled(String),
    /// A line, or a repetition of one, that no user has written or accepted.
    Mixed(String),
    /// The name and the value of a register that no user's latest write has.
    Overridden(String, String),
}

/// A word is the name of a file and a number. Each insertion has a new one.
pub fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.match_indices(char::is_alphabetic).map(|(start, _)| {
        let digit_count = text[start + 1..]
            .bytes()
            .take_while(u8::is_ascii_digit)
            .count();
        &text[start..=start + digit_count]
    })
}

impl Observation {
    pub fn read(document: &mut Document<MemorySource>, version: &[DeltaId]) -> Self {
        let files = document.list_files(version).unwrap().into_iter();
        let files = Vec::from_iter(files.map(|entry| File {
            text: document.read_file(version, &entry.path).unwrap(),
            id: entry.file,
            path: entry.path.to_string(),
            mode: entry.mode,
        }));
        let conflicts = document
            .list_conflicts(version, None, None, Unit::Scalar)
            .unwrap();
        let details = document
            .describe_conflicts(version, &conflicts, Unit::Scalar)
            .unwrap();
        let conflicts = conflicts.iter().zip(details).map(|(conflict, detail)| {
            let sides = detail.sides.into_iter().map(|side| side.text);
            let texts = [detail.merged, detail.base].into_iter().chain(sides);
            ListedConflict {
                kind: conflict.kind,
                path: conflict.path.to_string(),
                texts: texts.flatten().collect(),
            }
        });
        Self {
            files,
            conflicts: conflicts.collect(),
        }
    }

    pub fn count_word(&self, word: &str) -> usize {
        self.list_words().filter(|other| *other == word).count()
    }

    pub fn count_line(&self, line: &str) -> usize {
        self.list_lines().filter(|other| *other == line).count()
    }

    pub fn list_words(&self) -> impl Iterator<Item = &str> {
        self.files.iter().flat_map(|file| list_words(&file.text))
    }

    /// Lists each line, and each pair of adjacent equal lines.
    pub fn list_passages(&self) -> impl Iterator<Item = &str> {
        let pairs = self.files.iter().flat_map(|file| {
            let ends = Vec::from_iter(file.text.match_indices('\n').map(|(index, _)| index + 1));
            let starts = std::iter::once(0).chain(ends.clone());
            let pairs = starts
                .zip(ends)
                .filter(|&(start, end)| file.text[end..].starts_with(&file.text[start..end]));
            pairs.map(|(start, end)| &file.text[start..2 * end - start])
        });
        self.list_lines().chain(pairs)
    }

    pub fn list_lines(&self) -> impl Iterator<Item = &str> {
        self.files
            .iter()
            .flat_map(|file| file.text.split_inclusive('\n'))
    }

    /// Counts the files that were created at `name`.
    pub fn count_files(&self, name: &str) -> usize {
        self.files
            .iter()
            .filter(|file| file.get_name() == name)
            .count()
    }

    /// Returns whether a file that was created at `name` is removed in `later`, even if another replaces it.
    pub fn has_removed_file(&self, later: &Self, name: &str) -> bool {
        (self.files.iter().filter(|file| file.get_name() == name))
            .any(|file| later.files.iter().all(|other| other.id != file.id))
    }

    /// Returns the greatest number of copies of `word` in the merged text of one overlap.
    pub fn count_word_in_overlap(&self, word: &str) -> usize {
        let texts = (self.conflicts.iter()).filter_map(|conflict| conflict.texts.first());
        let counts = texts.map(|text| list_words(text).filter(|other| *other == word).count());
        counts.max().unwrap_or(0)
    }

    /// Returns whether a side of an overlap has `word` twice.
    pub fn has_side_with_repetition(&self, word: &str) -> bool {
        let mut sides = (self.conflicts.iter()).flat_map(|conflict| conflict.texts.iter().skip(2));
        sides.any(|text| list_words(text).filter(|other| *other == word).count() > 1)
    }

    /// Lists the files that have `word`.
    pub fn list_files_with(&self, word: &str) -> impl Iterator<Item = &File> {
        (self.files.iter()).filter(move |file| list_words(&file.text).any(|other| other == word))
    }

    pub fn count_tree_conflicts(&self, name: &str) -> usize {
        let conflicts = self
            .conflicts
            .iter()
            .filter(|conflict| conflict.path.starts_with(name));
        conflicts
            .filter(|conflict| conflict.kind != ConflictKind::Overlap)
            .count()
    }

    /// Returns whether the merged text of one overlap has `line` twice.
    pub fn has_repetition_in_conflict(&self, line: &str) -> bool {
        let mut texts = self
            .conflicts
            .iter()
            .filter_map(|conflict| conflict.texts.first());
        texts.any(|text| {
            text.split_inclusive('\n')
                .filter(|other| *other == line)
                .count()
                > 1
        })
    }

    pub fn is_in_conflict(&self, deviation: &Deviation) -> bool {
        !self.select_conflicts(deviation).is_empty()
    }

    /// Returns whether a user's write from `old` to `self` has edited or ended the conflicts that show `deviation`.
    pub fn has_decided(&self, old: &Self, deviation: &Deviation) -> bool {
        let [mut conflicts, mut old_conflicts] =
            [self, old].map(|state| state.select_conflicts(deviation));
        let is_overlap = |conflict: &&ListedConflict| conflict.kind == ConflictKind::Overlap;
        // No conflict of the file tree shows a mixed line.
        if let Deviation::Mixed(_) = deviation
            && old_conflicts.iter().any(is_overlap)
        {
            conflicts.retain(is_overlap);
            old_conflicts.retain(is_overlap);
        }
        conflicts.iter().all(is_overlap) && conflicts != old_conflicts
    }

    /// Lists the conflicts that show a word or the register of `deviation`.
    fn select_conflicts(&self, deviation: &Deviation) -> Vec<&ListedConflict> {
        let is_selected = |conflict: &&ListedConflict| match (deviation, conflict.kind) {
            (Deviation::Overridden(register, _), kind) => {
                kind != ConflictKind::Overlap && register.ends_with(&conflict.path[..1])
            }
            (_, ConflictKind::Rename) => false,
            (
                Deviation::Dropped(text)
                | Deviation::Revived(text)
                | Deviation::Doubled(text)
                | Deviation::Mixed(text),
                kind,
            ) => {
                let mut words = conflict.texts.iter().flat_map(|text| list_words(text));
                match kind {
                    // An empty line has no word.
                    ConflictKind::Overlap if text == "\n" => {
                        conflict.texts[0].lines().any(str::is_empty)
                    }
                    ConflictKind::Overlap => {
                        words.any(|word| list_words(text).any(|other| other == word))
                    }
                    _ => text.contains(&conflict.path[..1]),
                }
            }
        };
        self.conflicts.iter().filter(is_selected).collect()
    }

    pub fn list_deviations(
        &self,
        ledger: &Ledger,
        version: Version,
        is_main: bool,
    ) -> Vec<Deviation> {
        let deviations = ledger.list_words().filter_map(|word| {
            let [min_count, max_count] = ledger.get_count_bounds(word, version, is_main);
            match self.count_word(word) {
                count if count < min_count => Some(Deviation::Dropped(word.into())),
                count if count <= max_count => None,
                // Users have made several files, and a merge has restored the word in each.
                count
                    if (2..=self.count_files(&word[..1])).contains(&count)
                        && ledger.is_hidden(word, version) =>
                {
                    None
                }
                _ if max_count == 0 => Some(Deviation::Revived(word.into())),
                _ => Some(Deviation::Doubled(word.into())),
            }
        });
        let mixed_lines = self
            .list_passages()
            .filter(|line| !ledger.known_lines.contains(*line));
        let mut deviations =
            Vec::from_iter(deviations.chain(mixed_lines.map(|line| Deviation::Mixed(line.into()))));
        for name in FILE_NAMES {
            let files = Vec::from_iter(self.files.iter().filter(|file| file.get_name() == name));
            // Of several files with one name, each may have kept its own values.
            let [file] = files[..] else { continue };
            for (register, value) in file.list_registers() {
                if !ledger.permits_value(&register, version, file.id, &value) {
                    deviations.push(Deviation::Overridden(register, value));
                }
            }
        }
        deviations
    }
}

impl std::fmt::Display for Observation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let flatten = |text: &str| text.trim_end().replace('\n', " ");
        for File {
            id,
            path,
            mode,
            text,
        } in &self.files
        {
            let suffix = if *mode == FileMode::Regular { "" } else { "*" };
            write!(
                formatter,
                " {path}{suffix}#{:.3}[{}]",
                id.to_string(),
                flatten(text)
            )?;
        }
        for ListedConflict { kind, path, texts } in &self.conflicts {
            write!(
                formatter,
                " !{kind:?} {path}({})",
                flatten(&texts.join("|"))
            )?;
        }
        Ok(())
    }
}
