//! The text and provenance of one version, independent of any weave.

use std::ops::Range;

use cdg_graph::{ActorId, DeltaId};

use super::patch::{PackedSpan, Patch};
use super::resolve::{Insertion, Resolution};
use crate::content::MAX_CONTENT_LENGTH;
use crate::piece::Piece;
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_value};
use crate::stretches::BASE_STRETCH;
use crate::tree::Position;
use crate::{Span, Weave};

/// Blocks this small are built in the CPU cache, and reuse the memory that other files' weaves free.
const MIN_BLOCK_SPAN_COUNT: usize = if cfg!(test) { 3 } else { 256 };

struct Block {
    offset: u32,
    text: Box<str>,
    /// Each span with its index in `actors`.
    spans: Box<[(PackedSpan, u32)]>,
}

pub struct MaterializedText {
    blocks: Vec<Block>,
    length: u32,
    /// The actor of each stretch of the weave, then of each patch.
    actors: Vec<ActorId>,
}

impl MaterializedText {
    /// Combines the selected version of `weave` with `patches`. Returns `None` if the result might
    /// exceed the maximum length.
    pub(super) fn new(weave: &Weave, patches: &[Patch], resolution: &Resolution) -> Option<Self> {
        let inserted_bytes: usize = patches.iter().map(|patch| patch.text.len()).sum();
        if inserted_bytes + weave.content.get_length() as usize > MAX_CONTENT_LENGTH as usize {
            return None;
        }
        let mut writer = Writer {
            weave,
            patches,
            insertions: &resolution.insertions,
            text: Vec::new(),
            spans: Vec::new(),
            blocks: Vec::new(),
            length: 0,
        };
        writer.write_all(resolution);
        let stretches = weave.tree.stretches.list_stretches().iter();
        let starts = stretches
            .map(|stretch| stretch.start)
            .chain(patches.iter().map(|patch| patch.fork.start));
        Some(Self {
            blocks: writer.blocks,
            length: writer.length,
            actors: starts.map(|start| start.actor).collect(),
        })
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        let sizes = self
            .blocks
            .iter()
            .map(|block| size_of_val(block) + block.text.len() + size_of_val(&*block.spans));
        sizes.sum::<usize>() + size_of_val(&self.actors[..])
    }

    /// Returns the number of Unicode scalar values.
    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn read_text(&self) -> String {
        Vec::from_iter(self.blocks.iter().map(|block| &*block.text)).concat()
    }

    /// Visits the characters in `range`, in order. Spans are not maximal.
    #[inline]
    pub fn visit_spans(&self, range: Range<u32>, mut visit: impl FnMut(Span)) {
        if range.start >= range.end.min(self.length) {
            return;
        }
        let blocks = &self.blocks[self
            .blocks
            .partition_point(|block| block.offset <= range.start)
            - 1..];
        let mut end = blocks[0].offset;
        for &(mut span, actor) in blocks.iter().flat_map(|block| &block.spans) {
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

/// Most ranges have at most `N` items, and a copy of fixed size does not branch on the length.
#[inline(always)]
fn append_range<const N: usize, T: Copy, U>(
    output: &mut Vec<U>,
    items: &[T],
    range: Range<u32>,
    convert: impl Fn(T) -> U,
) {
    let (items, end) = (&items[range.start as usize..], output.len() + range.len());
    match items.first_chunk::<N>() {
        Some(chunk) if range.len() <= N => output.extend(chunk.iter().copied().map(convert)),
        _ => output.extend(items[..range.len()].iter().copied().map(convert)),
    }
    output.truncate(end);
}

struct Writer<'a> {
    weave: &'a Weave,
    patches: &'a [Patch],
    /// Those that are not written yet.
    insertions: &'a [Insertion],
    /// The current block.
    text: Vec<u8>,
    spans: Vec<(PackedSpan, u32)>,
    /// The finished blocks and their total length.
    blocks: Vec<Block>,
    length: u32,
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
        self.finish_block();
    }

    #[inline(always)]
    fn finish_block_if_full(&mut self) {
        if self.spans.len() >= MIN_BLOCK_SPAN_COUNT {
            self.finish_block();
        }
    }

    fn finish_block(&mut self) {
        let text = str::from_utf8(&self.text).expect("spans consist of whole characters");
        self.blocks.push(Block {
            offset: self.length,
            text: text.into(),
            spans: self.spans[..].into(),
        });
        self.length += self
            .spans
            .drain(..)
            .map(|(span, _)| span.get_length())
            .sum::<u32>();
        self.text.clear();
    }

    /// Writes `length` characters of `piece` from `start`.
    #[inline(always)]
    fn write_piece(&mut self, piece: &Piece, start: u32, length: u32) {
        self.finish_block_if_full();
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
            self.finish_block_if_full();
            let patch = &self.patches[insertion.patch as usize];
            let [previous, change] =
                [1, 0].map(|distance| patch.changes[insertion.change as usize - distance]);
            let actor = stretch_count + insertion.patch;
            append_range::<4, _, _>(
                &mut self.spans,
                &patch.spans,
                previous.span_end..change.span_end,
                |span| (span, actor),
            );
            append_range::<64, _, _>(
                &mut self.text,
                &patch.text,
                previous.text_end..change.text_end,
                |byte| byte,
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
