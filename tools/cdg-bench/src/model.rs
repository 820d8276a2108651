//! A plain Fugue tree with one node for each character, which checks the engine's answers.
//!
//! It shares only the causal graph with the engine. It rebuilds a list of the version's characters
//! for each run that does not continue the previous one, so it is quadratic on some histories. Each
//! file has a work budget, and a file that exceeds it is left unchecked.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, OriginSpan, Source};
use cdg_delta::{FileId, Operation, Run};
use cdg_graph::{Clock, DeltaId, Graph};
use rayon::prelude::*;

use crate::digest::{FileDigest, compute_file_digest};

/// Node visits allowed for one file: a few seconds.
const WORK_BUDGET: usize = 100_000_000;
/// Node 0 is the root, which is nobody's child or successor, so 0 also means "no node".
const ROOT: u32 = 0;
const LEFT: usize = 0;
const RIGHT: usize = 1;

pub struct Model {
    graph: Graph,
    files: BTreeMap<FileId, Tree>,
}

impl Model {
    /// Builds the model of `runs`, which are in causal order.
    pub fn from_runs<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Result<Self> {
        let mut graph = Graph::default();
        let mut file_runs: BTreeMap<FileId, Vec<&Run>> = BTreeMap::new();
        for run in runs {
            graph.add_run(
                run.header.id,
                run.header.get_delta_count(),
                &run.header.parents,
            )?;
            if let Operation::Splices { file, .. } = run.header.operation {
                file_runs.entry(file).or_default().push(run);
            }
        }
        let files = file_runs
            .into_par_iter()
            .filter_map(|(file, runs)| Some((file, Tree::from_runs(&graph, &runs)?)))
            .collect();
        Ok(Self { graph, files })
    }

    /// Compares text and provenance at `version`. Returns the number of files compared.
    pub fn verify_document<S: Source>(
        &mut self,
        document: &mut Document<S>,
        version: &[DeltaId],
    ) -> Result<usize> {
        let clock = self.graph.get_clock(version)?;
        let actual = document.map_files(version, |reader| {
            Ok((reader.get_entry().file, compute_file_digest(reader)?))
        })?;
        let actual = BTreeMap::from_iter(actual);
        self.files.par_iter().try_for_each(|(file, tree)| {
            if matches!(*file, FileId::Created(id) if !self.graph.includes(clock, id)) {
                return Ok(());
            }
            let actual = actual
                .get(file)
                .with_context(|| format!("file {file} is missing"))?;
            let expected = tree.compute_digest(&self.graph, clock);
            ensure!(
                *actual == expected,
                "file {file} at {version:?} is {actual:?}, but the model gives {expected:?}"
            );
            Ok(())
        })?;
        Ok(self.files.len())
    }
}

struct Node {
    character: char,
    delta: DeltaId,
    message: DeltaId,
    /// The first child on each side. Siblings are linked in ascending delta order.
    children: [u32; 2],
    sibling: u32,
    /// The following node at the version being edited, tombstones included.
    successor: u32,
    /// Whether it has a right child at the version being edited.
    has_right_child: bool,
}

impl Node {
    fn new(character: char, delta: DeltaId, message: DeltaId) -> Self {
        Self {
            character,
            delta,
            message,
            children: [ROOT; 2],
            sibling: ROOT,
            successor: ROOT,
            has_right_child: false,
        }
    }
}

struct Tree {
    nodes: Vec<Node>,
    /// For each run, its first ID and every (deleting delta, node) pair.
    deletions: Vec<(DeltaId, Vec<(DeltaId, u32)>)>,
    work: usize,
}

impl Tree {
    fn from_runs(graph: &Graph, runs: &[&Run]) -> Option<Self> {
        let first = runs.first()?.header.id;
        let mut tree = Self {
            nodes: vec![Node::new('\0', first, first)],
            deletions: Vec::new(),
            work: 0,
        };
        let mut view = GapBuffer::default();
        let mut previous: Option<DeltaId> = None;
        for run in runs {
            let id = run.header.id;
            let clock = graph.get_parent_clock(id)?;
            if !previous.is_some_and(|previous| continues_view(graph, previous, id, clock)) {
                let order = tree.list_nodes(graph, clock);
                tree.link_nodes(graph, clock, &order);
                tree.work += order.len() + tree.deletions.len();
                view = GapBuffer {
                    before: tree.remove_tombstones(graph, clock, order),
                    after: Vec::new(),
                };
            }
            tree.apply_run(run, &mut view);
            previous = Some(run.header.get_last_id());
            if tree.work > WORK_BUDGET {
                return None;
            }
        }
        Some(tree)
    }

    fn apply_run(&mut self, run: &Run, view: &mut GapBuffer) {
        let mut deletions = Vec::new();
        for (index, splice) in (0..).zip(run.body.list_splices()) {
            let delta = run.header.id.advance_by(index);
            view.move_gap(splice.offset as usize);
            for _ in 0..splice.delete_count {
                deletions.push((delta, view.after.pop().expect("splices are in range")));
            }
            for character in splice.text.chars() {
                let previous = view.before.last().copied().unwrap_or(ROOT);
                view.before.push(
                    self.insert_node(previous, Node::new(character, delta, run.header.cause)),
                );
            }
        }
        self.deletions.push((run.header.id, deletions));
    }

    fn insert_node(&mut self, previous: u32, mut node: Node) -> u32 {
        let index = self.nodes.len() as u32;
        let previous_node = &mut self.nodes[previous as usize];
        node.successor = std::mem::replace(&mut previous_node.successor, index);
        let (parent, side) = if std::mem::replace(&mut previous_node.has_right_child, true) {
            (node.successor, LEFT)
        } else {
            (previous, RIGHT)
        };
        let siblings = self.list_children(parent, side);
        let link = match siblings
            .take_while(|&sibling| self.nodes[sibling as usize].delta < node.delta)
            .last()
        {
            Some(sibling) => &mut self.nodes[sibling as usize].sibling,
            None => &mut self.nodes[parent as usize].children[side],
        };
        node.sibling = std::mem::replace(link, index);
        self.nodes.push(node);
        index
    }

    fn list_children(&self, parent: u32, side: usize) -> impl Iterator<Item = u32> {
        let first = self.nodes[parent as usize].children[side];
        std::iter::successors(Some(first), |&index| {
            Some(self.nodes[index as usize].sibling)
        })
        .take_while(|&index| index != ROOT)
    }

    /// Returns the in-order traversal of the version, without the root.
    fn list_nodes(&self, graph: &Graph, clock: Clock) -> Vec<u32> {
        let mut order = Vec::new();
        let mut stack = vec![(ROOT, false)];
        while let Some((index, is_expanded)) = stack.pop() {
            if is_expanded {
                order.extend((index != ROOT).then_some(index));
                continue;
            }
            let list_side = |side| {
                self.list_children(index, side)
                    .filter(|&child| graph.includes(clock, self.nodes[child as usize].delta))
                    .map(|child| (child, false))
            };
            let start = stack.len();
            stack.extend(
                list_side(LEFT)
                    .chain([(index, true)])
                    .chain(list_side(RIGHT)),
            );
            stack[start..].reverse();
        }
        order
    }

    fn link_nodes(&mut self, graph: &Graph, clock: Clock, order: &[u32]) {
        let successors = order.iter().chain([&ROOT]);
        for (&index, &successor) in [&ROOT].into_iter().chain(order).zip(successors) {
            let has_right_child = self
                .list_children(index, RIGHT)
                .any(|child| graph.includes(clock, self.nodes[child as usize].delta));
            self.nodes[index as usize].has_right_child = has_right_child;
            self.nodes[index as usize].successor = successor;
        }
    }

    fn remove_tombstones(&self, graph: &Graph, clock: Clock, mut order: Vec<u32>) -> Vec<u32> {
        let mut is_deleted = vec![false; self.nodes.len()];
        for (_, deletions) in self
            .deletions
            .iter()
            .filter(|(id, _)| graph.includes(clock, *id))
        {
            for &(delta, index) in deletions {
                is_deleted[index as usize] |= graph.includes(clock, delta);
            }
        }
        order.retain(|&index| !is_deleted[index as usize]);
        order
    }

    fn compute_digest(&self, graph: &Graph, clock: Clock) -> FileDigest {
        let visible = self.remove_tombstones(graph, clock, self.list_nodes(graph, clock));
        let nodes = visible.iter().map(|&index| &self.nodes[index as usize]);
        let mut digest =
            FileDigest::from_text(&String::from_iter(nodes.clone().map(|node| node.character)));
        for &Node { delta, message, .. } in nodes {
            digest.add_span(OriginSpan {
                length: 1,
                delta,
                is_typed: false,
                message,
            });
        }
        digest
    }
}

/// Whether `clock`, the version before `id`, adds only deltas of the same actor to `previous`.
fn continues_view(graph: &Graph, previous: DeltaId, id: DeltaId, clock: Clock) -> bool {
    let mut is_continued = previous.actor == id.actor;
    if is_continued && let Some(previous_clock) = graph.get_delta_clock(previous) {
        graph.diff_clocks(previous_clock, clock, |actor, _, _| {
            is_continued &= actor == id.actor
        });
    }
    is_continued
}

/// The visible nodes of the version being edited. `after` is in reverse order.
#[derive(Default)]
struct GapBuffer {
    before: Vec<u32>,
    after: Vec<u32>,
}

impl GapBuffer {
    fn move_gap(&mut self, offset: usize) {
        if offset < self.before.len() {
            self.after.extend(self.before.drain(offset..).rev());
        } else {
            let start = self.after.len() - (offset - self.before.len());
            self.before.extend(self.after.drain(start..).rev());
        }
    }
}
