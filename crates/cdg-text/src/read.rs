//! Reads of a weave: text, provenance, differences and anchors.

use std::ops::Range;

use cdg_delta::split_at_scalar;
use cdg_graph::{Clock, DeltaId, Graph};
use smallvec::SmallVec;

use crate::content::ContentReader;
use crate::piece::{DeletionLists, Piece, Slice, Stamp};
use crate::stretches::{BASE_STRETCH, Stretches};
use crate::{Result, Weave};

/// Adjacent characters and the deltas that inserted them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub length: u32,
    /// The delta that inserted the first character, or `None` for base text.
    pub origin: Option<DeltaId>,
    /// Whether character `k` comes from `origin.advance_by(k)`. Otherwise all come from `origin`.
    pub is_typed: bool,
}

/// The deltas that deleted a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deleter {
    /// The delta that deleted the first character.
    pub id: DeltaId,
    /// The change of the sequence number from one character to the next: -1, 0 or 1.
    pub step: i32,
}

/// A deletion of all of a fragment, which revivals in its version have cancelled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CancelledDeletion {
    pub id: DeltaId,
    /// At least one, in no particular order. Of two that are not concurrent, the later may be missing.
    pub revivals: SmallVec<[DeltaId; 1]>,
}

/// Adjacent characters of a version, visible or deleted.
#[derive(Clone, Copy, Debug)]
pub struct Fragment<'a> {
    /// The number of visible characters before the fragment.
    pub offset: u32,
    pub span: Span,
    /// Where [`Weave::read_content`] finds the first character.
    pub content_start: u32,
    /// The deletions in effect, in no particular order. Empty for visible characters.
    pub deleters: &'a [Deleter],
    /// The other deletions in the version. They are in effect in the ancestors that lack their revivals.
    pub cancelled_deletions: &'a [CancelledDeletion],
}

/// A splice whose offset refers to the text after the preceding changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextChange {
    pub offset: u32,
    pub delete_count: u32,
    pub text: String,
}

#[inline]
fn get_span(stretches: &Stretches, slice: Slice) -> Span {
    let Stamp {
        stretch,
        index,
        step,
    } = slice.get_insertion();
    Span {
        length: slice.get_length(),
        origin: (stretch != BASE_STRETCH).then_some(stretches.get_delta(stretch, index)),
        is_typed: step != 0,
    }
}

#[inline(never)]
fn visit_slice_spans(stretches: &Stretches, slices: &[Slice], visit: &mut impl FnMut(Span)) {
    for &slice in slices {
        visit(get_span(stretches, slice))
    }
}

impl Weave {
    /// Returns the number of Unicode scalar values at `clock`.
    pub fn get_length(&mut self, graph: &Graph, clock: Clock) -> Result<u32> {
        self.select_version(graph, clock)?;
        Ok(self.tree.get_text_length())
    }

    pub fn read_text(&mut self, graph: &Graph, clock: Clock) -> Result<String> {
        self.read_range(graph, clock, 0..u32::MAX)
    }

    /// Returns the characters of `clock` that are in `range`.
    pub fn read_range(&mut self, graph: &Graph, clock: Clock, range: Range<u32>) -> Result<String> {
        self.read_with_spans(graph, clock, range, drop)
    }

    /// Does what [`Self::read_range`] and [`Self::visit_spans`] do, in one pass.
    pub fn read_with_spans(
        &mut self,
        graph: &Graph,
        clock: Clock,
        range: Range<u32>,
        mut visit: impl FnMut(Span),
    ) -> Result<String> {
        self.select_version(graph, clock)?;
        let end = range.end.min(self.tree.get_text_length());
        let mut reader = self.content.create_reader(end.saturating_sub(range.start));
        self.tree.visit_slices(range, |tree, slices| {
            reader.append_slices(slices);
            visit_slice_spans(&tree.stretches, slices, &mut visit);
        })?;
        reader.finish(&self.tree.storage)
    }

    /// Visits the visible characters in `range`, in order. Spans are not maximal.
    pub fn visit_spans(
        &mut self,
        graph: &Graph,
        clock: Clock,
        range: Range<u32>,
        mut visit: impl FnMut(Span),
    ) -> Result<()> {
        self.select_version(graph, clock)?;
        self.tree.visit_slices(range, |tree, slices| {
            visit_slice_spans(&tree.stretches, slices, &mut visit)
        })
    }

    /// Visits the characters that are inserted at `clock`, deleted ones included, in order.
    pub fn visit_fragments(
        &mut self,
        graph: &Graph,
        clock: Clock,
        visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        self.visit_range_fragments(graph, clock, 0..u32::MAX, visit)
    }

    /// As [`Self::visit_fragments`], for the visible characters in `range` and the deleted ones that
    /// are in it or at its ends.
    pub fn visit_range_fragments(
        &mut self,
        graph: &Graph,
        clock: Clock,
        range: Range<u32>,
        visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        self.select_version(graph, clock)?;
        self.visit_selected_fragments(range, |_, _, _| false, visit)
    }

    /// Visits the fragments of the selected version. `is_omitted` gets each piece with the counts of that
    /// version, and must be false for a visible one.
    pub(crate) fn visit_selected_fragments(
        &mut self,
        range: Range<u32>,
        is_omitted: impl Fn(&Piece, &DeletionLists, &[u16]) -> bool,
        mut visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        let (first_leaf, mut offset) = self.tree.find_preceding_leaf(range.start);
        let tree = &self.tree;
        for leaf in tree.list_leaves(first_leaf) {
            offset = tree.map_pieces(leaf, |pieces, deletions| {
                let stretches = &tree.stretches;
                let pieces = (pieces.iter())
                    .filter(|piece| !is_omitted(piece, deletions, &stretches.counts));
                visit_piece_fragments(stretches, deletions, offset, &range, pieces, &mut visit)
            })?;
            if offset > range.end {
                break;
            }
        }
        Ok(())
    }

    /// Returns the concatenated characters, visible or not, at `ranges` of [`Fragment::content_start`].
    pub fn read_content(&self, ranges: impl Iterator<Item = Range<u32>>) -> Result<String> {
        let mut reader = self.content.create_reader(0);
        ranges.for_each(|range| reader.append_range(range.start, range.len() as u32));
        reader.finish(&self.tree.storage)
    }

    /// Lists sorted ranges of the version `clock` whose fragments include all that the deltas outside
    /// its ancestor `other_clock` inserted or deleted.
    pub fn list_edited_ranges(
        &mut self,
        graph: &Graph,
        clock: Clock,
        other_clock: Clock,
    ) -> Result<Vec<Range<u32>>> {
        self.select_version(graph, clock)?;
        let leaves = self.tree.list_changed_leaves(graph, other_clock)?;
        let ranges = leaves
            .into_iter()
            .map(|leaf| self.tree.compute_text_range(leaf));
        Ok(ranges.collect())
    }

    /// Returns the changes that turn the text at `from` into the text at `to`.
    pub fn diff_versions(
        &mut self,
        graph: &Graph,
        from: Clock,
        to: Clock,
    ) -> Result<Vec<TextChange>> {
        self.select_version(graph, from)?;
        let tree = &mut self.tree;
        let (mut leaves, mut old_ranges) = (Vec::new(), Vec::new());
        for leaf in tree.list_changed_leaves(graph, to)? {
            let start = old_ranges.len();
            tree.visit_visible_ranges(leaf, |_, range| old_ranges.push(range))?;
            leaves.push((leaf, start..old_ranges.len()));
        }
        tree.select_version_with(graph, to, |_| {})?;
        let mut collector = ChangeCollector {
            changes: Vec::new(),
            inserted: self.content.create_reader(0),
            offset: 0,
        };
        for (mut leaf, mut indexes) in leaves {
            tree.record_decode(leaf)?;
            collector.offset = tree.compute_leaf_offset(tree.get_leaf(leaf));
            // The leaf may have been expanded into several.
            while !indexes.is_empty() {
                leaf = tree.visit_visible_ranges(leaf, |piece, range| {
                    if let Some(index) = indexes.next() {
                        collector.add_piece(piece, old_ranges[index].clone(), range);
                    }
                })?;
            }
        }
        let text = collector.inserted.finish(&tree.storage)?;
        let mut remaining_text = &text[..];
        let changes = collector
            .changes
            .into_iter()
            .map(|(offset, delete_count, insert_count)| {
                let text;
                (text, remaining_text) = split_at_scalar(remaining_text, insert_count as usize)
                    .expect("the text has all insertions");
                TextChange {
                    offset,
                    delete_count,
                    text: text.to_owned(),
                }
            });
        Ok(changes.collect())
    }

    /// Follows characters, each given as a version and an offset, to the version `to`. Returns for
    /// each the number of visible characters before it and whether it is visible, or `None` if the
    /// offset is out of range. The versions are selected in the order of `anchors`.
    pub fn map_anchors(
        &mut self,
        graph: &Graph,
        anchors: &[(Clock, u32)],
        to: Clock,
    ) -> Result<Vec<Option<(u32, bool)>>> {
        let mut characters = vec![None; anchors.len()];
        for (index, &(clock, offset)) in anchors.iter().enumerate() {
            if offset < self.get_length(graph, clock)? {
                characters[index] = Some(self.tree.seek_character(offset + 1)?);
            }
        }
        self.select_version(graph, to)?;
        let map_character = |character: Option<(_, Range<u16>)>| {
            let (position, Range { start, .. }) = character?;
            let offset = self.tree.scan_offsets().compute_offset(position, start) - 1;
            Some((
                offset,
                self.tree.get_visible_range(position).contains(&start),
            ))
        };
        Ok(characters.into_iter().map(map_character).collect())
    }
}

/// Lists those of `stamps` that the selected version has cancelled. Sets the fragment's `length` to 1 if one
/// of them has a delta for each character.
#[inline(never)]
fn list_cancelled_deletions(
    stretches: &Stretches,
    stamps: impl Iterator<Item = Stamp>,
    length: &mut u16,
) -> Vec<CancelledDeletion> {
    let deletions = stamps.filter_map(|stamp| {
        let revivals = stretches.list_revivals(stamp.stretch);
        revivals.first()?;
        if stamp.step != 0 {
            *length = 1;
        }
        let id = stretches.get_delta(stamp.stretch, stamp.index);
        Some(CancelledDeletion { id, revivals })
    });
    deletions.collect()
}

/// Visits the fragments in `range` of `pieces`, which start at `offset`. Returns the offset after
/// them, or any offset after `range`.
fn visit_piece_fragments<'a>(
    stretches: &Stretches,
    deletions: &DeletionLists,
    mut offset: u32,
    range: &Range<u32>,
    pieces: impl Iterator<Item = &'a Piece>,
    visit: &mut impl FnMut(Fragment<'_>),
) -> u32 {
    let (mut deleters, mut cancelled_deletions) = (SmallVec::<[_; 4]>::new(), Vec::new());
    for piece in pieces.filter(|piece| !piece.is_sentinel()) {
        if offset < range.start {
            let end = offset + deletions.get_visible_range(piece, &stretches.counts).len() as u32;
            if end < range.start {
                offset = end;
                continue;
            }
        }
        let inserted_length = piece.get_inserted_length(&stretches.counts);
        let mut start = 0;
        while start < inserted_length {
            // A fragment ends where the version cuts a deletion of one character for each delta.
            let mut length = inserted_length - start;
            deleters.clear();
            for deletion in deletions.list_deletions(piece) {
                let Stamp {
                    stretch,
                    index,
                    step,
                } = deletion.shift_by(start);
                let count = stretches.counts[stretch as usize];
                if index < count {
                    deleters.push(Deleter {
                        id: stretches.get_delta(stretch, index),
                        step: step.into(),
                    });
                }
                match step {
                    1 if index < count => length = length.min(count - index),
                    -1 if index >= count => length = length.min((index - count).saturating_add(1)),
                    _ => {}
                }
            }
            if stretches.has_derived_stretches() {
                let stamps = deletions.list_deletions(piece);
                let stamps = stamps.map(|stamp| stamp.shift_by(start));
                cancelled_deletions = list_cancelled_deletions(stretches, stamps, &mut length);
            }
            if deleters.is_empty() {
                if offset >= range.end {
                    return u32::MAX;
                }
                let boundary = if offset < range.start {
                    range.start
                } else {
                    range.end
                };
                length = (boundary - offset).min(length.into()) as u16;
            }
            if offset >= range.start {
                let slice = Slice::from_piece(piece, start..start + length);
                visit(Fragment {
                    offset,
                    span: get_span(stretches, slice),
                    content_start: slice.content_start,
                    deleters: &deleters,
                    cancelled_deletions: &cancelled_deletions,
                });
            }
            if deleters.is_empty() {
                offset += u32::from(length);
            }
            start += length;
        }
    }
    offset
}

struct ChangeCollector<'a> {
    /// The text offset, the delete count and the insert count of each change.
    changes: Vec<(u32, u32, u32)>,
    inserted: ContentReader<'a>,
    /// The tree offset of the next piece at the new version.
    offset: u32,
}

impl ChangeCollector<'_> {
    /// Adds `piece`, whose visible characters change from `old` to `new`.
    #[inline]
    fn add_piece(&mut self, piece: &Piece, old: Range<u16>, new: Range<u16>) {
        if old == new {
            return self.offset += new.len() as u32;
        }
        let mut bounds = [old.start, old.end, new.start, new.end];
        bounds.sort_unstable();
        for &[start, end] in bounds.array_windows() {
            let (length, is_visible) = (u32::from(end - start), new.contains(&start));
            if old.contains(&start) != is_visible && length > 0 {
                let offset = self.offset - 1;
                if self
                    .changes
                    .last()
                    .is_none_or(|&(start, _, insert_count)| start + insert_count != offset)
                {
                    self.changes.push((offset, 0, 0));
                }
                let (_, delete_count, insert_count) =
                    self.changes.last_mut().expect("a change was pushed");
                if is_visible {
                    self.inserted
                        .append_range(piece.content_start + u32::from(start), length);
                    *insert_count += length;
                } else {
                    *delete_count += length;
                }
            }
            self.offset += if is_visible { length } else { 0 };
        }
    }
}
