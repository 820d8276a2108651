//! The texts that describe an overlap, by "Conflict markers" of `docs/reference/data-model.md`.

use std::collections::BTreeMap;

use cdg_core::Conflict;
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Frontier};
use cdg_model::Character;

use crate::model::{File, Version};

#[derive(Debug, PartialEq)]
pub struct ConflictExcerpts {
    pub base: String,
    /// The number of the first line, and the text.
    pub merged: (usize, String),
    pub sides: Vec<(DeltaId, usize, String)>,
}

impl ConflictExcerpts {
    /// Checks that the sides hide no character of the merged text.
    pub fn check_coverage(&self) {
        let texts = String::from_iter(self.sides.iter().map(|(_, _, text)| text.as_str()));
        for character in self.merged.1.chars() {
            assert!(
                self.merged.1.matches(character).count() <= texts.matches(character).count(),
                "no side has {character:?} of {self:?}"
            );
        }
    }
}

/// Returns the text of `characters` with only the edits for which `has_edit` holds.
fn read_text(characters: &[Character], has_edit: impl Fn(DeltaId) -> bool) -> String {
    let visible = (characters.iter()).filter(|character| character.is_visible_in(&has_edit));
    visible.map(|character| character.value).collect()
}

struct Region<'a> {
    version: &'a Version<'a>,
    file: &'a File,
    sides: &'a [DeltaId],
    /// The versions of the merge that brought `sides` together.
    merged_versions: Option<&'a [Frontier; 2]>,
    /// Whether every side shows the text that a merge has copied.
    shows_copies: bool,
}

impl Region<'_> {
    fn is_in_merged_versions(&self, edit: DeltaId) -> bool {
        let precedes = |tip: &DeltaId| self.version.model.is_ancestor(edit, *tip);
        (self.merged_versions)
            .is_some_and(|versions| versions.iter().all(|tips| tips.iter().any(precedes)))
    }

    /// Returns whether `edit` precedes `side`, or both merged versions, unless `side` is a further one that does.
    fn is_in_version(&self, edit: DeltaId, side: DeltaId) -> bool {
        self.version.model.is_ancestor(edit, side)
            || (self.is_in_merged_versions(edit)
                && !(self.sides.len() > 2 && self.is_in_merged_versions(side)))
    }

    fn is_in_side_version(&self, edit: DeltaId) -> bool {
        (self.sides.iter()).any(|&side| self.is_in_version(edit, side))
    }

    /// Returns whether `edit` descends from some sides, but not from all.
    fn continues_some_sides(&self, edit: DeltaId) -> bool {
        let sides = (self.sides.iter()).filter(|&&side| self.version.model.is_ancestor(side, edit));
        (1..self.sides.len()).contains(&sides.count())
    }

    fn belongs_to_side(&self, edit: DeltaId, side: DeltaId) -> bool {
        let model = self.version.model;
        match self.is_in_side_version(edit) {
            true => self.is_in_version(edit, side),
            false => model.is_ancestor(side, edit) && self.continues_some_sides(edit),
        }
    }

    /// Returns whether `edit` is a user's, and descends from all sides or from none.
    fn is_correction(&self, edit: DeltaId) -> bool {
        !self.is_in_side_version(edit)
            && !self.continues_some_sides(edit)
            && !self.version.is_merge_splice(self.file, edit)
    }

    fn has_correction(&self, character: &Character) -> bool {
        (character.origin.iter().chain(&character.deleters)).any(|&id| self.is_correction(id))
    }

    fn is_copied_by_merge(&self, character: &Character) -> bool {
        let is_in_side = |&side| character.is_visible_in(|id| self.belongs_to_side(id, side));
        character.deleters.is_empty()
            && !self.has_correction(character)
            && !self.sides.iter().any(is_in_side)
    }

    fn is_shown(&self, character: &Character, side: DeltaId) -> bool {
        character.is_visible_in(|id| self.belongs_to_side(id, side))
            || (self.shows_copies && self.is_copied_by_merge(character))
    }

    /// Returns the text of each side without the corrections.
    fn read_own_texts(&self, characters: &[Character]) -> Vec<String> {
        let read_side = |&side| {
            let shown = (characters.iter()).filter(|character| self.is_shown(character, side));
            String::from_iter(shown.map(|character| character.value))
        };
        self.sides.iter().map(read_side).collect()
    }

    /// Splits `characters` after each line break at which all sides and the merged text have whole lines.
    fn split_lines<'a>(&self, mut characters: &'a [Character]) -> Vec<&'a [Character]> {
        let mut groups = Vec::new();
        while !characters.is_empty() {
            let length = (1..characters.len()).find(|&length| {
                let mut texts = self.read_own_texts(&characters[..length]);
                texts.push(read_text(&characters[..length], |_| true));
                characters[length - 1].value == '\n'
                    && (texts.iter()).all(|text| text.is_empty() || text.ends_with('\n'))
            });
            groups.extend(characters.split_off(..length.unwrap_or(characters.len())));
        }
        groups
    }

    fn read_side(&self, characters: &[Character], side_index: usize) -> String {
        let (mut text, mut has_lines) = (String::new(), true);
        for lines in self.split_lines(characters) {
            let own_texts = self.read_own_texts(lines);
            // Lines that no side has follow the preceding ones.
            if !own_texts.concat().is_empty() {
                has_lines = !own_texts[side_index].is_empty();
            }
            let uncorrected_text = read_text(lines, |id| !self.is_correction(id));
            text += &if !has_lines || !lines.iter().any(|other| self.has_correction(other)) {
                own_texts[side_index].clone()
            } else if uncorrected_text.is_empty() || own_texts.contains(&uncorrected_text) {
                read_text(lines, |_| true)
            } else {
                self.correct_mixed_lines(lines, self.sides[side_index])
            };
        }
        text
    }

    /// `side` gets each correction, unless that replaces only text of other sides.
    fn correct_mixed_lines(&self, lines: &[Character], side: DeltaId) -> String {
        let is_own = |character| self.is_shown(character, side);
        let is_changed = |character: &Character| {
            self.has_correction(character) || !character.deleters.is_empty()
        };
        let mut text = String::new();
        for change in lines.chunk_by(|left, right| is_changed(left) && is_changed(right)) {
            let (corrected, others): (Vec<_>, Vec<_>) =
                (change.iter()).partition(|character| self.has_correction(character));
            let mut replaced = corrected.clone();
            replaced.retain(|character| character.is_visible_in(|id| !self.is_correction(id)));
            let mut shown = Vec::from_iter(others.into_iter().filter(|&other| is_own(other)));
            if replaced.is_empty() || replaced.into_iter().any(is_own) {
                shown.extend((corrected.iter()).filter(|character| character.deleters.is_empty()));
            }
            text.extend(shown.iter().map(|character| character.value));
        }
        text
    }
}

impl Version<'_> {
    fn find_merged_versions(&self, file: &File, sides: &[DeltaId]) -> Option<&[Frontier; 2]> {
        let lacks_side = |tips: &Frontier| {
            (sides.iter()).any(|&side| !tips.iter().any(|&tip| self.model.is_ancestor(side, tip)))
        };
        let records = self.deltas.iter().filter_map(|delta| {
            let Operation::MarkConflict { file: id, record } = &delta.header.operation else {
                return None;
            };
            (*id == file.id
                && !record.regions.is_empty()
                && self.descends_from_all(delta.id, sides)
                && record.sides.iter().all(lacks_side))
            .then_some((delta.id, &record.sides))
        });
        Some(
            records
                .min_by_key(|(id, _)| self.model.get_order_key(*id))?
                .1,
        )
    }

    /// Returns `None` unless `conflict` is an overlap.
    pub fn read_excerpts(
        &self,
        files: &BTreeMap<String, File>,
        conflict: &Conflict,
    ) -> Option<ConflictExcerpts> {
        let (start, length) = (conflict.offset? as usize, conflict.length? as usize);
        let (file, sides) = (&files[&*conflict.path], &conflict.deltas[..]);
        let mut visible_indexes = Vec::from_iter(0..file.characters.len());
        visible_indexes.retain(|&index| file.characters[index].deleters.is_empty());
        visible_indexes.push(file.characters.len());
        // The tombstones at both ends belong to the region.
        let first_index = (start.checked_sub(1)).map_or(0, |offset| visible_indexes[offset] + 1);
        let (prefix, characters) =
            file.characters[..visible_indexes[start + length]].split_at(first_index);
        let count_lines = |text: String| text.split('\n').count();
        let mut region = Region {
            version: self,
            file,
            sides,
            merged_versions: self.find_merged_versions(file, sides),
            shows_copies: false,
        };
        let texts =
            Vec::from_iter((0..sides.len()).map(|index| region.read_side(characters, index)));
        let copies = (characters.iter()).filter(|character| region.is_copied_by_merge(character));
        region.shows_copies = String::from_iter(copies.map(|character| character.value))
            .lines()
            .any(|line| !(texts.iter().flat_map(|text| text.lines())).any(|shown| shown == line));
        let side_excerpts = sides.iter().enumerate().map(|(index, &side)| {
            let line = count_lines(read_text(prefix, |id| region.is_in_version(id, side)));
            (side, line, region.read_side(characters, index))
        });
        Some(ConflictExcerpts {
            base: read_text(characters, |id| {
                sides.iter().all(|&side| region.is_in_version(id, side))
            }),
            merged: (
                count_lines(read_text(prefix, |_| true)),
                read_text(characters, |_| true),
            ),
            sides: side_excerpts.collect(),
        })
    }
}
