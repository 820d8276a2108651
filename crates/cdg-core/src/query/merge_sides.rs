//! The two versions of a merge, and the deltas that only one of them contains.

use cdg_graph::{Clock, DeltaId, Graph};

#[derive(Clone, Copy)]
pub(super) struct MergeSides {
    pub target: Clock,
    pub source: Clock,
}

impl MergeSides {
    pub fn is_exclusive(self, graph: &Graph, id: DeltaId) -> bool {
        graph.includes(self.target, id) != graph.includes(self.source, id)
    }

    /// Returns whether neither version contains all of `ids`, so that the merge brings them together.
    pub fn joins_deltas(self, graph: &Graph, ids: &[DeltaId]) -> bool {
        [self.target, self.source]
            .into_iter()
            .all(|clock| ids.iter().any(|&id| !graph.includes(clock, id)))
    }

    /// Lists the causally minimal exclusive deltas.
    pub fn list_exclusive_roots(self, graph: &Graph) -> Vec<DeltaId> {
        let mut candidates = Vec::new();
        graph.diff_clocks(
            self.target,
            self.source,
            |actor, target_count, source_count| {
                candidates.push(DeltaId::new(actor, target_count.min(source_count)));
            },
        );
        candidates.sort_by_cached_key(|&id| graph.get_depth(id));
        let mut roots = Vec::new();
        for id in candidates {
            if !roots.iter().any(|&root| graph.is_ancestor(root, id)) {
                roots.push(id);
            }
        }
        roots
    }
}
