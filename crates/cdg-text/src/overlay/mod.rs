//! Reads the merge of many forks without adding them to the weave.
//!
//! A version's text and provenance need no tombstones, and most of the cost of a merge is in those.
//! So each fork is reduced to a [`patch`], which needs only its runs and can be built while other
//! forks are still downloading. [`resolve`] locates the patches' changes in the unchanged weave, and
//! [`materialized`] combines the two. The weave merges the same runs later, if an edit or another
//! version needs them.

mod bit_set;
mod forks;
mod materialized;
mod patch;
mod patch_builder;
mod piece_table;
mod resolve;

use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

use self::forks::Fork;
pub use self::forks::TipForks;
pub use self::materialized::MaterializedText;
use self::patch::Patch;
use self::resolve::Resolution;
use crate::{SpliceRun, Weave};

/// The patch of each actor's latest fork on one file.
#[derive(Default)]
pub struct Overlay {
    patches: FxHashMap<ActorId, Patch>,
    byte_count: usize,
}

impl Overlay {
    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count
    }

    /// Adds `runs` to their actors' patches. A run that does not continue a patch replaces it.
    pub fn add_runs(&mut self, graph: &Graph, mut runs: Vec<SpliceRun>) {
        runs.sort_by_key(|run| (run.id.actor, run.id.sequence));
        for runs in runs.chunk_by(|left, right| left.id.actor == right.id.actor) {
            let actor = runs[0].id.actor;
            let previous = self.patches.remove(&actor);
            self.byte_count -= previous.as_ref().map_or(0, Patch::get_memory_bytes);
            if let Some(patch) = extend_patch(graph, previous, runs) {
                self.byte_count += patch.get_memory_bytes();
                self.patches.insert(actor, patch);
            }
        }
    }

    /// Drops each patch that is not exactly one of `tips`.
    pub fn retain_forks(&mut self, tips: &TipForks) {
        self.patches
            .retain(|actor, patch| tips.forks.get(actor) == Some(&patch.fork));
        self.byte_count = self.patches.values().map(Patch::get_memory_bytes).sum();
    }

    /// Returns whether the actor of `id` has a patch.
    pub fn has_patch(&self, id: DeltaId) -> bool {
        self.patches.contains_key(&id.actor)
    }

    /// Does the part of [`Self::materialize_text`] that later patches do not affect.
    pub fn prepare_weave(weave: &mut Weave, graph: &Graph) {
        weave.select_version(graph, Clock::default());
        weave.tree.index_touches();
    }

    /// Returns the file at `clock`, whose runs are `tips` and runs that `weave` has merged.
    /// Returns `None` if one of `tips` has no patch, or has an edit that is out of range.
    pub fn materialize_text(
        mut self,
        tips: &TipForks,
        weave: &mut Weave,
        graph: &Graph,
        clock: Clock,
    ) -> Option<MaterializedText> {
        self.retain_forks(tips);
        if self.patches.len() < tips.forks.len() {
            return None;
        }
        let mut patches: Vec<_> = self.patches.into_values().collect();
        // Selecting a distant version recounts most of the tree.
        patches.sort_by_cached_key(|patch| graph.get_fork_key(patch.fork.start));
        weave.select_version(graph, patches.first()?.fork.parent_clock);
        weave.check_intact().ok()?;
        let resolution = Resolution::resolve_patches(&mut weave.tree, graph, &patches)?;
        weave.select_version(graph, clock);
        MaterializedText::new(weave, &patches, &resolution)
    }
}

/// Returns the patch of the last fork in `previous` followed by `runs`, all of one actor.
fn extend_patch(graph: &Graph, mut previous: Option<Patch>, runs: &[SpliceRun]) -> Option<Patch> {
    let (mut fork, mut start) = (previous.as_ref().map(|patch| patch.fork), 0);
    for (index, run) in runs.iter().enumerate() {
        let next = Fork::from_run(graph, run.id, run.count)?;
        fork = fork.and_then(|fork| fork.join(next));
        if fork.is_none() {
            (fork, previous, start) = (Some(next), None, index);
        }
    }
    patch_builder::build_patch(fork?, previous, &runs[start..])
}
