//! A topological order of segments that keeps each branch together.
//!
//! Replay pays for every switch between concurrent branches, so neither arrival order nor depth
//! order will do: both interleave branches that grew at the same time. This is the depth-first
//! order of the Eg-walker paper, with shorter branches first.
//!
//! The unit of ordering is a *group* of segments, within which arrival order stands. A group is one
//! segment, except that two actors who keep merging each other share one: each of them has a
//! selected version of their own, so no order is cheaper than another.

use std::sync::{Arc, Mutex, PoisonError};

use crate::PagedVec;

/// The edges between groups, which are numbered in order of arrival.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct GroupGraph {
    pub parents: PagedVec<u32>,
    /// Where each group's entries in `parents` end.
    pub parent_ends: PagedVec<u32>,
    /// Shared by the files of one merge.
    #[serde(skip)]
    cached_order: Mutex<Arc<ReplayOrder>>,
}

#[derive(Default)]
pub struct ReplayOrder {
    first_group: u32,
    ranks: Vec<u32>,
}

impl ReplayOrder {
    pub fn get_rank(&self, group: u32) -> u32 {
        self.ranks[(group - self.first_group) as usize]
    }
}

impl GroupGraph {
    /// Returns a group that is or follows each of `own` and `peer`, which is `peer` if that is known to.
    #[inline]
    pub fn share_group(&mut self, own: u32, peer: u32) -> u32 {
        if own == peer || self.get_parents(peer as usize).next_back() == Some(&own) {
            peer
        } else {
            self.add_group([own, peer])
        }
    }

    /// Adds a group that follows `parents`, which may repeat, and returns its number.
    pub fn add_group(&mut self, parents: impl IntoIterator<Item = u32>) -> u32 {
        parents
            .into_iter()
            .for_each(|parent| self.parents.push(parent));
        self.parent_ends.push(self.parents.len() as u32);
        self.parent_ends.len() as u32 - 1
    }

    fn get_parents(&self, group: usize) -> impl DoubleEndedIterator<Item = &u32> {
        let start = group
            .checked_sub(1)
            .map_or(0, |previous| self.parent_ends[previous]);
        (start..self.parent_ends[group]).map(|index| &self.parents[index as usize])
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.parents.len() + self.parent_ends.len()) * size_of::<u32>()
    }

    /// Returns an order of at least the groups `first..=last`.
    pub fn get_order(&self, first: u32, last: u32) -> Arc<ReplayOrder> {
        let mut order = self
            .cached_order
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if first < order.first_group || (last - order.first_group) as usize >= order.ranks.len() {
            // Rounding bounds the number of recomputations for requests that reach further back.
            let group_count = self.parent_ends.len() as u32;
            *order = Arc::new(self.compute_order(
                group_count.saturating_sub((group_count - first).next_power_of_two()),
            ));
        }
        order.clone()
    }

    fn compute_order(&self, first_group: u32) -> ReplayOrder {
        let count = self.parent_ends.len() - first_group as usize;
        let list_parents = |index: usize| {
            self.get_parents(first_group as usize + index)
                .filter_map(|parent| Some(parent.checked_sub(first_group)? as usize))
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
            let index = stack.pop().expect("the group graph is acyclic");
            ranks[index] = rank;
            sorted_length = stack.len();
            for &child in &children[child_starts[index]..child_starts[index + 1]] {
                pending_parent_counts[child as usize] -= 1;
                if pending_parent_counts[child as usize] == 0 {
                    stack.push(child as usize);
                }
            }
        }
        ReplayOrder { first_group, ranks }
    }
}
