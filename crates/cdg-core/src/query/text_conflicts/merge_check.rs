//! The three-way check of the text files that both sides of a merge changed.

use std::ops::Range;

use cdg_graph::{Clock, DeltaId, Frontier};

use super::duplicates::find_duplicates;
use super::edit_map::EditMap;
use super::overlaps::{Overlap, find_merge_edits};
use super::three_way::find_conflicting_lines;
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, intersect_clocks};
use crate::tree::FileState;
use crate::{Document, FileReader, Result, Source};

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
    /// Returns `None` if the merged text is that of one side.
    fn check_merge(&mut self, sides: MergeSides, base: Clock) -> Result<Option<FileCheck>> {
        let (graph, clock, state) = (&self.index.graph, self.clock, self.state);
        let weave = self.get_weave();
        let base_text = weave.read_text(graph, base)?;
        let source_text = weave.read_text(graph, sides.source)?;
        let source_changes = weave.diff_versions(graph, sides.source, clock)?;
        let target_text = weave.read_text(graph, sides.target)?;
        let target_changes = weave.diff_versions(graph, sides.target, clock)?;
        if (target_changes.is_empty() && source_text == base_text)
            || (source_changes.is_empty() && target_text == base_text)
        {
            return Ok(None);
        }
        let merged_text = weave.read_text(graph, clock)?;
        let (merged, side_texts) = (Lines::new(&merged_text), [&target_text[..], &source_text]);
        let duplicates = find_duplicates(
            &merged,
            side_texts,
            [target_changes, source_changes],
            |range| {
                let mut ids = Vec::<DeltaId>::new();
                if !range.is_empty() {
                    weave.visit_spans(graph, clock, range, |span| ids.extend(span.origin))?;
                }
                Ok(ids.into_iter().min())
            },
        )?;
        let (mut text, mut offset) = (String::new(), 0);
        for duplicate in &duplicates {
            text.push_str(merged.get_text(offset..duplicate.start));
            offset = duplicate.end;
        }
        text.push_str(&merged_text[merged.get_byte_offset(offset)..]);
        let lines = Lines::new(&text);
        let regions = Vec::from_iter(
            find_conflicting_lines(&base_text, side_texts, &text)
                .iter()
                .map(|range| lines.get_range(range)),
        );
        if regions.is_empty() {
            text = String::new();
        }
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
                let spans = edits.list_edits(&lines.find_lines(&range));
                Overlap {
                    range,
                    sides: find_merge_edits(&index.graph, spans, sides, versions),
                }
            };
            Ok(check.regions.iter().map(convert_region).collect())
        })
    }
}
