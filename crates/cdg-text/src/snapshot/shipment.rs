//! What a node can ship beside the deltas of a storm, after it has merged them once.
//!
//! ```text
//! shipment = is_resolved block_count block*
//! block    = varint(1 + index in the base snapshot) | 0 bytes
//! ```
//!
//! The blocks are a snapshot. Those of resolved forks are a snapshot of only the new pieces, then
//! their points, then the root block of the base snapshot that the points refer to.

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_graph::{Clock, Graph};

use super::{BlockEncoder, EncodedPieces, decode_weave, encode_weave};
use crate::Weave;
use crate::merge::ResolvedForks;
use crate::piece::{DeletionLists, Piece};
use crate::view::Slice;
use crate::weave::Deferred;

#[derive(Clone, Copy)]
pub enum ShipmentForm {
    /// The new pieces and deletions, sorted by their points in the base snapshot. A file that was
    /// not merged in one bulk merge on its base snapshot is shipped as a snapshot.
    Resolved,
    /// The merged snapshot, without the blocks of the base snapshot.
    Snapshot,
    /// Only the visible pieces. It answers reads of one version and cannot be edited.
    View,
}

impl Weave {
    /// Encodes the weave for a replica that holds the snapshot `base`, which may be empty.
    pub fn encode_shipment(
        &mut self,
        form: ShipmentForm,
        graph: &Graph,
        clock: Clock,
        base: &[Bytes],
    ) -> Vec<u8> {
        let (is_resolved, blocks) = match form {
            ShipmentForm::Resolved => match self.encode_resolved_forks(base) {
                Some(blocks) => (true, blocks),
                None => (false, encode_weave(self)),
            },
            ShipmentForm::Snapshot => (false, encode_weave(self)),
            ShipmentForm::View => (false, self.encode_view(graph, clock)),
        };
        let mut output = vec![is_resolved.into()];
        write_varint(&mut output, blocks.len() as u64);
        for block in blocks {
            let base_index = base.iter().position(|known| *known == block);
            write_varint(&mut output, base_index.map_or(0, |index| 1 + index as u64));
            if base_index.is_none() {
                write_bytes(&mut output, &block);
            }
        }
        output
    }

    /// Decodes a trusted `shipment` that was encoded for the snapshot `base`.
    pub fn decode_shipment(shipment: &Bytes, base: Vec<Bytes>) -> Result<Self, DecodeError> {
        const WRONG_BASE: DecodeError = DecodeError::Invalid("shipment has another base snapshot");
        let mut reader = Reader::new(shipment);
        let is_resolved = reader.read_array()? == [1];
        let mut blocks = reader.read_list("block count", usize::MAX, |reader| {
            match reader.read_u32()?.checked_sub(1) {
                Some(index) => base.get(index as usize).cloned().ok_or(WRONG_BASE),
                None => Ok(shipment.slice_ref(reader.read_bytes()?)),
            }
        })?;
        if !is_resolved {
            return decode_weave(blocks);
        }
        if blocks.pop().as_ref() != base.first() {
            return Err(WRONG_BASE);
        }
        let points = blocks.pop().ok_or(DecodeError::Truncated)?;
        let (shipped, mut weave) = (decode_weave(blocks)?, decode_weave(base)?);
        let Some(Deferred::Snapshot(encoded)) = &shipped.deferred else {
            unreachable!("a decoded weave holds its encoded pieces");
        };
        weave.build_tree();
        let (mut reader, mut pieces) = (super::BlockReader::new(encoded.stretch_count), Vec::new());
        for block in &encoded.blocks {
            let lists = &mut DeletionLists::default();
            pieces.extend(reader.decode_pieces(block, &mut weave.content, lists));
        }
        let forks = ResolvedForks::decode_points(&points, pieces).ok_or(DecodeError::Truncated)?;
        weave.tree.stretches = shipped.tree.stretches;
        weave.deferred = Some(Deferred::Forks(forks));
        (weave.run_count, weave.invalid_deltas) = (shipped.run_count, shipped.invalid_deltas);
        Ok(weave)
    }

    /// Returns a snapshot with this weave's stretches and the pieces of `encoder`.
    fn encode_other_pieces(&mut self, encoder: BlockEncoder) -> Vec<Bytes> {
        let deferred = self.deferred.replace(Deferred::Snapshot(EncodedPieces {
            blocks: encoder.finish(),
            stretch_count: self.tree.stretches.counts.len(),
        }));
        let blocks = encode_weave(self);
        self.deferred = deferred;
        blocks
    }

    fn encode_view(&mut self, graph: &Graph, clock: Clock) -> Vec<Bytes> {
        let length = self.get_length(graph, clock);
        let (mut encoder, mut depth) = (BlockEncoder::new(self.tree.stretches.counts.len()), 1);
        let (content, lists) = (&self.content, DeletionLists::default());
        let mut add_slice = |slice: Slice| {
            let length = slice.get_length() as u16;
            let mut piece = Piece::new(slice.get_insertion(), slice.content_start, length);
            piece.right_depth = depth;
            depth = piece.get_child_depth();
            encoder.add_piece(&piece, content, &lists);
        };
        match &self.view {
            _ if length == 0 => {}
            Some(view) => view.visit_slices(0..length, add_slice),
            None => self
                .tree
                .visit_slices(0..length, |_, slice| add_slice(slice)),
        }
        self.encode_other_pieces(encoder)
    }

    fn encode_resolved_forks(&mut self, base: &[Bytes]) -> Option<Vec<Bytes>> {
        let Some(Deferred::Forks(forks)) = &self.deferred else {
            return None;
        };
        // Every actor of a storm is new, so a run that was merged earlier added a stretch.
        let base_stretches = decode_weave(base.to_vec()).ok()?.tree.stretches;
        if forks.get_first_stretch()? != base_stretches.counts.len() {
            return None;
        }
        let mut encoder = BlockEncoder::new(self.tree.stretches.counts.len());
        let points = forks
            .encode_points(|piece| encoder.add_piece(&piece, &self.content, &self.tree.deletions));
        let mut blocks = self.encode_other_pieces(encoder);
        blocks.extend([points.into(), base[0].clone()]);
        Some(blocks)
    }
}
