//! All characters of a merged file, and which side of the merge has inserted and deleted them.

use std::ops::Range;

use cdg_client::Document;
use cdg_core::CharacterSpan;
use cdg_delta::FileId;
use cdg_graph::{DeltaId, Graph};

use crate::error::Result;

/// Adjacent characters of one delta. All offsets and lengths count Unicode scalar values.
pub struct Fragment {
    /// The number of visible characters before it.
    pub offset: u64,
    pub delta: DeltaId,
    /// Its part of the text that `delta` inserted.
    pub delta_range: Range<u64>,
    pub deleters: Vec<DeltaId>,
    /// For each side, whether it contains `delta`.
    pub is_inserted: [bool; 2],
    /// For each side, whether it contains one of `deleters`.
    is_deleted: [bool; 2],
}

impl Fragment {
    pub fn is_visible(&self) -> bool {
        self.deleters.is_empty()
    }

    pub fn is_visible_in(&self, side: usize) -> bool {
        self.is_inserted[side] && !self.is_deleted[side]
    }

    pub fn get_length(&self) -> u64 {
        self.delta_range.end - self.delta_range.start
    }
}

pub struct MergedFile {
    pub id: FileId,
    pub fragments: Vec<Fragment>,
    /// The visible text.
    pub characters: Vec<char>,
    /// The ascending offsets at which the visible lines start, and then the length of the text.
    line_boundaries: Vec<u64>,
}

impl MergedFile {
    pub fn read(
        document: &mut Document,
        merged: &[DeltaId],
        path: &str,
        sides: [&[DeltaId]; 2],
    ) -> Result<Self> {
        let mut line_boundaries = vec![0];
        let text = document.read_file(merged, path)?;
        for line in text.split_inclusive('\n') {
            let start = line_boundaries[line_boundaries.len() - 1];
            line_boundaries.push(start + line.chars().count() as u64);
        }
        let id = document.map_file(merged, path, |reader| Ok(reader.get_entry().file))?;
        let spans = document.list_fragments(merged, path)?;
        let graph = document.get_graph();
        let side_clocks = sides
            .map(|tips| Vec::from_iter(tips.iter().filter_map(|tip| graph.get_delta_clock(*tip))));
        let contains_any = |deltas: &[DeltaId]| {
            side_clocks.each_ref().map(|clocks| {
                (deltas.iter())
                    .any(|delta| clocks.iter().any(|clock| graph.includes(*clock, *delta)))
            })
        };
        let create_fragment = |(span, deleters): (CharacterSpan, Vec<DeltaId>)| {
            let start = u64::from(span.character.offset);
            Fragment {
                offset: span.offset,
                delta: span.character.delta,
                delta_range: start..start + span.length,
                is_inserted: contains_any(&[span.character.delta]),
                is_deleted: contains_any(&deleters),
                deleters,
            }
        };
        Ok(Self {
            id,
            fragments: spans.into_iter().map(create_fragment).collect(),
            characters: text.chars().collect(),
            line_boundaries,
        })
    }

    pub fn is_line_boundary(&self, offset: u64) -> bool {
        self.line_boundaries.binary_search(&offset).is_ok()
    }

    pub fn get_length(&self) -> u64 {
        self.line_boundaries[self.line_boundaries.len() - 1]
    }

    /// Returns the delta that inserted the visible character at `offset`.
    pub fn get_delta_at(&self, offset: u64) -> DeltaId {
        let fragments = &self.fragments;
        fragments[fragments.partition_point(|fragment| fragment.offset <= offset) - 1].delta
    }
}

pub fn are_concurrent(graph: &Graph, left: DeltaId, right: DeltaId) -> bool {
    !graph.is_ancestor(left, right) && !graph.is_ancestor(right, left)
}
