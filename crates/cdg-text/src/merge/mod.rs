//! Decides how each run is merged.
//!
//! [`apply`] merges a run in place. That is the fastest way while few branches are concurrent,
//! but each merged branch spreads the text of the next one over more leaves. So long runs wait in
//! [`Fork`]s until a later run depends on them, and [`bulk`] merges many forks in one pass.

mod apply;
mod bulk;
mod compose;
mod composed;
mod deletion_sweep;
mod edits;
mod packed;
mod resolved;
mod transform;

use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

pub use self::apply::TreeWriter;
use self::bulk::Resolver;
use self::compose::Composer;
use self::composed::ComposedFork;
pub use self::edits::{EditTarget, apply_run};
pub use self::resolved::ResolvedForks;
use self::transform::Transformer;
use crate::snapshot::try_merge_into_blocks;
use crate::weave::Deferred;
use crate::{MergedWeave, SpliceRun};

/// Fewer edits are merged at once, because composing them would cost more than it saves.
const MIN_FORK_EDIT_COUNT: usize = if cfg!(test) { 3 } else { 12 };
const MIN_BULK_FORK_COUNT: usize = if cfg!(test) { 2 } else { 4 };
/// A composer's seeks take linear time, with a small factor, so longer forks merge in place.
const MAX_FORK_EDIT_COUNT: usize = 1 << 19;
/// A bulk merge rebuilds the tree, so it needs at least one edit for this many leaves.
const MAX_BULK_LEAVES_PER_EDIT: usize = if cfg!(test) { 20 } else { 1 };

/// A fork is not continued at a version that differs in more actors from the last checked one.
const MAX_CONTINUATION_ACTOR_COUNT: usize = 256;

/// Up to this many waiting actors are tested one by one. More are found from a version difference.
const MAX_SCANNED_ACTOR_COUNT: usize = if cfg!(test) { 3 } else { 384 };

/// A run and the clock of its parents.
type OrderedRun<'a> = (&'a SpliceRun, Clock);

/// Runs that each apply to the file as the previous one left it.
#[derive(Default)]
struct Fork<'a> {
    runs: Vec<OrderedRun<'a>>,
    edit_count: usize,
}

struct Scheduler<'a> {
    weave: &'a mut MergedWeave,
    graph: &'a Graph,
    /// In replay order. The waiting ones are pairwise concurrent, and the merged ones are empty.
    forks: Vec<Fork<'a>>,
    /// For each actor with waiting runs: their fork, and their sequence range.
    waiting: FxHashMap<ActorId, (usize, std::ops::Range<u32>)>,
    /// A version that includes no waiting run.
    checked_clock: Clock,
    transformer: Transformer,
}

/// Returns whether the actor of `previous` created `next` without merging anything in between.
fn is_same_segment(
    (previous, previous_clock): &OrderedRun<'_>,
    (next, next_clock): &OrderedRun<'_>,
) -> bool {
    previous.id.actor == next.id.actor
        && previous_clock.advance_by(next.id.sequence - previous.id.sequence) == *next_clock
}

fn count_edits(runs: &[OrderedRun<'_>]) -> usize {
    runs.iter().map(|(run, _)| run.body.get_edit_count()).sum()
}

pub fn merge_runs(weave: &mut MergedWeave, graph: &Graph, runs: &[SpliceRun]) {
    let order = graph.sort_for_replay(runs.iter().map(|run| run.id));
    let mut order = order.map(|(index, clock)| (&runs[index], clock)).peekable();
    let (mut edit_count, mut byte_count) = (0, 0);
    for run in runs {
        edit_count += run.body.get_edit_count();
        byte_count += run.body.get_byte_count();
    }
    while let Some((run, _)) = order.next_if(|&(run, clock)| {
        weave.contains_run(run.id) || try_merge_into_blocks(weave, graph, run, clock, edit_count)
    }) {
        edit_count -= run.body.get_edit_count();
    }
    if order.peek().is_none() {
        return;
    }
    weave.complete_tree();
    weave.content.reserve_bytes(byte_count);

    let mut scheduler = Scheduler {
        weave,
        graph,
        forks: Vec::new(),
        waiting: FxHashMap::default(),
        checked_clock: Clock::default(),
        transformer: Transformer::default(),
    };
    let (mut segment, is_new_weave) = (Vec::new(), scheduler.weave.tree.stretches.is_empty());
    for run in order {
        if !is_new_weave && scheduler.weave.contains_run(run.0.id) {
            continue;
        }
        scheduler.weave.delta_count += u64::from(run.0.count);
        if segment
            .last()
            .is_some_and(|last| !is_same_segment(last, &run))
        {
            scheduler.add_segment(&segment);
            segment.clear();
        }
        if segment.is_empty()
            && scheduler.waiting.is_empty()
            && scheduler.transformer.is_tracking(run.1)
        {
            scheduler.apply_in_place(&[run]);
        } else {
            segment.push(run);
        }
    }
    if !segment.is_empty() {
        scheduler.add_segment(&segment);
    }
    let remaining: Vec<_> = (0..scheduler.forks.len())
        .filter(|&index| !scheduler.forks[index].runs.is_empty())
        .collect();
    scheduler.merge_forks(&remaining);
}

impl<'a> Scheduler<'a> {
    fn add_segment(&mut self, runs: &[OrderedRun<'a>]) {
        let ((first, clock), (last, _)) = (runs[0], runs[runs.len() - 1]);
        let edit_count = count_edits(runs);
        if self.waiting.is_empty() && edit_count < MIN_FORK_EDIT_COUNT {
            return self.apply_in_place(runs);
        }
        let (required, is_cheap) = self.list_included_forks(clock, edit_count);
        let index = match required[..] {
            [index] if is_cheap && self.is_continuation(index, clock) => index,
            _ => {
                self.merge_forks(&required);
                self.checked_clock = clock;
                if edit_count < MIN_FORK_EDIT_COUNT {
                    return self.apply_in_place(runs);
                }
                self.forks.push(Fork::default());
                self.forks.len() - 1
            }
        };
        self.forks[index].runs.extend_from_slice(runs);
        self.forks[index].edit_count += edit_count;
        let (_, range) = self
            .waiting
            .entry(first.id.actor)
            .or_insert((index, first.id.sequence..first.id.sequence));
        range.end = last.id.sequence + last.count;
    }

    /// Lists the waiting forks that have a delta in `clock`, the parents of `edit_count` edits.
    /// Also returns whether that was cheap. Each actor that continues a fork adds to the cost.
    #[inline]
    fn list_included_forks(&self, clock: Clock, edit_count: usize) -> (Vec<usize>, bool) {
        let (mut indexes, mut changed_actor_count) = (Vec::new(), 0);
        if self.waiting.len() <= MAX_SCANNED_ACTOR_COUNT.min(4 * edit_count) {
            let is_included = |actor: ActorId, sequence| {
                self.graph.includes(clock, DeltaId::new(actor, sequence))
            };
            let included = self
                .waiting
                .iter()
                .filter(|(actor, (_, range))| is_included(**actor, range.start));
            indexes.extend(included.map(|(_, (index, _))| index));
        } else {
            self.graph
                .diff_clocks(self.checked_clock, clock, |actor, _, included_count| {
                    changed_actor_count += 1;
                    let fork = self
                        .waiting
                        .get(&actor)
                        .filter(|(_, range)| range.start < included_count);
                    indexes.extend(fork.map(|(index, _)| index));
                });
        }
        indexes.sort_unstable();
        indexes.dedup();
        (indexes, changed_actor_count <= MAX_CONTINUATION_ACTOR_COUNT)
    }

    /// Returns whether the file at `clock` is certainly as the fork `index` leaves it.
    fn is_continuation(&self, index: usize, clock: Clock) -> bool {
        let Some((last, parent_clock)) = self.forks[index].runs.last() else {
            return false;
        };
        let mut is_unchanged = true;
        self.graph.diff_clocks(
            parent_clock.advance_by(last.count),
            clock,
            |actor, from_count, to_count| {
                let end_sequence = match self.waiting.get(&actor) {
                    Some((_, range)) => range.end,
                    None => self.weave.tree.stretches.get_end_sequence(actor),
                };
                is_unchanged &= end_sequence <= from_count.min(to_count);
            },
        );
        is_unchanged
    }

    fn merge_forks(&mut self, indexes: &[usize]) {
        let mut forks: Vec<_> = indexes
            .iter()
            .map(|&index| std::mem::take(&mut self.forks[index]))
            .collect();
        for (run, _) in forks.iter().flat_map(|fork| &fork.runs) {
            self.waiting.remove(&run.id.actor);
        }
        // Forks arrive in any order, and selecting a distant version recounts most of the tree.
        forks.sort_by_cached_key(|fork| self.graph.get_fork_key(fork.runs[0].0.id));
        if forks.is_empty() {
            return;
        }
        self.weave.complete_tree();
        let edit_count: usize = forks.iter().map(|fork| fork.edit_count).sum();
        if forks.len() >= MIN_BULK_FORK_COUNT
            && self.weave.tree.get_leaf_count() <= edit_count * MAX_BULK_LEAVES_PER_EDIT
        {
            self.merge_in_bulk(&mut forks, edit_count);
        }
        forks
            .iter()
            .for_each(|fork| self.apply_in_place(&fork.runs));
    }

    /// Merges and removes `forks`, except those that are too large to compose.
    fn merge_in_bulk(&mut self, forks: &mut Vec<Fork<'_>>, edit_count: usize) {
        let mut resolver = Resolver::new(&self.weave.tree, edit_count);
        let mut composer = Composer::default();
        self.transformer.reset();
        forks.retain(|Fork { runs, .. }| {
            self.weave.tree.select_version(self.graph, runs[0].1);
            let file_length = self.weave.tree.get_text_length();
            let fork = ComposedFork::compose(&mut composer, runs, file_length);
            fork.map(|fork| resolver.resolve_fork(self.weave, runs, fork))
                .is_none()
        });
        self.weave.deferred = Some(Deferred::Forks(resolver.finish()));
    }

    fn apply_in_place(&mut self, runs: &[OrderedRun<'_>]) {
        self.weave.complete_tree();
        let MergedWeave {
            tree,
            content,
            invalid_deltas,
            ..
        } = self.weave;
        for &(run, parent_clock) in runs {
            let content = content.append_body(&run.body);
            let scalar_count = content.end - content.start;
            match self
                .transformer
                .transform_run(run, parent_clock, scalar_count)
            {
                Some((edits, clock)) => {
                    tree.exclude_from_alternate(self.graph, parent_clock);
                    let mut writer = TreeWriter::new(tree, run.id.actor).with_long_stretches();
                    edits::apply_edits(
                        &mut writer,
                        run,
                        edits.iter().copied(),
                        content,
                        invalid_deltas,
                    );
                    tree.stretches.set_clock(clock);
                }
                None => {
                    tree.select_parents(self.graph, parent_clock, run.id.actor);
                    apply_run(
                        &mut TreeWriter::new(tree, run.id.actor),
                        run,
                        content,
                        invalid_deltas,
                    );
                    tree.stretches.set_clock(parent_clock.advance_by(run.count));
                    self.transformer.restart(self.graph, tree);
                }
            }
        }
    }
}
