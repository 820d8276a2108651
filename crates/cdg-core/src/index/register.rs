//! A multi-value register that can be read at any version.

use cdg_graph::{Clock, DeltaId, Graph};
use smallvec::SmallVec;

/// The writes to one value, partitioned into chains that ancestry orders totally.
///
/// A version contains a prefix of each chain, so a read costs one binary search for each chain,
/// however many writes there are.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Register<T> {
    chains: Vec<SmallVec<[(DeltaId, T); 1]>>,
}

impl<T> Default for Register<T> {
    fn default() -> Self {
        Self { chains: Vec::new() }
    }
}

impl<T> Register<T> {
    pub fn is_empty(&self) -> bool {
        self.chains.is_empty()
    }

    /// Lists the values of all writes, on all branches.
    pub fn list_values(&self) -> impl Iterator<Item = &T> {
        self.chains.iter().flatten().map(|(_, value)| value)
    }

    /// Lists the values of all writes of the version, in any order.
    pub fn list_past_values<'a>(
        &'a self,
        graph: &'a Graph,
        clock: Clock,
    ) -> impl Iterator<Item = &'a T> {
        self.list_past_writes(graph, clock).map(|(_, value)| value)
    }

    /// Lists all writes of the version, in any order.
    pub fn list_past_writes<'a>(
        &'a self,
        graph: &'a Graph,
        clock: Clock,
    ) -> impl Iterator<Item = &'a (DeltaId, T)> {
        let writes = self.chains.iter().flatten();
        writes.filter(move |(id, _)| graph.includes(clock, *id))
    }

    /// Adds the write `id`, which `graph` contains. Ancestors must be added first.
    pub fn add_write(&mut self, graph: &Graph, id: DeltaId, value: T) {
        let chain = self
            .chains
            .iter_mut()
            .rfind(|chain| graph.is_ancestor(chain[chain.len() - 1].0, id));
        match chain {
            Some(chain) => chain.push((id, value)),
            None => {
                self.chains.reserve_exact(1);
                self.chains.push(smallvec::smallvec![(id, value)]);
            }
        }
    }

    /// Lists the causally maximal writes of the version, sorted by ID.
    pub fn list_writes(&self, graph: &Graph, clock: Clock) -> SmallVec<[&(DeltaId, T); 2]> {
        let mut writes: SmallVec<[_; 2]> = self
            .chains
            .iter()
            .filter_map(|chain| {
                chain[..chain.partition_point(|(id, _)| graph.includes(clock, *id))].last()
            })
            .collect();
        if writes.len() > 1 {
            let ids: SmallVec<[_; 4]> = writes.iter().map(|(id, _)| *id).collect();
            let maximal_ids = graph.reduce_frontier(&ids);
            writes.retain(|(id, _)| maximal_ids.binary_search(id).is_ok());
            writes.sort_unstable_by_key(|(id, _)| *id);
        }
        writes
    }

    /// Returns the causally maximal write with the greatest ID.
    pub fn get_winner(&self, graph: &Graph, clock: Clock) -> Option<&(DeltaId, T)> {
        self.list_writes(graph, clock).pop()
    }
}
