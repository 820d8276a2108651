//! Finds the lines that one side has moved within a file, while the other moved or deleted them.
//!
//! A move is a deletion and an insertion, so two moves give two copies, and a move undoes a
//! concurrent deletion. Users need not have touched the same line for that: a diff of two swapped
//! lines moves either of them.
//!
//! Of concurrent moves, the one with the greatest [`Rank`] wins. A deletion wins over a move that one
//! save made, but not over a later paste: the deletion may be the first half of such a paste.
//! Of moves to one position the first in the text wins, because the engine may delete the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_client::Document;
use cdg_delta::FileId;
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use super::insertions::DuplicateInsertions;
use super::merged_file::{Fragment, MergedFile, are_concurrent};
use crate::error::Result;
use crate::ranges::merge_ranges;

/// Bounds the copies of one character that are compared pairwise.
const MAX_COPY_COUNT: usize = 64;

/// The file and the delta in which text was first written.
type Root = (FileId, DeltaId);
/// The number of pastes that led to a copy, its causal depth and its delta. A further move never
/// lowers it, so a copy that has won against another cannot lose to that one afterwards.
type Rank = (usize, Option<u64>, DeltaId);

/// One occurrence of some characters of a [`Root`].
#[derive(Clone, Copy)]
struct TextCopy<'a> {
    fragment: &'a Fragment,
    /// In the merged text, if the fragment is visible.
    offset: u64,
    length: u64,
}

/// Lists the ranges to delete from the merged text, besides those of `insertions`.
pub fn find_duplicates(
    document: &mut Document,
    file: &MergedFile,
    insertions: &DuplicateInsertions,
) -> Result<Vec<Range<u64>>> {
    let mut ranges = Vec::new();
    for copies in group_copies(document, file)? {
        let mut class = CopyClass {
            document,
            file,
            copies: &copies,
            insertions,
        };
        for copy in &copies {
            if class.is_redundant(copy)? {
                ranges.push(copy.offset..copy.offset + copy.length);
            }
        }
    }
    // Deleting a part of a moved block would corrupt it.
    let mut blocks = Vec::new();
    for range in merge_ranges(ranges) {
        let mut is_block = true;
        for offset in [range.start, range.end] {
            is_block &= file.is_line_boundary(offset)
                && ([0, file.get_length()].contains(&offset)
                    || !is_one_save(
                        document,
                        file.get_delta_at(offset - 1),
                        file.get_delta_at(offset),
                    )?);
        }
        blocks.extend(is_block.then_some(range));
    }
    Ok(blocks)
}

/// Lists all copies of each range of text that only one side has moved.
fn group_copies<'a>(document: &Document, file: &'a MergedFile) -> Result<Vec<Vec<TextCopy<'a>>>> {
    let mut roots = FxHashMap::<Root, (bool, Vec<(u64, &Fragment)>)>::default();
    for fragment in &file.fragments {
        let (_, _, attribution) = document.get_cause(fragment.delta)?;
        let origin = attribution.and_then(|attribution| attribution.origin.as_ref());
        let (root, start) = origin.map_or(((file.id, fragment.delta), 0), |origin| {
            (
                (origin.file, origin.character.delta),
                origin.character.offset,
            )
        });
        let (is_moved, fragments) = roots.entry(root).or_default();
        *is_moved |= origin.is_some() && fragment.is_inserted != [true; 2];
        fragments.push((u64::from(start) + fragment.delta_range.start, fragment));
    }
    let mut groups = Vec::new();
    for (_, fragments) in roots.into_values().filter(|(is_moved, _)| *is_moved) {
        let ends = fragments
            .iter()
            .flat_map(|(start, fragment)| [*start, start + fragment.get_length()]);
        let (boundaries, mut copies) = (BTreeSet::from_iter(ends), BTreeMap::<_, Vec<_>>::new());
        for (start, fragment) in fragments {
            let offsets = boundaries.range(start..=start + fragment.get_length());
            for (part_start, part_end) in offsets.clone().zip(offsets.skip(1)) {
                copies.entry(part_start).or_default().push(TextCopy {
                    fragment,
                    offset: fragment.offset + part_start - start,
                    length: part_end - part_start,
                });
            }
        }
        groups.extend(
            copies
                .into_values()
                .filter(|copies| (2..=MAX_COPY_COUNT).contains(&copies.len())),
        );
    }
    Ok(groups)
}

fn is_one_save(document: &mut Document, left: DeltaId, right: DeltaId) -> Result<bool> {
    Ok(left.actor == right.actor
        && document.get_run_header(left)?.time_ms == document.get_run_header(right)?.time_ms)
}

/// All copies of one range of text.
struct CopyClass<'a> {
    document: &'a mut Document,
    file: &'a MergedFile,
    copies: &'a [TextCopy<'a>],
    insertions: &'a DuplicateInsertions,
}

impl<'a> CopyClass<'a> {
    fn is_visible(&self, copy: &TextCopy<'_>) -> bool {
        let deletions = &self.insertions.deletions;
        let next = deletions.get(deletions.partition_point(|range| range.end <= copy.offset));
        copy.fragment.is_visible() && next.is_none_or(|range| copy.offset < range.start)
    }

    /// Returns whether a concurrent, visible copy precedes `copy` with no unchanged text between them.
    fn follows_copy(&self, copy: &TextCopy<'_>) -> bool {
        let (graph, fragments) = (self.document.get_graph(), &self.file.fragments);
        let find_index = |offset| fragments.partition_point(|fragment| fragment.offset < offset);
        self.copies.iter().any(|other| {
            other.offset < copy.offset
                && self.is_visible(other)
                && are_concurrent(graph, other.fragment.delta, copy.fragment.delta)
                && !fragments[find_index(other.offset)..find_index(copy.offset)]
                    .iter()
                    .any(|fragment| fragment.is_visible() && fragment.is_inserted == [true; 2])
        })
    }

    fn is_redundant(&mut self, copy: &TextCopy<'a>) -> Result<bool> {
        let fragment = copy.fragment;
        let other_side = (0..2).find(|side| !fragment.is_inserted[*side]);
        let Some(other_side) = other_side.filter(|_| self.is_visible(copy)) else {
            return Ok(false);
        };
        if self.follows_copy(copy) {
            return Ok(true);
        }
        for other in self.copies {
            if self.is_visible(other)
                && are_concurrent(
                    self.document.get_graph(),
                    other.fragment.delta,
                    fragment.delta,
                )
                && self.compute_rank(other.fragment)? > self.compute_rank(fragment)?
                && !self.follows_copy(other)
            {
                return Ok(true);
            }
        }
        if self
            .copies
            .iter()
            .any(|other| other.fragment.is_visible_in(other_side))
        {
            return Ok(false);
        }
        let mut source = Some(fragment);
        while let Some(moved) = source.filter(|source| !source.is_inserted[other_side]) {
            source = self.find_source(moved)?;
        }
        // The deletion of a duplicate is not a user's deletion.
        Ok(source.is_some_and(|source| !self.insertions.deltas.contains(&source.delta)))
    }

    /// Returns the copy that was deleted by the save which inserted `fragment`.
    fn find_source(&mut self, fragment: &Fragment) -> Result<Option<&'a Fragment>> {
        for TextCopy {
            fragment: source, ..
        } in self.copies
        {
            for &deleter in &source.deleters {
                if source.delta != fragment.delta
                    && self
                        .document
                        .get_graph()
                        .is_ancestor(source.delta, fragment.delta)
                    && is_one_save(self.document, deleter, fragment.delta)?
                {
                    return Ok(Some(source));
                }
            }
        }
        Ok(None)
    }

    fn compute_rank(&mut self, fragment: &Fragment) -> Result<Rank> {
        let mut paste_count = 0;
        for TextCopy {
            fragment: earlier, ..
        } in self.copies
        {
            let is_included = self
                .document
                .get_graph()
                .is_ancestor(earlier.delta, fragment.delta);
            paste_count += usize::from(is_included && self.find_source(earlier)?.is_none());
        }
        let depth = self.document.get_graph().get_depth(fragment.delta);
        Ok((paste_count, depth, fragment.delta))
    }
}
