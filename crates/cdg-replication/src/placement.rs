//! Assignment of replicas and preferred leaders to nodes.
//!
//! The placement is stored and adjusted incrementally, not computed by hashing: with 256 shards on
//! 30 nodes, hashing is uneven enough for the busiest node to limit the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use crate::NodeId;
use crate::config::REPLICATION_FACTOR;

type Counts = BTreeMap<NodeId, usize>;

/// Adjusts `placement` to use exactly `nodes`, evenly, moving few replicas. The first node of each
/// group is its preferred leader. A balanced placement is left unchanged.
pub(crate) fn balance_placement(placement: &mut [Vec<NodeId>], nodes: &[NodeId]) {
    if nodes.is_empty() {
        return;
    }
    for target in placement.iter_mut() {
        target.retain(|node| nodes.contains(node));
    }
    let mut counts = count_occurrences(nodes, placement.iter().flatten());
    for (group, target) in placement.iter_mut().enumerate() {
        while target.len() < REPLICATION_FACTOR {
            let candidates = counts.iter_mut().filter(|(node, _)| !target.contains(node));
            let best = candidates.min_by_key(|(node, count)| (**count, hash_pair(group, **node)));
            let Some((&node, count)) = best else { break };
            *count += 1;
            target.push(node);
        }
    }
    while move_replica(placement, &mut counts).is_some() {}
    balance_leaders(placement, nodes);
}

fn count_occurrences<'a>(nodes: &[NodeId], values: impl Iterator<Item = &'a NodeId>) -> Counts {
    let mut counts: Counts = nodes.iter().map(|&node| (node, 0)).collect();
    for &node in values {
        *counts.entry(node).or_default() += 1;
    }
    counts
}

/// Breaks ties pseudo-randomly, so that the load of a failed node spreads over all other nodes.
fn hash_pair(group: usize, node: NodeId) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = (node.wrapping_mul(MULTIPLIER) ^ group as u64).wrapping_mul(MULTIPLIER);
    (hash ^ (hash >> 32)).wrapping_mul(MULTIPLIER)
}

/// Moves one replica from the most to the least loaded node, unless they differ by at most one.
fn move_replica(placement: &mut [Vec<NodeId>], counts: &mut Counts) -> Option<()> {
    let (&source, &max_count) = counts.iter().max_by_key(|(_, count)| **count)?;
    let (&destination, &min_count) = counts.iter().min_by_key(|(_, count)| **count)?;
    if max_count <= min_count + 1 {
        return None;
    }
    let (_, target) = placement
        .iter_mut()
        .enumerate()
        .filter(|(_, target)| target.contains(&source) && !target.contains(&destination))
        .min_by_key(|(group, _)| hash_pair(*group, destination))?;
    *target.iter_mut().find(|node| **node == source)? = destination;
    counts.extend([(source, max_count - 1), (destination, min_count + 1)]);
    Some(())
}

fn balance_leaders(placement: &mut [Vec<NodeId>], nodes: &[NodeId]) {
    loop {
        let counts = count_occurrences(nodes, placement.iter().map(|target| &target[0]));
        let min_count = counts.values().copied().min().unwrap_or(0);
        let has_moved = counts.iter().any(|(&node, &count)| {
            count >= min_count + 2
                && move_leader(
                    placement,
                    &counts,
                    node,
                    count - 2,
                    &mut BTreeSet::from([node]),
                )
        });
        if !has_moved {
            return;
        }
    }
}

/// Searches for an augmenting path from `source` to a node that leads at most `max_count` groups,
/// and passes one leadership along each of its edges.
fn move_leader(
    placement: &mut [Vec<NodeId>],
    counts: &Counts,
    source: NodeId,
    max_count: usize,
    visited: &mut BTreeSet<NodeId>,
) -> bool {
    for group in 0..placement.len() {
        if placement[group][0] != source {
            continue;
        }
        for rank in 1..placement[group].len() {
            let node = placement[group][rank];
            if visited.insert(node)
                && (counts[&node] <= max_count
                    || move_leader(placement, counts, node, max_count, visited))
            {
                placement[group].swap(0, rank);
                return true;
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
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
        for counts in [
            count_occurrences(&nodes, placement.iter().flatten()),
            count_occurrences(&nodes, placement.iter().map(|target| &target[0])),
        ] {
            assert_eq!(counts.len(), nodes.len());
            let spread = counts.values().max().unwrap() - counts.values().min().unwrap();
            assert!(spread <= 1, "{counts:?}");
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
    fn new_clusters_are_balanced() {
        for node_count in 1..=30 {
            rebalance_and_check(&mut vec![Vec::new(); GROUP_COUNT], node_count);
        }
    }

    #[test]
    fn adding_or_removing_a_node_moves_about_its_share() {
        let mut placement = vec![Vec::new(); GROUP_COUNT];
        rebalance_and_check(&mut placement, 3);
        for node_count in (4..=30).chain((3..30).rev()) {
            let moved_count = rebalance_and_check(&mut placement, node_count);
            let share = GROUP_COUNT * REPLICATION_FACTOR / node_count as usize;
            assert!(
                moved_count <= share + 4,
                "{moved_count} moves for {node_count} nodes"
            );
        }
    }
}
