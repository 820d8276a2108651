//! The weave's life cycle: creation, merging and snapshots.

use bytes::Bytes;
use cdg_delta::{DecodeError, RunBody};
use cdg_graph::{Clock, DeltaId, Graph};

use crate::content::Content;
use crate::merge;
use crate::snapshot::{self, EncodedPieces};
use crate::tree::PieceTree;

/// A run of `count` splices on the weave's file.
#[derive(Clone, Debug)]
pub struct SpliceRun {
    pub id: DeltaId,
    pub count: u32,
    pub body: RunBody,
}

/// Every version of one file.
///
/// All calls on one value must pass the same [`Graph`], which may grow between them. A read
/// requires that the version's runs on this file are merged. A weave that was decoded from a
/// snapshot may also hold runs that the graph lacks.
pub struct Weave {
    /// While `encoded` is set, only the stretches of the tree are filled.
    pub(crate) tree: PieceTree,
    pub(crate) content: Content,
    pub(crate) encoded: Option<EncodedPieces>,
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
            encoded: None,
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
        self.tree.get_memory_bytes()
            + self.content.get_memory_bytes()
            + self
                .encoded
                .as_ref()
                .map_or(0, EncodedPieces::get_byte_count)
    }

    /// Merges `runs`, in any order. Each one's ancestors on this file must be merged or be among
    /// `runs`. Runs that are merged already, or are not in `graph`, are ignored.
    pub fn merge_runs(&mut self, graph: &Graph, runs: &[SpliceRun]) {
        merge::merge_runs(self, graph, runs);
    }

    /// Selects `clock`, and decodes the snapshot if there is one.
    #[inline]
    pub(crate) fn select_version(&mut self, graph: &Graph, clock: Clock) {
        if let Some(encoded) = self.encoded.take() {
            self.tree =
                encoded.build_tree(std::mem::take(&mut self.tree.stretches), &mut self.content);
        }
        self.tree.select_version(graph, clock);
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
