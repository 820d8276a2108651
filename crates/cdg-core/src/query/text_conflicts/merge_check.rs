//! The three-way check of the text files that both sides of a merge changed.

use std::ops::Range;

use cdg_graph::{Clock, Frontier};

use super::duplicates::{Insertions, find_duplicates};
use super::edit_map::EditMap;
use super::overlaps::{Overlap, find_nearest_effects, list_merge_edits};
use super::replacements::{
    Replacement, apply_replacements, list_replacements, select_replacements,
};
use super::three_way::find_conflicting_lines;
use crate::query::join_ranges;
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, intersect_clocks};
use crate::tree::FileState;
use crate::{Document, FileReader, Result, Source};

/// The unchanged lines on each side of a change that a line diff may align it with.
const CONTEXT_LINE_COUNT: usize = 128;

pub(crate) struct FileCheck {
    pub state: FileState,
    /// The second copies of equal changes, sorted.
    pub duplicates: Vec<Range<u32>>,
    /// The merged text without `duplicates`, or nothing if there are no `regions`.
    pub text: String,
    /// The conflicting lines of `text`.
    pub regions: Vec<Range<u32>>,
}

impl FileCheck {
    /// Converts an offset in `text` to one in the text that still has the duplicates.
    fn restore_offset(&self, mut offset: u32) -> u32 {
        for duplicate in &self.duplicates {
            if duplicate.start < offset {
                offset += duplicate.len() as u32;
            }
        }
        offset
    }
}

impl FileReader<'_> {
    /// Returns `None` if only one side changed the text.
    fn check_merge(&mut self, sides: MergeSides, base: Clock) -> Result<Option<FileCheck>> {
        let (graph, clock, state) = (&self.index.graph, self.clock, self.state);
        let weave = self.get_weave();
        let to_target = list_replacements(weave, graph, clock, sides.target)?;
        let to_source = list_replacements(weave, graph, clock, sides.source)?;
        let to_base = list_replacements(weave, graph, clock, base)?;
        if (to_target.is_empty() && to_source == to_base)
            || (to_source.is_empty() && to_target == to_base)
        {
            return Ok(None);
        }
        let merged_text = weave.read_text(graph, clock)?;
        let merged = Lines::new(&merged_text);
        let replacements = to_target.iter().chain(&to_source).chain(&to_base);
        let mut windows = Vec::from_iter(replacements.map(|replacement| {
            let lines = merged.find_lines(&replacement.range);
            merged.get_range(
                &(lines.start.saturating_sub(CONTEXT_LINE_COUNT)
                    ..merged.get_count().min(lines.end + CONTEXT_LINE_COUNT)),
            )
        }));
        join_ranges(&mut windows);
        let (mut deletions, mut regions, mut deleted_count) = (Vec::new(), Vec::new(), 0);
        for window in windows {
            let [base, target, source] = [&to_base, &to_target, &to_source]
                .map(|replacements| apply_replacements(&merged, &window, replacements));
            let window_text = merged.get_text(window.clone());
            if (source == base && target == window_text)
                || (target == base && source == window_text)
            {
                continue;
            }
            let replacements = [&to_target, &to_source]
                .map(|replacements| select_replacements(replacements, &window));
            let duplicates = find_duplicates(
                &merged,
                window.start,
                [&target, &source],
                replacements,
                graph,
                |range| {
                    let (mut insertions, mut end) = (Insertions::new(), range.start);
                    if !range.is_empty() {
                        weave.visit_spans(graph, clock, range, |span| {
                            end += span.length;
                            if let Some(delta) = span.origin {
                                insertions
                                    .entry(delta)
                                    .or_default()
                                    .push(end - span.length..end);
                            }
                        })?;
                    }
                    insertions.values_mut().for_each(join_ranges);
                    Ok(insertions)
                },
            )?;
            let start = window.start - deleted_count;
            deleted_count += duplicates
                .iter()
                .map(|range| range.len() as u32)
                .sum::<u32>();
            deletions.extend(duplicates.into_iter().map(|range| Replacement {
                range,
                text: String::new(),
            }));
            let text = apply_replacements(&merged, &window, &deletions);
            let lines = Lines::new(&text);
            for region in find_conflicting_lines(&base, [&target, &source], &text) {
                regions.push(
                    start + lines.get_start(region.start)..start + lines.get_start(region.end),
                );
            }
        }
        let text = match regions.is_empty() {
            true => String::new(),
            false => apply_replacements(
                &merged,
                &merged.get_range(&(0..merged.get_count())),
                &deletions,
            ),
        };
        let duplicates = deletions
            .into_iter()
            .map(|deletion| deletion.range)
            .collect();
        Ok(Some(FileCheck {
            state: state.clone(),
            duplicates,
            text,
            regions,
        }))
    }
}

impl<S: Source> Document<S> {
    /// Checks those of `states` whose text both `sides` changed. `clock` is the union of `sides`.
    pub(in crate::query) fn check_text_files(
        &mut self,
        mut states: Vec<FileState>,
        sides: MergeSides,
        clock: Clock,
    ) -> Result<Vec<FileCheck>> {
        states.retain(|state| self.may_have_overlaps(state));
        if states.is_empty() {
            return Ok(Vec::new());
        }
        let base = intersect_clocks(&mut self.index.graph, &[sides.source, sides.target])?;
        let checks =
            self.map_text_files(states, clock, |reader| reader.check_merge(sides, base))?;
        Ok(checks.into_iter().flatten().collect())
    }

    /// Returns the regions of `check` in the version `clock`, which still has the duplicates.
    pub(in crate::query) fn list_checked_overlaps(
        &mut self,
        check: &FileCheck,
        versions: &[Frontier; 2],
        sides: MergeSides,
        clock: Clock,
    ) -> Result<Vec<Overlap>> {
        self.map_weave(&check.state, &[clock], |index, weave, _| {
            let text = weave.read_text(&index.graph, clock)?;
            let lines = Lines::new(&text);
            let edits = EditMap::build(weave, &index.graph, clock, &lines)?;
            let convert_region = |region: &Range<u32>| {
                let range = check.restore_offset(region.start)..check.restore_offset(region.end);
                let effects = find_nearest_effects(
                    &index.graph,
                    &edits,
                    &lines,
                    &lines.find_lines(&range),
                    sides,
                );
                Overlap {
                    range,
                    sides: list_merge_edits(&index.graph, effects, versions),
                }
            };
            Ok(check.regions.iter().map(convert_region).collect())
        })
    }
}
