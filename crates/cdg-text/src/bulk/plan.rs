//! Divides segments into layers, ancestors first.
//!
//! A segment of a bulk layer pays for its ancestors in that layer. A segment that is merged later
//! pays for the concurrent segments that were merged before it. So concurrent forks belong in one
//! layer, the upstream that they pull in an earlier one, and what merges them in a later one.
//!
//! A segment's weight is its edit count. Along a chain, the total weight of a segment's descendants
//! falls by the weight of each segment, so that sorted by that key, a range of keys holds as much
//! weight as it is long. With `n` concurrent branches it holds `n` times as much. Such dense ranges are
//! the layers. The same holds for the weight of ancestors, which separates a merge from its forks.

use std::ops::Range;

use cdg_graph::{ActorSet, Graph};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::queue::Segment;

/// The least mean number of other branches beside a segment for which a bulk merge is faster.
pub const MIN_LAYER_WIDTH: u32 = if cfg!(test) { 0 } else { 8 };
/// Each descendant in a layer builds a view of its ancestors, which costs as much as this many branches.
const WIDTH_PER_DESCENDANT: u64 = if cfg!(test) { 0 } else { 2 };
const MIN_LAYER_SEGMENT_COUNT: usize = 4;
/// A layer is divided while its mean edit has more descendant segments in it than this.
const MAX_MEAN_DESCENDANT_COUNT: u64 = if cfg!(test) { 4 } else { 8 };
/// For each round of division: whether it sorts by descendants, and the least density of a layer.
const ROUNDS: [(bool, u64); 4] = [(true, 4), (false, 4), (true, 24), (false, 24)];

#[derive(Clone, Copy, Default)]
struct Node {
    weight: u64,
    layer: usize,
    /// The total weights of its relatives in its layer.
    ancestor_weight: u64,
    descendant_weight: u64,
}

/// The ancestry among segments, as the changes from the ancestors of each one to those of the next.
struct Ancestry {
    /// Each segment, and the end of its changes.
    steps: Vec<(u32, usize)>,
    /// A segment, and whether it becomes an ancestor.
    changes: Vec<(u32, bool)>,
}

impl Ancestry {
    fn new(graph: &Graph, segments: &[Segment], order: &[u32]) -> Self {
        let mut actors = FxHashMap::<_, SmallVec<[(u32, u32); 2]>>::default();
        let mut actor_set = ActorSet::default();
        for (id, index) in segments.iter().map(|segment| segment.id).zip(0..) {
            graph.add_to_set(&mut actor_set, id.actor);
            actors
                .entry(id.actor)
                .or_default()
                .push((id.sequence, index));
        }
        let (mut clock, mut changes) = (segments[order[0] as usize].parent_clock, Vec::new());
        let record_step = |&index: &u32| {
            let previous_clock =
                std::mem::replace(&mut clock, segments[index as usize].parent_clock);
            graph.diff_clocks_within(previous_clock, clock, &actor_set, |actor, from, to| {
                let Some(starts) = actors.get(&actor) else {
                    return;
                };
                let starts = &starts[starts.partition_point(|&(start, _)| start < from.min(to))..];
                let changed = starts
                    .iter()
                    .take_while(|&&(start, _)| start < from.max(to));
                changes.extend(changed.map(|&(_, index)| (index, from < to)));
            });
            (index, changes.len())
        };
        Self {
            steps: order.iter().map(record_step).collect(),
            changes,
        }
    }

    /// Sets the weights of each node's relatives.
    fn measure_nodes(&self, nodes: &mut [Node], layer_count: usize) {
        // For each layer, the weight of the current ancestors and that of the segments passed so far.
        let (mut totals, mut start) = (vec![(0u64, 0u64); layer_count], 0);
        let mut is_ancestor = vec![false; nodes.len()];
        for &(index, end) in &self.steps {
            for &(other, is_added) in &self.changes[std::mem::replace(&mut start, end)..end] {
                let node = &mut nodes[other as usize];
                let ((ancestor_weight, passed_weight), sign) =
                    (&mut totals[node.layer], if is_added { 1 } else { -1 });
                *ancestor_weight = ancestor_weight.wrapping_add_signed(sign * node.weight as i64);
                node.descendant_weight = node
                    .descendant_weight
                    .wrapping_add_signed(-sign * *passed_weight as i64);
                is_ancestor[other as usize] = is_added;
            }
            let node = &mut nodes[index as usize];
            (node.ancestor_weight, node.descendant_weight) = (totals[node.layer].0, 0);
            totals[node.layer].1 += node.weight;
        }
        for (node, _) in nodes
            .iter_mut()
            .zip(is_ancestor)
            .filter(|(_, is_ancestor)| *is_ancestor)
        {
            node.descendant_weight = node.descendant_weight.wrapping_add(totals[node.layer].1);
        }
    }
}

/// Lists the ranges of `items`, which are sorted keys with weights, in which the weight exceeds
/// `density` times the range of keys by the most.
fn find_dense_ranges(items: &[(u64, u64)], density: u64) -> Vec<Range<usize>> {
    let (mut ranges, mut start) = (Vec::new(), 0);
    while start < items.len() {
        let (mut score, mut best) = (items[start].1, (items[start].1, start + 1));
        for index in start + 1..items.len() {
            let cost = density.saturating_mul(items[index].0 - items[index - 1].0);
            let Some(remaining) = score.checked_sub(cost) else {
                break;
            };
            score = remaining + items[index].1;
            best = best.max((score, index + 1));
        }
        ranges.extend((best.1 - start >= MIN_LAYER_SEGMENT_COUNT).then_some(start..best.1));
        start = best.1;
    }
    ranges
}

/// Returns, for the mean edit of `members`, its number of descendant segments among them and its
/// number of concurrent branches.
fn measure_layer(nodes: &[Node], members: &[u32]) -> (u64, f64) {
    let (mut weight, mut ancestor_weight, mut related_product) = (0, 0, 0.0);
    for node in members.iter().map(|&index| nodes[index as usize]) {
        weight += node.weight;
        ancestor_weight += node.ancestor_weight;
        related_product += node.weight as f64
            * (node.ancestor_weight + node.weight + node.descendant_weight) as f64;
    }
    (
        ancestor_weight / weight,
        (weight as f64).powi(2) / related_product - 1.0,
    )
}

/// Divides `order`, the indexes of `segments` in replay order, into layers. Each comes with whether
/// it is suited to a bulk merge, which requires `is_large`. A single layer keeps its order.
pub fn plan_layers(
    graph: &Graph,
    segments: &[Segment],
    order: Vec<u32>,
    is_large: impl Fn(&[u32]) -> bool,
) -> Vec<(Vec<u32>, bool)> {
    let ancestry = Ancestry::new(graph, segments, &order);
    let create_node = |segment: &Segment| Node {
        weight: segment.edit_count.into(),
        ..Node::default()
    };
    let (mut nodes, mut layers) = (
        Vec::from_iter(segments.iter().map(create_node)),
        vec![order.clone()],
    );
    ancestry.measure_nodes(&mut nodes, 1);
    for (is_by_descendants, density) in ROUNDS {
        let previous_count = layers.len();
        for mut members in std::mem::take(&mut layers) {
            if measure_layer(&nodes, &members).0 <= MAX_MEAN_DESCENDANT_COUNT {
                layers.push(members);
                continue;
            }
            let get_item = |&index: &u32| {
                let node = &nodes[index as usize];
                (
                    if is_by_descendants {
                        !node.descendant_weight
                    } else {
                        node.ancestor_weight
                    },
                    node.weight,
                )
            };
            members.sort_by_key(get_item);
            let dense_ranges =
                find_dense_ranges(&Vec::from_iter(members.iter().map(get_item)), density);
            let ends = dense_ranges
                .into_iter()
                .flat_map(|range| [range.start, range.end]);
            let mut start = 0;
            for end in ends.chain([members.len()]) {
                layers.extend((start < end).then(|| members[start..end].to_vec()));
                start = end;
            }
        }
        if layers.len() > previous_count {
            for (layer, members) in layers.iter().enumerate() {
                members
                    .iter()
                    .for_each(|&index| nodes[index as usize].layer = layer);
            }
            ancestry.measure_nodes(&mut nodes, layers.len());
        }
    }
    let mut plan = Vec::<(Vec<u32>, bool)>::new();
    for members in layers {
        let (descendant_count, width) = measure_layer(&nodes, &members);
        let min_width = (descendant_count * WIDTH_PER_DESCENDANT).max(MIN_LAYER_WIDTH.into());
        let is_wide = is_large(&members) && width >= min_width as f64;
        match plan.last_mut() {
            Some((previous, false)) if !is_wide => previous.extend(members),
            _ => plan.push((members, is_wide)),
        }
    }
    if let [(members, _)] = &mut plan[..] {
        *members = order;
    }
    plan
}
