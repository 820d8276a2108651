//! Assignment of replicas and preferred leaders to nodes.
//!
//! The active nodes form a ring in ID order, and the followers of a group are the two neighbours of
//! its preferred leader. A node therefore exchanges entries with two peers in a cluster of any size,
//! and each packet carries as many entries as in a cluster of three. See `journal/placement.md`.
//!
//! The placement is stored and adjusted incrementally, not computed by hashing: with 256 shards on
//! 30 nodes, hashing is uneven enough for the busiest node to limit the whole cluster.

use std::cmp::Reverse;

use crate::NodeId;
use crate::config::REPLICATION_FACTOR;

/// Adjusts `placement` to use exactly `nodes`, evenly, moving few replicas. The first node of each
/// group is its preferred leader. The result of a call is left unchanged by the next.
pub(crate) fn balance_placement(placement: &mut [Vec<NodeId>], nodes: &[NodeId]) {
    if nodes.is_empty() {
        return;
    }
    let targets = list_ring_targets(nodes);
    let mut candidates: Vec<(usize, usize)> = (0..placement.len())
        .flat_map(|group| (0..targets.len()).map(move |target| (group, target)))
        .collect();
    candidates.sort_by_cached_key(|&(group, target)| {
        Reverse(compute_similarity(&placement[group], &targets[target]))
    });

    // Remainders are spread evenly around the ring, so replica counts also differ by at most one.
    let get_boundary = |target| target * placement.len() / targets.len();
    let mut capacities: Vec<usize> = (0..targets.len())
        .map(|target| get_boundary(target + 1) - get_boundary(target))
        .collect();
    let mut is_assigned = vec![false; placement.len()];
    for (group, target) in candidates {
        if capacities[target] > 0 && !is_assigned[group] {
            is_assigned[group] = true;
            capacities[target] -= 1;
            placement[group].clone_from(&targets[target]);
        }
    }
}

/// Returns two targets for each leader, with its neighbours in either order, so that both share
/// its load when it fails.
fn list_ring_targets(nodes: &[NodeId]) -> Vec<Vec<NodeId>> {
    let mut targets = Vec::new();
    for index in 0..nodes.len() {
        for offsets in [[0, 1, nodes.len() - 1], [0, nodes.len() - 1, 1]] {
            let target: [NodeId; REPLICATION_FACTOR] =
                offsets.map(|offset| nodes[(index + offset) % nodes.len()]);
            targets.push(target.into_iter().take(nodes.len()).collect());
        }
    }
    targets
}

/// Shared replicas count most, then the leader, then its successor.
fn compute_similarity(current: &[NodeId], target: &[NodeId]) -> (usize, bool, bool) {
    let shared_count = target.iter().filter(|node| current.contains(node)).count();
    let has_equal_rank = |rank| current.get(rank) == target.get(rank);
    (shared_count, has_equal_rank(0), has_equal_rank(1))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const GROUP_COUNT: usize = 257;

    /// Rebalances, checks the result and returns the number of new replicas.
    fn rebalance_and_check(placement: &mut [Vec<NodeId>], node_count: u64) -> usize {
        let nodes: Vec<NodeId> = (1..=node_count).collect();
        let previous = placement.to_vec();
        balance_placement(placement, &nodes);
        for target in placement.iter() {
            assert_eq!(
                BTreeSet::from_iter(target).len(),
                nodes.len().min(REPLICATION_FACTOR)
            );
        }
        for node in &nodes {
            let led = Vec::from_iter(placement.iter().filter(|target| target[0] == *node));
            assert!(led.len() - GROUP_COUNT / nodes.len() <= 1);
            let followed = placement.iter().filter(|target| target.contains(node));
            let mut peers = BTreeSet::from_iter(followed.map(|target| target[0]));
            peers.extend(led.iter().copied().flatten());
            peers.remove(node);
            assert_eq!(peers.len(), (nodes.len() - 1).min(2));
            for peer in &peers {
                let successor_count = led.iter().filter(|target| target[1] == *peer).count();
                assert!(successor_count.abs_diff(led.len() / peers.len()) <= 1);
            }
        }
        let mut repeated = placement.to_vec();
        balance_placement(&mut repeated, &nodes);
        assert_eq!(repeated, placement);
        let pairs = placement.iter().zip(&previous);
        pairs
            .map(|(new, old)| new.iter().filter(|node| !old.contains(node)).count())
            .sum()
    }

    #[test]
    fn new_clusters_are_balanced_with_two_peers_for_each_node() {
        for node_count in 1..=30 {
            rebalance_and_check(&mut vec![Vec::new(); GROUP_COUNT], node_count);
        }
    }

    #[test]
    fn adding_or_removing_a_node_moves_less_than_twice_its_share() {
        let mut placement = vec![Vec::new(); GROUP_COUNT];
        rebalance_and_check(&mut placement, 3);
        for node_count in (4..=30).chain((3..30).rev()) {
            let moved_count = rebalance_and_check(&mut placement, node_count);
            let share = GROUP_COUNT * REPLICATION_FACTOR / node_count as usize;
            assert!(
                moved_count < 2 * share,
                "{moved_count} moves for {node_count} nodes"
            );
        }
    }
}
