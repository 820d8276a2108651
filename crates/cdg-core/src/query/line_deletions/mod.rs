//! Finds the lines whose last change only deleted text, and which therefore has no visible character.
//!
//! Whitespace never counts, neither as inserted nor as deleted text.

mod rewritten;
mod shortenings;
mod visible;

use std::collections::BTreeSet;

use cdg_delta::FileId;
use cdg_graph::DeltaId;

use self::rewritten::{RewrittenLine, list_rewritten_lines, list_source_deletions};
pub use self::visible::LineDeletion;
use self::visible::scan_lines;
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    /// Lists, in ascending order, the last change of each line for which that is a deletion. The range
    /// counts scalars, and consists of whole lines. Without `length`, it runs to the end.
    pub fn list_line_deletions(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<LineDeletion>> {
        let (clock, state) = self.open_text_file(version, path)?;
        let file = state.entry.file;
        let (mut deletions, mut lines) =
            self.map_weave(&state, &[clock], |index, weave, offsets| {
                let offsets = offsets.get_map(weave, &index.graph, clock, crate::Unit::Scalar)?;
                let length = length.unwrap_or(offsets.get_unit_count().saturating_sub(offset));
                let range = offsets.convert_to_scalars(offset, length)?;
                Ok((
                    scan_lines(index, weave, clock, file, range.clone())?,
                    list_rewritten_lines(index, weave, clock, file, range)?,
                ))
            })?;
        lines.retain(|line| {
            let index = deletions.partition_point(|deletion| deletion.offset < line.range.start);
            (deletions.get(index)).is_none_or(|deletion| deletion.offset >= line.range.end)
        });
        self.find_source_deletions(version, file, &mut lines)?;
        // Git can repeat the edits of a branch that `version` does not include.
        let frontier = self.index.graph.get_frontier();
        if frontier[..] != *version {
            let is_unexplained =
                |line: &mut RewrittenLine| line.is_repeated_edit && line.deletion.is_none();
            let mut unexplained = Vec::from_iter(lines.extract_if(.., is_unexplained));
            self.find_source_deletions(&frontier, file, &mut unexplained)?;
            lines.append(&mut unexplained);
        }
        lines.retain(|line| line.deletion.is_some());
        if lines.is_empty() {
            return Ok(deletions);
        }
        lines.sort_by_key(|line| line.range.start);
        let text = self.read_file(version, path)?;
        let mut offsets = (0..)
            .zip(text.chars())
            .filter(|(_, character)| !character.is_whitespace());
        for line in lines {
            let deletion = line.deletion.expect("the other lines were removed");
            let offsets = offsets.by_ref().map(|(offset, _)| offset);
            let mut offsets = offsets
                .skip_while(|&offset| offset < line.range.start)
                .zip(0..);
            let position = offsets
                .find(|&(offset, count)| count == deletion.offset || offset + 1 == line.range.end);
            deletions.extend(position.map(|(offset, _)| LineDeletion { offset, ..deletion }));
        }
        deletions.sort_by_key(|deletion| deletion.offset);
        Ok(deletions)
    }

    /// Searches `file`, and every file that has a copy or the origin of a character of `lines`.
    fn find_source_deletions(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        lines: &mut [RewrittenLine],
    ) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let origins =
            BTreeSet::from_iter(lines.iter().flat_map(|line| line.origins.iter().copied()));
        let copies = (self.list_origins())
            .filter(|(.., origin)| origins.contains(&(origin.file, origin.character.delta)));
        let mut files = BTreeSet::from_iter(copies.map(|(target, ..)| target).chain([file]));
        files.extend(origins.iter().map(|&(file, _)| file));
        let clock = self.check_out(version)?;
        for file in files {
            let state = self.tree.find_last_state(file, &self.index);
            let Some(state) = state.filter(|state| state.entry.blob.is_none()) else {
                continue;
            };
            let found = self.map_weave(&state, &[clock], |index, weave, _| {
                list_source_deletions(index, weave, clock, file, lines)
            })?;
            for (line_index, deletion) in found {
                lines[line_index].add_candidate(&self.index, deletion);
            }
        }
        Ok(())
    }
}
