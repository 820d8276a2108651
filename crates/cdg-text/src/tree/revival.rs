//! Revivals at the selected version.
//!
//! A revival moves each deletion that it cancels to a *derived stretch*, which no version with that
//! revival includes. Visibility therefore stays a function of one count for each stretch.

use std::ops::Range;

use cdg_delta::Revival;
use rustc_hash::FxHashMap;

use super::{LEAF_CAPACITY, NO_NODE, PieceTree, Position};
use crate::Result;
use crate::piece::{Piece, Stamp};
use crate::stretches::Derivation;

/// A range of the content, and the expanded leaf that has it.
type LeafRange = (u32, Range<u32>);

impl PieceTree {
    /// Applies `revival`, whose delta is `stamp` and ends the selected version. Returns whether it is in
    /// range. Otherwise it has no effect.
    pub fn revive_range(&mut self, revival: Revival, stamp: Stamp) -> Result<bool> {
        let Some(ranges) = self.find_deleted_ranges(revival)? else {
            return Ok(false);
        };
        self.release_cursor();
        let mut derived_stretches = FxHashMap::default();
        for (mut leaf, mut content) in ranges {
            while !content.is_empty() {
                let position = self.isolate_piece(leaf, &content);
                self.cancel_deletions(position, stamp, &mut derived_stretches);
                content.start += u32::from(self.get_piece(position).length);
                leaf = position.leaf;
            }
        }
        Ok(true)
    }

    /// Lists the characters of `revival`, or returns `None` if it is out of range.
    fn find_deleted_ranges(&mut self, revival: Revival) -> Result<Option<Vec<LeafRange>>> {
        if revival.offset > self.get_text_length() {
            return Ok(None);
        }
        let (mut position, previous) = self.seek_character(revival.offset)?;
        let (mut start, mut ranges) = (previous.start + 1, Vec::new());
        let (mut skip_count, mut remaining_count) = (revival.skip_count, revival.length);
        while remaining_count > 0 {
            let (piece, visible) = (self.get_piece(position), self.get_visible_range(position));
            let has_visible = start.max(visible.start) < visible.end;
            let end = match has_visible {
                true => visible.start,
                false => piece.get_inserted_length(&self.stretches.counts),
            };
            let deleted_count = u32::from(end.saturating_sub(start));
            let skipped_count = deleted_count.min(skip_count);
            let length = remaining_count.min(deleted_count - skipped_count);
            let content_start = piece.content_start + u32::from(start) + skipped_count;
            ranges.extend(
                (length > 0).then_some((position.leaf, content_start..content_start + length)),
            );
            (skip_count, remaining_count) = (skip_count - skipped_count, remaining_count - length);
            if remaining_count > 0 {
                if has_visible || piece.length == 0 {
                    return Ok(None);
                }
                (position, start) = (self.get_next_position(position)?, 0);
            }
        }
        Ok(Some(ranges))
    }

    /// Splits pieces until one starts at `content` and ends within it, and the selected version has each
    /// of its deletions wholly or not at all. That piece is in `leaf`, or was split off from it.
    fn isolate_piece(&mut self, mut leaf: u32, content: &Range<u32>) -> Position {
        loop {
            let contains_start = |piece: &Piece| {
                !piece.is_sentinel()
                    && content.start.wrapping_sub(piece.content_start) < piece.length.into()
            };
            let node = &self.leaves[leaf as usize];
            let Some(index) = node.get_pieces().iter().position(contains_start) else {
                leaf = node.next;
                assert_ne!(leaf, NO_NODE, "a split moves pieces only to later leaves");
                continue;
            };
            let (piece, counts) = (node.pieces[index], &self.stretches.counts);
            let length = if piece.content_start < content.start {
                (content.start - piece.content_start) as u16
            } else {
                let included = (self.deletions.list_deletions(&piece))
                    .map(|stamp| stamp.get_included_range(piece.length, counts));
                let boundaries = included.flat_map(|range| [range.start, range.end]);
                let max_length = content.len().min(piece.length.into()) as u16;
                (boundaries.filter(|&boundary| boundary > 0)).fold(max_length, u16::min)
            };
            let position = Position { leaf, index };
            if length == piece.length {
                return position;
            } else if node.is_full() {
                self.split_leaf(leaf, LEAF_CAPACITY / 2);
            } else {
                let visible_lengths = [0..length, length..piece.length].map(|part| {
                    (self
                        .deletions
                        .get_visible_range(&piece.get_part(part), counts))
                    .len() as u16
                });
                self.split_piece(position, length, visible_lengths);
            }
        }
    }

    /// Makes the piece at `position` visible. `derived_stretches` has those of `revival`, by source.
    fn cancel_deletions(
        &mut self,
        Position { leaf, index }: Position,
        revival: Stamp,
        derived_stretches: &mut FxHashMap<u32, u32>,
    ) {
        let node = &mut self.leaves[leaf as usize];
        let piece = &mut node.pieces[index];
        let mut stamps = Vec::from_iter(self.deletions.list_deletions(piece));
        for stamp in &mut stamps {
            if stamp.index < self.stretches.counts[stamp.stretch as usize] {
                stamp.stretch = *(derived_stretches.entry(stamp.stretch)).or_insert_with(|| {
                    self.stretches.add_derived_stretch(Derivation {
                        source: stamp.stretch,
                        revival_stretch: revival.stretch,
                        revival_index: revival.index,
                    })
                });
            }
            self.stretches.record_touch(stamp.stretch, leaf, u32::MAX);
        }
        self.deletions.replace_deletions(piece, &stamps);
        let (length, link) = (piece.length, node.parent);
        node.visible_lengths[self.selection.get_index()][index] = length;
        self.add_to_ancestors(link, length.into());
        self.visible_length += u32::from(length);
    }
}
