//! Merges the queued runs.
//!
//! Every segment is composed to a patch, whose offsets are resolved at the segment's parents. The
//! *live* path then edits the tree in place. That is the fastest way while few branches are
//! concurrent, but each merged branch splits the text that the next one sees into more pieces. So
//! [`crate::bulk`] takes the layers of the history in which many branches are concurrent.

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

/// The buffers of a merge.
#[derive(Default)]
struct Merger {
    composer: Composer,
    patch: Patch,
}

impl Weave {
    #[inline]
    pub(crate) fn merge_queue(&mut self, graph: &Graph) -> Result<()> {
        if self.queue.segments.is_empty() {
            return Ok(());
        }
        let queue = std::mem::take(&mut self.queue);
        let is_wide = queue.get_actor_count() > MIN_LAYER_WIDTH as usize;
        self.merge_segments(graph, queue.segments, is_wide)
    }

    fn merge_segments(
        &mut self,
        graph: &Graph,
        mut segments: Vec<Segment>,
        is_wide: bool,
    ) -> Result<()> {
        let mut merger = Merger::default();
        let mut order = Vec::from_iter(0..segments.len() as u32);
        graph.sort_for_replay(&mut order, |&index| segments[index as usize].parent_clock);
        let is_planned = is_wide && self.is_worth_packing(&segments, &order);
        let layers = if is_planned {
            plan_layers(graph, &segments, order)
        } else {
            vec![(order, false)]
        };
        let is_split = layers.len() > 1;
        for (mut indexes, is_wide) in layers {
            if is_split {
                indexes.sort_unstable();
                graph.sort_for_replay(&mut indexes, |&index| segments[index as usize].parent_clock);
            }
            if is_wide && self.is_worth_packing(&segments, &indexes) {
                let mut layer = Layer::new(&mut self.tree);
                for index in indexes {
                    self.resolve_segment(
                        graph,
                        &mut segments[index as usize],
                        &mut merger,
                        &mut layer,
                    )?;
                }
                layer.write_tree(&mut self.tree);
            } else {
                for index in indexes {
                    self.apply_segment(graph, &mut segments[index as usize], &mut merger)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the segments at `indexes` justify a bulk merge, which packs the whole tree.
    fn is_worth_packing(&self, segments: &[Segment], indexes: &[u32]) -> bool {
        let edit_count: usize = indexes
            .iter()
            .map(|&index| segments[index as usize].edit_count as usize)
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

    fn resolve_segment(
        &mut self,
        graph: &Graph,
        segment: &mut Segment,
        merger: &mut Merger,
        layer: &mut Layer,
    ) -> Result<()> {
        let start = segment.get_id();
        let length = (segment.get_end_sequence() - start.sequence) as u16;
        let file_length = layer.select_version(&mut self.tree, graph, segment.parent_clock)?;
        let origin = PatchOrigin {
            stretch: self.tree.stretches.add_stretch(Stretch { start, length }),
            first_index: 0,
            content_start: self.compose_segment(segment, file_length, merger)?,
        };
        layer.add_patch(&mut self.tree, &mut merger.patch, origin, start.actor)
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
