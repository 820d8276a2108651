//! Reads of a weave: text, provenance, differences and anchors.

use std::ops::Range;

use cdg_delta::DecodeError;
use cdg_graph::{Clock, DeltaId, Graph};

use crate::MergedWeave;
use crate::content::{Content, convert_to_string};
use crate::piece::{DeletionLists, Piece, Stamp};
use crate::snapshot::BlockList;
use crate::stretches::{BASE_STRETCH, Stretches};
use crate::tree::{ChangedLeaf, PieceTree};
use crate::view::Slice;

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

/// Adjacent characters of a version, visible or deleted.
#[derive(Clone, Copy, Debug)]
pub struct Fragment<'a> {
    /// The number of visible characters before the fragment.
    pub offset: u32,
    pub span: Span,
    /// The deletions in the version, in no particular order. Empty for visible characters.
    pub deleters: &'a [Deleter],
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

impl MergedWeave {
    /// Returns the number of Unicode scalar values at `clock`.
    pub fn get_length(&mut self, graph: &Graph, clock: Clock) -> u32 {
        if let Some(length) = self.map_blocks(graph, clock, BlockList::compute_length) {
            return length;
        }
        self.prepare_read(graph, clock);
        self.view
            .as_ref()
            .map_or_else(|| self.tree.get_text_length(), |view| view.length)
    }

    pub fn read_text(&mut self, graph: &Graph, clock: Clock) -> String {
        if let Some(text) = self.map_blocks(graph, clock, BlockList::read_text) {
            return text;
        }
        let mut text = Vec::with_capacity(self.get_length(graph, clock) as usize + 32);
        self.visit_slices(graph, clock, 0..u32::MAX, |_, content, slice| {
            content.copy_text(slice.content_start, slice.get_length(), &mut text);
        });
        convert_to_string(text)
    }

    /// Visits the visible characters in `range`, in order. Spans are not maximal.
    pub fn visit_spans(
        &mut self,
        graph: &Graph,
        clock: Clock,
        range: Range<u32>,
        mut visit: impl FnMut(Span),
    ) {
        let result = self.map_blocks(graph, clock, |blocks, stretches| {
            blocks.visit_slices(stretches, range.clone(), |slice| {
                visit(get_span(stretches, slice))
            })
        });
        if result.is_none() {
            self.visit_slices(graph, clock, range, |tree, _, slice| {
                visit(get_span(&tree.stretches, slice))
            });
        }
    }

    #[inline]
    fn visit_slices(
        &mut self,
        graph: &Graph,
        clock: Clock,
        range: Range<u32>,
        mut visit: impl FnMut(&PieceTree, &Content, Slice),
    ) {
        let range = range.start..range.end.min(self.get_length(graph, clock));
        match &self.view {
            _ if range.is_empty() => {}
            Some(view) => view.visit_slices(range, |slice| visit(&self.tree, &self.content, slice)),
            None => self
                .tree
                .visit_slices(range, |tree, slice| visit(tree, &self.content, slice)),
        }
    }

    /// Visits the characters that are inserted at `clock`, deleted ones included, in order.
    pub fn visit_fragments(
        &mut self,
        graph: &Graph,
        clock: Clock,
        mut visit: impl FnMut(Fragment<'_>),
    ) {
        self.select_version(graph, clock);
        visit_piece_fragments(
            &self.tree.stretches,
            &self.tree.deletions,
            0,
            self.tree.list_pieces(),
            &mut visit,
        );
    }

    /// As [`Self::visit_fragments`], but may skip text that is far from the characters that the
    /// deltas outside `base` inserted or deleted. On both sides of each such character, the visit
    /// reaches at least to a visible span that satisfies `is_boundary`.
    pub fn visit_changed_fragments(
        &mut self,
        graph: &Graph,
        clock: Clock,
        base: Clock,
        is_boundary: impl Fn(Span) -> bool,
        mut visit: impl FnMut(Fragment<'_>),
    ) {
        let result =
            self.map_changed_blocks(graph, base, clock, |blocks, stretches, _, indexes| {
                let indexes =
                    blocks.expand_blocks(&indexes, &stretches.counts, |piece, range| {
                        is_boundary(get_span(stretches, Slice::from_piece(piece, range)))
                    })?;
                for (offset, pieces) in blocks.list_blocks(indexes) {
                    visit_piece_fragments(
                        stretches,
                        &blocks.deletions,
                        offset,
                        pieces.iter(),
                        &mut visit,
                    );
                }
                Ok(())
            });
        if result.is_some() {
            return;
        }
        self.select_version(graph, clock);
        let changed_leaves = self.tree.list_changed_leaves(graph, base);
        let leaves = self
            .tree
            .expand_leaves(changed_leaves, |tree, piece, range| {
                is_boundary(get_span(&tree.stretches, Slice::from_piece(piece, range)))
            });
        for (leaf, offset) in leaves {
            visit_piece_fragments(
                &self.tree.stretches,
                &self.tree.deletions,
                offset,
                self.tree.list_leaf_pieces(leaf),
                &mut visit,
            );
        }
    }

    /// Calls `read` with the snapshot's blocks at `to`, the counts of `from`, and the blocks that
    /// differ. Returns `None` if the tree must be used instead.
    fn map_changed_blocks<T>(
        &mut self,
        graph: &Graph,
        from: Clock,
        to: Clock,
        read: impl FnOnce(&mut BlockList, &Stretches, &[u16], Vec<usize>) -> Result<T, DecodeError>,
    ) -> Option<T> {
        let from_counts =
            self.map_blocks(graph, from, |_, stretches| Ok(stretches.counts.clone()))?;
        self.map_blocks(graph, to, |blocks, stretches| {
            let indexes = blocks.load_changed_blocks(stretches, &from_counts)?;
            indexes
                .map(|indexes| read(blocks, stretches, &from_counts, indexes))
                .transpose()
        })?
    }

    /// Returns the changes that turn the text at `from` into the text at `to`.
    pub fn diff_versions(&mut self, graph: &Graph, from: Clock, to: Clock) -> Vec<TextChange> {
        let changes = self.map_changed_blocks(
            graph,
            from,
            to,
            |blocks, stretches, from_counts, indexes| {
                let compare_piece = |piece: &Piece| {
                    let [old, new] = [from_counts, &stretches.counts]
                        .map(|counts| blocks.deletions.get_visible_range(piece, counts));
                    (*piece, old, new)
                };
                let leaves = blocks
                    .list_blocks(indexes)
                    .map(|(offset, pieces)| ChangedLeaf {
                        start: offset + 1,
                        pieces: pieces.iter().map(compare_piece).collect(),
                    });
                Ok(collect_changes(leaves, &blocks.content))
            },
        );
        if let Some(changes) = changes {
            return changes;
        }
        self.select_version(graph, from);
        collect_changes(
            self.tree.select_version_with_changes(graph, to),
            &self.content,
        )
    }

    /// Follows characters, each given as a version and an offset, to the version `to`. Returns for
    /// each the number of visible characters before it and whether it is visible, or `None` if the
    /// offset is out of range.
    pub fn map_anchors(
        &mut self,
        graph: &Graph,
        anchors: &[(Clock, u32)],
        to: Clock,
    ) -> Vec<Option<(u32, bool)>> {
        let locate_anchor = |&(clock, offset): &(Clock, u32)| {
            self.select_version(graph, clock);
            (offset < self.tree.get_text_length()).then(|| {
                let (position, range) = self.tree.seek_character(offset + 1);
                (position, range.start)
            })
        };
        let characters: Vec<_> = anchors.iter().map(locate_anchor).collect();
        self.select_version(graph, to);
        let map_character = |character: Option<(_, u16)>| {
            let (position, index) = character?;
            let range = self.tree.get_visible_range(position);
            let preceding_count = index.clamp(range.start, range.end) - range.start;
            Some((
                self.tree.compute_offset(position) - 1 + u32::from(preceding_count),
                range.contains(&index),
            ))
        };
        characters.into_iter().map(map_character).collect()
    }
}

fn visit_piece_fragments<'a>(
    stretches: &Stretches,
    deletions: &DeletionLists,
    mut offset: u32,
    pieces: impl Iterator<Item = &'a Piece>,
    visit: &mut impl FnMut(Fragment<'_>),
) {
    let mut deleters = Vec::new();
    for piece in pieces {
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
            let span = get_span(stretches, Slice::from_piece(piece, start..start + length));
            visit(Fragment {
                offset,
                span,
                deleters: &deleters,
            });
            if deleters.is_empty() {
                offset += span.length;
            }
            start += length;
        }
    }
}

fn collect_changes(
    changed_leaves: impl IntoIterator<Item = ChangedLeaf>,
    content: &Content,
) -> Vec<TextChange> {
    let mut changes: Vec<(u32, u32, Vec<u8>)> = Vec::new();
    let mut change_end = None;
    for leaf in changed_leaves {
        let mut offset = leaf.start;
        for (piece, old, new) in leaf.pieces {
            let mut bounds = [old.start, old.end, new.start, new.end];
            bounds.sort_unstable();
            for (start, length) in bounds
                .windows(2)
                .map(|pair| (pair[0], u32::from(pair[1] - pair[0])))
            {
                let (was_visible, is_visible) = (old.contains(&start), new.contains(&start));
                let end = offset + if is_visible { length } else { 0 };
                if was_visible != is_visible && length > 0 {
                    if change_end.replace(end) != Some(offset) {
                        changes.push((offset - 1, 0, Vec::new()));
                    }
                    let (_, delete_count, text) = changes.last_mut().expect("a change was pushed");
                    if is_visible {
                        content.copy_text(piece.content_start + u32::from(start), length, text);
                    } else {
                        *delete_count += length;
                    }
                }
                offset = end;
            }
        }
    }
    let convert_change = |(offset, delete_count, text)| TextChange {
        offset,
        delete_count,
        text: convert_to_string(text),
    };
    changes.into_iter().map(convert_change).collect()
}
