//! The base and the sides of a conflict.

use std::ops::Range;
use std::sync::Arc;

use cdg_graph::DeltaId;
use cdg_text::TextChange;
use serde::Serialize;

use crate::query::lines::Lines;
use crate::query::merge_sides::intersect_clocks;
use crate::{Conflict, Document, Result, Source, Unit};

/// Lines count from 1. They and the texts are set only for an overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ConflictDetail {
    pub line: Option<usize>,
    /// The conflicting lines as they merged.
    pub merged: Option<String>,
    /// Those lines in the common ancestors of the sides.
    pub base: Option<String>,
    pub sides: Vec<ConflictSide>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ConflictSide {
    /// The side's last conflicting delta.
    pub delta: DeltaId,
    pub message: DeltaId,
    pub author: Arc<str>,
    pub branch: Arc<str>,
    /// The number of the first line in the version `delta`.
    pub line: Option<usize>,
    pub text: Option<String>,
}

/// Returns the line number and the text that `range` of `lines` has after `changes`.
fn apply_changes(lines: &Lines<'_>, range: &Range<u32>, changes: &[TextChange]) -> (usize, String) {
    let (mut line, mut text) = (lines.find_line(range.start) + 1, String::new());
    let (mut shift, mut offset) = (0u32, range.start);
    for change in changes {
        let start = change.offset.wrapping_add(shift);
        let end = start + change.delete_count;
        shift = shift
            .wrapping_add(change.delete_count)
            .wrapping_sub(change.text.chars().count() as u32);
        if start > range.end {
            break;
        }
        line -= lines.find_line(end.min(range.start)) - lines.find_line(start.min(range.start));
        if end < range.start {
            line += change.text.matches('\n').count();
        } else {
            text.extend([lines.get_text(offset..start.max(offset)), &change.text]);
            offset = end.min(range.end);
        }
    }
    (line, text + lines.get_text(offset..range.end))
}

impl<S: Source> Document<S> {
    /// Describes `conflict`, which was listed at `version` in `unit`.
    pub fn describe_conflict(
        &mut self,
        version: &[DeltaId],
        conflict: &Conflict,
        unit: Unit,
    ) -> Result<ConflictDetail> {
        let (mut sides, mut clocks) = (Vec::new(), Vec::new());
        for &delta in conflict.deltas.iter() {
            let header = self.get_run_structure(delta)?;
            clocks.push(self.get_clock(&[delta])?);
            sides.push(ConflictSide {
                delta,
                message: self.index.get_cause(delta),
                author: header.author,
                branch: header.branch,
                line: None,
                text: None,
            });
        }
        let Some((offset, length)) = conflict.offset.zip(conflict.length) else {
            return Ok(ConflictDetail {
                sides,
                ..ConflictDetail::default()
            });
        };
        let base = intersect_clocks(&mut self.index.graph, &clocks)?;
        let (clock, state) = self.open_text_file(version, &conflict.path)?;
        self.map_weave(
            &state,
            &[&clocks[..], &[clock]].concat(),
            |index, weave, offsets| {
                let graph = &index.graph;
                let range = offsets
                    .get_map(weave, graph, clock, unit)?
                    .convert_to_scalars(offset, length)?;
                let text = weave.read_text(graph, clock)?;
                let (lines, mut sides) = (Lines::new(&text), sides.clone());
                for (side, &side_clock) in sides.iter_mut().zip(&clocks) {
                    let changes = weave.diff_versions(graph, clock, side_clock)?;
                    (side.line, side.text) = Some(apply_changes(&lines, &range, &changes)).unzip();
                }
                Ok(ConflictDetail {
                    line: Some(lines.find_line(range.start) + 1),
                    base: Some(
                        apply_changes(&lines, &range, &weave.diff_versions(graph, clock, base)?).1,
                    ),
                    merged: Some(lines.get_text(range).to_owned()),
                    sides,
                })
            },
        )
    }
}
