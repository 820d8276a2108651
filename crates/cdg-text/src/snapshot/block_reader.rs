//! Reads piece blocks.
//!
//! Checksums are verified when a snapshot is opened, so these functions have no error path. They
//! are total all the same: a malformed block gives arbitrary pieces within bounds, never a panic.

use std::borrow::Cow;

use cdg_delta::binary::Reader;

use super::block::{
    DELETION_STEP_SHIFT, HAS_LATER_DELETIONS, IS_DELETED_BY_INSERTER, IS_DELETED_BY_OTHER,
    IS_TYPED, IndexPredictor, NEW_DELETION_STRETCH, NEW_INSERTION_STRETCH,
};
use crate::content::{Content, MAX_CONTENT_LENGTH};
use crate::piece::{DeletionLists, DeletionRange, MAX_PIECE_LENGTH, Piece, Stamp};
use crate::stretches::{NO_STRETCH, Stretches};

const MAX_COLUMN_BYTES: usize = 16 << 20;

/// The columns that every read needs.
struct Columns<'a> {
    content_start: u32,
    flags: Cow<'a, [u8]>,
    /// Positive, and with a sum of at most the number of characters in the block.
    lengths: Vec<u16>,
    /// These two start with `NO_STRETCH`, the value before the block's first entry.
    insertion_stretches: Vec<u32>,
    deletion_stretches: Vec<u32>,
    later_deletions: Cow<'a, [u8]>,
    /// The indexes and the depths, still compressed.
    remainder: Reader<'a>,
}

/// Reads one piece's entry in the later deletions. Returns `continues_list`, and the stretch, the
/// step and the extension past the piece of each deletion.
#[inline]
fn read_later_deletions(
    reader: &mut Reader<'_>,
    stretch_count: usize,
) -> (bool, impl Iterator<Item = (u32, i8, u32)>) {
    let prefix = reader.take_varint().unwrap_or(0);
    let deletions = (0..prefix >> 1).map_while(move |_| {
        let (value, extension) = (reader.take_varint()?, reader.take_varint()?);
        Some((
            (value >> 2).min(stretch_count as u64 - 1) as u32,
            decode_step(value as u8),
            (extension as u16).into(),
        ))
    });
    (prefix & 1 != 0, deletions)
}

fn read_column<'a>(reader: &mut Reader<'a>) -> Cow<'a, [u8]> {
    reader.read_compressed(MAX_COLUMN_BYTES).unwrap_or_default()
}

fn read_varint_column<T>(
    reader: &mut Reader<'_>,
    mut values: Vec<T>,
    convert: impl Fn(u64) -> T,
) -> Vec<T> {
    let column = read_column(reader);
    values.reserve(column.len());
    let mut column = Reader::new(&column);
    while let Some(value) = column.take_varint() {
        values.push(convert(value));
    }
    values
}

#[inline]
fn decode_step(code: u8) -> i8 {
    (code & 3).min(2) as i8 - 1
}

#[inline(always)]
fn read_stamp(
    indexes: &mut Reader<'_>,
    predictor: &mut IndexPredictor,
    stretch: u32,
    step: i8,
) -> Stamp {
    let index = predictor.get_index(stretch);
    *index = index.wrapping_add(indexes.take_signed().unwrap_or(0) as u16);
    Stamp {
        stretch,
        index: *index,
        step,
    }
}

/// Advances `index` if `flags` has `flag`, and returns the entry there, without branching.
#[inline]
fn advance_entry<T: Copy>(entries: &[T], index: &mut usize, flags: u8, flag: u8) -> T {
    *index = (*index + usize::from(flags & flag != 0)).min(entries.len() - 1);
    entries[*index]
}

pub struct BlockReader {
    stretch_count: usize,
    predictor: IndexPredictor,
    pieces: Vec<Piece>,
}

impl BlockReader {
    pub fn new(stretch_count: usize) -> Self {
        Self {
            stretch_count,
            predictor: IndexPredictor::new(stretch_count),
            pieces: Vec::new(),
        }
    }

    /// Appends the block's text to `content`.
    fn read_columns<'a>(&self, block: &'a [u8], content: &mut Content) -> Columns<'a> {
        let mut reader = Reader::new(block);
        let content_range =
            content.append_text(str::from_utf8(&read_column(&mut reader)).unwrap_or_default());
        let flags = read_column(&mut reader);
        let mut lengths: Vec<u16> = read_column(&mut reader)
            .iter()
            .map(|&length| length.into())
            .collect();
        let long_lengths = read_varint_column(&mut reader, Vec::new(), |length| {
            length.min(MAX_PIECE_LENGTH.into()) as u16
        });
        for (long_length, length) in long_lengths
            .into_iter()
            .zip(lengths.iter_mut().filter(|length| **length == 0))
        {
            *length = long_length;
        }
        if lengths.contains(&0)
            || lengths
                .iter()
                .map(|&length| usize::from(length))
                .sum::<usize>()
                > content_range.len()
        {
            lengths.clear();
        }
        let clamp_stretch = |stretch: u64| stretch.min(self.stretch_count as u64 - 1) as u32;
        Columns {
            content_start: content_range.start,
            flags,
            lengths,
            insertion_stretches: read_varint_column(&mut reader, vec![NO_STRETCH], clamp_stretch),
            deletion_stretches: read_varint_column(&mut reader, vec![NO_STRETCH], clamp_stretch),
            later_deletions: read_column(&mut reader),
            remainder: reader,
        }
    }

    /// Returns the block's pieces, whose text and later deletions go to `content` and `deletions`.
    pub fn decode_pieces(
        &mut self,
        block: &[u8],
        content: &mut Content,
        deletions: &mut DeletionLists,
    ) -> &[Piece] {
        let columns = self.read_columns(block, content);
        self.assemble_pieces(columns, deletions)
    }

    fn assemble_pieces(
        &mut self,
        mut columns: Columns<'_>,
        deletions: &mut DeletionLists,
    ) -> &[Piece] {
        let [indexes, depths] = [(); 2].map(|()| read_column(&mut columns.remainder));
        let (mut indexes, mut depths) = (Reader::new(&indexes), Reader::new(&depths));
        self.predictor.start_block();
        let predictor = &mut self.predictor;
        let mut later_deletions = Reader::new(&columns.later_deletions);
        let (mut child_depth, mut list_head) = (0u32, 0);
        let (mut insertion_index, mut deletion_index) = (0, 0);
        let mut content_start = columns.content_start;
        self.pieces.clear();
        for (&flags, &length) in columns.flags.iter().zip(&columns.lengths) {
            let inserter = advance_entry(
                &columns.insertion_stretches,
                &mut insertion_index,
                flags,
                NEW_INSERTION_STRETCH,
            );
            let other = advance_entry(
                &columns.deletion_stretches,
                &mut deletion_index,
                flags,
                NEW_DELETION_STRETCH,
            );
            let mut piece = Piece::new(
                read_stamp(
                    &mut indexes,
                    predictor,
                    inserter,
                    (flags & IS_TYPED != 0).into(),
                ),
                content_start,
                length,
            );
            content_start += u32::from(length);
            let depth_code = depths.take_signed().unwrap_or(0);
            piece.right_depth = child_depth
                .wrapping_sub((depth_code >> 1) as u32)
                .clamp(1, MAX_CONTENT_LENGTH);
            if depth_code & 1 != 0 {
                piece.left_depth = depths.take_varint().unwrap_or(0) as u32;
            }
            child_depth = piece.get_child_depth();
            if flags & (IS_DELETED_BY_INSERTER | IS_DELETED_BY_OTHER) != 0 {
                let deleter = if flags & IS_DELETED_BY_OTHER != 0 {
                    other
                } else {
                    inserter
                };
                deletions.add_deletion(
                    &mut piece,
                    read_stamp(
                        &mut indexes,
                        predictor,
                        deleter,
                        decode_step(flags >> DELETION_STEP_SHIFT),
                    ),
                );
            }
            if flags & HAS_LATER_DELETIONS != 0 {
                let (continues_list, entries) =
                    read_later_deletions(&mut later_deletions, self.stretch_count);
                list_head = entries.fold(
                    if continues_list { list_head } else { 0 },
                    |head, (stretch, step, extension)| {
                        let stamp = read_stamp(&mut indexes, predictor, stretch, step);
                        deletions.push_node(
                            head,
                            DeletionRange::new(
                                piece.right_depth,
                                u32::from(length) + extension,
                                stamp,
                            ),
                        )
                    },
                );
                piece.later_deletions = list_head;
            }
            self.pieces.push(piece);
        }
        &self.pieces
    }

    /// Appends the block's text at the selected version to `output`.
    pub fn copy_visible_text(&mut self, block: &[u8], stretches: &Stretches, output: &mut Vec<u8>) {
        let mut content = Content::default();
        let columns = self.read_columns(block, &mut content);
        if copy_whole_pieces(&columns, &content, stretches, output).is_none() {
            let mut deletions = DeletionLists::default();
            for piece in self.assemble_pieces(columns, &mut deletions) {
                let range = deletions.get_visible_range(piece, &stretches.counts);
                content.copy_text(
                    piece.content_start + u32::from(range.start),
                    range.len() as u32,
                    output,
                );
            }
        }
    }
}

/// Returns `false`, then for each piece with later deletions whether one of them is included.
fn evaluate_later_deletions(
    columns: &Columns<'_>,
    stretch_count: usize,
    mut is_included: impl FnMut(u32) -> bool,
) -> Vec<bool> {
    let mut lengths = vec![0; columns.lengths.len() + 1];
    let mut count = 0;
    for (&flags, &length) in columns.flags.iter().zip(&columns.lengths) {
        lengths[count] = length;
        count += usize::from(flags & HAS_LATER_DELETIONS != 0);
    }
    let mut reader = Reader::new(&columns.later_deletions);
    let mut deleted_length = 0;
    let evaluate_piece = |length: u32| {
        let (continues_list, entries) = read_later_deletions(&mut reader, stretch_count);
        let entry_lengths = entries
            .map(|(stretch, _, extension)| u32::from(is_included(stretch)) * (length + extension));
        let max_length = entry_lengths.fold(u32::from(continues_list) * deleted_length, u32::max);
        deleted_length = max_length.saturating_sub(length);
        max_length > 0
    };
    std::iter::once(false)
        .chain(
            lengths[..count]
                .iter()
                .map(|&length| length.into())
                .map(evaluate_piece),
        )
        .collect()
}

/// Copies the visible text without decoding indexes. Returns `None`, and copies nothing, if the
/// version includes only part of one of the block's stretches.
fn copy_whole_pieces(
    columns: &Columns<'_>,
    content: &Content,
    stretches: &Stretches,
    output: &mut Vec<u8>,
) -> Option<()> {
    let mut has_partial_stretch = false;
    let mut is_included = |stretch: u32| {
        let count = stretches.counts[stretch as usize];
        has_partial_stretch |=
            (count != 0) & (count != stretches.list_stretches()[stretch as usize].length);
        count != 0
    };
    let insertions: Vec<_> = columns
        .insertion_stretches
        .iter()
        .map(|&stretch| is_included(stretch))
        .collect();
    let deletions: Vec<_> = columns
        .deletion_stretches
        .iter()
        .map(|&stretch| is_included(stretch))
        .collect();
    let later_deletions = evaluate_later_deletions(columns, stretches.counts.len(), is_included);
    if has_partial_stretch {
        return None;
    }

    let (mut insertion_index, mut deletion_index, mut list_index) = (0, 0, 0);
    // The offsets at which visibility changes. Adjacent visible pieces are then one copy.
    let mut boundaries = vec![0; columns.lengths.len() + 1];
    let (mut boundary_count, mut offset) = (0, 0);
    for (&flags, &length) in columns.flags.iter().zip(&columns.lengths) {
        let is_inserted = advance_entry(
            &insertions,
            &mut insertion_index,
            flags,
            NEW_INSERTION_STRETCH,
        );
        let effective_deletions = IS_DELETED_BY_INSERTER
            | (u8::from(advance_entry(
                &deletions,
                &mut deletion_index,
                flags,
                NEW_DELETION_STRETCH,
            )) * IS_DELETED_BY_OTHER)
            | (u8::from(advance_entry(
                &later_deletions,
                &mut list_index,
                flags,
                HAS_LATER_DELETIONS,
            )) * HAS_LATER_DELETIONS);
        let is_visible = is_inserted & (flags & effective_deletions == 0);
        boundaries[boundary_count] = offset;
        boundary_count += (boundary_count ^ usize::from(is_visible)) & 1;
        offset += u32::from(length);
    }
    boundaries[boundary_count] = offset;
    for &[start, end] in boundaries[..=boundary_count].as_chunks().0 {
        content.copy_text(start, end - start, output);
    }
    Some(())
}
