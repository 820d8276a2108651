//! Reads of the fragments that still matter after an ancestor version.
//!
//! A file that is edited for months consists mostly of tombstones. Those that an ancestor already has are
//! invisible in all its descendants, so a comparison of two of them skips each in a few instructions.

use std::ops::Range;

use cdg_graph::{Clock, Graph};

use crate::piece::{DeletionLists, Piece};
use crate::{Fragment, Result, Weave};

/// The deltas of one weave in an ancestor version. It is valid until the weave gets another run. The default
/// is the empty version.
#[derive(Default)]
pub struct Ancestor {
    /// For each stretch, or empty.
    counts: Vec<u16>,
}

/// Returns whether each deletion of `piece` applies to all its characters at `counts`.
#[inline]
fn has_all_deletions(piece: &Piece, deletions: &DeletionLists, counts: &[u16]) -> bool {
    let is_included = |stamp: crate::piece::Stamp| {
        stamp.get_included_range(piece.length, counts) == (0..piece.length)
    };
    is_included(piece.get_first_deletion())
        && (piece.later_deletions == 0 || deletions.list_deletions(piece).all(is_included))
}

impl Weave {
    /// `ancestor` must precede `clock`. The cost follows the runs between the two.
    pub fn find_ancestor(
        &mut self,
        graph: &Graph,
        clock: Clock,
        ancestor: Clock,
    ) -> Result<Ancestor> {
        self.select_version(graph, clock)?;
        let stretches = &mut self.tree.stretches;
        let selected_clock = stretches.get_clock();
        stretches.select_version(graph, ancestor, |_| {});
        let counts = stretches.counts.clone();
        stretches.select_version(graph, selected_clock, |_| {});
        Ok(Ancestor { counts })
    }

    /// As [`Self::visit_range_fragments`], but may omit the characters of which `ancestor` has all deletions,
    /// unless `clock` has cancelled one.
    pub fn visit_recent_fragments(
        &mut self,
        graph: &Graph,
        (clock, ancestor): (Clock, &Ancestor),
        range: Range<u32>,
        visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        self.select_version(graph, clock)?;
        let has_revivals = self.tree.stretches.has_derived_stretches();
        let is_omitted = |piece: &Piece, deletions: &DeletionLists, counts: &[u16]| {
            !ancestor.counts.is_empty()
                && has_all_deletions(piece, deletions, &ancestor.counts)
                && (!has_revivals || has_all_deletions(piece, deletions, counts))
        };
        self.visit_selected_fragments(range, is_omitted, visit)
    }
}
