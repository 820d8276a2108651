//! The base and the sides of a conflict.

use std::sync::Arc;

use cdg_graph::DeltaId;
use serde::Serialize;

use super::replacements::{Replacement, apply_replacements, list_replacements};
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

/// Returns the number that the line at `offset` has after `replacements`.
fn find_line_number(lines: &Lines<'_>, offset: u32, replacements: &[Replacement]) -> usize {
    let mut line = lines.find_line(offset) + 1;
    for Replacement { range, text } in replacements
        .iter()
        .take_while(|replacement| replacement.range.start < offset)
    {
        line -= lines.find_line(range.end.min(offset)) - lines.find_line(range.start);
        if range.end < offset {
            line += text.matches('\n').count();
        }
    }
    line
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
                    let replacements = list_replacements(weave, graph, clock, side_clock)?;
                    side.line = Some(find_line_number(&lines, range.start, &replacements));
                    side.text = Some(apply_replacements(&lines, &range, &replacements));
                }
                Ok(ConflictDetail {
                    line: Some(lines.find_line(range.start) + 1),
                    base: Some(apply_replacements(
                        &lines,
                        &range,
                        &list_replacements(weave, graph, clock, base)?,
                    )),
                    merged: Some(lines.get_text(range).to_owned()),
                    sides,
                })
            },
        )
    }
}
