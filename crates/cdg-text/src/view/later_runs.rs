//! Finds the splices that follow a view's version, and checks that none of them are concurrent.

use std::ops::Range;

use cdg_graph::{Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

use crate::Weave;

/// Applying edits takes quadratic time, and is repeated for each version.
const MAX_EDIT_COUNT: usize = 512;

impl Weave {
    /// Lists the indexes of the queued runs that `clock` has beyond `view_clock`, in order. Returns `None`
    /// unless `clock` descends from `view_clock`, and each run from all the splices before it.
    pub(super) fn list_later_runs(
        &self,
        graph: &Graph,
        view_clock: Clock,
        clock: Clock,
    ) -> Option<Vec<u32>> {
        let (mut later_sequences, mut is_linear) = (FxHashMap::default(), true);
        graph.diff_clocks(view_clock, clock, |actor, start, end| {
            if end < start {
                is_linear = false;
            } else if self.get_end_sequence(actor) > start {
                is_linear &= self.tree.stretches.get_end_sequence(actor) <= start;
                later_sequences.insert(actor, start..end);
            }
        });
        is_linear.then_some(())?;
        let (mut indexes, mut edit_count) = (Vec::new(), 0);
        for segment in &self.queue.segments {
            let Some(later) = later_sequences.get(&segment.id.actor) else {
                continue;
            };
            for (index, run) in self.queue.list_segment_runs(segment) {
                let Range { start, end } = run.sequences;
                if start < later.end && later.start < end {
                    edit_count += run.tag_count as usize;
                    (later.start <= start && end <= later.end && edit_count <= MAX_EDIT_COUNT)
                        .then(|| indexes.push(index))?;
                }
            }
        }
        indexes.sort_unstable();
        let mut previous = None;
        for &index in &indexes {
            let run = &self.queue.list_runs()[index as usize];
            let parent_clock =
                graph.get_parent_clock(DeltaId::new(run.actor, run.sequences.start))?;
            match previous.replace(DeltaId::new(run.actor, run.sequences.end - 1)) {
                Some(previous) => is_linear &= graph.includes(parent_clock, previous),
                None => {
                    graph.diff_clocks(view_clock, parent_clock, |actor, count, parent_count| {
                        is_linear &=
                            count < parent_count || self.get_end_sequence(actor) <= parent_count
                    })
                }
            }
        }
        is_linear.then_some(indexes)
    }
}
