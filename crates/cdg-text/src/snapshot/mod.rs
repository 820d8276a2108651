//! The stored form of a weave: a list of blocks.
//!
//! ```text
//! blocks        = root stretch_block* outline* details*
//! root          = version delta_count
//!                 count (actor sequence)*                                  the invalid deltas
//!                 count crc32*                                             the stretch blocks
//!                 count (crc32 crc32 piece_count character_count summary)* the piece blocks
//!                 crc32
//! stretch_block = (actor gap length)*
//! ```
//!
//! `actor` has 8 bytes, `summary` follows its length, and the other integers are varints. `gap`
//! counts from the end of the actor's previous stretch. [`block`] and [`summary`] have the rest.
//!
//! A piece block is verified when it is read, so any read can find damage. Validation guarantees
//! that no read panics. Only the checksums protect the text itself.

mod block;
mod block_list;
mod block_reader;
mod changes;
mod column;
mod edit;
mod source;
mod summary;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, append_checksum, verify_checksum, write_bytes, write_varint};
use cdg_graph::{ActorId, DeltaId};

use self::block::{BlockEncoder, BlockHeader, MAX_BLOCK_CHARACTER_COUNT, MAX_BLOCK_WEIGHT};
pub use self::block_list::BlockList;
use self::block_reader::StoredBlocks;
pub use self::edit::try_merge_into_blocks;
pub use self::source::BlockSource;
use self::source::read_verified_block;
use crate::MergedWeave;
use crate::content::MAX_CONTENT_LENGTH;
use crate::stretches::{BASE_STRETCH, RESERVED_STRETCH_COUNT, Stretch, Stretches};
use crate::weave::Deferred;

const FORMAT_VERSION: u8 = 3;
const BLOCK_STRETCH_COUNT: usize = if cfg!(test) { 4 } else { 4096 };

fn read_actor(reader: &mut Reader<'_>) -> Result<ActorId, DecodeError> {
    reader
        .read_array()
        .map(|bytes| ActorId(u64::from_le_bytes(bytes)))
}

fn read_checksum(reader: &mut Reader<'_>) -> Result<u32, DecodeError> {
    reader.read_array().map(u32::from_le_bytes)
}

fn encode_stretches(stretches: &Stretches) -> Vec<Bytes> {
    let mut end_sequences = rustc_hash::FxHashMap::default();
    let encode_block = |stretches: &[Stretch]| {
        let mut block = Vec::new();
        for &Stretch { start, length } in stretches {
            let previous_end =
                end_sequences.insert(start.actor, start.sequence + u32::from(length));
            block.extend(start.actor.0.to_le_bytes());
            write_varint(
                &mut block,
                (start.sequence - previous_end.unwrap_or(0)).into(),
            );
            write_varint(&mut block, length.into());
        }
        block.into()
    };
    let stretches = &stretches.list_stretches()[RESERVED_STRETCH_COUNT..];
    stretches
        .chunks(BLOCK_STRETCH_COUNT)
        .map(encode_block)
        .collect()
}

fn decode_stretches(block: &[u8], stretches: &mut Stretches) -> Result<(), DecodeError> {
    let mut reader = Reader::new(block);
    while !reader.is_empty() {
        let actor = read_actor(&mut reader)?;
        let sequence = stretches
            .get_end_sequence(actor)
            .saturating_add(reader.read_u32()?);
        let (Ok(_), Ok(length @ 1..)) =
            (i32::try_from(sequence), u16::try_from(reader.read_u32()?))
        else {
            return Err(DecodeError::Invalid("snapshot stretch is out of range"));
        };
        stretches.add_stretch(Stretch {
            start: DeltaId::new(actor, sequence),
            length,
        });
    }
    Ok(())
}

fn encode_pieces(weave: &MergedWeave) -> Result<Vec<(BlockHeader, [Bytes; 2])>, DecodeError> {
    let MergedWeave { tree, content, .. } = weave;
    let mut encoder = BlockEncoder::new(tree.stretches.counts.len());
    match &weave.deferred {
        Some(Deferred::Snapshot(blocks)) => blocks.encode_blocks(&mut encoder)?,
        Some(Deferred::Forks(forks)) => {
            forks.visit_merged_pieces(tree, &mut tree.deletions.clone(), |pieces, lists| {
                for piece in pieces {
                    encoder.add_piece(piece, content, lists);
                }
            });
        }
        None => tree
            .list_pieces()
            .for_each(|piece| encoder.add_piece(piece, content, &tree.deletions)),
    }
    encoder.end_block();
    Ok(encoder.blocks)
}

pub fn encode_weave(weave: &MergedWeave) -> Result<Vec<Bytes>, DecodeError> {
    let (headers, piece_blocks): (Vec<_>, Vec<_>) = encode_pieces(weave)?.into_iter().unzip();
    let (outlines, details): (Vec<_>, Vec<_>) =
        piece_blocks.into_iter().map(<(_, _)>::from).unzip();
    let stretch_blocks = encode_stretches(&weave.tree.stretches);
    let mut root = vec![FORMAT_VERSION];
    write_varint(&mut root, weave.delta_count);
    write_varint(&mut root, weave.invalid_deltas.len() as u64);
    for id in &weave.invalid_deltas {
        root.extend(id.actor.0.to_le_bytes());
        write_varint(&mut root, id.sequence.into());
    }
    write_varint(&mut root, stretch_blocks.len() as u64);
    for block in &stretch_blocks {
        root.extend(crc32fast::hash(block).to_le_bytes());
    }
    write_varint(&mut root, headers.len() as u64);
    for header in headers {
        root.extend(header.checksums.map(u32::to_le_bytes).as_flattened());
        write_varint(&mut root, header.piece_count.into());
        write_varint(&mut root, header.character_count.into());
        write_bytes(&mut root, &header.summary);
    }
    append_checksum(&mut root, 0);
    Ok([root.into()]
        .into_iter()
        .chain(stretch_blocks)
        .chain(outlines)
        .chain(details)
        .collect())
}

fn decode_headers(root: &Bytes, reader: &mut Reader<'_>) -> Result<Vec<BlockHeader>, DecodeError> {
    let mut available_count = MAX_CONTENT_LENGTH;
    reader.read_list("piece block count", usize::MAX, |reader| {
        let checksums = [read_checksum(reader)?, read_checksum(reader)?];
        let (piece_count, character_count) = (reader.read_u32()?, reader.read_u32()?);
        if !(1..=MAX_BLOCK_WEIGHT).contains(&piece_count)
            || character_count > MAX_BLOCK_CHARACTER_COUNT.min(available_count)
        {
            return Err(DecodeError::Invalid("snapshot block size is out of range"));
        }
        available_count -= character_count;
        Ok(BlockHeader {
            checksums,
            piece_count,
            character_count,
            summary: root.slice_ref(reader.read_bytes()?),
        })
    })
}

pub fn decode_weave(
    source: Box<dyn BlockSource>,
    has_base_text: bool,
) -> Result<MergedWeave, DecodeError> {
    let mut buffer = Vec::new();
    source
        .read_block(0, &mut buffer)
        .ok_or(DecodeError::Truncated)?;
    let root = Bytes::from(std::mem::take(&mut buffer));
    let mut reader = Reader::new(verify_checksum(&root)?);
    reader.expect_version(FORMAT_VERSION)?;
    let mut weave = MergedWeave::new("");
    weave.delta_count = reader.read_varint()?.min(i64::MAX as u64);
    weave.invalid_deltas = reader.read_list("invalid delta count", usize::MAX, |reader| {
        Ok(DeltaId::new(read_actor(reader)?, reader.read_u32()?))
    })?;
    let first_index = 1 + reader.read_count()?;
    for index in 1..first_index {
        read_verified_block(&*source, index, read_checksum(&mut reader)?, &mut buffer)?;
        decode_stretches(&buffer, &mut weave.tree.stretches)?;
    }
    let stored = StoredBlocks {
        source,
        first_index,
        headers: decode_headers(&root, &mut reader)?,
        stretch_range: BASE_STRETCH + u32::from(!has_base_text)
            ..weave.tree.stretches.counts.len() as u32,
    };
    weave.deferred = Some(Deferred::Snapshot(BlockList::new(stored)));
    Ok(weave)
}
