//! The weave's life cycle: creation, merging and snapshots.

use bytes::Bytes;
use cdg_delta::{DecodeError, RunBody};
use cdg_graph::{Clock, DeltaId, Graph};

use crate::content::Content;
use crate::merge::{self, ResolvedForks};
use crate::snapshot::{self, EncodedPieces};
use crate::tree::{PieceTree, TreeBuilder};
use crate::view::View;

/// A run of `count` splices on the weave's file.
#[derive(Clone, Debug)]
pub struct SpliceRun {
    pub id: DeltaId,
    pub count: u32,
    pub body: RunBody,
}

/// Pieces that are not in the tree yet. Building it is the most expensive part of a load or a bulk
/// merge, and reading one version does not need it.
pub(crate) enum Deferred {
    /// All pieces. Only the stretches of the tree are filled.
    Snapshot(EncodedPieces),
    Forks(ResolvedForks),
}

/// Every version of one file.
///
/// All calls on one value must pass the same [`Graph`], which may grow between them. A read
/// requires that the version's runs on this file are merged. A weave that was decoded from a
/// snapshot may also hold runs that the graph lacks.
pub struct Weave {
    pub(crate) tree: PieceTree,
    pub(crate) content: Content,
    pub(crate) deferred: Option<Deferred>,
    /// Set only together with `deferred`.
    pub(crate) view: Option<View>,
    pub(crate) invalid_deltas: Vec<DeltaId>,
    pub(crate) run_count: u64,
}

impl Weave {
    /// Returns a weave in which `base_text` precedes every delta.
    pub fn new(base_text: &str) -> Self {
        let mut content = Content::default();
        let tree = PieceTree::with_base_text(content.append_text(base_text).end);
        Self {
            tree,
            content,
            deferred: None,
            view: None,
            invalid_deltas: Vec::new(),
            run_count: 0,
        }
    }

    /// Returns whether the run `id`, which is on this file, is merged.
    pub fn contains_run(&self, id: DeltaId) -> bool {
        id.sequence < self.tree.stretches.get_end_sequence(id.actor)
    }

    /// Returns the number of merged runs.
    pub fn get_run_count(&self) -> u64 {
        self.run_count
    }

    /// Lists merged deltas that had no effect because they were out of range. Of a range of
    /// adjacent keystrokes, only the first 64 are listed.
    pub fn list_invalid_deltas(&self) -> &[DeltaId] {
        &self.invalid_deltas
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        let deferred_bytes = match &self.deferred {
            Some(Deferred::Snapshot(pieces)) => pieces.get_byte_count(),
            Some(Deferred::Forks(forks)) => forks.get_memory_bytes(),
            None => 0,
        };
        let view_bytes = self.view.as_ref().map_or(0, View::get_memory_bytes);
        self.tree.get_memory_bytes() + self.content.get_memory_bytes() + deferred_bytes + view_bytes
    }

    /// Merges `runs`, in any order. Each one's ancestors on this file must be merged or be among
    /// `runs`. Runs that are merged already, or are not in `graph`, are ignored.
    pub fn merge_runs(&mut self, graph: &Graph, runs: &[SpliceRun]) {
        merge::merge_runs(self, graph, runs);
    }

    /// Makes the tree complete and selects `clock` in it. Calling it before a read saves one
    /// decoding of the snapshot if a merge will follow.
    #[inline]
    pub fn select_version(&mut self, graph: &Graph, clock: Clock) {
        if self.deferred.is_some() {
            self.build_tree();
        }
        self.tree.select_version(graph, clock);
    }

    #[cold]
    pub(crate) fn build_tree(&mut self) {
        self.view = None;
        let mut builder = TreeBuilder::new(std::mem::take(&mut self.tree.stretches));
        let mut lists = std::mem::take(&mut self.tree.deletions);
        match self.deferred.take().expect("pieces are deferred") {
            Deferred::Snapshot(pieces) => {
                self.content =
                    pieces.visit_pieces(&mut lists, |pieces, _| builder.push_pieces(pieces))
            }
            Deferred::Forks(forks) => {
                forks.visit_merged_pieces(&self.tree, &mut lists, |pieces, _| {
                    builder.push_pieces(pieces)
                })
            }
        }
        self.tree = builder.finish(lists);
    }

    /// Makes `clock` readable through `self.view`, if that is set afterwards, or through the tree.
    pub(crate) fn prepare_read(&mut self, graph: &Graph, clock: Clock) {
        match (&self.deferred, &self.view) {
            (_, Some(view)) if view.clock == clock => {}
            (Some(deferred), None) => {
                self.tree.stretches.select_version(graph, clock, |_| {});
                let slices;
                match deferred {
                    Deferred::Snapshot(pieces) => {
                        (self.content, slices) = pieces.list_slices(&self.tree.stretches)
                    }
                    Deferred::Forks(forks) => slices = forks.list_slices(&self.tree),
                }
                self.view = Some(View::new(clock, slices));
            }
            _ => self.select_version(graph, clock),
        }
    }

    /// Encodes the weave as checksummed blocks, independent of the replica. Blocks that later
    /// merges do not affect keep their bytes, so a store can share them between snapshots.
    pub fn encode_snapshot(&self) -> Vec<Bytes> {
        snapshot::encode_weave(self)
    }

    /// Verifies `blocks` and reads their index. The text is decoded when it is first needed.
    pub fn decode_snapshot(blocks: Vec<Bytes>) -> Result<Self, DecodeError> {
        snapshot::decode_weave(blocks)
    }
}
