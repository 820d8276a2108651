//! Translates the addresses of a view to the weave's own content and deltas.

use std::ops::Range;

use cdg_delta::binary::Reader;
use cdg_graph::{ActorId, Graph};
use rustc_hash::FxHashMap;

use super::file_view::FileView;
use super::spans::{Actors, Insertion, Spans};
use crate::memory::prefetch_value;
use crate::piece::MAX_PIECE_LENGTH;
use crate::stretches::BASE_STRETCH;
use crate::{Result, Weave};

const MAX_VARINT_BYTES: usize = 5;
/// This many spans are located before any is appended, so that their cache misses overlap.
const BATCH_SPAN_COUNT: usize = if cfg!(test) { 3 } else { 64 };

/// The insertions of one source in an [`AddressTable`].
struct SourceRange {
    indexes: Range<u32>,
    /// Where its previous span ended.
    end_address: u32,
    /// The number of the actor's deltas in the view's version.
    included_count: u32,
}

struct LocatedSpan {
    addresses: Range<u32>,
    /// The insertions of its source, from that of its first character on.
    indexes: Range<u32>,
    included_count: u32,
}

/// The insertions of a weave by their addresses. It depends on no view, so it can be built while one is fetched.
pub(crate) struct AddressTable {
    /// That of the weave, which must not gain further deltas.
    pub(super) delta_count: u64,
    actors: Actors,
    /// Those of one actor are adjacent, and in content order.
    insertions: Vec<Insertion>,
    /// One for each of `insertions`. A search touches only these.
    end_addresses: Vec<u32>,
    /// The base text, and then the actors with an insertion, in ascending order.
    ranges: Vec<ActorRange>,
}

struct ActorRange {
    actor: ActorId,
    indexes: Range<u32>,
    first_sequence: u32,
}

impl AddressTable {
    fn new(delta_count: u64, actors: Actors, insertions: Vec<Insertion>) -> Self {
        let mut ranges = vec![0..0; actors.actors.len()];
        for insertion in &insertions {
            ranges[insertion.get_actor_index()].end += 1;
        }
        let mut end = 0;
        for range in &mut ranges {
            let start = end;
            end += range.end;
            *range = start..start;
        }
        let mut table = vec![Insertion::default(); insertions.len()];
        for insertion in insertions {
            let end = &mut ranges[insertion.get_actor_index()].end;
            table[*end as usize] = insertion;
            *end += 1;
        }
        let mut end_addresses = Vec::with_capacity(table.len());
        let mut actor_ranges = Vec::with_capacity(ranges.len());
        for (indexes, &actor) in ranges.into_iter().zip(&actors.actors) {
            let insertions = &mut table[indexes.start as usize..indexes.end as usize];
            insertions.sort_unstable_by_key(|insertion| insertion.content_start);
            let mut address = 0u32;
            end_addresses.extend(insertions.iter().map(|insertion| {
                address = address.wrapping_add(insertion.length);
                address
            }));
            if actor_ranges.is_empty() || !insertions.is_empty() {
                actor_ranges.push(ActorRange {
                    actor,
                    indexes,
                    first_sequence: insertions.first().map_or(0, |first| first.sequence),
                });
            }
        }
        actor_ranges[1..].sort_unstable_by_key(|range| range.actor);
        Self {
            delta_count,
            actors,
            insertions: table,
            end_addresses,
            ranges: actor_ranges,
        }
    }

    fn get_base_length(&self) -> u32 {
        let base_addresses = &self.end_addresses[..self.ranges[0].indexes.end as usize];
        base_addresses.last().copied().unwrap_or(0)
    }

    /// Lists the sources of `view` by their numbers.
    fn list_sources(&self, graph: &Graph, view: &FileView) -> Vec<SourceRange> {
        let counts = view.version.get_included_counts(graph);
        let mut sources = Vec::with_capacity(self.ranges.len());
        for (index, range) in self.ranges.iter().enumerate() {
            let included_count = match index {
                0 => u32::MAX,
                _ => counts.get(&range.actor).copied().unwrap_or(0),
            };
            sources.extend(
                (range.first_sequence < included_count).then(|| SourceRange {
                    indexes: range.indexes.clone(),
                    end_address: 0,
                    included_count,
                }),
            );
        }
        sources
    }

    /// Returns a span with all the insertions of its source, or `None` if that or an address is out of range.
    #[inline(always)]
    fn start_span(
        &self,
        sources: &mut [SourceRange],
        (source, jump, length): (u64, i64, u64),
    ) -> Option<LocatedSpan> {
        let source = sources.get_mut(usize::try_from(source).ok()?)?;
        let start = u32::try_from(jump.checked_add(source.end_address.into())?).ok()?;
        source.end_address = start.checked_add(u32::try_from(length).ok()?)?;
        let middle = source.indexes.start.midpoint(source.indexes.end);
        prefetch_value(self.end_addresses.get(middle as usize)?);
        Some(LocatedSpan {
            addresses: start..source.end_address,
            indexes: source.indexes.clone(),
            included_count: source.included_count,
        })
    }

    /// Finds the first insertion of `span`.
    #[inline(always)]
    fn locate_span(&self, span: &mut LocatedSpan) {
        let ends = &self.end_addresses[span.indexes.start as usize..span.indexes.end as usize];
        span.indexes.start += ends.partition_point(|&end| end <= span.addresses.start) as u32;
        (self.insertions.get(span.indexes.start as usize)).map(prefetch_value);
    }

    /// Appends the characters of `span`. Returns `None` if the version lacks any of them.
    #[inline(always)]
    fn append_span(&self, mut span: LocatedSpan, output: &mut Vec<Insertion>) -> Option<()> {
        let Range {
            start: mut address,
            end,
        } = span.addresses;
        while address < end {
            let index = span.indexes.clone().next()? as usize;
            let (end_address, insertion) = (self.end_addresses[index], self.insertions[index]);
            let start = address.wrapping_sub(end_address.wrapping_sub(insertion.length));
            let length = (end.min(end_address).checked_sub(address)?).min(MAX_PIECE_LENGTH);
            let part = insertion.slice(start..start + length);
            if part.slice(length.checked_sub(1)?..length).sequence >= span.included_count {
                return None;
            }
            output.push(part);
            address += length;
            span.indexes.start += u32::from(address == end_address);
        }
        Some(())
    }
}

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
        let spans = self.decode_spans(reader, span_count, table.list_sources(graph, view), table);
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
