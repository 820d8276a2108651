//! The two versions of a merge, and the deltas that only one of them contains.

use cdg_graph::{Clock, DeltaId, Graph};

#[derive(Clone, Copy)]
pub(super) struct MergeSides {
    pub target: Clock,
    pub source: Clock,
}

impl MergeSides {
    /// Returns whether neither version contains all of `ids`, so that the merge brings them together.
    pub fn joins_deltas(self, graph: &Graph, ids: &[DeltaId]) -> bool {
        [self.target, self.source]
            .into_iter()
            .all(|clock| ids.iter().any(|&id| !graph.includes(clock, id)))
    }
}

/// Returns whether one of `candidates` descends from all `sides`.
pub(super) fn has_common_descendant(
    graph: &Graph,
    sides: &[DeltaId],
    candidates: &[DeltaId],
) -> bool {
    let mut clocks = candidates
        .iter()
        .filter_map(|&id| graph.get_delta_clock(id));
    clocks.any(|clock| sides.iter().all(|&side| graph.includes(clock, side)))
}

/// Returns the version of the deltas that all `clocks` contain.
pub(super) fn intersect_clocks(graph: &mut Graph, clocks: &[Clock]) -> crate::Result<Clock> {
    let mut ids = Vec::new();
    graph.diff_clocks(
        Clock::default(),
        clocks.first().copied().unwrap_or_default(),
        |actor, _, _| {
            let count = clocks
                .iter()
                .map(|&clock| graph.get_included_count(clock, actor))
                .min();
            ids.extend(count.and_then(|count| Some(DeltaId::new(actor, count.checked_sub(1)?))));
        },
    );
    Ok(graph.get_clock(&graph.reduce_frontier(&ids))?)
}
