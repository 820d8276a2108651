//! The stored form of a weave: a list of blocks, each followed by its CRC-32.
//!
//! ```text
//! blocks        = root stretch_block* piece_block*
//! root          = version crc32(checksums of the other blocks) run_count stretch_block_count
//!                 count (actor sequence)*                      the invalid deltas
//! stretch_block = compressed((actor varint(gap) varint(length))*)
//! ```
//!
//! `actor` has 8 bytes. `gap` counts from the end of the actor's previous stretch. [`block`]
//! describes a piece block.

mod block;
mod block_reader;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, append_checksum, verify_checksum, write_compressed, write_varint};
use cdg_graph::{ActorId, DeltaId};

use self::block::{BlockEncoder, COMPRESSION_LEVEL};
use self::block_reader::BlockReader;
use crate::Weave;
use crate::content::{Content, convert_to_string};
use crate::piece::{DeletionLists, Piece};
use crate::stretches::{RESERVED_STRETCH_COUNT, Stretch, Stretches};
use crate::view::{Slice, push_slice};
use crate::weave::Deferred;

const FORMAT_VERSION: u8 = 2;
const BLOCK_STRETCH_COUNT: usize = if cfg!(test) { 4 } else { 4096 };

/// Piece blocks with verified checksums.
pub struct EncodedPieces {
    blocks: Vec<Bytes>,
    stretch_count: usize,
}

impl EncodedPieces {
    pub fn get_byte_count(&self) -> usize {
        self.blocks.iter().map(Bytes::len).sum()
    }

    /// Visits the pieces in order and returns their content. Their later deletions go to `lists`.
    pub fn visit_pieces(
        &self,
        lists: &mut DeletionLists,
        mut visit: impl FnMut(&[Piece], &DeletionLists),
    ) -> Content {
        let mut reader = BlockReader::new(self.stretch_count);
        let mut content = Content::default();
        for block in &self.blocks {
            visit(reader.decode_pieces(block, &mut content, lists), lists);
        }
        content
    }

    /// Returns the content, and the characters that are visible at the selected version.
    pub fn list_slices(&self, stretches: &Stretches) -> (Content, Vec<Slice>) {
        let mut slices = Vec::new();
        let content = self.visit_pieces(&mut DeletionLists::default(), |pieces, lists| {
            for piece in pieces {
                push_slice(
                    &mut slices,
                    piece,
                    lists.get_visible_range(piece, &stretches.counts),
                );
            }
        });
        (content, slices)
    }

    /// Returns the text at the selected version without building a tree.
    pub fn read_text(&self, stretches: &Stretches) -> String {
        let mut reader = BlockReader::new(self.stretch_count);
        let mut text = Vec::new();
        self.blocks
            .iter()
            .for_each(|block| reader.copy_visible_text(block, stretches, &mut text));
        convert_to_string(text)
    }
}

pub fn hash_checksums(blocks: &[Bytes]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    blocks
        .iter()
        .for_each(|block| hasher.update(&block[block.len() - 4..]));
    hasher.finalize().to_le_bytes()
}

fn finish_block(mut block: Vec<u8>) -> Bytes {
    append_checksum(&mut block, 0);
    block.into()
}

fn read_actor(reader: &mut Reader<'_>) -> Result<ActorId, DecodeError> {
    reader
        .read_array()
        .map(|bytes| ActorId(u64::from_le_bytes(bytes)))
}

pub fn encode_weave(weave: &Weave) -> Vec<Bytes> {
    let mut end_sequences = rustc_hash::FxHashMap::default();
    let encode_stretches = |stretches: &[Stretch]| {
        let (mut column, mut block) = (Vec::new(), Vec::new());
        for &Stretch { start, length } in stretches {
            let previous_end =
                end_sequences.insert(start.actor, start.sequence + u32::from(length));
            column.extend(start.actor.0.to_le_bytes());
            write_varint(
                &mut column,
                (start.sequence - previous_end.unwrap_or(0)).into(),
            );
            write_varint(&mut column, length.into());
        }
        write_compressed(&mut block, &column, COMPRESSION_LEVEL);
        finish_block(block)
    };
    let stretches = &weave.tree.stretches.list_stretches()[RESERVED_STRETCH_COUNT..];
    let mut blocks: Vec<_> = stretches
        .chunks(BLOCK_STRETCH_COUNT)
        .map(encode_stretches)
        .collect();
    let stretch_block_count = blocks.len();
    let stretch_count = weave.tree.stretches.counts.len();
    let mut encoder = BlockEncoder::new(stretch_count);
    blocks.extend(match &weave.deferred {
        Some(Deferred::Snapshot(pieces)) => pieces.blocks.clone(),
        Some(Deferred::Forks(forks)) => {
            forks.visit_merged_pieces(
                &weave.tree,
                &mut weave.tree.deletions.clone(),
                |pieces, lists| {
                    pieces
                        .iter()
                        .for_each(|piece| encoder.add_piece(piece, &weave.content, lists));
                },
            );
            encoder.finish()
        }
        None => {
            weave
                .tree
                .list_pieces()
                .for_each(|piece| encoder.add_piece(piece, &weave.content, &weave.tree.deletions));
            encoder.finish()
        }
    });

    let mut root = vec![FORMAT_VERSION];
    root.extend(hash_checksums(&blocks));
    write_varint(&mut root, weave.run_count);
    write_varint(&mut root, stretch_block_count as u64);
    write_varint(&mut root, weave.invalid_deltas.len() as u64);
    for id in &weave.invalid_deltas {
        root.extend(id.actor.0.to_le_bytes());
        write_varint(&mut root, id.sequence.into());
    }
    blocks.insert(0, finish_block(root));
    blocks
}

pub fn decode_weave(mut blocks: Vec<Bytes>) -> Result<Weave, DecodeError> {
    blocks
        .iter()
        .try_for_each(|block| verify_checksum(block).map(drop))?;
    let (root, other_blocks) = blocks.split_first().ok_or(DecodeError::Truncated)?;
    let mut reader = Reader::new(root);
    reader.expect_version(FORMAT_VERSION)?;
    if reader.read_array()? != hash_checksums(other_blocks) {
        return Err(DecodeError::Checksum);
    }
    let mut weave = Weave::new("");
    weave.run_count = reader.read_u32()?.into();
    let stretch_block_count = reader.read_u32()? as usize;
    weave.invalid_deltas = reader.read_list("invalid delta count", usize::MAX, |reader| {
        Ok(DeltaId::new(read_actor(reader)?, reader.read_u32()?))
    })?;
    for block in other_blocks
        .get(..stretch_block_count)
        .ok_or(DecodeError::Truncated)?
    {
        let column = Reader::new(block).read_compressed(16 * BLOCK_STRETCH_COUNT)?;
        let mut reader = Reader::new(&column);
        while !reader.is_empty() {
            let actor = read_actor(&mut reader)?;
            let sequence = weave
                .tree
                .stretches
                .get_end_sequence(actor)
                .saturating_add(reader.read_u32()?);
            let (Ok(_), Ok(length)) = (i32::try_from(sequence), u16::try_from(reader.read_u32()?))
            else {
                return Err(DecodeError::Invalid("snapshot stretch is out of range"));
            };
            weave.tree.stretches.add_stretch(Stretch {
                start: DeltaId::new(actor, sequence),
                length,
            });
        }
    }
    weave.deferred = Some(Deferred::Snapshot(EncodedPieces {
        blocks: blocks.split_off(1 + stretch_block_count),
        stretch_count: weave.tree.stretches.counts.len(),
    }));
    Ok(weave)
}
