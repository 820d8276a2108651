//! Finds the blocks that differ between two versions, so that a small difference needs no tree.

use std::ops::Range;

use cdg_delta::DecodeError;

use super::block::MEAN_BLOCK_WEIGHT;
use super::block_list::{BlockList, WRONG_SUMMARY};
use super::summary::SummaryReader;
use crate::piece::Piece;
use crate::stretches::Stretches;

/// Making a block resident and comparing its pieces costs as much as this many edits.
const EDITS_PER_CHANGED_BLOCK: usize = 4;

impl BlockList {
    pub(super) fn record_touch(&mut self, stretch: u32, block: usize) {
        if self.touches.len() <= stretch as usize {
            self.touches
                .resize_with(stretch as usize + 1, Default::default);
        }
        let blocks = &mut self.touches[stretch as usize];
        if blocks.last() != Some(&(block as u32)) {
            blocks.push(block as u32);
        }
    }

    /// Lists in order the blocks that have a stamp of one of `stretches`.
    pub(super) fn list_touched_blocks(
        &mut self,
        stretches: impl IntoIterator<Item = u32>,
    ) -> Result<Vec<usize>, DecodeError> {
        if !std::mem::replace(&mut self.has_stored_touches, true) {
            let mut summary = SummaryReader::default();
            for index in 0..self.lengths.len() {
                for &stretch in summary.read_stretches(&self.stored.headers[index].summary)? {
                    if !self.stored.stretch_range.contains(&stretch) {
                        return Err(WRONG_SUMMARY);
                    }
                    self.record_touch(stretch, index);
                }
            }
        }
        let mut is_touched = vec![false; self.lengths.len()];
        let touches = stretches
            .into_iter()
            .filter_map(|stretch| self.touches.get(stretch as usize));
        touches
            .flatten()
            .for_each(|&index| is_touched[index as usize] = true);
        Ok((0..is_touched.len())
            .filter(|&index| is_touched[index])
            .collect())
    }

    /// Makes resident the blocks that may differ between the selected version and `other_counts`,
    /// and returns their indexes. Returns `None` if building a tree is about as fast.
    pub fn load_changed_blocks(
        &mut self,
        stretches: &Stretches,
        other_counts: &[u16],
    ) -> Result<Option<Vec<usize>>, DecodeError> {
        let versions = [&stretches.counts[..], other_counts];
        let changed_stretches =
            (0..other_counts.len()).filter(|&stretch| versions[0][stretch] != versions[1][stretch]);
        let (mut summary, mut indexes) = (SummaryReader::default(), Vec::new());
        for index in self.list_touched_blocks(changed_stretches.map(|stretch| stretch as u32))? {
            if !self.resident[index].is_empty()
                || summary.is_changed(&self.stored.headers[index].summary, versions)?
            {
                indexes.push(index);
            }
        }
        if !self.can_merge_edits(indexes.len() * EDITS_PER_CHANGED_BLOCK) {
            return Ok(None);
        }
        self.scan_cost += indexes.len() * MEAN_BLOCK_WEIGHT as usize;
        self.scan_cost += other_counts.len() / 4 + self.update_lengths(&stretches.counts)?;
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
