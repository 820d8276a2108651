//! Chain labels: immutable maps from actor number to a count, with structural sharing.
//!
//! A label is a radix tree. Actors are numbered in order of arrival, so the labels of nearby
//! versions share the subtrees of all finished actors. Joins and differences skip shared subtrees,
//! so their cost follows the number of active actors, not the total.

use smallvec::SmallVec;

use crate::PagedVec;

const RADIX_BITS: u32 = 4;
const RADIX: usize = 1 << RADIX_BITS;
const HEIGHT_BITS: u32 = 3;

/// Counts at height 0, child labels above. Node 0 is all zeros.
type Node = [u32; RADIX];

/// `node index << HEIGHT_BITS | height`. A label that is lower than its position in a tree
/// requires stands for the leftmost subtree of that position.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Label(u32);

impl Label {
    #[inline]
    fn get_height(self) -> u32 {
        self.0 % (1 << HEIGHT_BITS)
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct LabelArena {
    pub nodes: PagedVec<Node>,
}

impl Default for LabelArena {
    fn default() -> Self {
        let mut nodes = PagedVec::default();
        nodes.push([0; RADIX]);
        Self { nodes }
    }
}

/// Some actors of one graph. It lets a difference of two versions skip all others.
#[derive(Default)]
pub struct ActorSet {
    /// For each of the lowest heights of a label, one bit for each slot of each node.
    masks: [Vec<u16>; 3],
}

impl ActorSet {
    pub(crate) fn insert(&mut self, actor: u32) {
        for (masks, height) in self.masks.iter_mut().zip(0..) {
            let index = (actor >> ((height + 1) * RADIX_BITS)) as usize;
            masks.resize(masks.len().max(index + 1), 0);
            masks[index] |= 1 << get_slot(actor, height);
        }
    }

    /// Returns the slots that may have one of the actors, in the node at `height` from `first_actor` on.
    #[inline]
    fn get_mask(&self, first_actor: u32, height: u32) -> u16 {
        self.masks.get(height as usize).map_or(u16::MAX, |masks| {
            let index = first_actor >> ((height + 1) * RADIX_BITS);
            masks.get(index as usize).copied().unwrap_or(0)
        })
    }
}

/// Returns one bit for each slot in which two nodes differ.
#[inline(always)]
fn compare_nodes(first: &Node, second: &Node) -> u16 {
    // In this form the compiler vectorizes it.
    let mut mask = 0u32;
    for slot in 0..RADIX {
        mask |= if first[slot] == second[slot] {
            0
        } else {
            1 << slot
        };
    }
    mask as u16
}

fn get_slot(actor: u32, height: u32) -> usize {
    (actor >> (height * RADIX_BITS)) as usize % RADIX
}

impl LabelArena {
    pub fn get_memory_bytes(&self) -> usize {
        self.nodes.len() * size_of::<Node>()
    }

    #[inline]
    fn get_node(&self, label: Label) -> &Node {
        &self.nodes[(label.0 >> HEIGHT_BITS) as usize]
    }

    /// Returns the children of `label`, whose position in the tree has `height`.
    #[inline]
    fn get_children(&self, label: Label, height: u32) -> Node {
        if label.get_height() == height {
            return *self.get_node(label);
        }
        let mut node = [0; RADIX];
        node[0] = label.0;
        node
    }

    /// Returns the child at `slot` of `label`, whose position in the tree has `height`.
    #[inline]
    fn get_child(&self, label: Label, height: u32, slot: usize) -> Label {
        if label.get_height() == height {
            Label(self.get_node(label)[slot])
        } else if slot == 0 {
            label
        } else {
            Label::default()
        }
    }

    #[inline]
    pub fn get_count(&self, mut label: Label, mut actor: u32) -> u32 {
        loop {
            let shift = label.get_height() * RADIX_BITS;
            let Some(&value) = self.get_node(label).get((actor >> shift) as usize) else {
                return 0;
            };
            if shift == 0 {
                return value;
            }
            label = Label(value);
            actor %= 1 << shift;
        }
    }

    /// Returns the pointwise maximum of `labels` and of `counts`, which are (actor, count) pairs.
    pub fn join_labels(&mut self, labels: &mut [Label], counts: &mut [(u32, u32)]) -> Label {
        counts.sort_unstable();
        let actor_height = counts
            .last()
            .map(|(actor, _)| (actor | 1).ilog2() / RADIX_BITS);
        let height = labels
            .iter()
            .map(|label| label.get_height())
            .chain(actor_height)
            .max();
        self.join_subtrees(labels, counts, height.unwrap_or(0))
    }

    fn join_subtrees(
        &mut self,
        labels: &mut [Label],
        mut counts: &[(u32, u32)],
        height: u32,
    ) -> Label {
        // Ascending order makes the oldest of several equal nodes win, so duplicates die out.
        labels.sort_unstable();
        let mut label_count = 0;
        for index in 0..labels.len() {
            labels[label_count] = labels[index];
            label_count += usize::from(labels.get(index + 1) != Some(&labels[index]));
        }
        let labels = &labels[..label_count];
        let mut node = [0; RADIX];
        if height == 0 {
            for &label in labels {
                let other = self.get_node(label);
                node = std::array::from_fn(|slot| node[slot].max(other[slot]));
            }
            for &(actor, count) in counts {
                let value = &mut node[get_slot(actor, 0)];
                *value = count.max(*value);
            }
        } else {
            // Most slots have one child in all labels, or none, and no count.
            let mut max_children = [0; RADIX];
            node = [u32::MAX; RADIX];
            for &label in labels {
                let children = self.get_children(label, height);
                for slot in 0..RADIX {
                    node[slot] = node[slot].min(children[slot].wrapping_sub(1));
                    max_children[slot] = max_children[slot].max(children[slot]);
                }
            }
            let mut children = SmallVec::<[Label; 32]>::new();
            for (slot, value) in node.iter_mut().enumerate() {
                *value = value.wrapping_add(1);
                let child_counts;
                let length = counts
                    .iter()
                    .take_while(|(actor, _)| get_slot(*actor, height) == slot)
                    .count();
                (child_counts, counts) = counts.split_at(length);
                if *value != max_children[slot] || !child_counts.is_empty() {
                    children.clear();
                    children.extend(
                        labels
                            .iter()
                            .map(|&label| self.get_child(label, height, slot)),
                    );
                    *value = self
                        .join_subtrees(&mut children, child_counts, height - 1)
                        .0;
                }
            }
        }
        let is_equal =
            |label: &&Label| label.get_height() == height && *self.get_node(**label) == node;
        if let Some(&label) = labels.iter().find(is_equal) {
            return label;
        }
        let index = u32::try_from(self.nodes.len() << HEIGHT_BITS)
            .expect("label nodes take less than 32 GiB");
        self.nodes.push(node);
        Label(index | height)
    }

    /// Calls `visit(actor, from_count, to_count)` for each actor whose counts differ, or only for
    /// those in `filter`.
    pub fn diff_labels(
        &self,
        from: Label,
        to: Label,
        first_actor: u32,
        filter: Option<&ActorSet>,
        visit: &mut impl FnMut(u32, u32, u32),
    ) {
        let height = from.get_height().max(to.get_height());
        let filter_mask = filter.map_or(u16::MAX, |set| set.get_mask(first_actor, height));
        if filter_mask == 0 {
            return;
        }
        let (mut from_node, mut to_node, mut parent) =
            (self.get_node(from), self.get_node(to), [0; RADIX]);
        if from.get_height() < height {
            parent[0] = from.0;
            from_node = &parent;
        } else if to.get_height() < height {
            parent[0] = to.0;
            to_node = &parent;
        }
        let mut mask = compare_nodes(from_node, to_node) & filter_mask;
        while mask != 0 {
            let slot = mask.trailing_zeros();
            mask &= mask - 1;
            let actor = first_actor + (slot << (height * RADIX_BITS));
            let (from, to) = (
                Label(from_node[slot as usize]),
                Label(to_node[slot as usize]),
            );
            if height == 0 {
                visit(actor, from.0, to.0);
            } else {
                self.diff_labels(from, to, actor, filter, visit);
            }
        }
    }
}
