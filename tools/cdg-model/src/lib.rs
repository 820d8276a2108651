//! A plain Fugue tree with one node for each character, which checks the merge engine's answers.
//!
//! It shares only the type of delta IDs with the engine. A version is a predicate on deltas, and
//! selecting one traverses the whole tree, so the model is quadratic on most histories.

use std::collections::HashMap;

use cdg_graph::DeltaId;

/// Node 0 is the root, which is nobody's child or successor, so 0 also means "no node".
const ROOT: u32 = 0;
/// The splice that inserts the base text.
const BASE_SPLICE: u32 = 0;
const LEFT: usize = 0;
const RIGHT: usize = 1;

/// A character that is inserted at some version.
#[derive(Clone, Debug)]
pub struct Character {
    /// Identifies the character in all versions of its tree.
    pub number: u32,
    pub value: char,
    /// `None` for the base text.
    pub origin: Option<DeltaId>,
    /// Those in effect in the version, in the order in which they were applied.
    pub deleters: Vec<DeltaId>,
    /// The version's other deletions, each with a revival that cancels it.
    pub cancellations: Vec<(DeltaId, DeltaId)>,
}

impl Character {
    /// Returns whether one of its deletions is in effect in the ancestor version `includes`.
    pub fn is_deleted_in(&self, includes: impl Fn(DeltaId) -> bool) -> bool {
        let is_cancelled = |deleter| {
            (self.cancellations.iter()).any(|&(id, revival)| id == deleter && includes(revival))
        };
        let cancelled = self.cancellations.iter().map(|(deleter, _)| deleter);
        (self.deleters.iter().chain(cancelled)).any(|&id| includes(id) && !is_cancelled(id))
    }

    pub fn is_visible_in(&self, includes: impl Fn(DeltaId) -> bool) -> bool {
        self.origin.is_none_or(&includes) && !self.is_deleted_in(includes)
    }

    /// One may repeat.
    pub fn list_revivals(&self) -> impl Iterator<Item = DeltaId> {
        self.cancellations.iter().map(|&(_, revival)| revival)
    }
}

#[derive(Default)]
struct Node {
    value: char,
    splice: u32,
    /// The head of a list in [`FugueTree::deletions`].
    last_deletion: u32,
    /// The first child on each side. Siblings are linked in ascending delta order.
    children: [u32; 2],
    sibling: u32,
    /// The following node at the selected version, tombstones included.
    successor: u32,
    /// Whether it has a right child at the selected version.
    has_right_child: bool,
}

pub struct FugueTree {
    nodes: Vec<Node>,
    /// The delta of each splice.
    splices: Vec<Option<DeltaId>>,
    /// A splice, the node that it deletes, and that node's next entry. Entries are numbered from 1.
    deletions: Vec<(u32, u32, u32)>,
    /// For a node and a splice that deletes it, the revivals that cancel this.
    revivals: HashMap<(u32, DeltaId), Vec<DeltaId>>,
    /// The number of `deletions` at each selection. Until the next one, the splices form a chain.
    selection_starts: Vec<usize>,
    /// The visible nodes of the selected version, as a gap buffer. `after_gap` is in reverse order.
    before_gap: Vec<u32>,
    after_gap: Vec<u32>,
}

impl FugueTree {
    /// Returns a tree whose selected version has only `base_text`.
    pub fn new(base_text: &str) -> Self {
        let mut tree = Self {
            nodes: vec![Node::default()],
            splices: vec![None],
            deletions: Vec::new(),
            revivals: HashMap::new(),
            selection_starts: vec![0],
            before_gap: Vec::new(),
            after_gap: Vec::new(),
        };
        base_text
            .chars()
            .for_each(|value| tree.insert_at_gap(value, BASE_SPLICE));
        tree
    }

    /// Selects the version of the deltas that satisfy `includes`. Returns the cost, in visited items.
    pub fn select_version(&mut self, includes: impl Fn(DeltaId) -> bool) -> usize {
        let mut order = self.list_nodes(&includes);
        let (count, successors) = (order.len(), order.iter().chain([&ROOT]));
        for (&number, &successor) in [&ROOT].into_iter().chain(&order).zip(successors) {
            let has_right_child = (self.list_children(number, RIGHT))
                .any(|child| self.get_origin(child).is_none_or(&includes));
            let node = &mut self.nodes[number as usize];
            (node.has_right_child, node.successor) = (has_right_child, successor);
        }
        let mut is_deleted = vec![false; self.nodes.len()];
        self.selection_starts.push(self.deletions.len());
        for &[start, end] in self.selection_starts.array_windows() {
            let deletions = self.deletions[start..end].iter();
            let included = deletions
                .take_while(|(splice, ..)| self.splices[*splice as usize].is_some_and(&includes));
            included.for_each(|&(_, number, _)| is_deleted[number as usize] = true);
        }
        for &(number, _) in self.revivals.keys() {
            is_deleted[number as usize] =
                !self.describe_node(number, &includes).deleters.is_empty();
        }
        order.retain(|&number| !is_deleted[number as usize]);
        (self.before_gap, self.after_gap) = (order, Vec::new());
        count + self.selection_starts.len()
    }

    /// Returns the length of the text at the selected version.
    pub fn get_length(&self) -> usize {
        self.before_gap.len() + self.after_gap.len()
    }

    /// Applies the splice `id` to the selected version, and adds it to that version. Returns whether it
    /// is in range. Otherwise it has no effect.
    pub fn apply_splice(
        &mut self,
        id: DeltaId,
        offset: usize,
        delete_count: usize,
        text: &str,
    ) -> bool {
        if offset + delete_count > self.get_length() {
            return false;
        }
        let (before, after) = (&mut self.before_gap, &mut self.after_gap);
        if offset < before.len() {
            after.extend(before.drain(offset..).rev());
        } else {
            before.extend(after.drain(before.len() + after.len() - offset..).rev());
        }
        let splice = self.splices.len() as u32;
        self.splices.push(Some(id));
        for number in after.drain(after.len() - delete_count..) {
            let head = &mut self.nodes[number as usize].last_deletion;
            self.deletions.push((splice, number, *head));
            *head = self.deletions.len() as u32;
        }
        text.chars()
            .for_each(|value| self.insert_at_gap(value, splice));
        true
    }

    /// Lists in order the characters of the version `includes`, deleted ones too.
    pub fn list_characters(
        &self,
        includes: impl Fn(DeltaId) -> bool,
    ) -> impl Iterator<Item = Character> {
        let numbers = self.list_nodes(&includes).into_iter();
        numbers.map(move |number| self.describe_node(number, &includes))
    }

    fn describe_node(&self, number: u32, includes: &impl Fn(DeltaId) -> bool) -> Character {
        let (mut deleters, mut cancellations) = (Vec::new(), Vec::new());
        for deleter in self.list_deleters(number).filter(|&id| includes(id)) {
            let count = cancellations.len();
            let revivals = self.revivals.get(&(number, deleter)).into_iter().flatten();
            cancellations.extend(
                revivals
                    .filter(|&&id| includes(id))
                    .map(|&id| (deleter, id)),
            );
            deleters.extend((cancellations.len() == count).then_some(deleter));
        }
        deleters.reverse();
        Character {
            number,
            value: self.nodes[number as usize].value,
            origin: self.get_origin(number),
            deleters,
            cancellations,
        }
    }

    /// Applies the revival `id` to the version `includes`, and selects that version with it. It revives
    /// `length` deleted characters, which follow `offset` visible and then `skip_count` deleted ones.
    /// Returns whether there are such. Otherwise it has no effect.
    pub fn apply_revival(
        &mut self,
        id: DeltaId,
        [offset, skip_count, length]: [usize; 3],
        includes: impl Fn(DeltaId) -> bool,
    ) -> bool {
        let characters = Vec::from_iter(self.list_characters(&includes));
        let mut gaps = characters.split(|character| character.deleters.is_empty());
        let revived = gaps.nth(offset).and_then(|gap| match length {
            0 => Some(&[][..]),
            _ => gap.get(skip_count..skip_count + length),
        });
        for character in revived.into_iter().flatten() {
            for &deleter in &character.deleters {
                (self
                    .revivals
                    .entry((character.number, deleter))
                    .or_default())
                .push(id);
            }
        }
        self.select_version(|other| other == id || includes(other));
        revived.is_some()
    }

    /// As [`Self::list_characters`], without the deleted ones.
    pub fn list_visible(
        &self,
        includes: impl Fn(DeltaId) -> bool,
    ) -> impl Iterator<Item = Character> {
        self.list_characters(includes)
            .filter(|character| character.deleters.is_empty())
    }

    fn get_origin(&self, number: u32) -> Option<DeltaId> {
        self.splices[self.nodes[number as usize].splice as usize]
    }

    fn list_deleters(&self, number: u32) -> impl Iterator<Item = DeltaId> {
        let mut next = self.nodes[number as usize].last_deletion;
        std::iter::from_fn(move || {
            let splice;
            (splice, _, next) = self.deletions[next.checked_sub(1)? as usize];
            self.splices[splice as usize]
        })
    }

    fn list_children(&self, parent: u32, side: usize) -> impl Iterator<Item = u32> {
        let first = self.nodes[parent as usize].children[side];
        std::iter::successors(Some(first), |&number| {
            Some(self.nodes[number as usize].sibling)
        })
        .take_while(|&number| number != ROOT)
    }

    /// The Fugue rule: a character is the right child of its left neighbor, unless that has one. Then it
    /// is the left child of the neighbor's successor.
    fn insert_at_gap(&mut self, value: char, splice: u32) {
        let (number, previous) = (
            self.nodes.len() as u32,
            self.before_gap.last().copied().unwrap_or(ROOT),
        );
        let previous_node = &mut self.nodes[previous as usize];
        let successor = std::mem::replace(&mut previous_node.successor, number);
        let (parent, side) = match std::mem::replace(&mut previous_node.has_right_child, true) {
            true => (successor, LEFT),
            false => (previous, RIGHT),
        };
        let siblings = self.list_children(parent, side);
        let earlier = siblings
            .take_while(|&sibling| self.get_origin(sibling) < self.splices[splice as usize]);
        let link = match earlier.last() {
            Some(sibling) => &mut self.nodes[sibling as usize].sibling,
            None => &mut self.nodes[parent as usize].children[side],
        };
        let sibling = std::mem::replace(link, number);
        self.nodes.push(Node {
            value,
            splice,
            sibling,
            successor,
            ..Node::default()
        });
        self.before_gap.push(number);
    }

    /// Returns the in-order traversal of a version, without the root.
    fn list_nodes(&self, includes: &impl Fn(DeltaId) -> bool) -> Vec<u32> {
        let (mut order, mut stack) = (Vec::new(), vec![(ROOT, false)]);
        while let Some((number, is_expanded)) = stack.pop() {
            if is_expanded {
                order.extend((number != ROOT).then_some(number));
                continue;
            }
            let list_side = |side| {
                self.list_children(number, side)
                    .filter(|&child| self.get_origin(child).is_none_or(includes))
                    .map(|child| (child, false))
            };
            let start = stack.len();
            stack.extend(
                list_side(LEFT)
                    .chain([(number, true)])
                    .chain(list_side(RIGHT)),
            );
            stack[start..].reverse();
        }
        order
    }
}
