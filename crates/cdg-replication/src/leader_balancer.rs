//! Chooses other preferred leaders when equal shard counts leave the nodes unequally loaded.
//!
//! Leaders announce the load of their shards, and the leader of the membership group plans the
//! changes. No data moves. Each change makes the clients of a shard reconnect, so it must lower a
//! convex cost by a margin: a tolerable imbalance is left alone, and steady loads cause no cycle.

use std::collections::BTreeMap;

use crate::NodeId;

/// For connections and for writes: the fraction above the mean that has no cost.
const TOLERANCES: Load = [0.04, 0.1];
/// A lower mean is raised to this, so lightly loaded clusters are never rebalanced.
const MIN_MEANS: Load = [2_000.0, 5_000.0];
const MIN_COST_REDUCTION: f64 = 0.5;
const MAX_CHANGE_COUNT: usize = 32;

/// Connections and writes per second.
type Load = [f64; 2];

/// What a shard costs its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardLoad {
    pub connection_count: u32,
    pub writes_per_second: u32,
}

impl ShardLoad {
    fn add_to(self, load: Load, factor: f64) -> Load {
        [
            load[0] + factor * f64::from(self.connection_count),
            load[1] + factor * f64::from(self.writes_per_second),
        ]
    }
}

/// Reorders the targets in `placement`. `shard_loads` has the same order, and may be shorter.
pub(crate) fn balance_leader_load(placement: &mut [Vec<NodeId>], shard_loads: &[ShardLoad]) {
    let nodes = placement.iter().flatten();
    let mut node_loads = BTreeMap::from_iter(nodes.map(|&node| (node, Load::default())));
    let mut total = Load::default();
    for (target, load) in placement.iter().zip(shard_loads) {
        node_loads.insert(target[0], load.add_to(node_loads[&target[0]], 1.0));
        total = load.add_to(total, 1.0);
    }
    let node_count = node_loads.len() as f64;
    let compute_cost = |load: Load| -> f64 {
        let costs = (0..load.len()).map(|index| {
            let mean = (total[index] / node_count).max(MIN_MEANS[index]);
            let excess = (load[index] / mean - 1.0) / TOLERANCES[index] - 1.0;
            excess.max(0.0).powi(2)
        });
        costs.sum()
    };
    for _ in 0..MAX_CHANGE_COUNT {
        let (mut best_reduction, mut best_change) = (MIN_COST_REDUCTION, None);
        for (shard, (target, load)) in placement.iter().zip(shard_loads).enumerate() {
            for rank in 1..target.len() {
                let new_loads = [(target[0], -1.0), (target[rank], 1.0)]
                    .map(|(node, factor)| (node, load.add_to(node_loads[&node], factor)));
                let reduction = new_loads
                    .iter()
                    .map(|(node, load)| compute_cost(node_loads[node]) - compute_cost(*load))
                    .sum();
                if reduction > best_reduction {
                    (best_reduction, best_change) = (reduction, Some((shard, rank, new_loads)));
                }
            }
        }
        let Some((shard, rank, new_loads)) = best_change else {
            return;
        };
        placement[shard].swap(0, rank);
        node_loads.extend(new_loads);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::balance_placement;
    use crate::placement::tests::list_nodes;

    /// Returns the number of changed leaders, and the highest write rate of a node afterwards.
    /// The first `hot_shard_count` shards start on one node.
    fn balance_hot_shards(hot_shard_count: usize, hot_rate: u32, cold_rate: u32) -> (usize, u32) {
        let mut placement = vec![Vec::new(); 255];
        balance_placement(&mut placement, &list_nodes(3));
        placement.sort();
        let loads = Vec::from_iter((0..placement.len()).map(|shard| ShardLoad {
            connection_count: 200,
            writes_per_second: if shard < hot_shard_count {
                hot_rate
            } else {
                cold_rate
            },
        }));
        let initial = placement.clone();
        balance_leader_load(&mut placement, &loads);
        let mut repeated = placement.clone();
        balance_leader_load(&mut repeated, &loads);
        assert_eq!(repeated, placement);
        let mut rates = [0; 3];
        for (target, load) in placement.iter().zip(&loads) {
            rates[target[0] as usize - 1] += load.writes_per_second;
        }
        let changes = placement
            .iter()
            .zip(&initial)
            .filter(|(new, old)| new != old);
        (changes.count(), rates.into_iter().max().unwrap())
    }

    #[test]
    fn hot_shards_of_one_node_are_spread() {
        assert_eq!(balance_hot_shards(3, 10_100, 100), (2, 18_600));
    }

    #[test]
    fn leaders_stay_unless_a_change_has_a_clear_gain() {
        let light_load = balance_hot_shards(3, 1_000, 0);
        let small_imbalance = balance_hot_shards(3, 2_000, 400);
        let indivisible_load = balance_hot_shards(1, 50_000, 0);
        for (change_count, _) in [light_load, small_imbalance, indivisible_load] {
            assert_eq!(change_count, 0);
        }
    }
}
