//! The result of composing one fork.

use std::ops::Range;

use cdg_graph::DeltaId;

use super::compose::Composer;
use super::edits::apply_run;
use super::packed::PackedPiece;
use super::{MAX_FORK_EDIT_COUNT, OrderedRun, count_edits};
use crate::piece::{Piece, Stamp};
use crate::stretches::{BASE_STRETCH, Stretch};

/// What a fork did at one tree offset of the file.
#[derive(Clone)]
pub(super) enum Change {
    /// The indexes of the pieces that follow that character.
    Insertion(Range<u32>),
    /// The length of the range that starts with that character.
    Deletion(u16, Stamp),
}

/// Stretch numbers and content indexes count as if the fork were alone in a weave. Depths are
/// relative to the root of each insertion.
#[derive(Default)]
pub(super) struct ComposedFork {
    pub stretches: Vec<Stretch>,
    pub pieces: Vec<PackedPiece>,
    /// In ascending order of tree offset.
    pub changes: Vec<(u32, Change)>,
    pub invalid_deltas: Vec<DeltaId>,
}

impl ComposedFork {
    /// Returns `None` if the fork is too large for this representation.
    pub fn compose(
        composer: &mut Composer,
        runs: &[OrderedRun<'_>],
        file_length: u32,
    ) -> Option<Self> {
        if count_edits(runs) > MAX_FORK_EDIT_COUNT {
            return None;
        }
        let mut fork = Self::default();
        let mut content = 0..0u32;
        composer.reset(file_length);
        for (run, _) in runs {
            content = content.end
                ..content
                    .end
                    .checked_add(run.body.get_text().chars().count() as u32)?;
            apply_run(composer, run, content.clone(), &mut fork.invalid_deltas);
        }
        fork.stretches = std::mem::take(&mut composer.stretches);
        fork.pieces.reserve_exact(composer.count_inserted_pieces());

        let (mut offset, mut inserted) = (0, Vec::new());
        for piece in composer.list_pieces() {
            if piece.get_insertion().stretch != BASE_STRETCH {
                inserted.push(piece);
                continue;
            }
            fork.add_insertion(offset, &mut inserted)?;
            if piece.has_deletion() {
                fork.changes.push((
                    offset + 1,
                    Change::Deletion(piece.length, piece.get_first_deletion()),
                ));
            }
            offset += u32::from(piece.length);
        }
        fork.add_insertion(offset, &mut inserted)?;
        fork.changes.shrink_to_fit();
        Some(fork)
    }

    /// Takes `pieces`, which follow the character at the tree offset `offset`.
    #[inline]
    fn add_insertion(&mut self, offset: u32, pieces: &mut Vec<&Piece>) -> Option<()> {
        // In the placeholder, a character's right depth is its tree offset. Left children precede
        // their parent, so the last piece at the top depth is the root.
        let Some(&root) = pieces.iter().rfind(|piece| piece.right_depth == offset + 1) else {
            return Some(());
        };
        let start = self.pieces.len() as u32;
        for mut piece in pieces.drain(..).copied() {
            piece.right_depth -= root.right_depth;
            piece.left_depth -= u32::from(piece.right_depth == 0) * root.left_depth;
            self.pieces.push(PackedPiece::new(&piece)?);
        }
        self.changes
            .push((offset, Change::Insertion(start..self.pieces.len() as u32)));
        Some(())
    }
}
