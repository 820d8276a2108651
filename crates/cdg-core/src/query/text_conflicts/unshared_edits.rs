//! Finds the files in which a merge of one side has rewritten text that the other side knows.
//!
//! The IDs of such text are misleading, so its whole file needs the evidence of its history. A merge that has
//! only deleted duplicates which the other side never had is, for that side, like any other edit.

use cdg_delta::FileId;
use cdg_graph::DeltaId;

use super::excerpts::{MergedText, count_inserted_characters};
use super::later_edits::list_revivals;
use crate::query::merge_sides::{MergeSides, intersect_clocks};
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    /// Lists those files among the ones that both `sides` have changed. `sides` are the clocks of `versions`.
    /// It may move the tree.
    pub(in crate::query) fn list_merge_edited_files(
        &mut self,
        versions: [&[DeltaId]; 2],
        sides: MergeSides,
    ) -> Result<Vec<FileId>> {
        let (index, [target_files, source_files]) = (
            &self.index,
            self.index.diff_files(sides.target, sides.source),
        );
        let records = (target_files.intersection(&source_files)).map(|&file| &index.files[file]);
        let records = records.filter(|record| {
            (record.merge_writes.list_editing_records().iter().rev()).any(|&id| {
                index.graph.includes(sides.target, id) != index.graph.includes(sides.source, id)
            })
        });
        let (files, mut edited_files) =
            (Vec::from_iter(records.map(|record| record.id)), Vec::new());
        if files.is_empty() {
            return Ok(edited_files);
        }
        let base = intersect_clocks(&mut self.index.graph, &[sides.target, sides.source])?;
        let clock = self.check_out(&versions.concat())?;
        for file in files {
            let Some(state) = self.tree.compute_state(file, &self.index) else {
                continue;
            };
            let is_edited = self.map_weave(&state, &[clock], |index, weave, _| {
                let (graph, record) = (
                    &index.graph,
                    index
                        .files
                        .find_record(file)
                        .expect("the file has a record"),
                );
                let is_by_merge =
                    |id| !graph.includes(base, id) && record.is_merge_write(graph, clock, id);
                let (mut text, mut is_found) = (MergedText::new(weave, graph, clock, base)?, false);
                for range in text.list_edited_ranges(base)? {
                    text.visit_fragments(range, |fragment| {
                        let get_count = |actor| graph.get_included_count(base, actor);
                        is_found = is_found
                            || (list_revivals(&fragment).chain(fragment.span.origin))
                                .any(is_by_merge)
                            || (fragment
                                .deleters
                                .iter()
                                .any(|deleter| is_by_merge(deleter.id))
                                && count_inserted_characters(fragment.span, get_count) > 0);
                    })?;
                }
                Ok(is_found)
            })?;
            edited_files.extend(is_edited.then_some(file));
        }
        Ok(edited_files)
    }
}
