//! Chooses the characters of a repaired text, and the deltas that show exactly those.
//!
//! A line keeps its characters if the file has them in the right order, in the union or in a side. They are
//! revived if they are deleted. Only the remaining lines are copied: those of another file, and those that
//! the sides have edited in two separate insertions of one text.

use std::collections::BTreeMap;
use std::ops::Range;

use cdg_delta::{Origin, Revival};

use super::character_map::{CharacterMap, LOST, UNION};
use super::repairs::{Repair, SideText};
use super::three_way::{diff_lines, split_lines};
use crate::query::lines::Lines;

/// Its offset counts the text after the preceding edits.
pub(crate) enum MergeEdit {
    Delete(Range<u32>),
    Revive(Revival, String),
    /// The text is divided by origin. [`RepairedFile::list_edits`] leaves `parts` empty.
    Copy {
        offset: u32,
        source: SideText,
        parts: Vec<(String, Origin)>,
    },
}

/// A line of the result, or a part of one.
struct Item<'a> {
    text: &'a str,
    /// It is `None` for text that the union shows, and for lost text. Those are never copied.
    source: Option<SideText>,
    /// The positions of equal characters in the file, each list sorted. The first are its own, if it has any.
    candidates: Vec<Vec<Range<u32>>>,
    /// Whether other characters than its own would change a conflict.
    is_conflicting: bool,
}

/// What a selection of candidates achieves, in descending priority.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    kept_count: u32,
    uncopied_count: u32,
    own_count: u32,
}

/// Selects for as many `items` as possible a candidate that follows those of the earlier items.
fn select_candidates(items: &[Item<'_>]) -> Vec<Option<usize>> {
    // The item, the candidate and the previous choice.
    let mut choices = Vec::<(usize, usize, Option<usize>)>::new();
    // By end position, the best selections so far. Their scores ascend.
    let mut selections = BTreeMap::from([(0, (Score::default(), None))]);
    for (item_index, item) in items.iter().enumerate() {
        let extensions = item.candidates.iter().enumerate().map(|(index, ranges)| {
            let mut earlier = selections.range(..=ranges[0].start);
            let (_, &(mut score, previous)) = earlier.next_back().expect("one ends at 0");
            score.kept_count += u32::from(item.source.is_none());
            score.uncopied_count += 1;
            score.own_count += u32::from(index == 0);
            choices.push((item_index, index, previous));
            (ranges[ranges.len() - 1].end, score, choices.len() - 1)
        });
        for (end, score, choice) in Vec::from_iter(extensions) {
            if (selections.range(..=end).next_back()).is_some_and(|(_, best)| best.0 < score) {
                while let Some((&later, _)) =
                    (selections.range(end..).next()).filter(|(_, other)| other.0 <= score)
                {
                    selections.remove(&later);
                }
                selections.insert(end, (score, Some(choice)));
            }
        }
    }
    let mut selected = vec![None; items.len()];
    let mut choice = selections.pop_last().and_then(|(_, (_, choice))| choice);
    while let Some(index) = choice {
        let (item, candidate, previous) = choices[index];
        (selected[item], choice) = (Some(candidate), previous);
    }
    selected
}

/// Writes the edits of a file from its start to its end.
struct EditWriter<'a> {
    characters: &'a CharacterMap,
    edits: Vec<MergeEdit>,
    /// The length of the result so far.
    offset: u32,
    /// The position after its last character that is not a copy.
    position: u32,
    /// The union's characters before this offset are kept or deleted.
    union_offset: u32,
}

impl EditWriter<'_> {
    fn delete_before(&mut self, position: u32) {
        let end = self.characters.get_offset(UNION, position);
        let length = end - std::mem::replace(&mut self.union_offset, end);
        if length > 0 {
            (self.edits).push(MergeEdit::Delete(self.offset..self.offset + length));
        }
    }

    /// Shows the characters at `positions`, and takes them from `text`.
    fn show_characters(&mut self, positions: Range<u32>, text: &mut std::str::Chars<'_>) {
        for (range, is_visible) in self.characters.split_by_visibility(positions) {
            self.delete_before(range.start);
            let (length, skip_count) = (range.len() as u32, range.start - self.position);
            let part = String::from_iter(text.take(range.len()));
            match self.edits.last_mut() {
                _ if is_visible => self.union_offset += length,
                Some(MergeEdit::Revive(last, last_text))
                    if skip_count == 0 && last.offset + last.length == self.offset =>
                {
                    last.length += length;
                    *last_text += &part;
                }
                _ => {
                    let revival = Revival {
                        offset: self.offset,
                        skip_count,
                        length,
                    };
                    self.edits.push(MergeEdit::Revive(revival, part));
                }
            }
            (self.offset, self.position) = (self.offset + length, range.end);
        }
    }

    fn copy_text(&mut self, piece: SideText) {
        let length = piece.range.len() as u32;
        match self.edits.last_mut() {
            Some(MergeEdit::Copy { offset, source, .. })
                if (source.side, source.range.end) == (piece.side, piece.range.start)
                    && *offset + source.range.len() as u32 == self.offset =>
            {
                source.range.end = piece.range.end
            }
            _ => self.edits.push(MergeEdit::Copy {
                offset: self.offset,
                source: piece,
                parts: Vec::new(),
            }),
        }
        self.offset += length;
    }
}

pub(in crate::query) struct RepairedFile<'a> {
    pub characters: &'a CharacterMap,
    pub union: Lines<'a>,
    pub sides: [Lines<'a>; 2],
    /// Whether the text of each side is that of this file.
    pub has_side: [bool; 2],
}

impl<'a> RepairedFile<'a> {
    /// The parameters are the fields of a [`super::FileCheck`].
    pub fn list_edits(
        &self,
        duplicates: &[Range<u32>],
        repairs: &[Repair],
        regions: &[Range<u32>],
    ) -> Vec<MergeEdit> {
        let mut items = self.list_items(duplicates, repairs);
        let mut end = 0;
        for item in &mut items {
            let start = end;
            end += item.text.chars().count() as u32;
            let region = regions.get(regions.partition_point(|region| region.end <= start));
            item.is_conflicting = region.is_some_and(|region| region.start < end);
        }
        for side in (0..2).filter(|&side| self.has_side[side]) {
            self.add_equal_lines(&mut items, side);
        }
        let mut writer = EditWriter {
            characters: self.characters,
            edits: Vec::new(),
            offset: 0,
            position: 0,
            union_offset: 0,
        };
        for (candidate, mut item) in select_candidates(&items).into_iter().zip(items) {
            let Some(candidate) = candidate else {
                writer.copy_text(item.source.expect("the union's text is in order"));
                continue;
            };
            let mut text = item.text.chars();
            for positions in item.candidates.swap_remove(candidate) {
                writer.show_characters(positions, &mut text);
            }
        }
        writer.delete_before(u32::MAX);
        writer.edits
    }

    fn list_items(&self, duplicates: &[Range<u32>], repairs: &[Repair]) -> Vec<Item<'a>> {
        let union_length = self.union.get_start(self.union.get_count());
        let starts = std::iter::once(0).chain(duplicates.iter().map(|range| range.end));
        let ends = (duplicates.iter().map(|range| range.start)).chain([union_length]);
        let mut remaining = Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end));
        remaining.reverse();
        // Takes the next `count` characters of the union that are no duplicates.
        let mut take_ranges = |mut count: u32| {
            let mut ranges = Vec::new();
            while let Some(range) = remaining.pop_if(|_| count > 0) {
                let end = range.end.min(range.start.saturating_add(count));
                count -= end - range.start;
                ranges.push(range.start..end);
                remaining.extend((end < range.end).then_some(end..range.end));
            }
            ranges
        };
        let (mut items, mut offset) = (Vec::new(), 0);
        let lost_text = Lines::new(&self.characters.lost_text);
        for repair in repairs {
            self.add_kept_items(&mut items, take_ranges(repair.range.start - offset));
            take_ranges(repair.range.len() as u32);
            offset = repair.range.end;
            items.extend(repair.pieces.iter().map(|piece| {
                let SideText { side, range } = piece.clone();
                if side == LOST {
                    return Item {
                        text: lost_text.get_text(range.clone()),
                        source: None,
                        candidates: vec![self.characters.list_positions(LOST, range)],
                        is_conflicting: true,
                    };
                }
                let positions = (self.has_side[side])
                    .then(|| self.characters.list_positions(side, range.clone()));
                Item {
                    text: self.sides[side].get_text(range),
                    source: Some(piece.clone()),
                    candidates: Vec::from_iter(positions),
                    is_conflicting: false,
                }
            }));
        }
        self.add_kept_items(&mut items, take_ranges(u32::MAX));
        items
    }

    fn add_kept_items(&self, items: &mut Vec<Item<'a>>, ranges: Vec<Range<u32>>) {
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            items.extend(self.union.find_lines(&range).map(|line| {
                let Range { start, end } = self.union.get_range(&(line..line + 1));
                let part = start.max(range.start)..end.min(range.end);
                Item {
                    text: self.union.get_text(part.clone()),
                    source: None,
                    candidates: vec![self.characters.list_positions(UNION, part)],
                    is_conflicting: false,
                }
            }));
        }
    }

    /// Adds to the candidates of `items` the corresponding lines of `side` that no user has deleted.
    fn add_equal_lines(&self, items: &mut [Item<'a>], side: usize) {
        let texts = Vec::from_iter(items.iter().map(|item| item.text));
        let lines = split_lines(self.sides[side].text);
        let hunks = diff_lines(&texts, &lines).into_iter();
        let changes = hunks.map(|hunk| (hunk.old, hunk.new.end));
        let (mut start, mut first_line) = (0, 0);
        for (changed, next_line) in changes.chain([(texts.len()..texts.len(), lines.len())]) {
            for (item, line) in items[start..changed.start].iter_mut().zip(first_line..) {
                let range = self.sides[side].get_range(&(line..line + 1));
                let positions = self.characters.list_positions(side, range);
                let is_deleted = |range| self.characters.has_user_deletion(range);
                if !item.is_conflicting
                    && !item.candidates.contains(&positions)
                    && !positions.iter().any(is_deleted)
                {
                    item.candidates.push(positions);
                }
            }
            (start, first_line) = (changed.end, next_line);
        }
    }
}
