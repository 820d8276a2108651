//! Merges the queued runs.
//!
//! Every segment is composed to a patch, whose offsets are resolved at the segment's parents. The
//! *live* path then edits the tree in place. That is the fastest way while few branches are
//! concurrent, but each merged branch splits the text that the next one sees into more pieces. So
//! [`crate::bulk`] takes the layers of the history in which many branches are concurrent.
//!
//! During a download, a layer stays open and resolves the forks in rounds as they arrive. The first
//! read writes it to the tree.

use std::cell::RefCell;

use cdg_graph::Graph;

use crate::bulk::{Layer, MIN_LAYER_WIDTH, plan_layers};
use crate::patch::PatchOrigin;
use crate::queue::{PatchBuffers, Segment};
use crate::stretches::Stretch;
use crate::tree::Requester;
use crate::{Result, Weave};

/// Packing this many pieces takes as long as merging one edit.
const PACKED_PIECES_PER_EDIT: usize = if cfg!(test) { 200 } else { 32 };
const MIN_BULK_EDIT_COUNT: usize = if cfg!(test) { 2 } else { 256 };
const LAYER_PIECES_PER_TAIL_EDIT: usize = if cfg!(test) { 1 } else { 4 };
/// A layer with one edit for this many packed pieces reaches nearly every block. Expanding them all first saves
/// decoding each one at several versions before its first edit.
const EXPANDED_PIECES_PER_EDIT: usize = 2;

/// Each round of resolution sweeps over the tree's versions, so it waits for one edit for this many pieces.
const PIECES_PER_PREPARED_EDIT: usize = if cfg!(test) { 50 } else { 6 };
/// Longer segments are only composed in advance. Resolving them takes a small part of their time, and
/// the expanded tree would double their memory.
const MAX_RESOLVED_MEAN_EDIT_COUNT: usize = if cfg!(test) { 6 } else { 48 };

/// Buffers that have held more pieces are freed after use.
const MAX_RETAINED_PIECE_COUNT: usize = 1 << 15;

thread_local! {
    /// Most patches are small, and reused buffers are already in the CPU cache.
    static BUFFERS: RefCell<PatchBuffers> = RefCell::default();
}

fn use_buffers<T>(operation: impl FnOnce(&mut PatchBuffers) -> T) -> T {
    BUFFERS.with_borrow_mut(|buffers| {
        let result = operation(buffers);
        if buffers.patch.pieces.capacity() > MAX_RETAINED_PIECE_COUNT {
            *buffers = PatchBuffers::default();
        }
        result
    })
}

impl Weave {
    #[inline]
    pub(crate) fn merge_queue(&mut self, graph: &Graph) -> Result<()> {
        if self.has_unmerged_runs() {
            self.extend_open_layer(graph)?;
            self.merge_layers(graph, self.plan_queue(graph))?;
            self.queue.release_merged_runs();
            self.close_layer();
        }
        if self.view.is_some() {
            self.detach_view(graph)?;
        }
        Ok(())
    }

    /// As [`Self::merge_queue`], but the last bulk layer stays open.
    pub(crate) fn resolve_queue(&mut self, graph: &Graph) -> Result<()> {
        self.extend_open_layer(graph)?;
        self.merge_layers(graph, self.plan_queue(graph))?;
        if self.layer.is_none() {
            self.queue.release_merged_runs();
        }
        Ok(())
    }

    fn has_long_segments(&self) -> bool {
        self.layer.is_none()
            && self.queue.edit_count > self.queue.segments.len() * MAX_RESOLVED_MEAN_EDIT_COUNT
    }

    /// Composes the queued segments if they are long. Returns whether [`Self::resolve_queued_runs`] is
    /// worthwhile instead.
    pub fn prepare_merge(&mut self) -> bool {
        if self.has_long_segments() {
            use_buffers(|buffers| self.queue.compose_patches(buffers));
            return false;
        }
        let piece_count = self.tree.estimate_packing_cost() + self.tree.get_packed_piece_count();
        let min_edit_count = MIN_BULK_EDIT_COUNT.max(piece_count / PIECES_PER_PREPARED_EDIT);
        self.queue.edit_count >= min_edit_count.max(2 * self.queue.planned_edit_count)
    }

    /// Adds the queued runs to a layer that stays open for later runs.
    pub fn resolve_queued_runs(&mut self, graph: &Graph) -> Result<()> {
        if self.layer.is_some() {
            self.extend_open_layer(graph)?;
        } else {
            self.queue.planned_edit_count = self.queue.edit_count;
            let layers = self.plan_queue(graph);
            // Without a bulk layer, these may be the first few forks of a storm, which must not be merged in place.
            if layers.iter().any(|(_, is_bulk)| *is_bulk) {
                self.merge_layers(graph, layers)?;
            }
        }
        // A view finds the characters of an open layer through their runs.
        if self.layer.is_none() {
            self.queue.release_merged_runs();
        }
        Ok(())
    }

    /// Starts a layer of about `edit_count` edits, whose first segment is `index`.
    fn open_layer(&mut self, graph: &Graph, index: usize, edit_count: usize) -> Result<()> {
        if edit_count * EXPANDED_PIECES_PER_EDIT >= self.tree.get_packed_piece_count() {
            let clock = self.queue.segments[index].parent_clock;
            self.tree.expand_packed_leaves(graph, clock)?;
        }
        self.layer = Some(Box::new(Layer::new(&mut self.tree)));
        Ok(())
    }

    fn close_layer(&mut self) {
        if let Some(layer) = self.layer.take() {
            layer.write_tree(&mut self.tree);
        }
    }

    /// Returns the ascending `indexes` of queued segments in replay order: branches stay together, and
    /// follow each other in the order of their versions of the tree.
    fn sort_segments(&self, graph: &Graph, mut indexes: Vec<u32>) -> Vec<u32> {
        graph.sort_for_replay(&mut indexes, |&index| {
            self.queue.segments[index as usize].parent_clock
        });
        let end = self
            .layer
            .as_ref()
            .map_or(u32::MAX, |layer| layer.get_first_stretch());
        indexes.sort_by_cached_key(|&index| {
            let clock = self.queue.segments[index as usize].parent_clock;
            self.tree
                .stretches
                .estimate_included_count(graph, clock, end)
        });
        indexes
    }

    fn sort_queue(&self, graph: &Graph) -> Vec<u32> {
        self.sort_segments(graph, (0..self.queue.segments.len() as u32).collect())
    }

    /// Moves queued segments to the open layer, until that closes.
    fn extend_open_layer(&mut self, graph: &Graph) -> Result<()> {
        if self.layer.is_some() {
            let mut order = self.sort_queue(graph).into_iter();
            use_buffers(|buffers| {
                order.try_for_each(|index| {
                    self.try_resolve_segment(graph, index as usize, buffers, false)
                        .map(drop)
                })
            })?;
            self.queue.remove_merged_segments();
        }
        Ok(())
    }

    /// Lists the indexes of the queued segments in the order of their merge, in layers. Each layer comes
    /// with whether it is merged in bulk.
    fn plan_queue(&self, graph: &Graph) -> Vec<(Vec<u32>, bool)> {
        let order = self.sort_queue(graph);
        if self.queue.get_actor_count() <= MIN_LAYER_WIDTH as usize
            || !self.is_worth_packing(&order)
        {
            return vec![(order, false)];
        }
        plan_layers(graph, &self.queue.segments, order, |indexes| {
            self.is_worth_packing(indexes)
        })
    }

    fn count_edits(&self, indexes: &[u32]) -> usize {
        indexes
            .iter()
            .map(|&index| self.queue.segments[index as usize].edit_count as usize)
            .sum()
    }

    /// Returns whether the segments at `indexes` justify a bulk merge, which packs the whole tree.
    fn is_worth_packing(&self, indexes: &[u32]) -> bool {
        let edit_count = self.count_edits(indexes);
        edit_count >= MIN_BULK_EDIT_COUNT
            && edit_count * PACKED_PIECES_PER_EDIT >= self.tree.estimate_packing_cost()
    }

    /// Merges the whole queue. The last bulk layer may stay open.
    fn merge_layers(&mut self, graph: &Graph, layers: Vec<(Vec<u32>, bool)>) -> Result<()> {
        use_buffers(|buffers| {
            let is_divided = layers.len() > 1;
            for (mut indexes, is_bulk) in layers {
                // A short tail of a layer is cheaper in it than in the packed tree.
                let piece_count = self
                    .layer
                    .as_ref()
                    .map_or(0, |layer| layer.get_piece_count());
                let edit_count = self.count_edits(&indexes);
                if edit_count > piece_count / LAYER_PIECES_PER_TAIL_EDIT {
                    self.close_layer();
                }
                if is_divided {
                    indexes.sort_unstable();
                    indexes = self.sort_segments(graph, indexes);
                }
                let mut is_planned = false;
                for index in indexes.into_iter().map(|index| index as usize) {
                    while self.layer.is_none()
                        || !self.try_resolve_segment(graph, index, buffers, is_planned)?
                    {
                        if !is_bulk {
                            self.apply_segment(graph, index, buffers)?;
                            break;
                        }
                        self.open_layer(graph, index, edit_count)?;
                        is_planned = true;
                    }
                }
            }
            self.queue.remove_merged_segments();
            Ok(())
        })
    }

    /// Adds the segment `index` to the open layer, if there is one, and returns whether it did. Unless
    /// the segment `is_planned` for that layer, too many ancestors in it close the layer instead.
    fn try_resolve_segment(
        &mut self,
        graph: &Graph,
        index: usize,
        buffers: &mut PatchBuffers,
        is_planned: bool,
    ) -> Result<bool> {
        let Some(layer) = &mut self.layer else {
            return Ok(false);
        };
        let Segment {
            id,
            end_sequence,
            parent_clock,
            ..
        } = self.queue.segments[index];
        layer.select_version(&mut self.tree, graph, parent_clock)?;
        if !is_planned && !layer.has_few_ancestors() {
            self.close_layer();
            return Ok(false);
        }
        let file_length = layer.update_view(&mut self.tree);
        let patch = self.queue.take_patch(index, file_length, buffers);
        self.invalid_deltas.extend(&patch.invalid_deltas);
        self.tree.stretches.add_stretch(Stretch {
            start: id,
            length: (end_sequence - id.sequence) as u16,
        });
        layer.add_patch(&mut self.tree, patch, id.actor, self.queue.edit_count)?;
        Ok(true)
    }

    fn apply_segment(
        &mut self,
        graph: &Graph,
        index: usize,
        buffers: &mut PatchBuffers,
    ) -> Result<()> {
        let Segment {
            id,
            end_sequence,
            parent_clock,
            ..
        } = self.queue.segments[index];
        self.tree
            .select_version_for(graph, parent_clock, Requester::Writer(id.actor))?;
        let patch = self
            .queue
            .take_patch(index, self.tree.get_text_length(), buffers);
        if !patch.invalid_deltas.is_empty() {
            self.invalid_deltas.extend(&patch.invalid_deltas);
        }
        let (stretch, first_index) = self
            .tree
            .stretches
            .append_deltas(id, end_sequence - id.sequence);
        let origin = PatchOrigin {
            stretch,
            first_index,
        };
        // From right to left, no change shifts the offset of a remaining one.
        let mut pieces = &patch.pieces[..];
        for change in patch.changes.iter().rev() {
            if let Some(stamp) = change.get_deletion(origin) {
                self.tree.delete_range(change.offset, change.count, stamp)?;
                continue;
            }
            let inserted;
            (pieces, inserted) = pieces.split_at(pieces.len() - change.count as usize);
            let root = self.tree.seek_insertion_point(change.offset, id.actor)?;
            for piece in inserted {
                self.tree.insert_at_cursor(piece.unpack(origin, root));
            }
        }
        Ok(())
    }
}
