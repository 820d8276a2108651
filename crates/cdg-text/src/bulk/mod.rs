//! Merges a layer of many concurrent segments, of any graph, in one pass.
//!
//! The tree does not change while the layer's patches are resolved. Their pieces stay where they
//! were composed, and each subtree and deleted range gets a [`Point`]: a position in the tree or in
//! an earlier patch. So a segment pays for its own ancestors in the layer, and for no other segment.
//!
//! | Module | Job |
//! | --- | --- |
//! | [`plan`] | divides the history into layers whose segments have few ancestors in them |
//! | [`view`] | lists the text at a segment's parents as ranges of the tree and of patches |
//! | [`resolve`] | converts a patch's offsets to points |
//! | [`write`] | writes the merged pieces in order, as packed blocks |
//! | [`undeleted`] | lists the text of all deltas without writing the pieces |

mod plan;
mod resolve;
mod sort;
mod undeleted;
mod view;
mod write;

use std::cmp::Reverse;
use std::ops::Range;

use cdg_graph::ActorId;

pub use self::plan::{MIN_LAYER_WIDTH, plan_layers};
use self::sort::sort_by_point;
use self::view::View;
use crate::patch::{PatchOrigin, PatchPiece};
use crate::piece::{Depths, Piece, Stamp};
use crate::tree::{LEAF_CAPACITY, PieceTree, Position};

/// The boundary before a character: its piece's ordinal, then 16 bits of offset. The pieces of the
/// tree have the lowest ordinals, in order, and those of each patch follow.
type Point = u64;

#[inline(always)]
fn create_point(ordinal: u32, offset: u16) -> Point {
    u64::from(ordinal) << 16 | u64::from(offset)
}

/// What one patch inserted after one character.
#[derive(Clone, Copy)]
struct Subtree {
    /// The subtree precedes the character at this point.
    point: Point,
    root: Depths,
    /// The index of the root's delta in its stretch.
    root_index: u16,
    patch: u32,
    first_ordinal: u32,
    end_ordinal: u32,
}

impl Subtree {
    /// Orders the subtrees of one point. A deeper one belongs to the preceding character's own descendants.
    #[inline]
    fn get_sibling_key(&self, patches: &[ResolvedPatch]) -> impl Ord + use<> {
        (
            Reverse(self.root.right),
            self.root.left,
            patches[self.patch as usize].actor,
        )
    }

    /// Returns the point after the last character, which precedes those of the patch's next subtree.
    #[inline(always)]
    fn get_end_point(&self) -> Point {
        create_point(self.end_ordinal, 0) - 1
    }
}

/// A deleted range within one piece.
#[derive(Clone, Copy)]
struct Deletion {
    /// The point, then 16 bits of length.
    packed_range: u64,
    stamp: Stamp,
}

impl Deletion {
    #[inline(always)]
    fn get_point(&self) -> Point {
        self.packed_range >> 16
    }

    #[inline(always)]
    fn get_length(&self) -> u16 {
        self.packed_range as u16
    }
}

struct ResolvedPatch {
    first_ordinal: u32,
    actor: ActorId,
    /// Its ranges in the layer's lists.
    subtrees: Range<usize>,
    deletions: Range<usize>,
}

/// The pieces of all patches.
struct PatchPieces {
    items: Vec<PatchPiece>,
    first_ordinal: u32,
    /// The stretch of the first patch. The others follow it.
    first_stretch: u32,
}

impl PatchPieces {
    #[inline(always)]
    fn get_from(&self, ordinal: u32) -> &[PatchPiece] {
        &self.items[(ordinal - self.first_ordinal) as usize..]
    }

    #[inline(always)]
    fn get_origin(&self, patch: u32) -> PatchOrigin {
        PatchOrigin {
            stretch: self.first_stretch + patch,
            first_index: 0,
        }
    }

    /// Lists the pieces `ordinals` of `subtree`.
    #[inline(always)]
    fn list_pieces(&self, subtree: &Subtree, ordinals: Range<u32>) -> impl Iterator<Item = Piece> {
        let (origin, root) = (self.get_origin(subtree.patch), subtree.root);
        let pieces = self.get_from(ordinals.start)[..ordinals.len()].iter();
        pieces.map(move |piece| piece.unpack(origin, root))
    }
}

pub struct Layer {
    /// The leaf at each rank for which a point was created.
    leaves: Vec<u32>,
    /// The point of the tree's end sentinel.
    tree_end: Point,
    pieces: PatchPieces,
    patches: Vec<ResolvedPatch>,
    subtrees: Vec<Subtree>,
    deletions: Vec<Deletion>,
    view: View,
}

impl Layer {
    pub fn new(tree: &mut PieceTree) -> Self {
        let (rank_count, end) = tree.rank_leaves();
        let mut layer = Self {
            leaves: vec![0; rank_count],
            tree_end: 0,
            pieces: PatchPieces {
                items: Vec::new(),
                first_ordinal: (rank_count * LEAF_CAPACITY) as u32,
                first_stretch: tree.stretches.counts.len() as u32,
            },
            patches: Vec::new(),
            subtrees: Vec::new(),
            deletions: Vec::new(),
            view: View::default(),
        };
        layer.tree_end = layer.create_tree_point(tree, end, 0);
        layer
    }

    pub fn get_first_stretch(&self) -> u32 {
        self.pieces.first_stretch
    }

    pub fn get_piece_count(&self) -> usize {
        self.pieces.items.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.pieces.items[..])
            + size_of_val(&self.patches[..])
            + size_of_val(&self.subtrees[..])
            + size_of_val(&self.deletions[..])
    }

    #[inline(always)]
    fn create_tree_point(&mut self, tree: &PieceTree, position: Position, offset: u16) -> Point {
        let rank = tree.get_leaf_rank(position.leaf);
        self.leaves[rank] = position.leaf;
        create_point((rank * LEAF_CAPACITY + position.index) as u32, offset)
    }
}

/// Sorts `subtrees` by point, and those of one point in Fugue order.
fn sort_subtrees(subtrees: &mut Vec<Subtree>, patches: &[ResolvedPatch]) {
    sort_by_point(subtrees, |subtree| subtree.point);
    for siblings in subtrees.chunk_by_mut(|left, right| left.point == right.point) {
        siblings.sort_unstable_by_key(|subtree| subtree.get_sibling_key(patches));
    }
}

/// Visits the tree and the sorted `subtrees` in document order, as ranges of points, each with the
/// index of its subtree unless it is in the tree. The ranges of one patch ascend. For each patch with
/// one of `subtrees`, `cursors` must have the index of the first subtree that is in it or in a later one.
#[inline(always)]
fn visit_ranges(
    subtrees: &[Subtree],
    cursors: &mut [u32],
    tree_end: Point,
    mut visit: impl FnMut(Option<u32>, Range<Point>),
) {
    let (mut current, mut range, mut tree_cursor) = (None::<u32>, 0..tree_end, 0);
    let mut stack = Vec::new();
    loop {
        let cursor = match current {
            Some(index) => &mut cursors[subtrees[index as usize].patch as usize],
            None => &mut tree_cursor,
        };
        let child = subtrees
            .get(*cursor as usize)
            .filter(|child| child.point <= range.end);
        let end = child.map_or(range.end, |child| child.point);
        if range.start < end {
            visit(current, range.start..end);
        }
        if let Some(child) = child {
            stack.push((current.replace(*cursor), end..range.end));
            range = create_point(child.first_ordinal, 0)..child.get_end_point();
            *cursor += 1;
        } else if let Some(parent) = stack.pop() {
            (current, range) = parent;
        } else {
            return;
        }
    }
}
