//! Applies the splices of one run to the tree, whose selected version is the run's parents.

use cdg_delta::{Edit, EditKind};
use cdg_graph::DeltaId;

use crate::SpliceRun;
use crate::content::Content;
use crate::piece::{MAX_PIECE_LENGTH, Piece, Stamp};
use crate::stretches::NO_STRETCH;
use crate::tree::{PieceTree, Position};

/// A run continues its actor's stretch if that has touched at most this many leaves. Live
/// co-editing selects a version at almost every run boundary, so these stretches must stay small.
const MAX_LEAF_COUNT_BETWEEN_RUNS: usize = 1;
/// Bounds the cost of selecting a version in the middle of a run.
const MAX_LEAF_COUNT_WITHIN_RUN: usize = if cfg!(test) { 3 } else { 4096 };

/// Applies `run`, whose text goes to `content` and whose out-of-range deltas go to `invalid_deltas`.
pub fn apply_run(
    tree: &mut PieceTree,
    run: &SpliceRun,
    content: &mut Content,
    invalid_deltas: &mut Vec<DeltaId>,
) {
    let mut content = content.append_text(run.body.get_text());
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
        let delta_count = edit.get_delta_count();
        let index = self.append_deltas(id, delta_count);
        let is_backward = edit.kind == EditKind::Backspace;
        let is_forward = matches!(edit.kind, EditKind::Type | EditKind::ForwardDelete);
        let step = i8::from(is_forward) - i8::from(is_backward);
        let index = index + u16::from(is_backward) * (delta_count - 1) as u16;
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

/// Inserts `piece` at the text offset `offset`.
#[inline(always)]
fn insert_piece(tree: &mut PieceTree, offset: u32, mut piece: Piece) {
    let (position, piece_offset) = tree.seek_for_edit(offset);
    match place_piece(tree, position, piece_offset + 1, &mut piece) {
        Successor::SamePiece => tree.split_at_cursor(piece_offset + 1),
        Successor::NextPiece => {}
        Successor::Concurrent(successor) => return tree.insert_before(successor, piece),
    }
    tree.insert_after_cursor(piece);
}

/// Where the character after a new piece is, relative to the piece of its left neighbor.
pub enum Successor {
    SamePiece,
    NextPiece,
    Concurrent(Position),
}

/// Sets the depths of `piece` by the Fugue rule and finds its place. Its left neighbor is the last
/// of the first `left_length` characters of the piece at `left`.
///
/// The characters inserted directly after one left neighbor all have the same `right_depth`, and
/// follow it with their subtrees. So the neighbor has a right child at the selected version exactly
/// if the next inserted character has that depth, and `piece` then becomes that one's left child.
#[inline(always)]
pub fn place_piece(
    tree: &mut PieceTree,
    left: Position,
    left_length: u16,
    piece: &mut Piece,
) -> Successor {
    let left_piece = tree.get_piece(left);
    piece.right_depth = left_piece.right_depth + u32::from(left_length);
    piece.left_depth = 0;
    if left_length < left_piece.length {
        if left_length < left_piece.get_inserted_length(&tree.stretches.counts) {
            piece.left_depth = 1;
            return Successor::SamePiece;
        }
        return place_beside_typing(tree, left, piece);
    }
    let next = tree.get_piece(tree.get_next_position(left));
    let has_children = next.right_depth == piece.right_depth;
    if has_children & !next.is_inserted(&tree.stretches.counts) {
        return Successor::Concurrent(place_among_concurrent(tree, left, piece).1);
    }
    piece.left_depth = if has_children {
        next.left_depth.wrapping_add(1)
    } else {
        0
    };
    Successor::NextPiece
}

/// Places `piece` when the rest of the piece at `left` is concurrent with it. That rest is the
/// left neighbor's first child, but has no entry of its own in the tree.
#[cold]
fn place_beside_typing(tree: &mut PieceTree, left: Position, piece: &mut Piece) -> Successor {
    let (predecessor, successor) = place_among_concurrent(tree, left, piece);
    let [actor, typing_actor] =
        [&*piece, tree.get_piece(left)].map(|piece| tree.summarize_piece(piece).min_key.actor);
    if predecessor == left && piece.left_depth == 0 && actor < typing_actor {
        Successor::SamePiece
    } else {
        Successor::Concurrent(successor)
    }
}

/// Places `piece` among the concurrent insertions after `left`. Returns the root of the preceding
/// subtree, or `left`, and the piece that follows `piece`.
#[inline(never)]
fn place_among_concurrent(
    tree: &mut PieceTree,
    left: Position,
    piece: &mut Piece,
) -> (Position, Position) {
    let depth = piece.right_depth;
    let end = tree.find_next(left, |summary| {
        summary.has_inserted || summary.min_key.right_depth < depth
    });
    if tree.get_piece(end).right_depth == depth {
        piece.left_depth = tree.get_piece(end).left_depth.wrapping_add(1);
    }
    // The siblings' subtrees end at `end`, in ascending order. The last smaller key before `end` is
    // the preceding sibling, or else whatever precedes all siblings.
    let key = tree.summarize_piece(piece).min_key;
    let predecessor = tree.find_previous(end, |summary| summary.min_key < key);
    (
        predecessor,
        tree.find_next(predecessor, |summary| summary.min_key.right_depth <= depth),
    )
}
