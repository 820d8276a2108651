//! Merges a few edits into a [`BlockList`], so that a keystroke does not load a file's history.
//!
//! Every search here is a linear scan. Once the scans have cost several times as much as building
//! the tree would, the weave builds it, in the middle of a run if necessary.

use std::ops::Range;

use cdg_delta::DecodeError;
use cdg_graph::{ActorId, Clock, DeltaId, Graph};

use super::block::MEAN_BLOCK_WEIGHT;
use super::block_list::{BlockList, WRONG_SUMMARY};
use super::block_reader::{BlockReader, count_visible_characters};
use crate::merge::{EditTarget, TreeWriter, apply_run};
use crate::piece::{Piece, Stamp};
use crate::stretches::Stretches;
use crate::weave::Deferred;
use crate::{MergedWeave, SpliceRun};

/// Adding a piece to a tree takes as long as scanning this many.
const TREE_COST_FACTOR: usize = if cfg!(test) { 4 } else { 8 };
/// Building a tree is one long pause, so short scans may add up to this many times its cost.
const MAX_SCAN_COST_FACTOR: usize = if cfg!(test) { 1 } else { 4 };

/// A block, and the index of a piece in it.
type Position = (usize, usize);

impl BlockList {
    /// Returns whether merging `edit_count` edits here is likely faster than building a tree.
    pub(super) fn can_merge_edits(&self, edit_count: usize) -> bool {
        let edit_cost = self.weight.min(MEAN_BLOCK_WEIGHT as usize);
        let tree_cost = self.weight * TREE_COST_FACTOR;
        edit_count * edit_cost < tree_cost && self.scan_cost < tree_cost * MAX_SCAN_COST_FACTOR
    }

    /// Makes `block` resident, and returns its pieces.
    pub(super) fn load_pieces(
        &mut self,
        block: usize,
        counts: &[u16],
    ) -> Result<&[Piece], DecodeError> {
        if self.resident[block].is_empty() {
            let mut reader = BlockReader::default();
            let pieces = reader.decode_pieces(
                &self.stored,
                block,
                Some(&mut self.content),
                &mut self.deletions,
            )?;
            if count_visible_characters(pieces, &self.deletions, counts) != self.lengths[block] {
                return Err(WRONG_SUMMARY);
            }
            self.resident[block] = pieces.to_vec();
        }
        Ok(&self.resident[block])
    }

    /// Splits the piece at `position` after `length` characters, if it has more.
    fn split_piece(&mut self, (block, index): Position, length: u16) {
        let pieces = &mut self.resident[block];
        if length < pieces[index].length {
            let suffix = pieces[index].split_off(length);
            pieces.insert(index + 1, suffix);
        }
    }

    /// Returns the piece with the character at `offset`, and its visible characters from that on.
    fn seek_character(
        &mut self,
        mut offset: u32,
        counts: &[u16],
    ) -> Result<(Position, Range<u16>), DecodeError> {
        let mut block = 0;
        while offset >= *self.lengths.get(block).ok_or(WRONG_SUMMARY)? {
            offset -= self.lengths[block];
            block += 1;
        }
        self.load_pieces(block, counts)?;
        for (index, piece) in self.resident[block].iter().enumerate() {
            let range = self.deletions.get_visible_range(piece, counts);
            let Some(remaining_offset) = offset.checked_sub((range.end - range.start).into())
            else {
                self.scan_cost += block / 4 + index;
                return Ok(((block, index), range.start + offset as u16..range.end));
            };
            offset = remaining_offset;
        }
        Err(WRONG_SUMMARY)
    }

    fn delete_range(
        &mut self,
        offset: u32,
        mut count: u32,
        mut deletion: Stamp,
        counts: &[u16],
    ) -> Result<(), DecodeError> {
        let ((mut block, mut index), first_range) = self.seek_character(offset, counts)?;
        let mut min_start = first_range.start;
        while count > 0 {
            while index == self.resident[block].len() {
                let distance = self.lengths[block + 1..]
                    .iter()
                    .position(|&length| length > 0);
                (block, index) = (block + 1 + distance.ok_or(WRONG_SUMMARY)?, 0);
                self.load_pieces(block, counts)?;
            }
            let range = self
                .deletions
                .get_visible_range(&self.resident[block][index], counts);
            let range = range.start.max(std::mem::take(&mut min_start))..range.end;
            if range.start == 0 && range.end > 0 {
                let length = count.min(range.end.into());
                self.split_piece((block, index), length as u16);
                self.deletions
                    .add_deletion(&mut self.resident[block][index], deletion);
                self.lengths[block] = self.lengths[block]
                    .checked_sub(length)
                    .ok_or(WRONG_SUMMARY)?;
                self.record_touch(deletion.stretch, block);
                deletion = deletion.shift_by(length as u16);
                count -= length;
            } else if !range.is_empty() {
                self.split_piece((block, index), range.start);
            }
            index += 1;
            self.scan_cost += 1;
        }
        Ok(())
    }

    /// Returns the first match at or after `start`, or else the end of the last block.
    fn find_next(
        &mut self,
        (mut block, mut start): Position,
        counts: &[u16],
        is_match: impl Fn(&Piece) -> bool,
    ) -> Result<Position, DecodeError> {
        loop {
            let pieces = self.load_pieces(block, counts)?;
            let distance = pieces[start..].iter().position(&is_match);
            let index = distance.map_or(pieces.len(), |distance| start + distance);
            self.scan_cost += index - start;
            if distance.is_some() || block + 1 == self.resident.len() {
                return Ok((block, index));
            }
            (block, start) = (block + 1, 0);
        }
    }

    /// Inserts `piece` where [`crate::merge::position_piece`] would put it in a tree.
    fn insert_piece(
        &mut self,
        offset: u32,
        mut piece: Piece,
        stretches: &Stretches,
    ) -> Result<(), DecodeError> {
        let counts = &stretches.counts[..];
        let (start, depth) = match offset.checked_sub(1) {
            None => ((0, 0), 1),
            Some(left_offset) => {
                let ((block, index), range) = self.seek_character(left_offset, counts)?;
                self.split_piece((block, index), range.start + 1);
                (
                    (block, index + 1),
                    self.resident[block][index].get_child_depth(),
                )
            }
        };
        let end = self.find_next(start, counts, |next| {
            next.is_inserted(counts) || next.right_depth < depth
        })?;
        (piece.right_depth, piece.left_depth) = (depth, 0);
        if let Some(next) = self.resident[end.0].get(end.1) {
            piece.set_left_depth(next);
        }
        let get_key = |piece: &Piece| {
            let actor = stretches.get_delta(piece.get_insertion().stretch, 0).actor;
            (piece.right_depth, piece.left_depth, actor)
        };
        let key = get_key(&piece);
        let after_sibling = (start.0..=end.0).rev().find_map(|block| {
            let pieces = &self.resident[block];
            let pieces = if block == end.0 {
                &pieces[..end.1]
            } else {
                pieces
            };
            Some((
                block,
                pieces.iter().rposition(|other| get_key(other) < key)? + 1,
            ))
        });
        let (block, index) = self.find_next(after_sibling.unwrap_or(start), counts, |next| {
            next.right_depth <= depth
        })?;
        let pieces = &mut self.resident[block];
        if (block, index) != start || index == 0 || !pieces[index - 1].try_append(&piece) {
            pieces.insert(index, piece);
        }
        self.record_touch(piece.get_insertion().stretch, block);
        self.lengths[block] += u32::from(piece.length);
        Ok(())
    }
}

/// Applies edits to the blocks of a weave, or to its tree once that is built.
struct BlockWriter<'a> {
    weave: &'a mut MergedWeave,
    graph: &'a Graph,
    actor: ActorId,
    text_length: u32,
}

impl BlockWriter<'_> {
    /// Calls `edit` with the blocks. If the weave has a tree instead, returns a writer for that.
    fn edit_blocks(
        &mut self,
        edit: impl FnOnce(&mut BlockList, &Stretches) -> Result<(), DecodeError>,
    ) -> Option<TreeWriter<'_>> {
        let clock = self.weave.tree.stretches.get_clock();
        if let Some(Deferred::Snapshot(blocks)) = &self.weave.deferred
            && !blocks.can_merge_edits(0)
        {
            self.weave.select_version(self.graph, clock);
        }
        if self.weave.map_blocks(self.graph, clock, edit).is_some() {
            return None;
        }
        if self.weave.tree.get_text_length() != self.text_length {
            self.weave.mark_damaged(WRONG_SUMMARY);
        }
        self.weave
            .damage
            .is_none()
            .then(|| TreeWriter::new(&mut self.weave.tree, self.actor))
    }
}

impl EditTarget for BlockWriter<'_> {
    fn probe_text_length(&mut self, _required_length: u64) -> u32 {
        self.text_length
    }

    fn append_deltas(&mut self, id: DeltaId, count: u32, is_run_start: bool) -> (u32, u16) {
        TreeWriter::new(&mut self.weave.tree, self.actor).append_deltas(id, count, is_run_start)
    }

    fn delete_range(&mut self, offset: u32, count: u32, deletion: Stamp) {
        if count > 0
            && let Some(mut writer) = self.edit_blocks(|blocks, stretches| {
                blocks.delete_range(offset, count, deletion, &stretches.counts)
            })
        {
            writer.delete_range(offset, count, deletion);
        }
        self.text_length -= count;
    }

    fn insert_piece(&mut self, offset: u32, piece: Piece) {
        if let Some(mut writer) =
            self.edit_blocks(|blocks, stretches| blocks.insert_piece(offset, piece, stretches))
        {
            writer.insert_piece(offset, piece);
        }
        self.text_length += u32::from(piece.length);
    }
}

/// Merges `run` if the blocks can take `edit_count` more edits. Returns whether it did.
pub fn try_merge_into_blocks(
    weave: &mut MergedWeave,
    graph: &Graph,
    run: &SpliceRun,
    parent_clock: Clock,
    edit_count: usize,
) -> bool {
    let start = weave.map_blocks(graph, parent_clock, |blocks, stretches| {
        if !blocks.can_merge_edits(edit_count) {
            return Ok(None);
        }
        blocks.scan_cost += blocks.update_lengths(&stretches.counts)?;
        let text_length = blocks.compute_length(stretches)?;
        let content = blocks.content.append_text(run.body.get_text());
        blocks.character_count += content.end - content.start;
        Ok(Some((text_length, content)))
    });
    let Some((text_length, content)) = start.flatten() else {
        return false;
    };
    let mut invalid_deltas = std::mem::take(&mut weave.invalid_deltas);
    let mut writer = BlockWriter {
        weave,
        graph,
        actor: run.id.actor,
        text_length,
    };
    apply_run(&mut writer, run, content, &mut invalid_deltas);
    weave.invalid_deltas = invalid_deltas;
    weave.delta_count += u64::from(run.count);
    weave
        .tree
        .stretches
        .set_clock(parent_clock.advance_by(run.count));
    true
}
