//! Finds text that the two sides of a merge have moved to different files.
//!
//! Either file may need its copy, so both stay, and each is a conflict.

use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::copies::RootIndex;
use super::join_ranges;
use super::lines::Lines;
use super::merge_sides::MergeSides;
use super::text_conflicts::{FileCheck, Overlap};
use crate::{Document, Result, Source};

/// The file from which the text came, and the files to which the target and the source have taken some.
type Candidate = (FileId, [FileId; 2]);

impl<S: Source> Document<S> {
    fn list_move_candidates(&self, sides: MergeSides) -> FxHashSet<Candidate> {
        let mut destinations = FxHashMap::<_, [FxHashSet<FileId>; 2]>::default();
        for (file, id, origin) in self.list_origins() {
            let [is_in_target, is_in_source] =
                [sides.target, sides.source].map(|side| self.index.graph.includes(side, id));
            if is_in_target != is_in_source && origin.thread.is_none() && origin.file != file {
                destinations.entry(origin.file).or_default()[usize::from(is_in_source)]
                    .insert(file);
            }
        }
        let pairs = destinations
            .iter()
            .flat_map(|(&old_file, [targets, sources])| {
                (targets.iter()).flat_map(move |&target| {
                    sources
                        .iter()
                        .map(move |&source| (old_file, [target, source]))
                })
            });
        pairs
            .filter(|(_, [target, source])| target != source)
            .collect()
    }

    /// Adds the conflicts of such text to `checks`. The tree must show the result of the merge, and `clock` is
    /// the union of `sides`.
    pub(super) fn check_concurrent_moves(
        &mut self,
        checks: &mut Vec<FileCheck>,
        sides: MergeSides,
        clock: Clock,
    ) -> Result<()> {
        let mut candidates = self.list_move_candidates(sides);
        candidates.retain(|(old_file, files)| {
            let mut claims = files
                .iter()
                .chain([old_file])
                .map(|&file| self.tree.find_claim(file));
            claims.all(|claim| claim.is_some_and(|state| state.entry.blob.is_none()))
        });
        let mut indexes = FxHashMap::default();
        for file in FxHashSet::from_iter(
            candidates
                .iter()
                .flat_map(|&(old_file, [target, source])| [old_file, target, source]),
        ) {
            let state = self.tree.find_state(file).expect("the file is visible");
            let (text, roots) = self.map_weave(&state, &[clock], |index, weave, _| {
                let text = weave.read_text(&index.graph, clock)?;
                Ok((
                    text,
                    RootIndex::read(index, (file, weave), [clock, Clock::default()])?,
                ))
            })?;
            indexes.insert(file, (state, text, roots));
        }
        let (graph, mut moves) = (
            &self.index.graph,
            FxHashMap::<_, Vec<(Range<u32>, [DeltaId; 2])>>::default(),
        );
        for (old_file, files) in candidates {
            for (file, other_file) in [(files[0], files[1]), (files[1], files[0])] {
                let [old, own, other] = [old_file, file, other_file].map(|file| &indexes[&file].2);
                let pairs = own
                    .list_shared_moves(other, old)
                    .filter(|(_, pair)| sides.joins_deltas(graph, pair));
                moves.entry(file).or_default().extend(pairs);
            }
        }
        for (file, mut pairs) in moves.into_iter().filter(|(_, pairs)| !pairs.is_empty()) {
            let (state, text, _) = &indexes[&file];
            pairs.sort_by_key(|(range, pair)| (range.start, *pair));
            let lines = Lines::new(text);
            let mut ranges = Vec::from_iter(
                pairs
                    .iter()
                    .map(|(range, _)| lines.get_range(&lines.find_lines(range))),
            );
            join_ranges(&mut ranges);
            let index = checks
                .iter()
                .position(|check| check.state.entry.file == file);
            let index = index.unwrap_or_else(|| {
                checks.push(FileCheck::new(state.clone()));
                checks.len() - 1
            });
            for range in ranges {
                let sides = Frontier::from_iter(
                    pairs[pairs.partition_point(|(other, _)| other.start < range.start)].1,
                );
                checks[index].add_overlap(Overlap {
                    range,
                    edits: sides.to_vec(),
                    sides,
                });
            }
        }
        Ok(())
    }
}
