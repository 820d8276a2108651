//! Random access to the history of a version, without sorting its millions of entries.

use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashSet;

use crate::{Document, Result, Source};

/// The entries of [`Document::list_history`] for [`crate::HistoryFilter::All`].
#[derive(Default)]
pub struct Timeline {
    /// For each actor, the last sequence number of each of its entries.
    actors: Vec<(ActorId, Vec<u32>)>,
    max_depth: u64,
}

impl Timeline {
    pub fn get_entry_count(&self) -> usize {
        self.actors
            .iter()
            .map(|(_, sequences)| sequences.len())
            .sum()
    }

    /// Returns the number of entries that end at or before the delta `id`, by causal depth and ID.
    pub fn count_entries_through(&self, graph: &Graph, id: DeltaId) -> usize {
        let key = (graph.get_depth(id), id);
        self.count_entries(|other| (graph.get_depth(other), other) <= key)
            .sum()
    }

    /// Returns the last delta of the entry at `index`.
    pub fn find_entry(&self, graph: &Graph, index: usize) -> Option<DeltaId> {
        let count_below = |depth| self.count_entries(move |id| graph.get_depth(id) < Some(depth));
        let mut depths = 0..self.max_depth + 1;
        while depths.start + 1 < depths.end {
            let middle = depths.start.midpoint(depths.end);
            depths = match count_below(middle).sum::<usize>() <= index {
                true => middle..depths.end,
                false => depths.start..middle,
            };
        }
        let next_ids = (self.actors.iter().zip(count_below(depths.start))).filter_map(
            |((actor, sequences), count)| Some(DeltaId::new(*actor, *sequences.get(count)?)),
        );
        let mut ids =
            Vec::from_iter(next_ids.filter(|&id| graph.get_depth(id) == Some(depths.start)));
        ids.sort_unstable();
        ids.get(index - count_below(depths.start).sum::<usize>())
            .copied()
    }

    /// Returns for each actor the length of the prefix of its entries that `is_counted`.
    fn count_entries(&self, is_counted: impl Fn(DeltaId) -> bool) -> impl Iterator<Item = usize> {
        self.actors.iter().map(move |(actor, sequences)| {
            let is_counted = |&sequence: &u32| is_counted(DeltaId::new(*actor, sequence));
            match [sequences.first(), sequences.last()].map(|end| end.is_some_and(is_counted)) {
                [_, true] => sequences.len(),
                [false, _] => 0,
                _ => sequences.partition_point(is_counted),
            }
        })
    }
}

impl<S: Source> Document<S> {
    /// Joins the entries of `timeline` that one write to a file has only because parts of its text have
    /// origins. No disk had the states between them.
    pub fn join_restored_text(&self, timeline: &mut Timeline) {
        let runs = &self.index.runs;
        let mut inner_ends = FxHashSet::default();
        for run in (self.list_origins()).filter_map(|(_, id, _)| runs.find_record(id)) {
            let DeltaId { actor, sequence } = run.get_id();
            let ends = [sequence.checked_sub(1), Some(run.get_end_sequence() - 1)];
            for end in ends.into_iter().flatten() {
                let is_same_write = |sequence| {
                    (runs.find_record(DeltaId::new(actor, sequence))).is_some_and(|other| {
                        sequence < other.get_end_sequence()
                            && (other.file, other.message) == (run.file, run.message)
                    })
                };
                if is_same_write(end) && is_same_write(end + 1) {
                    inner_ends.insert(DeltaId::new(actor, end));
                }
            }
        }
        for (actor, sequences) in &mut timeline.actors {
            // The version can end within a write.
            let last = sequences.last().copied();
            sequences.retain(|&end| {
                Some(end) == last || !inner_ends.contains(&DeltaId::new(*actor, end))
            });
        }
    }

    pub fn build_timeline(&mut self, version: &[DeltaId]) -> Result<Timeline> {
        let clock = self.get_clock(version)?;
        let (graph, runs, mut actors) = (&self.index.graph, &self.index.runs, Vec::new());
        graph.diff_clocks(Clock::default(), clock, |actor, _, end| {
            let messages = runs.list_messages(actor, 0..end).iter();
            let records = runs.list_actor_runs(actor, 0..end);
            let ends = (messages.flat_map(|&sequence| [sequence, sequence + 1]))
                .chain(records.map(|record| record.get_id().sequence))
                .chain([end]);
            let mut sequences = Vec::from_iter(ends.filter_map(|end| end.checked_sub(1)));
            sequences.sort();
            sequences.dedup();
            actors.push((actor, sequences));
        });
        let depths = version.iter().filter_map(|&id| graph.get_depth(id));
        Ok(Timeline {
            actors,
            max_depth: depths.max().unwrap_or(0),
        })
    }
}
