//! The model of a comment whose lines a merge has replaced by a copy.

use cdg_delta::{FileId, Operation};
use cdg_graph::DeltaId;

use crate::model::{Delta, File, Version, is_splice};

/// Returns the offset and the length in `new` of `start..end` of `old`, if `new` has its lines.
fn find_range_copy(old: &[char], new: &[char], start: usize, end: usize) -> Option<(u32, u32)> {
    let is_line_start = |text: &[char], index: usize| index == 0 || text[index - 1] == '\n';
    let line_start = (0..=start).rfind(|&index| is_line_start(old, index))?;
    let line_end = (end..=old.len()).find(|&index| is_line_start(old, index));
    let copy_start = (0..new.len()).find(|&index| {
        is_line_start(new, index)
            && match line_end {
                Some(line_end) => new[index..].starts_with(&old[line_start..line_end]),
                None => new[index..] == old[line_start..],
            }
    })?;
    Some((
        (copy_start + start - line_start) as u32,
        (end - start) as u32,
    ))
}

impl Version<'_> {
    /// Returns the record in `file` of the first merge that wrote one of `deleters`.
    fn find_deleting_merge(&self, file: &File, deleters: &[DeltaId]) -> Option<&Delta> {
        self.deltas.iter().copied().find(|delta| {
            let Operation::MarkConflict { file: id, record } = &delta.header.operation else {
                return false;
            };
            let is_merge_write = |&deleter: &DeltaId| {
                let mut tips = record.sides.iter().flat_map(|side| side.iter());
                self.model.is_ancestor(deleter, delta.id)
                    && !tips.any(|&tip| self.model.is_ancestor(deleter, tip))
            };
            *id == file.id
                && record.sides.iter().all(|side| !side.is_empty())
                && deleters.iter().any(is_merge_write)
        })
    }

    /// Returns the record in `file` of the first merge in which only one side has one of git's `deleters`,
    /// and which has copied text.
    fn find_git_merge(&self, file: &File, deleters: &[DeltaId]) -> Option<&Delta> {
        self.deltas.iter().copied().find(|delta| {
            let Operation::MarkConflict { file: id, record } = &delta.header.operation else {
                return false;
            };
            let is_in_one_side = |&deleter: &DeltaId| {
                let [first, second] = (record.sides.each_ref())
                    .map(|side| side.iter().any(|&tip| self.model.is_ancestor(deleter, tip)));
                first != second && self.is_git_write(deleter)
            };
            *id == file.id
                && record.sides.iter().all(|side| !side.is_empty())
                && deleters.iter().any(is_in_one_side)
                && (0..delta.id.sequence)
                    .rev()
                    .map(|sequence| {
                        &self.model.deltas[&DeltaId::new(delta.id.actor, sequence)].header
                    })
                    .take_while(|header| is_splice(&header.operation))
                    .any(|header| header.get_origin().is_some())
        })
    }

    /// Returns the visible file by which a merge has replaced the removed `file`, and the current bounds
    /// there of the range `offset` and `length` at `delta`.
    pub fn find_file_copy(
        &self,
        file: &File,
        delta: &Delta,
        offset: u32,
        length: u32,
    ) -> Option<(FileId, (u64, u64))> {
        let mut replacements = self.list_all_replacements().into_iter();
        let (removal, _, id) = replacements.find(|&(_, removed, _)| removed == file.id)?;
        let kept = self
            .list_files()
            .into_values()
            .find(|other| other.id == id && other.blob.is_none())?;
        let merge = self.deltas.iter().rfind(|other| {
            other.id.actor == removal.actor && matches!(other.header.operation, Operation::MarkConflict { file, .. } if file == id)
        })?;
        let [old, new] = [(file, delta), (&kept, merge)].map(|(file, delta)| {
            let characters = file
                .characters
                .iter()
                .filter(|character| delta.has_visible(character));
            Vec::from_iter(characters.map(|character| character.value))
        });
        // An empty range follows the character before it, or else the first one.
        let range = match length {
            0 => offset.saturating_sub(1) as usize..offset.max(1) as usize,
            _ => offset as usize..(offset + length) as usize,
        };
        old.get(range.clone())?;
        let (copy_offset, copy_length) = find_range_copy(&old, &new, range.start, range.end)?;
        let (start, end) = kept.map_range(merge, copy_offset, copy_length);
        let bounds = match (offset, length) {
            (0, 0) => (0, 0),
            (_, 0) => (end, end),
            _ => (start, end),
        };
        (start < end).then_some((id, bounds))
    }

    /// Returns the current bounds of the copy of the range `offset` and `length` of `file` at `delta`.
    pub fn find_comment_copy(
        &self,
        file: &File,
        delta: &Delta,
        offset: u32,
        length: u32,
    ) -> Option<(u64, u64)> {
        let list_characters = |delta: &Delta| {
            Vec::from_iter(
                file.characters
                    .iter()
                    .filter(|character| delta.has_visible(character)),
            )
        };
        let read_text = |delta| {
            Vec::from_iter(
                list_characters(delta)
                    .iter()
                    .map(|character| character.value),
            )
        };
        let (start, end) = (offset as usize, (offset + length) as usize);
        list_characters(delta).get(start..end)?;
        // A merge that replaces a line also copies the characters that only the other side had deleted.
        let (first_position, last_position) = file.map_range(delta, offset, length);
        let (mut position, mut deleters) = (0, Vec::new());
        for character in &file.characters {
            if delta.has_visible(character) && (first_position..=last_position).contains(&position)
            {
                deleters.extend(character.deleters.iter().copied());
            }
            position += u64::from(character.deleters.is_empty());
        }
        let merge = (self.find_deleting_merge(file, &deleters))
            .or_else(|| self.find_git_merge(file, &deleters))
            .filter(|merge| merge.id != delta.id)?;
        let [old, new] = [delta, merge].map(read_text);
        let (offset, length) = find_range_copy(&old, &new, start, end).or_else(|| {
            // The lines may have been edited between the comment and the merge.
            let Operation::MarkConflict { record, .. } = &merge.header.operation else {
                return None;
            };
            let side = record.sides.iter().find(|side| {
                side.iter()
                    .any(|&tip| self.model.is_ancestor(delta.id, tip))
            })?;
            let files = self.model.open_version(side).list_all_files();
            let old_file = files.iter().find(|other| other.id == file.id)?;
            let old = Vec::from_iter(old_file.list_visible().map(|character| character.value));
            let (start, end) = old_file.map_range(delta, offset, length);
            find_range_copy(&old, &new, start as usize, end as usize).filter(|_| start < end)
        })?;
        let (start, end) = file.map_range(merge, offset, length);
        let next_copy = (start == end).then(|| self.find_comment_copy(file, merge, offset, length));
        next_copy.flatten().or(Some((start, end)))
    }
}
