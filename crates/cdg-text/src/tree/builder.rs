//! Builds a tree from pieces in order.

use super::{
    Alternate, Branch, Cursor, LEAF_CAPACITY, Leaf, NO_NODE, ParentLink, PieceTree, RequestHistory,
    Selection,
};
use crate::piece::{DeletionLists, Piece, Stamp, list_base_pieces};
use crate::stretches::Stretches;

pub struct TreeBuilder(PieceTree);

impl TreeBuilder {
    pub fn new(mut stretches: Stretches) -> Self {
        stretches.clear_touches();
        let mut builder = Self(PieceTree {
            leaves: vec![Leaf::new(ParentLink { branch: 0, slot: 0 }, NO_NODE)],
            branches: vec![Branch::new(true)],
            root: 0,
            visible_length: 0,
            cursor: Cursor::default(),
            previous_cursor: Default::default(),
            selection: Selection::default(),
            alternate: Alternate::default(),
            requests: RequestHistory::default(),
            has_retreated: false,
            deletion_skips: Default::default(),
            recount_queue: Vec::new(),
            is_counted: false,
            has_touch_index: false,
            stretches,
            deletions: DeletionLists::default(),
        });
        builder.push_piece(Piece::new(Stamp::BASE, 0, 1));
        builder
    }

    /// Returns the last leaf, which has room for at least one piece.
    #[inline]
    fn reserve_leaf(&mut self) -> &mut Leaf {
        let mut last = self.0.leaves.len() - 1;
        if usize::from(self.0.leaves[last].piece_count) == LEAF_CAPACITY {
            last = self.0.split_leaf(last as u32, LEAF_CAPACITY) as usize;
        }
        &mut self.0.leaves[last]
    }

    #[inline]
    pub fn push_piece(&mut self, piece: Piece) {
        let leaf = self.reserve_leaf();
        leaf.data.pieces[usize::from(leaf.piece_count)] = piece;
        leaf.piece_count += 1;
    }

    #[inline]
    pub fn push_pieces(&mut self, pieces: &[Piece]) {
        pieces.iter().for_each(|&piece| self.push_piece(piece));
    }

    /// Returns the tree. Its lengths are unset until a version is selected.
    pub fn finish(mut self, deletions: DeletionLists) -> PieceTree {
        self.0.deletions = deletions;
        self.push_piece(Piece::new(Stamp::BASE, 0, 0));
        self.0
    }
}

impl PieceTree {
    /// Returns a tree of the first `length` characters of the content, at the empty version.
    pub fn with_base_text(length: u32) -> Self {
        let mut builder = TreeBuilder::new(Stretches::default());
        list_base_pieces(length).for_each(|piece| builder.push_piece(piece));
        let mut tree = builder.finish(DeletionLists::default());
        tree.count_all_leaves();
        tree
    }
}
