//! The weave's life cycle: creation, merging and snapshots.

use bytes::Bytes;
use cdg_delta::{DecodeError, RunBody};
use cdg_graph::{Clock, DeltaId, Graph};

use crate::content::Content;
use crate::merge::{self, ResolvedForks};
use crate::snapshot::{self, BlockList, BlockSource};
use crate::stretches::{RESERVED_STRETCH_COUNT, Stretch, Stretches};
use crate::tree::{PieceTree, Requester, TreeBuilder};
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
    Snapshot(BlockList),
    Forks(ResolvedForks),
}

/// Every version of one file.
///
/// All calls on one value must pass the same [`Graph`], which may grow between them. A read
/// requires that the version's runs on this file are merged. A weave that was decoded from a
/// snapshot may also hold runs that the graph lacks.
pub struct MergedWeave {
    pub(crate) tree: PieceTree,
    pub(crate) content: Content,
    pub(crate) deferred: Option<Deferred>,
    /// Set only together with [`Deferred::Forks`].
    pub(crate) view: Option<View>,
    pub(crate) invalid_deltas: Vec<DeltaId>,
    pub(crate) delta_count: u64,
    pub(crate) damage: Option<DecodeError>,
}

impl MergedWeave {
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
            delta_count: 0,
            damage: None,
        }
    }

    /// Returns whether the run `id`, which is on this file, is merged.
    #[inline]
    pub fn contains_run(&self, id: DeltaId) -> bool {
        id.sequence < self.tree.stretches.get_end_sequence(id.actor)
    }

    /// Returns the number of merged deltas.
    pub fn get_delta_count(&self) -> u64 {
        self.delta_count
    }

    /// Returns whether `graph` has every merged run.
    pub fn is_within_graph(&self, graph: &Graph) -> bool {
        let stretches = &self.tree.stretches.list_stretches()[RESERVED_STRETCH_COUNT..];
        stretches.iter().all(|&Stretch { start, length }| {
            graph.contains(start.advance_by(u32::from(length) - 1))
        })
    }

    /// Returns the number of characters, deleted ones included.
    pub fn get_character_count(&self) -> u32 {
        match &self.deferred {
            Some(Deferred::Snapshot(blocks)) => blocks.character_count,
            _ => self.content.get_length(),
        }
    }

    /// Lists merged deltas that had no effect because they were out of range. Of a range of
    /// adjacent keystrokes, only the first 64 are listed.
    pub fn list_invalid_deltas(&self) -> &[DeltaId] {
        &self.invalid_deltas
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        let deferred_bytes = match &self.deferred {
            Some(Deferred::Snapshot(blocks)) => blocks.get_memory_bytes(),
            Some(Deferred::Forks(forks)) => forks.get_memory_bytes(),
            None => 0,
        };
        let view_bytes = self.view.as_ref().map_or(0, View::get_memory_bytes);
        self.tree.get_memory_bytes() + self.content.get_memory_bytes() + deferred_bytes + view_bytes
    }

    /// As [`Self::get_memory_bytes`], but includes the snapshot blocks that are read on demand.
    pub fn get_total_bytes(&self) -> usize {
        let unread_bytes = match &self.deferred {
            Some(Deferred::Snapshot(blocks)) => blocks.estimate_unread_bytes(),
            _ => 0,
        };
        self.get_memory_bytes() + unread_bytes
    }

    /// Merges `runs`. Each one's ancestors on this file must be merged, or precede it in
    /// `runs`. Runs that are merged already, or are not in `graph`, are ignored.
    /// The character count must stay within [`crate::MAX_CONTENT_LENGTH`].
    pub fn merge_runs(&mut self, graph: &Graph, runs: &[SpliceRun]) {
        merge::merge_runs(self, graph, runs);
    }

    /// Makes the tree complete and selects `clock` in it.
    #[inline]
    pub fn select_version(&mut self, graph: &Graph, clock: Clock) {
        self.complete_tree();
        self.tree
            .select_version_for(graph, clock, Requester::Reader);
    }

    #[inline]
    pub(crate) fn complete_tree(&mut self) {
        if self.deferred.is_some() {
            self.build_tree();
        }
    }

    #[cold]
    fn build_tree(&mut self) {
        self.view = None;
        let mut builder = TreeBuilder::new(std::mem::take(&mut self.tree.stretches));
        let mut lists = std::mem::take(&mut self.tree.deletions);
        match self.deferred.take().expect("pieces are deferred") {
            Deferred::Snapshot(blocks) => {
                match blocks.drain_pieces(|pieces| builder.push_pieces(pieces)) {
                    Ok(parts) => (self.content, lists) = parts,
                    Err(error) => return self.mark_damaged(error),
                }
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
            (Some(Deferred::Forks(forks)), None) => {
                self.tree.stretches.select_version(graph, clock, |_| {});
                self.view = Some(View::new(clock, forks.list_slices(&self.tree)));
            }
            _ => self.select_version(graph, clock),
        }
    }

    /// Calls `read` with the snapshot's blocks at `clock`. Returns `None` if the weave has none, or
    /// if they turn out to be damaged.
    pub(crate) fn map_blocks<T>(
        &mut self,
        graph: &Graph,
        clock: Clock,
        read: impl FnOnce(&mut BlockList, &Stretches) -> Result<T, DecodeError>,
    ) -> Option<T> {
        let Some(Deferred::Snapshot(blocks)) = &mut self.deferred else {
            return None;
        };
        self.tree.stretches.select_version(graph, clock, |change| {
            blocks.invalidate_stretch(change.stretch)
        });
        read(blocks, &self.tree.stretches)
            .map_err(|error| self.mark_damaged(error))
            .ok()
    }

    #[cold]
    pub(crate) fn mark_damaged(&mut self, error: DecodeError) {
        *self = Self {
            damage: self.damage.take().or(Some(error)),
            ..Self::new("")
        };
    }

    /// Fails if a read or a merge has found the snapshot damaged. Every result since that call began
    /// is then arbitrary, and must be computed again from a new weave.
    pub fn check_intact(&self) -> Result<(), DecodeError> {
        self.damage.clone().map_or(Ok(()), Err)
    }

    /// Encodes the weave as checksummed blocks, independent of the replica. Blocks that later
    /// merges do not affect keep their bytes, so a store can share them between snapshots. Fails if
    /// the weave was decoded from a damaged snapshot.
    pub fn encode_snapshot(&self) -> Result<Vec<Bytes>, DecodeError> {
        self.check_intact()?;
        snapshot::encode_weave(self)
    }

    /// Reads the index of a snapshot. The other blocks are read and verified when they are needed,
    /// so call [`Self::check_intact`] before using any result. Without `has_base_text`, a character
    /// that no delta inserted counts as damage.
    pub fn decode_snapshot(
        source: Box<dyn BlockSource>,
        has_base_text: bool,
    ) -> Result<Self, DecodeError> {
        snapshot::decode_weave(source, has_base_text)
    }
}
