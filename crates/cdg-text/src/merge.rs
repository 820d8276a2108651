//! Merges the queued runs.
//!
//! Every segment is composed to a patch, whose offsets are resolved at the segment's parents. The
//! *live* path then edits the tree in place. That is the fastest way while few branches are
//! concurrent, but each merged branch splits the text that the next one sees into more pieces. So
//! [`crate::bulk`] takes the layers of the history in which many branches are concurrent.
//!
//! During a download, a layer stays open and resolves the forks in rounds as they arrive. The first
//! read writes it to the tree.

use cdg_graph::Graph;

use crate::bulk::{Layer, MIN_LAYER_WIDTH, plan_layers};
use crate::patch::{Composer, Patch, PatchOrigin};
use crate::queue::Segment;
use crate::stretches::Stretch;
use crate::tree::Requester;
use crate::{Result, Weave};

/// Packing this many pieces takes as long as merging one edit.
const PACKED_PIECES_PER_EDIT: usize = if cfg!(test) { 200 } else { 32 };
const MIN_BULK_EDIT_COUNT: usize = if cfg!(test) { 2 } else { 256 };

/// Each round of resolution sweeps over the tree's versions, so it waits for one edit for this many pieces.
const PIECES_PER_PREPARED_EDIT: usize = if cfg!(test) { 50 } else { 10 };
/// Longer segments are only composed in advance. Resolving them takes a small part of their time, and
/// the expanded tree would double their memory.
const MAX_RESOLVED_MEAN_EDIT_COUNT: usize = 64;

/// The buffers of a merge.
#[derive(Default)]
struct Merger {
    composer: Composer,
    patch: Patch,
}

impl Weave {
    #[inline]
    pub(crate) fn merge_queue(&mut self, graph: &Graph) -> Result<()> {
        if self.has_unmerged_runs() {
            self.extend_open_layer(graph)?;
            self.merge_layers(graph, self.plan_queue(graph))?;
            self.close_layer();
        }
        Ok(())
    }

    /// Does the part of merging the queued runs that later runs do not affect.
    pub fn prepare_merge(&mut self, graph: &Graph) -> Result<()> {
        let edit_count = self.queue.edit_count;
        let piece_count = self.tree.estimate_packing_cost() + self.tree.get_packed_piece_count();
        let min_edit_count = MIN_BULK_EDIT_COUNT.max(piece_count / PIECES_PER_PREPARED_EDIT);
        if edit_count > self.queue.segments.len() * MAX_RESOLVED_MEAN_EDIT_COUNT
            && self.layer.is_none()
        {
            self.queue.prepare_patches();
        } else if edit_count >= min_edit_count && self.layer.is_some() {
            self.extend_open_layer(graph)?;
        } else if edit_count >= min_edit_count.max(2 * self.queue.planned_edit_count) {
            // Without a bulk layer, these may be the first few forks of a storm, which must not be merged in place.
            self.queue.planned_edit_count = edit_count;
            let layers = self.plan_queue(graph);
            if layers.iter().any(|(_, is_bulk)| *is_bulk) {
                self.merge_layers(graph, layers)?;
            }
        }
        Ok(())
    }

    fn close_layer(&mut self) {
        if let Some(layer) = self.layer.take() {
            layer.write_tree(&mut self.tree);
        }
    }

    fn sort_segments(&self, graph: &Graph, indexes: &mut [u32]) {
        graph.sort_for_replay(indexes, |&index| {
            self.queue.segments[index as usize].parent_clock
        });
    }

    /// Moves queued segments to the open layer, until that closes.
    fn extend_open_layer(&mut self, graph: &Graph) -> Result<()> {
        if self.layer.is_none() {
            return Ok(());
        }
        let mut order = Vec::from_iter(0..self.queue.segments.len() as u32);
        self.sort_segments(graph, &mut order);
        let (mut segments, mut merger) =
            (std::mem::take(&mut self.queue).segments, Merger::default());
        for index in order {
            self.try_resolve_segment(graph, &mut segments[index as usize], &mut merger, false)?;
        }
        let remaining_runs = segments.into_iter().flat_map(|segment| segment.runs);
        remaining_runs.for_each(|run| self.queue.push_run(graph, run));
        Ok(())
    }

    /// Lists the indexes of the queued segments in the order of their merge, in layers. Each layer comes
    /// with whether it is merged in bulk.
    fn plan_queue(&self, graph: &Graph) -> Vec<(Vec<u32>, bool)> {
        let mut order = Vec::from_iter(0..self.queue.segments.len() as u32);
        self.sort_segments(graph, &mut order);
        if self.queue.get_actor_count() <= MIN_LAYER_WIDTH as usize
            || !self.is_worth_packing(&order)
        {
            return vec![(order, false)];
        }
        let mut layers = plan_layers(graph, &self.queue.segments, order, |indexes| {
            self.is_worth_packing(indexes)
        });
        if layers.len() > 1 {
            for (indexes, _) in &mut layers {
                indexes.sort_unstable();
                self.sort_segments(graph, indexes);
            }
        }
        layers
    }

    /// Merges the whole queue. The last bulk layer may stay open.
    fn merge_layers(&mut self, graph: &Graph, layers: Vec<(Vec<u32>, bool)>) -> Result<()> {
        let (mut segments, mut merger) =
            (std::mem::take(&mut self.queue).segments, Merger::default());
        for (indexes, is_bulk) in layers {
            if is_bulk {
                self.close_layer();
                self.layer = Some(Box::new(Layer::new(&mut self.tree)));
            }
            for index in indexes {
                let segment = &mut segments[index as usize];
                if !self.try_resolve_segment(graph, segment, &mut merger, is_bulk)? {
                    self.apply_segment(graph, segment, &mut merger)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the segments at `indexes` justify a bulk merge, which packs the whole tree.
    fn is_worth_packing(&self, indexes: &[u32]) -> bool {
        let edit_count: usize = indexes
            .iter()
            .map(|&index| self.queue.segments[index as usize].edit_count as usize)
            .sum();
        edit_count >= MIN_BULK_EDIT_COUNT
            && edit_count * PACKED_PIECES_PER_EDIT >= self.tree.estimate_packing_cost()
    }

    /// Composes `segment` for `file_length`, adds its text, and returns where that starts.
    #[inline]
    fn compose_segment(
        &mut self,
        segment: &mut Segment,
        file_length: u32,
        merger: &mut Merger,
    ) -> Result<u32> {
        segment.take_patch(&mut merger.composer, file_length, &mut merger.patch);
        self.invalid_deltas.append(&mut merger.patch.invalid_deltas);
        let content_start = self.content.get_length();
        for run in &std::mem::take(&mut segment.runs) {
            self.content
                .append_text(run.body.get_text(), &self.tree.storage)?;
        }
        Ok(content_start)
    }

    /// Adds `segment` to the open layer, if there is one, and returns whether it did. Unless the segment
    /// `is_planned` for that layer, too many ancestors in it close the layer instead.
    #[inline]
    fn try_resolve_segment(
        &mut self,
        graph: &Graph,
        segment: &mut Segment,
        merger: &mut Merger,
        is_planned: bool,
    ) -> Result<bool> {
        let Some(mut layer) = self.layer.take() else {
            return Ok(false);
        };
        layer.select_version(&mut self.tree, graph, segment.parent_clock)?;
        if !is_planned && !layer.has_few_ancestors() {
            layer.write_tree(&mut self.tree);
            return Ok(false);
        }
        let start = segment.get_id();
        let length = (segment.get_end_sequence() - start.sequence) as u16;
        let file_length = layer.update_view(&mut self.tree);
        let origin = PatchOrigin {
            stretch: self.tree.stretches.add_stretch(Stretch { start, length }),
            first_index: 0,
            content_start: self.compose_segment(segment, file_length, merger)?,
        };
        layer.add_patch(&mut self.tree, &mut merger.patch, origin, start.actor)?;
        self.layer = Some(layer);
        Ok(true)
    }

    fn apply_segment(
        &mut self,
        graph: &Graph,
        segment: &mut Segment,
        merger: &mut Merger,
    ) -> Result<()> {
        let (id, parent_clock) = (segment.get_id(), segment.parent_clock);
        let delta_count = segment.get_end_sequence() - id.sequence;
        self.tree
            .select_version_for(graph, parent_clock, Requester::Writer(id.actor))?;
        let content_start = self.compose_segment(segment, self.tree.get_text_length(), merger)?;
        let (stretch, first_index) = self.tree.stretches.append_deltas(id, delta_count);
        let origin = PatchOrigin {
            stretch,
            first_index,
            content_start,
        };
        // From right to left, no change shifts the offset of a remaining one.
        let mut pieces = &merger.patch.pieces[..];
        for change in merger.patch.changes.iter().rev() {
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
