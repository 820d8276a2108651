//! Ranges that follow their characters through later edits.

use std::ops::Range;

use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::Weave;

use crate::Result;

/// The text from a first character to a last one. An empty range stays after the character before it.
#[derive(Clone, Copy)]
pub(super) struct AnchoredRange {
    /// `offset` and `length` count scalars at the parents of this delta.
    pub delta: DeltaId,
    pub offset: u32,
    pub length: u32,
}

impl AnchoredRange {
    pub fn get_parent_clock(&self, graph: &Graph) -> Clock {
        graph
            .get_parent_clock(self.delta)
            .expect("the delta was ingested")
    }

    /// Returns each of `ranges` in the version `clock`. A range past the end of its text gives `0..0`.
    pub fn map_ranges(
        ranges: &[Self],
        weave: &mut Weave,
        graph: &Graph,
        clock: Clock,
    ) -> Result<Vec<Range<u32>>> {
        // Each range selects its version, so alternating between forks would redo their edits.
        let mut order = Vec::from_iter(
            ranges
                .iter()
                .map(|range| range.get_parent_clock(graph))
                .enumerate(),
        );
        graph.sort_for_replay(&mut order, |&(_, parents)| parents);
        let list_anchors = |&(index, parents): &(usize, Clock)| {
            let range = ranges[index];
            let last = range.offset.saturating_add(range.length).saturating_sub(1);
            [(parents, range.offset.min(last)), (parents, last)]
        };
        let anchors = weave.map_anchors(
            graph,
            &Vec::from_iter(order.iter().flat_map(list_anchors)),
            clock,
        )?;
        let map_range = |range: Self, anchors: &[Option<(u32, bool)>]| {
            let &[Some((start, _)), Some((last, is_last_visible))] = anchors else {
                return 0..0;
            };
            let end = last + u32::from(is_last_visible);
            match (range.offset, range.length) {
                (0, 0) => 0..0,
                (_, 0) => end..end,
                _ => start..end,
            }
        };
        let mut mapped_ranges = vec![0..0; ranges.len()];
        for (&(index, _), anchors) in order.iter().zip(anchors.chunks(2)) {
            mapped_ranges[index] = map_range(ranges[index], anchors);
        }
        Ok(mapped_ranges)
    }
}
