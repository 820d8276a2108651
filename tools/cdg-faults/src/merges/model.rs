//! A Fugue tree with one node for each character, written from docs/reference/data-model.md.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::history::{get_string, list_elements};

const ROOT: usize = 0;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeltaId {
    actor: u64,
    sequence: usize,
}

impl DeltaId {
    pub fn parse(value: &Value) -> Result<Self> {
        let parts = get_string(value).split_once('-');
        let (actor, sequence) = parts.with_context(|| format!("{value} is not a delta ID"))?;
        Ok(Self {
            actor: u64::from_str_radix(actor, 16)?,
            sequence: usize::from_str_radix(sequence, 16)?,
        })
    }

    pub fn rewind_by(self, count: usize) -> Self {
        let sequence = self.sequence - count;
        Self { sequence, ..self }
    }
}

impl fmt::Display for DeltaId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}-{:08x}", self.actor, self.sequence)
    }
}

/// A version vector: the last included sequence number of each actor.
#[derive(Clone, Default)]
pub struct Clock(BTreeMap<u64, usize>);

impl Clock {
    pub fn includes(&self, id: DeltaId) -> bool {
        self.0.get(&id.actor) >= Some(&id.sequence)
    }
}

/// The ancestors of each write, by its last delta.
#[derive(Default)]
pub struct Graph(BTreeMap<DeltaId, Clock>);

impl Graph {
    /// Adds the write that returned `result`, and returns its last delta.
    pub fn add_write(&mut self, parents: &Value, result: &Value) -> Result<DeltaId> {
        let last_id = DeltaId::parse(&result["version"][0])?;
        self.0.insert(last_id, self.get_clock(parents)?);
        Ok(last_id)
    }

    pub fn get_clock(&self, version: &Value) -> Result<Clock> {
        let mut clock = Clock::default();
        for tip in list_elements(version) {
            let id = DeltaId::parse(tip)?;
            let write = self.0.range(id..).next();
            let (_, parents) = write
                .filter(|(last_id, _)| last_id.actor == id.actor)
                .with_context(|| format!("no write created {id}"))?;
            for (&actor, &sequence) in parents.0.iter().chain([(&id.actor, &id.sequence)]) {
                let last_sequence = clock.0.entry(actor).or_default();
                *last_sequence = sequence.max(*last_sequence);
            }
        }
        Ok(clock)
    }
}

#[derive(Default)]
pub struct Node {
    pub character: char,
    pub insertion: DeltaId,
    pub message: DeltaId,
    pub redactions: Vec<DeltaId>,
    deletions: Vec<DeltaId>,
    /// The left children and the right children, each sorted by `insertion`.
    children: [Vec<usize>; 2],
}

impl Node {
    /// Returns the character on a replica that holds the deltas of `head`.
    pub fn get_character(&self, head: &Clock) -> char {
        let is_redacted = self.redactions.iter().any(|&id| head.includes(id));
        if is_redacted { '*' } else { self.character }
    }

    pub fn is_deleted(&self, clock: &Clock) -> bool {
        self.deletions.iter().any(|&id| clock.includes(id))
    }
}

/// Offsets count Unicode scalar values.
pub struct ModelSplice {
    pub offset: usize,
    pub delete_count: usize,
    pub text: String,
}

pub struct File {
    pub nodes: Vec<Node>,
}

impl Default for File {
    fn default() -> Self {
        let nodes = vec![Node::default()];
        Self { nodes }
    }
}

impl File {
    /// Returns the indexes of the nodes of a version in document order, tombstones included.
    pub fn list_nodes(&self, clock: &Clock) -> Vec<usize> {
        let (mut order, mut stack) = (Vec::new(), vec![(ROOT, false)]);
        while let Some((index, has_visited_left)) = stack.pop() {
            if has_visited_left {
                order.push(index);
            } else {
                stack.push((index, true));
            }
            let children = self.nodes[index].children[usize::from(has_visited_left)].iter();
            let included = children.filter(|&&child| clock.includes(self.nodes[child].insertion));
            stack.extend(included.rev().map(|&child| (child, false)));
        }
        order.split_off(1)
    }

    pub fn list_visible_nodes(&self, clock: &Clock) -> Vec<usize> {
        let mut indexes = self.list_nodes(clock);
        indexes.retain(|&index| !self.nodes[index].is_deleted(clock));
        indexes
    }

    /// Applies one write at the version `parents`. The last of its `splices` is the delta `last_id`.
    pub fn apply_splices(
        &mut self,
        parents: &Clock,
        splices: &[ModelSplice],
        last_id: DeltaId,
        message: DeltaId,
    ) {
        let mut visible = self.list_visible_nodes(parents);
        // The next node in document order, of each node that has a right child in this version.
        let mut successors = vec![None; self.nodes.len()];
        let order = self.list_nodes(parents);
        for (&index, &successor) in [ROOT].iter().chain(&order).zip(&order) {
            let mut children = self.nodes[index].children[1].iter();
            if children.any(|&child| parents.includes(self.nodes[child].insertion)) {
                successors[index] = Some(successor);
            }
        }
        for (splice, distance) in splices.iter().zip((0..splices.len()).rev()) {
            let (insertion, first_index) = (last_id.rewind_by(distance), self.nodes.len());
            let mut left = visible[..splice.offset].last().copied().unwrap_or(ROOT);
            for character in splice.text.chars() {
                let index = self.nodes.len();
                let (parent, side) = match successors[left].replace(index) {
                    Some(successor) => (successor, 0),
                    None => (left, 1),
                };
                let rank = self.nodes[parent].children[side]
                    .partition_point(|&sibling| self.nodes[sibling].insertion < insertion);
                self.nodes[parent].children[side].insert(rank, index);
                self.nodes.push(Node {
                    character,
                    insertion,
                    message,
                    ..Node::default()
                });
                successors.push(None);
                left = index;
            }
            let deleted = splice.offset..splice.offset + splice.delete_count;
            for index in visible.splice(deleted, first_index..self.nodes.len()) {
                self.nodes[index].deletions.push(insertion);
            }
        }
    }
}
