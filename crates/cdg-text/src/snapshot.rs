//! The stored form of a weave: a list of blocks.
//!
//! ```text
//! blocks        = root stretch_block* piece_block* page*
//! root          = version delta_count character_count
//!                 count (actor sequence count)*                                     the invalid deltas
//!                 count crc32*                                                      the stretch blocks
//!                 count (crc32 piece_count right_depth left_depth actor summary)*   the piece blocks
//!                 crc32*                                                            the pages
//!                 crc32
//! stretch_block = (actor sequence length | actor 0 0 source revival_stretch revival_index)*
//! ```
//!
//! The second form of a stretch is a derived one. `actor` has 8 bytes, `summary` follows its length, and the other integers are varints.
//! [`crate::block`] and [`crate::content`] have the rest. Piece blocks and pages are read and verified
//! on demand, so any read can find damage.

use bytes::Bytes;
use cdg_delta::binary::{Reader, append_checksum, verify_checksum, write_bytes, write_varint};
use cdg_graph::{ActorId, DeltaId, Graph};

use crate::block::{Block, MAX_BLOCK_LENGTH};
use crate::bulk::Layer;
use crate::content::{Content, MAX_CONTENT_LENGTH, PAGE_LENGTH};
use crate::queue::RunQueue;
use crate::storage::{BlockData, Storage};
use crate::stretches::{Derivation, RESERVED_STRETCH_COUNT, Stretch, Stretches};
use crate::tree::{OrderKey, PieceTree};
use crate::{BlockSource, DamagedSnapshot, Result, Snapshot, Weave};

const FORMAT_VERSION: u8 = 5;
const BLOCK_STRETCH_COUNT: usize = if cfg!(test) { 4 } else { 4096 };

fn write_deltas(output: &mut Vec<u8>, id: DeltaId, count: u32) {
    output.extend(id.actor.0.to_le_bytes());
    write_varint(output, id.sequence.into());
    write_varint(output, count.into());
}

fn read_actor(reader: &mut Reader<'_>) -> Result<ActorId> {
    Ok(ActorId(u64::from_le_bytes(reader.read_array()?)))
}

fn check_deltas(id: DeltaId, count: u32) -> Result<(DeltaId, u32)> {
    let is_valid = count > 0 && id.sequence.saturating_add(count) <= i32::MAX as u32;
    is_valid.then_some((id, count)).ok_or(DamagedSnapshot)
}

fn read_deltas(reader: &mut Reader<'_>) -> Result<(DeltaId, u32)> {
    let id = DeltaId::new(read_actor(reader)?, reader.read_u32()?);
    Ok((id, reader.read_u32()?))
}

fn encode_stretch(block: &mut Vec<u8>, stretches: &Stretches, number: u32) {
    let Some(derivation) = stretches.find_derivation(number) else {
        let Stretch { start, length } = stretches.list_stretches()[number as usize];
        return write_deltas(block, start, length.into());
    };
    write_deltas(block, DeltaId::new(ActorId(0), 0), 0);
    write_varint(block, derivation.source.into());
    write_varint(block, derivation.revival_stretch.into());
    write_varint(block, derivation.revival_index.into());
}

fn decode_derivation(reader: &mut Reader<'_>, stretches: &Stretches) -> Result<Derivation> {
    let (source, revival_stretch) = (reader.read_u32()?, reader.read_u32()?);
    let numbers = RESERVED_STRETCH_COUNT as u32..stretches.counts.len() as u32;
    let revival_index = u16::try_from(reader.read_u32()?).ok().filter(|&index| {
        numbers.contains(&source)
            && numbers.contains(&revival_stretch)
            && index < stretches.list_stretches()[revival_stretch as usize].length
    });
    Ok(Derivation {
        source,
        revival_stretch,
        revival_index: revival_index.ok_or(DamagedSnapshot)?,
    })
}

fn decode_stretches(block: &[u8], stretches: &mut Stretches) -> Result<()> {
    let mut reader = Reader::new(block);
    while !reader.is_empty() {
        let (start, count) = read_deltas(&mut reader)?;
        if count == 0 {
            stretches.add_derived_stretch(decode_derivation(&mut reader, stretches)?);
            continue;
        }
        check_deltas(start, count)?;
        let is_ordered = stretches.get_end_sequence(start.actor) <= start.sequence;
        let length = u16::try_from(count)
            .ok()
            .filter(|_| is_ordered)
            .ok_or(DamagedSnapshot)?;
        stretches.add_stretch(Stretch { start, length });
    }
    Ok(())
}

impl Weave {
    /// Merges the queued runs, packs the weave, and returns it as checksummed blocks, independent of
    /// the replica. The first block identifies all others.
    pub fn encode_snapshot(&mut self, graph: &Graph) -> Result<Snapshot> {
        self.merge_queue(graph)?;
        Layer::new(&mut self.tree).write_tree(&mut self.tree);
        let (mut root, mut blocks) = (vec![FORMAT_VERSION], vec![BlockData::Memory(Bytes::new())]);
        let mut add_block = |root: &mut Vec<u8>, data: BlockData| {
            root.extend(data.compute_checksum().to_le_bytes());
            blocks.push(data);
        };
        write_varint(&mut root, self.delta_count);
        write_varint(&mut root, self.content.get_length().into());
        write_varint(&mut root, self.invalid_deltas.len() as u64);
        for &(id, count) in &self.invalid_deltas {
            write_deltas(&mut root, id, count);
        }
        let stretches = &self.tree.stretches;
        let end = stretches.list_stretches().len();
        let starts = (RESERVED_STRETCH_COUNT..end).step_by(BLOCK_STRETCH_COUNT);
        write_varint(&mut root, starts.len() as u64);
        for start in starts {
            let mut block = Vec::new();
            for number in start..end.min(start + BLOCK_STRETCH_COUNT) {
                encode_stretch(&mut block, stretches, number as u32);
            }
            add_block(&mut root, BlockData::Memory(block.into()));
        }
        let piece_blocks = self
            .tree
            .list_leaves(0)
            .filter_map(|leaf| leaf.block.as_ref());
        write_varint(&mut root, piece_blocks.clone().count() as u64);
        for block in piece_blocks {
            add_block(&mut root, block.data.clone());
            for value in [
                block.piece_count,
                block.min_key.right_depth,
                block.min_key.left_depth,
            ] {
                write_varint(&mut root, value.into());
            }
            root.extend(block.min_key.actor.0.to_le_bytes());
            write_bytes(&mut root, &block.summary);
        }
        self.content
            .pack_pages()
            .into_iter()
            .for_each(|page| add_block(&mut root, page));
        append_checksum(&mut root, 0);
        blocks[0] = BlockData::Memory(root.into());
        Ok(Snapshot {
            storage: self.tree.storage.clone(),
            blocks,
        })
    }

    /// Reads the root and the stretches of a snapshot, which other blocks may follow in `source`.
    /// Without `has_base_text`, a character that no delta inserted counts as damage.
    pub fn decode_snapshot(source: Box<dyn BlockSource>, has_base_text: bool) -> Result<Self> {
        let mut buffer = Vec::new();
        source.read_block(0, &mut buffer).ok_or(DamagedSnapshot)?;
        let root = Bytes::from(std::mem::take(&mut buffer));
        let (source_bytes, storage) = (source.get_memory_bytes(), Storage(Some(source.into())));
        let mut index = 0;
        let mut read_data = |reader: &mut Reader<'_>| -> Result<_> {
            index += 1;
            Ok(BlockData::Stored {
                index,
                checksum: u32::from_le_bytes(reader.read_array()?),
            })
        };
        let reader = &mut Reader::new(verify_checksum(&root)?);
        reader.expect_version(FORMAT_VERSION)?;
        let delta_count = reader.read_varint()?.min(i64::MAX as u64);
        let character_count = reader.read_u32()?.min(MAX_CONTENT_LENGTH);
        let invalid_deltas = (0..reader.read_count()?)
            .map(|_| read_deltas(reader).and_then(|(id, count)| check_deltas(id, count)))
            .collect::<Result<_>>()?;
        let (mut stretches, mut blocks) = (Stretches::new(has_base_text), Vec::new());
        for _ in 0..reader.read_count()? {
            decode_stretches(
                storage.read_block(&read_data(reader)?, &mut buffer)?,
                &mut stretches,
            )?;
        }
        for _ in 0..reader.read_count()? {
            let (data, piece_count) = (read_data(reader)?, reader.read_u32()?);
            if !(1..=MAX_BLOCK_LENGTH).contains(&piece_count) {
                return Err(DamagedSnapshot);
            }
            let min_key = OrderKey {
                right_depth: reader.read_u32()?,
                left_depth: reader.read_u32()?,
                actor: read_actor(reader)?,
            };
            blocks.push(Block {
                piece_count,
                min_key,
                summary: root.slice_ref(reader.read_bytes()?),
                data,
            });
        }
        let pages = (0..character_count.div_ceil(PAGE_LENGTH))
            .map(|_| read_data(reader))
            .collect::<Result<_>>()?;
        Ok(Self {
            tree: PieceTree::from_blocks(blocks, stretches, storage),
            content: Content::from_pages(character_count, pages),
            queue: RunQueue::default(),
            layer: None,
            invalid_deltas,
            delta_count,
            source_bytes,
            view: None,
            address_table: None,
        })
    }
}
