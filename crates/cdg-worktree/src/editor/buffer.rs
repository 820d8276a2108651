//! Follows the changes of a file that is open in an editor.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::evidence::{BufferReport, write_evidence};
use super::keystrokes::Change;
use crate::capture::Capture;
use crate::capture::index_editor::IndexEditor;
use crate::diff::{Replacement, decode_disk_text, diff_text, is_word_character, map_line_index};
use crate::disk::content::FileContent;
use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::record::Timeouts;
use crate::worktree::Worktree;

/// A change that makes a buffer equal to the disk is a reload, unless a save is reported this soon.
const SAVE_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// More adjacent characters that were deleted before the save are not recorded: they may be a secret.
const MAX_CORRECTION_LENGTH: usize = 5;
/// Corrections with at most this many characters between them count as adjacent, as in overtyping.
const MAX_CORRECTION_GAP: usize = 5;

/// A part of the saved text, or of one insertion.
#[derive(Clone, Default)]
struct Piece {
    length: usize,
    /// The offset in the saved text, or `None` for an insertion.
    saved_offset: Option<usize>,
    sequence: u64,
    /// The sequence of the deletion, and the deleted text. `length` is then 0.
    deletion: Option<(u64, String)>,
}

/// A file that is open in an editor. Offsets count bytes.
pub struct EditorBuffer {
    path: PathBuf,
    editor: String,
    saved_text: String,
    /// It is `false` after a load or a reload, until the first edit.
    is_saved_text_scanned: bool,
    text: String,
    pieces: Vec<Piece>,
    last_sequence: u64,
    /// The changes before this sequence were made while the disk had `saved_text`.
    first_unproven_sequence: u64,
    /// The disk has had another text at one of the changes since `saved_text`.
    has_unproven_change: bool,
    /// The file did not exist when the buffer was opened, and has not been saved or reloaded since.
    was_absent: bool,
    reload_time: Option<Instant>,
    evidence_path: Option<PathBuf>,
    /// The directory in whose spool the last save waits, with its evidence, for the end of an agent's edit call.
    spooled_save: Option<Layout>,
}

fn has_same_lines(disk_text: &str, buffer_text: &str) -> bool {
    let disk_lines = disk_text.trim_start_matches('\u{feff}').lines();
    disk_lines.eq(buffer_text.lines())
}

impl EditorBuffer {
    pub fn open(path: &Path, editor: &str, text: &str) -> Self {
        let mut buffer = Self {
            // An editor shows and saves the target of a symlink.
            path: (path
                .is_symlink()
                .then(|| path.canonicalize().ok())
                .flatten())
            .unwrap_or_else(|| path.to_owned()),
            editor: editor.to_owned(),
            saved_text: String::new(),
            is_saved_text_scanned: false,
            text: text.to_owned(),
            pieces: Vec::new(),
            last_sequence: 0,
            first_unproven_sequence: 0,
            has_unproven_change: false,
            was_absent: false,
            reload_time: None,
            evidence_path: None,
            spooled_save: None,
        };
        buffer.mark_saved();
        buffer.was_absent = !path.exists();
        buffer
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Returns the saved text before the character at `offset`, unless that character is unsaved.
    pub fn get_saved_prefix(&self, mut offset: usize) -> Option<&str> {
        if self.reload_time.is_some() {
            return self.text.get(..offset);
        }
        for piece in &self.pieces {
            if offset < piece.length {
                return self.saved_text.get(..piece.saved_offset? + offset);
            }
            offset -= piece.length;
        }
        None
    }

    /// Maps `line_index` of the text that [`Self::get_saved_prefix`] reads to the file on disk.
    pub fn find_disk_line(&self, line_index: usize) -> Option<usize> {
        let text = match self.reload_time {
            Some(_) => &self.text,
            None => &self.saved_text,
        };
        match decode_disk_text(fs::read(&self.path).ok()?) {
            Some(disk_text) => map_line_index(text, &disk_text, line_index, false),
            None => Some(line_index),
        }
    }

    /// Text that the change repeats keeps its origin, since some editors send whole lines or files.
    pub fn replace_range(&mut self, range: Range<usize>, text: &str) {
        if self.reload_time.is_some() {
            self.mark_saved();
        }
        for Replacement { old, new } in diff_text(&self.text[range.clone()], text).into_iter().rev()
        {
            let mut offset = range.start + old.start;
            let indexes = self.split_piece(offset)..self.split_piece(range.start + old.end);
            self.last_sequence += 1;
            for piece in self.pieces[indexes.clone()]
                .iter_mut()
                .filter(|piece| piece.length > 0)
            {
                let deleted = self.text[offset..][..piece.length].to_owned();
                piece.deletion = Some((self.last_sequence, deleted));
                offset += std::mem::take(&mut piece.length);
            }
            if !new.is_empty() && !self.undo_deletion(indexes.start, &text[new.clone()]) {
                let piece = Piece {
                    length: new.len(),
                    sequence: self.last_sequence,
                    ..Piece::default()
                };
                self.pieces.insert(indexes.end, piece);
            }
        }
        self.text.replace_range(range, text);
    }

    /// Restores the latest deletions directly before the piece at `index`, if they deleted `inserted`.
    /// A single character may be a keystroke, so [`Self::remove_undone_characters`] decides on it.
    fn undo_deletion(&mut self, index: usize, inserted: &str) -> bool {
        if inserted.chars().nth(1).is_none() {
            return false;
        }
        let previous = self.pieces[..index]
            .iter()
            .rposition(|piece| piece.length > 0);
        let pieces = &mut self.pieces[previous.map_or(0, |previous| previous + 1)..index];
        let deletions = pieces.iter().flat_map(|piece| &piece.deletion);
        let mut lengths = Vec::from_iter(
            deletions
                .clone()
                .map(|(sequence, text)| (*sequence, text.len())),
        );
        lengths.sort_unstable();
        let mut total_length = 0;
        let Some((first, _)) = lengths.into_iter().rfind(|(_, length)| {
            total_length += length;
            total_length >= inserted.len()
        }) else {
            return false;
        };
        let deletions = deletions.filter(|(sequence, _)| *sequence >= first);
        if !deletions
            .flat_map(|(_, text)| text.bytes())
            .eq(inserted.bytes())
        {
            return false;
        }
        for piece in pieces {
            if let Some((_, text)) = piece.deletion.take_if(|(sequence, _)| *sequence >= first) {
                piece.length = text.len();
            }
        }
        true
    }

    /// Returns the index of the piece that then starts at `offset`.
    fn split_piece(&mut self, mut offset: usize) -> usize {
        let mut index = 0;
        while let Some(piece) = self
            .pieces
            .get(index)
            .filter(|piece| piece.length <= offset)
        {
            (offset, index) = (offset - piece.length, index + 1);
        }
        if offset == 0 {
            return index;
        }
        let mut suffix = self.pieces[index].clone();
        self.pieces[index].length = offset;
        suffix.length -= offset;
        suffix.saved_offset = suffix.saved_offset.map(|start| start + offset);
        self.pieces.insert(index + 1, suffix);
        index + 1
    }

    fn list_changes(&self) -> Vec<Change> {
        let (mut changes, mut old_end, mut new_end) = (Vec::new(), 0, 0);
        for piece in &self.pieces {
            let new = new_end..new_end + piece.length;
            new_end = new.end;
            let (length, sequence, deletion) = match (piece.saved_offset, &piece.deletion) {
                (Some(_), None) => {
                    old_end += piece.length;
                    continue;
                }
                (Some(_), Some((sequence, text))) => (text.len(), *sequence, None),
                (None, deletion) => (0, piece.sequence, deletion.clone()),
            };
            let old = old_end..old_end + length;
            old_end = old.end;
            changes.push(Change {
                old,
                new,
                sequence,
                deletion,
            });
        }
        // Adjacent changes that cancel out, such as a deletion and its undo, are not edits.
        let is_edit = |group: &&[Change]| {
            let (first, last) = (&group[0], &group[group.len() - 1]);
            self.saved_text[first.old.start..last.old.end]
                != self.text[first.new.start..last.new.end]
        };
        let changes = self.remove_undone_characters(self.remove_long_corrections(changes));
        let groups = changes.chunk_by(|left, right| left.new.end == right.new.start);
        groups.filter(is_edit).flatten().cloned().collect()
    }

    /// Removes each deletion that the next change has undone, together with that change, unless the
    /// one after it continues its word. A diff also replaces a changed word whole.
    fn remove_undone_characters(&self, changes: Vec<Change>) -> Vec<Change> {
        let continues_word = |first: &Change, second: &Change| {
            self.text[first.new.clone()].ends_with(is_word_character)
                && (second.new.is_empty()
                    || self.text[second.new.clone()].starts_with(is_word_character))
        };
        let mut kept = Vec::new();
        // Each group is a change and the insertions directly after it.
        for group in changes.chunk_by(|left, right| right.old == (left.old.end..left.old.end)) {
            let (deletion, insertions) = (&group[0], &group[1..]);
            let find_insertion = |distance: u64| {
                (insertions.iter())
                    .position(|change| change.sequence == deletion.sequence + distance)
            };
            let undo_index = find_insertion(1).filter(|&index| {
                !deletion.old.is_empty()
                    && self.saved_text[deletion.old.clone()]
                        == self.text[insertions[index].new.clone()]
                    && find_insertion(2).is_none_or(|next| {
                        next < index || !continues_word(&insertions[index], &insertions[next])
                    })
            });
            let Some(index) = undo_index else {
                kept.extend_from_slice(group);
                continue;
            };
            kept.extend(insertions[..index].iter().map(|change| Change {
                old: deletion.old.start..deletion.old.start,
                ..change.clone()
            }));
            kept.extend_from_slice(&insertions[index + 1..]);
        }
        kept
    }

    /// Removes each run of adjacent corrections that exceeds `MAX_CORRECTION_LENGTH`.
    fn remove_long_corrections(&self, mut changes: Vec<Change>) -> Vec<Change> {
        let corrections =
            Vec::from_iter(self.pieces.iter().enumerate().filter_map(|(index, piece)| {
                let (_, text) = piece
                    .deletion
                    .as_ref()
                    .filter(|_| piece.saved_offset.is_none())?;
                Some((index, text.chars().count()))
            }));
        let offsets = Vec::from_iter(self.pieces.iter().scan(0, |end, piece| {
            Some(std::mem::replace(end, *end + piece.length))
        }));
        let runs = corrections.chunk_by(|&(left, _), &(right, _)| {
            // Later text, such as what replaced the two, has never separated them.
            let sequence = self.pieces[left].sequence.max(self.pieces[right].sequence);
            (left..right)
                .filter(|&index| self.pieces[index].sequence <= sequence)
                .flat_map(|index| self.text[offsets[index]..offsets[index + 1]].chars())
                .nth(MAX_CORRECTION_GAP)
                .is_none()
        });
        let mut is_short = runs.flat_map(|run| {
            let length: usize = run.iter().map(|(_, length)| length).sum();
            std::iter::repeat_n(length <= MAX_CORRECTION_LENGTH, run.len())
        });
        changes.retain(|change| change.deletion.is_none() || is_short.next() == Some(true));
        changes
    }

    /// Appends the final line ending that an editor such as Neovim saves without reporting it.
    fn append_saved_line_ending(&mut self) {
        if !self.text.ends_with('\n')
            && let Ok(saved) = fs::read_to_string(&self.path)
            && let Some(ending @ ("\n" | "\r\n")) = (saved.trim_start_matches('\u{feff}'))
                .strip_prefix(self.text.trim_start_matches('\u{feff}'))
        {
            self.reload_time = None;
            self.replace_range(self.text.len()..self.text.len(), ending);
        }
    }

    /// Call this after the changes of one notification.
    pub fn finish_changes(&mut self) -> Result<()> {
        let disk_text = fs::read_to_string(&self.path).ok();
        let has_saved_text =
            (disk_text.as_ref()).is_some_and(|text| has_same_lines(text, &self.saved_text));
        self.has_unproven_change |= !has_saved_text;
        if !self.has_unproven_change {
            self.first_unproven_sequence = self.last_sequence + 1;
        }
        // A reload cannot give the buffer a final newline that neither it nor the disk had, or remove one that both had.
        let has_edited_ending = |disk_text: &String| {
            has_saved_text
                && [disk_text, &self.saved_text].map(|text| text.ends_with('\n'))
                    == [!self.text.ends_with('\n'); 2]
        };
        if (disk_text.as_ref())
            .is_some_and(|text| has_same_lines(text, &self.text) && !has_edited_ending(text))
        {
            self.reload_time = Some(Instant::now());
            return Ok(());
        }
        let Some((layout, disk_text)) = self.write_evidence(false)?.zip(disk_text) else {
            return Ok(());
        };
        if has_saved_text && !std::mem::replace(&mut self.is_saved_text_scanned, true) {
            self.record_loaded_text(layout, disk_text)?;
        }
        Ok(())
    }

    /// Records `disk_text` if no scan has seen it, because evidence applies only to a recorded text.
    fn record_loaded_text(&self, layout: Layout, disk_text: String) -> Result<()> {
        let entry = IndexEditor::new(Capture::open(layout.clone())?.get_database())
            .get_entry(&layout.get_thread_path(&self.path)?)?;
        let is_scanned = entry.is_some_and(|entry| {
            entry.matches_disk_content(&FileContent {
                mode: entry.mode,
                bytes: disk_text.into(),
            })
        });
        if !is_scanned {
            Worktree::open(layout)?.record_settled_changes()?;
        }
        Ok(())
    }

    pub fn record_save(&mut self) -> Result<()> {
        if self
            .reload_time
            .is_some_and(|time| time.elapsed() > SAVE_REPORT_TIMEOUT)
        {
            self.mark_saved();
        }
        self.append_saved_line_ending();
        let result = self.write_evidence(true).and_then(|layout| {
            let Some(mut worktree) = layout.map(Worktree::open).transpose()? else {
                return Ok(None);
            };
            worktree.record_settled_changes()?;
            let is_waiting = !worktree.list_spooled_paths()?.is_empty();
            Ok(is_waiting.then(|| worktree.get_layout().clone()))
        });
        let spooled_save = result.as_ref().ok().and_then(Option::clone);
        let evidence_path = self.evidence_path.take_if(|_| spooled_save.is_some());
        self.mark_saved();
        (self.spooled_save, self.evidence_path) = (spooled_save, evidence_path);
        self.is_saved_text_scanned = result.is_ok();
        result.map(drop)
    }

    /// Call this before the evidence of the last save is replaced or removed.
    fn record_spooled_save(&mut self) -> Result<()> {
        if let Some(layout) = self.spooled_save.take() {
            let mut worktree = Worktree::open(layout)?;
            let path = worktree.get_layout().get_thread_path(&self.path)?;
            if worktree.list_spooled_paths()?.contains(&path) {
                worktree.drain_spool(Timeouts::NONE)?;
            }
        }
        Ok(())
    }

    fn mark_saved(&mut self) {
        self.saved_text.clone_from(&self.text);
        self.pieces = vec![Piece {
            length: self.text.len(),
            saved_offset: Some(0),
            ..Piece::default()
        }];
        self.reload_time = None;
        self.has_unproven_change = false;
        self.was_absent = false;
        self.is_saved_text_scanned = false;
        self.remove_evidence();
    }

    /// Returns `None` if the file is not in a working directory.
    fn write_evidence(&mut self, is_saved: bool) -> Result<Option<Layout>> {
        self.record_spooled_save()?;
        let directory = self.path.ancestors().find(|path| path.is_dir());
        let layout = match Layout::discover(directory.unwrap_or(&self.path)) {
            Err(Error::NotInitialized(_)) => return Ok(None),
            result => result?,
        };
        let report = BufferReport {
            editor: &self.editor,
            texts: [&self.saved_text, &self.text],
            changes: self.list_changes(),
            is_saved,
            first_unproven_sequence: self.first_unproven_sequence,
            was_absent: self.was_absent,
        };
        let path = layout.get_thread_path(&self.path)?;
        self.evidence_path = Some(write_evidence(&layout, &path, report)?);
        Ok(Some(layout))
    }

    fn remove_evidence(&mut self) {
        // After a failure the spool keeps the save, which then only lacks its proof.
        self.record_spooled_save().ok();
        if let Some(path) = self.evidence_path.take() {
            fs::remove_file(path).ok();
        }
    }
}

impl Drop for EditorBuffer {
    fn drop(&mut self) {
        self.remove_evidence();
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::editor::keystrokes::list_keystrokes;

    #[test]
    fn the_changes_turn_the_saved_text_into_the_buffer() {
        let (mut random, mut buffer) = (
            StdRng::seed_from_u64(1),
            EditorBuffer::open(Path::new("absent"), "test", "é a\n"),
        );
        for step in 0..2000 {
            let boundaries = Vec::from_iter(
                (0..=buffer.text.len()).filter(|&offset| buffer.text.is_char_boundary(offset)),
            );
            let start = random.random_range(0..boundaries.len());
            let end = (start + random.random_range(0..4)).min(boundaries.len() - 1);
            buffer.replace_range(
                boundaries[start]..boundaries[end],
                ["", "a", "🦀", "é a\n"].choose(&mut random).unwrap(),
            );
            let (mut text, changes) = (
                Vec::from_iter(buffer.saved_text.chars()),
                buffer.list_changes(),
            );
            for (offset, delete_count, inserted) in
                list_keystrokes(&buffer.saved_text, &buffer.text, &changes)
            {
                text.splice(
                    offset as usize..(offset + delete_count) as usize,
                    inserted.chars(),
                );
            }
            assert_eq!(String::from_iter(text), buffer.text, "step {step}");
            if step % 50 == 0 {
                buffer.mark_saved();
            }
        }
    }
}
