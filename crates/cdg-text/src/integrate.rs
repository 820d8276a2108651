//! Applies the splices of one run to the tree, whose selected version is the run's parents.

use std::ops::Range;

use cdg_delta::{Edit, EditKind};
use cdg_graph::DeltaId;

use crate::SpliceRun;
use crate::piece::{MAX_PIECE_LENGTH, Piece, Stamp};
use crate::stretches::NO_STRETCH;
use crate::tree::{PieceTree, Position};

/// A run continues its actor's stretch if that has touched at most this many leaves. Live
/// co-editing selects a version at almost every run boundary, so these stretches must stay small.
const MAX_LEAF_COUNT_BETWEEN_RUNS: usize = 1;
/// Bounds the cost of selecting a version in the middle of a run.
const MAX_LEAF_COUNT_WITHIN_RUN: usize = if cfg!(test) { 3 } else { 4096 };

/// Applies `run`, whose text is at `content`, and appends its out-of-range deltas to `invalid_deltas`.
pub fn apply_run(
    tree: &mut PieceTree,
    run: &SpliceRun,
    mut content: Range<u32>,
    invalid_deltas: &mut Vec<DeltaId>,
) {
    let stretch = tree
        .stretches
        .find_last_stretch(run.id.actor)
        .unwrap_or(NO_STRETCH);
    let mut writer = RunWriter {
        tree,
        stretch,
        max_leaf_count: MAX_LEAF_COUNT_BETWEEN_RUNS,
        invalid_deltas,
    };
    let mut applied_count = 0;
    for edit in run.body.list_edits() {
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
    writer.report_invalid(run.id.advance_by(applied_count), run.count - applied_count);
    if writer.max_leaf_count == MAX_LEAF_COUNT_BETWEEN_RUNS {
        // Every delta was invalid, and the run must still be recorded as merged.
        writer.append_deltas(run.id, 1);
    }
}

struct RunWriter<'a> {
    tree: &'a mut PieceTree,
    stretch: u32,
    max_leaf_count: usize,
    invalid_deltas: &'a mut Vec<DeltaId>,
}

impl RunWriter<'_> {
    /// Adds `count` deltas from `id` to the selected version and returns the first one's index.
    #[inline]
    fn append_deltas(&mut self, id: DeltaId, count: u32) -> u16 {
        let max_leaf_count = std::mem::replace(&mut self.max_leaf_count, MAX_LEAF_COUNT_WITHIN_RUN);
        self.tree
            .stretches
            .append_deltas(&mut self.stretch, id, count, max_leaf_count)
    }

    /// A few bytes can encode 2^31 invalid deltas, so only the start of each range is listed.
    fn report_invalid(&mut self, id: DeltaId, count: u32) {
        self.invalid_deltas
            .extend((0..count.min(64)).map(|index| id.advance_by(index)));
    }

    #[inline]
    fn apply_edit(&mut self, id: DeltaId, edit: Edit, content_start: u32) {
        let is_in_range = u64::from(edit.offset) + u64::from(edit.delete_count)
            <= self.tree.get_text_length().into();
        if is_in_range && edit.get_delta_count() <= MAX_PIECE_LENGTH {
            self.apply_valid_edit(id, edit, content_start);
        } else {
            self.apply_in_parts(id, edit, content_start);
        }
    }

    /// Drops the deltas of `edit` that are out of range, and applies the others in short edits.
    #[cold]
    fn apply_in_parts(&mut self, id: DeltaId, edit: Edit, content_start: u32) {
        let delta_count = edit.get_delta_count();
        let valid_count = match (
            edit.kind,
            self.tree.get_text_length().checked_sub(edit.offset),
        ) {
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
        let index = self.append_deltas(id, edit.get_delta_count());
        let (index, step) = match edit.kind {
            EditKind::Type | EditKind::ForwardDelete => (index, 1),
            EditKind::Backspace => (index + (edit.delete_count - 1) as u16, -1),
            _ => (index, 0),
        };
        let stamp = Stamp {
            stretch: self.stretch,
            index,
            step,
        };
        self.tree
            .delete_range(edit.offset + 1, edit.delete_count, stamp);
        let mut start = 0;
        while start < edit.insert_count {
            let length = (edit.insert_count - start).min(MAX_PIECE_LENGTH);
            insert_piece(
                self.tree,
                edit.offset + start,
                Piece::new(stamp, content_start + start, length as u16),
            );
            start += length;
        }
    }
}

/// Inserts `piece` at the text offset `offset` by the Fugue rule.
///
/// The characters inserted directly after one left neighbor all have the same `right_depth`, and
/// follow it with their subtrees. So the neighbor has a right child at the selected version exactly
/// if the next inserted character has that depth, and `piece` then becomes that one's left child.
#[inline(always)]
fn insert_piece(tree: &mut PieceTree, offset: u32, mut piece: Piece) {
    let (position, piece_offset) = tree.seek_for_edit(offset);
    let left = tree.get_piece(position);
    let left_length = piece_offset + 1;
    piece.right_depth = left.right_depth.saturating_add(left_length.into());
    if left_length < left.length {
        tree.split_at_cursor(left_length);
        piece.left_depth = 1;
    } else {
        let next = tree.get_piece(tree.get_next_position(position));
        let has_children = next.right_depth == piece.right_depth;
        if has_children & !next.is_inserted(&tree.stretches.counts) {
            return insert_among_concurrent(tree, position, piece);
        }
        piece.left_depth = if has_children {
            next.left_depth.wrapping_add(1)
        } else {
            0
        };
    }
    tree.insert_after_cursor(piece);
}

/// Inserts `piece` when concurrent insertions follow its left neighbor, the end of the piece at `left`.
#[inline(never)]
fn insert_among_concurrent(tree: &mut PieceTree, left: Position, mut piece: Piece) {
    let depth = piece.right_depth;
    let end = tree.find_next(left, |summary| {
        summary.has_inserted || summary.min_key.right_depth < depth
    });
    if tree.get_piece(end).right_depth == depth {
        piece.left_depth = tree.get_piece(end).left_depth.wrapping_add(1);
    }
    // The siblings' subtrees end at `end`, in ascending order. The last smaller key before `end` is
    // the preceding sibling, or else whatever precedes all siblings.
    let key = tree.summarize_piece(&piece).min_key;
    let predecessor = tree.find_previous(end, |summary| summary.min_key < key);
    let successor = tree.find_next(predecessor, |summary| summary.min_key.right_depth <= depth);
    tree.insert_before(successor, piece);
}
