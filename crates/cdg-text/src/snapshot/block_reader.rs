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
use crate::content::Content;
use crate::piece::{DeletionLists, MAX_PIECE_LENGTH, Piece, Stamp};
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
    later_deletions: Vec<LaterDeletion>,
    /// The indexes and the depths, still compressed.
    remainder: Reader<'a>,
}

#[derive(Clone, Copy)]
struct LaterDeletion {
    stretch: u32,
    step: i8,
    has_next: bool,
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
            later_deletions: read_varint_column(&mut reader, Vec::new(), |value| LaterDeletion {
                stretch: clamp_stretch(value >> 3),
                step: decode_step(value as u8 >> 1),
                has_next: value & 1 != 0,
            }),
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
        let mut columns = self.read_columns(block, content);
        self.decode_stamps(&mut columns, deletions);
        let depths = read_column(&mut columns.remainder);
        let mut depths = Reader::new(&depths);
        let mut child_depth = 0u32;
        for piece in &mut self.pieces {
            let value = depths.take_signed().unwrap_or(0);
            piece.right_depth = child_depth.wrapping_sub((value >> 1) as u32).max(1);
            if value & 1 != 0 {
                piece.left_depth = depths.take_varint().unwrap_or(0) as u32;
            }
            child_depth = piece.get_child_depth();
        }
        &self.pieces
    }

    /// Fills `self.pieces`, except for the depths.
    fn decode_stamps(&mut self, columns: &mut Columns<'_>, deletions: &mut DeletionLists) {
        let indexes = read_column(&mut columns.remainder);
        let mut indexes = Reader::new(&indexes);
        self.predictor.start_block();
        let mut read_stamp = |stretch: u32, step: i8| {
            let index = self.predictor.get_index(stretch);
            *index = index.wrapping_add(indexes.take_signed().unwrap_or(0) as u16);
            Stamp {
                stretch,
                index: *index,
                step,
            }
        };
        let mut later_deletions = columns.later_deletions.iter();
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
                read_stamp(inserter, (flags & IS_TYPED != 0).into()),
                content_start,
                length,
            );
            content_start += u32::from(length);
            if flags & (IS_DELETED_BY_INSERTER | IS_DELETED_BY_OTHER) != 0 {
                let deleter = if flags & IS_DELETED_BY_OTHER != 0 {
                    other
                } else {
                    inserter
                };
                deletions.add_deletion(
                    &mut piece,
                    read_stamp(deleter, decode_step(flags >> DELETION_STEP_SHIFT)),
                );
                let mut has_next = flags & HAS_LATER_DELETIONS != 0;
                while has_next && let Some(deletion) = later_deletions.next() {
                    deletions.add_deletion(&mut piece, read_stamp(deletion.stretch, deletion.step));
                    has_next = deletion.has_next;
                }
            }
            self.pieces.push(piece);
        }
    }

    /// Appends the block's text at the selected version to `output`.
    pub fn copy_visible_text(&mut self, block: &[u8], stretches: &Stretches, output: &mut Vec<u8>) {
        let mut content = Content::default();
        let mut columns = self.read_columns(block, &mut content);
        if copy_whole_pieces(&columns, &content, stretches, output).is_none() {
            let mut deletions = DeletionLists::default();
            self.decode_stamps(&mut columns, &mut deletions);
            for piece in &self.pieces {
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
    let mut later_deletions = vec![false; columns.later_deletions.len() + 2];
    let mut list_index = 1;
    for deletion in &columns.later_deletions {
        later_deletions[list_index] |= is_included(deletion.stretch);
        list_index += usize::from(!deletion.has_next);
    }
    if has_partial_stretch {
        return None;
    }

    let (mut insertion_index, mut deletion_index, mut list_index) = (0, 0, 0);
    let mut content_start = 0;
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
        content.copy_text(
            content_start,
            std::hint::select_unpredictable(is_visible, length.into(), 0),
            output,
        );
        content_start += u32::from(length);
    }
    Some(())
}
