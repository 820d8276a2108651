//! The meaning of a run's edits, including which of its deltas are out of range.
//!
//! Each delta is judged alone, so the result does not depend on how deltas are grouped into edits
//! or runs.

use std::ops::Range;

use cdg_delta::{Edit, EditKind, Edits};
use cdg_graph::DeltaId;

use super::{Composer, Patch};
use crate::queue::QueuedRun;

/// Returns the deltas of `edit` that are in range for a text of `text_length` characters, and
/// their indexes in `edit`, which is not in range as a whole.
#[cold]
fn clip_edit(edit: Edit, text_length: u32) -> (Edit, Range<u32>) {
    let delete_count = text_length.saturating_sub(edit.offset);
    let indexes = match edit.kind {
        EditKind::Backspace => edit.delete_count - delete_count..edit.delete_count,
        EditKind::ForwardDelete => 0..delete_count,
        _ => 0..0,
    };
    (
        Edit {
            delete_count,
            ..edit
        },
        indexes,
    )
}

impl Composer {
    /// Sets `patch` to the effect of `runs`, the segment from `first_id` on, on a file of
    /// `file_length` characters.
    pub fn compose<'a>(
        &mut self,
        first_id: DeltaId,
        runs: impl Iterator<Item = (&'a QueuedRun, Edits<'a>)>,
        file_length: u32,
        patch: &mut Patch,
    ) {
        self.reset(file_length);
        patch.invalid_deltas.clear();
        let mut report_invalid = |indexes: Range<u32>| {
            if !indexes.is_empty() {
                patch.invalid_deltas.push((
                    first_id.advance_by(indexes.start),
                    indexes.end - indexes.start,
                ));
            }
        };
        // The fewest characters that have followed an edit.
        let mut min_margin = file_length;
        for (run, edits) in runs {
            let (mut index, mut content) =
                (run.sequences.start - first_id.sequence, run.content.clone());
            let end_index = run.sequences.end - first_id.sequence;
            for mut edit in edits {
                let (delta_count, content_start) = (edit.get_delta_count(), content.start);
                if delta_count > end_index - index
                    || edit.insert_count > content.end - content.start
                {
                    break;
                }
                let mut first_index = index;
                (index, content.start) = (index + delta_count, content.start + edit.insert_count);
                let text_length = self.get_text_length();
                let margin = text_length.checked_sub(edit.offset.saturating_add(edit.delete_count));
                min_margin = min_margin.min(margin.unwrap_or(0));
                if margin.is_none() {
                    let valid;
                    (edit, valid) = clip_edit(edit, text_length);
                    report_invalid(first_index..first_index + valid.start);
                    report_invalid(first_index + valid.end..index);
                    first_index += valid.start;
                    if valid.is_empty() {
                        continue;
                    }
                }
                self.apply_edit(edit, first_index as u16, content_start);
            }
            report_invalid(index..end_index);
        }
        patch.min_file_length = file_length - min_margin;
        self.write_patch(patch);
    }

    #[inline(always)]
    fn apply_edit(&mut self, edit: Edit, index: u16, content_start: u32) {
        if edit.delete_count > 0 {
            let is_backward = edit.kind == EditKind::Backspace;
            let step = i8::from(edit.kind == EditKind::ForwardDelete) - i8::from(is_backward);
            let index = index + u16::from(is_backward) * (edit.delete_count - 1) as u16;
            self.delete_range(edit.offset + 1, edit.delete_count, index, step);
        }
        if edit.insert_count > 0 {
            let content = content_start..content_start + edit.insert_count;
            self.insert_text(edit.offset, content, index, edit.kind == EditKind::Type);
        }
    }
}
