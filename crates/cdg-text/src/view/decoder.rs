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

struct AddressTable {
    /// Those of one source are adjacent, and in content order.
    insertions: Vec<Insertion>,
    /// One for each of `insertions`. A search touches only these.
    end_addresses: Vec<u32>,
    /// By the numbers of the view.
    sources: Vec<SourceRange>,
}

impl AddressTable {
    fn new(graph: &Graph, view: &FileView, actors: &Actors, insertions: Vec<Insertion>) -> Self {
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
        for range in &ranges {
            let insertions = &mut table[range.start as usize..range.end as usize];
            insertions.sort_unstable_by_key(|insertion| insertion.content_start);
            let mut address = 0u32;
            end_addresses.extend(insertions.iter().map(|insertion| {
                address = address.wrapping_add(insertion.length);
                address
            }));
        }
        let mut order = Vec::from_iter(actors.actors.iter().copied().zip(0..));
        order[1..].sort_unstable_by_key(|&(actor, _)| actor);
        let sources = order.into_iter().filter_map(|(actor, index): (_, usize)| {
            let indexes = ranges[index].clone();
            let included_count = match index {
                0 => u32::MAX,
                _ => graph.get_included_count(view.clock, actor),
            };
            let is_included = index == 0
                || !indexes.is_empty() && table[indexes.start as usize].sequence < included_count;
            is_included.then_some(SourceRange {
                indexes,
                end_address: 0,
                included_count,
            })
        });
        Self {
            sources: sources.collect(),
            insertions: table,
            end_addresses,
        }
    }

    fn get_base_length(&self) -> u32 {
        let base_addresses = &self.end_addresses[..self.sources[0].indexes.end as usize];
        base_addresses.last().copied().unwrap_or(0)
    }

    /// Finds the first insertion of a span. Returns `None` if its source or addresses are out of range.
    #[inline(always)]
    fn locate_span(&mut self, (source, jump, length): (u64, i64, u64)) -> Option<LocatedSpan> {
        let source = self.sources.get_mut(usize::try_from(source).ok()?)?;
        let start = u32::try_from(jump.checked_add(source.end_address.into())?).ok()?;
        source.end_address = start.checked_add(u32::try_from(length).ok()?)?;
        let mut indexes = source.indexes.clone();
        let ends = &self.end_addresses[indexes.start as usize..indexes.end as usize];
        indexes.start += ends.partition_point(|&end| end <= start) as u32;
        prefetch_value(self.insertions.get(indexes.start as usize)?);
        Some(LocatedSpan {
            addresses: start..source.end_address,
            indexes,
            included_count: source.included_count,
        })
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
    /// Lists all insertions: those of the tree, and then those of the queue.
    fn list_insertions(&self, actors: &mut Actors) -> Result<Vec<Insertion>> {
        let (tree, runs) = (&self.tree, self.queue.list_runs());
        let queued_start = runs.first().map_or(u32::MAX, |run| run.content.start);
        let capacity = tree.get_packed_piece_count() + self.queue.edit_count;
        let mut insertions = Vec::with_capacity(capacity);
        let mut sources = vec![None; tree.stretches.list_stretches().len()];
        for leaf in tree.list_leaves(0).filter(|_| queued_start > 0) {
            tree.map_pieces(leaf, |pieces, _| {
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
        Ok(insertions)
    }

    /// Returns `None` if `view` is for another base text, or rejects it if it is malformed.
    pub(super) fn decode_view(&self, graph: &Graph, view: &FileView) -> Result<Option<Spans>> {
        let mut actors = Actors {
            actors: vec![ActorId(0)],
            indexes: FxHashMap::default(),
        };
        let insertions = self.list_insertions(&mut actors)?;
        let table = AddressTable::new(graph, view, &actors, insertions);
        let mut reader = Reader::new(&view.bytes);
        let span_count = reader.take_varint().unwrap_or(u64::MAX);
        if (reader.take_varint()).is_some_and(|length| length != u64::from(table.get_base_length()))
        {
            return Ok(None);
        }
        let spans = self.decode_spans(reader, span_count, table, actors);
        if spans.is_none() {
            view.record_comparison(false);
        }
        Ok(spans)
    }

    fn decode_spans(
        &self,
        mut reader: Reader<'_>,
        span_count: u64,
        mut table: AddressTable,
        actors: Actors,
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
                batch.push(table.locate_span((
                    sources.take_varint()?,
                    jumps.take_signed()?,
                    lengths.take_varint()?,
                ))?);
            }
            (batch.drain(..)).try_for_each(|span| table.append_span(span, &mut insertions))?;
            for &insertion in &insertions[end_offsets.len()..] {
                listed.insert(insertion)?;
                offset += insertion.length;
                end_offsets.push(offset);
            }
        }
        Some(Spans {
            actors,
            insertions,
            end_offsets,
        })
    }
}
