//! The two versions of a merge, and the deltas that only one of them contains.

use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Frontier, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Document, Result, Source};

/// The creation and the renames of one file, with the path that each has set.
type PathWrites = Vec<(DeltaId, Arc<str>)>;

#[derive(Clone, Copy)]
pub(super) struct MergeSides {
    pub target: Clock,
    pub source: Clock,
}

impl MergeSides {
    /// Returns the clock of `side`, where the target is 0, and then that of the other.
    pub fn get_clocks(self, side: usize) -> [Clock; 2] {
        [side, 1 - side].map(|side| [self.target, self.source][side])
    }

    /// Returns whether neither version contains all of `ids`, so that the merge brings them together.
    pub fn joins_deltas(self, graph: &Graph, ids: &[DeltaId]) -> bool {
        [self.target, self.source]
            .into_iter()
            .all(|clock| ids.iter().any(|&id| !graph.includes(clock, id)))
    }
}

pub(super) fn are_concurrent(graph: &Graph, [first, second]: [DeltaId; 2]) -> bool {
    !graph.is_ancestor(first, second) && !graph.is_ancestor(second, first)
}

/// Returns whether one of `candidates` descends from all `sides`.
pub(super) fn has_common_descendant(
    graph: &Graph,
    sides: &[DeltaId],
    candidates: &[DeltaId],
) -> bool {
    let mut clocks = candidates
        .iter()
        .filter_map(|&id| graph.get_delta_clock(id));
    clocks.any(|clock| sides.iter().all(|&side| graph.includes(clock, side)))
}

/// Returns the version of the deltas that all `clocks` contain.
pub(super) fn intersect_clocks(graph: &mut Graph, clocks: &[Clock]) -> Result<Clock> {
    let mut common = clocks.first().copied().unwrap_or_default();
    for &other in clocks.iter().skip(1) {
        let mut exclusive_ids = Vec::new();
        graph.diff_clocks(other, common, |actor, other_count, count| {
            exclusive_ids.extend((other_count < count).then(|| DeltaId::new(actor, other_count)));
        });
        let Some(root) = exclusive_ids
            .into_iter()
            .min_by_key(|&id| graph.get_depth(id))
        else {
            continue;
        };
        // Both versions contain the parents of `root`, so the actors before those need no visit.
        let (parents, mut ids) = (
            graph
                .get_parent_clock(root)
                .expect("the delta was ingested"),
            Vec::new(),
        );
        graph.diff_clocks(parents, common, |actor, _, count| {
            let count = count.min(graph.get_included_count(other, actor));
            ids.extend(
                count
                    .checked_sub(1)
                    .map(|sequence| DeltaId::new(actor, sequence)),
            );
        });
        let later = graph.get_clock(&graph.reduce_frontier(&ids))?;
        common = graph.join_clocks(parents, later);
    }
    Ok(common)
}

impl<S: Source> Document<S> {
    /// Returns the version of the deltas that both `first` and `second` contain.
    pub fn intersect_versions(
        &mut self,
        first: &[DeltaId],
        second: &[DeltaId],
    ) -> Result<Frontier> {
        let clocks = [self.get_clock(first)?, self.get_clock(second)?];
        let (graph, mut ids) = (&mut self.index.graph, Vec::new());
        let common = intersect_clocks(graph, &clocks)?;
        graph.diff_clocks(Clock::default(), common, |actor, _, count| {
            ids.push(DeltaId::new(actor, count - 1))
        });
        Ok(graph.reduce_frontier(&ids))
    }

    /// Lists, for each of `sides`, the files that it has changed concurrently with the other.
    fn list_side_files(&mut self, sides: [&[DeltaId]; 2]) -> Result<[FxHashSet<FileId>; 2]> {
        let (first, second) = (self.get_clock(sides[0])?, self.get_clock(sides[1])?);
        let numbers = self.index.diff_files(first, second);
        Ok(numbers.map(|numbers| {
            numbers
                .into_iter()
                .map(|number| self.index.files[number].id)
                .collect()
        }))
    }

    /// Lists the paths in `merged` of the text files that both `sides` have edited.
    pub fn list_merged_paths(
        &mut self,
        merged: &[DeltaId],
        sides: [&[DeltaId]; 2],
    ) -> Result<Vec<Arc<str>>> {
        let [first, second] = self.list_side_files(sides)?;
        self.check_out(merged)?;
        let mut states = self
            .tree
            .select_states(first.intersection(&second).copied());
        states.retain(|state| self.may_have_overlaps(state));
        Ok(states.into_iter().map(|state| state.entry.path).collect())
    }

    /// Lists the files to which concurrent renames in `merged` give different paths, if one of `sides`
    /// has changed them concurrently with the other.
    pub fn list_competing_renames(
        &mut self,
        merged: &[DeltaId],
        sides: [&[DeltaId]; 2],
    ) -> Result<Vec<(FileId, PathWrites)>> {
        let [first, second] = self.list_side_files(sides)?;
        let (clock, graph) = (self.get_clock(merged)?, &self.index.graph);
        let files = first.union(&second).filter_map(|&file| {
            let register = &self.index.files.find_record(file)?.path;
            let latest = register.list_writes(graph, clock);
            let writes = register.list_past_writes(graph, clock);
            (latest.iter().any(|(_, path)| *path != latest[0].1))
                .then(|| (file, writes.cloned().collect()))
        });
        Ok(files.collect())
    }

    /// Lists the groups of two or more creations in `sides` that have one path, if one of `sides`
    /// has changed a file of the group concurrently with the other.
    pub fn list_repeated_creations(&mut self, sides: [&[DeltaId]; 2]) -> Result<Vec<Vec<DeltaId>>> {
        let changed_files = self.list_side_files(sides)?;
        let clock = self.get_clock(&sides.concat())?;
        let mut groups = FxHashMap::<&str, Vec<DeltaId>>::default();
        for record in self.index.files.list_records() {
            if let FileId::Created(creation) = record.id
                && self.index.graph.includes(clock, creation)
                && let Some(path) = record.path.list_values().next()
            {
                groups.entry(path).or_default().push(creation);
            }
        }
        let is_changed = |creation: &DeltaId| {
            changed_files
                .iter()
                .any(|files| files.contains(&FileId::Created(*creation)))
        };
        let groups = groups.into_values();
        Ok(groups
            .filter(|group| group.len() > 1 && group.iter().any(is_changed))
            .collect())
    }
}
