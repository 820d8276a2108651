//! The pieces of a weave as the blocks of its snapshot, each decoded only when it is needed.
//!
//! Text, lengths and provenance at any version are read here without a tree. A block with no
//! visible character in the requested range is usually not even read from its source.

use std::ops::Range;

use cdg_delta::DecodeError;
use smallvec::SmallVec;

use super::block::{BlockEncoder, CHARACTERS_PER_WEIGHT, MEAN_BLOCK_WEIGHT, Part};
use super::block_reader::{
    BlockReader, StoredBlocks, copy_visible_characters, count_visible_characters,
};
use crate::content::{Content, convert_to_string};
use crate::piece::{DeletionLists, Piece};
use crate::stretches::Stretches;
use crate::view::{Slice, push_slice, visit_clipped_slices};

/// Evaluating a block's summary takes as long as scanning this many pieces.
const SUMMARY_COST: usize = MEAN_BLOCK_WEIGHT as usize / 6;
const STORED_BYTES_PER_WEIGHT: usize = 10;

pub const WRONG_SUMMARY: DecodeError = DecodeError::Invalid("summary does not match its block");

pub struct BlockList {
    pub(super) stored: StoredBlocks,
    /// For each block, the pieces that replace the stored ones. Empty until a merge needs them.
    pub(super) resident: Vec<Vec<Piece>>,
    /// The text and the later deletions of the resident pieces.
    pub content: Content,
    pub deletions: DeletionLists,
    /// The visible length of each block, at the version that was last counted.
    pub(super) lengths: Vec<u32>,
    /// The stretches whose counts have changed since then, or `None` before the first count.
    changed_stretches: Option<Vec<u32>>,
    /// The blocks with stamps of each stretch. Those of the stored stamps are added on first use.
    pub(super) touches: Vec<SmallVec<[u32; 4]>>,
    pub(super) has_stored_touches: bool,
    /// The weight of the stored blocks, which measures the cost of building a tree.
    pub(super) weight: usize,
    /// The number of pieces, or the like, that merges and differences have scanned.
    pub(super) scan_cost: usize,
    /// The number of stored and merged characters, deleted ones included.
    pub character_count: u32,
}

impl BlockList {
    pub(super) fn new(stored: StoredBlocks) -> Self {
        let weights = stored
            .headers
            .iter()
            .map(|header| header.piece_count + header.character_count / CHARACTERS_PER_WEIGHT);
        Self {
            resident: vec![Vec::new(); stored.headers.len()],
            content: Content::default(),
            deletions: DeletionLists::default(),
            lengths: vec![0; stored.headers.len()],
            changed_stretches: None,
            touches: Vec::new(),
            has_stored_touches: false,
            weight: weights.map(|weight| weight as usize).sum(),
            scan_cost: 0,
            character_count: stored
                .headers
                .iter()
                .map(|header| header.character_count)
                .sum(),
            stored,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let blocks = self.stored.headers.iter().zip(&self.resident);
        let block_bytes = blocks.map(|(header, pieces)| {
            size_of_val(header) + header.summary.len() + size_of_val(&pieces[..])
        });
        block_bytes.sum::<usize>()
            + self.stored.source.get_memory_bytes()
            + size_of_val(&self.touches[..])
            + self.content.get_memory_bytes()
            + self.deletions.get_memory_bytes()
    }

    /// Returns the approximate size of the stored blocks that are not in memory.
    pub fn estimate_unread_bytes(&self) -> usize {
        (self.weight * STORED_BYTES_PER_WEIGHT)
            .saturating_sub(self.stored.source.get_memory_bytes())
    }

    pub fn invalidate_stretch(&mut self, stretch: u32) {
        if let Some(stretches) = &mut self.changed_stretches {
            stretches.push(stretch);
        }
    }

    /// Returns the length at the selected version.
    pub fn compute_length(&mut self, stretches: &Stretches) -> Result<u32, DecodeError> {
        self.update_lengths(&stretches.counts)?;
        Ok(self.lengths.iter().sum())
    }

    /// Counts the blocks whose lengths are outdated. Returns the cost, in scanned pieces.
    pub(super) fn update_lengths(&mut self, counts: &[u16]) -> Result<usize, DecodeError> {
        let indexes = match self.changed_stretches.replace(Vec::new()) {
            Some(stretches) if stretches.is_empty() => return Ok(0),
            Some(stretches) if stretches.len() < self.lengths.len() => {
                self.list_touched_blocks(stretches)?
            }
            _ => (0..self.lengths.len()).collect(),
        };
        let (mut reader, mut unanswered, mut cost) = (BlockReader::default(), Vec::new(), 0);
        for index in indexes {
            let pieces = &self.resident[index];
            cost += pieces.len().max(SUMMARY_COST);
            if !pieces.is_empty() {
                self.lengths[index] = count_visible_characters(pieces, &self.deletions, counts);
            } else if let Some(length) =
                reader.evaluate_summary(&self.stored.headers[index], counts)?
            {
                self.lengths[index] = length;
            } else {
                unanswered.push(index);
            }
        }
        self.stored.prefetch_parts(&unanswered, Part::Details);
        for index in unanswered {
            let mut deletions = DeletionLists::default();
            let pieces = reader.decode_pieces(&self.stored, index, None, &mut deletions)?;
            self.lengths[index] = count_visible_characters(pieces, &deletions, counts);
            cost += 2 * pieces.len();
        }
        Ok(cost)
    }

    /// Returns the text at the selected version.
    pub fn read_text(&mut self, stretches: &Stretches) -> Result<String, DecodeError> {
        let length = self.compute_length(stretches)? as usize;
        // The margin covers a few non-ASCII characters, and the fixed-size copies of `copy_text`.
        let mut text = Vec::with_capacity(length + length / 64 + 32);
        let (mut reader, counts) = (BlockReader::default(), &stretches.counts);
        let indexes =
            Vec::from_iter((0..self.lengths.len()).filter(|&index| self.lengths[index] > 0));
        self.stored.prefetch_parts(&indexes, Part::Outline);
        for index in indexes {
            let length = match &self.resident[index][..] {
                [] => reader.copy_visible_text(&self.stored, index, counts, &mut text)?,
                pieces => copy_visible_characters(
                    pieces,
                    &self.content,
                    &self.deletions,
                    counts,
                    &mut text,
                ),
            };
            if length != self.lengths[index] {
                return Err(WRONG_SUMMARY);
            }
        }
        Ok(convert_to_string(text))
    }

    /// Visits the characters in `range` at the selected version. The slices have no content.
    pub fn visit_slices(
        &mut self,
        stretches: &Stretches,
        range: Range<u32>,
        mut visit: impl FnMut(Slice),
    ) -> Result<(), DecodeError> {
        self.compute_length(stretches)?;
        let (mut reader, mut slices, mut end) = (BlockReader::default(), Vec::new(), 0);
        for (index, &length) in self.lengths.iter().enumerate() {
            let start = end;
            end += length;
            if start.max(range.start) >= end.min(range.end) {
                continue;
            }
            let mut block_deletions = DeletionLists::default();
            let (pieces, deletions) = match &self.resident[index][..] {
                [] => (
                    reader.decode_pieces(&self.stored, index, None, &mut block_deletions)?,
                    &block_deletions,
                ),
                pieces => (pieces, &self.deletions),
            };
            slices.clear();
            for piece in pieces {
                push_slice(
                    &mut slices,
                    piece,
                    deletions.get_visible_range(piece, &stretches.counts),
                );
            }
            if slices.iter().map(Slice::get_length).sum::<u32>() != length {
                return Err(WRONG_SUMMARY);
            }
            visit_clipped_slices(&slices, start, range.clone(), &mut visit);
        }
        Ok(())
    }

    /// Visits all pieces in order, and returns their content and later deletions.
    pub fn drain_pieces(
        mut self,
        mut visit: impl FnMut(&[Piece]),
    ) -> Result<(Content, DeletionLists), DecodeError> {
        let mut reader = BlockReader::default();
        let lengths = self
            .stored
            .headers
            .iter()
            .map(|header| header.character_count as usize);
        self.content.reserve_bytes(lengths.sum());
        for (index, pieces) in self.resident.into_iter().enumerate() {
            visit(match &pieces[..] {
                [] => reader.decode_pieces(
                    &self.stored,
                    index,
                    Some(&mut self.content),
                    &mut self.deletions,
                )?,
                pieces => pieces,
            });
        }
        Ok((self.content, self.deletions))
    }

    /// Encodes the resident blocks, and copies the others.
    pub(super) fn encode_blocks(&self, encoder: &mut BlockEncoder) -> Result<(), DecodeError> {
        for (index, pieces) in self.resident.iter().enumerate() {
            if pieces.is_empty() {
                let [mut outline, mut details] = Default::default();
                self.stored.read_part(index, Part::Outline, &mut outline)?;
                self.stored.read_part(index, Part::Details, &mut details)?;
                encoder.end_block();
                encoder.blocks.push((
                    self.stored.headers[index].clone(),
                    [outline.into(), details.into()],
                ));
            }
            for piece in pieces {
                encoder.add_piece(piece, &self.content, &self.deletions);
            }
        }
        Ok(())
    }
}
