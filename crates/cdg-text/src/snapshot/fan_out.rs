//! What a host could ship beside the deltas of a storm, after merging them once.

use bytes::Bytes;
use cdg_delta::binary::{Reader, write_compressed, write_varint};
use cdg_graph::{ActorId, Clock, Graph};

use super::{BlockEncoder, COMPRESSION_LEVEL, EncodedPieces, decode_weave, encode_weave};
use crate::Weave;
use crate::merge::resolved::{Deletion, ResolvedForks, Subtree};
use crate::piece::{DeletionLists, Piece, Stamp};
use crate::weave::Deferred;

impl Weave {
    pub fn count_tree_stamps(&self) -> usize {
        self.tree
            .list_pieces()
            .map(|piece| 1 + self.tree.deletions.list_deletions(piece).count())
            .sum()
    }

    fn encode_pieces(mut self, pieces: impl Iterator<Item = Piece>) -> Vec<Bytes> {
        let stretch_count = self.tree.stretches.counts.len();
        let mut encoder = BlockEncoder::new(stretch_count);
        pieces.for_each(|piece| encoder.add_piece(&piece, &self.content, &self.tree.deletions));
        self.deferred = Some(Deferred::Snapshot(EncodedPieces {
            blocks: encoder.finish(),
            stretch_count,
        }));
        encode_weave(&self)
    }

    /// Encodes a snapshot of only the visible pieces, which is valid only for reads at `clock`.
    pub fn encode_view(mut self, graph: &Graph, clock: Clock) -> Vec<Bytes> {
        self.select_version(graph, clock);
        let (mut pieces, mut depth) = (Vec::new(), 1);
        self.tree
            .visit_slices(0..self.tree.get_text_length(), |_, slice| {
                let mut piece = Piece::new(
                    slice.get_insertion(),
                    slice.content_start,
                    slice.get_length() as u16,
                );
                piece.right_depth = depth;
                depth = piece.get_child_depth();
                pieces.push(piece);
            });
        self.encode_pieces(pieces.into_iter())
    }

    /// Encodes the forks of the last bulk merge, if there was one.
    pub fn encode_resolved_forks(mut self) -> Option<Vec<Bytes>> {
        let Some(Deferred::Forks(forks)) = self.deferred.take() else {
            return None;
        };
        let mut columns = [const { Vec::new() }; 8];
        let mut write_row = |first: usize, values: &[u64]| {
            columns[first..]
                .iter_mut()
                .zip(values)
                .for_each(|(column, &value)| write_varint(column, value))
        };
        let mut ordinal = 0;
        for Subtree { point, pieces, .. } in &forks.subtrees {
            write_row(
                0,
                &[
                    (point >> 16) - std::mem::replace(&mut ordinal, point >> 16),
                    point & 0xffff,
                    pieces.len() as u64,
                ],
            );
        }
        ordinal = 0;
        for deletion in &forks.deletions {
            let (point, stamp) = (deletion.get_point(), deletion.stamp);
            let stretch = u64::from(stamp.stretch) << 2 | (stamp.step + 1) as u64;
            write_row(
                3,
                &[
                    (point >> 16) - std::mem::replace(&mut ordinal, point >> 16),
                    point & 0xffff,
                    deletion.get_length().into(),
                    stretch,
                    stamp.index.into(),
                ],
            );
        }
        let mut points = Vec::new();
        columns
            .iter()
            .for_each(|column| write_compressed(&mut points, column, COMPRESSION_LEVEL));
        let mut blocks = self.encode_pieces(
            forks
                .subtrees
                .iter()
                .flat_map(|subtree| forks.get_pieces(subtree))
                .copied(),
        );
        blocks.push(points.into());
        Some(blocks)
    }

    /// Adds trusted forks that were resolved against an equal weave.
    pub fn add_resolved_forks(&mut self, mut blocks: Vec<Bytes>) -> Option<()> {
        let points = blocks.pop()?;
        let shipped = decode_weave(blocks).ok()?;
        let Some(Deferred::Snapshot(encoded)) = &shipped.deferred else {
            return None;
        };
        self.build_tree();
        let mut forks = ResolvedForks::default();
        let mut reader = super::BlockReader::new(encoded.stretch_count);
        for block in &encoded.blocks {
            forks.pieces.extend(reader.decode_pieces(
                block,
                &mut self.content,
                &mut DeletionLists::default(),
            ));
        }
        let mut reader = Reader::new(&points);
        let columns = [(); 8].map(|()| reader.read_compressed(usize::MAX).unwrap_or_default());
        let mut columns = columns.each_ref().map(|column| Reader::new(column));
        let mut read_value = |column: usize| columns[column].take_varint();
        let (mut ordinal, mut end) = (0, 0);
        while let Some(distance) = read_value(0) {
            ordinal += distance;
            let pieces = end..end + read_value(2)? as u32;
            end = pieces.end;
            forks.subtrees.push(Subtree {
                point: ordinal << 16 | read_value(1)?,
                right_depth: 0,
                left_depth: 0,
                actor: ActorId(0),
                pieces,
            });
        }
        ordinal = 0;
        while let Some(distance) = read_value(3) {
            ordinal += distance;
            let stretch = read_value(6)?;
            let stamp = Stamp {
                stretch: (stretch >> 2) as u32,
                index: read_value(7)? as u16,
                step: (stretch & 3) as i8 - 1,
            };
            forks.deletions.push(Deletion::new(
                ordinal << 16 | read_value(4)?,
                read_value(5)? as u16,
                stamp,
            ));
        }
        self.tree.stretches = shipped.tree.stretches;
        self.deferred = Some(Deferred::Forks(forks));
        Some(())
    }
}
