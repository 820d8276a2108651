//! Reads and validates piece blocks. [`super::block`] has the layout.

use std::hint::select_unpredictable;
use std::ops::Range;

use cdg_delta::DecodeError;
use cdg_delta::binary::Reader;

use super::block::{BlockHeader, Part};
use super::column::{list_rows, read_table};
use super::source::{BlockSource, read_verified_block};
use super::summary::SummaryReader;
use crate::content::{Content, MAX_CONTENT_LENGTH};
use crate::piece::{DeletionLists, DeletionRange, MAX_PIECE_LENGTH, Piece, Stamp};
use crate::stretches::NO_STRETCH;

const INVALID_PIECE: DecodeError = DecodeError::Invalid("snapshot piece is out of range");
const INVALID_TEXT: DecodeError = DecodeError::Invalid("snapshot text does not match its pieces");

/// The piece blocks of a snapshot, still in their source.
pub struct StoredBlocks {
    pub source: Box<dyn BlockSource>,
    /// The index in `source` of the first piece block.
    pub first_index: usize,
    pub headers: Vec<BlockHeader>,
    /// The stretches that stamps may name.
    pub stretch_range: Range<u32>,
}

impl StoredBlocks {
    fn get_source_index(&self, index: usize, part: Part) -> usize {
        self.first_index + part as usize * self.headers.len() + index
    }

    pub fn prefetch_parts(&self, indexes: &[usize], part: Part) {
        let indexes = indexes
            .iter()
            .map(|&index| self.get_source_index(index, part));
        self.source.prefetch_blocks(&Vec::from_iter(indexes));
    }

    pub fn read_part(
        &self,
        index: usize,
        part: Part,
        buffer: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let checksum = self.headers[index].checksums[part as usize];
        read_verified_block(
            &*self.source,
            self.get_source_index(index, part),
            checksum,
            buffer,
        )
    }
}

/// Buffers for decoding one block at a time.
#[derive(Default)]
pub struct BlockReader {
    bytes: Vec<u8>,
    /// The offset in `bytes` after the text.
    table_offset: usize,
    summary: SummaryReader,
    stretches: Vec<u32>,
    outline: [Vec<u32>; 3],
    details: [Vec<u32>; 7],
    lists: [Vec<u32>; 2],
    later_deletions: [Vec<u32>; 3],
    pieces: Vec<Piece>,
    content: Content,
    boundaries: Vec<u32>,
}

#[inline(always)]
fn decode_step(code: u32) -> i8 {
    (code & 3).min(2) as i8 - 1
}

impl BlockReader {
    /// Reads one part of the block `index`. Appends its text to `content`, and returns the range.
    fn load_part(
        &mut self,
        stored: &StoredBlocks,
        index: usize,
        part: Part,
        content: Option<&mut Content>,
    ) -> Result<Range<u32>, DecodeError> {
        stored.read_part(index, part, &mut self.bytes)?;
        let mut reader = Reader::new(&self.bytes);
        let (byte_count, compressed) = (reader.read_u32()? as usize, reader.read_bytes()?);
        self.table_offset = self.bytes.len() - reader.get_remaining().len();
        let Some(content) = content else {
            return Ok(0..0);
        };
        if byte_count > stored.headers[index].character_count as usize * size_of::<char>() {
            return Err(INVALID_TEXT);
        }
        let decompress = |buffer: &mut [u8]| {
            let result =
                lz4::block::decompress_to_buffer(compressed, Some(byte_count as i32), buffer);
            result.is_ok_and(|length| length == byte_count)
        };
        content
            .append_utf8(byte_count, decompress)
            .ok_or(INVALID_TEXT)
    }

    /// Fills `self.pieces` from the loaded details of the block `index`, whose parts have their
    /// text at `content_starts`. Returns the end of each text.
    fn assemble_pieces(
        &mut self,
        stored: &StoredBlocks,
        index: usize,
        content_starts: [u32; 2],
        deletions: &mut DeletionLists,
    ) -> Result<[u32; 2], DecodeError> {
        let mut reader = Reader::new(&self.bytes[self.table_offset..]);
        let piece_count = read_table(&mut reader, &mut self.details)?;
        read_table(&mut reader, &mut self.lists)?;
        read_table(&mut reader, &mut self.later_deletions)?;
        let stretches = self
            .summary
            .read_stretches(&stored.headers[index].summary)?;
        let entry_count = stretches.len() as u32 + 1;
        let is_within = |column: &[u32], range: Range<u32>| {
            column
                .iter()
                .fold(true, |is_within, value| is_within & range.contains(value))
        };
        let is_valid = piece_count == stored.headers[index].piece_count as usize
            && is_within(&self.details[0], 1..MAX_PIECE_LENGTH + 1)
            && is_within(stretches, stored.stretch_range.clone())
            && is_within(&self.details[1], 2..entry_count << 1)
            && is_within(&self.details[2], 0..entry_count << 2)
            && is_within(&self.details[5], 1..MAX_CONTENT_LENGTH + 1);
        if !is_valid {
            return Err(INVALID_PIECE);
        }
        self.stretches.clear();
        self.stretches.push(NO_STRETCH);
        self.stretches.extend(stretches);

        let stretches = &self.stretches[..];
        let [mut outline_start, mut transient_start] = content_starts;
        let assemble_piece = |row: [u32; 7]| {
            let [
                length,
                insertion,
                deletion,
                insertion_index,
                deletion_index,
                right_depth,
                left_depth,
            ] = row;
            let is_transient = insertion >> 1 == deletion >> 2;
            let content_start = select_unpredictable(is_transient, transient_start, outline_start);
            let transient_length = select_unpredictable(is_transient, length, 0);
            transient_start += transient_length;
            outline_start += length - transient_length;
            let insertion = Stamp {
                stretch: stretches[insertion as usize >> 1],
                index: insertion_index as u16,
                step: (insertion & 1) as i8,
            };
            let mut piece = Piece::new(insertion, content_start, length as u16);
            (piece.right_depth, piece.left_depth) = (right_depth, left_depth);
            piece.set_first_deletion(Stamp {
                stretch: stretches[deletion as usize >> 2],
                index: deletion_index as u16,
                step: decode_step(deletion),
            });
            piece
        };
        self.pieces.clear();
        self.pieces
            .extend(list_rows(&self.details).map(assemble_piece));
        self.link_later_deletions(deletions).ok_or(INVALID_PIECE)?;
        Ok([outline_start, transient_start])
    }

    fn link_later_deletions(&mut self, deletions: &mut DeletionLists) -> Option<()> {
        let mut rows = list_rows(&self.later_deletions);
        let (mut list_head, mut child_depth) = (0, 0);
        for [piece_index, prefix] in list_rows(&self.lists) {
            let piece = self.pieces.get_mut(piece_index as usize)?;
            let continues_list = prefix & 1 != 0;
            if !piece.has_deletion() | (continues_list & (piece.right_depth != child_depth)) {
                return None;
            }
            list_head *= u32::from(continues_list);
            for _ in 0..prefix >> 1 {
                let [deletion, index, extension] = rows.next()?;
                let stamp = Stamp {
                    stretch: *self.stretches.get(deletion as usize >> 2)?,
                    index: index as u16,
                    step: decode_step(deletion),
                };
                let length = u32::from(piece.length) + extension.min(MAX_PIECE_LENGTH);
                list_head = deletions.push_node(
                    list_head,
                    DeletionRange::new(piece.right_depth, length, stamp),
                );
            }
            (piece.later_deletions, child_depth) = (list_head, piece.get_child_depth());
        }
        Some(())
    }

    /// Returns the pieces of the block `index`, whose later deletions go to `deletions`. Without
    /// `content`, their text is not decoded.
    pub fn decode_pieces(
        &mut self,
        stored: &StoredBlocks,
        index: usize,
        mut content: Option<&mut Content>,
        deletions: &mut DeletionLists,
    ) -> Result<&[Piece], DecodeError> {
        let outline = match content.as_deref_mut() {
            Some(content) => self.load_part(stored, index, Part::Outline, Some(content))?,
            None => 0..0,
        };
        let transient = self.load_part(stored, index, Part::Details, content.as_deref_mut())?;
        let ends =
            self.assemble_pieces(stored, index, [outline.start, transient.start], deletions)?;
        let character_count = (ends[0] - outline.start) + (ends[1] - transient.start);
        if character_count != stored.headers[index].character_count
            || (content.is_some() && ends != [outline.end, transient.end])
        {
            return Err(INVALID_TEXT);
        }
        Ok(&self.pieces)
    }

    /// Returns the length of a block at the version `counts`, if its summary answers that version.
    pub fn evaluate_summary(
        &mut self,
        header: &BlockHeader,
        counts: &[u16],
    ) -> Result<Option<u32>, DecodeError> {
        let length = self.summary.compute_length(&header.summary, counts)?;
        if length > Some(header.character_count) {
            return Err(DecodeError::Invalid("summary length exceeds its block"));
        }
        Ok(length)
    }

    /// Appends the text of the block `index` at the version `counts` to `output`, and returns its
    /// length.
    pub fn copy_visible_text(
        &mut self,
        stored: &StoredBlocks,
        index: usize,
        counts: &[u16],
        output: &mut Vec<u8>,
    ) -> Result<u32, DecodeError> {
        let summary_length = self.evaluate_summary(&stored.headers[index], counts)?;
        let mut content = std::mem::take(&mut self.content);
        content.clear();
        let length = if summary_length.is_some() {
            self.load_part(stored, index, Part::Outline, Some(&mut content))?;
            read_table(
                &mut Reader::new(&self.bytes[self.table_offset..]),
                &mut self.outline,
            )?;
            self.copy_whole_pieces(&content, output)
                .ok_or(INVALID_PIECE)?
        } else {
            let mut deletions = DeletionLists::default();
            let pieces = self.decode_pieces(stored, index, Some(&mut content), &mut deletions)?;
            copy_visible_characters(pieces, &content, &deletions, counts, output)
        };
        self.content = content;
        Ok(length)
    }

    /// Copies the text at a version that the summary has answered, and returns its length. At such
    /// a version, the entries of its insertion and first deletion decide about a whole piece.
    fn copy_whole_pieces(&mut self, content: &Content, output: &mut Vec<u8>) -> Option<u32> {
        let inclusions = &self.summary.inclusions[..];
        // The offsets at which visibility changes. Adjacent visible pieces are then one copy.
        self.boundaries.resize(self.outline[0].len() + 1, 0);
        let boundaries = &mut self.boundaries[..];
        let (mut boundary_count, mut offset) = (0, 0u32);
        for [length, insertion, deletion] in list_rows(&self.outline) {
            let is_visible =
                inclusions.get(insertion as usize)? & !inclusions.get(deletion as usize)?;
            boundaries[boundary_count] = offset;
            boundary_count += (boundary_count ^ usize::from(is_visible)) & 1;
            offset = offset.checked_add(length)?;
        }
        if offset != content.get_length() {
            return None;
        }
        boundaries[boundary_count] = offset;
        let mut length = 0;
        for &[start, end] in boundaries[..=boundary_count].as_chunks().0 {
            content.copy_text(start, end - start, output);
            length += end - start;
        }
        Some(length)
    }
}

pub fn count_visible_characters(
    pieces: &[Piece],
    deletions: &DeletionLists,
    counts: &[u16],
) -> u32 {
    let ranges = pieces
        .iter()
        .map(|piece| deletions.get_visible_range(piece, counts));
    ranges.map(|range| u32::from(range.end - range.start)).sum()
}

/// Appends the visible characters of `pieces` to `output`, and returns their number.
pub fn copy_visible_characters(
    pieces: &[Piece],
    content: &Content,
    deletions: &DeletionLists,
    counts: &[u16],
    output: &mut Vec<u8>,
) -> u32 {
    let copy_piece = |piece: &Piece| {
        let range = deletions.get_visible_range(piece, counts);
        let length = u32::from(range.end - range.start);
        content.copy_text(piece.content_start + u32::from(range.start), length, output);
        length
    };
    pieces.iter().map(copy_piece).sum()
}
