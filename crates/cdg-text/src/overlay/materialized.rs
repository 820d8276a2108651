//! The text and provenance of one version, independent of any weave.

use std::ops::Range;

use cdg_graph::{ActorId, DeltaId};

use super::patch::{PackedSpan, Patch};
use super::resolve::{Insertion, Resolution};
use crate::content::{MAX_CONTENT_LENGTH, convert_to_string};
use crate::piece::Piece;
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_value};
use crate::stretches::BASE_STRETCH;
use crate::tree::Position;
use crate::{Span, Weave};

const INDEX_INTERVAL: usize = if cfg!(test) { 3 } else { 256 };

pub struct MaterializedText {
    text: String,
    length: u32,
    /// Each span with its index in `actors`.
    spans: Vec<(PackedSpan, u32)>,
    /// The actor of each stretch of the weave, then of each patch.
    actors: Vec<ActorId>,
    /// The offset of every `INDEX_INTERVAL`-th span.
    offsets: Vec<u32>,
}

impl MaterializedText {
    /// Combines the selected version of `weave` with `patches`. Returns `None` if the result might
    /// exceed the maximum length.
    pub(super) fn new(weave: &Weave, patches: &[Patch], resolution: &Resolution) -> Option<Self> {
        let inserted_bytes: usize = patches.iter().map(|patch| patch.text.len()).sum();
        if inserted_bytes + weave.content.get_length() as usize > MAX_CONTENT_LENGTH as usize {
            return None;
        }
        let span_count: usize = patches
            .iter()
            .map(|patch| patch.spans.len() + patch.changes.len())
            .sum();
        let mut writer = Writer {
            weave,
            patches,
            insertions: &resolution.insertions,
            text: Vec::with_capacity(inserted_bytes + weave.tree.get_text_length() as usize + 32),
            spans: Vec::with_capacity(span_count),
        };
        writer.write_all(resolution);

        let (mut offsets, mut length) = (Vec::new(), 0);
        for group in writer.spans.chunks(INDEX_INTERVAL) {
            offsets.push(length);
            length += group.iter().map(|(span, _)| span.get_length()).sum::<u32>();
        }
        let stretches = weave.tree.stretches.list_stretches().iter();
        let starts = stretches
            .map(|stretch| stretch.start)
            .chain(patches.iter().map(|patch| patch.fork.start));
        Some(Self {
            text: convert_to_string(writer.text),
            length,
            spans: writer.spans,
            actors: starts.map(|start| start.actor).collect(),
            offsets,
        })
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.spans[..]) + size_of_val(&self.actors[..])
    }

    /// Returns the number of Unicode scalar values.
    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Visits the characters in `range`, in order. Spans are not maximal.
    #[inline]
    pub fn visit_spans(&self, range: Range<u32>, mut visit: impl FnMut(Span)) {
        if range.start >= range.end.min(self.length) {
            return;
        }
        let group = self
            .offsets
            .partition_point(|&offset| offset <= range.start)
            - 1;
        let mut end = self.offsets[group];
        for &(mut span, actor) in &self.spans[group * INDEX_INTERVAL..] {
            let start = end;
            end += span.get_length();
            if start < range.start || end > range.end {
                if start >= range.end {
                    return;
                }
                if end <= range.start {
                    continue;
                }
                let clipped_start = start.max(range.start);
                span = span.get_part(clipped_start - start, end.min(range.end) - clipped_start);
            }
            let origin = DeltaId::new(self.actors[actor as usize], span.sequence);
            visit(Span {
                length: span.get_length(),
                origin: (actor != BASE_STRETCH).then_some(origin),
                is_typed: span.is_typed(),
            });
        }
    }
}

struct Writer<'a> {
    weave: &'a Weave,
    patches: &'a [Patch],
    /// Those that are not written yet.
    insertions: &'a [Insertion],
    text: Vec<u8>,
    spans: Vec<(PackedSpan, u32)>,
}

impl Writer<'_> {
    fn write_all(&mut self, resolution: &Resolution) {
        let tree = &self.weave.tree;
        let mut piece_starts = &resolution.piece_starts[1..];
        for (pieces, visible_lengths) in tree.list_leaves(Position { leaf: 0, index: 1 }) {
            for index in crate::tree::list_visible_indexes(visible_lengths) {
                let (piece, piece_start) = (&pieces[index], piece_starts[index]);
                let mut visible = 0..visible_lengths[index];
                if visible.end != piece.length {
                    visible = tree
                        .deletions
                        .get_visible_range(piece, &tree.stretches.counts);
                }
                let [mut start, end] =
                    [visible.start, visible.end].map(|offset| piece_start + u32::from(offset));
                loop {
                    start = resolution.deleted.find_index(start..end, false);
                    if start == end {
                        break;
                    }
                    let next_insertion = self.write_insertions(start);
                    let part_end = resolution
                        .deleted
                        .find_index(start..end.min(next_insertion), true);
                    self.write_piece(piece, start - piece_start, part_end - start);
                    start = part_end;
                }
            }
            piece_starts = &piece_starts[pieces.len()..];
        }
        self.write_insertions(u32::MAX);
    }

    /// Writes `length` characters of `piece` from `start`.
    #[inline(always)]
    fn write_piece(&mut self, piece: &Piece, start: u32, length: u32) {
        let stamp = piece.get_insertion().shift_by(start as u16);
        let origin = self
            .weave
            .tree
            .stretches
            .get_delta(stamp.stretch, stamp.index);
        let span = PackedSpan::new(origin.sequence, length, stamp.step != 0);
        self.spans.push((span, stamp.stretch));
        self.weave
            .content
            .copy_text(piece.content_start + start, length, &mut self.text);
    }

    /// Writes the insertions before the character at `character_index`. Returns the index of the
    /// next one.
    #[inline(always)]
    fn write_insertions(&mut self, character_index: u32) -> u32 {
        let stretch_count = self.weave.tree.stretches.counts.len() as u32;
        while let Some((insertion, remaining)) = self.insertions.split_first() {
            if insertion.character_index > character_index {
                return insertion.character_index;
            }
            self.insertions = remaining;
            self.prefetch_insertions();
            let patch = &self.patches[insertion.patch as usize];
            let [previous, change] =
                [1, 0].map(|distance| patch.changes[insertion.change as usize - distance]);
            let spans = &patch.spans[previous.span_end as usize..change.span_end as usize];
            self.spans.extend(
                spans
                    .iter()
                    .map(|&span| (span, stretch_count + insertion.patch)),
            );
            self.text.extend_from_slice(
                &patch.text[previous.text_end as usize..change.text_end as usize],
            );
        }
        u32::MAX
    }

    /// Neighboring insertions come from different patches, too many for the hardware to prefetch.
    #[inline(always)]
    fn prefetch_insertions(&self) {
        let Some(distant) = self.insertions.get(2 * PREFETCH_DISTANCE) else {
            return;
        };
        prefetch_value(&self.patches[distant.patch as usize].changes[distant.change as usize]);
        let near = &self.insertions[PREFETCH_DISTANCE];
        let patch = &self.patches[near.patch as usize];
        let change = &patch.changes[near.change as usize];
        prefetch_value(&patch.spans[change.span_end as usize - 1]);
        prefetch_value(&patch.text[change.text_end as usize - 1]);
    }
}
