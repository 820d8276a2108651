//! Translates the addresses of a view to the weave's own content and deltas.

use cdg_delta::binary::Reader;
use cdg_graph::{ActorId, Graph};
use rustc_hash::FxHashMap;

use super::address_table::{AddressTable, SourceRange};
use super::file_view::FileView;
use super::spans::{Actors, Insertion, Spans};
use crate::stretches::BASE_STRETCH;
use crate::{Result, Weave};

const MAX_VARINT_BYTES: usize = 5;
/// This many spans are located before any is appended, so that their cache misses overlap.
const BATCH_SPAN_COUNT: usize = if cfg!(test) { 3 } else { 64 };

/// The characters of the content that a view has listed.
struct ContentSet(Vec<u64>);

impl ContentSet {
    /// Returns `None` if the set has any of the characters already.
    #[inline]
    fn insert(&mut self, insertion: Insertion) -> Option<()> {
        let (mut start, mut length) = (insertion.content_start, insertion.length);
        while length > 0 {
            let bit_count = length.min(64 - start % 64);
            let mask = u64::MAX >> (64 - bit_count) << (start % 64);
            let word = self.0.get_mut(start as usize / 64)?;
            (*word & mask == 0).then(|| *word |= mask)?;
            (start, length) = (start + bit_count, length - bit_count);
        }
        Some(())
    }
}

impl Weave {
    /// Indexes all insertions: those of the tree, and those of the queue.
    pub(super) fn build_address_table(&self) -> Result<AddressTable> {
        let actor_count = self.queue.get_actor_count() + self.tree.stretches.list_actors().count();
        let mut actors = Actors {
            actors: vec![ActorId(0)],
            indexes: FxHashMap::with_capacity_and_hasher(actor_count, Default::default()),
        };
        let (tree, runs) = (&self.tree, self.queue.list_runs());
        let queued_start = runs.first().map_or(u32::MAX, |run| run.content.start);
        let capacity = tree.get_packed_piece_count() + self.queue.edit_count;
        let mut insertions = Vec::with_capacity(capacity);
        let mut sources = vec![None; tree.stretches.list_stretches().len()];
        for leaf in tree.list_leaves(0).filter(|_| queued_start > 0) {
            tree.map_rows(leaf, |pieces| {
                let pieces = pieces.iter().filter(|piece| {
                    !piece.is_sentinel() && piece.content_start < queued_start && piece.length > 0
                });
                insertions.extend(pieces.map(|piece| {
                    let stamp = piece.get_insertion();
                    let id = tree.stretches.get_delta(stamp.stretch, stamp.index);
                    let (sequence, source) = match stamp.stretch {
                        BASE_STRETCH => (0, 0),
                        stretch => {
                            let index = *sources[stretch as usize]
                                .get_or_insert_with(|| actors.intern_actor(id.actor));
                            (id.sequence, 2 * index + u32::from(stamp.step != 0))
                        }
                    };
                    Insertion {
                        content_start: piece.content_start,
                        // Typing may have extended the piece into the queue's runs.
                        length: u32::from(piece.length).min(queued_start - piece.content_start),
                        sequence,
                        source,
                    }
                }));
            })?;
        }
        for run in runs.iter().filter(|run| !run.content.is_empty()) {
            actors.visit_edits(&self.queue, run, |_, _, insertion| {
                insertions.extend((insertion.length > 0).then_some(insertion))
            });
        }
        Ok(AddressTable::new(self.delta_count, actors, insertions))
    }

    /// Returns `None` if `view` is for another base text, or rejects it if it is malformed.
    pub(super) fn decode_view(
        &self,
        graph: &Graph,
        view: &FileView,
        table: Option<Box<AddressTable>>,
    ) -> Result<Option<Spans>> {
        let table = match table.filter(|table| table.delta_count == self.delta_count) {
            Some(table) => *table,
            None => self.build_address_table()?,
        };
        let mut reader = Reader::new(&view.bytes);
        let span_count = reader.take_varint().unwrap_or(u64::MAX);
        if (reader.take_varint()).is_some_and(|length| length != u64::from(table.get_base_length()))
        {
            return Ok(None);
        }
        let sources = table.list_sources(view.version.get_included_counts(graph));
        let spans = self.decode_spans(reader, span_count, sources, table);
        if spans.is_none() {
            view.record_comparison(false);
        }
        Ok(spans)
    }

    fn decode_spans(
        &self,
        mut reader: Reader<'_>,
        span_count: u64,
        mut source_ranges: Vec<SourceRange>,
        table: AddressTable,
    ) -> Option<Spans> {
        let content_length = self.content.get_length() as usize;
        let span_count =
            (usize::try_from(span_count).ok()).filter(|&count| count <= content_length)?;
        let mut read_column = || reader.read_compressed(span_count * MAX_VARINT_BYTES).ok();
        let columns = [read_column()?, read_column()?, read_column()?];
        let [mut sources, mut jumps, mut lengths] =
            columns.each_ref().map(|column| Reader::new(column));
        let capacity = span_count.min(columns[0].len()) / 8 * 9;
        let (mut insertions, mut end_offsets) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let (mut listed, mut offset) = (ContentSet(vec![0; content_length.div_ceil(64)]), 0);
        let mut batch = Vec::with_capacity(BATCH_SPAN_COUNT);
        for start in (0..span_count).step_by(BATCH_SPAN_COUNT) {
            for _ in start..span_count.min(start + BATCH_SPAN_COUNT) {
                batch.push(table.start_span(
                    &mut source_ranges,
                    (
                        sources.take_varint()?,
                        jumps.take_signed()?,
                        lengths.take_varint()?,
                    ),
                )?);
            }
            batch.iter_mut().for_each(|span| table.locate_span(span));
            (batch.drain(..)).try_for_each(|span| table.append_span(span, &mut insertions))?;
            for &insertion in &insertions[end_offsets.len()..] {
                listed.insert(insertion)?;
                offset += insertion.length;
                end_offsets.push(offset);
            }
        }
        Some(Spans {
            actors: table.actors,
            insertions,
            end_offsets,
        })
    }
}
