//! The result of composing one fork. It depends on the file only through a minimum length, so it
//! can be computed before the file is loaded, while other forks are still downloading.

use std::ops::Range;

use cdg_graph::{DeltaId, Graph};
use rustc_hash::FxHashMap;

use super::compose::Composer;
use super::edits::apply_run;
use super::packed::PackedPiece;
use super::{
    MAX_FORK_EDIT_COUNT, MIN_FORK_EDIT_COUNT, OrderedRun, count_edits, is_same_segment, sort_runs,
};
use crate::SpliceRun;
use crate::piece::{Piece, Stamp};
use crate::stretches::{BASE_STRETCH, Stretch};

/// The file length that is assumed while it is unknown.
const ASSUMED_FILE_LENGTH: u32 = 1 << 26;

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
    min_file_length: u64,
    run_count: usize,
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
        let mut fork = Self {
            run_count: runs.len(),
            ..Self::default()
        };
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
        fork.min_file_length = composer.min_file_length;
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

/// Forks of one file that were composed ahead of their merge. They hold no text.
#[derive(Default)]
pub struct PreparedForks {
    forks: FxHashMap<DeltaId, ComposedFork>,
    byte_count: usize,
}

impl PreparedForks {
    /// Does the part of merging `runs` that needs no weave. It never changes the result.
    pub fn add_runs(&mut self, graph: &Graph, runs: &[SpliceRun]) {
        let mut composer = Composer::default();
        for segment in sort_runs(graph, runs).chunk_by(is_same_segment) {
            if count_edits(segment) >= MIN_FORK_EDIT_COUNT
                && let Some(fork) =
                    ComposedFork::compose(&mut composer, segment, ASSUMED_FILE_LENGTH)
                && fork.invalid_deltas.is_empty()
            {
                self.byte_count += size_of_val(&fork)
                    + size_of_val(&fork.pieces[..])
                    + size_of_val(&fork.changes[..]);
                self.forks.insert(segment[0].0.id, fork);
            }
        }
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns the composition of exactly `runs`, if it is valid for a file of `file_length`.
    pub(super) fn take_fork(
        &mut self,
        runs: &[OrderedRun<'_>],
        file_length: u32,
    ) -> Option<ComposedFork> {
        let (last, _) = runs.last()?;
        self.forks.remove(&runs[0].0.id).filter(|fork| {
            let end = fork
                .stretches
                .last()
                .map(|stretch| stretch.start.advance_by(stretch.length.into()));
            (fork.run_count, end) == (runs.len(), Some(last.id.advance_by(last.count)))
                && fork.min_file_length <= file_length.into()
        })
    }
}
