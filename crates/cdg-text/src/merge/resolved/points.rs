//! The points of resolved forks as compressed varint columns, for shipping to a replica.

use cdg_delta::binary::{Reader, write_compressed, write_varint};
use cdg_graph::ActorId;

use super::{Deletion, ForkPieces, ResolvedForks, Subtree};
use crate::piece::{Piece, Stamp};
use crate::stretches::RESERVED_STRETCH_COUNT;

/// A subtree has three columns, and a deletion has the other five.
const COLUMN_COUNT: usize = 8;
const COMPRESSION_LEVEL: i32 = 1;

impl ResolvedForks {
    pub fn get_first_stretch(&self) -> Option<usize> {
        Some(self.forks.first()?.stretch_shift as usize + RESERVED_STRETCH_COUNT)
    }

    /// Encodes the points, and visits the pieces of all subtrees in order, with absolute depths.
    pub fn encode_points(&self, mut visit: impl FnMut(Piece)) -> Vec<u8> {
        let mut columns = [const { Vec::new() }; COLUMN_COUNT];
        let mut write_row = |first_column: usize, values: &[u64]| {
            for (column, &value) in columns[first_column..].iter_mut().zip(values) {
                write_varint(column, value);
            }
        };
        let mut ordinal = 0;
        for subtree in &self.subtrees {
            let Subtree { point, pieces, .. } = subtree;
            let distance = (point >> 16) - std::mem::replace(&mut ordinal, point >> 16);
            write_row(0, &[distance, point & 0xffff, pieces.len() as u64]);
            for mut piece in self.forks[subtree.fork as usize].list_pieces(pieces) {
                let root_depth = u32::from(piece.right_depth == 0) * subtree.left_depth;
                piece.left_depth = piece.left_depth.wrapping_add(root_depth);
                piece.right_depth += subtree.right_depth;
                visit(piece);
            }
        }
        ordinal = 0;
        for deletion in &self.deletions {
            let (point, stamp) = (deletion.get_point(), deletion.stamp);
            let distance = (point >> 16) - std::mem::replace(&mut ordinal, point >> 16);
            let stretch = u64::from(stamp.stretch) << 2 | (stamp.step + 1) as u64;
            let length = deletion.get_length().into();
            write_row(
                3,
                &[
                    distance,
                    point & 0xffff,
                    length,
                    stretch,
                    stamp.index.into(),
                ],
            );
        }
        let mut output = Vec::new();
        for column in &columns {
            write_compressed(&mut output, column, COMPRESSION_LEVEL);
        }
        output
    }

    /// Reverses [`Self::encode_points`], which visited `pieces`.
    pub fn decode_points(points: &[u8], pieces: Vec<Piece>) -> Option<Self> {
        let mut reader = Reader::new(points);
        let columns =
            [(); COLUMN_COUNT].map(|()| reader.read_compressed(usize::MAX).unwrap_or_default());
        let mut columns = columns.each_ref().map(|column| Reader::new(column));
        let mut read_value = |column: usize| columns[column].take_varint();
        let (mut forks, mut ordinal, mut end) = (Self::default(), 0, 0);
        forks.forks.push(ForkPieces {
            pieces: Vec::new(),
            shipped_pieces: pieces,
            content_shift: 0,
            stretch_shift: 0,
        });
        while let Some(distance) = read_value(0) {
            ordinal += distance;
            let pieces = end..end + read_value(2)? as u32;
            end = pieces.end;
            forks.subtrees.push(Subtree {
                point: ordinal << 16 | read_value(1)?,
                right_depth: 0,
                left_depth: 0,
                actor: ActorId(0),
                fork: 0,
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
            let point = ordinal << 16 | read_value(4)?;
            forks
                .deletions
                .push(Deletion::new(point, read_value(5)? as u16, stamp));
        }
        Some(forks)
    }
}
