//! Branch heads.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_graph::{ActorId, DeltaId, Frontier, Graph};
use rustc_hash::FxHashMap;

use crate::MAIN_BRANCH;

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Branch {
    /// A superset of the head. Ingestion removes only direct parents, so that its cost does not
    /// depend on the number of tips.
    candidates: BTreeMap<ActorId, u32>,
    head: Option<Frontier>,
    /// The delta that was ingested last.
    last_id: Option<DeltaId>,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Branches(FxHashMap<Arc<str>, Branch>);

impl Default for Branches {
    fn default() -> Self {
        Self(FxHashMap::from_iter([(
            MAIN_BRANCH.into(),
            Branch::default(),
        )]))
    }
}

impl Branches {
    /// Labels `id`, the last delta of a run with `parents`, with the branch `name`.
    pub fn add_delta(&mut self, name: &Arc<str>, id: DeltaId, parents: &[DeltaId]) {
        let branch = self.0.entry(name.clone()).or_default();
        branch.candidates.insert(id.actor, id.sequence);
        for parent in parents {
            if branch
                .candidates
                .get(&parent.actor)
                .is_some_and(|&sequence| sequence <= parent.sequence)
            {
                branch.candidates.remove(&parent.actor);
            }
        }
        branch.head = None;
        branch.last_id = Some(id);
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn get_last_id(&self, name: &str) -> Option<DeltaId> {
        self.0.get(name)?.last_id
    }

    pub fn get_head(&mut self, graph: &Graph, name: &str) -> Option<Frontier> {
        let Branch {
            candidates, head, ..
        } = self.0.get_mut(name)?;
        let head = head.get_or_insert_with(|| {
            let ids: Vec<_> = candidates
                .iter()
                .map(|(&actor, &sequence)| DeltaId::new(actor, sequence))
                .collect();
            let head = graph.reduce_frontier(&ids);
            if head.len() < ids.len() {
                *candidates = head.iter().map(|id| (id.actor, id.sequence)).collect();
            }
            head
        });
        Some(head.clone())
    }

    pub fn list_names(&self) -> Vec<Arc<str>> {
        let mut names: Vec<_> = self.0.keys().cloned().collect();
        names.sort_unstable();
        names
    }
}
