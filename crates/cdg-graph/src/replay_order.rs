//! A topological order of segments that keeps each branch together.
//!
//! Replay pays for every switch between concurrent branches, so neither arrival order nor depth
//! order will do: both interleave branches that grew at the same time. This is the depth-first
//! order of the Eg-walker paper, with shorter branches first.

use std::sync::{Arc, Mutex, PoisonError};

/// The edges between segments, which are numbered in order of arrival.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct SegmentGraph {
    parents: Vec<u32>,
    /// Where each segment's entries in `parents` end.
    parent_ends: Vec<u32>,
    /// Shared by the files of one merge.
    #[serde(skip)]
    cached_order: Mutex<Arc<ReplayOrder>>,
}

#[derive(Default)]
pub struct ReplayOrder {
    first_segment: u32,
    ranks: Vec<u32>,
}

impl ReplayOrder {
    pub fn get_rank(&self, segment: u32) -> u32 {
        self.ranks[(segment - self.first_segment) as usize]
    }
}

impl SegmentGraph {
    /// Adds a segment and returns its number.
    pub fn add_segment(&mut self, parents: impl Iterator<Item = u32>) -> u32 {
        self.parents.extend(parents);
        self.parent_ends.push(self.parents.len() as u32);
        self.parent_ends.len() as u32 - 1
    }

    pub fn get_parents(&self, segment: usize) -> &[u32] {
        let start = segment
            .checked_sub(1)
            .map_or(0, |previous| self.parent_ends[previous]);
        &self.parents[start as usize..self.parent_ends[segment] as usize]
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.parents[..]) + size_of_val(&self.parent_ends[..])
    }

    /// Returns an order of at least the segments `first..=last`.
    pub fn get_order(&self, first: u32, last: u32) -> Arc<ReplayOrder> {
        let mut order = self
            .cached_order
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if first < order.first_segment || (last - order.first_segment) as usize >= order.ranks.len()
        {
            // Rounding bounds the number of recomputations for requests that reach further back.
            let segment_count = self.parent_ends.len() as u32;
            *order = Arc::new(self.compute_order(
                segment_count.saturating_sub((segment_count - first).next_power_of_two()),
            ));
        }
        order.clone()
    }

    fn compute_order(&self, first_segment: u32) -> ReplayOrder {
        let count = self.parent_ends.len() - first_segment as usize;
        let list_parents = |index: usize| {
            self.get_parents(first_segment as usize + index)
                .iter()
                .filter_map(|parent| Some(parent.checked_sub(first_segment)? as usize))
        };
        let mut heights = vec![0u32; count];
        let mut pending_parent_counts = vec![0u32; count];
        let mut child_starts = vec![0; count + 1];
        for index in (0..count).rev() {
            for parent in list_parents(index) {
                heights[parent] = heights[parent].max(heights[index] + 1);
                pending_parent_counts[index] += 1;
                child_starts[parent] += 1;
            }
        }
        (0..count).for_each(|index| child_starts[index + 1] += child_starts[index]);
        let mut children = vec![0u32; child_starts[count]];
        for index in 0..count {
            for parent in list_parents(index) {
                child_starts[parent] -= 1;
                children[child_starts[parent]] = index as u32;
            }
        }

        let mut ranks = vec![0; count];
        let mut stack: Vec<_> = (0..count)
            .rev()
            .filter(|&index| pending_parent_counts[index] == 0)
            .collect();
        let mut sorted_length = 0;
        for rank in 0..count as u32 {
            stack[sorted_length..].sort_by_key(|&index| std::cmp::Reverse(heights[index]));
            let index = stack.pop().expect("the segment graph is acyclic");
            ranks[index] = rank;
            sorted_length = stack.len();
            for &child in &children[child_starts[index]..child_starts[index + 1]] {
                pending_parent_counts[child as usize] -= 1;
                if pending_parent_counts[child as usize] == 0 {
                    stack.push(child as usize);
                }
            }
        }
        ReplayOrder {
            first_segment,
            ranks,
        }
    }
}
