//! Assignment of replicas and preferred leaders to nodes.
//!
//! The active nodes form a ring in which zones alternate, and a group consists of three consecutive
//! nodes of distinct zones. A node therefore exchanges entries with about four peers in a cluster of
//! any size, which keeps packets large, and each of them takes a quarter of its load when it fails.
//! See `journal/placement.md`.
//!
//! The placement is stored and adjusted incrementally, not computed by hashing: with 256 shards on
//! 30 nodes, hashing is uneven enough for the busiest node to limit the whole cluster.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::NodeId;
use crate::limits::REPLICATION_FACTOR;

/// The ring offsets of a leader's successor and of its other follower.
const FOLLOWER_OFFSETS: [[isize; 2]; 4] = [[1, -1], [-1, 1], [2, 1], [-2, -1]];

#[derive(Clone, Copy)]
pub(crate) struct PlacedNode<'a> {
    pub id: NodeId,
    /// A node without a zone counts as a zone of its own.
    pub zone: Option<&'a str>,
}

impl<'a> PlacedNode<'a> {
    fn get_failure_domain(self) -> Result<&'a str, NodeId> {
        self.zone.ok_or(self.id)
    }
}

pub(crate) fn count_zones<'a>(nodes: impl IntoIterator<Item = PlacedNode<'a>>) -> usize {
    BTreeSet::from_iter(nodes.into_iter().map(PlacedNode::get_failure_domain)).len()
}

/// Adjusts `placement` to use exactly `nodes`, evenly, moving few replicas. The first node of each
/// group is its preferred leader. The result of a call is left unchanged by the next.
pub(crate) fn balance_placement(placement: &mut [Vec<NodeId>], nodes: &[PlacedNode]) {
    if nodes.is_empty() {
        return;
    }
    let ring = Ring::new(nodes);
    let mut targets = ring.list_targets(placement.len());
    ring.balance_followers(&mut targets);
    let mut capacities = BTreeMap::<Vec<NodeId>, usize>::new();
    for target in targets {
        let target = target.into_iter().map(|index| ring.0[index].id);
        *capacities.entry(target.collect()).or_default() += 1;
    }
    let (targets, mut capacities): (Vec<_>, Vec<_>) = capacities.into_iter().unzip();
    let mut candidates: Vec<(usize, usize)> = (0..placement.len())
        .flat_map(|group| (0..targets.len()).map(move |target| (group, target)))
        .collect();
    candidates.sort_by_cached_key(|&(group, target)| {
        Reverse(compute_similarity(&placement[group], &targets[target]))
    });
    let mut is_assigned = vec![false; placement.len()];
    for (group, target) in candidates {
        if capacities[target] > 0 && !is_assigned[group] {
            is_assigned[group] = true;
            capacities[target] -= 1;
            placement[group].clone_from(&targets[target]);
        }
    }
}

/// Its methods identify nodes by their index.
struct Ring<'a>(Vec<PlacedNode<'a>>);

impl<'a> Ring<'a> {
    /// Spaces the nodes of each zone evenly. With too few zones to separate the replicas, only that
    /// order remains of them.
    fn new(nodes: &[PlacedNode<'a>]) -> Self {
        let mut ring = nodes.to_vec();
        ring.sort_by_cached_key(|node| {
            let zone_nodes = nodes.iter().filter(|other| other.zone == node.zone);
            let rank = zone_nodes
                .clone()
                .filter(|other| other.id < node.id)
                .count();
            (((2 * rank + 1) << 16) / zone_nodes.count(), node.zone)
        });
        if count_zones(nodes.iter().copied()) < REPLICATION_FACTOR {
            ring.iter_mut().for_each(|node| node.zone = None);
        }
        Self(ring)
    }

    fn share_zone(&self, first: usize, second: usize) -> bool {
        self.0[first].get_failure_domain() == self.0[second].get_failure_domain()
    }

    /// Returns `group_count` targets, of which each node leads an equal number.
    fn list_targets(&self, group_count: usize) -> Vec<Vec<usize>> {
        let node_count = self.0.len();
        let variant_count = (node_count - 1).clamp(1, FOLLOWER_OFFSETS.len());
        let create_target = |group: usize| {
            let leader = group * node_count / group_count;
            let variant = (group - (leader * group_count).div_ceil(node_count)) % variant_count;
            let mut target = vec![leader];
            for offset in FOLLOWER_OFFSETS[variant] {
                let follower = (0..node_count as isize)
                    .map(|step| target[0] as isize + offset + step * offset.signum())
                    .map(|index| index.rem_euclid(node_count as isize) as usize)
                    .find(|&node| target.iter().all(|&other| !self.share_zone(node, other)));
                target.extend(follower);
            }
            target
        };
        (0..group_count).map(create_target).collect()
    }

    /// Replaces followers until the replica counts are as even as the zones allow.
    fn balance_followers(&self, targets: &mut [Vec<usize>]) {
        let node_count = self.0.len();
        let mut counts = vec![0; node_count];
        targets.iter().flatten().for_each(|&node| counts[node] += 1);
        // Near replacements come first, because they add the fewest peers.
        let mut distance = 1;
        while distance <= node_count / 2 {
            let previous_counts = counts.clone();
            for target in targets.iter_mut() {
                for rank in (1..target.len()).rev() {
                    for offset in [distance, node_count - distance] {
                        let (old, new) = (target[rank], (target[rank] + offset) % node_count);
                        let is_compatible =
                            |&other: &usize| other == old || !self.share_zone(other, new);
                        if counts[old] > counts[new] + 1 && target.iter().all(is_compatible) {
                            target[rank] = new;
                            counts[old] -= 1;
                            counts[new] += 1;
                        }
                    }
                }
            }
            distance = if counts == previous_counts {
                distance + 1
            } else {
                1
            };
        }
    }
}

/// Shared replicas count most, then the leader, then its successor.
fn compute_similarity(current: &[NodeId], target: &[NodeId]) -> (usize, bool, bool) {
    let shared_count = target.iter().filter(|node| current.contains(node)).count();
    let has_equal_rank = |rank| current.get(rank) == target.get(rank);
    (shared_count, has_equal_rank(0), has_equal_rank(1))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const GROUP_COUNT: usize = 257;

    pub fn list_nodes(node_count: u64) -> Vec<PlacedNode<'static>> {
        (1..=node_count)
            .map(|id| PlacedNode { id, zone: None })
            .collect()
    }

    fn count_replicas(placement: &[Vec<NodeId>], node: NodeId) -> usize {
        placement
            .iter()
            .filter(|target| target.contains(&node))
            .count()
    }

    /// Rebalances, checks the result and returns the number of new replicas.
    fn rebalance_and_check(placement: &mut [Vec<NodeId>], nodes: &[PlacedNode]) -> usize {
        let previous = placement.to_vec();
        balance_placement(placement, nodes);
        for target in placement.iter() {
            assert_eq!(
                BTreeSet::from_iter(target).len(),
                nodes.len().min(REPLICATION_FACTOR)
            );
        }
        for node in nodes {
            let led_count = placement
                .iter()
                .filter(|target| target[0] == node.id)
                .count();
            assert!(led_count - GROUP_COUNT / nodes.len() <= 1);
            for other in nodes.iter().filter(|other| other.zone == node.zone) {
                assert!(
                    count_replicas(placement, node.id) <= count_replicas(placement, other.id) + 1
                );
            }
        }
        let mut repeated = placement.to_vec();
        balance_placement(&mut repeated, nodes);
        assert_eq!(repeated, placement);
        let pairs = placement.iter().zip(&previous);
        pairs
            .map(|(new, old)| new.iter().filter(|node| !old.contains(node)).count())
            .sum()
    }

    #[test]
    fn each_node_has_few_followers_and_spreads_its_load_over_four_successors() {
        for node_count in 1..=30 {
            let mut placement = vec![Vec::new(); GROUP_COUNT];
            rebalance_and_check(&mut placement, &list_nodes(node_count));
            for node in 1..=node_count {
                let led = Vec::from_iter(placement.iter().filter(|target| target[0] == node));
                let followers = BTreeSet::from_iter(led.iter().flat_map(|target| &target[1..]));
                assert!(followers.len() <= 6, "{node_count} nodes: {followers:?}");
                for follower in followers {
                    let count = led.iter().filter(|target| target[1] == *follower).count();
                    assert!(count <= led.len().div_ceil((node_count as usize - 1).min(4)) + 1);
                }
            }
        }
    }

    #[test]
    fn no_zone_holds_two_replicas_if_there_are_three_zones() {
        for zone_sizes in [
            &[1, 1, 1][..],
            &[2, 1, 1],
            &[3, 3, 3],
            &[4, 3, 3],
            &[9, 2, 1],
            &[5, 1, 1, 1],
            &[2, 3, 4, 5],
            &[10, 10, 10],
        ] {
            let zones = zone_sizes
                .iter()
                .zip(["a", "b", "c", "d"])
                .flat_map(|(&size, zone)| vec![Some(zone); size]);
            let nodes = Vec::from_iter((0..).zip(zones).map(|(id, zone)| PlacedNode { id, zone }));
            let mut placement = vec![Vec::new(); GROUP_COUNT];
            rebalance_and_check(&mut placement, &nodes);
            for target in placement {
                assert_eq!(count_zones(target.iter().map(|&id| nodes[id as usize])), 3);
            }
        }
    }

    #[test]
    fn adding_or_removing_a_node_moves_less_than_twice_its_share() {
        let mut placement = vec![Vec::new(); GROUP_COUNT];
        rebalance_and_check(&mut placement, &list_nodes(3));
        for node_count in (4..=30).chain((3..30).rev()) {
            let moved_count = rebalance_and_check(&mut placement, &list_nodes(node_count));
            let share = GROUP_COUNT * REPLICATION_FACTOR / node_count as usize;
            assert!(
                moved_count < 2 * share,
                "{moved_count} moves for {node_count} nodes"
            );
        }
    }
}
