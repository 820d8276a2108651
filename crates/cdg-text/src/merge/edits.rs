//! The meaning of a run's edits, including which of its deltas are out of range.

use std::ops::Range;

use cdg_delta::{Edit, EditKind};
use cdg_graph::DeltaId;

use crate::SpliceRun;

use crate::piece::{MAX_PIECE_LENGTH, Piece, Stamp};

/// The text at the parents of a run. Offsets are text offsets, and are in range.
pub trait EditTarget {
    /// Returns the text length, or a smaller value that is at least `required_length`.
    fn probe_text_length(&mut self, required_length: u64) -> u32;
    /// Adds `count` deltas from `id` to the version. Returns their stretch and the first one's index.
    fn append_deltas(&mut self, id: DeltaId, count: u32, is_run_start: bool) -> (u32, u16);
    fn delete_range(&mut self, offset: u32, count: u32, deletion: Stamp);
    /// Sets the depths of `piece` and inserts it.
    fn insert_piece(&mut self, offset: u32, piece: Piece);
}

/// Applies `run`, whose text is at `content` and whose out-of-range deltas go to `invalid_deltas`.
pub fn apply_run(
    target: &mut impl EditTarget,
    run: &SpliceRun,
    content: Range<u32>,
    invalid_deltas: &mut Vec<DeltaId>,
) {
    apply_edits(target, run, run.body.list_edits(), content, invalid_deltas);
}

/// As [`apply_run`], with `edits` in place of the run's own.
#[inline(always)]
pub fn apply_edits(
    target: &mut impl EditTarget,
    run: &SpliceRun,
    edits: impl Iterator<Item = Edit>,
    mut content: Range<u32>,
    invalid_deltas: &mut Vec<DeltaId>,
) {
    let mut writer = RunWriter {
        target,
        is_run_start: true,
        end_sequence: 0,
        invalid_deltas,
    };
    let mut applied_count = 0;
    for edit in edits {
        let delta_count = edit.get_delta_count();
        if delta_count > run.count - applied_count
            || edit.insert_count > content.end - content.start
        {
            break;
        }
        writer.apply_edit(run.id.advance_by(applied_count), edit, content.start);
        applied_count += delta_count;
        content.start += edit.insert_count;
    }
    if applied_count < run.count {
        writer.report_invalid(run.id.advance_by(applied_count), run.count - applied_count);
    }
    if writer.end_sequence < run.id.sequence + run.count {
        // Invalid deltas at the end of the run must also be recorded as merged.
        writer
            .target
            .append_deltas(run.id.advance_by(run.count - 1), 1, writer.is_run_start);
    }
}

struct RunWriter<'a, T> {
    target: &'a mut T,
    is_run_start: bool,
    end_sequence: u32,
    invalid_deltas: &'a mut Vec<DeltaId>,
}

impl<T: EditTarget> RunWriter<'_, T> {
    /// A few bytes can encode 2^31 invalid deltas, so only the start of each range is listed.
    #[cold]
    fn report_invalid(&mut self, id: DeltaId, count: u32) {
        self.invalid_deltas
            .extend((0..count.min(64)).map(|index| id.advance_by(index)));
    }

    #[inline(always)]
    fn apply_edit(&mut self, id: DeltaId, edit: Edit, content_start: u32) {
        let end = u64::from(edit.offset) + u64::from(edit.delete_count);
        let text_length = self.target.probe_text_length(end);
        if end <= text_length.into() && edit.get_delta_count() <= MAX_PIECE_LENGTH {
            self.apply_valid_edit(id, edit, content_start);
        } else {
            self.apply_in_parts(id, edit, content_start, text_length);
        }
    }

    /// Drops the deltas of `edit` that are out of range, and applies the others in short edits.
    #[cold]
    fn apply_in_parts(&mut self, id: DeltaId, edit: Edit, content_start: u32, text_length: u32) {
        let delta_count = edit.get_delta_count();
        let valid_count = match (edit.kind, text_length.checked_sub(edit.offset)) {
            (EditKind::Type, Some(_)) => delta_count,
            (EditKind::Backspace | EditKind::ForwardDelete, Some(available_count)) => {
                delta_count.min(available_count)
            }
            _ => 0,
        };
        let invalid_count = delta_count - valid_count;
        let (first_valid, first_invalid) = if edit.kind == EditKind::Backspace {
            (invalid_count, 0)
        } else {
            (0, valid_count)
        };
        self.report_invalid(id.advance_by(first_invalid), invalid_count);
        for start in (0..valid_count).step_by(MAX_PIECE_LENGTH as usize) {
            let count = (valid_count - start).min(MAX_PIECE_LENGTH);
            let part = match edit.kind {
                EditKind::Type => Edit {
                    offset: edit.offset + start,
                    insert_count: count,
                    ..edit
                },
                EditKind::Backspace => Edit {
                    offset: edit.offset + valid_count - start - count,
                    delete_count: count,
                    ..edit
                },
                _ => Edit {
                    delete_count: count,
                    ..edit
                },
            };
            self.apply_valid_edit(
                id.advance_by(first_valid + start),
                part,
                content_start.wrapping_add(start),
            );
        }
    }

    #[inline(always)]
    fn apply_valid_edit(&mut self, id: DeltaId, edit: Edit, content_start: u32) {
        let delta_count = edit.get_delta_count();
        self.end_sequence = id.sequence + delta_count;
        let (stretch, index) =
            self.target
                .append_deltas(id, delta_count, std::mem::take(&mut self.is_run_start));
        let is_backward = edit.kind == EditKind::Backspace;
        let is_forward = matches!(edit.kind, EditKind::Type | EditKind::ForwardDelete);
        let step = i8::from(is_forward) - i8::from(is_backward);
        let index = index + u16::from(is_backward) * (delta_count - 1) as u16;
        let stamp = Stamp {
            stretch,
            index,
            step,
        };
        self.target
            .delete_range(edit.offset, edit.delete_count, stamp);
        let mut start = 0;
        while start < edit.insert_count {
            let length = (edit.insert_count - start).min(MAX_PIECE_LENGTH);
            self.target.insert_piece(
                edit.offset + start,
                Piece::new(stamp, content_start + start, length as u16),
            );
            start += length;
        }
    }
}
