//! Compares the graph with explicit ancestor sets.

use std::collections::{BTreeMap, BTreeSet};

use cdg_graph::{ActorId, DeltaId, Frontier, Graph, GraphError};
use rand::prelude::*;

#[derive(Default)]
struct Model {
    ancestors: BTreeMap<DeltaId, BTreeSet<DeltaId>>,
    depths: BTreeMap<DeltaId, u64>,
    ids: Vec<DeltaId>,
}

impl Model {
    fn get_ancestors(&self, version: &[DeltaId]) -> BTreeSet<DeltaId> {
        version
            .iter()
            .flat_map(|id| &self.ancestors[id])
            .copied()
            .collect()
    }

    fn add_delta(&mut self, id: DeltaId, mut parents: Vec<DeltaId>) {
        parents.extend(
            id.sequence
                .checked_sub(1)
                .map(|sequence| DeltaId::new(id.actor, sequence)),
        );
        let mut ancestors = self.get_ancestors(&parents);
        ancestors.insert(id);
        self.ancestors.insert(id, ancestors);
        self.depths.insert(
            id,
            parents
                .iter()
                .map(|id| self.depths[id] + 1)
                .max()
                .unwrap_or(0),
        );
        self.ids.push(id);
    }

    fn reduce_frontier(&self, ids: &[DeltaId]) -> Frontier {
        let is_tip = |id: &DeltaId| {
            ids.iter()
                .all(|other| other == id || !self.ancestors[other].contains(id))
        };
        ids.iter().copied().filter(is_tip).collect()
    }

    fn choose_version(&self, rng: &mut StdRng) -> Vec<DeltaId> {
        let count = rng.random_range(0..4);
        self.ids.choose_multiple(rng, count).copied().collect()
    }
}

#[test]
fn random_graphs_match_the_model() {
    for seed in 0..16 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut graph, mut model) = (Graph::default(), Model::default());
        let actor_count = [2, 3, 40, 2000][seed as usize % 4];
        let mut parents = Vec::new();
        for _ in 0..400 {
            let actor = ActorId(rng.random_range(0..actor_count));
            let id = DeltaId::new(actor, graph.get_actor_length(actor));
            let count = rng.random_range(1..3);
            if rng.random_bool(0.7) {
                parents = model.choose_version(&mut rng);
            }
            graph.add_run(id, count, &parents).unwrap();
            (0..count).for_each(|index| model.add_delta(id.advance_by(index), parents.clone()));
        }
        assert_eq!(
            graph.get_frontier(),
            model.reduce_frontier(&model.ids),
            "seed {seed}"
        );
        let mut replayed = BTreeSet::new();
        let mut order = model.ids.clone();
        graph.sort_for_replay(&mut order, |&id| graph.get_parent_clock(id).unwrap());
        for id in order {
            replayed.insert(id);
            assert!(replayed.is_superset(&model.ancestors[&id]), "seed {seed}");
        }
        assert_eq!(replayed.len(), model.ids.len(), "seed {seed}");
        for _ in 0..100 {
            let versions = [(); 2].map(|()| model.choose_version(&mut rng));
            let [from, to] = versions
                .each_ref()
                .map(|version| graph.get_clock(version).unwrap());
            let [from_set, to_set] = versions
                .each_ref()
                .map(|version| model.get_ancestors(version));
            let included: BTreeSet<_> = model
                .ids
                .iter()
                .copied()
                .filter(|&id| graph.includes(from, id))
                .collect();
            assert_eq!(included, from_set, "seed {seed}");
            let mut difference = Vec::new();
            graph.diff_clocks(from, to, |actor, from, to| {
                difference.extend(
                    (from.min(to)..from.max(to)).map(|sequence| DeltaId::new(actor, sequence)),
                );
            });
            difference.sort();
            assert!(
                difference.iter().eq(from_set.symmetric_difference(&to_set)),
                "seed {seed}"
            );
            let ids = versions.concat();
            assert_eq!(
                graph.reduce_frontier(&ids),
                model.reduce_frontier(&ids),
                "seed {seed}"
            );
            for id in ids {
                assert_eq!(graph.get_depth(id), Some(model.depths[&id]), "seed {seed}");
                let parents = graph.get_parent_clock(id).unwrap();
                assert!(
                    model.ancestors[&id]
                        .iter()
                        .all(|&other| graph.includes(parents, other) == (other != id))
                );
            }
        }
    }
}

#[test]
fn replacing_tips_matches_a_set_and_keeps_clones() {
    let mut rng = StdRng::seed_from_u64(0);
    let (mut frontier, mut expected) = (Frontier::default(), BTreeSet::new());
    for sequence in 0..2000 {
        let clone = rng
            .random_bool(0.1)
            .then(|| (frontier.clone(), frontier.to_vec()));
        let [removed_count, added_count] =
            [(); 2].map(|()| *[0, 1, 1, 2, 3, 70].choose(&mut rng).unwrap());
        let removed: Frontier = frontier
            .choose_multiple(&mut rng, removed_count)
            .copied()
            .collect();
        let added: Frontier = (0..added_count)
            .map(|_| DeltaId::new(ActorId(rng.random_range(0..100)), sequence))
            .collect();
        frontier.replace_tips(&removed, &added);
        expected.retain(|id| !removed.contains(id));
        expected.extend(added.iter().copied());
        assert_eq!(frontier, Frontier::from_iter(expected.iter().copied()));
        assert!(clone.is_none_or(|(clone, ids)| clone[..] == ids));
    }
}

#[test]
fn invalid_runs_change_nothing() {
    let mut graph = Graph::default();
    let id = DeltaId::new(ActorId(1), 0);
    assert_eq!(
        graph.add_run(id, 1, &[id]),
        Err(GraphError::UnknownDelta(id))
    );
    assert_eq!(
        graph.add_run(id, 0, &[]),
        Err(GraphError::InvalidCount { id, count: 0 })
    );
    assert!(matches!(
        graph.add_run(id.advance_by(1), 1, &[]),
        Err(GraphError::OutOfOrder { .. })
    ));
    assert_eq!(graph.list_actors().len(), 0);
}

#[test]
fn id_strings_round_trip_and_sort_as_ids() {
    let ids = [(9, 255), (10, 9), (10, 16), (u64::MAX, u32::MAX)]
        .map(|(actor, sequence)| DeltaId::new(ActorId(actor), sequence));
    let strings = ids.map(|id| id.to_string());
    assert_eq!(strings[0], "0000000000000009-000000ff");
    assert!(strings.is_sorted());
    assert_eq!(strings.map(|text| text.parse::<DeltaId>().unwrap()), ids);
    assert!("9-ff".parse::<DeltaId>().is_err());
}

#[test]
fn successive_actors_that_are_abandoned_or_resume_match_the_model() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut graph, mut model, mut tips) = (Graph::default(), Model::default(), Vec::new());
        for index in 0..400 {
            let is_resumed = rng.random_bool(0.1);
            let actor = ActorId(if is_resumed {
                rng.random_range(0..=index)
            } else {
                index
            });
            let id = DeltaId::new(actor, graph.get_actor_length(actor));
            let parents: Vec<_> = tips.iter().rev().skip(2).take(3).copied().collect();
            graph.add_run(id, 1, &parents).unwrap();
            model.add_delta(id, parents);
            tips.extend(rng.random_bool(0.9).then_some(id));
        }
        for (&descendant, ancestors) in &model.ancestors {
            for id in model.ids.iter().flat_map(|&id| [id, id.advance_by(1)]) {
                assert_eq!(
                    graph.is_ancestor(id, descendant),
                    ancestors.contains(&id),
                    "seed {seed}"
                );
            }
        }
    }
}
