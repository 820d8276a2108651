//! Finds the blocks that differ between two versions, so that a small difference needs no tree.

use std::ops::Range;

use cdg_delta::DecodeError;

use super::block::MEAN_BLOCK_WEIGHT;
use super::block_list::BlockList;
use super::summary::SummaryReader;
use crate::piece::Piece;
use crate::stretches::Stretches;

/// Making a block resident and comparing its pieces costs as much as this many edits.
const EDITS_PER_CHANGED_BLOCK: usize = 4;

impl BlockList {
    /// Makes resident the blocks that may differ between the selected version and `other_counts`,
    /// and returns their indexes. Returns `None` if building a tree is about as fast.
    pub fn load_changed_blocks(
        &mut self,
        stretches: &Stretches,
        other_counts: &[u16],
    ) -> Result<Option<Vec<usize>>, DecodeError> {
        let versions = [&stretches.counts[..], other_counts];
        let is_stretch_changed =
            |stretch: u32| versions[0][stretch as usize] != versions[1][stretch as usize];
        let is_piece_changed = |piece: &Piece| {
            is_stretch_changed(piece.get_insertion().stretch)
                || self
                    .deletions
                    .list_deletions(piece)
                    .any(|stamp| is_stretch_changed(stamp.stretch))
        };
        let (mut summary, mut indexes) = (SummaryReader::default(), Vec::new());
        for (index, pieces) in self.resident.iter().enumerate() {
            let is_changed = match &pieces[..] {
                [] => summary.is_changed(&self.stored.headers[index].summary, versions)?,
                pieces => pieces.iter().any(is_piece_changed),
            };
            indexes.extend(is_changed.then_some(index));
        }
        self.scan_cost += 2 * self.estimate_count_cost();
        if !self.can_merge_edits(indexes.len() * EDITS_PER_CHANGED_BLOCK) {
            return Ok(None);
        }
        self.scan_cost += indexes.len() * MEAN_BLOCK_WEIGHT as usize;
        self.compute_length(stretches)?;
        for &index in &indexes {
            self.load_pieces(index, &stretches.counts)?;
        }
        Ok(Some(indexes))
    }

    /// Extends each of the ascending `indexes` in both directions to a block with visible characters
    /// that satisfy `is_boundary`. Returns those blocks in order, all resident.
    pub fn expand_blocks(
        &mut self,
        indexes: &[usize],
        counts: &[u16],
        is_boundary: impl Fn(&Piece, Range<u16>) -> bool,
    ) -> Result<Vec<usize>, DecodeError> {
        let block_count = self.resident.len();
        let mut is_selected = vec![false; block_count];
        indexes.iter().for_each(|&index| is_selected[index] = true);
        for &center in indexes {
            for step in [-1, 1] {
                let mut index = center.wrapping_add_signed(step);
                // A selected block has a boundary, or is extended to one in this direction too.
                while index < block_count && !std::mem::replace(&mut is_selected[index], true) {
                    self.load_pieces(index, counts)?;
                    let has_boundary = self.resident[index].iter().any(|piece| {
                        let range = self.deletions.get_visible_range(piece, counts);
                        !range.is_empty() && is_boundary(piece, range)
                    });
                    if has_boundary {
                        break;
                    }
                    index = index.wrapping_add_signed(step);
                }
            }
        }
        Ok((0..block_count)
            .filter(|&index| is_selected[index])
            .collect())
    }

    /// Lists the text offset and the pieces of the resident blocks at the ascending `indexes`.
    pub fn list_blocks(&self, indexes: Vec<usize>) -> impl Iterator<Item = (u32, &[Piece])> {
        let (mut previous_index, mut offset) = (0, 0);
        indexes.into_iter().map(move |index| {
            offset += self.lengths[previous_index..index].iter().sum::<u32>();
            previous_index = index;
            (offset, &self.resident[index][..])
        })
    }
}
