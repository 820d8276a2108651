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
    let mut common = clocks.first().copied().unwrap_or_default();
    for &other in clocks.iter().skip(1) {
        let mut exclusive_ids = Vec::new();
        graph.diff_clocks(other, common, |actor, other_count, count| {
            exclusive_ids.extend((other_count < count).then(|| DeltaId::new(actor, other_count)));
        });
        let Some(root) = exclusive_ids
            .into_iter()
            .min_by_key(|&id| graph.get_depth(id))
        else {
            continue;
        };
        // Both versions contain the parents of `root`, so the actors before those need no visit.
        let (parents, mut ids) = (
            graph
                .get_parent_clock(root)
                .expect("the delta was ingested"),
            Vec::new(),
        );
        graph.diff_clocks(parents, common, |actor, _, count| {
            let count = count.min(graph.get_included_count(other, actor));
            ids.extend(
                count
                    .checked_sub(1)
                    .map(|sequence| DeltaId::new(actor, sequence)),
            );
        });
        let later = graph.get_clock(&graph.reduce_frontier(&ids))?;
        common = graph.join_clocks(parents, later);
    }
    Ok(common)
}
