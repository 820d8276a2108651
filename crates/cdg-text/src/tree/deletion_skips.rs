//! Shortcuts through long lists of deletions.
//!
//! When thousands of forks delete one range, each fork's version excludes all the others, and
//! showing that a piece is visible would read its whole list for every fork. A shortcut leads from a
//! node past the deletions whose stretches have no delta in the selected version.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::piece::{DeletionLists, Piece};

/// About one node in this many can have a shortcut, and shorter paths get none.
const NODE_INTERVAL: u32 = if cfg!(test) { 2 } else { 32 };

#[derive(Default)]
pub(super) struct DeletionSkips {
    /// For some nodes, a later node of their list, or 0 for its end.
    targets: FxHashMap<u32, u32>,
    skipped_stretches: FxHashSet<u32>,
}

impl DeletionSkips {
    /// Reports that the selected version has gained deltas of `stretch`.
    #[inline]
    pub fn handle_advance(&mut self, stretch: u32) {
        if self.skipped_stretches.contains(&stretch) {
            *self = Self::default();
        }
    }

    /// Returns the number of characters of `piece` that are visible at the version `counts`.
    #[inline(always)]
    pub fn compute_visible_length(
        &mut self,
        piece: &Piece,
        lists: &DeletionLists,
        counts: &[u16],
    ) -> u16 {
        let range = lists.get_visible_range_with(piece, counts, |head| {
            self.skip_excluded(head, lists, counts)
        });
        range.end - range.start
    }

    /// Returns a node of the list at `head`, or 0, such that `counts` excludes all nodes before it.
    #[inline(never)]
    fn skip_excluded(&mut self, head: u32, lists: &DeletionLists, counts: &[u16]) -> u32 {
        let list_stretches = |head| {
            let nodes = lists.list_nodes(head);
            nodes.map(|(node, deletion)| (node, deletion.get_stamp(0).stretch))
        };
        let (mut source, mut end, mut target, mut skipped_count) = (None, 0, 0, 0);
        for (node, stretch) in list_stretches(head) {
            if counts[stretch as usize] > 0 {
                (end, target) = (node, node);
                break;
            }
            if node
                .wrapping_mul(0x9e37_79b9)
                .swap_bytes()
                .wrapping_mul(0x9e37_79b9)
                < u32::MAX / NODE_INTERVAL
            {
                if let Some(&known_target) = self.targets.get(&node) {
                    (end, target, skipped_count) = (node, known_target, NODE_INTERVAL);
                    break;
                }
                source.get_or_insert(node);
            }
            skipped_count += u32::from(source.is_some());
        }
        if let Some(source) = source.filter(|_| skipped_count >= NODE_INTERVAL) {
            self.targets.insert(source, target);
            let skipped = list_stretches(source).take_while(|(node, _)| *node != end);
            self.skipped_stretches
                .extend(skipped.map(|(_, stretch)| stretch));
        }
        target
    }
}
